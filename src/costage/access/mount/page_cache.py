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
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from costage.access.mount import page_requester
from costage.client.read.scan import MAX_MEAN_GAP, Scan
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import Buffer, count_pages

_MIN_HOLES_PER_WINDOW = 3
_ASSUMED_MEAN_GAP = 1 << 18
_MAX_BATCH_LENGTH = 8
_MAX_QUEUE_LENGTH = 256


class _Pages(NamedTuple):
    sink: "PageCacheSink"
    offset: int
    data: memoryview
    on_store: Callable[[], None]


class PageCache:
    """The process `requester_id` requests the pages, and `read_pages` answers it.

    FUSE_NOTIFY_STORE would need no requests, but it waits for locked pages and cannot be killed meanwhile.
    """

    def __init__(self, directory: str) -> None:
        self._directory = os.path.abspath(directory)
        self._queue: queue.SimpleQueue[_Pages] = queue.SimpleQueue()
        self._batch: list[_Pages] = []
        self._requester = subprocess.Popen(
            [sys.executable, "-I", "-S", page_requester.__file__],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.requester_id = self._requester.pid

    def start(self) -> None:
        """Call it once the directory is mounted."""
        threading.Thread(target=self._request_batches, name="costage-pages", daemon=True).start()

    def create_sink(self, path: str, content_id: int, size: int) -> "PageCacheSink":
        return PageCacheSink(self, path, content_id, size)

    def store_pages(self, pages: _Pages) -> bool:
        """Return False if the requester is so far behind that the queue would outgrow the read-ahead budget."""
        if has_room := self._queue.qsize() < _MAX_QUEUE_LENGTH:
            self._queue.put(pages)
        return has_room

    def read_pages(self, content_id: int | None, offset: int, length: int) -> memoryview:
        for pages in list(self._batch):
            if (
                pages.sink.content_id == content_id
                and 0 <= (start := offset - pages.offset) <= len(pages.data) - length
            ):
                return pages.data[start : start + length]
        # A reader that needs these pages then requests them itself.
        raise OSError(errno.ENODATA, f"no stored range has {offset=} and {length=}")

    def _request_batches(self) -> None:
        assert self._requester.stdin and self._requester.stdout
        while True:
            self._batch = [self._queue.get() for _ in range(min(self._queue.qsize(), _MAX_BATCH_LENGTH) or 1)]
            ranges = [(self._directory + pages.sink.path, pages.offset, len(pages.data)) for pages in self._batch]
            for pages in self._batch:
                pages.sink.record_range(pages.offset, pages.offset + len(pages.data))
            with contextlib.suppress(BrokenPipeError):
                self._requester.stdin.write(msgspec.json.encode(ranges) + b"\n")
                self._requester.stdout.read(1)
            while self._batch:
                self._batch.pop(0).on_store()


class PageCacheSink:
    """For one version of an archive file."""

    def __init__(self, cache: PageCache, path: str, content_id: int, size: int) -> None:
        self._cache, self.path, self.content_id, self._size = cache, path, content_id, size
        self._lock = threading.Lock()
        self._hole = range(size, size)
        self._stored_ranges: list[tuple[int, int]] = []

    def create_sink(self, path: str, content_id: int, size: int) -> "PageCacheSink":
        return self._cache.create_sink(path, content_id, size)

    def store_block(
        self, scan: Scan | None, offset: int, data: Buffer, lead: int, on_store: Callable[[], None]
    ) -> bool:
        # The first reads of an unknown program must reach the mount, so that it learns their pattern.
        position, mean_gap = (scan.position, scan.mean_gap) if scan else (MAX_MEAN_GAP, _ASSUMED_MEAN_GAP)
        interval = max(lead // _MIN_HOLES_PER_WINDOW, 4 * PAGE_SIZE)
        # A sparse reader rarely skips three times its mean gap.
        hole_size = PAGE_SIZE * count_pages(min(int(3 * mean_gap) + 1, interval // 4))
        if not 0 <= offset - self._hole.start < interval:
            self._hole = range(offset, offset + hole_size)
        start = max(self._hole.stop - offset, 0)
        end = PAGE_SIZE * count_pages(len(data)) - hole_size * (offset + len(data) == self._size)
        if start >= end or offset < position:
            return False
        pages = _Pages(self, offset + start, memoryview(data)[start:end], on_store)
        return self._cache.store_pages(pages) and end - start == len(data)

    def record_range(self, start: int, end: int) -> None:
        with self._lock:
            if self._stored_ranges and self._stored_ranges[-1][1] == start:
                start = self._stored_ranges.pop()[0]
            self._stored_ranges.append((start, end))

    def take_stored_size(self, start: int, end: int) -> int:
        with self._lock:
            ranges, self._stored_ranges = self._stored_ranges, [each for each in self._stored_ranges if each[1] > end]
        return sum([min(last, end) - max(first, start) for first, last in ranges if first < end > start < last])
