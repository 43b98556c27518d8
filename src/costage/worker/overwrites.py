"""Notices when one run of a `{file}` command replaces or removes the output of an earlier run."""

import contextlib
import hashlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from costage.client.snapshots import may_match
from costage.worker.errors import ShareError
from costage.worker.inotify import IN_CLOSE_WRITE, IN_CREATE, IN_MODIFY, IN_MOVED_TO, Inotify
from costage.worker.outputs import PathFilter, is_output_name

_HASH_CHUNK_SIZE = 2**20


def hash_prefix(path: str | Path, size: int) -> bytes:
    digest = hashlib.sha256()
    with open(path, "rb") as file:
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
        self.written_paths: set[Path] = set()
        """The latest candidates that were written or replaced, and not merely opened for writing."""
        with contextlib.suppress(OSError):
            self._inotify = Inotify(IN_MODIFY | IN_CLOSE_WRITE | IN_MOVED_TO | IN_CREATE)

    def list_candidates(self) -> set[Path]:
        """Return a superset of the outputs that have changed since the previous call."""
        events = self._inotify.read_events() if self._inotify else []
        paths = {path for path, _ in events}
        self.written_paths = {path for path, mask in events if mask & (IN_MODIFY | IN_MOVED_TO | IN_CREATE)}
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


def build_overwrite_error(change: str, name: Path) -> ShareError:
    return ShareError(
        "output_overwritten",
        f"the command runs once a file, and {change} {name} of an earlier run: "
        "name each output after its input, or use {files} or --files-per-task 1",
    )


def detect_overwrites(
    commands: list[list[str]], directory: Path, output_globs: Sequence[str], is_excluded: PathFilter = lambda _: False
) -> Iterator[list[str]]:
    """Yield each command to be run, and raise if it replaced or removed an earlier one's output. It may append."""
    if len(commands) < 2 or not output_globs:
        yield from commands
        return
    versions: dict[Path, tuple[int, int, bytes]] = {}
    with contextlib.closing(_ChangeFinder(directory, output_globs, is_excluded)) as finder:
        for command in commands:
            yield command
            has_own_result, rewritten_names = False, []
            for path in sorted(finder.list_candidates()):
                if not is_output_name(name := path.relative_to(directory), output_globs):
                    continue
                status, (change_time, size, digest) = path.stat(), versions.get(name, (0, 0, b""))
                # Two short runs can write within one tick of the file system's clock.
                is_changed = (change_time, size) != (status.st_ctime_ns, status.st_size)
                is_written = path in finder.written_paths or (finder.has_scanned and is_changed)
                if is_written or not finder.has_scanned:
                    if size and hash_prefix(path, size) != digest:
                        raise build_overwrite_error("overwrote", name)
                    if name not in versions or status.st_size > size:
                        has_own_result = True
                    elif size and is_written:
                        rewritten_names.append(name)
                    versions[name] = status.st_ctime_ns, status.st_size, hash_prefix(path, status.st_size)
            # Beside a result of the run, equal bytes are a constant file such as a copy of the configuration.
            if rewritten_names and not has_own_result:
                raise build_overwrite_error("overwrote", rewritten_names[0])
    for name, (_, size, _) in versions.items():
        if size and not os.path.isfile(directory / name):
            raise build_overwrite_error("removed", name)
