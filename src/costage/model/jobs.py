"""Job records of the control state."""

import enum
import functools
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from costage.model.records import Record

ANY_SITE = "any"
OVERRUN_CODE = "time_limit"
CACHE_CODE = "cache"
STOP_CODES = (OVERRUN_CODE, CACHE_CODE)
"""Others need the resources of a job with such a revocation, so it stops under every policy."""
STARVATION_CODE = "starved"
PENDING_CODE = "pending"
"""A batch system has not started the job. Users see it after the name of the backend, as in `slurm_pending`."""
UNRESPONSIVE_CODE = "unresponsive"
TASKS_LOST_CODE = "tasks_lost"
"""The job is queued again for tasks that starved or, with `files_per_task`, lost their supervisor or machine."""
NOT_RESUMABLE_CODE = "not_resumable"
"""The job would have been queued again, but a task that has to run again has had a side effect."""
RATE_LIMIT_CODE = "disk_time"
"""The broker's notice with this code lowers the rate by which starvation is judged. It leaves the booking whole."""
NOTICE_PERIOD = 2.0
"""The time from a revocation notice to SIGTERM, in which reads raise `ReservationRevokedError`."""


class JobKind(enum.StrEnum):
    COMPUTE = "compute"
    STAGE = "stage"
    """Cache space only; completes when the dataset is sealed."""
    RESERVE = "reserve"
    """Cache space and bandwidth for workers that already run."""


class JobState(enum.StrEnum):
    QUEUED = "queued"
    ADMITTED = "admitted"
    RUNNING = "running"
    COMPLETED = "completed"
    FAILED = "failed"
    REFUSED = "refused"
    REVOKED = "revoked"
    CANCELLED = "cancelled"

    @property
    def is_final(self) -> bool:
        return self not in (JobState.QUEUED, JobState.ADMITTED, JobState.RUNNING)


class RevokePolicy(enum.StrEnum):
    STOP = "stop"
    REQUEUE = "requeue"
    CONTINUE = "continue"


class JobSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the user asked for. The broker chooses each value that is None; `Job` has the results."""

    dataset: tuple[str, ...]
    """Directories, files, globs or dataset names."""
    command: tuple[str, ...] = ()
    kind: JobKind = JobKind.COMPUTE
    site: str | None = None
    worker_count: int | None = None
    rate: float | None = None
    time_limit: float | None = None
    output_size: int | None = None
    output_globs: tuple[str, ...] = ()
    name: str | None = None
    label: str | None = None
    process_count: int | None = None
    files_per_task: int | None = None
    """None gives each process one task, its share."""
    cpu_count: int | None = None
    memory_size: int | None = None
    on_revoke: RevokePolicy = RevokePolicy.STOP
    allow_incomplete: bool = False
    """The dataset may have incomplete outputs, and those of unfinished jobs."""
    working_directory: str = "/"
    environment: dict[str, str] = msgspec.field(default_factory=dict)
    secondary: tuple[str, ...] = ()
    """Like `dataset`, for files that any task may read and that belong to none."""
    after: tuple[str, ...] = ()
    """The ids or names of jobs that must complete first."""
    optional_output_globs: tuple[str, ...] = ()
    """Like `output_globs`, but each may match nothing."""
    uses_shared_directory: bool = False
    """Tasks run in `working_directory` itself, and not in private copies."""
    read_fraction: float | None = None
    """The part of each file that a forward scan reads. Without it, similar jobs give the first estimate."""
    is_resumable: bool = False
    """A task may run again although that repeats its side effects. A retry can set it."""
    script_digests: dict[str, str] = msgspec.field(default_factory=dict)
    """For a job with a name: by path, the digest of each script that the command names."""
    task_count: int | None = None
    """Set for a job without a dataset. Its tasks are scheduled like those of `files_per_task`, which it implies."""
    pin_duration: float | None = None
    """For a staging job: for how long after its completion its files are not evicted from its site."""

    def __post_init__(self) -> None:
        if self.task_count:
            msgspec.structs.force_setattr(self, "files_per_task", 1)

    @property
    def all_output_globs(self) -> tuple[str, ...]:
        return *self.output_globs, *self.optional_output_globs


class ExcludedFile(msgspec.Struct, frozen=True, array_like=True):
    index: int | None
    """In `Job.file_ids` before any exclusion; None for a secondary file."""
    file_id: int
    size: int


@functools.lru_cache(16)
def intern_file_ids(file_ids: tuple[int, ...]) -> tuple[int, ...]:
    """Let the jobs of a production share one tuple."""
    return file_ids


class Job(Record, frozen=True):
    """The part of a job that changes only at a retry, and when its dependencies have completed."""

    job_id: int
    user: str
    spec: JobSpec
    site: str
    """A site's name, or `ANY_SITE`."""
    worker_count: int
    rate: float
    """The requested rate of each worker."""
    time_limit: float
    file_ids: tuple[int, ...]
    """The dataset in path order, then the secondary files in path order. Empty while it waits for other jobs."""
    total_size: int
    submitted_at: float
    scopes: tuple[str, ...] = ()
    """The scopes of the submitter's token, which bound those of the job's token."""
    slots_per_worker: int = 1
    """More than 1 if a worker needs more CPUs or memory than a slot has."""
    snapshot_path: str = ""
    """The output that holds the submit directory, unless the environment does."""
    has_environment: bool = False
    """The environment is stored apart from the state, and `spec` lacks it."""
    environment_digests: dict[int, int] = msgspec.field(default_factory=dict)
    """For a job with a name: by the keyed hash of each variable's name, that of its value."""
    groups: tuple[str, ...] = ()
    secondary_count: int = 0
    after_ids: tuple[int, ...] = ()
    excluded_files: tuple[ExcludedFile, ...] = ()
    excluded_tasks: tuple[int, ...] = ()
    """The tasks whose files are all excluded. They count as finished, and have no outputs."""
    submitted_options: dict[str, str | bool | int | float | None] = msgspec.field(default_factory=dict)
    """The original values of the fields of `spec` that a retry has changed."""
    reduced_tasks: dict[int, bytes] = msgspec.field(default_factory=dict)
    """By attempt, the tasks that lost files to an exclusion after it. Their runs up to it may have read those."""
    has_empty_input: bool = False
    """The job has no dataset, and waits for no other job any more."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "file_ids", intern_file_ids(self.file_ids))

    @property
    def is_resolved(self) -> bool:
        """False while the job waits for other jobs."""
        return bool(self.file_ids) or self.has_empty_input

    @property
    def primary_count(self) -> int:
        return len(self.file_ids) - self.secondary_count

    @property
    def slot_count(self) -> int:
        return self.worker_count * self.slots_per_worker


class JobPlan(Record, frozen=True):
    """The booking of an admitted or running job. It is removed when the job's resources are released."""

    job_id: int
    site: str
    rate: float
    """The reserved rate of each worker."""
    admission_order: int
    estimated_start: float
    start_deadline: float
    remote_sources: dict[int, str] = msgspec.field(default_factory=dict)
    """The source site of each file id that is not read at `site`."""
    source_rates: dict[str, float] = msgspec.field(default_factory=dict)
    """The job's total reserved rate from each source site, `site` included."""
    attempt: int = 0
    disk_counts: dict[str, float] = msgspec.field(default_factory=dict)
    """The booked disk busy seconds a second, for each source site with hard disks."""
    link_factor: float = 1.0
    """The bytes that servers reserve for each byte of `source_rates`: gaps, page padding and parity operands too."""


