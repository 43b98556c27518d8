"""Revokes jobs that are past their time limits, when and as far as another job needs their resources."""

import math

import numpy as np

from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.reasons import Reason, describe_resource
from costage.broker.scheduler.resources import Resources
from costage.model.jobs import OVERRUN_CODE, Job
from costage.model.units import format_duration, format_size
from costage.protocol.service_api import REPORT_INTERVAL

LAUNCH_ALLOWANCE = 1.0
"""The time limit counts from the commit of the launch; this covers the time until the workers run."""
TAKEOVER_ALLOWANCE = 60.0
"""A new leader does not know how long saves have waited for it. It allows this, or a shorter time limit, once more."""
_SAVE_WAIT_INTERVAL = 2.0
"""A save that still waits is recorded again within this time."""


class OverrunRevoker:
    def __init__(self, resources: Resources, lifecycle: JobLifecycle) -> None:
        self._resources = resources
        self._bookings = resources.table.bookings
        self._lifecycle = lifecycle
        self._excused_times: dict[tuple[int, float], float] = {}
        """By job id and start time, the waits that the cluster caused, which do not count against the time limit."""
        self._excused_until = resources.context.started_at

    def excuse_waits(self, now: float) -> None:
        """Stop the clock of each job whose site is cut off, or that waits for a save."""
        context, elapsed_time = self._resources.context, now - self._excused_until
        excused_times = {}
        for job_id, booking in self._bookings.items():
            if booking.started_at is not None:
                key = job_id, booking.started_at
                is_waiting = now - context.agent_report_times.get(booking.site, -math.inf) > 2 * REPORT_INTERVAL
                is_waiting |= now - context.save_wait_times.get(job_id, -math.inf) < _SAVE_WAIT_INTERVAL
                excused_times[key] = self._excused_times.get(key, 0.0) + elapsed_time * is_waiting
        self._excused_times, self._excused_until = excused_times, now
        for job_id in context.save_wait_times.keys() - self._bookings.keys():
            del context.save_wait_times[job_id]

    def _compute_deadline(self, job: Job, started_at: float) -> float:
        deadline = started_at + job.time_limit
        if started_at < (takeover_time := self._resources.context.started_at):
            deadline = max(deadline, takeover_time + min(job.time_limit, TAKEOVER_ALLOWANCE))
        return deadline + LAUNCH_ALLOWANCE + self._excused_times.get((job.job_id, started_at), 0.0)

    def _list_ending_jobs(self, now: float) -> tuple[list[Booking], list[Booking]]:
        """Return the jobs that are stopping, and the others that are past their time limits."""
        stopping, overruns = [], []
        for booking in self._bookings.values():
            if booking.started_at is not None:
                if self._lifecycle.is_stopping(booking):
                    stopping.append(booking)
                elif now > self._compute_deadline(booking.job, booking.started_at):
                    overruns.append(booking)
        return stopping, overruns

    def _revoke_job(self, now: float, booking: Booking, cause: str) -> None:
        text = f"overran its time limit of {format_duration(booking.job.time_limit)}, and {cause}"
        self._lifecycle.revoke_job(now, booking.job.job_id, Reason(OVERRUN_CODE, text))

    def revoke_for_start(self, now: float, waiting: Booking, booked_start: float) -> None:
        """If only overruns keep `waiting` from starting, revoke as few of them as it needs."""
        resources = self._resources
        if booked_start > now + resources.stop_time or not resources.context.is_site_reachable(now, waiting.site):
            return
        stopping, overruns = self._list_ending_jobs(now)
        if not overruns:
            return
        calendars = resources.get_timeline(now).running.copy()
        for booking in stopping + overruns:
            calendars.remove_booking(now, math.inf, booking.demand)
        if calendars.find_shortage(now, now, waiting.demand):
            return
        for booking in sorted(overruns, key=lambda booking: booking.job_input.worker_count):
            calendars.add_booking(now, math.inf, booking.demand)
            if shortage := calendars.find_shortage(now, now, waiting.demand):
                calendars.remove_booking(now, math.inf, booking.demand)
                requirement = describe_resource(shortage[0], waiting.demand[shortage[0]])
                self._revoke_job(now, booking, f"job {waiting.job.job_id} needs {requirement}")

    def revoke_for_shortages(self, now: float) -> None:
        """Revoke an overrun at each site where an output or a promised replica has newly found no space."""
        stager, site_bits = self._resources.stager, self._resources.index.site_bits
        sites, stager.full_sites = stager.full_sites, set()
        for site in sorted(sites):
            stopping, overruns = (
                [booking for booking in bookings if (booking.sources == site_bits[site]).any()]
                for bookings in self._list_ending_jobs(now)
            )
            if overruns and not stopping:
                booking = max(overruns, key=lambda booking: booking.job.total_size)
                self._revoke_job(now, booking, f"it pins cache space that outputs or lost replicas need at {site}")

    def _sum_released_size(self, now: float, site: str, released: list[Booking]) -> int:
        """Return the footprint that becomes evictable at `site` when the jobs of `released` end."""
        index, space = self._resources.index, self._resources.space
        pins = {is_released: [np.zeros(0, np.int64)] for is_released in (False, True)}
        for booking in self._bookings.values():
            pins[booking in released].append(booking.job_input.file_ids[booking.sources == index.site_bits[site]])
        file_ids = np.setdiff1d(np.concatenate(pins[True]), np.concatenate(pins[False]))
        file_ids = file_ids[space.order.find_surplus_replicas(file_ids, site) | (index.retention_ends[file_ids] <= now)]
        return int(space.compute_footprints(site, index.sizes[file_ids]).sum())

    def revoke_for_space(self, now: float, waiting: Booking, site: str, missing_size: float) -> None:
        """If overruns pin the `missing_size` that `waiting` lacks at `site`, revoke as few of them as it needs."""
        stopping, overruns = self._list_ending_jobs(now)
        missing_size = max(missing_size, 1)
        if not overruns or self._sum_released_size(now, site, stopping + overruns) < missing_size:
            return
        for booking in sorted(overruns, key=lambda booking: booking.job.total_size):
            overruns.remove(booking)
            if self._sum_released_size(now, site, stopping + overruns) < missing_size:
                stopping.append(booking)
                size = format_size(waiting.job.total_size)
                self._revoke_job(now, booking, f"job {waiting.job.job_id} needs {size} of cache at {site}")
