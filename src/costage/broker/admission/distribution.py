"""Brings the files of the read plan to their sites in the order of their use, before their jobs are admitted.

Each site keeps the files that it uses next, and gives up any other copy for them. So full caches exchange files while
jobs run, and a job that gets the space of an ended one lacks only the rest of its dataset.
"""

import math
from collections.abc import Sequence

import numpy as np

from costage.broker.admission.read_planner import ReadPlanner
from costage.broker.admission.space import USABLE_FRACTION, SpacePlanner
from costage.broker.cache.eviction import REDELIVERABLE
from costage.broker.cache.replica_index import Booleans, Floats, ReplicaColumns
from costage.broker.context import BrokerContext
from costage.broker.storage.space import Integers
from costage.broker.tape.read_plan import ModelSite

_LEAD_TIME = 20.0
"""A file is requested this long before the latest time at which its transfer can start."""
_TRANSFER_TIME, _MIN_TRANSFER_COUNT = 5.0, 4
"""A site's transfers last this long, or are this many. The plan may change before further ones would start."""
_MAX_REQUEST_COUNT = 128


class Distributor:
    """Its replicas are not pinned, but eviction spares the last replicas of queued jobs."""

    def __init__(
        self, context: BrokerContext, index: ReplicaColumns, space: SpacePlanner, planner: ReadPlanner
    ) -> None:
        self._context, self._index, self._space, self._planner = context, index, space, planner
        self._due_ids: dict[str, Integers] = {}
        """By site, the unpinned files that it uses next."""

    def _select_due_rows(self, site: str, model: ModelSite, times: Floats, is_available: Booleans) -> Integers:
        """Return the rows of the plan's files that `site` needs soon and that fit beside its pins, in order of use."""
        index, bit, (file_ids, sizes, _) = self._index, self._index.site_bits[site], self._planner.files
        if claim := self._space.claims.get(site):
            job = self._context.state.jobs.get(claim.job_id)
            is_claimed = np.isin(file_ids, job.file_ids if job else ())
            times = np.where(is_claimed & bool(job and not job.spec.files_per_task), -1, times)
            # Other jobs' files stay, but no further ones may take the claimed space.
            is_available = is_available & (is_claimed | (index.sealed[file_ids] & bit > 0))
        is_pinned = index.pinned[file_ids] & bit > 0
        is_needed = self._space.cache.order.get_queued_sites(file_ids) & bit > 0
        rows: Integers = np.flatnonzero(is_available & is_needed & ~is_pinned & (times < math.inf))
        rows = rows[times[rows].argsort(kind="stable")]
        capacity = USABLE_FRACTION * self._space.get_input_capacity(site) - sizes[is_pinned].sum()
        rows = rows[sizes[rows].cumsum() <= capacity]
        transfer_ends = (sizes[rows] * (index.sealed[file_ids[rows]] & bit == 0)).cumsum() / model.delivery_rate
        return np.take(rows, np.arange(np.flatnonzero(times[rows] - transfer_ends < _LEAD_TIME).max(initial=-1) + 1))

    def deliver_due_files(self, now: float) -> None:
        """While space is ample, admission copies the files that are in another cache."""
        index, planner, (file_ids, sizes, group_indexes) = self._index, self._planner, self._planner.files
        assert planner.search
        is_available = index.is_recalling[file_ids] | ((index.get_reachable(file_ids) > 0) & planner.is_space_scarce)
        for (site, bit), model, times in zip(
            index.site_bits.items(), planner.search.model.sites, planner.search.best_schedule.use_times, strict=True
        ):
            rows = self._select_due_rows(site, model, np.take(times, group_indexes), is_available)
            self._due_ids[site] = due_ids = file_ids[rows]
            is_coming = (index.get_filling(due_ids) | index.pending[due_ids]) & bit > 0
            missing = rows[~is_coming & (index.sealed[due_ids] & bit == 0)]
            spare_size = _TRANSFER_TIME * model.delivery_rate - sizes[rows[is_coming]].sum()
            count = max(sizes[missing].cumsum().searchsorted(spare_size), _MIN_TRANSFER_COUNT - is_coming.sum())
            count = min(count, _MAX_REQUEST_COUNT)
            self._space.request_files(now, site, file_ids[missing[:count]], [REDELIVERABLE], due_ids)

    def place_files(self, now: float, candidate_ids: Sequence[int], excess_size: float) -> float:
        """Give any cache space to `excess_size` of the files that are used first, and return the remaining excess."""
        index, planner, (file_ids, sizes, group_indexes) = self._index, self._planner, self._planner.files
        if excess_size <= 0:
            return excess_size
        assert planner.search
        use_times, sites = np.array(planner.search.best_schedule.use_times), list(index.site_bits)
        rows = np.flatnonzero(np.isin(file_ids, candidate_ids))
        allowances, full_sites = [each for each in self._space.allowances if not each.includes_spooled], set[str]()
        for is_local in (True, False):
            for group_index in sorted(set(group_indexes[rows].tolist()), key=lambda key: use_times[:, key].min()):
                times, job_site = use_times[:, group_index], planner.groups[group_index].request.site
                use_site = sites[times.argmin()] if times.min() < math.inf else job_site
                for site in sites:
                    if (site == use_site) != is_local or site in full_sites or not self._is_near(group_index, site):
                        continue
                    members = rows[group_indexes[rows] == group_index]
                    ids = file_ids[members]
                    members = members[index.get_filling(ids) * index.is_recalling[ids] | index.pending[ids] == 0]
                    members = members[: sizes[members].cumsum().searchsorted(excess_size) + 1]
                    spare_size = self._space.get_spare_size(site, planner.groups[group_index].job.job_id)
                    ids = file_ids[members[sizes[members].cumsum() <= spare_size]]
                    count = self._space.request_files(now, site, ids, allowances, self._due_ids.get(site, ids))
                    size = int(sizes[members[:count]].sum())
                    self._space.use_spare_size(site, size, planner.groups[group_index].job.job_id)
                    if (excess_size := excess_size - size) <= 0:
                        return excess_size
                    if count < len(members):
                        full_sites.add(site)
        return excess_size

    def _is_near(self, group_index: int, site: str) -> bool:
        """Return whether the group's job gets files from `site` at least half as fast as directly from a mover."""
        config, group = self._context.config, self._planner.groups[group_index]
        link, tape_link = (config.get_link(source, group.request.site) for source in (site, config.movers[0].site))
        rate = min(tape_link.rate if tape_link else math.inf, group.job.worker_count * group.job.rate)
        return not link or 2 * link.rate >= rate
