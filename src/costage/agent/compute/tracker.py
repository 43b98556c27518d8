"""The sans-I/O state machine of the jobs that this agent runs, or has heard a worker's notice about."""

from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from costage.agent.compute.backends.base import Interruption
from costage.agent.compute.progress import JobProgress
from costage.model.jobs import (
    NOTICE_PERIOD,
    STARVATION_CODE,
    TASKS_LOST_CODE,
    Job,
    JobKind,
    JobPlan,
    JobState,
    JobStatus,
    Notice,
    NoticeKind,
    RevokePolicy,
    TaskGrant,
    find_stop_notice,
    select_task_notices,
)
from costage.model.state import Change, ClusterState
from costage.model.tasks import (
    count_task_set,
    count_tasks,
    decode_task_set,
    encode_task_set,
    list_unfinished_tasks,
    subtract_task_set,
)
from costage.protocol.api.pilot_api import ShareResult
from costage.protocol.api.service_api import JobReport
from costage.worker.errors import LOSS_CODES

MAX_NOTICE_COUNT = 32
MAX_WARNING_COUNT = 8
MAX_TASK_NOTICE_COUNT = 16
MAX_REASON_LENGTH = 2000
# All workers of a job measure about the same shortfall, which is worth one notice.
_MIN_RATE_REDUCTION = 0.05


class Attempt(msgspec.Struct, frozen=True):
    """The durable record of one attempt of a job."""

    job_id: int
    attempt: int
    submitted_at: float
    """Tells apart two jobs that got the same id, before and after the control state was restored from a backup."""
    on_revoke: RevokePolicy
    share_indexes: tuple[int, ...] = ()
    """Empty if this agent runs no workers for the attempt."""
    notices: tuple[Notice, ...] = ()
    read_failures: dict[int, str] = msgspec.field(default_factory=dict)
    is_stopping: bool = False
    outcome: JobReport | None = None
    max_width: int = 0
    """The worker count of a job with `files_per_task`; otherwise 0."""
    retry_id: str | None = None
    """Tells apart two attempts that got the same number, before and after a restore. None in an older record."""

    @property
    def has_workers(self) -> bool:
        return bool(self.share_indexes) and self.outcome is None


class RunWorkers(msgspec.Struct, frozen=True):
    """Start the workers unless they have been started, and call `handle_exit` when none is left."""

    attempt: Attempt


class StopWorkers(msgspec.Struct, frozen=True):
    job_id: int
    delay: float
    """The time until SIGTERM."""


class JobEffects(msgspec.Struct, frozen=True):
    """The shell saves `records` durably, and only then runs `commands` and sends `reports`."""

    records: dict[int, Attempt | None]
    commands: list[RunWorkers | StopWorkers]
    reports: tuple[JobReport, ...]


def has_valid_rate(notice: Notice, job: Job) -> bool:
    return notice.rate == 0 if notice.kind is NoticeKind.REVOKED else 0 < notice.rate <= job.rate


def find_revocation(notices: Iterable[Notice]) -> Notice | None:
    return next((notice for notice in notices if notice.kind is NoticeKind.REVOKED), None)


