"""Makes a change conditional on its HTTP client, which may have given up and saved a later version elsewhere."""

import asyncio
import fcntl
import select
import socket
import struct
import termios
import time

from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler

from costage.client.session import current_caller_check
from costage.model.errors import CostageError, UnavailableError

_MAX_SILENCE = 1.0
"""A client that has been silent for longer may have closed its connection behind a partition."""
_PROBE = b"HTTP/1.1 100 Continue\r\n\r\n"
"""Every HTTP/1.1 client skips it. The client's kernel acknowledges it, or resets a connection that was closed."""
_PROBE_TIMEOUT = 3.0
_POLL_INTERVAL = 0.002
_LAST_DATA_RECEIVED = struct.Struct("52xI")
"""`tcpi_last_data_recv` in `struct tcp_info`, in milliseconds."""


class _Caller:
    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._loop = asyncio.get_running_loop()

    def check_presence(self, is_final: bool) -> None:
        """Called in a worker thread. Only a final change probes, since a probe restarts the client's read timeout."""
        asyncio.run_coroutine_threadsafe(self._check_connection(is_final), self._loop).result()

    def _get_open_socket(self) -> socket.socket:
        if (transport := self._request.transport) and not transport.is_closing():
            # The event loop has not seen the end of the stream if the gateway was paused.
            connection: socket.socket = transport.get_extra_info("socket")
            poller = select.poll()
            poller.register(connection, select.POLLRDHUP)
            if not poller.poll(0):
                return connection
        raise CostageError(f"{self._request.path}: the HTTP client closed its connection")

    def _get_unacknowledged_size(self) -> int:
        return int(struct.unpack("i", fcntl.ioctl(self._get_open_socket(), termios.TIOCOUTQ, bytes(4)))[0])

    async def _check_connection(self, may_probe: bool) -> None:
        info = self._get_open_socket().getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED.size)
        silence = _LAST_DATA_RECEIVED.unpack(info)[0] / 1000
        if not may_probe or silence < _MAX_SILENCE or self._request.version < HttpVersion11:
            return
        if self._request.transport and not self._get_unacknowledged_size():
            self._request.transport.write(_PROBE)
        deadline = time.monotonic() + _PROBE_TIMEOUT
        while self._get_unacknowledged_size():
            if time.monotonic() > deadline:
                raise UnavailableError(f"the HTTP client acknowledged no data for {_PROBE_TIMEOUT:g} s")
            await asyncio.sleep(_POLL_INTERVAL)


def require_waiting_client(handler: Handler) -> Handler:
    """Return a handler whose changes are committed only while the client waits for the reply."""

    async def handle_request(request: web.Request) -> web.StreamResponse:
        token = current_caller_check.set(_Caller(request).check_presence)
        try:
            return await handler(request)
        finally:
            current_caller_check.reset(token)

    return handle_request
