"""Requests about tape: from operators about recalls, and from users who move outputs there."""

import msgspec

from costage.model.paths import normalize_path
from costage.model.tape_writes import TapeRequestState
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest

ARCHIVE_LOOKUP_LIFETIME = 1.0
"""How long an open may reuse the lookup of a file outside its job's dataset. A catalog change waits this long."""


class RecallProblem(msgspec.Struct, frozen=True):
    path: str
    message: str
    failed_at: float | None = None


class RecallOverview(msgspec.Struct, frozen=True):
    pending_count: int
    failed: list[RecallProblem]
    """The files that are missing or corrupt."""
    deferred: list[RecallProblem]
    """The pending recalls whose latest attempt met a fault of the tape service."""
    mover_errors: dict[str, str]


class ListRecalls(BrokerRequest[RecallOverview], frozen=True):
    pass


class RetryRecalls(ChangeRequest[int], frozen=True):
    """Clear a batch of the failures up to `latest_failed_at`, and return their number."""

    latest_failed_at: float

    def list_subjects(self) -> list[str]:
        return []  # A delayed copy cannot clear a later failure.


class ArchiveStatus(msgspec.Struct, frozen=True):
    source: str
    destination: str
    user: str
    state: TapeRequestState
    reason: str
    """What the request waits for, or why it failed."""
    file_count: int
    total_size: int
    tape_file_count: int
    tape_size: int
    """Of the files whose tape copies are confirmed."""
    requested_at: float
    ended_at: float | None


class ArchiveOutputs(ChangeRequest[ArchiveStatus], frozen=True):
    source: str
    destination: str
    allow_incomplete: bool = False

    def list_subjects(self) -> list[str]:
        return [f"archive {normalize_path(self.destination)}"]


class CancelArchiving(ChangeRequest[ArchiveStatus], frozen=True):
    source: str
    destination: str

    def list_subjects(self) -> list[str]:
        return [f"archive {normalize_path(self.destination)}"]


class GetArchiveStatus(BrokerRequest[ArchiveStatus], frozen=True):
    source: str
    destination: str


class ListArchiveRequests(BrokerRequest[list[ArchiveStatus]], frozen=True):
    """Lists the caller's requests, or for an administrator all."""
