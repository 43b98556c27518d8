"""The Linux system calls that Python 3.11 does not wrap."""

import ctypes
import os
import struct

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_AT_FDCWD = -100
_AT_STATX_DONT_SYNC = 0x4000
_STATX_INO = 0x100
_STATX = struct.Struct("=32xQ96xII112x")
"""`stx_ino`, `stx_dev_major` and `stx_dev_minor`"""

_libc = ctypes.CDLL(None, use_errno=True)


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


def get_cached_file_identity(path: str) -> tuple[int, int]:
    """Return the device and the inode number of `path`, without a request to a FUSE or NFS server."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    call_libc("statx", _AT_FDCWD, os.fsencode(path), _AT_STATX_DONT_SYNC, _STATX_INO, buffer)
    inode_number, major, minor = _STATX.unpack(buffer)
    return os.makedev(major, minor), inode_number
