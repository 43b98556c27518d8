"""Copies in memory of other servers' blocks, which spread the readers of one small file over the whole site."""

import asyncio
import os
from collections.abc import Mapping
from pathlib import Path

from costage.blockserver.piece import PieceFile
from costage.model.errors import CostageError, IntegrityError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import TaggedBlock, verify_block
from costage.protocol.block import BlockMissingError, PieceKey
from costage.transfer.connection import PendingRequest, ServerEndpoint
from costage.transfer.pool import ConnectionPool

MAX_BLOCK_COUNT = 24
_LIFETIME = 10.0


class Relay:
    def __init__(self, pool: ConnectionPool, peers: Mapping[str, ServerEndpoint]) -> None:
        self._pool = pool
        self._peers = peers
        self._copies: dict[tuple[PieceKey, int, int, str], asyncio.Future[PieceFile | CostageError]] = {}

    def obtain_block(
        self, key: PieceKey, number: int, length: int, origin: str
    ) -> asyncio.Future[PieceFile | CostageError]:
        """Return the future of a piece with one block of the server `origin`. Its readers share one transfer."""
        cache_key, loop = (key, number, length, origin), asyncio.get_running_loop()
        if cache_key in self._copies:
            return self._copies[cache_key]
        future: asyncio.Future[PieceFile | CostageError] = loop.create_future()
        if origin not in self._peers or not 0 < length <= BLOCK_SIZE or len(self._copies) >= MAX_BLOCK_COUNT:
            future.set_result(
                BlockMissingError(f"invalid {origin=} or {length=}, or {MAX_BLOCK_COUNT} blocks are held")
            )
            return future

        def store_block(request: PendingRequest) -> None:
            future.set_result(request.error or _create_piece(key, TaggedBlock(number, request.data, request.metadata)))
            loop.call_later(0 if request.error else _LIFETIME, self._copies.pop, cache_key)

        self._pool.get_connection(self._peers[origin]).read_block(key, b"", number, length, store_block)
        return self._copies.setdefault(cache_key, future)

    def close(self) -> None:
        self._pool.close()


def _create_piece(key: PieceKey, block: TaggedBlock) -> PieceFile | CostageError:
    if not verify_block(key.content_id, block):
        return IntegrityError(f"block {block.number} of piece {key} does not match its checksum")
    with open(os.memfd_create(str(key)), "rb") as file:
        piece = PieceFile(Path(f"/proc/self/fd/{file.fileno()}"), key)
    piece.is_in_memory = True
    piece.append_block(block)
    return piece
