"""Writes one replica for a recall, a fill, a repair or an output.

A first pass loads each stripe once and sends its blocks. A server that falls behind the others is skipped while
parity covers it, so the replica is sealed at the pace of the others; a second pass then sends the skipped blocks.
"""

import asyncio
import contextlib
import logging
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, Self
from weakref import WeakKeyDictionary

from costage.model.errors import CostageError, UnavailableError
from costage.model.striping.codes import compute_parities
from costage.model.striping.geometry import BLOCK_SIZE, Layout, get_block_size
from costage.model.striping.tags import TaggedBlock
from costage.protocol.block import PieceKey
from costage.transfer.connection import BlockConnection, PieceWrite, ServerEndpoint
from costage.transfer.pool import ConnectionPool
from costage.transfer.send_pacer import SendPacer

PREFETCH_BLOCK_COUNT = 16
"""A writer requests this many blocks from its source ahead of the stripe that it is sending."""
WRITER_WINDOW = 32
"""The most unacknowledged blocks of a writer: 400 MB/s at a round trip of 80 ms."""
CONNECTION_WINDOW = 8
"""The most unacknowledged MiB of all writers on one connection, which bounds the memory that a mute server holds."""

_logger = logging.getLogger(__name__)
_connection_windows: WeakKeyDictionary[BlockConnection, set[asyncio.Future[bytes]]] = WeakKeyDictionary()
_second_pass_locks: WeakKeyDictionary[BlockConnection, asyncio.Lock] = WeakKeyDictionary()


