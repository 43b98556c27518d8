"""Writes one replica for a recall, a fill, a repair or an output.

One task loads each stripe once, and one task for each piece sends that piece's blocks in stripe order, which keeps
its runs contiguous on the disk. A server that falls behind while parity covers it loads its blocks again by itself,
so the replica is sealed at the pace of the others.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from typing import Any, Self
from weakref import WeakKeyDictionary

from costage.model.errors import CostageError, InternalError, UnavailableError
from costage.model.striping.codes import compute_parities
from costage.model.striping.geometry import BLOCK_SIZE, Layout, get_block_size
from costage.model.striping.tags import TaggedBlock
from costage.protocol.block.frames import PieceKey
from costage.transfer.connection import BlockConnection, PieceWrite, ServerEndpoint
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.pacer import SendPacer

PREFETCH_BLOCK_COUNT = 16
"""A writer keeps this many data blocks loaded, in at least two stripes."""
WRITER_WINDOW = 50
"""The most unacknowledged MiB of a writer on one row: a drive's 400 MB/s with parity, at a round trip of 100 ms."""
CONNECTION_WINDOW = 8
"""The most unacknowledged MiB of all writers on one connection, which bounds the memory that a mute server holds."""

_logger = logging.getLogger(__name__)


class _Window:
    """Limits unacknowledged bytes. Callers are served in order."""

    def __init__(self, max_size: float) -> None:
        self._max_size = max_size
        self._size = 0
        self._lock = asyncio.Lock()
        self._released = asyncio.Event()

    @property
    def has_backlog(self) -> bool:
        return self._size > self._max_size / 2

    async def acquire_bytes(self, size: int) -> None:
        async with self._lock:
            while self._size >= self._max_size:
                self._released.clear()
                await self._released.wait()
            self._size += size

    def release_bytes(self, size: int) -> None:
        self._size -= size
        self._released.set()


_connection_windows: WeakKeyDictionary[BlockConnection, _Window] = WeakKeyDictionary()


class _Piece:
    task: asyncio.Task[None]

    def __init__(self, write: PieceWrite, window_size: float) -> None:
        self.write = write
        connection_window = _connection_windows.setdefault(write.connection, _Window(CONNECTION_WINDOW * BLOCK_SIZE))
        self.windows = _Window(window_size), connection_window


