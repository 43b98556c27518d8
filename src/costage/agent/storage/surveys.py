"""Asks the servers of all sites which blocks of a file they hold, when no single replica suffices as a source."""

import functools
import math
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from costage.agent.storage.calls import CallTable
from costage.agent.storage.inspections import MAX_BATCH_BLOCK_COUNT
from costage.agent.storage.replica_index import SiteReplicaIndex, get_piece_key
from costage.agent.storage.servers import ServerPoller
from costage.model.errors import CostageError
from costage.model.placement import ServerIndex, is_scattered
from costage.model.records import Replica, ReplicaState
from costage.model.striping.geometry import count_blocks
from costage.model.striping.health import Holding, is_recoverable, map_expected_blocks
from costage.protocol.api.service_api import ReplicaKey
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import MAX_PIECES_PER_REQUEST, CopyReplica, CopyServer, DescribePieces, PieceInfo

RETRY_DELAY = 2.0


@dataclass
class _Batch:
    files: dict[int, list[Replica]] = field(default_factory=dict)
    """By file id, the readable replicas."""
    pending_count: int = 0
    answered_servers: set[str] = field(default_factory=set)
    silent_sites: set[str] = field(default_factory=set)
    """The sites of the servers that count as reachable, but did not answer."""
    pieces: defaultdict[tuple[str, PieceKey], dict[str, list[int]]] = field(default_factory=lambda: defaultdict(dict))
    """By site and key, then by server, the block numbers."""


