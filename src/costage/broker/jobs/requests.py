"""Users' requests about jobs."""

import itertools
from collections import deque
from typing import Literal, Protocol

from msgspec.structs import replace

from costage.broker.context import BrokerContext, Handlers
from costage.broker.jobs.datasets import (
    can_stage_files,
    check_access,
    check_archive_paths,
    check_argument_size,
    resolve_files,
)
from costage.broker.jobs.dependencies import JobDependencies
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.pin_quotas import check_pin
from costage.broker.jobs.reasons import Assessment, Reason, WaitCause, WaitReason
from costage.broker.jobs.repetitions import check_repetition
from costage.broker.jobs.retries import change_resources, exclude_files, require_stopped_workers, require_unread_outputs
from costage.broker.jobs.specs import (
    MAX_NAME_LENGTH,
    assign_files,
    build_job,
    check_output_size,
    validate_spec,
)
from costage.broker.names.quotas import list_expiry_notices
from costage.broker.storage.task_runs import reopen_unknown_writers
from costage.broker.tape.catalog_changes import update_replaced_inputs
from costage.model.errors import (
    AccessDeniedError,
    ConflictError,
    JobNotFoundError,
    QuotaExceededError,
    UsageError,
    WorkersStoppingError,
)
from costage.model.identity import Identity
from costage.model.jobs import Job, JobKind, JobState, JobStatus
from costage.model.paths import get_job_output_directory, get_task_state_directory
from costage.model.records import FileFailure
from costage.model.segments import SegmentKind
from costage.model.state import Change
from costage.model.tasks import (
    count_finished_tasks,
    count_tasks,
    find_rerun_refusal,
    get_unfinished_tasks,
    list_unfinished_tasks,
    reopen_tasks,
    unite_task_sets,
)
from costage.protocol.api.admin_api import SetJobPriority
from costage.protocol.api.job_api import (
    MAX_LISTED_JOB_COUNT,
    CancelJob,
    CancelJobs,
    GetJob,
    JobView,
    ListJobs,
    ReleaseReservation,
    ResourceChanges,
    RetryJob,
    SubmitJob,
    UnpinJob,
)
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.store.log.environments import RETRY_WINDOW, may_run_again
from costage.store.names.namespace import MAX_SCANNED_ENTRY_COUNT

MAX_QUEUED_JOB_COUNT = 20_000
MAX_QUEUED_JOB_COUNT_PER_USER = 5_000
MAX_LISTED_COMMAND_SIZE = 8 * 2**20
LONG_QUEUE_JOB_COUNT = 200
_BURST_RATE = 20
"""Submissions a second."""
_LONG_BURST_WINDOW = 3.0


class Previewer(Protocol):
    def get_total_rate(self, site: str, total_size: int, read_fraction: float | None) -> float: ...

    def check_job(self, job_input: JobInput) -> None:
        """Raise JobRefusedError if the job can never run."""

    def preview_job(self, now: float, job_input: JobInput) -> Assessment: ...

    def handle_submission(self, job_id: int, assessment: Assessment) -> None: ...


