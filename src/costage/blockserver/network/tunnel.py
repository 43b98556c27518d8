"""Forwards the connection of a client that cannot reach a block server of another site directly."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Iterable

from costage.blockserver.network.channel import WOULD_BLOCK, Channel
from costage.model.config import split_address
from costage.model.errors import ProtocolError, UnavailableError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.block import (
    REQUEST_HEADER,
    Operation,
    configure_wide_area_socket,
    decode_request_header,
    encode_hello,
)
from costage.transfer.detour import ServerEndpoint

_CONNECT_TIMEOUT = 3.0


class Forwarder:
    """It connects only to the result of `load_servers`. The target authenticates and authorizes the client."""

    def __init__(
        self, site: str, load_servers: Callable[[], Iterable[ServerEndpoint]], tls_context: ssl.SSLContext
    ) -> None:
        self._site = site
        self._load_servers = load_servers
        self._tls_context = tls_context

    async def forward_connection(self, channel: Channel, target_name: str) -> None:
        """Copy the bytes in both directions until either side closes."""
        servers = await asyncio.to_thread(self._load_servers)
        addresses = {server.name: server.address for server in servers if server.site != self._site}
        if target_name not in addresses:
            raise UnavailableError(f"cannot forward to {target_name!r}: it is not a block server of another site")
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT):
                address = split_address(addresses[target_name])
                reader, writer = await asyncio.open_connection(*address, ssl=self._tls_context)
        except OSError as error:
            raise UnavailableError(f"cannot connect, directly or through site {self._site}: {error!r}") from None
        configure_wide_area_socket(writer.get_extra_info("socket"))
        # The target then charges the bytes to the link that they cross.
        writer.write(encode_hello(self._site))
        tasks = (
            asyncio.create_task(_copy_requests(channel, writer)),
            asyncio.create_task(_copy_replies(reader, channel)),
        )
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            writer.transport.abort()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


async def _copy_requests(channel: Channel, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(EOFError, OSError, ProtocolError):
        # A second FORWARD ends the connection, so no client can build a loop.
        while (header := await channel.receive(REQUEST_HEADER.size))[0] != Operation.FORWARD:
            writer.write(header)
            for remaining_length in range(decode_request_header(header).body_length, 0, -BLOCK_SIZE):
                await writer.drain()
                writer.write(await channel.receive(min(remaining_length, BLOCK_SIZE)))
            await writer.drain()


async def _copy_replies(reader: asyncio.StreamReader, channel: Channel) -> None:
    with contextlib.suppress(OSError):
        while data := memoryview(await reader.read(BLOCK_SIZE)):
            while data:
                try:
                    data = data[channel.socket.send(data) :]
                except WOULD_BLOCK:
                    is_writable = asyncio.Event()
                    channel.wait_writable(is_writable.set)
                    await is_writable.wait()
