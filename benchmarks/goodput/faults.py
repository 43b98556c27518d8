"""Applies a workload's faults at their times."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import Protocol

from benchmarks.goodput.submitter import Run
from benchmarks.goodput.workload import Fault
from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.errors import UnavailableError
from costage.protocol.api.admin_api import GetClusterStatus
from costage.protocol.rpc.sync_client import RpcClient
from costage.testbed.hard_disk import HardDisk

FaultInjector = Callable[[Fault, ExitStack], None]
"""Starts a fault, and pushes its undo on the stack."""


class Processes(Protocol):
    """The processes of the system under test, named as in the testbed."""

    def pause_process(self, name: str, /) -> None: ...
    def kill_process(self, name: str, /) -> None: ...
    def restart_process(self, name: str, /) -> None: ...


def is_active_broker(config: ClusterConfig, broker: ProcessConfig, admin_token: str) -> bool:
    with suppress(UnavailableError):
        RpcClient(config.security_directory).call(broker.address, GetClusterStatus(), token=admin_token)
        return True
    return False


def inject_process_fault(
    processes: Processes, disks: dict[str, HardDisk], fault: Fault, name: str, undo: ExitStack
) -> None:
    """Apply the part of `fault` that concerns the process `name` or its disk."""
    match fault.kind:
        case "slow_disk":
            disks[name].set_speed(fault.fraction)
            undo.callback(disks[name].set_speed, 1.0)
        case "failed_disk":
            disks[name].fail()
        case "host_reboot":  # The host is silent, and comes back with new processes and an empty page cache.
            processes.pause_process(name)
            undo.callback(processes.restart_process, name)
            undo.callback(disks[name].drop_page_cache)
            undo.callback(processes.kill_process, name)
        case "server_crash" | "broker_crash":
            processes.kill_process(name)
            undo.callback(processes.restart_process, name)


def run_faults(inject_fault: FaultInjector, run: Run, finished: threading.Event) -> None:
    """Each kind has its own thread, so that a slow undo delays no other kind."""

    def run_kind(kind: str) -> None:
        for fault in run.workload.faults:
            if fault.kind == kind and not finished.wait(run.start_time + fault.start_time - time.time()):
                undo = ExitStack()
                inject_fault(fault, undo)
                if not finished.wait(run.start_time + fault.end_time - time.time()):
                    undo.close()

    kinds = {fault.kind for fault in run.workload.faults}
    with ThreadPoolExecutor(len(kinds) or 1) as pool:
        list(pool.map(run_kind, kinds))
