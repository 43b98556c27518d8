"""Notices files of the submit directory that workers without `--output` replace one after the other.

No unprivileged interface says which process opened a file. So supervisors record the files that were replaced about
once a command, shortly before a command's end or while one had them open. The agent discards those of single workers.
"""

import contextlib
import ctypes
import itertools
import os
import select
import struct
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from costage.model.linux import call_libc
from costage.worker.process_tree import list_descendants, list_process_directory

MAX_DIRECTORY_COUNT = 256
_IN_CLOSE_WRITE, _IN_MOVED_TO, _IN_CREATE, _IN_ISDIR = 0x8, 0x80, 0x100, 0x40000000
_EVENT_HEADER = struct.Struct("iI4xI")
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
    written_at: float = 0.0


def _read_sample(descriptor: int, size: int) -> bytes:
    length = min(size, _SAMPLE_SIZE)
    return os.pread(descriptor, length, 0) + os.pread(descriptor, length, size - length)


class CollisionWatcher:
    def __init__(self, directory: Path) -> None:
        self._root = directory
        self._directories: dict[int, Path] = {}
        self._histories: dict[Path, _FileHistory] = {}
        self._lock = threading.Lock()
        self._descriptor = -1
        # A host can run out of inotify instances, which is no reason to fail the job.
        with contextlib.suppress(OSError):
            self._descriptor = call_libc("inotify_init1", os.O_CLOEXEC | os.O_NONBLOCK)
            self._watch_directory(directory)
            threading.Thread(target=self._watch_forever, daemon=True).start()

    def _watch_directory(self, directory: Path) -> None:
        if len(self._directories) < MAX_DIRECTORY_COUNT:
            mask = ctypes.c_uint32(_IN_CLOSE_WRITE | _IN_MOVED_TO | _IN_CREATE)
            self._directories[call_libc("inotify_add_watch", self._descriptor, bytes(directory), mask)] = directory

    def _watch_forever(self) -> None:
        for parent, names, _ in itertools.islice(os.walk(self._root), MAX_DIRECTORY_COUNT):
            names[:] = [name for name in names if not _is_ignored(name)]
            for name in names:
                with self._lock, contextlib.suppress(OSError):
                    self._watch_directory(Path(parent, name))
            self._handle_events()
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        while poller.poll():
            self._handle_events()

    def _handle_events(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            data, offset = os.read(self._descriptor, 1 << 20), 0
            while offset < len(data):
                watch_id, mask, length = _EVENT_HEADER.unpack_from(data, offset)
                offset += _EVENT_HEADER.size + length
                name = os.fsdecode(data[offset - length : offset].rstrip(b"\0"))
                if name and not _is_ignored(name):
                    with contextlib.suppress(OSError):
                        self._handle_event(self._directories[watch_id] / name, mask)

    def _handle_event(self, path: Path, mask: int) -> None:
        if mask & _IN_ISDIR:
            self._watch_directory(path)
            return
        if mask & _IN_CREATE:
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
            if (sample := _read_sample(file.fileno(), history.size)) and not sample.startswith(b"SQLite format"):
                history.is_replaced |= hash(sample) != history.sample_hash
            size = os.fstat(file.fileno()).st_size
            if sample := _read_sample(file.fileno(), size):
                history.size, history.sample_hash = size, hash(sample)

    def list_replaced_files(self, worker_count: int, command_count: int) -> list[str]:
        """Call it when a command has ended. `command_count` is the job's total."""
        self._handle_events()
        now, names = time.monotonic(), []
        with self._lock:
            for path, history in self._histories.items():
                history.is_attributed |= history.is_replaced and now - history.written_at < _EXIT_DELAY_MAX
                # Libraries create a file and then reopen it. A checkpoint is written more often than that.
                is_written_by_all = min(worker_count, 3) <= history.write_count <= 3 * command_count
                if history.is_attributed and history.size and is_written_by_all and path.exists():
                    names.append(os.fsencode(path.relative_to(self._root)).decode(errors="replace"))
        return names


def _is_ignored(name: str) -> bool:
    return name.startswith(".") or name == "__pycache__"


def _is_open_in_descendant(path: Path) -> bool:
    for process_id in list_descendants(os.getpid()):
        for number in list_process_directory(process_id, "fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{process_id}/fd/{number}") == os.path.realpath(path):
                    return True
    return False
