"""A blocking connection to a block server at the client's site, with a short timeout and no recovery."""

import itertools
import select
import socket
import struct
from collections.abc import Collection, Iterator

from costage.model.config import split_address
from costage.model.records import Capability
from costage.protocol import block
from costage.protocol.block import CONNECTION_REQUEST_ID, REPLY_HEADER, PieceKey
from costage.protocol.capabilities import encode_authentication
from costage.transfer.connection import ServerEndpoint

TIMEOUT = 0.04
STREAM_TIMEOUT_FACTOR = 5
"""Sequential readers are ahead of their rate, and on a saturated machine a healthy server often takes `TIMEOUT`."""


class SilentServerError(TimeoutError):
    """Its argument is the name of a server that sent nothing within the timeout."""


class BlockingConnection:
    """Replies arrive in the order of the requests. After an `OSError`, which every failure raises, close it."""

    def __init__(self, server: ServerEndpoint) -> None:
        self.server_name = server.name
        self.queue_delay = self._timeout = 0.0
        self._request_ids, self._reply_ids = itertools.count(1), itertools.count(CONNECTION_REQUEST_ID)
        self._socket = socket.create_connection(split_address(server.address), TIMEOUT)
        try:
            # Python's own timeout would poll before each call, and disable MSG_WAITALL.
            self._socket.settimeout(None)
            self._set_timeout(TIMEOUT)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            self._socket.sendall(block.HELLO.pack(block.MAGIC, block.VERSION, server.site.encode()))
            self._challenge = self.receive_reply(block.CHALLENGE_SIZE, 0)[0]
        except BaseException:
            self._socket.close()
            raise
        self._capability: Capability | None = None
        self._unsent = bytearray()

    def queue_request(self, operation: int, key: PieceKey, grant: bytes, number: int = 0, body: bytes = b"") -> None:
        self._set_timeout(TIMEOUT if body else TIMEOUT * STREAM_TIMEOUT_FACTOR)
        self._unsent += block.encode_request_header(operation, len(body), next(self._request_ids), key, number, grant)
        self._unsent += body

    def send_requests(self, capability: Capability) -> None:
        if capability is not self._capability:
            self._capability = capability
            self._unsent[:0] = encode_authentication(capability, self.server_name, self._challenge)
        if self._unsent:
            self._socket.sendall(self._unsent, socket.MSG_NOSIGNAL)
            self._unsent.clear()

    def receive_reply(self, metadata_length: int, data_length: int) -> tuple[bytes, bytes]:
        """Return the metadata and the data of the next reply, which must have these lengths."""
        self._receive_header(metadata_length, data_length)
        return self._receive(metadata_length), self._receive(data_length)

    def receive_reply_into(self, metadata_length: int, buffer: memoryview) -> bytes:
        """Return the metadata of the next reply, whose data must fill `buffer` exactly."""
        self._receive_header(metadata_length, len(buffer))
        metadata = self._receive(metadata_length)
        self._receive_into(buffer)
        return metadata

    def fileno(self) -> int:
        return self._socket.fileno()

    def close(self) -> None:
        self._socket.close()

    def _set_timeout(self, timeout: float) -> None:
        if timeout != self._timeout:
            self._timeout, value = timeout, struct.pack("ll", *divmod(int(timeout * 10**6), 10**6))
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, value)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, value)

    def _receive_header(self, metadata_length: int, data_length: int) -> None:
        expected = block.STATUS_OK, metadata_length, next(self._reply_ids), data_length
        while (header := REPLY_HEADER.unpack(self._receive(REPLY_HEADER.size)))[:4] != expected:
            if any(header[:4]):  # A keepalive has zeros.
                raise ConnectionError(f"reply with the header {header}: expected {expected}")
        self.queue_delay = header[4]

    def _receive_into(self, buffer: memoryview) -> None:
        if (count := self._socket.recv_into(buffer, 0, socket.MSG_WAITALL)) != len(buffer):
            raise ConnectionError(f"received {count} of {len(buffer)} bytes")

    def _receive(self, length: int) -> bytes:
        try:
            data = self._socket.recv(length, socket.MSG_WAITALL)
        except BlockingIOError:
            raise SilentServerError(self.server_name) from None
        if len(data) != length:
            raise ConnectionError(f"received {len(data)} of {length} bytes")
        return data


def iterate_readable_connections(connections: Collection[BlockingConnection]) -> Iterator[BlockingConnection]:
    """Yield each of `connections` once, as soon as it has data or an error. A single one is yielded at once."""
    if len(connections) == 1:
        yield from connections
        return
    pending = {connection.fileno(): connection for connection in connections}
    poller = select.poll()
    for descriptor in pending:
        poller.register(descriptor, select.POLLIN)
    while pending:
        if not (events := poller.poll(TIMEOUT * 1000)):
            raise SilentServerError(next(iter(pending.values())).server_name)
        for descriptor, _ in events:
            poller.unregister(descriptor)
            yield pending.pop(descriptor)
