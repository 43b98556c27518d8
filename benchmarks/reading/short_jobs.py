"""Waiting of the main benchmark's workers, from their first open, in one job at a time.

python -m benchmarks.reading.short_jobs [--conditions healthy remote] [--patterns sequential] [--repeats 3]
"""

import argparse
import itertools
import os
import statistics
import sys
import tempfile
from pathlib import Path

import msgspec
import psutil

import costage
from benchmarks.goodput import worker
from benchmarks.goodput.workload import WORKERS_PER_PROCESS, Parameters
from benchmarks.reading.cluster import DATASET, stage_dataset, start_cluster
from benchmarks.reading.worker import PATTERNS
from costage.testbed import Link, Server, Site, Topology
from costage.testbed.faults import Faults

PARAMETERS = Parameters()
PROCESS_COUNT = 2
WORKER_COUNT = PROCESS_COUNT * WORKERS_PER_PROCESS
FAULTS = {
    "straggler": (Faults.slow_server, Faults.restore_server),
    "paused": (Faults.pause_process, Faults.resume_process),
    "killed": (Faults.kill_process, Faults.restart_process),
}
CONDITIONS = ["healthy", "remote", *FAULTS]


def run_job(job: worker.JobFile, site: str) -> list[worker.WorkerResult]:
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    with tempfile.TemporaryDirectory() as directory:
        job_path = Path(directory, "job.json")
        job_path.write_bytes(msgspec.json.encode(job))
        handle = costage.Client().submit(
            DATASET,
            [sys.executable, "-m", worker.__name__, job_path],
            site=site,
            workers=WORKER_COUNT,
            processes=PROCESS_COUNT,
            rate=f"{job.rate:f}B/s",
            time="1m",
            output=worker.OUTPUT_NAME,
            output_size="100kB",
        )
        if (status := handle.wait(120)).state != "completed":
            raise costage.CostageError(f"the job is {status.state}: {status.reason}")
        outputs = [worker.get_result_path(job_path, index).read_bytes() for index in range(PROCESS_COUNT)]
    return [result for output in outputs for result in msgspec.json.decode(output, type=list[worker.WorkerResult])]


def measure_cpu_time() -> float:
    times = psutil.cpu_times()
    return times.user + times.system + times.softirq


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS)
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--repeats", type=int, default=1)
    arguments = parser.parse_args()
    sites = (
        Site("east", WORKER_COUNT, (Server(9, rate=PARAMETERS.server_rate),)),
        Site("west", servers=(Server(2),)),
        Site("remote", WORKER_COUNT),
    )
    link = Link(("east", "remote"), round_trip=0.045, rate=PARAMETERS.archive_link_rate)
    wait_fractions = []
    with start_cluster(Topology(sites, (link,), server_lost_timeout=600.0)) as testbed:
        sizes = stage_dataset(testbed, ["east"], 3 * WORKER_COUNT, int(PARAMETERS.median_file_size))
        print("condition  pattern    slowest  median  first read: longest   median   CPU s")
        for _, condition, pattern in itertools.product(
            range(arguments.repeats), arguments.conditions, arguments.patterns
        ):
            site = "remote" if condition == "remote" else "east"
            if condition in FAULTS:
                FAULTS[condition][0](testbed.faults, "server-east-3")
            job = worker.JobFile(pattern, PARAMETERS.worker_rate, sizes, request_size=PARAMETERS.request_size)
            initial_cpu_time = measure_cpu_time()
            results = testbed.run_function(site, run_job, job, site)
            cpu_time = measure_cpu_time() - initial_cpu_time
            if condition in FAULTS:
                FAULTS[condition][1](testbed.faults, "server-east-3")
                testbed.wait_until_ready()
            fractions = [result.wait_fraction for result in results]
            first_waits = [result.first_wait_time for result in results]
            print(
                f"{condition:10} {pattern:10} {max(fractions):7.1%} {statistics.median(fractions):7.1%} "
                f"{max(first_waits):18.2f} s {statistics.median(first_waits):6.2f} s {cpu_time:7.1f}",
                flush=True,
            )
            wait_fractions += fractions
    print(f"slowest worker's wait in the worst case: {max(wait_fractions):.2%}")


if __name__ == "__main__":
    main()
