"""The sans-I/O state machine that makes the site's block servers hold what the control state says."""

import functools
import itertools
import math
from collections.abc import Callable
from typing import Any

from costage.agent.storage.archive_gate import ArchiveGate
from costage.agent.storage.audits import SCAN_BATCH_SIZE, Auditor
from costage.agent.storage.calls import CallTable, CancelCall, StartCall
from costage.agent.storage.copies import CopyScheduler
from costage.agent.storage.deletions import Deleter
from costage.agent.storage.inspections import InspectionResult, Inspector
from costage.agent.storage.links import LinkController
from costage.agent.storage.replica_index import SiteReplicaIndex, get_piece_key
from costage.agent.storage.restripes import Restriper
from costage.agent.storage.servers import ServerPoller, SiteServer
from costage.agent.storage.surveys import Surveyor
from costage.model.config import ClusterConfig
from costage.model.id_sets import IdSet
from costage.model.placement import ServerIndex
from costage.model.records import Recall, Replica, ReplicaState, Restripe, Server
from costage.model.state import Change, ClusterState
from costage.model.striping.geometry import Layout
from costage.protocol.api.service_api import AgentReport, ReplicaKey
from costage.protocol.block.management import CopyServer, ServerStatus

STRAGGLER_DELAY = 2.0
"""How long after a replica is sealed its slowest server may still be writing, before a repair takes over."""
SEALED_BATCH_INTERVAL = 1.0
FILLED_BATCH_INTERVAL = 0.25
"""Inspections of sealed and of filled replicas start at multiples of these times, so that they share requests."""
MIN_RETRY_DELAY = 0.1
MAX_RETRY_DELAY = 10.0
MAX_FACTS_PER_REPORT = 10_000


