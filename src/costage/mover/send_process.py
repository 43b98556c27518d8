"""A mover's child process, which reads spool files and writes them as replicas. Its standard input is the channel."""

import argparse
import asyncio
import functools
import logging
import os
import signal
import socket
import sys
from collections import defaultdict
from pathlib import Path

from costage.model.config import load_config
from costage.model.errors import CostageError
from costage.model.records import ClusterMap, ServerState
from costage.model.striping.geometry import count_blocks
from costage.model.striping.tags import TaggedBlock
from costage.mover import send_channel
from costage.mover.send_channel import Channel, StartSend
from costage.mover.send_rates import SendRates
from costage.mover.spool import SpoolDamagedError, SpoolReader, get_spool_directory, get_spool_paths
from costage.protocol.auth.capabilities import load_authority
from costage.protocol.auth.tls import create_client_context
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.block.frames import PieceKey
from costage.protocol.event_loop import create_event_loop
from costage.protocol.rpc.async_client import AsyncRpcClient
from costage.protocol.service_log import configure_logging
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import ReplicaWriter, StragglerSet, cancel_tasks

SLOT_COUNT = 2
"""This many files a site are sent at a time. More would delay each other, and then fsync together."""

_logger = logging.getLogger("costage.mover.send_process")


class _Send:
    task: asyncio.Task[None]

    def __init__(self, start: StartSend, cluster_map: ClusterMap) -> None:
        self.file, self.destination, self.cluster_map = start.file, start.destination, cluster_map
        self.may_commit = asyncio.Event()
        self.is_sealed = False
        self._block_count = 0
        self._has_grown = asyncio.Event()
        self.reader: SpoolReader | None = None
        if start.is_verified:
            self.allow_commit()

    def allow_commit(self) -> None:
        self.set_block_count(count_blocks(self.file.size))
        self.may_commit.set()

    def set_block_count(self, block_count: int) -> None:
        self._block_count = block_count
        self._has_grown.set()

    async def read_block(self, number: int) -> TaggedBlock:
        while number >= self._block_count:
            self._has_grown.clear()
            await self._has_grown.wait()
        assert self.reader is not None
        return await self.reader.read_block(number, self._block_count)


class SendService:
    def __init__(self, channel: Channel, pool: ConnectionPool, spool_directory: Path, send_rates: SendRates) -> None:
        self._channel = channel
        self._pool = pool
        self._spool_directory = spool_directory
        self._send_rates = send_rates
        self._cluster_map = ClusterMap({}, {})
        self._sends: dict[int, _Send] = {}
        self._send_slots = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(SLOT_COUNT))
        self._stragglers = StragglerSet()

    async def serve_channel(self) -> None:
        try:
            async for message in self._channel.receive_messages():
                self._handle_message(message)
        finally:
            await cancel_tasks([send.task for send in self._sends.values()])
            await self._stragglers.drain(0)

    def _handle_message(self, message: send_channel.Message) -> None:
        match message:
            case send_channel.SetClusterMap(cluster_map):
                self._cluster_map = cluster_map
            case StartSend(send_id):
                send = self._sends[send_id] = _Send(message, self._cluster_map)
                send.task = asyncio.create_task(self._write_replica(send_id, send))
                send.task.add_done_callback(functools.partial(self._report_end, send_id))
            case send_channel.ExtendSend(send_id, block_count) if send_id in self._sends:
                self._sends[send_id].set_block_count(block_count)
            case send_channel.CommitSend(send_id) if send_id in self._sends:
                self._sends[send_id].allow_commit()
            case send_channel.CancelSend(send_id) if send_id in self._sends and not self._sends[send_id].is_sealed:
                self._sends[send_id].task.cancel()

    def _report_end(self, send_id: int, task: asyncio.Task[None]) -> None:
        self._sends.pop(send_id).reader = None  # A reference cycle must not keep a deleted file open.
        error = CostageError("the send was cancelled") if task.cancelled() else task.exception()
        if error and not isinstance(error, CostageError | OSError):
            _logger.error("a send raised an unexpected error", exc_info=error)
        text = (str(error) or repr(error)) if error else ""
        self._channel.send_message(send_channel.SendEnded(send_id, text, isinstance(error, SpoolDamagedError)))

    async def _write_replica(self, send_id: int, send: _Send) -> None:
        """Raise an error unless the written pieces survive the loss of one more server."""
        file, site, servers = send.file, send.destination.site, send.cluster_map.servers
        send.reader = SpoolReader(file, get_spool_paths(self._spool_directory, file.content_id))
        pacer = self._send_rates.pacers[site]
        pacer.server_rates = {name: server.rate for name, server in servers.items()}
        layout = send.cluster_map.layouts[send.destination.layout_id]
        writer = ReplicaWriter(
            self._pool,
            layout,
            {name: server for name, server in servers.items() if server.state is ServerState.UP},
            PieceKey(file.content_id, send.destination.generation),
            file.size,
            send.read_block,
            send_slots=self._send_slots[site],
            pacer=pacer,
            # Without the event, a piece of one block takes one request.
            may_commit=None if send.may_commit.is_set() else send.may_commit,
        )
        with self._send_rates.track_send(site, file.size):
            await writer.seal(self._stragglers)
        send.is_sealed = True
        self._channel.send_message(send_channel.SendSealed(send_id))
        errors = await writer.wait_until_finished()
        if errors and layout.count_worst_loss(errors.keys()) >= layout.parity_count:
            raise next(iter(errors.values()))


async def _run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    mover = next(mover for mover in config.movers if mover.name == name)
    capability = load_authority(config.security_directory).issue_service_capability(name)
    pool = ConnectionPool(mover.site, capability, create_client_context(config.security_directory), config.servers)
    issuer = TokenIssuer(config.security_directory)
    client = AsyncRpcClient(config.security_directory, lambda: issuer.get_service_token(name))
    send_rates = SendRates(config, mover, client)
    channel = await Channel.open_socket(socket.socket(fileno=sys.stdin.fileno()))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(send_rates.run_forever())
        await SendService(channel, pool, get_spool_directory(mover), send_rates).serve_channel()
        os._exit(0)  # The mover has ended. Like a crash, this makes the servers discard uncommitted blocks.


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # systemd signals both processes, and the mover must end first.
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--name", required=True)
    parser.add_argument("--log-level", type=int, required=True)
    options = parser.parse_args()
    configure_logging(options.name, options.log_level)
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_run_service(options.config, options.name))
