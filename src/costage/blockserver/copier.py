"""Coordinates fills and repairs, which store the blocks that a replica at this site lacks.

Each server fetches its own piece of a large file, if a source has the same stripes. Whatever then remains passes
through the coordinator, which can reconstruct blocks and compute parity.
"""

import asyncio
import contextlib
import itertools
import ssl
import time
from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from costage.blockserver.disk.driver import Disk
from costage.blockserver.fetch_plan import FetchPlan
from costage.blockserver.fetcher import PieceFetcher
from costage.model.config import ServerConfig
from costage.model.errors import UnavailableError
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks
from costage.model.striping.health import DECODING_DISTANCE
from costage.model.striping.tags import TaggedBlock
from costage.protocol.auth.capabilities import CapabilityAuthority, RequestClass
from costage.protocol.block.frames import PieceKey, ServerBusyError
from costage.protocol.block.management import (
    MAX_UNDIVIDED_COPY_SIZE,
    CopyFile,
    CopyResult,
    CopyServer,
    FetchPiece,
    PieceInfo,
)
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile
from costage.transfer.token_bucket import TokenBucket
from costage.transfer.write.pacer import SendPacer
from costage.transfer.write.writer import ReplicaWriter, StragglerSet, cancel_tasks

MEMORY_BUDGET = 96 * BLOCK_SIZE
# The windows of one copy's reader and writer hold about this much.
_MEMORY_PER_COPY = 48 * BLOCK_SIZE
# How long a fill waits for the last servers, before it leaves them to the background.
_STRAGGLER_TIMEOUT = 0.1
# Blocks that arrive faster than this server's rate queue in front of its read requests. So a copy requests what the
# server receives in `_WINDOW_DURATION`, and the starts and writes of copies are paced at a fraction of that rate.
_WINDOW_DURATION = 0.1
_MAX_WINDOW_SIZE = 16 * BLOCK_SIZE
_START_RATE_FRACTION = 0.6
# A fill queues behind itself on a link. If its blocks were due at once, the reader would hedge them over that link.
_BLOCK_SLACK = 1.0


class _BlockSource:
    """Answers the writer's calls from one stream while they ascend, and with single reads when they repeat."""

    def __init__(
        self, reader: BlockReader, file: SourceFile, block_numbers: list[int], window: int, slack: float
    ) -> None:
        self._reader = reader
        self._file = file
        self._stream = reader.iterate_blocks(file, block_numbers, window=window, slack=slack)
        self._next_number = 0
        self._lock = asyncio.Lock()

    async def read_block(self, number: int) -> TaggedBlock:
        async with self._lock:
            if number >= self._next_number:
                async for block in self._stream:
                    self._next_number = block.number + 1
                    if block.number == number:
                        return block
        async with contextlib.aclosing(self._reader.iterate_blocks(self._file, [number])) as blocks:
            return await anext(blocks)

    async def close_stream(self) -> None:
        async with self._lock:
            await self._stream.aclose()


