"""Runs planning rounds in slices, so that a long queue never stalls the broker."""

from collections.abc import Iterator
from functools import partial

from costage.broker.scheduler.admission import PlanningRound
from costage.broker.scheduler.backlog import Backlog
from costage.broker.scheduler.decisions import Decider
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.reasons import Assessment
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.sequencing import Sequencer
from costage.broker.scheduler.supervisor import Supervisor
from costage.model.errors import JobRefusedError

SLICE_WORK = 20.0
"""The work of one slice, in estimated milliseconds. A sans-I/O core has no clock, so it counts work."""


class QueuePlanner:
    def __init__(
        self, resources: Resources, planner: Planner, lifecycle: JobLifecycle, supervisor: Supervisor, backlog: Backlog
    ) -> None:
        self._space = resources.space
        self._parts = (resources, planner, lifecycle, supervisor, Sequencer(resources, lifecycle, backlog), backlog)
        self._active: tuple[PlanningRound, Iterator[float]] | None = None
        self.complete_round: PlanningRound | None = None
        self.backfill_ids: list[int] = []
        """New jobs that can start at once, and need not wait until a round over a long queue reaches them."""

    @property
    def is_planning(self) -> bool:
        return self._active is not None

    def run_slice(self, now: float) -> None:
        """Continue the active round, or start one."""
        if self._active is None:
            planning_round = PlanningRound(now, *self._parts)
            self._active = (
                planning_round,
                planning_round.iterate_steps((self.complete_round or planning_round).decider.claims),
            )
        # A step that raises ends its round.
        (planning_round, steps), self._active = self._active, None
        planning_round.decider.now, work = now, 0.0
        backfill = partial((self.complete_round or planning_round).backfill_job, is_complete=bool(self.complete_round))
        self.backfill_ids = [job_id for job_id in self.backfill_ids if not backfill(now, job_id)]
        for step_work in steps:
            work += step_work
            if work + self._space.work >= SLICE_WORK or self._space.deferred_victims:
                self._active = (planning_round, steps)
                return
        self.complete_round = planning_round

    def _get_decider(self, now: float) -> Decider:
        decider = (self.complete_round or PlanningRound(now, *self._parts)).decider
        decider.now = now
        return decider

    def check_job(self, now: float, job_input: JobInput) -> None:
        """Raise JobRefusedError if a new job can never run."""
        if reason := self._get_decider(now).find_refusal(job_input):
            raise JobRefusedError(f"job refused, as it can never fit: it {reason.text}")

    def preview_job(self, now: float, job_input: JobInput) -> Assessment:
        """Return the plan and the estimated start of a new job. Raises JobRefusedError if it can never run."""
        self.check_job(now, job_input)
        return self._get_decider(now).preview_job(job_input)
