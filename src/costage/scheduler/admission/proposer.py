"""Finds sources for a job that fit the present cache space and the bandwidth. It changes nothing."""

import functools
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from costage.broker.jobs.bookings import Proposal, build_proposal
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause
from costage.broker.storage.space import Integers
from costage.model.config import ClusterConfig
from costage.model.jobs import Job
from costage.scheduler.admission.calendars import Resource
from costage.scheduler.admission.costs import CostModel
from costage.scheduler.admission.placement import TASKS_PER_WORKER, Placer, get_source_capacity
from costage.scheduler.admission.space import MAX_LOCAL_FRACTION, SpacePlanner
from costage.scheduler.cache.eviction import Allowance
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns, SiteMasks

_MAX_TRY_COUNT = 4
"""Budgets are estimates. A proposal that overfills a server lowers that site's budget for the next try."""


class Staging(NamedTuple):
    proposal: Proposal
    allowance: Allowance = Allowance()
    """What its new replicas may evict."""


class Proposer:
    """In each method, `get_capacity` gives the amount of a resource that the job may use."""

    def __init__(self, config: ClusterConfig, index: ReplicaColumns, space: SpacePlanner, costs: CostModel) -> None:
        self._index, self._space, self._costs = index, space, costs
        self._placer = Placer(config, index, space.cache)

    def _find_held_replicas(self, now: float, file_ids: Integers) -> SiteMasks:
        """Return the sites where each file is readable, or on its way."""
        index = self._index
        held, coming = index.get_reachable(file_ids), index.get_filling(file_ids) | index.pending[file_ids]
        sites = (site for site in index.list_sites(coming) if self._space.cache.is_site_writable(now, site))
        held |= coming & index.build_mask(sites)
        return held

    def _count_readers(self, job: Job, site: str, get_capacity: Callable[[Resource], float], source: str) -> float:
        def get_usable_rate(resource: Resource) -> float:
            return get_capacity(resource) / (link_factor if resource.kind is WaitCause.LINK else 1)

        # Only a measured link factor makes a job wait for nearly all of its site's cache.
        fraction = 1 if self._costs.get_known_cost(job) else MAX_LOCAL_FRACTION
        must_be_remote = job.total_size > fraction * self._space.get_input_capacity(site)
        link_factor = 1 if must_be_remote else self._costs.get_cost(job).link_factor
        disk_rate = self._costs.get_streaming_ceiling(job, source)
        return min(get_source_capacity(get_usable_rate, source, site), disk_rate) / job.rate

    def _iterate_budgets(
        self, now: float, job_input: JobInput, allowance: Allowance
    ) -> Iterator[Callable[[str], float]]:
        get_budget = partial(self._space.estimate_budget, now, job_input, allowance)
        yield from (functools.cache(get_budget) for _ in range(_MAX_TRY_COUNT))
        yield lambda site: 0

    def propose_reads(
        self, job_input: JobInput, site: str, get_capacity: Callable[[Resource], float]
    ) -> Proposal | None:
        """Return a proposal that needs no staging."""
        if not (held := self._index.get_reachable(job_input.file_ids)).all():
            return None
        get_reader_limit = partial(self._count_readers, job_input.job, site, get_capacity)
        return self._placer.place_files(job_input, site, held, lambda source: 0, get_reader_limit)

    def propose_staging(
        self,
        now: float,
        job_input: JobInput,
        site: str,
        get_capacity: Callable[[Resource], float],
        *last_allowances: Allowance,
    ) -> Staging | None:
        held = self._find_held_replicas(now, job_input.file_ids)
        get_reader_limit = partial(self._count_readers, job_input.job, site, get_capacity)
        for allowance in (*self._space.allowances, *last_allowances):
            for get_budget in self._iterate_budgets(now, job_input, allowance):
                if not (proposal := self._placer.place_files(job_input, site, held, get_budget, get_reader_limit)):
                    break
                if self._space.has_space(now, proposal, allowance):
                    return Staging(proposal, allowance)
        return None

    def move_reads(self, window: Proposal, get_capacity: Callable[[Resource], float]) -> Proposal:
        """Move a task job's remote files to local copies, and those behind an overloaded link to any other copy."""
        index, job, job_input, site = self._index, window.job, window.job_input, window.site
        if window.is_local:
            return window
        reachable, sources = index.get_reachable(job_input.file_ids), window.sources.copy()

        def can_serve(source: str, is_read: Booleans) -> bool:
            reader_count = min(job_input.count_readers(is_read), job.worker_count)
            return reader_count <= self._count_readers(job, site, get_capacity, source)

        for source in sorted(window.uses.keys() - {site}):
            is_overloaded = not can_serve(source, sources == index.site_bits[source])
            for target in [site, *(index.list_sites(reachable) if is_overloaded else ())]:
                bit = index.site_bits[target]
                is_moved = (sources == index.site_bits[source]) & (reachable & bit > 0)
                if target != source and can_serve(target, is_moved | (sources == bit)):
                    sources[is_moved] = bit
        return window if (sources == window.sources).all() else build_proposal(index, job_input, site, sources)

    def trim_window(
        self, now: float, window: Proposal, is_needed: Booleans, get_capacity: Callable[[Resource], float]
    ) -> Proposal:
        """Drop the tasks that have exited, and those with a file that its source will not get or cannot serve."""
        job_input, held = window.job_input, self._find_held_replicas(now, window.job_input.file_ids)
        held = np.where(held, held, self._index.sealed[job_input.file_ids])
        held &= self._index.build_mask(
            site for site in window.uses if get_source_capacity(get_capacity, site, window.site) >= window.job.rate
        )
        return self.select_tasks(window, is_needed & (held & window.sources > 0))

    def select_tasks(self, window: Proposal, is_kept: Booleans) -> Proposal:
        """Return `window` with only the tasks all of whose files are kept."""
        job_input = window.job_input
        # A task outside the window, such as a finished one, must not keep the secondary files.
        is_selected = job_input.find_covered_tasks(is_kept) & (job_input.sum_by_task(window.sources > 0) > 0)
        sources = window.sources * job_input.expand_tasks(is_selected)
        return (
            window
            if (sources == window.sources).all()
            else build_proposal(self._index, job_input, window.site, sources)
        )

    def extend_window(
        self,
        now: float,
        window: Proposal,
        is_eligible: Booleans,
        get_capacity: Callable[[Resource], float],
        *last_allowances: Allowance,
    ) -> Staging:
        task_count = window.job_input.count_readers((window.sources > 0) & ~window.find_missing_files(self._index))
        if (
            task_count > 2 * TASKS_PER_WORKER * window.job.worker_count
            or not (is_eligible & (window.sources == 0)).any()
        ):
            return Staging(window)
        job_input, held = window.job_input, self._find_held_replicas(now, window.job_input.file_ids)
        get_reader_limit = partial(self._count_readers, window.job, window.site, get_capacity)
        for allowance in (*self._space.allowances, *last_allowances):
            for get_budget in self._iterate_budgets(now, job_input, allowance):
                proposal = self._placer.place_tasks(window, is_eligible, held, get_budget, get_reader_limit)
                if proposal.uses == window.uses:
                    break
                if self._space.has_space(now, proposal, allowance):
                    return Staging(proposal, allowance)
        return Staging(window)
