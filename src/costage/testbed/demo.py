"""Competing cold jobs on the default topology, from submission to checked outputs."""

import json
import os
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from fnmatch import fnmatch

from costage.client.client import Client
from costage.client.jobs import Job, describe_job
from costage.model.errors import CostageError
from costage.model.jobs import JobState
from costage.model.units import format_rate, format_size
from costage.tape.drive import TapeFile
from costage.testbed.cluster import Testbed
from costage.testbed.tape import ArchiveFile

_JOB_TIMEOUT = 180.0
_FULL_SCALE_CORE_COUNT = 4


@dataclass(frozen=True)
class DemoJob:
    name: str
    dataset: str
    site: str
    worker_count: int
    rate: float


@dataclass(frozen=True)
class JobResult:
    job: DemoJob
    byte_count: int
    slowest_rate: float


def plan_demo() -> tuple[list[ArchiveFile], list[DemoJob]]:
    """Return the workload, at a fifth of its sizes and rates on a machine too small for 1 GB/s."""
    scale = 1.0 if len(os.sched_getaffinity(0)) >= _FULL_SCALE_CORE_COUNT else 0.2
    files = [
        ArchiveFile(f"/data/{dataset}/events-{index:02}.bin", round(size * scale), cartridge)
        for dataset, file_count, size, cartridge in (("run1", 20, 150e6, "T00001"), ("run2", 8, 40e6, "T00002"))
        for index in range(file_count)
    ]
    return files, [
        DemoJob("dimuon", "/data/run1/*", "east", 20, 50e6 * scale),
        # Shares its recalls with the first job.
        DemoJob("alignment", "/data/run1/events-0[0-3].bin", "west", 4, 40e6 * scale),
        # Does not fit beside the first job in east's 24 slots.
        DemoJob("calibration", "/data/run2/*", "east", 8, 20e6 * scale),
    ]


def print_event(start_time: float, message: str) -> None:
    print(f"{time.time() - start_time:5.1f} s  {message}\n", end="", flush=True)


def _follow_job(job: Job, start_time: float) -> bool:
    """Print the job's transitions until it completes, and return whether it queued for a resource."""
    previous, has_queued = None, False
    for status in job.watch_status(_JOB_TIMEOUT, interval=0.2):
        is_unplanned = status.state is JobState.QUEUED and status.estimated_start is None
        if (status.state, status.reason_code) != previous and not is_unplanned:
            print_event(
                start_time, f"{status.name} is {status.state}" + (f": {status.reason}" if status.reason else "")
            )
            previous = status.state, status.reason_code
            # A job whose slots will be free by the end of its staging is admitted at once, and waits in that state.
            has_queued |= status.state is JobState.QUEUED or status.reason_code == "slots"
    if job.last_status.state is not JobState.COMPLETED:
        logs = b"".join(chunk.data for chunk in job.read_logs()).decode(errors="replace")
        raise CostageError(f"{describe_job(job.last_status)}\n{logs[-2000:]}".strip())
    return has_queued


def run_jobs(jobs: list[DemoJob], start_time: float) -> None:
    """Runs at a site."""
    client = Client()
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        futures = []
        for job in jobs:
            handle = client.submit(
                job.dataset,
                [sys.executable, "-m", "costage.testbed.demo_worker", str(job.rate)],
                name=job.name,
                site=job.site,
                workers=job.worker_count,
                rate=format_rate(job.rate),
                time="30m",
                output="result.json",
                output_size="1MB",
                directory=directory,
            )
            request = f"{job.worker_count} workers at {format_rate(job.rate)}"
            size = format_size(handle.last_status.total_size)
            print_event(start_time, f"{job.name} is submitted to {job.site}: {request} on {job.dataset} ({size})")
            futures.append(executor.submit(_follow_job, handle, start_time))
        if sum(future.result() for future in futures) == 0:
            raise CostageError("no job queued, although the jobs at east need more slots than it has")


def _read_outputs(job_name: str) -> list[bytes]:
    """Runs at a site."""
    client = Client()
    status = client.get_job(job_name).last_status
    contents = []
    for index in range(status.worker_count):
        path = f"/outputs/{status.user}/{status.id}/{index}/result.json"
        if len(sites := client.stat(path).sites) < 2:
            raise CostageError(f"{path} is saved only at {sites}")
        with client.open(path, timeout=_JOB_TIMEOUT) as file:
            contents.append(file.read())
    return contents


def check_outputs(testbed: Testbed, job: DemoJob, files: list[TapeFile]) -> JobResult:
    """Read the job's outputs at another site, and compare its checksums with the archive's."""
    other_site = "west" if job.site == "east" else "east"
    outputs = [json.loads(content) for content in testbed.run_function(other_site, _read_outputs, job.name)]
    inputs = [file for file in files if fnmatch(file.path, job.dataset)]
    expected = sorted((file.path, file.checksum) for file in inputs)
    actual = sorted(item for output in outputs for item in output["checksums"].items())
    if actual != expected:
        raise CostageError(f"job {job.name} computed the checksums {actual}, but the archive has {expected}")
    return JobResult(job, sum(file.size for file in inputs), min(output["rate"] for output in outputs))


def check_tape_log(testbed: Testbed, files: list[TapeFile]) -> tuple[int, int]:
    """Check that each file was read from tape once, and return the byte count and the mount count."""
    events = testbed.read_tape_log()
    byte_counts: Counter[str] = Counter()
    for event in events:
        if event["event"] == "read":
            byte_counts[event["path"]] += event["length"]
    for file in files:
        if byte_counts[file.path] != file.size:
            raise CostageError(f"the drives read {byte_counts[file.path]} bytes of {file.path}, which has {file.size}")
    return byte_counts.total(), sum(event["event"] == "mount" for event in events)
