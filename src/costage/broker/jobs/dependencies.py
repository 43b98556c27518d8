"""Queued jobs that wait for other jobs, and have no files until then."""

from collections.abc import Callable

from costage.broker.context import BrokerContext
from costage.broker.jobs.isolation import isolate_job
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.reasons import Reason, WaitCause, WaitReason
from costage.model.errors import CostageError, JobRefusedError, UnavailableError
from costage.model.jobs import Job, JobState, JobStatus
from costage.model.state import Change
from costage.store.names.dataset_searches import SearchPendingError

_BATCH_SIZE = 8
"""The jobs that one tick examines. Each may need the resolution of a dataset."""
_MAX_NAMED_COUNT = 20


class JobDependencies:
    def __init__(self, context: BrokerContext, lifecycle: JobLifecycle, resolve_job: Callable[[Job], Job]) -> None:
        self._context, self._lifecycle, self._resolve_job = context, lifecycle, resolve_job
        self._due_ids = dict.fromkeys(sorted(lifecycle.blocked_ids))
        self._ended_ids: set[int] = set()
        """The jobs that have ended since the last tick."""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, JobStatus) and new.job_id in self._lifecycle.blocked_ids:
            self._due_ids[new.job_id] = None
        elif isinstance(new, JobStatus) and new.state.is_final:
            self._ended_ids.add(new.job_id)

    def _get_incomplete_states(self, job: Job) -> dict[int, JobState]:
        """A job that a restore has lost counts as failed."""
        found = {job_id: self._context.namespace.find_job(job_id) for job_id in job.after_ids}
        states = {job_id: pair[1].state if pair else JobState.FAILED for job_id, pair in found.items()}
        return {job_id: state for job_id, state in states.items() if state is not JobState.COMPLETED}

    def find_wait_reason(self, job: Job) -> WaitReason | None:
        job_ids = list(self._get_incomplete_states(job))
        names = ", ".join(f"job {job_id}" for job_id in job_ids[:_MAX_NAMED_COUNT])
        names += f" and {len(job_ids) - _MAX_NAMED_COUNT} more" * (len(job_ids) > _MAX_NAMED_COUNT)
        return WaitReason(WaitCause.DEPENDENCY, f"waits for the completion of {names}") if names else None

    def handle_tick(self, now: float) -> None:
        context, jobs, blocked_ids = self._context, self._context.state.jobs, self._lifecycle.blocked_ids
        ended_ids, self._ended_ids = self._ended_ids, set()
        for job_id in sorted(blocked_ids - self._due_ids.keys()) if ended_ids else ():
            if not ended_ids.isdisjoint(jobs[job_id].after_ids):
                self._due_ids[job_id] = None
        self._due_ids = dict.fromkeys(filter(blocked_ids.__contains__, self._due_ids))
        for job_id in [each for each in self._due_ids if each not in context.output_scan_cursors][:_BATCH_SIZE]:
            try:
                with isolate_job(context, self._lifecycle, now, job_id):
                    self._examine_job(now, jobs[job_id])
                del self._due_ids[job_id]
            except SearchPendingError:
                pass  # It keeps its turn, so that few searches are open at once.
            except UnavailableError:
                # A dataset that waits for a recovery search must not delay other jobs.
                self._due_ids[job_id] = self._due_ids.pop(job_id)
            if context.is_tick_overdue():
                return

    def _examine_job(self, now: float, job: Job) -> None:
        if job.is_resolved:
            # A retry has excluded all remaining files, and the earlier attempt's outputs are now moved aside.
            return self._lifecycle.end_job(now, job.job_id, JobState.COMPLETED)
        states = self._get_incomplete_states(job)
        if ended_id := next((job_id for job_id, state in states.items() if state.is_final), None):
            text = f"it runs after job {ended_id}, which ended as {states[ended_id]}: retry that job, then this one"
            self._lifecycle.end_job(now, job.job_id, JobState.FAILED, Reason("dependency_failed", text))
        elif not states:
            try:
                self._lifecycle.unblock_job(self._resolve_job(job))
            except UnavailableError:
                raise
            except JobRefusedError as error:
                self._lifecycle.end_job(now, job.job_id, JobState.REFUSED, Reason("refused", str(error)))
            except CostageError as error:
                self._lifecycle.end_job(now, job.job_id, JobState.FAILED, Reason("invalid_dataset", str(error)))
