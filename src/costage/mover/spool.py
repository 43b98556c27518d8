"""The mover's local copies of recalled files. Methods block, and different files may be used concurrently.

A data file is a prefix of the archive file, so its size is the offset at which an interrupted read resumes. Nothing
here is fsynced or trusted after a restart: the archive checksum is then computed again from the data file.
"""

import os
import tempfile
import weakref
from pathlib import Path
from typing import BinaryIO

from costage.model.checksums import Hasher, get_algorithm
from costage.model.errors import IntegrityError
from costage.model.layout import BLOCK_SIZE
from costage.model.records import FileInfo
from costage.model.tags import TAGS_SIZE, TaggedBlock, tag_block, verify_block
from costage.tape.drive import TapeDrive, TapeFile, TapeReadError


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

    def _get_paths(self, content_id: int) -> tuple[Path, Path]:
        return self._directory / f"{content_id:016x}.data", self._directory / f"{content_id:016x}.tags"

    def list_sizes(self) -> dict[int, int]:
        """Return the byte count of each spool file, by content id."""
        return {int(path.stem, 16): path.stat().st_size for path in self._directory.glob("*.data")}

    def check_writable(self) -> None:
        with tempfile.TemporaryFile(dir=self._directory) as probe:
            probe.write(bytes(2 * BLOCK_SIZE))

    def recall_file(self, file: FileInfo, drive: TapeDrive) -> None:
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

            def write_chunk(chunk: bytes) -> None:
                digester.update(chunk)
                data_file.write(chunk)
                data_file.flush()

            if digester.size < file.size:
                tape_file = TapeFile(file.path, file.size, file.checksum, file.cartridge or "", file.position)
                drive.read_file(tape_file, digester.size, write_chunk)
            digester.finish_and_verify()

    def open_file(self, file: FileInfo) -> SpoolReader:
        return SpoolReader(file, *self._get_paths(file.content_id))

    def delete_file(self, content_id: int) -> None:
        for path in reversed(self._get_paths(content_id)):
            path.unlink(missing_ok=True)
