"""Runs one scanning job of the main benchmark on cached files, and prints where its workers wait."""

import itertools
import math
import os
import random
import statistics
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil
from msgspec.structs import replace

import costage
from benchmarks.disks import cluster
from benchmarks.disks.cluster import CACHE_SITE, Dataset
from benchmarks.disks.readers import Readers
from benchmarks.disks.waiting import REMOTE_SITE
from benchmarks.disks.worker import WORKER_RATE
from benchmarks.goodput.submitter import collect_workers, submit_workers
from benchmarks.goodput.worker import JobFile, WorkerResult
from benchmarks.scans import tracing
from costage.model.errors import CostageError
from costage.testbed import Site, Testbed

SERVER_MEMORY = 280 * 10**6
"""As at the main benchmark's larger site."""
FAULTS = ("none", "slow-disk", "paused-host")
FAULT_PERIOD = 5.0
BACKGROUND_COVERAGE = 0.2


class Case(NamedTuple):
    coverage: float
    worker_count: int
    interface: str = "mount"
    has_tasks: bool = True
    site: str = CACHE_SITE
    fault: str = "slow-disk"
    files_per_worker: int = 2
    run_time: float = 16.0
    """Decides the number of passes over the files."""
    keeps_pages: bool = False
    """Whether a pass finds the pages of the previous one in the page cache."""
    background_count: int = 0
    """Workers of another job, which scan `BACKGROUND_COVERAGE` of a file each through the API."""


@contextmanager
def start_cache(dataset: Dataset, disk_count: int, directory: Path) -> Iterator[Testbed]:
    options = cluster.Options(disk_count, 2, len(dataset), max(dataset.values()), 1e9, directory, (), (), (), ())
    site = cluster.build_disk_site(options, CACHE_SITE, dataset)
    site = replace(site, servers=(replace(site.servers[0], memory=SERVER_MEMORY),))
    sites = site, cluster.build_small_site(cluster.OTHER_SITE), Site(REMOTE_SITE, len(dataset))
    with cluster.start_testbed(options, sites) as testbed:
        cluster.cache_dataset(testbed, CACHE_SITE, dataset)
        yield testbed


def _run_job(job: JobFile, case: Case) -> tuple[list[WorkerResult], list[tracing.Trace]]:
    os.environ[tracing.KEEP_PAGES_VARIABLE] = "1" * case.keeps_pages
    options = {"files_per_task": 1} if case.has_tasks else {}
    handle = submit_workers(costage.Client(), job, site=case.site, workers=case.worker_count, time="10m", **options)
    if (status := handle.wait(cluster.TIMEOUT)).state != "completed":
        raise CostageError(f"the job is {status.state}: {status.reason}")
    logs: dict[str, bytes] = {}
    for chunk in handle.read_logs(follow=True):
        logs[chunk.log_name] = logs.get(chunk.log_name, b"") + chunk.data * (chunk.stream == "stderr")
    lines = [line for log in logs.values() for line in log.splitlines() if line.startswith(b"{")]
    return collect_workers(handle), [msgspec.json.decode(line, type=tracing.Trace) for line in lines]


@contextmanager
def _run_thread(function: Callable[..., None], *arguments: object) -> Iterator[None]:
    (thread := threading.Thread(target=function, args=[is_finished := threading.Event(), *arguments])).start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def _move_fault(is_finished: threading.Event, testbed: Testbed, fault: str) -> None:
    servers = testbed.list_processes("blockserver", CACHE_SITE)
    while fault != "none" and not is_finished.is_set():
        server = random.choice(servers)
        if fault == "slow-disk":
            testbed.faults.slow_disk(server.name)
            is_finished.wait(FAULT_PERIOD)
            testbed.faults.restore_disk_speed(server.name)
        elif not is_finished.wait(FAULT_PERIOD):
            testbed.faults.pause_process(server.host)
            is_finished.wait(FAULT_PERIOD)
            testbed.faults.resume_process(server.host)


