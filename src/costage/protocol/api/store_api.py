"""Requests that copy the control state and the catalog between brokers and agents."""

from collections.abc import Iterable

import msgspec

from costage.model.segments import ArchiveFile
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, Request

MAX_SEGMENT_FILE_COUNT = 20_000
POSITION_PATH = "/v1/position"
"""Gives the epoch and sequence of an agent's or a broker's state. It takes no token: etcd's hosts cannot sign one."""


class Position(msgspec.Struct, frozen=True):
    """Identifies a delta together with the history before it."""

    epoch: int = 0
    sequence: int = 0
    digest: bytes = b""

    def precedes(self, other: "Position") -> bool:
        return (self.epoch, self.sequence) < (other.epoch, other.sequence)


def find_latest(positions: Iterable[Position]) -> Position:
    return max(positions, key=lambda position: (position.epoch, position.sequence), default=Position())


class PeerStatus(msgspec.Struct, frozen=True):
    position: Position
    is_following: bool
    """Whether the peer receives new deltas, or writes them."""
    missing_segment_count: int
    archived_position: Position = Position()
    """The latest in the log archive at the peer's site, if the request asks for it."""
    recovery_obstacle: str = ""
    """Why this broker, which has won the election, cannot recover the control state yet."""
    is_witness: bool = False
    """See `StateFollower.is_witness`."""
    time: float = 0.0
    """The peer's clock."""
    impairments: tuple[str, ...] = ()
    """Why this broker leaves the leadership to others."""
    is_leading: bool = False
    """This broker has a lease, and has excluded a loss of deltas since that last lapsed."""


class GetPeerStatus(Request[PeerStatus], frozen=True):
    with_archive: bool = False


class SnapshotPart(msgspec.Struct, frozen=True):
    checkpoint: bytes
    pages: dict[str, bytes]
    next_index: int | None


class ReadSnapshot(Request[SnapshotPart], frozen=True):
    """Read the peer's copy of the control state. Index 0 takes a new snapshot."""

    start_index: int


class ReadEnvironments(Request[dict[bytes, bytes]], frozen=True):
    """Read the peer's first encrypted environments whose etcd keys follow `after_key`."""

    after_key: bytes


class ReadSegment(Request[bytes], frozen=True):
    segment_id: str


class WriteSegment(Request[None], frozen=True):
    """Returns once the segment is fsynced."""

    data: bytes


class StagedSegment(msgspec.Struct, frozen=True):
    """A segment that is on disk at two sites, but not yet part of the catalog."""

    segment_id: str
    file_count: int
    updated_file_count: int
    first_path: str
    last_path: str
    catalog_version: str
    """The id of the latest segment of archive files that the files were checked against."""
    staged_at: float
    removed_file_ids: tuple[int, ...] = ()


class StagingResult(msgspec.Struct, frozen=True):
    segment: StagedSegment | None
    """None if nothing would change."""
    replacements: list[str]
    conflicts: list[str]
    """The files that were skipped. As in `replacements`, each message starts with a path and a colon."""


class StageSegment(BrokerRequest[StagingResult], frozen=True):
    files: tuple[ArchiveFile, ...] = ()
    """In path order."""
    removed_path: str | None = None
    """Instead of `files`: remove this file, or the first `MAX_SEGMENT_FILE_COUNT` files below this directory."""


class CommitSegments(ChangeRequest[int], frozen=True):
    """Add all the segments or none, and return a delta's sequence. After ConflictError they must be staged again."""

    segments: tuple[StagedSegment, ...]

    def list_subjects(self) -> list[str]:
        return []  # Each segment names the version of the catalog that it extends.

    def needs_receipt(self) -> bool:
        return False
