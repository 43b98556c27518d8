"""Puts read-ahead into the kernel's page cache, where a read costs no request to the mount; see `journal/mount.md`.

The mount then sees no reads, so it leaves a hole at intervals. The request for a hole shows where the reader is.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Executor

from costage.client.read.scan import Scan
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import Buffer, count_pages

_HOLE_INTERVALS = (4 * BLOCK_SIZE, 8 * BLOCK_SIZE, 16 * BLOCK_SIZE)
_MIN_LEAD = BLOCK_SIZE // 2
"""Nearer pages may be locked by the kernel's own read-ahead."""


class PageCacheSink:
    """For one file. `store_pages` takes an offset and data, and runs in `executor`."""

    def __init__(self, executor: Executor, store_pages: Callable[[int, Buffer], None]) -> None:
        self._executor = executor
        self._store_pages = store_pages
        self._lock = threading.Lock()
        self._stored_ranges: list[tuple[int, int]] = []

    def store_block(self, scan: Scan, offset: int, data: Buffer) -> None:
        interval = _HOLE_INTERVALS[(scan.coverage < 0.8) + (offset - scan.start > _HOLE_INTERVALS[-1])]
        # A sparse reader rarely skips twice its mean gap.
        hole_size = PAGE_SIZE * count_pages(min(int(2 * scan.mean_gap) + 1, interval // 4))
        if (start := max(hole_size - offset % interval, 0)) < len(data):
            self._executor.submit(self._store_range, scan, offset + start, memoryview(data)[start:])

    def take_stored_size(self, start: int, end: int) -> int:
        with self._lock:
            ranges, self._stored_ranges = self._stored_ranges, [each for each in self._stored_ranges if each[1] > end]
        return sum([min(last, end) - max(first, start) for first, last in ranges if first < end > start < last])

    def _store_range(self, scan: Scan, offset: int, data: Buffer) -> None:
        if offset >= scan.position + _MIN_LEAD:
            with self._lock:
                self._stored_ranges.append((offset, offset + len(data)))
            self._store_pages(offset, data)
