"""Keeps the search of the read plan going from one model to the next, and orders the queue by its result."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Sequence

from costage.broker.context import BrokerContext
from costage.scheduler.tape.read_model import FileGroup
from costage.scheduler.tape.read_plan import ReadModel, ReadPlanSearch

FRONT_JOB_COUNT = 24
"""At each site, a round plans the queue until this many jobs have had to wait. Only these change their order."""
_SLICE_WORK = 4000
"""The moves of one tick, times the groups and jobs that each move simulates."""
_MIN_GAIN = 0.003
_SLICE_COUNTS = (3, 20)
"""For a model that follows a search with less than `_MIN_GAIN` and has the same jobs, and for any other."""


def _exceeds_site_cache(model: ReadModel) -> bool:
    sizes = [0.0] * len(model.sites)
    for group in model.groups:
        job_sites = (model.jobs[index].site_index for index in group.holder_indexes + group.task_job_indexes)
        for site_index in {*job_sites, *(site_index for site_index, _ in group.pin_ends)}:
            sizes[site_index] += group.size
    return any(size > site.capacity > 0 for size, site in zip(sizes, model.sites, strict=True))


class ReadPlanner:
    def __init__(self, context: BrokerContext, max_delay: float) -> None:
        """`max_delay` is for how long the plan may pass over the first job of a site."""
        self._context, self._max_delay = context, max_delay
        self._generator, self._slice_count = random.Random(0), 0
        self._job_ids: list[int] = []
        self._first_job_times: dict[int, float] = {}
        """Since when each has been the first of its site by priority and fair share."""
        self._recalled_ids: set[int] = set()
        """The jobs without tasks that need no further recall."""
        self.groups: list[FileGroup] = []
        self.search: ReadPlanSearch | None = None
        self.is_space_scarce = False
        """Whether the jobs of a site need more than its cache, so that their order decides when space is free."""

    def discard_plan(self) -> None:
        self.groups, self.search, self.is_space_scarce = [], None, False

    def set_model(self, model: ReadModel, groups: list[FileGroup], job_ids: list[int]) -> None:
        """Start from the previous plan. New groups go last if they need a recall, and else first."""
        previous, steps = self.search, defaultdict(list)
        ranks = {
            file_id: rank
            for rank, step in enumerate(previous.best_plan if previous else ())
            for index in step
            for file_id in self.groups[index].file_ids.tolist()
        }
        for index, group in enumerate(groups):
            if job_indexes := group.model.holder_indexes + group.model.task_job_indexes:
                cartridge = group.model.cartridge
                rank = ranks.get(int(group.file_ids[0]), len(ranks) + min(job_indexes) if cartridge else -1)
                if not previous and cartridge in model.drive_cartridges:
                    rank = -1  # A new leader continues its predecessor's mounts.
                steps[rank, cartridge, 0 if cartridge else index].append(index)
        has_converged = previous and previous.best_schedule.cost > (1 - _MIN_GAIN) * previous.initial_cost
        self._slice_count = _SLICE_COUNTS[not has_converged or not set(job_ids) <= set(self._job_ids)]
        self.groups, self._job_ids, self.is_space_scarce = groups, job_ids, _exceeds_site_cache(model)
        self._recalled_ids = {
            job_id
            for job_id, job in zip(job_ids, model.jobs, strict=True)
            if not (job.byte_time or any(model.groups[index].cartridge for index in job.group_indexes))
        }
        self.search = ReadPlanSearch(model, [step for _, step in sorted(steps.items())])

    def run_slice(self) -> None:
        if self.search and self._slice_count:
            self._slice_count, item_count = self._slice_count - 1, len(self.groups) + len(self._job_ids)
            for _ in range(min(_SLICE_WORK // item_count + 1, 3 * sum(map(len, self.search.best_plan)))):
                self.search.try_move(self._generator)
                if self._context.is_tick_overdue():
                    return

    def list_mounts(self) -> list[list[FileGroup]]:
        steps = ([self.groups[index] for index in step] for step in (self.search.best_plan if self.search else ()))
        return [step for step in steps if step[0].model.cartridge]

    def order_queue(self, now: float, job_ids: Sequence[int]) -> list[int]:
        """While space is scarce, put the first jobs of each site into the order of their planned starts."""
        state, counts, front_ids, first_job_times = self._context.state, Counter[str](), [], {}
        if not (self.search and self.is_space_scarce):
            self._first_job_times = {}
            return list(job_ids)
        start_times = dict(zip(self._job_ids, self.search.best_schedule.start_times, strict=True))
        for job_id in job_ids:
            counts[site := state.jobs[job_id].site] += 1
            if counts[site] == 1:
                first_job_times[job_id] = since = self._first_job_times.get(job_id, now)
                if now > since + self._max_delay:
                    start_times[job_id] = -math.inf
            if counts[site] <= FRONT_JOB_COUNT:
                front_ids.append(job_id)
        self._first_job_times = first_job_times
        start_times = {key: start_times[key] for key in front_ids if start_times.get(key, math.inf) < math.inf}
        # A job whose dataset is complete holds its space until it has run, and tasks would keep it from starting.
        ranks = {key: (time > -math.inf, key not in self._recalled_ids, time) for key, time in start_times.items()}
        planned_ids = iter(sorted(ranks, key=ranks.__getitem__))
        front_ids = [next(planned_ids) if job_id in start_times else job_id for job_id in front_ids]
        return sorted(dict.fromkeys([*front_ids, *job_ids]), key=lambda job_id: -state.job_statuses[job_id].priority)
