"""Measure the time from a submission to the worker's first byte, on cached data in an idle cluster."""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

import costage
from costage.testbed import ArchiveFile, Testbed, Topology

FILE_COUNT = 100
FILE_SIZE = 2**20
# The shell notes when the command starts. The worker's own start-up lasts from then until its imports are done.
LAUNCHER = 'exec "$@" "$(date +%s.%N)"'
WORKER = """
import os, sys, time, costage.client.client, costage.client.read.file
from costage.testbed.tape_content import matches_content
imported_at = time.time()
path = open(os.environ["COSTAGE_FILE_LIST"]).readline().strip()
data = costage.open(path).read(1)
read_at = time.time()
assert len(data) == 1 and matches_content(path, 0, data)
print(sys.argv[2], imported_at, read_at, file=open(sys.argv[1], "w"), flush=True)
"""


def measure_jobs(site: str, job_count: int, result_path: Path) -> list[dict[str, float]]:
    client = costage.Client()
    assert client.stage("/data/run", site=site).wait().state == "completed"
    command = ["sh", "-c", LAUNCHER, "sh", sys.executable, "-c", WORKER, str(result_path)]
    (submit_directory := result_path.with_name("submit")).mkdir(exist_ok=True)
    results = []
    for _ in range(job_count):
        submitted_at = time.time()
        job = client.submit("/data/run", command, site=site, workers=1, directory=submit_directory)
        acknowledged_at = time.time()
        assert job.wait().state == "completed", job.last_status
        started_at, imported_at, read_at = map(float, result_path.read_text().split())
        results.append(
            {
                "acknowledgement": acknowledged_at - submitted_at,
                "launch": started_at - acknowledged_at,
                "the worker's start-up (not counted)": imported_at - started_at,
                "open and read": read_at - imported_at,
                "submission to first byte": read_at - submitted_at - (imported_at - started_at),
            }
        )
    return results


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.first_byte", description=__doc__)
    parser.add_argument("--jobs", type=int, default=10, help="at each of two sites")
    job_count = parser.parse_args().jobs
    with tempfile.TemporaryDirectory() as directory, Testbed.start(Path(directory, "testbed"), Topology()) as testbed:
        testbed.archive_files(ArchiveFile(f"/data/run/{index}", FILE_SIZE, "T00001") for index in range(FILE_COUNT))
        results = [
            result
            for site in ("east", "west")
            for result in testbed.run_function(site, measure_jobs, site, job_count, Path(directory, "result"))
        ]
    for name in results[0]:
        times = [result[name] for result in results]
        print(f"{name}: {min(times):.3f} to {max(times):.3f} s, median {statistics.median(times):.3f} s")


if __name__ == "__main__":
    main()
