"""A planning round: one pass over the bookings and the queue, in slices, so that it never stalls the broker."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterator
from contextlib import AbstractContextManager
from typing import TypeVarTuple

from costage.broker.context import SILENCE_TIMEOUT
from costage.broker.jobs.bookings import PLANNED_FILE_COUNT, Booking, Proposal, SourceUse
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.isolation import isolate_job
from costage.broker.jobs.reasons import Assessment, Reason, WaitCause, WaitReason, describe_silence
from costage.broker.names.quotas import MAX_AVAILABLE_FRACTION
from costage.model.jobs import ANY_SITE, Job, JobKind, JobState
from costage.model.units import format_size
from costage.scheduler.admission.booker import Booker, get_stop_time
from costage.scheduler.admission.decisions import Action, Decider, Decision
from costage.scheduler.admission.feasibility import FeasibilityCheck
from costage.scheduler.admission.pool import DISK_WAITS
from costage.scheduler.admission.revalidation import Replanner
from costage.scheduler.admission.shifter import ReaderShifter
from costage.scheduler.admission.timeline import get_start_duration
from costage.scheduler.cache.replica_index import Booleans
from costage.scheduler.cache.waiting_files import WaitingFiles
from costage.scheduler.tape.read_model import PrefetchRequest
from costage.scheduler.tape.read_planner import FRONT_JOB_COUNT

ArgumentTs = TypeVarTuple("ArgumentTs")
SLICE_WORK = 20.0
"""The work of one slice, in estimated milliseconds. A sans-I/O core has no clock, so it counts work."""
_REFRESH_JOB_COUNT = 32
"""Of the other jobs, it plans the newest and those with the oldest results, which lets them backfill."""
_LOOK_AHEAD_FILE_COUNT = 400_000
_LOOK_AHEAD_JOB_COUNT = 500
_IDLE_TIMEOUT = 120.0
"""A job that finds no space in an idle cluster for this long never will. Eviction has scanned all files by then."""
_LOADING_COST = 7.0
_CHANGE_COST = 0.08
_START_WAITS = (WaitCause.SLOTS, WaitCause.BANDWIDTH, WaitCause.DISK_TIME, WaitCause.SCAN_RATE, WaitCause.LINK)


def _count_planned_files(job: Job) -> int:
    return min(len(job.file_ids), PLANNED_FILE_COUNT) if job.spec.files_per_task else len(job.file_ids)


def _estimate_work(job: Job) -> float:
    return 0.4 + _count_planned_files(job) / 2000


class PlanningRound:
    def __init__(
        self,
        decider: Decider,
        booker: Booker,
        replanner: Replanner,
        feasibility: FeasibilityCheck,
        waiting_files: WaitingFiles,
        previous_order: list[int] | None,
    ) -> None:
        self._waiting_files = waiting_files
        self.decider, self._booker, self._replanner, self._feasibility = decider, booker, replanner, feasibility
        self._context, self._index, self._space = decider.context, decider.index, decider.space
        self._lifecycle, self._table, self.timeline = booker.lifecycle, decider.table, decider.timeline
        self._shifter = ReaderShifter(decider.pool, booker)
        self.queue_order = previous_order
        """Job ids. None until a round of this term has told eviction which files they need."""
        self._has_all_bookings = False
        self._planned_ids: set[int] = set()
        self._fair_positions: dict[int, int] = {}
        """By job id, in the order of priority and fair share, by which the read plan weighs the jobs."""
        self._urgencies: dict[int, int] = {}
        self._protected_sites: set[str] = set()
        self._promised_sizes: Counter[str] = Counter()
        """By user, the cold bytes of the jobs so far that have not been charged."""
        self._skipped_times: defaultdict[str, float] = defaultdict(float)
        """By site, the slot time of the jobs that were not planned."""
        self.prefetch_requests: list[PrefetchRequest] = []

    def _is_planned(self, job_id: int) -> bool:
        """A task job stays in the queue while it runs, since it competes for the slots of its next tasks."""
        if booking := self._table.bookings.get(job_id):
            is_growing = booking.job.spec.files_per_task and not self._lifecycle.is_stopping(booking)
            return booking.started_at is None or bool(is_growing)
        return job_id in self._lifecycle.queued_ids

    def _isolate_job(self, job_id: int) -> AbstractContextManager[None]:
        return isolate_job(self._context, self._lifecycle, self.timeline.now, job_id)

    def iterate_booking_steps(self) -> Iterator[float]:
        """Enter the bookings into the timeline."""
        bookings = self._table.bookings
        for booking in sorted(bookings.values(), key=lambda each: (each.started_at is None, each.booked_start)):
            if booking.job.job_id in bookings:
                with self._isolate_job(booking.job.job_id):
                    self._booker.enter_booking(booking)
                yield 1 / 8
        self._has_all_bookings = True

    @property
    def can_backfill(self) -> bool:
        return self._has_all_bookings and self.queue_order is not None

    def iterate_backfill_steps(self, job: Job) -> Iterator[float]:
        """Plan a new job ahead of its turn, once the first waiting job of each of its sites has a guaranteed start."""
        jobs, bookings = self._context.state.jobs, self._table.bookings
        for site in self._feasibility.list_sites(job.site):
            waiting_ids = (
                job_id
                for job_id in self.queue_order or ()
                if self._is_planned(job_id)
                and jobs[job_id].site in (site, ANY_SITE)
                and not (
                    (booking := bookings.get(job_id)) and booking.started_at is not None and booking.held_worker_count
                )
            )
            for job_id in itertools.islice(waiting_ids, FRONT_JOB_COUNT):
                if site in self._protected_sites:
                    break
                yield from self._iterate_job_steps(job_id)
        yield from self._iterate_job_steps(job.job_id)

    def _iterate_job_steps(self, job_id: int) -> Iterator[float]:
        """Plan the job, unless this round has done so."""
        if job_id not in self._planned_ids and self._is_planned(job_id):
            self._planned_ids.add(job_id)
            cost, version = 1 if job_id in self._table.inputs else _LOADING_COST, self._index.version
            with self._isolate_job(job_id):
                self._plan_job(self._table.get_planned_input(job_id), self._urgencies.get(job_id, 0))
            job = self._context.state.jobs[job_id]
            yield cost * _estimate_work(job) + _CHANGE_COST * (self._index.version - version)

    def iterate_steps(self, plan_times: dict[int, float]) -> Iterator[float]:
        """Run the round. Each step yields its work, and the state may change between steps."""
        lifecycle, bookings = self._lifecycle, self._table.bookings
        yield from self.iterate_booking_steps()
        if self.queue_order is None:
            # A new leader's supervision requests all pending replicas again, for which backfill must not wait.
            yield from self._order_queue()
        for job_id in reversed(list(bookings)):
            if booking := bookings.get(job_id):
                with self._isolate_job(job_id):
                    self._shifter.relieve_booking(booking)
                    self._replanner.supervise_booking(self._booker, booking)
                yield _estimate_work(booking.job) / 4
        self._replanner.relieve_links(self.timeline)
        job_ids = yield from self._order_queue()
        refreshed_ids = set(
            heapq.nsmallest(_REFRESH_JOB_COUNT, job_ids, key=lambda job_id: plan_times.get(job_id, -job_id))
        )
        wait_counts: Counter[str] = Counter()
        for position, job_id in enumerate(job_ids):
            if not self._is_planned(job_id):
                self._space.release_claims(job_id)
                continue
            job = self._context.state.jobs[job_id]
            if wait_counts[job.site] < FRONT_JOB_COUNT or job_id in bookings or job_id in refreshed_ids:
                plan_times[job_id] = self.timeline.now
                yield from self._iterate_job_steps(job_id)
                wait_counts[job.site] += job_id in lifecycle.queued_ids
            else:
                self._skipped_times[job.site] += job.slot_count * job.time_limit / 2
                if not position % 1000:
                    yield 1.0
        for job_id in reversed(list(bookings)):
            if booking := bookings.get(job_id):
                with self._isolate_job(job_id):
                    self._shifter.return_booking(booking)
                yield 1 / 8
        self.prefetch_requests.sort(
            key=lambda request: self._fair_positions.get(request.job_input.job.job_id, math.inf)
        )
        for job_id, booking in bookings.items():
            if not self._is_planned(job_id) and job_id in self.timeline.expected_intervals:
                end_time = self.timeline.expected_intervals[job_id].end
                self._add_prefetch_request(booking.proposal, booking.proposal.sources > 0, end_time)
        for job_id in plan_times.keys() - lifecycle.queued_ids - bookings.keys():
            del plan_times[job_id]
        if self._urgencies.keys() - lifecycle.queued_ids - bookings.keys():
            yield from self._update_eviction_order(job_ids)

    def _order_queue(self) -> Generator[float, None, list[int]]:
        lifecycle, bookings = self._lifecycle, self._table.bookings
        job_ids = [*lifecycle.queued_ids, *filter(self._is_planned, bookings)]
        job_ids = lifecycle.fair_share.advance_queue(self.timeline.now, job_ids, lifecycle.assessments)
        self._fair_positions = dict(zip(job_ids, itertools.count()))
        job_ids = self.decider.gate.order_queue(self.timeline.now, job_ids)
        claimant_ids = sorted({claim.job_id for claim in self._space.claims.values()})
        job_ids = list(dict.fromkeys([*claimant_ids, *job_ids]))
        yield len(job_ids) / 500
        yield from self._update_eviction_order(job_ids)
        self.queue_order = job_ids
        return job_ids

    def _update_eviction_order(self, job_ids: list[int]) -> Iterator[float]:
        queue, file_count, max_size = {}, 0, 0
        for position, job_id in enumerate(job_ids):
            is_front = position < _LOOK_AHEAD_JOB_COUNT and file_count < _LOOK_AHEAD_FILE_COUNT
            if (is_front or job_id in self._table.bookings) and self._is_planned(job_id):
                cost = 0.1 if job_id in self._table.inputs else _LOADING_COST
                job, booking = self._context.state.jobs[job_id], self._table.bookings.get(job_id)
                with self._isolate_job(job_id):
                    job_input = self._table.get_planned_input(job_id)
                    sites = [booking.plan.site] if booking else self._feasibility.list_sites(job.site)
                    queue[job_id] = (
                        job_input.file_ids[
                            self._table.find_needed_files(job_input) | self._table.find_starved_files(job_input)
                        ],
                        self._index.build_mask(sites),
                    )
                file_count, max_size = file_count + _count_planned_files(job), max(max_size, job.total_size)
                yield cost * _estimate_work(job)
        self._urgencies = {job_id: len(queue) - position for position, job_id in enumerate(queue)}
        self._space.cache.order.set_queue(list(queue.values()), max_size)
        for job_id in queue.keys() & self._table.bookings.keys():
            self._waiting_files.release_job(job_id)
        self._space.cache.invalidate_candidates()

    def preview_job(self, job_input: JobInput) -> Assessment:
        """Plan a job as if it were the last of the queue. Changes nothing."""
        if plans := self._feasibility.list_idle_plans(job_input):
            return self._assess_decision(self.decider.decide_job(plans, 0, self._promised_sizes[job_input.job.user]))
        job, now = job_input.job, self.timeline.now
        if job.site != ANY_SITE and not self._context.is_site_reachable(now, job.site):
            return Assessment(describe_silence(self._context, now, job.site))
        if reason := self._feasibility.find_pin_conflict(now, job_input):
            return Assessment(reason)
        code, text = self._feasibility.explain_infeasibility(job_input)
        return Assessment(WaitReason(code, f"{text} while {self._feasibility.find_outage(job)}"))

    def _assess_decision(self, decision: Decision) -> Assessment:
        proposal, index = decision.staging.proposal, self._index
        job_input, job, is_needed = proposal.job_input, proposal.job, self._table.find_needed_files(proposal.job_input)
        is_missing = proposal.find_missing_files(index) | (is_needed & (index.sealed[job_input.file_ids] == 0))
        start = decision.expected_start
        if decision.action is Action.WAIT:
            start += self._skipped_times[job.site] / max(self._context.config.get_site(proposal.site).slots, 1)
        is_running = job.job_id in self.timeline.used_intervals
        reason = decision.reason or (
            None if is_running else WaitReason(WaitCause.STARTING, f"{decision.width} tasks can start")
        )
        return Assessment(
            reason,
            None if is_running or start == math.inf else start,
            {source: use.size for source, use in proposal.uses.items()},
            staged_size=job.total_size - job_input.later_recall_size - int(job_input.sizes[is_missing].sum()),
            recall_size=job_input.later_recall_size
            + int(job_input.sizes[is_needed & ~index.find_stored_files(job_input.file_ids)].sum()),
            site=proposal.site,
        )

    def _find_input_failure(self, job_input: JobInput, booking: Booking | None) -> Reason | None:
        job, namespace = job_input.job, self._context.namespace
        if booking and len(file_ids := job_input.file_ids[self._space.find_stalled_files(booking.proposal)].tolist()):
            # An input that is an output may have been removed since it was loaded.
            is_complete = len(namespace.get_columns(file_ids).rows) == len(file_ids)
            job_input = job_input if is_complete else JobInput(job, namespace.get_columns(job.file_ids))
        return self._lifecycle.find_input_failure(self.timeline.now, job_input)

    def _plan_job(self, job_input: JobInput, urgency: int) -> None:
        now, job, lifecycle = self.timeline.now, job_input.job, self._lifecycle
        booking, promised_size = self._table.bookings.get(job.job_id), self._promised_sizes[job.user]
        if failure := self._find_input_failure(job_input, booking):
            lifecycle.end_job(now, job.job_id, JobState.FAILED, failure)
        elif booking and booking.started_at is not None and not booking.widths:
            pass  # A new leader first hears how many workers the task job holds.
        elif booking and job.spec.files_per_task:
            self._apply_decision(
                self._decide_with_shifts(self.decider.decide_tasks, booking.proposal, urgency, promised_size)
            )
        elif booking:
            self._apply_decision(self._decide_with_shifts(self.decider.decide_booking, booking))
        elif closure := self._feasibility.find_closure(job_input):
            lifecycle.assessments[job.job_id] = Assessment(closure)
        elif refusal := self._feasibility.find_refusal(job_input) or self.decider.gate.find_refusal(
            job_input, self._table.find_needed_files(job_input)
        ):
            lifecycle.end_job(now, job.job_id, JobState.REFUSED, Reason(str(refusal.code), refusal.text))
        elif plans := self._feasibility.list_idle_plans(job_input):
            self._apply_decision(self._decide_with_shifts(self.decider.decide_job, plans, urgency, promised_size))
        else:
            self._space.release_claims(job.job_id)
            lifecycle.assessments[job.job_id] = self.preview_job(job_input)

    def _decide_with_shifts(self, decide: Callable[[*ArgumentTs], Decision], *arguments: *ArgumentTs) -> Decision:
        """Decide again if other jobs' readers can leave the disks that the job lacks."""
        job = (decision := decide(*arguments)).staging.proposal.job
        lacks_disks = decision.reason and decision.reason.code in DISK_WAITS
        if lacks_disks and self._shifter.release_disks(job, self.decider.compute_full_demand(decision)):
            return decide(*arguments)
        return decision

    def _apply_decision(self, decision: Decision) -> None:
        proposal, booker, code = decision.staging.proposal, self._booker, decision.reason and decision.reason.code
        job_input, job, booking = proposal.job_input, proposal.job, self._table.bookings.get(proposal.job.job_id)
        if not booking and decision.action is not Action.WAIT:
            self.decider.estimator.add_job(proposal, proposal.sources > 0, is_admitted=False)
            booking = booker.admit_job(decision)
        elif booking and booking.started_at is None:
            booking.ready_at = decision.ready_at
            is_informed = (
                code is not WaitCause.SITE_UNREACHABLE
                or self.timeline.now > self._context.started_at + SILENCE_TIMEOUT / 2
            )
            if self.timeline.now > booking.plan.start_deadline and is_informed:
                self._replanner.enforce_deadline(booker, booking, decision)
                if job.job_id not in self._table.bookings:
                    return
        if booking and booking.started_at is None and decision.action is Action.START:
            booker.launch_job(booking, decision)
        elif booking and decision.window and booking.started_at is None:
            booker.update_booking(booking, decision.window)
        elif booking and decision.window:
            booker.grant_tasks(booking, decision.window, decision.width)
        if booking and decision.is_shifted:
            booking.shifted_at = self.timeline.now
        if code is WaitCause.CACHE and not decision.needs_prefetch:
            self._claim_space(proposal)
        elif code not in _START_WAITS or booking:
            self._space.release_claims(job.job_id)
        if self._is_planned(job.job_id) and booking is self._table.bookings.get(job.job_id):
            self._hold_position(decision, booking, self._table.find_needed_files(job_input))

    def _hold_position(self, decision: Decision, booking: Booking | None, is_needed: Booleans) -> None:
        """Enter a job that stays in the queue into the estimates, and protect the first of each site."""
        proposal, timeline, code = decision.staging.proposal, self.timeline, decision.reason and decision.reason.code
        job_input, job = proposal.job_input, proposal.job
        assessment = self._lifecycle.assessments[job.job_id] = self._assess_decision(decision)
        self.decider.pool.record_wait(job_input, decision.reason, decision.width)
        self.decider.estimator.add_job(proposal, is_needed, is_admitted=bool(booking))
        if cold_size := int(job_input.sizes[is_needed & self._index.find_cold_files(job_input.file_ids)].sum()):
            self._promised_sizes[job.user] += cold_size * (code is not WaitCause.SITE_UNREACHABLE)
        is_blocked = cold_size and (not decision.needs_prefetch or job.spec.kind is JobKind.STAGE)
        end_time = min(decision.expected_start, timeline.now + self._context.config.recall_window) + job.time_limit
        self._add_prefetch_request(proposal, is_needed, end_time if is_blocked else None)
        if decision.action is Action.START:
            return
        if not (booking and booking.started_at is not None):
            scale = job.worker_count if job.spec.files_per_task else 1
            demand = {key: min(scale * amount, timeline.capacities[key]) for key, amount in decision.demand.items()}
            timeline.expect_start(
                job.job_id, decision.expected_start, self._lifecycle.runtimes.predict_runtime(job), demand
            )
        elif booking.held_worker_count:
            return
        is_overdue = timeline.now > job.submitted_at + job.time_limit
        if code is WaitCause.OUTPUT_SPACE and decision.needs_prefetch and is_overdue and not self.decider.output_claims:
            self.decider.output_claims[job.user] = math.ceil((job.spec.output_size or 0) / MAX_AVAILABLE_FRACTION)
        if code in (*_START_WAITS, WaitCause.STAGING) and not cold_size:
            self.decider.first_job_ids.setdefault(proposal.site, job.job_id)
        is_next = code in (*_START_WAITS, WaitCause.STAGING) and (
            decision.ready_at <= timeline.now or not assessment.recall_size
        )
        if is_next and decision.demand and proposal.site not in self._protected_sites:
            self._protect_start(decision, booking)
        elif booking and is_next and booking.booked_start <= timeline.now:
            self._replanner.overruns.revoke_for_start(timeline, job, decision.demand)

    def _add_prefetch_request(self, proposal: Proposal, is_needed: Booleans, end_time: float | None) -> None:
        job, site, capacities = proposal.job, proposal.site, self.timeline.capacities
        local = Proposal(proposal.job_input, site, proposal.sources, {site: SourceUse(1, job.worker_count)})
        demand = self.decider.costs.compute_demand(local, proposal.job_input.worker_count)
        fraction = max((amount / capacities[key] for key, amount in demand.items() if capacities[key]), default=0)
        runtime = self._lifecycle.runtimes.predict_runtime(job)
        self.prefetch_requests.append(PrefetchRequest(proposal.job_input, site, is_needed, runtime, fraction, end_time))

    def _protect_start(self, decision: Decision, booking: Booking | None) -> None:
        timeline, proposal, job = self.timeline, decision.staging.proposal, decision.staging.proposal.job
        start = timeline.find_guaranteed_start(job.job_id, decision.ready_at, get_start_duration(job), decision.demand)
        if start == math.inf:
            return
        self._protected_sites.add(proposal.site)
        timeline.guarantee_start(job.job_id, start, get_start_duration(job), decision.demand)
        if booking:
            booking.booked_start = start
        if decision.ready_at <= timeline.now and start <= timeline.now + get_stop_time(self._context.config):
            self._replanner.overruns.revoke_for_start(timeline, job, decision.demand)

    def _find_forced_plan(self, plan: Proposal) -> Proposal | None:
        """Return a plan that fits once all other cached files are evicted. Outputs may leave too little for `plan`."""
        if plan.job.spec.files_per_task:
            return None
        plans = itertools.chain([plan], self._feasibility.iterate_idle_plans(plan.job_input, plan.site))
        return next((each for each in plans if self._space.has_space_after_moves(self.timeline.now, each)), None)

    def _claim_space(self, plan: Proposal) -> None:
        now, job, context, space = self.timeline.now, plan.job, self._context, self._space
        if job.spec.files_per_task:
            plan = next(
                (each for each in self._feasibility.list_idle_plans(plan.job_input) if each.site == plan.site), plan
            )
        elif not plan.is_local:
            # The plan for empty caches ignores where the files are, so full sites would have to exchange most of them.
            present = self._index.sealed[plan.job_input.file_ids] | self._index.incomplete[plan.job_input.file_ids]
            plan = next(self._feasibility.iterate_idle_plans(plan.job_input, plan.site, preferred=present), plan)
        if not space.claim_space(now, plan):
            return
        space.gather_files(now, plan)
        # A drained server that was switched off stays marked as draining.
        changing_names = (context.servers.unavailable | context.servers.draining) - context.servers.lost
        for site, use in plan.uses.items():
            self._replanner.overruns.revoke_for_space(
                now, site, f"job {job.job_id} needs {format_size(use.size)} of cache at {site}"
            )
        is_stable = not changing_names and plan.uses.keys() <= set(space.list_writable_sites(now))
        if not (is_stable and space.is_deadlocked and self.decider.gate.has_drives(now)):
            space.claims[site].blocked_since = now
        elif forced_plan := self._find_forced_plan(plan):
            self._booker.admit_job(self.decider.force_admission(forced_plan))
        elif now > space.claims[site].blocked_since + _IDLE_TIMEOUT and not any(map(space.sum_pinned_size, plan.uses)):
            text = (
                f"needs {format_size(use.size + (job.spec.output_size or 0))} of cache, but {site} holds "
                f"{format_size(space.cache.estimate_capacity(site))}, of which saved outputs take "
                f"{format_size(context.space.output_sizes[site])}"
            )
            state = JobState.FAILED if job.job_id in self._table.bookings else JobState.REFUSED
            self._lifecycle.end_job(now, job.job_id, state, Reason("cache", text))
