"""XRootD in place of costage: an XCache for each block server of a compute site, and an origin for each mover."""

import itertools
import signal
import sys
import tempfile
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from benchmarks.comparison.batch import open_caches, run_jobs
from benchmarks.comparison.origin import BufferedDrive
from benchmarks.comparison.queues import start_thread
from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.runner import measure_run, start_testbed
from benchmarks.goodput.workload import ARCHIVE_SITE, Workload
from benchmarks.xrootd import CACHE_SETTINGS, DATA_SERVER_SETTINGS, DISK_READ_AHEAD_SIZE, StartCommand, XrootdServer
from costage.model.config import ClusterConfig, ProcessConfig


class XrootdProcesses:
    """Each server has the name, the address and the data directory of the process that it replaces."""

    def __init__(self, config: ClusterConfig, stack: ExitStack) -> None:
        self._config = config
        self._stack = stack
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="xrootd-")))
        self._directory.chmod(0o711)
        self._servers: dict[str, XrootdServer] = {}

    def replace_process(self, process: ProcessConfig, start_command: StartCommand) -> None:
        origins = [mover.address for mover in self._config.movers]
        if process.address in origins:
            # An origin that lacks a file redirects to the next one.
            next_origins = origins[origins.index(process.address) + 1 :][:1]
            settings = DATA_SERVER_SETTINGS + "".join(f"xrootd.redirect {address} ? /\n" for address in next_origins)
        elif process in self._config.servers and process.site != ARCHIVE_SITE:
            settings = CACHE_SETTINGS.format(origin=origins[0])
        else:
            return
        directories = self._directory / process.name, Path(process.data_directory)
        self._servers[process.name] = XrootdServer(start_command, process.address, *directories, settings)
        self.restart_process(process.name)
        self._stack.callback(self.kill_process, process.name)

    def pause_process(self, name: str) -> None:
        self._servers[name].pause()

    def kill_process(self, name: str) -> None:
        self._servers[name].kill()

    def restart_process(self, name: str) -> None:
        self._servers[name].start()
        start_thread(self._restart_after_crash, name)

    def _restart_after_crash(self, name: str) -> None:
        """Act as a service manager, because XRootD 5.9.2 can crash with `oss.preread`."""
        if self._servers[name].process.wait() == -signal.SIGSEGV:
            print(f"XRootD crashed on {name}; restarting it", file=sys.stderr)
            self.restart_process(name)


def get_spare_size(workload: Workload) -> int:
    """Return the room that a disk needs beyond its capacity, so that the emptiest one can take any whole file."""
    return max(file.size for file in workload.files)


def run_on_xcache(variant: str, workload: Workload, directory: Path, timeout: float | None = None) -> RunRecord:
    sites = tuple(
        replace(
            site,
            servers=tuple(replace(each, capacity=each.capacity + get_spare_size(workload)) for each in site.servers),
        )
        for site in workload.topology.sites
    )
    enlarged_workload = replace(workload, topology=replace(workload.topology, sites=sites))
    with start_testbed(enlarged_workload, directory) as testbed, ExitStack() as stack:
        config = testbed.config
        processes = XrootdProcesses(config, stack)
        for process in config.list_processes():
            testbed.faults.erase_disk(process.name)
        for process in config.list_processes():
            processes.replace_process(process, partial(testbed.start_command, process.name))
        for disk in testbed.get_hard_disks().values():
            disk.set_read_ahead(DISK_READ_AHEAD_SIZE)
        # A client follows only one redirect for a missing file, so further drives share the first two origins.
        drives = {
            mover.drive: BufferedDrive(config.tape, mover.drive, Path(origin.data_directory))
            for mover, origin in zip(config.movers, itertools.cycle(config.movers[:2]))
        }
        launch = partial(testbed.start_command, start_new_session=True)
        caches = stack.enter_context(open_caches(config, drives, launch, workload))
        return measure_run(
            testbed, workload, timeout, variant, processes, partial(run_jobs, variant, config, caches, launch)
        )
