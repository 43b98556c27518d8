"""Calls to the log archive of one block server."""

import contextlib
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import msgspec

from costage.model.config import ClusterConfig
from costage.model.errors import ProtocolError
from costage.protocol.api.store_api import Position
from costage.protocol.auth.capabilities import RequestClass, load_authority
from costage.protocol.auth.tls import create_client_context
from costage.protocol.block import log_archive
from costage.protocol.block.frames import Operation
from costage.protocol.block.log_archive import CHUNK_SIZE, ArchiveListing, Fence
from costage.transfer.connection import ServerEndpoint
from costage.transfer.pool import ConnectionPool

_MAX_DELETION_COUNT = 1000

_Reply = TypeVar("_Reply")


def connect_block_servers(config: ClusterConfig, site: str) -> contextlib.closing[ConnectionPool]:
    capability = load_authority(config.security_directory).issue_service_capability("broker", RequestClass.REPAIR)
    tls_context = create_client_context(config.security_directory)
    return contextlib.closing(ConnectionPool(site, capability, tls_context, config.servers))


class ArchiveClient:
    def __init__(self, pool: ConnectionPool, server: ServerEndpoint, fence: Fence | None = None) -> None:
        self._pool = pool
        self._server = server
        self._fence = fence or Fence()
        self.call_listener: Callable[[bool], None] = lambda is_running: None

    async def send_request(self, request: log_archive.ArchiveRequest, reply_type: type[_Reply]) -> _Reply:
        self.call_listener(True)
        connection = self._pool.get_connection(self._server)
        reply = await connection.send_request(Operation.MANAGE, [msgspec.msgpack.encode(request)])
        self.call_listener(False)
        try:
            return msgspec.msgpack.decode(reply, type=reply_type)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"malformed reply of {self._server.name} about the archive: {error}") from None

    async def _send_change(self, request_type: Callable[..., log_archive.ArchiveRequest], *fields: Any) -> None:
        await self.send_request(request_type(self._fence, *fields), type(None))

    async def list_logs(self, *, persists_fence: bool = False) -> ArchiveListing:
        return await self.send_request(log_archive.ListArchiveLogs(self._fence, persists_fence), ArchiveListing)

    async def list_names(self) -> list[str]:
        names: list[str] = []
        while page := await self.send_request(log_archive.ListArchiveNames(names[-1] if names else ""), list[str]):
            names += page
        return names

    async def read_file(self, name: str) -> bytes:
        chunks: list[bytes] = []
        while not chunks or len(chunks[-1]) == CHUNK_SIZE:
            chunks.append(await self.send_request(log_archive.ReadArchiveFile(name, len(chunks) * CHUNK_SIZE), bytes))
        return b"".join(chunks)

    async def write_file(self, name: str, data: bytes) -> None:
        for offset in range(0, len(data), CHUNK_SIZE):
            end = offset + CHUNK_SIZE
            await self._send_change(log_archive.WriteArchiveFile, name, offset, data[offset:end], end >= len(data))

    async def append_data(self, name: str, size: int, data: bytes) -> None:
        for offset in range(0, len(data), CHUNK_SIZE):
            chunk = data[offset : offset + CHUNK_SIZE]
            await self._send_change(log_archive.AppendArchiveFile, name, size + offset, chunk)

    async def delete_files(self, names: Sequence[str], erased_position: Position | None = None) -> None:
        """Delete in the order of `names`."""
        for start in range(0, len(names), _MAX_DELETION_COUNT):
            batch = list(names[start : start + _MAX_DELETION_COUNT])
            await self._send_change(log_archive.DeleteArchiveFiles, batch, erased_position or Position())
