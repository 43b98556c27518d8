"""A planning round: one pass over the queue that admits each job or finds the reason why it waits."""

import math
from collections import Counter, deque
from collections.abc import Iterator

from costage.broker.scheduler.backlog import Backlog
from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.decisions import Decider, Decision
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.reasons import Reason
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.sequencing import Sequencer
from costage.broker.scheduler.space_claims import ReleaseCurve, SpaceClaim, SpaceClaims
from costage.broker.scheduler.supervisor import Supervisor
from costage.model.jobs import JobState
from costage.model.units import format_size

_DEADLINE_SLACK = 2.0
"""A start deadline allows staging to take this many staging times longer than estimated."""
# Work relative to that of planning a job.
_RANKING_COST = 0.05
_LOADING_COST = 7.0
_PLACEMENT_COST = 4.0
_CHANGE_COST = 0.08


def _estimate_work(job_input: JobInput) -> float:
    return 0.2 + len(job_input.sizes) / 1500


class PlanningRound:
    """Spans several ticks if the queue is long. `decider.now` is the time of the present slice."""

    def __init__(
        self,
        now: float,
        resources: Resources,
        planner: Planner,
        lifecycle: JobLifecycle,
        supervisor: Supervisor,
        sequencer: Sequencer,
        backlog: Backlog,
    ) -> None:
        self._resources = resources
        self._context = resources.context
        self._planner = planner
        self._lifecycle = lifecycle
        self._supervisor = supervisor
        self._sequencer = sequencer
        self._blocked_sites: set[str] = set()
        self._backfill_sites: set[str] = set()
        self.decider = Decider(now, resources, planner, supervisor, backlog)

    def iterate_steps(self, previous_claims: SpaceClaims) -> Iterator[float]:
        """Run the round. Each step yields its work, in small jobs planned; the state may change between steps."""
        resources, queued_ids = self._resources, self._lifecycle.queued_ids
        cold_fractions = {}
        for job_id in sorted(queued_ids | resources.table.bookings.keys()):
            if self._is_waiting(job_id):
                cost = _RANKING_COST if job_id in resources.inputs else _LOADING_COST
                job_input = resources.inputs.get_input(job_id)
                cold_fractions[job_id] = job_input.sum_cold_size(self._resources.index) / max(
                    job_input.job.total_size, 1
                )
                yield cost * _estimate_work(job_input)
        cold_fractions = {job_id: fraction for job_id, fraction in cold_fractions.items() if self._is_waiting(job_id)}
        # A claim lasts until its job is admitted, or smaller jobs would take the space as it is released.
        claimant_ids = [claim.job_id for claim in previous_claims.claims.values() if claim.job_id in queued_ids]
        fair_ids = self._lifecycle.fair_share.order_jobs(self.decider.now, cold_fractions)
        job_ids = self._sequencer.order_jobs(fair_ids, claimant_ids)
        inputs = list(map(resources.inputs.get_input, job_ids))
        self._planner.feasibility.retain_plans(job_ids)
        list_sites = self._planner.feasibility.list_sites
        queue = [(job_input, resources.index.build_mask(list_sites(job_input.job.site))) for job_input in inputs]
        resources.space.order.has_look_ahead = resources.policy.has_look_ahead
        yield from (_RANKING_COST for _ in resources.space.order.iterate_queue_update(queue))
        resources.space.invalidate_candidates()
        positions = deque(range(len(job_ids)))
        while positions:
            # A new leader has no complete round to backfill behind, so it first plans the sites at which a job waits.
            mask = resources.index.build_mask(self._backfill_sites - self._blocked_sites)
            position = next((each for each in positions if not mask or queue[each][1] & mask), positions[0])
            positions.remove(position)
            if self._is_waiting(job_id := job_ids[position]):
                job_input, version = resources.inputs.get_input(job_id), resources.index.version
                cost = 1 if self._planner.feasibility.has_plans(job_input) else _PLACEMENT_COST
                self._plan_job(job_input, len(job_ids) - position)
                yield cost * _estimate_work(job_input) + _CHANGE_COST * (resources.index.version - version)

    def _is_waiting(self, job_id: int) -> bool:
        status = self._context.state.job_statuses.get(job_id)
        return status is not None and status.state in (JobState.QUEUED, JobState.ADMITTED)

    def backfill_job(self, now: float, job_id: int, *, is_complete: bool) -> bool:
        """Plan a job as the last of the queue. Return False until the first jobs of its site are planned."""
        if job_id in self._lifecycle.queued_ids:
            job_input = self._resources.inputs.get_input(job_id)
            if not (is_complete or job_input.job.site in self._blocked_sites):
                self._backfill_sites.update(self._planner.feasibility.list_sites(job_input.job.site))
                return False
            self.decider.now = now
            self._plan_job(job_input, 0)
        return True

    def _plan_job(self, job_input: JobInput, urgency: int) -> None:
        now, job_id = self.decider.now, job_input.job.job_id
        self.decider.heads = {
            site: head for site, head in self.decider.heads.items() if self._is_waiting(head.booking.job.job_id)
        }
        if job_id not in self._lifecycle.queued_ids:
            self._plan_admitted_job(self._resources.table.bookings[job_id])
        elif reason := self._lifecycle.find_input_failure(job_input):
            self._lifecycle.end_job(now, job_id, JobState.FAILED, reason)
        elif reason := self.decider.find_refusal(job_input):
            self._lifecycle.end_job(now, job_id, JobState.REFUSED, reason)
        elif not self._planner.feasibility.list_idle_plans(job_input):
            self._lifecycle.assessments[job_id] = self.decider.preview_job(job_input)
        elif (decision := self.decider.decide_job(job_input, urgency)).is_admitted:
            self._admit_job(decision)
        else:
            self._lifecycle.assessments[job_id] = self.decider.assess_decision(decision)
            self._hold_position(decision)

    def _plan_admitted_job(self, booking: Booking) -> None:
        """Start the job if it can start. Its sources stay open until then, since free space and links change."""
        now, resources, planner, job = self.decider.now, self._resources, self._planner, booking.job
        if now > booking.start_deadline:
            return  # The supervisor revokes it.
        options = [booking]
        if resources.policy.replans_admitted_jobs and booking.source_rates.keys() - {booking.site}:
            budgets = self.decider.claims.limit_budgets(resources.estimate_budgets(now), job.job_id)
            options += [
                option
                for option in planner.iterate_options(now, booking, budgets)
                if (option.sources != booking.sources).any()
            ]
        if streaming_option := planner.build_streaming_option(now, booking):
            options.append(streaming_option)
        for option in planner.rank_options(now, options, resources.tape.build_estimate(now), self.decider.calendars):
            decision = self.decider.decide_start(option)
            if option is booking:
                break
            is_local = option.source_rates.keys() <= {option.site}
            if (decision.is_admitted or (option.is_staged and is_local)) and self._replace_plan(booking, option):
                break
        if decision.is_admitted and option.is_staged:
            self._launch_job(option)
        else:
            self._lifecycle.assessments[job.job_id] = self.decider.assess_decision(decision)
            self._hold_position(decision)

    def _replace_plan(self, booking: Booking, option: Booking) -> bool:
        now, job = self.decider.now, booking.job
        calendars = self._resources.get_timeline(now).guaranteed.copy()
        calendars.remove_booking(booking.booked_start, booking.booked_start + job.time_limit, booking.demand)
        option.booked_start = calendars.find_start(option.ready_at, job.time_limit, option.demand)
        slack = _DEADLINE_SLACK * max(option.ready_at - booking.ready_at, 0) + 2 * self._resources.stop_time
        is_late = option.expected_start > now and option.booked_start + slack > booking.start_deadline
        if is_late or not self._planner.has_space(now, option, 0):
            return False
        option.start_deadline, option.admission_order = booking.start_deadline, booking.admission_order
        self._resources.table.commit_booking(option, job.rate)
        self._planner.start_staging(now, option, 0)
        self._planner.add_link_backlogs(option)
        return True

    def _launch_job(self, booking: Booking) -> None:
        self.decider.add_expected_booking(booking)
        self._sequencer.record_progress(booking.job.job_id, booking.site)
        self._lifecycle.launch_job(self.decider.now, booking)

    def _hold_position(self, decision: Decision) -> None:
        """Enter a job that stays queued into the estimates, and protect the first to wait for a resource."""
        booking, job_input = decision.booking, decision.booking.job_input
        self.decider.add_expected_booking(booking)
        if booking.expected_start < math.inf:
            self.decider.tape.add_loads(
                job_input.sum_by_cartridge(self._resources.index.find_cold_files(job_input.file_ids))
            )
        if decision.reason.code == "cache":
            self._claim_space(booking, decision.urgency)
        elif decision.reason.is_start_shortage and booking.expected_start < math.inf:
            if self._sequencer.is_protected(booking.job.job_id):
                self.decider.heads.setdefault(booking.site, decision)
            if booking.is_staged and booking.site not in self._blocked_sites:
                self._blocked_sites.add(booking.site)
                guaranteed = self._resources.get_timeline(self.decider.now).guaranteed
                start = guaranteed.find_start(self.decider.now, booking.job.time_limit, booking.demand)
                self._supervisor.overruns.revoke_for_start(self.decider.now, booking, start)

    def _claim_space(self, booking: Booking, urgency: float) -> None:
        now, footprints = self.decider.now, self.decider.sum_new_footprints(booking)
        self.decider.queued_sizes.update(footprints)
        if not self.decider.claims.claims.keys().isdisjoint(footprints):
            return
        budgets = Counter(self._resources.estimate_budgets(now, urgency))
        for site, footprint in footprints.items():
            time, released_size = now, 0.0
            if self._planner.select_site_victims(now, booking, site, urgency) is None:
                if self._resolve_space_deadlock(booking, site):
                    return
                self._supervisor.overruns.revoke_for_space(now, booking, site, footprint - budgets[site])
                time, released_size = self.decider.get_curve(site).find_release(now, footprint - budgets[site])
            # Files spread unevenly over servers, so the job may need more than its footprint.
            spare_size = max(budgets[site] + released_size - 1.2 * footprint, 0)
            self.decider.claims.claims[site] = SpaceClaim(booking.job.job_id, time, spare_size)

    def _resolve_space_deadlock(self, booking: Booking, site: str) -> bool:
        """Handle a job that fits an empty site, but not the site as it is with everything else evicted."""
        now, space = self.decider.now, self._resources.space
        if not (space.is_site_writable(now, site, booking.has_parity) and self.decider.get_curve(site).is_settled):
            return False
        if not ReleaseCurve(now, self._resources, site).is_settled:
            return False
        space.order.fill_pool(site)
        space.invalidate_candidates()
        if self._planner.select_site_victims(now, booking, site, math.inf) is not None:
            return False
        # Either its own replicas are in the way, in a layout with parity or with an uneven spread, or outputs are.
        booking.job_input.allows_prefetch = False
        if not space.evict_files(now, site, booking.job_input.file_ids):
            text = (
                f"needs {format_size(booking.job.total_size + (booking.job.spec.output_size or 0))} of cache, but "
                f"{site} holds {format_size(space.estimate_capacity(site))}, of which saved outputs take "
                f"{format_size(self._context.space.output_sizes[site])}"
            )
            self._lifecycle.end_job(now, booking.job.job_id, JobState.REFUSED, Reason("cache", text))
        return True

    def _admit_job(self, decision: Decision) -> None:
        booking = decision.booking
        if not booking.is_staged:
            # A start deadline takes precedence over a queued job, so the site's first job is admitted first.
            head = self.decider.heads.get(booking.site)
            if head and head.booking.is_staged and head.booking.job.job_id in self._lifecycle.queued_ids:
                self._commit_decision(head)
        if self._commit_decision(decision):
            self.decider.claims.add_booking(booking)
            self._sequencer.record_progress(booking.job.job_id, None)
            (self._launch_job if booking.is_staged else self.decider.add_expected_booking)(booking)

    def _commit_decision(self, decision: Decision) -> bool:
        """Book all of the job's resources, or none if they no longer fit."""
        now, resources, booking = self.decider.now, self._resources, decision.booking
        job, job_input = booking.job, booking.job_input
        start = resources.get_timeline(now).guaranteed.find_start(
            max(now, booking.ready_at), job.time_limit, booking.demand
        )
        if start == math.inf or not self._planner.has_space(now, booking, decision.urgency):
            return False
        booking.booked_start = start
        slack = _DEADLINE_SLACK * max(booking.ready_at - now, 0) + self._context.config.server_lost_timeout
        booking.start_deadline = start + slack + 3 * resources.stop_time
        resources.quotas.charge_recall(now, job.user, job_input.sum_cold_size(self._resources.index))
        self.decider.tape.add_loads(job_input.sum_by_cartridge(resources.index.find_cold_files(job_input.file_ids)))
        self._lifecycle.admit_job(booking)
        self._lifecycle.assessments[job.job_id] = self.decider.assess_decision(decision)
        self._planner.start_staging(now, booking, decision.urgency)
        self._planner.add_link_backlogs(booking)
        return True
