"""What a supervisor tells its agent while it runs. A file carries it, so it survives the agent's restart."""

import os
import struct
import zlib
from pathlib import Path

import msgspec

from costage.model.jobs import Notice, WorkerUsage

REPORT_INTERVAL = 1.0
_HEADER = struct.Struct("<II")
"""The length and the CRC of the report that follows."""
_ALLOCATION_UNIT = 1 << 14


class SupervisorReport(msgspec.Struct, frozen=True):
    sequence: int
    """Increases with each report."""
    usages: list[WorkerUsage]
    notices: list[Notice]
    is_final: bool = False


def write_report(path: Path, report: SupervisorReport) -> None:
    """Overwrite the previous report in place, which needs no new space on a full disk."""
    body = msgspec.msgpack.encode(report)
    data = _HEADER.pack(len(body), zlib.crc32(body)) + body
    # Closing makes the data visible to the agent over NFS.
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data + bytes(-len(data) % _ALLOCATION_UNIT))


def decode_report(data: bytes) -> SupervisorReport | None:
    """Return None if `data` is malformed, or was read during a write."""
    try:
        length, checksum = _HEADER.unpack_from(data)
        body = data[_HEADER.size : _HEADER.size + length]
        return msgspec.msgpack.decode(body, type=SupervisorReport) if zlib.crc32(body) == checksum else None
    except (struct.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
