"""Comparison of each block server's inventory with the control state."""

import functools
import math
from dataclasses import dataclass

from costage.agent.storage.calls import CallTable
from costage.agent.storage.deletions import Deleter
from costage.agent.storage.inspections import Inspector
from costage.agent.storage.replica_index import SiteReplicaIndex
from costage.agent.storage.servers import SiteServer
from costage.model.errors import CostageError
from costage.model.id_sets import IdSet
from costage.model.records import Replica, ReplicaState, ServerState
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import InventoryPage, ListInventory, PieceInfo

MAX_CONCURRENT_AUDITS = 4
SCAN_BATCH_SIZE = 2000
AUDIT_SECONDS_PER_PIECE = 0.2
"""Stretches the interval of periodic audits to about a day for a server with 400,000 pieces."""


@dataclass
class _Audit:
    server: SiteServer
    inventory_id: str
    unverified_file_ids: list[IdSet]
    """One set for each layout."""
    is_listed: bool = False


class Auditor:
    """Audits a server after each of its starts, and periodically, which finds the pieces of abandoned uploads."""

    def __init__(
        self, index: SiteReplicaIndex, calls: CallTable, inspector: Inspector, deleter: Deleter, interval: float
    ) -> None:
        self._index = index
        self._calls = calls
        self._inspector = inspector
        self._deleter = deleter
        self._interval = interval
        self._audited_ids: dict[str, str] = {}
        self._next_audit_times: dict[str, float] = {}
        self._queued: dict[str, SiteServer] = {}
        self._audits: dict[str, _Audit] = {}

    @property
    def is_scanning(self) -> bool:
        return any(audit.is_listed for audit in self._audits.values())

    def is_audited(self, server: SiteServer) -> bool:
        return server.status is not None and self._audited_ids.get(server.endpoint.name) == server.status.inventory_id

    def has_completed_audit(self, server_name: str) -> bool:
        return server_name in self._audited_ids

    def request_audit(self, server_name: str) -> None:
        self._next_audit_times[server_name] = -math.inf

    def invalidate_audit(self, server_name: str) -> None:
        self._audited_ids.pop(server_name, None)

    def handle_status(self, now: float, server: SiteServer) -> None:
        name = server.endpoint.name
        if name not in self._audits and (not self.is_audited(server) or now >= self._next_audit_times[name]):
            self._queued[name] = server

    def continue_audits(self, now: float) -> None:
        for audit in list(self._audits.values()):
            if audit.is_listed:
                self._continue_scan(audit)
        while self._queued and len(self._audits) < MAX_CONCURRENT_AUDITS:
            self._start_audit(now, self._queued.pop(min(self._queued, key=self._is_up)))

    def _is_up(self, server_name: str) -> bool:
        record = self._index.state.servers.get(server_name)
        return record is not None and record.state is ServerState.UP

    def _start_audit(self, now: float, server: SiteServer) -> None:
        if server.status is None:
            return
        name = server.endpoint.name
        audit = self._audits[name] = _Audit(server, server.status.inventory_id, [])
        self._next_audit_times[name] = now + max(self._interval, server.status.piece_count * AUDIT_SECONDS_PER_PIECE)
        for layout_id, file_ids in self._index.layout_file_ids.items():
            if name in self._index.state.layouts[layout_id].servers:
                audit.unverified_file_ids.append(file_ids.copy())
        self._request_page(audit, None)

    def _request_page(self, audit: _Audit, after_key: PieceKey | None) -> None:
        handle_page = functools.partial(self._handle_page, audit)
        self._calls.start_call(audit.server.endpoint, ListInventory(after_key), handle_page)

    def _handle_page(self, audit: _Audit, now: float, page: InventoryPage | CostageError) -> None:
        if isinstance(page, CostageError) or page.inventory_id != audit.inventory_id:
            del self._audits[audit.server.endpoint.name]
            self.request_audit(audit.server.endpoint.name)
            return
        for piece in page.pieces:
            self._verify_piece(audit, piece)
        if page.next_key is None:
            audit.is_listed = True
        else:
            self._request_page(audit, page.next_key)

    def _verify_piece(self, audit: _Audit, piece: PieceInfo) -> None:
        name, replica = audit.server.endpoint.name, self._index.find_replica(piece.key)
        if replica is None:
            state, generation = self._index.state, piece.key.generation
            may_be_needed = generation in state.restripes or (state.may_await_restore and not piece.record)
            if state.is_generation_settled(generation) and not may_be_needed:
                self._deleter.delete_piece(name, piece)
        elif replica.state is ReplicaState.DELETING:
            self._deleter.delete_piece(name, piece)
        elif (numbers := self._list_expected_blocks(audit, replica)) is None or {*piece.block_numbers} - {*numbers}:
            self._inspector.surplus.add_holder(replica.file_id, name)
        elif replica.state is ReplicaState.SEALED and len(piece.block_numbers) == len(numbers):
            for file_ids in audit.unverified_file_ids:
                file_ids.discard(replica.file_id)

    def _list_expected_blocks(self, audit: _Audit, replica: Replica) -> list[int] | None:
        """Return the block numbers of the server's piece, or None if the layout gives it no piece."""
        layout = self._index.state.layouts[replica.layout_id]
        if not replica.size:
            return layout.map_pieces(replica.content_id, 0).get(audit.server.endpoint.name)
        return layout.list_piece_blocks(replica.content_id, replica.size, audit.server.endpoint.name) or None

    def _continue_scan(self, audit: _Audit) -> None:
        """Request an inspection of the replicas that the inventory did not show to be sealed and whole here."""
        batch: list[int] = []
        for file_ids in audit.unverified_file_ids:
            batch += file_ids.pop_batch(SCAN_BATCH_SIZE // MAX_CONCURRENT_AUDITS - len(batch))
        for replica in map(self._index.get_replica, batch):
            if replica is not None and self._list_expected_blocks(audit, replica) is not None:
                self._inspector.request_inspection(replica.file_id)
        if not any(audit.unverified_file_ids):
            del self._audits[audit.server.endpoint.name]
            self._audited_ids[audit.server.endpoint.name] = audit.inventory_id
