"""Read remote tape data as if it were on a local disk."""

from typing import TYPE_CHECKING, Any

from costage.model.errors import (
    AccessDeniedError,
    AuthenticationError,
    ConflictError,
    CostageError,
    CostageTimeoutError,
    IntegrityError,
    InternalError,
    JobNotFoundError,
    JobRefusedError,
    PathExistsError,
    PathIsDirectoryError,
    PathNotFoundError,
    ProtocolError,
    QuotaExceededError,
    ReservationRevokedError,
    UnavailableError,
    UsageError,
)
from costage.model.imports import deferred_import_lock

if TYPE_CHECKING:
    from costage.client.client import Client, open

__all__ = [
    "AccessDeniedError",
    "AuthenticationError",
    "Client",
    "ConflictError",
    "CostageError",
    "CostageTimeoutError",
    "IntegrityError",
    "InternalError",
    "JobNotFoundError",
    "JobRefusedError",
    "PathExistsError",
    "PathIsDirectoryError",
    "PathNotFoundError",
    "ProtocolError",
    "QuotaExceededError",
    "ReservationRevokedError",
    "UnavailableError",
    "UsageError",
    "open",
]


def __getattr__(name: str) -> Any:
    # Every service and worker supervisor imports this package, and most never need the client.
    if name not in ("Client", "open"):
        raise AttributeError(f"module 'costage' has no attribute {name!r}")
    with deferred_import_lock:
        from costage.client import client

    return getattr(client, name)
