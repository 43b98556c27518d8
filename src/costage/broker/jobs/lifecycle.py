"""Job state transitions. Nothing else changes the state of a job after its submission."""

import itertools
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Booking, BookingTable, build_proposal
from costage.broker.jobs.fair_share import FairShare
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import Assessment, Reason, WaitCause
from costage.broker.jobs.runtimes import RuntimePredictor
from costage.broker.storage.task_runs import reopen_unknown_writers
from costage.broker.tasks import merge_task_results
from costage.model.jobs import (
    NOT_RESUMABLE_CODE,
    OVERRUN_CODE,
    STOP_CODES,
    TASKS_LOST_CODE,
    UNRESPONSIVE_CODE,
    Job,
    JobKind,
    JobState,
    JobStatus,
    Notice,
    NoticeKind,
    RevokePolicy,
    find_stop_notice,
)
from costage.model.state import Change
from costage.model.tasks import (
    assign_reruns,
    count_tasks,
    encode_task_set,
    find_rerun_refusal,
    get_unfinished_tasks,
    list_unfinished_tasks,
    subtract_task_set,
)
from costage.protocol.api.service_api import JobReport
from costage.scheduler.cache.replica_index import ReplicaColumns

MAX_ATTEMPT_COUNT = 10
"""A revoked job is not requeued after this many attempts."""
MAX_NOTICE_COUNT = 32
_MAX_NAMED_FILE_COUNT = 10
_LAST_SAVE_TIMEOUT = 30.0
_TRANSIENT_CODES = (WaitCause.LINK, UNRESPONSIVE_CODE)
"""A job of several shares that is revoked for these runs its unfinished ones again, as it does starved ones."""
_NO_REASON = Reason("", "")
_ENDS = {JobState.COMPLETED, JobState.FAILED, JobState.CANCELLED}
TRANSITIONS = {
    JobState.QUEUED: {JobState.ADMITTED, JobState.REFUSED, *_ENDS},
    JobState.ADMITTED: {JobState.RUNNING, JobState.QUEUED, JobState.REVOKED, *_ENDS},
    JobState.RUNNING: {JobState.QUEUED, JobState.REVOKED, *_ENDS},
    JobState.COMPLETED: set(),
    JobState.FAILED: {JobState.QUEUED},
    JobState.REFUSED: {JobState.QUEUED},
    JobState.REVOKED: {JobState.QUEUED},
    JobState.CANCELLED: {JobState.QUEUED},
}
"""By state, those that may follow. Only a restore, which runs without a broker, bypasses this table."""


