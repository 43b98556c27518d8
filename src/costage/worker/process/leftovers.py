"""What the processes that outlast a command have open."""

import contextlib
import os
import socket
import stat
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from costage.client.counters import COUNTER_DIRECTORY_VARIABLE
from costage.model.processes import (
    is_write_descriptor,
    list_process_directory,
    read_process_file,
    read_process_link,
    read_stat_fields,
)
from costage.worker.inputs.mount import MOUNT_PREFIX
from costage.worker.inputs.xroot import URL_VARIABLE
from costage.worker.metering.tcp_sockets import iterate_sockets

_FileId = tuple[int, int]
"""A device and an inode number."""


class _OpenFile(NamedTuple):
    path: str
    """In the mount namespace of its process."""
    is_writable: bool
    source: str | _FileId
    """The link of a descriptor in /proc, or the id of a mapped file."""


def waits_for_mount(process_id: int) -> bool:
    return read_process_file(process_id, "wchan") == b"request_wait_answer"


def _find_live_thread(process_id: int) -> int:
    """A main thread that has exited before the others shows no open files."""
    thread_ids = map(int, list_process_directory(process_id, "task"))
    return next((item for item in thread_ids if read_stat_fields(item).get(3, b"X") not in b"ZX"), process_id)


def is_inspectable(process_id: int) -> bool:
    """The kernel hides the files of a setuid process, and of one that has cleared its dumpable flag."""
    try:
        os.readlink(f"/proc/{_find_live_thread(process_id)}/cwd")
    except OSError as error:
        return not isinstance(error, PermissionError)
    return True


def _iterate_open_files(process_id: int) -> Iterator[_OpenFile]:
    """Yield each open or mapped file."""
    thread_id = _find_live_thread(process_id)
    for number in list_process_directory(thread_id, "fd"):
        if (path := read_process_link(thread_id, f"fd/{number}")).startswith("/"):
            yield _OpenFile(path, is_write_descriptor(thread_id, number), f"/proc/{thread_id}/fd/{number}")
    for line in read_process_file(thread_id, "maps").splitlines():
        if len(fields := line.split(maxsplit=5)) == 6 and fields[5].startswith(b"/"):
            major, minor = (int(number, 16) for number in fields[3].split(b":"))
            file_id = os.makedev(major, minor), int(fields[4])
            yield _OpenFile(os.fsdecode(fields[5]), fields[1][1::2] == b"ws", file_id)


def _has_xroot_connection(process_id: int, url: str) -> bool:
    thread_id, port = _find_live_thread(process_id), int(url.rpartition(":")[2])
    targets = {read_process_link(thread_id, f"fd/{number}") for number in list_process_directory(thread_id, "fd")}
    families = socket.AF_INET, socket.AF_INET6
    return any(f"socket:[{each.inode}]" in targets for family in families for each in iterate_sockets(family, port))


def uses_storage(process_id: int, environment: dict[str, str]) -> bool:
    """Return whether the process has a file open on the job's mount, or has read through another interface."""
    if (url := environment.get(URL_VARIABLE)) and _has_xroot_connection(process_id, url):
        return True
    substrings = f"/{MOUNT_PREFIX}", environment.get(COUNTER_DIRECTORY_VARIABLE, "\0")
    paths = (file.path for file in _iterate_open_files(process_id))
    return waits_for_mount(process_id) or any(substring in path for path in paths for substring in substrings)


def _get_file_id(status: os.stat_result) -> _FileId:
    return status.st_dev, status.st_ino


def list_written_files(process_ids: Iterable[int], directory: str) -> set[str]:
    """Return the real paths of the files that the processes can write, with all of their names below `directory`.

    Call this only if `uses_storage` is false, because a lookup on a stopped job's mount may never return.
    """
    paths, file_ids, located_ids = set(), set(), set()
    for file in (file for item in process_ids for file in _iterate_open_files(item) if file.is_writable):
        with contextlib.suppress(OSError):
            file_ids.add(_get_file_id(os.stat(file.source)) if isinstance(file.source, str) else file.source)
            if stat.S_ISREG((status := os.stat(file.path)).st_mode):
                paths.add(file.path)
                if status.st_nlink == 1:
                    located_ids.add(_get_file_id(status))
    # A container's bind mount or a hard link gives a file another name.
    return paths | set(_search_files(os.path.realpath(directory), file_ids - located_ids))


def _search_files(directory: str, file_ids: set[_FileId]) -> Iterator[str]:
    """Yield the paths of `file_ids` below `directory`, within its file system."""
    device = os.stat(directory).st_dev
    directories = [directory] if any(file_id[0] == device for file_id in file_ids) else []
    for parent in directories:
        with contextlib.suppress(OSError):
            for child in list(os.scandir(parent)):
                with contextlib.suppress(OSError):
                    if _get_file_id(status := child.stat(follow_symlinks=False)) in file_ids:
                        yield child.path
                    elif stat.S_ISDIR(status.st_mode) and status.st_dev == device:
                        directories.append(child.path)
