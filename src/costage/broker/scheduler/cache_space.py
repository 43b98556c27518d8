"""Cache space: estimates by site for planning, and exact checks by server for admission and eviction.

Estimates are in footprint bytes: a file's disk space, scaled so that a file of whole stripes counts as its size.
"""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.scheduler.eviction import Candidates, EvictionOrder, Tier
from costage.broker.scheduler.replica_index import ReplicaIndex
from costage.broker.storage.space import OUTPUT_RESERVE, Integers
from costage.model.records import Replica, ReplicaState, Server
from costage.model.state import Change
from costage.model.striping.bulk import compute_cell_sizes, compute_parity_sizes
from costage.model.striping.geometry import BLOCK_OVERHEAD, Layout

_NO_FILES: Integers = np.zeros(0, np.int64)
_BULK_COUNT = 48
_EVICTION_BATCH_COUNT = 400
_EVICTION_COST = 0.035
_MAX_RECORD_COUNT = 50_000


class Contents(NamedTuple):
    """Files that need new replicas."""

    content_ids: Integers
    sizes: Integers
    has_parity: bool = True


class CacheSpace:
    def __init__(self, context: BrokerContext, index: ReplicaIndex, order: EvictionOrder) -> None:
        self._context = context
        self._index = index
        self.order = order
        self._candidates: dict[str, Candidates] = {}
        self.version = 0
        """Changes whenever the candidates for eviction are invalidated."""
        self.work = 0.0
        """The work of this tick outside the steps of a planning round, which shortens the slice."""
        self._replicas: dict[tuple[int, str], Replica] = {}
        self.deferred_victims: list[Replica] = []
        """Of one site. No job is planned until they are evicted, since it might pin them."""
        self._capacities: dict[str, int] = {}
        self._free_sizes: dict[str, int] = {}
        context.state.observers.append(self._observe_change)

    def list_layouts(self, site: str, has_parity: bool = True) -> list[Layout]:
        """Return the layouts for new replicas: the writable ones, or all if none is writable at present."""
        layouts = self._context.servers.list_active_layouts(site, parity=has_parity)
        return list(filter(self._context.servers.is_layout_writable, layouts)) or layouts

    def is_site_writable(self, now: float, site: str, has_parity: bool = True) -> bool:
        layouts = self._context.servers.list_active_layouts(site, parity=has_parity)
        return self._context.is_site_reachable(now, site) and any(
            map(self._context.servers.is_layout_writable, layouts)
        )

    def assign_layouts(self, site: str, contents: Contents) -> list[tuple[Layout, Integers]]:
        """Return each layout with the positions of its files, which are spread in proportion to capacity."""
        layouts = self.list_layouts(site, contents.has_parity)
        servers = self._context.state.servers
        bounds = np.cumsum([sum(servers[name].capacity for name in layout.servers) for layout in layouts])
        fractions = (contents.content_ids >> 32 & 0xFFFF) / 0x10000
        choices = np.searchsorted(bounds, fractions * bounds.max(initial=0), side="right")
        return [(layout, np.flatnonzero(choices == index)) for index, layout in enumerate(layouts)]

    def compute_demand(self, site: str, contents: Contents) -> Counter[str]:
        """Return the exact disk space that `contents` take on each server of `site`."""
        demand: Counter[str] = Counter()
        for layout, positions in self.assign_layouts(site, contents):
            cell_sizes = compute_cell_sizes(layout, contents.content_ids[positions], contents.sizes[positions])
            demand.update(self._context.space.sum_by_server(layout, cell_sizes))
        return demand

    def compute_footprints(self, site: str, sizes: Integers, has_parity: bool = True) -> Integers:
        layouts = self.list_layouts(site)
        if not layouts or not layouts[0].parity_count:
            return sizes + BLOCK_OVERHEAD
        data_count, parity_count = layouts[0].data_count, layouts[0].parity_count
        parity_sizes = compute_parity_sizes(sizes, data_count, parity_count) + parity_count * BLOCK_OVERHEAD
        footprints: Integers = (
            (sizes + BLOCK_OVERHEAD + has_parity * parity_sizes) * data_count // (data_count + parity_count)
        )
        return footprints

    def estimate_capacity(self, site: str) -> int:
        if site not in self._capacities:
            layouts = self._context.servers.list_active_layouts(site)
            self._capacities[site] = sum(map(self._context.space.estimate_capacity, layouts))
        return self._capacities[site]

    def estimate_free_size(self, site: str) -> int:
        """Return the footprint that fits without further evictions."""
        if site not in self._free_sizes:
            space, layouts = self._context.space, self.list_layouts(site)
            self._free_sizes[site] = sum(space.estimate_free_size(layout, after_deletions=True) for layout in layouts)
        return self._free_sizes[site]

    def compute_output_demand(self, site: str, output_size: int) -> Counter[str]:
        """Return the disk space by server that `output_size` takes beyond the reserve for small outputs."""
        if not output_size:
            return Counter()
        fraction = max(output_size / max(self.estimate_capacity(site), 1) - OUTPUT_RESERVE, 0)
        servers = self._context.state.servers
        names = (name for layout in self.list_layouts(site) for name in layout.servers)
        return Counter({name: int(servers[name].capacity * fraction) for name in names})

    def fits_empty_site(self, demand: Mapping[str, int]) -> bool:
        servers = self._context.state.servers
        return all(size <= int(servers[name].capacity * (1 - OUTPUT_RESERVE)) for name, size in demand.items())

    def invalidate_candidates(self) -> None:
        self._candidates.clear()
        self.version += 1

    def list_evictable_files(self, now: float, site: str, urgency: float = 0) -> Integers:
        """Return the evictable replicas in order. The last replicas of jobs of `urgency` or more are excluded."""
        if site not in self._candidates:
            self.work += 0.4
            self._candidates[site] = self.order.list_candidates(now, site)
        file_ids, tiers = self._candidates[site]
        return file_ids[(tiers < Tier.QUEUED_LAST) | (self.order.get_urgencies(file_ids) < urgency)]

    def _compute_deficits(self, site: str, demand: Mapping[str, int]) -> dict[str, int]:
        return {
            name: demand[name] - free_size
            for layout in self._context.servers.list_active_layouts(site)
            for name, free_size in self._context.space.get_free_sizes(layout, after_deletions=True).items()
            if demand.get(name, 0) > max(free_size, 0)
        }

    def select_victims(
        self,
        now: float,
        site: str,
        demand: Mapping[str, int],
        urgency: float,
        kept_file_ids: Integers = _NO_FILES,
        *,
        allows_shortfall: bool = False,
        is_urgent: bool = False,
    ) -> list[Replica] | None:
        """Return the replicas to evict so that `demand` fits on each server, or None if no eviction achieves that."""
        if not (deficits := self._compute_deficits(site, demand)):
            return []
        if is_urgent:
            file_ids = self.order.list_urgent_candidates(now, site)
        else:
            file_ids = self.list_evictable_files(now, site, urgency)
        # The order may be stale, but whether a replica is protected is always decided on the present state.
        is_evictable = self.order.classify_replicas(now, file_ids, site, is_urgent=is_urgent) < Tier.PROTECTED
        state, file_ids = self._context.state, file_ids[is_evictable & ~np.isin(file_ids, kept_file_ids)]
        victims: list[Replica] = []
        footprints = self.compute_footprints(site, self._index.sizes[file_ids])
        # Most victims of a large job are certain to be needed, and are summed in bulk.
        while (count := footprints[len(victims) :].cumsum().searchsorted(0.85 * sum(deficits.values()))) > _BULK_COUNT:
            replicas = [self._get_replica(file_id, site) for file_id in file_ids[len(victims) :][:count].tolist()]
            victims += replicas
            for layout_id in sorted({replica.layout_id for replica in replicas}):
                members = (replica for replica in replicas if replica.layout_id == layout_id)
                deficits = Counter(deficits) - Counter(
                    self._context.space.compute_demand(state.layouts[layout_id], members)
                )
        self.work += 0.5 + len(victims) / 100
        for file_id in file_ids[len(victims) :].tolist():
            if not deficits:
                break
            replica = self._get_replica(file_id, site)
            if deficits.keys().isdisjoint(state.layouts[replica.layout_id].servers):
                continue
            self.work += 0.03
            stored_sizes = state.layouts[replica.layout_id].compute_stored_bytes(replica.content_id, replica.size)
            if not deficits.keys().isdisjoint(stored_sizes):
                victims.append(replica)
                deficits = {
                    name: rest for name, size in deficits.items() if (rest := size - stored_sizes.get(name, 0)) > 0
                }
        return None if deficits and not allows_shortfall else victims

    def _get_replica(self, file_id: int, site: str) -> Replica:
        """Every queued job examines the same first candidates, so their records are kept until one changes."""
        if (replica := self._replicas.get((file_id, site))) is None:
            if len(self._replicas) >= _MAX_RECORD_COUNT:
                self._replicas.clear()
            replica = self._context.state.files.get_replica(file_id, site)
            assert replica is not None
            self._replicas[file_id, site] = replica
        return replica

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, Replica):
            self._replicas.pop((old.file_id, old.site), None)
        if isinstance(record := new or old, Replica | Server | Layout):
            self._free_sizes.pop(record.site, None)
            if not isinstance(record, Replica):
                self._capacities.pop(record.site, None)

    def evict_files(self, now: float, site: str, file_ids: Integers) -> bool:
        """Evict the unprotected replicas of `file_ids` at `site`, and return whether there were any."""
        file_ids = file_ids[self.order.classify_replicas(now, file_ids, site) < Tier.PROTECTED]
        files = self._context.state.files
        self.evict_replicas([replica for file_id in file_ids.tolist() if (replica := files.get_replica(file_id, site))])
        return bool(len(file_ids))

    def evict_replicas(self, victims: list[Replica]) -> None:
        for replica in victims:
            self._context.set_replica_state(replica, ReplicaState.DELETING)
        if victims:
            self.work += _EVICTION_COST * len(victims)
            self.invalidate_candidates()

    def evict_in_batches(self, victims: list[Replica]) -> None:
        """Evict replicas of one site, over the next ticks if they are too many for one."""
        if len(victims) <= _EVICTION_BATCH_COUNT or self.deferred_victims:
            self.evict_replicas(victims)
        else:
            self.deferred_victims = victims

    def evict_next_batch(self, now: float) -> None:
        """Spare any victim that has become protected meanwhile. The stager then selects another."""
        if batch := self.deferred_victims[:_EVICTION_BATCH_COUNT]:
            self.deferred_victims = self.deferred_victims[len(batch) :]
            self.evict_files(now, batch[0].site, np.array([replica.file_id for replica in batch]))
