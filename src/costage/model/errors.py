"""The errors that users see. Each takes one message, so it survives pickling and the control API unchanged."""

import errno
from typing import ClassVar


class CostageError(Exception):
    """Base class of every costage error."""


class _CostageOSError(CostageError, OSError):
    error_number: ClassVar[int]

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.errno = self.error_number


class UsageError(CostageError, ValueError):
    """An argument, input file or configuration value is invalid."""


class PathNotFoundError(_CostageOSError, FileNotFoundError):
    """The path is neither in the catalog nor a saved output."""

    error_number = errno.ENOENT


class PathExistsError(_CostageOSError, FileExistsError):
    """The output name is already in use."""

    error_number = errno.EEXIST


class PathIsDirectoryError(_CostageOSError, IsADirectoryError):
    """The operation needs a file, but the path is a directory."""

    error_number = errno.EISDIR


class _UnskippableError(CostageError, LookupError):
    """An error that must stop an analysis.

    Frameworks skip a file after an OSError and report a wrong result, and uproot wraps every read error in an OSError
    except a few built-in classes, of which LookupError is one.
    """


class AuthenticationError(_UnskippableError):
    """The token or capability is missing, invalid or expired."""


class AccessDeniedError(_UnskippableError):
    """The caller is authenticated, but may not perform the operation."""


class JobNotFoundError(CostageError):
    """No job has the given id or name."""


class JobRefusedError(CostageError):
    """The job can never fit."""


class ConflictError(_UnskippableError):
    """The request contradicts a committed one; a retry cannot succeed."""


class VersionConflictError(ConflictError):
    """The output is no longer the version that the change was based on. Nothing was changed."""


class WorkersStoppingError(ConflictError):
    """A job cannot be retried yet, because the workers of its last attempt have not all exited."""


class TaskOverwriteError(ConflictError):
    """A task would replace or remove an output of another task of its job. The task fails, whatever its exit status."""


class SupersededError(CostageError):
    """The request's condition no longer holds, and it had no effect. A sender that still waits sends it again."""


class OutcomeUnknownError(ConflictError):
    """The request was resent for longer than the broker keeps outcomes, so it may or may not have taken effect."""


class UploadExpiredError(CostageError):
    """The replicas that a commit names are no longer valid; the client writes them again."""


class QuotaExceededError(_UnskippableError):
    """The request exceeds a quota or a limit of size or rate."""


class IntegrityError(_UnskippableError):
    """No copy of the data matches its checksum."""


class ReservationRevokedError(_UnskippableError):
    """The job's reservation can no longer be honored."""


class CostageTimeoutError(_UnskippableError):
    """The caller's timeout expired."""


class UnavailableError(_UnskippableError):
    """A peer is unreachable or cannot answer now; the request may be retried."""


class NotLeaderError(UnavailableError):
    """The broker that received the request is a standby."""


class ProtocolError(_UnskippableError):
    """A message is malformed, oversized or of an unsupported version."""


class NewerStateError(CostageError):
    """A later release has written the control state."""


class InternalError(_UnskippableError):
    """A defect in costage, or an unsupported platform. It is never retried."""
