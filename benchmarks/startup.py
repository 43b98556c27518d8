"""Time `costage ls`, from the start of its process to its exit. Run as `python -m benchmarks.startup`."""

import statistics
import subprocess
import sys
import tempfile
import time

from costage.testbed import ArchiveFile, Testbed

PATHS = [f"/data/run1/{index:03}.root" for index in range(100)]
REPEAT_COUNT = 20


def time_command(command, expected_paths):
    start_time = time.perf_counter()
    output = subprocess.check_output(command, text=True)
    duration = time.perf_counter() - start_time
    assert [line.split()[-1] for line in output.splitlines()] == expected_paths
    return duration


def time_alternately():
    return [
        (time_command([sys.executable, "-c", ""], []), time_command(["costage", "ls", "/data/run1"], PATHS))
        for _ in range(REPEAT_COUNT)
    ]


def main():
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory) as testbed:
        testbed.archive_files(ArchiveFile(path, 1000) for path in PATHS)
        samples = testbed.run_function("east", time_alternately)
    for name, durations in zip(("empty interpreter", "costage ls"), zip(*samples, strict=True), strict=True):
        print(f"{name}: slowest of {REPEAT_COUNT} {max(durations):.3f} s, median {statistics.median(durations):.3f} s")


if __name__ == "__main__":
    main()
