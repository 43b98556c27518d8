"""Commits decisions: books all of a job's resources in one delta, and keeps the round's timeline in step."""

import contextlib
import math
from dataclasses import dataclass

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Booking, Proposal, build_proposal
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.reasons import WaitCause
from costage.model.config import ClusterConfig
from costage.model.errors import UnavailableError
from costage.model.jobs import RATE_LIMIT_CODE, Job, JobPlan, Notice, NoticeKind
from costage.model.shares import needs_mount
from costage.model.units import format_rate
from costage.scheduler.admission.calendars import Demand, Resource
from costage.scheduler.admission.costs import MAX_MOUNT_SPAN_RATE, CostModel
from costage.scheduler.admission.decisions import Action, Decision
from costage.scheduler.admission.overruns import compute_overrun_time
from costage.scheduler.admission.proposer import Staging
from costage.scheduler.admission.space import SpacePlanner
from costage.scheduler.admission.timeline import Timeline, get_start_duration, get_task_time_limit
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.tape.quotas import RecallQuotas

_STOP_LATENCY = 3.0
"""The time for a stop to reach the agent and for its report to return, on top of the grace period."""
_DEADLINE_SLACK = 2.0
"""A start deadline allows staging to take this many staging times longer than estimated."""
_PLAN_MARGIN = 1.15
"""A changed plan makes all of the job's clients locate their files again, so its costs have this tolerance."""
_MIN_DISK_FRACTION = 0.25
"""The part of its demand that a job gets although the other plans, with their tolerance, hold all disks."""


def get_stop_time(config: ClusterConfig) -> float:
    """Return for how long a job may hold its resources after it is told to stop."""
    return config.grace_period + _STOP_LATENCY


