"""Unfinished recalls by cartridge, and how fast the drives work through them."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from costage.broker.context import BrokerContext
from costage.model.config import TapeConfig
from costage.model.records import FileInfo, Recall
from costage.model.segments import CatalogSegment, SegmentKind
from costage.model.state import Change

_FILES_PER_BATCH = 64
MAX_WAIT_MOUNTS = 30
"""A mounted cartridge gets no further files once it has kept another one waiting for this many mount times."""
_MEMORY_MOUNTS = 100
"""The measured slowdown covers about this many positioning times of each drive."""


class CartridgeLoad(NamedTuple):
    size: float
    seek_count: float
    """One for each run of consecutive positions."""

    def compute_duration(self, config: TapeConfig) -> float:
        return self.size / config.drive_rate + self.seek_count * config.seek_time


def get_cartridge(file: FileInfo) -> str:
    """Return the unit of dispatch. Files without a known cartridge form batches, so that all movers get some."""
    return file.cartridge or f"batch {file.file_id // _FILES_PER_BATCH}"


@dataclass
class CartridgeQueue:
    name: str
    requested_at: float
    files: dict[int, FileInfo] = field(default_factory=dict)
    file_counts: Counter[str | None] = field(default_factory=Counter)
    """By assigned mover; None counts the unassigned files."""
    unread_movers: dict[int, str | None] = field(default_factory=dict)
    """By the id of each file whose read has not begun."""
    load: CartridgeLoad = field(default=CartridgeLoad(0, 0))
    """That of the unread files. The others only wait for the link, or for cache space."""
    max_file_size: int = 0
    _unread_counts: Counter[str | None] = field(default_factory=Counter)
    _positions: Counter[int] = field(default_factory=Counter)

    def list_movers(self) -> list[str]:
        return [mover for mover, file_count in self.file_counts.items() if mover and file_count]

    def list_readers(self) -> list[str]:
        """Return the movers that still need the cartridge."""
        return sorted([mover for mover, file_count in self._unread_counts.items() if mover and file_count])

    def set_unread(self, file: FileInfo, is_unread: bool, mover: str | None = None) -> None:
        if was_unread := file.file_id in self.unread_movers:
            self._unread_counts[self.unread_movers.pop(file.file_id)] -= 1
        if is_unread:
            self._unread_counts[mover] += 1
            self.unread_movers[file.file_id], self.max_file_size = mover, max(self.max_file_size, file.size)
        if is_unread != was_unread:
            positions, sign = self._positions, 1 if is_unread else -1
            positions[file.position] += sign
            run_count = 1 - bool(positions[file.position - 1]) - bool(positions[file.position + 1])
            run_count *= positions[file.position] == is_unread
            self.load = CartridgeLoad(self.load.size + sign * file.size, self.load.seek_count + sign * run_count)


class TapeQueue:
    """Derived from the recall table and the movers' reports."""

    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self.positioning_time = context.config.tape.mount_time + context.config.tape.seek_time
        self.max_wait_time = MAX_WAIT_MOUNTS * max(context.config.tape.mount_time, 1)
        self._queues: dict[str, CartridgeQueue] = {}
        self._queues_by_file: dict[int, CartridgeQueue] = {}
        # Observers must not fail, and the catalog may be loading: new recalls are looked up at the next use.
        self._new_recalls = dict(context.state.recalls)
        self.begin_term()
        context.state.observers.append(self._observe_change)

    def begin_term(self) -> None:
        """Forget what movers reported in an earlier term."""
        self._busy_time = self._nominal_time = 0.0
        self._measured_at = math.inf
        self.stall_times: dict[str, float] = {}
        """By mover, for how long it has had orders without starting a read."""
        self.mounted_cartridges: dict[str, str | None] = {}
        """By mover, for the movers whose latest report showed a working drive."""
        self.latest_cartridges: dict[str, tuple[str, float]] = {}
        """By mover, the cartridge that it reads after all others, and since when. No other mover takes its recalls."""
        self.deferred_ids: dict[str, set[int]] = {}
        """By mover, the files that the tape service does not deliver at present."""
        self.unprotected_sizes: dict[str, int] = {}
        """By mover, the spool space of delivered files whose replicas have no spare parity."""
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
                if old.mover != new.mover:
                    queue.set_unread(queue.files[old.file_id], True, new.mover)
                return
            queue.set_unread(queue.files.pop(old.file_id), False)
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
                self.stall_times.pop(queue.unread_movers.get(file_id) or "", None)
                self._nominal_time += queue.load.compute_duration(self._context.config.tape)
                queue.set_unread(queue.files[file_id], False)
                self._nominal_time -= queue.load.compute_duration(self._context.config.tape)

    def record_mount(self, mover: str, cartridge: str | None) -> None:
        if cartridge and cartridge != self.mounted_cartridges.get(mover, cartridge):
            self._nominal_time += self._context.config.tape.mount_time
        self.mounted_cartridges[mover] = cartridge

    def measure_progress(self, now: float) -> None:
        elapsed_time, self._measured_at = max(now - self._measured_at, 0), now
        movers = {mover for queue in self.list_queues() for mover in queue.list_readers()}
        self.stall_times = {mover: self.stall_times.get(mover, 0) + elapsed_time for mover in movers}
        decay = math.exp(-elapsed_time / (_MEMORY_MOUNTS * max(self.positioning_time, 1)))
        self._busy_time = decay * self._busy_time + elapsed_time * len(movers & self.get_drives(now).keys())
        self._nominal_time *= decay

    @property
    def slowdown(self) -> float:
        """The time that recent recalls took, over that which the configured timings give. Other users raise it."""
        prior_time = _MEMORY_MOUNTS / 10 * max(self.positioning_time, 1)
        return (self._busy_time + prior_time) / (max(self._nominal_time, 0) + prior_time)

    def list_queues(self) -> list[CartridgeQueue]:
        """Return the cartridges that have unfinished recalls, the most urgent first."""
        if self._new_recalls:
            for file_id, file in self._context.namespace.get_files(self._new_recalls).items():
                recall, name = self._new_recalls.pop(file_id), get_cartridge(file)
                if name not in self._queues:
                    self._queues[name] = CartridgeQueue(name, recall.requested_at)
                queue = self._queues_by_file[file_id] = self._queues[name]
                queue.files[file_id] = file
                if not queue.unread_movers:
                    queue.requested_at = recall.requested_at
                queue.set_unread(file, not recall.is_spooled, recall.mover)
                queue.file_counts[recall.mover] += 1
        return sorted(self._queues.values(), key=lambda queue: (queue.requested_at, -len(queue.files)))

    def sum_file_sizes(self, file_ids: Iterable[int]) -> int:
        """Return the size of those of the files that are under recall."""
        return sum(self._queues_by_file[key].files[key].size for key in file_ids if key in self._queues_by_file)

    def list_deferred_files(self) -> list[int]:
        return [file_id for file_ids in self.deferred_ids.values() for file_id in file_ids]

    def get_drives(self, now: float) -> dict[str, str | None]:
        """Return the mounted cartridge of each mover that is reachable and has a working drive."""
        return {
            mover: cartridge
            for mover, cartridge in self.mounted_cartridges.items()
            if self._context.is_mover_reachable(now, mover)
        }
