"""The shared memory through which the processes of one job on one machine exchange counters and notices."""

import contextlib
import enum
import fcntl
import hashlib
import itertools
import mmap
import os
import shutil
import time
import weakref
from pathlib import Path
from typing import TypeVar

import msgspec

from costage.client.starvation import HISTORY_SIZE, SHORTFALL_WINDOW, TOTAL_COUNT, Cause
from costage.model.jobs import Notice

COUNTER_DIRECTORY_VARIABLE = "COSTAGE_COUNTER_DIRECTORY"
MOUNT_NAME = "mount"
"""Of the counters that carry the mount's heartbeat."""
_ROOT = Path("/dev/shm")
_PREFIX = "costage-counters-"
_UNUSED_DIRECTORY_LIFETIME = 2 * SHORTFALL_WINDOW
"""Counters outlive their process, because the worker's next one continues its measurement window."""
_UPDATED_AT, _PROCESS_ID, _DETAIL_AT, _DETAIL_CAUSE, _FIRST_CALLER = range(TOTAL_COUNT, TOTAL_COUNT + 5)
_CALLER_COUNT = 16
_DETAIL_OFFSET, _DETAIL_SIZE = 8 * (_FIRST_CALLER + _CALLER_COUNT), 1024
_FILE_SIZE = _DETAIL_OFFSET + _DETAIL_SIZE + HISTORY_SIZE
_DETAIL_LIFETIME = 10.0

_ValueT = TypeVar("_ValueT")


class CallerState(enum.IntEnum):
    """Of a thread that uses a mount, according to its latest request."""

    IN_HANDLER = -1
    WRITING = 0
    READING = 1


class Counters:
    """What one process counts for one worker. Each number is an aligned double, so no reader sees half of a write."""

    def __init__(self, descriptor: int = -1) -> None:
        self._memory = mmap.mmap(descriptor, _FILE_SIZE)
        self._values = memoryview(self._memory)[:_DETAIL_OFFSET].cast("d")
        self.totals = self._values[:TOTAL_COUNT]
        self.caller_ids = self._values[_FIRST_CALLER:].cast("B").cast("q")
        """The ids of the worker's threads that have used the mount last, each multiplied by its `CallerState`."""
        self.history = memoryview(self._memory)[-HISTORY_SIZE:]

    @property
    def updated_at(self) -> float:
        return self._values[_UPDATED_AT]

    @property
    def process_id(self) -> int:
        return int(self._values[_PROCESS_ID])

    def record_heartbeat(self, now: float) -> None:
        self._values[_UPDATED_AT], self._values[_PROCESS_ID] = now, os.getpid()

    def record_caller(self, thread_id: int, state: CallerState) -> None:
        self.caller_ids[thread_id % _CALLER_COUNT] = thread_id * state

    def set_detail(self, now: float, cause: Cause, text: str) -> None:
        data = text.encode(errors="replace")[:_DETAIL_SIZE].ljust(_DETAIL_SIZE)
        self._memory[_DETAIL_OFFSET : _DETAIL_OFFSET + _DETAIL_SIZE] = data
        self._values[_DETAIL_AT], self._values[_DETAIL_CAUSE] = now, cause

    def get_detail(self, now: float, cause: Cause) -> str:
        """Return the description of a recent long wait for `cause`, or nothing."""
        if self._values[_DETAIL_CAUSE] != cause or now - self._values[_DETAIL_AT] > _DETAIL_LIFETIME:
            return ""
        return self._memory[_DETAIL_OFFSET : _DETAIL_OFFSET + _DETAIL_SIZE].decode(errors="replace").rstrip()


class CounterDirectory:
    """Has the files `WORKER-NUMBER`, one for each concurrent process of a worker, and the JSON Lines file `notices`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._descriptor = os.open(path / "notices", os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o600)
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        fcntl.flock(self._descriptor, fcntl.LOCK_SH)
        self._notice_offset = 0
        self.record_use()

    def record_use(self) -> None:
        os.utime(self._descriptor)

    def acquire_counters(self, worker_name: str) -> Counters:
        """Return counters that no live process writes. They continue those of a process that has exited."""
        for number in itertools.count():
            descriptor = os.open(self.path / f"{worker_name}-{number}", os.O_RDWR | os.O_CREAT, 0o600)
            with open(descriptor, "r+b"), contextlib.suppress(BlockingIOError):
                # The mapping holds the lock until the process exits.
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return _map_counters(descriptor)
        raise AssertionError("unreachable")

    def list_file_names(self) -> list[str]:
        try:
            return [name for name in os.listdir(self.path) if "-" in name]
        except FileNotFoundError:
            return []  # systemd's RemoveIPC empties /dev/shm at a logout. New processes then measure themselves.

    def open_counters(self, file_name: str) -> Counters:
        with open(self.path / file_name, "r+b") as file:
            return _map_counters(file.fileno())

    def save_value(self, name: str, value: object) -> None:
        with contextlib.suppress(OSError):
            (self.path / name).write_bytes(msgspec.json.encode(value))

    def load_value(self, name: str, value_type: type[_ValueT]) -> _ValueT | None:
        """Return what an earlier process has saved, unless another is replacing it."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode((self.path / name).read_bytes(), type=value_type)
        return None

    def append_notice(self, notice: Notice) -> None:
        # If /dev/shm is full, the other processes get the notice from an agent.
        with contextlib.suppress(OSError):
            os.write(self._descriptor, b"\n" + msgspec.json.encode(notice) + b"\n")

    def read_new_notices(self) -> list[Notice]:
        new_size = os.fstat(self._descriptor).st_size - self._notice_offset
        lines, separator, _ = os.pread(self._descriptor, new_size, self._notice_offset).rpartition(b"\n")
        self._notice_offset += len(lines + separator)
        notices = []
        for line in lines.splitlines():
            with contextlib.suppress(msgspec.DecodeError):
                notices.append(msgspec.json.decode(line, type=Notice))
        return notices


def _map_counters(descriptor: int) -> Counters:
    # A store to an unallocated page of a full file system would raise SIGBUS.
    os.posix_fallocate(descriptor, 0, _FILE_SIZE)
    return Counters(descriptor)


def _get_directory_path(secret: str) -> Path:
    return _ROOT / f"{_PREFIX}{os.getuid()}-{hashlib.sha256(secret.encode()).hexdigest()}"


def create_counter_directory(secret: str) -> CounterDirectory:
    """Open or create the directory for `secret`, which other accounts must not be able to predict."""
    with contextlib.suppress(FileExistsError):
        _get_directory_path(secret).mkdir(mode=0o700)
        remove_unused_directories()
    return CounterDirectory(_get_directory_path(secret))


def remove_counter_directory(secret: str) -> None:
    shutil.rmtree(_get_directory_path(secret), ignore_errors=True)


def remove_unused_directories() -> None:
    """Remove what killed supervisors have left, and workers that exited before the end of their reservation."""
    for path in _ROOT.glob(f"{_PREFIX}{os.getuid()}-*"):
        with contextlib.suppress(OSError), open(path / "notices", "rb") as file:
            if time.time() - os.fstat(file.fileno()).st_mtime > _UNUSED_DIRECTORY_LIFETIME:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shutil.rmtree(path)
