"""Relays the block connections of clients that cannot reach the block servers; see journal/laptop-client.md."""

import asyncio
import contextlib
import socket
from pathlib import Path

from OpenSSL import SSL

from costage.access.gateway.tls_transport import HANDSHAKE_TIMEOUT
from costage.model.config import ClusterConfig, GatewayConfig, ServerListLoader
from costage.model.errors import AccessDeniedError, CostageError, ProtocolError
from costage.protocol.auth.capabilities import PROOF_SIZE, load_authority
from costage.protocol.auth.tls import create_client_context
from costage.protocol.block.frames import (
    HELLO,
    REQUEST_HEADER,
    Operation,
    configure_wide_area_socket,
    decode_hello,
    decode_request_header,
    encode_connection_error,
)
from costage.transfer.channel import Channel
from costage.transfer.tunnel import Forwarder

_CLOSE_TIMEOUT = 5.0


class Relay:
    """Both hops use TLS. The block server checks each request's grant, and the client verifies each block."""

    def __init__(self, config_path: Path, config: ClusterConfig, gateway: GatewayConfig, context: SSL.Context) -> None:
        self._name = gateway.name
        self._context = context
        self._authority = load_authority(config.security_directory)
        load_servers = ServerListLoader(config_path, config.servers).load_servers
        self._forwarder = Forwarder(gateway.site, load_servers, create_client_context(config.security_directory))

    async def serve_connection(self, connection: socket.socket) -> None:
        with contextlib.closing(channel := Channel(connection)), contextlib.suppress(EOFError, OSError):
            try:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                    target_name = await self._perform_handshake(channel)
                await self._forwarder.forward_connection(channel, target_name)
            except CostageError as error:
                async with asyncio.timeout(_CLOSE_TIMEOUT):
                    await channel.send_all(encode_connection_error(error))

    async def _perform_handshake(self, channel: Channel) -> str:
        """Return the name of the block server that an authenticated user asks for."""
        configure_wide_area_socket(channel.socket)
        await channel.start_tls(self._context)
        decode_hello(await channel.receive(HELLO.size))
        body = await _receive_body(channel, Operation.AUTHENTICATE)
        claims = self._authority.check_proof(body[PROOF_SIZE:], body[:PROOF_SIZE], self._name, b"")
        claims.check_expiry()
        if claims.job_id is not None:
            raise AccessDeniedError(f"gateway {self._name} relays no connection of job {claims.job_id}")
        return (await _receive_body(channel, Operation.FORWARD)).decode(errors="replace")


async def _receive_body(channel: Channel, operation: Operation) -> bytes:
    header = decode_request_header(await channel.receive(REQUEST_HEADER.size))
    if header.operation != operation:
        raise ProtocolError(f"operation {Operation(header.operation).name} at a gateway: expected {operation.name}")
    return bytes(await channel.receive(header.body_length))
