"""Decides whether a job starts, is admitted, or why it waits and until when. A decision changes nothing."""

import bisect
import enum
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Booking, BookingTable, Proposal, build_proposal
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause, WaitReason, describe_silence
from costage.broker.jobs.runtimes import RuntimePredictor
from costage.broker.names.quotas import find_output_shortage
from costage.model.jobs import Job, JobKind
from costage.model.shares import needs_mount
from costage.model.tasks import count_tasks
from costage.scheduler.admission.calendars import Demand, Resource, describe_resource
from costage.scheduler.admission.costs import CostModel
from costage.scheduler.admission.estimates import StagingEstimator
from costage.scheduler.admission.placement import TASKS_PER_WORKER
from costage.scheduler.admission.pool import MAX_LOCAL_WAIT_FRACTION, SOURCE_WAITS, DiskPool
from costage.scheduler.admission.proposer import Proposer, Staging
from costage.scheduler.admission.space import MAX_LOCAL_FRACTION, SpacePlanner
from costage.scheduler.admission.timeline import Timeline, get_start_duration, get_task_time_limit
from costage.scheduler.cache.eviction import RECALLABLE, UNNEEDED, UNPINNED, Allowance
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.tape.recall_gate import RecallGate

_ADMISSION_LEAD = 4.0
"""Admission pins space, so it waits until the job is expected to start within this many staging times after staging."""
_MAX_FILL_WAIT_FRACTION = 0.25
"""A job that could start with remote reads waits for its fills only if they take this part of its run time."""
_MAX_ROUND_TRIP_FRACTION = 0.02 / 12
"""A remote start takes about 12 round trips, which may be 2% of the run time."""
_FILL_LATENCY = 3.0


class Action(enum.IntEnum):
    START = 0
    """For a task job that runs, continue with `Decision.width`."""
    ADMIT = 1
    WAIT = 2


class Decision(NamedTuple):
    action: Action
    staging: Staging
    reason: WaitReason | None
    demand: Demand
    """What the job needs in order to start, or what it gets."""
    ready_at: float
    expected_start: float
    needs_prefetch: bool = False
    width: int = 0
    window: Staging | None = None
    """The tasks that a task job pins from now on."""
    is_shifted: bool = False
    """Whether readers move to other sites for disk time."""


