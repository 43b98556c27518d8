"""Models of movers, with their own drives or behind a shared library."""

import math
from collections import defaultdict
from typing import Any, NamedTuple

from msgspec.structs import replace

from benchmarks.simulation.network import NetworkModel, Transfer
from costage.model.config import MoverConfig, TapeConfig
from costage.model.records import FileInfo, ReplicaLocation
from costage.protocol.mover_api import MoverOrders, MoverReport, RecallOrder, RecallResult


class Drive:
    def __init__(self, name: str, tape: TapeConfig, log: list[dict[str, Any]]) -> None:
        self._name, self._tape, self._log = name, tape, log
        self.cartridge: str | None = None
        self.position = 0
        self.free_time = self.mount_end_time = 0.0

    def _add_event(self, duration: float, **event: Any) -> None:
        self.free_time += duration + event.get("seek_time", 0)
        event |= {"duration": duration, "time": self.free_time, "drive": self._name, "cartridge": self.cartridge}
        self._log.append(event)

    def mount_cartridge(self, cartridge: str | None) -> None:
        self.cartridge, self.position = cartridge, 0
        self._add_event(self._tape.mount_time, event="mount")
        self.mount_end_time = self.free_time

    def list_sweep(self, files: list[FileInfo]) -> list[FileInfo]:
        mounted = (file for file in files if file.cartridge == self.cartridge)
        return sorted(mounted, key=lambda file: (file.position < self.position, file.position))

    def read_file(self, file: FileInfo) -> float:
        """Return the end time of the read."""
        seek_time, self.position = self._tape.seek_time * (file.position != self.position), file.position + 1
        duration = file.size / self._tape.drive_rate
        self._add_event(duration, event="read", path=file.path, offset=0, length=file.size, seek_time=seek_time)
        return self.free_time


class MoverModel:
    """It reads the mounted cartridge's orders by position, then mounts the first other cartridge."""

    def __init__(self, mover: MoverConfig, drive: Drive, network: NetworkModel) -> None:
        self._mover, self.drive, self._network = mover, drive, network
        self._orders: dict[int, RecallOrder] = {}
        self._read_end_times: dict[int, float] = {}
        """The spool."""
        self._destinations: dict[int, ReplicaLocation] = {}
        self._returned_ids: list[int] = []
        self.results: list[RecallResult] = []
        self.is_failed = False
        self.max_spooled_count = math.inf

    def set_orders(self, reply: MoverOrders) -> None:
        self._orders, self._layouts = {order.file.file_id: order for order in reply.orders}, reply.cluster_map.layouts
        for result in self.results:
            self._destinations.pop(result.file_id, None)
        self.results = []
        self._read_end_times = {key: time for key, time in self._read_end_times.items() if key in self._orders}
        self._returned_ids = [
            key for key, order in self._orders.items() if order.is_withdrawn and key not in self._read_end_times
        ]
        for file_id in self._returned_ids:
            del self._orders[file_id]

    def list_unread_files(self) -> list[FileInfo]:
        return [order.file for file_id, order in self._orders.items() if file_id not in self._read_end_times]

    def advance(self, now: float) -> None:
        self._read_files(now)
        for file_id, end_time in self._read_end_times.items():
            destination = self._orders[file_id].destination
            if end_time <= now and destination and self._destinations.get(file_id) != destination:
                self._send_file(file_id, destination)

    def _read_files(self, now: float) -> None:
        drive = self.drive
        while drive.free_time <= now:
            is_full = len(self._read_end_times) >= self.max_spooled_count
            if self.is_failed or is_full or not (files := self.list_unread_files()):
                drive.free_time, drive.cartridge = now, None if self.is_failed else drive.cartridge
                break
            if not (sweep := drive.list_sweep(files)):
                drive.mount_cartridge(files[0].cartridge)
            for file in sweep:
                if drive.free_time <= now:
                    self._read_end_times[file.file_id] = drive.read_file(file)

    def _send_file(self, file_id: int, destination: ReplicaLocation) -> None:
        self._destinations[file_id], layout = destination, self._layouts[destination.layout_id]
        size = self._orders[file_id].file.size * (1 + layout.parity_count / layout.data_count)
        transfer = Transfer(size, lambda: self.results.append(RecallResult(file_id, destination)))
        self._network.writes[self._mover.site, destination.site].append(transfer)

    def build_report(self, now: float) -> MoverReport:
        returned_ids = self._returned_ids + [file.file_id for file in self.list_unread_files() if self.is_failed]
        return MoverReport(
            self._mover.name,
            self.drive.cartridge if now >= self.drive.mount_end_time else None,
            "drive failure" * self.is_failed,
            tuple(self._read_end_times),
            tuple(returned_ids),
            tuple(self.results),
            sent_at=now,
        )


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
        self.movers: list[MoverModel] = []
        self.staged_times: dict[int, float] = {}
        self._request_times: dict[str | None, float] = {}

    def advance(self, now: float) -> None:
        queues = defaultdict(list)
        for file in (file for mover in self.movers for file in mover.list_unread_files()):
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
    def __init__(self, mover: MoverConfig, drive: Drive, network: NetworkModel, library: SharedLibrary) -> None:
        super().__init__(mover, drive, network)
        self._library = library
        library.movers.append(self)

    def _read_files(self, now: float) -> None:
        for file in self.list_unread_files():
            if self._library.staged_times.get(file.file_id, math.inf) <= now and not self.is_failed:
                self._read_end_times[file.file_id] = self._library.staged_times.pop(file.file_id)

    def build_report(self, now: float) -> MoverReport:
        return replace(super().build_report(now), mounted_cartridge=None, queue_depth=self._library.policy.queue_depth)
