"""Movers that run the real `DriveScheduler`, with modelled drives of their own or behind a shared library."""

import math
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from benchmarks.simulation.network import NetworkModel, Transfer
from costage.model.config import ClusterConfig, MoverConfig, TapeConfig
from costage.model.records import FileInfo
from costage.mover import messages
from costage.mover.scheduler import DriveScheduler
from costage.protocol.api.mover_api import MoverOrders, MoverReport


class Drive:
    def __init__(self, name: str, tape: TapeConfig, log: list[dict[str, Any]]) -> None:
        self._name, self._tape, self._log = name, tape, log
        self.cartridge: str | None = None
        self.position = 0
        self.free_time = 0.0
        self.efficiency = 1.0

    def _add_event(self, duration: float, **event: Any) -> None:
        self.free_time += duration + event.get("seek_time", 0)
        event |= {"duration": duration, "time": self.free_time, "drive": self._name, "cartridge": self.cartridge}
        self._log.append(event)

    def mount_cartridge(self, cartridge: str | None) -> None:
        self.cartridge, self.position = cartridge, 0
        self._add_event(self._tape.mount_time, event="mount")

    def list_sweep(self, files: list[FileInfo]) -> list[FileInfo]:
        mounted = (file for file in files if file.cartridge == self.cartridge)
        return sorted(mounted, key=lambda file: (file.position < self.position, file.position))

    def read_file(self, file: FileInfo) -> float:
        """Return the end time of the read."""
        seek_time, self.position = self._tape.seek_time * (file.position != self.position), file.position + 1
        duration = file.size / (self.efficiency * self._tape.drive_rate)
        self._add_event(duration, event="read", path=file.path, offset=0, length=file.size, seek_time=seek_time)
        return self.free_time


class MoverModel:
    """A drive command takes effect when it starts, so a failure lets the present read finish."""

    def __init__(
        self, config: ClusterConfig, mover: MoverConfig, drive: Drive, network: NetworkModel, queue_depth: int = 0
    ) -> None:
        self._mover, self.drive, self._network = mover, drive, network
        self.scheduler = DriveScheduler(config, mover, queue_depth=queue_depth)
        self.is_failed = self.has_news = False
        self.list_stopped_servers: Callable[[str], set[str]] = lambda site: set()
        self.corrupt_file_ids: set[int] = set()
        self._now = 0.0
        self._drive_event: tuple[float, messages.DriveEvent] | None = None
        """The answer to the present drive command, and its time."""
        self._sends: dict[int, messages.SendFile] = {}

    def build_report(self, now: float) -> MoverReport:
        self._report, self.has_news = self.scheduler.build_report(now), False
        return self._report

    def set_orders(self, reply: MoverOrders) -> None:
        self._execute_commands(self._now, self.scheduler.handle_orders(self._now, self._report, reply))

    def advance(self, now: float) -> None:
        self._now = now
        self._execute_commands(now, self.scheduler.handle_tick(now))
        while self._drive_event and self._drive_event[0] <= now:
            (time, event), self._drive_event = self._drive_event, None
            self._execute_commands(time, self.scheduler.handle_event(time, event))

    def _execute_commands(self, time: float, commands: list[messages.Command]) -> None:
        for command in commands:
            match command:
                case messages.SendFile():
                    self._start_send(command)
                case messages.CancelSend(file):
                    del self._sends[file.file_id]
                case messages.DeleteSpoolFile():
                    pass
                case _ if self.is_failed:
                    self._drive_event = time, messages.DriveFailed("drive failure")
                    self.drive.cartridge = None
                case _:
                    self._drive_event = self._run_drive_command(time, command)

    def _run_drive_command(self, time: float, command: messages.Command) -> tuple[float, messages.DriveEvent]:
        drive = self.drive
        drive.free_time = time
        match command:
            case messages.MountCartridge(cartridge):
                if cartridge != drive.cartridge:
                    drive.mount_cartridge(cartridge)
                return drive.free_time, messages.CartridgeMounted(cartridge)
            case messages.ReadFile(entry):
                return drive.read_file(entry.file), self._build_read_event(entry.file)
        return time, messages.DriveReady()

    def _build_read_event(self, file: FileInfo) -> messages.ReadEvent:
        is_corrupt = file.file_id in self.corrupt_file_ids
        return messages.ReadFailed(file, "checksum mismatch") if is_corrupt else messages.ReadSucceeded(file)

    def _start_send(self, command: messages.SendFile) -> None:
        def finish_send() -> None:
            if self._sends.get(file.file_id) is command:
                del self._sends[file.file_id]
                self.has_news = True
                stopped_servers = self.list_stopped_servers(layout.site).intersection(layout.servers)
                is_unprotected = layout.count_worst_loss(stopped_servers) >= max(layout.parity_count, 1)
                event: messages.Event = messages.SendSucceeded(file, is_unprotected)
                if not layout.is_readable(file.content_id, file.size, stopped_servers):
                    event = messages.SendFailed(file, False)
                self._execute_commands(self._now, self.scheduler.handle_event(self._now, event))

        file, layout = command.file, self.scheduler.cluster_map.layouts[command.destination.layout_id]
        self._sends[file.file_id] = command
        size = file.size * (1 + layout.parity_count / layout.data_count)
        transfer = Transfer(size, finish_send, self._mover.name, disk_factor=1)
        self._network.writes[self._mover.site, command.destination.site].append(transfer)


