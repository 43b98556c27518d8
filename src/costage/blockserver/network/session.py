"""The receive side of one connection: the handshake, authorization, and the handling of each request."""

import asyncio
import contextlib
import logging
import secrets
import socket
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from OpenSSL import SSL

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.group_commit import GroupCommitter
from costage.blockserver.disk.store import PendingWrite
from costage.blockserver.network.decoder import Decoder
from costage.blockserver.network.dispatcher import Dispatcher
from costage.blockserver.network.outbox import Outbox
from costage.blockserver.network.reply import ReadReply
from costage.model.errors import AccessDeniedError, AuthenticationError, CostageError, ProtocolError
from costage.model.striping.geometry import BLOCK_SIZE, MAX_PARITY_COUNT, get_parity_index, get_parity_number
from costage.model.striping.tags import TAGS_SIZE, TaggedBlock
from costage.protocol.auth.capabilities import PROOF_SIZE, CapabilityAuthority
from costage.protocol.block.frames import (
    CHALLENGE_SIZE,
    CONNECTION_REQUEST_ID,
    HELLO,
    KEEPALIVE_INTERVAL,
    MAX_SLACK,
    REQUEST_HEADER,
    WRITE_PREFIX,
    Decoding,
    Operation,
    RequestHeader,
    ServerBusyError,
    configure_wide_area_socket,
    decode_block_numbers,
    decode_extents,
    decode_hello,
    decode_request_header,
    parse_decoding,
)
from costage.transfer.channel import Channel
from costage.transfer.tunnel import Forwarder

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT = 10.0
STALLED_WRITE_TIMEOUT = 3.0
"""A client that stops in the middle of a block for this long is disconnected, if others wait for its buffer."""
MAX_OPEN_WRITES = 256
MAX_TASKS = 1024
_MAX_CACHED_GRANTS = 64
_READ_OPERATIONS = Operation.READ_BLOCK, Operation.READ_PAGES, Operation.LOAD
_Operation = Callable[[], Awaitable[ReadReply | bytes | None]]


@dataclass(frozen=True)
class ServerContext:
    """What the sessions of one server share."""

    name: str
    site: str
    site_names: frozenset[str]
    authority: CapabilityAuthority
    tls_context: SSL.Context
    disk: Disk
    dispatcher: Dispatcher
    forwarder: Forwarder
    decoder: Decoder
    committer: GroupCommitter
    handle_management: Callable[[memoryview], Awaitable[bytes]]


