"""Replica transitions that follow from agents' reports and from lost servers.

A damaged replica is not deleted here: its blocks may complete those of another site, and its servers may return.
"""

import itertools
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
        """By site, the file ids of the replicas that were being written when a server stopped accepting them."""
        self._selections: dict[tuple[str, ReplicaState], Iterator[list[int]]] = {}
        """The file ids to examine again, in batches, by their replica's site and state."""
        for server in context.state.servers.values():
            self._observe_change(None, server)
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if not isinstance(new, Server):
            return
        if new.state is ServerState.LOST:
            self._scans[new.site] = self._context.state.files.iterate_replicas(new.site)
        elif isinstance(old, Server) and old.state is ServerState.LOST:
            self._select_replicas(new.site, ReplicaState.UNRECOVERABLE)
        if new.state is ServerState.LOST or new.write_error:
            self._select_replicas(new.site, ReplicaState.FILLING)

    def _select_replicas(self, site: str, state: ReplicaState) -> None:
        pages = self._context.state.files.iterate_columns(site)
        self._selections[site, state] = (
            file_ids[start : start + _SCAN_BATCH_SIZE]
            for file_ids in (sorted(page["file_id"][page["state"] == state.value].tolist()) for page in pages)
            for start in range(0, len(file_ids) + 1, _SCAN_BATCH_SIZE)
        )

    def _continue_selection(self, site: str, state: ReplicaState) -> None:
        if (file_ids := next(self._selections[site, state], None)) is None:
            del self._selections[site, state]
        elif state is ReplicaState.FILLING:
            self._unsealable[site].update(dict.fromkeys(file_ids))
        else:
            # The returned server's blocks may complete the file, so the agents count them again.
            for file_id in file_ids:
                if (replica := self._context.state.files.get_replica(file_id, site)) and replica.state is state:
                    self._context.set_replica_state(replica, ReplicaState.DAMAGED)

    def mark_unrecoverable(self, file_id: int) -> None:
        """Record that no combination of the file's blocks gives it whole, which permits its recall."""
        replicas = self._context.state.files.list_replicas(file_id)
        if all(replica.state is not ReplicaState.SEALED for replica in replicas):
            for replica in replicas:
                if replica.is_damaged:
                    self._context.set_replica_state(replica, ReplicaState.UNRECOVERABLE)

    def _find_replicas(self, site: str, keys: Iterable[ReplicaKey], *states: ReplicaState) -> Iterator[Replica]:
        for key in keys:
            replica = self._context.state.files.get_replica(key.file_id, site)
            if replica is not None and replica.generation == key.generation and replica.state in states:
                yield replica

    def _is_sealable(self, replica: Replica) -> bool:
        return self._context.servers.is_usable_without(replica, self._context.servers.lost)

    def handle_agent_report(self, report: AgentReport) -> None:
        context = self._context
        unsealed_states = ReplicaState.FILLING, ReplicaState.DAMAGED, ReplicaState.UNRECOVERABLE
        for replica in self._find_replicas(report.site, report.sealed, *unsealed_states):
            if self._is_sealable(replica):
                context.set_replica_state(replica, ReplicaState.SEALED)
        for replica in self._find_replicas(report.site, report.damaged, ReplicaState.SEALED):
            context.set_replica_state(replica, ReplicaState.DAMAGED)
        for replica in self._find_replicas(report.site, report.unrecoverable, *unsealed_states):
            self.mark_unrecoverable(replica.file_id)
        for replica in self._find_replicas(report.site, report.deleted, ReplicaState.DELETING):
            context.apply(ReplicaRemoval(replica.file_id, replica.site))
        leased_replicas = self._find_replicas(report.site, report.leased, ReplicaState.DELETING)
        context.space.set_leased_replicas(report.site, list(leased_replicas))

    def handle_tick(self, now: float) -> None:
        for site in list(self._scans):
            # A new leader first hears which replicas are displaced.
            if site in self._context.agent_reports or now - self._context.started_at >= SILENCE_TIMEOUT:
                self._continue_scan(now, site)
        self._continue_recoveries(now)
        for site, state in list(self._selections):
            self._continue_selection(site, state)
        for site, file_ids in self._unsealable.items():
            # The replicas of an unreachable site stay, since they can be completed if the site was only cut off.
            if self._context.is_storage_managed(now, site):
                for file_id in list(itertools.islice(file_ids, _SCAN_BATCH_SIZE)):
                    del file_ids[file_id]
                    self._discard_unsealable(file_id, site)

    def _continue_scan(self, now: float, site: str) -> None:
        context = self._context
        may_be_damaged = any(
            not layout.tolerates_loss(context.servers.lost)
            for layout in context.state.layouts.values()
            if layout.site == site and context.space.count_replicas(layout.layout_id)
        )
        replicas = list(itertools.islice(self._scans[site], _SCAN_BATCH_SIZE)) if may_be_damaged else []
        if len(replicas) < _SCAN_BATCH_SIZE:
            del self._scans[site]
        displaced = set(context.agent_reports[site].displaced if site in context.agent_reports else ())
        for replica in replicas:
            if replica.state is not ReplicaState.SEALED or self._is_sealable(replica):
                continue
            if ReplicaKey(replica.file_id, replica.generation) in displaced:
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

    def _discard_unsealable(self, file_id: int, site: str) -> None:
        """Tombstone a replica that its servers refuse. Whatever requested it then places it in another layout."""
        context = self._context
        replica = context.state.files.get_replica(file_id, site)
        if (
            replica is not None
            and replica.state is ReplicaState.FILLING
            and not context.servers.is_usable_without(replica, context.servers.refusing)
        ):
            context.set_replica_state(replica, ReplicaState.DELETING)
