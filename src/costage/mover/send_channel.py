"""The messages between a mover and its send process, on a socket pair."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from typing import Self

import msgspec

from costage.model.records import ClusterMap, FileInfo, ReplicaLocation

_LENGTH_SIZE = 4


class SetClusterMap(msgspec.Struct, tag=True):
    """Applies to later sends."""

    cluster_map: ClusterMap


class StartSend(msgspec.Struct, tag=True):
    """Answered by `SendSealed` and then `SendEnded`, or by `SendEnded` alone."""

    send_id: int
    file: FileInfo
    destination: ReplicaLocation
    is_verified: bool
    """If not, `ExtendSend` and `CommitSend` follow."""


class ExtendSend(msgspec.Struct, tag=True):
    send_id: int
    block_count: int
    """The blocks of the spool file that may be read. Later ones may be left from a failed read."""


class CommitSend(msgspec.Struct, tag=True):
    """The whole spool file may be read, and has matched the archive's checksum."""

    send_id: int


class CancelSend(msgspec.Struct, tag=True):
    send_id: int


class SendSealed(msgspec.Struct, tag=True):
    send_id: int


class SendEnded(msgspec.Struct, tag=True):
    """The spool file is no longer read."""

    send_id: int
    error: str = ""
    """Empty if every server has its piece."""
    is_spool_damaged: bool = False


Message = SetClusterMap | StartSend | ExtendSend | CommitSend | CancelSend | SendSealed | SendEnded


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._decoder = msgspec.msgpack.Decoder(Message)

    @classmethod
    async def open_socket(cls, connection: socket.socket) -> Self:
        return cls(*await asyncio.open_unix_connection(sock=connection))

    def send_message(self, message: Message) -> None:
        if not self._writer.is_closing():
            data = msgspec.msgpack.encode(message)
            self._writer.write(len(data).to_bytes(_LENGTH_SIZE) + data)

    async def receive_messages(self) -> AsyncIterator[Message]:
        """Yield messages until the other process closes its end."""
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                length = int.from_bytes(await self._reader.readexactly(_LENGTH_SIZE))
                yield self._decoder.decode(await self._reader.readexactly(length))

    def close(self) -> None:
        self._writer.close()
