"""Has the send process write spool files as replicas. A large file travels while the drive is still reading it.

Parity, TLS and the servers' connections are in that process, so they never hold the GIL that the drive's thread needs.
"""

import asyncio
import contextlib
import itertools
import logging
import socket
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from costage.model.errors import InternalError, UnavailableError
from costage.model.records import ClusterMap, FileInfo, ReplicaLocation
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, count_blocks
from costage.model.striping.tags import TaggedBlock
from costage.mover import send_channel
from costage.mover.send_channel import Channel
from costage.mover.spool import RecallSpool, SpoolDamagedError, SpoolReader
from costage.protocol.api.mover_api import MoverOrders

MIN_STREAMED_SIZE = 32 * BLOCK_SIZE
"""A drive reads a smaller file in less than 0.1 s."""


@contextlib.asynccontextmanager
async def start_send_process(config_path: Path, name: str) -> AsyncIterator[Channel]:
    connection, child_connection = socket.socketpair()
    arguments = "--config", str(config_path), "--name", name, "--log-level", str(logging.getLogger().level)
    with child_connection:
        # In its own session, it gets no signal from a terminal, and ends only with the mover.
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            "-Pm",
            "costage.mover.send_process",
            *arguments,
            stdin=child_connection.fileno(),
            start_new_session=True,
        )
    try:
        with contextlib.closing(await Channel.open_socket(connection)) as channel:
            yield channel
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


@dataclass
class _TapeRead:
    """One attempt to read a file."""

    file: FileInfo
    is_verified: bool = False
    """Its blocks have matched the archive's checksum."""


@dataclass
class Send:
    send_id: int
    destination: ReplicaLocation
    read: _TapeRead | None
    seal_error: asyncio.Future[Exception | None] = field(default_factory=asyncio.Future)
    has_all_pieces: asyncio.Future[bool] = field(default_factory=asyncio.Future)


class Sender:
    """Create it inside the event loop."""

    def __init__(self, channel: Channel, spool: RecallSpool) -> None:
        self._channel = channel
        self._spool = spool
        self._loop = asyncio.get_running_loop()
        self._cluster_map: ClusterMap | None = None
        self._send_ids = itertools.count()
        self._sends: dict[int, Send] = {}
        """By send id, until the send process has ended them."""
        self._readers: dict[int, SpoolReader] = {}
        """Likewise. Each keeps the spool from overwriting its file, also after a deletion."""
        self._destinations: dict[int, ReplicaLocation | None] = {}
        self._early_sends: dict[int, Send] = {}
        """Like `_destinations`, by content id."""

    async def receive_results(self) -> None:
        async for message in self._channel.receive_messages():
            match message:
                case send_channel.SendSealed(send_id):
                    self._sends[send_id].seal_error.set_result(None)
                case send_channel.SendEnded(send_id, error, is_spool_damaged):
                    if not (send := self._sends.pop(send_id)).seal_error.done():
                        send.seal_error.set_result((SpoolDamagedError if is_spool_damaged else UnavailableError)(error))
                    if not send.has_all_pieces.cancelled():
                        send.has_all_pieces.set_result(not error)
                    del self._readers[send_id]
        raise InternalError("the mover's send process has ended: a restart of the mover resumes from its spool")

    def handle_orders(self, orders: MoverOrders) -> None:
        if orders.cluster_map != self._cluster_map:
            self._cluster_map = orders.cluster_map
            self._channel.send_message(send_channel.SetClusterMap(orders.cluster_map))
        self._destinations = {order.file.content_id: order.destination for order in orders.orders}
        for content_id, send in list(self._early_sends.items()):
            if send.destination != self._destinations.get(content_id):
                self._cancel_early_send(content_id)

    @contextlib.contextmanager
    def follow_read(self, file: FileInfo) -> Iterator[Callable[[TaggedBlock], None]]:
        """On the drive's thread, yield the receiver of a read's blocks. An exception discards those that were sent."""
        read = _TapeRead(file)

        def call_on_loop(function: Callable[..., None], *arguments: object) -> None:
            with contextlib.suppress(RuntimeError):  # The loop is closed if the process is exiting.
                self._loop.call_soon_threadsafe(function, *arguments)

        def handle_block(block: TaggedBlock) -> None:
            if file.size >= MIN_STREAMED_SIZE:
                if block.number == 0:
                    call_on_loop(self._start_early_send, read)
                if (count := block.number + 1) % MAX_DATA_COUNT == 0 or count == count_blocks(file.size):
                    call_on_loop(self._extend_early_send, read, count)

        try:
            yield handle_block
        except BaseException:
            call_on_loop(self._cancel_early_send, file.content_id)
            raise
        read.is_verified = True

    async def send_file(self, file: FileInfo, destination: ReplicaLocation) -> Send:
        """Return once the verified spool file is a sealed replica at `destination`."""
        send = self._early_sends.get(file.content_id)
        # An early send that has failed is repeated, and only that attempt's error is reported.
        if (
            send
            and send.read
            and send.read.is_verified
            and send.destination == destination
            and not send.seal_error.done()
        ):
            del self._early_sends[file.content_id]
            self._channel.send_message(send_channel.CommitSend(send.send_id))
        else:
            self._cancel_early_send(file.content_id)
            send = self._start_send(file, destination)
        try:
            if error := await asyncio.shield(send.seal_error):
                raise error
        except asyncio.CancelledError:
            self._channel.send_message(send_channel.CancelSend(send.send_id))
            raise
        return send

    def _start_send(self, file: FileInfo, destination: ReplicaLocation, read: _TapeRead | None = None) -> Send:
        send = Send(next(self._send_ids), destination, read)
        self._readers[send.send_id] = self._spool.open_file(file)
        self._sends[send.send_id] = send
        self._channel.send_message(send_channel.StartSend(send.send_id, file, destination, is_verified=read is None))
        return send

    def _start_early_send(self, read: _TapeRead) -> None:
        self._cancel_early_send(read.file.content_id)
        # After its verification, `send_file` may already have started another send.
        if (destination := self._destinations.get(read.file.content_id)) and not read.is_verified:
            with contextlib.suppress(SpoolDamagedError, OSError):
                self._early_sends[read.file.content_id] = self._start_send(read.file, destination, read)

    def _extend_early_send(self, read: _TapeRead, block_count: int) -> None:
        if (send := self._early_sends.get(read.file.content_id)) and send.read is read:
            self._channel.send_message(send_channel.ExtendSend(send.send_id, block_count))

    def _cancel_early_send(self, content_id: int) -> None:
        if send := self._early_sends.pop(content_id, None):
            self._channel.send_message(send_channel.CancelSend(send.send_id))
