"""Replica transitions that follow from agents' reports and from lost servers."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from costage.broker.context import BrokerContext
from costage.model.records import Replica, ReplicaRemoval, ReplicaState, Server, ServerState
from costage.model.state import Change
from costage.protocol.service_api import AgentReport, ReplicaKey

_SCAN_BATCH_SIZE = 2000
"""Replicas examined in one tick, so that the loss of a large site does not stall the broker."""


class ReplicaTracker:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._scans: dict[str, Iterator[Replica]] = {}
        """By site, the replicas not yet compared with the lost servers."""
        self._unsealable: defaultdict[str, dict[int, None]] = defaultdict(dict)
        """By site, the file ids of damaged replicas whose rows name too many lost servers for a repair in place."""
        for server in context.state.servers.values():
            self._observe_change(None, server)
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Server) and new.state is ServerState.LOST:
            self._scans[new.site] = self._context.state.files.iterate_replicas(new.site)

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
            self._continue_scan(site)
        for site, file_ids in self._unsealable.items():
            # The replicas of an unreachable site stay, since they are whole again if the site was only cut off.
            if self._context.is_site_reachable(now, site):
                for file_id in list(itertools.islice(file_ids, _SCAN_BATCH_SIZE)):
                    del file_ids[file_id]
                    self._discard_unsealable(file_id, site)

    def _continue_scan(self, site: str) -> None:
        replicas = list(itertools.islice(self._scans[site], _SCAN_BATCH_SIZE))
        if len(replicas) < _SCAN_BATCH_SIZE:
            del self._scans[site]
        for replica in replicas:
            if replica.state is not ReplicaState.DELETING and not self._is_sealable(replica):
                self._unsealable[site][replica.file_id] = None
                if replica.state is ReplicaState.SEALED:
                    self._context.set_replica_state(replica, ReplicaState.DAMAGED)

    def _discard_unsealable(self, file_id: int, site: str) -> None:
        """Tombstone the replica, so that the site can hold the file again in a layout without the lost servers."""
        context = self._context
        replica = context.state.files.get_replica(file_id, site)
        if replica is None or replica.state is ReplicaState.DELETING or self._is_sealable(replica):
            return
        siblings = context.state.files.list_replicas(file_id)
        is_irreplaceable = (
            replica.state is ReplicaState.DAMAGED
            and any(sibling.is_durable for sibling in siblings)
            and not any(
                sibling.state is ReplicaState.SEALED and context.servers.is_replica_reachable(sibling)
                for sibling in siblings
            )
        )
        if is_irreplaceable or (
            replica.state is ReplicaState.DAMAGED and not context.servers.list_active_layouts(site)
        ):
            self._unsealable[site][file_id] = None
        else:
            context.set_replica_state(replica, ReplicaState.DELETING)