class Copier:
    def __init__(
        self,
        server: ServerConfig,
        disk: Disk,
        authority: CapabilityAuthority,
        tls_context: ssl.SSLContext,
        forwarders: Sequence[ServerConfig],
    ) -> None:
        self._readers = {
            request_class: BlockReader(
                ConnectionPool(
                    server.site, authority.issue_service_capability(server.name, request_class), tls_context, forwarders
                )
            )
            for request_class in RequestClass
        }
        self._stragglers = StragglerSet()
        self._window_size = min(int(server.rate * _WINDOW_DURATION), _MAX_WINDOW_SIZE)
        self._pacer = SendPacer(_START_RATE_FRACTION * server.rate, is_local=True)
        self._start_bucket = TokenBucket(_START_RATE_FRACTION * server.rate, 0.0)
        self._fetcher = PieceFetcher(disk, server.rate)
        self._free_memory = min(max(disk.runs.slot_count * BLOCK_SIZE // 3, _MEMORY_PER_COPY), MEMORY_BUDGET)
        self._encoding_count = 0
        self._admission_lock = asyncio.Lock()
        self._memory_released = asyncio.Event()

    async def copy_file(self, request: CopyFile) -> CopyResult:
        if request.needs_idle_server and self._encoding_count:
            raise ServerBusyError(f"{self._encoding_count} copies already pass through this server")
        pool, servers = self._readers[request.request_class].pool, {server.name: server for server in request.servers}
        missing_blocks, record = await _find_missing_blocks(pool, request, servers)
        if not record and (request.has_source_record or not request.size):
            record = await _fetch_source_record(pool, request, servers)
        request, is_repair = replace(request, record=record), _is_repair(request)
        if request.size > MAX_UNDIVIDED_COPY_SIZE and request.stripe_range is None:
            plan = FetchPlan(pool, request, missing_blocks)
            is_repair |= plan.is_readable()
            await self._run_fetches(plan, is_repair)
            if not missing_blocks or (plan.is_readable() and not is_repair):
                return CopyResult(sorted(missing_blocks))
            if not is_repair and request.max_part_count > 1 and plan.list_servers():
                return await _copy_parts(pool, request, plan.list_servers())
        self._encoding_count += 1
        try:
            return await self._encode_blocks(request, missing_blocks, is_repair)
        finally:
            self._encoding_count -= 1

    async def fetch_piece(self, request: FetchPiece) -> list[int]:
        return await self._fetcher.fetch_piece(self._readers[request.request_class].pool, request)

    async def _run_fetches(self, plan: FetchPlan, is_repair: bool) -> None:
        """A fill leaves the fetches to the background once the replica is readable."""
        may_return = asyncio.Event()
        task = asyncio.create_task(plan.fetch_pieces(None if is_repair else may_return.set))
        task.add_done_callback(lambda _: may_return.set())
        try:
            await may_return.wait()
        except BaseException:
            await cancel_tasks([task])
            raise
        if task.done():
            return task.result()
        return self._stragglers.add_task(task)

    async def _encode_blocks(
        self, request: CopyFile, missing_blocks: dict[str, list[int]], is_repair: bool
    ) -> CopyResult:
        async with self._admit_copy(min(request.size, _MEMORY_PER_COPY)):
            reader, layout = self._readers[request.request_class], request.destination.layout
            key = PieceKey(request.content_id, request.destination.generation)
            servers = {server.name: server for server in request.servers}
            for server in request.servers:
                reader.planner.routes.get_health(server).configured_rate = server.rate
            numbers = [number for piece in missing_blocks.values() for number in piece]
            # A rebuild from parity needs whole stripes anyway. As a scan, its operands count against the window.
            is_rebuild = request.sources == [request.destination]
            source_numbers = {
                operand
                for name in missing_blocks.keys() & servers.keys()
                for number in missing_blocks[name]
                for operand in (
                    [number]
                    if number >= 0 and not is_rebuild
                    else layout.get_data_blocks(request.size, layout.get_stripe_index(number))
                )
            }
            file = SourceFile(request.content_id, request.size, b"", request.sources, servers)
            window = max(self._window_size // file.block_size, 2)
            if request.combines_sources:
                source_numbers, window = set(range(count_blocks(request.size))), max(window, DECODING_DISTANCE)
            source = _BlockSource(reader, file, sorted(source_numbers), window, 0.0 if is_rebuild else _BLOCK_SLACK)
            writer = ReplicaWriter(
                reader.pool,
                layout,
                servers,
                key,
                request.size,
                source.read_block,
                b"",
                request.record,
                numbers,
                pacer=self._pacer,
            )
            try:
                if is_repair:
                    async with writer:
                        return CopyResult(sorted(await writer.wait_until_finished()))
                return CopyResult(sorted(writer.errors if await self._seal_fill(writer) else missing_blocks))
            finally:
                await source.close_stream()

    async def aclose(self) -> None:
        await self._stragglers.drain(0)
        for reader in self._readers.values():
            reader.pool.close()

    async def _seal_fill(self, writer: ReplicaWriter) -> bool:
        """Return whether the writer has also finished."""
        finished = asyncio.Event()
        await writer.seal(self._stragglers, finished.set)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(finished.wait(), _STRAGGLER_TIMEOUT)
        return finished.is_set()

    @contextlib.asynccontextmanager
    async def _admit_copy(self, size: int) -> AsyncIterator[None]:
        async with self._admission_lock:
            while self._free_memory < size:
                self._memory_released.clear()
                await self._memory_released.wait()
            await asyncio.sleep(self._start_bucket.ready_time - time.monotonic())
            self._start_bucket.consume(time.monotonic(), min(size, self._window_size))
            self._free_memory -= size
        try:
            yield
        finally:
            self._free_memory += size
            self._memory_released.set()


def _is_repair(request: CopyFile) -> bool:
    return request.needs_all_pieces or request.destination in request.sources


async def _copy_parts(pool: ConnectionPool, request: CopyFile, servers: list[CopyServer]) -> CopyResult:
    """Have the first of `servers` each copy consecutive runs. The next ones replace those that are busy."""
    layout = request.destination.layout
    stripe_count = layout.count_stripes(request.size)
    run_starts = range(0, stripe_count, len(layout.get_run(request.size, 0)))
    part_count = min(request.max_part_count, len(run_starts), len(servers))
    starts = [run_starts[index * len(run_starts) // part_count] for index in range(part_count)]
    spare_servers = servers[part_count : max(len(servers) * 3 // 4, part_count)]  # The slow ones are last.

    async def copy_part(server: CopyServer, part: CopyFile) -> CopyResult:
        while spare_servers:
            with contextlib.suppress(ServerBusyError):
                return await ServerAdmin(pool, server).copy_file(replace(part, needs_idle_server=True))
            server = spare_servers.pop(0) if spare_servers else server
        return await ServerAdmin(pool, server).copy_file(part)

    parts = [
        asyncio.create_task(copy_part(server, replace(request, stripe_range=stripe_range)))
        for server, stripe_range in zip(servers, itertools.pairwise([*starts, stripe_count]), strict=False)
    ]
    try:
        return CopyResult(sorted({name for each in await asyncio.gather(*parts) for name in each.incomplete_servers}))
    finally:
        await cancel_tasks(parts)


async def _fetch_source_record(pool: ConnectionPool, request: CopyFile, servers: dict[str, CopyServer]) -> bytes:
    """Return the record of an output from the first server at another site that has one.

    Each answer costs seeks outside the disk's queue, except at the server of block 0, which the copy reads anyway.
    """
    holders = [
        (servers[name], PieceKey(request.content_id, source.generation))
        for source in request.sources
        for name in dict.fromkeys(
            [source.layout.get_server(request.content_id, 0), *source.layout.get_row(request.content_id, 0)]
        )
        if source != request.destination and name in servers
    ]
    has_first_answer = asyncio.Event()

    async def query_server(index: int) -> list[PieceInfo]:
        if index:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(has_first_answer.wait(), _BLOCK_SLACK)
        server, key = holders[index]
        return await ServerAdmin(pool, server).describe_pieces([key])

    queries = [asyncio.create_task(query_server(index)) for index in range(len(holders))]
    has_source_piece = False
    try:
        for query in asyncio.as_completed(queries):
            with contextlib.suppress(UnavailableError):
                for piece in await query:
                    if piece.record:
                        return piece.record
                    has_source_piece = True
            has_first_answer.set()
        # The copy of an empty file reads no block, so nothing else would notice that its sources are unreachable.
        if queries and not has_source_piece and not request.size:
            raise UnavailableError(f"no source returned a piece of the empty content {request.content_id:016x}")
        return b""
    finally:
        await cancel_tasks(queries)


async def _find_missing_blocks(
    pool: ConnectionPool, request: CopyFile, servers: dict[str, CopyServer]
) -> tuple[dict[str, list[int]], bytes]:
    """Return, by server, the destination's blocks that are not known to be stored, and the record for new pieces."""
    layout, content_id = request.destination.layout, request.content_id
    missing_blocks = layout.map_pieces(content_id, request.size)
    if request.stripe_range:
        missing_blocks = layout.map_blocks(content_id, request.size, range(*request.stripe_range))
    record = request.record
    if not _is_repair(request) and request.size <= MAX_UNDIVIDED_COPY_SIZE:
        return missing_blocks, record

    async def query_server(name: str) -> None:
        nonlocal record
        key = PieceKey(content_id, request.destination.generation)
        with contextlib.suppress(UnavailableError):
            for piece in await ServerAdmin(pool, servers[name]).describe_pieces([key]):
                missing_blocks[name] = list(set(missing_blocks[name]).difference(piece.block_numbers))
                record = record or piece.record

    # Writing a stored block again is harmless, so a fill does not wait for a straggler's answer.
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if _is_repair(request) else _STRAGGLER_TIMEOUT):
            await asyncio.gather(*map(query_server, missing_blocks.keys() & servers.keys()))
    return {name: numbers for name, numbers in missing_blocks.items() if numbers}, record
