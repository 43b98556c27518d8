"""Read-ahead for a job's random and sparse readers that cover their files; see `journal/prefetching.md`.

The next request of such a reader is unknown, but every page that it has not read is needed soon. So a file that fits
the memory budget keeps its pages, and the missing ones are fetched with the servers' spare capacity.
"""

import time
from collections.abc import Sequence

from costage.client.locations import RemoteFile
from costage.client.ranges import Range, fetch_pages, fetch_ranges
from costage.client.read_ahead import ReadAhead
from costage.client.read_context import ReadCall, ReadContext
from costage.client.worker_share import get_worker_thread_count
from costage.model.striping.geometry import count_blocks, get_block_extent
from costage.transfer.estimates import BACKGROUND_SLACK
from costage.transfer.page_store import PageStore
from costage.transfer.parts import WHOLE_BLOCK, Part, PartKey, Read, get_part_length

RATE_FACTOR = 1.5
"""The most bytes fetched for each requested one. Servers give a job priority up to 1.6 times its rate."""
_MIN_PENDING_COUNT = 3
_PENDING_TIME = 0.5
"""This much reading time is prefetched at once, so that one busy server does not leave the others idle."""
_SLACK = 3 * BACKGROUND_SLACK
MIN_COVERAGE = 0.6
_FIRST_FILE_COVERAGE = 1 / 8
_START_UP_TIME = 0.7
"""Until it has read for this long, a worker leaves the servers to the first reads of the others."""
_COVERAGE_SMOOTHING = 0.25


class Prefetcher:
    """The state that all buffers of a process share. The lock of `read_ahead` guards it and them."""

    def __init__(self, read_ahead: ReadAhead) -> None:
        self.read_ahead = read_ahead
        self.thread_count = get_worker_thread_count()
        self.coverage: float | None = None
        """The moving average of the fraction that was read of each closed file."""
        self.successors: dict[RemoteFile, FileBuffer] = {}

    def open_buffer(self, context: ReadContext, file: RemoteFile) -> "FileBuffer":
        with self.read_ahead.lock:
            return self.successors.pop(file, None) or FileBuffer(self, context, file)

    def create_successor(self, context: ReadContext, path: str) -> "FileBuffer | None":
        for next_path in self.read_ahead.list_next_paths(path, self.thread_count):
            if (file := context.locator.get_cached_file(next_path)) is not None and file not in self.successors:
                buffer = FileBuffer(self, context, file)
                if buffer.obtain_store() is None:
                    return None
                context.locator.check_freshness(file)
                return self.successors.setdefault(file, buffer)
        return None

    def record_coverage(self, coverage: float) -> None:
        previous = coverage if self.coverage is None else self.coverage
        self.coverage = previous + _COVERAGE_SMOOTHING * (coverage - previous)


