"""Notices when one run of a `{file}` command replaces the output of an earlier run."""

import contextlib
import hashlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from costage.client.snapshots import may_match
from costage.worker.errors import ShareError
from costage.worker.inotify import IN_CLOSE_WRITE, IN_CREATE, IN_MODIFY, IN_MOVED_TO, Inotify
from costage.worker.outputs import PathFilter, match_files

_HASH_CHUNK_SIZE = 2**20


def _hash_prefix(path: Path, size: int) -> bytes:
    digest = hashlib.sha256()
    with path.open("rb") as file:
        while chunk := file.read(min(size - file.tell(), _HASH_CHUNK_SIZE)):
            digest.update(chunk)
    return digest.digest()


class _ChangeFinder:
    """Finds the changed outputs in a time that does not depend on the number of the unchanged ones."""

    def __init__(self, root: Path, output_globs: Sequence[str], is_excluded: PathFilter) -> None:
        self._is_excluded = is_excluded
        self._root = root
        self._output_globs = output_globs
        self._inotify: Inotify | None = None
        self._needs_scan = True
        self.has_scanned = False
        """Whether the latest candidates are all files, and not only those that were written."""
        with contextlib.suppress(OSError):
            self._inotify = Inotify(IN_MODIFY | IN_CLOSE_WRITE | IN_MOVED_TO | IN_CREATE)

    def list_candidates(self) -> set[Path]:
        """Return a superset of the outputs that have changed since the previous call."""
        paths = {path for path, _ in self._inotify.read_events()} if self._inotify else set()
        self.has_scanned = self._needs_scan or not self._inotify or self._inotify.has_overflowed
        if self.has_scanned:
            paths, self._needs_scan = {self._root}, False
            if self._inotify:
                self._inotify.has_overflowed = False
        return {file for path in paths for file in self._watch_tree(path)}

    def _watch_tree(self, path: Path) -> Iterator[Path]:
        names = path.relative_to(self._root).parts
        if self._is_excluded(path) or not any(may_match(names, pattern) for pattern in self._output_globs):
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


def detect_overwrites(
    commands: list[list[str]], directory: Path, output_globs: Sequence[str], is_excluded: PathFilter = lambda _: False
) -> Iterator[list[str]]:
    """Yield each command to be run, and raise if it replaced an earlier one's output. It may append to one."""
    if len(commands) < 2 or not output_globs:
        yield from commands
        return
    versions: dict[Path, tuple[int, int, bytes]] = {}
    with contextlib.closing(_ChangeFinder(directory, output_globs, is_excluded)) as finder:
        for command in commands:
            yield command
            replaced_paths = set()
            for path in finder.list_candidates():
                status, (change_time, size, digest) = path.stat(), versions.get(path, (0, 0, b""))
                # Two short runs can write within one tick of the file system's clock.
                if not finder.has_scanned or (change_time, size) != (status.st_ctime_ns, status.st_size):
                    if size and _hash_prefix(path, size) != digest:
                        replaced_paths.add(path)
                    versions[path] = status.st_ctime_ns, status.st_size, _hash_prefix(path, status.st_size)
            for pattern in output_globs if replaced_paths else ():
                for path in sorted(replaced_paths & match_files(directory, pattern, is_excluded)):
                    raise ShareError(
                        "output_overwritten",
                        f"the command runs once a file, and overwrote {path.relative_to(directory)} of an earlier run: "
                        "name each output after its input, or use {files} or --files-per-task 1",
                    )
