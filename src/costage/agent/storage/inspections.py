"""Asks the servers which blocks of a replica they hold, and concludes whether it is sealed, damaged or to be copied.

The agent stores no table of pieces. Whatever casts doubt on a replica requests an inspection of it, so the work is in
proportion to what changed, and an agent restart loses nothing that the next audits do not find again.
"""

import functools
import heapq
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from costage.agent.storage.calls import CallTable
from costage.agent.storage.replica_index import SiteReplicaIndex, get_piece_key
from costage.agent.storage.servers import ServerPoller, SiteServer
from costage.agent.storage.surplus import SurplusCollector
from costage.model.errors import CostageError
from costage.model.placement import ServerIndex
from costage.model.records import Replica, ReplicaState
from costage.model.striping.geometry import Layout, count_blocks
from costage.model.striping.health import Holding, is_recoverable, map_expected_blocks
from costage.protocol.api.service_api import ReplicaKey
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import MAX_PIECES_PER_REQUEST, DescribePieces, PieceInfo
from costage.protocol.rpc.conditions import Revision

MAX_BATCH_BLOCK_COUNT = 30_000
"""Bounds the time for which one batch blocks the agent to some tens of milliseconds."""


class InspectionResult(NamedTuple):
    is_readable: bool
    is_repairable: bool
    """A writable server lacks a block."""
    source_layout: Layout | None
    """Where the site's own blocks are, if they suffice for the repair."""


@dataclass
class _Batch:
    replicas: list[tuple[Replica, dict[str, list[int]]]] = field(default_factory=list)
    """Each replica, with the block numbers that each server should hold."""
    searched_ids: set[int] = field(default_factory=set)
    """The file ids about which every server of the site is asked."""
    pending_servers: set[str] = field(default_factory=set)
    revisions: dict[str, Revision | None] = field(default_factory=dict)
    held_blocks: dict[str, dict[PieceKey, list[int]]] = field(default_factory=dict)
    """Has an entry for each server that answered."""


def _is_readable_without(replica: Replica, layout: Layout, block_numbers: list[int]) -> bool:
    return is_recoverable(replica.size, [Holding(layout, set(block_numbers))])


