"""Detects an overwrite of a file that the private directories of several tasks link to, and therefore share."""

import contextlib
import os
import threading
from collections.abc import Iterator
from typing import NamedTuple

from costage.client.snapshots import DirectorySnapshot
from costage.worker.errors import ShareError

_SAMPLE_SIZE = 1 << 16


class _FileVersion(NamedTuple):
    inode: int
    size: int
    modified_at: int
    sample_hash: int


def _hash_sample(path: bytes, size: int) -> int:
    length = min(size, _SAMPLE_SIZE)
    with open(path, "rb") as file:
        return hash(os.pread(file.fileno(), length, 0) + os.pread(file.fileno(), length, size - length))


class LinkedFiles:
    """Thread-safe. An append is allowed, and so is a replacement by rename, which no write through a link causes."""

    def __init__(self, snapshot: DirectorySnapshot) -> None:
        self._names = {entry.data: os.fsdecode(entry.name) for entry in snapshot.entries if entry.is_shared_file}
        self._versions: dict[bytes, _FileVersion] = {}
        self._lock = threading.Lock()

    def _read_versions(self) -> dict[bytes, _FileVersion]:
        versions = {}
        with self._lock:
            for path in self._names:
                with contextlib.suppress(OSError):
                    status, cached = os.stat(path), self._versions.get(path)
                    key = status.st_ino, status.st_size, status.st_mtime_ns
                    if not cached or cached[:3] != key:
                        cached = _FileVersion(*key, _hash_sample(path, status.st_size))
                    versions[path] = cached
            self._versions = versions
        return versions

    @contextlib.contextmanager
    def check_task(self) -> Iterator[None]:
        old_versions = self._read_versions()
        yield
        for path, new in self._read_versions().items():
            if (old := old_versions.get(path)) and (old == new or old.inode != new.inode):
                continue
            with contextlib.suppress(OSError):
                if old and 0 < old.size < new.size and _hash_sample(path, old.size) == old.sample_hash:
                    continue
            raise ShareError(
                "output_overwritten",
                f"{self._names[path]!r} was overwritten while the task ran, and all tasks share it in the submit "
                "directory: if the command writes that file, remove it and submit the job again; otherwise retry",
            )
