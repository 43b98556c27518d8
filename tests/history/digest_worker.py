"""A task that saves the digest of each input under a new name, so that a lost or repeated task changes the result."""

import json
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

import costage
from tests.history.content import compute_digest
from tests.history.scenario import DIGESTS_PREFIX


def open_file(path, mode):
    mount_point = os.environ.get("COSTAGE_MOUNT")
    return open(mount_point + path, mode) if mount_point else costage.open(path, mode)


def compute_lines():
    lines = []
    for url in Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines():
        path = url.removeprefix("costage://")
        # Like a framework that skips unreadable files. The job must not count as completed.
        with suppress(OSError), open_file(path, "rb") as file:
            lines.append(f"{path} {compute_digest(file.read())}\n".encode())
    return lines


def run_task(history_directory, behavior):
    name, data = DIGESTS_PREFIX + os.urandom(4).hex(), b"".join(compute_lines())
    os.write(sys.stdout.fileno(), data)
    if not behavior["has_output_glob"]:
        with open_file(f"{os.environ['COSTAGE_OUTPUT_DIRECTORY']}/{name}", "wb") as file:
            file.write(data)
    elif not behavior["has_background_writer"]:
        Path(name).write_bytes(data)
    else:
        Path(name).touch()
        if os.fork() == 0:
            time.sleep(1)
            Path(name).write_bytes(data)
            os._exit(0)
    if behavior["should_fail_once"]:
        with suppress(FileExistsError):
            Path(history_directory, f"job-{os.environ['COSTAGE_JOB_ID']}.failed").touch(exist_ok=False)
            return 7
    return 0


if __name__ == "__main__":
    sys.exit(run_task(sys.argv[1], json.loads(sys.argv[2])))