class ConnectionHandler:
    def __init__(self, server: ServerContext, client_socket: socket.socket) -> None:
        self._server = server
        self._disk = server.disk
        self._channel = Channel(client_socket)
        self._outbox = Outbox(self._channel, server.dispatcher, server.disk)
        self._challenge = b""
        self._valid_grants: set[tuple[int, bytes]] = set()
        self._writes: dict[int, PendingWrite] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._cancellable_tasks: dict[int, asyncio.Task[None]] = {}
        self._is_in_request = False
        # While a block is arriving: the channel's byte count at the last tick, and the time since it changed.
        self._block_progress: tuple[int, float] | None = None

    async def run(self) -> None:
        self._server.dispatcher.slowdown_callbacks.add(self._outbox.announce_load)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                await self._perform_handshake()
            while True:
                await self._channel.feed_consumer(self._consume_reads)
                request = decode_request_header(await self._channel.receive(REQUEST_HEADER.size))
                if request.operation == Operation.FORWARD:
                    return await self._forward_connection(await self._channel.receive(request.body_length))
                self._is_in_request = True
                await self._receive_request(request)
                self._server.dispatcher.received_bytes[self._outbox.site] += request.body_length
                self._is_in_request = False
        except CostageError as error:
            self._outbox.send_error(CONNECTION_REQUEST_ID, error)
        except (EOFError, OSError):
            pass  # The client has gone, failed the TLS handshake or timed out.
        finally:
            self._server.dispatcher.slowdown_callbacks.remove(self._outbox.announce_load)
            self._outbox.close()
            self._channel.close()
            for task in self._cancellable_tasks.values():
                task.cancel()
            await asyncio.gather(*map(self._discard_write, self._writes.values()), *self._tasks, return_exceptions=True)

    def handle_tick(self) -> None:
        """Call this every `KEEPALIVE_INTERVAL`."""
        self._outbox.loader.remove_finished_scans()
        # No thread uses a write while the session waits for the client, which may be suspended for good.
        if not self._is_in_request or self._block_progress is not None:
            for write_id in [key for key, write in self._writes.items() if write.is_deleted]:
                self._discard_write(self._writes.pop(write_id))
        if self._block_progress is not None:
            received_bytes, stall_time = self._block_progress
            arrived_bytes = self._channel.count_arrived_bytes()
            stall_time = stall_time + KEEPALIVE_INTERVAL if received_bytes == arrived_bytes else 0
            self._block_progress = arrived_bytes, stall_time
            if stall_time >= STALLED_WRITE_TIMEOUT and self._disk.is_out_of_buffers:
                self._outbox.close()
            if stall_time:
                return  # A client whose bytes do not arrive, as in a one-way partition, must time out.
        if self._is_in_request or self._tasks or self._outbox.has_reads:
            self._outbox.send_message(CONNECTION_REQUEST_ID)

    async def _perform_handshake(self) -> None:
        await self._channel.accept_tls(self._server.tls_context)
        site = decode_hello(await self._channel.receive(HELLO.size))
        # Clients outside all sites, and those at a site that was added later, are accounted together.
        self._outbox.site = site if site in self._server.site_names else ""
        if site != self._server.site:
            if not self._channel.is_encrypted:
                raise ProtocolError(f"a client at site {site!r} must use TLS to reach site {self._server.site!r}")
            configure_wide_area_socket(self._channel.socket)
        if not self._channel.is_encrypted:
            self._challenge = secrets.token_bytes(CHALLENGE_SIZE)
            self._outbox.send_message(CONNECTION_REQUEST_ID, self._challenge)
        request = decode_request_header(await self._channel.receive(REQUEST_HEADER.size))
        if request.operation != Operation.AUTHENTICATE:
            raise AuthenticationError(f"operation {Operation(request.operation).name} before AUTHENTICATE")
        self._authenticate_client(await self._channel.receive(request.body_length))

    async def _forward_connection(self, target_name: memoryview) -> None:
        self._outbox.claims.check_expiry()
        if not self._channel.is_encrypted or self._tasks or self._outbox.has_reads:
            raise ProtocolError("FORWARD needs a TLS connection without pending requests")
        await self._server.forwarder.forward_connection(self._channel, bytes(target_name).decode(errors="replace"))

    def _authenticate_client(self, body: memoryview) -> None:
        proof, encoded_claims = bytes(body[:PROOF_SIZE]), bytes(body[PROOF_SIZE:])
        claims = self._server.authority.check_proof(encoded_claims, proof, self._server.name, self._challenge)
        self._valid_grants.clear()
        self._outbox.set_claims(claims)

    def _authorize_read(self, request: RequestHeader) -> None:
        self._outbox.claims.check_expiry()
        if (request.content_id, request.grant) not in self._valid_grants:
            self._server.authority.check_grant(self._outbox.claims, request.content_id, request.grant)
            if len(self._valid_grants) >= _MAX_CACHED_GRANTS:
                self._valid_grants.clear()
            self._valid_grants.add((request.content_id, request.grant))

    def _consume_reads(self, data: memoryview) -> int:
        """Queue the complete read requests at the start of `data`, and return their length."""
        start = 0
        while (body_start := start + REQUEST_HEADER.size) <= len(data) and data[start] in _READ_OPERATIONS:
            request = decode_request_header(data, start)
            end = body_start + request.body_length
            if end > len(data):
                break
            self._queue_read(request, data[body_start:end], is_last=end == len(data))
            start = end
        return start

    def _queue_read(self, request: RequestHeader, body: memoryview, *, is_last: bool = False) -> None:
        try:
            self._authorize_read(request)
            if request.operation == Operation.LOAD:
                self._queue_load(request, decode_block_numbers(body))
                return
            extents, length = decode_extents(body) if body else (None, BLOCK_SIZE)
            reply = ReadReply(request.request_id, request.key, request.block_number, extents, length)
            self._outbox.add_read(reply, time.monotonic() + request.slack, is_last=is_last)
        except CostageError as error:
            self._outbox.send_error(request.request_id, error)

    def _queue_load(self, request: RequestHeader, numbers: list[int]) -> None:
        duration = min(max(request.block_number / 1000, 0), MAX_SLACK)
        self._outbox.loader.add_load(
            request.request_id, request.key, numbers, time.monotonic() + request.slack, duration
        )
        if self._server.dispatcher.is_slow:
            self._outbox.announce_load()

    async def _receive_request(self, request: RequestHeader) -> None:
        """Consume the request's body, and handle it. An exception ends the connection."""
        if request.operation in (Operation.WRITE_BLOCK, Operation.WRITE_PIECE):
            await self._receive_block(request)
            return
        if request.operation == Operation.MANAGE and not self._outbox.claims.is_service:
            raise AccessDeniedError(f"user {self._outbox.claims.user!r} may not manage block servers")
        body = await self._channel.receive(request.body_length)
        if request.operation == Operation.AUTHENTICATE:
            self._authenticate_client(body)
        elif request.operation == Operation.ABORT_WRITE:
            if write := self._writes.pop(WRITE_PREFIX.unpack(body)[0], None):
                await self._discard_write(write)
        else:
            try:
                self._handle_request(request, body)
            except CostageError as error:
                self._outbox.send_error(request.request_id, error)
            if len(self._tasks) >= MAX_TASKS:
                await asyncio.wait(self._tasks, return_when=asyncio.FIRST_COMPLETED)

    def _handle_request(self, request: RequestHeader, body: memoryview) -> None:
        request_id = request.request_id
        match request.operation:
            case Operation.READ_BLOCK | Operation.READ_PAGES | Operation.LOAD:
                self._queue_read(request, body)
            case Operation.PING:
                self._outbox.send_message(request_id)
            case Operation.CANCEL:
                self._outbox.cancel_read(request_id)
                if task := self._cancellable_tasks.get(request_id):
                    task.cancel()
            case Operation.REPORT_CORRUPTION:
                self._authorize_read(request)
                if piece := self._disk.store.get_open_piece(request.key):
                    self._disk.runs.discard_block(piece, request.block_number)
                self._start_task(request_id, lambda: self._disk.run(self._check_block, request))
            case Operation.COMMIT_WRITE:
                write_id = WRITE_PREFIX.unpack_from(body)[0]
                arguments = self._get_write(request, write_id), request.block_number, bytes(body[WRITE_PREFIX.size :])
                del self._writes[write_id]
                self._start_task(request_id, lambda: self._commit_write(*arguments))
            case Operation.MANAGE:
                self._outbox.claims.check_expiry()
                self._start_cancellable_task(request_id, lambda: self._server.handle_management(body))
            case Operation.DECODE:
                self._authorize_read(request)
                decoding = parse_decoding(body)
                self._start_cancellable_task(request_id, lambda: self._decode_parts(request, decoding))

    async def _decode_parts(self, request: RequestHeader, decoding: Decoding) -> ReadReply:
        deadline = time.monotonic() + request.slack
        reply = await self._server.decoder.decode_parts(self._outbox.claims, request, decoding)
        reply.deadline = deadline
        return reply

    async def _receive_block(self, request: RequestHeader) -> None:
        # The next request is read only after this block is written, which orders a commit after its blocks and
        # passes the disk's backpressure on to the client.
        self._block_progress = -1, 0
        prefix = bytes(await self._channel.receive(WRITE_PREFIX.size + TAGS_SIZE))
        self._block_progress = None
        with contextlib.ExitStack() as stack:
            buffer = await self._disk.acquire_buffer()
            stack.callback(self._disk.release_buffer, buffer)
            data = buffer.get_data(request.body_length - len(prefix))
            self._block_progress = -1, 0
            await self._channel.receive_into(data)
            self._block_progress = None
            try:
                write = self._get_write(request, write_id := WRITE_PREFIX.unpack_from(prefix)[0])
                block = TaggedBlock(request.block_number, data, prefix[WRITE_PREFIX.size :])
                if request.operation == Operation.WRITE_BLOCK:
                    if not self._disk.writeback.defer_block(write, block, buffer):
                        await self._disk.run(self._disk.store.write_block, write, block)
                    stack.close()
                    await self._disk.writeback.record_block(write, self._outbox.loader.account)
                    self._outbox.send_message(request.request_id)
                    return
                del self._writes[write_id]
                self._disk.writeback.discard_write(write)
                write_piece, account, cleanup = (
                    self._disk.store.write_piece,
                    self._outbox.loader.account,
                    stack.pop_all(),
                )
                task = self._start_task(
                    request.request_id, lambda: self._disk.run(write_piece, write, block, account=account)
                )
                task.add_done_callback(lambda _: cleanup.close())
            except CostageError as error:
                self._outbox.send_error(request.request_id, error)

    async def _commit_write(self, write: PendingWrite, block_count: int, record: bytes) -> None:
        await self._server.committer.commit_write(write, block_count, record, self._outbox.loader.account)

    def _discard_write(self, write: PendingWrite) -> asyncio.Future[None]:
        self._disk.writeback.discard_write(write)
        return self._disk.run(self._disk.store.discard_write, write)

    def _get_write(self, request: RequestHeader, write_id: int) -> PendingWrite:
        """Authorize a block or a commit, and return its write."""
        self._outbox.claims.check_expiry()
        write = self._writes.get(write_id) or PendingWrite(request.key)
        if write.key != request.key:
            raise ProtocolError(f"write {write_id} belongs to piece {write.key}, not {request.key}")
        implied_block_count = block_length = 0
        if request.operation != Operation.COMMIT_WRITE:
            number, block_length = request.block_number, request.body_length - WRITE_PREFIX.size - TAGS_SIZE
            stripe_index = get_parity_number(0, min(get_parity_index(min(number, -1)), MAX_PARITY_COUNT - 1)) - number
            implied_block_count = 1 + max(number, stripe_index, write.block_count)
        write.max_page_count = self._server.authority.check_write_grant(
            self._outbox.claims, self._server.name, write.key, request.grant, implied_block_count, block_length
        )
        if write_id not in self._writes and len(self._writes) >= MAX_OPEN_WRITES:
            raise ServerBusyError(f"the connection already has {MAX_OPEN_WRITES} open writes")
        return self._writes.setdefault(write_id, write)

    def _check_block(self, request: RequestHeader) -> None:
        self._disk.store.check_block(self._disk.store.open_piece(request.key), request.block_number)

    def _start_cancellable_task(self, request_id: int, operation: _Operation) -> None:
        task = self._cancellable_tasks[request_id] = self._start_task(request_id, operation)
        task.add_done_callback(lambda _: self._cancellable_tasks.pop(request_id, None))

    def _start_task(self, request_id: int, operation: _Operation) -> asyncio.Task[None]:
        task = asyncio.create_task(self._send_result(request_id, operation))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _send_result(self, request_id: int, operation: _Operation) -> None:
        try:
            if isinstance(result := await operation(), ReadReply):
                self._outbox.add_read(result, result.deadline)
            else:
                self._outbox.send_message(request_id, result or b"")
        except CostageError as error:
            self._outbox.send_error(request_id, error)
        except Exception as error:
            logger.exception("request %d failed", request_id)
            self._outbox.send_error(request_id, CostageError(f"internal error: {error!r}"))