@dataclass(frozen=True)
class Booker:
    context: BrokerContext
    index: ReplicaColumns
    lifecycle: JobLifecycle
    space: SpacePlanner
    quotas: RecallQuotas
    costs: CostModel
    timeline: Timeline

    def compute_running_demand(self, booking: Booking, proposal: Proposal) -> dict[Resource, float]:
        """Return what a job that has started needs for the part of `proposal` that its workers may read now."""
        if (
            proposal.job.spec.files_per_task
            and not proposal.is_local
            and (is_missing := proposal.find_missing_files(self.index)).any()
        ):
            proposal = build_proposal(self.index, proposal.job_input, proposal.site, proposal.sources * ~is_missing)
        run_time = self.timeline.now - (booking.started_at or 0)
        return self.costs.compute_demand(proposal, booking.held_worker_count, booking.plan.rate, run_time)

    def enter_booking(self, booking: Booking, task_round_count: float = 1) -> Demand:
        """Put a booking on the timeline. A task job keeps its workers for `task_round_count` tasks each."""
        job, timeline, now = booking.job, self.timeline, self.timeline.now
        duration, runtime = get_task_time_limit(job), self.lifecycle.runtimes.predict_runtime(job)
        if booking.started_at is None:
            demand = self.costs.compute_demand(
                booking.proposal, 1 if job.spec.files_per_task else booking.held_worker_count
            )
            # Staging that has stalled is expected to take as long again.
            ready_at = max(booking.ready_at, 2 * now - booking.progressed_at) if booking.missing_count else now
            start = timeline.find_guaranteed_start(
                job.job_id, max(booking.booked_start, ready_at), get_start_duration(job), demand
            )
            timeline.guarantee_start(job.job_id, start, get_start_duration(job), demand)
            return demand
        demand = self.compute_running_demand(booking, booking.proposal)
        start, stop_end = booking.started_at + booking.excused_time, now + get_stop_time(self.context.config)
        if job.spec.files_per_task:
            is_overrun = now > compute_overrun_time(self.context, booking, booking.started_at)
            start, duration = now, duration * task_round_count * (not is_overrun)
            runtime *= duration / job.time_limit
        end = now if self.lifecycle.is_stopping(booking) else start + duration
        # A job that has outlasted its prediction is expected to run a little longer, in proportion to its age.
        timeline.set_running(
            job.job_id,
            demand,
            end if end > now else stop_end,
            min(max(start + runtime, now + 0.05 * (now - start)), end),
        )
        return demand

    def update_booking(self, booking: Booking, staging: Staging, task_round_count: float = 1) -> None:
        """Give the booking the sources of `staging`, request their replicas, and commit the rates that follow."""
        proposal, index, table = staging.proposal, self.index, self.lifecycle.table
        job_input, remote_sources = proposal.job_input, booking.plan.remote_sources
        if not (proposal.is_local and not remote_sources):
            new_sources = {
                file_id: source
                for source in sorted(proposal.uses.keys() - {proposal.site})
                for file_id in job_input.file_ids[proposal.sources == index.site_bits[source]].tolist()
            }
            local_ids = job_input.file_ids[proposal.sources == index.site_bits[proposal.site]].tolist()
            if not (new_sources.items() <= remote_sources.items() and remote_sources.keys().isdisjoint(local_ids)):
                remote_sources = new_sources
        table.pin_sources(booking, proposal)
        demand = self.enter_booking(booking, task_round_count)
        rates = {key.site: rate for key, rate in demand.items() if key.kind is WaitCause.BANDWIDTH}
        if booking.started_at is not None:
            booking.first_read_times = {key: booking.first_read_times.get(key, self.timeline.now) for key in rates}
        disk_counts = {
            key.site: count
            for key, count in demand.items()
            if key.kind is WaitCause.DISK_TIME and self.costs.has_hard_disks(key.site)
        }
        old_counts = booking.plan.disk_counts
        if any(not count <= old_counts.get(site, 0) <= 2 * count for site, count in disk_counts.items()):
            old_counts = {site: self._limit_disk_count(booking, site, count) for site, count in disk_counts.items()}
        plan = replace(booking.plan, remote_sources=remote_sources, source_rates=rates, disk_counts=old_counts)
        table.commit_plan(booking, replace(plan, link_factor=self._choose_link_factor(booking.job, plan)))
        if self.space.find_stalled_files(proposal).any() and not self.lifecycle.is_stopping(booking):
            is_cold = index.find_cold_files(job_input.file_ids)
            # A loading catalog must not interrupt a launch. The next round repeats the request.
            with contextlib.suppress(UnavailableError):
                self.space.request_replicas(self.timeline.now, proposal, staging.allowance)
            sizes = job_input.get_sizes_by_id(is_cold & ~index.find_cold_files(job_input.file_ids))
            self.quotas.charge_recalls(self.timeline.now, proposal.job.user, sizes)

    def _choose_link_factor(self, job: Job, plan: JobPlan) -> float:
        """It follows the job's traffic, but grows only into the link capacity that no other job has booked."""
        factor = self.costs.get_link_allowance(job)
        if factor <= plan.link_factor <= 2 * factor:
            return plan.link_factor
        limits = (
            self.timeline.get_free_amount(job.job_id, Resource(WaitCause.LINK, source, plan.site)) / rate
            for source, rate in plan.source_rates.items()
            if source != plan.site
        )
        limit = min(limits, default=math.inf)
        return min(_PLAN_MARGIN * factor, limit if limit > _PLAN_MARGIN * plan.link_factor else plan.link_factor)

    def _limit_disk_count(self, booking: Booking, site: str, disk_count: float) -> float:
        """Servers reserve what the plan says, so a job that turns out to be costly must not take another's time."""
        spare_count = self.costs.compute_spare_disk_count(
            booking.job.job_id, site, self.lifecycle.table.bookings.values()
        )
        return min(
            _PLAN_MARGIN * disk_count,
            max(spare_count, booking.plan.disk_counts.get(site, 0), _MIN_DISK_FRACTION * disk_count),
        )

    def _book_start(self, booking: Booking, decision: Decision) -> None:
        """Choose the guaranteed start and the deadline."""
        job, now, config = booking.job, self.timeline.now, self.context.config
        staging_time = decision.ready_at - now if decision.ready_at < math.inf else 0
        earliest = now + (1 + _DEADLINE_SLACK) * staging_time + config.server_lost_timeout
        start = self.timeline.find_guaranteed_start(job.job_id, earliest, get_start_duration(job), decision.demand)
        booking.booked_start = earliest if decision.action is Action.START or start == math.inf else start
        deadline = booking.booked_start + 3 * get_stop_time(config)
        booking.plan = replace(booking.plan, estimated_start=booking.booked_start, start_deadline=deadline)
        booking.deadline_seal_counts = self.index.seal_counts.copy()
        booking.deadline_missing_count = int(booking.proposal.find_missing_files(self.index).sum())

    def admit_job(self, decision: Decision) -> Booking:
        staging = decision.window or decision.staging
        booking = self.lifecycle.table.add_booking(staging.proposal)
        self._book_start(booking, decision)
        booking.ready_at, booking.progressed_at = decision.ready_at, self.timeline.now
        self.index.use_times[staging.proposal.job_input.file_ids] = self.timeline.now
        self.space.record_admission(staging.proposal)
        self.lifecycle.admit_job(booking)
        self.update_booking(booking, staging)
        return booking

    def extend_deadline(self, booking: Booking, decision: Decision, text: str) -> None:
        self._book_start(booking, decision)
        self.lifecycle.table.commit_plan(booking, booking.plan)
        notice = Notice(
            NoticeKind.WARNING, "start_deadline", f"{text}; it keeps its turn and its data", booking.job.rate
        )
        self.lifecycle.add_notices(self.timeline.now, booking.job.job_id, [notice])

    def limit_rate(self, booking: Booking, proposal: Proposal) -> None:
        """Tell the job if its mounts or the disks of `proposal` cannot deliver its rate. Its booking stays whole."""
        spec = booking.job.spec
        rate, cause = self.costs.compute_deliverable_rate(proposal), "at its command's measured cost, the disks give"
        if spec.read_fraction and needs_mount(spec.command) and spec.read_fraction * MAX_MOUNT_SPAN_RATE < rate:
            rate = spec.read_fraction * MAX_MOUNT_SPAN_RATE
            cause = f"at a read fraction of {spec.read_fraction:g}, the mount gives"
        if rate < booking.job.rate:
            text = f"{cause} each worker at most {format_rate(rate)}"
            notice = Notice(NoticeKind.RATE_REDUCED, RATE_LIMIT_CODE, text, rate)
            self.lifecycle.add_notices(self.timeline.now, booking.job.job_id, [notice])

    def launch_job(self, booking: Booking, decision: Decision) -> None:
        now = self.timeline.now
        self.limit_rate(booking, decision.staging.proposal)
        booking.started_at, booking.plan = now, replace(booking.plan, admission_order=self.lifecycle.table.take_order())
        if decision.window:
            self.grant_tasks(booking, decision.window, decision.width)
        else:
            self.update_booking(booking, decision.staging)
        self.lifecycle.launch_job(now, booking)

    def grant_tasks(self, booking: Booking, window: Staging, width: int) -> None:
        table, proposal, job_input = self.lifecycle.table, window.proposal, window.proposal.job_input
        is_ready = job_input.find_covered_tasks(~proposal.find_missing_files(self.index) & (proposal.sources > 0))
        is_ready = table.find_remaining_tasks(booking.job) if booking.job.has_empty_input else is_ready
        table.grant_tasks(booking, width, is_ready)
        self.update_booking(booking, window, math.ceil(is_ready.sum() / width) if width else 1)
