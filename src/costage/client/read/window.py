"""The blocks of one file that servers load, and that the client buffers, ahead of a reader."""

import functools
import math
import threading
from typing import NamedTuple, Protocol

from costage.client.interrupts import Event
from costage.client.read.budget import BlockBudget
from costage.client.read.context import ReadCall, ReadContext
from costage.client.read.locations import RemoteFile
from costage.client.read.scan import Scan
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, count_blocks
from costage.model.striping.tags import Buffer
from costage.transfer.read.parts import WHOLE_BLOCK, Part, PartKey, Read

_MAX_BLOCK_TIME = 0.4
_MIN_BLOCK_SIZE = 1 << 16
"""A job's workers start together, so each waits for one block of all others. A slow one gets smaller blocks."""
_IN_FLIGHT_TIME = 0.2
_MAX_IN_FLIGHT_COUNT = 32
_MIN_DEFERRAL_RATE = 1.5e9
"""A faster reader waits for the I/O thread, and so verifies its blocks itself."""
_FIRST_LOAD_LENGTH = 3
"""In stripes. All workers of a job start together, and whole runs would make the last of them wait for a second."""
_MAX_SINK_LEAD = 192 * BLOCK_SIZE
"""A sink gets its blocks from the buffer, so its lead only has to cover this process's own delays."""
_MAX_WHOLE_RUN_RATE = 300e6
"""A faster scan leaves a run within 0.5 s anyway, and its sink would fall behind during the bursts."""
_CLUSTER_SIZE = 32 * BLOCK_SIZE
"""Covers a cluster of events, which a reader takes at once."""
_PINNED_SIZE = 3 * _CLUSTER_SIZE

_Requests = list[tuple[PartKey, float]]


class BlockSink(Protocol):
    """A cache from which the reader takes blocks without calling the stream."""

    def store_block(self, scan: Scan | None, offset: int, data: Buffer, lead: int, *, is_pinned: bool = False) -> None:
        """Offer a block of a window that ends `lead` past `scan`, without blocking.

        `scan` is None before a program has started. With `is_pinned`, the reader cannot evict the block.
        """

    def discard_blocks(self, end: int) -> None:
        """Forget the blocks before the offset `end`, and do not store those that are still queued."""

    def unpin_blocks(self) -> None: ...

    def create_sink(self, path: str, content_id: int, size: int) -> "BlockSink":
        """Return the same cache for a file that is not open yet."""

    def count_stored_size(self, start: int, end: int) -> int:
        """Return how many bytes between the offsets were stored."""


class Target(NamedTuple):
    """A read from `offset` to `position` at `time`, and the read-ahead past it.

    The offsets are negative while the worker reads an earlier file.
    """

    time: float
    offset: int
    position: int
    rate: float
    fetch_distance: int
    load_distance: int
    needs_span: bool
    span: int = 0
    deadline_shift: float = 0.0
    unseen_span: int = 0
    """How far the reader of a sink has probably come since `time`. It adds to both distances."""
    may_fetch: bool = True
    """False while an earlier file of the scan lacks memory."""

    def get_deadline(self, offset: int) -> float:
        """The worker processes this read before it needs anything past it."""
        return self.time + (offset >= self.position) * (offset - self.offset + 1) / self.rate


