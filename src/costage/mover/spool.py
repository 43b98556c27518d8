"""The mover's local copies of recalled files. Methods block, and different files may be used concurrently.

A data file is a prefix of the archive file, so its size is the offset at which an interrupted read resumes. Nothing
here is trusted after a restart: the archive checksum is then computed again from the data file.
"""

import contextlib
import errno
import os
import shutil
import tempfile
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from costage.model.checksums import Hasher, get_algorithm
from costage.model.errors import IntegrityError
from costage.model.layout import BLOCK_SIZE
from costage.model.records import FileInfo
from costage.model.tags import TAGS_SIZE, TaggedBlock, tag_block, verify_block
from costage.model.units import format_size
from costage.tape.drive import TapeDrive, TapeFile, TapeReadError

SHORTAGE_TIMEOUT = 60.0
"""After a file did not fit on the disk, the spool is out of service until it would fit, but at most this long."""


def convert_to_tape_file(file: FileInfo) -> TapeFile:
    return TapeFile(file.path, file.size, file.checksum, file.cartridge or "", file.position)


class SpoolDamagedError(IntegrityError):
    """A verified spool file is missing, unreadable, or no longer matches its tags."""


class _Digester:
    """Computes the archive checksum and the tags in one pass over chunks of any size."""

    def __init__(self, file: FileInfo, tags_file: BinaryIO) -> None:
        self.size = 0
        self._file = file
        self._tags_file = tags_file
        self._hasher = Hasher(get_algorithm(file.checksum))
        self._block_number = 0
        self._partial_block = bytearray()

    def update(self, chunk: bytes) -> None:
        self.size += len(chunk)
        if self.size > self._file.size:
            raise TapeReadError(f"the file is longer than the expected {self._file.size} bytes")
        self._hasher.update(chunk)
        remainder = memoryview(chunk)
        while remainder:
            length = BLOCK_SIZE - len(self._partial_block)
            part, remainder = remainder[:length], remainder[length:]
            if len(part) == BLOCK_SIZE:
                self._write_tags(part)
            else:
                self._partial_block += part
                if len(self._partial_block) == BLOCK_SIZE:
                    self._write_tags(self._partial_block)

    def _write_tags(self, block: bytearray | memoryview) -> None:
        self._tags_file.write(tag_block(self._file.content_id, self._block_number, block).tags)
        self._block_number += 1
        self._partial_block = bytearray()

    def finish_and_verify(self) -> None:
        if self._partial_block:
            self._write_tags(self._partial_block)
        if self.size != self._file.size:
            raise TapeReadError(f"expected {self._file.size} bytes, read {self.size}")
        if (checksum := self._hasher.get_checksum()) != self._file.checksum:
            raise TapeReadError(f"expected checksum {self._file.checksum}, computed {checksum}")


class SpoolReader:
    """Reads a verified spool file, also after its deletion. Garbage collection closes it, after the last read."""

    def __init__(self, file: FileInfo, data_path: Path, tags_path: Path) -> None:
        self._file = file
        self._descriptors: list[int] = []
        try:
            for path in (data_path, tags_path):
                self._descriptors.append(os.open(path, os.O_RDONLY))
                weakref.finalize(self, os.close, self._descriptors[-1])
        except FileNotFoundError as error:
            raise SpoolDamagedError(f"the spool file of {file.path} is missing: {error}") from None

    def read_block(self, number: int) -> TaggedBlock:
        data_descriptor, tags_descriptor = self._descriptors
        try:
            data = os.pread(data_descriptor, BLOCK_SIZE, number * BLOCK_SIZE)
            block = TaggedBlock(number, data, os.pread(tags_descriptor, TAGS_SIZE, number * TAGS_SIZE))
        except OSError as error:
            raise SpoolDamagedError(f"cannot read the spool file of {self._file.path}: {error}") from None
        if not verify_block(self._file.content_id, block):
            raise SpoolDamagedError(f"block {number} of the spool file of {self._file.path} does not match its tag")
        return block


class Spool:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.disk_size = shutil.disk_usage(directory).total
        self._shortage_size, self._shortage_end = 0, 0.0
        self._previous_sizes: dict[int, int] = {}
        self._synced_sizes: dict[int, int] = {}

    def _get_paths(self, content_id: int) -> tuple[Path, Path]:
        return self._directory / f"{content_id:016x}.data", self._directory / f"{content_id:016x}.tags"

    def list_sizes(self) -> dict[int, int]:
        """Return the byte count of each spool file, by content id."""
        sizes = {}
        for path in self._directory.glob("*.data"):
            with contextlib.suppress(FileNotFoundError):
                sizes[int(path.stem, 16)] = path.stat().st_size
        return sizes

    def sync_waiting_files(self) -> None:
        """Fsync the files that are unchanged since the previous call. Those that are sent sooner cost no disk write."""
        sizes = self.list_sizes()
        waiting_sizes = sizes.items() & self._previous_sizes.items()
        for content_id, _ in waiting_sizes - self._synced_sizes.items():
            with contextlib.suppress(FileNotFoundError), self._get_paths(content_id)[0].open("rb") as data_file:
                os.fsync(data_file)
        self._previous_sizes, self._synced_sizes = sizes, dict(waiting_sizes)

    def _check_free_space(self, size: int) -> None:
        if size > (free_size := shutil.disk_usage(self._directory).free):
            if time.monotonic() >= self._shortage_end:
                self._shortage_size, self._shortage_end = size, time.monotonic() + SHORTAGE_TIMEOUT
            text = f"a file needs {format_size(size)}, but {self._directory} has {format_size(free_size)} free"
            raise OSError(errno.ENOSPC, text)

    def check_writable(self) -> None:
        if time.monotonic() < self._shortage_end:
            self._check_free_space(self._shortage_size)
        with tempfile.TemporaryFile(dir=self._directory) as probe:
            probe.write(bytes(2 * BLOCK_SIZE))

    def recall_file(self, file: FileInfo, drive: TapeDrive, report_progress: Callable[[], None]) -> None:
        """Complete the spool file from `drive`, and raise `TapeReadError` unless it matches the archive's checksum."""
        data_path, tags_path = self._get_paths(file.content_id)
        with data_path.open("a+b") as data_file, tags_path.open("wb") as tags_file:
            digester = _Digester(file, tags_file)
            if (size := data_file.tell()) < file.size and size % BLOCK_SIZE:
                # The transfer of this block was interrupted, so the drive does not count it as read.
                data_file.truncate(size - size % BLOCK_SIZE)
            data_file.seek(0)
            while chunk := data_file.read(BLOCK_SIZE):
                digester.update(chunk)
                report_progress()

            def write_chunk(chunk: bytes) -> None:
                report_progress()
                digester.update(chunk)
                data_file.write(chunk)
                data_file.flush()

            if digester.size < file.size:
                self._check_free_space(file.size - digester.size)
                drive.read_file(convert_to_tape_file(file), digester.size, write_chunk)
            digester.finish_and_verify()

    def open_file(self, file: FileInfo) -> SpoolReader:
        return SpoolReader(file, *self._get_paths(file.content_id))

    def delete_file(self, content_id: int) -> None:
        for path in reversed(self._get_paths(content_id)):
            path.unlink(missing_ok=True)
