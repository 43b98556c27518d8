"""Reconstructs blocks for remote readers, so that no operand crosses a link; see `journal/source-decoding.md`."""

import asyncio
import contextlib
import itertools
import ssl
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterable

from msgspec.structs import replace

from costage.blockserver.disk.driver import Disk
from costage.blockserver.network.reply import ReadReply
from costage.model.errors import ProtocolError, UnavailableError
from costage.model.striping.geometry import BLOCK_SIZE, Layout, count_blocks
from costage.model.striping.tags import Buffer
from costage.protocol.auth.capabilities import CapabilityAuthority, Claims
from costage.protocol.block.frames import (
    MAX_DECODING_SIZE,
    MAX_SLACK,
    REPLY_HEADER,
    STATUS_OK,
    Decoding,
    RequestHeader,
    ServerBusyError,
    cork_socket,
    decode_extents,
)
from costage.transfer.channel import Channel
from costage.transfer.connection import ServerEndpoint
from costage.transfer.pool import ConnectionPool
from costage.transfer.read.parts import WHOLE_BLOCK, Part, PartKey, Read
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile, SourceReplica

MAX_OPERAND_SIZE, MAX_UNSENT_SIZE = 18 * BLOCK_SIZE, 6 * BLOCK_SIZE
"""Of all requests together."""
OPERAND_TIMEOUT = 1.0
"""Counts from the request's deadline."""
_MAX_SILENCE = 0.1
"""A client avoids a server after 35 ms, but a failed decoding costs the link eight times its bytes."""
_POLL_INTERVAL = 0.02
_IDLE_TIMEOUT = 2 * MAX_SLACK


class DecodedReply(ReadReply):
    def __init__(self, request: RequestHeader, tags: bytes, chunks: list[Buffer]) -> None:
        super().__init__(request.request_id, request.key, request.block_number, None, sum(map(len, chunks)))
        self._unsent = memoryview(bytearray().join([bytes(REPLY_HEADER.size), tags, *chunks]))
        self._tags_length = len(tags)

    @property
    def is_finished(self) -> bool:
        return not self._unsent

    def list_block_numbers(self) -> list[int]:
        return []

    def send_data(self, disk: Disk, channel: Channel, limit: int, queue_delay: float, service_rate: float) -> int:
        if not self.is_started:
            fields = STATUS_OK, self._tags_length, self.request_id, self.length, queue_delay, service_rate
            REPLY_HEADER.pack_into(self._unsent, 0, *fields)
        # OpenSSL expects a chunk that the socket has refused again, with the same bytes and length.
        self.is_started, self._refused_size = True, self._refused_size or limit
        with cork_socket(channel.socket):
            sent_size = channel.stream.send(self._unsent[: self._refused_size])
        self._unsent, self._refused_size = self._unsent[sent_size:], 0
        return sent_size


