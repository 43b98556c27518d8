"""Signals the descendants of a process, whatever their process group or session."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterable

from costage.model.processes import list_descendants


def signal_processes(process_ids: Iterable[int], signal_number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(process_id, signal_number)


def stop_processes(list_processes: Callable[[], Iterable[int]]) -> set[int]:
    """Stop the processes that `list_processes` returns, including those that they fork meanwhile."""
    stopped_ids: set[int] = set()
    while new_ids := set(list_processes()) - stopped_ids:
        signal_processes(new_ids, signal.SIGSTOP)
        stopped_ids |= new_ids
    return stopped_ids


def kill_processes(list_processes: Callable[[], Iterable[int]]) -> set[int]:
    """Kill the processes that `list_processes` returns, and return their ids.

    All are stopped first. Otherwise one could fork, or take the end of a pipe for the end of its input and complete a
    truncated output.
    """
    signal_processes(stopped_ids := stop_processes(list_processes), signal.SIGKILL)
    return stopped_ids


def kill_descendants() -> None:
    kill_processes(lambda: list_descendants(os.getpid()))


def terminate_descendants(root_id: int) -> None:
    """Send SIGTERM by process group, which reaches all of a pipeline at once."""
    group_ids = set()
    for process_id in list_descendants(root_id):
        with contextlib.suppress(ProcessLookupError):
            group_ids.add(os.getpgid(process_id))
    signal_processes((-group_id for group_id in group_ids - {os.getpgrp()}), signal.SIGTERM)
