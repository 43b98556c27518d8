"""Submits a workload's jobs as their users would, and records what they see. It needs only a running cluster."""

import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec

import costage
from benchmarks.goodput import worker
from benchmarks.goodput.record import JobResult
from benchmarks.goodput.workload import Job, Workload
from costage.model.errors import CostageError

SOURCE_DIRECTORY = Path(__file__).parents[2]
TIMEOUT_FACTOR = 8
"""A job that is unfinished after this many nominal durations of the workload invalidates the run."""


@dataclass(frozen=True)
class Run:
    workload: Workload
    tokens: dict[str, str]
    """By user."""
    job_directory: Path
    """Shared with the workers."""
    start_time: float

    @property
    def deadline(self) -> float:
        return self.start_time + TIMEOUT_FACTOR * self.workload.parameters.nominal_duration

    def get_job_path(self, job: Job) -> Path:
        return self.job_directory / f"{job.name}.json"

    def prepare_command(self, job: Job, **options: object) -> list[str]:
        """Write the job's `JobFile`, with `options`, and return the command of its processes."""
        sizes = {file.path: file.size for file in self.workload.list_files(job)}
        options = {"request_size": self.workload.parameters.request_size} | options
        job_file = msgspec.structs.replace(worker.JobFile(job.pattern, job.rate, sizes), **options)
        self.get_job_path(job).write_bytes(msgspec.json.encode(job_file))
        return [sys.executable, "-m", worker.__name__, str(self.get_job_path(job))]

    def wait_for_arrival(self, job: Job) -> JobResult:
        arrival_time = self.start_time + job.arrival_time
        time.sleep(max(arrival_time - time.time(), 0))
        return JobResult(job.name, arrival_time, self.deadline, "unfinished")

    def collect_workers(self, job: Job, result: JobResult) -> list[bytes]:
        """Add the workers' measurements to `result`, and return the expected output of each process."""
        paths = [worker.get_result_path(self.get_job_path(job), index) for index in range(job.process_count)]
        outputs = [path.read_bytes() if path.exists() else b"" for path in paths]
        for output in filter(None, outputs):
            result.workers += msgspec.json.decode(output, type=list[worker.WorkerResult])
        return outputs


def run_job(run: Run, job: Job, result: JobResult) -> None:
    """Submit the job, and follow it to its end."""
    handle = costage.Client(token=run.tokens[job.user]).submit(
        [file.path for file in run.workload.list_files(job)],
        run.prepare_command(job),
        name=job.name,
        site=job.site,
        workers=job.worker_count,
        processes=job.process_count,
        rate=f"{job.rate:f}B/s",
        time=f"{job.time_limit:f}s",
        output=worker.OUTPUT_NAME,
        output_size="100kB",
    )
    result.job_id = handle.id
    for status in handle.watch_status(run.deadline - time.time(), interval=2.0):
        result.first_estimated_start = result.first_estimated_start or status.estimated_start
        if status.state != "queued" and result.admit_time is None:
            result.admit_time, result.admitted_estimated_start = time.time(), status.estimated_start
        if status.state == "running":
            result.launch_time = status.started_at
            result.remote_fraction = 1 - status.source_sizes.get(job.site, 0) / status.total_size
        result.state, result.reason = status.state.value, status.reason


def submit_jobs(run: Run, run_one: Callable[[Run, Job, JobResult], None] = run_job) -> list[JobResult]:
    """Call `run_one` at each job's arrival time. When all jobs have ended, read their outputs back."""
    os.environ["PYTHONPATH"] = str(SOURCE_DIRECTORY)

    def follow_job(job: Job) -> JobResult:
        result = run.wait_for_arrival(job)
        try:
            run_one(run, job, result)
        except CostageError as error:
            result.reason = repr(error)
        result.end_time = time.time()
        return result

    def check_outputs(job: Job, result: JobResult) -> JobResult:
        expected_outputs = run.collect_workers(job, result)
        if result.state == "completed":
            try:
                result.are_outputs_saved = _read_outputs(run, job, result.job_id) == expected_outputs
            except CostageError as error:
                result.reason = repr(error)
        return result

    with ThreadPoolExecutor(len(run.workload.jobs)) as pool:
        results = list(pool.map(follow_job, run.workload.jobs))
        return list(pool.map(check_outputs, run.workload.jobs, results))


def _read_outputs(run: Run, job: Job, job_id: int) -> list[bytes]:
    client = costage.Client(token=run.tokens[job.user])
    outputs = []
    for index in range(job.process_count):
        with client.open(f"/outputs/{job.user}/{job_id}/{index}/{worker.OUTPUT_NAME}", timeout=30) as file:
            outputs.append(file.read())
    return outputs
