"""Python closes its files before it has an exit status, so the mount waits for that status."""

import fcntl
import os
import re
import select
import signal
import struct
import threading
from collections.abc import Callable

from costage.access.mount.processes import get_exit_status, is_in_signal_mask
from costage.model.processes import read_process_link

_EXIT_TIMEOUT = 10.0
_PIDFD_INFO = struct.Struct("=Q52xi")  # mask, exit_code
_PIDFD_GET_INFO = 0xC040FF0B
_PIDFD_INFO_EXIT = 1 << 3
CAN_READ_EXIT_STATUS = tuple(map(int, re.findall(r"\d+", os.uname().release))) >= (6, 15)
"""Earlier kernels forget the status as soon as the parent has read it."""


class PendingSaves:
    """The saves that follow the exit of their writer."""

    def __init__(self) -> None:
        self.is_awaited_by_supervisor = False
        self._lock = threading.Lock()
        self._threads: list[threading.Thread] = []

    def start_save(self, save_output: Callable[[], None]) -> None:
        with self._lock:
            (thread := threading.Thread(target=save_output, daemon=False)).start()  # An unmount waits for it.
            self._threads = [*filter(threading.Thread.is_alive, self._threads), thread]

    def wait_for_saves(self) -> None:
        for thread in self._threads:
            thread.join()


pending_saves = PendingSaves()


def _is_python(process_id: int) -> bool:
    return os.path.basename(read_process_link(process_id, "exe")).startswith("python")


def is_python_with_sigint_handler(process_id: int) -> bool:
    return _is_python(process_id) and _has_sigint(process_id, b"SigCgt")


def is_python_with_default_sigint(process_id: int) -> bool:
    """The interpreter's finalization restores it before it destroys the modules' objects."""
    return _is_python(process_id) and not (_has_sigint(process_id, b"SigCgt") or _has_sigint(process_id, b"SigIgn"))


def _has_sigint(process_id: int, mask_name: bytes) -> bool:
    return is_in_signal_mask(process_id, mask_name, signal.SIGINT)


def wait_for_exit_status(process_id: int, process_descriptor: int) -> int | None:
    """Return None if the process outlives `_EXIT_TIMEOUT`."""
    poller = select.poll()
    poller.register(process_descriptor, select.POLLIN)
    if not poller.poll(_EXIT_TIMEOUT * 1000):
        return None
    # /proc has the status until the parent reads it, and the descriptor from then on.
    zombie_status = get_exit_status(process_id)
    reply = fcntl.ioctl(process_descriptor, _PIDFD_GET_INFO, _PIDFD_INFO.pack(_PIDFD_INFO_EXIT, 0))
    mask, wait_status = _PIDFD_INFO.unpack(reply)
    return os.waitstatus_to_exitcode(wait_status) if mask & _PIDFD_INFO_EXIT else zombie_status
