"""Stages the datasets, submits the jobs with `costage submit`, and checks every task's result."""

import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

import costage
from benchmarks.hosts.deployment import archive_files, open_tape
from benchmarks.hosts.width import worker
from benchmarks.hosts.width.record import JobRecord, RunRecord, TaskRun, Workload
from costage.model.config import load_config
from costage.model.errors import UsageError
from costage.testbed import ArchiveFile
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.topology import load_topology

_PARALLEL_SUBMISSION_COUNT = 8
_PARALLEL_READ_COUNT = 16
"""In each checking process."""
_READ_TIMEOUT = 60.0


def _create_client(layout: DirectoryLayout, user: str) -> costage.Client:
    return costage.Client(token=(layout.tokens / user).read_text())


def stage_datasets(layout: DirectoryLayout, workload: Workload, timeout: float) -> None:
    """Write the datasets to tape, and stage them at every site that has slots."""
    generator = random.Random(0)
    files = [
        ArchiveFile(
            f"{workload.root}/{dataset_index}/{index:04}",
            round(generator.uniform(*workload.task_times) * workload.rate),
        )
        for dataset_index in range(workload.dataset_count)
        for index in range(workload.job_worker_count * workload.tasks_per_worker)
    ]
    archive_files(layout.root, files)
    topology = load_topology(layout.topology)
    client = _create_client(layout, topology.users[0].name)
    for job in [client.stage(workload.root, site=site.name) for site in topology.sites if site.slots]:
        if job.wait(timeout).state != "completed":
            raise UsageError(f"staging did not complete: {job!r}")


def _assign_sites(slot_counts: dict[str, int], job_count: int) -> list[str]:
    """Return each job's site, in proportion to the slots."""
    sites: list[str] = []
    for _ in range(job_count):
        sites.append(min(slot_counts, key=lambda name: (sites.count(name) + 1) / slot_counts[name]))
    return sites


def _submit_job(
    layout: DirectoryLayout, workload: Workload, start_log: Path, directory: str, user: str, site: str, dataset: str
) -> JobRecord:
    command = [sys.executable, "-m", "costage", "submit", dataset, f"--site={site}", "--files-per-task=1"]
    command += [f"--workers={workload.job_worker_count}", f"--rate={workload.rate:f}B/s", "--time=15min"]
    command += [f"--output={worker.OUTPUT_NAME}", "--", sys.executable, "-IS", worker.__file__]
    command += [str(workload.rate), str(start_log), "{files}"]
    environment, submit_time = os.environ | {"BEARER_TOKEN_FILE": str(layout.tokens / user)}, time.time()
    reply = subprocess.run(command, cwd=directory, env=environment, stdout=subprocess.PIPE, check=True)
    return JobRecord(int(reply.stdout), user, site, dataset, submit_time, time.time())


def check_tasks(tasks: list[TaskRun], checksums: dict[str, str]) -> Iterator[str]:
    """Yield a violation for each file of `checksums`, a job's dataset, that was not read exactly once and correctly."""
    paths, run_counts = dict(enumerate(sorted(checksums))), Counter(task.task_index for task in tasks)
    for index in sorted({*paths, *run_counts}):
        if run_counts[index] != (index in paths):
            yield f"task {index} has {run_counts[index]} results in the logs"
    for task in tasks:
        path = paths.get(task.task_index)
        if path and (task.path, task.checksum) != (path, checksums[path]):
            yield f"task {task.task_index} read {task.path} as {task.checksum}, expected {path} as {checksums[path]}"


def check_outputs(client: costage.Client, record: JobRecord) -> Iterator[str]:
    """Read every output back, and yield a violation unless there is exactly one for each task, from its logged run."""
    directory = f"/outputs/{record.user}/{record.job_id}"
    tasks = {f"{directory}/{task.task_index}/{worker.OUTPUT_NAME}": task for task in record.tasks}
    entries = {entry.path: entry for entry in client.list_directory(directory, recursive=True)}
    yield from (f"{path} is missing" for path in tasks.keys() - entries.keys())
    yield from (f"{path} belongs to no task" for path in entries.keys() - tasks.keys())

    def read_output(path: str) -> bytes:
        with client.open(path, timeout=_READ_TIMEOUT) as file:
            return file.read()

    paths = sorted(tasks.keys() & entries.keys())
    with ThreadPoolExecutor(_PARALLEL_READ_COUNT) as pool:
        for path, content in zip(paths, pool.map(read_output, paths), strict=True):
            record.save_times[tasks[path].task_index] = entries[path].saved_at
            if content != worker.build_output(tasks[path].run_id, tasks[path].checksum):
                yield f"{path} is not the output of the run {tasks[path].run_id}"


def _collect_job(layout: DirectoryLayout, checksums: dict[str, str], record: JobRecord) -> JobRecord:
    client = _create_client(layout, record.user).copy_allowing_incomplete()
    status = (job := client.get_job(record.job_id)).last_status
    record.state, record.end_time, record.attempt = status.state.value, status.ended_at, status.attempt
    record.notices, record.total_size = [notice.reason for notice in status.notices], status.total_size
    if record.state != "completed":
        record.violations.append(f"it ended as {record.state}: {status.reason}")
    try:
        chunks = sorted((each for each in job.read_logs() if each.stream == "stdout"), key=lambda each: each.log_name)
        record.tasks = msgspec.json.Decoder(TaskRun).decode_lines(b"".join(chunk.data for chunk in chunks))
        inputs = {path: checksum for path, checksum in checksums.items() if path.startswith(f"{record.dataset}/")}
        record.violations += [*check_tasks(record.tasks, inputs), *check_outputs(client, record)]
    except (costage.CostageError, msgspec.DecodeError) as error:
        record.violations.append(repr(error))
    return record


def run_jobs(
    layout: DirectoryLayout, workload: Workload, worker_count: int, start_log: Path, timeout: float
) -> RunRecord:
    """Submit all jobs at once, and cancel those that have not ended after `timeout`. The client must be an admin's."""
    if worker_count < workload.job_worker_count:
        raise UsageError(
            f"a job of {workload.name} has {workload.job_worker_count} workers: {worker_count} are too few"
        )
    topology, client = load_topology(layout.topology), costage.Client()
    slot_counts = {site.name: site.slots for site in topology.sites if site.slots}
    sites = _assign_sites(slot_counts, worker_count // workload.job_worker_count)
    users = [topology.users[index % len(topology.users)].name for index in range(len(sites))]
    datasets = [f"{workload.root}/{index % workload.dataset_count}" for index in range(len(sites))]
    start_time = time.time()
    print(f"submitting {len(sites)} jobs at {start_time:.1f}", flush=True)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(_PARALLEL_SUBMISSION_COUNT) as threads:
        records = list(
            threads.map(partial(_submit_job, layout, workload, start_log, directory), users, sites, datasets)
        )
    jobs = [client.get_job(record.job_id) for record in records]
    for job in jobs:
        with suppress(costage.CostageTimeoutError):
            job.wait(max(start_time + timeout - time.time(), 0.1))
    end_time = time.time()
    print(f"checking the results after {end_time - start_time:.1f} s", flush=True)
    client.cancel_jobs(job.id for job in jobs if not job.last_status.state.is_final)
    checksums = {file.path: file.checksum for file in open_tape(load_config(layout.config)).list_files()}
    with multiprocessing.get_context("spawn").Pool(min(len(records), len(os.sched_getaffinity(0)))) as processes:
        records = processes.map(partial(_collect_job, layout, checksums), records, chunksize=1)
    return RunRecord(workload, start_time, end_time, records)
