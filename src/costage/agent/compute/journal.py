"""The append-only file that holds an attempt's records, its tasks' logs included."""

import contextlib
import os
import struct
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
from zlib_ng import zlib_ng

from costage.agent.compute.records import AttemptOpened, Record
from costage.model.errors import IntegrityError

_FIELDS = struct.Struct("<II")
"""The length and the CRC of the body."""
_HEADER = struct.Struct("<III")
"""`_FIELDS` and their own CRC, which tells a damaged length from an interrupted append."""
_decoder: msgspec.msgpack.Decoder[Record] = msgspec.msgpack.Decoder(Record)


def encode_records(records: Iterable[Record]) -> bytes:
    parts: list[bytes] = []
    for body in map(msgspec.msgpack.encode, records):
        fields = len(body), zlib_ng.crc32(body)
        parts += _HEADER.pack(*fields, zlib_ng.crc32(_FIELDS.pack(*fields))), body
    return b"".join(parts)


def read_record(file: BinaryIO) -> Record | None:
    """Return None at the end of the whole records. Raise IntegrityError at a damaged one."""
    if len(header := file.read(_HEADER.size)) < _HEADER.size:
        return None
    length, checksum, header_checksum = _HEADER.unpack(header)
    is_intact = zlib_ng.crc32(header[: _FIELDS.size]) == header_checksum
    if is_intact and len(body := file.read(length)) < length:
        return None
    if not is_intact or zlib_ng.crc32(body) != checksum:
        raise IntegrityError(f"a record of {file.name} has a wrong checksum")
    try:
        return _decoder.decode(body)
    except msgspec.DecodeError as error:
        raise IntegrityError(f"cannot decode a record of {file.name}: {error}") from None


def iterate_records(path: Path, offset: int = 0) -> Iterator[tuple[Record, int]]:
    """Yield each record from `offset` on, with the offset of its end."""
    with path.open("rb") as file:
        file.seek(offset)
        while record := read_record(file):
            yield record, file.tell()


def read_opening(path: Path) -> AttemptOpened | None:
    """Return the first record, or None if the journal is missing or unreadable."""
    with contextlib.suppress(OSError, IntegrityError), path.open("rb") as file:
        if isinstance(record := read_record(file), AttemptOpened):
            return record
    return None


class JournalWriter:
    def __init__(self, path: Path, size: int) -> None:
        """Drop what follows the `size` bytes of intact records, and sync those after a possible crash."""
        self.size = size
        self._has_failed = False
        self._descriptor = os.open(path, os.O_WRONLY | os.O_DSYNC)
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        os.ftruncate(self._descriptor, size)
        os.fdatasync(self._descriptor)

    def is_lost(self) -> bool:
        """Return whether the file was removed or cut short."""
        status = os.fstat(self._descriptor)
        return not status.st_nlink or status.st_size < self.size

    def append_data(self, data: bytes) -> None:
        """Durably. It is one system call, because each makes the event loop's thread wait for the interpreter lock."""
        if self._has_failed:
            os.ftruncate(self._descriptor, self.size)
        self._has_failed, written_size = True, 0
        while written_size < len(data):
            written_size += os.pwrite(self._descriptor, memoryview(data)[written_size:], self.size + written_size)
        self._has_failed, self.size = False, self.size + written_size
