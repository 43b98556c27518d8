"""What a supervisor tells its agent while it runs. A file carries it, so it survives the agent's restart."""

import os
import struct
import zlib
from pathlib import Path
from typing import TypeVar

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


class Progress(msgspec.Struct, frozen=True):
    """Bitmaps of a supervisor's tasks. It is written at each change."""

    started_tasks: bytes = b""
    exited_tasks: bytes = b""
    finished_tasks: bytes = b""
    grant_version: int = 0
    """Of the assignments that the supervisor obeys."""


_ReportT = TypeVar("_ReportT", SupervisorReport, Progress)


def write_report(path: Path, report: SupervisorReport | Progress) -> None:
    """Overwrite the previous report in place, which needs no new space on a full disk."""
    body = msgspec.msgpack.encode(report)
    data = _HEADER.pack(len(body), zlib.crc32(body)) + body
    # Closing makes the data visible to the agent over NFS.
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data + bytes(-len(data) % _ALLOCATION_UNIT))


def decode_report(data: bytes, report_type: type[_ReportT]) -> _ReportT | None:
    """Return None if `data` is malformed, or was read during a write."""
    try:
        length, checksum = _HEADER.unpack_from(data)
        body = data[_HEADER.size : _HEADER.size + length]
        return msgspec.msgpack.decode(body, type=report_type) if zlib.crc32(body) == checksum else None
    except (struct.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
