"""Streams an output from the block servers to the drive's thread."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Generator

from costage.model.config import ClusterConfig, MoverConfig
from costage.model.records import ClusterMap
from costage.model.striping.geometry import count_blocks
from costage.model.striping.tags import TaggedBlock
from costage.mover.scheduler import get_stall_timeout
from costage.protocol.api.mover_api import WriteOrder
from costage.protocol.auth.capabilities import RequestClass, load_authority
from costage.protocol.auth.tls import create_client_context
from costage.transfer.pool import ConnectionPool
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile, SourceReplica

_WINDOW_BLOCK_COUNT = 64
"""Covers a drive's rate over a round trip of 150 ms."""
_BATCH_BLOCK_COUNT = 4
_READ_TIMEOUT = 30.0


class OutputReader:
    def __init__(self, config: ClusterConfig, mover: MoverConfig) -> None:
        self._config, self.mover = config, mover
        self._loop = asyncio.get_running_loop()
        self._reader: BlockReader | None = None

    def _open_reader(self) -> BlockReader:
        """The reads yield to reserved jobs."""
        config, site = self._config, self.mover.site
        authority = load_authority(config.security_directory)
        capability = authority.issue_service_capability(self.mover.name, RequestClass.REPAIR)
        pool = ConnectionPool(site, capability, create_client_context(config.security_directory), config.servers)
        links = {each.name: config.get_link(site, each.name) for each in config.sites}
        return BlockReader(pool, {name: link.round_trip for name, link in links.items() if link})

    async def _iterate_blocks(self, order: WriteOrder, cluster_map: ClusterMap) -> AsyncGenerator[TaggedBlock, None]:
        self._reader = self._reader or self._open_reader()
        replicas = [SourceReplica(each.generation, cluster_map.layouts[each.layout_id]) for each in order.sources or ()]
        servers = {name: server for name, server in cluster_map.servers.items() if server.is_reachable}
        file = SourceFile(order.file.content_id, order.file.size, b"", replicas, servers)
        timeout = min(_READ_TIMEOUT, get_stall_timeout(self._config) / 2)  # The drive is not at fault.
        numbers = range(count_blocks(file.size))
        blocks = self._reader.iterate_blocks(file, numbers, window=_WINDOW_BLOCK_COUNT, slack=1.0, timeout=timeout)
        async with contextlib.aclosing(blocks):
            async for block in blocks:
                yield block

    def iterate_chunks(self, order: WriteOrder, cluster_map: ClusterMap) -> Generator[bytes, None, None]:
        """Runs on the drive's thread. Raises UnavailableError if no replica delivers."""
        blocks, block_count = self._iterate_blocks(order, cluster_map), count_blocks(order.file.size)

        async def read_batch(count: int) -> list[TaggedBlock]:
            return [await anext(blocks) for _ in range(count)]

        try:
            for number in range(0, block_count, _BATCH_BLOCK_COUNT):
                batch = read_batch(min(_BATCH_BLOCK_COUNT, block_count - number))
                yield from (bytes(block.data) for block in asyncio.run_coroutine_threadsafe(batch, self._loop).result())
        finally:
            asyncio.run_coroutine_threadsafe(blocks.aclose(), self._loop)
