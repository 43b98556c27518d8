"""Copies this server's own piece of a fill from the servers that hold its blocks, straight onto the disk."""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import AsyncGenerator
from weakref import WeakValueDictionary

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.store import PendingWrite
from costage.model.errors import CostageError, IntegrityError
from costage.model.striping.tags import TaggedBlock, verify_block
from costage.protocol.auth.capabilities import Claims, RequestClass
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import FetchPiece, SourceRun
from costage.transfer.connection import PendingRequest, wait_while_receiving
from costage.transfer.pool import ConnectionPool
from costage.transfer.token_bucket import TokenBucket

MAX_FETCH_COUNT = 4
"""Of each request class."""
FETCH_WINDOW = 8
"""The requested blocks of one fetch: a disk's 200 MB/s at a round trip of 40 ms."""
_RATE_FRACTION = 0.9
"""Blocks that arrived faster than the server's rate would queue in front of its read requests."""
_BURST_TIME = 0.04
_BLOCK_TIMEOUT = 30.0
_BLOCK_TIME = 0.02
"""Announced to the source, which retains a loaded run accordingly."""

_logger = logging.getLogger(__name__)


class PieceFetcher:
    def __init__(self, disk: Disk, rate: float) -> None:
        self._disk = disk
        self._bucket = TokenBucket(_RATE_FRACTION * rate, _BURST_TIME)
        self._slots = {request_class: asyncio.Semaphore(MAX_FETCH_COUNT) for request_class in RequestClass}
        self._locks: WeakValueDictionary[PieceKey, asyncio.Lock] = WeakValueDictionary()

    async def fetch_piece(self, pool: ConnectionPool, request: FetchPiece) -> list[int]:
        """Return the numbers of the piece's durable blocks. A repeated request waits for the first."""
        async with self._locks.setdefault(request.key, asyncio.Lock()):
            piece = await self._disk.run(self._disk.store.describe_piece, request.key)
            stored_numbers = set(piece.block_numbers if piece else ())
            runs = [run for run in request.runs if not stored_numbers.issuperset(run.block_lengths)]
            if runs:
                async with (
                    self._slots[request.request_class],
                    contextlib.aclosing(self._iterate_blocks(pool, request.key.content_id, runs)) as blocks,
                ):
                    stored_numbers.update(await self._store_blocks(request, blocks))
        return sorted(stored_numbers)

    async def _store_blocks(self, request: FetchPiece, blocks: AsyncGenerator[TaggedBlock, None]) -> list[int]:
        disk, write, numbers = self._disk, PendingWrite(request.key), []
        account = disk.scheduler.get_account(Claims("", 0.0, request.request_class))
        try:
            async for block in blocks:
                if not disk.writeback.defer_block(write, block):
                    await _await_call(disk.run(disk.store.write_block, write, block))
                await disk.writeback.record_block(write, account)
                numbers.append(block.number)
            if numbers:
                await disk.writeback.finish_write(write)
                await _await_call(asyncio.create_task(disk.commit_write(write, len(numbers), request.record, account)))
            return numbers
        except BaseException:
            disk.writeback.discard_write(write)
            await disk.run(disk.store.discard_write, write)
            raise

    async def _iterate_blocks(
        self, pool: ConnectionPool, content_id: int, runs: list[SourceRun]
    ) -> AsyncGenerator[TaggedBlock, None]:
        """Yield the verified blocks of `runs`, except those of a server after its first error."""
        unrequested = deque((index, number) for index, run in enumerate(runs) for number in run.block_lengths)
        reads: deque[tuple[SourceRun, int, PendingRequest]] = deque()
        loads: list[PendingRequest] = []
        failed_servers = set()
        try:
            while unrequested or reads:
                while unrequested and len(reads) < FETCH_WINDOW:
                    index, number = unrequested.popleft()
                    for run in runs[len(loads) : index + 2]:
                        loads.append(_load_run(pool, content_id, run))
                    if (run := runs[index]).server not in failed_servers:
                        reads.append((run, number, await self._request_block(pool, content_id, run, number)))
                if not reads:
                    break
                run, number, read = reads[0]
                try:
                    if run.server not in failed_servers:
                        yield await _receive_block(PieceKey(content_id, run.generation), number, read)
                except (CostageError, TimeoutError) as error:
                    _logger.warning("cannot fetch content %016x from %s: %r", content_id, run.server.name, error)
                    failed_servers.add(run.server)
                reads.popleft()[2].cancel()
        finally:
            for request in [*loads, *(read for _, _, read in reads)]:
                request.cancel()

    async def _request_block(
        self, pool: ConnectionPool, content_id: int, run: SourceRun, number: int
    ) -> PendingRequest:
        now, length = time.monotonic(), run.block_lengths[number]
        delay = self._bucket.ready_time - now
        self._bucket.consume(now, length)
        if delay > 0:
            await asyncio.sleep(delay)
        connection, key = pool.get_connection(run.server), PieceKey(content_id, run.generation)
        return connection.read_block(key, b"", number, length, lambda read: read.context.set(), asyncio.Event())


def _load_run(pool: ConnectionPool, content_id: int, run: SourceRun) -> PendingRequest:
    key, numbers = PieceKey(content_id, run.generation), list(run.block_lengths)
    return pool.get_connection(run.server).load_blocks(key, b"", numbers, len(numbers) * _BLOCK_TIME, lambda _: None)


async def _receive_block(key: PieceKey, number: int, read: PendingRequest) -> TaggedBlock:
    await wait_while_receiving(read.context.wait, lambda: [read.connection], _BLOCK_TIMEOUT)
    if read.error:
        raise read.error
    if not verify_block(key.content_id, block := TaggedBlock(number, read.data, read.metadata)):
        read.connection.report_corruption(key, b"", number)
        raise IntegrityError(f"block {number} does not match its tag")
    return block


async def _await_call(call: asyncio.Future[None]) -> None:
    """Postpone a cancellation until the call has ended, because only one thread may use a `PendingWrite`."""
    try:
        await asyncio.shield(call)
    finally:
        while not call.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([call])
