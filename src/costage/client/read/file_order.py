"""The order in which the workers of a process will open their files."""

import itertools
import os
from collections.abc import Iterator
from pathlib import Path

from costage.client.worker_share import get_worker_thread_count
from costage.model.errors import UsageError
from costage.model.paths import is_output_path


def _read_file_list() -> list[str]:
    """Return the archive paths of this worker's share. Outputs are left out: they may change until they are opened."""
    if not (list_path := os.environ.get("COSTAGE_FILE_LIST")):
        return []
    try:
        return [path for path in Path(list_path).read_text("utf-8").split("\n") if path and not is_output_path(path)]
    except OSError as error:
        raise UsageError(f"cannot read COSTAGE_FILE_LIST={list_path}: {error.strerror}") from None


class FileOrder:
    def __init__(self) -> None:
        self.unclaimed_paths: set[str] = set()
        """The paths that no stream has started."""
        self._pass_count = 1
        self._previous_pass_count = 0
        """The passes of the previous task over its files."""
        self._paths = _read_file_list()
        self._next_paths: dict[str, str | None] = {}
        self._first_paths: dict[str, str] = {}
        """By the last path of the same share or task."""
        self._scanned_paths: set[str] = set()
        self._task_paths: list[str] = []
        self.add_sequence(self._paths, [])

    @property
    def has_several_passes(self) -> bool:
        return max(self._pass_count, self._previous_pass_count) > 1

    @property
    def knows_pass_count(self) -> bool:
        return bool(self._previous_pass_count)

    def add_sequence(self, paths: list[str], next_paths: list[str]) -> None:
        """Record the files of a worker's task, and of its next one."""
        if self._scanned_paths and paths != self._task_paths:
            self._pass_count, self._previous_pass_count, self._scanned_paths = 1, self._pass_count, set()
        self._task_paths = paths
        if paths and get_worker_thread_count() == 1:
            self._first_paths[paths[-1]] = paths[0]
        self._link_paths(paths + next_paths)

    def add_next_paths(self, last_path: str, paths: list[str]) -> None:
        if last_path in self._next_paths:
            self._link_paths([last_path, *paths])

    def _link_paths(self, paths: list[str]) -> None:
        """A known path gets no second predecessor."""
        for previous_path, path in itertools.pairwise(["", *paths]):
            if path not in self._next_paths:
                self._next_paths[path] = None
                self.unclaimed_paths.add(path)
                if previous_path:
                    self._next_paths[previous_path] = path

    def record_scan(self, path: str, offset: int, end: int, file_size: int) -> None:
        """Record a read of a scan that started at the beginning of its file."""
        if path in self._scanned_paths and offset < file_size // 8:
            self._pass_count += 1
            self._scanned_paths.clear()
        elif end > file_size // 2 and path in self._next_paths:
            self._scanned_paths.add(path)

    def predict_repetition(self, path: str, *, is_likely: bool) -> str | None:
        """Return the first path of the pass that may follow `path`. `is_likely` decides while nothing is known."""
        is_expected = (is_likely or self.has_several_passes) and self._pass_count != self._previous_pass_count
        return self._first_paths.get(path) if is_expected else None

    def get_next_path(self, path: str) -> str | None:
        return self._next_paths.get(path)

    def predict_next_path(self, path: str) -> str | None:
        if self.has_several_passes and self._first_paths:
            return self._next_paths.get(path)
        return next(iter(self.list_next_paths(path, 1)), None)

    def list_next_paths(self, path: str, count: int) -> list[str]:
        """Return up to `count` unclaimed paths that follow `path`."""
        return list(itertools.islice(filter(self.unclaimed_paths.__contains__, self._iterate_later_paths(path)), count))

    def list_lookup_paths(self, path: str, count: int) -> list[str]:
        """Return the paths to locate together with `path`. Threads open a small share in any order."""
        is_small_share = len(self._paths) <= count and path in self._paths
        return self._paths if is_small_share else self.list_next_paths(path, count)

    def _iterate_later_paths(self, path: str) -> Iterator[str]:
        while next_path := self._next_paths.get(path):
            yield (path := next_path)
