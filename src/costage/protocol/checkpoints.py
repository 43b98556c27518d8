"""The marker files that tell whether a task continues an earlier run, or starts again and would repeat its appends.

A task can continue from an output of that run only if it has read the output, or has looked it up for another purpose
than to change or lock it.
"""

import contextlib
import hashlib
import os
from collections import defaultdict
from collections.abc import Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import Any, Literal

from costage.protocol.incidents import INCIDENT_FILE_VARIABLE
from costage.protocol.rpc_base import Request
from costage.protocol.user_api import Entry, Listing, RemoveOutput, RemoveOutputs, RenameOutput

_Access = Literal["lookup", "open", "read", "change", "lock"]
_is_loading_base = ContextVar("is_loading_base", default=False)


def _get_directory(task_index: int | None) -> Path:
    """Raise KeyError in a process that has no supervisor."""
    return Path(os.environ[INCIDENT_FILE_VARIABLE]).with_name(f"{task_index}.checkpoints")


def _get_marker_path(path: str, task_index: int | None, access: _Access) -> Path:
    return _get_directory(task_index) / f"{hashlib.sha256(path.encode()).hexdigest()}.{access}"


def record_lookup(path: str, task_index: int | None) -> None:
    """Call it if `path` has data of an earlier run of the task."""
    with contextlib.suppress(KeyError, OSError):
        _get_directory(task_index).mkdir(exist_ok=True)
        _get_marker_path(path, task_index, "lookup").touch()


def record_access(path: str, task_index: int | None, access: _Access) -> None:
    """It has no effect on a path without a `record_lookup`."""
    with contextlib.suppress(KeyError, OSError):
        if _get_marker_path(path, task_index, "lookup").exists():
            _get_marker_path(path, task_index, "change" if _is_loading_base.get() else access).touch()


@contextlib.contextmanager
def ignore_reads() -> Iterator[None]:
    """The block copies the version that a writer extends, which the writer's program does not see."""
    token = _is_loading_base.set(True)
    try:
        yield
    finally:
        _is_loading_base.reset(token)


def record_reply(request: Request[Any], reply: object, job_id: int, task_index: int | None) -> None:
    for entry in reply.entries if isinstance(reply, Listing) else [reply]:
        if isinstance(entry, Entry) and entry.checkpoint_task == (job_id, task_index):
            record_lookup(entry.path, task_index)
    match request:
        case RemoveOutput():
            changed_paths = [request.path]
        case RemoveOutputs():
            changed_paths = list(request.paths)
        case RenameOutput():
            changed_paths = [request.path, request.new_path]
        case _:
            return
    for path in changed_paths:
        record_access(path, task_index, "change")


def _is_used(accesses: set[str]) -> bool:
    """`wc -c` only opens a file, but so does `flock`."""
    return "read" in accesses or ("lock" not in accesses and ("open" in accesses or "change" not in accesses))


def has_ignored_checkpoints(task_index: int | None) -> bool:
    """Return False also in a process that cannot record its accesses, such as a container without the job directory."""
    with contextlib.suppress(KeyError):
        directory, accesses = _get_directory(task_index), defaultdict[str, set[str]](set)
        for marker_path in directory.glob("*"):
            accesses[marker_path.stem].add(marker_path.suffix[1:])
        return not any(map(_is_used, accesses.values())) and os.access(directory.parent, os.W_OK)
    return False
