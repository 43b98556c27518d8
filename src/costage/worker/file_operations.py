"""Decodes a suspended system call into its effect on a file, and that file's real path."""

import ctypes
import enum
import fcntl
import os
import re
import sys
from typing import NamedTuple

from costage.worker.mount import MOUNT_PREFIX
from costage.worker.seccomp import FLAGS_INDEXES, WRITE_FLAGS, SystemCall

_AT_FDCWD = -100
_RENAME_NOREPLACE = 1
_PATH_MAX = 4096
_MAX_LINK_COUNT = 40


class WriteMode(enum.Enum):
    APPEND = enum.auto()
    UPDATE = enum.auto()
    """Writes in place, at any offset."""
    REPLACE = enum.auto()
    REMOVE = enum.auto()
    LOCK = enum.auto()
    READ = enum.auto()
    MAP = enum.auto()
    """Creates a shared, writable mapping."""


class FileOperation(NamedTuple):
    path: str
    mode: WriteMode
    flags: int = 0
    """Those of `open`. The access mode is set only if the call returns a descriptor."""
    source_path: str = ""
    """Of a rename."""


def is_below(path: str, directory: str) -> bool:
    """Like `Path.is_relative_to` for normalized paths, but fast enough for each system call."""
    return f"{path}/".startswith(f"{directory.rstrip('/')}/")


def resolve_path(thread_id: int, path: str) -> str:
    """Resolve the links of the absolute `path` as the thread would, or return "" for a path on a job's mount.

    A lookup there could block, or fail that job.
    """
    resolved, names, link_count = "", path.split("/")[::-1], 0
    while names:
        if (name := names.pop()).startswith(MOUNT_PREFIX) or link_count > _MAX_LINK_COUNT:
            return ""
        if name == "..":
            resolved = resolved.rpartition("/")[0]
        elif resolved == "/proc" and name in ("self", "thread-self"):
            resolved = f"/proc/{thread_id}"
        elif name not in ("", "."):
            try:
                target = os.readlink(f"/proc/{thread_id}/root{resolved}/{name}")
            except OSError:
                resolved += f"/{name}"
            else:
                names += target.split("/")[::-1]
                resolved, link_count = "" if target.startswith("/") else resolved, link_count + 1
    return resolved or "/"


def _list_mounts(thread_id: int) -> list[list[str]]:
    """Return the device, the directory of its file system, and the mount point of each mount, the latest first."""
    with open(f"/proc/{thread_id}/mountinfo", "rb") as file:
        rows = [os.fsdecode(line).split(" ")[2:5] for line in file][::-1]
    return [[re.sub(r"\\(\d{3})", lambda code: chr(int(code[1], 8)), text).rstrip("/") for text in row] for row in rows]


def _translate_container_path(thread_id: int, path: str) -> str:
    """Return this process's name for the thread's `path`, or "" if it has none."""
    if all(
        os.readlink(f"/proc/{thread_id}/{name}") == os.readlink(f"/proc/self/{name}") for name in ("ns/mnt", "root")
    ):
        return path
    if not (mounts := [mount for mount in _list_mounts(thread_id) if is_below(path, mount[2])]):
        return os.readlink(f"/proc/{thread_id}/root") + path  # After chroot.
    device, root, mount_point = max(mounts, key=lambda mount: len(mount[2]))
    inner_path = root + path.removeprefix(mount_point)
    paths = [
        own_mount_point + inner_path.removeprefix(own_root)
        for own_device, own_root, own_mount_point in _list_mounts(os.getpid())
        if own_device == device and is_below(inner_path, own_root)
    ]
    return path if path in paths else next(iter(paths), "")


def _read_memory(thread_id: int, address: int, size: int) -> bytes:
    with open(f"/proc/{thread_id}/mem", "rb", buffering=0) as memory:
        try:
            return os.pread(memory.fileno(), size, address)
        except (OSError, OverflowError):
            return b""  # The call will fail with EFAULT.


