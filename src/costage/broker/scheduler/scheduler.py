"""The scheduler's entry point: requests, reports and the time go in, changes of the control state come out."""

import contextlib
from collections.abc import Callable
from typing import Any

from costage.broker.context import Handlers
from costage.broker.indexes import StateIndexes
from costage.broker.scheduler.backlog import Backlog
from costage.broker.scheduler.best_effort import BestEffortStager
from costage.broker.scheduler.job_requests import JobRequests
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.policy import Policy
from costage.broker.scheduler.prefetch import Prefetcher
from costage.broker.scheduler.queue_planner import SLICE_WORK, QueuePlanner
from costage.broker.scheduler.reasons import Reason
from costage.broker.scheduler.recalls import RecallDispatcher
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.supervisor import Supervisor
from costage.model.errors import UnavailableError
from costage.model.identity import Identity
from costage.model.jobs import JobPlan, JobState, JobStatus
from costage.model.records import Replica, ReplicaState, Server
from costage.model.state import Change
from costage.protocol.mover_api import MoverReport
from costage.protocol.service_api import AgentReport
from costage.protocol.stage_api import StageFiles

PLANNING_INTERVAL = 1.0
"""The longest time between two planning rounds. The arrival, staging or end of any job starts one at once."""
STAGING_INTERVAL = 0.15
"""The time between two steps of staging during a round, whose slices would otherwise each wait for one."""
SUPERVISION_INTERVAL = 0.05
"""The shortest time between two passes over the admitted jobs while only replicas and servers change."""
_TAKEOVER_PRIORITY_TIME = 3.0
"""For this long, a new leader's first round precedes all other work while a job that could start waits for it."""
_BOOKED_STATES = (JobState.ADMITTED, JobState.RUNNING)


class Scheduler:
    def __init__(self, indexes: StateIndexes, now: float) -> None:
        self.resources = resources = Resources(indexes, Policy())
        planner = Planner(resources)
        self._lifecycle = JobLifecycle(resources)
        self._supervisor = Supervisor(resources, planner, self._lifecycle)
        self._backlog = Backlog(resources, self._lifecycle)
        self._prefetcher = Prefetcher(resources, planner, self._lifecycle, self._backlog)
        self._queue = QueuePlanner(resources, planner, self._lifecycle, self._supervisor, self._backlog)
        self._dispatcher = RecallDispatcher(resources)
        self.best_effort = BestEffortStager(resources)
        handlers: Handlers = {
            **JobRequests(resources, self._lifecycle, self._queue).handlers,
            MoverReport: self._dispatcher.handle_mover_report,
            StageFiles: self.best_effort.stage_files,
        }
        self.handlers: Handlers = {
            request_type: self._wrap_handler(handler) for request_type, handler in handlers.items()
        }
        self._next_round_time = self._next_supervision_time = self._supervised_at = self._next_staging_time = now
        self._searched_at = now
        self._steps: list[Callable[[float], None]] = []
        """The steps that the previous tick had no time for."""
        self._is_search_due = False
        self._has_sealed_replica = False
        resources.context.state.observers.append(self._observe_change)

    @property
    def is_planning(self) -> bool:
        """Whether a planning round waits for its next slice."""
        return self._queue.is_planning or bool(self._steps or self.resources.space.deferred_victims)

    def _wrap_handler(self, handler: Callable[[float, Identity, Any], Any]) -> Callable[[float, Identity, Any], Any]:
        def handle_request(now: float, identity: Identity, request: Any) -> Any:
            self.resources.table.load_plans()
            return handler(now, identity, request)

        return handle_request

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new or old, JobStatus | JobPlan):
            # Admissions and launches come from a round, and free nothing for another one.
            is_admission = isinstance(new, JobPlan) and old is None
            if not (is_admission or (isinstance(new, JobStatus) and new.state in _BOOKED_STATES)):
                self._next_round_time = 0.0
        elif isinstance(new, Replica) and new.state is ReplicaState.SEALED:
            self._has_sealed_replica = True
        elif isinstance(new, Server) or (isinstance(new, Replica) and new.state is ReplicaState.DAMAGED):
            self._next_supervision_time = min(self._next_supervision_time, self._supervised_at + SUPERVISION_INTERVAL)

    def handle_agent_report(self, now: float, report: AgentReport) -> None:
        self.resources.forecast.handle_agent_report(now, report)
        # The catalog may be loading. The agent repeats its job reports, and its heartbeats must still count.
        with contextlib.suppress(UnavailableError):
            self.resources.table.load_plans()
            for job_report in report.jobs:
                self._lifecycle.handle_job_report(now, report.site, job_report)

    def abandon_inputs(self, now: float, job_reasons: dict[int, str], file_ids: set[int]) -> None:
        """Fail jobs, and create no further replicas of `file_ids`."""
        self.resources.table.load_plans()
        for job_id, text in job_reasons.items():
            self._lifecycle.end_job(now, job_id, JobState.FAILED, Reason("input_removed", text))
        for file_id in sorted(file_ids.intersection(self.resources.index.pending.nonzero()[0].tolist())):
            self.resources.stager.discard_incomplete_replicas(file_id)

    def handle_tick(self, now: float) -> None:
        # Every step is level-triggered, so the next tick repeats one that a loading catalog interrupts.
        with contextlib.suppress(UnavailableError):
            self.resources.table.load_plans()
            self.resources.space.work = 0.0
            if self.resources.space.deferred_victims:
                self.resources.space.evict_next_batch(now)
                return
            is_new_leader = now < self.resources.context.started_at + _TAKEOVER_PRIORITY_TIME
            if is_new_leader and self._queue.backfill_ids and self._queue.is_planning:
                self._plan_queue(now)
                return
            self._steps = self._steps or [
                self._advance_staging,
                self._prefetch_files,
                self._supervise_jobs,
                self._plan_queue,
            ]
            while (
                self._steps and self.resources.space.work < SLICE_WORK / 2 and not self.resources.space.deferred_victims
            ):
                self._steps.pop(0)(now)

    def _advance_staging(self, now: float) -> None:
        if not self._queue.is_planning or now >= self._next_staging_time:
            self._next_staging_time = now + STAGING_INTERVAL
            self.resources.space.order.scan_chunk(now)
            self.resources.stager.handle_tick(now)

    def _prefetch_files(self, now: float) -> None:
        self._prefetcher.handle_tick(now, self.best_effort.claims)

    def _supervise_jobs(self, now: float) -> None:
        if self._has_sealed_replica and self._supervisor.has_staging_ended():
            self._next_round_time = self._next_supervision_time = now
        self._has_sealed_replica = False
        if now >= self._next_supervision_time:
            self._dispatcher.expire_records(now)
            self.resources.quotas.remove_expired_charges(now)
            self._supervisor.supervise_jobs(now)
            self.best_effort.redirect_recalls(now)
            self._supervised_at, self._next_supervision_time = now, now + PLANNING_INTERVAL / 2

    def _plan_queue(self, now: float) -> None:
        if self._queue.is_planning or (now >= self._next_round_time and not self._is_search_due):
            if not self._queue.is_planning:
                self._next_round_time = now + PLANNING_INTERVAL
            is_long_round = self._queue.is_planning
            self._queue.run_slice(now)
            # The plan search gets a tick after a long round or a series of short ones, even if another is due already.
            self._is_search_due = not self._queue.is_planning and (
                is_long_round or now > self._searched_at + PLANNING_INTERVAL / 2
            )
        else:
            self._is_search_due, self._searched_at = False, now
            self._backlog.improve_plan(now)
        if self._queue.complete_round:
            self.best_effort.claims = self._queue.complete_round.decider.claims
