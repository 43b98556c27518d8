"""The order in which the workers of a process will open their files."""

import itertools
import os
from collections.abc import Iterator
from pathlib import Path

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
        self._paths = _read_file_list()
        self._next_paths: dict[str, str | None] = {}
        self.add_sequence(self._paths)

    def add_sequence(self, paths: list[str]) -> None:
        """Record that one worker will read `paths` in this order. A known path gets no second predecessor."""
        for previous_path, path in zip([None, *paths], paths, strict=False):
            if path not in self._next_paths:
                self._next_paths[path] = None
                self.unclaimed_paths.add(path)
                if previous_path:
                    self._next_paths[previous_path] = path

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
