"""A server-side socket. uvloop's transports offer no `sendfile`, and would queue ahead of the scheduler."""

import asyncio
import contextlib
import fcntl
import socket
import ssl
import struct
import sys
import termios
from collections.abc import Callable

from OpenSSL import SSL

from costage.model.linux import TCP_NOTSENT_LOWAT
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import Buffer
from costage.protocol.auth.tls_socket import TlsSocket
from costage.protocol.block.frames import MIN_UNSENT_LIMIT, cork_socket

_TLS_HANDSHAKE_BYTE = b"\x16"
_RECEIVE_SIZE = 16384
_RECEIVE_BUFFER = memoryview(bytearray(_RECEIVE_SIZE))
"""Only the event loop's thread uses it, within one call."""
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 30, socket.TCP_KEEPINTVL: 10, socket.TCP_KEEPCNT: 3}
_MAX_UNSENT_LIMIT = 9 * BLOCK_SIZE // 8
_SO_MEMINFO = 55
_SIOCOUTQNSD = 0x894B
# SK_MEMINFO_WMEM_ALLOC: the bytes in the queues of the interface.
_MEMORY_INFO = struct.Struct("=8xI")


class Channel:
    """One task receives. Senders use `stream` directly, and `wait_writable` when it would block."""

    def __init__(self, client_socket: socket.socket) -> None:
        self.socket = client_socket
        self.stream: socket.socket | TlsSocket = client_socket
        self.is_encrypted = False
        self.received_bytes = 0
        self._descriptor = client_socket.fileno()
        self._loop = asyncio.get_running_loop()
        self._buffered = memoryview(b"")
        self._read_waiter: asyncio.Future[None] | None = None
        self._is_polling = False
        self._low_water_mark, self._unsent_limit = 1, MIN_UNSENT_LIMIT
        self._consumer: Callable[[memoryview], int] | None = None
        client_socket.setblocking(False)
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        for option, value in {socket.TCP_NODELAY: True, **_KEEPALIVE_OPTIONS}.items():
            client_socket.setsockopt(socket.IPPROTO_TCP, option, value)

    async def accept_tls(self, context: SSL.Context) -> None:
        """Complete a TLS handshake, if the client starts one."""
        await self._wait_readable()
        if self.socket.recv(1, socket.MSG_PEEK) != _TLS_HANDSHAKE_BYTE:
            return
        await self.start_tls(context)

    async def start_tls(self, context: SSL.Context | ssl.SSLContext) -> None:
        """Complete a TLS handshake, on the side that `context` gives a `TlsSocket`."""
        self.stream = tls_socket = TlsSocket(self.socket, context)
        while not tls_socket.continue_handshake():
            await self._wait_readable()
        self.is_encrypted = True

    async def send_all(self, data: Buffer) -> None:
        view = memoryview(data)
        while view:
            try:
                with cork_socket(self.socket):
                    view = view[self.stream.send(view) :]
            except BlockingIOError:
                is_writable = asyncio.Event()
                self.wait_writable(is_writable.set)
                await is_writable.wait()

    async def receive_some(self, target: memoryview) -> int:
        """Return how many bytes, one at least, have arrived in `target`."""
        if count := min(len(target), len(self._buffered)):
            await self.receive_into(target[:count])
            return count
        while True:
            await self._wait_readable()
            with contextlib.suppress(BlockingIOError):
                return self._receive_bytes(target)

    async def receive(self, length: int) -> memoryview:
        if length <= len(self._buffered):
            result, self._buffered = self._buffered[:length], self._buffered[length:]
        else:
            result = memoryview(bytearray(length))
            await self.receive_into(result)
        return result

    async def feed_consumer(self, consumer: Callable[[memoryview], int]) -> None:
        """Pass arriving bytes to `consumer`, which returns how many it has used, until it leaves some unused.

        It runs in the event loop's read callback, which saves a task switch and a poll for each request.
        """
        self._buffered = self._buffered[consumer(self._buffered) :]
        if not self._buffered:
            self._consumer = consumer
            try:
                await self._wait_readable()
            finally:
                self._consumer = None

    async def receive_into(self, target: memoryview) -> None:
        """Fill `target`, or raise `EOFError`."""
        while target:
            if self._buffered:
                count = min(len(target), len(self._buffered))
                target[:count], self._buffered = self._buffered[:count], self._buffered[count:]
                target = target[count:]
                continue
            # One wake-up for a block, not one for each packet. OpenSSL may already hold a part of a record.
            self._set_low_water_mark(len(target) - (_RECEIVE_SIZE + 512) * self.is_encrypted)
            await self._wait_readable()
            self._set_low_water_mark(1)
            with contextlib.suppress(BlockingIOError):
                target = target[self._receive_bytes(target) :]

    def count_arrived_bytes(self) -> int:
        """Return `received_bytes` plus the bytes that wait in the kernel."""
        unread_size = fcntl.ioctl(self._descriptor, termios.FIONREAD, bytes(4)) if self.socket.fileno() >= 0 else b""
        return self.received_bytes + int.from_bytes(unread_size, sys.byteorder)

    def fit_unsent_limit(self, reply_length: int) -> None:
        """Let the kernel take a block without a further wake-up. Once it has started, it cannot be cancelled anyway."""
        limit = _MAX_UNSENT_LIMIT if reply_length > _MAX_UNSENT_LIMIT // 2 else MIN_UNSENT_LIMIT
        if limit != self._unsent_limit:
            self._unsent_limit = limit
            self.socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, limit)

    def wait_writable(self, callback: Callable[[], None]) -> None:
        def handle_writable() -> None:
            self._loop.remove_writer(self._descriptor)
            callback()

        self._loop.add_writer(self._descriptor, handle_writable)

    def measure_backlog(self) -> tuple[int, int]:
        """Return the bytes in the queue of the network interface, and those that TCP has not passed to it yet."""
        if self.socket.fileno() < 0:
            return 0, 0
        memory_info = self.socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMORY_INFO.size)
        unsent_size = fcntl.ioctl(self._descriptor, _SIOCOUTQNSD, bytes(4))
        return _MEMORY_INFO.unpack(memory_info)[0], int.from_bytes(unsent_size, sys.byteorder)

    def close(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self.socket.close()

    def _set_low_water_mark(self, byte_count: int) -> None:
        byte_count = byte_count if byte_count >= _RECEIVE_SIZE else 1
        if byte_count != self._low_water_mark:
            self._low_water_mark = byte_count
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def _receive_bytes(self, target: memoryview) -> int:
        if not (count := self.stream.recv_into(target)):
            raise EOFError
        self.received_bytes += count
        return count

    def _fill_buffer(self) -> None:
        self._buffered = memoryview(bytes(_RECEIVE_BUFFER[: self._receive_bytes(_RECEIVE_BUFFER)]))

    def _wait_readable(self) -> asyncio.Future[None]:
        # The descriptor stays registered between waits, which saves two system calls a request.
        if not self._is_polling:
            self._is_polling = True
            self._loop.add_reader(self._descriptor, self._handle_readable)
        self._read_waiter = self._loop.create_future()
        if self._has_buffered_data():
            self._loop.call_soon(self._handle_buffered_data, self._read_waiter)
        return self._read_waiter

    def _has_buffered_data(self) -> bool:
        return isinstance(self.stream, TlsSocket) and self.stream.has_buffered_data()

    def _handle_buffered_data(self, waiter: asyncio.Future[None]) -> None:
        """Polling does not report the rest of a TLS record that OpenSSL has decrypted."""
        if not waiter.done():
            self._handle_readable()

    def _handle_readable(self) -> None:
        waiter = self._read_waiter
        if waiter is None or waiter.done():
            self._is_polling = False
            self._loop.remove_reader(self._descriptor)
            return
        try:
            if self._consumer is not None:
                self._fill_buffer()
                self._buffered = self._buffered[self._consumer(self._buffered) :]
        except BlockingIOError:
            pass
        except Exception as error:
            waiter.set_exception(error)
        else:
            if self._buffered or self._consumer is None:
                waiter.set_result(None)
            elif self._has_buffered_data():
                self._loop.call_soon(self._handle_buffered_data, waiter)
