"""The commands that the drive scheduler gives its shell, and the events with which the shell answers."""

import msgspec

from costage.model.records import ClusterMap, FileInfo, RecallCause, ReplicaLocation
from costage.protocol.api.mover_api import WriteOrder, WriteResult


class LedgerEntry(msgspec.Struct, frozen=True):
    """What a mover remembers of its latest recall of a file."""

    file: FileInfo
    requested_at: float
    """Identifies the order."""
    read_at: float
    failed_read_count: int = 0
    is_delivered: bool = False
    """The broker has confirmed a sealed replica."""


class MountCartridge(msgspec.Struct, frozen=True):
    """Answered by `CartridgeMounted`, `CartridgeBusy` or `DriveFailed`."""

    cartridge: str


class CheckDrive(msgspec.Struct, frozen=True):
    """Release the cartridge, and check the drive and the spool. Answered by `DriveReady` or `DriveFailed`."""


class PrefetchFiles(msgspec.Struct, frozen=True):
    """Announce all unread files to a tape system that has a queue. Answered by `FilesPrefetched` or `DriveFailed`."""

    files: list[FileInfo]
    withdrawn_files: tuple[FileInfo, ...] = ()


class ReadFile(msgspec.Struct, frozen=True):
    """Save `entry`, read what the spool lacks of the file, and verify the whole file.

    Answered by `ReadSucceeded`, by `ReadFailed`, which empties the spool file, or by `ReadDeferred` or `DriveFailed`,
    which keep it.
    """

    entry: LedgerEntry
    cause: RecallCause | None
    """Why bytes are read again within the recall window."""
    needs_mount: bool = False


class WriteFile(msgspec.Struct, frozen=True):
    """Answered by `WriteEnded` or `DriveFailed`."""

    order: WriteOrder
    cluster_map: ClusterMap


class SendFile(msgspec.Struct, frozen=True):
    """Write a verified spool file as a replica. Unless cancelled, answered by `SendSucceeded` or `SendFailed`."""

    file: FileInfo
    destination: ReplicaLocation


class CancelSend(msgspec.Struct, frozen=True):
    file: FileInfo


class DeleteSpoolFile(msgspec.Struct, frozen=True):
    """Save `entry`, then delete the spool file, before any later command uses it."""

    entry: LedgerEntry


Command = MountCartridge | CheckDrive | PrefetchFiles | ReadFile | WriteFile | SendFile | CancelSend | DeleteSpoolFile


class CartridgeMounted(msgspec.Struct, frozen=True):
    cartridge: str


class CartridgeBusy(msgspec.Struct, frozen=True):
    cartridge: str


class DriveReady(msgspec.Struct, frozen=True):
    pass


class DriveFailed(msgspec.Struct, frozen=True):
    """The drive or the spool's disk is out of service."""

    message: str


class DriveStalled(msgspec.Struct, frozen=True):
    """The present drive command makes no progress. Its answer is still due."""

    message: str


class FilesPrefetched(msgspec.Struct, frozen=True):
    ready_paths: set[str]


class ReadDeferred(msgspec.Struct, frozen=True):
    """The tape system could not deliver the file, but nothing shows that the file is at fault."""

    file: FileInfo
    message: str = ""
    spooled_size: int = 0


class ReadSucceeded(msgspec.Struct, frozen=True):
    file: FileInfo


class ReadFailed(msgspec.Struct, frozen=True):
    file: FileInfo
    message: str


class WriteEnded(msgspec.Struct, frozen=True):
    result: WriteResult


class SendSucceeded(msgspec.Struct, frozen=True):
    file: FileInfo
    may_lack_pieces: bool = False
    """Parity may have stood in for a server. Then `PiecesWritten` follows, if every server gets its piece."""


class PiecesWritten(msgspec.Struct, frozen=True):
    file: FileInfo


class SendFailed(msgspec.Struct, frozen=True):
    file: FileInfo
    is_spool_damaged: bool = False


ReadEvent = ReadSucceeded | ReadFailed | ReadDeferred
DriveEvent = CartridgeMounted | CartridgeBusy | DriveReady | DriveFailed | FilesPrefetched | ReadEvent | WriteEnded
Event = DriveEvent | DriveStalled | SendSucceeded | PiecesWritten | SendFailed
