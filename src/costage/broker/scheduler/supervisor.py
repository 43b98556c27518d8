"""Follows admitted and running jobs: staging progress, replanning, launch, start deadlines and overruns."""

import math
from collections.abc import Sequence

from costage.broker.context import SILENCE_TIMEOUT
from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.calendars import Resource
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.overruns import OverrunRevoker
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.reasons import Reason, describe_resource, describe_shortage
from costage.broker.scheduler.replica_index import Booleans
from costage.broker.scheduler.resources import Resources
from costage.model.jobs import OVERRUN_CODE, JobKind, JobState, RevokePolicy
from costage.model.units import format_duration, format_rate, format_size

_FILE_COST = 2e-4
STARVATION_FRACTION = 0.5
"""Jobs that share a link starve when it delivers less than this fraction of their bookings."""
CONGESTION_TIMEOUT = 6.0
"""How long a link stays that slow before a revocation: beyond one observation's lifetime, within the workers' 10 s."""


class Supervisor:
    def __init__(self, resources: Resources, planner: Planner, lifecycle: JobLifecycle) -> None:
        self._resources = resources
        self._context = resources.context
        self._bookings = resources.table.bookings
        self._planner = planner
        self._lifecycle = lifecycle
        self.overruns = OverrunRevoker(resources, lifecycle)
        self._congested_since: dict[Resource, float] = {}

    def supervise_jobs(self, now: float) -> None:
        self.overruns.excuse_waits(now)
        for booking in list(self._bookings.values()):
            if booking.started_at is not None:
                self._enforce_launch(now, booking)
                self._enforce_time_limit(now, booking, booking.started_at)
        for booking in list(self._bookings.values()):
            self._repair_staging(now, booking)
        self.overruns.revoke_for_shortages(now)
        self._resources.space.work += _FILE_COST * sum(len(booking.sources) for booking in self._bookings.values())
        self._relieve_overbooking(now)
        self._estimate_staging(now)
        for booking in self._resources.get_timeline(now).waiting:
            self._advance_waiting_job(now, booking)

    def has_staging_ended(self) -> bool:
        """Return whether a job has become staged since the latest pass."""
        staging = (item for item in self._bookings.values() if item.started_at is None and not item.is_staged)
        return any(not self._planner.find_missing_files(booking).any() for booking in staging)

    def _enforce_launch(self, now: float, booking: Booking) -> None:
        """Revoke a job whose site fell silent before it confirmed the launch, once the start deadline has passed."""
        job, context = booking.job, self._context
        if (
            job.spec.kind is JobKind.COMPUTE
            and now > max(booking.start_deadline, context.started_at + SILENCE_TIMEOUT)
            and not context.state.job_statuses[job.job_id].is_launched
            and not context.is_site_reachable(now, booking.site)
            and not self._lifecycle.is_stopping(booking)
        ):
            reason = Reason(
                "start_deadline", f"missed its start deadline: {self.describe_silence(now, booking.site).text}"
            )
            self._lifecycle.revoke_job(now, job.job_id, reason)
            # The workers may run all the same, so a requeue waits for the end of the booking.
            if job.spec.on_revoke is not RevokePolicy.REQUEUE:
                self._lifecycle.end_job(now, job.job_id, JobState.REVOKED, reason)

    def _enforce_time_limit(self, now: float, booking: Booking, started_at: float) -> None:
        job, context = booking.job, self._context
        if now < started_at + job.time_limit:
            return
        silence = now - context.agent_report_times.get(booking.site, context.started_at)
        if job.spec.kind is JobKind.RESERVE:
            text = f"the reservation reached its time limit of {format_duration(job.time_limit)}"
            self._lifecycle.revoke_job(now, job.job_id, Reason(OVERRUN_CODE, text))
        elif (
            silence > context.config.server_lost_timeout
            and now > started_at + job.time_limit + self._resources.stop_time
        ):
            text = (
                f"the agent of {booking.site} has been silent for {format_duration(silence)}, "
                f"and the time limit of {format_duration(job.time_limit)} has passed"
            )
            self._lifecycle.end_attempt(now, booking, JobState.REVOKED, Reason("site_unreachable", text))

    def _repair_staging(self, now: float, booking: Booking) -> None:
        """Restart the staging of each file that is missing at its planned source, or give it another source."""
        missing = self._planner.find_missing_files(booking)
        if booking.started_at is None:
            if reason := self._lifecycle.find_input_failure(booking.job_input):
                return self._lifecycle.end_job(now, booking.job.job_id, JobState.FAILED, reason)
        elif self._lifecycle.is_stopping(booking):
            return None
        if not missing.any():
            return None
        index, file_ids = self._resources.index, booking.job_input.file_ids
        writable_mask = index.build_mask(self._resources.list_writable_sites(now))
        is_blocked = missing & (booking.sources & ~index.sealed[file_ids] & writable_mask == 0)
        # A new leader has not heard the agents yet.
        if is_blocked.any() and now > self._context.started_at + SILENCE_TIMEOUT and self._replan_job(now, booking):
            return None
        is_filling = (index.get_filling(file_ids) & booking.sources > 0) & ~index.find_cold_files(file_ids)
        is_stalled = missing & ~is_blocked & ~is_filling & (index.pending[file_ids] & booking.sources == 0)
        return self._restart_staging(now, booking, is_stalled) if is_stalled.any() else None

    def _restart_staging(self, now: float, booking: Booking, is_stalled: Booleans) -> None:
        namespace, job = self._context.namespace, booking.job
        file_ids = booking.job_input.file_ids[is_stalled].tolist()
        if len(namespace.get_columns(file_ids).rows) < len(file_ids):
            # The reads of a running job decide its state: it may have finished with the removed file.
            reason = self._lifecycle.find_input_failure(JobInput(job, namespace.get_columns(job.file_ids)))
            if reason and booking.started_at is None:
                self._lifecycle.end_job(now, job.job_id, JobState.FAILED, reason)
        elif self._planner.has_space(now, booking, math.inf) or not self._replan_job(now, booking):
            self._planner.start_staging(now, booking, math.inf)

    def _replan_job(self, now: float, booking: Booking) -> bool:
        """Give the job other sources if they fit the calendars. Return whether its plan changed."""
        resources, job = self._resources, booking.job
        timeline = resources.get_timeline(now)
        if booking.started_at is None:
            calendars, start = timeline.guaranteed.copy(), booking.booked_start
            duration, latest_start = job.time_limit, booking.start_deadline
        else:
            calendars, start = timeline.running.copy(), now
            duration, latest_start = max(booking.started_at + job.time_limit - now, 1.0), now
        calendars.remove_booking(start, start + duration, booking.demand)
        options = list(self._planner.iterate_options(now, booking, resources.estimate_budgets(now)))
        rate = self._context.state.job_plans[job.job_id].rate
        for option in self._planner.rank_options(now, options, resources.tape.build_estimate(now), calendars):
            if (option.sources == booking.sources).all():
                continue
            if calendars.find_start(now, duration, option.demand) <= latest_start and self._planner.has_space(
                now, option, 0
            ):
                replacement = booking.replace_sources(option, rate / job.rate)
                resources.table.commit_booking(replacement, rate)
                self._planner.start_staging(now, replacement, 0)
                return True
        return False

    def _relieve_overbooking(self, now: float) -> None:
        """Where a forecast fell below the running jobs' bookings, move reads; revoke only to prevent starvation."""
        congested_since = {}
        for resource in self._resources.get_timeline(now).running.list_overbooked(now):
            if resource.kind == "slots":
                continue
            for booking in reversed(self._list_users(resource)):
                if resource in self._resources.get_timeline(now).running.list_overbooked(now):
                    self._replan_job(now, booking)
            # Servers serve in admission order, so there only the last jobs starve. TCP shares a link among all.
            rate = self._resources.get_timeline(now).capacities[resource] / (1 - self._context.config.headroom)
            booked_rate = sum(booking.demand[resource] for booking in self._list_users(resource))
            if resource.kind == "link" and rate < STARVATION_FRACTION * booked_rate:
                congested_since[resource] = self._congested_since.get(resource, now)
                if now - congested_since[resource] >= CONGESTION_TIMEOUT:
                    self._revoke_for_link(now, resource, rate, booked_rate)
        self._congested_since = congested_since

    def _list_users(self, resource: Resource) -> list[Booking]:
        return [
            booking
            for booking in self._bookings.values()
            if booking.started_at is not None
            and resource in booking.demand
            and not self._lifecycle.is_stopping(booking)
        ]

    def _revoke_for_link(self, now: float, link: Resource, rate: float, booked_rate: float) -> None:
        """Revoke the largest bookings, which are the fewest, if that restores at least one other."""
        users = sorted(self._list_users(link), key=lambda booking: booking.demand[link])
        kept_count = max(
            count for count in range(len(users) + 1) if sum(booking.demand[link] for booking in users[:count]) <= rate
        )
        for booking in users[kept_count:] if kept_count else ():
            text = (
                f"needs {describe_resource(link, booking.demand[link])}, which delivers {format_rate(rate)} "
                f"to jobs that booked {format_rate(booked_rate)}"
            )
            self._lifecycle.revoke_job(now, booking.job.job_id, Reason("link", text))

    def _estimate_staging(self, now: float) -> None:
        timeline, tape = self._resources.get_timeline(now), self._resources.tape.build_estimate(now)
        self._planner.clear_link_backlogs()
        for booking in timeline.waiting:
            self._planner.estimate_staging(now, booking, tape, timeline.expected)
            self._planner.add_link_backlogs(booking)
        self._resources.invalidate_timeline()

    def _advance_waiting_job(self, now: float, booking: Booking) -> None:
        """Planning rounds start jobs in their order. A job whose deadline is near starts whatever that order is."""
        if now > booking.start_deadline:
            reason = self.find_start_obstacle(now, booking)
            cause = (
                reason.text if reason else f"it could start only {format_duration(now - booking.start_deadline)} late"
            )
            wait = format_duration(now - booking.job.submitted_at)
            text = f"missed its start deadline, {wait} after submission: {cause}"
            self._lifecycle.revoke_job(now, booking.job.job_id, Reason("start_deadline", text))
            return
        if booking.is_staged:
            self.overruns.revoke_for_start(now, booking, booking.booked_start)
        is_due = now >= booking.start_deadline - 3 * self._resources.stop_time
        if is_due and self.find_start_obstacle(now, booking) is None:
            self._lifecycle.launch_job(now, booking)

    def describe_staging(self, now: float, booking: Booking) -> Reason:
        assessment = self._planner.assess_booking(booking, Reason("", ""), now)
        text = f"staging: {format_size(assessment.staged_size)} of {format_size(booking.job.total_size)} ready"
        if assessment.recall_size:
            drives = f"{len(self._resources.tape.get_drives(now))} of {len(self._context.config.movers)}"
            text += f", {format_size(assessment.recall_size)} still on tape ({drives} drives working)"
        return Reason("staging", text)

    def describe_silence(self, now: float, site: str) -> Reason:
        silence = now - self._context.agent_report_times.get(site, self._context.started_at)
        return Reason("site_unreachable", f"the agent of {site} has not reported for {format_duration(silence)}")

    def find_start_obstacle(self, now: float, booking: Booking, heads: Sequence[Booking] = ()) -> Reason | None:
        """Return why the job cannot start now, or None if it can."""
        if not booking.is_staged:
            return self.describe_staging(now, booking)
        if booking.job.spec.kind is JobKind.COMPUTE and not self._context.is_site_reachable(now, booking.site):
            return self.describe_silence(now, booking.site)
        timeline = self._resources.get_timeline(now)
        if shortage := timeline.running.find_shortage(now, now, booking.demand):
            resource, free_amount = shortage
            return describe_shortage(resource, booking.demand[resource], free_amount, timeline.capacities[resource])
        if not booking.demand or not (delayed := timeline.find_delayed_booking(booking, heads)):
            return None
        resource = max(booking.demand, key=lambda key: delayed.demand.get(key, 0) / timeline.capacities[key])
        text = (
            f"needs {describe_resource(resource, booking.demand[resource])} "
            f"for {format_duration(booking.job.time_limit)}, which would delay the booking of job {delayed.job.job_id}"
        )
        return Reason(resource.kind, text)
