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


current_worker: ContextVar[WorkerId | int | None] = ContextVar("worker", default=None)
"""The caller on whose behalf a thread of a mount reads, or the thread on whose behalf a parallel transfer does."""


def get_worker_id() -> WorkerId | int:
    return current_worker.get() or threading.get_ident()


def get_worker_thread_count() -> int:
    """Return the number of workers that this process stands for."""
    return int(os.environ.get("COSTAGE_WORKER_THREADS", "1"))


def is_share_path(path: str) -> bool:
    return path in _load_share(os.environ.get("COSTAGE_FILE_LIST", ""))


@functools.lru_cache(maxsize=1)
def _load_share(list_path: str) -> frozenset[str]:
    with contextlib.suppress(OSError):
        return frozenset(Path(list_path).read_text("utf-8").split("\n"))
    return frozenset()
