"""Runs a workload on the testbed, injects its faults, and samples the link shapers and the disks."""

import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil

from benchmarks.goodput.record import JobResult, RunRecord, Sample
from benchmarks.goodput.submitter import Run, submit_jobs
from benchmarks.goodput.workload import ARCHIVE_SITE, Fault, Workload
from costage.model.errors import CostageError, UnavailableError
from costage.model.identity import Identity
from costage.protocol.admin_api import GetClusterStatus
from costage.protocol.rpc_sync import RpcClient
from costage.testbed import ArchiveFile, Testbed, wait_until

SAMPLE_INTERVAL = 2.0
START_DELAY = 2.0
"""Time for the submitter's interpreter to start before the first arrival."""

FaultInjector = Callable[[Testbed, Fault], Callable[[], None]]


def find_active_broker(testbed: Testbed) -> str:
    config, token = testbed.config, testbed.issue_token(Identity("admin", is_admin=True))

    def probe_brokers() -> str:
        for broker in config.brokers:
            with suppress(UnavailableError):
                RpcClient(config.security_directory).call(broker.address, GetClusterStatus(), token=token)
                return broker.name
        return ""

    return testbed.run_function(ARCHIVE_SITE, wait_until, probe_brokers)


def inject_fault(testbed: Testbed, fault: Fault) -> Callable[[], None]:
    """Return the function that undoes the fault."""
    faults = testbed.faults
    match fault.kind, fault.targets:
        case "straggler", (server,):
            faults.slow_server(server, fault.fraction)
            return partial(faults.restore_server, server)
        case "congested_link", (first_site, second_site):
            rate = testbed.topology.get_link(first_site, second_site).rate * fault.fraction
            faults.degrade_link(first_site, second_site, rate=rate)
            return partial(faults.restore_link, first_site, second_site)
        case "drive_failure", (drive,):
            faults.fail_drive(drive)
            return partial(faults.repair_drive, drive)
        case _:
            process = find_active_broker(testbed) if fault.kind == "broker_crash" else fault.targets[0]
            faults.kill_process(process)
            return partial(faults.restart_process, process)


def _run_faults(testbed: Testbed, inject: FaultInjector, run: Run, finished: threading.Event) -> None:
    faults = run.workload.faults
    steps = [(fault.end_time, fault) for fault in faults] + [(fault.start_time, fault) for fault in faults]
    undo_functions: dict[Fault, Callable[[], None]] = {}
    for step_time, fault in sorted(steps, key=lambda step: step[0]):
        if finished.wait(run.start_time + step_time - time.time()):
            return
        if fault in undo_functions:
            undo_functions.pop(fault)()
        else:
            undo_functions[fault] = inject(testbed, fault)


def _measure_directory(path: str) -> int:
    """Return the allocated bytes of the files below `path`, which may be deleted meanwhile."""
    size = 0
    with suppress(FileNotFoundError), os.scandir(path) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                size += _measure_directory(entry.path) if entry.is_dir() else entry.stat().st_blocks * 512
    return size


def _collect_samples(testbed: Testbed, cache_sites: dict[str, str], finished: threading.Event) -> list[Sample]:
    samples: list[Sample] = []
    while not finished.wait(SAMPLE_INTERVAL):
        status, now = testbed.get_status(), time.time()
        received_sizes: Counter[str] = Counter()
        cache_sizes: Counter[str] = Counter()
        for link in status.links:
            received_sizes[link.destination] += link.byte_count
        for directory, site in cache_sites.items():
            cache_sizes[site] += _measure_directory(directory)
        samples.append(Sample(now, dict(received_sizes), dict(cache_sizes), psutil.cpu_percent() / 100))
    return samples


def start_testbed(workload: Workload, directory: Path) -> Testbed:
    """Start the workload's cluster, with its files on tape and empty caches. It stops when this process exits."""
    testbed = Testbed.start(directory, workload.topology)
    if reason := testbed.get_status().unshaped_reason:
        raise CostageError(f"the benchmark needs shaped links: {reason}")
    testbed.archive_files(ArchiveFile(file.path, file.size, file.cartridge, file.position) for file in workload.files)
    return testbed


def measure_run(
    testbed: Testbed,
    workload: Workload,
    system: str,
    run_jobs: Callable[[Run], list[JobResult]],
    cache_sites: dict[str, str],
    inject: FaultInjector = inject_fault,
) -> RunRecord:
    """`cache_sites` has the site of each cache directory."""
    tokens = {user.name: testbed.issue_token(Identity(user.name)) for user in workload.topology.users}
    run = Run(workload, tokens, testbed.directory / "jobs", time.time() + START_DELAY)
    run.job_directory.mkdir()
    finished = threading.Event()
    with ThreadPoolExecutor() as pool:
        faults = pool.submit(_run_faults, testbed, inject, run, finished)
        samples = pool.submit(_collect_samples, testbed, cache_sites, finished)
        try:
            results = run_jobs(run)
        finally:
            finished.set()
        faults.result()
        return RunRecord(system, workload, run.start_time, results, testbed.read_tape_log(), samples.result())


def run_workload(
    workload: Workload, directory: Path, system: str = "costage", submit: Callable[[Run], list[JobResult]] = submit_jobs
) -> RunRecord:
    with start_testbed(workload, directory) as testbed:
        cache_sites = {server.data_directory: server.site for server in testbed.config.servers}
        return measure_run(testbed, workload, system, partial(testbed.run_function, ARCHIVE_SITE, submit), cache_sites)