class FileBuffer:
    """Serves the non-sequential reads of one file handle. Thread-safe."""

    def __init__(self, prefetcher: Prefetcher, context: ReadContext, file: RemoteFile) -> None:
        self.used_at = 0.0
        self._prefetcher, self._context, self._file = prefetcher, context, file
        self._lock, self._budget = prefetcher.read_ahead.lock, prefetcher.read_ahead.budget
        # A worker needs room for its current and its next file.
        self._fits_budget = 0 < 2 * file.source.size * prefetcher.thread_count <= self._budget.capacity
        self._store: PageStore | None = None
        self._requested_size = 0
        self._credit = 0.0
        """The bytes that may be prefetched now."""
        self._unrequested_numbers: list[int] = []
        self._reads: dict[Read, PartKey] = {}
        self._successor: FileBuffer | None = None

    def read_ranges(self, call: ReadCall, ranges: Sequence[Range]) -> list[bytes]:
        context, size = self._context, sum([length for _, length in ranges])
        context.direct_reader.record_read(time.monotonic(), size)
        if not (self._fits_budget and context.monitor.rate and self._file.is_reserved):
            return fetch_ranges(call, ranges, size)
        with self._lock:
            self._requested_size += size
            store = self.obtain_store()
            is_covering = self._is_covering()
        if store is None or (not is_covering and context.direct_reader.select_replica(None, self._file.source)):
            return fetch_ranges(call, ranges, size)
        missing_ranges = [missing for each in ranges for missing in store.list_missing_ranges(*each)]
        fetched_size = fetch_pages(call, missing_ranges, size, store) if missing_ranges else 0
        context.monitor.record_bytes(max(size - fetched_size, 0))
        if is_covering:
            self._continue_prefetching(size, fetched_size)
        return [store.read_range(*each) for each in ranges]

    def obtain_store(self) -> PageStore | None:
        self.used_at, size, coverage = time.monotonic(), self._file.source.size, self._prefetcher.coverage
        if (
            self._store is None
            and self._fits_budget
            and (coverage is None or coverage >= MIN_COVERAGE)
            and self._budget.obtain_memory(self.used_at, self, size, is_speculative=True) == size
        ):
            self._budget.set_holding(self, size)
            self._store, self._unrequested_numbers = PageStore(size), list(range(count_blocks(size)))
        return self._store

    def shrink_window(self, size: int) -> None:
        """Release all pages, whatever `size` is: a part of the file would be replaced before it is used."""
        self._store = self._successor = None
        self._budget.set_holding(self, 0)
        if self._prefetcher.successors.get(self._file) is self:
            del self._prefetcher.successors[self._file]
        while self._reads:
            self._context.loop.call_soon_threadsafe(self._context.reader.close_read, self._reads.popitem()[0])

    def has_range(self, offset: int, length: int) -> bool:
        return (store := self._store) is not None and not store.list_missing_ranges(offset, length)

    def close(self) -> None:
        if self._requested_size or self._store is not None:
            # The garbage collector can call this in a thread that holds the lock.
            self._context.loop.call_soon_threadsafe(self._release_pages)

    def _release_pages(self) -> None:
        with self._lock:
            self._fits_budget = False
            self._prefetcher.record_coverage(min(self._requested_size / self._file.source.size, 1.0))
            self.shrink_window(0)

    def _is_covering(self) -> bool:
        if self._prefetcher.coverage is not None:
            return self._prefetcher.coverage >= MIN_COVERAGE
        start_up_size = _START_UP_TIME * self._context.monitor.rate
        return self._requested_size > max(_FIRST_FILE_COVERAGE * self._file.source.size, start_up_size)

    def _compute_pending_limit(self) -> float:
        return max(_MIN_PENDING_COUNT, _PENDING_TIME * self._context.monitor.rate / self._file.source.block_size)

    def _continue_prefetching(self, requested_size: int, fetched_size: int) -> None:
        with self._lock:
            self._credit = min(self._credit, self._compute_pending_limit() * self._file.source.block_size)
            self._credit += RATE_FACTOR * requested_size - fetched_size
            for read, key in list(self._reads.items()) if fetched_size else ():
                # Some of its pages have arrived meanwhile. While it is queued, replacing it costs no bytes.
                if self._find_missing_part(key[0]) != key:
                    del self._reads[read]
                    self._credit += get_part_length(key[1], read.file.block_size)
                    self._unrequested_numbers.insert(0, key[0])
                    self._context.loop.call_soon_threadsafe(self._context.reader.close_read, read)
            if self._find_prefetch_target() is not None:
                self._context.loop.call_soon_threadsafe(self._request_blocks)

    def _find_prefetch_target(self) -> "FileBuffer | None":
        """Return this buffer or that of the worker's next file, if a block of it may be requested now."""
        successor = self._successor
        if successor is not None and self._prefetcher.successors.get(successor._file) is not successor:
            successor = self._successor = None
        if successor is not None:
            successor.used_at = self.used_at
        pending_count = len(self._reads) + (len(successor._reads) if successor else 0)
        if self._store is None or self._credit <= 0 or pending_count >= self._compute_pending_limit():
            return None
        if self._unrequested_numbers:
            return self
        successor = self._successor = successor or self._prefetcher.create_successor(self._context, self._file.path)
        return successor if successor is not None and successor._unrequested_numbers else None

    def _request_blocks(self) -> None:
        requests = []
        with self._lock:
            while (target := self._find_prefetch_target()) and (number := target._choose_block()) is not None:
                target._unrequested_numbers.remove(number)
                if key := target._find_missing_part(number):
                    read = Read(target._file.source, target._finish_prefetch, page_store=target._store)
                    target._reads[read] = key
                    self._credit -= get_part_length(key[1], read.file.block_size)
                    requests.append((read, range(number, number + 1), [(key, time.monotonic() + _SLACK)]))
        for request in requests:
            self._context.reader.request_parts(*request)

    def _choose_block(self) -> int | None:
        """A block of a slow or failed server waits for the rest of its stripe, and then needs only the parity."""
        source, routes, numbers = self._file.source, self._context.reader.planner.routes, self._unrequested_numbers
        width = source.replicas[0].layout.data_count if source.replicas else 1
        unfinished_numbers = numbers + [number for number, _ in self._reads.values()]
        for number in numbers:
            if (
                routes.has_healthy_server(source, number)
                or sum(other // width == number // width for other in unfinished_numbers) == 1
            ):
                return number
        return None if self._reads else numbers[0]

    def _find_missing_part(self, number: int) -> PartKey | None:
        assert self._store is not None
        source, routes = self._file.source, self._context.reader.planner.routes
        block_offset, block_length = get_block_extent(source.size, number)
        ranges = self._store.list_missing_ranges(block_offset, block_length)
        # A whole block costs less CPU time, but cannot be reconstructed from stored pages.
        if ranges == [(block_offset, block_length)] and routes.has_healthy_server(source, number):
            return number, WHOLE_BLOCK
        return (number, tuple((offset - block_offset, length) for offset, length in ranges)) if ranges else None

    def _finish_prefetch(self, part: Part) -> None:
        with self._lock:
            self._reads.pop(part.read, None)
        self._context.loop.call_soon(self._context.reader.close_read, part.read)
