"""Which worker of a job a thread reads for, and the files of its share."""

import contextlib
import functools
import os
import threading
from contextvars import ContextVar
from pathlib import Path
from typing import NamedTuple


class WorkerId(NamedTuple):
    share_index: int
    worker_count: int
    """Of the share. Each `caller_id` is assigned to one of these workers."""
    caller_id: int
    task_index: int | None = None
    """In a gateway, the task that the request's token names."""


current_worker: ContextVar[WorkerId | int | None] = ContextVar("worker", default=None)
"""The caller on whose behalf a thread of a mount reads, or the thread on whose behalf a parallel transfer does."""
UNKNOWN_CALLER_ID = -1
"""A caller of a mount that descends from none of its workers, such as a process that a container daemon started."""

_tasks: dict[int, tuple[int, frozenset[str]]] = {}
"""In a job's mount: by worker index, the index and the files of the running task. Otherwise a task is a share."""
_run_indexes: dict[int | None, int] = {}
"""In a job's mount: by task index, the latest run of a `{file}` command."""


def assign_task(worker_index: int, task_index: int, paths: list[str]) -> None:
    _tasks[worker_index] = task_index, frozenset(paths)
    _run_indexes.pop(task_index, None)


def assign_run(task_index: int, run_index: int) -> None:
    _run_indexes[task_index] = run_index


def get_run_index(task_index: int | None) -> int:
    return _run_indexes.get(task_index, 0)


def get_task_index(worker_id: WorkerId | int) -> int | None:
    if isinstance(worker_id, int):
        index_text = os.environ.get("COSTAGE_TASK_INDEX", "")
        return int(index_text) if index_text.isdecimal() else None
    if worker_id.caller_id == UNKNOWN_CALLER_ID:
        return worker_id.task_index
    return _tasks[worker_id.share_index][0] if worker_id.share_index in _tasks else worker_id.share_index


def get_worker_id() -> WorkerId | int:
    return current_worker.get() or threading.get_ident()


def get_worker_thread_count() -> int:
    """Return the number of workers that this process stands for."""
    return int(os.environ.get("COSTAGE_WORKER_THREADS", "1"))


def is_share_path(path: str) -> bool:
    is_assigned = any(path in paths for _, paths in list(_tasks.values()))
    return is_assigned or path in _load_share(os.environ.get("COSTAGE_FILE_LIST", ""))


@functools.lru_cache(maxsize=1)
def _load_share(list_path: str) -> frozenset[str]:
    with contextlib.suppress(OSError):
        return frozenset(Path(list_path).read_text("utf-8").split("\n"))
    return frozenset()
