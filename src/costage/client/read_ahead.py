"""Buffered sequential reads, which continue into the worker's next files, under one memory budget a process."""

import copy
import functools
import itertools
import math
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from costage.client.access_pattern import AccessPattern
from costage.client.budget import BlockBudget
from costage.client.locations import RemoteFile
from costage.client.read_context import ReadCall, ReadContext
from costage.client.worker_share import get_worker_thread_count
from costage.model.errors import UsageError
from costage.model.paths import is_output_path
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks
from costage.model.striping.tags import Buffer
from costage.model.units import parse_size
from costage.protocol.heads import load_head
from costage.transfer.estimates import SiteEstimate
from costage.transfer.parts import WHOLE_BLOCK, Part, PartKey, Read

DEFAULT_BUDGET = 128 * BLOCK_SIZE
MIN_WORKER_BUDGET = 24 * BLOCK_SIZE
"""The default for each worker of a process that runs many as threads: a stripe in use, and two ahead."""
_MAX_SUCCESSOR_COUNT = 16
_BATCH_TIME = 0.03
"""The window moves in steps of up to this much reading time, so that a server wakes once for several blocks."""


def get_budget_size() -> int:
    if not (text := os.environ.get("COSTAGE_READ_AHEAD")):
        return max(DEFAULT_BUDGET, MIN_WORKER_BUDGET * get_worker_thread_count())
    try:
        return parse_size(text)
    except UsageError as error:
        raise UsageError(f"COSTAGE_READ_AHEAD: {error}") from None


def _read_file_list() -> list[str]:
    """Return the archive paths of this worker's share. Outputs are left out: they may change until they are opened."""
    if not (list_path := os.environ.get("COSTAGE_FILE_LIST")):
        return []
    try:
        return [path for path in Path(list_path).read_text("utf-8").split("\n") if path and not is_output_path(path)]
    except OSError as error:
        raise UsageError(f"cannot read COSTAGE_FILE_LIST={list_path}: {error.strerror}") from None


def _cut_chunk(data: Buffer | None, start: int, length: int) -> Buffer | None:
    return data if data is None or (not start and len(data) <= length) else memoryview(data)[start : start + length]


