"""The management requests for the log archive. A block server stores its files without interpreting them."""

import struct
from typing import Annotated, NamedTuple

import msgspec

from costage.protocol.api.store_api import Position

LOG_DIRECTORY = "logs"
SEGMENT_DIRECTORY = "segments"
CHUNK_SIZE = 1 << 20
RECORD_LENGTH = struct.Struct("<I")
"""It precedes and follows each record of a file, so that the last record can be read without the others."""

FileName = Annotated[str, msgspec.Meta(pattern=rf"\A({LOG_DIRECTORY}|{SEGMENT_DIRECTORY})/[0-9a-f-]{{1,128}}\Z")]
Offset = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]


class Fence(NamedTuple):
    """A server refuses a change under an earlier fence than the latest that it has received."""

    epoch: int = 0
    serial_number: int = 0


class StoredLog(msgspec.Struct, frozen=True):
    name: str
    size: int
    last_record: bytes
    """Empty if its length exceeds `CHUNK_SIZE` or the file."""


class ArchiveListing(msgspec.Struct, frozen=True):
    logs: list[StoredLog]
    has_files: bool
    piece_count: int
    epoch: int
    """That of the latest fence."""
    is_confirmed: bool = False
    """The disk has the last write to a log since the host booted, so it has not been rolled back."""
    erased_position: Position = Position()
    """The latest that a deleted copy had reached."""


class _Request(msgspec.Struct, frozen=True, tag=True):
    pass


class ListArchiveLogs(_Request, frozen=True):
    fence: Fence = Fence()
    persists_fence: bool = False
    """Otherwise a restart forgets `fence`, until a change has quoted it."""


class ListArchiveNames(_Request, frozen=True):
    """The reply has the next names in ascending order, so logs precede segments."""

    after_name: str = ""


class ReadArchiveFile(_Request, frozen=True):
    """The reply has up to `CHUNK_SIZE` bytes, and none if the file is absent."""

    name: FileName
    offset: Offset


class WriteArchiveFile(_Request, frozen=True):
    """Store the next chunk of a new file, which gets its name atomically with the last one."""

    fence: Fence
    name: FileName
    offset: Offset
    data: bytes
    is_last: bool


class AppendArchiveFile(_Request, frozen=True):
    """Extend a file of exactly `offset` bytes, and reply after one `fdatasync`."""

    fence: Fence
    name: FileName
    offset: Offset
    data: bytes


class DeleteArchiveFiles(_Request, frozen=True):
    fence: Fence
    names: list[FileName]
    erased_position: Position = Position()


ArchiveRequest = (
    ListArchiveLogs | ListArchiveNames | ReadArchiveFile | WriteArchiveFile | AppendArchiveFile | DeleteArchiveFiles
)
