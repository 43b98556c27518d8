"""Which originals of copied files a task opens, and which of them its job changes."""

import contextlib
import dataclasses
import os
import threading
import time
from pathlib import Path

from costage.worker.file_operations import FileOperation, WriteMode
from costage.worker.inotify import IN_CLOSE_NOWRITE, IN_CLOSE_WRITE, IN_MODIFY, IN_OPEN, Inotify
from costage.worker.overwrites import hash_prefix
from costage.worker.write_records import WriteRecords

_DRAIN_INTERVAL = 0.02


@dataclasses.dataclass
class _WatchedFile:
    """inotify names no process. A write belongs to the job unless it follows an untraced open for writing."""

    path: str
    expects_open: bool = False
    has_untraced_open: bool = False
    has_write: bool = False


class OriginalOpens:
    """Thread-safe."""

    def __init__(self, records: WriteRecords, digests: dict[bytes, bytes]) -> None:
        """`digests` is the result of `hash_originals`."""
        self.names = set(map(os.path.basename, digests))
        self._records = records
        self._digests = {os.fsdecode(path): digest for path, digest in digests.items() if digest}
        self._opened_files: dict[bytes, bool] = {}
        self._submitted_versions: set[tuple[str, int, int]] = set()
        self._inotify: Inotify | None = None
        self._watched_files: dict[int, _WatchedFile] = {}
        self._lock = threading.RLock()

    def record_operation(self, operation: FileOperation) -> None:
        """Call this just before `operation` is executed."""
        path, mode, flags, _ = operation
        self._apply_events()
        if path not in self._digests:
            return
        if mode is WriteMode.READ or (flags & os.O_RDWR and mode is not WriteMode.REPLACE):
            is_submitted, name = self._is_submitted(path), os.fsencode(path)
            with self._lock:
                self._opened_files[name] = is_submitted and self._opened_files.get(name, True)
        elif mode is not WriteMode.UPDATE or not flags & os.O_ACCMODE:
            self._records.record_change(path)
        if self._records.has_record(path) and not self._records.was_changed(path):
            with contextlib.suppress(OSError):  # Any change then counts as an edit.
                self._expect_open(path)

    def _is_submitted(self, path: str) -> bool:
        try:
            # Over NFS, only an open revalidates the cached status.
            with open(path, "rb", opener=lambda name, flags: os.open(name, flags | os.O_NONBLOCK)) as file:
                status = os.fstat(file.fileno())
            version = path, status.st_ino, status.st_ctime_ns
            if version in self._submitted_versions or (
                status.st_size and hash_prefix(path, status.st_size) == self._digests[path]
            ):
                self._submitted_versions.add(version)
        except OSError:
            return True  # The task's own open fails too.
        return version in self._submitted_versions

    def _expect_open(self, path: str) -> None:
        with self._lock:
            if not self._inotify:
                self._inotify = Inotify(IN_OPEN | IN_MODIFY | IN_CLOSE_WRITE | IN_CLOSE_NOWRITE)
                threading.Thread(target=self._drain_events, daemon=True).start()
            file = self._watched_files.setdefault(self._inotify.add_watch(Path(path)), _WatchedFile(path))
            self._apply_events()
            file.expects_open = True

    def _drain_events(self) -> None:
        # The kernel merges an event with an equal one at the end of its queue.
        while True:
            time.sleep(_DRAIN_INTERVAL)
            with contextlib.suppress(OSError):
                self._apply_events()

    def _apply_events(self) -> None:
        with self._lock:
            for watch_id, _, mask in self._inotify.iterate_events() if self._inotify else ():
                if not (file := self._watched_files.get(watch_id)):
                    continue
                if mask & IN_OPEN:
                    file.has_untraced_open, file.expects_open = not file.expects_open, False
                elif mask & IN_MODIFY:
                    file.has_write = True
                else:
                    file.has_untraced_open, file.has_write = False, file.has_write and bool(mask & IN_CLOSE_NOWRITE)
                if file.has_write and not file.has_untraced_open and self._inotify:
                    self._records.record_change(file.path)
                    self._inotify.remove_watch(watch_id)
                    del self._watched_files[watch_id]

    def take_opened_files(self) -> dict[bytes, bool]:
        """Return, for each original that was opened for reading, whether it had its submitted content at every open."""
        self._apply_events()
        opened_files, self._opened_files = self._opened_files, {}
        return opened_files
