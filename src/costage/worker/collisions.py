"""Notices files of the submit directory that workers without `--output` replace one after the other.

No unprivileged interface says which process opened a file. So supervisors record the files that were replaced about
once a command, shortly before a command's end or while one had them open. The agent discards those of single workers.
"""

import contextlib
import itertools
import os
import re
import select
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from costage.model.processes import list_descendants, list_process_directory, read_process_link
from costage.worker.inotify import IN_CLOSE_WRITE, IN_CREATE, IN_ISDIR, IN_MOVED_TO, Inotify
from costage.worker.mount import MOUNT_PREFIX

MAX_DIRECTORY_COUNT = 256
_SAMPLE_SIZE = 1 << 16
_EXIT_DELAY_MAX = 5.0
"""A file that was written longer before a command's end is attributed to a worker only if one had it open."""


@dataclass
class _FileHistory:
    write_count: int = 0
    size: int = 0
    sample_hash: int = hash(b"")
    is_replaced: bool = False
    is_attributed: bool = False
    is_reported: bool = False
    written_at: float = 0.0


def read_sample(descriptor: int, size: int) -> bytes:
    length = min(size, _SAMPLE_SIZE)
    return os.pread(descriptor, length, 0) + os.pread(descriptor, length, size - length)


class CollisionWatcher:
    def __init__(self, directory: Path, job_root: Path) -> None:
        """`job_root` holds the supervisors' own files, and may be below `directory`."""
        self._job_root = job_root.resolve()
        self._root = directory
        self._histories: dict[Path, _FileHistory] = {}
        self._numbered_paths: list[Path] = []
        self._lock = threading.Lock()
        self._inotify: Inotify | None = None
        # A host can run out of inotify instances, which is no reason to fail the job.
        with contextlib.suppress(OSError):
            self._inotify = Inotify(IN_CLOSE_WRITE | IN_MOVED_TO | IN_CREATE)
            self._watch_directory(directory)
            threading.Thread(target=self._watch_forever, args=[self._inotify.descriptor], daemon=True).start()

    def _watch_directory(self, directory: Path) -> None:
        is_own = directory.resolve().is_relative_to(self._job_root)
        if self._inotify and not is_own and self._inotify.count_watches() < MAX_DIRECTORY_COUNT:
            self._inotify.add_watch(directory)

    def _watch_forever(self, descriptor: int) -> None:
        for parent, names, _ in itertools.islice(os.walk(self._root), MAX_DIRECTORY_COUNT):
            # A refused listing on a job's mount would fail that job.
            names[:] = [name for name in names if not (_is_ignored(name) or os.path.ismount(Path(parent, name)))]
            for name in names:
                with self._lock, contextlib.suppress(OSError):
                    self._watch_directory(Path(parent, name))
            self._handle_events()
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        while poller.poll():
            self._handle_events()

    def _handle_events(self) -> None:
        with self._lock:
            for path, mask in self._inotify.read_events() if self._inotify else ():
                if mask & (IN_CLOSE_WRITE | IN_MOVED_TO | IN_CREATE) and not _is_ignored(path.name):
                    with contextlib.suppress(OSError):
                        self._handle_event(path, mask)

    def _handle_event(self, path: Path, mask: int) -> None:
        if mask & IN_ISDIR:
            self._watch_directory(path)
            return
        if path not in self._histories and re.search(r"\d", str(path.relative_to(self._root))):
            self._numbered_paths.append(path)
        if mask & IN_CREATE:
            # ROOT's RECREATE unlinks a file that another worker may still be writing.
            if history := self._histories.get(path):
                history.is_replaced = True
                history.is_attributed = history.is_attributed or _is_open_in_descendant(path)
            self._histories.setdefault(path, _FileHistory())
            return
        history = self._histories.setdefault(path, _FileHistory())
        history.write_count += 1
        history.written_at = time.monotonic()
        if not (path.is_file() and path.stat().st_size):
            return
        with path.open("rb") as file:
            # SQLite updates a shared file in place, under a lock.
            if (sample := read_sample(file.fileno(), history.size)) and not sample.startswith(b"SQLite format"):
                history.is_replaced |= hash(sample) != history.sample_hash
            size = os.fstat(file.fileno()).st_size
            if sample := read_sample(file.fileno(), size):
                history.size, history.sample_hash = size, hash(sample)

    def list_replaced_files(self, worker_count: int, command_count: int) -> list[str]:
        """Call it when a command has ended. `command_count` is the job's total. Each file is returned once."""
        self._handle_events()
        now, names = time.monotonic(), []
        with self._lock:
            for path, history in self._histories.items():
                history.is_attributed |= history.is_replaced and now - history.written_at < _EXIT_DELAY_MAX
                # Libraries create a file and then reopen it. A checkpoint is written more often than that.
                is_written_by_all = min(worker_count, 3) <= history.write_count <= 3 * command_count
                is_new = history.is_attributed and not history.is_reported
                if is_new and history.size and is_written_by_all and path.exists():
                    history.is_reported = True
                    names.append(self._format_name(path))
        return names

    def take_numbered_files(self, command: Sequence[str]) -> list[str]:
        """Return the new files whose names have digits, except those that `command` gives to all tasks."""
        with self._lock:
            paths, self._numbered_paths = self._numbered_paths, []
        words = {os.path.normpath(word) for word in re.findall(r"[\w./+${}-]+", " ".join(command))}
        return [name for name in map(self._format_name, paths) if name not in words]

    def _format_name(self, path: Path) -> str:
        return os.fsencode(path.relative_to(self._root)).decode(errors="replace")


def _is_ignored(name: str) -> bool:
    return name.startswith((".", MOUNT_PREFIX)) or name == "__pycache__"


def _is_open_in_descendant(path: Path) -> bool:
    target = os.path.realpath(path)
    return any(
        read_process_link(process_id, f"fd/{number}") == target
        for process_id in list_descendants(os.getpid())
        for number in list_process_directory(process_id, "fd")
    )
