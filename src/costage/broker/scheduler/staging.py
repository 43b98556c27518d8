"""Creates replicas once their space is free, and gives each one a source: a sealed replica or a recall."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from costage.broker.context import BrokerContext, SpaceRequest
from costage.broker.scheduler.cache_space import CacheSpace, Contents
from costage.broker.scheduler.replica_index import ReplicaIndex
from costage.broker.storage.space import Integers
from costage.model.paths import is_output_path
from costage.model.placement import is_scattered
from costage.model.records import FileInfo, Recall, RecallCause, RecallDeferral, Replica, ReplicaState
from costage.model.striping.geometry import Layout

_REBUILD_CHECK_INTERVAL = 2.0
_URGENT_EVICTION_INTERVAL = 1.0
"""Each such eviction sorts all replicas of its site."""

_MAX_REPLICAS_PER_TICK = 256
_CREATION_COST = 0.1


class PendingReplica(NamedTuple):
    file: FileInfo
    has_parity: bool
    requested_at: float


def list_contents(files: list[FileInfo], has_parity: bool = True) -> Contents:
    content_ids = np.array([file.content_id for file in files], np.int64)
    return Contents(content_ids, np.array([file.size for file in files], np.int64), has_parity)


class Stager:
    """Pending replicas are not in the control state: plans and waiting readers request them again after a failover."""

    def __init__(self, context: BrokerContext, index: ReplicaIndex, space: CacheSpace) -> None:
        self._context = context
        self._index = index
        self._space = space
        self.full_sites: set[str] = set()
        """Where an output or a promised replica has found no space, even by eviction."""
        self._pending_sizes: Counter[str] = Counter()
        self._demands: dict[str, tuple[list[Layout], Counter[str]]] = {}
        self._remaining_count = _MAX_REPLICAS_PER_TICK
        self._pending: dict[str, dict[int, PendingReplica]] = {site: {} for site in index.site_bits}
        self._next_rebuild_check_time = self._next_urgent_eviction_time = 0.0

    def _list_pending_files(self, site: str, has_parity: bool) -> list[FileInfo]:
        return [pending.file for pending in self._pending[site].values() if pending.has_parity == has_parity]

    def compute_pending_demand(self, site: str) -> Counter[str]:
        layouts = self._space.list_layouts(site)
        if site not in self._demands or self._demands[site][0] != layouts:
            demand: Counter[str] = Counter()
            for has_parity in (True, False):
                if files := self._list_pending_files(site, has_parity):
                    demand += self._space.compute_demand(site, list_contents(files, has_parity))
            self._demands[site] = layouts, demand
        return self._demands[site][1].copy()

    def get_pending_size(self, site: str) -> int:
        return self._pending_sizes[site]

    def request_replicas(self, now: float, site: str, files: Iterable[FileInfo], has_parity: bool = True) -> None:
        """Make each of `files` become sealed at `site`. The caller has made space, or `handle_tick` will."""
        for file in files:
            if self._index.is_deferred[file.file_id]:
                continue
            replica = self._context.state.files.get_replica(file.file_id, site)
            if replica is None or replica.state is ReplicaState.DELETING or self._discard_unrepairable(now, replica):
                self._pending_sizes[site] += file.size * (file.file_id not in self._pending[site])
                self._demands.pop(site, None)
                self._pending[site].setdefault(file.file_id, PendingReplica(file, has_parity, now))
                self._index.pending[file.file_id] |= self._index.site_bits[site]
            elif replica.state is not ReplicaState.SEALED:
                self._provide_source(now, file, site, now)
        self._create_replicas(now, site)

    def _discard_unrepairable(self, now: float, replica: Replica) -> bool:
        """Tombstone a damaged replica that keeps its site from holding the file, and return whether it did."""
        context = self._context
        is_unrepairable = (
            replica.is_damaged
            and not replica.is_durable
            and not context.servers.is_usable_without(replica, context.servers.refusing)
            and context.can_replace_replicas(now, replica.site)
            and not self._index.find_needed_fragments(np.array([replica.file_id]))[0]
        )
        if is_unrepairable:
            context.set_replica_state(replica, ReplicaState.DELETING)
        return is_unrepairable

    def _remove_pending(self, file_id: int, site: str) -> PendingReplica:
        self._index.pending[file_id] ^= self._index.site_bits[site]
        self._pending_sizes[site] -= self._pending[site][file_id].file.size
        self._demands.pop(site, None)
        return self._pending[site].pop(file_id)

    def _create_replicas(self, now: float, site: str) -> None:
        context = self._context
        if not self._remaining_count:
            return
        output_ids = [
            file_id
            for file_id, pending in self._pending[site].items()
            if not pending.file.cartridge and is_output_path(pending.file.path)
        ]
        for file_id in sorted(output_ids - context.namespace.get_files(output_ids).keys()) if output_ids else ():
            self._remove_pending(file_id, site)
        for has_parity in (True, False):
            files = self._list_pending_files(site, has_parity)
            if not files or not self._space.is_site_writable(now, site, has_parity):
                continue
            for layout, positions in self._space.assign_layouts(site, list_contents(files, has_parity)):
                free_sizes = Counter(context.space.get_free_sizes(layout))
                for file in map(files.__getitem__, positions.tolist()):
                    if context.state.files.get_replica(file.file_id, site):
                        continue  # The deletion of an earlier generation is not yet confirmed.
                    stored_sizes = layout.compute_stored_bytes(file.content_id, file.size)
                    if not self._remaining_count or any(size > free_sizes[name] for name, size in stored_sizes.items()):
                        break
                    self._remaining_count -= 1
                    self._space.work += _CREATION_COST
                    free_sizes.subtract(stored_sizes)
                    context.create_replica(file, layout)
                    self._provide_source(now, file, site, self._remove_pending(file.file_id, site).requested_at)

    def get_destination(self, recall: Recall) -> Replica | None:
        replica = self._context.state.files.get_replica(recall.file_id, recall.site)
        return replica if replica and replica.state is not ReplicaState.DELETING else None

    def has_usable_destination(self, recall: Recall) -> bool:
        replica = self.get_destination(recall)
        return replica is not None and self._context.servers.is_replica_writable(replica)

    def redirect_to_existing_replica(self, recall: Recall) -> bool:
        """Make any usable replica of the file the recall's destination, and return whether there is one."""
        for replica in self._context.state.files.list_replicas(recall.file_id):
            if self.has_usable_destination(redirected := replace(recall, site=replica.site)):
                self._context.apply(redirected)
                return True
        return False

    def _provide_source(self, now: float, file: FileInfo, site: str, requested_at: float) -> None:
        """This is the only place that creates a recall. A sealed replica prevents one even while it is unreachable."""
        state = self._context.state
        if recall := state.recalls.get(file.file_id):
            if not self.has_usable_destination(recall):
                self.redirect_to_existing_replica(recall)
        elif self._index.damaged[file.file_id] and is_scattered(state.files.list_replicas(file.file_id)):
            return
        elif not (self._index.sealed[file.file_id] or file.file_id in state.file_failures or is_output_path(file.path)):
            # An eviction within the window defers the recall, so only a loss can have removed the last replica.
            # The index has no retention time for a file whose replicas were removed before this broker's term.
            recall_time = state.files.get_recall_time(file.file_id)
            is_repeat = recall_time is not None and now < recall_time + self._context.config.recall_window
            cause = RecallCause.COPIES_LOST if is_repeat else None
            if file.file_id in state.failed_recalls:
                cause = RecallCause.READ_FAILED
            self._context.apply(Recall(file.file_id, site, requested_at, cause=cause))

    def discard_incomplete_replicas(self, file_id: int) -> None:
        for site, pending in self._pending.items():
            if file_id in pending:
                self._remove_pending(file_id, site)
        for replica in self._context.state.files.list_replicas(file_id):
            if replica.state is ReplicaState.FILLING:
                self._context.set_replica_state(replica, ReplicaState.DELETING)

    def cancel_unpinned_staging(self, file_ids: Integers) -> None:
        """Drop the pending replicas and the unassigned recalls among `file_ids` that no plan needs any more."""
        index = self._index
        unpinned = index.pending[file_ids] & ~index.pinned[file_ids]
        for site in index.list_sites(unpinned):
            for file_id in file_ids[unpinned & index.site_bits[site] > 0].tolist():
                self._remove_pending(file_id, site)
        for file_id in file_ids[index.is_recalling[file_ids] & (index.pinned[file_ids] == 0)].tolist():
            recall = self._context.state.recalls[file_id]
            if recall.mover is None and recall.cause is None:
                self._context.remove_record(Recall, file_id)
                self.discard_incomplete_replicas(file_id)

    def _evict_for_demand(self, now: float, site: str, demand: Mapping[str, int]) -> None:
        if (victims := self._space.select_victims(now, site, demand, math.inf)) is None:
            self.full_sites.add(site)
        self._space.evict_replicas(victims or [])

    def _evict_for_outputs(self, now: float) -> None:
        """Make space for each request in one of its layouts. Retained files go only where no layout has other data."""
        context, served_ids = self._context, set[int]()
        all_requests, context.space_requests = context.space_requests, {}
        for is_urgent in (False, True) if now >= self._next_urgent_eviction_time else (False,):
            for layout_id, requests in all_requests.items():
                requests = [each for each in requests if each.file.content_id not in served_ids]
                requests = [each for each in requests if each.is_urgent or not is_urgent]
                if requests and (layout := context.state.layouts.get(layout_id)):
                    served_ids.update(self._evict_for_requests(now, layout, requests, is_urgent))
                    if is_urgent:
                        self._next_urgent_eviction_time = now + _URGENT_EVICTION_INTERVAL

    def _evict_for_requests(
        self, now: float, layout: Layout, requests: list[SpaceRequest], is_urgent: bool
    ) -> list[int]:
        """Return the content ids that have space now. If not all fit, the smallest go first."""
        files = sorted((request.file for request in requests), key=lambda file: file.size)
        while files:
            demand = self._context.space.compute_demand(layout, files)
            victims = self._space.select_victims(now, layout.site, demand, math.inf, is_urgent=is_urgent)
            if victims is not None:
                self.evict_and_defer(now, victims)
                break
            self.full_sites.add(layout.site)
            del files[len(files) // 2 :]
        return [file.content_id for file in files]

    def evict_and_defer(self, now: float, victims: list[Replica]) -> None:
        """Evict `victims`, and defer the next recall of each retained file that thereby leaves the disks."""
        index, file_ids = self._index, np.array([replica.file_id for replica in victims], np.int64)
        file_ids = file_ids[(index.retention_ends[file_ids] > now) & index.find_stored_files(file_ids)]
        self._space.evict_replicas(victims)
        for file_id in file_ids[index.sealed[file_ids] == 0].tolist():
            self._context.apply(RecallDeferral(file_id))

    def _end_deferrals(self, now: float) -> None:
        """A deferral also ends when a lost server returns with the file."""
        index, file_ids = self._index, np.array(list(self._context.state.recall_deferrals), np.int64)
        for file_id in file_ids[(index.retention_ends[file_ids] <= now) | (index.sealed[file_ids] > 0)].tolist():
            self._context.remove_record(RecallDeferral, file_id)

    def _evict_for_rebuilds(self, now: float) -> None:
        """A server that took over another's cells may lack the space to rebuild their blocks."""
        for site in self._pending:
            demand = {
                name: 1
                for layout in self._context.servers.list_active_layouts(site)
                for name, size in self._context.space.get_free_sizes(
                    layout, after_deletions=True, for_output=True
                ).items()
                if size < 0
            }
            # At a large site, the candidates of one pass may cover only a part of the shortage.
            self._space.evict_in_batches(
                self._space.select_victims(now, site, demand, math.inf, allows_shortfall=True) or []
            )
            if self._space.deferred_victims:
                return

    def handle_tick(self, now: float) -> None:
        self._remaining_count = _MAX_REPLICAS_PER_TICK
        self._evict_for_outputs(now)
        if now >= self._next_rebuild_check_time:
            self._next_rebuild_check_time = now + _REBUILD_CHECK_INTERVAL
            self._evict_for_rebuilds(now)
            self._end_deferrals(now)
        for site, pending in self._pending.items():
            if not pending:
                continue
            if not self._space.is_site_writable(now, site):
                for file_id in list(pending):
                    self._remove_pending(file_id, site)
                continue
            self._create_replicas(now, site)
            if not self._remaining_count:
                continue
            # An output or a rebuild may have taken the space that was freed for these replicas.
            demand = self.compute_pending_demand(site)
            self._evict_for_demand(now, site, demand)
