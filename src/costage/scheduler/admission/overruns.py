"""Revokes jobs that are past their time limits, when and as far as another job needs their resources."""

import math

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Booking
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.reasons import Reason
from costage.model.jobs import OVERRUN_CODE, Job
from costage.model.tasks import count_task_set, get_unfinished_tasks, subtract_task_set
from costage.model.units import format_duration
from costage.protocol.api.service_api import REPORT_INTERVAL
from costage.scheduler.admission.calendars import Demand, describe_resource
from costage.scheduler.admission.timeline import Timeline

LAUNCH_ALLOWANCE = 1.0
"""The time limit counts from the commit of the launch; this covers the time until the workers run."""
TAKEOVER_ALLOWANCE = 60.0
"""A new leader does not know how long saves have waited for it. It allows this, or a shorter time limit, once more."""
_SAVE_WAIT_INTERVAL = 2.0
"""A save that still waits is recorded again within this time."""


def compute_overrun_time(context: BrokerContext, booking: Booking, started_at: float) -> float:
    job, takeover_time = booking.job, context.started_at
    deadline = started_at + job.time_limit
    if started_at < takeover_time:
        # The earlier leader knew for how long a task job was below its width.
        allowance = job.time_limit if job.spec.files_per_task else min(job.time_limit, TAKEOVER_ALLOWANCE)
        deadline = max(deadline, takeover_time + allowance)
        # The allowance restarts with each term, but the time that earlier terms have charged remains.
        deadline = min(deadline, takeover_time + job.time_limit - booking.earlier_charged_time)
    return deadline + LAUNCH_ALLOWANCE + booking.excused_time


class OverrunRevoker:
    def __init__(self, context: BrokerContext, lifecycle: JobLifecycle) -> None:
        self._context, self._lifecycle, self._bookings = context, lifecycle, lifecycle.table.bookings
        self._excused_until = context.started_at

    def account_time(self, now: float) -> None:
        """Charge users for their slots. A job's clock stops while it is cut off or saves, and slows below its width."""
        context, elapsed_time, self._excused_until = self._context, now - self._excused_until, now
        for job_id, booking in self._bookings.items():
            if booking.started_at is not None:
                is_waiting = now - context.agent_report_times.get(booking.plan.site, -math.inf) > 2 * REPORT_INTERVAL
                is_waiting |= now - context.save_wait_times.get(job_id, -math.inf) < _SAVE_WAIT_INTERVAL
                job, fraction = booking.job, 0.0
                if job.spec.files_per_task:
                    unfinished = get_unfinished_tasks(job, context.state.job_statuses[job_id])
                    full_width = min(
                        job.worker_count, count_task_set(subtract_task_set(unfinished, booking.exited_tasks or b""))
                    )
                    if booking.held_worker_count < max(full_width, 1):
                        fraction = 1 - booking.held_worker_count / job.worker_count
                runtime = min(elapsed_time, now - booking.started_at)
                booking.excused_time += runtime * max(is_waiting, fraction)
                if booking.started_at < context.started_at:
                    key, since = f"charged/{job_id}/{booking.plan.attempt}", context.started_at + booking.excused_time
                    booking.earlier_charged_time = context.timers.measure_duration(now, key, since) - (now - since)
                full_width_time = runtime * booking.held_worker_count / job.worker_count
                booking.full_width_time += full_width_time * (not is_waiting)
                self._lifecycle.fair_share.record_usage(now, job, full_width_time)
        for job_id in context.save_wait_times.keys() - self._bookings.keys():
            del context.save_wait_times[job_id]

    def _list_ending_jobs(self, now: float) -> tuple[list[Booking], list[Booking]]:
        """Return the jobs that are stopping, and the others that are past their time limits."""
        stopping, overruns = [], []
        for booking in self._bookings.values():
            if booking.started_at is not None:
                if self._lifecycle.is_stopping(booking):
                    stopping.append(booking)
                elif now > compute_overrun_time(self._context, booking, booking.started_at):
                    overruns.append(booking)
        return stopping, overruns

    def _revoke_job(self, now: float, booking: Booking, cause: str) -> None:
        text = f"overran its time limit of {format_duration(booking.job.time_limit)}, and {cause}"
        self._lifecycle.revoke_job(now, booking.job.job_id, Reason(OVERRUN_CODE, text))

    def revoke_for_start(self, timeline: Timeline, job: Job, demand: Demand) -> None:
        """If only overruns keep `job` from starting, revoke as few of them as it needs."""
        now, intervals, calendars = timeline.now, timeline.used_intervals, timeline.used
        stopping, overruns = self._list_ending_jobs(now)
        if not overruns:
            return
        for booking in stopping + overruns:
            calendars = calendars.exclude_booking(*intervals[booking.job.job_id])
        if calendars.find_shortage(now, now, demand):
            return
        for booking in sorted(overruns, key=lambda booking: booking.held_worker_count):
            calendars.add_booking(*intervals[booking.job.job_id])
            if shortage := calendars.find_shortage(now, now, demand):
                calendars.remove_booking(*intervals[booking.job.job_id])
                self._revoke_job(
                    now, booking, f"job {job.job_id} needs {describe_resource(shortage[0], demand[shortage[0]])}"
                )

    def revoke_for_space(self, now: float, site: str, cause: str) -> None:
        """Revoke the overrun that pins most at `site`, unless a job is already releasing space there."""
        stopping, overruns = (
            [each for each in group if site in each.proposal.uses] for group in self._list_ending_jobs(now)
        )
        if overruns and not stopping:
            self._revoke_job(now, max(overruns, key=lambda booking: booking.proposal.uses[site].size), cause)
