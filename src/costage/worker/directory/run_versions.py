"""Finds the files that a later run of a task's `{file}` command replaces or removes. An append replaces nothing."""

import contextlib
import hashlib
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from costage.worker.directory.outputs import PathFilter
from costage.worker.directory.truncation_probe import TruncationProbe
from costage.worker.inotify import IN_CLOSE_WRITE, IN_CREATE, IN_MODIFY, IN_MOVED_TO, Inotify

_HASH_CHUNK_SIZE = 2**20
_MAX_PROBE_COUNT = 64
"""Each needs a descriptor."""
_MAX_PROBED_SIZE = 4096
"""A larger file hardly ever begins with another result by chance."""


def _hash_prefix(path: Path, size: int) -> bytes:
    digest = hashlib.sha256()
    with open(path, "rb") as file:
        while chunk := file.read(min(size - file.tell(), _HASH_CHUNK_SIZE)):
            digest.update(chunk)
    return digest.digest()


class _ChangeFinder:
    """Finds the changed files in a time that does not depend on the number of the unchanged ones."""

    def __init__(self, root: Path, is_excluded: PathFilter) -> None:
        self._is_excluded = is_excluded
        self._root = root
        self._inotify: Inotify | None = None
        self._needs_scan = True
        with contextlib.suppress(OSError):
            self._inotify = Inotify(IN_MODIFY | IN_CLOSE_WRITE | IN_MOVED_TO | IN_CREATE)

    def list_candidates(self) -> dict[Path, bool | None]:
        """Return a superset of the files that have changed since the previous call.

        A value tells whether the file was written or replaced, and not merely opened. It is None after a full scan.
        """
        events = self._inotify.read_events() if self._inotify else []
        if self._needs_scan or not self._inotify or self._inotify.has_overflowed:
            self._needs_scan = False
            if self._inotify:
                self._inotify.has_overflowed = False
            return dict.fromkeys(self._watch_tree(self._root))
        written_paths = {path for path, mask in events if mask & (IN_MODIFY | IN_MOVED_TO | IN_CREATE)}
        return {file: path in written_paths for path in dict(events) for file in self._watch_tree(path)}

    def _watch_tree(self, path: Path) -> Iterator[Path]:
        if self._is_excluded(path):
            return
        is_link, is_directory = path.is_symlink(), path.is_dir()
        if self._inotify and (is_link or is_directory):
            try:
                self._inotify.add_watch(path)
            except OSError:
                self._needs_scan = True
        if path.is_file():
            yield path
        elif is_directory and not (is_link and os.path.realpath(path) in map(os.path.realpath, path.parents)):
            # The save reports an unreadable directory, if it is an output.
            with contextlib.suppress(PermissionError):
                for child in path.iterdir():
                    yield from self._watch_tree(child)

    def close(self) -> None:
        if self._inotify:
            self._inotify.close()


class RunVersion(NamedTuple):
    name: str
    run_index: int
    """Of the latest run that wrote it."""
    size: int
    digest: bytes
    changed_at: int
    backup_path: Path | None


class Replacement(NamedTuple):
    version: RunVersion
    has_equal_bytes: bool


class RunVersions:
    def __init__(
        self,
        root: Path,
        is_excluded: PathFilter,
        is_tracked: Callable[[str], bool] = lambda _: True,
        backup_directory: Path | None = None,
    ) -> None:
        """`is_excluded` prunes the search. `backup_directory` gets a copy of each version."""
        self.has_new_data = False
        """Whether the latest run has created or extended a file."""
        self._root = root
        self._is_tracked = is_tracked
        self._backup_directory = backup_directory
        self._finder = _ChangeFinder(root, is_excluded)
        self._versions: dict[str, RunVersion] = {}
        """Of the files that are not empty."""
        self._probes: dict[str, TruncationProbe] = {}

    def record_run(self, run_index: int, *, is_last: bool) -> list[Replacement]:
        """Return the versions that the run has overwritten."""
        self.has_new_data, replacements = False, []
        for path, is_written in sorted(self._finder.list_candidates().items()):
            if not self._is_tracked(name := str(path.relative_to(self._root))):
                continue
            status, old = path.stat(), self._versions.get(name)
            # Two short runs can write within one tick of the file system's clock.
            is_rewritten = name in self._probes and self._probes[name].is_rewritten()
            if old and is_written is None:
                is_written = is_rewritten or (old.changed_at, old.size) != (status.st_ctime_ns, status.st_size)
                if not is_written:
                    continue
            if old and _hash_prefix(path, old.size) != old.digest:
                replacements.append(Replacement(old, has_equal_bytes=False))
            elif old and status.st_size == old.size:
                if not is_written:
                    continue
                replacements.append(Replacement(old, has_equal_bytes=True))
            elif old and is_rewritten:
                replacements.append(Replacement(old, has_equal_bytes=False))
            else:
                self.has_new_data = True
                if old and old.backup_path:
                    old.backup_path.unlink()
            self._forget_file(name)
            if status.st_size and not is_last:
                self._record_version(name, run_index, status)
        return replacements

    def _forget_file(self, name: str) -> None:
        self._versions.pop(name, None)
        if probe := self._probes.pop(name, None):
            probe.close()

    def _record_version(self, name: str, run_index: int, status: os.stat_result) -> None:
        path, backup_path = self._root / name, None
        if self._backup_directory:
            backup_path = self._backup_directory / str(run_index) / name
            backup_path.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(path, backup_path)
        digest = _hash_prefix(path, status.st_size)
        self._versions[name] = RunVersion(name, run_index, status.st_size, digest, status.st_ctime_ns, backup_path)
        if status.st_size <= _MAX_PROBED_SIZE:
            if len(self._probes) == _MAX_PROBE_COUNT:
                self._probes.pop(next(iter(self._probes))).close()
            self._probes[name] = TruncationProbe(path)

    def list_removed_versions(self) -> list[RunVersion]:
        return [version for name, version in self._versions.items() if not os.path.isfile(self._root / name)]

    def close(self) -> None:
        self._finder.close()
        while self._probes:
            self._probes.popitem()[1].close()
