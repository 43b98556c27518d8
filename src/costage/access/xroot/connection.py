"""One client's connection: its login, the order of its requests, and the messages that keep it from timing out."""

import asyncio
import contextlib
import contextvars
import logging
import socket
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import cast

from costage.access.callers import MIN_CLIENT_TIMEOUT, NON_FAILURES, Caller
from costage.access.xroot import replies, requests
from costage.access.xroot.files import OpenFiles
from costage.access.xroot.replies import Reply, Status
from costage.client.session import current_caller_check
from costage.model import errors

LOGIN_TIMEOUT = 60.0
KEEPALIVE_INTERVAL = 1.0
_ANNOUNCED_WAIT_TIME = 30
"""The client suspends its stream timeout for this long. A longer time would hide a dead server from it."""
_MAX_RUNNING_COUNT = 64
_MAX_PENDING_COUNT = 256
_MAX_PENDING_SIZE = 8 << 20

_logger = logging.getLogger(__name__)


async def _receive_exactly(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (chunk := await asyncio.get_running_loop().sock_recv(connection, size - len(data))):
            raise ConnectionResetError("the client closed the connection during the handshake")
        data += chunk
    return data


async def perform_handshake(connection: socket.socket, *, requires_tls: bool) -> None:
    """Raise OSError unless the client continues with requests, or with `requires_tls` a TLS handshake."""
    loop = asyncio.get_running_loop()
    connection.setblocking(False)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    async with asyncio.timeout(LOGIN_TIMEOUT):
        if await _receive_exactly(connection, len(requests.HANDSHAKE)) != requests.HANDSHAKE:
            raise ConnectionAbortedError("the client does not use the xroot protocol")
        await loop.sock_sendall(connection, *replies.HANDSHAKE_REPLY.encode_message(0))
        if requires_tls:
            header = await _receive_exactly(connection, requests.HEADER.size)
            stream_id, code, parameters, length = requests.HEADER.unpack(header)
            if length or requests.parse_request(code, parameters, b"") != requests.Negotiate(supports_tls=True):
                error = replies.TlsRequiredError("TLS is required: use XRootD 5 or later, with X509_CERT_FILE set")
                await loop.sock_sendall(connection, *replies.build_error_reply(error).encode_message(stream_id))
                raise ConnectionAbortedError(str(error))
            reply = replies.build_protocol_reply(requires_tls=True)
            await loop.sock_sendall(connection, *reply.encode_message(stream_id))


@dataclass(slots=True, eq=False)
class _Call:
    stream_id: int
    request: requests.Request
    read_path: str | None
    waiting_since: float | None
    """When the client began to wait for the next part of the reply. None while the server waits for the client."""
    is_deferred: bool = False

    @property
    def handle(self) -> int | None:
        return self.request.handle if isinstance(self.request, requests.FileRequest) else None


class XrootConnection(asyncio.Protocol):
    """Continues `perform_handshake`."""

    def __init__(self, address: str, caller: Caller | Callable[[str], Caller]) -> None:
        """`address` is this server's `host:port`. `caller` is the known client, or verifies a client's token."""
        self.finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Done once the connection is closed, and its failures are recorded."""
        self._address = address
        self._authenticate = None if isinstance(caller, Caller) else caller
        self._caller = caller if isinstance(caller, Caller) else None
        self._files: OpenFiles | None = None
        self._parser = requests.RequestParser()
        self._calls: dict[_Call, asyncio.Task[None]] = {}
        self._pending_size = 0
        self._latest_calls: dict[int, _Call] = {}
        """By handle."""
        self._running_slots = asyncio.Semaphore(_MAX_RUNNING_COUNT)
        self._can_send = asyncio.Event()
        self._can_send.set()
        self._reports: deque[asyncio.Future[None]] = deque()
        self._is_closed = self._is_paused = False
        self._login: requests.Login | None = None
        self._keepalive_timer: asyncio.TimerHandle | None = None

    @property
    def is_authenticated(self) -> bool:
        return self._files is not None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._login_timer = asyncio.get_running_loop().call_later(LOGIN_TIMEOUT, self.abort)

    def data_received(self, data: bytes) -> None:
        self._parser.receive_data(data)
        self._start_calls()

    def pause_writing(self) -> None:
        self._can_send.clear()

    def resume_writing(self) -> None:
        self._can_send.set()
        self._start_calls()

    def abort(self) -> None:
        self._transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        self._is_closed = True
        self._can_send.set()
        self._login_timer.cancel()
        self._record_abandoned_reads(list(self._calls))
        self._cleanup_task = asyncio.create_task(self._release_files())

    async def _release_files(self) -> None:
        try:
            await asyncio.gather(*self._reports)
        finally:
            self.finished.set_result(None)
        await asyncio.gather(*self._calls.values())
        if self._files:
            await asyncio.to_thread(self._files.close_files)

    def _record_abandoned_reads(self, calls: list[_Call]) -> bool:
        """Return whether there is one. A client does not report its timeout, and its program may skip the file."""
        for call in calls:
            wait_time = time.monotonic() - call.waiting_since if call.waiting_since else 0.0
            if self._caller and call.read_path and wait_time > MIN_CLIENT_TIMEOUT:
                message = f"{call.read_path}: the xroot client gave up after a wait of {wait_time:.0f} s"
                self._report_failure(self._caller, call.read_path, errors.CostageTimeoutError(message))
                return True
        return False

    def _report_failure(self, caller: Caller, path: str, error: Exception) -> asyncio.Future[None]:
        self._reports.append(report := caller.record_failure(path, error))
        report.add_done_callback(self._reports.remove)
        return report

    def _can_start_call(self) -> bool:
        has_room = len(self._calls) < _MAX_PENDING_COUNT and self._pending_size < _MAX_PENDING_SIZE
        return has_room and self._can_send.is_set()

    def _start_calls(self) -> None:
        try:
            while not self._transport.is_closing() and self._can_start_call() and (item := self._parser.take_request()):
                self._start_call(*item)
        except errors.ProtocolError as error:
            _logger.info("closing an xroot connection: %s", error)
            self.abort()
        if not self._transport.is_closing() and self._is_paused == self._can_start_call():
            self._is_paused = not self._is_paused
            self._transport.pause_reading() if self._is_paused else self._transport.resume_reading()

    def _start_call(self, stream_id: int, request: requests.Request) -> None:
        files = self._files
        call = _Call(stream_id, request, files.find_read_path(request) if files else None, time.monotonic())
        if isinstance(request, requests.Negotiate):
            self._send_reply(call, replies.build_protocol_reply(requires_tls=False))
        elif isinstance(request, requests.Login) and not self._login:
            self._login = request
            self._send_reply(call, replies.build_login_reply(requires_token=not self._caller))
            if self._caller:
                self._open_session(self._caller)
        elif isinstance(request, requests.Authenticate) and self._login and not files:
            self._verify_token(call, request.token)
        elif not files or isinstance(request, requests.Login | requests.Authenticate):
            self._refuse_client(call, errors.AuthenticationError("expected one login with a bearer token (ztn)"))
        elif isinstance(request, requests.Ping | requests.EndSession):
            files.is_resumed |= isinstance(request, requests.EndSession)
            self._send_reply(call, Reply())
        else:
            self._add_call(call, self._serve_call(call, files, self._list_predecessors(call, files)))

    def _list_predecessors(self, call: _Call, files: OpenFiles) -> list[asyncio.Task[None]]:
        """Requests overlap, except for those of an output, and consecutive reads, whose order read-ahead must see."""
        if (handle := call.handle) is None:
            return []
        previous, self._latest_calls[handle] = self._latest_calls.get(handle), call
        if isinstance(call.request, requests.Close):
            calls = [each for each in self._calls if each.handle == handle]
            is_abandoned = not files.is_output(handle) and self._record_abandoned_reads(calls)
            return [] if is_abandoned else [self._calls[each] for each in calls]
        match previous and previous.request, call.request:
            case requests.Read(_, offset, length), requests.Read(_, next_offset):
                is_ordered = offset + length == next_offset
            case _:
                is_ordered = False
        return [self._calls[previous]] if previous and (is_ordered or files.is_output(handle)) else []

    def _add_call(self, call: _Call, work: Awaitable[None]) -> None:
        size = _estimate_memory_size(call.request)

        async def run_call() -> None:
            try:
                await work
            finally:
                del self._calls[call]
                self._pending_size -= size
                if call.handle is not None and self._latest_calls.get(call.handle) is call:
                    del self._latest_calls[call.handle]
                self._start_calls()

        self._pending_size += size
        self._calls[call] = asyncio.create_task(run_call())
        if not self._keepalive_timer:
            self._keepalive_timer = asyncio.get_running_loop().call_later(KEEPALIVE_INTERVAL, self._send_keepalive)

    def _send_keepalive(self) -> None:
        """One message restarts the stream timeout of all requests. It does not extend a request's own timeout.

        It also serves between two parts of a reply, since XRootD's client rejects an empty part of a vector read.
        """
        self._keepalive_timer = None
        if not self._calls or self._is_closed:
            return
        self._keepalive_timer = asyncio.get_running_loop().call_later(KEEPALIVE_INTERVAL, self._send_keepalive)
        now = time.monotonic()
        for call in self._calls if self._can_send.is_set() else ():
            if call.waiting_since and now - call.waiting_since >= KEEPALIVE_INTERVAL / 2 and _has_reply(call.request):
                self._transport.writelines(
                    replies.build_wait_reply(_ANNOUNCED_WAIT_TIME).encode_message(call.stream_id)
                )
                call.is_deferred = True
                return

    def _send_reply(self, call: _Call, reply: Reply) -> None:
        if _has_reply(call.request) and not self._transport.is_closing():
            self._transport.writelines(reply.encode_message(call.stream_id, is_deferred=call.is_deferred))

    def _refuse_client(self, call: _Call, error: Exception) -> None:
        self._send_reply(call, replies.build_error_reply(error))
        self._transport.close()

    def _open_session(self, caller: Caller) -> None:
        assert self._login
        self._caller, self._files = caller, OpenFiles(caller, self._address, follows_urls=self._login.follows_urls)
        self._login_timer.cancel()

    def _verify_token(self, call: _Call, token: str) -> None:
        assert self._authenticate
        try:
            self._open_session(self._authenticate(token))
            self._send_reply(call, Reply())
        except errors.CostageError as error:
            self._refuse_client(call, error)

    def _check_presence(self, is_final: bool = False) -> None:
        if self._is_closed:
            raise ConnectionResetError("the xroot client closed its connection")

    async def _serve_call(self, call: _Call, files: OpenFiles, predecessors: list[asyncio.Task[None]]) -> None:
        caller = self._caller
        assert caller
        if predecessors:
            await asyncio.wait(predecessors)
        current_caller_check.set(self._check_presence)
        try:
            async with self._running_slots, caller.admit_request(self._transport, call.handle, call.read_path):
                await self._send_replies(call, files, caller)
        except Exception as error:
            files.record_error(call.request, error)
            if self._is_closed and isinstance(error, ConnectionError):
                return
            if not isinstance(error, errors.CostageError | OSError):
                _logger.exception("%s failed", type(call.request).__name__)
            if call.read_path and not isinstance(call.request, requests.PathRequest):
                await self._report_failure(caller, call.read_path, errors.CostageError(str(error)))
            elif call.read_path and not isinstance(error, NON_FAILURES):
                await self._report_failure(caller, call.read_path, error)
            self._send_reply(call, replies.build_error_reply(error))
            if isinstance(error, errors.AuthenticationError):
                self._transport.close()  # The client's next login has the renewed token.

    async def _send_replies(self, call: _Call, files: OpenFiles, caller: Caller) -> None:
        """Each part is encrypted and sent while a thread reads the next."""
        loop, reply = asyncio.get_running_loop(), None
        with contextlib.closing(parts := files.iterate_replies(call.request)):
            while reply is None or reply.status is Status.PARTIAL:
                if not self._can_send.is_set():
                    call.waiting_since = None
                    await self._can_send.wait()
                    call.waiting_since = time.monotonic()
                self._check_presence()
                with caller.measure_wait() if call.read_path else contextlib.nullcontext():
                    next_reply = loop.run_in_executor(None, contextvars.copy_context().run, parts.__next__)
                    if reply is not None:
                        self._send_reply(call, reply)
                        reply, call.waiting_since = None, time.monotonic()
                    reply = await next_reply
        self._send_reply(call, reply)


def _estimate_memory_size(request: requests.Request) -> int:
    match request:
        case requests.Write(_, _, data):
            return len(data)
        case requests.ReadVector(_, elements):
            return 128 * len(elements)
        case requests.Stage(texts) | requests.QueryConfiguration(texts):
            return sum(64 + len(text) for text in texts)
    return 0


def _has_reply(request: requests.Request) -> bool:
    return not isinstance(request, requests.Write) or request.is_last
