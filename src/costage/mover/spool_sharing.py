"""Lets a mover continue the read of another mover's failed drive, instead of repeating it."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Iterator

from costage.model.config import ClusterConfig, MoverConfig
from costage.model.errors import CostageError
from costage.model.identity import Identity
from costage.model.records import FileInfo
from costage.model.striping.geometry import count_blocks
from costage.mover.spool import RecallSpool
from costage.protocol.api.mover_api import ReadSpoolBlock
from costage.protocol.rpc.async_client import AsyncRpcClient
from costage.protocol.rpc.server import RpcServer

REQUEST_TIMEOUT = 5.0
UNREACHABLE_PEER_DELAY = 30.0
"""A mover that did not answer is not asked for this long, so that it does not delay each read."""

_logger = logging.getLogger(__name__)


class SpoolSharing:
    """Create it inside the event loop."""

    def __init__(self, config: ClusterConfig, mover: MoverConfig, client: AsyncRpcClient) -> None:
        self._config = config
        self._mover = mover
        self._client = client
        self._loop = asyncio.get_running_loop()
        self._retry_times = {peer.address: 0.0 for peer in config.movers if peer.name != mover.name}

    @contextlib.asynccontextmanager
    async def serve_spool(self, spool: RecallSpool) -> AsyncIterator[None]:
        async def read_block(identity: Identity, request: ReadSpoolBlock) -> bytes:
            identity.require_service()
            return await asyncio.to_thread(spool.read_stored_block, request.file, request.block_number)

        server = RpcServer(self._config.security_directory, [ReadSpoolBlock], read_block)
        try:
            await server.start(self._mover.address)
        except OSError as error:
            _logger.error(
                "cannot listen on %s, so no mover can continue this one's reads: %s", self._mover.address, error
            )
        try:
            yield
        finally:
            await server.close()

    def fetch_blocks(self, file: FileInfo, first_number: int) -> Iterator[bytes]:
        """Yield consecutive blocks for as long as another mover has them. Runs on the drive's thread."""
        addresses = [address for address, retry_time in self._retry_times.items() if retry_time <= time.monotonic()]
        for number in range(first_number, count_blocks(file.size)):
            requests = self._request_block(addresses, ReadSpoolBlock(file, number))
            if not (blocks := asyncio.run_coroutine_threadsafe(requests, self._loop).result()):
                return
            addresses = list(blocks)
            yield blocks[addresses[0]]

    async def _request_block(self, addresses: list[str], request: ReadSpoolBlock) -> dict[str, bytes]:
        async def call_peer(address: str) -> bytes:
            try:
                return await self._client.call(address, request, timeout=REQUEST_TIMEOUT)
            except CostageError as error:
                _logger.warning("cannot read the spool of another mover: %s", error)
                self._retry_times[address] = time.monotonic() + UNREACHABLE_PEER_DELAY
                return b""

        blocks = await asyncio.gather(*map(call_peer, addresses))
        return {address: block for address, block in zip(addresses, blocks, strict=True) if block}
