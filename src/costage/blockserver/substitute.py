"""Temporary copies of the blocks that clients avoid reading from a slow or failed server; see `journal/substitutes.md`.

The control state does not know them, and nothing counts on them: a client that finds no copy reconstructs its pages.
"""

import asyncio
import contextlib
import shutil
import time
from collections import OrderedDict
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from costage.blockserver.disk import Disk
from costage.blockserver.piece import PieceFile
from costage.model.errors import CostageError, ProtocolError
from costage.model.striping.codes import reconstruct_block
from costage.model.striping.geometry import MAX_DATA_COUNT, Layout, count_blocks
from costage.model.striping.tags import TaggedBlock
from costage.protocol.block import BlockMissingError, PieceKey
from costage.transfer.connection import PendingRequest, ServerEndpoint
from costage.transfer.pool import ConnectionPool

CAPACITY_FRACTION = 0.01
"""The copies take half of the space that the cache leaves unused."""
MAX_COPY_COUNT = 16384
IDLE_TIMEOUT = 3600.0


class _CopyKey(NamedTuple):
    piece: PieceKey
    block_number: int


class _Copy(NamedTuple):
    size: int
    used_at: float


class Substitute:
    """Rebuilds one block at a time. A miss during a rebuild starts none, so busy blocks are rebuilt first."""

    def __init__(self, disk: Disk, pool: ConnectionPool, peers: Mapping[str, ServerEndpoint]) -> None:
        self._disk = disk
        self._pool = pool
        self._peers = peers
        self._directory = disk.store.directory / "substitutes"
        self._copies: OrderedDict[_CopyKey, _Copy] = OrderedDict()
        """The least recently used first."""
        self._free_size = CAPACITY_FRACTION * disk.store.capacity
        self._rebuild: asyncio.Task[None] | None = None
        shutil.rmtree(self._directory, ignore_errors=True)

    def obtain_block(
        self, piece: PieceKey, block_number: int, file_size: int, row: tuple[str, ...]
    ) -> asyncio.Future[PieceFile | CostageError]:
        """Return the future of the copy. Without one, fail at once, and rebuild it from the other servers of `row`."""
        key = _CopyKey(piece, block_number)
        if copy := self._copies.pop(key, None):
            self._copies[key] = _Copy(copy.size, time.monotonic())
            return asyncio.create_task(self._open_copy(key))
        future: asyncio.Future[PieceFile | CostageError] = asyncio.get_running_loop().create_future()
        if not (1 < len(row) <= MAX_DATA_COUNT + 1 and 0 <= block_number < count_blocks(file_size)):
            future.set_result(ProtocolError(f"invalid {block_number=}, {file_size=} or row of {len(row)} servers"))
            return future
        if (self._rebuild is None or self._rebuild.done()) and self._peers.keys() >= set(row):
            layout = Layout(0, self._pool.site, len(row) - 1, 1, (row,))
            self._rebuild = asyncio.create_task(self._rebuild_block(key, file_size, layout))
        future.set_result(BlockMissingError(f"block {block_number} of piece {piece} has no copy yet"))
        return future

    def discard_block(self, piece: PieceKey, block_number: int) -> None:
        if copy := self._copies.pop(key := _CopyKey(piece, block_number), None):
            self._free_size += copy.size
            self._disk.run(_remove_file, self._get_path(key))

    def evict_copies(self) -> None:
        while self._copies:
            key, copy = next(iter(self._copies.items()))
            is_full = self._free_size < 0 or len(self._copies) > MAX_COPY_COUNT
            if not is_full and time.monotonic() - copy.used_at < IDLE_TIMEOUT:
                return
            self.discard_block(*key)

    def close(self) -> None:
        if self._rebuild is not None:
            self._rebuild.cancel()
        self._pool.close()

    def _get_path(self, key: _CopyKey) -> Path:
        return self._directory / f"{key.piece}.{key.block_number}"

    async def _open_copy(self, key: _CopyKey) -> PieceFile | CostageError:
        try:
            return await self._disk.run_read(_open_file, self._get_path(key), key.piece)
        except OSError as error:
            self.discard_block(*key)
            return BlockMissingError(f"cannot open the copy of block {key.block_number} of piece {key.piece}: {error}")

    async def _rebuild_block(self, key: _CopyKey, file_size: int, layout: Layout) -> None:
        content_id, stripe_index = key.piece.content_id, layout.get_stripe_index(key.block_number)
        replies: asyncio.Queue[PendingRequest] = asyncio.Queue()
        operands = []
        # Concurrent replies would queue at this server's interface, in front of its read requests.
        for number in layout.list_stripe_blocks(file_size, stripe_index):
            if number != key.block_number:
                connection = self._pool.get_connection(self._peers[layout.get_server(content_id, number)])
                connection.read_block(
                    key.piece, b"", number, layout.get_block_length(file_size, number), replies.put_nowait
                )
                if (reply := await replies.get()).error:
                    return
                operands.append(TaggedBlock(number, reply.data, reply.metadata))
        with contextlib.suppress(CostageError, OSError):
            length = layout.get_block_length(file_size, key.block_number)
            block = reconstruct_block(content_id, key.block_number, length, operands)
            size = await self._disk.run(_write_file, self._get_path(key), key.piece, block)
            self._copies[key] = _Copy(size, time.monotonic())
            self._free_size -= size
            self.evict_copies()


def _open_file(path: Path, key: PieceKey) -> PieceFile:
    piece = PieceFile(path, key)
    if not piece.load_index():
        raise OSError("the index is corrupt")
    return piece


def _write_file(path: Path, key: PieceKey, block: TaggedBlock) -> int:
    """Return the file's size."""
    try:
        path.parent.mkdir(exist_ok=True)
        piece = PieceFile(path, key, create=True)
        piece.append_block(block)
        piece.write_index()
        return piece.get_size()
    except OSError:
        _remove_file(path)
        raise


def _remove_file(path: Path) -> None:
    with contextlib.suppress(OSError):  # The next start removes what a failing disk keeps.
        path.unlink()
