"""Waiting of the main benchmark's workers, from their first open, in one job at a time.

python -m benchmarks.reading.short_jobs [--conditions healthy remote] [--patterns sequential] [--repeats 3]
"""

import argparse
import itertools
import math
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec
import psutil

import costage
from benchmarks.goodput import worker
from benchmarks.goodput.workload import WORKERS_PER_PROCESS, Parameters
from benchmarks.reading.cluster import DATASET, stage_dataset, start_cluster
from benchmarks.reading.worker import PATTERNS
from costage.testbed import ArchiveFile, Link, Server, Site, Tape, Testbed, Topology

PARAMETERS = Parameters()
FILES_PER_WORKER = 3
CONDITIONS = ["healthy", "remote", "straggler", "paused", "killed", "straggler+recalls", "straggler+recalls+lost"]
RECALL_START_TIME = 4.0


@contextmanager
def apply_condition(testbed: Testbed, condition: str) -> Iterator[None]:
    faults, name = testbed.faults, "server-east-3"
    with ExitStack() as stack:
        stack.callback(testbed.wait_until_ready)
        for keyword, inject_fault, undo_fault, target in [
            ("straggler", faults.slow_server, faults.restore_server, name),
            ("paused", faults.pause_process, faults.resume_process, name),
            ("killed", faults.kill_process, faults.restart_process, name),
            ("lost", faults.partition_network, faults.heal_network, "server-east-5"),
        ]:
            if keyword in condition:
                inject_fault(target)
                stack.callback(undo_fault, target)
        if "recalls" in condition:
            dataset = f"/data/cold{time.time_ns()}"
            testbed.archive_files(
                ArchiveFile(f"{dataset}/{index}", 2 * 10**6, f"{dataset[-6:]}{index % 6}") for index in range(240)
            )
            job_id = testbed.run_function("east", lambda: costage.Client().stage(dataset, site="east").id)
            stack.callback(testbed.run_function, "east", lambda: costage.Client().get_job(job_id).cancel())
            time.sleep(RECALL_START_TIME)
        yield


def run_job(job: worker.JobFile, site: str) -> list[worker.WorkerResult]:
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    worker_count = len(job.sizes) // FILES_PER_WORKER
    process_count = math.ceil(worker_count / WORKERS_PER_PROCESS)
    with tempfile.TemporaryDirectory() as directory:
        job_path = Path(directory, "job.json")
        job_path.write_bytes(msgspec.json.encode(job))
        handle = costage.Client().submit(
            DATASET,
            [sys.executable, "-m", worker.__name__, job_path],
            site=site,
            workers=worker_count,
            processes=process_count,
            rate=f"{job.rate:f}B/s",
            time="1m",
            on_revoke="continue",
            output=worker.OUTPUT_NAME,
            output_size="100kB",
        )
        if (status := handle.wait(120)).state not in ("completed", "revoked"):
            raise costage.CostageError(f"the job is {status.state}: {status.reason}")
        outputs = [worker.get_result_path(job_path, index).read_bytes() for index in range(process_count)]
    return [result for output in outputs for result in msgspec.json.decode(output, type=list[worker.WorkerResult])]


def measure_cpu_time() -> float:
    times = psutil.cpu_times()
    return times.user + times.system + times.softirq


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS[:-1])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--workers", type=int, default=60, help="beside a lost server, the straggler can carry 16")
    arguments = parser.parse_args()
    sites = (
        Site("east", arguments.workers, (Server(9, rate=PARAMETERS.server_rate),)),
        Site("west", servers=(Server(2),)),
        Site("remote", arguments.workers),
    )
    links = tuple(
        Link(("east", site), round_trip=0.045, rate=PARAMETERS.archive_link_rate) for site in ("west", "remote")
    )
    tape = Tape("west", PARAMETERS.drive_count, mount_time=0.5, seek_time=0.0)
    wait_fractions = []
    with start_cluster(Topology(sites, links, tape=tape, server_lost_timeout=600.0)) as testbed:
        sizes = stage_dataset(testbed, ["east"], FILES_PER_WORKER * arguments.workers, int(PARAMETERS.median_file_size))
        print("condition              pattern    slowest  median  first read: longest   median   CPU s")
        for _, condition, pattern in itertools.product(
            range(arguments.repeats), arguments.conditions, arguments.patterns
        ):
            site = "remote" if condition == "remote" else "east"
            job = worker.JobFile(pattern, PARAMETERS.worker_rate, sizes, request_size=PARAMETERS.request_size)
            with apply_condition(testbed, condition):
                initial_cpu_time = measure_cpu_time()
                results = testbed.run_function(site, run_job, job, site)
                cpu_time = measure_cpu_time() - initial_cpu_time
            fractions = [result.wait_fraction for result in results]
            first_waits = [result.first_wait_time for result in results]
            print(
                f"{condition:22} {pattern:10} {max(fractions):7.1%} {statistics.median(fractions):7.1%} "
                f"{max(first_waits):18.2f} s {statistics.median(first_waits):6.2f} s {cpu_time:7.1f}",
                flush=True,
            )
            wait_fractions += fractions
    print(f"slowest worker's wait in the worst case: {max(wait_fractions):.2%}")


if __name__ == "__main__":
    main()
