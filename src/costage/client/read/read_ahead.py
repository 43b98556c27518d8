"""The read-ahead of forward scans, which continues into the worker's next files; see `journal/one-read-ahead.md`.

Servers load the runs ahead of every scan. Unless it reads in vectors, the client also fetches the blocks ahead of it.
"""

import dataclasses
import functools
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Protocol

from costage.client.read.budget import BlockBudget, get_budget_size
from costage.client.read.context import ReadCall, ReadContext
from costage.client.read.file_order import FileOrder
from costage.client.read.locations import RemoteFile
from costage.client.read.scan import Access, Scan, ScanDetector
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, count_blocks
from costage.model.striping.tags import Buffer
from costage.transfer.read.parts import WHOLE_BLOCK, Part, PartKey, Read

_MAX_SUCCESSOR_COUNT = 16
_SUCCESSOR_TIMEOUT = 60.0
_BATCH_TIME = 0.15
"""The window moves in steps of up to this much reading time, so that threads wake once for several blocks."""
_IN_FLIGHT_TIME = 0.2
_MAX_IN_FLIGHT_COUNT = 32
_FIRST_LOAD_LENGTH = 3
"""In stripes. All workers of a job start together, and whole runs would make the last of them wait for a second."""
_REOPEN_TIME = 1.0
"""A closed file's scan can continue for this long, because uproot and fsspec open a file for each group of reads."""
_SINK_DELAY = 0.004
"""The I/O thread would otherwise take the GIL from the replies that the reader of a sink is waiting for."""

_Requests = list[tuple[PartKey, float]]


class BlockSink(Protocol):
    """A cache from which the reader takes blocks without calling the stream."""

    def store_block(self, scan: Scan, offset: int, data: Buffer, window_size: int, is_last: bool) -> None:
        """Offer a block that lies up to `window_size` ahead of `scan`. It must not block."""

    def create_sink(self, path: str, content_id: int) -> "BlockSink":
        """Return the same cache for a file that is not open yet."""

    def take_stored_size(self, start: int, end: int) -> int:
        """Return how many bytes between the offsets were stored, and forget those before `end`."""


