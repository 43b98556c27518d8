"""Submits a workload's jobs as their users would, and records what they see. It needs only a running cluster."""

import functools
import os
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Any

import msgspec

import costage
from benchmarks.goodput import worker
from benchmarks.goodput.record import JobResult
from benchmarks.goodput.workload import Job, Workload
from costage.client.jobs import Job as JobHandle
from costage.testbed.tape_content import matches_content

SOURCE_DIRECTORY = Path(__file__).parents[2]
WORKER_COMMAND = (sys.executable, "-m", worker.__name__)
TIMEOUT_FACTOR = 8
"""The default timeout of a run, in nominal durations of its workload."""
_OUTPUT_READ_TIMEOUT = 120.0
_STAGING_TIMEOUT = 600.0
_MIN_OUTPUT_RESERVATION = 100_000


@dataclass(frozen=True)
class Run:
    workload: Workload
    tokens: dict[str, str]
    """By user."""
    start_time: float
    timeout: float | None = None
    """A job that is unfinished after this time is a violation."""

    @property
    def deadline(self) -> float:
        return self.start_time + (self.timeout or TIMEOUT_FACTOR * self.workload.parameters.nominal_duration)

    def build_job_file(self, job: Job) -> worker.JobFile:
        return worker.JobFile(
            job.pattern,
            job.rate,
            {file.path: file.size for file in self.workload.list_files(job)},
            f"{worker.__name__}:{'load_mount' if job.uses_mount else 'load_api'}",
            self.workload.parameters.request_size,
            job.coverage,
            job.scan_count,
            job.uses_mount,
            job.output_fraction,
        )

    def wait_for_arrival(self, job: Job) -> JobResult:
        arrival_time = self.start_time + job.arrival_time
        time.sleep(max(arrival_time - time.time(), 0))
        return JobResult(job.name, arrival_time, self.deadline, "unfinished")


def build_worker_environment(job_file: worker.JobFile) -> dict[str, str]:
    return {"PYTHONPATH": str(SOURCE_DIRECTORY), worker.JOB_VARIABLE: msgspec.json.encode(job_file).decode()}


@functools.cache
def _get_submit_directory() -> tempfile.TemporaryDirectory[str]:
    """It is empty, because each task gets a copy of it."""
    return tempfile.TemporaryDirectory(prefix="goodput-submit-")


def submit_workers(client: costage.Client, job_file: worker.JobFile, **options: Any) -> JobHandle:
    """`options` are those of `Client.submit`."""
    return client.submit(
        list(job_file.sizes),
        [*WORKER_COMMAND, *["{files}"] * job_file.client.endswith(":load_mount")],
        rate=f"{job_file.rate:f}B/s",
        output=f"*{worker.OUTPUT_SUFFIX}",
        output_size=f"{max(job_file.compute_output_size(job_file.sizes), _MIN_OUTPUT_RESERVATION)}B",
        environment=os.environ | build_worker_environment(job_file),
        directory=_get_submit_directory().name,
        **options,
    )


def collect_workers(handle: JobHandle) -> list[worker.WorkerResult]:
    """Return what the workers of an ended job have printed. Those of a revoked job may do so after its end."""
    chunks = handle.read_logs(follow=True)
    ordered_chunks = sorted((chunk for chunk in chunks if chunk.stream == "stdout"), key=lambda chunk: chunk.log_name)
    return worker.parse_results(b"".join(chunk.data for chunk in ordered_chunks))


def _watch_job(run: Run, job: Job, handle: JobHandle, result: JobResult) -> None:
    with suppress(costage.CostageTimeoutError):
        for status in handle.watch_status(run.deadline - time.time(), interval=2.0):
            result.first_estimated_start = result.first_estimated_start or status.estimated_start
            result.record_status(time.time(), status.reason_code, status.recall_size)
            if status.state != "queued" and result.admit_time is None:
                result.admit_time, result.admitted_estimated_start = time.time(), status.estimated_start
            if status.state == "running":
                result.launch_time = status.started_at
                if size := sum(status.source_sizes.values()):  # For a task job, that of its window.
                    fraction = 1 - status.source_sizes.get(job.site, 0) / size
                    result.remote_fraction = max(result.remote_fraction, fraction)
            result.has_starved_task |= any(notice.kind == "task_revoked" for notice in status.notices)
            result.state, result.reason = status.state.value, status.reason
    result.end_time = time.time()


def _verify_output(client: costage.Client, path: str) -> int:
    """Return the number of the output's bytes that are correct."""
    verified_size = 0
    with client.open(path, timeout=_OUTPUT_READ_TIMEOUT) as file:
        while chunk := file.read(worker.OUTPUT_CHUNK_SIZE):
            verified_size += len(chunk) * matches_content(PurePosixPath(path).name, verified_size, chunk)
    return verified_size


def _fetch_outputs(client: costage.Client, directory: str, expected_size: int) -> bool:
    """Return whether the outputs are complete and correct, and remove them.

    Kept for a whole run, they would take a third of the scaled-down caches.
    """
    entries = client.list_directory(directory, recursive=True)
    sizes = {entry.path: entry.size for entry in entries if entry.path.endswith(worker.OUTPUT_SUFFIX)}
    verified_size = sum(_verify_output(client, path) for path in sizes)
    for path in sizes:
        client.remove_output(path)
    return verified_size == sum(sizes.values()) == expected_size


def _run_job(run: Run, job: Job) -> JobResult:
    """Submit the job at its arrival time, follow it to its end, and check its outputs."""
    client, job_file = costage.Client(token=run.tokens[job.user]), run.build_job_file(job)
    options = {"files_per_task": job.files_per_task} if job.files_per_task else {"processes": job.process_count}
    result = run.wait_for_arrival(job)
    try:
        time_limit = f"{job.time_limit:f}s"
        handle = submit_workers(
            client, job_file, name=job.name, site=job.site, workers=job.worker_count, time=time_limit, **options
        )
        result.job_id = handle.id
        _watch_job(run, job, handle, result)
        if not handle.last_status.state.is_final:
            handle.cancel()
        result.workers = collect_workers(handle)
        if result.state == "completed":
            expected_size = job_file.compute_output_size(job_file.sizes)
            result.are_outputs_saved = _fetch_outputs(client, f"/outputs/{job.user}/{handle.id}", expected_size)
    except costage.CostageError as error:
        result.reason, result.end_time = repr(error), min(result.end_time, time.time())
        if isinstance(error, costage.JobRefusedError):
            result.state = "refused"
    return result


def stage_cached_files(workload: Workload, token: str) -> None:
    client = costage.Client(token=token)
    handles = [client.stage([file.path for file in files], site=site) for site, files in workload.list_cached_files()]
    for handle in handles:
        if (status := handle.wait(_STAGING_TIMEOUT)).state != "completed":
            raise costage.CostageError(f"the job that warms a cache is {status.state}: {status.reason}")


def submit_jobs(run: Run, run_job: Callable[[Run, Job], JobResult] = _run_job) -> list[JobResult]:
    def report_progress(job: Job) -> JobResult:
        result = run_job(run, job)
        sys.stderr.write(f"{result.end_time - run.start_time:.0f} s: {job.name} {result.state} {result.reason}\n")
        return result

    _get_submit_directory()  # Before the threads, which could each create one.
    with ThreadPoolExecutor(len(run.workload.jobs)) as pool:
        return list(pool.map(report_progress, run.workload.jobs))
