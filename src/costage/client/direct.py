"""Reads that the calling thread receives itself, for a process that reads as fast as it can from its own site.

Read-ahead has no idle time to use in such a process, and passing each block between two threads nearly doubles its
cost; see `journal/read-efficiency.md`. This path handles no fault: after any error or delay, the planner takes over.
"""

import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar, TypeVarTuple

from costage.client.reservation_monitor import ReservationMonitor, get_worker_thread_count
from costage.model.errors import IntegrityError
from costage.model.layout import BLOCK_SIZE, count_blocks
from costage.model.tags import TAG_SIZE, TAGS_SIZE, Buffer, TaggedBlock, count_pages, verify_block, verify_pages
from costage.protocol.block import MAX_READ_SIZE, Operation, PieceKey, encode_extents
from costage.transfer.blocking import BlockingConnection
from costage.transfer.parts import PartKey, get_part_length
from costage.transfer.reader import BlockReader
from costage.transfer.routes import STEERING_MARGIN
from costage.transfer.sources import ReplicaDescription, SourceFile

MIN_RATE = 200e6
MEASUREMENT_TIME = 0.2
MAX_PENDING_BLOCKS = 24
"""They wait in the sockets' buffers."""
RETRY_DELAYS = (0.5, 30.0)
_LEAD_TIME = 1.0
"""A job's process must also gain this much on its reserved rate in each measurement, so a stall cannot starve it."""
_REORDER_COUNT = 4
_IDLE_TIME = 1.0

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


@dataclass(slots=True)
class _PageRequest:
    connection: BlockingConnection
    keys: list[PartKey]
    offsets: list[int]
    """Where each part starts in the reply, and where the last ends."""


