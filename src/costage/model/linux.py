"""The Linux system calls that Python 3.11 does not wrap, or that builds for old kernels omit, as conda-forge's do."""

import ctypes
import mmap
import os
import struct
import sys
import weakref

IS_LINUX = sys.platform == "linux"
"""The client also runs on macOS, without ISA-L and without the socket options that tune its speed."""
TCP_NOTSENT_LOWAT = 25
_SYS_PIDFD_SEND_SIGNAL, _SYS_PIDFD_OPEN = 424, 434
"""The same on all architectures. glibc wraps them only since 2.36."""
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_SYNC_FILE_RANGE_WRITE = 2
_SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
_FALLOC_FL_KEEP_SIZE = 1
_MADV_POPULATE_READ, _MADV_POPULATE_WRITE = 22, 23
_TMPFS_MAGIC = 0x01021994
_AT_FDCWD = -100
_AT_STATX_DONT_SYNC = 0x4000
_STATX_BASIC_STATS = 0x7FF
_STATX = struct.Struct("=28xH2xQQ88xII112x")
"""`stx_mode`, `stx_ino`, `stx_size`, `stx_dev_major` and `stx_dev_minor`"""

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
# These calls never block, so they keep the GIL.
_RANGE_TYPES = ctypes.c_int, ctypes.c_ssize_t, ctypes.c_size_t
_mincore = ctypes.PYFUNCTYPE(*_RANGE_TYPES, ctypes.c_char_p)(("mincore", _libc))
_munmap = ctypes.PYFUNCTYPE(*_RANGE_TYPES)(("munmap", _libc))


def call_libc(function_name: str, *arguments: object) -> int:
    result: int = getattr(_libc, function_name)(*arguments)
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}: {os.strerror(error_number)}")
    return result


def become_subreaper() -> None:
    """Make this process the parent of its orphaned descendants, so that none can leave its process tree."""
    call_libc("prctl", _PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def set_parent_death_signal(signal_number: int) -> None:
    call_libc("prctl", _PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number))


def open_pidfd(process_id: int) -> int:
    """Like `os.pidfd_open`."""
    return call_libc("syscall", *map(ctypes.c_long, (_SYS_PIDFD_OPEN, process_id, 0)))


def send_pidfd_signal(descriptor: int, signal_number: int) -> None:
    """Like `signal.pidfd_send_signal`."""
    call_libc("syscall", *map(ctypes.c_long, (_SYS_PIDFD_SEND_SIGNAL, descriptor, signal_number, 0, 0)))


def _get_cached_status(path: str) -> tuple[int, ...]:
    """Return the fields of `_STATX`, without a request to a FUSE or NFS server."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    call_libc("statx", _AT_FDCWD, os.fsencode(path), _AT_STATX_DONT_SYNC, _STATX_BASIC_STATS, buffer)
    return _STATX.unpack(buffer)


def get_cached_file_identity(path: str) -> tuple[int, int]:
    """Return the device and the inode number of `path`."""
    _, inode_number, _, major, minor = _get_cached_status(path)
    return os.makedev(major, minor), inode_number


def get_cached_mode_and_size(path: str) -> tuple[int, int]:
    mode, _, size, _, _ = _get_cached_status(path)
    return mode, size


def is_on_tmpfs(path: os.PathLike[str]) -> bool:
    buffer = ctypes.create_string_buffer(256)  # Holds a `struct statfs`, which begins with `f_type`.
    call_libc("statfs", os.fsencode(path), buffer)
    return ctypes.c_long.from_buffer(buffer).value == _TMPFS_MAGIC


def allocate_range(descriptor: int, offset: int, length: int) -> None:
    """Unlike `os.posix_fallocate`, this keeps the file's size, and never writes zeros instead."""
    call_libc("fallocate", descriptor, _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(offset), ctypes.c_int64(length))


def write_back_range(descriptor: int, offset: int, length: int) -> None:
    """Write a range's dirty pages and wait for them. Unlike fsync, this makes nothing durable."""
    arguments = ctypes.c_int64(offset), ctypes.c_int64(length), _SYNC_FILE_RANGE_WRITE_AND_WAIT
    call_libc("sync_file_range", descriptor, *arguments)


def start_writeback(descriptor: int) -> None:
    """Queue the writes of a file's dirty pages, without waiting for them."""
    call_libc("sync_file_range", descriptor, ctypes.c_int64(0), ctypes.c_int64(0), _SYNC_FILE_RANGE_WRITE)


def populate_page_cache(descriptor: int, offset: int, length: int) -> None:
    """Allocate the pages of a range, also of a hole, without changing the file. It needs Linux 5.14."""
    arguments = ctypes.c_size_t(length), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_int64(offset)
    mapping = ctypes.c_ssize_t(call_libc("mmap", None, *arguments)), ctypes.c_size_t(length)
    try:
        call_libc("madvise", *mapping, _MADV_POPULATE_READ)
    finally:
        call_libc("munmap", *mapping)


def populate_memory(buffer: memoryview) -> None:
    """Allocate the pages of a page-aligned `buffer`, without changing it or holding the GIL. It needs Linux 5.14."""
    _advise_memory(buffer, _MADV_POPULATE_WRITE)


def release_memory(buffer: memoryview) -> None:
    """Free the pages of a page-aligned `buffer` in a private mapping. It then reads as zeros."""
    _advise_memory(buffer, mmap.MADV_DONTNEED)


def _advise_memory(buffer: memoryview, advice: int) -> None:
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)))
    call_libc("madvise", address, ctypes.c_size_t(len(buffer)), advice)


class PageCacheProbe:
    """Tells which bytes of a file are in the page cache. A read with RWF_NOWAIT would start disk reads."""

    def __init__(self, descriptor: int, size: int) -> None:
        arguments = ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_int64(0)
        self._address = call_libc("mmap", None, *arguments)
        weakref.finalize(self, _munmap, self._address, size).atexit = False

    def is_cached(self, offset: int, length: int) -> bool:
        padding = offset % mmap.PAGESIZE
        flags = (ctypes.c_char * -(-(padding + length) // mmap.PAGESIZE))()
        return not _mincore(self._address + offset - padding, padding + length, flags) and 0 not in flags.raw
