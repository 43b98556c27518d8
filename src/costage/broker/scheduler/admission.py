"""A planning round: one pass over the queue that admits each job or finds the reason why it waits."""

import dataclasses
import math
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.reasons import Assessment, Reason, describe_shortage
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.space_claims import ReleaseCurve, SpaceClaim, SpaceClaims
from costage.broker.scheduler.supervisor import Supervisor
from costage.model.jobs import JobKind, JobState
from costage.model.units import format_duration, format_size

_DEADLINE_SLACK = 2.0
"""A start deadline allows staging to take this many staging times longer than estimated."""
_MIN_TAPE_BACKLOG = 5.0
_RANKING_COST = 0.05
"""The work of ranking one job, relative to that of planning it."""


class Decision(NamedTuple):
    booking: Booking
    reason: Reason
    is_admitted: bool = False
    urgency: float = 0
    """The job may evict the last replicas of queued jobs of lower urgency."""


class PlanningRound:
    """Spans several ticks if the queue is long. `now` is the time of the present slice."""

    def __init__(
        self, now: float, resources: Resources, planner: Planner, lifecycle: JobLifecycle, supervisor: Supervisor
    ) -> None:
        self.now = now
        self._resources = resources
        self._context = resources.context
        self._planner = planner
        self._lifecycle = lifecycle
        self._supervisor = supervisor
        self.claims = SpaceClaims(resources)
        self._heads: dict[str, Decision] = {}
        """By site, the first job that waits for slots or bandwidth."""
        self._curves: dict[str, ReleaseCurve] = {}
        # These three also hold the jobs that this round left in the queue, and so give the later jobs' estimates.
        self._calendars = resources.get_timeline(now).expected.copy()
        self._tape = resources.tape.build_estimate(now)
        self._queued_sizes: Counter[str] = Counter()

    def iterate_steps(self) -> Iterator[float]:
        """Run the round. Each step yields its work, where planning one job is 1; the state may change between steps."""
        resources, queued_ids = self._resources, self._lifecycle.queued_ids
        cold_fractions = {}
        for job_id in sorted(queued_ids):
            if job_id in queued_ids:
                job_input = resources.inputs.get_input(job_id)
                cold_fractions[job_id] = self._sum_cold_size(job_input) / max(job_input.job.total_size, 1)
                yield _RANKING_COST
        cold_fractions = {job_id: fraction for job_id, fraction in cold_fractions.items() if job_id in queued_ids}
        job_ids = self._lifecycle.fair_share.order_jobs(self.now, cold_fractions)
        self._planner.feasibility.retain_plans(job_ids)
        resources.space.order.set_queue(
            (job_input.file_ids, resources.index.build_mask(self._planner.feasibility.list_sites(job_input.job.site)))
            for job_input in map(resources.inputs.get_input, reversed(job_ids))
        )
        resources.space.invalidate_candidates()
        for position, job_id in enumerate(job_ids):
            if job_id in queued_ids:
                self._plan_job(resources.inputs.get_input(job_id), len(job_ids) - position)
                yield 1

    def _sum_cold_size(self, job_input: JobInput) -> int:
        return int(job_input.sizes[self._resources.index.find_cold_files(job_input.file_ids)].sum())

    def _plan_job(self, job_input: JobInput, urgency: int) -> None:
        now, job_id = self.now, job_input.job.job_id
        self._heads = {
            site: head for site, head in self._heads.items() if head.booking.job.job_id in self._lifecycle.queued_ids
        }
        if reason := self._lifecycle.find_input_failure(job_input):
            self._lifecycle.end_job(now, job_id, JobState.FAILED, reason)
        elif reason := self.find_refusal(job_input):
            self._lifecycle.end_job(now, job_id, JobState.REFUSED, reason)
        elif not self._planner.feasibility.list_idle_plans(job_input):
            self._lifecycle.assessments[job_id] = self.preview_job(job_input)
        elif (decision := self._decide_job(job_input, urgency)).is_admitted:
            self._admit_job(decision)
        else:
            self._lifecycle.assessments[job_id] = self._assess_decision(decision)
            self._hold_position(decision)

    def find_refusal(self, job_input: JobInput) -> Reason | None:
        """Return why the job can never run."""
        feasibility, user = self._planner.feasibility, job_input.job.user
        if not feasibility.list_idle_plans(job_input):
            reason = feasibility.explain_misfit(job_input)
            if reason.code == "slots" or not feasibility.find_outage():
                return reason
        if (cold_size := self._sum_cold_size(job_input)) > self._resources.quotas.get_quota(user):
            return Reason("recall_quota", self._resources.quotas.describe_excess(user, cold_size))
        return None

    def preview_job(self, job_input: JobInput) -> Assessment:
        """Plan a job as if it were the last of the queue. Changes nothing."""
        feasibility = self._planner.feasibility
        if feasibility.list_idle_plans(job_input):
            return self._assess_decision(self._decide_job(job_input, 0))
        code, text = feasibility.explain_misfit(job_input)
        return Assessment(Reason(code, f"{text} while {feasibility.find_outage()}"))

    def _assess_decision(self, decision: Decision) -> Assessment:
        return self._planner.assess_booking(decision.booking, decision.reason, decision.booking.expected_start)

    def _decide_job(self, job_input: JobInput, urgency: int) -> Decision:
        now, resources, planner = self.now, self._resources, self._planner
        all_plans = [dataclasses.replace(plan) for plan in planner.feasibility.list_idle_plans(job_input)]
        needs_agent = job_input.job.spec.kind is not JobKind.RESERVE
        idle_plans = [plan for plan in all_plans if not needs_agent or self._context.is_site_reachable(now, plan.site)]
        if not idle_plans:
            return self._defer_job(all_plans[0], self._supervisor.describe_silence(now, all_plans[0].site), math.inf)
        if obstacle := self._find_data_obstacle(job_input):
            return self._defer_job(idle_plans[0], *obstacle)
        tape = resources.tape.build_estimate(now)
        budgets = self.claims.limit_budgets(resources.estimate_budgets(now))
        options = [option for plan in idle_plans for option in planner.iterate_options(now, plan, budgets)]
        # The first job that lacks space may also take it from the jobs behind it.
        for bookings, allowed_urgency in ((options, 0), (idle_plans, urgency)):
            bookings = planner.rank_options(now, bookings, tape, self._calendars)
            for booking in bookings:
                if not self.claims.find_conflict(booking) and planner.has_space(now, booking, allowed_urgency):
                    return self._decide_start(booking)._replace(urgency=allowed_urgency)
        return self._defer_for_space(bookings[0], urgency)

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
        if sealed.all():
            return None
        tape, is_cold = resources.tape.build_estimate(now), index.find_cold_files(file_ids)
        prefix = f"needs {format_size(job_input.sizes[sealed == 0].sum())} from tape"
        if tape.next_free_time == math.inf:
            return Reason(
                "tape", f"{prefix}; 0 of {len(config.movers)} movers are reachable with a working drive"
            ), math.inf
        cold_size, user = self._sum_cold_size(job_input), job_input.job.user
        if (quota_time := resources.quotas.find_user_time(now, user, cold_size)) > now:
            return Reason("recall_quota", resources.quotas.describe_excess(user, cold_size)), quota_time
        # A short tape queue keeps the order of recalls open for jobs that arrive later with a better rank.
        backlog_limit = max(resources.policy.tape_backlog_mounts * config.tape.mount_time, _MIN_TAPE_BACKLOG)
        backlog = tape.next_free_time - now
        if backlog > backlog_limit and not job_input.sum_by_cartridge(is_cold).keys() <= tape.end_times.keys():
            drive_count = len(resources.tape.get_drives(now))
            return Reason("tape", f"{prefix}; 0 of {drive_count} drives free for {format_duration(backlog)}"), now
        return None

    def _decide_start(self, booking: Booking) -> Decision:
        """Decide on a booking that has cache space."""
        now, timeline = self.now, self._resources.get_timeline(self.now)
        heads = [head.booking for head in self._heads.values()]
        reason = self._supervisor.find_start_obstacle(now, booking, heads)
        if reason is None:
            booking.expected_start = now
            return Decision(booking, Reason("starting", "all of its resources are free"), is_admitted=True)
        if booking.is_staged:
            return Decision(booking, reason)
        runtime = self._resources.runtimes.predict_runtime(booking.job)
        # Admission pins cache space and fixes the order, so it comes no earlier than staging requires.
        is_early = booking.expected_start - booking.ready_at > self._resources.policy.staging_lead * (
            booking.ready_at - now
        )
        shortage = timeline.running.find_shortage(math.inf, math.inf, booking.demand)
        if is_early:
            shortage = self._calendars.find_shortage(booking.ready_at, booking.ready_at + runtime, booking.demand)
        if shortage is None:
            return Decision(booking, reason, is_admitted=True)
        resource, free_amount = shortage
        return Decision(
            booking, describe_shortage(resource, booking.demand[resource], free_amount, timeline.capacities[resource])
        )

    def _defer_job(self, booking: Booking, reason: Reason, earliest_admission: float) -> Decision:
        self._planner.estimate_staging(self.now, booking, self._tape, self._calendars)
        booking.ready_at += max(earliest_admission - self.now, 0)
        runtime = self._resources.runtimes.predict_runtime(booking.job)
        booking.expected_start = self._calendars.find_start(booking.ready_at, runtime, booking.demand)
        return Decision(booking, reason)

    def _get_curve(self, site: str) -> ReleaseCurve:
        if site not in self._curves:
            self._curves[site] = ReleaseCurve(self.now, self._resources, site)
        return self._curves[site]

    def _sum_new_footprints(self, booking: Booking) -> dict[str, int]:
        return {
            site: int(self._resources.space.compute_footprints(site, sizes, booking.has_parity).sum())
            for site in self._resources.index.list_sites(booking.sources)
            for sizes in [booking.job_input.sizes[self._planner.find_new_files(booking, site)]]
        }

    def _defer_for_space(self, booking: Booking, urgency: int) -> Decision:
        footprints = self._sum_new_footprints(booking)
        budgets = Counter(self._resources.estimate_budgets(self.now, urgency))
        site = self.claims.find_conflict(booking) or max(footprints, key=lambda site: footprints[site] - budgets[site])
        curve = self._get_curve(site)
        time, _ = curve.find_release(self.now, self._queued_sizes[site] + footprints[site] - budgets[site])
        required_size = (footprints[site] or booking.job.total_size) + (booking.job.spec.output_size or 0)
        code, text = curve.describe_shortage(required_size, min(budgets[site], self.claims.get_spare_size(site)))
        if claim := self.claims.claims.get(site):
            time, text = max(time, claim.available_at), f"{text}, and job {claim.job_id} has booked the next free space"
        return self._defer_job(booking, Reason(code, text), time)._replace(urgency=urgency)

    def _hold_position(self, decision: Decision) -> None:
        """Enter a job that stays queued into the estimates, and protect the first to wait for a resource."""
        booking, job_input = decision.booking, decision.booking.job_input
        self._add_expected_booking(booking)
        if booking.expected_start < math.inf:
            self._tape.add_loads(job_input.sum_by_cartridge(self._resources.index.find_cold_files(job_input.file_ids)))
        if decision.reason.code == "cache":
            self._claim_space(booking, decision.urgency)
        elif decision.reason.code in ("slots", "bandwidth", "link") and booking.expected_start < math.inf:
            head = self._heads.setdefault(booking.site, decision)
            if head is decision and booking.is_staged:
                guaranteed = self._resources.get_timeline(self.now).guaranteed
                start = guaranteed.find_start(self.now, booking.job.time_limit, booking.demand)
                self._supervisor.overruns.revoke_for_start(self.now, booking, start)

    def _add_expected_booking(self, booking: Booking) -> None:
        end = booking.expected_start + self._resources.runtimes.predict_runtime(booking.job)
        self._calendars.add_booking(booking.expected_start, end, booking.demand)

    def _claim_space(self, booking: Booking, urgency: float) -> None:
        now, footprints = self.now, self._sum_new_footprints(booking)
        self._queued_sizes.update(footprints)
        if not self.claims.claims.keys().isdisjoint(footprints):
            return
        budgets = Counter(self._resources.estimate_budgets(now, urgency))
        for site, footprint in footprints.items():
            time, released_size = now, 0.0
            if self._planner.select_site_victims(now, booking, site, urgency) is None:
                if self._resolve_space_deadlock(booking, site):
                    return
                self._supervisor.overruns.revoke_for_space(now, booking, site, footprint - budgets[site])
                time, released_size = self._get_curve(site).find_release(now, footprint - budgets[site])
            # Files spread unevenly over servers, so the job may need more than its footprint.
            spare_size = max(budgets[site] + released_size - 1.2 * footprint, 0)
            self.claims.claims[site] = SpaceClaim(booking.job.job_id, time, spare_size)

    def _resolve_space_deadlock(self, booking: Booking, site: str) -> bool:
        """Handle a job that fits an empty site, but not the site as it is with everything else evicted."""
        now, space = self.now, self._resources.space
        if not (space.is_site_writable(now, site, booking.has_parity) and self._get_curve(site).is_settled):
            return False
        if not ReleaseCurve(now, self._resources, site).is_settled:
            return False
        if self._planner.select_site_victims(now, booking, site, math.inf) is not None:
            return False
        # Either its own replicas are in the way, in a layout with parity or with an uneven spread, or outputs are.
        if not space.evict_files(now, site, booking.job_input.file_ids):
            text = (
                f"needs {format_size(booking.job.total_size + (booking.job.spec.output_size or 0))} of cache, but "
                f"{site} holds {format_size(space.estimate_capacity(site))}, of which saved outputs take "
                f"{format_size(self._context.space.output_sizes[site])}"
            )
            self._lifecycle.end_job(now, booking.job.job_id, JobState.REFUSED, Reason("cache", text))
        return True

    def _admit_job(self, decision: Decision) -> None:
        now, booking = self.now, decision.booking
        if not booking.is_staged:
            # Admitted jobs start before queued ones, so a head that competes for a resource is admitted first.
            for site, head in list(self._heads.items()):
                if not head.booking.demand.keys().isdisjoint(booking.demand) and self._commit_decision(head):
                    del self._heads[site]
        if self._commit_decision(decision):
            self.claims.add_booking(booking)
            self._add_expected_booking(booking)
            if booking.is_staged:
                self._lifecycle.launch_job(now, booking)

    def _commit_decision(self, decision: Decision) -> bool:
        """Book all of the job's resources, or none if they no longer fit."""
        now, resources, booking = self.now, self._resources, decision.booking
        job, job_input = booking.job, booking.job_input
        start = resources.get_timeline(now).guaranteed.find_start(
            max(now, booking.ready_at), job.time_limit, booking.demand
        )
        if start == math.inf or not self._planner.has_space(now, booking, decision.urgency):
            return False
        booking.booked_start = start
        slack = _DEADLINE_SLACK * max(booking.ready_at - now, 0) + self._context.config.server_lost_timeout
        booking.start_deadline = start + slack + 3 * resources.stop_time
        resources.quotas.charge_recall(now, job.user, self._sum_cold_size(job_input))
        self._tape.add_loads(job_input.sum_by_cartridge(resources.index.find_cold_files(job_input.file_ids)))
        self._lifecycle.admit_job(booking)
        self._lifecycle.assessments[job.job_id] = self._assess_decision(decision)
        self._planner.start_staging(now, booking, decision.urgency)
        self._planner.add_link_backlogs(booking)
        return True
