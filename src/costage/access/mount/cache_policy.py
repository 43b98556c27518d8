"""Chooses at each open between the page cache and direct I/O, from how the same thread read its earlier files.

Direct I/O halves the time of megabyte reads, but makes 8 KiB reads ten times slower. A handle cannot change its mode.
"""

import enum
from collections.abc import Hashable

_KERNEL_READ_AHEAD_SIZE = 1 << 17
_MIN_DIRECT_READ_SIZE = 1 << 19
_MAX_THREAD_COUNT = 4096
_REMEMBERED_READ_COUNT = 8
_REORDER_DISTANCE = 2 * _KERNEL_READ_AHEAD_SIZE
_MIN_SCAN_LENGTH = 1 << 22


class _ReadSize(enum.Enum):
    LARGE = enum.auto()
    REMAINDER = enum.auto()
    """One small request, with which the kernel also ends a large read that exceeds its request limit."""
    SMALL = enum.auto()
    """Final, so that a wrong guess slows one file at most."""


class ScanDetector:
    """Recognizes a handle that reads every byte, as `cp` does, for which sequential read-ahead is cheaper."""

    def __init__(self) -> None:
        self._start_offset = self.run_length = 0

    def record_read(self, offset: int, length: int) -> bool:
        """Return whether the read is part of a scan."""
        if abs(offset - self._start_offset - self.run_length) > _REORDER_DISTANCE + self.run_length // 8:
            self._start_offset, self.run_length = offset, 0
        self.run_length += length
        return self._start_offset == 0 or self.run_length > _MIN_SCAN_LENGTH


class CachePolicy:
    def __init__(self, is_always_direct: bool) -> None:
        self.can_map_direct_files = False
        self._is_always_direct = is_always_direct
        """Also speeds up a thread's first file. Off because of small reads: turn it on for a mount whose programs all
        read a megabyte at a time. See journal/mount.md."""
        self._read_sizes: dict[int, _ReadSize] = {}
        self._basket_reads: dict[Hashable, set[tuple[int, int]] | None] = {}

    def should_bypass_cache(self, thread_id: int, reader: Hashable = None) -> bool:
        has_large_reads = self._read_sizes.get(thread_id) in (_ReadSize.LARGE, _ReadSize.REMAINDER)
        is_first_pass = bool(self._basket_reads.get(reader))
        return self._is_always_direct or ((has_large_reads or is_first_pass) and self.can_map_direct_files)

    def record_basket_read(self, reader: Hashable, offset: int, length: int) -> None:
        """Record a prefetched read. `reader` identifies a worker and a ROOT file.

        The page cache only slows such reads, until a repeated one shows that the file is analyzed more than once.
        """
        if len(self._basket_reads) > _MAX_THREAD_COUNT:
            self._basket_reads.clear()
        if (reads := self._basket_reads.setdefault(reader, set())) is not None:
            if (offset, length) in reads:
                self._basket_reads[reader] = None
            elif len(reads) < _REMEMBERED_READ_COUNT:
                reads.add((offset, length))

    def record_read(self, thread_id: int, is_direct: bool, offset: int, length: int, file_size: int) -> None:
        if len(self._read_sizes) > _MAX_THREAD_COUNT:
            self._read_sizes.clear()
        previous = self._read_sizes.get(thread_id)
        if previous is _ReadSize.SMALL or offset + length >= file_size:
            return
        # The page cache hides the size of reads, except that only a large first one gets a whole window.
        if length >= _MIN_DIRECT_READ_SIZE if is_direct else offset == 0 and length >= _KERNEL_READ_AHEAD_SIZE:
            self._read_sizes[thread_id] = _ReadSize.LARGE
        elif is_direct:
            self._read_sizes[thread_id] = _ReadSize.REMAINDER if previous is _ReadSize.LARGE else _ReadSize.SMALL