class JobTracker:
    def __init__(
        self,
        site: str,
        state: ClusterState,
        attempts: Iterable[Attempt],
        has_journal: Callable[[Attempt], bool] = lambda _: False,
    ) -> None:
        """`has_journal` tells whether a job directory, which may outlive the agent's disk, records a launch."""
        self._has_journal = has_journal
        self._site = site
        self._state = state
        self._attempts = {attempt.job_id: attempt for attempt in attempts}
        self._progress: dict[int, JobProgress] = {}
        """Not saved, since the attempts' journals have it."""
        self.read_sizes: dict[int, int] = {}
        self._unstarved_tasks: dict[int, bytes] = {}
        """By job id, the tasks that had exited before any starvation was known."""
        self._starved_tasks: dict[int, set[int | None]] = {}
        """By job id. Only the first of them have a notice in the record."""
        self._is_synchronized = False
        self._changed_ids: dict[int, None] = {}
        self._records: dict[int, Attempt | None] = {}
        self._commands: list[RunWorkers | StopWorkers] = []
        for attempt in self._attempts.values():
            if attempt.has_workers:
                self._commands.append(RunWorkers(attempt))
                if attempt.is_stopping:
                    self._stop_workers(attempt)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(record := new or old, JobStatus | JobPlan):
            self._changed_ids[record.job_id] = None

    def handle_synchronized(self, *, may_lack_records: bool) -> None:
        """The state has caught up with the log. Until then it may be older than the records, and decides nothing."""
        self._is_synchronized = True
        for job_id in [*self._attempts, *self._state.job_plans]:
            self._reconcile_job(job_id, may_have_launched=may_lack_records)

    def take_effects(self) -> JobEffects:
        if self._is_synchronized:
            for job_id in self._changed_ids:
                self._reconcile_job(job_id)
        effects = JobEffects(self._records, self._commands, tuple(map(self._build_report, self._attempts.values())))
        self._changed_ids, self._records, self._commands = {}, {}, []
        return effects

    def _build_report(self, attempt: Attempt) -> JobReport:
        progress = self._progress.get(attempt.job_id) or JobProgress()
        report = attempt.outcome or JobReport(
            attempt.job_id,
            attempt.attempt,
            JobState.RUNNING,
            notices=attempt.notices,
            finished_tasks=progress.finished_tasks,
            exited_tasks=progress.exited_tasks,
            held_worker_count=progress.held_worker_count,
            grant_version=progress.grant_version,
            usages=progress.usages,
            backend_wait=progress.backend_wait,
            read_size=self.read_sizes.get(attempt.job_id),
        )
        return replace(report, retry_id=attempt.retry_id)

    def _save_attempt(self, attempt: Attempt) -> Attempt:
        self._attempts[attempt.job_id] = self._records[attempt.job_id] = attempt
        return attempt

    def _get_status(self, attempt: Attempt) -> JobStatus | None:
        job, status = self._state.jobs.get(attempt.job_id), self._state.job_statuses.get(attempt.job_id)
        is_reused = status and status.attempt == attempt.attempt and attempt.retry_id not in (None, status.retry_id)
        return status if job and job.submitted_at == attempt.submitted_at and not is_reused else None

    def is_desired(self, attempt: Attempt) -> bool:
        status = self._get_status(attempt)
        return status is not None and status.state is JobState.RUNNING and status.attempt == attempt.attempt

    def _reconcile_job(self, job_id: int, *, may_have_launched: bool = False) -> None:
        plan = self._state.job_plans.get(job_id)
        if attempt := self._attempts.get(job_id):
            if attempt.has_workers:
                self._reconcile_workers(attempt)
                return
            # The removal of the plan acknowledges the outcome.
            if plan and plan.attempt == attempt.attempt and self._get_status(attempt):
                return
            del self._attempts[job_id]
            self._records[job_id] = None
        if plan and plan.site == self._site and self._state.jobs[job_id].spec.kind is JobKind.COMPUTE:
            self._adopt_plan(plan, may_have_launched)

    def _adopt_plan(self, plan: JobPlan, may_have_launched: bool) -> None:
        job, status = self._state.jobs[plan.job_id], self._state.job_statuses[plan.job_id]
        attempt = Attempt(job.job_id, plan.attempt, job.submitted_at, job.spec.on_revoke, retry_id=status.retry_id)
        share_indexes = tuple(list_unfinished_tasks(job, status)) or tuple(range(count_tasks(job)))
        if status.state is JobState.ADMITTED and status.attempt == plan.attempt:
            return
        is_new = not (may_have_launched or status.is_launched or find_revocation(status.notices))
        if (is_new and self.is_desired(attempt)) or self._has_journal(attempt):
            attempt = self._save_attempt(
                replace(
                    attempt, share_indexes=share_indexes, max_width=job.worker_count if job.spec.files_per_task else 0
                )
            )
            self._commands.append(RunWorkers(attempt))
            self._reconcile_workers(attempt)
            return
        # A second start could repeat the command's side effects. For a job that has ended, this only frees the plan.
        reason = f"the agent of {self._site} has no record of the job's workers"
        outcome = JobReport(job.job_id, plan.attempt, JobState.FAILED, "workers_lost", reason, (), share_indexes)
        if job.spec.files_per_task:
            outcome = replace(outcome, reason_code=TASKS_LOST_CODE, failed_worker_indexes=())
        self._save_attempt(replace(attempt, outcome=replace(outcome, has_seen_exit=False)))

    def get_grant(self, job_id: int) -> TaskGrant | None:
        """Return what the running attempt may start, or None while the state may be old."""
        if not self._is_synchronized:
            return None
        attempt, grant = self._attempts[job_id], self._state.task_grants.get(job_id)
        grant = grant or TaskGrant(
            job_id, 0, attempt.max_width or len(attempt.share_indexes), encode_task_set(attempt.share_indexes)
        )
        return grant if self.is_desired(attempt) and not attempt.is_stopping else replace(grant, width=0)

    def _reconcile_workers(self, attempt: Attempt) -> None:
        status = self._get_status(attempt)
        # The record keeps the broker's notice, because a requeue may clear it before the workers have exited.
        if status and not self._is_revoked(attempt) and (notice := find_stop_notice(status.notices, attempt.on_revoke)):
            attempt = self._save_attempt(replace(attempt, notices=(*attempt.notices, notice)))
        if not attempt.is_stopping and (self._is_revoked(attempt) or not self.is_desired(attempt)):
            self._stop_workers(attempt)

    def _is_revoked(self, attempt: Attempt) -> bool:
        return find_stop_notice(attempt.notices, attempt.on_revoke) is not None

    def has_uncommitted_end(self, job_id: int) -> bool:
        """Return whether a worker's report ends the job, although the state still shows it as running."""
        attempt = self._attempts.get(job_id)
        return bool(attempt and self.is_desired(attempt) and (attempt.outcome or self._is_revoked(attempt)))

    def _stop_workers(self, attempt: Attempt) -> None:
        self._save_attempt(replace(attempt, is_stopping=True))
        self._commands.append(StopWorkers(attempt.job_id, NOTICE_PERIOD if self._is_revoked(attempt) else 0.0))

    def list_notices(self, job_id: int) -> tuple[Notice, ...]:
        """Return the notices of the job's running workers, including those that the broker has not committed yet."""
        attempt, status = self._attempts.get(job_id), self._state.job_statuses.get(job_id)
        committed = status.notices if status else ()
        local = attempt.notices if attempt and (attempt.has_workers or self.is_desired(attempt)) else ()
        return tuple(dict.fromkeys(committed + local))

    def _find_running_attempt(self, job_id: int) -> Attempt | None:
        """Return the record that a worker's report belongs to; a new one if its workers run elsewhere."""
        attempt = self._attempts.get(job_id)
        if attempt and (attempt.has_workers or self.is_desired(attempt)):
            return None if attempt.outcome else attempt
        job, status = self._state.jobs.get(job_id), self._state.job_statuses.get(job_id)
        if not job or not status or status.state is not JobState.RUNNING:
            return None
        if job.spec.kind is JobKind.COMPUTE and self._state.job_plans[job_id].site == self._site:
            return None
        return Attempt(job_id, status.attempt, job.submitted_at, job.spec.on_revoke)

    def handle_notice(self, job_id: int, notice: Notice) -> None:
        attempt, notices = self._find_running_attempt(job_id), self.list_notices(job_id)
        notice = replace(notice, reason_code=notice.reason_code[:64], reason=notice.reason[:MAX_REASON_LENGTH])
        if attempt is None or notice in notices or find_revocation(notices):
            return
        if notice.kind is NoticeKind.TASK_REVOKED and self._record_starved_task(attempt, notice):
            notice = Notice(NoticeKind.REVOKED, STARVATION_CODE, notice.reason)
        max_count = {NoticeKind.WARNING: MAX_WARNING_COUNT, NoticeKind.TASK_REVOKED: MAX_TASK_NOTICE_COUNT}
        if sum(each.kind is notice.kind for each in notices) >= max_count.get(notice.kind, MAX_NOTICE_COUNT):
            return
        if notice.kind is NoticeKind.RATE_REDUCED and (
            len(notices) >= MAX_NOTICE_COUNT
            or any(notice.rate > earlier.rate * (1 - _MIN_RATE_REDUCTION) for earlier in notices)
        ):
            return
        attempt = self._save_attempt(replace(attempt, notices=(*attempt.notices, notice)))
        if attempt.has_workers and not attempt.is_stopping and self._is_revoked(attempt):
            self._stop_workers(attempt)

    def _record_starved_task(self, attempt: Attempt, notice: Notice) -> bool:
        """Return whether nothing delivers the job's rate: all shares starve, or tasks do although the job narrows."""
        if not attempt.has_workers:
            return False
        (starved_tasks := self._starved_tasks.setdefault(attempt.job_id, set())).add(notice.task_index)
        finished_count = count_task_set(self._progress.get(attempt.job_id, JobProgress()).finished_tasks)
        is_persistent = 0 < attempt.max_width < len(starved_tasks) - finished_count - 1
        return is_persistent or starved_tasks.issuperset(attempt.share_indexes)

    def handle_read_failure(self, job_id: int, share_index: int | None, message: str) -> None:
        """Fail the share, or all running ones if `share_index` is None. The supervisor records it for another site."""
        attempt, message = self._find_running_attempt(job_id), message[:MAX_REASON_LENGTH]
        if attempt and attempt.has_workers:
            indexes = [index for index in attempt.share_indexes if index == share_index]
            finished_tasks = self._progress.get(job_id, JobProgress()).finished_tasks
            indexes = indexes or sorted(set(attempt.share_indexes) - decode_task_set(finished_tasks))
            self._save_attempt(replace(attempt, read_failures=dict.fromkeys(indexes, message) | attempt.read_failures))
        elif attempt and self._state.jobs[job_id].spec.kind is JobKind.RESERVE:
            outcome = JobReport(job_id, attempt.attempt, JobState.FAILED, "read_error", message, attempt.notices)
            self._save_attempt(replace(attempt, outcome=outcome))

    def find_task_failure(self, job_id: int, task_index: int) -> str | None:
        """Return why the task must not finish. A process that has no incident file reports only to the agent."""
        if (attempt := self._attempts.get(job_id)) is None or task_index not in attempt.share_indexes:
            return None
        notice = _find_starvation(attempt)
        if notice and subtract_task_set(encode_task_set([task_index]), self._unstarved_tasks.get(job_id, b"")):
            return notice.reason
        return attempt.read_failures.get(task_index)

    def handle_progress(self, job_id: int, progress: JobProgress) -> bool:
        """Return whether the job's report has changed."""
        attempt = self._attempts[job_id]
        if not _find_starvation(attempt):
            self._unstarved_tasks[job_id] = progress.exited_tasks
        doubtful_tasks = subtract_task_set(progress.finished_tasks, self._unstarved_tasks.get(job_id, b""))
        for tasks in (doubtful_tasks, encode_task_set(attempt.read_failures)):
            progress = replace(progress, finished_tasks=subtract_task_set(progress.finished_tasks, tasks))
        previous, self._progress[job_id] = self._progress.get(job_id), progress
        return progress != previous

    def handle_exit(
        self,
        job_id: int,
        results: Sequence[ShareResult],
        interruption: Interruption | None = None,
        error: str = "",
        *,
        has_seen_exit: bool = True,
        committing_indexes: Collection[int] = (),
    ) -> None:
        """No worker is left. `error` explains the shares without a result."""
        attempt = self._attempts[job_id]
        failures = _list_failures(attempt, results, error)
        has_seen_exit &= not any(failure.index in committing_indexes for failure in failures)
        progress = self._progress.pop(job_id, JobProgress())
        self._unstarved_tasks.pop(job_id, None)
        self._starved_tasks.pop(job_id, None)
        self.read_sizes.pop(job_id, None)
        if attempt.max_width:
            outcome = _decide_task_outcome(attempt, failures, interruption, decode_task_set(progress.started_tasks))
        else:
            outcome = _decide_outcome(attempt, failures, interruption)
        usages = tuple(replace(usage, state="exited") for usage in progress.usages)
        notices = select_task_notices(
            Notice(NoticeKind.TASK, notice.reason_code[:64], notice.reason[:MAX_REASON_LENGTH])
            for result in results
            for notice in result.notices
        )
        self._save_attempt(
            replace(attempt, outcome=replace(outcome, usages=usages, task_notices=notices, has_seen_exit=has_seen_exit))
        )
        self._changed_ids[job_id] = None