class MountPolicy(NamedTuple):
    """A cartridge is mounted once `min_size` is queued for it, or its oldest request has waited for `min_age`."""

    min_size: float = 500e9
    min_age: float = 1200.0
    queue_depth: int = 2000
    """That of each mover."""


class SharedLibrary:
    """A library like CTA, which orders its own reads and stages files into a buffer without a limit."""

    def __init__(self, policy: MountPolicy) -> None:
        self.policy = policy
        self.movers: list[LibraryMoverModel] = []
        self.staged_times: dict[int, float] = {}
        self._request_times: dict[str | None, float] = {}

    def advance(self, now: float) -> None:
        queues = defaultdict(list)
        for file in (file for mover in self.movers for file in mover.requested_files.values()):
            if file.file_id not in self.staged_times:
                queues[file.cartridge].append(file)
        self._request_times = {cartridge: self._request_times.get(cartridge, now) for cartridge in queues}
        drives = [mover.drive for mover in self.movers if not mover.is_failed]
        for drive in drives:
            for file in drive.list_sweep(queues.pop(drive.cartridge, [])):
                if drive.free_time <= now:
                    self.staged_times[file.file_id] = drive.read_file(file)
        due_cartridges = [
            cartridge
            for cartridge in sorted(queues, key=self._request_times.__getitem__)
            if now - self._request_times[cartridge] >= self.policy.min_age
            or sum(file.size for file in queues[cartridge]) >= self.policy.min_size
        ]
        for drive in drives:
            if drive.free_time <= now:
                drive.free_time, drive.cartridge = now, None
                if due_cartridges:
                    drive.mount_cartridge(due_cartridges.pop(0))


class LibraryMoverModel(MoverModel):
    """Its `drive` belongs to the library, from whose buffer it downloads in no time."""

    def __init__(
        self, config: ClusterConfig, mover: MoverConfig, drive: Drive, network: NetworkModel, library: SharedLibrary
    ) -> None:
        super().__init__(config, mover, drive, network, library.policy.queue_depth)
        self._library = library
        self.requested_files: dict[int, FileInfo] = {}
        library.movers.append(self)

    def _run_drive_command(self, time: float, command: messages.Command) -> tuple[float, messages.DriveEvent]:
        staged_times = self._library.staged_times
        match command:
            case messages.PrefetchFiles(files, withdrawn_files):
                read_files = [file for file in withdrawn_files if file.file_id in staged_times]
                self.requested_files = {file.file_id: file for file in [*files, *read_files]}
                paths = {file.path for file in files if staged_times.get(file.file_id, math.inf) <= time}
                return time, messages.FilesPrefetched(paths | {file.path for file in read_files})
            case messages.MountCartridge(cartridge):
                return time, messages.CartridgeMounted(cartridge)
            case messages.ReadFile(entry):
                self.requested_files.pop(entry.file.file_id, None)
                return max(staged_times.pop(entry.file.file_id, time), time), self._build_read_event(entry.file)
        return time, messages.DriveReady()
