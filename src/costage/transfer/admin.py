"""Management calls to a block server. They need a service capability."""

from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from costage.protocol.block import management as block_admin
from costage.protocol.block.frames import Operation, PieceKey
from costage.protocol.block.management import MAX_PIECES_PER_REQUEST, PieceInfo
from costage.protocol.rpc.conditions import Condition, Revision
from costage.transfer.connection import ServerEndpoint
from costage.transfer.pool import ConnectionPool

# A stream of its own keeps management calls from queueing behind blocks.
_STREAM_INDEX = -1

_Reply = TypeVar("_Reply")


def _split_keys(keys: Sequence[PieceKey]) -> list[list[PieceKey]]:
    return [list(keys[start : start + MAX_PIECES_PER_REQUEST]) for start in range(0, len(keys), MAX_PIECES_PER_REQUEST)]


class ServerAdmin:
    """Every call is idempotent, and raises `ConnectionFailedError` if the server is down or mute."""

    def __init__(self, pool: ConnectionPool, server: ServerEndpoint) -> None:
        self._pool = pool
        self._server = server

    def open_connection(self) -> None:
        self._pool.get_connection(self._server, _STREAM_INDEX)

    def get_reported_rate(self) -> float:
        """Return the service rate in the server's latest reply on this connection, or 0 without one."""
        return self._pool.get_connection(self._server, _STREAM_INDEX).service_rate

    async def get_status(
        self, damage_cursor: int = 0, job_limits: block_admin.JobLimits | None = None, padding_size: int = 0
    ) -> block_admin.ServerStatus:
        """`damage_cursor` comes from the previous status, of any `inventory_id`."""
        request = block_admin.GetStatus(damage_cursor, job_limits, bytes(padding_size))
        return await self._send_request(request, block_admin.ServerStatus)

    async def take_read_counts(self, recorded_id: int) -> block_admin.ReadCountBatch:
        return await self._send_request(block_admin.TakeReadCounts(recorded_id), block_admin.ReadCountBatch)

    async def list_inventory(self, after_key: PieceKey | None = None) -> block_admin.InventoryPage:
        return await self._send_request(block_admin.ListInventory(after_key), block_admin.InventoryPage)

    async def write_pieces(self, pieces: list[block_admin.SmallPiece]) -> list[bool]:
        return await self._send_request(block_admin.WritePieces(pieces), list[bool])

    async def describe_pieces(self, keys: Sequence[PieceKey]) -> list[PieceInfo]:
        """Return those of `keys` that the server holds."""
        pieces = []
        for batch in _split_keys(keys):
            pieces += await self._send_request(block_admin.DescribePieces(batch), list[PieceInfo])
        return pieces

    async def delete_pieces(self, keys: Sequence[PieceKey]) -> None:
        """Delete durably. For some seconds, the server refuses further writes to `keys`."""
        for batch in _split_keys(keys):
            await self._send_request(block_admin.DeletePieces(batch), type(None))

    async def delete_blocks(self, pieces: list[tuple[PieceKey, list[int]]], revision: Revision | None) -> None:
        await self._send_request(block_admin.DeleteBlocks(pieces, Condition(revision=revision)), type(None))

    async def verify_piece(self, key: PieceKey) -> list[int]:
        """Verify a piece on the disk, quarantine its corrupt blocks, and return the numbers of the intact ones."""
        return await self._send_request(block_admin.VerifyPiece(key), list[int])

    async def copy_file(self, request: block_admin.CopyFile) -> block_admin.CopyResult:
        """Fill or repair a replica through this server, and return once it is readable. Cancellation stops the copy."""
        return await self._send_request(request, block_admin.CopyResult)

    async def fetch_piece(self, request: block_admin.FetchPiece) -> list[int]:
        return await self._send_request(request, list[int])

    async def set_link_rates(self, rates: Mapping[str, float]) -> None:
        await self._send_request(block_admin.SetLinkRates(dict(rates)), type(None))

    async def _send_request(
        self, request: block_admin.ManagementRequest | block_admin.TakeReadCounts, reply_type: type[_Reply]
    ) -> _Reply:
        connection = self._pool.get_connection(self._server, _STREAM_INDEX)
        reply = await connection.send_request(Operation.MANAGE, [msgspec.msgpack.encode(request)])
        return msgspec.msgpack.decode(reply, type=reply_type)