def _find_starvation(attempt: Attempt) -> Notice | None:
    notice = find_stop_notice(attempt.notices, attempt.on_revoke)
    return notice if notice and notice.reason_code == STARVATION_CODE else None


def _list_failures(attempt: Attempt, results: Iterable[ShareResult], error: str) -> list[ShareResult]:
    by_index = {result.index: result for result in results}
    for index, message in attempt.read_failures.items():
        if index not in by_index or by_index[index].reason_code not in ("revoked", STARVATION_CODE, "output_failed"):
            by_index[index] = ShareResult(index, "read_error", message)
    reason = f"its supervisor ended without a result: {error or 'it was killed, or its machine failed'}"
    shares = (by_index.get(index) or ShareResult(index, "workers_lost", reason) for index in attempt.share_indexes)
    return [share for share in shares if share.reason_code]


def _decide_task_outcome(
    attempt: Attempt, failures: list[ShareResult], interruption: Interruption | None, started_indexes: set[int]
) -> JobReport:
    """`failures` also has the tasks that never started."""
    failures = sorted(failures, key=lambda each: (each.reason_code in LOSS_CODES, each.index not in started_indexes))
    outcome = _decide_outcome(attempt, failures, interruption)
    if outcome.state is JobState.FAILED and not interruption and outcome.reason_code in LOSS_CODES:
        outcome = replace(outcome, reason_code=TASKS_LOST_CODE)
    return replace(
        outcome, failed_worker_indexes=tuple(sorted(started_indexes.intersection(outcome.failed_worker_indexes)))
    )


