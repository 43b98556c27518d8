"""The main benchmark's worker, started and stopped through the files of a directory.

Usage: python -m benchmarks.disks.worker DIRECTORY. It reads the paths of $COSTAGE_FILE_LIST.
"""

import itertools
import os
import pkgutil
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.goodput.worker import JobFile, OpenFunction, run_worker

JOB_NAME, REPEAT_NAME, START_NAME, STOP_NAME = "job.json", "repeat", "start", "stop"
READY_SUFFIX, RESULT_SUFFIX = ".ready", ".result"
WORKER_RATE = 50e6


def load_xrootd(job: JobFile) -> OpenFunction:
    from benchmarks.comparison.xrootd_client import READ_AHEAD_TIME, XrootdFile  # Only XRootD's interpreter has it.

    return lambda path: XrootdFile(f"root://{job.addresses[path][0]}/{path}", READ_AHEAD_TIME * WORKER_RATE)


def run_process(directory: Path) -> None:
    job = msgspec.json.decode((directory / JOB_NAME).read_bytes(), type=JobFile)
    paths = Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()
    open_file = pkgutil.resolve_name(job.client)(job)
    ready_path = directory / f"{os.getpid()}{READY_SUFFIX}"
    ready_path.touch()
    while not (directory / START_NAME).exists():
        time.sleep(0.01)
    sequence = itertools.cycle(paths) if (directory / REPEAT_NAME).exists() else paths
    ready_path.write_bytes(msgspec.json.encode(run_worker(job, open_file, sequence, (directory / STOP_NAME).exists)))
    ready_path.rename(ready_path.with_suffix(RESULT_SUFFIX))


if __name__ == "__main__":
    run_process(Path(sys.argv[1]))
