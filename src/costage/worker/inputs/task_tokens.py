"""A token file for each worker, which names its running task. An HTTPS client has no other way to send that."""

import contextlib
import os
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from costage.protocol.auth.token_discovery import LIBRARY_COPY_SUFFIX, TASK_TOKEN_SUFFIX, format_task_suffix
from costage.worker.inotify import IN_ACCESS, IN_ONESHOT, Inotify
from costage.worker.pilot.directory import PilotDirectory

_RENEWAL_INTERVAL = 60.0


class TaskTokens:
    """Thread-safe."""

    def __init__(self, directory: PilotDirectory, worker_indexes: Iterable[int]) -> None:
        self._directory = directory
        self._task_suffixes: dict[int, str] = {}
        """By worker index."""
        self._renewed_at = time.monotonic()
        # Each system call waits for the GIL again, so one lock around all writes would serialize the starts of tasks.
        self._file_locks = {index: threading.Lock() for index in worker_indexes}
        self._watch_lock = threading.Lock()
        self._inotify: Inotify | None = None
        self._unread_paths: set[Path] = set()

    def watch_reads(self) -> None:
        """Without inotify, every token counts as read."""
        with contextlib.suppress(OSError):
            self._inotify = Inotify(IN_ACCESS | IN_ONESHOT)

    def _get_path(self, worker_index: int, suffix: str = "") -> Path:
        return self._directory.path / f"worker{worker_index}{TASK_TOKEN_SUFFIX}{suffix}"

    def write_token(self, worker_index: int, task_index: int, run_index: int = 0) -> Path:
        with self._file_locks[worker_index]:
            self._task_suffixes[worker_index] = format_task_suffix(task_index, run_index)
            self._write_files(worker_index, is_new_task=not run_index)
            return self._get_path(worker_index)

    def _write_files(self, worker_index: int, *, is_new_task: bool) -> None:
        token = (self._directory.token + self._task_suffixes[worker_index]).encode()
        for path in (self._get_path(worker_index), self._get_path(worker_index, LIBRARY_COPY_SUFFIX)):
            descriptor = os.open(temporary_path := Path(f"{path}.new"), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
            with open(descriptor, "wb") as file:
                file.write(token)
            if self._inotify:
                self._move_watch(self._inotify, path, temporary_path, is_new_task=is_new_task)
            temporary_path.replace(path)

    def _move_watch(self, inotify: Inotify, path: Path, temporary_path: Path, *, is_new_task: bool) -> None:
        with self._watch_lock:
            self._record_reads()
            if is_new_task or path in self._unread_paths:
                self._unread_paths.discard(path)
                with contextlib.suppress(OSError):
                    inotify.add_watch(temporary_path)
                    self._unread_paths.add(path)

    def _record_reads(self) -> None:
        if self._inotify:
            self._unread_paths -= {
                path.with_suffix("") for path, mask in self._inotify.read_events() if mask & IN_ACCESS
            }

    def was_read(self, worker_index: int, suffix: str = "") -> bool:
        """Return whether the worker's latest task may have read its token file, or the copy with `suffix`."""
        with self._watch_lock:
            self._record_reads()
            return self._get_path(worker_index, suffix) not in self._unread_paths

    def renew_tokens(self) -> None:
        """Follow the agent's renewals of the job's token. Call it periodically."""
        if time.monotonic() - self._renewed_at >= _RENEWAL_INTERVAL:
            self._renewed_at = time.monotonic()
            for worker_index in list(self._task_suffixes):
                with self._file_locks[worker_index], contextlib.suppress(OSError):
                    self._write_files(worker_index, is_new_task=False)
