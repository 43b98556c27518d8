"""Requests about jobs."""

import msgspec

from costage.model.errors import JobNotFoundError
from costage.model.jobs import JobKind, JobSpec, JobState, Notice, WorkerUsage
from costage.protocol.api.batches import check_batch_length
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, ReplyT, Request

MAX_LISTED_JOB_COUNT = 100_000


class JobView(msgspec.Struct, frozen=True, kw_only=True):
    """A job as users see it, and the output of `status --json`."""

    id: int
    """0 for a dry run."""
    name: str | None
    label: str | None
    user: str
    kind: JobKind
    state: JobState
    reason_code: str
    reason: str
    dataset: str
    """A one-line summary."""
    command: tuple[str, ...]
    site: str
    worker_count: int
    rate: float
    time_limit: float
    file_count: int
    """Without secondary and excluded files; 0 until the jobs in `after` have completed."""
    secondary_file_count: int = 0
    excluded_task_count: int = 0
    """The tasks that have no file left. They count as completed, and have no logs."""
    excluded_file_count: int = 0
    after: tuple[int, ...] = ()
    total_size: int
    staged_size: int
    submitted_at: float
    estimated_start: float | None = None
    start_deadline: float | None = None
    started_at: float | None = None
    ended_at: float | None = None
    pinned_until: float | None = None
    attempt: int = 0
    is_launched: bool = False
    """The site's agent has reported that this attempt runs."""
    task_count: int = 0
    completed_task_count: int = 0
    source_sizes: dict[str, int] = msgspec.field(default_factory=dict)
    """The plan: bytes read from each site."""
    recall_size: int = 0
    notices: tuple[Notice, ...] = ()
    failed_worker_indexes: tuple[int, ...] = ()
    task_directory: str = ""
    """For a job whose changes return to its submit directory: where the files of running and failed tasks are."""
    workers: tuple[WorkerUsage, ...] = ()
    """Empty in listings."""
    suggested_options: dict[str, str] = msgspec.field(default_factory=dict)
    """The `rate`, `time` and `memory` to ask for next time, from the usage of `workers`."""
    repetition_note: str = ""
    """Set in the reply to a submission that created no job, because one had its name already."""
    warning: str = ""
    """Set in the reply to a submission that is likely to fail later."""


class SubmitJob(ChangeRequest[JobView], frozen=True):
    """Raises JobRefusedError, and changes nothing, if the job can never fit."""

    spec: JobSpec
    client_site: str | None
    """The default for a user without a configured site."""
    is_dry_run: bool = False

    def list_subjects(self) -> list[str]:
        return []

    def needs_receipt(self) -> bool:
        return not self.is_dry_run


class GetJob(BrokerRequest[JobView], frozen=True):
    job: str
    """An id, or a name of one of the caller's jobs."""
    wait_seconds: float = 0.0
    known_state: JobState | None = None
    """Delay the reply for up to `wait_seconds` while the job is in this state."""


class ListJobs(BrokerRequest[list[JobView]], frozen=True):
    user: str | None = None
    label: str | None = None
    states: tuple[JobState, ...] = ()
    include_finished: bool = False
    limit: int = 1000
    is_by_start: bool = False
    """Select and order the jobs by their estimated start, or latest end, instead of selecting the newest."""
    search: str = ""
    """A job's id, name, label or user."""
    offset: int = 0
    """With `is_by_start`, how many jobs to skip."""
    has_pin: bool = False
    """Select the jobs that pin their files, or will once they complete."""


class JobChangeRequest(ChangeRequest[ReplyT], frozen=True):
    job: str
    """An id. A name would be a second subject for the same job."""

    def list_subjects(self) -> list[str]:
        if not (self.job.isascii() and self.job.isdecimal()):
            raise JobNotFoundError(f"no such job: {self.job[:40]!r} is not a job id")
        return [f"job {self.job.lstrip('0')}"]


class CancelJob(JobChangeRequest[JobView], frozen=True):
    pass


class CancelJobs(ChangeRequest[list[JobState]], frozen=True):
    """The reply has each job's state afterwards."""

    job_ids: tuple[int, ...]

    def list_subjects(self) -> list[str]:
        check_batch_length(self.job_ids)
        return [subject for job_id in self.job_ids for subject in CancelJob(str(job_id)).list_subjects()]


class ReleaseReservation(JobChangeRequest[JobView], frozen=True):
    """Complete a job of the kind RESERVE."""


class UnpinJob(JobChangeRequest[JobView], frozen=True):
    """End the pin of a staging job, or cancel the job if it is unfinished."""


class ResourceChanges(msgspec.Struct, frozen=True):
    """Fields of `JobSpec`. None keeps the job's value."""

    site: str | None = None
    worker_count: int | None = None
    rate: float | None = None
    time_limit: float | None = None
    cpu_count: int | None = None
    memory_size: int | None = None
    output_size: int | None = None
    is_resumable: bool | None = None


class RetryJob(JobChangeRequest[JobView], frozen=True):
    resources: ResourceChanges = ResourceChanges()
    exclude: tuple[str, ...] = ()
    """Directories, files, globs or dataset names."""


class LogChunk(msgspec.Struct, frozen=True):
    log_name: str
    process_index: int
    stream: str
    """`stdout` or `stderr`"""
    data: bytes
    end_offset: int


class LogCursor(msgspec.Struct, frozen=True):
    """How far a reader has got at one site. Its size does not depend on the number of tasks."""

    start_offsets: dict[str, int] = {}
    """By attempt, the part of its journal that has been delivered."""
    end_offsets: dict[str, int] = {}
    """Set while the next part takes several replies."""
    last_entry: tuple[int, int, int] = (-1, 0, 0)
    """The position within that part."""


class Logs(msgspec.Struct, frozen=True):
    chunks: list[LogChunk]
    is_finished: bool
    """The workers have exited, and no data follows these chunks."""
    completed_indexes: frozenset[int] = frozenset()
    """In the last reply about a completed job: the shares whose whole standard output is at this site."""
    attempts: frozenset[int] = frozenset()
    """Those of the requested attempts whose job directory is at this site."""
    cursor: LogCursor = LogCursor()


class ReadLogs(Request[Logs], frozen=True):
    """Sent to the agent of the job's site."""

    job_id: int
    cursor: LogCursor
    """That of the site's previous reply."""
    wait_seconds: float = 0.0
    excluded_indexes: frozenset[int] = frozenset()
    attempt: int | None = None
    """None selects the last run of each task."""
    reads_copies: bool = False
    """Read the copies of other sites' journals, in place of this site's own."""
