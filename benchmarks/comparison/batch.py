"""Runs a workload's jobs on XCaches. They have no authentication, checksums or time limits, and outputs stay local."""

import itertools
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

import costage
from benchmarks.comparison.origin import BufferedDrive, TapeSystem
from benchmarks.comparison.queues import SlotQueue, create_slot_queues, start_thread
from benchmarks.comparison.storage import SiteCache
from benchmarks.goodput import worker
from benchmarks.goodput.faults import run_faults
from benchmarks.goodput.record import JobResult
from benchmarks.goodput.spools import limit_spools
from benchmarks.goodput.submitter import SOURCE_DIRECTORY, Run, build_worker_environment, submit_jobs
from benchmarks.goodput.workload import ARCHIVE_SITE, Fault, File, Job, Workload
from benchmarks.xrootd import get_executable
from costage.model.config import ClusterConfig

VARIANTS = ("xcache", "xcache-stage-then-run")
"""A job's files are requested when it gets its slots, or before it queues for them."""
_CLIENT_MODULE = "benchmarks.comparison.xrootd_client"
CLIENT_ENVIRONMENT = {
    "PYTHONPATH": f"{SOURCE_DIRECTORY}:{Path(costage.__file__).parents[1]}",
    "XRD_NETWORKSTACK": "IPv4",
    "XRD_CONNECTIONWINDOW": "2",
    "XRD_CONNECTIONRETRY": "1",
    "XRD_TIMEOUTRESOLUTION": "1",
    "XRD_STREAMERRORWINDOW": "0",
    "XRD_WORKERTHREADS": "1",
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
    "MALLOC_TRIM_THRESHOLD_": str(2**28),
}
"""An origin's buffer is in memory. It has the size of the archive site's disks, or this much of its drive's output."""

Launcher = Callable[..., subprocess.Popen[str]]
"""Starts a command at a site, like `Testbed.start_command`."""


class _CacheOperator:
    """Runs cache operations concurrently in one process of XRootD's interpreter."""

    def __init__(self, launch: Launcher) -> None:
        command = [get_executable("python"), "-m", _CLIENT_MODULE]
        self.process = launch(
            ARCHIVE_SITE, command, env=CLIENT_ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1
        )
        self._results: dict[str, Future[bool]] = {}
        self._request_ids = map(str, itertools.count())
        self._lock = threading.Lock()
        start_thread(self._read_replies)

    def _read_replies(self) -> None:
        for request_id, outcome in map(str.split, self.process.stdout):
            self._results.pop(request_id).set_result(outcome == "True")

    def run_operation(self, operation: str, address: str, path: str) -> bool:
        with self._lock:
            request_id = next(self._request_ids)
            result = self._results[request_id] = Future()
            self.process.stdin.write(f"{request_id} {operation} {address} {path}\n")
        return result.result()


class _BatchSystem:
    def __init__(
        self, variant: str, config: ClusterConfig, launch: Launcher, caches: dict[str, SiteCache], run: Run
    ) -> None:
        self._stages_first = variant == "xcache-stage-then-run"
        self._servers = {server.name: server for server in config.servers}
        self._launch = launch
        self._caches = caches
        self._slots = create_slot_queues(run.workload)

    def handle_fault(self, fault: Fault, undo: ExitStack) -> None:
        """The administrator knows of each failure at once."""
        for server in filter(None, map(self._servers.get, fault.targets)):
            cache = self._caches[server.site]
            if fault.kind == "failed_disk":
                cache.remove_cache(server.address)
            elif fault.kind in ("host_reboot", "server_crash"):
                cache.unavailable_addresses.add(server.address)
                undo.callback(cache.unavailable_addresses.remove, server.address)

    def _run_batch_job(
        self, run: Run, job: Job, width: SlotQueue, tasks: list[tuple[list[File], int]], result: JobResult
    ) -> bool:
        """Run `tasks` together, and return whether all succeeded."""
        worker_count = sum(thread_count for _, thread_count in tasks)
        with ExitStack() as stack:

            def allocate_slots() -> None:
                stack.enter_context(width.allocate(worker_count))
                stack.enter_context(self._slots[job.site].allocate(worker_count))

            if not self._stages_first:
                allocate_slots()
            entries = stack.enter_context(
                self._caches[job.site].pin_files([file for files, _ in tasks for file in files])
            )
            result.admit_time = result.admit_time or time.time()
            if self._stages_first:
                for entry in entries.values():
                    entry.is_complete.wait()
                allocate_slots()
            result.launch_time = result.launch_time or time.time()
            addresses = {path: entry.addresses for path, entry in entries.items()}
            job_file = msgspec.structs.replace(
                run.build_job_file(job), client=f"{_CLIENT_MODULE}:load_client", addresses=addresses
            )
            environment = build_worker_environment(job_file) | CLIENT_ENVIRONMENT
            processes = [
                self._launch(
                    job.site,
                    [get_executable("python"), "-m", worker.__name__, *(file.path for file in files)],
                    env=environment | {"COSTAGE_WORKER_THREADS": str(thread_count)},
                    stdout=subprocess.PIPE,
                )
                for files, thread_count in tasks
            ]
            for process in processes:
                result.workers.extend(worker.parse_results(process.communicate()[0].encode()))
            return not any(process.returncode for process in processes)

    def run_job(self, run: Run, job: Job) -> JobResult:
        """With `files_per_task`, each task is a batch job of its own."""
        result, tasks, width = run.wait_for_arrival(job), run.workload.list_tasks(job), SlotQueue(job.worker_count)
        groups = [[task] for task in tasks] if job.files_per_task else [tasks]
        outcomes = [start_thread(self._run_batch_job, run, job, width, group, result) for group in groups]
        if not wait(outcomes, run.deadline - time.time()).not_done:
            result.end_time = time.time()
            result.are_outputs_saved = all(outcome.result() for outcome in outcomes)
            result.state = "completed" if result.are_outputs_saved else "failed"
        return result


@contextmanager
def open_caches(
    config: ClusterConfig, drives: dict[str, BufferedDrive], launch: Launcher, workload: Workload
) -> Iterator[dict[str, SiteCache]]:
    """An XCache runs at the address of each block server of a compute site in `config`."""
    capacities = {
        site.name: [entry.capacity for entry in site.servers for _ in range(entry.count)]
        for site in workload.topology.sites
    }
    buffer_size = max(sum(capacities.pop(ARCHIVE_SITE)) / len(drives), limit_spools(workload).tape.spool_capacity)
    with ExitStack() as stack:
        tape, operator = TapeSystem(drives, buffer_size), _CacheOperator(launch)
        for stop in (tape.stop_drives, operator.process.kill):
            stack.callback(stop)
        caches = {}
        for site, sizes in capacities.items():
            addresses = [server.address for server in config.servers if server.site == site]
            caches[site] = SiteCache(dict(zip(addresses, sizes, strict=True)), tape, operator.run_operation)
        with ExitStack() as pins:
            pinned = [pins.enter_context(caches[site].pin_files(files)) for site, files in workload.list_cached_files()]
            for entry in itertools.chain(*map(dict.values, pinned)):
                entry.is_complete.wait()
        yield caches


def run_jobs(
    variant: str, config: ClusterConfig, caches: dict[str, SiteCache], launch: Launcher, run: Run
) -> list[JobResult]:
    batch_system, finished = _BatchSystem(variant, config, launch, caches, run), threading.Event()
    start_thread(run_faults, batch_system.handle_fault, run, finished)
    try:
        return submit_jobs(run, batch_system.run_job)
    finally:
        finished.set()
