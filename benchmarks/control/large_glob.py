"""Time one user's small saves while another submits globs over many archive names."""

import argparse
import itertools
import statistics
import tempfile
import time

import costage
from costage.testbed import ArchiveFile, Server, Site, Testbed, Topology

_DURATION = 15.0


def _time_saves(prefix: str) -> list[float]:
    deadline, times = time.monotonic() + _DURATION, list[float]()
    while (started_at := time.monotonic()) < deadline:
        with costage.open(f"/outputs/demo/{prefix}-{len(times)}", "wb") as file:
            file.write(b"result")
        times.append(time.monotonic() - started_at)
    return times


def _time_submissions() -> list[float]:
    """Each pattern is new, so that no search is kept."""
    deadline, times = time.monotonic() + _DURATION, list[float]()
    while (started_at := time.monotonic()) < deadline:
        costage.Client().submit(f"/data/*/*{123 + len(times)}.root", ["true"], directory="/", dry_run=True)
        times.append(time.monotonic() - started_at)
    return times


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.control.large_glob", description=__doc__)
    parser.add_argument("--directory-count", type=int, default=290, help="each has 1,000 files")
    indexes = itertools.product(range(parser.parse_args().directory_count), range(1000))
    topology = Topology((Site("archive", 0, (Server(2),)), Site("east", 1, (Server(2),))))
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology) as testbed:
        testbed.archive_files(ArchiveFile(f"/data/{run}/{index:04}.root", 10, "T1") for run, index in indexes)
        idle_times = testbed.run_function("east", _time_saves, "idle")
        submissions = testbed.start_function("east", _time_submissions)
        busy_times = testbed.run_function("east", _time_saves, "busy")
        results = {"save alone": idle_times, "save beside globs": busy_times, "glob": submissions.wait_for_result()}
    for label, times in results.items():
        print(f"{label}: median {statistics.median(times):.3f} s, maximum {max(times):.3f} s, {len(times)} samples")


if __name__ == "__main__":
    from benchmarks.control import large_glob  # The sites import the functions by name.

    large_glob.main()
