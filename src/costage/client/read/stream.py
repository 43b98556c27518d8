"""Follows the scans in an open file, and moves a window ahead of each; see `journal/interleaved-scans.md`."""

import math
import time
import weakref
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass

from costage.client.read.context import ReadCall, ReadContext
from costage.client.read.locations import RemoteFile
from costage.client.read.read_ahead import ReadAhead
from costage.client.read.scan import Access, Scan, ScanDetector
from costage.client.read.window import BlockSink, Target, Window
from costage.client.worker_share import current_worker
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT
from costage.model.striping.tags import Buffer

_BATCH_TIME = 0.15
"""A window moves in steps of up to this much reading time, so that threads wake once for several blocks."""
_MAX_SINK_STEP = 32 * BLOCK_SIZE
_REOPEN_TIME = 1.0
"""A closed file's scan can continue for this long, because uproot and fsspec open a file for each group of reads."""
_SINK_DELAY = 0.015
"""Planning would otherwise take the GIL from the replies that the reader of a sink is waiting for."""


@dataclass(slots=True, eq=False)
class _Cursor:
    window: Window
    target: Target | None = None
    advance_offset: int = 0
    """The window moves again when a read passes this offset."""


class StreamTable:
    """The streams of a process that a further handle can take."""

    def __init__(self) -> None:
        self.read_ahead = ReadAhead()
        self.closed_streams: dict[RemoteFile, Stream] = {}
        self._shared_streams = weakref.WeakValueDictionary[RemoteFile, Stream]()

    def open_stream(self, context: ReadContext, file: RemoteFile, handle_id: int) -> "Stream":
        with self.read_ahead.lock:
            self.read_ahead.file_order.unclaimed_paths.discard(file.path)
            stream = self.closed_streams.pop(file, None) or Stream(self, context, file)
            stream.add_handle(handle_id)
            return stream

    def share_stream(self, stream: "Stream", sink: BlockSink, handle_id: int) -> "Stream":
        """Return the stream of all handles that read the file of `stream` through the cache of `sink`."""
        with self.read_ahead.lock:
            shared_stream = self._shared_streams.setdefault(stream.file, stream)
            shared_stream.sink = sink
            shared_stream.add_handle(handle_id)
            if self.closed_streams.get(stream.file) is shared_stream:
                del self.closed_streams[stream.file]
            if shared_stream is not stream:
                stream.end_scans()  # Closed, it would take the place of the shared one in `closed_streams`.
            return shared_stream


