"""The blocking client of the control API, for users. It imports in a fraction of aiohttp's time."""

import collections
import contextlib
import http.client
import os
import socket
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from costage.model.config import split_address
from costage.model.errors import UnavailableError
from costage.model.linux import IS_LINUX
from costage.protocol.auth.tls import create_client_context
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.base import CONNECT_TIMEOUT, ReplyT, Request
from costage.protocol.rpc.conditions import Revision, RevisionCache

DEFAULT_TIMEOUT = 15.0
MAX_IDLE_CONNECTION_COUNT = 16
MAX_IDLE_TIME = 100.0


class TransportError(UnavailableError):
    """The server sent no reply, as opposed to replying that it cannot answer now."""


class RpcClient:
    """Thread-safe and fork-safe: it has no lock, and a process reuses only the connections that it opened."""

    def __init__(
        self,
        security_directory: str | Path,
        connect_socket: Callable[[tuple[str, int], float], socket.socket] | None = None,
    ) -> None:
        self._connect_socket = connect_socket
        self.ssl_context = create_client_context(security_directory)
        self.revisions = RevisionCache()
        self._pools: dict[tuple[int, str], collections.deque[tuple[http.client.HTTPSConnection, float]]] = {}

    def call(self, address: str, request: Request[ReplyT], *, token: str, timeout: float = DEFAULT_TIMEOUT) -> ReplyT:
        """Send `request`. A transport failure, or silence for `timeout` seconds, raises TransportError."""
        pool = self._pools.setdefault((os.getpid(), address), collections.deque())
        body = rpc_base.encode_request(request)
        name, path = type(request).__name__, rpc_base.get_request_path(request)
        while True:
            try:
                connection, release_time = pool.pop()
                if time.monotonic() - release_time > MAX_IDLE_TIME:
                    connection.close()
            except IndexError:
                connection = http.client.HTTPSConnection(*split_address(address), context=self.ssl_context)
            is_reused = connection.sock is not None
            with contextlib.ExitStack() as cleanup:
                cleanup.callback(connection.close)
                try:
                    if not is_reused:
                        self._open_connection(connection, min(timeout, CONNECT_TIMEOUT))
                    connection.timeout = timeout + request.get_poll_timeout()
                    connection.sock.settimeout(connection.timeout)
                    connection.request("POST", path, body, rpc_base.build_headers(token))
                    # The finalizer of an unclosed response runs Python code, and silently drops a KeyboardInterrupt.
                    with connection.getresponse() as response:
                        rpc_base.check_message_size(response.length, rpc_base.MAX_MESSAGE_SIZE)
                        reply_body = response.read()
                except TimeoutError:
                    raise TransportError(f"{name} to {address}: no reply in {connection.timeout:.3g} s") from None
                except (OSError, http.client.HTTPException) as error:
                    if is_reused:
                        continue  # The server closed the idle connection, or restarted.
                    raise TransportError(f"{name} to {address}: {error}") from None
                if len(pool) < MAX_IDLE_CONNECTION_COUNT:
                    cleanup.pop_all()
                    pool.append((connection, time.monotonic()))
            if header := response.getheader(rpc_base.REVISION_HEADER):
                self.revisions.record_revision(get_boot_time(), msgspec.json.decode(header, type=Revision))
            return rpc_base.decode_reply(request, response.status, reply_body)

    def _open_connection(self, connection: http.client.HTTPSConnection, timeout: float) -> None:
        connection.timeout = timeout
        if self._connect_socket:
            connection.sock = self._connect_socket((connection.host, connection.port), timeout)
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = self.ssl_context.wrap_socket(connection.sock, server_hostname=connection.host)
        else:
            connection.connect()
        rpc_base.set_acknowledgement_timeout(connection.sock)

    def close(self) -> None:
        """Close the idle connections. The client stays usable."""
        for pool in list(self._pools.values()):
            with contextlib.suppress(IndexError):
                while True:
                    pool.pop()[0].close()


def get_boot_time() -> float:
    """Unlike `time.monotonic`, this clock advances while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME if IS_LINUX else time.CLOCK_MONOTONIC)
