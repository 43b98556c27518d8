"""Forwards the connection of a client that cannot reach a block server directly."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Iterable

from costage.model.config import split_address
from costage.model.errors import ProtocolError, UnavailableError
from costage.protocol.block.frames import (
    REQUEST_HEADER,
    Operation,
    decode_request_header,
    encode_hello,
)
from costage.transfer.channel import Channel
from costage.transfer.detour import ServerEndpoint
from costage.transfer.sockets import connect_socket

_CONNECT_TIMEOUT = 3.0
_BUFFER_SIZE = 1 << 18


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
        addresses = {server.name: server.address for server in servers}
        if target_name not in addresses:
            raise UnavailableError(
                f"cannot forward to {target_name!r}: it is not a block server, or needs no forwarder"
            )
        with contextlib.ExitStack() as stack:
            try:
                async with asyncio.timeout(_CONNECT_TIMEOUT):
                    target = Channel(await connect_socket(*split_address(addresses[target_name]), is_wide_area=True))
                    stack.callback(target.close)
                    await target.start_tls(self._tls_context)
                    # The target then charges the bytes to the link that they cross.
                    await target.send_all(encode_hello(self._site))
            except OSError as error:
                raise UnavailableError(f"cannot connect, directly or through site {self._site}: {error!r}") from None
            tasks = [
                asyncio.create_task(each) for each in (_copy_requests(channel, target), _copy_replies(target, channel))
            ]
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)


async def _copy_requests(client: Channel, target: Channel) -> None:
    """Bytes leave as they arrive, because the target sends a slow writer no keepalive while none of them does."""
    buffer = memoryview(bytearray(_BUFFER_SIZE))
    with contextlib.suppress(EOFError, OSError, ProtocolError):
        # A second FORWARD ends the connection, so no client can build a loop.
        while (header := await client.receive(REQUEST_HEADER.size))[0] != Operation.FORWARD:
            await target.send_all(header)
            remaining_length = decode_request_header(header).body_length
            while remaining_length:
                remaining_length -= (count := await client.receive_some(buffer[:remaining_length]))
                await target.send_all(buffer[:count])


async def _copy_replies(target: Channel, client: Channel) -> None:
    buffer = memoryview(bytearray(_BUFFER_SIZE))
    with contextlib.suppress(EOFError, OSError):
        while True:
            await client.send_all(buffer[: await target.receive_some(buffer)])
