"""The client side of one pipelined connection to a block server."""

import asyncio
import itertools
import logging
import math
import socket
import ssl
import struct
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from typing import Any, TypeVar

import msgspec

from costage.model.config import split_address
from costage.model.errors import CostageError, IntegrityError, InternalError, ProtocolError
from costage.model.linux import IS_LINUX
from costage.model.records import Capability
from costage.model.striping.tags import TAGS_SIZE, Buffer, Extent, TaggedBlock
from costage.protocol.auth.capabilities import encode_authentication, select_write_grant
from costage.protocol.block.frames import (
    CONNECTION_REQUEST_ID,
    KEEPALIVE_INTERVAL,
    MAX_READ_SIZE,
    NO_PIECE,
    RELAY_MARKER,
    REPLY_HEADER,
    STATUS_ERRORS,
    STATUS_OK,
    WRITE_PREFIX,
    ConnectionFailedError,
    Decoding,
    Operation,
    PieceKey,
    decode_reply_header,
    encode_block_numbers,
    encode_extents,
    encode_hello,
    encode_request_header,
)
from costage.transfer.buffers import allocate_bytes
from costage.transfer.detour import (
    ATTEMPT_DELAY,
    PROBE_DELAY,
    choose_forwarder,
    is_host_reachable,
    rank_gateways,
    wait_until_reachable,
)
from costage.transfer.detour import ServerEndpoint as ServerEndpoint
from costage.transfer.transport import Transport, open_transport

SILENCE_TIMEOUT = 6.0
"""A connection with pending requests fails after this long without a byte. A live server sends keepalives."""

_PROBE_SILENCE = 2 * KEEPALIVE_INTERVAL
"""Finds a cut link early enough to forward its connections before a worker has waited for half of 10 s."""
_SO_MAX_PACING_RATE = 47
_TCP_INFO_SILENCE, _TCP_INFO_ROUND_TRIP = struct.Struct("52xI"), struct.Struct("68xI")
"""`tcpi_last_data_recv` in milliseconds, and `tcpi_rtt` in microseconds."""
_HEADER_BUFFER_SIZE = 16384
_LOW_WATER_MARGIN = 1 << 15
"""Covers the incomplete TLS record that has left the socket, but is not decrypted yet."""
# Receives the data of cancelled requests. Nothing reads it, so all connections share it.
_DISCARD_BUFFER = memoryview(bytearray(1 << 18))
_NO_DATA = b"", memoryview(b"")

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class PendingRequest:
    """A request in flight. Unless it is cancelled, `callback` runs once, and never inside the call that sent it."""

    __slots__ = ("callback", "connection", "context", "data", "error", "length", "metadata", "request_id")

    def __init__(
        self,
        connection: "BlockConnection",
        request_id: int,
        length: int,
        callback: Callable[["PendingRequest"], None],
        context: Any,
    ) -> None:
        self.connection = connection
        self.request_id = request_id
        self.length = length
        self.callback = callback
        self.context = context
        self.error: CostageError | None = None
        self.data = b""
        """For a read without an `error`, its `length` bytes."""
        self.metadata = b""
        """For a read, the tags, which the caller must verify."""

    def cancel(self) -> None:
        """Ask the server to drop the request. Its `callback` will not run."""
        self.connection.cancel_request(self)


