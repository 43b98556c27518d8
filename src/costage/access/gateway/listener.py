"""Serves HTTPS, `root://` and the relay on one port. The first byte is 22 for TLS, 0 for xroot and 1 for the relay."""

import asyncio
import socket
from collections.abc import Awaitable, Callable

from OpenSSL import SSL

from costage.access.gateway.tls_transport import HANDSHAKE_TIMEOUT, TlsTransport
from costage.access.xroot.connection import XrootConnection, perform_handshake
from costage.model.config import split_address
from costage.protocol.block.frames import RELAY_MARKER

_BACKLOG = 4096


def create_listener(address: str) -> socket.socket:
    family, _, _, _, socket_address = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
    return socket.create_server(socket_address, family=family, backlog=_BACKLOG)


async def _peek_byte(connection: socket.socket) -> bytes:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await asyncio.wait_for(is_readable.wait(), HANDSHAKE_TIMEOUT)
    finally:
        loop.remove_reader(connection.fileno())
    return connection.recv(1, socket.MSG_PEEK)


async def serve_connection(
    context: SSL.Context,
    create_http_protocol: Callable[[], asyncio.Protocol],
    create_xroot_protocol: Callable[[], XrootConnection],
    relay_connection: Callable[[socket.socket], Awaitable[None]],
    on_rejection: Callable[[str], None],
    connection: socket.socket,
) -> None:
    """`on_rejection` receives the host of a client that rejects the certificate, or whose xroot login fails."""
    host = protocol = None
    try:
        if (first_byte := await _peek_byte(connection)) == RELAY_MARKER:
            connection.recv(len(RELAY_MARKER))
            return await relay_connection(connection)
        if first_byte != b"\0":
            TlsTransport(connection, context, create_http_protocol(), on_rejection)
            return
        host = connection.getpeername()[0]
        await perform_handshake(connection, requires_tls=True)
        TlsTransport(connection, context, protocol := create_xroot_protocol())
        await protocol.finished
    except OSError:
        connection.close()
    if host and not (protocol and protocol.is_authenticated):
        on_rejection(host)