class TaskGrant(Record, frozen=True):
    """What the agent may start of a job with `files_per_task`. It changes often, so it is not part of the plan.

    It is committed no later than the launch, and removed with the plan. Without one, every task may start.
    """

    job_id: int
    version: int
    """Increases with each change, from 1. The agent's reports quote it."""
    width: int | bool
    """The number of tasks that may run at once; their slots and bandwidth are booked. A decrease stops no task."""
    ready_tasks: bytes
    """A bitmap of the tasks whose files are sealed and pinned. It may keep tasks that have ended."""

    def __post_init__(self) -> None:
        # Logs and backups of an earlier release may have `true` for a width of 1.
        msgspec.structs.force_setattr(self, "width", int(self.width))


class NoticeKind(enum.StrEnum):
    REVOKED = "revoked"
    TASK_REVOKED = "task_revoked"
    """One task has starved. It is stopped and runs in the next attempt, and the others continue."""
    RATE_REDUCED = "rate_reduced"
    WARNING = "warning"
    """A worker makes no progress for a cause that the reservation does not cover. The rate is unchanged."""
    TASK = "task"
    """Tells what became of a successful task's files or processes. It is no part of the reservation."""


class Notice(msgspec.Struct, frozen=True):
    kind: NoticeKind
    reason_code: str
    reason: str
    rate: float = 0.0
    """The rate that each worker gets."""
    task_index: int | None = None
    """Set for `TASK_REVOKED`."""


_MAX_TASK_NOTICE_COUNT = 12
_MAX_NOTICE_COUNT_PER_CODE = 3


def select_task_notices(notices: Iterable[Notice]) -> tuple[Notice, ...]:
    """Keep the first few distinct notices of each reason code, because every task may give its own."""
    by_code: dict[str, list[Notice]] = {}
    for notice in dict.fromkeys(notices):
        by_code.setdefault(notice.reason_code, []).append(notice)
    selected = (notice for group in by_code.values() for notice in group[:_MAX_NOTICE_COUNT_PER_CODE])
    return tuple(selected)[:_MAX_TASK_NOTICE_COUNT]


MAX_USAGE_VALUE = 2**52
"""A job can write its own reports, so their values are bounded."""
_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_USAGE_VALUE)]
_Amount = Annotated[float, msgspec.Meta(ge=0, le=MAX_USAGE_VALUE)]


