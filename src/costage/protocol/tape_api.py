"""Requests from operators about recalls."""

import msgspec

from costage.protocol.rpc_base import BrokerRequest, ChangeRequest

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
