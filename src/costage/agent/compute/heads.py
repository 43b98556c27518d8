"""Fetches the heads of a job's first remote files while its processes start; see `journal/start-up.md`."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from costage.model.records import FileLocation
from costage.model.striping.geometry import BLOCK_SIZE, get_block_size
from costage.protocol.block import PieceKey
from costage.protocol.heads import Head
from costage.protocol.user_api import Locations
from costage.transfer.connection import PendingRequest
from costage.transfer.pool import ConnectionPool

HEAD_TIME = 0.25
"""A head lasts a worker about this long, which covers the handshakes and the round trip of its next read."""
REQUEST_DURATION = 0.35
"""After this long the link is left to the workers, whose first reads may be at other offsets."""
_REPLY_TIMEOUT = 0.5
_MIN_HEAD_SIZE = 1 << 16
_MAX_TOTAL_SIZE = 32 << 20


async def fetch_heads(
    pool: ConnectionPool, locations: Locations, worker_count: int, rate: float, save_head: Callable[[int, Head], None]
) -> None:
    """Call `save_head` in a thread, with the content id, for each head that arrives in time. Clients verify them."""
    head_size = 1 << round(math.log2(max(HEAD_TIME * rate, _MIN_HEAD_SIZE)))
    if head_size > BLOCK_SIZE:
        return  # A faster job's first reads are too much data to pass through the agent.
    cluster_map = locations.cluster_map

    async def fetch_head(file: FileLocation, part_size: int, delay: float) -> None:
        replica = file.replicas[0]
        server = cluster_map.servers.get(cluster_map.layouts[replica.layout_id].get_server(file.content_id, 0))
        if server is None:
            return
        connection, replies = pool.get_connection(server), asyncio.Queue[PendingRequest]()
        await asyncio.sleep(delay)
        key, length = PieceKey(file.content_id, replica.generation), min(part_size, file.size)
        request = connection.read_pages(key, file.grant, [(0, 0, length)], length, replies.put_nowait)
        with contextlib.suppress(OSError):
            if (await asyncio.wait_for(replies.get(), _REPLY_TIMEOUT)).error is None:
                await asyncio.to_thread(save_head, file.content_id, Head(part_size, request.data, request.metadata))
        request.cancel()

    delays = dict.fromkeys(locations.start_rates, 0.0)
    async with asyncio.TaskGroup() as tasks:
        for file in (located.location for located in locations.files[: _MAX_TOTAL_SIZE // head_size]):
            if file.size and file.replicas and delays.get(site := file.replicas[0].site, math.inf) < REQUEST_DURATION:
                part_size = min(head_size, get_block_size(file.size))
                tasks.create_task(fetch_head(file, part_size, delays[site]))
                delays[site] += part_size / (locations.start_rates[site] * worker_count)
