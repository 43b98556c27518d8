"""Puts read-ahead into the kernel's page cache, where a read costs no request; see `journal/one-read-ahead.md`.

The mount then sees no reads, so it leaves a hole at intervals. The request for a hole shows where the reader is.
"""

import contextlib
import errno
import os
import queue
import subprocess
import sys
import threading
from typing import NamedTuple

import msgspec

from costage.access.mount import page_requester
from costage.client.read.scan import Scan
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import Buffer, count_pages

_MIN_HOLES_PER_WINDOW = 3
_MAX_BATCH_LENGTH = 8
_MAX_QUEUE_LENGTH = 128


class _Pages(NamedTuple):
    path: str
    content_id: int
    offset: int
    data: memoryview


class PageCache:
    """The process `requester_id` requests the pages, and `read_pages` answers it.

    FUSE_NOTIFY_STORE would need no requests, but it waits for locked pages and cannot be killed meanwhile.
    """

    def __init__(self, directory: str) -> None:
        self._directory = os.path.abspath(directory)
        self._queue: queue.Queue[_Pages] = queue.Queue(_MAX_QUEUE_LENGTH)
        self._batch: list[_Pages] = []
        self._requester = subprocess.Popen(
            [sys.executable, "-I", "-S", page_requester.__file__],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.requester_id = self._requester.pid
        threading.Thread(target=self._request_batches, name="costage-pages", daemon=True).start()

    def store_pages(self, path: str, content_id: int, offset: int, data: memoryview) -> None:
        """Raises queue.Full."""
        self._queue.put_nowait(_Pages(self._directory + path, content_id, offset, data))

    def read_pages(self, content_id: int | None, offset: int, length: int) -> memoryview:
        for pages in self._batch:
            if pages.content_id == content_id and 0 <= (start := offset - pages.offset) <= len(pages.data) - length:
                return pages.data[start : start + length]
        # A reader that needs these pages then requests them itself.
        raise OSError(errno.ENODATA, f"no stored range has {offset=} and {length=}")

    def _request_batches(self) -> None:
        assert self._requester.stdin and self._requester.stdout
        with contextlib.suppress(BrokenPipeError):
            while True:
                self._batch = [self._queue.get() for _ in range(min(self._queue.qsize(), _MAX_BATCH_LENGTH) or 1)]
                ranges = [(pages.path, pages.offset, len(pages.data)) for pages in self._batch]
                self._requester.stdin.write(msgspec.json.encode(ranges) + b"\n")
                self._requester.stdout.read(1)
                self._batch = []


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
            with contextlib.suppress(queue.Full):
                self._store_range(scan, offset + start, memoryview(data)[start:end])

    def take_stored_size(self, start: int, end: int) -> int:
        with self._lock:
            ranges, self._stored_ranges = self._stored_ranges, [each for each in self._stored_ranges if each[1] > end]
        return sum([min(last, end) - max(first, start) for first, last in ranges if first < end > start < last])

    def _store_range(self, scan: Scan, offset: int, data: memoryview) -> None:
        if offset >= scan.position + BLOCK_SIZE // 2 or not scan.position:
            self._cache.store_pages(self._path, self._content_id, offset, data)
            with self._lock:
                self._stored_ranges.append((offset, offset + len(data)))