class Surveyor:
    """A result is renewed at each change of a server, and every `interval`, until the file's replicas change."""

    def __init__(
        self,
        index: SiteReplicaIndex,
        calls: CallTable,
        poller: ServerPoller,
        servers: ServerIndex,
        interval: float,
        handle_recoverable: Callable[[int], None],
    ) -> None:
        self.unrecoverable: dict[int, ReplicaKey] = {}
        """By file id."""
        self._index = index
        self._state = index.state
        self._calls = calls
        self._poller = poller
        self._servers = servers
        self._interval = interval
        self._handle_recoverable = handle_recoverable
        self._sources: dict[int, list[CopyReplica]] = {}
        """By file id, the result of the latest survey; empty unless it found every block."""
        self._queue: OrderedDict[int, None] = OrderedDict()
        self._batch: _Batch | None = None
        self._inconclusive_ids: dict[int, None] = {}
        self._renewal_time = self._retry_time = -math.inf

    def find_sources(self, file_id: int) -> list[CopyReplica]:
        """Return replicas that together give every block. If none are known, start a survey."""
        if file_id not in self._sources and self._list_readable_replicas(file_id):
            self._sources[file_id], self._queue[file_id] = [], None
        return self._sources.get(file_id, [])

    def list_endpoints(self, replicas: Iterable[CopyReplica]) -> list[CopyServer]:
        """Return the reachable servers of the layouts of `replicas`."""
        names = dict.fromkeys(name for replica in replicas for name in replica.layout.servers)
        return list(filter(None, map(self._find_endpoint, names)))

    def handle_replica_change(self, replica: Replica) -> None:
        if replica.is_damaged or replica.state is ReplicaState.DELETING or replica.file_id in self._sources:
            self.invalidate_survey(replica.file_id)

    def invalidate_survey(self, file_id: int) -> None:
        self._sources.pop(file_id, None)
        self.unrecoverable.pop(file_id, None)
        # The broker recalls a scattered file only after an inspection, so it is surveyed even if no copy needs it.
        if self._index.get_replica(file_id) and is_scattered(self._state.files.list_replicas(file_id)):
            self.find_sources(file_id)

    def handle_server_change(self) -> None:
        self._renewal_time = -math.inf
        self.unrecoverable.clear()

    def start_surveys(self, now: float) -> None:
        if now >= self._renewal_time:
            self._renewal_time = now + self._interval
            self._queue.update(dict.fromkeys(self._sources))
        if now >= self._retry_time:
            self._retry_time = now + RETRY_DELAY
            self._queue.update(self._inconclusive_ids)
            self._inconclusive_ids.clear()
        if self._batch or not self._queue:
            return
        batch = self._batch = self._take_batch()
        keys = defaultdict(list)
        for replicas in batch.files.values():
            for replica in replicas:
                keys[replica.site].append(get_piece_key(replica))
        # Every server of a site is asked, since a block stays on its former server until it is rebuilt.
        for name, server in self._state.servers.items():
            if server.site in keys and (endpoint := self._find_endpoint(name)):
                batch.pending_count += 1
                handle_reply = functools.partial(self._handle_reply, batch, endpoint)
                self._calls.start_call(endpoint, DescribePieces(keys[server.site]), handle_reply)
        self._finish_if_answered(batch)

    def _find_endpoint(self, name: str) -> CopyServer | None:
        if server := self._poller.servers.get(name):
            return server.endpoint if server.status else None
        record = self._state.servers[name]
        return CopyServer(name, record.site, record.address, record.rate) if record.is_reachable else None

    def _list_readable_replicas(self, file_id: int) -> list[Replica]:
        return [replica for replica in self._state.files.list_replicas(file_id) if replica.is_readable]

    def _take_batch(self) -> _Batch:
        batch, block_count = _Batch(), 0
        while self._queue and len(batch.files) < MAX_PIECES_PER_REQUEST and block_count < MAX_BATCH_BLOCK_COUNT:
            file_id = self._queue.popitem(last=False)[0]
            if file_id in self._sources and (replicas := self._list_readable_replicas(file_id)):
                batch.files[file_id] = replicas
                block_count += len(replicas) * count_blocks(replicas[0].size)
        return batch

    def _handle_reply(
        self, batch: _Batch, server: CopyServer, now: float, reply: list[PieceInfo] | CostageError
    ) -> None:
        batch.pending_count -= 1
        if isinstance(reply, CostageError):
            batch.silent_sites.add(server.site)
        else:
            batch.answered_servers.add(server.name)
            for piece in reply:
                batch.pieces[server.site, piece.key][server.name] = piece.block_numbers
        self._finish_if_answered(batch)

    def _finish_if_answered(self, batch: _Batch) -> None:
        if batch.pending_count:
            return
        self._batch = None
        for file_id, replicas in batch.files.items():
            # The answers say nothing about a file that changed after they were requested.
            if file_id in self._sources and file_id not in self._queue:
                self._judge_file(file_id, replicas, batch)

    def _judge_file(self, file_id: int, replicas: list[Replica], batch: _Batch) -> None:
        sources, confirmed, possible = zip(*(self._locate_blocks(replica, batch) for replica in replicas), strict=True)
        size, states = replicas[0].size, {replica.state for replica in replicas}
        self._sources[file_id] = []
        self.unrecoverable.pop(file_id, None)
        if is_recoverable(size, confirmed):
            self._sources[file_id] = sorted(sources, key=lambda source: source.layout.site != self._index.site)
            self._handle_recoverable(file_id)
        elif any(replica.site in batch.silent_sites for replica in replicas):
            self._inconclusive_ids[file_id] = None
        elif ReplicaState.SEALED not in states and ReplicaState.DAMAGED in states:
            own = self._index.get_replica(file_id)
            if own and not is_recoverable(size, possible):
                self.unrecoverable[file_id] = ReplicaKey(file_id, own.generation)

    def _locate_blocks(self, replica: Replica, batch: _Batch) -> tuple[CopyReplica, Holding, Holding]:
        """Return the replica as a source, the blocks that it holds, and those that it may hold on silent servers."""
        layout, pieces = self._state.layouts[replica.layout_id], batch.pieces[replica.site, get_piece_key(replica)]
        held = {name: set(numbers) if replica.size else {0} for name, numbers in pieces.items()}
        holders = {number: name for name, numbers in held.items() for number in numbers}
        moved: dict[int, str] = {}
        unconfirmed: set[int] = set()
        lost: set[int] = set()
        for name, numbers in map_expected_blocks(layout, replica.content_id, replica.size).items():
            absent = set(numbers).difference(held.get(name, ()))
            moved |= {number: holders[number] for number in absent & holders.keys()}
            unconfirmed |= absent - holders.keys()
            if name in batch.answered_servers or name in self._servers.lost:
                lost |= absent - holders.keys()
        source = CopyReplica(replica.generation, layout.relocate_blocks(replica.content_id, replica.size, moved))
        return source, Holding(layout, unconfirmed), Holding(layout, lost)
