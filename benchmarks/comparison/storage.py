"""A site's XCaches, managed better than a redirector could: files are spread evenly, pinned, and evicted by LRU.

XCache's own purge runs at most once a minute, which is too rare for a scaled run. Space is limited for the site and not
for each disk, because a scaled disk holds only a few whole files.
"""

import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from benchmarks.comparison.origin import TapeSystem
from benchmarks.comparison.queues import FirstFitCondition, start_thread
from benchmarks.goodput.workload import File
from costage.model.config import split_address

CacheOperation = Callable[[str, str, str], bool]
"""Runs `prefetch` or `evict` for an address and a path, and returns whether it succeeded."""


@dataclass
class Entry:
    addresses: list[str]
    """The file's cache, and the one that replaces it if its disk fails."""
    pin_count: int = 0
    is_complete: threading.Event = field(default_factory=threading.Event)


class SiteCache:
    """Thread-safe."""

    def __init__(self, capacities: dict[str, int], tape: TapeSystem, run_operation: CacheOperation) -> None:
        """`capacities` is by cache address."""
        self.unavailable_addresses: set[str] = set()
        self._capacities = capacities
        self._capacity = sum(capacities.values())
        self._tape = tape
        self._run_operation = run_operation
        self._entries: dict[File, Entry] = {}
        """Least recently used first."""
        self._pinned_size = 0
        self._condition = FirstFitCondition()

    def _sum_unpinned_sizes(self, files: list[File]) -> int:
        return sum(file.size for file in files if file not in self._entries or not self._entries[file].pin_count)

    @contextmanager
    def pin_files(self, files: list[File]) -> Iterator[dict[str, Entry]]:
        """Wait for space, start to stage the missing files, and yield the entries by path."""
        with self._condition:
            self._condition.wait_for_turn(
                lambda: not self._pinned_size or self._pinned_size + self._sum_unpinned_sizes(files) <= self._capacity
            )
            self._pinned_size += self._sum_unpinned_sizes(files)
            for file in files:
                self._entries[file] = self._entries.pop(file, Entry([]))
                self._entries[file].pin_count += 1
            self._evict_files()
            for file in files:
                if not self._entries[file].addresses:
                    self._place_file(file)
            entries = {file.path: self._entries[file] for file in files}
        try:
            yield entries
        finally:
            with self._condition:
                for entry in entries.values():
                    entry.pin_count -= 1
                self._pinned_size -= self._sum_unpinned_sizes(files)
                self._condition.notify_all()

    def _evict_files(self) -> None:
        excess_size = sum(file.size for file in self._entries) - self._capacity
        evictions = []
        for file, entry in list(self._entries.items()):
            if excess_size > 0 and not entry.pin_count and entry.addresses[0] not in self.unavailable_addresses:
                excess_size -= file.size
                del self._entries[file]
                evictions.append(start_thread(self._run_operation, "evict", entry.addresses[0], file.path))
        for eviction in evictions:
            eviction.result()

    def _place_file(self, file: File) -> None:
        used_sizes: Counter[str] = Counter()
        for other, entry in self._entries.items():
            used_sizes.update(dict.fromkeys(entry.addresses[:1], other.size))
        first, *others = sorted(
            self._capacities,
            key=lambda address: (
                address in self.unavailable_addresses,
                used_sizes[address] / self._capacities[address],
            ),
        )
        second = min(others, key=lambda address: split_address(address)[0] == split_address(first)[0])
        self._entries[file].addresses = [first, second]
        start_thread(self._stage_file, file, self._entries[file])

    def _stage_file(self, file: File, entry: Entry) -> None:
        with self._tape.pin_file(file):
            while not self._run_operation("prefetch", entry.addresses[0], file.path):
                time.sleep(0.2)
        entry.is_complete.set()

    def remove_cache(self, address: str) -> None:
        """Give up a failed disk, and stage its pinned files again."""
        with self._condition:
            self._capacity -= self._capacities.pop(address)
            for file, entry in list(self._entries.items()):
                if entry.addresses[0] != address:
                    continue
                entry.addresses = entry.addresses[1:]
                if not entry.pin_count:
                    del self._entries[file]
                else:
                    entry.is_complete.clear()
                    start_thread(self._stage_file, file, entry)
