"""Runs the main workload on XCache, with the testbed's tape, links, server rates and disk budget.

Each block server of a compute site becomes an XCache. The archive site's disks become the buffer of one origin, whose
rate is not capped. The peer has no authentication, checksums or time limits, and its outputs stay on the local disk.
"""

import socketserver
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Literal

from benchmarks.comparison.fifo import STAGING_FRACTION, FifoResource, create_slot_queues
from benchmarks.comparison.storage import Disk, Storage
from benchmarks.goodput.record import JobResult, RunRecord
from benchmarks.goodput.runner import inject_fault, measure_run, start_testbed
from benchmarks.goodput.submitter import SOURCE_DIRECTORY, Run
from benchmarks.goodput.workload import ARCHIVE_SITE, Fault, File, Job, Workload
from benchmarks.xrootd import XrootdServer, get_executable
from costage.tape.drive import open_drive
from costage.testbed import Testbed

Staging = Literal["on-demand", "at-start", "before-slots"]
"""When a job's files are requested: as workers open them, all when it gets its slots, or before it queues for slots."""

_CLIENT_MODULE = "benchmarks.comparison.xrootd_client"
_CLIENT_SETTINGS = {
    "PYTHONPATH": f"{SOURCE_DIRECTORY}:{SOURCE_DIRECTORY / 'src'}",
    "XRD_NETWORKSTACK": "IPv4",
    "XRD_CONNECTIONWINDOW": "2",
    "XRD_CONNECTIONRETRY": "1",
    "XRD_TIMEOUTRESOLUTION": "1",
    "XRD_STREAMERRORWINDOW": "0",
}


class _LocateServer(socketserver.ThreadingUnixStreamServer):
    daemon_threads = True
    request_queue_size = 4096
    storage: Storage


class _LocateHandler(socketserver.StreamRequestHandler):
    server: _LocateServer

    def handle(self) -> None:
        site, path, needs_origin = self.rfile.readline().decode().split()
        with self.server.storage.locate_file(site, path, needs_origin == "1") as address, suppress(ConnectionError):
            self.wfile.write(address.encode())
            self.rfile.read()


class _XcacheCluster:
    def __init__(self, testbed: Testbed, workload: Workload, origin_fraction: float | None, stack: ExitStack) -> None:
        self._testbed = testbed
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="xcache-")))
        directory.chmod(0o755)
        self._socket_path = directory / "storage"
        config = testbed.config
        total_capacity = sum(server.capacity for server in config.servers)
        cache_capacity = sum(server.capacity for server in config.servers if server.site != ARCHIVE_SITE)
        cache_scale = 1.0 if origin_fraction is None else (1 - origin_fraction) * total_capacity / cache_capacity
        origin = XrootdServer(testbed, config.movers[0].name, directory / "origin")
        self.disks = {ARCHIVE_SITE: [Disk(origin, int(total_capacity - cache_scale * cache_capacity))]}
        for server in config.servers:
            if server.site != ARCHIVE_SITE:
                cache = XrootdServer(testbed, server.name, directory / server.name, origin.address)
                self.disks.setdefault(server.site, []).append(Disk(cache, int(cache_scale * server.capacity)))
        self._servers = {disk.server.name: disk.server for disks in self.disks.values() for disk in disks}
        for xrootd in self._servers.values():
            xrootd.start()
            stack.callback(xrootd.kill)
        self._slots = create_slot_queues(workload)
        self._space = {
            site: FifoResource(int(STAGING_FRACTION * sum(disk.capacity for disk in disks)))
            for site, disks in self.disks.items()
        }
        self._storage = Storage(testbed.tape.list_files(), self.disks[ARCHIVE_SITE][0], self.disks)
        self._start_storage(stack)

    def _start_storage(self, stack: ExitStack) -> None:
        config = self._testbed.config
        server = stack.enter_context(_LocateServer(str(self._socket_path), _LocateHandler))
        server.storage = self._storage
        drives = [partial(self._storage.run_drive, open_drive(config.tape, mover.drive)) for mover in config.movers]
        for function in (server.serve_forever, *drives):
            thread = threading.Thread(target=function)
            thread.start()
            stack.callback(thread.join)
        stack.callback(server.shutdown)
        stack.callback(self._storage.stop_drives)

    def inject_fault(self, testbed: Testbed, fault: Fault) -> Callable[[], None]:
        if fault.kind == "server_crash":
            self._servers[fault.targets[0]].kill()
            return self._servers[fault.targets[0]].start
        return (lambda: None) if fault.kind == "broker_crash" else inject_fault(testbed, fault)

    def _start_process(
        self, run: Run, job: Job, arguments: list[str], index: int | str, files: list[File], thread_count: int = 0
    ) -> subprocess.Popen[str]:
        directory = run.job_directory / f"{job.name}-{index}"
        directory.mkdir()
        (directory / "files").write_text("\n".join(file.path for file in files))
        environment = _CLIENT_SETTINGS | {
            "STORAGE_SOCKET": str(self._socket_path),
            "COSTAGE_FILE_LIST": str(directory / "files"),
            "COSTAGE_WORKER_INDEX": str(index),
            "COSTAGE_WORKER_THREADS": str(thread_count),
        }
        command = [get_executable("python"), *arguments]
        return self._testbed.start_command(job.site, command, env=environment, cwd=directory, start_new_session=True)

    def _run_job(self, run: Run, staging: Staging, job: Job) -> JobResult:
        result, files = run.wait_for_arrival(job), run.workload.list_files(job)
        start_prefetch = partial(self._start_process, run, job, ["-m", _CLIENT_MODULE], "prefetch", files)
        _, *arguments = run.prepare_command(job, open_function=f"{_CLIENT_MODULE}:XrootdFile", preloaded_modules=())
        with ExitStack() as stack:
            if staging == "before-slots":
                stack.enter_context(self._space[job.site].allocate(run.workload.get_requested_size(job)))
                stack.enter_context(self._storage.pin_in_cache(job.site, [file.path for file in files]))
                result.admit_time = time.time()
                start_prefetch().wait(run.deadline - time.time())
            stack.enter_context(self._slots[job.site].allocate(job.worker_count))
            processes = [start_prefetch()] if staging == "at-start" else []
            for index, share in enumerate(run.workload.list_tasks(job)):
                processes.append(self._start_process(run, job, arguments, index, *share))
            exit_statuses = [process.wait(run.deadline - time.time()) for process in processes]
        result.end_time, result.state = time.time(), "failed" if any(exit_statuses) else "completed"
        result.are_outputs_saved = all(run.collect_workers(job, result))
        return result

    def run_jobs(self, staging: Staging, run: Run) -> list[JobResult]:
        with ThreadPoolExecutor(len(run.workload.jobs)) as pool:
            return list(pool.map(partial(self._run_job, run, staging), run.workload.jobs))


def run_on_xcache(
    workload: Workload, directory: Path, system: str, staging: Staging, origin_fraction: float | None = None
) -> RunRecord:
    """`origin_fraction` moves disks from the caches to the origin, until it has that part of the whole budget."""
    with start_testbed(workload, directory) as testbed, ExitStack() as stack:
        for process in testbed.list_processes():
            testbed.faults.kill_process(process.name)
        cluster = _XcacheCluster(testbed, workload, origin_fraction, stack)
        directories = {str(disk.server.data_directory): site for site, disks in cluster.disks.items() for disk in disks}
        run_jobs = partial(cluster.run_jobs, staging)
        return measure_run(testbed, workload, system, run_jobs, directories, cluster.inject_fault)
