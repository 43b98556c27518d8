"""Decides whether a job can be admitted, or why it waits and until when. A decision changes nothing."""

import dataclasses
import math
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from costage.broker.scheduler.backlog import Backlog
from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.reasons import Assessment, Reason, describe_shortage
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.space_claims import ReleaseCurve, SpaceClaims
from costage.broker.scheduler.supervisor import Supervisor
from costage.model.jobs import JobKind
from costage.model.units import format_duration, format_size


class Decision(NamedTuple):
    booking: Booking
    reason: Reason
    is_admitted: bool = False
    urgency: float = 0
    """The job may evict the last replicas of queued jobs of lower urgency."""


class Decider:
    """Decides on a job that follows all those that its planning round has entered so far."""

    def __init__(
        self, now: float, resources: Resources, planner: Planner, supervisor: Supervisor, backlog: Backlog
    ) -> None:
        self.now = now
        self._resources = resources
        self._context = resources.context
        self._planner = planner
        self._supervisor = supervisor
        self._backlog = backlog
        self.claims = SpaceClaims(resources)
        self.heads: dict[str, Decision] = {}
        """By site, the waiting job that no other may delay."""
        self._curves: dict[str, ReleaseCurve] = {}
        # These three also hold the jobs that the round left in the queue, and so give the later jobs' estimates.
        self.calendars = resources.get_timeline(now).expected.copy()
        self.tape = resources.tape.build_estimate(now)
        self.queued_sizes: Counter[str] = Counter()

    def find_refusal(self, job_input: JobInput) -> Reason | None:
        """Return why the job can never run."""
        feasibility, user = self._planner.feasibility, job_input.job.user
        if not feasibility.list_idle_plans(job_input):
            reason = feasibility.explain_misfit(job_input)
            if reason.code == "slots" or not feasibility.find_outage():
                return reason
        if (cold_size := job_input.sum_cold_size(self._resources.index)) > self._resources.quotas.get_quota(user):
            return Reason("recall_quota", self._resources.quotas.describe_excess(user, cold_size))
        return None

    def preview_job(self, job_input: JobInput) -> Assessment:
        """Plan a job as if it were the last of the queue. Changes nothing."""
        feasibility = self._planner.feasibility
        if feasibility.list_idle_plans(job_input):
            return self.assess_decision(self.decide_job(job_input, 0))
        code, text = feasibility.explain_misfit(job_input)
        return Assessment(Reason(code, f"{text} while {feasibility.find_outage()}"))

    def assess_decision(self, decision: Decision) -> Assessment:
        return self._planner.assess_booking(decision.booking, decision.reason, decision.booking.expected_start)

    def decide_job(self, job_input: JobInput, urgency: int) -> Decision:
        now, resources, planner = self.now, self._resources, self._planner
        all_plans = [dataclasses.replace(plan) for plan in planner.feasibility.list_idle_plans(job_input)]
        needs_agent = job_input.job.spec.kind is not JobKind.RESERVE
        idle_plans = [plan for plan in all_plans if not needs_agent or self._context.is_site_reachable(now, plan.site)]
        if not idle_plans:
            return self._defer_job(all_plans[0], self._supervisor.describe_silence(now, all_plans[0].site), math.inf)
        if obstacle := self._find_data_obstacle(job_input):
            decisions = [self._defer_job(plan, *obstacle) for plan in idle_plans]
            return min(decisions, key=lambda decision: decision.booking.expected_start)
        tape = resources.tape.build_estimate(now)
        budgets = self.claims.limit_budgets(resources.estimate_budgets(now), job_input.job.job_id)
        # Budgets are estimates, and a plan that uses all of one may overfill a server.
        for fraction in (1.0, 0.6):
            limits = {site: fraction * size for site, size in budgets.items()}
            options = [option for plan in idle_plans for option in planner.iterate_options(now, plan, limits)]
            for booking in planner.rank_options(now, options, tape, self.calendars):
                if not self.claims.find_conflict(booking) and planner.has_space(now, booking, 0):
                    return self.decide_start(booking)
            if not options:
                break
        # The first job that lacks space may also take it from the jobs behind it, which costs them a recall.
        idle_plans = planner.rank_options(now, idle_plans, tape, self.calendars)
        for booking in idle_plans:
            is_blocked = self.claims.find_conflict(booking) or self._is_space_released_soon(booking, budgets)
            if not is_blocked and planner.has_space(now, booking, urgency):
                return self.decide_start(booking)._replace(urgency=urgency)
        return self._defer_for_space(idle_plans[0], urgency)

    def _is_space_released_soon(self, booking: Booking, budgets: Mapping[str, float]) -> bool:
        """Return whether waiting for the missing space takes less time than one drive needs to recall the dataset."""
        tape, job = self._context.config.tape, booking.job
        deadline = self.now + tape.mount_time + job.total_size / tape.drive_rate
        for site, footprint in self.sum_new_footprints(booking).items():
            if (missing_size := footprint - budgets.get(site, 0)) > 0:
                time, released_size = self.get_curve(site).find_release(self.now, missing_size)
                if released_size >= missing_size and time <= deadline:
                    return True
        return False

    def _find_data_obstacle(self, job_input: JobInput) -> tuple[Reason, float] | None:
        """Return why the job's files cannot be staged now, and when that is expected to change."""
        now, resources, config = self.now, self._resources, self._context.config
        index, file_ids = resources.index, job_input.file_ids
        sealed = index.sealed[file_ids]
        if (is_unreachable := (sealed > 0) & (index.get_reachable(file_ids) == 0)).any():
            text = (
                f"{int(is_unreachable.sum())} files are cached only on unreachable servers at "
                f"{', '.join(index.list_sites(sealed[is_unreachable]))}, which count as lost after "
                f"{format_duration(config.server_lost_timeout)}"
            )
            return Reason("data_unreachable", text), now + config.server_lost_timeout
        if index.find_stored_files(file_ids).all():
            return None
        if len(deferred_ids := file_ids[index.is_deferred[file_ids]]):
            window_end = float(index.retention_ends[deferred_ids].max())
            text = (
                f"{len(deferred_ids)} files were evicted for the repair of outputs, and can be recalled when their "
                f"recall window ends, in {format_duration(max(window_end - now, 0))}"
            )
            return Reason("recall_window", text), window_end
        tape, is_cold = resources.tape.build_estimate(now), index.find_cold_files(file_ids)
        prefix = f"needs {format_size(job_input.sizes[sealed == 0].sum())} from tape"
        if tape.next_free_time == math.inf:
            return Reason(
                "tape", f"{prefix}; 0 of {len(config.movers)} movers are reachable with a working drive"
            ), math.inf
        cold_size, job = job_input.sum_cold_size(self._resources.index), job_input.job
        if (quota_time := resources.quotas.find_job_time(now, job, cold_size)) > now:
            return Reason("recall_quota", resources.quotas.describe_job_excess(job, cold_size)), quota_time
        if is_cold.any() and not self._backlog.may_request_recalls(now, job_input.job.job_id, tape):
            queued_size = format_size(sum(queue.size for queue in resources.tape.list_queues()))
            return Reason("tape", f"{prefix}; {len(tape.free_times)} drives have {queued_size} on order"), now
        return None

    def decide_start(self, booking: Booking) -> Decision:
        """Decide on a booking that has cache space."""
        now, timeline = self.now, self._resources.get_timeline(self.now)
        heads = [head.booking for head in self.heads.values()]
        reason = self._supervisor.find_start_obstacle(now, booking, heads)
        if reason is None:
            if self._planner.has_slow_startup(booking, self.calendars) and (
                decision := self._wait_for_local_space(booking)
            ):
                return decision
            booking.expected_start = now
            return Decision(
                booking,
                Reason("starting", f"the resources of its {booking.job.worker_count} workers are free"),
                is_admitted=True,
            )
        if booking.is_staged or booking.admission_order < math.inf:
            return Decision(booking, reason)
        runtime = self._resources.runtimes.predict_runtime(booking.job_input)
        policy = self._resources.policy
        # Admission pins cache space and fixes the order, so it comes no earlier than staging requires.
        is_early = booking.expected_start - booking.ready_at > (
            policy.recall_lead if booking.job_input.sum_cold_size(self._resources.index) else policy.fill_lead
        ) * (booking.ready_at - now)
        shortage = timeline.running.find_shortage(math.inf, math.inf, booking.demand)
        if is_early:
            shortage = self.calendars.find_shortage(booking.ready_at, booking.ready_at + runtime, booking.demand)
        elif not any(self.sum_new_footprints(booking).values()):
            # Its staging is under way already, so admission would only fix a late start.
            end = booking.ready_at + booking.job.time_limit
            shortage = timeline.guaranteed.find_shortage(booking.ready_at, end, booking.demand)
        if shortage is None:
            return Decision(booking, reason, is_admitted=True)
        resource, free_amount = shortage
        return Decision(
            booking, describe_shortage(resource, booking.demand[resource], free_amount, timeline.capacities[resource])
        )

    def _wait_for_local_space(self, booking: Booking) -> Decision | None:
        """Return the decision to wait, if the space to copy the remote files is released soon enough."""
        now, resources, site = self.now, self._resources, booking.site
        timeout = resources.policy.startup_price * resources.runtimes.predict_runtime(booking.job_input)
        deadline = min(
            booking.job_input.local_deadline, now + timeout, booking.start_deadline - 3 * resources.stop_time
        )
        for plan in self._planner.feasibility.list_idle_plans(booking.job_input):
            if plan.source_rates.keys() == {plan.site} == {site} and now < deadline:
                missing_size = self.sum_new_footprints(plan)[site] - resources.estimate_budgets(now).get(site, 0)
                time, size = self.get_curve(site).find_release(now, missing_size + self.queued_sizes[site])
                if size >= max(missing_size, 1) and time <= deadline:
                    booking.job_input.local_deadline = deadline
                    return self._defer_for_space(dataclasses.replace(plan), 0)
        return None

    def _defer_job(self, booking: Booking, reason: Reason, earliest_admission: float) -> Decision:
        if reason.code == "tape" and (ready_at := self._backlog.ready_times.get(booking.job.job_id)):
            booking.is_staged, booking.ready_at = False, max(ready_at, self.now)
        else:
            self._planner.estimate_staging(self.now, booking, self.tape, self.calendars)
        booking.ready_at += max(earliest_admission - self.now, 0)
        runtime = self._resources.runtimes.predict_runtime(booking.job_input)
        booking.expected_start = self.calendars.find_start(booking.ready_at, runtime, booking.demand)
        return Decision(booking, reason)

    def get_curve(self, site: str) -> ReleaseCurve:
        if site not in self._curves:
            self._curves[site] = ReleaseCurve(self.now, self._resources, site)
        return self._curves[site]

    def sum_new_footprints(self, booking: Booking) -> dict[str, int]:
        return {
            site: int(self._resources.space.compute_footprints(site, sizes, booking.has_parity).sum())
            for site in self._resources.index.list_sites(booking.sources)
            for sizes in [booking.job_input.sizes[self._planner.find_new_files(booking, site)]]
        }

    def _defer_for_space(self, booking: Booking, urgency: int) -> Decision:
        footprints = self.sum_new_footprints(booking)
        budgets = Counter(self._resources.estimate_budgets(self.now, urgency))
        site = self.claims.find_conflict(booking) or max(footprints, key=lambda site: footprints[site] - budgets[site])
        curve = self.get_curve(site)
        time, _ = curve.find_release(self.now, self.queued_sizes[site] + footprints[site] - budgets[site])
        required_size = (footprints[site] or booking.job.total_size) + (booking.job.spec.output_size or 0)
        code, text = curve.describe_shortage(required_size, min(budgets[site], self.claims.get_spare_size(site)))
        if claim := self.claims.claims.get(site):
            time, text = max(time, claim.available_at), f"{text}, and job {claim.job_id} has booked the next free space"
        return self._defer_job(booking, Reason(code, text), time)._replace(urgency=urgency)

    def add_expected_booking(self, booking: Booking) -> None:
        end = booking.expected_start + self._resources.runtimes.predict_runtime(booking.job_input)
        self.calendars.add_booking(booking.expected_start, end, booking.demand)
