"""Adds what the agents report about launched jobs to their views: waits for a batch system, and the workers' usage."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from costage.broker.context import BrokerContext, Handlers
from costage.model.disk_monitor import describe_slow_disk
from costage.model.identity import Identity
from costage.model.jobs import (
    PENDING_CODE,
    BackendWait,
    JobKind,
    JobState,
    Notice,
    NoticeKind,
    WorkerUsage,
    merge_usages,
)
from costage.model.units import format_rate, format_size
from costage.protocol.api.job_api import GetJob, JobView, ListJobs
from costage.protocol.api.service_api import AgentReport, JobReport

_RATE_MARGIN, _TIME_MARGIN, _MEMORY_MARGIN = 1.2, 1.5, 1.25


def _round_up(value: float) -> float:
    """Keep two significant digits."""
    step = 10.0 ** (math.floor(math.log10(value)) - 1)
    return math.ceil(value / step) * step


def suggest_options(view: JobView, usages: Sequence[WorkerUsage]) -> dict[str, str]:
    """Return the options that the usage so far supports."""
    options = {}
    if rate := max((usage.rate for usage in usages), default=0.0) * bool(view.rate):
        options["rate"] = format_rate(_round_up(_RATE_MARGIN * rate))
    duration = max((usage.run_time for usage in usages), default=0.0)
    is_whole_run = view.state is JobState.COMPLETED and not view.attempt
    if rate and not is_whole_run:
        mean_rate = sum(usage.read_size for usage in usages) / sum(usage.run_time for usage in usages)
        # A sparse reader gets through a file sooner than its size implies.
        estimate = view.total_size / (mean_rate * len(usages))
        if view.completed_task_count and view.task_count > len(usages) and not view.attempt:
            estimate = duration * view.task_count / view.completed_task_count
        duration = max(duration, estimate)
    if duration and (rate or is_whole_run):
        options["time"] = f"{math.ceil(_round_up(_TIME_MARGIN * duration / 60))}m"
    if memory_size := max((usage.peak_memory_size for usage in usages), default=0):
        threads_per_process = max(view.worker_count // view.task_count, 1)
        options["memory"] = format_size(_round_up(_MEMORY_MARGIN * memory_size / threads_per_process))
    return {name: value.replace(" ", "") for name, value in options.items()}


class JobProgressViews:
    def __init__(self, context: BrokerContext, job_handlers: Handlers) -> None:
        self._context = context
        self._job_handlers = job_handlers
        self._pending_codes = {
            site.name: f"{site.compute_backend}_{PENDING_CODE}"
            for site in context.config.sites
            if site.compute_backend != "local"
        }
        """By the name of each site with a batch system."""
        self.handlers: Handlers = {GetJob: self._get_job, ListJobs: self._list_jobs}

    def handle_agent_report(self, now: float, report: AgentReport) -> None:
        state = self._context.state
        for job_report in report.jobs if report.site in self._pending_codes else ():
            plan, status = state.job_plans.get(job_report.job_id), state.job_statuses.get(job_report.job_id)
            if not (plan and status and (wait := job_report.backend_wait)):
                continue
            if (plan.site, status.attempt, status.state) != (report.site, job_report.attempt, JobState.RUNNING):
                continue
            if is_pending := wait.reason_code == PENDING_CODE:
                wait = replace(wait, reason_code=self._pending_codes[report.site])
            updated = replace(status, backend_wait=wait)
            if status.started_attempt != status.attempt and not is_pending:
                updated = replace(updated, started_attempt=status.attempt, started_at=now)
            if wait.reason_code:
                self._context.save_wait_times[status.job_id] = now
                notice = Notice(NoticeKind.WARNING, wait.reason_code, wait.reason, plan.rate)
                is_new = all(earlier.reason_code != notice.reason_code for earlier in status.notices)
                if (updated.started_attempt == status.attempt or now > plan.start_deadline) and is_new:
                    updated = replace(updated, notices=(*status.notices, notice))
            if updated != status:
                self._context.apply(updated)

    def _add_backend_wait(self, view: JobView) -> JobView:
        if view.state is not JobState.RUNNING or view.kind is not JobKind.COMPUTE:
            return view
        if self._context.is_agent_slow(view.site) and not view.reason:
            cause = describe_slow_disk(f"the agent of {view.site}")
            view = replace(view, reason_code="agent_slow", reason=f"{cause}, which delays the start and end of workers")
        if view.site not in self._pending_codes:
            return view
        status = self._context.state.job_statuses[view.id]
        wait = status.backend_wait if status.backend_wait and status.backend_wait.reason_code else None
        if status.started_attempt != status.attempt:
            view = replace(view, state=JobState.ADMITTED, started_at=None)
            wait = wait or BackendWait(self._pending_codes[view.site], "its job is being submitted to the batch system")
        return replace(view, reason_code=wait.reason_code, reason=wait.reason) if wait else view

    def _list_jobs(self, now: float, identity: Identity, request: ListJobs) -> list[JobView]:
        states = request.states + (JobState.RUNNING,) * (JobState.ADMITTED in request.states)
        views = map(
            self._add_backend_wait, self._job_handlers[ListJobs](now, identity, replace(request, states=states))
        )
        return [view for view in views if view.state in request.states or not request.states]

    def _find_report(self, view: JobView) -> JobReport | None:
        report = self._context.agent_reports.get(view.site)
        job_reports = report.jobs if report else ()
        return next((each for each in job_reports if (each.job_id, each.attempt) == (view.id, view.attempt)), None)

    def _get_job(self, now: float, identity: Identity, request: GetJob) -> JobView:
        view = self._add_backend_wait(self._job_handlers[GetJob](now, identity, request))
        found, report = self._context.namespace.find_job(view.id), self._find_report(view)
        usages = merge_usages(found[1].usages if found else (), report.usages if report else ())
        return replace(view, workers=usages, suggested_options=suggest_options(view, usages))
