"""What /proc says about the processes that use the mount."""

import contextlib
import os
import re
import signal
from collections.abc import Iterable
from pathlib import Path

from costage.model.linux import get_cached_file_identity

_PF_EXITING = 4
_TERMINATION_SIGNALS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_TERMINATION_MASK = sum(1 << (number - 1) for number in _TERMINATION_SIGNALS)


def _read_file(path: str) -> bytes:
    """Return nothing for a process that has ended."""
    try:
        return Path(path).read_bytes()
    except OSError:
        return b""


def _list_directory(path: str) -> list[str]:
    try:
        return os.listdir(path)
    except OSError:
        return []


def _read_fields(path: str) -> dict[bytes, bytes]:
    return dict(re.findall(rb"^(\w+):\t(\w+)$", _read_file(path), re.MULTILINE))


def get_process_id(thread_id: int) -> int:
    return int(_read_fields(f"/proc/{thread_id}/status").get(b"Tgid", thread_id))


def get_program_name(thread_id: int) -> str:
    return os.fsdecode(_read_file(f"/proc/{thread_id}/comm")).strip()


def has_termination_signal(thread_id: int) -> bool:
    """Return whether a signal that asks the thread to stop is pending. The kernel turns each fatal one into SIGKILL."""
    status = _read_fields(f"/proc/{thread_id}/status")
    own, shared, blocked = (int(status.get(name, b"0"), 16) for name in (b"SigPnd", b"ShdPnd", b"SigBlk"))
    return bool((own | shared) & ~blocked & _TERMINATION_MASK)


def get_exit_status(thread_id: int) -> int | None:
    """Return the exit status of a thread that is exiting, minus the signal number if it was killed, or else None."""
    # proc_pid_stat(5) numbers the fields from 1, and the second ends with the last parenthesis.
    fields = dict(enumerate(_read_file(f"/proc/{thread_id}/stat").rpartition(b")")[2].split(), start=3))
    if not int(fields.get(9, 0)) & _PF_EXITING:
        return None
    return os.waitstatus_to_exitcode(int(fields[52]))


def _is_write_descriptor(process_id: int, number: str, file_identity: tuple[int, int]) -> bool:
    # A bind mount gives the file another path, and a plain `stat` would be a request to this same process.
    if get_cached_file_identity(f"/proc/{process_id}/fd/{number}") != file_identity:
        return False
    fields = _read_fields(f"/proc/{process_id}/fdinfo/{number}")
    return int(fields.get(b"flags", b"0"), 8) & os.O_ACCMODE != 0


def find_write_descriptors(process_ids: Iterable[int], file_identity: tuple[int, int]) -> dict[int, list[int]]:
    """Return the descriptors that write to the file with that device and inode, for the processes' whole trees."""
    descriptors: dict[int, list[int]] = {}
    pending_ids, visited_ids = set(process_ids), set()
    while pending_ids:
        process_id = pending_ids.pop()
        visited_ids.add(process_id)
        for name in _list_directory(f"/proc/{process_id}/fd"):
            with contextlib.suppress(OSError):
                if _is_write_descriptor(process_id, name, file_identity):
                    descriptors.setdefault(process_id, []).append(int(name))
        for name in _list_directory(f"/proc/{process_id}/task"):
            pending_ids |= set(map(int, _read_file(f"/proc/{process_id}/task/{name}/children").split())) - visited_ids
    return descriptors