class BlockConnection:
    """Connects in the background, and accepts requests at once. A failure fails all of them and is final."""

    def __init__(
        self,
        server: ServerEndpoint,
        client_site: str,
        capability: Capability,
        tls_context: ssl.SSLContext | None,
        forwarders: Sequence[ServerEndpoint] = (),
        skips_direct_link: bool = False,
        gateways: Sequence[ServerEndpoint] = (),
    ) -> None:
        self.server = server
        self.error: CostageError | None = None
        self.queue_delay = 0.0
        """From the latest reply: the server's estimate of how long a new request of this client would queue."""
        self.service_rate = 0.0
        """From the latest reply: the server's send rate over all clients while it is busy."""
        self.on_keepalive: Callable[[BlockConnection], None] = lambda _: None
        """A server sends one as soon as it becomes slow."""
        self.data_received_at = -math.inf
        """The loop's time when data of a reply last arrived. Keepalives do not count."""
        self.is_superseded = False
        """Set when a forwarded connection's direct link works again. It closes once it is idle."""
        self.is_link_cut = False
        """Set if the connection failed because the direct link did, so its successor need not probe that again."""
        self._forwarders = forwarders
        self._gateways = gateways
        self._forwarder: ServerEndpoint | None = None
        self._loop = asyncio.get_running_loop()
        self._client_site = client_site
        self._capability = capability
        self._tls_context = tls_context
        self._transport: Transport | None = None
        self._challenge: bytes | None = None
        self._open_callbacks: list[Callable[[], None]] = []
        self._unsent: list[Buffer] = []
        self._pending: dict[int, PendingRequest] = {}
        self._ids = itertools.count(CONNECTION_REQUEST_ID + 1)
        self._header_buffer = memoryview(bytearray(_HEADER_BUFFER_SIZE))
        self._header_length = 0
        self._receiving: PendingRequest | None = None
        self._data, self._data_view = _NO_DATA
        self._remaining_length = 0
        self._low_water_mark = 1
        self._silent_time = 0.0
        self._silence_timer: asyncio.TimerHandle | None = None
        self._start_connect_task(self._try_all_routes() if gateways else self._open_socket(skips_direct_link))

    @property
    def pending_count(self) -> int:
        return len(self._pending)

    def call_when_open(self, callback: Callable[[], None]) -> None:
        """Call `callback` once requests leave without delay, or the connection has failed."""
        if self._challenge is None and self.error is None:
            self._open_callbacks.append(callback)
        else:
            callback()

    def read_block(
        self,
        key: PieceKey,
        grant: bytes,
        block_number: int,
        length: int,
        callback: Callable[[PendingRequest], None],
        context: Any = None,
        slack: float = 0.0,
    ) -> PendingRequest:
        """Read a whole block of `length` bytes. The reply's metadata is the block's tags."""
        request = self._add_request(length, callback, context)
        header = encode_request_header(Operation.READ_BLOCK, 0, request.request_id, key, block_number, grant, slack)
        self._send_soon(header)
        return request

    def read_pages(
        self,
        key: PieceKey,
        grant: bytes,
        extents: Sequence[Extent],
        length: int,
        callback: Callable[[PendingRequest], None],
        context: Any = None,
        slack: float = 0.0,
    ) -> PendingRequest:
        """Read `extents`, `length` bytes in all. The reply's metadata is their page tags, concatenated."""
        request = self._add_request(length, callback, context)
        body = encode_extents(extents)
        header = encode_request_header(Operation.READ_PAGES, len(body), request.request_id, key, 0, grant, slack)
        self._send_soon(header + body)
        return request

    def read_decoded(
        self,
        key: PieceKey,
        grant: bytes,
        block_number: int,
        decoding: Decoding,
        length: int,
        callback: Callable[[PendingRequest], None],
        context: Any = None,
        slack: float = 0.0,
    ) -> PendingRequest:
        """Like `read_block` or `read_pages`, but the server reconstructs the data from others at its site."""
        request, body = self._add_request(length, callback, context), msgspec.msgpack.encode(decoding)
        header = encode_request_header(Operation.DECODE, len(body), request.request_id, key, block_number, grant, slack)
        self._send_soon(header + body)
        return request

    def load_blocks(
        self,
        key: PieceKey,
        grant: bytes,
        block_numbers: Sequence[int],
        duration: float,
        callback: Callable[[PendingRequest], None],
        context: Any = None,
        slack: float = 0.0,
    ) -> PendingRequest:
        """Make the server read blocks into its memory in one disk operation, and keep them for `duration` seconds."""
        request = self._add_request(0, callback, context)
        body, milliseconds = encode_block_numbers(block_numbers), int(1000 * duration)
        header = encode_request_header(Operation.LOAD, len(body), request.request_id, key, milliseconds, grant, slack)
        self._send_soon(header + body)
        return request

    def send_ping(self, callback: Callable[[PendingRequest], None], context: Any = None) -> PendingRequest:
        request = self._add_request(0, callback, context)
        self._send_soon(encode_request_header(Operation.PING, 0, request.request_id))
        return request

    def report_corruption(self, key: PieceKey, grant: bytes, block_number: int) -> None:
        """Make the server verify its copy of a block, and quarantine it if it is corrupt."""
        self._send_parts(
            encode_request_header(Operation.REPORT_CORRUPTION, 0, next(self._ids), key, block_number, grant)
        )

    def start_write(self, key: PieceKey, grants: bytes = b"") -> "PieceWrite":
        return PieceWrite(self, key, select_write_grant(grants, key.generation, self.server.name), next(self._ids))

    def send_request(
        self,
        operation: Operation,
        body_parts: Sequence[Buffer],
        key: PieceKey = NO_PIECE,
        grant: bytes = b"",
        block_number: int = 0,
    ) -> asyncio.Future[bytes]:
        """Send a request now, and return the future of its reply's metadata. Cancelling it cancels the request."""
        future: asyncio.Future[bytes] = self._loop.create_future()
        request = self._add_request(0, _resolve_future, future)
        future.add_done_callback(lambda _: request.cancel())
        body_length = sum(map(len, body_parts))
        header = encode_request_header(operation, body_length, request.request_id, key, block_number, grant)
        self._send_parts(header, *body_parts)
        return future

    def abort_write(self, write_id: int) -> None:
        header = encode_request_header(Operation.ABORT_WRITE, WRITE_PREFIX.size, next(self._ids))
        self._send_parts(header + WRITE_PREFIX.pack(write_id))

    def cancel_request(self, request: PendingRequest) -> None:
        if self._pending.pop(request.request_id, None) is None:
            return
        if request is self._receiving:
            self._receiving = None
        else:
            self._send_soon(encode_request_header(Operation.CANCEL, 0, request.request_id))

    def set_capability(self, capability: Capability) -> None:
        """Use `capability`, which must name the same user, for all later requests."""
        self._capability = capability
        if self._challenge is not None:
            self._send_parts(encode_authentication(self._capability, self.server.name, self._challenge))

    def set_pacing_rate(self, rate: float) -> None:
        """Make the kernel send at most `rate` bytes a second. This has no effect until the connection is open."""
        if connection := self._get_linux_socket():
            connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("Q", int(min(rate, 2**63))))

    def measure_round_trip(self) -> float:
        """Return the kernel's smoothed round trip, which includes the network's queues, or 0 unless it is open."""
        return self._read_tcp_info(_TCP_INFO_ROUND_TRIP) / 1e6

    def measure_data_silence(self) -> float:
        """Return the seconds since the data of a reply last arrived, also below the socket's low-water mark."""
        if self._remaining_length and self.error is None and IS_LINUX:
            return self._read_tcp_info(_TCP_INFO_SILENCE) / 1e3
        return self._loop.time() - self.data_received_at

    def _read_tcp_info(self, field: struct.Struct) -> int:
        if not (connection := self._get_linux_socket()):
            return 0
        return int(field.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size))[0])

    def _get_linux_socket(self) -> socket.socket | None:
        return self._transport.socket if IS_LINUX and self._transport and not self._transport.is_closed else None

    def abort(self, reason: str = "closed by the client") -> None:
        """Close the connection, and fail its pending requests with a `ConnectionFailedError` that names `reason`."""
        self._fail_connection(self._build_error(ConnectionFailedError, reason))

    def handle_error(self, error: Exception) -> None:
        if isinstance(error, OSError):
            self.abort(f"connection lost: {error}")
        else:
            _logger.error("costage: the connection to block server %s failed", self.server.name, exc_info=error)
            self._fail_connection(self._build_error(InternalError, f"internal error in the client: {error!r}"))

    def get_buffer(self) -> memoryview:
        if not self._remaining_length:
            return self._header_buffer[self._header_length :]
        if self._receiving is None:
            return _DISCARD_BUFFER[: self._remaining_length]
        return self._data_view[-self._remaining_length :]

    def handle_data(self, length: int) -> None:
        self._silent_time = 0.0
        if not self._remaining_length:
            self._header_length += length
            self._parse_replies()
            return
        self._remaining_length -= length
        self.data_received_at = self._loop.time()
        self._set_low_water_mark(self._remaining_length - (_LOW_WATER_MARGIN if self._tls_context else 0))
        if not self._remaining_length:
            request, data, self._receiving = self._receiving, self._data, None
            self._data, self._data_view = _NO_DATA
            if request is not None:
                request.data = data
                self._complete_request(request)

    def _set_low_water_mark(self, byte_count: int) -> None:
        """Wake up once for the rest of a reply, and not for each of its packets."""
        byte_count = max(byte_count, 1)
        if byte_count != self._low_water_mark and (connection := self._get_linux_socket()):
            self._low_water_mark = byte_count
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def _parse_replies(self) -> None:
        """Consume the header buffer. Data that arrived with a header is copied; the rest is received in place."""
        buffer, start, end = self._header_buffer, 0, self._header_length
        required_size = _HEADER_BUFFER_SIZE
        while end - start >= REPLY_HEADER.size and self.error is None:
            try:
                header = decode_reply_header(buffer, start)
            except ProtocolError as error:
                self.abort(str(error))
                break
            status, metadata_length, request_id, data_length, self.queue_delay, self.service_rate = header
            data_start = start + REPLY_HEADER.size + metadata_length
            if data_start > end:
                required_size = max(required_size, data_start - start)
                break
            metadata = bytes(buffer[start + REPLY_HEADER.size : data_start])
            request = self._match_reply(status, request_id, metadata, data_length)
            start = min(data_start + data_length, end)
            self._remaining_length = data_start + data_length - start
            if request is not None and self._remaining_length:
                # Allocating only now reuses the memory of the latest freed block, which is still in the CPU's cache.
                self._data, self._data_view = allocate_bytes(data_length)
                self._data_view[: start - data_start] = buffer[data_start:start]
                self._receiving = request
            elif request is not None:
                request.data = bytes(buffer[data_start:start])
                self._complete_request(request)
        self._header_length = 0 if self.error else end - start
        if required_size != len(buffer):
            self._header_buffer = memoryview(bytearray(required_size))
        if self._header_length:
            self._header_buffer[: self._header_length] = buffer[start:end]

    def _match_reply(self, status: int, request_id: int, metadata: bytes, data_length: int) -> PendingRequest | None:
        """Return the request that receives the reply's data, or handle the reply and return None."""
        request = self._pending.get(request_id)
        error = None
        if status != STATUS_OK:
            error = self._build_error(STATUS_ERRORS[status], metadata.decode(errors="replace"))
        elif request is not None:
            if data_length == request.length:
                request.metadata = metadata
                return request
            error = self._build_error(IntegrityError, f"reply has {data_length} bytes: expected {request.length}")
        if request is not None:
            request.error = error
            self._complete_request(request)
        elif request_id == CONNECTION_REQUEST_ID:
            if error is not None:
                self._fail_connection(error)
            elif self._challenge is None and metadata:
                self._answer_challenge(metadata)
            else:
                self.on_keepalive(self)
        return None

    def _complete_request(self, request: PendingRequest) -> None:
        if self._pending.pop(request.request_id, None) is not None:
            request.callback(request)

    def _add_request(self, length: int, callback: Callable[[PendingRequest], None], context: Any) -> PendingRequest:
        request = PendingRequest(self, next(self._ids), length, callback, context)
        self._pending[request.request_id] = request
        if self.error is not None:
            self._fail_request(request)
        elif self._silence_timer is None:
            self._silence_timer = self._loop.call_later(KEEPALIVE_INTERVAL, self._check_silence)
        return request

    def _send_soon(self, message: bytes) -> None:
        """Send the messages of one loop iteration together, so that they wake the server once."""
        if not self._unsent:
            self._loop.call_soon(self._send_parts)
        self._unsent.append(message)

    def _send_parts(self, *parts: Buffer) -> None:
        self._unsent += parts
        if self.error is not None:
            self._unsent.clear()
        elif self._unsent and self._transport is not None and self._challenge is not None:
            unsent, self._unsent = self._unsent, []
            self._transport.send_buffers(unsent)

    def _answer_challenge(self, challenge: bytes) -> None:
        self._challenge = challenge
        unsent, self._unsent = self._unsent, []
        self._send_parts(encode_authentication(self._capability, self.server.name, challenge), *unsent)
        self._schedule_open_callbacks()

    def _schedule_open_callbacks(self) -> None:
        for callback in self._open_callbacks:
            self._loop.call_soon(callback)
        self._open_callbacks.clear()

    def _send_hello(self, transport: Transport) -> None:
        # This enlarges the receive buffer at once, and unlike SO_RCVBUF leaves its automatic tuning on.
        self._set_low_water_mark(MAX_READ_SIZE // 2)
        self._set_low_water_mark(1)
        parts = [encode_hello(self._client_site)]
        if self._forwarder is not None:
            name = self.server.name.encode()
            parts.append(encode_authentication(self._capability, self._forwarder.name, b""))
            parts.append(encode_request_header(Operation.FORWARD, len(name), CONNECTION_REQUEST_ID) + name)
        transport.send_buffers(parts)
        if self._tls_context is not None:
            # TLS hides the proof from everyone but the server, so it needs no challenge. That saves a round trip.
            self._answer_challenge(b"")

    def _start_connect_task(self, coroutine: Coroutine[None, None, None]) -> None:
        def report_error(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and isinstance(error := task.exception(), Exception):
                self.handle_error(error)

        self._connect_task = self._loop.create_task(coroutine)
        self._connect_task.add_done_callback(report_error)

    async def _open_socket(self, skips_direct_link: bool) -> None:
        if skips_direct_link and (forwarder := self._choose_forwarder()):
            return await self._use_forwarder(forwarder)
        attempt = self._loop.create_task(self._connect_server(self.server))
        try:
            await asyncio.wait([attempt], timeout=PROBE_DELAY)
            if (
                self._transport is None
                and (forwarder := self._choose_forwarder())
                and not (attempt.done() and isinstance(attempt.result(), ConnectionError))
                and not await is_host_reachable(self.server)
                and self._transport is None
            ):
                attempt.cancel()
                await asyncio.wait([attempt])
                await self._use_forwarder(forwarder)
            elif error := await attempt:
                self.abort(f"cannot connect: {error}")
        finally:
            attempt.cancel()

    async def _try_all_routes(self) -> None:
        """Keep the first connection that opens. A firewall may drop or refuse any of them, also those to gateways."""

        async def try_route(index: int, endpoint: ServerEndpoint) -> None:
            await asyncio.sleep(index * ATTEMPT_DELAY)
            if error := await self._connect_server(endpoint):
                causes.append(f"{endpoint.name}: {error}")

        causes: list[str] = []
        endpoints = filter(
            None, [self.server, *rank_gateways(self._gateways, self.server.site), self._choose_forwarder()]
        )
        attempts = [self._loop.create_task(try_route(*each)) for each in enumerate(endpoints)]
        try:
            for attempt in asyncio.as_completed(attempts):
                await attempt
                if self._transport is not None:
                    return
            self.abort(f"cannot connect: {'; '.join(causes)}")
        finally:
            for task in attempts:
                task.cancel()

    def _choose_forwarder(self) -> ServerEndpoint | None:
        return choose_forwarder(self._forwarders, self._client_site, self.server.site)

    async def _probe_link(self) -> None:
        if not await is_host_reachable(self.server) and self._silent_time >= _PROBE_SILENCE:
            self.is_link_cut = True
            self.abort("the direct link is cut")

    async def _connect_server(self, server: ServerEndpoint) -> OSError | None:
        marker = RELAY_MARKER if server in self._gateways else b""
        try:
            transport = await open_transport(self, *split_address(server.address), self._tls_context, marker)
        except OSError as error:
            return error
        if self.error is None and self._transport is None:
            self._transport, self._forwarder = transport, None if server is self.server else server
            self._send_hello(transport)
        else:
            transport.close()
        return None

    async def _use_forwarder(self, forwarder: ServerEndpoint) -> None:
        if error := await self._connect_server(forwarder):
            return self.abort(f"cannot connect, directly or through {forwarder.name}: {error}")
        await wait_until_reachable(self.server)
        self.is_superseded = True
        await asyncio.sleep(SILENCE_TIMEOUT)
        while self._pending:
            await asyncio.sleep(SILENCE_TIMEOUT)
        return self.abort("replaced by a direct connection")

    def _check_silence(self) -> None:
        # Counting timer runs instead of reading the clock keeps a pause of this process from causing a timeout.
        self._silence_timer = None
        self._set_low_water_mark(1)
        if not self._pending:
            return
        self._silent_time += KEEPALIVE_INTERVAL
        is_direct = self._connect_task.done() and self._forwarder is None
        if self._silent_time == _PROBE_SILENCE and is_direct and self._choose_forwarder():
            self._start_connect_task(self._probe_link())
        if self._silent_time >= SILENCE_TIMEOUT:
            self.abort(f"no reply to {len(self._pending)} requests within the timeout of {SILENCE_TIMEOUT:g} s")
        else:
            self._silence_timer = self._loop.call_later(KEEPALIVE_INTERVAL, self._check_silence)

    def _build_error(self, error_type: type[CostageError], message: str) -> CostageError:
        return error_type(f"block server {self.server.name} at {self.server.address}: {message}")

    def _fail_connection(self, error: CostageError) -> None:
        if self.error is not None:
            return
        self.error = error
        self._receiving = None
        self._unsent.clear()
        self._connect_task.cancel()
        self._schedule_open_callbacks()
        if self._transport is not None:
            self._transport.close()
        for request in self._pending.values():
            self._fail_request(request)

    def _fail_request(self, request: PendingRequest) -> None:
        request.error = self.error
        self._loop.call_soon(self._complete_request, request)


async def wait_while_receiving(
    wait: Callable[[], Awaitable[_Result]], list_connections: Callable[[], Iterable[BlockConnection]], timeout: float
) -> _Result:
    """Return `await wait()`. Raise TimeoutError once `list_connections()` have received no data for `timeout`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout
    while True:
        try:
            async with asyncio.timeout_at(deadline):
                return await wait()
        except TimeoutError:
            deadline = timeout + max((each.data_received_at for each in list_connections()), default=-math.inf)
            if deadline <= loop.time():
                raise


def _resolve_future(request: PendingRequest) -> None:
    future: asyncio.Future[bytes] = request.context
    if future.done():
        return
    if request.error is None:
        future.set_result(request.metadata)
    else:
        future.set_exception(request.error)


class PieceWrite:
    """Blocks for one piece. They are invisible until `commit`, and discarded by `abort` or the connection's end."""

    def __init__(self, connection: BlockConnection, key: PieceKey, grant: bytes, write_id: int) -> None:
        self.connection = connection
        self._key = key
        self._grant = grant
        self._write_id = write_id
        self._block_count = 0
        self._commit_reply: asyncio.Future[bytes] | None = None

    def write_block(self, block: TaggedBlock, *, is_whole_piece: bool = False) -> asyncio.Future[bytes]:
        """Send `block` now. The future ends when the server has verified and written it; the caller bounds how many
        are pending, and leaves `block.data` unchanged meanwhile. `is_whole_piece` commits it in the same request.
        """
        assert len(block.tags) == TAGS_SIZE
        self._block_count += 1
        body_parts = [WRITE_PREFIX.pack(self._write_id) + block.tags, block.data]
        operation = Operation.WRITE_PIECE if is_whole_piece else Operation.WRITE_BLOCK
        reply = self.connection.send_request(operation, body_parts, self._key, self._grant, block.number)
        self._commit_reply = reply if is_whole_piece else None
        return reply

    def commit(self, record: bytes = b"") -> asyncio.Future[bytes]:
        """Add the blocks to the piece durably, or fail if any of them failed. It need not wait for their futures.

        Blocks that the piece already has are kept, and so is the `record` of an existing piece.
        """
        if self._commit_reply is not None:
            return asyncio.shield(self._commit_reply)
        body_parts = [WRITE_PREFIX.pack(self._write_id) + record]
        return self.connection.send_request(
            Operation.COMMIT_WRITE, body_parts, self._key, self._grant, self._block_count
        )

    def abort(self) -> None:
        """Discard the blocks, unless they are committed."""
        self.connection.abort_write(self._write_id)
