"""The append-only file that holds an attempt's records, its tasks' logs included."""

import contextlib
import os
import struct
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


def append_records(path: Path, offset: int, records: Iterable[Record]) -> int:
    """Durably replace what follows `offset`, such as the rest of a failed append, and return the new size."""
    with path.open("r+b") as file:
        if file.seek(0, os.SEEK_END) < offset:
            raise FileNotFoundError(f"{path} is shorter than the {offset} bytes that were written to it")
        if file.tell() > offset:
            file.truncate(file.seek(offset))
        file.write(encode_records(records))
        file.flush()
        os.fdatasync(file.fileno())
        return file.tell()
