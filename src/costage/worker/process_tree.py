"""Finds and signals the descendants of a process, whatever their process group or session."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterable
from pathlib import Path


def read_process_file(process_id: int, name: str) -> bytes:
    """Return nothing for a process that has ended, or that belongs to another account."""
    try:
        return Path(f"/proc/{process_id}/{name}").read_bytes()
    except OSError:
        return b""


def list_process_directory(process_id: int, name: str) -> list[str]:
    try:
        return os.listdir(f"/proc/{process_id}/{name}")
    except OSError:
        return []


def list_descendants(root_id: int) -> list[int]:
    """Return parents before their children."""
    process_ids = [root_id]
    for process_id in process_ids:
        for thread_id in list_process_directory(process_id, "task"):
            process_ids += map(int, read_process_file(process_id, f"task/{thread_id}/children").split())
    return process_ids[1:]


def signal_processes(process_ids: Iterable[int], signal_number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(process_id, signal_number)


def kill_processes(list_processes: Callable[[], Iterable[int]]) -> set[int]:
    """Kill the processes that `list_processes` returns, and return their ids.

    All are stopped first. Otherwise one could fork, or take the end of a pipe for the end of its input and complete a
    truncated output.
    """
    stopped_ids: set[int] = set()
    while new_ids := set(list_processes()) - stopped_ids:
        signal_processes(new_ids, signal.SIGSTOP)
        stopped_ids |= new_ids
    signal_processes(stopped_ids, signal.SIGKILL)
    return stopped_ids


def kill_descendants() -> None:
    kill_processes(lambda: list_descendants(os.getpid()))
