"""The rule for one task's `{file}` runs: none may destroy local data that an earlier run wrote and nothing has read.

A scratch file is read by its run, and a running total by the next one. A result is not read.
"""

import contextlib
import dataclasses
import os
import stat
import threading
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from costage.model.paths import LOCK_NAME
from costage.worker.collisions import TaskWrites, get_file_status
from costage.worker.errors import ShareError
from costage.worker.file_operations import FileOperation, WriteMode
from costage.worker.inotify import IN_ACCESS, IN_CLOSE_NOWRITE, IN_MODIFY, Inotify
from costage.worker.overwrites import hash_prefix
from costage.worker.submit_tree import FileKind
from costage.worker.write_records import ExpectedContent

_DRAIN_INTERVAL = 0.02


@dataclasses.dataclass
class _FileState:
    unread_run: int | None = None
    """The first run that has written since the last read."""
    expected: ExpectedContent | None = None
    """Earlier runs' data that the current run may destroy."""
    is_intact: bool = True
    """Whether a read would still get `expected`."""
    is_hashing: bool = False
    is_replaced: bool = False
    """Whether all of its data is this task's."""


class RunResults:
    """Those of one task. Thread-safe. A file that inotify cannot watch counts as never read."""

    def __init__(self) -> None:
        self._run_index = 0
        self._states: defaultdict[int | tuple[int, int], _FileState] = defaultdict(_FileState)
        """By watch id, or else by device and inode."""
        self._new_files: dict[str, _FileState] = {}
        """By path, those that are being created. Until they have a watch, that of their directory reports for them."""
        self._directories: dict[int, str] = {}
        self._written_paths: set[str] = set()
        self._overwritten_states: list[_FileState] = []
        self._lock = threading.RLock()
        self._is_closed = threading.Event()
        self._inotify: Inotify | None = None
        self._watch_error = ""

    def _add_watch(self, path: str) -> int | None:
        try:
            with self._lock:
                if not self._inotify:
                    # A read through a mapping raises only IN_CLOSE_NOWRITE.
                    self._inotify = Inotify(IN_ACCESS | IN_CLOSE_NOWRITE | IN_MODIFY)
                    threading.Thread(target=self._drain_events, args=[self._inotify], daemon=True).start()
            return self._inotify.add_watch(Path(path))
        except FileNotFoundError:
            return None
        except OSError as error:
            self._watch_error = f" (reads may have been missed: {error})"
            return None

    def _drain_events(self, inotify: Inotify) -> None:
        with contextlib.closing(inotify):
            while not self._is_closed.wait(_DRAIN_INTERVAL):
                self._apply_events()

    def _apply_events(self) -> None:
        with self._lock:
            for watch_id, name, mask in self._inotify.iterate_events() if self._inotify else ():
                if name:
                    state = self._new_files.get(os.path.join(self._directories.get(watch_id, ""), name))
                else:
                    state = self._states.get(watch_id)
                if state and mask & IN_MODIFY:
                    self._record_write(state)
                elif state and mask & (IN_ACCESS | IN_CLOSE_NOWRITE) and not state.is_hashing:
                    state.unread_run, state.expected = None, None if state.is_intact else state.expected

    def _record_write(self, state: _FileState) -> None:
        state.is_intact = False
        if state.unread_run is None:
            state.unread_run = self._run_index

    def _watch_file(self, path: str) -> int | tuple[int, int] | None:
        """Return the key of its state, or None unless it is a regular file."""
        status = get_file_status(path)
        if not (status and stat.S_ISREG(status.st_mode)):
            return None
        return self._add_watch(path) or (status.st_dev, status.st_ino)

    @contextlib.contextmanager
    def _ignore_reads(self, state: _FileState) -> Iterator[None]:
        state.is_hashing = True
        try:
            yield
        finally:
            self._apply_events()
            state.is_hashing = False

    @contextlib.contextmanager
    def record_operation(self, operation: FileOperation, writes: TaskWrites) -> Iterator[None]:
        """Execute `operation` inside the block. The caller holds the lock of its path's record."""
        self._written_paths.add(operation.path)
        if key := self._watch_file(operation.path):
            self._protect_content(self._states[key], operation, writes)
            self._states[key].is_replaced |= operation.mode is WriteMode.REPLACE
            if isinstance(key, tuple):
                self._record_write(self._states[key])
        if source_key := self._watch_file(operation.source_path):
            self._states.setdefault(source_key, _FileState(self._run_index))
        with contextlib.nullcontext() if key or operation.source_path else self._watch_creation(operation.path):
            yield

    @contextlib.contextmanager
    def _watch_creation(self, path: str) -> Iterator[None]:
        with self._lock:
            state = self._new_files[path] = _FileState(self._run_index, is_replaced=True)
        if watch_id := self._add_watch(directory := os.path.dirname(path)):
            self._directories[watch_id] = directory
        yield
        key = self._watch_file(path)
        with self._lock:
            self._apply_events()
            del self._new_files[path]
            if key:
                self._states[key] = state
            if self._inotify and watch_id and directory not in map(os.path.dirname, self._new_files):
                self._inotify.remove_watch(watch_id)
                del self._directories[watch_id]

    def _protect_content(self, state: _FileState, operation: FileOperation, writes: TaskWrites) -> None:
        self._apply_events()
        if operation.mode is WriteMode.APPEND or state.expected or state.unread_run in (None, self._run_index):
            return
        path, is_update = operation.path, operation.mode is WriteMode.UPDATE
        status, is_unlinked = os.lstat(path), operation.mode is WriteMode.REMOVE or operation.source_path
        if LOCK_NAME.search(path) or (is_unlinked and status.st_nlink > 1):
            return
        if (size := status.st_size) and writes.classify_file(path) is FileKind.RESULT:
            with self._ignore_reads(state):
                digest = hash_prefix(path, size)
            state.expected = ExpectedContent(0, os.fsencode(path), b"", size, digest, is_update, is_update)
            state.is_intact = True
            self._overwritten_states.append(state)

    def record_mapping(self, path: str) -> None:
        """A read through a writable mapping raises no event."""
        if key := self._watch_file(path):
            self._apply_events()
            self._states[key].unread_run = None

    def take_read_files(self) -> Iterator[os.stat_result]:
        """Yield the files that the finished run has replaced, and that were read afterwards."""
        while self._written_paths:
            key = self._watch_file(path := self._written_paths.pop())
            state = self._states.get(key) if key else None
            if state and state.is_replaced and state.unread_run is None and (status := get_file_status(path)):
                yield status

    def finish_run(self, writes: TaskWrites) -> None:
        """Raise if the run, whose last process has exited, has destroyed a result."""
        self._apply_events()
        while self._overwritten_states:
            state = self._overwritten_states.pop()
            if expected := state.expected:
                key = self._watch_file(path := os.fsdecode(expected.path))
                with self._ignore_reads(self._states[key] if key else state):
                    if writes.is_destroyed(expected):
                        raise ShareError(
                            "output_overwritten",
                            f"the command runs once a file, and overwrote or removed {writes.format_name(path)!r}, "
                            f"which an earlier run wrote and nothing has read{self._watch_error}: name each file "
                            "after its input, append to it, or remove it in the run that writes it",
                        )
            state.expected = None
        self._run_index += 1

    def close(self) -> None:
        self._is_closed.set()
