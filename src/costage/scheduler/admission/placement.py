"""Chooses the site from which a job reads each of its files, within given limits."""

import math
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from costage.broker.jobs.bookings import Proposal, build_proposal
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause
from costage.model.config import ClusterConfig
from costage.model.jobs import Job, JobKind
from costage.model.tasks import count_tasks
from costage.scheduler.admission.calendars import Resource
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns, SiteMasks
from costage.scheduler.cache.space import CacheSpace

TASKS_PER_WORKER = 2
"""A task job's smallest window: the running tasks, and as many whose first data is being loaded."""
_WINDOW_FRACTION = 0.05
"""A larger window may take this part of the largest cache."""

SiteLimit = Callable[[str], float]


def get_source_capacity(get_capacity: Callable[[Resource], float], source: str, site: str) -> float:
    """Return the rate at which workers at `site` can read from `source`."""
    link_rate = math.inf if source == site else get_capacity(Resource(WaitCause.LINK, source, site))
    return min(get_capacity(Resource(WaitCause.BANDWIDTH, source)), link_rate)


class Placer:
    """In each method, `held` has the sites that hold each file, and `get_budget` the footprint that one can add."""

    def __init__(self, config: ClusterConfig, index: ReplicaColumns, cache: CacheSpace) -> None:
        self._config, self._index, self._cache = config, index, cache

    def _iterate_steps(
        self, job: Job, site: str, held: SiteMasks, get_budget: SiteLimit
    ) -> Iterator[tuple[str, float]]:
        """Yield each source with its budget, in order of preference: local, then remote without a transfer."""
        yield site, 0
        yield site, get_budget(site)
        if job.spec.kind is not JobKind.STAGE:
            others = sorted(self._index.site_bits, key=partial(self._config.get_distance, site))[1:]
            holders = self._index.list_sites(held)
            yield from ((source, 0) for source in others if source in holders)
            mover_sites, budgets = (
                {mover.site for mover in self._config.movers},
                {each: get_budget(each) for each in others},
            )
            for source in sorted(others, key=lambda source: (source not in mover_sites, -budgets[source])):
                if budgets[source] > 0:
                    yield source, budgets[source]

    def place_files(
        self,
        job_input: JobInput,
        site: str,
        held: SiteMasks,
        get_budget: SiteLimit,
        get_reader_limit: SiteLimit,
        preferred: SiteMasks | None = None,
    ) -> Proposal | None:
        """Return a proposal for the whole dataset, or None.

        A site that cannot take all shares takes those of which `preferred`, or else `held`, has the most there.
        """
        arguments = job_input, site, held, get_budget, get_reader_limit, held if preferred is None else preferred
        # A local first file hides the round trips of a worker's start, but whole local shares need less of a link.
        proposal = self._place_shares(*arguments, job_input.is_read_later)
        if proposal is None and job_input.is_read_later.any():
            return self._place_shares(*arguments, np.zeros_like(job_input.is_read_later))
        return proposal

    def _place_shares(
        self,
        job_input: JobInput,
        site: str,
        held: SiteMasks,
        get_budget: SiteLimit,
        get_reader_limit: SiteLimit,
        preferred: SiteMasks,
        is_copied_last: Booleans,
    ) -> Proposal | None:
        sources = np.zeros_like(held)
        for source, budget in self._iterate_steps(job_input.job, site, held, get_budget):
            bit, reader_limit = self._index.site_bits[source], get_reader_limit(source) + 1e-9
            is_selected = (sources == 0) & ((held & bit > 0) | (budget > 0))
            if not is_selected.any():
                continue
            indexes = np.flatnonzero(job_input.limit_readers(is_selected, sources == bit, reader_limit))
            footprints = self._cache.compute_footprints(source, job_input.sizes[indexes]) * (held[indexes] & bit == 0)
            if footprints.sum() > max(budget, 0):
                # Files without a copy go first, and shares stay whole.
                shares, sizes = job_input.process_indexes, job_input.sizes + 1
                missing_sizes = np.bincount(shares, sizes * (preferred & bit == 0))[shares]
                keys = shares, missing_sizes / np.bincount(shares, sizes)[shares], is_copied_last, held > 0
                order = np.lexsort([key[indexes] for key in keys])
                indexes = indexes[order][footprints[order].cumsum() <= budget]
            sources[indexes] = bit
            if sources.all():
                return build_proposal(self._index, job_input, site, sources)
        return None

    def place_tasks(
        self,
        window: Proposal,
        is_eligible: Booleans,
        held: SiteMasks,
        get_budget: SiteLimit,
        get_reader_limit: SiteLimit,
    ) -> Proposal:
        """Return `window` with further tasks, all of whose files are eligible. Each task has one source."""
        job_input, job, sources = window.job_input, window.job, window.sources.copy()
        is_open = job_input.find_covered_tasks(np.where(sources > 0, job_input.is_secondary, is_eligible))
        is_open[list(job.excluded_tasks)] = False
        tasks = np.flatnonzero(is_open)
        if not len(tasks):
            return window
        reachable, local_bit = self._index.get_reachable(job_input.file_ids), self._index.site_bits[window.site]
        tape_ranks = job_input.tape_order.argsort() * (reachable == 0)
        keys = tape_ranks, reachable & local_bit == 0, reachable == 0, held == 0
        tasks = tasks[np.lexsort([job_input.sum_by_task(key)[tasks] for key in keys])]
        spare_size = _WINDOW_FRACTION * max(map(self._cache.estimate_capacity, self._index.site_bits))
        spare_size -= sum(use.size for use in window.uses.values())
        max_count = TASKS_PER_WORKER * job.worker_count
        spare_count = int(job_input.sum_by_task(job_input.sizes)[tasks].cumsum().searchsorted(spare_size))
        tasks = tasks[: max(spare_count, max_count - job_input.count_readers(sources > 0))]

        def get_usable_budget(source: str) -> float:
            """A job takes no remote space while its own tasks are about to release local space."""
            return 0 if source != window.site and (sources == local_bit).any() else get_budget(source)

        for source, budget in self._iterate_steps(job, window.site, held, get_usable_budget) if len(tasks) else ():
            bit = self._index.site_bits[source]
            new_sizes = self._cache.compute_footprints(source, job_input.sizes) * (held & bit == 0)
            footprints = job_input.sum_by_task(new_sizes)[tasks]
            # The secondary files enter the window with its first task.
            shared_size = new_sizes[job_input.is_secondary & (sources == 0)].sum()
            is_placed = (footprints + shared_size == 0) | (footprints.cumsum() + shared_size <= budget)
            if (reader_limit := get_reader_limit(source) + 1e-9) < 1:
                continue
            if source != window.site:
                # The agent may run any of the ready tasks at once.
                task_limit = max_count if reader_limit >= job.worker_count else reader_limit
                is_placed &= is_placed.cumsum() + job_input.count_readers(sources == bit) <= task_limit
            is_selected = np.zeros(count_tasks(job), np.bool_)
            is_selected[tasks[is_placed]] = True
            sources[job_input.expand_tasks(is_selected) & (sources == 0)] = bit
            if not len(tasks := tasks[~is_placed]):
                break
        return build_proposal(self._index, job_input, window.site, sources)
