"""One host's part of the main benchmark: its modelled disks, its processes, its faults and its samples."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from xmlrpc.server import SimpleXMLRPCServer

import msgspec
import psutil

from benchmarks.comparison.origin import BufferedDrive
from benchmarks.comparison.queues import start_thread
from benchmarks.comparison.xcache import XrootdProcesses, get_spare_size
from benchmarks.goodput.faults import Processes, inject_process_fault, is_active_broker, run_faults
from benchmarks.goodput.record import Sample
from benchmarks.goodput.runner import list_archive_files
from benchmarks.goodput.sampling import MachineSampler, iterate_samples
from benchmarks.goodput.submitter import Run
from benchmarks.goodput.workload import Fault
from benchmarks.hosts.deployment import open_tape
from benchmarks.xrootd import DISK_READ_AHEAD_SIZE, StartCommand
from costage.model.checksums import Hasher
from costage.model.config import MoverConfig, load_config, split_address
from costage.model.roles import get_roles
from costage.tape.drive import CHUNK_SIZE
from costage.testbed import ArchiveFile
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.hard_disk import HardDisk
from costage.testbed.memory_limit import MemoryLimit
from costage.testbed.tape_content import generate_content
from costage.testbed.topology import ADMIN_USER

SAMPLES_NAME, TAPE_EVENTS_NAME = "samples.jsonl", "tape.json"
_DRIVE_PORT_OFFSET = 500


def get_drive_address(mover: MoverConfig) -> tuple[str, int]:
    """Return where a peer's tape system reaches the mover's drive."""
    host, port = split_address(mover.address)
    return host, port + _DRIVE_PORT_OFFSET


def _add_checksum(file: ArchiveFile) -> ArchiveFile:
    hasher = Hasher()
    for offset in range(0, file.size, CHUNK_SIZE):
        hasher.update(generate_content(file.path, offset, min(CHUNK_SIZE, file.size - offset)))
    return msgspec.structs.replace(file, checksum=hasher.get_checksum())


class _CostageProcesses:
    def __init__(self, config_path: Path, log_directory: Path, start_commands: dict[str, StartCommand]) -> None:
        self._config_path = config_path
        self._roles = get_roles(load_config(config_path))
        self._log_directory = log_directory
        self._start_commands = start_commands
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def pause_process(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGSTOP)

    def kill_process(self, name: str) -> None:
        if process := self._processes.pop(name, None):
            process.kill()
            process.wait()

    def list_exited_processes(self) -> list[str]:
        return [name for name, process in self._processes.copy().items() if process.poll() is not None]

    def restart_process(self, name: str) -> None:
        arguments = ["serve", self._roles[name], "--config", self._config_path, "--name", name]
        with (self._log_directory / f"{name}.log").open("a") as log:
            command = [sys.executable, "-m", "costage", *arguments]
            self._processes[name] = self._start_commands[name](command, stdout=log, stderr=log, start_new_session=True)


class Machine:
    def __init__(self, directory: Path, host: str, run: Run, log_directory: Path, stack: ExitStack) -> None:
        self._config_path = DirectoryLayout(directory).config
        self._config = config = load_config(self._config_path)
        self._host, self._run, self._log_directory, self._stack = host, run, log_directory, stack
        self._configs = [each for each in config.list_processes() if split_address(each.address)[0] == host]
        self._servers = [server for server in config.servers if server in self._configs]
        self._movers = [mover for mover in config.movers if mover in self._configs]
        self._start_commands: dict[str, StartCommand] = {each.name: subprocess.Popen for each in self._configs}
        self._disks: dict[str, HardDisk] = {}

    def _attach_disks(self, spare_size: int) -> None:
        entries = {site.name: site.servers[0] for site in self._run.workload.topology.sites if site.servers}
        if servers := [server for server in self._servers if entries[server.site].hard_disk]:
            limit = MemoryLimit(str(os.getpid())).create(sum(entries[each.site].get_memory_size() for each in servers))
            for server in servers:
                disk = HardDisk(Path(f"{server.data_directory}.img"), Path(server.data_directory))
                self._disks[server.name] = disk.attach(server.capacity + spare_size)
                self._stack.callback(disk.detach)
                self._start_commands[server.name] = partial(subprocess.Popen, preexec_fn=limit.join)
            self._stack.callback(limit.remove)

    def _start_costage(self) -> Processes:
        self._attach_disks(0)
        processes = _CostageProcesses(self._config_path, self._log_directory, self._start_commands)
        for name in self._start_commands:
            processes.restart_process(name)
            self._stack.callback(processes.kill_process, name)
        return processes

    def _start_xrootd(self) -> Processes:
        self._attach_disks(get_spare_size(self._run.workload))
        for disk in self._disks.values():
            disk.set_read_ahead(DISK_READ_AHEAD_SIZE)
        processes = XrootdProcesses(self._config, self._stack)
        for process in self._configs:
            processes.replace_process(process, self._start_commands[process.name])
        for mover in self._movers:
            server = SimpleXMLRPCServer(get_drive_address(mover), allow_none=True, logRequests=False)
            server.register_instance(BufferedDrive(self._config.tape, mover.drive, Path(mover.data_directory)))
            start_thread(server.serve_forever)
        return processes

    def _inject_fault(self, processes: Processes, fault: Fault, undo: ExitStack) -> None:
        names = [server.name for server in self._servers if server.name in fault.targets]
        if fault.kind == "broker_crash" and isinstance(processes, _CostageProcesses):
            brokers = [broker for broker in self._config.brokers if broker in self._configs]
            names = [
                each.name for each in brokers if is_active_broker(self._config, each, self._run.tokens[ADMIN_USER])
            ]
        for name in names:
            inject_process_fault(processes, self._disks, fault, name, undo)
        for drive in {mover.drive for mover in self._movers} & set(fault.targets):
            open_tape(self._config).set_drive_fault(drive, "failed")
            undo.callback(open_tape(self._config).set_drive_fault, drive, "failed", False)

    def _take_sample(self, sampler: MachineSampler, processes: Processes) -> Sample:
        """The busiest interface is the one that carries the benchmark."""
        interfaces = [counters for name, counters in psutil.net_io_counters(pernic=True).items() if name != "lo"]
        sizes = {
            f"{self._host} sent": max(counters.bytes_sent for counters in interfaces),
            f"{self._host} received": max(counters.bytes_recv for counters in interfaces),
        }
        names = processes.list_exited_processes() if isinstance(processes, _CostageProcesses) else []
        return msgspec.structs.replace(sampler.take_sample({}, sizes), exited_processes=names)

    def serve_run(self, system: str) -> None:
        """Return at SIGTERM."""
        for process in self._configs:
            Path(process.data_directory).mkdir(parents=True)
        if self._movers:
            with ProcessPoolExecutor() as pool:
                open_tape(self._config).add_files(pool.map(_add_checksum, list_archive_files(self._run.workload)))
        processes = self._start_costage() if system == "costage" else self._start_xrootd()
        if time.time() > self._run.start_time:
            raise TimeoutError(f"{self._host} was ready {time.time() - self._run.start_time:.0f} s after --start-time")
        finished = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: finished.set())
        faults = start_thread(run_faults, partial(self._inject_fault, processes), self._run, finished)
        sampler = MachineSampler({server.data_directory: server.site for server in self._servers}, self._disks)
        with (self._log_directory / SAMPLES_NAME).open("wb", buffering=0) as output:
            for sample in iterate_samples(
                partial(self._take_sample, sampler, processes), self._run.start_time, finished
            ):
                output.write(msgspec.json.encode(sample) + b"\n")
        if self._movers:
            (self._log_directory / TAPE_EVENTS_NAME).write_bytes(
                msgspec.json.encode(open_tape(self._config).read_log())
            )
        faults.result()