class WorkerUsage(msgspec.Struct, frozen=True, kw_only=True):
    """The totals of one worker over all of its processes and commands. A task's usage is the difference of two."""

    index: _Count
    read_size: _Count
    wait_time: _Amount
    """The time during which any process waited. For several workers in one process, their mean."""
    fault_wait_time: _Amount
    """The part of `wait_time` that the cluster caused, and not the worker's access pattern."""
    cpu_time: _Amount
    peak_memory_size: _Count
    state: Literal["running", "idle", "exited"] = "running"
    run_time: _Amount = 0.0
    """The time during which the worker had a task."""
    rate: _Amount = 0.0
    """`read_size` over `run_time`."""


def merge_usages(earlier: Iterable[WorkerUsage], later: Iterable[WorkerUsage]) -> tuple[WorkerUsage, ...]:
    usages = {usage.index: usage for usage in (*earlier, *later)}
    return tuple(usages[index] for index in sorted(usages))


class BackendWait(msgspec.Struct, frozen=True):
    """Why the compute backend does not run a launched job now. Both fields are empty if it does."""

    reason_code: str = ""
    reason: str = ""


def format_notice(job_id: object, notice: Notice) -> str:
    subject = {
        NoticeKind.REVOKED: f"the reservation of job {job_id} is revoked",
        NoticeKind.TASK_REVOKED: f"a task of job {job_id} is revoked, and queues again",
        NoticeKind.RATE_REDUCED: f"the rate of job {job_id} is reduced",
        NoticeKind.WARNING: f"job {job_id} is delayed",
    }[notice.kind]
    return f"costage: {subject}: {notice.reason}"


def compute_reserved_rate(rate: float, notices: Iterable[Notice]) -> float:
    """Return what `notices` leave of a worker's reserved `rate`."""
    limits = (each.rate for each in notices if each.kind is NoticeKind.REVOKED or each.reason_code == RATE_LIMIT_CODE)
    return min([rate, *limits])


def find_stop_notice(notices: Iterable[Notice], policy: RevokePolicy) -> Notice | None:
    """Return the revocation that stops the workers."""
    revocations = (notice for notice in notices if notice.kind is NoticeKind.REVOKED)
    continues = policy is RevokePolicy.CONTINUE
    return next((notice for notice in revocations if not continues or notice.reason_code in STOP_CODES), None)


class JobStatus(Record, frozen=True):
    """The mutable part of a job.

    The commit of RUNNING is the launch: the agent of the plan's site starts each (job_id, attempt) once. It stops the
    workers when the state or the attempt changes, and the plan remains until it has reported their end.
    """

    job_id: int
    state: JobState
    reason_code: str = ""
    reason: str = ""
    attempt: int = 0
    site: str | None = None
    priority: int = 0
    started_at: float | None = None
    ended_at: float | None = None
    notices: tuple[Notice, ...] = ()
    failed_worker_indexes: tuple[int, ...] = ()
    worker_indexes: tuple[int, ...] | None = None
    """The shares that this attempt runs; None means all. Always None with `files_per_task`."""
    is_launched: bool = False
    """The agent has reported that this attempt runs."""
    retry_id: str = ""
    """The request id of the latest retry."""
    finished_tasks: bytes = b""
    """A bitmap, over all attempts. Use `list_unfinished_tasks`, since a record of release 0.1 has none."""
    backend_wait: BackendWait | None = None
    started_attempt: int = -1
    """The latest attempt whose workers a batch system has started."""
    usages: tuple[WorkerUsage, ...] = ()
    """For each worker, that of the latest attempt which ran it and has ended."""
    rerun_tasks: dict[int, bytes] = msgspec.field(default_factory=dict)
    """By attempt after the first, the tasks for which it is the latest one that had to run them."""
    earlier_notices: tuple[Notice, ...] = ()
    """Those of the attempts before the latest admission. Unlike `notices`, they no longer affect the workers."""
    appending_tasks: bytes = b""
    """The tasks with data in an output that a run has appended to or updated, and had not created by itself."""
    reopened_tasks: bytes = b""
    """The tasks that have had to start again from the beginning, so that their earlier files are no checkpoints."""
    removed_tasks: bytes = b""
    """The tasks that have lost an output to a removal or a rename from outside the job."""
    last_lost_attempt: int = 0
    """The latest attempt that a restore has undone. Its workers may still run, so no retry may use its number."""
    has_lost_inputs: bool = False
    """A restore may give the job's file ids to other files."""
    archived_output_size: int = 0
    """The part of `output_size` that outputs in segments use."""
    unreported_attempts: tuple[int, ...] = ()
    """The launched attempts whose workers no agent has seen exit."""
    task_notices: tuple[Notice, ...] = ()
    """Those of the tasks that have succeeded, in any attempt."""
    was_completed: bool = False
    """A restore has undone the job's completion, after which nothing tracked the changes to its outputs."""
    pinned_until: float | None = None
    """Set while a completed staging job pins its files. The job stays in the state for that long."""


class TaskCompletion(Record, frozen=True):
    """Adds a task to `JobStatus.finished_tasks`. Observers see the change of that record."""

    job_id: int
    task_index: int


class RecallCharge(Record, frozen=True):
    """The bytes that a user had recalled in one part of a recall window."""

    key: str
    user: str
    best_effort_site: str | None
    """The destination of best-effort recalls; None for the recalls of jobs."""
    size: int
    expires_at: float
