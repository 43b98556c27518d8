"""The local files that tasks must not overwrite: those that visible names of the submit directory lead to."""

import contextlib
import itertools
import os
import re
from collections import deque
from collections.abc import Iterator

from costage.worker.file_operations import is_below, resolve_path
from costage.worker.mount import MOUNT_PREFIX

_MAX_SEARCHED_ENTRY_COUNT = 100_000
_SQLITE_SUFFIX = re.compile(r"-(journal|wal|shm)$")


def _is_visible_below(path: str, directory: str) -> bool:
    return is_below(path, directory) and "/." not in path.removeprefix(directory.rstrip("/"))


class SubmitTree:
    def __init__(self, directory: str, job_root: str) -> None:
        """`job_root` holds the supervisors' files, and may be below `directory`."""
        self.root = os.path.realpath(directory)
        self._temporary_directory = os.path.realpath(os.environ.get("TMPDIR") or "/tmp")
        excluded = ["/proc", "/sys", os.path.realpath(job_root)]
        if is_below(self._temporary_directory, self.root):
            excluded.append(self._temporary_directory)
        self._excluded_directories = [path for path in excluded if not is_below(self.root, path)]
        self._link_results: dict[str, bool] = {}

    def may_contain(self, path: str) -> bool:
        """Decide from the real `path` alone, without a search for links."""
        if not path or any(is_below(path, directory) for directory in self._excluded_directories):
            return False
        if is_below(path, self.root) and not _is_visible_below(path, self.root):
            return False
        is_sqlite_log = _SQLITE_SUFFIX.search(path) and os.path.exists(_SQLITE_SUFFIX.sub("", path))
        return not (is_sqlite_log or path.endswith(".lock") or "/__pycache__/" in path or f"/{MOUNT_PREFIX}" in path)

    def contains_file(self, path: str) -> bool:
        """`path` has passed `may_contain`. Call this only for a file that two tasks write, since it may search."""
        if not is_below(path, self.root) and path not in self._link_results:
            self._link_results[path] = self._has_link_to(path)
        return self._link_results.get(path, True)

    def _has_link_to(self, path: str) -> bool:
        paths = self.iterate_paths()
        if any(_is_visible_below(path, each) for each in itertools.islice(paths, _MAX_SEARCHED_ENTRY_COUNT)):
            return True
        # After an incomplete search, only caches and temporary files are taken to be no results.
        return any(paths) and "/." not in path and not is_below(path, self._temporary_directory)

    def iterate_paths(self) -> Iterator[str]:
        """Yield the real path of each entry, breadth first. Only a link leads into another file system."""
        directories, visited = deque([self.root]), {self.root}
        while directories:
            with contextlib.suppress(OSError), os.scandir(directories.popleft()) as entries:
                for entry in entries:
                    path = resolve_path(os.getpid(), entry.path) if entry.is_symlink() else entry.path
                    if entry.name.startswith(".") or path in visited or not self.may_contain(path):
                        continue
                    yield path
                    if entry.is_dir() and (entry.is_symlink() or not os.path.ismount(path)):
                        visited.add(path)
                        directories.append(path)
