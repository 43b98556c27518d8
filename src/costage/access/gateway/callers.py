"""Makes a change conditional on its client, which may have given up and saved a later version elsewhere."""

import asyncio
import contextlib
import fcntl
import select
import socket
import struct
import termios
import time
from collections import deque
from collections.abc import Callable, Iterator

from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler

from costage.access.gateway.context import CLIENT
from costage.client.session import Session, current_caller_check, current_revision_check
from costage.model.errors import CostageError, UnavailableError
from costage.protocol.rpc.conditions import Revision

_MAX_SILENCE = 1.0
"""A client that has been silent for longer is probed. It may have closed its connection behind a partition."""
_TCP_CLOCK_RESOLUTION = 0.01
_PROBE = b"HTTP/1.1 100 Continue\r\n\r\n"
"""Every HTTP/1.1 client skips it. The client's kernel acknowledges it, or resets a connection that was closed."""
_PROBE_TIMEOUT = 3.0
_POLL_INTERVAL = 0.002
_TCP_INFO = struct.Struct("52xII")
"""`tcpi_last_data_recv` and `tcpi_last_ack_recv` in `struct tcp_info`, in milliseconds."""
_KEEPALIVE_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE),
)

_known_revisions: deque[tuple[float, Revision]] = deque(maxlen=64)
"""The revision at the end of each recent request, with the monotonic time."""


class _Caller:
    def __init__(self, transport: asyncio.Transport | None, accepts_interim_replies: bool) -> None:
        self._transport = transport
        self._accepts_interim_replies = accepts_interim_replies
        self._loop = asyncio.get_running_loop()

    def check_presence(self, is_final: bool) -> None:
        """Called in a worker thread. It sends no probe, which would restart the client's read timeout."""

        async def check_socket() -> None:
            self._get_open_socket()

        asyncio.run_coroutine_threadsafe(check_socket(), self._loop).result()

    def confirm_revision(self, revision: Revision, was_superseded: bool) -> Revision:
        """Called in a worker thread."""
        return asyncio.run_coroutine_threadsafe(self._confirm_revision(revision, was_superseded), self._loop).result()

    def _get_open_socket(self) -> socket.socket:
        if (transport := self._transport) and not transport.is_closing():
            # The event loop has not seen the end of the stream if the gateway was paused.
            connection: socket.socket = transport.get_extra_info("socket")
            poller = select.poll()
            poller.register(connection, select.POLLRDHUP)
            if not poller.poll(0):
                return connection
        raise CostageError("the client closed its connection")

    def _get_unacknowledged_size(self) -> int:
        return int(struct.unpack("i", fcntl.ioctl(self._get_open_socket(), termios.TIOCOUTQ, bytes(4)))[0])

    def _get_idle_times(self) -> list[float]:
        """Return the seconds since the client last sent data, and since it last sent an acknowledgement."""
        info = self._get_open_socket().getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return [milliseconds / 1000 for milliseconds in _TCP_INFO.unpack(info)]

    async def _confirm_revision(self, revision: Revision, was_superseded: bool) -> Revision:
        """Without a probe, only the client's latest data shows that it waited, so quote a revision of that time."""
        if (idle_time := self._get_idle_times()[0]) >= _MAX_SILENCE or was_superseded:
            await self._probe_connection()
            return revision
        received_at = time.monotonic() - idle_time + _TCP_CLOCK_RESOLUTION
        times = [
            each.time for at, each in _known_revisions.copy() if at <= received_at and each.epoch == revision.epoch
        ]
        return Revision(revision.epoch, max([revision.time - idle_time, *times]))

    async def _probe_connection(self) -> None:
        if not self._accepts_interim_replies:
            return await self._probe_with_keepalive()
        if self._transport and not self._get_unacknowledged_size():
            self._transport.write(_PROBE)
        await self._wait_for_acknowledgement(lambda: not self._get_unacknowledged_size())

    async def _probe_with_keepalive(self) -> None:
        """For HTTP/1.0 and `root://`, an empty TCP segment asks for the acknowledgement."""
        started_at = time.monotonic()
        with self._get_open_socket().dup() as connection, contextlib.ExitStack() as stack:
            for level, name in _KEEPALIVE_OPTIONS:
                stack.callback(connection.setsockopt, level, name, connection.getsockopt(level, name))
                connection.setsockopt(level, name, 1)
            await self._wait_for_acknowledgement(lambda: self._get_idle_times()[1] < time.monotonic() - started_at)

    async def _wait_for_acknowledgement(self, is_acknowledged: Callable[[], bool]) -> None:
        deadline = time.monotonic() + _PROBE_TIMEOUT
        while not is_acknowledged():
            if time.monotonic() > deadline:
                raise UnavailableError(f"the client acknowledged no data for {_PROBE_TIMEOUT:g} s")
            await asyncio.sleep(_POLL_INTERVAL)


@contextlib.contextmanager
def require_presence(
    session: Session, transport: asyncio.Transport | None, *, accepts_interim_replies: bool = False
) -> Iterator[None]:
    """Commit the block's changes only while the client of `transport` waits for the reply."""
    caller = _Caller(transport, accepts_interim_replies)
    token = current_caller_check.set(caller.check_presence)
    revision_token = current_revision_check.set(caller.confirm_revision)
    try:
        yield
    finally:
        current_caller_check.reset(token)
        current_revision_check.reset(revision_token)
        if revision := session.get_cached_revision():
            _known_revisions.append((time.monotonic(), revision))


def require_waiting_client(handler: Handler) -> Handler:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        is_http_1_1 = request.version >= HttpVersion11
        with require_presence(request[CLIENT].session, request.transport, accepts_interim_replies=is_http_1_1):
            return await handler(request)

    return handle_request