class ReplicaWriter:
    """Use it as an asynchronous context manager, or call `seal`. It does not retry; repeating a write is idempotent.

    `read_block` returns a data block by number. It is called in ascending order, and again for a straggler's blocks.
    A server that `servers` lacks counts as unreachable. With `block_numbers`, only those data and parity blocks are
    written, and all others count as stored. `record` is stored with each piece. The writer holds `send_slots` while it
    sends, but not while it waits for stragglers and fsyncs. No block becomes readable before `may_commit` is set.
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
        may_commit: asyncio.Event | None = None,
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
        self._may_commit = may_commit
        self._stripes: dict[int, list[int]] = {}
        """By ascending stripe index, the block numbers to write."""
        if block_numbers is None:
            for index in range(layout.count_stripes(size)):
                self._stripes[index] = layout.list_stripe_blocks(size, index)
        for number in sorted(set(block_numbers or ()), key=layout.get_stripe_index):
            self._stripes.setdefault(layout.get_stripe_index(number), []).append(number)
        self._server_groups = {frozenset(map(self._get_server, stripe)) for stripe in self._stripes.values()}
        if not size:
            self._server_groups.add(frozenset(layout.get_row(key.content_id, 0)))
        self._pieces: dict[str, _Piece] = {}
        """Those that have neither been committed nor failed."""
        self._unsent_blocks: dict[int, dict[str, TaggedBlock]] = {}
        """The loaded stripes, by stripe index and server."""
        self._next_stripe_index = 0
        self._load_events = defaultdict[int, asyncio.Event](asyncio.Event)
        self._has_progressed = asyncio.Event()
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

    def _is_readable_without(self, servers: set[str]) -> bool:
        if not self._size:
            return all(group - servers for group in self._server_groups)  # The pieces of an empty file are identical.
        return all(len(group & servers) <= self._layout.parity_count for group in self._server_groups)

    def _raise_if_unsealable(self) -> None:
        for error in self.errors.values():
            if isinstance(error, InternalError):
                raise error
        if self.errors and not self._is_readable_without(set(self.errors)):
            causes = "; ".join(str(error) for error in list(self.errors.values())[:4])
            raise UnavailableError(
                f"cannot seal replica {self.key} at {self._layout.site}, {len(self.errors)} servers failed: {causes}"
            )

    def _update_seal(self) -> None:
        if not self._is_sealed and self._is_readable_without({*self.errors, *self._pieces}):
            self._is_sealed = True
            self._sealed_or_ended.set()

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        while self._pieces:
            self._pieces.popitem()[1].write.abort()
        self._unsent_blocks.clear()
        self._sealed_or_ended.set()
        if not task.cancelled() and (error := task.exception()) is not None and self._is_sealed:
            _logger.warning("sealed replica %s lacks a piece: %s", self.key, error)

    async def _write_replica(self) -> None:
        piece_numbers: dict[str, list[int]] = {name: [] for name in sorted(frozenset().union(*self._server_groups))}
        for stripe in self._stripes.values():
            for number in stripe:
                piece_numbers[self._get_server(number)].append(number)
        for name in piece_numbers:
            if name not in self._servers:
                self.errors[name] = UnavailableError(f"block server {name} is unreachable")
        self._raise_if_unsealable()
        window_size = WRITER_WINDOW * BLOCK_SIZE / max(map(len, self._server_groups), default=1)
        tasks = [asyncio.create_task(self._load_stripes())]
        try:
            for name in sorted(piece_numbers.keys() - self.errors.keys()):
                write = self._pool.get_connection(self._servers[name]).start_write(self.key, self._grant)
                piece = self._pieces[name] = _Piece(write, window_size)
                piece.task = asyncio.create_task(self._write_piece(name, piece, piece_numbers[name]))
                tasks.append(piece.task)
            self._update_seal()
            pending = set(tasks)
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    if not task.cancelled():
                        task.result()
                self._raise_if_unsealable()
        finally:
            await cancel_tasks(tasks)

    async def _load_stripes(self) -> None:
        max_stripe_count = max(PREFETCH_BLOCK_COUNT // self._layout.data_count, 2)
        async with self._send_slots or contextlib.nullcontext():
            for index, stripe in self._stripes.items():
                numbers = [number for number in stripe if self._get_server(number) in self._pieces]
                await self._release_stripes(max_stripe_count - 1)
                blocks = await self._load_blocks(index, numbers)
                self._unsent_blocks[index] = {self._get_server(block.number): block for block in blocks}
                del blocks
                self._next_stripe_index = index + 1
                if event := self._load_events.pop(index, None):
                    event.set()
                await asyncio.sleep(0)
            await self._release_stripes(0)

    async def _load_blocks(self, stripe_index: int, numbers: Collection[int]) -> list[TaggedBlock]:
        if min(numbers, default=0) >= 0:
            return [await self._read_block(number) for number in sorted(numbers)]
        blocks = [await self._read_block(number) for number in self._layout.get_data_blocks(self._size, stripe_index)]
        blocks += compute_parities(self.key.content_id, stripe_index, blocks, self._layout.parity_count)
        return [block for block in blocks if block.number in numbers]

    async def _release_stripes(self, retained_count: int) -> None:
        while len(self._unsent_blocks) > retained_count:
            if self._may_release(index := next(iter(self._unsent_blocks))):
                del self._unsent_blocks[index]
            else:
                self._has_progressed.clear()
                await self._has_progressed.wait()

    def _may_release(self, stripe_index: int) -> bool:
        """Return whether only stragglers still need the stripe. A backlog of more servers is that of the link."""
        if not (waiting := self._unsent_blocks[stripe_index].keys() & self._pieces.keys()):
            return True
        names = set(map(self._get_server, self._stripes[stripe_index]))
        lagging = names & self.errors.keys()
        for name in names & self._pieces.keys():
            if any(window.has_backlog for window in self._pieces[name].windows):
                lagging.add(name)
        # A block that waits only for the pacer would have to be loaded again, by a fill over the link.
        return waiting <= lagging and len(lagging) <= self._layout.parity_count and lagging != names

    async def _write_piece(self, server: str, piece: _Piece, numbers: list[int]) -> None:
        is_whole_piece = len(numbers) == 1 and not self._record and self._may_commit is None
        for number in numbers:
            await self._send_block(server, piece, number, is_whole_piece)
        if self._may_commit is not None:
            await self._may_commit.wait()
        try:
            await piece.write.commit(self._record)
        except CostageError as error:
            self._fail_piece(server, error)
        self._pieces.pop(server, None)
        self._update_seal()

    async def _send_block(self, server: str, piece: _Piece, number: int, is_whole_piece: bool) -> None:
        index, size = self._layout.get_stripe_index(number), get_block_size(self._size)
        if index >= self._next_stripe_index:
            await self._load_events[index].wait()
        with contextlib.ExitStack() as stack:
            # The windows precede a straggler's load, so they also bound the memory of all writers that wait for it.
            for window in piece.windows:
                await window.acquire_bytes(size)
                stack.callback(window.release_bytes, size)
            if self._pacer:
                await self._pacer.acquire_bytes(
                    piece.write.connection, self._layout.get_block_length(self._size, number)
                )
            if (block := self._unsent_blocks.get(index, {}).pop(server, None)) is None:
                (block,) = await self._load_blocks(index, [number])
            # Never cancelled: the block stays in the transport's buffer, so it must stay in the connection's window.
            reply = piece.write.write_block(block, is_whole_piece=is_whole_piece)
            releases = stack.pop_all()

        def handle_reply(_: object) -> None:
            releases.close()
            self._has_progressed.set()
            if isinstance(error := reply.exception(), CostageError):
                self._fail_piece(server, error)

        reply.add_done_callback(handle_reply)
        self._has_progressed.set()

    def _fail_piece(self, server: str, error: CostageError) -> None:
        if piece := self._pieces.pop(server, None):
            self.errors[server] = error
            piece.write.abort()
            piece.task.cancel()
            self._has_progressed.set()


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
