"""Batched deletion of pieces."""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

from costage.agent.storage.archive_gate import ArchiveGate
from costage.agent.storage.calls import CallTable
from costage.agent.storage.replica_index import get_piece_key
from costage.agent.storage.servers import ServerPoller
from costage.model.errors import CostageError
from costage.model.records import Replica
from costage.protocol.api.service_api import ReplicaKey
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import MAX_PIECES_PER_REQUEST, DeletePieces, PieceInfo

RETRY_DELAY = 1.0


class Deleter:
    """A replica counts as deleted once every reachable server has confirmed.

    Waiting for the others would stop eviction at the whole site for `server_lost_timeout`. Their deletions stay queued,
    and such a server is not reconciled, and so gets no new pieces, until it has confirmed them.
    """

    def __init__(self, calls: CallTable, poller: ServerPoller, gate: ArchiveGate) -> None:
        self._gate = gate
        self.deleted: dict[ReplicaKey, None] = {}
        self.deferred_keys: set[PieceKey] = set()
        """Of the tombstoned replicas that readers may still have open."""
        self._calls = calls
        self._poller = poller
        self._queues: defaultdict[str, dict[PieceKey, None]] = defaultdict(dict)
        self._next_call_times: dict[str, float] = {}
        self._unconfirmed: dict[PieceKey, tuple[ReplicaKey, set[str]]] = {}

    def delete_replica(self, replica: Replica, server_names: Iterable[str], is_restripe: bool = False) -> None:
        delete = functools.partial(self._queue_replica, replica, list(server_names))
        # An eviction makes space for a recall, and so never waits. A restripe must not cost a second one.
        if replica.is_durable or is_restripe:
            self._gate.hold_deletion(get_piece_key(replica), "", delete)
        else:
            delete()

    def _queue_replica(self, replica: Replica, server_names: Iterable[str]) -> None:
        key, reachable_names = get_piece_key(replica), set()
        self.deferred_keys.discard(key)
        for name in server_names:
            self._queue_piece(name, key)
            if self._poller.find_reachable(name):
                reachable_names.add(name)
        self._unconfirmed[key] = ReplicaKey(replica.file_id, replica.generation), reachable_names
        self._stop_waiting("", [key])

    def forget_replica(self, replica: Replica) -> None:
        self.deferred_keys.discard(get_piece_key(replica))
        self._unconfirmed.pop(get_piece_key(replica), None)
        self._gate.cancel_deletion(get_piece_key(replica), "")

    def delete_piece(self, server_name: str, piece: PieceInfo) -> None:
        delete = functools.partial(self._queue_piece, server_name, piece.key)
        self._gate.hold_deletion(piece.key, server_name, delete) if piece.record else delete()

    def _queue_piece(self, server_name: str, key: PieceKey) -> None:
        if key not in self.deferred_keys:
            self._queues[server_name][key] = None

    def has_pending_deletions(self, server_name: str) -> bool:
        return server_name in self._queues

    def handle_unreachable(self, server_name: str, *, is_lost: bool) -> None:
        """The queue of a lost server is dropped; if it returns, its inventory shows the same pieces."""
        if queue := self._queues.get(server_name):
            self._stop_waiting(server_name, [key for key in self._unconfirmed if key in queue])
            if is_lost:
                del self._queues[server_name]

    def _stop_waiting(self, server_name: str, keys: list[PieceKey]) -> None:
        for key in keys:
            if key in self._unconfirmed:
                replica_key, server_names = self._unconfirmed[key]
                server_names.discard(server_name)
                if not server_names:
                    del self._unconfirmed[key]
                    self.deleted[replica_key] = None

    def start_deletions(self, now: float) -> None:
        for name, queue in self._queues.items():
            if now >= self._next_call_times.get(name, now) and (server := self._poller.find_reachable(name)):
                self._next_call_times[name] = math.inf
                keys = list(itertools.islice(queue, MAX_PIECES_PER_REQUEST))
                handle_reply = functools.partial(self._handle_reply, name, keys)
                self._calls.start_call(server.endpoint, DeletePieces(keys), handle_reply)

    def _handle_reply(self, server_name: str, keys: list[PieceKey], now: float, error: CostageError | None) -> None:
        self._next_call_times[server_name] = now + RETRY_DELAY if error else now
        if error:
            self.handle_unreachable(server_name, is_lost=False)
            return
        self._stop_waiting(server_name, keys)
        queue = self._queues[server_name]
        for key in keys:
            queue.pop(key, None)
        if not queue:
            del self._queues[server_name]
