"""Records of `costage archive`, which moves outputs to tape."""

import enum

import msgspec

from costage.model.records import FileInfo, Record


class StoredFile(msgspec.Struct, frozen=True):
    """What the tape system knows about a file."""

    size: int
    checksum: str
    is_on_tape: bool
    """False while it is only on the system's disks."""
    cartridge: str | None = None
    position: int = 0


class TapeRequestState(enum.StrEnum):
    CHECKING = "checking"
    """Movers ask the tape system whether the names are free."""
    WRITING = "writing"
    """All names were free, so a file that appears with the expected size and checksum is the request's own."""
    PUBLISHING = "publishing"
    """Tape has all files. One delta gives them their catalog names."""
    COMPLETED = "completed"
    FAILED = "failed"
    CANCELLED = "cancelled"

    @property
    def is_final(self) -> bool:
        return self in (self.COMPLETED, self.FAILED, self.CANCELLED)


class TapeRequest(Record, frozen=True):
    request_id: int
    """A hash of `source` and `destination`, so a repetition finds the record."""
    user: str
    source: str
    destination: str
    state: TapeRequestState
    requested_at: float
    file_count: int
    total_size: int
    ended_at: float | None = None
    reason: str = ""


class TapeWrite(Record, frozen=True):
    """One file of a request. If a mover may have written it, it outlasts a failure, so that a repetition resumes."""

    path: str
    request_id: int
    source: FileInfo
    movers: tuple[str, ...] = ()
    """Committed before a mover may upload the file. Each may have left a temporary file."""
    corrupt_count: int = 0
    tape_position: tuple[str | None, int] | None = None
    """Set once the tape system has confirmed a tape copy with the size and checksum of `source`."""
