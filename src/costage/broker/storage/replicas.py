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
from costage.protocol.api.service_api import AgentReport, ReplicaKey

_SCAN_BATCH_SIZE = 2000
"""Replicas examined in one tick, so that the loss of a large site does not stall the broker."""


class ReplicaTracker:
    def __init__(self, context: BrokerContext, restripes: RestripeManager) -> None:
        self._context = context
        self._restripes = restripes
        self._recovering: defaultdict[str, dict[int, float]] = defaultdict(dict)
        """By site and file id, since when a replica on lost servers has stayed sealed."""
        self._displaced: defaultdict[str, set[ReplicaKey]] = defaultdict(set)
        self.stalled_replicas: list[Replica] = []
        """From the latest tick: last replicas that their site cannot restripe, so that another must copy them."""
        self._scans: dict[str, Iterator[Replica]] = {}
        """By site, the replicas not yet compared with the lost servers."""
        self._unsealable: defaultdict[str, dict[int, None]] = defaultdict(dict)
        """By site, the file ids of the replicas that were being written when a server stopped accepting them."""
        self._selections: dict[tuple[str, ReplicaState], Iterator[list[int]]] = {}
        """The file ids to examine again, in batches, by their replica's site and state."""
        self._repair_sequences: defaultdict[str, dict[int, int]] = defaultdict(dict)
        """By site and file id, the delta that sealed a damaged replica again, until a report includes that delta."""
        self._min_report_sequences = {site.name: context.state.sequence for site in context.config.sites}
        """By site, a sequence that includes all other repairs."""
        for server in context.state.servers.values():
            self._observe_change(None, server)
        context.state.observers.append(self._observe_change)

    @property
    def is_scanning(self) -> bool:
        """Whether a sealed replica may yet turn out to be damaged by a lost server."""
        return bool(self._scans)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if (
            isinstance(old, Replica)
            and isinstance(new, Replica)
            and old.is_damaged
            and new.state is ReplicaState.SEALED
        ):
            self._repair_sequences[new.site][new.file_id] = self._context.next_sequence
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

    def _list_current_damage(self, report: AgentReport) -> list[ReplicaKey]:
        """Return `report.damaged` without the keys that a repair after `report.sequence` may have outdated.

        A repair keeps the generation, and a damaged replica is evicted without regard to its recall window.
        """
        site, sequences = report.site, self._repair_sequences[report.site]
        if report.sequence < self._min_report_sequences[site]:
            return []
        for file_id in [file_id for file_id, sequence in sequences.items() if sequence <= report.sequence]:
            self._min_report_sequences[site] = max(self._min_report_sequences[site], sequences.pop(file_id))
        return [key for key in report.damaged if key.file_id not in sequences]

    def handle_agent_report(self, report: AgentReport) -> None:
        context = self._context
        self._displaced[report.site] = set(report.displaced)
        unsealed_states = ReplicaState.FILLING, ReplicaState.DAMAGED, ReplicaState.UNRECOVERABLE
        for replica in self._find_replicas(report.site, report.sealed, *unsealed_states):
            if self._is_sealable(replica):
                context.set_replica_state(replica, ReplicaState.SEALED)
        for replica in self._find_replicas(report.site, self._list_current_damage(report), ReplicaState.SEALED):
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
        self.stalled_replicas.clear()
        for site in [site for site, start_times in self._recovering.items() if start_times]:
            self._continue_recoveries(now, site)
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
        for replica in replicas:
            if replica.state is ReplicaState.SEALED and not self._is_sealable(replica):
                self._recovering[site].setdefault(replica.file_id, now)

    def _continue_recoveries(self, now: float, site: str) -> None:
        """Restripe the replicas that are readable with former servers. A retained one awaits its agent's report."""
        context, start_times = self._context, self._recovering[site]
        is_managed = context.is_storage_managed(now, site) and any(
            server.site == site and server.name not in context.servers.lost for server in context.state.servers.values()
        )
        displaced_replicas = []
        for file_id in list(itertools.islice(start_times, _SCAN_BATCH_SIZE)):
            started_at, replica = start_times.pop(file_id), context.state.files.get_replica(file_id, site)
            if replica is None or replica.state is not ReplicaState.SEALED or self._is_sealable(replica):
                continue
            is_displaced = ReplicaKey(file_id, replica.generation) in self._displaced[site]
            progressed_at = max(started_at, self._restripes.completion_times.get(site, started_at))
            stall_duration = context.timers.measure_duration(now, f"recovering/{site}", progressed_at)
            is_stalled = stall_duration >= context.config.server_lost_timeout
            is_needed = is_managed and self._prevents_second_recall(now, replica)
            if not (is_displaced and is_needed if is_stalled else is_displaced or is_needed):
                context.set_replica_state(replica, ReplicaState.DAMAGED)
                continue
            start_times[file_id] = started_at
            if is_displaced:
                displaced_replicas.append(replica)
            if is_stalled:
                self.stalled_replicas.append(replica)
        if displaced_replicas:
            self._restripes.start_restripes(site, displaced_replicas)

    def _prevents_second_recall(self, now: float, replica: Replica) -> bool:
        files = self._context.state.files
        sealed_count = sum(each.state is ReplicaState.SEALED for each in files.list_replicas(replica.file_id))
        recalled_at = files.get_recall_time(replica.file_id)
        return sealed_count == 1 and recalled_at is not None and now < recalled_at + self._context.config.recall_window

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