def _read_path(thread_id: int, descriptor: int, address: int | None, *, follows_link: bool) -> str:
    """`descriptor` is the directory of a relative path or, if `address` is None, the file itself."""
    path = "" if address is None else os.fsdecode(_read_memory(thread_id, address, _PATH_MAX).partition(b"\0")[0])
    if not path.startswith("/"):
        descriptor = ctypes.c_int(descriptor).value
        base = os.readlink(f"/proc/{thread_id}/{'cwd' if descriptor == _AT_FDCWD else f'fd/{descriptor}'}")
        path = f"{base.removeprefix(os.readlink(f'/proc/{thread_id}/root'))}/{path}"
    if follows_link:
        path = resolve_path(thread_id, path)
    else:
        parent, _, name = path.rstrip("/").rpartition("/")
        path = (parent := resolve_path(thread_id, parent)) and os.path.join(parent, name)
    return path and _translate_container_path(thread_id, path)


def _decode_open(thread_id: int, descriptor: int, address: int, flags: int) -> FileOperation:
    mode = WriteMode.REPLACE if flags & os.O_TRUNC else WriteMode.APPEND if flags & os.O_APPEND else WriteMode.UPDATE
    mode = mode if flags & WRITE_FLAGS else WriteMode.READ
    return FileOperation(
        _read_path(thread_id, descriptor, address, follows_link=not flags & os.O_NOFOLLOW), mode, flags
    )


def reads_other_file(call: SystemCall, names: set[bytes]) -> bool:
    """Return whether `call` opens for reading a path whose last component is not in `names`. This resolves no path."""
    if not (index := FLAGS_INDEXES.get(call.name)) or call.arguments[index] & WRITE_FLAGS:
        return False
    try:
        path = _read_memory(call.thread_id, call.arguments[index - 1], _PATH_MAX).partition(b"\0")[0]
    except OSError:
        return True
    return path.rpartition(b"/")[2] not in names


def connects_to_container_engine(call: SystemCall) -> bool:
    address = _read_memory(call.thread_id, call.arguments[1], min(call.arguments[2], _PATH_MAX))
    return address[2:].partition(b"\0")[0].endswith((b"docker.sock", b"podman.sock"))


def decode_call(call: SystemCall) -> FileOperation:
    """The result's `path` is empty for a file that is not local. Raises OSError if the thread cannot be inspected."""
    thread_id, arguments = call.thread_id, call.arguments
    if call.name in ("rename", "link"):
        arguments = [_AT_FDCWD, arguments[0], _AT_FDCWD, arguments[1]]
    elif call.name in ("open", "creat", "truncate", "unlink"):
        arguments = [_AT_FDCWD, *arguments]
    descriptor, address = arguments[:2]
    match call.name:
        case "open" | "openat":
            return _decode_open(thread_id, descriptor, address, arguments[2])
        case "openat2":
            flags = int.from_bytes(_read_memory(thread_id, arguments[2], 8), sys.byteorder)
            return _decode_open(thread_id, descriptor, address, flags)
        case "creat":
            return _decode_open(thread_id, descriptor, address, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        case "truncate" | "ftruncate":
            path = _read_path(thread_id, descriptor, address if call.name == "truncate" else None, follows_link=True)
            return FileOperation(path, WriteMode.UPDATE)
        case "mmap":
            return FileOperation(_read_path(thread_id, arguments[4], None, follows_link=True), WriteMode.MAP)
        case "flock" | "fcntl":
            flags = os.O_NONBLOCK if call.name == "flock" and arguments[1] & (fcntl.LOCK_NB | fcntl.LOCK_UN) else 0
            return FileOperation(_read_path(thread_id, descriptor, None, follows_link=True), WriteMode.LOCK, flags)
        case "unlink" | "unlinkat":
            return FileOperation(_read_path(thread_id, descriptor, address, follows_link=False), WriteMode.REMOVE)
    path = _read_path(thread_id, arguments[2], arguments[3], follows_link=False)
    if call.name in ("link", "linkat"):
        return FileOperation(path, WriteMode.REPLACE, os.O_CREAT | os.O_EXCL)
    flags = os.O_CREAT | (os.O_EXCL if call.name == "renameat2" and arguments[4] & _RENAME_NOREPLACE else 0)
    return FileOperation(path, WriteMode.REPLACE, flags, _read_path(thread_id, descriptor, address, follows_link=False))
