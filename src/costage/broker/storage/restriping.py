"""Moves replicas into an active layout of their site."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.placement import accepts_replicas, is_scattered
from costage.model.records import Replica, ReplicaState, Restripe
from costage.model.state import Change
from costage.protocol.api.service_api import AgentReport, ReplicaKey

MAX_RESTRIPES_PER_SITE = 256
_EVICTION_FRACTION = 0.01
"""Restripes evict only until they occupy this part of a site. Each one that ends frees the space for the next."""


def has_source(replicas: Iterable[Replica]) -> bool:
    """Return whether a file's replicas may give every block."""
    return any(replica.state in (ReplicaState.SEALED, ReplicaState.DAMAGED) for replica in replicas)


class RestripeManager:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self.restripes: defaultdict[str, dict[int, Restripe]] = defaultdict(dict)
        """By site and file id."""
        self.completion_times: dict[str, float] = {}
        """By site, when a target last replaced its source."""
        self.underprotected_layout_ids: set[int] = set()
        for restripe in context.state.restripes.values():
            self._observe_change(None, restripe)
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Restripe):
            self.restripes[new.replica.site][new.replica.file_id] = new
        elif isinstance(old, Restripe):
            del self.restripes[old.replica.site][old.replica.file_id]

    def is_advancing(self, now: float, site: str) -> bool:
        """Return whether `site` has restripes, and has begun or completed one within `server_lost_timeout`."""
        return bool(self.restripes[site]) and self._measure_stall(now, site) < self._context.config.server_lost_timeout

    def _measure_stall(self, now: float, site: str) -> float:
        return self._context.timers.measure_duration(now, f"restripes/{site}")

    def start_restripes(self, site: str, replicas: Iterable[Replica], *, is_urgent: bool = False) -> None:
        """Start to restripe the next batch of `replicas`. Request evictions for those that do not fit."""
        context, restripes = self._context, self.restripes[site]
        layouts = [
            layout
            for layout in context.servers.list_active_layouts(site)
            if context.servers.unavailable.isdisjoint(layout.servers)
        ]
        idle = (item for item in replicas if item.is_readable and item.file_id not in restripes)
        size = sum(restripe.replica.size for restripe in restripes.values())
        for replica in itertools.islice(idle, MAX_RESTRIPES_PER_SITE - len(restripes) if layouts else 0):
            layout = layouts[replica.content_id % len(layouts)]
            if context.space.has_space(layout, [replica], for_output=True):
                generation = context.state.next_generation
                target = replace(
                    replica,
                    state=ReplicaState.FILLING,
                    generation=generation,
                    layout_id=layout.layout_id,
                    is_durable=False,
                )
                if self._get_source(target):
                    context.apply(Restripe(generation, target))
            elif is_urgent or size <= _EVICTION_FRACTION * context.space.get_capacity(site):
                context.request_space(layout, replica, is_urgent=is_urgent)
            size += replica.size

    def handle_agent_report(self, now: float, report: AgentReport) -> None:
        context = self._context
        for restripe in self._find_restripes(report.site, report.sealed, ReplicaState.FILLING):
            target = restripe.replica
            is_up = context.servers.unavailable.isdisjoint(context.state.layouts[target.layout_id].servers)
            if is_up and (source := self._get_source(target)):
                context.apply(replace(target, state=ReplicaState.SEALED, is_durable=source.is_durable))
                self._delete_replica(restripe, source)
                self.completion_times[report.site] = now
                context.timers.reset_timer(f"restripes/{report.site}")
                context.timers.reset_timer(f"recovering/{report.site}")
        for restripe in self._find_restripes(report.site, report.deleted, ReplicaState.DELETING):
            context.remove_record(Restripe, restripe.generation)

    def handle_tick(self, now: float) -> None:
        context = self._context
        unmanaged_durations = {}
        for site in self.restripes:
            if self.restripes[site]:
                self._measure_stall(now, site)
            else:
                context.timers.reset_timer(f"restripes/{site}")
            if context.is_storage_managed(now, site) or not self.restripes[site]:
                context.timers.reset_timer(f"unmanaged/{site}")
            else:
                since = context.storage_report_times.get(site, context.started_at)
                unmanaged_durations[site] = context.timers.measure_duration(now, f"unmanaged/{site}", since)
        for restripe in list(context.state.restripes.values()):
            target = restripe.replica
            silence = unmanaged_durations.get(target.site, 0.0)
            if target.state is ReplicaState.FILLING and (
                silence >= context.config.server_lost_timeout or not self._get_source(target)
            ):
                self._delete_replica(restripe, target)

    def _find_restripes(self, site: str, keys: Iterable[ReplicaKey], state: ReplicaState) -> Iterator[Restripe]:
        for key in keys:
            restripe = self.restripes[site].get(key.file_id)
            if restripe and restripe.replica.generation == key.generation and restripe.replica.state is state:
                yield restripe

    def _get_source(self, target: Replica) -> Replica | None:
        """Return the replica that `target` is to replace, or None if the restripe must be aborted."""
        state, servers = self._context.state, self._context.servers
        source = state.files.get_replica(target.file_id, target.site)
        if source is None or not source.is_readable or source.content_id != target.content_id:
            return None
        replicas = state.files.list_replicas(target.file_id)
        if source.is_damaged and not (has_source(replicas) if source.is_durable else is_scattered(replicas)):
            return None
        is_needed = servers.uses_draining_server(source) or not servers.is_usable_without(source, servers.retired)
        is_needed |= source.layout_id in self.underprotected_layout_ids
        is_writable = all(accepts_replicas(state.servers[name]) for name in state.layouts[target.layout_id].servers)
        return source if is_needed and is_writable else None

    def _delete_replica(self, restripe: Restripe, replica: Replica) -> None:
        tombstone = replace(replica, state=ReplicaState.DELETING, is_durable=False)
        self._context.apply(replace(restripe, replica=tombstone))