@dataclass(frozen=True)
class Decider:
    """Decides on a job that follows those on `timeline`."""

    context: BrokerContext
    index: ReplicaColumns
    table: BookingTable
    space: SpacePlanner
    proposer: Proposer
    gate: RecallGate
    costs: CostModel
    runtimes: RuntimePredictor
    timeline: Timeline
    estimator: StagingEstimator
    pool: DiskPool
    first_job_ids: dict[str, int] = field(default_factory=dict)
    """By site, the first job of this round that waits to start and has no cold file."""
    output_claims: Counter[str] = field(default_factory=Counter)
    """By user, the output space that later jobs must leave to an earlier one."""

    def decide_job(self, idle_plans: list[Proposal], urgency: int, promised_size: int) -> Decision:
        """Choose the site where a queued job starts first."""
        now, job, decisions = self.timeline.now, idle_plans[0].job, []
        if reason := find_output_shortage(self.context, job, Counter()):
            return self._build_wait(idle_plans[0], reason, math.inf)  # Only a removal of outputs ends this wait.
        for plan in idle_plans:
            if plan.job.spec.kind is not JobKind.RESERVE and not self.context.is_site_reachable(now, plan.site):
                decisions.append(self._build_wait(plan, describe_silence(self.context, now, plan.site), math.inf))
            elif plan.job.spec.files_per_task:
                window = Proposal(plan.job_input, plan.site, np.zeros_like(plan.sources), {})
                decisions.append(self.decide_tasks(window, urgency, promised_size))
            else:
                decisions.append(self._decide_shares(plan, urgency, promised_size))
        decision = min(decisions, key=self._rank_site) if len(decisions) > 1 else decisions[0]
        reserved_sizes = self.context.output_reservations.get_sizes_by_user() + self.output_claims
        if decision.action is not Action.WAIT and (reason := find_output_shortage(self.context, job, reserved_sizes)):
            proposal = decision.staging.proposal
            release_time = self._estimate_release_time(job, proposal.site)
            wait = self._build_wait(proposal, reason, release_time if release_time < math.inf else 0)
            return wait._replace(needs_prefetch=True)
        return decision

    def _rank_site(self, decision: Decision) -> tuple[bool, float, Action, bool]:
        """Any job fits an idle site, where it runs alone, but it would miss its rate if it exceeds the disks."""
        proposal = decision.staging.proposal
        delay = MAX_LOCAL_WAIT_FRACTION * proposal.job.time_limit * (self.costs.compute_disk_fraction(proposal) < 1)
        is_avoided = self.context.is_agent_slow(proposal.site) or decision.expected_start == math.inf
        return is_avoided, decision.expected_start + delay, decision.action, not proposal.is_local

    def _compute_start_demand(self, proposal: Proposal) -> Demand:
        return self.costs.compute_demand(
            proposal, 1 if proposal.job.spec.files_per_task else proposal.job_input.worker_count
        )

    def _build_wait(self, proposal: Proposal, reason: WaitReason | None, admission_time: float = 0) -> Decision:
        job, demand, is_missing = (
            proposal.job,
            self._compute_start_demand(proposal),
            proposal.find_missing_files(self.index),
        )
        ready_at = self.estimator.estimate_ready_time(proposal, is_missing) + max(admission_time - self.timeline.now, 0)
        runtime = self.runtimes.predict_runtime(job) * get_task_time_limit(job) / job.time_limit
        expected_start = self.timeline.find_expected_start(job.job_id, ready_at, runtime, demand)
        return Decision(Action.WAIT, Staging(proposal), reason, demand, ready_at, expected_start)

    def _find_start_obstacle(self, proposal: Proposal, demand: Demand, duration: float) -> WaitReason | None:
        job, now = proposal.job, self.timeline.now
        if job.spec.kind is JobKind.COMPUTE and not self.context.is_site_reachable(now, proposal.site):
            return describe_silence(self.context, now, proposal.site)
        if job.job_id in self.context.output_scan_cursors:
            return WaitReason(WaitCause.STARTING, f"the earlier outputs of job {job.job_id} are being moved aside")
        return self.timeline.find_obstacle(job.job_id, duration, demand)

    def _decide_start(self, proposal: Proposal) -> Decision:
        """All files of `proposal` are readable."""
        job, demand, now = proposal.job, self._compute_start_demand(proposal), self.timeline.now
        obstacle, is_shifted = self._find_start_obstacle(proposal, demand, job.time_limit), False
        is_short = obstacle.code in SOURCE_WAITS if obstacle else self.costs.compute_disk_fraction(proposal) < 1
        if is_short and self.pool.can_read_remotely(proposal.job_input):
            limits = self.pool.find_limits(proposal)
            spread = self.pool.spread_readers(proposal, proposal.job_input.worker_count, limits)
            spread_demand = self._compute_start_demand(spread)
            if spread is not proposal and not self._find_start_obstacle(spread, spread_demand, job.time_limit):
                proposal, demand, obstacle, is_shifted = spread, spread_demand, None, True
        if obstacle:
            return self._build_wait(proposal, obstacle)
        reason = WaitReason(WaitCause.STARTING, f"the resources of its {job.worker_count} workers are free")
        return Decision(Action.START, Staging(proposal), reason, demand, now, now, is_shifted=is_shifted)

    def _may_wait_for_local_space(self, job: Job, site: str, size: float) -> bool:
        """A job that may miss its rate over a link waits while others run, and without a timeout if it would."""
        now, space, claim = self.timeline.now, self.space, self.space.claims.get(site)
        is_overdue = claim and now > claim.claimed_at + MAX_LOCAL_WAIT_FRACTION * job.time_limit
        # A task needs little space, and one remote task is enough for its job to miss its rate.
        is_task_scan = job.spec.files_per_task and self.costs.get_known_cost(job)
        if space.is_idle or (is_overdue and not (is_task_scan or self.costs.needs_local_reads(job))):
            return False
        return size < MAX_LOCAL_FRACTION * space.get_input_capacity(site) and space.cache.is_site_writable(now, site)

    def _has_avoidable_remote_reads(self, proposal: Proposal) -> bool:
        """A sparse reader needs all files locally, and a short job each worker's first file."""
        job_input, job, site = proposal.job_input, proposal.job, proposal.site
        if job_input.worker_count * job.rate > self.costs.get_streaming_ceiling(job, site):
            return False  # No space would make the site's disks fast enough.
        is_remote, is_first = proposal.sources != self.index.site_bits[site], ~job_input.is_read_later
        if (
            is_remote.any()
            # Only the mount moves a scan's whole span over the link, so no other job waits on a guess.
            and (self.costs.get_known_cost(job) or needs_mount(job.spec.command))
            and self.costs.may_be_sparse(job, site)
            and self._may_wait_for_local_space(job, site, job.total_size)
            and self.space.fits_site(job_input, site)
        ):
            return True
        if is_first.all() or not is_remote[is_first].any():
            return False
        round_trip = max(self.context.config.get_distance(site, source) for source in proposal.uses)
        is_short = round_trip > _MAX_ROUND_TRIP_FRACTION * self.runtimes.predict_runtime(job)
        return is_short and self._may_wait_for_local_space(job, site, 2 * job_input.sizes[is_first].sum())

    def _try_remote_start(self, job_input: JobInput, site: str, is_stalled: bool = False) -> Decision | None:
        get_free_amount = partial(self.timeline.get_free_amount, job_input.job.job_id)
        proposal = self.proposer.propose_reads(job_input, site, get_free_amount)
        if not proposal or (not is_stalled and self._has_avoidable_remote_reads(proposal)):
            return None
        return decision if (decision := self._decide_start(proposal)).action is Action.START else None

    def _may_bypass_fills(self, job_input: JobInput) -> bool:
        return self.pool.is_overdue(job_input) and self.pool.can_read_remotely(job_input)

    def _bypass_task_fills(self, window: Proposal) -> Proposal:
        """Return `window` with enough tasks from other sites for all workers. The fills of the others continue."""
        job_input, is_missing = window.job_input, window.find_missing_files(self.index)
        is_in_window, is_waiting = (job_input.sum_by_task(each) > 0 for each in (window.sources > 0, is_missing))
        count = TASKS_PER_WORKER * window.job.worker_count - np.count_nonzero(is_in_window & ~is_waiting)
        is_waiting &= job_input.find_covered_tasks(self.index.get_reachable(job_input.file_ids) > 0)
        if count <= 0 or not is_waiting.any():
            return window
        return self.pool.bypass_fills(
            window, is_missing & job_input.expand_tasks(is_waiting & (is_waiting.cumsum() <= count))
        )

    def decide_booking(self, booking: Booking) -> Decision:
        """Decide on an admitted job without tasks. It need not wait for fills that are slow, or for a busy link."""
        proposal, now, is_stalled = booking.proposal, self.timeline.now, False
        if not (is_missing := proposal.find_missing_files(self.index)).any():
            decision = self._decide_start(proposal)
            is_final = decision.action is Action.START or proposal.is_local
        else:
            decision = self._build_wait(proposal, self.gate.describe_staging(now, proposal, is_missing))
            max_wait = _MAX_FILL_WAIT_FRACTION * self.runtimes.predict_runtime(proposal.job)
            # Fills yield to the scans of other jobs, which must not send a further scan over a link.
            may_scan = self.costs.may_be_sparse(proposal.job, proposal.site)
            timeout = _FILL_LATENCY + may_scan * MAX_LOCAL_WAIT_FRACTION * proposal.job.time_limit
            is_stalled = now - booking.progressed_at > 2 * (decision.ready_at - now) + timeout
            is_final = decision.ready_at - now <= max_wait and not is_stalled
            if self._may_bypass_fills(proposal.job_input):
                remote = self.pool.bypass_fills(proposal, is_missing)
                if (
                    not remote.find_missing_files(self.index).any()
                    and (start := self._decide_start(remote)).action is Action.START
                ):
                    return start._replace(is_shifted=True)
        return (
            decision if is_final else self._try_remote_start(proposal.job_input, proposal.site, is_stalled) or decision
        )

    def _list_last_allowances(self, job_input: JobInput, site: str, urgency: int) -> list[Allowance]:
        """The claimant evicts the files of later jobs, if waiting for space is much slower than recalling them."""
        job, tape, now = job_input.job, self.context.config.tape, self.timeline.now
        if not (claim := next((each for each in self.space.claims.values() if each.job_id == job.job_id), None)):
            return [RECALLABLE] * self.space.may_ignore_claims(now, job_input)
        is_needed, sealed = self.table.find_needed_files(job_input), self.index.sealed[job_input.file_ids]
        short_deferral = self.space.cache.order.short_deferral
        if self.space.is_idle:
            # Otherwise the next job evicts this one's files, whose recall delays all others as a deferral does.
            deferral = job_input.sizes[is_needed & (sealed > 0)].sum() / tape.drive_rate
            deferral = min(deferral + self.runtimes.predict_runtime(job), short_deferral)
            return [RECALLABLE, Allowance(math.inf, math.inf, deferral, True), *[UNPINNED] * self.space.is_deadlocked]
        shortage = job_input.sizes[is_needed & (sealed & self.index.site_bits[site] == 0)].sum()
        shortage -= max(self.space.estimate_budget(now, job_input, UNNEEDED, site), 0)
        recall_time = tape.mount_time + max(shortage, 0) / (tape.drive_rate * max(len(self.context.config.movers), 1))
        if (wait_time := now - claim.claimed_at) <= recall_time:
            return []
        # The other jobs may be blocked themselves, so a wait is expected to take at least as long again.
        release_time = self._estimate_release_time(job, site, 0 if job.spec.files_per_task else shortage)
        release_time = max(release_time - now, wait_time)
        allowance = Allowance(urgency, math.inf, min(release_time, max(wait_time, short_deferral)))
        return [allowance] if release_time > recall_time + short_deferral else []

    def _estimate_release_time(self, job: Job, site: str, size: float = 0) -> float:
        """Return when other jobs have released more than `size` of the space that the job could use."""
        intervals, has_cache = self.timeline.expected_intervals, self.space.get_input_capacity(site) > 0
        releases = sorted(
            (
                intervals[key].end
                if key in intervals
                else max(each.ready_at, self.timeline.now) + self.runtimes.predict_runtime(each.job),
                each.proposal.uses[site].size if has_cache else math.inf,
            )
            for key, each in self.table.bookings.items()
            if key != job.job_id and (site in each.proposal.uses or not has_cache)
        )
        return next((time for time, released_size in releases if (size := size - released_size) <= 0), math.inf)

    def _wait_for_space(self, plan: Proposal) -> Decision:
        sizes = {site: int(plan.job_input.sizes[self.space.find_new_files(plan, site)].sum()) for site in plan.uses}
        site = max(sizes, key=sizes.__getitem__, default=plan.site)
        size = (sizes.get(site) or plan.job.total_size) + (plan.job.spec.output_size or 0)
        reason = self.space.describe_shortage(self.timeline.now, plan.job_input, site, size)
        release_time = self._estimate_release_time(plan.job, site)
        return self._build_wait(plan, reason, release_time if release_time < math.inf else 0)

    def _wait_for_prefetch(self, plan: Proposal, is_cold: Booleans) -> Decision:
        now, size = self.timeline.now, int(plan.job_input.sizes[is_cold].sum())
        if self.gate.is_short_of_space:
            reason = self.space.describe_shortage(now, plan.job_input, plan.site, size)
        else:
            reason = self.gate.describe_wait(now, size)
        return self._build_wait(plan, reason)._replace(needs_prefetch=True)

    def _decide_admission(self, staging: Staging, is_missing: Booleans) -> Decision:
        proposal, now = staging.proposal, self.timeline.now
        decision = self._build_wait(proposal, self.gate.describe_staging(now, proposal, is_missing))
        is_early = decision.expected_start - decision.ready_at > _ADMISSION_LEAD * (decision.ready_at - now)
        # Only admission takes its files out of the spools, without which later jobs would keep it early for ever.
        is_first = self.first_job_ids.get(proposal.site, proposal.job.job_id) == proposal.job.job_id
        if (
            is_first
            and decision.expected_start < math.inf
            and self.index.is_recalling[proposal.job_input.file_ids[is_missing]].any()
        ):
            is_early = False
        if (
            not is_early
            or proposal.job.job_id in self.table.bookings
            or self.space.may_ignore_claims(now, proposal.job_input)
        ):
            return decision._replace(action=Action.ADMIT, staging=staging)
        resource, amount = next(iter(decision.demand.items()))
        reason = self.timeline.find_obstacle(proposal.job.job_id, 0, decision.demand) or WaitReason(
            resource.kind, f"needs {describe_resource(resource, amount)}, which earlier jobs will use first"
        )
        return decision._replace(reason=reason, needs_prefetch=True)

    def force_admission(self, plan: Proposal) -> Decision:
        return self._build_wait(plan, None)._replace(action=Action.ADMIT, staging=Staging(plan, UNPINNED))

    def _may_request_all(self, job_input: JobInput, is_cold: Booleans) -> bool:
        return self.gate.may_request_all(job_input, is_cold) or self.space.may_ignore_claims(
            self.timeline.now, job_input
        )

    def _decide_shares(self, plan: Proposal, urgency: int, promised_size: int) -> Decision:
        job_input, now = plan.job_input, self.timeline.now
        if obstacle := self.gate.find_obstacle(now, job_input, plan.sources > 0, promised_size):
            return self._build_wait(plan, *obstacle)._replace(needs_prefetch=self.gate.is_transient(now, obstacle))
        is_cold = self.index.find_cold_files(job_input.file_ids)
        if is_cold.any() and not self._may_request_all(job_input, is_cold):
            return self._wait_for_prefetch(plan, is_cold)
        if (is_missing := plan.find_missing_files(self.index)).any():
            # This spares the jobs far down the queue the search for space.
            decision = self._decide_admission(Staging(plan), is_missing)
            if decision.reason and decision.reason.code is WaitCause.SLOTS:
                return decision
        last_allowances = self._list_last_allowances(job_input, plan.site, urgency)
        propose_staging = partial(self.proposer.propose_staging, now, job_input, plan.site)
        staging = propose_staging(self.timeline.capacities.__getitem__, *last_allowances)
        if staging and self._has_avoidable_remote_reads(staging.proposal):
            # Without links, it may evict the retained files that it otherwise spares.
            staging = propose_staging(lambda key: self.timeline.capacities[key] * (key.kind is not WaitCause.LINK))
        if staging is None:
            demand = self._compute_start_demand(plan)
            if any(amount > self.timeline.capacities[resource] for resource, amount in demand.items()):
                return self._build_wait(plan, self.timeline.find_obstacle(0, 0, demand))
            return self._wait_for_space(plan)
        if not (is_missing := staging.proposal.find_missing_files(self.index)).any():
            decision = self._decide_start(staging.proposal)
        else:
            decision = self._decide_admission(staging, is_missing)
        return (decision.action is Action.WAIT and self._try_remote_start(job_input, plan.site)) or decision

    def _get_task_capacity(self, window: Proposal, must_be_free: bool, resource: Resource) -> float:
        """A ready task on a busy link would limit the width of the whole job, and a sparse one may miss its rate."""
        job = window.job
        if resource.kind is WaitCause.LINK:
            is_sparse = self.costs.may_be_sparse(job, window.site)
            if is_sparse and self._may_wait_for_local_space(job, window.site, 2 * job.total_size / count_tasks(job)):
                return 0
            if must_be_free:
                return self.timeline.get_free_amount(job.job_id, resource)
        return self.timeline.capacities[resource]

    def _count_ready_tasks(self, ready: Proposal) -> int:
        if ready.job.has_empty_input:
            return int(self.table.find_remaining_tasks(ready.job).sum())
        return ready.job_input.count_readers(ready.sources > 0)

    def _get_max_width(self, ready: Proposal) -> int:
        booking, ready_count = self.table.bookings.get(ready.job.job_id), self._count_ready_tasks(ready)
        return min(booking.get_max_width(self.timeline.now) if booking else ready.job.worker_count, ready_count)

    def _spread_tasks(self, ready: Proposal, width: int) -> Proposal:
        """Return `ready` with the sources with which most tasks could run, if those are more than `width`."""
        limits = self.pool.find_limits(ready)
        new_width = min(self._get_max_width(ready), sum(limits.values()))
        booking = self.table.bookings.get(ready.job.job_id)
        # Running tasks move too, and they continue if the job narrows.
        held_count = booking.held_worker_count if booking and booking.widths else 0
        return self.pool.spread_readers(ready, max(new_width, held_count), limits) if new_width > width else ready

    def compute_full_demand(self, decision: Decision) -> Demand:
        """Return what the readable part of a decision's proposal needs with all workers that could run."""
        proposal = decision.staging.proposal
        is_missing = proposal.find_missing_files(self.index)
        if not proposal.job.spec.files_per_task:
            return {} if is_missing.any() else decision.demand
        ready = self.proposer.select_tasks(proposal, ~is_missing & (proposal.sources > 0))
        return self.costs.compute_demand(ready, self._get_max_width(ready))

    def _find_width(self, ready: Proposal) -> tuple[int, WaitReason | None]:
        """Return how many of the `ready` tasks may run, and what prevents more."""
        job = ready.job

        def find_obstacle(width: int) -> WaitReason | None:
            demand = self.costs.compute_demand(ready, width, run_time=self.pool.get_run_time(job))
            obstacle = self._find_start_obstacle(ready, demand, get_start_duration(job))
            return obstacle or (self.pool.find_unprobed_link(job, demand) if width > 1 else None)

        max_width = self._get_max_width(ready)
        if not (max_width and find_obstacle(max_width)):
            return max_width, None
        width = bisect.bisect_left(range(1, max_width), True, key=lambda width: bool(find_obstacle(width)))
        return width, find_obstacle(width + 1)

    def _decide_tasks_without_files(self, window: Proposal) -> Decision:
        job, now, staging = window.job, self.timeline.now, Staging(window)
        width, reason = self._find_width(window)
        if not width:
            return self._build_wait(window, reason)._replace(
                window=staging if job.job_id in self.table.bookings else None
            )
        demand = self.costs.compute_demand(window, width)
        return Decision(Action.START, staging, reason, demand, now, now, width=width, window=staging)

    def decide_tasks(self, window: Proposal, urgency: int, promised_size: int) -> Decision:
        """Move the window of a task job on, in any of its states, and choose its width."""
        if window.job.has_empty_input:
            return self._decide_tasks_without_files(window)
        job_input, job, now, index = window.job_input, window.job, self.timeline.now, self.index
        is_needed = self.table.find_needed_files(job_input)
        is_cold = is_needed & index.find_cold_files(job_input.file_ids)
        obstacle = self.gate.find_obstacle(now, job_input, is_needed, promised_size)
        needs_prefetch = bool(is_cold.any()) and (not obstacle or self.gate.is_transient(now, obstacle))
        may_recall = needs_prefetch and not obstacle and self._may_request_all(job_input, is_cold)
        is_unreachable = (index.sealed[job_input.file_ids] > 0) & (index.get_reachable(job_input.file_ids) == 0)
        is_eligible = is_needed & ~is_unreachable & (~is_cold | may_recall | job_input.is_secondary & (not obstacle))
        get_capacity: Callable[[Resource], float] = partial(self._get_task_capacity, window, True)
        booking = self.table.bookings.get(job.job_id)
        if not (booking and booking.started_at is not None and self.pool.can_read_remotely(job_input)):
            window = self.proposer.move_reads(window, partial(self.timeline.get_free_amount, job.job_id))
        # A task that may be running stays in the window.
        is_running = booking and booking.widths and booking.held_worker_count
        window = self.proposer.trim_window(
            now, window, is_needed, self.timeline.capacities.__getitem__ if is_running else get_capacity
        )
        staging = self.proposer.extend_window(now, window, is_eligible, get_capacity)
        if not staging.proposal.uses:
            get_capacity = partial(self._get_task_capacity, window, False)
            allowances = self._list_last_allowances(job_input, window.site, urgency)
            staging = self.proposer.extend_window(now, window, is_eligible, get_capacity, *allowances)
        if staging.proposal.uses and self._may_bypass_fills(job_input):
            staging = staging._replace(proposal=self._bypass_task_fills(staging.proposal))
        is_missing = is_needed & (staging.proposal.find_missing_files(index) | (staging.proposal.sources == 0))
        ready = self.proposer.select_tasks(staging.proposal, ~is_missing)
        width, reason = self._find_width(ready)
        is_shifted = False
        if reason and reason.code in SOURCE_WAITS and self.pool.can_read_remotely(job_input):
            spread = self._spread_tasks(ready, width)
            if is_shifted := spread is not ready and (result := self._find_width(spread))[0] > width:
                sources = np.where(spread.sources, spread.sources, staging.proposal.sources)
                staging = staging._replace(proposal=build_proposal(index, job_input, window.site, sources))
                ready, (width, reason) = spread, result
        if width:
            if not reason and width < job.worker_count and is_missing.any():
                reason = obstacle[0] if obstacle else self.gate.describe_staging(now, window, is_missing)
            decision = Decision(
                Action.START, staging, reason, self.costs.compute_demand(ready, width), now, now, width=width
            )
        elif ready.uses:
            decision = self._build_wait(ready, reason)
        elif staging.proposal.uses:
            decision = self._decide_admission(staging, is_missing)
        else:
            # The reason and the estimate are those of one task at the job's site.
            is_first = job_input.sum_by_task(is_needed) > 0
            sources = job_input.expand_tasks(is_first & (is_first.cumsum() == 1)) * index.site_bits[window.site]
            plan = build_proposal(index, job_input, window.site, sources.astype(index.mask_type))
            if obstacle or not plan.uses:
                decision = self._build_wait(plan, *obstacle or (None, 0))
            elif needs_prefetch and not may_recall:
                decision = self._wait_for_prefetch(plan, is_cold)
            else:
                decision, needs_prefetch = self._wait_for_space(plan), False
        is_booked = job.job_id in self.table.bookings
        return decision._replace(
            needs_prefetch=needs_prefetch,
            window=staging if is_booked or decision.action is not Action.WAIT else None,
            is_shifted=is_shifted,
        )
