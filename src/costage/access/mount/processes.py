"""What /proc says about the processes that use the mount."""

import contextlib
import itertools
import os
import signal
import stat
import threading
from collections.abc import Iterable

from costage.model.linux import get_cached_file_identity, get_cached_mode_and_size
from costage.model.processes import (
    is_write_descriptor,
    iterate_process_tree,
    list_process_directory,
    read_named_fields,
    read_stat_fields,
)

_PF_EXITING = 4
_TERMINATION_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_TERMINATION_MASK = sum(1 << (number - 1) for number in _TERMINATION_SIGNALS)
_SCAN_LOCK_TIMEOUT = 2.0

_scan_lock = threading.Lock()


def get_process_id(thread_id: int) -> int:
    return int(read_named_fields(thread_id, "status").get(b"Tgid", thread_id))


def has_termination_signal(thread_id: int, *, include_caught: bool) -> bool:
    """Return whether a signal that asks the thread to stop is pending. Most fatal ones are turned into SIGKILL."""
    status = read_named_fields(thread_id, "status")
    own, shared, blocked = (int(status.get(name, b"0"), 16) for name in (b"SigPnd", b"ShdPnd", b"SigBlk"))
    caught = 0 if include_caught else int(status.get(b"SigCgt", b"0"), 16)
    return bool((own | shared) & ~blocked & ~caught & _TERMINATION_MASK)


def get_exit_signal(thread_id: int) -> int | None:
    """Return the number of the signal that is killing the thread, 0 if it exits by itself, or None if it runs on."""
    fields = read_stat_fields(thread_id)
    return os.WTERMSIG(int(fields[52])) if int(fields.get(9, 0)) & _PF_EXITING else None


def list_ancestors(process_id: int) -> list[int]:
    parent_id = int(read_stat_fields(process_id).get(4, 0))
    return [parent_id, *list_ancestors(parent_id)] if parent_id else []


def _list_write_descriptors(process_id: int, file_identity: tuple[int, int]) -> dict[int, int]:
    numbers = {}
    with contextlib.ExitStack() as stack:
        # Concurrent scans would switch threads at each system call. Another file system may block one.
        if _scan_lock.acquire(timeout=_SCAN_LOCK_TIMEOUT):
            stack.callback(_scan_lock.release)
        for name in list_process_directory(process_id, "fd"):
            # A bind mount gives the file another path, and a plain `stat` would be a request to this same process.
            with contextlib.suppress(OSError):
                is_match = get_cached_file_identity(f"/proc/{process_id}/fd/{name}") == file_identity
                flags = int(read_named_fields(process_id, f"fdinfo/{name}").get(b"flags", b"0"), 8) if is_match else 0
                if flags & os.O_ACCMODE:
                    numbers[int(name)] = flags
    return numbers


def list_sticky_input_sizes(process_id: int, excluded_device_id: int) -> set[int]:
    """Return the sizes of the files with the sticky bit that the process has open only for reading."""
    sizes = set()
    for name in list_process_directory(process_id, "fd"):
        with contextlib.suppress(OSError):
            mode, size = get_cached_mode_and_size(path := f"/proc/{process_id}/fd/{name}")
            is_sticky_input = stat.S_ISREG(mode) and mode & stat.S_ISVTX and not is_write_descriptor(process_id, name)
            if is_sticky_input and get_cached_file_identity(path)[0] != excluded_device_id:
                sizes.add(size)
    return sizes


def find_write_descriptors(process_ids: Iterable[int], file_identity: tuple[int, int]) -> dict[int, dict[int, int]]:
    """Return the flags of the descriptors that write to that device and inode, for the processes' whole trees."""
    descriptors: dict[int, dict[int, int]] = {}
    visited_ids = set()
    for process_id in itertools.chain.from_iterable(map(iterate_process_tree, process_ids)):
        if process_id not in visited_ids and (numbers := _list_write_descriptors(process_id, file_identity)):
            descriptors[process_id] = numbers
        visited_ids.add(process_id)
    return descriptors