class Window:
    """The caller holds `lock`, except for `find_block` and `wait_for_block`.

    The buffer's blocks have `block_size` bytes, which divides the size of the stored ones that servers load.
    """

    def __init__(
        self,
        lock: threading.Lock,
        budget: BlockBudget,
        context: ReadContext,
        file: RemoteFile,
        *,
        is_predicted: bool = False,
    ) -> None:
        source, rate = file.source, context.monitor.rate * file.is_reserved
        self.block_size = source.block_size
        self._has_local_reservation = bool(
            rate and source.replicas and source.replicas[0].layout.site == context.reader.pool.site
        )
        if rate and not (is_predicted and self._has_local_reservation):
            while self.block_size > max(_MAX_BLOCK_TIME * rate, _MIN_BLOCK_SIZE):
                self.block_size //= 2
        self.file = file
        self.read = Read(file.source, self._handle_part)
        """Only the I/O thread changes its parts, which are the buffer."""
        self.scan: Scan | None = None
        self.sink: BlockSink | None = None
        self.successor: Window | None = None
        self.is_predicted = is_predicted
        """Whether no handle has read from it yet."""
        self.claimed_at = -math.inf
        """When it ceased to be predicted."""
        self.is_repetition = self.repeats_open_file = False
        """Whether it is predicted for a further pass over a task's files, and over the file that is being read."""
        self.is_announced = False
        """Whether its file is the first of a task that has started."""
        self.max_size = file.source.size
        """Limits the read-ahead of an uncertain prediction."""
        self.used_at = 0.0
        self._budget, self._context = budget, context
        self._block_count, self._division_count = (
            -(-source.size // self.block_size),
            source.block_size // self.block_size,
        )
        self._lock = lock
        self._target: Target | None = None
        self._requested = range(0)
        self._charged = range(0)
        """The blocks charged to the budget: `_requested`, and the rest of its last stripe if memory allows."""
        self._loaded_end = self._offered_end = 0
        self._waiters: dict[Event, int] = {}
        """The number of the block that each waiting thread needs."""

    @property
    def fetched_size(self) -> int:
        return self._requested.stop * self.block_size

    def has_block(self, number: int) -> bool:
        return number in self._requested

    def find_block(self, number: int) -> Buffer | None:
        part = self.read.parts.get(self._get_key(number))
        return (part and part.get_verified_data()) or None

    def wait_for_block(self, call: ReadCall, number: int, unpredicted_size: int) -> Buffer | None:
        """Return None if the block is not in the window, or leaves it meanwhile."""
        has_changed = Event()
        try:
            with self._lock:
                if number not in self._requested:
                    return None
                self._waiters[has_changed] = number
                self._send_requests([(self._get_key(number), 0.0)], [])
            call.wait_until(functools.partial(self._poll_block, has_changed, number), unpredicted_size)
        finally:
            self._waiters.pop(has_changed, None)
        return self.find_block(number)

    def move_window(self, target: Target) -> None:
        """Move this window and its predicted successors."""
        self._target, self.used_at, self.read.deadline_shift = target, target.time, target.deadline_shift
        old_charged, requests, loads = self._charged, self._plan_fetches(target), self._plan_loads(target)
        if requests or loads or self._charged != old_charged or not target.needs_span:
            self._send_requests(requests, loads)
        self._offer_blocks()
        if self.successor and self.successor.is_predicted:
            size = self.file.source.size
            target = target._replace(offset=target.offset - size, position=target.position - size)
            self.successor.move_window(target._replace(may_fetch=self.fetched_size >= size))

    def replace_sink(self, sink: BlockSink | None) -> None:
        """The next move offers all blocks to `sink`."""
        self._release_sink()
        self.sink, self._offered_end = sink, 0

    def shrink_window(self, size: int) -> None:
        if count := size // self.block_size:
            self._set_ranges(self._requested, self._charged[:count])
            self._send_requests([], [])
            return
        self._release_sink()
        self._target = None
        self._loaded_end = self._offered_end = 0
        self._set_ranges(range(0), range(0))
        self._context.loop.call_soon_threadsafe(self._context.reader.close_read, self.read)

    def _release_sink(self) -> None:
        if self.sink:
            self.sink.discard_blocks(self.file.source.size)
            self.sink.unpin_blocks()

    @property
    def _stripe_width(self) -> int:
        return self.file.source.stripe_width if self._division_count == 1 else self._division_count

    def _get_key(self, number: int) -> PartKey:
        if self._division_count == 1:
            return number, WHOLE_BLOCK
        stored_number, index = divmod(number, self._division_count)
        length = min(self.block_size, self.file.source.size - number * self.block_size)
        return stored_number, ((index * self.block_size, length),)

    def _count_blocks(self, size: int, block_size: int = 0) -> int:
        return max(math.ceil(min(size, self.max_size) / (block_size or self.block_size)), 0)

    def _plan_fetches(self, target: Target) -> _Requests:
        block_size, width, old_requested = self.block_size, self._stripe_width, self._requested
        first = max(target.offset, 0) // block_size
        look_behind_count = max(width, self._count_blocks(self.scan.look_behind if self.scan else 0))
        kept_count = min(look_behind_count, first - old_requested.start)
        kept_count *= bool(old_requested) and old_requested.start <= first <= old_requested.stop
        end = self._count_blocks(target.position + target.unseen_span + target.fetch_distance)
        has_sink_of_whole_blocks = self.sink and self._division_count == 1
        if end and has_sink_of_whole_blocks and self._has_local_reservation and target.rate <= _MAX_WHOLE_RUN_RATE:
            # A server that sends a whole run at once needs no slots to hold it, and so can load it at any idle moment.
            run_end = min(self.file.source.get_run_end(end - 1), self._loaded_end)
            end = max(end, min(run_end, self._count_blocks(self.max_size)))
        end *= target.needs_span and target.may_fetch
        stop = max(end, first, old_requested.stop)
        # With whole stripes in the window, a reconstruction takes no extra bytes.
        charged_stop = min(stop + -stop % width, self._block_count) if stop > first else first
        size = (charged_stop - first + kept_count) * block_size
        is_speculative = self.is_predicted and self.scan is not None
        allowed_size = self._budget.obtain_memory(target.time, self, size, is_speculative=is_speculative)
        allowed_count = allowed_size // block_size
        start = first - (kept_count if allowed_size == size else min(kept_count, allowed_count // 4))
        self._set_ranges(range(start, stop), range(start, start + allowed_count))
        self._offered_end = max(self._offered_end, first)
        self.read.defers_verification = target.rate > _MIN_DEFERRAL_RATE and not self.sink
        self.read.plan.is_dense = target.needs_span
        self.read.in_flight_limit = min(max(_IN_FLIGHT_TIME * target.rate / block_size, 1), _MAX_IN_FLIGHT_COUNT)
        return [
            (self._get_key(number), target.get_deadline(number * block_size))
            for number in range(max(first, old_requested.stop), self._requested.stop)
        ]

    def _plan_loads(self, target: Target) -> list[dict[int, float]]:
        """Return the deadlines of the blocks of each further load."""
        source, block_size, width = self.file.source, self.file.source.block_size, self.file.source.stripe_width
        first, loads = max(self._loaded_end, target.offset // block_size), []
        end = self._count_blocks(target.position + target.unseen_span + target.load_distance, block_size)
        max_end, block_count = self._count_blocks(source.size, block_size), count_blocks(source.size)
        while first < end and block_count > MAX_DATA_COUNT:
            # A job's loads grow only as fast as the disks' spare time lets its workers get ahead.
            stripe_count = max(target.span + first * block_size - target.position, 0) / (width * block_size)
            length = width * int(_FIRST_LOAD_LENGTH + stripe_count * (0.25 if self._context.monitor.rate else 4))
            if target.load_distance < MAX_DATA_COUNT * BLOCK_SIZE:
                length = width
            stop = first - first % width + length
            run_end = min(source.get_run_end(first), max_end + -max_end % width, block_count)
            self._loaded_end = run_end if stop + length // 2 > run_end else stop
            numbers, first = range(first, self._loaded_end), self._loaded_end
            loads.append({number: target.get_deadline(number * block_size) for number in numbers})
        return loads

    def _set_ranges(self, requested: range, charged: range) -> None:
        self._requested, self._charged = range(requested.start, min(requested.stop, charged.stop)) or range(0), charged
        self._budget.set_holding(self, len(charged) * self.block_size)
        self._wake_waiters()

    def _send_requests(self, requests: _Requests, loads: list[dict[int, float]]) -> None:
        reader, count = self._context.reader, self._division_count
        stored_numbers = range(self._charged.start // count, -(-self._charged.stop // count))
        self._context.loop.call_soon_threadsafe(reader.request_parts, self.read, stored_numbers, requests, loads)

    def _has_reply(self, number: int) -> bool:
        """It stays true if another thread finds the reply corrupt, so that no waiting one misses its arrival."""
        part = self.read.parts.get(self._get_key(number))
        return bool(part and (part.data or not part.may_defer))

    def _is_wait_over(self, number: int) -> bool:
        return number not in self._requested or self._has_reply(number)

    def _wake_waiters(self) -> None:
        for has_changed, number in self._waiters.copy().items():
            if self._is_wait_over(number):
                has_changed.set()

    def _poll_block(self, has_changed: Event, number: int, timeout: float) -> bool:
        with self._lock:
            if self._is_wait_over(number):
                return True
            has_changed.clear()
        has_changed.wait(timeout)
        with self._lock:
            return self._is_wait_over(number)

    def _handle_part(self, part: Part) -> None:
        with self._lock:
            self._wake_waiters()
            self._offer_blocks()

    def _offer_blocks(self) -> None:
        if not (self.sink and (target := self._target) and (self.scan or self.is_predicted)):
            return
        end = target.position + target.unseen_span + min(target.fetch_distance, _MAX_SINK_LEAD)
        if is_pinned := self.is_predicted and self.repeats_open_file:
            # A reader may evict the pages behind it, up to the end of its pass.
            end = min(end, _PINNED_SIZE, target.offset + self.file.source.size - _CLUSTER_SIZE)
        lead = min(target.fetch_distance * (2 if self._context.monitor.rate else 1), self._budget.compute_share(self))
        while (offset := self._offered_end * self.block_size) < end and (data := self.find_block(self._offered_end)):
            self._offered_end += 1
            self.sink.store_block(self.scan, offset, data, lead, is_pinned=is_pinned)
