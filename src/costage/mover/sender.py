"""Writes spool files as replicas. The blocks of a large file travel while the drive is still reading it."""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from costage.model.records import ClusterMap, FileInfo, ReplicaLocation, ServerState
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, count_blocks
from costage.model.striping.tags import TaggedBlock
from costage.mover.send_rates import SendRates
from costage.mover.spool import RecallSpool
from costage.protocol.block import PieceKey
from costage.protocol.mover_api import MoverOrders
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import ReplicaWriter, StragglerSet, cancel_tasks

MIN_STREAMED_SIZE = 32 * BLOCK_SIZE
"""A drive reads a smaller file in less than 0.1 s."""
_RECENT_BLOCK_COUNT = 64
"""A sender that is at most this far behind the drive does not read the spool."""


class _TapeRead:
    """The blocks of one attempt to read a file. Only `add_block` runs outside the event loop."""

    def __init__(self, file: FileInfo, loop: asyncio.AbstractEventLoop) -> None:
        self.file = file
        self.is_verified = False
        """These blocks have matched the archive's checksum."""
        self.recent_blocks: dict[int, TaggedBlock] = {}
        self._loop = loop
        self._block_count = 0
        self._has_grown = asyncio.Event()

    def add_block(self, block: TaggedBlock) -> None:
        self.recent_blocks[block.number] = block
        self.recent_blocks.pop(block.number - _RECENT_BLOCK_COUNT, None)
        self._block_count = block.number + 1
        if self._block_count % MAX_DATA_COUNT == 0 or self._block_count == count_blocks(self.file.size):
            with contextlib.suppress(RuntimeError):  # The loop is closed if the process is exiting.
                self._loop.call_soon_threadsafe(self._has_grown.set)

    async def take_block(self, number: int) -> TaggedBlock | None:
        """Wait until the spool has the block, and return it if it is still in memory."""
        while number >= self._block_count:
            self._has_grown.clear()
            await self._has_grown.wait()
        return self.recent_blocks.pop(number, None)


@dataclass
class _EarlySend:
    read: _TapeRead
    destination: ReplicaLocation
    may_commit: asyncio.Event
    task: asyncio.Task[ReplicaWriter]


class Sender:
    """Create it inside the event loop."""

    def __init__(self, pool: ConnectionPool, spool: RecallSpool, send_rates: SendRates, slot_count: int = 2) -> None:
        """`slot_count` files a site are sent at a time. More would delay each other, and then fsync together."""
        self._pool = pool
        self._spool = spool
        self._send_rates = send_rates
        self._loop = asyncio.get_running_loop()
        self._cluster_map = ClusterMap({}, {})
        self._destinations: dict[int, ReplicaLocation | None] = {}
        self._early_sends: dict[int, _EarlySend] = {}
        """Like `_destinations`, by content id."""
        self._recent_reads: deque[_TapeRead] = deque()
        self._send_slots = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(slot_count))
        self._stragglers = StragglerSet()

    def handle_orders(self, orders: MoverOrders) -> None:
        self._cluster_map = orders.cluster_map
        self._destinations = {order.file.content_id: order.destination for order in orders.orders}
        for content_id, send in list(self._early_sends.items()):
            if send.destination != self._destinations.get(content_id):
                self._cancel_early_send(content_id)

    @contextlib.contextmanager
    def follow_read(self, file: FileInfo) -> Iterator[Callable[[TaggedBlock], None]]:
        """On the drive's thread, yield the receiver of a read's blocks. An exception discards those that were sent."""
        read = _TapeRead(file, self._loop)

        def call_on_loop(function: Callable[..., None], argument: object) -> None:
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(function, argument)

        def handle_block(block: TaggedBlock) -> None:
            if file.size >= MIN_STREAMED_SIZE:
                read.add_block(block)
                if block.number == 0:
                    call_on_loop(self._start_early_send, read)

        try:
            yield handle_block
        except BaseException:
            call_on_loop(self._cancel_early_send, file.content_id)
            raise
        read.is_verified = True

    async def send_file(self, file: FileInfo, destination: ReplicaLocation) -> ReplicaWriter:
        """Return once the verified spool file is a sealed replica at `destination`."""
        send = self._early_sends.get(file.content_id)
        if send and send.read.is_verified and send.destination == destination and not send.task.done():
            del self._early_sends[file.content_id]
            send.may_commit.set()
            return await send.task
        self._cancel_early_send(file.content_id)
        return await self._write_replica(file, destination)

    async def aclose(self) -> None:
        await cancel_tasks([send.task for send in self._early_sends.values()])
        await self._stragglers.drain(0)

    def _start_early_send(self, read: _TapeRead) -> None:
        # Files may wait for a slow link, and only the latest two keep blocks in memory.
        self._recent_reads.append(read)
        if len(self._recent_reads) > 2:
            self._recent_reads.popleft().recent_blocks.clear()
        self._cancel_early_send(read.file.content_id)
        # After its verification, `send_file` may already have started another send.
        if (destination := self._destinations.get(read.file.content_id)) and not read.is_verified:
            may_commit = asyncio.Event()
            task = asyncio.create_task(self._write_replica(read.file, destination, read, may_commit))
            # `send_file` repeats a send that has failed, and reports its own error.
            task.add_done_callback(lambda _: task.cancelled() or task.exception())
            self._early_sends[read.file.content_id] = _EarlySend(read, destination, may_commit, task)

    def _cancel_early_send(self, content_id: int) -> None:
        if send := self._early_sends.pop(content_id, None):
            send.task.cancel()

    async def _write_replica(
        self,
        file: FileInfo,
        destination: ReplicaLocation,
        read: _TapeRead | None = None,
        may_commit: asyncio.Event | None = None,
    ) -> ReplicaWriter:
        readers = [self._spool.open_file(file)]

        async def read_block(number: int) -> TaggedBlock:
            block = await read.take_block(number) if read else None
            return block or await readers[0].read_block(number)

        servers, pacer = self._cluster_map.servers, self._send_rates.pacers[destination.site]
        pacer.server_rates = {name: server.rate for name, server in servers.items()}
        writer = ReplicaWriter(
            self._pool,
            self._cluster_map.layouts[destination.layout_id],
            {name: server for name, server in servers.items() if server.state is ServerState.UP},
            PieceKey(file.content_id, destination.generation),
            file.size,
            read_block,
            send_slots=self._send_slots[destination.site],
            pacer=pacer,
            may_commit=may_commit,
        )
        with self._send_rates.track_send(destination.site, file.size):
            await writer.seal(self._stragglers, on_finished=readers.clear)
        return writer
