"""Cache space: estimates by site for planning, and exact checks by server for admission and eviction.

Estimates are in footprint bytes: a file's disk space, scaled so that a file of whole stripes counts as its size.
"""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.storage.space import OUTPUT_RESERVE, Integers, compute_footprints
from costage.model.file_table import group_by_value
from costage.model.records import Recall, RecallDeferral, Replica, ReplicaState, Server
from costage.model.state import Change
from costage.model.striping.bulk import compute_cell_sizes
from costage.model.striping.geometry import BLOCK_OVERHEAD, Layout
from costage.scheduler.cache.eviction import Allowance, Candidates, EvictionOrder, Tier
from costage.scheduler.cache.replica_index import ReplicaColumns

_NO_FILES: Integers = np.zeros(0, np.int64)
_EXACT_STEP_COUNT = 8


class Contents(NamedTuple):
    """Files that need new replicas."""

    content_ids: Integers
    sizes: Integers


class CacheSpace:
    def __init__(self, context: BrokerContext, index: ReplicaColumns, order: EvictionOrder) -> None:
        self._context = context
        self._index = index
        self.order = order
        self._candidates: dict[str, Candidates] = {}
        self._evictable_sizes: dict[str, tuple[Integers, Counter[str]]] = {}
        """By site, the candidates of the latest check, and their disk space by server."""
        self.work = 0.0
        """The estimated milliseconds of all space checks so far, by which planning slices are shortened."""
        self._capacities: dict[str, int] = {}
        self._free_sizes: dict[str, int] = {}
        context.state.observers.append(self._observe_change)

    def list_layouts(self, site: str) -> list[Layout]:
        """Return the layouts for new replicas: the writable ones, or all if none is writable at present."""
        layouts = self._context.servers.list_active_layouts(site)
        return list(filter(self._context.servers.is_layout_writable, layouts)) or layouts

    def is_site_writable(self, now: float, site: str) -> bool:
        layouts = self._context.servers.list_active_layouts(site)
        return self._context.is_site_reachable(now, site) and any(
            map(self._context.servers.is_layout_writable, layouts)
        )

    def assign_layouts(self, site: str, contents: Contents) -> list[tuple[Layout, Integers]]:
        """Return each layout with the positions of its files, which are spread in proportion to capacity."""
        layouts = self.list_layouts(site)
        servers = self._context.state.servers
        bounds = np.cumsum([sum(servers[name].capacity for name in layout.servers) for layout in layouts])
        fractions = (contents.content_ids >> 32 & 0xFFFF) / 0x10000
        choices = np.searchsorted(bounds, fractions * bounds.max(initial=0), side="right")
        return [(layout, np.flatnonzero(choices == index)) for index, layout in enumerate(layouts)]

    def compute_demand(self, site: str, contents: Contents) -> Counter[str]:
        """Return the exact disk space that `contents` take on each server of `site`."""
        demand: Counter[str] = Counter()
        for layout, positions in self.assign_layouts(site, contents):
            self.work += 0.2 + len(positions) / 2000
            cell_sizes = compute_cell_sizes(layout, contents.content_ids[positions], contents.sizes[positions])
            demand.update(self._context.space.sum_by_server(layout, cell_sizes))
        return demand

    def compute_footprints(self, site: str, sizes: Integers) -> Integers:
        layouts = self.list_layouts(site)
        self.work += 0.1 + len(sizes) / 10_000
        return compute_footprints(layouts[0], sizes) if layouts else sizes + BLOCK_OVERHEAD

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

    def list_evictable_files(self, now: float, site: str, allowance: Allowance) -> Integers:
        if site not in self._candidates:
            self._candidates[site] = self.order.list_candidates(now, site)
        return self._candidates[site].select_files(allowance)

    def _compute_deficits(self, site: str, demand: Mapping[str, int]) -> dict[str, int]:
        return {
            name: demand[name] - free_size
            for layout in self._context.servers.list_active_layouts(site)
            for name, free_size in self._context.space.get_free_sizes(layout, after_deletions=True).items()
            if demand.get(name, 0) > max(free_size, 0)
        }

    def _drop_protected(
        self,
        now: float,
        site: str,
        file_ids: Integers,
        allowance: Allowance,
        kept_file_ids: Integers,
        is_urgent: bool = False,
    ) -> Integers:
        """The order may be stale, but whether a replica is protected is always decided on the present state."""
        tiers = self.order.classify_replicas(now, file_ids, site, is_urgent=is_urgent)
        is_retained = self._index.retention_ends[file_ids] > now + allowance.max_queued_deferral
        is_evictable = tiers < np.where(is_retained, Tier.QUEUED_LAST, Tier.PROTECTED)
        return file_ids[is_evictable & ~np.isin(file_ids, kept_file_ids)]

    def has_victims(
        self, now: float, site: str, demand: Mapping[str, int], allowance: Allowance, kept_file_ids: Integers
    ) -> bool:
        """Return whether `select_victims` would succeed. Repeated checks share the sums over the same candidates."""
        if not (deficits := self._compute_deficits(site, demand)):
            return True
        file_ids = self.list_evictable_files(now, site, allowance)
        file_ids = self._drop_protected(now, site, file_ids, allowance, kept_file_ids)
        summed_ids, sizes = self._evictable_sizes.get(site, (_NO_FILES, Counter[str]()))
        if not np.array_equal(file_ids, summed_ids):
            state, sizes = self._context.state, Counter()
            rows = state.files.get_rows(file_ids, site)
            for layout_id, members in group_by_value(rows["layout_id"]):
                layout = state.layouts[layout_id]
                cell_sizes = compute_cell_sizes(layout, rows["content_id"][members], rows["size"][members])
                sizes.update(self._context.space.sum_by_server(layout, cell_sizes))
            self._evictable_sizes[site] = file_ids, sizes
        self.work += 1 + len(file_ids) / 4000
        return all(size <= sizes[name] for name, size in deficits.items())

    def select_victims(
        self,
        now: float,
        site: str,
        demand: Mapping[str, int],
        allowance: Allowance,
        kept_file_ids: Integers = _NO_FILES,
        *,
        allows_shortfall: bool = False,
        is_urgent: bool = False,
    ) -> list[int] | None:
        """Return the file ids to evict so that `demand` fits on each server, or None if no eviction achieves that."""
        if not (deficits := self._compute_deficits(site, demand)):
            return []
        if is_urgent:
            file_ids = self.order.list_candidates(now, site, is_urgent).file_ids
        else:
            file_ids = self.list_evictable_files(now, site, allowance)
        state = self._context.state
        file_ids = self._drop_protected(now, site, file_ids, allowance, kept_file_ids, is_urgent)
        rows, victim_ids = state.files.get_rows(file_ids, site), [_NO_FILES]
        layout_ids, content_ids, sizes = (rows[name].astype(np.int64) for name in ("layout_id", "content_id", "size"))
        indexes, step_count = np.arange(len(file_ids)), 0
        while deficits:
            short_ids = [key for key in np.unique(layout_ids).tolist() if deficits.keys() & state.layouts[key].servers]
            if not len(indexes := indexes[np.isin(layout_ids[indexes], short_ids)]):
                break
            # Most victims of a large job are certain to be needed. Later steps grow, to bound their number.
            count = int(sizes[indexes].cumsum().searchsorted(sum(deficits.values()) / 2))
            count = max(
                count,
                1,
                min(len(indexes), sum(map(len, victim_ids))) // _EXACT_STEP_COUNT,
                step_count - _EXACT_STEP_COUNT,
            )
            batch, indexes, step_count = indexes[:count], indexes[count:], step_count + 1
            for layout_id in np.unique(layout_ids[batch]).tolist():
                layout, members = state.layouts[layout_id], batch[layout_ids[batch] == layout_id]
                freed = self._context.space.sum_by_server(
                    layout, compute_cell_sizes(layout, content_ids[members], sizes[members])
                )
                if any(map(freed.get, deficits)):
                    victim_ids.append(file_ids[members])
                    deficits = {
                        name: rest for name, size in deficits.items() if (rest := size - freed.get(name, 0)) > 0
                    }
        self.work += 0.5 * (1 + step_count) + len(file_ids) / 4000
        return None if deficits and not allows_shortfall else np.concatenate(victim_ids).tolist()

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, Replica):
            self._candidates.clear()
        if isinstance(record := new or old, Replica | Server | Layout):
            self._free_sizes.pop(record.site, None)
            if old:
                self._evictable_sizes.pop(record.site, None)
            if not isinstance(record, Replica):
                self._capacities.pop(record.site, None)

    def evict_replicas(self, now: float, site: str, victims: list[int]) -> None:
        """Evict `victims`. A file that thereby leaves the caches waits in a spool, or else its recall is deferred."""
        index, file_ids = self._index, np.array(victims, np.int64)
        spooled_ids = file_ids[self.order.classify_replicas(now, file_ids, site, is_urgent=True) == Tier.SPOOLED]
        file_ids = file_ids[(index.retention_ends[file_ids] > now) & index.find_stored_files(file_ids)]
        for replica in filter(None, (self._context.state.files.get_replica(file_id, site) for file_id in victims)):
            self._context.set_replica_state(replica, ReplicaState.DELETING)
        for file_id in spooled_ids.tolist():
            self._context.apply(Recall(file_id, site, now, index.spool_movers[file_id], is_spooled=True))
        for file_id in np.setdiff1d(file_ids[index.sealed[file_ids] == 0], spooled_ids).tolist():
            self._context.apply(RecallDeferral(file_id))
