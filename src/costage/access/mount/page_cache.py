"""Copies read-ahead into the kernel's page cache, where a read costs no request; see `journal/mounted-scans.md`.

The mount then sees no reads, so it leaves a hole at intervals. The request for a hole shows where the reader is.
"""

import contextlib
import errno
import os
import subprocess
import sys
import threading
from collections import deque
from typing import NamedTuple

import msgspec

from costage.access.mount import page_requester
from costage.client.read.scan import MAX_MEAN_GAP, Scan
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import Buffer, count_pages

_MIN_HOLES_PER_WINDOW = 3
_MAX_HOLE_INTERVAL = 128 << 20
"""The buffer keeps the blocks from the last requested hole on."""
_ASSUMED_MEAN_GAP = 1 << 18
_MAX_BATCH_LENGTH = 8


class Pages(NamedTuple):
    sink: "PageCacheSink"
    offset: int
    data: memoryview
    is_pinned: bool
    hole: range
    """Is evicted, since an earlier reader may have left its pages."""

    @property
    def end(self) -> int:
        return self.offset + len(self.data)


class PageCache:
    """The process `requester_id` requests the pages, and `read_pages` answers it.

    FUSE_NOTIFY_STORE would need no requests, but it waits for locked pages and cannot be killed meanwhile.
    """

    def __init__(self, directory: str) -> None:
        self._directory = os.path.abspath(directory)
        self._has_work = threading.Condition()
        self._queue: deque[Pages] = deque()
        self._released_pin_ids: list[int] = []
        self._batch: list[Pages] = []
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

    def store_pages(self, pages: Pages) -> None:
        with self._has_work:
            self._queue.append(pages)
            self._has_work.notify()

    def discard_pages(self, sink: "PageCacheSink", end: int) -> None:
        """Drop the queued pages of `sink` that end at or before `end`, so that a late fill overtakes its reader."""
        with self._has_work:
            self._queue = deque(pages for pages in self._queue if pages.sink is not sink or pages.end > end)

    def unpin_pages(self, sink: "PageCacheSink") -> None:
        with self._has_work:
            self._queue = deque(each._replace(is_pinned=False) if each.sink is sink else each for each in self._queue)
            self._released_pin_ids.append(id(sink))
            self._has_work.notify()

    def read_pages(self, content_id: int | None, offset: int, length: int) -> list[memoryview]:
        chunks, position, end = [], offset, offset + length
        for sink, start, data, _, _ in self._batch:
            if 0 <= position - start < len(data) and sink.content_id == content_id:
                chunks.append(data[position - start : end - start])
                if (position := position + len(chunks[-1])) == end:
                    return chunks
        # A reader that needs these pages then requests them itself.
        raise OSError(errno.ENODATA, f"no stored range has {offset=} and {length=}")

    def _take_request(self) -> page_requester.PageRequest:
        """Wait for work, and move the next pages of one sink into `_batch`."""
        with self._has_work:
            self._has_work.wait_for(lambda: self._queue or self._released_pin_ids)
            released_ids, self._released_pin_ids = self._released_pin_ids, []
            if not self._queue:
                return "", [], [], None, released_ids
            sink, is_pinned = self._queue[0].sink, self._queue[0].is_pinned
            batch: list[Pages] = []
            while self._queue and len(batch) < _MAX_BATCH_LENGTH:
                if self._queue[0].sink is not sink or self._queue[0].is_pinned != is_pinned:
                    break
                batch.append(self._queue.popleft())
        self._batch = batch
        ranges: page_requester.Ranges = []
        for pages in [each for each in batch if each.data]:
            sink.record_range(pages.offset, pages.end)
            start = ranges.pop()[0] if ranges and sum(ranges[-1]) == pages.offset else pages.offset
            ranges.append((start, pages.end - start))
        holes = [(pages.hole.start, len(pages.hole)) for pages in batch if pages.hole]
        return self._directory + sink.path, holes, ranges, id(sink) if is_pinned else None, released_ids

    def _request_batches(self) -> None:
        assert self._requester.stdin and self._requester.stdout
        while True:
            request = self._take_request()
            with contextlib.suppress(BrokenPipeError):
                self._requester.stdin.write(msgspec.json.encode(request) + b"\n")
                self._requester.stdout.read(1)
            self._batch = []


class PageCacheSink:
    """For one scan of one version of an archive file."""

    def __init__(self, cache: PageCache, path: str, content_id: int, size: int) -> None:
        self._cache, self.path, self.content_id, self._size = cache, path, content_id, size
        self._lock = threading.Lock()
        self._hole = range(-_MAX_HOLE_INTERVAL, 0)
        self._stored_ranges: list[tuple[int, int]] = []
        self._has_pins = False

    def create_sink(self, path: str, content_id: int, size: int) -> "PageCacheSink":
        return self._cache.create_sink(path, content_id, size)

    def store_block(self, scan: Scan | None, offset: int, data: Buffer, lead: int, *, is_pinned: bool = False) -> None:
        # The first reads of an unknown program must reach the mount, so that it learns their pattern.
        position, mean_gap = (scan.position, scan.mean_gap) if scan else (MAX_MEAN_GAP, _ASSUMED_MEAN_GAP)
        interval = min(max(lead // _MIN_HOLES_PER_WINDOW, 4 * PAGE_SIZE), _MAX_HOLE_INTERVAL)
        # A sparse reader rarely skips three times its mean gap. Only the first hole can show that a pass has started.
        hole_size = PAGE_SIZE * count_pages(min(int((3 if offset else 6) * mean_gap) + 1, interval // 4))
        if not 0 <= offset - self._hole.start < interval:
            self._hole = range(offset, offset + hole_size)
        block_end = offset + PAGE_SIZE * count_pages(len(data))
        start = min(max(self._hole.stop, offset), block_end)
        # The last hole shows that the reader has finished.
        end = max(block_end - hole_size * (block_end >= self._size), start)
        if offset >= position:
            self._has_pins |= is_pinned
            hole = range(offset, start) or range(end, block_end)
            self._cache.store_pages(
                Pages(self, start, memoryview(data)[start - offset : end - offset], is_pinned, hole)
            )

    def discard_blocks(self, end: int) -> None:
        self._cache.discard_pages(self, end)
        with self._lock:
            self._stored_ranges = [each for each in self._stored_ranges if each[1] > end]

    def unpin_blocks(self) -> None:
        if self._has_pins:
            self._has_pins = False
            self._cache.unpin_pages(self)

    def record_range(self, start: int, end: int) -> None:
        with self._lock:
            if self._stored_ranges and self._stored_ranges[-1][1] == start:
                start = self._stored_ranges.pop()[0]
            self._stored_ranges.append((start, end))

    def count_stored_size(self, start: int, end: int) -> int:
        with self._lock:
            return sum([max(min(last, end) - max(first, start), 0) for first, last in self._stored_ranges])