class Decoder:
    """It reads the operands with the client's own claims and grant, and only from this site's `load_servers`."""

    def __init__(
        self,
        site: str,
        authority: CapabilityAuthority,
        load_servers: Callable[[], Iterable[ServerEndpoint]],
        tls_context: ssl.SSLContext,
    ) -> None:
        self._site = site
        self._authority = authority
        self._load_servers = load_servers
        self._tls_context = tls_context
        self._servers: dict[str, ServerEndpoint] = {}
        self._readers: dict[Claims, tuple[BlockReader, asyncio.TimerHandle]] = {}
        self._replies = weakref.WeakSet[DecodedReply]()
        self._operand_size = 0
        self._has_released_memory = asyncio.Event()

    async def decode_parts(self, claims: Claims, request: RequestHeader, decoding: Decoding) -> DecodedReply:
        """Raises UnavailableError, after which the client fetches the operands itself."""
        keys, length = _list_part_keys(request.block_number, decoding.extents)
        if not all(0 <= number < count_blocks(decoding.file_size) for number, _ in keys):
            raise ProtocolError(f"a file of {decoding.file_size} bytes lacks a data block of the request")
        if length > MAX_DECODING_SIZE:
            raise ProtocolError(f"DECODE of {length} bytes exceeds the limit of {MAX_DECODING_SIZE}")
        async with self._reserve_memory(length * (decoding.data_count + 1)):
            if (unsent_size := sum(reply.length for reply in self._replies)) >= MAX_UNSENT_SIZE:
                raise ServerBusyError(f"{unsent_size} decoded bytes are still unsent")
            reply = await self._read_parts(claims, request, await self._describe_file(request, decoding), keys)
        self._replies.add(reply)
        return reply

    def close(self) -> None:
        for claims in list(self._readers):
            self._close_reader(claims)

    @contextlib.asynccontextmanager
    async def _reserve_memory(self, size: int) -> AsyncIterator[None]:
        while self._operand_size + size > MAX_OPERAND_SIZE:
            await self._has_released_memory.wait()
        self._operand_size += size
        try:
            yield
        finally:
            self._operand_size -= size
            self._has_released_memory.set()
            self._has_released_memory.clear()

    async def _describe_file(self, request: RequestHeader, decoding: Decoding) -> SourceFile:
        if not self._servers.keys() >= set(filter(None, decoding.row)):
            servers = await asyncio.to_thread(self._load_servers)
            self._servers = {server.name: server for server in servers if server.site == self._site}
        layout = Layout(0, self._site, decoding.data_count, decoding.parity_count, (decoding.row,))
        replicas = [SourceReplica(request.generation, layout)]
        return SourceFile(request.content_id, decoding.file_size, request.grant, replicas, self._servers)

    async def _read_parts(
        self, claims: Claims, request: RequestHeader, file: SourceFile, keys: list[PartKey]
    ) -> DecodedReply:
        results: dict[PartKey, tuple[bytes, Buffer]] = {}
        reader, has_ended = self._get_reader(claims), asyncio.Event()

        def store_part(part: Part) -> None:
            results[part.block_number, part.runs] = part.tags, part.data
            if len(results) == len(set(keys)):
                has_ended.set()

        def has_silent_operand() -> bool:
            healths = map(reader.planner.routes.servers.get, file.replicas[0].layout.servers)
            now = time.monotonic()
            return any(each and each.is_silent and each.get_ping_delay(now) > _MAX_SILENCE for each in healths)

        # The row has no spare operand, so any failure that the planner meets is final.
        read, file.request_refresh = Read(file, store_part), has_ended.set
        try:
            reader.request_parts(read, range(0), [(key, time.monotonic() + request.slack) for key in keys])
            deadline = time.monotonic() + min(max(request.slack, 0), MAX_SLACK) + OPERAND_TIMEOUT
            while not has_ended.is_set():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_POLL_INTERVAL):
                        await has_ended.wait()
                if time.monotonic() > deadline or has_silent_operand():
                    break
            if not results.keys() >= set(keys):
                raise UnavailableError(f"cannot decode piece {request.key}: {reader.planner.describe_delay(file)}")
        finally:
            reader.close_read(read)
        return DecodedReply(request, b"".join(results[key][0] for key in keys), [results[key][1] for key in keys])

    def _get_reader(self, claims: Claims) -> BlockReader:
        if claims in self._readers:
            reader, timer = self._readers[claims]
            timer.cancel()
        else:
            capability = self._authority.issue_capability(replace(claims, is_delegated=True))
            reader = BlockReader(ConnectionPool(self._site, capability, self._tls_context))
        self._readers[claims] = reader, asyncio.get_running_loop().call_later(_IDLE_TIMEOUT, self._close_reader, claims)
        return reader

    def _close_reader(self, claims: Claims) -> None:
        reader, timer = self._readers.pop(claims)
        timer.cancel()
        reader.pool.close()


def _list_part_keys(block_number: int, encoded_extents: bytes) -> tuple[list[PartKey], int]:
    """Return the parts of a request, and at least the sum of their lengths."""
    if not encoded_extents:
        return [(block_number, WHOLE_BLOCK)], BLOCK_SIZE
    extents, length = decode_extents(encoded_extents)
    groups = itertools.groupby(extents, lambda extent: extent[0])
    return [(number, tuple(extent[1:] for extent in group)) for number, group in groups], length
