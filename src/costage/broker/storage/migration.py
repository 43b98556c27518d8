"""Restripes, in the background, the replicas whose layout survives less than their site's servers allow.

Such layouts come from format 1, from a site that has since grown, and from lost servers that no other can replace.
"""

import itertools
import math
from collections.abc import Iterator

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.storage.restriping import MAX_RESTRIPES_PER_SITE, RestripeManager
from costage.model.records import Replica, ReplicaState, Server
from costage.model.state import Change
from costage.model.striping.domains import assess_protection
from costage.model.striping.geometry import Layout

_STEP_INTERVAL = 1.0
_SCAN_PAGE_COUNT = 8
PERMANENT_LOSS_FACTOR = 144
"""Cached files are restriped after a loss only once it has lasted this many `server_lost_timeout`s, a day by default.
Narrower stripes take more space, and rewriting a whole cache takes longer than most repairs of a host."""


class LayoutMigrator:
    def __init__(self, context: BrokerContext, restripes: RestripeManager) -> None:
        self._context = context
        self._restripes = restripes
        self._changed_sites = {server.site for server in context.state.servers.values()}
        self._cache_due_times: dict[str, dict[int, float]] = {}
        """By site and id of each underprotected layout, from when its cached files move. Outputs move at once."""
        self._scans: dict[str, Iterator[Replica | None]] = {}
        self._next_step_time = -math.inf
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(record := new or old, Server | Layout):
            self._changed_sites.add(record.site)

    def count_replicas(self, now: float, site: str) -> int:
        due_times = self._cache_due_times.get(site, {})
        return sum(self._context.space.count_replicas(key) for key, due_at in due_times.items() if due_at <= now)

    def handle_tick(self, now: float) -> None:
        if now < self._next_step_time:
            return
        self._next_step_time = now + _STEP_INTERVAL
        for site in sorted(self._changed_sites):
            self._assess_layouts(now, site)
        self._changed_sites.clear()
        self._restripes.underprotected_layout_ids = set().union(*self._cache_due_times.values())
        for site, due_times in self._cache_due_times.items():
            due_times |= {key: self._compute_due_time(now, key) for key, time in due_times.items() if time > -math.inf}
            if due_times and self._context.can_replace_replicas(now, site):
                self._continue_migration(now, site)

    def _assess_layouts(self, now: float, site: str) -> None:
        context, servers = self._context, self._context.servers
        previous_times, due_times = self._cache_due_times.get(site, {}), {}
        targets = [assess_protection(layout, servers.hosts) for layout in servers.list_active_layouts(site)]
        active_ids = {layout.layout_id for layout in servers.list_active_layouts(site)}
        for layout_id, layout in context.state.layouts.items() if targets else ():
            if layout.site != site or layout_id in active_ids:
                continue
            if min(targets).exceeds(assess_protection(layout, servers.hosts)):
                due_times[layout_id] = -math.inf
            elif min(targets).exceeds(assess_protection(layout, servers.hosts, servers.retired)):
                due_times[layout_id] = self._compute_due_time(now, layout_id)
        for layout_id in previous_times.keys() - due_times.keys():
            context.timers.reset_timer(f"underprotected/{layout_id}")
        self._cache_due_times[site] = due_times
        if due_times.keys() != previous_times.keys():
            self._scans.pop(site, None)

    def _compute_due_time(self, now: float, layout_id: int) -> float:
        duration = self._context.timers.measure_duration(now, f"underprotected/{layout_id}")
        return now - duration + PERMANENT_LOSS_FACTOR * self._context.config.server_lost_timeout

    def _continue_migration(self, now: float, site: str) -> None:
        # Half of the restripes stay available to repairs and drains.
        count = max(MAX_RESTRIPES_PER_SITE // 2 - len(self._restripes.restripes[site]), 0)
        scan = self._scans.setdefault(site, self._iterate_replicas(now, site))
        if len(replicas := list(itertools.islice(scan, count))) < count:
            del self._scans[site]
        self._restripes.start_restripes(site, filter(None, replicas))

    def _iterate_replicas(self, now: float, site: str) -> Iterator[Replica | None]:
        """Yield the replicas to move, outputs first. None stands for other work, which keeps each step short."""
        state, due_times = self._context.state, self._cache_due_times[site]
        for is_durable in (True, False):
            layout_ids = [key for key, due_at in due_times.items() if is_durable or due_at <= now]
            for columns in state.files.iterate_columns(site, _SCAN_PAGE_COUNT) if layout_ids else ():
                yield None
                is_selected = np.isin(columns["layout_id"], layout_ids) & (columns["is_durable"] == is_durable)
                for file_id in sorted(columns["file_id"][is_selected].tolist()) if is_selected.any() else ():
                    replica = state.files.get_replica(file_id, site)
                    yield replica if replica and self._is_underprotected(replica, due_times) else None

    def _is_underprotected(self, replica: Replica, due_times: dict[int, float]) -> bool:
        if replica.state is not ReplicaState.SEALED or replica.layout_id not in due_times:
            return False
        servers = self._context.servers
        return due_times[replica.layout_id] == -math.inf or servers.uses_any_server(replica, servers.retired)