class Stream:
    """The read-ahead of one file handle, or of all that share a sink. Thread-safe."""

    def __init__(self, table: StreamTable, context: ReadContext, file: RemoteFile) -> None:
        self.file = file
        self.sink: BlockSink | None = None
        """It only creates those of the windows."""
        self._table, self._read_ahead, self._context = table, table.read_ahead, context
        self._detector = ScanDetector(file.source.size)
        self._cursors: dict[Scan, _Cursor] = {}
        self._spare_cursor = self._create_cursor()
        """For the next scan. Its window is empty, unless it was predicted for an unknown program."""
        self._latest_cursor = self._spare_cursor
        self._sequential_end = -1
        """The position of its scan, including the reads that only `continue_scan` has seen."""
        self._handle_ids: set[int] = set()
        self._open_count = 0
        self._unseen_range: tuple[Hashable, int, int, float] | None = None
        """The reader, offsets and coverage of the latest bytes that were counted as read from the sink."""
        self._recent_accesses: deque[tuple[Hashable, Access]] = deque(maxlen=8)
        self._unpredicted_number = -1
        """The first block of a read that was not predicted. Its other blocks cost no further round trip."""

    def add_handle(self, handle_id: int) -> None:
        self._handle_ids.add(handle_id)
        self._open_count += 1
        self._recent_accesses.clear()

    def continue_scan(self, offset: int, end: int) -> Window | None:
        """Replace `record_access` for a read that follows the previous one, and moves no window."""
        with self._read_ahead.lock:
            cursor = self._latest_cursor
            if offset != self._sequential_end or end > cursor.advance_offset:
                return None
            self._sequential_end, cursor.window.used_at = end, time.monotonic()
            return cursor.window

    def record_access(self, access: Access) -> tuple[Window, bool]:
        """Move the read-ahead. Return the window for `access`, and whether it starts in its buffer."""
        with self._read_ahead.lock:
            now, reader = time.monotonic(), current_worker.get()
            if (scan := self._latest_cursor.window.scan) and (size := self._sequential_end - scan.position) > 0:
                scan.advance(now, Access(scan.position, self._sequential_end, size))
            self._sequential_end = -1
            if self.file in self._read_ahead.predicted_windows:
                self._claim_prediction(now, access)
            cursor = self._find_cursor(access)
            window, number = cursor.window, access.offset // cursor.window.block_size
            window.used_at, unseen_span = now, 0
            if self.sink:
                self._discount_repeated_bytes(reader, access)
            if window.sink and (passed_scan := window.scan or self._detector.get_candidate(reader)):
                unseen_span = window.sink.count_stored_size(passed_scan.position, access.offset)
                self._record_unseen_bytes(reader, access, unseen_span, passed_scan.coverage)
            if not (was_buffered := window.has_block(number)):
                self._unpredicted_number, cursor.advance_offset = number, 0
            moved_scan = self._detector.record_access(now, access, window.scan, unseen_span, reader)
            self._update_cursors()
            if moved_scan:
                window = (cursor := self._cursors[moved_scan]).window
                if window.sink:
                    window.sink.discard_blocks(access.end)
                if access.end > cursor.advance_offset:
                    delay = _SINK_DELAY * bool(window.sink and was_buffered)
                    self._advance_windows(now, cursor, moved_scan, access.offset, delay)
                self._sequential_end, self._latest_cursor = -1 if window.sink else moved_scan.position, cursor
            return window, window.has_block(access.offset // window.block_size)

    def get_chunk(self, call: ReadCall, window: Window, offset: int, end_offset: int) -> Buffer | None:
        """Return the bytes from `offset` to `end_offset`, or None if they are not in the buffer of `window`."""
        chunks = []
        while offset < end_offset:
            (number, start), length = divmod(offset, window.block_size), end_offset - offset
            if (data := window.find_block(number)) is None:
                data = window.wait_for_block(call, number, length * (number == self._unpredicted_number))
            if data is None:
                return None
            chunks.append(data if not start and len(data) <= length else memoryview(data)[start : start + length])
            offset += len(chunks[-1])
        return chunks[0] if len(chunks) == 1 else b"".join(chunks)

    def close(self, handle_id: int) -> None:
        """It takes no lock, because the garbage collector can call it in a thread that holds one."""
        self._handle_ids.discard(handle_id)
        if self._handle_ids:
            return
        streams, loop, scans = self._table.closed_streams, self._context.loop, self._detector.scans
        for cursor in [self._spare_cursor, *self._cursors.copy().values()]:
            cursor.window.used_at = -math.inf
        size = self.file.source.size
        if may_continue := any(scan.position < size for scan in scans) if scans else self.file not in streams:
            # No open can claim the stream that this one replaces, so its buffers are of no use.
            if (replaced := streams.get(self.file)) and replaced is not self:
                loop.call_soon_threadsafe(replaced._release_unless_reopened, replaced._open_count)
            streams[self.file] = self
        delay = _REOPEN_TIME * may_continue
        loop.call_soon_threadsafe(loop.call_later, delay, self._release_unless_reopened, self._open_count)

    def _release_unless_reopened(self, open_count: int) -> None:
        with self._read_ahead.lock:
            if open_count == self._open_count and not self._handle_ids:
                if self._table.closed_streams.get(self.file) is self:
                    del self._table.closed_streams[self.file]
                self.end_scans()

    def _discount_repeated_bytes(self, reader: Hashable, access: Access) -> None:
        """The eviction of a hole can take pages from the read that has just requested them, which then asks again."""
        if any(
            other_reader == reader and other.offset <= access.offset and access.end <= other.end and access != other
            for other_reader, other in self._recent_accesses
        ):
            self._context.monitor.record_bytes(-access.size)
        self._recent_accesses.append((reader, access))

    def _record_unseen_bytes(self, reader: Hashable, access: Access, unseen_span: int, coverage: float) -> None:
        """Count what `reader` took from the sink before `access`.

        The kernel's requests overtake each other, so a later one may show that a part did not come from the sink.
        """
        if unseen_span:
            self._unseen_range = reader, access.offset - unseen_span, access.offset, coverage
            self._context.monitor.record_bytes(round(unseen_span * coverage))
        elif self._unseen_range and self._unseen_range[0] == reader:
            _, start, end, coverage = self._unseen_range
            if (overlap := min(end, access.end) - max(start, access.offset)) > 0:
                self._context.monitor.record_bytes(-round(overlap * coverage))

    def _create_cursor(self) -> _Cursor:
        return _Cursor(Window(self._read_ahead.lock, self._read_ahead.budget, self._context, self.file))

    def _create_sink(self) -> BlockSink | None:
        return self.sink and self.sink.create_sink(self.file.path, self.file.source.content_id, self.file.source.size)

    def _find_cursor(self, access: Access) -> _Cursor:
        """Return the nearest one whose window has `access`, or whose scan it continues."""
        nearest_cursor, min_distance = self._spare_cursor, math.inf
        for scan, cursor in self._cursors.items():
            window = cursor.window
            if (distance := abs(access.offset - scan.position)) < min_distance and (
                window.has_block(access.offset // window.block_size)
                or scan.is_continued_by(
                    access, window.sink.count_stored_size(scan.position, access.offset) if window.sink else 0
                )
            ):
                nearest_cursor, min_distance = cursor, distance
        return nearest_cursor

    def _update_cursors(self) -> None:
        """Release those of the scans that have ended, and give a new scan the spare one."""
        scans = self._detector.scans
        for scan in [scan for scan in self._cursors if scan not in scans]:
            window = self._cursors.pop(scan).window
            window.scan = window.successor = None
            window.shrink_window(0)
        for new_scan in [scan for scan in scans if scan not in self._cursors]:
            # The reader has probably left the other scans, so their windows stay where they are until it returns.
            for cursor in [cursor for scan, cursor in self._cursors.items() if not scan.is_interleaved]:
                cursor.target, cursor.advance_offset = None, 0
            cursor, self._spare_cursor = self._spare_cursor, self._create_cursor()
            cursor.window.scan, cursor.window.sink = new_scan, cursor.window.sink or self._create_sink()
            self._cursors[new_scan] = cursor

    def end_scans(self) -> None:
        """The caller holds the lock."""
        self._detector, self._sequential_end = ScanDetector(self.file.source.size), -1
        self._update_cursors()
        self._spare_cursor.window.shrink_window(0)
        self._unseen_range = None

    def _claim_prediction(self, now: float, access: Access) -> None:
        """Replace all windows by the predicted one if `access` starts a pass over the file."""
        window = self._read_ahead.predicted_windows[self.file]
        is_near_start = access.offset < window.fetched_size + MAX_DATA_COUNT * BLOCK_SIZE
        if window.block_size > self._spare_cursor.window.block_size and not window.fetched_size:
            # Another worker of this process has predicted the file, and a first read would wait for a large block.
            self._read_ahead.claim_window(self.file).shrink_window(0)
        elif is_near_start and all(access.offset < scan.position // 8 for scan in self._cursors):
            self._read_ahead.claim_window(self.file)
            if not (self.sink and window.sink):
                window.replace_sink(self._create_sink())
            self.end_scans()
            self._spare_cursor = _Cursor(window)
            if window.scan:
                window.scan.updated_at = now  # The time between two files says nothing about the rate.
                self._detector.scans.append(window.scan)
                self._update_cursors()

    def _advance_windows(self, now: float, cursor: _Cursor, scan: Scan, offset: int, delay: float) -> None:
        """Move the window of `cursor`, and then those of the files that the worker will open next."""
        monitor, window = self._context.monitor, cursor.window
        reserved_rate = monitor.rate * self.file.is_reserved / self._detector.count_interleaved_scans(scan)
        rate = scan.estimate_rate(reserved_rate)
        fetch_distance = scan.compute_fetch_distance(rate, bool(reserved_rate))
        distances = fetch_distance, scan.compute_load_distance(rate, bool(reserved_rate))
        slack = monitor.compute_slack(0)
        target = cursor.target = Target(now, offset, scan.position, rate, *distances, scan.needs_span, scan.span, slack)
        if scan.is_from_beginning:
            self._read_ahead.file_order.record_scan(self.file.path, offset, scan.position, self.file.source.size)
        if delay:
            self._schedule_move(cursor, target, delay)
        else:
            self._move_windows(cursor, scan, target)
        lead = window.fetched_size - scan.position
        step = min(int(rate * _BATCH_TIME), lead // 4, _MAX_SINK_STEP if window.sink else lead)
        cursor.advance_offset = min(scan.position + step, self.file.source.size - 1)

    def _schedule_move(self, cursor: _Cursor, target: Target, delay: float) -> None:
        def move_unless_superseded() -> None:
            with self._read_ahead.lock:
                if target is cursor.target and cursor.window.scan:
                    self._move_windows(cursor, cursor.window.scan, target)

        self._context.loop.call_soon_threadsafe(self._context.loop.call_later, delay, move_unless_superseded)

    def _move_windows(self, cursor: _Cursor, scan: Scan, target: Target) -> None:
        """Between the holes of a sink, a reader with a reservation is assumed to continue at its rate."""
        if cursor.window.successor and cursor.window.successor.claimed_at > target.time:
            return  # The reader has left this file. A new successor would be loaded at once, and not when it is due.
        if cursor.window.sink and self._context.monitor.rate and self._handle_ids:
            unseen_span = min(int((time.monotonic() - target.time) * target.rate), target.fetch_distance)
            if unseen_span < target.fetch_distance:
                self._schedule_move(cursor, target, min(_BATCH_TIME, _MAX_SINK_STEP / target.rate))
            target = target._replace(unseen_span=unseen_span)
        self._read_ahead.extend_predictions(self._context, cursor.window, scan, target)
        cursor.window.move_window(target)
