"""Ends the jobs that the broker cannot plan. Each would otherwise stop every leader in turn."""

import contextlib
import logging
from collections.abc import Iterator

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.reasons import Reason
from costage.model.errors import IntegrityError, UnavailableError
from costage.model.jobs import ANY_SITE, JobKind, JobPlan, JobState
from costage.model.tasks import list_unfinished_tasks

_DEFECT_ERRORS = (ArithmeticError, AssertionError, AttributeError, LookupError, StopIteration, TypeError, ValueError)
"""A fault of the broker's own disk or memory is none of these, and must fail no job."""

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def isolate_job(context: BrokerContext, lifecycle: JobLifecycle, now: float, job_id: int) -> Iterator[None]:
    """Fail the job if the block, which must change no other job's booking, raises an exception."""
    try:
        yield
    except _DEFECT_ERRORS as error:
        if context.is_read_only or isinstance(error, UnavailableError | IntegrityError):
            raise
        _logger.exception("failing job %d after an internal error in its planning", job_id)
        status = context.state.job_statuses[job_id]
        # Running workers keep their resources until they exit, unless the booking itself is the cause.
        if status.state is not JobState.RUNNING or job_id not in lifecycle.table.bookings:
            lifecycle.table.remove_booking(job_id)
        text = f"the broker could not plan job {job_id} because of a {type(error).__name__}: see the broker's log"
        lifecycle.end_job(now, job_id, JobState.FAILED, Reason("internal_error", text))


def _remove_sources(plan: JobPlan, sites: set[str]) -> JobPlan:
    """Return `plan` with only the sources in `sites`. A planning round finds sources for the other files."""
    return replace(
        plan,
        remote_sources={file_id: site for file_id, site in plan.remote_sources.items() if site in sites},
        source_rates={site: rate for site, rate in plan.source_rates.items() if site in sites},
        disk_counts={site: count for site, count in plan.disk_counts.items() if site in sites},
    )


def release_removed_sites(context: BrokerContext, lifecycle: JobLifecycle, now: float) -> None:
    """End or requeue the jobs at sites that the configuration no longer has. Call this before any plan is loaded."""
    state, sites = context.state, {site.name for site in context.config.sites}
    for job_id, status in list(state.job_statuses.items()):
        job, plan = state.jobs[job_id], state.job_plans.get(job_id)
        if (site := plan.site if plan else job.site) == ANY_SITE or site in sites:
            if plan and (new_plan := _remove_sources(plan, sites)) != plan:
                context.apply(new_plan)
            continue
        lifecycle.table.remove_booking(job_id)
        if status.state.is_final:
            continue
        reason = Reason("site_removed", f"the site {site} of job {job_id} was removed from the cluster")
        is_movable = status.started_at is None or (job.spec.files_per_task and list_unfinished_tasks(job, status))
        if job.site != ANY_SITE or job.spec.kind is JobKind.RESERVE or not is_movable:
            lifecycle.end_job(now, job_id, JobState.REVOKED if plan else JobState.REFUSED, reason)
        elif refusal := lifecycle.find_requeue_refusal(job, reason):
            lifecycle.end_job(now, job_id, JobState.FAILED, refusal)
        else:
            lifecycle.requeue_job(job_id, reason)
