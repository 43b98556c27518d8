"""Joint scheduling of tape, cache space, disk time, bandwidth and slots. Sans-I/O; see docs/scheduling.md.

Requests, reports and the time go in, and changes of the control state come out.
"""

import contextlib
import itertools
import math
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from costage.broker.context import SILENCE_TIMEOUT, Handlers
from costage.broker.indexes import StateIndexes
from costage.broker.jobs.bookings import Booking, BookingTable
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.isolation import isolate_job, release_removed_sites
from costage.broker.jobs.lifecycle import JobLifecycle
from costage.broker.jobs.reasons import Assessment, Reason, WaitCause
from costage.broker.jobs.requests import LONG_QUEUE_JOB_COUNT, JobRequests
from costage.model.errors import JobRefusedError, UnavailableError
from costage.model.identity import Identity
from costage.model.jobs import ANY_SITE, STARVATION_CODE, JobPlan, JobState, JobStatus, Notice
from costage.model.records import Replica, Server
from costage.model.state import Change
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.service_api import AgentReport
from costage.protocol.api.stage_api import StageFiles
from costage.scheduler.admission.booker import Booker
from costage.scheduler.admission.calendars import Resource
from costage.scheduler.admission.capacity import CapacityForecast
from costage.scheduler.admission.costs import CostModel
from costage.scheduler.admission.decisions import Decider
from costage.scheduler.admission.estimates import StagingEstimator
from costage.scheduler.admission.feasibility import FeasibilityCheck
from costage.scheduler.admission.pool import DiskPool
from costage.scheduler.admission.proposer import Proposer
from costage.scheduler.admission.revalidation import Replanner
from costage.scheduler.admission.rounds import SLICE_WORK, PlanningRound
from costage.scheduler.admission.space import SpacePlanner
from costage.scheduler.admission.timeline import Timeline
from costage.scheduler.cache.eviction import EvictionOrder
from costage.scheduler.cache.pins import PinKeeper
from costage.scheduler.cache.space import CacheSpace
from costage.scheduler.cache.staging import Stager
from costage.scheduler.tape.best_effort import BestEffortStager
from costage.scheduler.tape.dispatch import RecallDispatcher
from costage.scheduler.tape.prefetch import TapePrefetcher
from costage.scheduler.tape.quotas import RecallQuotas
from costage.scheduler.tape.recall_gate import RecallGate

PLANNING_INTERVAL = 0.5
"""The longest time between two planning rounds. A job's arrival or end, or a sealed input, starts one at once."""
STAGING_INTERVAL = 0.15
"""The time between two steps of staging during a round, whose slices would otherwise each wait for one."""
_BOOKED_STATES = (JobState.ADMITTED, JobState.RUNNING)


