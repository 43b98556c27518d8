"""Collects the small pieces of concurrent requests, so that the disk syncs once for all of them."""

import asyncio
import time

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.meter import SEEK_TIME, TRANSFER_RATE
from costage.blockserver.disk.operations import DiskAccount
from costage.blockserver.disk.store import PendingWrite
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.frames import DiskError, PieceKey
from costage.protocol.block.management import SmallPiece

MAX_BUSY_FRACTION = 0.25
"""Back-to-back syncs would take all of a hard disk's time at any rate above one piece a seek."""
MAX_COMMIT_INTERVAL = 0.08
MAX_GROUP_SIZE = 16 << 20
"""No writer waits for a slow disk that parity covers, so only this bounds its backlog. A repair adds the rest."""
MAX_LOGGED_SIZE = SEEK_TIME * TRANSFER_RATE
"""Of a streamed piece. Its second copy takes as long as one of the four seeks that the log saves."""


class GroupCommitter:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._account = DiskAccount(RequestClass.RESERVED_WRITE)
        self._lock = asyncio.Lock()
        self._next_group: tuple[list[SmallPiece], asyncio.Task[set[PieceKey]]] | None = None
        self._next_size = 0
        self._next_start_time = 0.0

    async def write_pieces(self, pieces: list[SmallPiece]) -> list[bool]:
        """Return whether each piece is durable. Cancellation does not stop the write."""
        if self._next_size > MAX_GROUP_SIZE:
            return [False] * len(pieces)
        self._next_size += sum(len(data) + len(tags) for piece in pieces for _, data, tags in piece.blocks)
        if self._next_group is None:
            group: list[SmallPiece] = []
            self._next_group = group, asyncio.create_task(self._commit_group(group))
        group, task = self._next_group
        group += pieces
        stored_keys = await asyncio.shield(task)
        return [piece.key in stored_keys for piece in pieces]

    async def commit_write(self, write: PendingWrite, block_count: int, record: bytes, account: DiskAccount) -> None:
        """An output's writer waits for its commit, whose five disk commands would each queue behind a reader's run."""
        disk, store = self._disk, self._disk.store
        await disk.writeback.finish_write(write, is_output=bool(record))
        if (
            record
            and 0 < write.reserved_bytes <= MAX_LOGGED_SIZE
            and (piece := await disk.run(store.load_small_piece, write, block_count, record))
        ):
            try:
                is_stored = (await self.write_pieces([piece]))[0]
            except DiskError:
                is_stored = False  # The file alone may still fit.
            if is_stored:
                return await disk.run(store.discard_write, write)
        await disk.commit_write(write, block_count, record, account)

    async def _commit_group(self, group: list[SmallPiece]) -> set[PieceKey]:
        async with self._lock:
            await asyncio.sleep(max(self._next_start_time - time.monotonic(), 0))
            self._next_group, self._next_size, started_at = None, 0, time.monotonic()
            keys = await self._disk.run(self._disk.store.write_small_pieces, group, account=self._account)
            interval = min((time.monotonic() - started_at) / MAX_BUSY_FRACTION, MAX_COMMIT_INTERVAL)
            self._next_start_time = started_at + interval
            return keys
