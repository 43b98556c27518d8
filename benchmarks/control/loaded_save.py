"""Save outputs on hard disks that readers keep busy. Print the time of each step, and the median save's time last."""

import argparse
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import patch

import costage
from benchmarks.disks import cluster
from benchmarks.disks.readers import run_background_readers
from costage.client.session import Session
from costage.model.units import parse_size
from costage.testbed import ArchiveFile
from costage.testbed.tape_content import generate_content

READER_FILE_SIZE = 300 * 10**6
PAUSE_TIME = 2.0
"""Between the saves of two groups of writers, as between the ends of jobs."""


def time_saves(count: int, size: int, writer_count: int) -> dict[str, list[float]]:
    """Return the durations of each request type, and of the whole `close`."""
    durations, call = defaultdict(list), Session.call

    def time_call(session: Session, request: Any, **options: Any) -> Any:
        started_at = time.monotonic()
        reply = call(session, request, **options)
        durations[type(request).__name__].append(time.monotonic() - started_at)
        return reply

    def save_output(path: str) -> None:
        file = costage.open(path, "wb")
        file.write(generate_content(path, 0, size))
        started_at = time.monotonic()
        file.close()
        durations["close"].append(time.monotonic() - started_at)

    paths = [f"/outputs/demo/{index}" for index in range(count)]
    with patch.object(Session, "call", time_call), ThreadPoolExecutor(writer_count) as executor:
        for start in range(0, count, writer_count):
            list(executor.map(save_output, paths[start : start + writer_count]))
            time.sleep(PAUSE_TIME)
    for path in paths:
        assert costage.open(path).read() == generate_content(path, 0, size), path
    return dict(durations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="15MB")
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--writer-count", type=int, default=4, help="they save at the same time")
    parser.add_argument("--disk-count", type=int, default=4)
    parser.add_argument("--reader-count", type=int, default=7, help="each reads 50 MB/s")
    parser.add_argument("--staged-count", type=int, default=0, help="files of 300 MB that are staged meanwhile")
    arguments = parser.parse_args()
    options = cluster.Options(arguments.disk_count, 1, 0, 0, 1e9, Path(tempfile.gettempdir()), (), (), (), ())
    dataset = cluster.build_dataset("data", arguments.reader_count, READER_FILE_SIZE)
    staged = cluster.build_dataset("staged", arguments.staged_count, READER_FILE_SIZE)
    sites = [
        cluster.build_disk_site(options, name, dataset | staged) for name in (cluster.CACHE_SITE, cluster.OTHER_SITE)
    ]
    with cluster.start_testbed(options, sites) as testbed:
        cluster.cache_dataset(testbed, cluster.CACHE_SITE, dataset)
        testbed.archive_files(ArchiveFile(path, size, "STAGED") for path, size in staged.items())
        with run_background_readers(testbed, dataset) as readers:
            if staged:
                command = ["costage", "stage", "/staged", "--site", cluster.CACHE_SITE]
                testbed.run_command(cluster.CACHE_SITE, command, check=True)
            durations = testbed.run_function(
                cluster.CACHE_SITE, time_saves, arguments.count, arguments.size, arguments.writer_count
            )
    print(f"{readers.format_waits()}; {readers.usage}")
    for name, times in sorted(durations.items()):
        print(f"{name}: maximum {max(times):.2f} s, median {statistics.median(times):.2f} s")


if __name__ == "__main__":
    # The functions must be importable by name in the processes at the sites.
    from benchmarks.control import loaded_save

    loaded_save.main()