class StorageReconciler:
    """Call `take_commands` after every event, at least every 0.1 s, and again while `has_pending_work`."""

    def __init__(self, config: ClusterConfig, site: str, state: ClusterState, *, is_deputy: bool = False) -> None:
        """A deputy runs at another site. It leaves the link rates alone, which the site's agent may still set."""
        self.defer_deletion: Callable[[Replica, Callable[[], None]], None] = lambda replica, delete: delete()
        """Receives each tombstoned replica, and the function to call once no reader needs its pieces."""
        self._is_deputy = is_deputy
        observer_count = len(state.observers)
        self._site = site
        self._state = state
        self._index = index = SiteReplicaIndex(site, state)
        self.find_file_id = index.find_file_id
        self._calls = calls = CallTable()
        self._servers = ServerIndex(state)
        self._poller = poller = ServerPoller(site, state, calls, self._handle_poll)
        self.archive_gate = ArchiveGate(index)
        self._deleter = Deleter(calls, poller, self.archive_gate)
        self._inspector = Inspector(index, calls, poller, self._servers, self._handle_inspection)
        self._auditor = Auditor(index, calls, self._inspector, self._deleter, config.upload_timeout)
        self.links = LinkController(config, site, state, calls, poller)
        self._surveyor = surveyor = Surveyor(
            index, calls, poller, self._servers, config.server_lost_timeout, self._handle_recoverable
        )
        self._copies = CopyScheduler(
            config, index, calls, poller, self._servers, self.links, surveyor, self._handle_copy_end
        )
        self._surplus = self._inspector.surplus
        self._restriper = Restriper(index, calls, poller, self._inspector, surveyor, self._copies.list_healthy_servers)
        self._changed_ids: dict[int, None] = {}
        self._copy_counts: dict[int, int] = {}
        """By file id, the copies that have ended without making the replica whole."""
        self._degraded_ids: set[int] = set()
        self._unreachable_servers: set[str] = set()
        self._recall_check_interval = config.server_lost_timeout / 3
        self._next_recall_check_time = -math.inf
        self._moved_replicas: list[tuple[IdSet, list[str]]] = []
        """For each change of a layout, the file ids still to inspect, and the servers that have lost cells."""
        for server in state.servers.values():
            self._observe_change(None, server)
        self.handle_config(config)
        self._unreachable_servers.update(self._poller.servers)
        for columns in state.files.iterate_columns(site):
            unsealed_ids = columns["file_id"][columns["state"] != ReplicaState.SEALED.value]
            self._changed_ids |= dict.fromkeys(sorted(unsealed_ids.tolist()))
        for restripe in state.restripes.values():
            self._observe_change(None, restripe)
        state.observers.append(self._observe_change)
        self._observers = state.observers[observer_count:]

    def close(self) -> list[StartCall | CancelCall]:
        """Stop following the state, and return the last commands, which cancel every call in flight."""
        for observer in self._observers:
            self._state.observers.remove(observer)
        self._calls.cancel_all_calls()
        return self._calls.take_commands()

    @property
    def has_pending_work(self) -> bool:
        return bool(self._changed_ids) or self._auditor.is_scanning or self._copies.is_classifying

    def handle_config(self, config: ClusterConfig) -> None:
        """Start to manage the servers that `config` adds, and follow changed addresses."""
        for server in config.servers:
            if server.site == self._site:
                self._poller.add_server(CopyServer(server.name, server.site, server.address), server.rate, server.host)

    def handle_synchronized(self) -> None:
        """The state has caught up with etcd since the agent's start."""
        self._surplus.is_synchronized = True

    def handle_broker_sequence(self, requested_at: float, sequence: int) -> None:
        """`sequence` is the broker's latest delta, from its reply to the report sent at `requested_at`."""
        self._surplus.handle_broker_sequence(requested_at, sequence)

    def handle_reply(self, now: float, call_id: int, reply: Any) -> None:
        """`reply` is the result of a `StartCall`'s request, or the `CostageError` with which it failed."""
        self._calls.handle_reply(now, call_id, reply)

    def take_commands(self, now: float) -> list[StartCall | CancelCall]:
        self._poller.start_polls(now)
        for file_id in list(itertools.islice(self._changed_ids, SCAN_BATCH_SIZE)):
            del self._changed_ids[file_id]
            if replica := self._index.get_replica(file_id):
                self._reconcile_replica(now, replica)
        self._queue_moved_replicas()
        if now >= self._next_recall_check_time:
            self._next_recall_check_time = now + self._recall_check_interval
            for recall in self._state.recalls.values():
                self._inspect_destination(recall)
        self._auditor.continue_audits(now)
        self._mark_reconciled_servers()
        self._deleter.start_deletions(now)
        self._inspector.start_inspections(now)
        self._surveyor.start_surveys(now)
        if not self._is_deputy:
            self.links.update_rates(now)
        self._copies.start_copies(now)
        self._restriper.start_calls(now)
        return self._calls.take_commands()

    def get_statuses(self) -> dict[str, ServerStatus]:
        return {name: server.status for name, server in self._poller.servers.items() if server.status}

    def get_observed_rates(self) -> dict[str, float]:
        """Return the rate of each slow server, and 0 for each unreachable one."""
        rates = {
            name: server.get_observed_rate() if server.status else 0.0 for name, server in self._poller.servers.items()
        }
        return {name: rate for name, rate in rates.items() if rate is not None}

    def build_report(self) -> AgentReport:
        """Return the facts that the state does not reflect yet, without those about jobs and probes."""
        inspector = self._inspector
        sealed, damaged, displaced, deleted = (
            tuple(itertools.islice(facts, MAX_FACTS_PER_REPORT))
            for facts in (inspector.sealed, inspector.damaged, inspector.displaced.keys(), self._deleter.deleted)
        )
        suspect_count = inspector.count_pending() + inspector.count_deferred() + len(displaced)
        suspect_count += len(self._moved_replicas) + sum(map(self._is_unaudited, self._poller.servers.values()))
        return AgentReport(
            self._site,
            self._state.sequence,
            self._poller.build_heartbeats(),
            sealed=(*sealed, *self._restriper.sealed),
            damaged=damaged,
            displaced=displaced,
            unrecoverable=tuple(itertools.islice(self._surveyor.unrecoverable.values(), MAX_FACTS_PER_REPORT)),
            deleted=deleted,
            disk_errors={name: server.disk_error for name, server in self._poller.servers.items() if server.disk_error},
            link_rates=self.links.observed_rates,
            link_loads=self.links.sent_rates,
            disk_loads=self._poller.usage.disk_loads,
            writing_disk_count=self._poller.usage.writing_disk_count,
            pending_repair_count=len(self._degraded_ids) + suspect_count,
        )

    def _is_unaudited(self, server: SiteServer) -> bool:
        """Return whether the server may lack blocks that this agent has not yet queued for an inspection."""
        if server.status:
            return not (server.is_reconciled and self._auditor.is_audited(server))
        name = server.endpoint.name
        if name in self._servers.lost or self._auditor.has_completed_audit(name):
            return False
        layouts = map(self._state.layouts.get, self._index.layout_file_ids)
        return any(layout and name in layout.servers for layout in layouts)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(record := new or old, Replica):
            self._surveyor.handle_replica_change(record)
        elif isinstance(record, Server | Layout):
            self._surveyor.handle_server_change()
        match record:
            case Replica(site=self._site):
                if isinstance(old, Replica):
                    self._retire_replica(old, new)
                if new is not None:
                    self._index.add_replica(record)
                    self._changed_ids[record.file_id] = None
            case Replica() | Recall():
                self._copies.handle_source_change(record.file_id)
                if isinstance(new, Recall) and new.cause:
                    self._inspect_destination(new)
            case Restripe(replica=Replica(site=self._site)):
                self._restriper.remove_target(record.generation)
                if new is None:
                    self._forget_pieces(record.replica)
                elif record.replica.state is ReplicaState.FILLING:
                    self._restriper.add_target(record.replica)
                else:
                    self._deleter.delete_replica(record.replica, self._poller.servers, True)
            case Server():
                if record.site == self._site and record.name not in self._poller.servers:
                    self._poller.add_server(
                        CopyServer(record.name, record.site, record.address), record.rate, record.host
                    )
                self._copies.handle_server_change()
                if record.site == self._site and record.name in self._servers.lost:
                    self._inspect_unreadable_layouts(record.name)
            case Layout() if isinstance(old, Layout):
                self._copies.handle_server_change()
                pairs = zip(old.rows, record.rows, strict=False)
                vacated_names = {
                    name for old_row, row in pairs for name, other in zip(old_row, row, strict=False) if name != other
                }
                self._inspector.former_holders.update(vacated_names)
                holder_names = sorted(vacated_names.intersection(self._poller.servers))
                if file_ids := self._index.layout_file_ids.get(record.layout_id):
                    self._moved_replicas.append((file_ids.copy(), holder_names))
                    self._queue_moved_replicas()

    def _inspect_unreadable_layouts(self, lost_name: str) -> None:
        """The broker waits to hear whether former servers still hold the blocks that the lost ones had."""
        for layout_id, file_ids in self._index.layout_file_ids.items():
            layout = self._state.layouts.get(layout_id)
            if file_ids and layout and lost_name in layout.servers and not layout.tolerates_loss(self._servers.lost):
                self._moved_replicas.append((file_ids.copy(), []))

    def _inspect_destination(self, recall: Recall) -> None:
        """A mover may be lost after its last write and before its report. Sealing its copy prevents a second recall."""
        if recall.site == self._site and (recall.mover or recall.cause):
            self._inspector.request_inspection(recall.file_id)

    def _queue_moved_replicas(self) -> None:
        """Keep the inspector's queue filled. A layout may have millions of replicas, too many to queue at once."""
        while self._moved_replicas and self._inspector.count_pending() < 2 * SCAN_BATCH_SIZE:
            file_ids, holder_names = self._moved_replicas[0]
            for file_id in file_ids.pop_batch(SCAN_BATCH_SIZE):
                if self._index.get_replica(file_id):
                    self._inspector.request_inspection(file_id)
                    for name in holder_names:
                        self._surplus.add_holder(file_id, name)
            if not file_ids:
                del self._moved_replicas[0]

    def _retire_replica(self, old: Replica, new: Change | None) -> None:
        """Drop everything that was derived from the record `old`."""
        self._index.remove_replica(old)
        self._inspector.discard_facts(old)
        self._copies.cancel_copy(old.file_id)
        self._copy_counts.pop(old.file_id, None)
        self._degraded_ids.discard(old.file_id)
        is_kept = isinstance(new, Replica) and (
            get_piece_key(new) == get_piece_key(old) or new.generation in self._state.restripes
        )
        if not is_kept:
            self._forget_pieces(old)

    def _forget_pieces(self, replica: Replica) -> None:
        """Drop the deletion of `replica`, whose record was removed."""
        key = ReplicaKey(replica.file_id, replica.generation)
        if key in self._deleter.deleted:
            del self._deleter.deleted[key]
        else:
            # The record went without this agent's confirmation, so only an audit may decide to delete the pieces.
            self._deleter.forget_replica(replica)
            for name in self._poller.servers:
                self._auditor.request_audit(name)

    def _delete_pieces(self, replica: Replica) -> None:
        if self._index.get_replica(replica.file_id) == replica:
            layout = self._state.layouts[replica.layout_id]
            names = layout.count_piece_blocks(replica.content_id, replica.size) or layout.get_row(replica.content_id, 0)
            self._deleter.delete_replica(replica, [*names, *self._surplus.take_holders(replica.file_id)])

    def _reconcile_replica(self, now: float, replica: Replica) -> None:
        if replica.state is ReplicaState.DELETING:
            self._deleter.deferred_keys.add(get_piece_key(replica))
            self.defer_deletion(replica, functools.partial(self._delete_pieces, replica))
        elif replica.state is ReplicaState.SEALED:
            self._inspector.schedule_inspection(
                _round_up(now + STRAGGLER_DELAY, SEALED_BATCH_INTERVAL), replica.file_id
            )
        elif replica.state is ReplicaState.FILLING:
            self._copies.request_copy(replica.file_id)
        else:
            self._inspector.request_inspection(replica.file_id)
            self._surveyor.invalidate_survey(replica.file_id)

    def _handle_recoverable(self, file_id: int) -> None:
        self._copies.handle_source_change(file_id)

    def _handle_poll(self, now: float, server: SiteServer) -> None:
        name = server.endpoint.name
        self._inspector.handle_poll(server)
        self._surplus.handle_poll(now, server, is_lost=name in self._servers.lost)
        if server.status is None:
            if name not in self._unreachable_servers:
                self._unreachable_servers.add(name)
                # A repair would wait for this server's blocks, although another site may have the file.
                for file_id in self._copies.cancel_local_repairs():
                    self._inspector.request_inspection(file_id)
            self._deleter.handle_unreachable(name, is_lost=name in self._servers.lost)
            if name in self._servers.lost:
                self._auditor.invalidate_audit(name)
            return
        if name in self._unreachable_servers:
            self._unreachable_servers.remove(name)
            self._surveyor.handle_server_change()
        server.is_reconciled &= self._has_known_inventory(server)
        self._auditor.handle_status(now, server)
        self.links.handle_status(now, name, server.status)
        for key in server.status.damaged_pieces:
            if replica := self._index.find_replica(key):
                self._inspector.request_inspection(replica.file_id)

    def _mark_reconciled_servers(self) -> None:
        """A server counts again once the damage that its audit found is in the same report."""
        if not self._inspector.count_pending():
            for name, server in self._poller.servers.items():
                # A disk that refuses writes may refuse deletions too, and gets no new pieces anyway.
                if not (server.is_reconciled or (server.is_writable and self._deleter.has_pending_deletions(name))):
                    server.is_reconciled = self._has_known_inventory(server)

    def _has_known_inventory(self, server: SiteServer) -> bool:
        """A restarted agent takes hours to audit a large site again; meanwhile its predecessor's audits count."""
        record = self._state.servers.get(server.endpoint.name)
        is_recorded = bool(record and server.status and record.inventory_id == server.status.inventory_id)
        return is_recorded or self._auditor.is_audited(server)

    def _handle_inspection(self, replica: Replica, result: InspectionResult) -> None:
        file_id = replica.file_id
        is_recalled = result.is_readable and file_id in self._state.recalls
        # A mover or an uploading client is still writing the replica, and only the commit seals an upload.
        if replica.state is ReplicaState.FILLING and file_id not in self._copy_counts and not is_recalled:
            return
        self._degraded_ids.discard(file_id)
        if result.is_readable and replica.state is not ReplicaState.SEALED:
            self._inspector.sealed[ReplicaKey(file_id, replica.generation)] = None
        elif result.is_repairable:
            self._copies.request_copy(file_id, result.source_layout)
            is_rebuilding = result.source_layout and self._servers.is_usable_without(replica, self._servers.refusing)
            if replica.state is ReplicaState.SEALED or is_rebuilding:
                self._degraded_ids.add(file_id)
        elif result.is_readable:
            self._copy_counts.pop(file_id, None)

    def _handle_copy_end(self, now: float, replica: Replica, is_success: bool) -> None:
        """Inspect the replica even after a success: a disk or the layout may have changed during the copy."""
        count = self._copy_counts.get(replica.file_id, 0)
        self._copy_counts[replica.file_id] = count + 1
        self._surveyor.handle_replica_change(replica)
        is_first_seal = is_success and (count == 0 or replica.state is not ReplicaState.SEALED)
        delay = 0.0 if is_first_seal else min(MIN_RETRY_DELAY * 2 ** min(count, 16), MAX_RETRY_DELAY)
        due_at = _round_up(now + delay, FILLED_BATCH_INTERVAL) if self._copies.has_waiting_copies else now + delay
        self._inspector.schedule_inspection(due_at, replica.file_id)


def _round_up(time: float, interval: float) -> float:
    return math.ceil(time / interval) * interval
