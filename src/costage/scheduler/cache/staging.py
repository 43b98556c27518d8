"""Creates replicas once their space is free, and gives each one a source: a sealed replica or a recall."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from costage.broker.context import BrokerContext, SpaceRequest
from costage.model.paths import is_output_path
from costage.model.placement import is_scattered
from costage.model.records import FileInfo, Recall, RecallCause, RecallDeferral, Replica, ReplicaState, Upload
from costage.model.striping.geometry import Layout
from costage.scheduler.cache.eviction import RECALLABLE, REDELIVERABLE, UNNEEDED, UNPINNED, UNRETAINED, Allowance, Tier
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.cache.save_reservations import SaveReservations
from costage.scheduler.cache.space import CacheSpace, Contents

_REBUILD_CHECK_INTERVAL = 2.0
_URGENT_EVICTION_INTERVAL = 1.0
"""Each such eviction sorts all replicas of its site."""
_SHORTAGE_LIFETIME = 10.0
"""A waiting save or repair repeats its request within this time."""
_MIN_REPLICAS_PER_TICK, _MAX_REPLICAS_PER_TICK = 32, 128
_MAX_EVICTIONS_PER_TICK = 200


class PendingReplica(NamedTuple):
    file: FileInfo
    requested_at: float


class OutputShortage(NamedTuple):
    """Outputs have found no space at a site, at each of their requests between the two times."""

    start_time: float
    end_time: float
    demand: Counter[str]
    """That of `file`, by server."""
    file: Upload | Replica
    """The smallest."""
    layout: Layout


def list_contents(files: list[FileInfo]) -> Contents:
    content_ids = np.array([file.content_id for file in files], np.int64)
    return Contents(content_ids, np.array([file.size for file in files], np.int64))


class Stager:
    """Pending replicas are not in the control state: plans and waiting readers request them again after a failover."""

    def __init__(self, context: BrokerContext, index: ReplicaColumns, space: CacheSpace) -> None:
        self._context = context
        self._index = index
        self._space, self.order = space, space.order
        self.full_sites: set[str] = set()
        """Where an output or a promised replica has found no space, even by eviction."""
        self._shortages: dict[str, OutputShortage] = {}
        self._reservations = SaveReservations(context, _SHORTAGE_LIFETIME)
        self._repair_times: dict[str, float] = {}
        """By site, when the repair of an output last found no space."""
        self.copy_replicas: Callable[[float, str, list[int], Allowance], None] = lambda *arguments: None
        """Requests replicas of a site's files at other sites that have spare space."""
        self._overflows: dict[tuple[str, bool], tuple[float, list[int]]] = {}
        """By site and `for_output`, when retained files were last on their way to another site, and the latest."""
        self._pending_sizes: Counter[str] = Counter()
        self._demands: dict[str, tuple[list[Layout], Counter[str]]] = {}
        self._remaining_count = _MAX_REPLICAS_PER_TICK
        self._pending: dict[str, dict[int, PendingReplica]] = {site: {} for site in index.site_bits}
        self._next_rebuild_check_time = self._next_urgent_eviction_time = 0.0
        self._remaining_eviction_count = _MAX_EVICTIONS_PER_TICK
        self._allowances: dict[str, Allowance] = {}
        """By site, the widest allowance of its pending replicas."""
        self._abandoned_ids: set[int] = set()
        """Files in transfer that an ended job needed."""
        self.buffered_ids = {file_id for file_id in context.state.recalls if not index.incomplete[file_id]}
        """Recalls that may stay in the movers' spools, without a destination, until their jobs are about to start."""
        self.withdrawn_ids: set[int] = set()
        """Those of them whose recall is cancelled once its mover returns it."""

    @property
    def is_busy(self) -> bool:
        """Whether this tick has made as many changes as one may."""
        return not (self._remaining_count and self._remaining_eviction_count)

    def _list_pending_files(self, site: str) -> list[FileInfo]:
        return [pending.file for pending in self._pending[site].values()]

    def compute_pending_demand(self, site: str) -> Counter[str]:
        layouts = self._space.list_layouts(site)
        if site not in self._demands or self._demands[site][0] != layouts:
            files = self._list_pending_files(site)
            self._demands[site] = (
                layouts,
                self._space.compute_demand(site, list_contents(files)) if files else Counter(),
            )
        return self._demands[site][1] + self._reservations.compute_demand(site)

    def count_pending_replicas(self) -> int:
        return sum(map(len, self._pending.values()))

    def get_pending_size(self, site: str) -> int:
        return self._pending_sizes[site] + self._reservations.sum_sizes(site)

    def request_replicas(
        self, now: float, site: str, files: Iterable[FileInfo], allowance: Allowance = UNRETAINED
    ) -> None:
        """Make each of `files` become sealed at `site`. The caller has checked that `allowance` frees the space."""
        previous = self._allowances[site] if self._pending[site] else allowance
        self._allowances[site] = Allowance._make(map(max, previous, allowance))
        for file in files:
            self._abandoned_ids.discard(file.file_id)
            self.buffered_ids.discard(file.file_id)
            has_failed = file.file_id in self._context.state.file_failures and not self._index.sealed[file.file_id]
            if has_failed or self._index.is_deferred[file.file_id]:
                continue
            replica = self._context.state.files.get_replica(file.file_id, site)
            if replica is None or replica.state is ReplicaState.DELETING or self._discard_unrepairable(now, replica):
                self._pending_sizes[site] += file.size * (file.file_id not in self._pending[site])
                self._demands.pop(site, None)
                self._pending[site].setdefault(file.file_id, PendingReplica(file, now))
                self._index.pending[file.file_id] |= self._index.site_bits[site]
            elif replica.state is not ReplicaState.SEALED:
                self._provide_source(now, file, site, now)
        if self._context.is_tick_overdue():
            self._remaining_count = self._remaining_eviction_count = 0
        self._create_replicas(now, site)
        self._evict_for_pending(now, site)

    def buffer_files(self, now: float, site: str, file_ids: list[int]) -> None:
        """Recall cold files, none of them deferred, before they have space."""
        for file in self._context.namespace.get_files(file_ids).values():
            self._provide_source(now, file, site, now)
        self.buffered_ids.update(self._context.state.recalls.keys() & file_ids)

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
        if not (files := self._list_pending_files(site)) or not self._space.is_site_writable(now, site):
            return
        for layout, positions in self._space.assign_layouts(site, list_contents(files)):
            free_sizes = Counter(context.space.get_free_sizes(layout))
            free_sizes.subtract(self._reservations.compute_demand(site))
            for file in map(files.__getitem__, positions.tolist()):
                if context.state.files.get_replica(file.file_id, site):
                    continue  # The deletion of an earlier generation is not yet confirmed.
                stored_sizes = layout.compute_stored_bytes(file.content_id, file.size)
                if not self._remaining_count or any(size > free_sizes[name] for name, size in stored_sizes.items()):
                    break
                self._remaining_count -= 1
                if not self._remaining_count % _MIN_REPLICAS_PER_TICK and context.is_tick_overdue():
                    self._remaining_count = 0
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
            if failed_recall := state.failed_recalls.get(file.file_id):
                cause = failed_recall.cause
            self._context.apply(Recall(file.file_id, site, requested_at, cause=cause))

    def discard_incomplete_replicas(self, file_id: int, kept_site_mask: int = 0) -> None:
        sites = [site for site, bit in self._index.site_bits.items() if not bit & kept_site_mask]
        for site in sites:
            if file_id in self._pending[site]:
                self._remove_pending(file_id, site)
        for replica in self._context.state.files.list_replicas(file_id):
            if replica.state is ReplicaState.FILLING and replica.site in sites:
                self._context.set_replica_state(replica, ReplicaState.DELETING)

    def abandon_files(self, job_file_ids: Sequence[int]) -> None:
        index, file_ids = self._index, np.array(job_file_ids, np.int64)
        index.extend_columns(int(file_ids.max(initial=0)))
        is_in_transfer = (index.pending[file_ids] | index.incomplete[file_ids] > 0) | index.is_recalling[file_ids]
        self._abandoned_ids.update(file_ids[is_in_transfer].tolist())

    def keep_transfers(self, file_ids: Collection[int]) -> None:
        self._abandoned_ids.difference_update(file_ids)
        self.buffered_ids.difference_update(file_ids)

    def cancel_abandoned_transfers(self) -> None:
        """Call this when the pins and the eviction order's queue are current."""
        index, order, state = self._index, self._space.order, self._context.state
        file_ids = np.array(sorted(self._abandoned_ids), np.int64)
        site_masks = (index.pinned[file_ids] | order.get_queued_sites(file_ids)).tolist()
        self.withdrawn_ids, cancelled_count = set(), 0
        for file_id, site_mask in zip(file_ids.tolist(), site_masks, strict=True):
            recall = state.recalls.get(file_id)
            # A recall with a cause may have an unreported copy, so it too ends only when a mover returns it.
            if recall and (recall.mover or recall.cause) and not site_mask:
                self.withdrawn_ids.add(file_id)
            elif (cancelled_count := cancelled_count + 1) <= _MAX_EVICTIONS_PER_TICK:
                self._abandoned_ids.remove(file_id)
                if recall and not site_mask:
                    self._context.remove_record(Recall, file_id)
                if file_id not in state.recalls:
                    self.discard_incomplete_replicas(file_id, site_mask | int(index.durable[file_id]))

    def _evict_replicas(self, now: float, site: str, victims: list[int]) -> None:
        self._space.evict_replicas(now, site, victims)
        recalls = filter(None, map(self._context.state.recalls.get, victims))
        self.buffered_ids.update(recall.file_id for recall in recalls if recall.is_spooled)

    def _evict_batch(self, now: float, site: str, victims: list[int]) -> None:
        """A later tick selects the remaining victims again, so that it spares those that are protected by then."""
        if batch := victims[: self._remaining_eviction_count]:
            self._remaining_eviction_count -= len(batch)
            self._evict_replicas(now, site, batch)

    def _evict_for_pending(self, now: float, site: str, is_idle: bool = False) -> None:
        if not (self._pending[site] and self._remaining_eviction_count):
            return
        allowance, (file_id, oldest) = self._allowances[site], next(iter(self._pending[site].items()))
        # An output or a rebuild may have taken the space that was promised to a job.
        if self._index.pinned[file_id] and is_idle:
            allowance = UNPINNED
        elif self._index.pinned[file_id] and now > oldest.requested_at + self._context.config.server_lost_timeout:
            allowance = Allowance._make(map(max, allowance, RECALLABLE))
        select_victims = partial(self._space.select_victims, now, site, allowance=allowance)
        if (victims := select_victims(self.compute_pending_demand(site))) is None:
            self.full_sites.add(site)
            for file_id in list(self._pending[site]):
                if not self._index.pinned[file_id] & self._index.site_bits[site]:
                    self._remove_pending(file_id, site)
            # Each copy that this allows makes its source evictable, which may free the rest.
            victims = select_victims(self.compute_pending_demand(site), allows_shortfall=True)
        self._evict_batch(now, site, victims or [])

    def get_overdue_demand(self, now: float, site: str, timeout: float) -> Counter[str]:
        """Return the space for which an output has waited for `timeout`."""
        if (each := self._shortages.get(site)) and each.start_time + timeout < each.end_time > now - _SHORTAGE_LIFETIME:
            return each.demand
        return Counter()

    def may_outputs_wait(self, now: float, site: str, timeout: float) -> bool:
        """Return whether only saves wait for space, and for less than `timeout`."""
        has_repair = now < self._repair_times.get(site, -math.inf) + _SHORTAGE_LIFETIME
        return not (has_repair or self.get_overdue_demand(now, site, timeout))

    def _must_evict_needed_files(self, now: float, shortage: OutputShortage) -> bool:
        """Move the files that keep an output from its site to other sites, and return whether that has stalled."""
        site = shortage.layout.site
        file_ids = np.array(self._space.select_victims(now, site, shortage.demand, UNPINNED) or [], np.int64)
        if len(file_ids) and isinstance(shortage.file, Upload):
            self._reservations.reserve_space(now, shortage.layout, shortage.file)
        # While its source stays, a copy is surplus too, and the next copy would evict it.
        is_cheap = self.order.classify_replicas(now, file_ids, site) <= Tier.QUEUED_SURPLUS
        self._evict_replicas(now, site, file_ids[is_cheap].tolist())
        file_ids = file_ids[~is_cheap]
        moves, urgencies = [(file_ids, UNNEEDED)], self.order.get_urgencies(file_ids)
        # Before a job loses a file here, that file takes the space of a later job at another site.
        moves += [(file_ids[urgencies == each], UNPINNED._replace(urgency=each)) for each in set(urgencies.tolist())]
        for moved_ids, allowance in moves:
            moved_at = self._move_retained_files(now, site, moved_ids.tolist(), allowance, for_output=True)
            if now <= max(moved_at, shortage.start_time) + _SHORTAGE_LIFETIME:
                return False
        return True

    def _evict_for_outputs(self, now: float) -> None:
        """Make space for each request in one of its layouts. Retained files go only where no layout has other data."""
        context, served_ids = self._context, set[int]()
        all_requests, context.space_requests = context.space_requests, {}
        requested_ids = {each.file.content_id for requests in all_requests.values() for each in requests}
        self._reservations.renew_reservations(now, requested_ids)
        if not all_requests:
            return
        steps = [(Allowance(0, self._space.order.short_deferral), False), (UNNEEDED, False), (REDELIVERABLE, False)]
        # A save waits for a job's end, or a copy to another site, before it costs a queued job a recall.
        stalled_sites = [
            site
            for site, each in self._shortages.items()
            if each.file.content_id in requested_ids and self._must_evict_needed_files(now, each)
        ]
        steps += [(UNPINNED, False)] * bool(stalled_sites)
        for allowance, is_urgent in steps + [(UNPINNED, True)] * (now >= self._next_urgent_eviction_time):
            for layout_id, requests in all_requests.items():
                layout = context.state.layouts.get(layout_id)
                requests = [each for each in requests if each.file.content_id not in served_ids]
                if allowance is UNPINNED and not is_urgent and not (layout and layout.site in stalled_sites):
                    continue
                if is_urgent and not (
                    layout and self.get_overdue_demand(now, layout.site, context.config.server_lost_timeout)
                ):
                    requests = [each for each in requests if each.is_urgent]
                if requests and layout:
                    served_ids.update(self._evict_for_requests(now, layout, requests, allowance, is_urgent))
                    if is_urgent:
                        self._next_urgent_eviction_time = now + _URGENT_EVICTION_INTERVAL
        for layout_id, requests in all_requests.items():
            if layout := context.state.layouts.get(layout_id):
                if served_ids.issuperset(each.file.content_id for each in requests):
                    self._shortages.pop(layout.site, None)
                else:
                    self.full_sites.add(layout.site)
                    if any(each.is_urgent for each in requests):
                        self._repair_times[layout.site] = now

    def _evict_for_requests(
        self, now: float, layout: Layout, requests: list[SpaceRequest], allowance: Allowance, is_urgent: bool
    ) -> list[int]:
        """Return the content ids that have space now. If not all fit, the smallest go first."""
        files = sorted((request.file for request in requests), key=lambda file: file.size)
        shortage, smallest = self._shortages.pop(layout.site, None), files[0]
        while files:
            demand = self._context.space.compute_demand(layout, files)
            victims = self._space.select_victims(now, layout.site, demand, allowance, is_urgent=is_urgent)
            if victims is not None:
                self._evict_replicas(now, layout.site, victims)
                break
            del files[len(files) // 2 :]
        if not files:
            start_time = shortage.start_time if shortage and now < shortage.end_time + _SHORTAGE_LIFETIME else now
            self._shortages[layout.site] = OutputShortage(start_time, now, Counter(demand), smallest, layout)
        for file in files:
            if isinstance(file, Upload):
                self._reservations.reserve_space(now, layout, file)
        return [file.content_id for file in files]

    def _end_deferrals(self, now: float) -> None:
        """A deferral also ends when a lost server returns with the file."""
        index, file_ids = self._index, np.array(list(self._context.state.recall_deferrals), np.int64)
        for file_id in file_ids[(index.retention_ends[file_ids] <= now) | (index.sealed[file_ids] > 0)].tolist():
            self._context.remove_record(RecallDeferral, file_id)

    def _evict_for_rebuilds(self, now: float) -> None:
        """A server that took over another's cells may lack the space to rebuild their blocks."""
        allowance = Allowance(0, self._space.order.short_deferral)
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
            select_victims = partial(self._space.select_victims, now, site, demand, allows_shortfall=True)
            if not demand:
                self._overflows.pop((site, False), None)
            elif victims := select_victims(allowance) or select_victims(UNRETAINED):
                self._evict_batch(now, site, victims)
            else:
                moved_at = self._move_retained_files(now, site, select_victims(UNPINNED) or [], UNRETAINED)
                # A drain can wait for space, but the blocks of a lost server cannot.
                draining_names = self._context.servers.draining - self._context.servers.retired
                is_draining = any(self._context.state.servers[name].site == site for name in draining_names)
                if not is_draining and now - moved_at >= _SHORTAGE_LIFETIME:
                    self._evict_batch(now, site, select_victims(UNNEEDED) or [])
            if not self._remaining_eviction_count:
                self._next_rebuild_check_time = now
                return

    def _move_retained_files(
        self, now: float, site: str, file_ids: list[int], allowance: Allowance, *, for_output: bool = False
    ) -> float:
        """Copy last replicas to other sites, which makes them surplus. Return when a copy was last under way."""
        index = self._index

        def has_transfer(file_ids: list[int]) -> bool:
            ids = np.array(file_ids, np.int64)
            return bool(((index.get_filling(ids) | index.pending[ids]) & index.get_live_mask()).any())

        moved_at, moving_ids = self._overflows.get((site, for_output), (now, []))
        if not has_transfer(moving_ids):
            self.copy_replicas(now, site, moving_ids := file_ids, allowance)
        moved_at = now if has_transfer(moving_ids) else moved_at
        self._overflows[site, for_output] = moved_at, moving_ids
        return moved_at

    def handle_tick(self, now: float, *, is_idle: bool) -> None:
        """`is_idle` says that no job is going to release space."""
        self._remaining_count, self._remaining_eviction_count = _MAX_REPLICAS_PER_TICK, _MAX_EVICTIONS_PER_TICK
        self._evict_for_outputs(now)
        if now >= self._next_rebuild_check_time:
            self._next_rebuild_check_time = now + _REBUILD_CHECK_INTERVAL
            self._evict_for_rebuilds(now)
            self._end_deferrals(now)
        for site in list(self._pending):
            # After a tick that ends early, the next one continues with the following site.
            pending = self._pending[site] = self._pending.pop(site)
            if not pending:
                continue
            if not self._space.is_site_writable(now, site):
                for file_id in list(pending):
                    self._remove_pending(file_id, site)
                continue
            self._create_replicas(now, site)
            if self._remaining_count or not self._context.is_tick_overdue():
                self._evict_for_pending(now, site, is_idle)
            if self._context.is_tick_overdue():
                self._remaining_count = 0
                return
