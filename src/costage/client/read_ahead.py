"""Buffered sequential reads, which continue into the worker's next files, under one memory budget a process."""

import copy
import functools
import itertools
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from costage.client.access_pattern import AccessPattern
from costage.client.budget import BlockBudget
from costage.client.locations import RemoteFile
from costage.client.read_context import ReadCall, ReadContext
from costage.client.reservation_monitor import get_worker_thread_count
from costage.model.errors import UsageError
from costage.model.layout import BLOCK_SIZE, count_blocks
from costage.model.paths import is_output_path
from costage.model.tags import Buffer
from costage.model.units import parse_size
from costage.transfer.parts import WHOLE_BLOCK, Part, Read

DEFAULT_BUDGET = 128 * BLOCK_SIZE
MIN_WORKER_BUDGET = 24 * BLOCK_SIZE
"""The default for each worker of a process that runs many as threads: a stripe in use, and two ahead."""
_MAX_SUCCESSOR_COUNT = 16


def _get_budget_size() -> int:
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
        return [path for path in Path(list_path).read_text().split("\n") if path and not is_output_path(path)]
    except OSError as error:
        raise UsageError(f"cannot read COSTAGE_FILE_LIST={list_path}: {error.strerror}") from None


class ReadAhead:
    """The state that all streams of a process share. `lock` guards it and them."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.budget = BlockBudget(_get_budget_size() // BLOCK_SIZE)
        self._paths = _read_file_list()
        self._path_indexes = {path: index for index, path in enumerate(self._paths)}
        self._unclaimed_paths = set(self._paths)
        self._successors: dict[RemoteFile, Stream] = {}

    def list_next_paths(self, path: str, count: int) -> list[str]:
        """Return up to `count` paths that follow `path` in the share, and that no stream has started."""
        first_index = self._path_indexes.get(path, len(self._paths)) + 1
        paths = map(self._paths.__getitem__, range(first_index, len(self._paths)))
        return list(itertools.islice(filter(self._unclaimed_paths.__contains__, paths), count))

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
        self._read = Read(file.source, self._store_part)
        self._pattern = AccessPattern()
        self._has_changed = threading.Condition(read_ahead.lock)
        self._blocks: dict[int, Buffer] = {}
        self._requested = range(0)
        self._window = range(0)
        """The blocks charged to the budget: `_requested`, and the rest of its last stripe if memory allows."""
        self._awaited_numbers: list[int] = []
        self._successor: Stream | None = None

    def record_read(self, offset: int, length: int) -> bool:
        """Return whether the read is sequential. One that is not releases the buffered blocks."""
        with self._read_ahead.lock:
            is_buffered = offset // BLOCK_SIZE in self._requested
            self._pattern.record_read(time.monotonic(), offset, length, self._file.source.size, is_buffered)
            is_sequential = self._pattern.is_sequential
            if not is_sequential or (not is_buffered and self._pattern.end_offset == offset + length):
                self.shrink_window(0)
            return is_sequential

    def get_block(self, call: ReadCall, number: int, end_offset: int) -> Buffer | None:
        """Return block `number` of a read that ends at `end_offset`, or None if it cannot be buffered."""
        with self._read_ahead.lock:
            was_requested = number in self._requested
            if not self._requested or number >= self._requested.start:
                self._advance_windows(number, end_offset)
            if (data := self._blocks.get(number)) is not None or number not in self._requested:
                return data
            if was_requested:
                self._send_requests([(number, 0.0)])
            self._awaited_numbers.append(number)
        try:
            call.wait_until(functools.partial(self._poll_block, number))
        finally:
            with self._read_ahead.lock:
                self._awaited_numbers.remove(number)
                data = self._blocks.get(number)
        return data

    def shrink_window(self, block_count: int) -> None:
        self._set_window(self._requested[:block_count], self._window[:block_count], [])

    def close(self) -> None:
        # The garbage collector can call this in a thread that holds the lock.
        self._context.loop.call_soon_threadsafe(self._release_blocks)

    def _release_blocks(self) -> None:
        with self._read_ahead.lock:
            self._successor = None
            self.shrink_window(0)

    def _advance_windows(self, number: int, end_offset: int) -> None:
        now = time.monotonic()
        rate = self._pattern.estimate_rate(now, self._context.monitor.rate)
        window_size = self._pattern.compute_window(rate)
        for stream in self._iterate_chain():
            size = stream._file.source.size
            stream._move_window(now, number, end_offset, window_size, rate)
            if end_offset + window_size <= size or stream._requested.stop < count_blocks(size):
                return
            number, end_offset = 0, end_offset - size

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

    def _move_window(self, now: float, number: int, end_offset: int, window_size: int, rate: float) -> None:
        """Request the blocks from `number` to `window_size` bytes past `end_offset`, as far as the budget allows."""
        self.used_at = now
        source = self._file.source
        block_count = count_blocks(source.size)
        replicas = source.replicas
        width = replicas[0].layout.data_count if replicas else 1
        first = start = min([number, *self._awaited_numbers])
        end = min(count_blocks(end_offset + window_size), block_count)
        # With whole stripes in memory, reading parity instead of a slow server's block takes no extra bytes.
        stripe = range(first - first % width, min(first - first % width + width, block_count))
        if self._requested and not all(map(self._blocks.__contains__, range(first, stripe.stop))):
            start = min(first, max(stripe.start, self._requested.start))
        stop = min(end + -end % width, block_count)
        allowance = self._read_ahead.budget.obtain_blocks(now, self, stop - start, is_speculative=not self.is_opened)
        if allowance < min(stop - start, 2 * width):
            start = first
        window = range(start, min(stop, start + allowance))
        requested = window[: end - start]
        new_numbers = [new for new in requested if new not in self._requested] if requested != self._requested else []
        requests = [(new, now + (new * BLOCK_SIZE - end_offset) / rate) for new in new_numbers]
        self._set_window(requested, window, requests)

    def _set_window(self, requested: range, window: range, requests: list[tuple[int, float]]) -> None:
        if window == self._window and requested == self._requested:
            return
        self._requested, self._window = requested, window
        self._blocks = {number: data for number, data in self._blocks.items() if number in requested}
        self._read_ahead.budget.set_holding(self, len(window))
        self._send_requests(requests)
        if self._awaited_numbers:
            self._has_changed.notify_all()

    def _send_requests(self, requests: list[tuple[int, float]]) -> None:
        keyed_requests = [((number, WHOLE_BLOCK), needed_at) for number, needed_at in requests]
        context = self._context
        context.loop.call_soon_threadsafe(context.reader.request_parts, self._read, self._window, keyed_requests)

    def _poll_block(self, number: int, timeout: float) -> bool:
        with self._has_changed:
            return self._has_changed.wait_for(lambda: number in self._blocks or number not in self._requested, timeout)

    def _store_part(self, part: Part) -> None:
        with self._read_ahead.lock:
            if part.block_number in self._requested:
                self._blocks[part.block_number] = part.data
                if part.block_number in self._awaited_numbers:
                    self._has_changed.notify_all()
