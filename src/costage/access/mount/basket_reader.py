"""Prefetches the baskets of ROOT files. See journal/mount.md.

ROOT and uproot take a mounted file for a local one, and read one basket after another instead of using vector reads.
"""

import threading
import time
from dataclasses import dataclass

import numpy as np

from costage.access.mount.basket_plan import BATCH_SIZE, BasketPlan
from costage.access.mount.root_format import BASKET_TYPE, TreeName, find_tree_name, load_baskets
from costage.client.access_pattern import READ_AHEAD_TIME
from costage.client.background_read import BackgroundRead
from costage.client.read_context import ReadCall
from costage.client.reading import InputFile
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import Buffer

_MAX_WINDOW_SIZE = 32 * BLOCK_SIZE
_BEST_EFFORT_RATE = 200e6
_IDLE_TIME = 5.0
"""A file that was not read for this long yields its memory to a new one."""
_EXPIRY_TIME = 60.0
_MAX_TREE_COUNT = 8


@dataclass(eq=False)
class _Batch:
    read: BackgroundRead
    is_used: bool = False


class _FilePrefetcher:
    """Shared by all handles of a file, because uproot opens one for each group of reads. Thread-safe."""

    def __init__(self, file_size: int) -> None:
        self.used_at = self._started_at = time.monotonic()
        self._capacity = 0
        self._lock = threading.Lock()
        self._plan = BasketPlan(np.zeros(0, BASKET_TYPE), file_size)
        self._tree_names: set[TreeName] = set()
        self._batches: list[_Batch] = []
        """In the order of their last use."""

    def add_tree(self, file: InputFile, name: TreeName) -> None:
        with self._lock:
            if name in self._tree_names or len(self._tree_names) == _MAX_TREE_COUNT:
                return
            self._tree_names.add(name)
        baskets = load_baskets(lambda offset, length: file.read_ranges([(offset, length)])[0], file.size, name)
        with self._lock:
            self._release_batches(0)
            self._plan = BasketPlan(np.concatenate([self._plan.baskets, baskets]), file.size)

    def set_capacity(self, capacity: int) -> None:
        with self._lock:
            self._capacity = capacity
            self._release_batches(capacity)

    def read_chunks(self, file: InputFile, offset: int, length: int) -> list[Buffer]:
        self.used_at = time.monotonic()
        call, end_offset = file.start_call(), min(offset + length, file.size)
        chunks: list[Buffer] = []
        while offset < end_offset:
            with self._lock:
                batch = self._select_batch(call, offset, end_offset)
            chunk = batch.read.read_chunk(call, offset, end_offset) if batch else None
            chunks.append(chunk or file.read_ranges([(offset, end_offset - offset)])[0])
            offset += len(chunks[-1])
            with self._lock:
                self._plan.read_size += len(chunks[-1])
                self._plan.hit_size += len(chunk or b"")
        return chunks

    def _select_batch(self, call: ReadCall, offset: int, end_offset: int) -> _Batch | None:
        """Return the batch that has `offset`. A miss, or the first use of a batch, requests further ones."""
        for batch in reversed(self._batches):
            if batch.read.find_fragment(offset) is not None:
                self._batches.remove(batch)
                self._batches.append(batch)
                if not batch.is_used:
                    batch.is_used = True
                    self._request_batches(call, end_offset)
                return batch
        self._plan.record_miss(offset, end_offset)
        self._request_batches(call, end_offset)
        return None

    def _request_batches(self, call: ReadCall, offset: int) -> None:
        needed_at = time.monotonic()
        measured_rate = self._plan.read_size / (needed_at - self._started_at + READ_AHEAD_TIME)
        rate = max(call.context.monitor.rate or _BEST_EFFORT_RATE, measured_rate)
        window_size = min(self._capacity // 2, int(rate * READ_AHEAD_TIME))
        while ranges := self._plan.plan_batch(offset, window_size):
            needed_at += sum(length for _, length in ranges) / rate
            self._batches.append(_Batch(BackgroundRead(call, ranges, needed_at)))
        self._release_batches(self._capacity)

    def _release_batches(self, capacity: int) -> None:
        while sum(batch.read.size for batch in self._batches) > capacity:
            self._batches.pop(0).read.close()


class BasketReader:
    """Reads for all handles that do not scan, and divides `budget_size` bytes among their ROOT files. Thread-safe."""

    def __init__(self, budget_size: int) -> None:
        self._budget_size = budget_size
        self._lock = threading.Lock()
        self._prefetchers: dict[int | None, _FilePrefetcher] = {}
        """By content id."""
        threading.Thread(target=self._expire_files, name="costage-baskets", daemon=True).start()

    def has_file(self, file: InputFile) -> bool:
        return file.content_id in self._prefetchers

    def read_chunks(self, file: InputFile, offset: int, length: int) -> list[Buffer]:
        prefetcher = self._prefetchers.get(file.content_id)
        chunks = prefetcher.read_chunks(file, offset, length) if prefetcher else file.pread_chunks(offset, length)
        if (
            chunks
            and (tree_name := find_tree_name(bytes(chunks[0][: 2 * PAGE_SIZE]), offset))
            and (prefetcher := prefetcher or self._add_file(file))
        ):
            prefetcher.add_tree(file, tree_name)
        return chunks

    def _add_file(self, file: InputFile) -> _FilePrefetcher | None:
        with self._lock:
            self._remove_idle_files(_IDLE_TIME)
            if (capacity := self._budget_size // (len(self._prefetchers) + 1)) < BATCH_SIZE:
                return None
            self._prefetchers.setdefault(file.content_id, _FilePrefetcher(file.size))
            for prefetcher in self._prefetchers.values():
                prefetcher.set_capacity(min(capacity, 2 * _MAX_WINDOW_SIZE))
            return self._prefetchers[file.content_id]

    def _remove_idle_files(self, idle_time: float) -> None:
        for content_id, prefetcher in list(self._prefetchers.items()):
            if prefetcher.used_at < time.monotonic() - idle_time:
                self._prefetchers.pop(content_id).set_capacity(0)

    def _expire_files(self) -> None:
        while True:
            time.sleep(_EXPIRY_TIME)
            with self._lock:
                self._remove_idle_files(_EXPIRY_TIME)
