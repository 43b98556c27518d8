"""Reads that the calling thread receives itself, for a process that reads fast or often from its own site.

Read-ahead has no idle time to use in such a process, and passing each block between two threads nearly doubles its
cost; see `journal/read-efficiency.md`. This path handles no fault: after any error or delay, the planner takes over.
"""

import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import cached_property
from typing import TypeVar, TypeVarTuple

from costage.client.fragments import Fragment, plan_parts
from costage.client.reservation_monitor import ReservationMonitor
from costage.client.worker_share import get_worker_thread_count
from costage.model.errors import IntegrityError
from costage.model.striping.geometry import count_blocks, get_block_extent
from costage.model.striping.tags import TAG_SIZE, TAGS_SIZE, PageBuffer, TaggedBlock, compute_page_seeds, verify_block
from costage.protocol.block import MAX_READ_SIZE, Operation, PieceKey, encode_extents
from costage.transfer.blocking import BlockingConnection, SilentServerError, iterate_readable_connections
from costage.transfer.parts import WHOLE_BLOCK, PartKey, get_part_length
from costage.transfer.reader import BlockReader
from costage.transfer.routes import STEERING_MARGIN
from costage.transfer.sources import ReplicaDescription, SourceFile

MIN_RATE = 200e6
MEASUREMENT_TIME = 0.2
MIN_READ_COUNT = 20
"""With this many reads in one measurement, each worker's unbuffered reads are direct at any rate."""
MAX_PENDING_BLOCKS = 24
"""They wait in the sockets' buffers."""
RETRY_DELAYS = (0.5, 30.0)
_LEAD_TIME = 1.0
"""A job's process must also gain this much on its reserved rate in each measurement, so a stall cannot starve it."""
_REORDER_COUNT = 4
_IDLE_TIME = 1.0
_SILENT_SERVER_DELAY = 0.2

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


class _PageRequest:
    __slots__ = ("_seeds", "_slices", "keys", "length", "positions")

    def __init__(self) -> None:
        self.keys: list[PartKey] = []
        self.positions: list[int] = []
        """The offset of each part in the reply."""
        self.length = 0

    def prepare_reply(self, content_id: int, slices: dict[int, list[slice]]) -> None:
        """Do all work that needs no data, so that it overlaps with the server's latency."""
        self._seeds = compute_page_seeds(content_id, self.keys)[0]
        self._slices = {
            number: [slice(position + each.start, position + each.stop) for each in slices[number]]
            for (number, _), position in zip(self.keys, self.positions, strict=True)
        }

    def receive_chunks(self, connection: BlockingConnection, buffer: PageBuffer) -> dict[int, list[bytes]]:
        """Return a verified copy of each fragment, by block number."""
        tags = connection.receive_reply_into(len(self._seeds) * TAG_SIZE, buffer.view[: self.length])
        if not buffer.verify_pages(self._seeds, self.length, tags):
            raise IntegrityError("pages do not match their checksums")
        copy_slice = buffer.memory.__getitem__
        return {number: list(map(copy_slice, slices)) for number, slices in self._slices.items()}