class Scheduler:
    def __init__(self, indexes: StateIndexes, now: float) -> None:
        self._context, self.index, self._tape = context, index, tape = indexes.context, indexes.replicas, indexes.tape
        self.cache = CacheSpace(context, index, EvictionOrder(index, tape.get_drives, tape.max_wait_time))
        self.inputs, self._waiting_files = indexes.inputs, indexes.waiting_files
        self.stager = Stager(context, index, self.cache)
        self._quotas = RecallQuotas(context, index)
        self._dispatcher = RecallDispatcher(context, index, tape, self.stager)
        self._table = BookingTable(context, index, indexes.inputs)
        self.find_needed_files = self._table.find_needed_files
        self._lifecycle = JobLifecycle(context, index, self._table)
        self._forecast = CapacityForecast(context)
        self._costs = CostModel(context, self._forecast)
        self._space = SpacePlanner(context, index, self.cache, self.stager, self._table)
        self._feasibility = FeasibilityCheck(context, index, self._space, self._forecast)
        self._proposer = Proposer(context.config, index, self._space, self._costs)
        self._prefetcher = TapePrefetcher(context, index, tape, self._space, self.stager, self._quotas)
        self._gate = RecallGate(context, index, tape, self._quotas, self._prefetcher)
        self._replanner = Replanner(context, index, self._dispatcher, self._lifecycle, self._proposer)
        self.best_effort = BestEffortStager(context, index, tape, self._space, self.stager, self._quotas)
        self._pins = PinKeeper(context, index, self.cache, self.best_effort.request_spare_replicas)
        self._requests = JobRequests(context, index, self._lifecycle, self)
        handlers: Handlers = {
            **self._requests.handlers,
            MoverReport: self._dispatcher.handle_mover_report,
            StageFiles: self.best_effort.stage_files,
        }
        self.handlers: Handlers = {key: partial(self._call_handler, handler) for key, handler in handlers.items()}
        self._active: tuple[PlanningRound, Iterator[float]] | None = None
        self._complete_round: PlanningRound | None = None
        self._plan_times: dict[int, float] = {}
        self._backfill_ids: dict[int, None] = {}
        """New jobs that can start at once, and need not wait until a round over a long queue reaches them."""
        self._next_round_time = self._next_staging_time = self._rest_end_time = self._round_start_time = now
        self._next_search_time = now
        context.state.observers.append(self._observe_change)
        self._lifecycle.notice_observers.append(self._observe_notice)

    @property
    def is_planning(self) -> bool:
        """Whether work waits for the next tick."""
        return self._active is not None or self.stager.is_busy or self._next_staging_time == math.inf

    def release_removed_sites(self, now: float) -> None:
        release_removed_sites(self._context, self._lifecycle, now)

    def _load_plans(self, now: float) -> None:
        self._table.load_plans(partial(isolate_job, self._context, self._lifecycle, now))

    def _call_handler(
        self, handler: Callable[[float, Identity, Any], Any], now: float, identity: Identity, request: Any
    ) -> Any:
        self._load_plans(now)
        reply = handler(now, identity, request)
        if not self._context.is_read_only:
            self._quotas.commit_charges(now)
        return reply

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, JobStatus) and new.state not in _BOOKED_STATES:
            self._next_round_time = 0.0
            if new.state.is_final and isinstance(old, JobStatus) and not old.state.is_final:
                self.stager.abandon_files(self._context.state.jobs[new.job_id].file_ids)
        elif isinstance(old, JobPlan) and new is None:
            self._next_round_time = 0.0
            self._costs.record_end(job := self._context.state.jobs[old.job_id])
            self.stager.abandon_files(job.file_ids)
        elif isinstance(new, Server) or (
            isinstance(new, Replica) and new.is_readable and self.index.pinned[new.file_id]
        ):
            self._next_round_time = 0.0

    def _observe_notice(self, now: float, booking: Booking, notice: Notice) -> None:
        if notice.reason_code in (STARVATION_CODE, WaitCause.LINK):
            self._costs.record_starvation(booking.job)
            for source in booking.plan.source_rates:
                self._forecast.hold_observation(now, Resource(WaitCause.LINK, source, booking.plan.site))

    def handle_agent_report(self, now: float, report: AgentReport) -> None:
        self._forecast.handle_agent_report(now, report)
        # The catalog may be loading. The agent repeats its job reports, and its heartbeats must still count.
        with contextlib.suppress(UnavailableError):
            self._load_plans(now)
            for job_report in report.jobs:
                booking = self._table.bookings.get(job_report.job_id)
                if booking and (booking.plan.site, booking.plan.attempt) == (report.site, job_report.attempt):
                    self._costs.measure_job(now, booking, job_report.read_size)
                    if self._table.record_progress(booking, job_report):
                        self._next_round_time = 0.0
                self._lifecycle.handle_job_report(now, report.site, job_report)

    def fail_job(self, now: float, job_id: int, reason: Reason) -> None:
        self._load_plans(now)
        self._lifecycle.end_job(now, job_id, JobState.FAILED, reason)

    def abandon_inputs(self, now: float, job_reasons: dict[int, str], file_ids: set[int]) -> None:
        """Fail jobs, and create no further replicas of `file_ids`."""
        self._load_plans(now)
        for job_id, text in job_reasons.items():
            self.fail_job(now, job_id, Reason("input_removed", text))
        for file_id in sorted(file_ids.intersection(self.index.pending.nonzero()[0].tolist())):
            self.stager.discard_incomplete_replicas(file_id)

    def _create_round(self, now: float) -> PlanningRound:
        context, index, lifecycle, forecast = self._context, self.index, self._lifecycle, self._forecast
        timeline = Timeline(now, forecast.forecast_capacities(now))
        estimator = StagingEstimator(context.config, index, self._tape, timeline, forecast.get_ceilings())
        decider = Decider(
            context,
            index,
            self._table,
            self._space,
            self._proposer,
            self._gate,
            self._costs,
            lifecycle.runtimes,
            timeline,
            estimator,
            DiskPool(context, index, self._table, self._space, self._costs, timeline),
        )
        booker = Booker(context, index, lifecycle, self._space, self._quotas, self._costs, timeline)
        queue_order = self._complete_round.queue_order if self._complete_round else None
        return PlanningRound(decider, booker, self._replanner, self._feasibility, self._waiting_files, queue_order)

    def get_total_rate(self, site: str, total_size: int, read_fraction: float | None) -> float:
        return self._feasibility.get_total_rate(site, total_size, read_fraction)

    def check_job(self, job_input: JobInput) -> None:
        self._feasibility.check_memory_size(job_input.job)
        if reason := self._feasibility.find_refusal(job_input) or self._gate.find_refusal(
            job_input, self._table.find_needed_files(job_input)
        ):
            raise JobRefusedError(f"job refused, as it can never fit: it {reason.text}")

    def preview_job(self, now: float, job_input: JobInput) -> Assessment:
        if not (planning_round := self._complete_round):
            planning_round = self._create_round(now)
            list(planning_round.iterate_booking_steps())
        planning_round.timeline.now = now
        return planning_round.preview_job(job_input)

    def handle_submission(self, job_id: int, assessment: Assessment) -> None:
        # A submission that waited for a new leader may arrive just before its agent's first report.
        may_start = assessment.reason and assessment.reason.code in (WaitCause.STARTING, WaitCause.SITE_UNREACHABLE)
        if may_start and len(self._lifecycle.queued_ids) + len(self._table.bookings) > LONG_QUEUE_JOB_COUNT:
            self._backfill_ids[job_id], self._rest_end_time = None, 0.0

    def _iterate_backfill_steps(self, now: float, planning_round: PlanningRound) -> Iterator[float]:
        """The next slice starts again, and the round then skips the jobs that it has planned."""
        for job_id in list(self._backfill_ids) if planning_round.can_backfill else ():
            if job_id in self._lifecycle.queued_ids:
                job = self._context.state.jobs[job_id]
                is_new_term = now < self._context.started_at + SILENCE_TIMEOUT
                if is_new_term and job.site not in (ANY_SITE, *self._context.agent_report_times):
                    continue
                yield from planning_round.iterate_backfill_steps(job)
            del self._backfill_ids[job_id]

    def handle_tick(self, now: float) -> None:
        self._run_steps(now)
        self._quotas.commit_charges(now)

    def _run_steps(self, now: float) -> None:
        # Every step is level-triggered, so the next tick repeats one that a loading catalog interrupts.
        with contextlib.suppress(UnavailableError):
            self._load_plans(now)
            self._release_pins()
            self._requests.dependencies.handle_tick(now)
            if now >= self._next_staging_time or (not self._active and self._next_staging_time < math.inf):
                self.cache.order.scan_chunk(now)
                self.stager.handle_tick(now, is_idle=self._space.is_deadlocked)
                self._prefetcher.feed_drives(now)
                self._next_staging_time = math.inf  # Until a slice has run.
                if self._active or self._context.is_tick_overdue():
                    return
            self._next_staging_time = min(self._next_staging_time, now + STAGING_INTERVAL * (not self.stager.is_busy))
            is_round_due = now >= max(self._next_round_time, self._rest_end_time)
            if not self._active and (not is_round_due or now >= self._next_search_time):
                self._next_search_time = now + PLANNING_INTERVAL / 2
                self._prefetcher.improve_plan(now)
                if is_round_due and self._context.is_tick_overdue():
                    self._next_search_time = math.inf  # Until the round has started.
                    return
            if not self._active and is_round_due:
                self._start_round(now)
            self._run_slice(now)

    def _release_pins(self) -> None:
        if self._table.release_pins():
            self.cache.invalidate_candidates()

    def _get_oldest_plan_time(self) -> float:
        jobs, plan_times = self._context.state.jobs, self._plan_times
        job_ids = self._lifecycle.queued_ids | {claim.job_id for claim in self._space.claims.values()} & jobs.keys()
        return min((plan_times.get(job_id, jobs[job_id].submitted_at) for job_id in job_ids), default=math.inf)

    def _start_round(self, now: float) -> None:
        self._round_start_time, self._next_round_time = now, now + PLANNING_INTERVAL
        self._next_search_time = min(self._next_search_time, now + PLANNING_INTERVAL / 2)
        self._dispatcher.expire_records(now)
        self._feasibility.record_silent_sites(now)
        self._tape.measure_progress(now)
        self._quotas.remove_expired_charges(now)
        self._quotas.refund_cancelled_recalls()
        self.best_effort.redirect_recalls(now)
        self._pins.handle_tick(now)
        self._replanner.overruns.account_time(now)
        for site in sorted(self.stager.full_sites):
            self._replanner.overruns.revoke_for_space(
                now, site, f"it pins cache space that outputs or lost replicas need at {site}"
            )
        self.stager.full_sites.clear()
        self._replanner.relieve_outputs(now, self._space, self.stager)
        self._space.measure_activity(now, self._tape.list_deferred_files(), self._get_oldest_plan_time)
        self._space.begin_round()
        planning_round = self._create_round(now)
        self._active = planning_round, planning_round.iterate_steps(self._plan_times)

    def _run_slice(self, now: float) -> None:
        if not self._active:
            return
        # A step that raises ends its round.
        (planning_round, steps), self._active = self._active, None
        planning_round.timeline.now, work = now, -self.cache.work
        for step_work in itertools.chain(self._iterate_backfill_steps(now, planning_round), steps):
            if (work := work + step_work) + self.cache.work >= SLICE_WORK or self._context.is_tick_overdue():
                self._active = planning_round, steps
                return
        # Rounds over a large cluster leave at least as much time to requests.
        self._complete_round, self._rest_end_time = (
            planning_round,
            now + min(now - self._round_start_time, PLANNING_INTERVAL / 2),
        )
        self._prefetcher.set_requests(now, planning_round.prefetch_requests)
        self._release_pins()
        self.stager.cancel_abandoned_transfers()
