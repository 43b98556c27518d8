"""Puts read-ahead into the kernel's page cache, where a read costs no request; see `journal/one-read-ahead.md`.

The mount then sees no reads, so it leaves a hole at intervals. The request for a hole shows where the reader is.
"""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from costage.access.mount.channel import store_pages
from costage.access.mount.nodes import NodeTable
from costage.client.read.scan import Scan
from costage.client.reservation_monitor import ReservationMonitor
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import Buffer, count_pages

_MIN_HOLES_PER_WINDOW = 3
_MIN_LEAD = BLOCK_SIZE // 2
"""Nearer pages may be locked by the kernel's own read-ahead."""


class PageCache:
    def __init__(self, descriptor: int, directory: str, nodes: NodeTable, monitor: ReservationMonitor) -> None:
        self.executor = ThreadPoolExecutor(thread_name_prefix="costage-pages")
        self._descriptor = descriptor
        self._directory = os.path.abspath(directory)
        self._nodes = nodes
        self._monitor = monitor

    def store_pages(self, path: str, content_id: int, offset: int, data: Buffer) -> None:
        # A revoked read blocks with its pages locked, and a store that waits for them cannot be killed.
        if self._monitor.is_stopped:
            return
        if self._nodes.find_node(path) is None:
            with contextlib.suppress(OSError):
                os.stat(self._directory + path)  # The kernel keeps pages only for a file that it has looked up.
        if (node := self._nodes.find_node(path)) and node.entry.content_id == content_id:
            store_pages(self._descriptor, node.id, offset, data)


class PageCacheSink:
    """For one version of an archive file."""

    def __init__(self, cache: PageCache, path: str, content_id: int) -> None:
        self._cache, self._path, self._content_id = cache, path, content_id
        self._lock = threading.Lock()
        self._stored_ranges: list[tuple[int, int]] = []

    def create_sink(self, path: str, content_id: int) -> "PageCacheSink":
        return PageCacheSink(self._cache, path, content_id)

    def store_block(self, scan: Scan, offset: int, data: Buffer, window_size: int, is_last: bool) -> None:
        interval = 1 << max(window_size // _MIN_HOLES_PER_WINDOW, 4 * PAGE_SIZE).bit_length() - 1
        # A sparse reader rarely skips twice its mean gap.
        hole_size = PAGE_SIZE * count_pages(min(int(2 * scan.mean_gap) + 1, interval // 4))
        end = PAGE_SIZE * count_pages(len(data)) - hole_size * is_last
        if (start := max(hole_size - offset % interval, 0)) < end:
            with contextlib.suppress(RuntimeError):  # The interpreter is exiting.
                self._cache.executor.submit(self._store_range, scan, offset + start, memoryview(data)[start:end])

    def take_stored_size(self, start: int, end: int) -> int:
        with self._lock:
            ranges, self._stored_ranges = self._stored_ranges, [each for each in self._stored_ranges if each[1] > end]
        return sum([min(last, end) - max(first, start) for first, last in ranges if first < end > start < last])

    def _store_range(self, scan: Scan, offset: int, data: Buffer) -> None:
        if offset >= scan.position + _MIN_LEAD or not scan.position:
            with self._lock:
                self._stored_ranges.append((offset, offset + len(data)))
            self._cache.store_pages(self._path, self._content_id, offset, data)
