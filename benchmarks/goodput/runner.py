"""Runs a workload on the testbed."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from benchmarks.goodput.faults import Processes, inject_process_fault, is_active_broker, run_faults
from benchmarks.goodput.record import JobResult, RunRecord, Sample
from benchmarks.goodput.sampling import MachineSampler, iterate_samples
from benchmarks.goodput.spools import limit_spools
from benchmarks.goodput.submitter import Run, stage_cached_files, submit_jobs
from benchmarks.goodput.workload import ARCHIVE_SITE, Fault, Workload
from costage.model.errors import CostageError
from costage.model.identity import Identity
from costage.testbed import ArchiveFile, Testbed, wait_until

START_DELAY = 2.0
"""Time for the submitter's interpreter to start before the first arrival."""


def find_active_broker(testbed: Testbed) -> str:
    config, token = testbed.config, testbed.issue_token(Identity("admin", is_admin=True))

    def probe_brokers() -> str:
        return next((broker.name for broker in config.brokers if is_active_broker(config, broker, token)), "")

    return testbed.run_function(ARCHIVE_SITE, wait_until, probe_brokers)


def _inject_fault(testbed: Testbed, processes: Processes, fault: Fault, undo: ExitStack) -> None:
    faults = testbed.faults
    match fault.kind, fault.targets:
        case "straggler", (server,):
            faults.slow_server(server, fault.fraction)
            undo.callback(faults.restore_server, server)
        case "congested_link", sites:
            faults.degrade_link(*sites, rate=testbed.topology.get_link(*sites).rate * fault.fraction)
            undo.callback(faults.restore_link, *sites)
        case "drive_failure", (drive,):
            faults.fail_drive(drive)
            undo.callback(faults.repair_drive, drive)
        case "broker_crash", _ if processes is faults:  # A peer has no broker.
            inject_process_fault(faults, {}, fault, find_active_broker(testbed), undo)
        case _, servers:
            for server in servers:
                inject_process_fault(processes, testbed.get_hard_disks(), fault, server, undo)


def _take_sample(testbed: Testbed, sampler: MachineSampler) -> Sample:
    status = testbed.get_status()
    link_sizes = {f"{link.source} {link.destination}": link.byte_count for link in status.links}
    interface_sizes = {}
    for host, traffic in testbed.get_host_traffic().items():
        interface_sizes |= {f"{host} sent": traffic.sent_byte_count, f"{host} received": traffic.received_byte_count}
    exited_processes = [process.name for process in status.processes if process.state == "exited"]
    return replace(sampler.take_sample(link_sizes, interface_sizes), exited_processes=exited_processes)


def list_archive_files(workload: Workload) -> list[ArchiveFile]:
    return [ArchiveFile(file.path, file.size, file.cartridge, file.position) for file in workload.files]


def start_testbed(workload: Workload, directory: Path) -> Testbed:
    """Start the workload's cluster, with its files on tape and empty caches. It stops when this process exits."""
    testbed = Testbed.start(directory, limit_spools(workload))
    if reason := testbed.get_status().unshaped_reason:
        raise CostageError(f"the benchmark needs shaped links: {reason}")
    testbed.archive_files(list_archive_files(workload))
    return testbed


def measure_run(
    testbed: Testbed,
    workload: Workload,
    timeout: float | None,
    system: str,
    processes: Processes,
    run_jobs: Callable[[Run], list[JobResult]],
) -> RunRecord:
    tokens = {user.name: testbed.issue_token(Identity(user.name)) for user in workload.topology.users}
    cache_sites = {server.data_directory: server.site for server in testbed.config.servers}
    take_sample = partial(_take_sample, testbed, MachineSampler(cache_sites, testbed.get_hard_disks()))
    run, finished = Run(workload, tokens, time.time() + START_DELAY, timeout), threading.Event()
    with ThreadPoolExecutor() as pool:
        faults = pool.submit(run_faults, partial(_inject_fault, testbed, processes), run, finished)
        samples = pool.submit(list, iterate_samples(take_sample, run.start_time, finished))
        try:
            results = run_jobs(run)
        finally:
            finished.set()
        faults.result()
        tape_events = [event for event in testbed.read_tape_log() if event["time"] >= run.start_time]
        return RunRecord(system, workload, run.start_time, results, tape_events, samples.result())


def run_workload(workload: Workload, directory: Path, timeout: float | None = None) -> RunRecord:
    with start_testbed(workload, directory) as testbed:
        if workload.cached_datasets:
            testbed.run_function(ARCHIVE_SITE, stage_cached_files, workload, testbed.issue_token(Identity("warmup")))
        run_jobs = partial(testbed.run_function, ARCHIVE_SITE, submit_jobs)
        return measure_run(testbed, workload, timeout, "costage", testbed.faults, run_jobs)
