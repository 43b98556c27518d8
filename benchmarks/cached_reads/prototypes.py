"""Other client designs against the real block servers; `journal/read-efficiency.md` compares them.

They verify tags, but have no planner and no event loop, and so no failover, hedging or timeouts.
"""

import itertools
import socket
from collections import defaultdict, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import costage
from costage.client.ranges import Range, iterate_batches, plan_parts
from costage.model.config import split_address
from costage.model.layout import BLOCK_SIZE
from costage.model.tags import TAG_SIZE, TaggedBlock, count_pages, verify_block, verify_pages
from costage.protocol import block
from costage.protocol.capabilities import compute_proof

DEPTH = 16

Replies = Iterator[tuple[list[Range], list[bytes]]]


class BlockingClient:
    def __init__(self, path: str) -> None:
        with costage.open(path) as file:
            file.read(1)  # The I/O thread has then stored the capability.
            self.source, capability = file._file.source, file._context.reader.pool.capability
        self._layout = self.source.replicas[0].layout
        self._key = block.PieceKey(self.source.content_id, self.source.replicas[0].generation)
        self._sockets = {}
        for name in self._layout.servers:
            server = self.source.servers[name]
            connection = self._sockets[name] = socket.create_connection(split_address(server.address))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            connection.sendall(block.HELLO.pack(block.MAGIC, block.VERSION, server.site.encode()))
            proof = compute_proof(capability.secret, name, self.receive_reply(name)[0])
            self.send_request(name, block.Operation.AUTHENTICATE, proof + capability.claims)

    def get_server(self, number: int) -> str:
        return self._layout.get_server(self._key.content_id, number)

    def send_request(self, name: str, operation: int, body: bytes = b"", number: int = 0) -> None:
        header = block.encode_request_header(operation, len(body), number + 1, self._key, number, self.source.grant)
        self._sockets[name].sendall(header + body)

    def receive_reply(self, name: str) -> tuple[bytes, bytes]:
        connection, metadata_length = self._sockets[name], 0
        while not metadata_length:  # Skips keepalives.
            header = connection.recv(block.REPLY_HEADER.size, socket.MSG_WAITALL)
            status, metadata_length, _, data_length, *_ = block.REPLY_HEADER.unpack(header)
        assert status == block.STATUS_OK, connection.recv(metadata_length)
        return connection.recv(metadata_length, socket.MSG_WAITALL), connection.recv(data_length, socket.MSG_WAITALL)

    def request_block(self, number: int) -> None:
        self.send_request(self.get_server(number), block.Operation.READ_BLOCK, number=number)

    def receive_block(self, number: int) -> bytes:
        tags, data = self.receive_reply(self.get_server(number))
        assert verify_block(self._key.content_id, TaggedBlock(number, data, tags))
        return data

    def read_ranges(self, ranges: list[Range]) -> list[bytes]:
        (fragments,) = iterate_batches(ranges)
        keys, slices = plan_parts(fragments, self.source.size)
        groups, chunks = defaultdict(list), {}
        for key in keys:
            groups[self.get_server(key[0])].append(key)
        for name, group in groups.items():
            extents = [(number, *run) for number, runs in group for run in runs]
            self.send_request(name, block.Operation.READ_PAGES, block.encode_extents(extents))
        for name, group in groups.items():
            tags, data = map(memoryview, self.receive_reply(name))
            for number, runs in group:
                length = sum([length for _, length in runs])
                tags_length = count_pages(length) * TAG_SIZE
                assert verify_pages(self._key.content_id, number, runs, data[:length], bytes(tags[:tags_length]))
                chunks[number] = [data[each].tobytes() for each in slices[number]]
                data, tags = data[length:], tags[tags_length:]
        results = [b""] * len(ranges)
        for (_, _, index), chunk in zip(fragments, itertools.chain(*map(chunks.get, slices)), strict=True):
            results[index] += chunk
        return results


def read_in_caller(path: str, is_sparse: bool, requests: Iterator[list[Range]]) -> Replies:
    """The calling thread receives, and the sockets' buffers are its only read-ahead."""
    client, pending = BlockingClient(path), deque[list[Range]]()
    for ranges in requests:
        if is_sparse:
            yield ranges, client.read_ranges(ranges)
            continue
        client.request_block(ranges[0][0] // BLOCK_SIZE)
        pending.append(ranges)
        if len(pending) == DEPTH:
            yield pending[0], [client.receive_block(pending.popleft()[0][0] // BLOCK_SIZE)]


def read_in_threads(path: str, requests: Iterator[list[Range]]) -> Replies:
    """A thread for each server receives and verifies, both without the GIL."""
    client, pending = BlockingClient(path), deque[tuple[list[Range], Future[bytes]]]()
    executors = defaultdict(lambda: ThreadPoolExecutor(1))
    for ranges in requests:
        client.request_block(number := ranges[0][0] // BLOCK_SIZE)
        pending.append((ranges, executors[client.get_server(number)].submit(client.receive_block, number)))
        if len(pending) == DEPTH:
            yield pending[0][0], [pending.popleft()[1].result()]