class JobLifecycle:
    def __init__(self, context: BrokerContext, index: ReplicaColumns, table: BookingTable) -> None:
        self._context, self._index, self.table = context, index, table
        self._statuses, self._bookings = context.state.job_statuses, table.bookings
        self.fair_share = FairShare(context)
        self.runtimes = RuntimePredictor()
        self.notice_observers: list[Callable[[float, Booking, Notice], None]] = []
        self.assessments: dict[int, Assessment] = {}
        self.queued_ids: set[int] = set()
        self.blocked_ids: set[int] = set()
        """Queued jobs that have nothing to plan, and so are not in `queued_ids`. `JobDependencies` advances them."""
        for status in self._statuses.values():
            self._observe_change(None, status)
        self._context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, JobStatus) and not (isinstance(old, JobStatus) and old.state is new.state):
            self.queued_ids.discard(new.job_id)
            self.blocked_ids.discard(new.job_id)
            if new.state is JobState.QUEUED:
                job = self._context.state.jobs[new.job_id]
                is_blocked = not job.is_resolved or (job.excluded_tasks and not list_unfinished_tasks(job, new))
                (self.blocked_ids if is_blocked else self.queued_ids).add(new.job_id)
            self.assessments.pop(new.job_id, None)

    def _set_state(self, job_id: int, state: JobState, reason: Reason, **fields: object) -> None:
        status = self._statuses[job_id]
        if state is not status.state and state not in TRANSITIONS[status.state]:
            raise ValueError(f"invalid transition of job {job_id} from {status.state} to {state}")
        self._context.apply(replace(status, state=state, reason_code=reason.code, reason=reason.text, **fields))

    def unblock_job(self, job: Job) -> None:
        """`job` has the files that its dataset matches now that its dependencies have completed."""
        self._context.apply(job)
        reason = Reason(str(WaitCause.PLANNING), "its dependencies have completed")
        attempt = self._statuses[job.job_id].attempt
        reruns = {attempt: encode_task_set(range(count_tasks(job)))} if attempt else {}
        self._set_state(job.job_id, JobState.QUEUED, reason, rerun_tasks=reruns)
        self._observe_change(None, self._statuses[job.job_id])

    def admit_job(self, booking: Booking) -> None:
        self.table.commit_plan(booking, booking.plan)
        status = self._statuses[booking.job.job_id]
        fields = {"notices": (), "earlier_notices": (*status.earlier_notices, *status.notices)[-MAX_NOTICE_COUNT:]}
        self._set_state(status.job_id, JobState.ADMITTED, _NO_REASON, site=booking.plan.site, **fields)

    def launch_job(self, now: float, booking: Booking) -> None:
        if booking.job.spec.kind is JobKind.STAGE:
            if duration := booking.job.spec.pin_duration:
                self._context.apply(replace(self._statuses[booking.job.job_id], pinned_until=now + duration))
            self.end_job(now, booking.job.job_id, JobState.COMPLETED)
            return
        status = self._statuses[booking.job.job_id]
        attempts = (*status.unreported_attempts, status.attempt) if count_tasks(booking.job) else ()
        self._set_state(status.job_id, JobState.RUNNING, _NO_REASON, started_at=now, unreported_attempts=attempts)

    def end_job(self, now: float, job_id: int, state: JobState, reason: Reason = _NO_REASON) -> None:
        """Give a job its final state. Running workers keep their resources until the agent reports their end."""
        # While the job has a cursor, its outputs may have data of excluded tasks.
        if self._has_finished_all_tasks(job_id) and job_id not in self._context.output_scan_cursors:
            state, reason = JobState.COMPLETED, _NO_REASON
        if not self._statuses[job_id].state.is_final:
            self._set_state(job_id, state, reason, ended_at=now)
        if job_id in self._bookings and not self._has_workers(self._bookings[job_id]):
            self.release_booking(now, job_id)

    def _has_finished_all_tasks(self, job_id: int) -> bool:
        """Such a job has its whole result, so a revocation, a cancellation or the loss of its site comes too late."""
        job = self._context.state.jobs[job_id]
        return count_tasks(job) > 0 and not list_unfinished_tasks(job, self._statuses[job_id])

    @staticmethod
    def _has_workers(booking: Booking) -> bool:
        return booking.started_at is not None and booking.job.spec.kind is JobKind.COMPUTE

    def release_booking(self, now: float, job_id: int) -> None:
        job_input = self._bookings[job_id].proposal.job_input
        is_retryable = self.table.find_unread_files(job_input) & bool(job_input.job.spec.files_per_task)
        self._index.use_times[job_input.file_ids] = now + is_retryable * self._context.config.recall_window
        self.table.remove_booking(job_id)
        self.table.inputs.discard_input(job_id)

    def requeue_job(self, job_id: int, reason: Reason, **fields: object) -> None:
        """Begin the next attempt, which runs only the unfinished tasks."""
        job, status = self._context.state.jobs[job_id], self._statuses[job_id]
        reopened = reopen_unknown_writers(self._context.namespace, job, status)
        if reopened is not status:
            self._context.apply(status := reopened)
        indexes = tuple(list_unfinished_tasks(job, status))
        fields |= {
            "attempt": status.attempt + 1,
            "rerun_tasks": assign_reruns(job, status),
            "removed_tasks": subtract_task_set(status.removed_tasks, encode_task_set(indexes)),
            "worker_indexes": indexes if len(indexes) < count_tasks(job) and not job.spec.files_per_task else None,
        }
        fields |= {"site": None, "started_at": None, "ended_at": None, "is_launched": False}
        self._set_state(job_id, JobState.QUEUED, reason, failed_worker_indexes=(), **fields)

    def get_revocation(self, job_id: int) -> Notice | None:
        notices = reversed(self._statuses[job_id].notices)
        return next((notice for notice in notices if notice.kind is NoticeKind.REVOKED), None)

    def is_stopping(self, booking: Booking) -> bool:
        """Return whether the workers of a launched job have been told to stop."""
        status = self._statuses[booking.job.job_id]
        return status.state.is_final or find_stop_notice(status.notices, booking.job.spec.on_revoke) is not None

    def add_notices(self, now: float, job_id: int, notices: Iterable[Notice]) -> None:
        for notice in notices:
            status = self._statuses[job_id]
            # Each worker may report its own revocation, and the first one counts.
            is_revoked = status.state is JobState.RUNNING and self.get_revocation(job_id) is not None
            has_room = len(status.notices) < MAX_NOTICE_COUNT or notice.kind is NoticeKind.REVOKED
            if notice not in status.notices and has_room and (not is_revoked or notice.reason_code in STOP_CODES):
                reason = Reason(notice.reason_code, notice.reason)
                self._set_state(job_id, status.state, reason, notices=(*status.notices, notice))
                if notice.kind is NoticeKind.TASK_REVOKED:
                    self._bookings[job_id].reduce_width(now)
                for observe_notice in self.notice_observers:
                    observe_notice(now, self._bookings[job_id], notice)

    def revoke_job(self, now: float, job_id: int, reason: Reason) -> None:
        self.add_notices(now, job_id, [Notice(NoticeKind.REVOKED, *reason)])
        self._apply_revocation(now, self._bookings[job_id])

    def _apply_revocation(self, now: float, booking: Booking) -> None:
        if not (notice := self.get_revocation(booking.job.job_id)):
            return
        if booking.started_at is not None and not self.is_stopping(booking):
            if booking.plan.rate:  # It continues at best effort.
                self.table.commit_plan(booking, replace(booking.plan, rate=0.0, source_rates={}))
        elif not self._has_workers(booking):
            self.end_attempt(now, booking, JobState.REVOKED, Reason(notice.reason_code, notice.reason))

    def end_attempt(self, now: float, booking: Booking, state: JobState, reason: Reason) -> None:
        """Release a booking that has no workers any more, and requeue or end its job."""
        job, status = booking.job, self._statuses[booking.job.job_id]
        should_requeue = (
            (
                reason.code == TASKS_LOST_CODE
                or (state is JobState.REVOKED and reason.code in _TRANSIENT_CODES and count_tasks(job) > 1)
                or booking.started_at is None
                or (state is JobState.REVOKED and job.spec.on_revoke is RevokePolicy.REQUEUE)
            )
            and reason.code != OVERRUN_CODE
            # The holder of a reservation has only this attempt's token, and nothing runs its workers again.
            and not (job.spec.kind is JobKind.RESERVE and booking.started_at is not None)
            and not status.state.is_final
            and status.attempt + 1 < MAX_ATTEMPT_COUNT
            and not self._has_finished_all_tasks(job.job_id)
        )
        # This looks up outputs, so it may raise, which it must not once the booking is gone.
        refusal = self.find_requeue_refusal(job, reason) if should_requeue else None
        keeps_files = reason.code == TASKS_LOST_CODE and booking.proposal.uses and self.will_rerun_shares(booking)
        self.release_booking(now, job.job_id)
        if refusal:
            self.end_job(now, job.job_id, JobState.FAILED, refusal)
        elif should_requeue:
            self.requeue_job(job.job_id, reason)
            if keeps_files:
                self._renew_booking(now, booking)
        else:
            self.end_job(now, job.job_id, state, reason)

    def will_rerun_shares(self, booking: Booking) -> bool:
        """Return whether a job without tasks has starved shares, and needs its whole dataset again for them."""
        notices = self._statuses[booking.job.job_id].notices
        has_starved = any(notice.kind is NoticeKind.TASK_REVOKED for notice in notices)
        return has_starved and not (booking.job.spec.files_per_task or self.is_stopping(booking))

    def _renew_booking(self, now: float, previous: Booking) -> None:
        """Admit the next attempt with the pins of `previous`, behind the starts that are already guaranteed."""
        job, site, job_input = previous.job, previous.plan.site, self.table.inputs.get_input(previous.job.job_id)
        if len(job_input.file_ids) < len(job.file_ids):
            return  # An input was removed, for which the job fails.
        start = max([now, *(each.booked_start for each in self._bookings.values() if each.started_at is None)])
        booking = self.table.add_booking(build_proposal(self._index, job_input, site, previous.proposal.sources))
        self.table.pin_sources(booking, booking.proposal)
        booking.booked_start, booking.progressed_at = start, now
        booking.plan = replace(
            booking.plan,
            remote_sources=previous.plan.remote_sources,
            estimated_start=start,
            start_deadline=start + job.time_limit + self._context.config.server_lost_timeout,
        )
        self.admit_job(booking)

    def find_requeue_refusal(self, job: Job, reason: Reason) -> Reason | None:
        """Return why the job fails instead of being queued again for `reason`."""
        status = self._statuses[job.job_id]
        reopened = reopen_unknown_writers(self._context.namespace, job, status)
        refusal = find_rerun_refusal(job, status, get_unfinished_tasks(job, reopened))
        return Reason(NOT_RESUMABLE_CODE, f"{reason.text}; {refusal}") if refusal else None

    def handle_job_report(self, now: float, site: str, report: JobReport) -> None:
        booking, job_id = self._bookings.get(report.job_id), report.job_id
        if booking is None or booking.started_at is None or report.attempt != self._statuses[job_id].attempt:
            return
        if report.retry_id not in (None, self._statuses[job_id].retry_id):
            return
        # A worker whose own agent is down reports its notices through another site.
        is_owner = site == booking.plan.site or booking.job.spec.kind is JobKind.RESERVE
        is_running = self._statuses[job_id].state is JobState.RUNNING
        if is_running:
            self.add_notices(now, job_id, report.notices)
        status = self._statuses[job_id]
        if (
            is_owner
            and (is_running or report.state.is_final)
            and (merged := merge_task_results(booking.job, status, report)) != status
        ):
            self._context.apply(merged)
        if is_owner and report.state.is_final:
            self._record_end(now, booking, report, now - booking.started_at)
        elif is_running:
            if site == booking.plan.site and not self._statuses[job_id].is_launched:
                self._context.apply(replace(self._statuses[job_id], is_launched=True))
            self._apply_revocation(now, booking)

    def _record_end(self, now: float, booking: Booking, report: JobReport, runtime: float) -> None:
        state, reason = report.state, Reason(report.reason_code, report.reason)
        status = self._statuses[report.job_id]
        # Only this term knows for how long the job was below its width, or cut off.
        if state is JobState.COMPLETED and not status.attempt and now - runtime >= self._context.started_at:
            runtime = booking.full_width_time if booking.job.spec.files_per_task else runtime - booking.excused_time
            self.runtimes.record_runtime(booking.job, runtime)
        if notice := find_stop_notice(status.notices, booking.job.spec.on_revoke):
            state, reason = JobState.REVOKED, Reason(notice.reason_code, notice.reason)
        self.end_attempt(now, booking, state, reason)

    def _may_finish_tasks(self, now: float, job_input: JobInput) -> bool:
        job, booking = job_input.job, self._bookings.get(job_input.job.job_id)
        if not job.spec.files_per_task:
            return False
        if self.table.find_needed_files(job_input).any():
            return True
        if not booking or booking.started_at is None:
            return False
        # A task that has exited but is unfinished has failed, or is still saving its outputs.
        unfinished = get_unfinished_tasks(job, self._statuses[job.job_id])
        booking.idle_since = booking.idle_since or now
        may_be_saving = subtract_task_set(unfinished, booking.exited_tasks or b"") != unfinished
        return may_be_saving and now < booking.idle_since + _LAST_SAVE_TIMEOUT

    def find_input_failure(self, now: float, job_input: JobInput) -> Reason | None:
        """Return why the job's input can never be staged, once the tasks that lack no file have run."""
        if missing_count := job_input.removed_count:
            return Reason("input_removed", f"{missing_count} of its input files were removed or overwritten")
        failures = (
            failure.message
            for file_id, failure in self._context.state.file_failures.items()
            if file_id in job_input.file_ids
            and not self._index.sealed[file_id]
            and file_id in job_input.file_ids[self.table.find_unread_files(job_input)]
        )
        if not (messages := list(itertools.islice(failures, _MAX_NAMED_FILE_COUNT + 1))):
            return None
        if self._may_finish_tasks(now, job_input):
            return None
        text = "; ".join(messages[:_MAX_NAMED_FILE_COUNT])
        text += "; further files have failed" * (len(messages) > _MAX_NAMED_FILE_COUNT)
        pronoun = "it" if len(messages) == 1 else "them"
        return Reason("recall_failed", f"{text}; `costage retry --exclude` runs the job without {pronoun}")