class ReadAhead:
    """The state that all streams of a process share. `lock` guards it and them."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.budget = BlockBudget(get_budget_size())
        self._paths = _read_file_list()
        self._next_paths: dict[str, str | None] = {}
        self._unclaimed_paths: set[str] = set()
        self._successors: dict[RemoteFile, Stream] = {}
        self.add_sequence(self._paths)

    def add_sequence(self, paths: list[str]) -> None:
        """Record that one worker will read `paths` in this order. A known path gets no second predecessor."""
        with self.lock:
            for previous_path, path in zip([None, *paths], paths, strict=False):
                if path not in self._next_paths:
                    self._next_paths[path] = None
                    self._unclaimed_paths.add(path)
                    if previous_path:
                        self._next_paths[previous_path] = path

    def _iterate_later_paths(self, path: str) -> Iterator[str]:
        while next_path := self._next_paths.get(path):
            yield (path := next_path)

    def list_next_paths(self, path: str, count: int) -> list[str]:
        """Return up to `count` paths that follow `path` in the share, and that no stream has started."""
        paths = self._iterate_later_paths(path)
        return list(itertools.islice(filter(self._unclaimed_paths.__contains__, paths), count))

    def list_lookup_paths(self, path: str, count: int) -> list[str]:
        """Return the paths to locate together with `path`. Threads open a small share in any order."""
        is_small_share = len(self._paths) <= count and path in self._paths
        return self._paths if is_small_share else self.list_next_paths(path, count)

    def open_stream(self, context: ReadContext, file: RemoteFile) -> "Stream":
        with self.lock:
            self._unclaimed_paths.discard(file.path)
            stream = self._successors.pop(file, None) or Stream(self, context, file)
            stream.is_opened = True
            return stream

    def create_successor(self, context: ReadContext, path: str) -> "Stream | None":
        for next_path in self.list_next_paths(path, 1):
            if (file := context.locator.get_cached_file(next_path)) is not None:
                self._unclaimed_paths.discard(next_path)
                context.locator.check_freshness(file)
                return self._successors.setdefault(file, Stream(self, context, file))
        return None


class Stream:
    """The read-ahead of one file handle. Thread-safe."""

    def __init__(self, read_ahead: ReadAhead, context: ReadContext, file: RemoteFile) -> None:
        self.is_opened = False
        self.used_at = 0.0
        self._read_ahead = read_ahead
        self._context = context
        self._file = file
        self.direct_reader = context.direct_reader
        self._read = Read(file.source, self._store_part)
        self._pattern = AccessPattern()
        self._has_changed = threading.Condition(read_ahead.lock)
        self._parts: dict[PartKey, Buffer] = {}
        self._small_part_size = self._block_size = file.source.block_size
        self._small_parts_end = 0
        """The parts from this offset on are whole blocks."""
        self._requested = range(0)
        """In bytes, from and to the boundaries of parts."""
        self._window = range(0)
        """The blocks charged to the budget: `_requested`, and the rest of its last stripe if memory allows."""
        self._advance_offset = 0
        """The window moves again when a read passes this offset."""
        self._awaited_offsets: list[int] = []
        self._successor: Stream | None = None

    def record_read(self, offset: int, length: int) -> bool:
        """Return whether the read is sequential. One that is not releases the buffered blocks."""
        with self._read_ahead.lock:
            is_buffered = offset in self._requested
            is_requested = is_buffered or self.direct_reader.has_block(self, offset // self._block_size)
            self._pattern.record_read(time.monotonic(), offset, length, self._file.source.size, is_requested)
            is_sequential = self._pattern.is_sequential
            if not is_sequential or (not is_buffered and self._pattern.end_offset == offset + length):
                self.shrink_window(0)
            return is_sequential

    def get_chunk(self, call: ReadCall, offset: int, end_offset: int) -> Buffer | None:
        """Return the first bytes of a read from `offset` to `end_offset`, or None if they cannot be buffered."""
        direct_reader, source = self.direct_reader, self._file.source
        number, start = divmod(offset, self._block_size)
        length = min(end_offset - offset, self._block_size - start)
        direct_reader.record_read(time.monotonic(), length)
        is_direct = direct_reader.select_replica(self, source) is not None
        chunk = None
        if offset not in self._requested and (is_direct or direct_reader.has_block(self, number)):
            window = self._count_direct_blocks()
            with call.measure_wait():
                block = direct_reader.read_block(self, source, number, window, length == self._block_size)
            chunk = _cut_chunk(block, start, length)
        elif not offset and not self._requested:
            self._insert_head()
        return chunk or self._get_buffered_chunk(call, offset, end_offset, is_draining=is_direct)

    def receive_block(self, offset: int) -> None:
        """Receive the block that starts at `offset` before it is read, if it waits in a socket of the direct reader."""
        number, start = divmod(offset, self._block_size)
        if not start and self.direct_reader.has_block(self, number):
            self.direct_reader.read_block(self, self._file.source, number, self._count_direct_blocks(), False)

    def _count_direct_blocks(self) -> int:
        return 1 + self._count_blocks(min(self._pattern.run_length, self._read_ahead.budget.capacity))

    def _insert_head(self) -> None:
        """Start the window of a remote file with the part that the agent fetched at the job's launch, if any."""
        source = self._file.source
        is_remote = source.replicas and source.replicas[0].layout.site != self._context.reader.pool.site
        if is_remote and (head := load_head(source.content_id, source.size, self._block_size)):
            with self._read_ahead.lock:
                if not self._requested and not self._awaited_offsets:
                    self._set_part_size(head.part_size)
                    self._requested = range(head.part_size)
                    self._parts[self._get_part_key(0)] = head.data

    def _get_buffered_chunk(self, call: ReadCall, offset: int, end_offset: int, *, is_draining: bool) -> Buffer | None:
        with self._read_ahead.lock:
            was_requested = offset in self._requested
            if is_draining or (was_requested and end_offset <= self._advance_offset):
                self.used_at = time.monotonic()
            elif not self._requested or offset >= self._requested.start:
                self._advance_windows(offset, end_offset)
            key, start = self._get_part_key(offset), offset % self._get_part_size(offset)
            if is_awaited := (data := self._parts.get(key)) is None and offset in self._requested:
                self._awaited_offsets.append(offset)
                if was_requested:
                    self._send_requests([(key, 0.0)])
        if is_awaited:
            try:
                unpredicted_size = 0 if was_requested else end_offset - offset
                call.wait_until(functools.partial(self._poll_part, key, offset), unpredicted_size)
            finally:
                with self._read_ahead.lock:
                    self._awaited_offsets.remove(offset)
                    data = self._parts.get(key)
        return _cut_chunk(data, start, end_offset - offset)

    def _count_blocks(self, size: int) -> int:
        return -(-size // self._block_size)

    def shrink_window(self, size: int) -> None:
        self._advance_offset = 0
        window = range(self._requested.start // self._block_size, self._window.stop)[: size // self._block_size]
        requested = range(self._requested.start, min(self._requested.stop, window.stop * self._block_size))
        self._set_window(requested, window, [])

    def close(self) -> None:
        self.direct_reader.release_blocks(self)
        # The garbage collector can call this in a thread that holds the lock.
        self._context.loop.call_soon_threadsafe(self._release_blocks)

    def _release_blocks(self) -> None:
        with self._read_ahead.lock:
            self._successor = None
            self.shrink_window(0)

    def _advance_windows(self, offset: int, end_offset: int) -> None:
        now = time.monotonic()
        rate = self._pattern.estimate_rate(now, self._context.monitor.rate)
        window_size = self._pattern.compute_window(rate)
        slack = self._context.monitor.compute_slack(min(end_offset - offset, self._block_size))
        for stream in self._iterate_chain():
            size, stream._read.deadline_shift = stream._file.source.size, slack
            stream._move_window(now, offset, end_offset, window_size, rate)
            if end_offset + window_size <= size or stream._requested.stop < size:
                return
            offset, end_offset = offset - size, end_offset - size

    def _iterate_chain(self) -> Iterator["Stream"]:
        """Yield this stream, and then those of the files that the worker will open next."""
        stream = self
        for _ in range(_MAX_SUCCESSOR_COUNT):
            yield stream
            if stream._successor is None or stream._successor.is_opened:
                stream._successor = self._read_ahead.create_successor(self._context, stream._file.path)
            if stream._successor is None:
                return
            stream = stream._successor
            stream._pattern = copy.copy(self._pattern)
            stream._pattern.end_offset = 0

    def _move_window(self, now: float, offset: int, end_offset: int, window_size: int, rate: float) -> None:
        """Request the bytes from `offset` to `window_size` past `end_offset`, as far as the budget allows.

        The offsets are negative while the worker reads an earlier file.
        """
        self.used_at = now
        source = self._file.source
        site = self._context.reader.planner.routes.find_preferred_site(source)
        self._update_part_size(end_offset, rate, site)
        part_size = self._get_part_size(self._requested.stop)
        is_first_read = self._pattern.run_length == self._pattern.last_length
        if (site and site.is_network_bound) or part_size < self._block_size or is_first_read:
            self._read.in_flight_limit = self._pattern.compute_in_flight_limit(rate, part_size)
        else:
            self._read.in_flight_limit = math.inf
        first, end = min([max(offset, 0), *self._awaited_offsets]), min(end_offset + window_size, source.size)
        window = self._obtain_window(now, first // self._block_size, self._count_blocks(end))
        stop = min(end + -end % self._get_part_size(end), window.stop * self._block_size)
        requested = range(first - first % self._get_part_size(first), stop)
        self._advance_offset = end_offset + min(int(rate * _BATCH_TIME), (requested.stop - end_offset) // 3)
        new_start = self._requested.stop if requested.start in self._requested else requested.start
        requests = [
            (self._get_part_key(start), now + (start - offset) / rate if start >= end_offset else 0.0)
            for start in range(new_start, requested.stop, self._get_part_size(new_start))
            if not start % self._get_part_size(start)
        ]
        self._set_window(requested, window, requests)

    def _update_part_size(self, end_offset: int, rate: float, site: SiteEstimate | None) -> None:
        """Change to whole blocks, which cost less CPU time, once the buffered data covers the wait for one."""
        if not self._requested and not self._awaited_offsets:
            self._set_part_size(self._pattern.choose_part_size(rate))
        elif self._requested.stop < self._small_parts_end:
            if site is None or site.has_idle_servers:
                lead_offset = max(end_offset, 0) + self._block_size // 2 - 1
                self._pattern.has_lead |= self._get_part_key(lead_offset) in self._parts
            if self._pattern.prefers_whole_blocks(rate):
                # Whole blocks would repeat the small parts that a reconstruction has fetched ahead.
                operand_stop = (max(self._read.parts.copy(), default=(-1,))[0] + 1) * self._block_size
                stop = max([self._requested.stop, operand_stop, *(offset + 1 for offset in self._awaited_offsets)])
                self._small_parts_end = min(self._small_parts_end, self._count_blocks(stop) * self._block_size)

    def _set_part_size(self, part_size: int) -> None:
        self._small_part_size = min(part_size, self._block_size)
        block_count = count_blocks(self._file.source.size) if part_size < self._block_size else 0
        self._small_parts_end = block_count * self._block_size

    def _get_part_size(self, offset: int) -> int:
        return self._small_part_size if offset < self._small_parts_end else self._block_size

    def _obtain_window(self, now: float, first_number: int, end_number: int) -> range:
        """Return the blocks that the budget allows, extended to whole stripes so that parity takes no extra bytes."""
        source = self._file.source
        width = source.replicas[0].layout.data_count if source.replicas else 1
        start = first_number
        if self._requested:
            start = min(first_number, max(first_number - first_number % width, self._window.start))
        stop = min(end_number + -end_number % width, count_blocks(source.size))
        budget, size = self._read_ahead.budget, (stop - start) * self._block_size
        allowance = budget.obtain_memory(now, self, size, is_speculative=not self.is_opened) // self._block_size
        if allowance < min(stop - start, 2 * width):
            start = first_number
        return range(start, min(stop, start + allowance))

    def _get_part_key(self, offset: int) -> PartKey:
        if (part_size := self._get_part_size(offset)) == self._block_size:
            return offset // self._block_size, WHOLE_BLOCK
        offset -= offset % part_size
        number, start = divmod(offset, self._block_size)
        return number, ((start, min(part_size, self._file.source.size - offset)),)

    def _set_window(self, requested: range, window: range, requests: list[tuple[PartKey, float]]) -> None:
        self._requested = requested
        if window != self._window:
            self._window = window
            self._parts = {key: data for key, data in self._parts.items() if key[0] in window}
            self._read_ahead.budget.set_holding(self, len(window) * self._block_size)
        elif not requests:
            return
        self._send_requests(requests)
        if self._awaited_offsets:
            self._has_changed.notify_all()

    def _send_requests(self, requests: list[tuple[PartKey, float]]) -> None:
        self._context.loop.call_soon_threadsafe(self._context.reader.request_parts, self._read, self._window, requests)

    def _poll_part(self, key: PartKey, offset: int, timeout: float) -> bool:
        with self._has_changed:
            return self._has_changed.wait_for(lambda: key in self._parts or offset not in self._requested, timeout)

    def _store_part(self, part: Part) -> None:
        key = part.block_number, part.runs
        with self._read_ahead.lock:
            if part.block_number in self._window:
                self._parts[key] = part.data
                if key in map(self._get_part_key, self._awaited_offsets):
                    self._has_changed.notify_all()
