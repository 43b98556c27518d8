"""Detects a glob that has skipped an unfinished job without matching any alias, such as `[12]/0/result`.

The mount never sees a pattern, only its expansion: a process lists `/outputs/USER`, and then tries one relative path in
several jobs. If that fails in an unfinished job, the command that gets the other matches cannot open them.
"""

import itertools
import posixpath
import threading
import time
from dataclasses import dataclass, field
from pathlib import PurePosixPath

from costage.access.mount.aliases import Aliases
from costage.access.mount.processes import get_process_id, list_ancestors
from costage.client.client import Client
from costage.model.errors import ConflictError

_IDLE_TIMEOUT = 30.0
_RECHECK_DELAY = 1.0
"""A process that opens a match later than this may have waited for the unfinished job."""


def split_job_path(path: str) -> tuple[str, str, str]:
    """Return `/outputs/USER`, its child that leads to `path`, and the rest of `path`."""
    names = path.split("/")
    return "/".join(names[:3]), "/".join(names[:4]), "/".join(names[4:])


@dataclass
class _Expansion:
    refusals: dict[str, ConflictError]
    """By the directory of an unfinished job."""
    finished_directories: set[str]
    updated_at: float = field(default_factory=time.monotonic)
    visited_paths: set[str] = field(default_factory=set)
    omissions: dict[str, dict[str, float]] = field(default_factory=dict)
    """By relative path and unfinished job directory, when that path was absent or refused."""
    child_id: int | None = None
    """The first child process that has used a match."""


class GlobExpansions:
    """Thread-safe."""

    def __init__(self, client: Client, aliases: Aliases) -> None:
        self._client = client
        self._aliases = aliases
        self._lock = threading.Lock()
        self._expansions: dict[int, _Expansion] = {}
        """By the id of the expanding process."""
        self._search_times: dict[tuple[int, str], float] = {}
        """By process id and directory, oldest first."""

    def record_search(self, thread_id: int, directory: str) -> None:
        key = get_process_id(thread_id), directory
        with self._lock:
            self._search_times.pop(key, None)
            now = self._search_times[key] = time.monotonic()
            while self._search_times[oldest_key := next(iter(self._search_times))] < now - _IDLE_TIMEOUT:
                del self._search_times[oldest_key]

    def find_searched_directory(self, thread_id: int, path: str) -> str | None:
        """Return a directory above `path` that the thread's process, or an ancestor of it, has just listed."""
        process_ids = [get_process_id(thread_id), *list_ancestors(thread_id)]
        min_time = time.monotonic() - _IDLE_TIMEOUT
        keys = itertools.product(process_ids, map(str, PurePosixPath(path).parents))
        return next((key[1] for key in keys if self._search_times.get(key, min_time) > min_time), None)

    def begin_expansion(
        self, thread_id: int, refusals: dict[str, ConflictError], finished_directories: set[str]
    ) -> None:
        with self._lock:
            self._expansions.pop(process_id := get_process_id(thread_id), None)
            if refusals:
                self._expansions[process_id] = _Expansion(refusals, finished_directories)

    def record_visit(self, thread_id: int, path: str, *, has_failed: bool = False) -> None:
        """Record a lookup or a listing."""
        with self._lock:
            if not (expansion := self._find_expansion(thread_id, path)) or expansion.child_id:
                return
            _, directory, relative_path = split_job_path(path)
            if self._aliases.resolve_path(path)[1]:
                # The pattern matches this job's aliases, which fail the command by themselves.
                expansion.refusals.pop(self._aliases.resolve_path(directory)[0], None)
            elif directory in expansion.finished_directories:
                expansion.visited_paths.add(path)
            elif has_failed and directory in expansion.refusals:
                expansion.omissions.setdefault(relative_path, {})[directory] = time.monotonic()
            else:
                expansion.omissions.get(relative_path, {}).pop(directory, None)

    def find_refusal(self, thread_id: int, path: str) -> ConflictError | None:
        """Return the error for an open of `path` for reading, if it is a match of a partial expansion."""
        with self._lock:
            if not (expansion := self._find_expansion(thread_id, path)):
                return None
            _, directory, relative_path = split_job_path(path)
            if directory in expansion.finished_directories:
                self._expansions.pop(get_process_id(thread_id), None)
            prefixes = ["", *itertools.accumulate(relative_path.split("/"), posixpath.join)]
            omissions = [
                (omitted_directory, omitted_at, expansion.refusals[omitted_directory])
                for prefix in prefixes
                if f"{directory}/{prefix}".rstrip("/") in expansion.visited_paths
                for omitted_directory, omitted_at in expansion.omissions.get(prefix, {}).items()
                if omitted_directory in expansion.refusals
            ]
        for omitted_directory, omitted_at, refusal in omissions:
            is_recent = time.monotonic() < omitted_at + _RECHECK_DELAY
            if is_recent or self._client.list_unfinished_results(*posixpath.split(omitted_directory)):
                return refusal
        return None

    def _find_expansion(self, thread_id: int, path: str) -> _Expansion | None:
        """Return the expansion that the thread makes or consumes. It ends with the command that consumes it."""
        now = time.monotonic()
        self._expansions = {
            key: each for key, each in self._expansions.items() if now < each.updated_at + _IDLE_TIMEOUT
        }
        if not self._expansions:
            return None
        process_ids = [get_process_id(thread_id), *list_ancestors(thread_id)]
        for child_id, process_id in zip([None, *process_ids], process_ids, strict=False):
            if expansion := self._expansions.get(process_id):
                is_in_finished_job = split_job_path(path)[1] in expansion.finished_directories
                if is_in_finished_job and expansion.child_id is None:
                    expansion.child_id = child_id
                if expansion.child_id == child_id:
                    expansion.updated_at = now
                    return expansion
                if is_in_finished_job:
                    del self._expansions[process_id]
        return None
