"""Requests from a job's workers, which carry the job's token. Any agent answers them."""

import msgspec

from costage.model.jobs import Notice, RevokePolicy
from costage.protocol.rpc.base import Request


class Reservation(msgspec.Struct, frozen=True):
    version: int
    """Changes with the notices, the plan, and the layouts or servers of the plan: the client then locates again."""
    rate: float
    worker_count: int
    round_trip: float
    """The largest round trip to a planned source."""
    on_revoke: RevokePolicy
    notices: tuple[Notice, ...]


class TaskStart(msgspec.Struct, frozen=True, tag=True):
    """What a supervisor tells its mount before a task starts."""

    worker_index: int
    task_index: int
    output_directory: str
    paths: list[str]
    next_paths: list[str]
    """The files of the task that the worker will probably run next."""


class NextFiles(msgspec.Struct, frozen=True, tag=True):
    """`TaskStart.next_paths` that a supervisor has learned only after the start."""

    last_path: str
    """Of the running task."""
    paths: list[str]


class RunStart(msgspec.Struct, frozen=True, tag=True):
    """What a supervisor tells its mount before a `{file}` command runs on a further file of its task."""

    task_index: int
    run_index: int


class WatchReservation(Request[Reservation], frozen=True):
    known_version: int = -1
    wait_seconds: float = 0.0
    reader_id: int = 0
    """Random for each process."""
    read_size: int | None = None
    """The bytes that the process has read so far, for the status page; None if its supervisor reports them."""
    is_last: bool = False
    """The process no longer uses the token, but keeps its connection."""
    is_gateway: bool = False
    """Its exit without `is_last` confirms nothing: the requests of its HTTP clients then fail unreported."""


class ReaderState(msgspec.Struct, frozen=True):
    reader_id: int
    watched_at: float
    is_confirmed: bool
    """The process has no unreported failure."""


class ConfirmReaders(Request[list[ReaderState]], frozen=True):
    """Sent by the agent that releases a reservation, with a service token."""

    job_id: int


class JournalPart(msgspec.Struct, frozen=True, array_like=True):
    attempt_name: str
    offset: int
    data: bytes


class CopyJournals(Request[list[int]], frozen=True):
    """Sent by one agent to another. The reply has, for each part, the offset at which the sender continues."""

    parts: list[JournalPart]


class ReportNotice(Request[None], frozen=True):
    """A worker's meter has issued `notice`. The agent fsyncs it before it replies."""

    notice: Notice


class ReportReadFailure(Request[None], frozen=True):
    """A read raised an error, so the job fails whatever its exit status."""

    task_index: int | None
    message: str


class ReportGatewayUse(Request[None], frozen=True):
    """A gateway sends this before its first reply to a job, whose supervisors then monitor the gateway."""

    gateway_name: str


class IssueJobToken(Request[str], frozen=True):
    """Sent with the owner's token, for a running job of the kind RESERVE."""

    job_id: int
