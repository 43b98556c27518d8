"""Unfinished recalls by cartridge, and the estimate of when each cartridge is read."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from costage.broker.context import BrokerContext
from costage.model.config import TapeConfig
from costage.model.records import FileInfo, Recall
from costage.model.segments import CatalogSegment, SegmentKind
from costage.model.state import Change

_FILES_PER_BATCH = 64


class CartridgeLoad(NamedTuple):
    file_count: int
    size: int


def get_cartridge(file: FileInfo) -> str:
    """Return the unit of dispatch. Files without a known cartridge form batches, so that all movers get some."""
    return file.cartridge or f"batch {file.file_id // _FILES_PER_BATCH}"


@dataclass
class CartridgeQueue:
    name: str
    requested_at: float
    files: dict[int, FileInfo] = field(default_factory=dict)
    size: int = 0
    file_counts: Counter[str | None] = field(default_factory=Counter)
    """By assigned mover; None counts the unassigned files."""
    spooled_sizes: dict[int, int] = field(default_factory=dict)
    """By file id, the files that need no further drive time: they only wait for the link."""
    mount_started_at: float = math.inf

    def list_movers(self) -> list[str]:
        return [mover for mover, file_count in self.file_counts.items() if mover and file_count]


class TapeEstimate:
    """List scheduling of cartridges on drives, in the order of dispatch."""

    def __init__(
        self,
        now: float,
        config: TapeConfig,
        drives: Mapping[str, str | None],
        queues: Iterable[CartridgeQueue],
        planned_cartridges: Mapping[str, str],
    ) -> None:
        """`drives` has the mounted cartridge of each working mover."""
        self._config = config
        self._mounted = set(drives.values())
        self.end_times: dict[str, float] = {}
        self.free_times = [now] * len(drives) or [math.inf]
        self.drive_indexes: dict[str, int] = {}
        """By cartridge, its index into `free_times`."""
        self.cartridges = list(drives.values()) or [None]
        """The cartridge that each drive has at its free time."""
        self.movers = list(drives)
        planned_movers = {cartridge: mover for mover, cartridge in planned_cartridges.items() if mover in drives}
        unassigned = {}
        for queue in sorted(queues, key=lambda queue: queue.name not in self._mounted):
            load = CartridgeLoad(len(queue.files), queue.size - sum(queue.spooled_sizes.values()))
            if not load.size and queue.name not in self._mounted:
                continue
            if mover := next(
                (mover for mover in queue.list_movers() if mover in drives), planned_movers.get(queue.name)
            ):
                index = self.drive_indexes[queue.name] = self.movers.index(mover)
                if self.free_times[index] == now and queue.name not in self._mounted:
                    queue.mount_started_at = min(queue.mount_started_at, now)
                    self.free_times[index] -= min(now - queue.mount_started_at, config.mount_time)
                self.free_times[index] += self._estimate_duration(queue.name, load)
                self.cartridges[index] = queue.name
                self.end_times[queue.name] = self.free_times[index]
            else:
                unassigned[queue.name] = load
        for cartridge, mover in planned_movers.items():
            if cartridge not in self.end_times and cartridge not in self._mounted:
                index = self.drive_indexes[cartridge] = self.movers.index(mover)
                self.free_times[index] += self._estimate_duration(cartridge, CartridgeLoad(0, 0))
                self.cartridges[index], self.end_times[cartridge] = cartridge, self.free_times[index]
        self.add_loads(unassigned)

    @property
    def next_free_time(self) -> float:
        """When the first drive has no work left; infinity without a working drive."""
        return min(self.free_times)

    def _estimate_duration(self, cartridge: str, load: CartridgeLoad) -> float:
        positioning_time = 0 if cartridge in self._mounted else self._config.mount_time + self._config.seek_time
        return positioning_time + load.size / self._config.drive_rate

    def _schedule_loads(self, loads: Mapping[str, CartridgeLoad], free_times: list[float]) -> list[tuple[int, float]]:
        """Add `loads` to `free_times`, and return the drive index and the end time of each."""
        ends = []
        for cartridge, load in loads.items():
            if cartridge in self.end_times:
                index, duration = self.drive_indexes[cartridge], load.size / self._config.drive_rate
            elif cartridge in self.cartridges:
                index, duration = self.cartridges.index(cartridge), load.size / self._config.drive_rate
            else:
                index, duration = free_times.index(min(free_times)), self._estimate_duration(cartridge, load)
            ends.append((index, self.end_times.get(cartridge, free_times[index]) + duration))
            free_times[index] += duration
        return ends

    def add_loads(self, loads: Mapping[str, CartridgeLoad]) -> None:
        for cartridge, end in zip(loads, self._schedule_loads(loads, self.free_times), strict=True):
            self.drive_indexes[cartridge], self.end_times[cartridge] = end
            self.cartridges[end[0]] = cartridge

    def estimate_end(self, queued_cartridges: Iterable[str], new_loads: Mapping[str, CartridgeLoad]) -> float:
        """Return when `queued_cartridges` and `new_loads` would all be read, or 0 if there are none."""
        end_times = [self.end_times.get(cartridge, 0.0) for cartridge in queued_cartridges]
        return max([0.0, *end_times, *(end for _, end in self._schedule_loads(new_loads, self.free_times.copy()))])


class TapeQueue:
    """Derived from the recall table and the movers' reports."""

    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self.positioning_time = context.config.tape.mount_time + context.config.tape.seek_time
        self._queues: dict[str, CartridgeQueue] = {}
        self._queues_by_file: dict[int, CartridgeQueue] = {}
        # Observers must not fail, and the catalog may be loading: new recalls are looked up at the next use.
        self._new_recalls = dict(context.state.recalls)
        self.begin_term()
        context.state.observers.append(self._observe_change)

    def begin_term(self) -> None:
        """Forget what movers reported in an earlier term."""
        for queue in self._queues.values():
            queue.spooled_sizes, queue.mount_started_at = {}, math.inf
        self.mounted_cartridges: dict[str, str | None] = {}
        """By mover, for the movers whose latest report showed a working drive."""
        self.planned_cartridges: dict[str, str] = {}
        """By mover, the cartridge that it mounts next, until it has its orders. No other mover takes them."""
        self.queue_depth = 0
        """The file count that a mover must have on order, so that an external tape system can sort the requests."""

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, CatalogSegment) and old.kind is SegmentKind.FILES:
            # A restored catalog may give the same ids to other files.
            self._discard_queues()
        if isinstance(old, Recall) and not self._new_recalls.pop(old.file_id, None):
            queue = self._queues_by_file[old.file_id]
            queue.file_counts[old.mover] -= 1
            if isinstance(new, Recall):
                queue.file_counts[new.mover] += 1
                queue.spooled_sizes.pop(old.file_id, None)
                return
            queue.size -= queue.files.pop(old.file_id).size
            queue.spooled_sizes.pop(old.file_id, None)
            del self._queues_by_file[old.file_id]
            if not queue.files:
                del self._queues[queue.name]
        elif isinstance(new, Recall):
            self._new_recalls[new.file_id] = new

    def _discard_queues(self) -> None:
        self._queues, self._queues_by_file, self._new_recalls = {}, {}, dict(self._context.state.recalls)

    def update_moved_files(self) -> list[int]:
        """Follow a repack, and return the ids of the queued files that it moved."""
        files = self._context.namespace.get_files(self._queues_by_file)
        moved_ids = [file_id for file_id, file in files.items() if file != self._queues_by_file[file_id].files[file_id]]
        if moved_ids:
            self._discard_queues()
        return moved_ids

    def record_spooled_files(self, file_ids: Iterable[int]) -> None:
        for file_id in file_ids:
            if queue := self._queues_by_file.get(file_id):
                queue.spooled_sizes[file_id] = queue.files[file_id].size

    def list_queues(self) -> list[CartridgeQueue]:
        """Return the cartridges that have unfinished recalls, the most urgent first."""
        if self._new_recalls:
            for file_id, file in self._context.namespace.get_files(self._new_recalls).items():
                recall, name = self._new_recalls.pop(file_id), get_cartridge(file)
                if name not in self._queues:
                    self._queues[name] = CartridgeQueue(name, recall.requested_at)
                queue = self._queues_by_file[file_id] = self._queues[name]
                queue.files[file_id] = file
                queue.size += file.size
                queue.file_counts[recall.mover] += 1
        return sorted(self._queues.values(), key=lambda queue: (queue.requested_at, -queue.size))

    def get_drives(self, now: float) -> dict[str, str | None]:
        """Return the mounted cartridge of each mover that is reachable and has a working drive."""
        return {
            mover: cartridge
            for mover, cartridge in self.mounted_cartridges.items()
            if self._context.is_mover_reachable(now, mover)
        }

    def build_estimate(self, now: float) -> TapeEstimate:
        return TapeEstimate(
            now, self._context.config.tape, self.get_drives(now), self.list_queues(), self.planned_cartridges
        )