def _decide_outcome(attempt: Attempt, failures: list[ShareResult], interruption: Interruption | None) -> JobReport:
    notices = attempt.notices
    failures = sorted(failures, key=lambda failure: failure.reason_code == STARVATION_CODE)
    # A worker can be revoked and exit while no agent is reachable.
    if not find_revocation(notices):
        has_progress = len(failures) < len(attempt.share_indexes)
        codes = ("revoked",) if has_progress else ("revoked", STARVATION_CODE)
        reasons = [failure.reason[:MAX_REASON_LENGTH] for failure in failures if failure.reason_code in codes]
        notices += tuple(Notice(NoticeKind.REVOKED, "starved", reason) for reason in reasons[:1])
    state, reason_code, reason = JobState.COMPLETED, "", ""
    revocation = find_stop_notice(notices, attempt.on_revoke)
    # A revocation that reached a task has failed it. One that came after the last exit leaves a whole result.
    if revocation and (failures or revocation.reason_code == STARVATION_CODE):
        state, reason_code, reason = JobState.REVOKED, revocation.reason_code, revocation.reason
    elif failures and interruption:
        state, reason_code, reason = interruption.state, interruption.reason_code, interruption.reason
    elif failures:
        state, failure = JobState.FAILED, failures[0]
        reason_code = failure.reason_code[:64]
        if reason_code == STARVATION_CODE:
            state, reason_code = JobState.REVOKED, TASKS_LOST_CODE
        unit = "task" if attempt.max_width else "worker"
        reason = f"{len(failures)} of {len(attempt.share_indexes)} {unit}s failed; "
        reason += f"{unit} {failure.index}: {failure.reason[:MAX_REASON_LENGTH]}"
    failed_indexes = tuple(failure.index for failure in failures)
    finished_tasks = encode_task_set(set(attempt.share_indexes).difference(failed_indexes))
    return JobReport(
        attempt.job_id, attempt.attempt, state, reason_code, reason, notices, failed_indexes, finished_tasks
    )
