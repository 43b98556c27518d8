"""Chooses at each open between the page cache and direct I/O, from how the same thread read its earlier files.

Direct I/O halves the time of megabyte reads, but makes 8 KiB reads ten times slower. A handle cannot change its mode.
"""

import enum

_KERNEL_READ_AHEAD_SIZE = 1 << 17
_MIN_DIRECT_READ_SIZE = 1 << 19
_MAX_THREAD_COUNT = 4096


class _ReadSize(enum.Enum):
    LARGE = enum.auto()
    REMAINDER = enum.auto()
    """One small request, with which the kernel also ends a large read that exceeds its request limit."""
    SMALL = enum.auto()
    """Final, so that a wrong guess slows one file at most."""


class CachePolicy:
    def __init__(self, is_always_direct: bool) -> None:
        self.can_map_direct_files = False
        self._is_always_direct = is_always_direct
        """Also speeds up a thread's first file. Off because of small reads: turn it on for a mount whose programs all
        read a megabyte at a time. See journal/mount.md."""
        self._read_sizes: dict[int, _ReadSize] = {}

    def should_bypass_cache(self, thread_id: int, *, is_reserved: bool = False) -> bool:
        """A reader with a reservation computes between its reads, and the page cache is filled meanwhile."""
        has_large_reads = self._read_sizes.get(thread_id) in (_ReadSize.LARGE, _ReadSize.REMAINDER)
        return self._is_always_direct or (has_large_reads and self.can_map_direct_files and not is_reserved)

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
