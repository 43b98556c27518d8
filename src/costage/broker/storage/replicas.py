"""Replica transitions that follow from agents' reports and from lost servers."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.storage.restriping import RestripeManager
from costage.model.records import Replica, ReplicaRemoval, ReplicaState, Server, ServerState
from costage.model.state import Change
from costage.protocol.service_api import AgentReport, ReplicaKey

_SCAN_BATCH_SIZE = 2000
"""Replicas examined in one tick, so that the loss of a large site does not stall the broker."""


class ReplicaTracker:
    def __init__(self, context: BrokerContext, restripes: RestripeManager) -> None:
        self._context = context
        self._restripes = restripes
        self._recovering: dict[tuple[int, str], float] = {}
        """By file id and site, since when a replica on lost servers has stayed sealed, awaiting its restripe."""
        self._scans: dict[str, Iterator[Replica]] = {}
        """By site, the replicas not yet compared with the lost servers."""
        self._unsealable: defaultdict[str, dict[int, None]] = defaultdict(dict)
        """By site, the file ids of replicas whose rows may name too many lost servers for a repair in place."""
        self._postponed: defaultdict[str, dict[int, None]] = defaultdict(dict)
        self._return_times: dict[str, float] = {}
        """By site, when a lost server last returned. After an outage of the site, the others are likely to follow."""
        for server in context.state.servers.values():
            self._observe_change(None, server)
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Server) and new.state is ServerState.LOST:
            self._scans[new.site] = self._context.state.files.iterate_replicas(new.site)
        elif isinstance(old, Server) and old.state is ServerState.LOST:
            self._return_times[old.site] = self._context.agent_report_times.get(old.site, self._context.started_at)
        elif isinstance(new, Replica) and new.state is ReplicaState.DAMAGED:
            self._unsealable[new.site][new.file_id] = None

    def _find_replicas(self, site: str, keys: Iterable[ReplicaKey], *states: ReplicaState) -> Iterator[Replica]:
        for key in keys:
            replica = self._context.state.files.get_replica(key.file_id, site)
            if replica is not None and replica.generation == key.generation and replica.state in states:
                yield replica

    def _is_sealable(self, replica: Replica) -> bool:
        return self._context.servers.is_usable_without(replica, self._context.servers.lost)

    def handle_agent_report(self, report: AgentReport) -> None:
        context = self._context
        for replica in self._find_replicas(report.site, report.sealed, ReplicaState.FILLING, ReplicaState.DAMAGED):
            if self._is_sealable(replica):
                context.set_replica_state(replica, ReplicaState.SEALED)
        for replica in self._find_replicas(report.site, report.damaged, ReplicaState.SEALED):
            context.set_replica_state(replica, ReplicaState.DAMAGED)
        for replica in self._find_replicas(report.site, report.deleted, ReplicaState.DELETING):
            context.apply(ReplicaRemoval(replica.file_id, replica.site))

    def handle_tick(self, now: float) -> None:
        for site in list(self._scans):
            # A new leader first hears which replicas are displaced.
            if site in self._context.agent_reports or now - self._context.started_at >= SILENCE_TIMEOUT:
                self._continue_scan(now, site)
        self._continue_recoveries(now)
        for site, file_ids in self._unsealable.items():
            # The replicas of an unreachable site stay, since they are whole again if the site was only cut off.
            if self._context.is_site_reachable(now, site):
                if site in self._postponed and self.can_replace_replicas(now, site):
                    file_ids.update(self._postponed.pop(site))
                for file_id in list(itertools.islice(file_ids, _SCAN_BATCH_SIZE)):
                    del file_ids[file_id]
                    self._discard_unsealable(now, file_id, site)

    def can_replace_replicas(self, now: float, site: str) -> bool:
        """Return whether `site` can take new replicas, and has stopped getting its lost servers back."""
        context = self._context
        is_settled = now - self._return_times.get(site, -math.inf) >= context.config.server_lost_timeout
        layouts = context.servers.list_active_layouts(site)
        has_up_layout = any(context.servers.unavailable.isdisjoint(layout.servers) for layout in layouts)
        return is_settled and has_up_layout and context.is_site_reachable(now, site)

    def _continue_scan(self, now: float, site: str) -> None:
        context = self._context
        may_be_damaged = any(
            len(context.servers.lost.intersection(layout.servers)) > layout.parity_count
            for layout in context.state.layouts.values()
            if layout.site == site and context.space.count_replicas(layout.layout_id)
        )
        replicas = list(itertools.islice(self._scans[site], _SCAN_BATCH_SIZE)) if may_be_damaged else []
        if len(replicas) < _SCAN_BATCH_SIZE:
            del self._scans[site]
        displaced = set(context.agent_reports[site].displaced if site in context.agent_reports else ())
        for replica in replicas:
            if replica.state is ReplicaState.DELETING or self._is_sealable(replica):
                continue
            if replica.state is not ReplicaState.SEALED:
                self._unsealable[site][replica.file_id] = None
            elif ReplicaKey(replica.file_id, replica.generation) in displaced:
                self._recovering.setdefault((replica.file_id, site), now)
            elif (replica.file_id, site) not in self._recovering:
                context.set_replica_state(replica, ReplicaState.DAMAGED)

    def _continue_recoveries(self, now: float) -> None:
        """Restripe the displaced replicas. Readers wait for them, so they count as damaged once progress stops."""
        context = self._context
        replicas: defaultdict[str, list[Replica]] = defaultdict(list)
        for (file_id, site), started_at in list(self._recovering.items()):
            replica = context.state.files.get_replica(file_id, site)
            progressed_at = max(started_at, self._restripes.completion_times.get(site, started_at))
            if replica is None or replica.state is not ReplicaState.SEALED or self._is_sealable(replica):
                del self._recovering[file_id, site]
            elif now - progressed_at >= context.config.server_lost_timeout:
                context.set_replica_state(replica, ReplicaState.DAMAGED)
            else:
                replicas[site].append(replica)
        for site in replicas:
            self._restripes.start_restripes(site, replicas[site])

    def _discard_unsealable(self, now: float, file_id: int, site: str) -> None:
        """Tombstone the replica, so that the site can hold the file again in a layout without the lost servers."""
        context = self._context
        replica = context.state.files.get_replica(file_id, site)
        if (
            replica is None
            or replica.state in (ReplicaState.SEALED, ReplicaState.DELETING)
            or self._is_sealable(replica)
        ):
            return
        if replica.state is ReplicaState.DAMAGED and replica.is_durable:
            return  # `OutputRepairer` decides, and a replica that it releases is examined again.
        if replica.state is ReplicaState.DAMAGED and not self.can_replace_replicas(now, site):
            self._postponed[site][file_id] = None
        elif replica.state is ReplicaState.DAMAGED and self._is_irreplaceable(file_id):
            self._unsealable[site][file_id] = None
        else:
            context.set_replica_state(replica, ReplicaState.DELETING)

    def _is_irreplaceable(self, file_id: int) -> bool:
        replicas = self._context.state.files.list_replicas(file_id)
        return any(replica.is_durable for replica in replicas) and not any(
            replica.state is ReplicaState.SEALED and self._context.servers.is_replica_reachable(replica)
            for replica in replicas
        )
