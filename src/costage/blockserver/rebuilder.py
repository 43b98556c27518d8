"""Rebuilds the blocks of a lost disk run by run; see `journal/rebuild-rate.md`.

Each operand is added to its result as it arrives. So a source frees a whole run at once, and no disk waits for another.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Iterable, Iterator
from dataclasses import dataclass, field

from costage.blockserver.fetcher import load_run, receive_block, request_block
from costage.model.errors import CostageError, UnavailableError
from costage.model.striping.codes import BlockAccumulator, list_operands
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import TaggedBlock
from costage.protocol.block import SLOW_RATE_FRACTION, PieceKey
from costage.protocol.block_admin import CopyFile, CopyServer, SourceRun
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.pacer import SendPacer
from costage.transfer.write.writer import cancel_tasks

_RUN_COUNT = 2
_LOAD_COUNT = 4
"""Of one file at a time: the runs that are rebuilt, and the operands' runs that are requested."""
_SLACK = 0.5
"""A source may wait this long until it has room for a whole run."""

_logger = logging.getLogger(__name__)


@dataclass
class _Run:
    server: CopyServer
    numbers: list[int] = field(default_factory=list)
    """The blocks to rebuild, one in each stripe."""
    sources: dict[str, SourceRun] = field(default_factory=dict)


class Rebuilder:
    """It skips each run that needs a second parity block, or a slow or failed server."""

    def __init__(
        self,
        pool: ConnectionPool,
        request: CopyFile,
        pacer: SendPacer,
        window: int,
        reserve_memory: Callable[[int], contextlib.AbstractAsyncContextManager[None]],
    ) -> None:
        """`window` blocks are requested at a time."""
        self._pool = pool
        self._request = request
        self._pacer = pacer
        self._reserve_memory = reserve_memory
        self._layout = request.destination.layout
        self._key = PieceKey(request.content_id, request.destination.generation)
        self._servers = {server.name: server for server in request.servers}
        self._failed_names: set[str] = set()
        self._run_slots = asyncio.Semaphore(_RUN_COUNT)
        self._load_slots = asyncio.Semaphore(_LOAD_COUNT)
        self._window = asyncio.Semaphore(window)

    async def rebuild_blocks(self, missing_blocks: dict[str, list[int]]) -> None:
        """`missing_blocks` has the block numbers by server. Remove those that become durable."""
        await _gather_or_cancel(self._rebuild_run(run, missing_blocks) for run in self._plan_runs(missing_blocks))

    def _plan_runs(self, missing_blocks: dict[str, list[int]]) -> list[_Run]:
        """Return the runs in the order of their stripes."""
        layout, size = self._layout, self._request.size
        absent_numbers = set[int]().union(*missing_blocks.values())
        runs: dict[tuple[str, int], _Run] = {}
        for number in sorted(absent_numbers, key=layout.get_stripe_index):
            index = layout.get_stripe_index(number)
            operands = list_operands(number, index, layout.get_data_blocks(size, index))
            name, *source_names = (layout.get_server(self._key.content_id, each) for each in (number, *operands))
            if absent_numbers.isdisjoint(operands) and self._servers.keys() >= {name, *source_names}:
                run = runs.setdefault((name, layout.get_run(size, index).start), _Run(self._servers[name]))
                run.numbers.append(number)
                for operand, source_name in zip(operands, source_names, strict=True):
                    source = run.sources.setdefault(
                        source_name, SourceRun(self._servers[source_name], self._key.generation, {})
                    )
                    source.block_lengths[operand] = layout.get_block_length(size, operand)
        return list(runs.values())

    async def _rebuild_run(self, run: _Run, missing_blocks: dict[str, list[int]]) -> None:
        async with self._run_slots, self._reserve_memory(len(run.numbers) * BLOCK_SIZE):
            if not self._failed_names.isdisjoint([run.server.name, *run.sources]):
                return
            try:
                await self._write_run(run.server, await self._decode_run(run))
            except (CostageError, TimeoutError) as error:
                _logger.info("cannot rebuild a run of piece %s from one parity block: %r", self._key, error)
                return
        if remaining_numbers := set(missing_blocks.pop(run.server.name)).difference(run.numbers):
            missing_blocks[run.server.name] = list(remaining_numbers)

    async def _decode_run(self, run: _Run) -> list[TaggedBlock]:
        layout, size = self._layout, self._request.size
        accumulators = {
            layout.get_stripe_index(number): BlockAccumulator(number, layout.get_block_length(size, number))
            for number in run.numbers
        }
        await _gather_or_cancel(self._add_source(source, accumulators) for source in run.sources.values())
        return [each.build_block(self._key.content_id) for each in accumulators.values()]

    async def _add_source(self, source: SourceRun, accumulators: dict[int, BlockAccumulator]) -> None:
        async def add_block(number: int, window: contextlib.AbstractAsyncContextManager[None]) -> None:
            async with window:
                read = request_block(self._pool, self._key.content_id, source, number, _SLACK)
                try:
                    block = await receive_block(self._key, number, read)
                finally:
                    read.cancel()
            accumulators[self._layout.get_stripe_index(number)].add_block(block)

        first_number, *other_numbers = source.block_lengths
        async with self._load_slots:
            if 0 < self._pool.get_connection(source.server).service_rate < SLOW_RATE_FRACTION * source.server.rate:
                raise UnavailableError(f"block server {source.server.name} is slow")
            with self._record_failure(source.server), contextlib.ExitStack() as stack:
                stack.callback(load_run(self._pool, self._key.content_id, source, _SLACK).cancel)
                # The first block waits for the disk, which must not hold up the blocks of other servers.
                await add_block(first_number, contextlib.nullcontext())
                await _gather_or_cancel(add_block(number, self._window) for number in other_numbers)

    async def _write_run(self, server: CopyServer, blocks: list[TaggedBlock]) -> None:
        """Each run has its own commit, which appends it to the server's piece while it is still in memory."""
        write, replies = self._pool.get_connection(server).start_write(self._key), []
        with self._record_failure(server):
            try:
                for block in blocks:
                    await self._pacer.acquire_bytes(write.connection, len(block.data))
                    replies.append(write.write_block(block))
                await write.commit(self._request.record)  # It fails if any block did.
            except BaseException:
                write.abort()
                raise
            finally:
                await cancel_tasks(replies)

    @contextlib.contextmanager
    def _record_failure(self, server: CopyServer) -> Iterator[None]:
        try:
            yield
        except (CostageError, TimeoutError):
            self._failed_names.add(server.name)
            raise


async def _gather_or_cancel(coroutines: Iterable[Coroutine[None, None, None]]) -> None:
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)