class ReplicaWriter:
    """Use it as an asynchronous context manager, or call `seal`. It does not retry; repeating a write is idempotent.

    `read_block` returns a data block by number. It is called concurrently, and again for a straggler's blocks.
    A server that `servers` lacks counts as unreachable. With `block_numbers`, only those data and parity blocks are
    written, and all others count as stored. `record` is stored with each piece. The writer holds `send_slots` during
    its first pass, but not while it waits for the fsyncs.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        layout: Layout,
        servers: Mapping[str, ServerEndpoint],
        key: PieceKey,
        size: int,
        read_block: Callable[[int], Awaitable[TaggedBlock]],
        grant: bytes = b"",
        record: bytes = b"",
        block_numbers: Iterable[int] | None = None,
        send_slots: asyncio.Semaphore | None = None,
        pacer: SendPacer | None = None,
    ) -> None:
        self.key = key
        self.errors: dict[str, CostageError] = {}
        """By server, why its piece was not written."""
        self._pool = pool
        self._layout = layout
        self._servers = servers
        self._size = size
        self._read_block = read_block
        self._grant = grant
        self._record = record
        self._send_slots = send_slots
        self._pacer = pacer
        if block_numbers is None:
            self._stripes = [layout.list_stripe_blocks(size, index) for index in range(layout.count_stripes(size))]
        else:
            stripes: dict[int, list[int]] = {}
            for number in sorted(set(block_numbers), key=layout.get_stripe_index):
                stripes.setdefault(layout.get_stripe_index(number), []).append(number)
            self._stripes = list(stripes.values())
        groups = [frozenset(map(self._get_server, stripe)) for stripe in self._stripes]
        self._server_groups = set(groups)
        self._block_counts = Counter(server for group in groups for server in group)
        self._connection_limit = CONNECTION_WINDOW * BLOCK_SIZE // get_block_size(size)
        if not size:
            self._server_groups.add(frozenset(layout.get_row(key.content_id, 0)))
        self._writes: dict[str, PieceWrite] = {}
        """The pieces that have neither been committed nor failed."""
        self._skipped_blocks: dict[str, list[int]] = {}
        self._window: set[asyncio.Future[bytes]] = set()
        self._is_sealed = False
        self._sealed_or_ended = asyncio.Event()

    async def __aenter__(self) -> Self:
        self._task = asyncio.create_task(self._write_replica())
        self._task.add_done_callback(self._handle_task_end)
        return self

    async def __aexit__(self, *exception: object) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def wait_until_sealed(self) -> None:
        """Return once every block is fsynced or reconstructible, or raise `UnavailableError` or the source's error."""
        await self._sealed_or_ended.wait()
        if not self._is_sealed:
            self._task.result()
            raise UnavailableError(f"the write of replica {self.key} at {self._layout.site} ended without a seal")

    async def wait_until_finished(self) -> dict[str, CostageError]:
        """Wait for the stragglers too, and return `errors`."""
        await asyncio.shield(self._task)
        return self.errors

    async def seal(self, background: "StragglerSet", on_finished: Callable[[], object] | None = None) -> None:
        """Write until sealed, and leave the rest to `background`. `on_finished` runs once the source is unused."""
        await self.__aenter__()
        if on_finished is not None:
            self._task.add_done_callback(lambda _: on_finished())
        try:
            await self.wait_until_sealed()
        except BaseException:
            await self.__aexit__()
            raise
        background.add_task(self._task)

    def _get_server(self, block_number: int) -> str:
        return self._layout.get_server(self.key.content_id, block_number)

    def _get_connection_window(self, server: str) -> set[asyncio.Future[bytes]]:
        return _connection_windows.setdefault(self._writes[server].connection, set())

    def _is_readable_without(self, servers: set[str]) -> bool:
        if not self._size:
            return all(group - servers for group in self._server_groups)  # The pieces of an empty file are identical.
        return all(len(group & servers) <= self._layout.parity_count for group in self._server_groups)

    def _raise_if_unsealable(self) -> None:
        if self.errors and not self._is_readable_without(set(self.errors)):
            causes = "; ".join(str(error) for error in list(self.errors.values())[:4])
            raise UnavailableError(
                f"cannot seal replica {self.key} at {self._layout.site}, {len(self.errors)} servers failed: {causes}"
            )

    def _update_seal(self) -> None:
        if not self._is_sealed and self._is_readable_without({*self.errors, *self._writes}):
            self._is_sealed = True
            self._sealed_or_ended.set()

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        while self._writes:
            self._writes.popitem()[1].abort()
        self._sealed_or_ended.set()
        if not task.cancelled() and (error := task.exception()) is not None and self._is_sealed:
            _logger.warning("sealed replica %s lacks a piece: %s", self.key, error)

    async def _write_replica(self) -> None:
        for name in sorted(frozenset().union(*self._server_groups)):
            if name in self._servers:
                self._writes[name] = self._pool.get_connection(self._servers[name]).start_write(self.key, self._grant)
            else:
                self.errors[name] = UnavailableError(f"block server {name} is unreachable")
        self._update_seal()
        async with self._send_slots or contextlib.nullcontext():
            await self._send_stripes(self._stripes, may_skip=True)
        self._raise_if_unsealable()
        pieces = [asyncio.create_task(self._finish_piece(name)) for name in self._writes]
        try:
            for piece in asyncio.as_completed(pieces):
                await piece
                self._raise_if_unsealable()
        finally:
            await cancel_tasks(pieces)

    async def _finish_piece(self, server: str) -> None:
        if server in self._skipped_blocks and server in self._writes:
            # Many writers may be waiting for one straggler; only one of them holds blocks in memory.
            async with _second_pass_locks.setdefault(self._writes[server].connection, asyncio.Lock()):
                await self._send_stripes([[number] for number in self._skipped_blocks[server]], may_skip=False)
        if server in self._writes:
            try:
                await self._writes[server].commit(self._record)
            except CostageError as error:
                self._fail_piece(server, error)
            self._writes.pop(server, None)
            self._update_seal()

    def _fail_piece(self, server: str, error: CostageError) -> None:
        if server in self._writes:
            self._writes.pop(server).abort()
            self.errors[server] = error

    async def _send_stripes(self, stripes: list[list[int]], may_skip: bool) -> None:
        """Send the block numbers in `stripes`, which has one list for each stripe."""
        self._raise_if_unsealable()
        loads: deque[tuple[list[int], list[asyncio.Future[TaggedBlock]]]] = deque()

        async def send_first_stripe() -> None:
            numbers, reads = loads[0]
            blocks: list[TaggedBlock] = []
            sent_count = 0
            for read in reads:
                if not read.done():
                    # A fill writes the blocks that it has while the others cross the link.
                    await self._send_blocks(blocks[sent_count:], numbers, may_skip)
                    sent_count = len(blocks)
                blocks.append(await read)
            if min(numbers) < 0:
                stripe_index = self._layout.get_stripe_index(numbers[0])
                blocks += compute_parities(self.key.content_id, stripe_index, blocks, self._layout.parity_count)
            loads.popleft()
            await self._send_blocks(blocks[sent_count:], numbers, may_skip)

        try:
            for stripe in stripes:
                if not (numbers := [number for number in stripe if self._get_server(number) in self._writes]):
                    continue
                all_data = self._layout.get_data_blocks(self._size, self._layout.get_stripe_index(numbers[0]))
                sources = all_data if min(numbers) < 0 else numbers
                loads.append((numbers, [asyncio.ensure_future(self._read_block(number)) for number in sources]))
                while sum(len(reads) for _, reads in loads) >= PREFETCH_BLOCK_COUNT:
                    await send_first_stripe()
            while loads:
                await send_first_stripe()
        finally:
            await cancel_tasks([read for _, reads in loads for read in reads])

    async def _send_blocks(self, blocks: list[TaggedBlock], numbers: list[int], may_skip: bool) -> None:
        unsent = {self._get_server(block.number): block for block in blocks if block.number in numbers}
        while True:
            self._raise_if_unsealable()
            unsent_count = len(unsent)
            for server in list(unsent):
                if server not in self._writes:
                    del unsent[server]
                elif len(self._get_connection_window(server)) < self._connection_limit:
                    if len(self._window) < WRITER_WINDOW:
                        await self._send_block(server, unsent.pop(server))
                elif may_skip and self._is_skippable(server):
                    self._skipped_blocks.setdefault(server, []).append(unsent.pop(server).number)
            if not unsent:
                return
            # An acknowledgement on any connection can show that a full one belongs to a straggler.
            if len(unsent) == unsent_count:
                awaited = self._window.union(*map(self._get_connection_window, self._writes))
                await asyncio.wait(awaited, return_when=asyncio.FIRST_COMPLETED)

    def _is_skippable(self, server: str) -> bool:
        """Return whether the replica can be sealed without `server` and without all others that have a backlog."""
        backlogged = {
            name for name in self._writes if len(self._get_connection_window(name)) > self._connection_limit // 2
        }
        return self._is_readable_without({server, *backlogged, *self._skipped_blocks, *self.errors})

    async def _send_block(self, server: str, block: TaggedBlock) -> None:
        if self._pacer:
            await self._pacer.acquire_bytes(self._writes[server].connection, len(block.data))
            if server not in self._writes:
                return
        connection_window = self._get_connection_window(server)

        def handle_reply(future: asyncio.Future[bytes]) -> None:
            self._window.discard(future)
            connection_window.discard(future)
            if isinstance(error := future.exception(), CostageError):
                self._fail_piece(server, error)

        # Never cancelled: the block stays in the transport's buffer, so it must stay in the connection's window.
        is_whole_piece = self._block_counts[server] == 1 and not self._record
        future = self._writes[server].write_block(block, is_whole_piece=is_whole_piece)
        future.add_done_callback(handle_reply)
        self._window.add(future)
        connection_window.add(future)


async def cancel_tasks(tasks: Sequence[asyncio.Future[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class StragglerSet:
    """Owns the writers that are sealed but not finished. The site agent repairs the pieces that it abandons."""

    def __init__(self, max_count: int = 256, timeout: float = 30.0) -> None:
        self._max_count = max_count
        self._timeout = timeout
        self._tasks: set[asyncio.Task[None]] = set()

    def add_task(self, task: asyncio.Task[None]) -> None:
        if len(self._tasks) >= self._max_count:
            task.cancel()
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        timer = task.get_loop().call_later(self._timeout, task.cancel)
        task.add_done_callback(lambda _: timer.cancel())

    async def drain(self, timeout: float) -> None:
        """Wait up to `timeout` seconds for the present writers, and abort those that remain."""
        if tasks := list(self._tasks):
            await asyncio.wait(tasks, timeout=timeout)
            await cancel_tasks(tasks)