class ReadAhead:
    """The state that all streams of a process share. `lock` guards it and them."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.budget = BlockBudget(get_budget_size())
        self.file_order = FileOrder()
        self.unopened_streams: dict[RemoteFile, Stream] = {}

    def open_stream(self, context: ReadContext, file: RemoteFile) -> "Stream":
        with self.lock:
            self.file_order.unclaimed_paths.discard(file.path)
            stream = self.unopened_streams.pop(file, None) or Stream(self, context, file)
            stream.is_open = stream.is_detached = True
            return stream

    def create_successor(self, context: ReadContext, path: str) -> "Stream | None":
        for next_path in self.file_order.list_next_paths(path, 1):
            if (file := context.locator.get_cached_file(next_path)) is not None:
                self.file_order.unclaimed_paths.discard(next_path)
                context.locator.check_freshness(file)
                (stream := Stream(self, context, file)).await_open(_SUCCESSOR_TIMEOUT)
                return stream
        return None


class Stream:
    """The read-ahead of one file handle. Thread-safe."""

    def __init__(self, read_ahead: ReadAhead, context: ReadContext, file: RemoteFile) -> None:
        self.is_open = False
        self.is_detached = False
        """Whether it no longer follows the scan of an earlier file."""
        self.used_at = 0.0
        self._offer_count = 0
        self.sink: BlockSink | None = None
        self.read = Read(file.source, self._handle_part)
        """Only the I/O thread changes its parts, which are the buffer."""
        self._read_ahead, self._context, self._file = read_ahead, context, file
        self._block_size, self._block_count = file.source.block_size, count_blocks(file.source.size)
        self._detector = ScanDetector(file.source.size)
        self._has_changed = threading.Condition(read_ahead.lock)
        self._requested = range(0)
        self._window = range(0)
        """The blocks charged to the budget: `_requested`, and the rest of its last stripe if memory allows."""
        self._window_size = self._loaded_end = 0
        self._advance_offset = 0
        """The window moves again when a read passes this offset."""
        self._awaited_numbers: list[int] = []
        self._unpredicted_end = 0
        """The blocks before this one that are missing were requested only by the read that needs them."""
        self._reader_calls: deque[Callable[[], None]] = deque()
        self._successor: Stream | None = None

    def record_access(self, access: Access) -> bool:
        """Move the read-ahead, and return whether `access` starts in the buffer."""
        with self._read_ahead.lock:
            now = self.used_at = time.monotonic()
            detector, old_scan, number = self._detector, self._detector.scan, access.offset // self._block_size
            if not (is_buffered := number in self._requested):
                self._unpredicted_end = self._count_blocks(access.end)
            unseen_span = self.sink.take_stored_size(old_scan.position, access.offset) if self.sink and old_scan else 0
            unseen_size = round(unseen_span * old_scan.coverage) if old_scan else 0
            has_advanced = detector.record_access(now, access, is_buffered, unseen_span)
            if old_scan and detector.scan is not old_scan:
                self.shrink_window(0)
            if has_advanced and detector.scan and access.end > self._advance_offset:
                self._advance_windows(now, detector.scan, access.offset, _SINK_DELAY * bool(unseen_span))
            is_buffered = number in self._requested
        if unseen_size:
            self._context.monitor.record_bytes(unseen_size)
        return is_buffered

    def get_chunk(self, call: ReadCall, offset: int, end_offset: int) -> Buffer | None:
        """Return the first bytes from `offset` to `end_offset`, or None if they are not in the buffer."""
        number, start = divmod(offset, self._block_size)
        if (data := self._find_block(number)) is None:
            with self._read_ahead.lock:
                if number not in self._requested:
                    return None
                self._awaited_numbers.append(number)
                self._send_requests([((number, WHOLE_BLOCK), 0.0)], [])
            try:
                unpredicted_size = (end_offset - offset) * (number < self._unpredicted_end)
                call.wait_until(functools.partial(self._poll_block, number), unpredicted_size)
            finally:
                self._awaited_numbers.remove(number)
            if (data := self._find_block(number)) is None:
                return None
        length = end_offset - offset
        return data if not start and len(data) <= length else memoryview(data)[start : start + length]

    def attach_sink(self, sink: BlockSink) -> None:
        """Offer the blocks of read-ahead to `sink`, unless an earlier handle has left its own."""
        with self._read_ahead.lock:
            if self.sink is None:
                self.sink = sink
                for number in self._requested:
                    if data := self._find_block(number):
                        self._offer_block(number, data)

    def shrink_window(self, size: int) -> None:
        self._advance_offset = 0
        self._set_window(self._requested, self._window[: size // self._block_size])
        if self._window:
            self._send_requests([], [])
        else:
            self._loaded_end = 0
            self._call_reader(functools.partial(self._context.reader.close_read, self.read))

    def close(self) -> None:
        """It takes no lock, because the garbage collector can call it in a thread that holds one."""
        self.is_open, self.used_at = False, -math.inf
        scan = self._detector.scan
        self.await_open(_REOPEN_TIME * (scan is None or scan.position < self._file.source.size))

    def await_open(self, timeout: float) -> None:
        """Offer this stream to the next open of its file, and release it if it is idle after `timeout`."""
        streams, loop = self._read_ahead.unopened_streams, self._context.loop
        self._offer_count += 1
        if timeout and (self._detector.scan or self._file not in streams):
            # No open can claim the stream that this one replaces, so its buffers are of no use.
            if (replaced := streams.get(self._file, self)) is not self:
                loop.call_soon_threadsafe(replaced._release_if_idle, replaced._offer_count)
            streams[self._file] = self
        else:
            timeout = 0.0
        loop.call_soon_threadsafe(loop.call_later, timeout, self._release_if_idle, self._offer_count)

    def _release_if_idle(self, offer_count: int) -> None:
        with self._read_ahead.lock:
            if self.is_open or offer_count != self._offer_count:
                return
            if time.monotonic() < self.used_at + _SUCCESSOR_TIMEOUT:
                self._context.loop.call_later(_SUCCESSOR_TIMEOUT, self._release_if_idle, offer_count)
                return
            if self._read_ahead.unopened_streams.get(self._file) is self:
                del self._read_ahead.unopened_streams[self._file]
            self._successor, self.is_detached = None, True
            self.shrink_window(0)

    def _count_blocks(self, size: int) -> int:
        return min(max(-(-size // self._block_size), 0), self._block_count)

    def _find_block(self, number: int) -> Buffer | None:
        part = self.read.parts.get((number, WHOLE_BLOCK))
        return part.data if part is not None and part.data else None

    def _advance_windows(self, now: float, scan: Scan, offset: int, delay: float) -> None:
        """Move the window of this stream, and then those of the files that the worker will open next."""
        reserved_rate = self._context.monitor.rate * self._file.is_reserved
        rate, stream, position = scan.estimate_rate(reserved_rate), self, scan.position
        load_distance = scan.compute_load_distance(rate, bool(reserved_rate))
        fetch_distance = scan.compute_fetch_distance(rate, bool(reserved_rate))
        deadline_shift = self._context.monitor.compute_slack(0)
        for _ in range(_MAX_SUCCESSOR_COUNT):
            stream.used_at, stream.read.deadline_shift = now, deadline_shift
            requests = stream._move_window(now, scan, offset, position, fetch_distance, rate)
            stream._send_requests(requests, stream._plan_loads(now, scan, offset, position, load_distance, rate), delay)
            if position + load_distance <= (size := stream._file.source.size):
                return
            if stream._successor is None or stream._successor.is_detached:
                stream._successor = self._read_ahead.create_successor(self._context, stream._file.path)
            if stream._successor is None:
                return
            if stream.sink and not (successor := stream._successor).sink:
                successor.sink = stream.sink.create_sink(successor._file.path, successor._file.source.content_id)
            fetch_distance *= stream._requested.stop == stream._block_count
            stream, offset, position = stream._successor, offset - size, position - size
            stream._detector.scan = dataclasses.replace(scan, start=-scan.span, position=0)

    def _move_window(self, now: float, scan: Scan, offset: int, position: int, distance: int, rate: float) -> _Requests:
        """Extend the buffer to `distance` past a read from `offset` to `position`, and return the new requests.

        The offsets are negative while the worker reads an earlier file.
        """
        block_size, width, old_requested = self._block_size, self._file.source.stripe_width, self._requested
        first = max(offset, 0) // block_size
        stop = max(self._count_blocks(position + distance) * scan.needs_span, first, old_requested.stop)
        kept_count = min(max(width, self._count_blocks(scan.look_behind)), first - old_requested.start)
        kept_count *= bool(old_requested) and old_requested.start <= first <= old_requested.stop
        # With whole stripes in the window, a reconstruction takes no extra bytes.
        window_stop = min(stop + -stop % width, self._block_count) if stop > first else first
        size = (window_stop - first + kept_count) * block_size
        allowed_size = self._read_ahead.budget.obtain_memory(now, self, size, is_speculative=not self.is_open)
        self._window_size = distance if allowed_size == size else allowed_size
        allowed_count = allowed_size // block_size
        start = first - (kept_count if allowed_size == size else min(kept_count, allowed_count // 4))
        self._set_window(range(start, stop), range(start, start + allowed_count))
        self.read.plan.is_dense = scan.needs_span
        self.read.in_flight_limit = min(max(_IN_FLIGHT_TIME * rate / block_size, 1), _MAX_IN_FLIGHT_COUNT)
        lead = self._requested.stop * block_size - position
        self._advance_offset = position + min(int(rate * _BATCH_TIME), lead // 4)
        return [
            ((number, WHOLE_BLOCK), now + (number * block_size - position + 1) / rate)
            for number in range(max(first, old_requested.stop), self._requested.stop)
        ]

    def _plan_loads(
        self, now: float, scan: Scan, offset: int, position: int, distance: int, rate: float
    ) -> list[dict[int, float]]:
        """Return the deadlines of the blocks of each further load, up to `distance` past `position`."""
        source, block_size, width = self._file.source, self._block_size, self._file.source.stripe_width
        first, end, loads = max(self._loaded_end, offset // block_size), self._count_blocks(position + distance), []
        while first < end and self._block_count > MAX_DATA_COUNT:
            # A job's loads grow only as fast as the disks' spare time lets its workers get ahead.
            stripe_count = max(scan.span + first * block_size - position, 0) / (width * block_size)
            length = width * int(_FIRST_LOAD_LENGTH + stripe_count * (0.25 if self._context.monitor.rate else 4))
            if distance < MAX_DATA_COUNT * BLOCK_SIZE:
                length = width
            stop, run_end = first - first % width + length, min(source.get_run_end(first), self._block_count)
            self._loaded_end = run_end if stop + length // 2 > run_end else stop
            numbers, first = range(first, self._loaded_end), self._loaded_end
            loads.append({each: now + (each * block_size - position) / rate for each in numbers})
        return loads

    def _set_window(self, requested: range, window: range) -> None:
        self._requested, self._window = range(requested.start, min(requested.stop, window.stop)) or range(0), window
        self._read_ahead.budget.set_holding(self, len(window) * self._block_size)
        if self._awaited_numbers:
            self._has_changed.notify_all()

    def _send_requests(self, requests: _Requests, loads: list[dict[int, float]], delay: float = 0.0) -> None:
        reader = self._context.reader
        self._call_reader(functools.partial(reader.request_parts, self.read, self._window, requests, loads), delay)

    def _call_reader(self, function: Callable[[], None], delay: float = 0.0) -> None:
        """Run `function` in the I/O thread within `delay`, and in the order of these calls."""
        self._reader_calls.append(function)
        loop = self._context.loop
        loop.call_soon_threadsafe(loop.call_later, delay, self._run_reader_calls)

    def _run_reader_calls(self) -> None:
        while self._reader_calls:
            self._reader_calls.popleft()()

    def _poll_block(self, number: int, timeout: float) -> bool:
        with self._has_changed:
            return self._has_changed.wait_for(
                lambda: number not in self._requested or self._find_block(number) is not None, timeout
            )

    def _handle_part(self, part: Part) -> None:
        with self._read_ahead.lock:
            if part.block_number in self._awaited_numbers:
                self._has_changed.notify_all()
            else:
                self._offer_block(part.block_number, part.data)

    def _offer_block(self, number: int, data: Buffer) -> None:
        if self.sink and (scan := self._detector.scan):
            is_last = number == self._block_count - 1
            self.sink.store_block(scan, number * self._block_size, data, self._window_size, is_last)