@contextmanager
def _run_background_job(testbed: Testbed, dataset: Dataset) -> Iterator[None]:
    if not dataset:
        yield
        return
    readers = Readers(testbed, JobFile("scan", WORKER_RATE, dataset, coverage=BACKGROUND_COVERAGE), repeats_files=True)
    readers.submit_job(len(dataset))
    try:
        yield
    finally:
        readers.stop_reading()
    readers.wait_for_results()
    print(f"Background: {readers.format_waits()}")


def _sample_mounts(is_finished: threading.Event, testbed: Testbed, usage: dict[int, tuple[float, int]]) -> None:
    """Record the CPU time and the peak private memory of each mount, with its page requester."""
    (agent_id,) = {process.pid for process in testbed.list_processes("agent", CACHE_SITE)}
    root = psutil.Process(agent_id).parent()
    while not is_finished.wait(0.5):
        for process in root.children(recursive=True):
            with suppress(psutil.Error):
                if process.cmdline()[3:5] == ["costage", "mount"]:
                    processes = [process, *process.children()]
                    cpu_time = sum(sum(each.cpu_times()[:2]) for each in processes)
                    memory_size = sum(each.memory_info().rss for each in processes)
                    old_time, old_size = usage.get(process.pid, (0.0, 0))
                    usage[process.pid] = max(cpu_time, old_time), max(memory_size, old_size)


def _format_causes(traces: list[tracing.Trace], has_overlap: bool) -> str:
    """Divide the waits of all workers. With `has_overlap`, a request only delays a worker after its previous one."""
    waits, total_time = Counter[str](), 0.0
    for trace in traces:
        usual_rate = statistics.median(request.size / request.duration for request in trace.requests)
        for previous, request in itertools.pairwise([None, *trace.requests]):
            wait = max(request.duration - (previous.size / WORKER_RATE if previous and has_overlap else 0), 0)
            usual_wait = min(wait, request.size / usual_rate) * (not has_overlap)
            cause = "first request" if not previous else "starts of files" if request.is_first else "inside files"
            waits.update({"usual requests": usual_wait, cause: wait - usual_wait})
            total_time += wait + request.size / WORKER_RATE
    return ", ".join(f"{cause} {wait / total_time:.1%}" for cause, wait in sorted(waits.items()))


def measure_case(testbed: Testbed, dataset: Dataset, case: Case) -> tuple[list[WorkerResult], list[tracing.Trace]]:
    files = random.sample(list(dataset.items()), case.background_count + case.worker_count * case.files_per_worker)
    sizes = dict(files[case.background_count :])
    scan_time = sum(sizes.values()) * case.coverage / case.worker_count / WORKER_RATE
    job = JobFile("scan", WORKER_RATE, sizes, f"{tracing.__name__}:load_{case.interface}", coverage=case.coverage)
    job = replace(job, scan_count=math.ceil(case.run_time / scan_time), reads_in_turn=case.interface == "mount")
    cluster.drop_page_caches(testbed)
    with _run_background_job(testbed, dict(files[: case.background_count])):
        meter, usage = cluster.UsageMeter(testbed), dict[int, tuple[float, int]]()
        with _run_thread(_move_fault, testbed, case.fault), _run_thread(_sample_mounts, testbed, usage):
            results, traces = testbed.run_function(case.site, _run_job, job, case)
    size, fractions = sum(each.verified_size for each in results), sorted(each.wait_fraction for each in results)
    print(f"{case}, {job.scan_count} passes:\n  waits {' '.join(f'{each:.1%}' for each in fractions)}")
    print(f"  {_format_causes(traces, not job.reads_in_turn)}\n  {meter.format_usage(size)}")
    if usage:
        cpu_times, memory_sizes = zip(*usage.values(), strict=True)
        print(f"  mounts: {sum(cpu_times) / size * 1e9:.1f} CPU s/GB, at most {max(memory_sizes) / 1e6:.0f} MB")
    return results, traces