class DirectReader:
    """Thread-safe. It serves one call at a time, and the sequential reads of one owner."""

    def __init__(self, reader: BlockReader, monitor: ReservationMonitor) -> None:
        self._pool, self._estimates, self._monitor = reader.pool, reader.planner.routes.estimates, monitor
        self._lock = threading.Lock()
        self._connections: dict[str, BlockingConnection] = {}
        self._is_enabled = False
        self._measured_size, self._measured_at = 0, time.monotonic()
        self._retry_at, self._retry_delay = -math.inf, 0.0
        self._owner: object = None
        self._used_at = 0.0
        self._pending: deque[BlockingConnection] = deque()
        """The connection of each block that is requested for the owner, from `_next_number` on."""
        self._next_number = 0
        self._blocks: dict[int, bytes] = {}

    def record_read(self, now: float, length: int) -> None:
        if (duration := now - self._measured_at) >= MEASUREMENT_TIME:
            reserved_size = self._monitor.rate * get_worker_thread_count() * (duration + _LEAD_TIME)
            self._is_enabled = (
                self._measured_size >= max(MIN_RATE * duration, reserved_size)
                and now >= self._retry_at
                and not any(estimate.is_slow for estimate in list(self._estimates.values()))
            )
            self._measured_size, self._measured_at = 0, now
        self._measured_size += length

    def select_replica(self, owner: object, file: SourceFile) -> ReplicaDescription | None:
        """Return the replica that new requests of `owner` go to, or None if they go to the planner."""
        if not self._is_enabled or not (replicas := file.replicas) or file.relayed_layout:
            return None
        if self._pending and owner is not self._owner and time.monotonic() - self._used_at < _IDLE_TIME:
            return None
        return replicas[0] if replicas[0].layout.site == self._pool.site else None

    def has_block(self, owner: object, number: int) -> bool:
        return owner is self._owner and (0 <= number - self._next_number < len(self._pending) or number in self._blocks)

    def read_block(self, owner: object, file: SourceFile, number: int, window: int, is_whole: bool) -> bytes | None:
        """Return a verified block or None, and request up to `window` blocks. It is kept unless `is_whole` is set."""
        return self._run_locked(owner is self._owner, self._read_block, owner, file, number, window, is_whole)

    def read_pages(self, file: SourceFile, keys: list[PartKey], store_part: Callable[[int, Buffer], None]) -> bool:
        """Pass the number and the verified data of each part to `store_part`, and return whether all arrived."""
        if self.select_replica(None, file) is None:
            return False
        return bool(self._run_locked(False, self._read_pages, file, keys, store_part))

    def release_blocks(self, owner: object) -> None:
        if owner is self._owner:
            self._run_locked(False, self._set_owner, None, 0)

    def close_connections(self) -> None:
        self._pending.clear()
        while self._connections:
            self._connections.popitem()[1].close()

    def _run_locked(
        self, may_wait: bool, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result | None:
        if not self._lock.acquire(timeout=STEERING_MARGIN * may_wait):
            return None
        try:
            return function(*arguments)
        except BaseException as error:
            self.close_connections()
            if not isinstance(error, OSError | IntegrityError):
                raise
            self._suspend_requests()
            return None
        finally:
            self._lock.release()

    def _suspend_requests(self) -> None:
        self._is_enabled = False
        if (now := time.monotonic()) >= self._retry_at:
            is_repeated = now - self._retry_at < _IDLE_TIME
            self._retry_delay = min(2 * self._retry_delay, RETRY_DELAYS[1]) if is_repeated else RETRY_DELAYS[0]
            self._retry_at = now + self._retry_delay

    def _set_owner(self, owner: object, next_number: int) -> None:
        if self._pending:
            self.close_connections()
        self._owner, self._next_number, self._blocks = owner, next_number, {}

    def _get_connection(self, file: SourceFile, replica: ReplicaDescription, number: int) -> BlockingConnection:
        name = replica.layout.get_server(file.content_id, number)
        if (connection := self._connections.get(name)) is None:
            if (server := file.servers.get(name)) is None:
                raise ConnectionError(f"block server {name} is unreachable")
            connection = self._connections[name] = BlockingConnection(server)
        return connection

    def _read_block(self, owner: object, file: SourceFile, number: int, window: int, is_whole: bool) -> bytes | None:
        replica = self.select_replica(owner, file)
        if not self.has_block(owner, number):
            if replica is None or (owner is self._owner and 0 < self._next_number - number <= _REORDER_COUNT):
                return None
            self._set_owner(owner, number)
        self._used_at = time.monotonic()
        if replica is not None:
            self._request_blocks(file, replica, min(window, MAX_PENDING_BLOCKS))
        while number not in self._blocks:
            length = min(BLOCK_SIZE, file.size - self._next_number * BLOCK_SIZE)
            tags, data = self._receive_reply(self._pending.popleft(), TAGS_SIZE, length)
            if not verify_block(file.content_id, TaggedBlock(self._next_number, data, tags)):
                raise IntegrityError(f"block {self._next_number} does not match its checksum")
            self._blocks[self._next_number] = data
            self._blocks.pop(self._next_number - _REORDER_COUNT - 1, None)
            self._next_number += 1
        return self._blocks.pop(number) if is_whole else self._blocks[number]

    def _request_blocks(self, file: SourceFile, replica: ReplicaDescription, window: int) -> None:
        # In a batch, a server wakes once for several blocks.
        if len(self._pending) > window // 2:
            return
        key, end = PieceKey(file.content_id, replica.generation), self._next_number + window
        for number in range(self._next_number + len(self._pending), min(end, count_blocks(file.size))):
            self._pending.append(self._get_connection(file, replica, number))
            self._pending[-1].queue_request(Operation.READ_BLOCK, key, file.grant, number)
        for connection in dict.fromkeys(self._pending):
            connection.send_requests(self._pool.capability)

    def _read_pages(self, file: SourceFile, keys: list[PartKey], store_part: Callable[[int, Buffer], None]) -> bool:
        # The planner verifies a whole block with one hash, which outweighs its overhead from the second block on.
        if (replica := self.select_replica(None, file)) is None or sum([not runs for _, runs in keys]) > 1:
            return False
        self._set_owner(None, 0)
        requests: list[_PageRequest] = []
        open_requests: dict[BlockingConnection, _PageRequest] = {}
        for number, page_runs in keys:
            runs = page_runs or ((0, replica.layout.get_block_length(file.size, number)),)
            connection, length = self._get_connection(file, replica, number), get_part_length(runs, 0)
            if (request := open_requests.get(connection)) is None or request.offsets[-1] + length > MAX_READ_SIZE:
                request = open_requests[connection] = _PageRequest(connection, [], [0])
                requests.append(request)
            request.keys.append((number, runs))
            request.offsets.append(request.offsets[-1] + length)
        key = PieceKey(file.content_id, replica.generation)
        for request in requests:
            body = encode_extents([(number, *run) for number, runs in request.keys for run in runs])
            request.connection.queue_request(Operation.READ_PAGES, key, file.grant, body=body)
            request.connection.send_requests(self._pool.capability)
        for request in requests:
            length = request.offsets[-1]
            tags, data = self._receive_reply(request.connection, count_pages(length) * TAG_SIZE, length)
            if not verify_pages(file.content_id, request.keys, data, tags):
                raise IntegrityError("pages do not match their checksums")
            view = memoryview(data)
            for (number, _), (start, end) in zip(request.keys, itertools.pairwise(request.offsets), strict=True):
                store_part(number, view[start:end])
        return True

    def _receive_reply(self, connection: BlockingConnection, tags_length: int, length: int) -> tuple[bytes, bytes]:
        reply = connection.receive_reply(tags_length, length)
        if connection.queue_delay > 2 * STEERING_MARGIN:
            self._suspend_requests()
        return reply