class JobRequests:
    def __init__(
        self, context: BrokerContext, index: ReplicaColumns, lifecycle: JobLifecycle, previewer: Previewer
    ) -> None:
        self._context, self._state, self._index = context, context.state, index
        self._lifecycle, self._previewer = lifecycle, previewer
        self._submission_times: deque[float] = deque(maxlen=_BURST_RATE)
        self._recent_users: deque[str] = deque(maxlen=_BURST_RATE)
        self._ids_by_name: dict[tuple[str, str | None], int] = {}
        for job in self._state.jobs.values():
            self._observe_change(None, job)
        self._state.observers.append(self._observe_change)
        self.dependencies = JobDependencies(context, lifecycle, self._resolve_blocked_job)
        self.handlers: Handlers = {
            SubmitJob: self._submit_job,
            GetJob: self._get_job,
            ListJobs: self._list_jobs,
            CancelJob: self._cancel_job,
            CancelJobs: self._cancel_jobs,
            ReleaseReservation: self._release_reservation,
            UnpinJob: self._unpin_job,
            RetryJob: self._retry_job,
            SetJobPriority: self._set_priority,
        }

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(job := new or old, Job) and job.spec.name:
            if new is None:
                self._ids_by_name.pop((job.user, job.spec.name), None)
            else:
                self._ids_by_name[job.user, job.spec.name] = job.job_id

    def _find_job(self, user: str, reference: str) -> tuple[Job, JobStatus] | None:
        is_id = reference.isdecimal() and len(reference) <= MAX_NAME_LENGTH
        job_id = int(reference) if is_id else self._ids_by_name.get((user, reference))
        if job_id is not None:
            return self._context.namespace.find_job(job_id)
        self._context.namespace.require_segments(SegmentKind.JOBS)
        return self._context.namespace.catalog.find_job(user, reference)

    def _require_job(self, identity: Identity, reference: str) -> tuple[Job, JobStatus]:
        if found := self._find_job(identity.user, reference):
            return found
        raise JobNotFoundError(f"no such job: {reference[:MAX_NAME_LENGTH]!r}")

    def _resolve_input(self, identity: Identity, job: Job) -> JobInput:
        files = resolve_files(self._context.namespace, identity, job.spec)
        job = assign_files(self._context.config, job, files, self._previewer.get_total_rate)
        check_argument_size(self._context.namespace, job, files.columns)
        return self._check_input(identity, JobInput(job, files.columns))

    def _resolve_blocked_job(self, job: Job) -> Job:
        return self._resolve_input(
            self._context.add_granted_paths(Identity(job.user, job.scopes, groups=job.groups)), job
        ).job

    def _check_input(self, identity: Identity, job_input: JobInput) -> JobInput:
        check_access(self._context.namespace, self._index, identity, job_input.job)
        check_pin(self._context, job_input.job)
        self._previewer.check_job(job_input)
        return job_input

    def _check_queue_length(self, user: str) -> None:
        groups = self._lifecycle.queued_ids, self._lifecycle.blocked_ids
        if (count := sum(map(len, groups))) >= MAX_QUEUED_JOB_COUNT:
            raise QuotaExceededError(f"the queue is at its limit of {MAX_QUEUED_JOB_COUNT} jobs")
        limit = MAX_QUEUED_JOB_COUNT_PER_USER
        if count >= limit and sum(self._state.jobs[job_id].user == user for ids in groups for job_id in ids) >= limit:
            raise QuotaExceededError(f"{user} is at the limit of {limit} queued jobs")

    def _assess_submission(self, now: float, job_input: JobInput, is_dry_run: bool) -> Assessment:
        """In a burst, leave the estimate to the next planning round, unless a few other users cause the burst."""
        user, recent_users = job_input.job.user, set(self._recent_users)
        self._recent_users.append(user)
        self._submission_times.append(now)
        # An overloaded broker falls below the rate, and previews would then slow it further.
        window = _LONG_BURST_WINDOW if len(self._lifecycle.queued_ids) > LONG_QUEUE_JOB_COUNT else 1.0
        is_burst = len(self._submission_times) == _BURST_RATE and now - self._submission_times[0] <= window
        if is_dry_run or not is_burst or (user not in recent_users and len(recent_users) <= _BURST_RATE // 4):
            return self._previewer.preview_job(now, job_input)
        return Assessment(
            WaitReason(WaitCause.PLANNING, f"waits to be planned with {len(self._lifecycle.queued_ids)} queued jobs")
        )

    def _submit_job(self, now: float, identity: Identity, request: SubmitJob) -> JobView:
        if request.spec.kind is not JobKind.STAGE:
            identity.require_jobs("create")
        validate_spec(request.spec)
        if request.spec.name and (found := self._find_job(identity.user, request.spec.name)):
            if request.spec.kind is JobKind.STAGE:
                self._require_job_scope(identity, "read", found[0])
            note = check_repetition(self._context, identity, request.spec, *found)
            return replace(self._build_view(*found), repetition_note=note)
        self._check_queue_length(identity.user)
        after_ids = {self._require_readable_job(identity, reference)[0].job_id for reference in request.spec.after}
        job = replace(build_job(now, self._context, identity, request), after_ids=tuple(sorted(after_ids)))
        check_output_size(self._context, job)
        check_pin(self._context, job)
        job, environment_entries = self._context.environment_cipher.detach_environment(job)
        job_input, assessment = None, Assessment(self.dependencies.find_wait_reason(job))
        warning = ""
        if assessment.reason:
            warning = check_archive_paths(self._context.namespace, identity, job.spec)
        else:
            job_input = self._resolve_input(identity, job)
            job, assessment = job_input.job, self._assess_submission(now, job_input, request.is_dry_run)
        code, text = assessment.reason or ("", "")
        status = JobStatus(job.job_id, JobState.QUEUED, str(code), text)
        if not request.is_dry_run:
            self._context.unsaved_environments |= environment_entries
            self._context.apply(job)
            self._context.apply(status)
            if job_input:
                self._lifecycle.table.inputs.add_input(job_input)
                self._lifecycle.assessments[job.job_id] = assessment
                self._previewer.handle_submission(job.job_id, assessment)
        notices = [notice.describe_expiry() for notice in list_expiry_notices(self._context, identity)]
        warning = "; ".join(filter(None, [warning, *notices]))
        return replace(self._build_view(job, status, assessment), warning=warning)

    def _require_job_scope(self, identity: Identity, action: Literal["read", "cancel"], job: Job) -> None:
        """A token with only storage scopes may follow and cancel a staging job that it could have submitted."""
        try:
            identity.require_jobs(action, job.user)
        except AccessDeniedError:
            is_own_staging = job.spec.kind is JobKind.STAGE and job.user == identity.user
            if not (is_own_staging and can_stage_files(self._context.namespace, identity, job)):
                raise

    def _require_readable_job(self, identity: Identity, reference: str) -> tuple[Job, JobStatus]:
        job, status = self._require_job(identity, reference)
        self._require_job_scope(identity, "read", job)
        return job, status

    def _get_job(self, now: float, identity: Identity, request: GetJob) -> JobView:
        job, status = self._require_readable_job(identity, request.job)
        return self._build_view(job, status)

    def _list_jobs(self, now: float, identity: Identity, request: ListJobs) -> list[JobView]:
        """Return the newest `limit` jobs that match, oldest first. Other users' commands and datasets are hidden."""
        identity.require_jobs("read")
        if not 1 <= request.limit <= MAX_LISTED_JOB_COUNT:
            raise UsageError(f"invalid limit {request.limit}: expected 1 to {MAX_LISTED_JOB_COUNT}")
        if not 0 <= request.offset <= MAX_LISTED_JOB_COUNT:
            raise UsageError(f"invalid offset {request.offset}: expected 0 to {MAX_LISTED_JOB_COUNT}")
        end_index = request.offset + request.limit
        states = request.states or [state for state in JobState if request.include_finished or not state.is_final]
        matches = [
            (job, status)
            for job_id, status in self._state.job_statuses.items()
            if (status.state in states or (request.has_pin and status.pinned_until))
            and request.user in (None, (job := self._state.jobs[job_id]).user)
            and request.label in (None, job.spec.label)
            and (not request.search or request.search in (str(job_id), job.spec.name, job.spec.label, job.user))
            and (job.spec.pin_duration or not request.has_pin)
        ]
        if any(state.is_final for state in states):
            self._context.namespace.require_segments(SegmentKind.JOBS)
            archived = self._context.namespace.catalog.list_jobs(
                request.user, request.label, states, end_index, request.search
            )
            matches += [(job, status) for job, status in archived if job.job_id not in self._state.jobs]
        matches.sort(key=lambda match: match[0].job_id)
        if request.is_by_start:
            matches = sorted(matches, key=lambda match: self._get_start_key(match[1]))[request.offset : end_index]
        views = [self._build_view(*match) for match in matches[-request.limit :]]
        views = [
            view if identity.is_privileged or view.user == identity.user else self._redact_view(view) for view in views
        ]
        return _limit_commands(views)

    def _redact_view(self, view: JobView) -> JobView:
        """Only the planner's reasons for waiting are public. Any other reason may quote paths or a command's output."""
        assessment = self._lifecycle.assessments.get(view.id)
        is_public = (assessment and assessment.reason) or view.reason_code == WaitCause.DEPENDENCY
        notices = tuple(replace(notice, reason="") for notice in view.notices)
        return replace(
            view, command=(), dataset="", task_directory="", reason=view.reason if is_public else "", notices=notices
        )

    def _get_start_key(self, status: JobStatus) -> tuple[bool, float]:
        """A launched job comes first while its batch system has it pending, and otherwise last."""
        if status.state.is_final:
            return True, -(status.ended_at or 0.0)
        if status.state is JobState.RUNNING:
            return not status.backend_wait or status.started_attempt == status.attempt, 0.0
        assessment = self._lifecycle.assessments.get(status.job_id)
        return False, (assessment.estimated_start if assessment else None) or float("inf")

    def _cancel_job(self, now: float, identity: Identity, request: CancelJob) -> JobView:
        self._cancel_jobs(now, identity, CancelJobs((self._require_job(identity, request.job)[0].job_id,)))
        return self._build_view(*self._require_job(identity, request.job))

    def _cancel_jobs(self, now: float, identity: Identity, request: CancelJobs) -> list[JobState]:
        jobs = [self._require_job(identity, str(job_id)) for job_id in dict.fromkeys(request.job_ids)]
        for job, _ in jobs:
            self._require_job_scope(identity, "cancel", job)
        reason = Reason("cancelled", f"cancelled by {identity.user}")
        for job, status in jobs:
            if not status.state.is_final:
                self._lifecycle.end_job(now, job.job_id, JobState.CANCELLED, reason)
        return [self._require_job(identity, str(job_id))[1].state for job_id in request.job_ids]

    def _release_reservation(self, now: float, identity: Identity, request: ReleaseReservation) -> JobView:
        job, status = self._require_job(identity, request.job)
        identity.require_jobs("cancel", job.user)
        if job.spec.kind is not JobKind.RESERVE:
            raise UsageError(f"job {job.job_id} is a {job.spec.kind} job, not a reservation")
        if not status.state.is_final:
            state = JobState.COMPLETED if status.state is JobState.RUNNING else JobState.CANCELLED
            self._lifecycle.end_job(now, job.job_id, state)
        return self._build_view(*self._require_job(identity, request.job))

    def _unpin_job(self, now: float, identity: Identity, request: UnpinJob) -> JobView:
        job, status = self._require_job(identity, request.job)
        self._require_job_scope(identity, "cancel", job)
        if not job.spec.pin_duration:
            raise UsageError(f"job {job.job_id} was not submitted with --pin")
        if status.pinned_until:
            self._context.apply(replace(status, pinned_until=None))
        return self._cancel_job(now, identity, CancelJob(request.job))

    def _retry_job(self, now: float, identity: Identity, request: RetryJob) -> JobView:
        job, status = self._require_job(identity, request.job)
        identity.require_jobs("create", job.user)
        if not status.state.is_final or status.state is JobState.COMPLETED:
            raise ConflictError(
                f"job {job.job_id} is {status.state}: only a job that ended without success can be retried"
            )
        if job.job_id in self._state.job_plans:
            raise WorkersStoppingError(
                f"the workers of job {job.job_id} are still stopping: retry it when they have exited"
            )
        if (job.has_environment or job.spec.environment) and not may_run_again(now, status):
            raise ConflictError(
                f"job {job.job_id} ended more than {RETRY_WINDOW / 86400:g} days ago, "
                "so its environment is deleted: submit it again"
            )
        if status.has_lost_inputs:
            raise ConflictError(f"the restored backup lacks input files of job {job.job_id}: submit it again")
        require_stopped_workers(self._context, now, job, status)
        self._check_queue_length(job.user)
        last_attempt = max(self._find_last_saving_attempt(job), status.last_lost_attempt, status.attempt)
        status = reopen_unknown_writers(self._context.namespace, job, reopen_tasks(job, status, status.removed_tasks))
        job, status = update_replaced_inputs(self._context.namespace, job, status)
        # The side effect of a task that the exclusion drops would pass for a part of the result.
        rerun_tasks = get_unfinished_tasks(job, status)
        if request.exclude:
            job, status = exclude_files(self._context.namespace, identity, job, status, request.exclude, last_attempt)
        job = change_resources(self._context, job, request.resources)
        if refusal := find_rerun_refusal(job, status, unite_task_sets(rerun_tasks, get_unfinished_tasks(job, status))):
            raise ConflictError(refusal)
        require_unread_outputs(self._context, job, status)
        check_access(self._context.namespace, self._index, identity, job)
        check_output_size(self._context, job)
        check_pin(self._context, job)
        if job.is_resolved and request.resources != ResourceChanges():
            indexes = None if job.spec.files_per_task else list_unfinished_tasks(job, status) or None
            job_input = JobInput(job, self._context.namespace.get_columns(job.file_ids), indexes)
            if job.has_empty_input or (
                len(job_input.file_ids) == len(job.file_ids)
                and self._lifecycle.table.find_unread_files(job_input).any()
            ):
                self._previewer.check_job(job_input)
        if self._state.jobs.get(job.job_id) is not job:
            self._context.apply(job)
        self._context.apply(status)
        for file_id in sorted(self._state.file_failures.keys() & job.file_ids):
            self._context.remove_record(FileFailure, file_id)
        if last_attempt > status.attempt:
            self._context.apply(status := replace(status, attempt=last_attempt))
        reason = Reason("retry", f"attempt {status.attempt + 2}, after the job was {status.state}")
        code, text = self.dependencies.find_wait_reason(job) or reason
        self._lifecycle.requeue_job(
            job.job_id,
            Reason(str(code), text),
            retry_id=request.condition.request_id,
            notices=(),
            earlier_notices=(),
        )
        return self._build_view(job, self._state.job_statuses[job.job_id])

    def _find_last_saving_attempt(self, job: Job) -> int:
        """After a restore, only the job's outputs tell of the attempts that followed the backup."""
        outputs = self._context.namespace.iterate_outputs(get_job_output_directory(job.user, job.job_id))
        outputs = itertools.islice(outputs, MAX_SCANNED_ENTRY_COUNT)
        return max((output.attempt for output in outputs if output.job_id == job.job_id), default=0)

    def _set_priority(self, now: float, identity: Identity, request: SetJobPriority) -> JobView:
        identity.require_admin()
        job, status = self._require_job(identity, request.job)
        if status.state.is_final:
            raise ConflictError(f"job {job.job_id} is {status.state}: its priority has no effect")
        self._context.apply(replace(status, priority=request.priority))
        return self._build_view(job, self._state.job_statuses[job.job_id])

    def _build_view(self, job: Job, status: JobStatus, assessment: Assessment | None = None) -> JobView:
        booking = self._lifecycle.table.bookings.get(job.job_id)
        if not (assessment := assessment or self._lifecycle.assessments.get(job.job_id)):
            was_staged = status.started_at is not None or status.state is JobState.COMPLETED
            assessment = Assessment(
                None,
                source_sizes={source: use.size for source, use in booking.proposal.uses.items()} if booking else None,
                staged_size=job.total_size * was_staged,
            )
        code, text = assessment.reason or (status.reason_code, status.reason)
        return JobView(
            id=job.job_id,
            name=job.spec.name,
            label=job.spec.label,
            user=job.user,
            kind=job.spec.kind,
            state=status.state,
            reason_code=str(code),
            reason=text,
            dataset="".join(job.spec.dataset[:1])
            + (f" and {len(job.spec.dataset) - 1} more" * (len(job.spec.dataset) > 1)),
            command=job.spec.command,
            site=status.site or (job.site if job.job_id else assessment.site) or job.site,
            worker_count=job.worker_count,
            rate=0.0 if job.spec.task_count else job.rate,
            time_limit=job.time_limit,
            file_count=job.primary_count,
            secondary_file_count=job.secondary_count,
            excluded_file_count=len(job.excluded_files),
            excluded_task_count=len(job.excluded_tasks),
            after=job.after_ids,
            total_size=job.total_size,
            staged_size=assessment.staged_size,
            submitted_at=job.submitted_at,
            estimated_start=assessment.estimated_start,
            start_deadline=booking.plan.start_deadline if booking else None,
            started_at=status.started_at,
            ended_at=status.ended_at,
            pinned_until=status.pinned_until,
            attempt=status.attempt,
            is_launched=status.is_launched,
            task_count=count_tasks(job),
            completed_task_count=count_finished_tasks(job, status),
            source_sizes=assessment.source_sizes or {},
            recall_size=assessment.recall_size,
            notices=(*status.earlier_notices, *status.notices, *status.task_notices),
            task_directory=_get_task_directory(job),
            failed_worker_indexes=status.failed_worker_indexes,
        )


def _get_task_directory(job: Job) -> str:
    spec = job.spec
    if spec.kind is not JobKind.COMPUTE or spec.all_output_globs or spec.uses_shared_directory or not job.job_id:
        return ""
    return get_task_state_directory(spec.working_directory, job.user, job.job_id, job.submitted_at)


def _limit_commands(views: list[JobView]) -> list[JobView]:
    """If the commands together would make a listing too large to send, cut each long one and end it with "..."."""
    sizes = itertools.accumulate(len(" ".join(view.command)) for view in views)
    if all(size <= MAX_LISTED_COMMAND_SIZE for size in sizes):
        return views
    max_length = MAX_LISTED_COMMAND_SIZE // len(views)

    def cut_command(command: tuple[str, ...]) -> tuple[str, ...]:
        lengths = itertools.accumulate(len(argument) + 1 for argument in command)
        index = next((index for index, length in enumerate(lengths) if length > max_length), None)
        return command if index is None else (*command[:index], "...")

    return [replace(view, command=cut_command(view.command)) for view in views]