class Inspector:
    def __init__(
        self,
        index: SiteReplicaIndex,
        calls: CallTable,
        poller: ServerPoller,
        servers: ServerIndex,
        handle_inspection: Callable[[Replica, InspectionResult], None],
    ) -> None:
        self.sealed: dict[ReplicaKey, None] = {}
        self.damaged: dict[ReplicaKey, None] = {}
        self.displaced: dict[ReplicaKey, None] = {}
        """The sealed replicas that are readable only with blocks on former holders."""
        self.surplus = SurplusCollector(index.state, calls, poller, self.request_inspection)
        self._index = index
        self._calls = calls
        self._poller = poller
        self._servers = servers
        self._lost_servers, self._draining_servers = servers.lost, servers.draining
        self._retired_servers = servers.retired
        self._handle_inspection = handle_inspection
        self._queue: OrderedDict[int, None] = OrderedDict()
        self._search_ids: set[int] = set()
        self.former_holders: set[str] = set()
        """The servers that have lost cells to others, and so may hold the only copy of a block."""
        self._delayed: list[tuple[float, int]] = []
        self._batch: _Batch | None = None
        self._awaiting_answer: defaultdict[str, dict[int, None]] = defaultdict(dict)
        self._awaiting_space: defaultdict[str, dict[int, None]] = defaultdict(dict)
        """By server, the file ids to inspect again when it answers, and when it accepts writes."""

    def count_pending(self) -> int:
        return len(self._queue) + (len(self._batch.replicas) if self._batch else 0)

    def count_deferred(self) -> int:
        """The blocks that a failed disk lacks do not count: they are rebuilt only once its cells have moved."""
        refused = [file_ids for name, file_ids in self._awaiting_space.items() if name not in self._retired_servers]
        return sum(map(len, [*self._awaiting_answer.values(), *refused]))

    def request_inspection(self, file_id: int) -> None:
        self._queue[file_id] = None

    def schedule_inspection(self, due_at: float, file_id: int) -> None:
        heapq.heappush(self._delayed, (due_at, file_id))

    def discard_facts(self, replica: Replica) -> None:
        key = ReplicaKey(replica.file_id, replica.generation)
        self.sealed.pop(key, None)
        self.damaged.pop(key, None)
        self.displaced.pop(key, None)

    def handle_poll(self, server: SiteServer) -> None:
        name = server.endpoint.name
        if (server.status and not server.is_disk_slow) or name in self._lost_servers:
            self._queue.update(self._awaiting_answer.pop(name, {}))
        if server.is_writable or server.status is None:
            self._queue.update(self._awaiting_space.pop(name, {}))

    def start_inspections(self, now: float) -> None:
        while self._delayed and self._delayed[0][0] <= now:
            self.request_inspection(heapq.heappop(self._delayed)[1])
        if self._batch or not self._queue:
            return
        batch = self._batch = self._take_batch()
        keys = defaultdict(list)
        for replica, pieces in batch.replicas:
            names = dict.fromkeys([*pieces, *self.surplus.list_holders(replica.file_id)])
            for name in self._poller.servers if replica.file_id in batch.searched_ids else names:
                keys[name].append(get_piece_key(replica))
        skipped_names = self._list_skipped_servers(batch)
        for name, server_keys in keys.items():
            if name not in skipped_names and (server := self._poller.find_reachable(name)):
                batch.pending_servers.add(name)
                handle_reply = functools.partial(self._handle_reply, batch, name)
                self._calls.start_call(server.endpoint, DescribePieces(server_keys), handle_reply)
        self._finish_if_answered(now, batch)

    def _list_skipped_servers(self, batch: _Batch) -> set[str]:
        """A slow disk would delay every later batch, so it counts as silent unless a replica needs its blocks."""
        names = {name for name, server in self._poller.servers.items() if server.is_disk_slow}
        missing_names = names | self._servers.unavailable
        is_covered = names and all(self._servers.is_usable_without(each, missing_names) for each, _ in batch.replicas)
        return names if is_covered and not batch.searched_ids else set()

    def _take_batch(self) -> _Batch:
        batch, block_count = _Batch(), 0
        while self._queue and len(batch.replicas) < MAX_PIECES_PER_REQUEST and block_count < MAX_BATCH_BLOCK_COUNT:
            file_id = self._queue.popitem(last=False)[0]
            if file_id in self._search_ids:
                self._search_ids.remove(file_id)
                batch.searched_ids.add(file_id)
            replica = self._index.get_replica(file_id)
            if replica is not None and replica.state is not ReplicaState.DELETING:
                layout = self._index.state.layouts[replica.layout_id]
                batch.replicas.append((replica, map_expected_blocks(layout, replica.content_id, replica.size)))
                block_count += count_blocks(replica.size)
        return batch

    def _handle_reply(self, batch: _Batch, name: str, now: float, pieces: list[PieceInfo] | CostageError) -> None:
        batch.pending_servers.remove(name)
        if not isinstance(pieces, CostageError):
            batch.held_blocks[name] = {piece.key: piece.block_numbers for piece in pieces}
            batch.revisions[name] = pieces[0].revision if pieces else None
        self._finish_if_answered(now, batch)

    def _finish_if_answered(self, now: float, batch: _Batch) -> None:
        if batch.pending_servers:
            return
        self._batch = None
        for replica, pieces in batch.replicas:
            # The answers say nothing about a replica that changed, or came under new doubt, after they were requested.
            if replica.file_id in self._queue or self._index.get_replica(replica.file_id) != replica:
                continue
            self._judge_replica(replica, pieces, batch)
            if self.surplus.list_holders(replica.file_id):
                held = {name: blocks.get(get_piece_key(replica)) for name, blocks in batch.held_blocks.items()}
                self.surplus.handle_inspection(now, replica, pieces, held)
        self.surplus.start_deletions(batch.revisions)

    def _judge_replica(self, replica: Replica, pieces: dict[str, list[int]], batch: _Batch) -> None:
        lost: list[int] = []
        unknown: list[int] = []
        is_repairable = False
        key = get_piece_key(replica)
        for name, numbers in pieces.items():
            if name in batch.held_blocks:
                held_numbers = set(batch.held_blocks[name].get(key, ()))
                if not replica.size and key in batch.held_blocks[name]:
                    held_numbers.update(numbers)
                missing_numbers = [number for number in numbers if number not in held_numbers]
                lost += missing_numbers
                if missing_numbers and self._poller.servers[name].is_writable:
                    is_repairable = True
                elif missing_numbers:
                    self._awaiting_space[name][replica.file_id] = None
            elif name in self._lost_servers and not self._poller.find_reachable(name):
                lost += numbers
            else:
                unknown += numbers
                self._awaiting_answer[name][replica.file_id] = None
        layout = self._index.state.layouts[replica.layout_id]
        self.discard_facts(replica)
        if _is_readable_without(replica, layout, lost + unknown):
            self._handle_inspection(replica, InspectionResult(True, is_repairable, layout))
        elif replica.file_id in batch.searched_ids:
            source_layout = self._judge_search(replica, layout, lost, unknown, batch)
            if source_layout and replica.state is ReplicaState.SEALED:
                self.displaced[ReplicaKey(replica.file_id, replica.generation)] = None
            self._handle_inspection(replica, InspectionResult(False, is_repairable, source_layout))
        else:
            self._search_ids.add(replica.file_id)
            self.request_inspection(replica.file_id)

    def _judge_search(
        self, replica: Replica, layout: Layout, lost: list[int], unknown: list[int], batch: _Batch
    ) -> Layout | None:
        """Count the blocks on servers whose cells have moved: draining ones, and lost ones that have returned.

        Return the layout in which the replica is readable with them, if there is one.
        """
        key = get_piece_key(replica)
        if not replica.size and (names := [name for name, pieces in batch.held_blocks.items() if key in pieces]):
            return layout.relocate_blocks(replica.content_id, 0, {0: names[0]})
        found = {number: name for name, pieces in batch.held_blocks.items() for number in pieces.get(key, ())}
        if _is_readable_without(replica, layout, [number for number in lost + unknown if number not in found]):
            holders = {number: found[number] for number in lost + unknown if number in found}
            return layout.relocate_blocks(replica.content_id, replica.size, holders)
        candidates = (self.former_holders | self._draining_servers).intersection(self._poller.servers)
        if silent_names := sorted(candidates.difference(batch.held_blocks, self._lost_servers)):
            self._awaiting_answer[silent_names[0]][replica.file_id] = None
        elif replica.state is ReplicaState.SEALED and not _is_readable_without(
            replica, layout, list(set(lost) - found.keys())
        ):
            self.damaged[ReplicaKey(replica.file_id, replica.generation)] = None
        return None