class DirectReader:
    """Thread-safe. It serves one call at a time, and the sequential reads of one owner."""

    def __init__(self, reader: BlockReader, monitor: ReservationMonitor) -> None:
        self._pool, self._estimates, self._monitor = reader.pool, reader.planner.routes.estimates, monitor
        self._lock = threading.Lock()
        self._connections: dict[str, BlockingConnection] = {}
        self._has_high_rate = self._is_enabled = False
        self._measured_size, self._read_count, self._measured_at = 0, 0, time.monotonic()
        self._thread_count = get_worker_thread_count()
        self._retry_at, self._retry_delay = -math.inf, 0.0
        self._owner: object = None
        self._used_at = 0.0
        self._pending: deque[BlockingConnection] = deque()
        """The connection of each block that is requested for the owner, from `_next_number` on."""
        self._next_number = 0
        self._blocks: dict[int, bytes] = {}

    def record_read(self, now: float, length: int) -> None:
        if (duration := now - self._measured_at) >= MEASUREMENT_TIME:
            reserved_size = self._monitor.rate * self._thread_count * (duration + _LEAD_TIME)
            self._has_high_rate = self._measured_size >= max(MIN_RATE * duration, reserved_size)
            self._update_state(now)
            self._measured_size, self._read_count, self._measured_at = 0, 0, now
        elif self._read_count == MIN_READ_COUNT * self._thread_count:
            self._update_state(now)
        self._measured_size += length
        self._read_count += 1

    def assume_high_rate(self, now: float) -> None:
        """Serve sequential reads at once, until the next measurement."""
        self._measured_size, self._read_count, self._measured_at, self._has_high_rate = 0, 0, now, True
        self._update_state(now)

    def select_replica(self, owner: object, file: SourceFile) -> ReplicaDescription | None:
        """Return the replica that new requests of `owner` go to, or None if they go to the planner."""
        if not self._is_enabled or not (replicas := file.replicas) or file.relayed_layout:
            return None
        if owner is not None and not self._has_high_rate:
            return None
        if self._pending and owner is not self._owner and time.monotonic() - self._used_at < _IDLE_TIME:
            return None
        return replicas[0] if replicas[0].layout.site == self._pool.site else None

    def has_block(self, owner: object, number: int) -> bool:
        return owner is self._owner and (0 <= number - self._next_number < len(self._pending) or number in self._blocks)

    def read_block(self, owner: object, file: SourceFile, number: int, window: int, is_whole: bool) -> bytes | None:
        """Return a verified block or None, and request up to `window` blocks. It is kept unless `is_whole` is set."""
        return self._run_locked(owner is self._owner, self._read_block, owner, file, number, window, is_whole)

    def read_fragments(self, file: SourceFile, fragments: list[Fragment]) -> list[bytes] | None:
        """Return the verified bytes of each fragment, or None if the planner must read them."""
        if (replica := self.select_replica(None, file)) is None:
            return None
        return self._run_locked(False, self._read_fragments, file, replica, fragments)

    def release_blocks(self, owner: object) -> None:
        if owner is self._owner:
            self._run_locked(False, self._set_owner, None, 0)

    def close_connections(self) -> None:
        self._pending.clear()
        while self._connections:
            self._connections.popitem()[1].close()

    def _update_state(self, now: float) -> None:
        self._is_enabled = (
            (self._has_high_rate or self._read_count >= MIN_READ_COUNT * self._thread_count)
            and now >= self._retry_at
            and not any(estimate.is_slow for estimate in list(self._estimates.values()))
        )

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
            if isinstance(error, SilentServerError) and (estimate := self._estimates.get(error.args[0])):
                # Otherwise the planner would wait for the same server again.
                estimate.delay = max(estimate.delay, _SILENT_SERVER_DELAY)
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
            _, length = get_block_extent(file.size, self._next_number)
            connection = self._pending.popleft()
            tags, data = connection.receive_reply(TAGS_SIZE, length)
            self._check_queue_delay(connection)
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

    @cached_property
    def _page_buffer(self) -> PageBuffer:
        return PageBuffer(MAX_READ_SIZE)

    def _read_fragments(
        self, file: SourceFile, replica: ReplicaDescription, fragments: list[Fragment]
    ) -> list[bytes] | None:
        keys, slices = plan_parts(fragments, file.size)
        # The planner verifies a whole block with one hash, which outweighs its overhead from the second block on.
        if [runs for _, runs in keys].count(WHOLE_BLOCK) > 1:
            return None
        self._set_owner(None, 0)
        requests = self._request_pages(file, replica, keys)
        for request in itertools.chain(*requests.values()):
            request.prepare_reply(file.content_id, slices)
        chunks: dict[int, list[bytes]] = {}
        for connection in iterate_readable_connections(requests):
            for request in requests[connection]:
                chunks |= request.receive_chunks(connection, self._page_buffer)
                self._check_queue_delay(connection)
        return [chunk for number in slices for chunk in chunks[number]]

    def _request_pages(
        self, file: SourceFile, replica: ReplicaDescription, keys: list[PartKey]
    ) -> dict[BlockingConnection, list[_PageRequest]]:
        requests: dict[BlockingConnection, list[_PageRequest]] = {}
        for number, part_runs in keys:
            runs = part_runs or ((0, replica.layout.get_block_length(file.size, number)),)
            length, group = (
                get_part_length(runs, 0),
                requests.setdefault(self._get_connection(file, replica, number), []),
            )
            if not group or group[-1].length + length > MAX_READ_SIZE:
                group.append(_PageRequest())
            request = group[-1]
            request.keys.append((number, runs))
            request.positions.append(request.length)
            request.length += length
        key = PieceKey(file.content_id, replica.generation)
        for connection, group in requests.items():
            for request in group:
                body = encode_extents(
                    [(number, offset, length) for number, runs in request.keys for offset, length in runs]
                )
                connection.queue_request(Operation.READ_PAGES, key, file.grant, body=body)
            connection.send_requests(self._pool.capability)
        return requests

    def _check_queue_delay(self, connection: BlockingConnection) -> None:
        if connection.queue_delay > 2 * STEERING_MARGIN:
            self._suspend_requests()
