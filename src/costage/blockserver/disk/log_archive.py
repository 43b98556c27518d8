"""The files of the log archive on one disk, under `log-archive/`."""

import contextlib
import heapq
import os
import threading
from collections.abc import Iterator
from pathlib import Path

import msgspec

from costage.model.durable import create_directory, sync_directory, write_file
from costage.model.errors import UnavailableError
from costage.protocol.api.store_api import Position
from costage.protocol.block import log_archive
from costage.protocol.block.frames import DiskError
from costage.protocol.block.log_archive import CHUNK_SIZE, RECORD_LENGTH, ArchiveListing, Fence, StoredLog
from costage.store.disk_marker import read_marker, remove_marker, write_marker

_MAX_NAME_COUNT = 10_000


class ArchiveStore:
    """Thread-safe. Every request may wait for the disk."""

    def __init__(self, disk_directory: Path) -> None:
        self._directory = disk_directory / "log-archive"
        self._epoch_path, self._partial_path = self._directory / "epoch", self._directory / "partial"
        self._erased_path = self._directory / "erased"
        self._lock = threading.Lock()
        self._partial_name = ""
        self._saved_epoch = 0
        with contextlib.suppress(OSError, ValueError):
            self._saved_epoch = int(self._epoch_path.read_text())
        self._fence = Fence(self._saved_epoch)
        self._erased_position = Position()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._erased_position = msgspec.json.decode(self._erased_path.read_bytes(), type=Position)

    def handle_request(self, request: log_archive.ArchiveRequest, piece_count: int) -> object:
        try:
            with self._lock:
                return self._execute_request(request, piece_count)
        except OSError as error:
            raise DiskError(f"cannot use the log archive: {error}") from None

    def _execute_request(self, request: log_archive.ArchiveRequest, piece_count: int) -> object:
        match request:
            case log_archive.ListArchiveLogs(fence, persists_fence):
                self._fence = max(self._fence, fence)
                if persists_fence:
                    with contextlib.suppress(OSError):  # A full disk must still give its logs to a recovery.
                        self._save_epoch()
                logs = list(map(self._describe_log, self._iterate_names(log_archive.LOG_DIRECTORY)))
                has_files = bool(logs) or any(self._iterate_names(log_archive.SEGMENT_DIRECTORY))
                name, _, size = (read_marker(self._directory) or "").partition(" ")
                is_confirmed = any(log.name == name and log.size >= int(size) for log in logs)
                return ArchiveListing(
                    logs, has_files, piece_count, self._fence.epoch, is_confirmed, self._erased_position
                )
            case log_archive.ListArchiveNames(after_name):
                names = self._iterate_names(log_archive.LOG_DIRECTORY, log_archive.SEGMENT_DIRECTORY)
                return heapq.nsmallest(_MAX_NAME_COUNT, (name for name in names if name > after_name))
            case log_archive.ReadArchiveFile(name, offset):
                with contextlib.suppress(FileNotFoundError), (self._directory / name).open("rb") as file:
                    return os.pread(file.fileno(), CHUNK_SIZE, offset)
                return b""
            case log_archive.WriteArchiveFile():
                self._check_fence(request.fence)
                self._write_chunk(request)
            case log_archive.AppendArchiveFile(fence, name, offset, data):
                self._check_fence(fence)
                _append_data(self._directory / name, offset, data)
                if len(data) < CHUNK_SIZE:  # Otherwise the record, which brings an old copy up to date, may continue.
                    self._mark_log(name, offset + len(data))
            case log_archive.DeleteArchiveFiles(fence, names, erased_position):
                self._check_fence(fence)
                if self._erased_position.precedes(erased_position):
                    write_file(self._erased_path, msgspec.json.encode(erased_position))
                    self._erased_position = erased_position
                self._partial_path.unlink(missing_ok=True)
                for name in names:
                    (self._directory / name).unlink(missing_ok=True)
                for directory in {(self._directory / name).parent for name in names}:
                    sync_directory(directory)
        return None

    def _mark_log(self, name: str, size: int) -> None:
        try:
            write_marker(self._directory, f"{name} {size}")
        except OSError:
            remove_marker(self._directory)

    def _check_fence(self, fence: Fence) -> None:
        if fence < self._fence:
            raise UnavailableError(f"the log archive refuses {fence}: it has received {self._fence}")
        self._fence = fence
        self._save_epoch()

    def _save_epoch(self) -> None:
        if self._saved_epoch < self._fence.epoch or not self._epoch_path.exists():
            create_directory(self._directory)
            write_file(self._epoch_path, b"%d" % self._fence.epoch)
            self._saved_epoch = self._fence.epoch

    def _iterate_names(self, *directories: str) -> Iterator[str]:
        for directory in directories:
            with contextlib.suppress(FileNotFoundError), os.scandir(self._directory / directory) as entries:
                yield from (f"{directory}/{entry.name}" for entry in entries)

    def _describe_log(self, name: str) -> StoredLog:
        with (self._directory / name).open("rb") as file:
            descriptor, size = file.fileno(), os.fstat(file.fileno()).st_size
            # A killed predecessor may not have synced its last write, which the broker now counts.
            os.fdatasync(descriptor)
            sync_directory(self._directory / log_archive.LOG_DIRECTORY)
            if (end := size - RECORD_LENGTH.size) < 0:
                return StoredLog(name, size, b"")
            (length,) = RECORD_LENGTH.unpack(os.pread(descriptor, RECORD_LENGTH.size, end))
            is_valid = length <= min(end, CHUNK_SIZE)
            return StoredLog(name, size, os.pread(descriptor, length, end - length) if is_valid else b"")

    def _write_chunk(self, request: log_archive.WriteArchiveFile) -> None:
        if not request.offset:
            self._partial_path.unlink(missing_ok=True)
            self._partial_path.touch(0o600)
            self._partial_name = request.name
        if self._partial_name != request.name:
            raise UnavailableError(f"the log archive lacks the first {request.offset} bytes of {request.name}")
        _append_data(self._partial_path, request.offset, request.data)
        if request.is_last:
            path = self._directory / request.name
            create_directory(path.parent)
            self._partial_path.rename(path)
            sync_directory(path.parent)
            if path.parent.name == log_archive.LOG_DIRECTORY:
                self._mark_log(request.name, request.offset + len(request.data))


def _append_data(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b", buffering=0) as file:
        if (size := file.seek(0, os.SEEK_END)) != offset:
            raise UnavailableError(f"{path} has {size} bytes: expected {offset}")
        try:
            remaining = memoryview(data)
            while remaining:
                remaining = remaining[file.write(remaining) :]
            os.fdatasync(file.fileno())
        except OSError:
            # After a failed fsync, the page cache holds bytes that the disk lacks.
            file.truncate(offset)
            raise
