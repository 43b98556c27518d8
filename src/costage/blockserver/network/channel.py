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

_TLS_HANDSHAKE_BYTE = b"\x16"
_RECEIVE_SIZE = 16384
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 30, socket.TCP_KEEPINTVL: 10, socket.TCP_KEEPCNT: 3}
_SO_MEMINFO = 55
_SIOCOUTQNSD = 0x894B
# SK_MEMINFO_WMEM_ALLOC: the bytes in the queues of the interface.
_MEMORY_INFO = struct.Struct("=8xI")

WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Channel:
    """One task receives. Senders use `socket` directly, and `wait_writable` when it would block."""

    def __init__(self, client_socket: socket.socket) -> None:
        self.socket = client_socket
        self.is_encrypted = False
        self.received_bytes = 0
        self._descriptor = client_socket.fileno()
        self._loop = asyncio.get_running_loop()
        self._buffered = memoryview(b"")
        self._read_waiter: asyncio.Future[None] | None = None
        self._is_polling = False
        self._low_water_mark = 1
        self._consumer: Callable[[memoryview], int] | None = None
        client_socket.setblocking(False)
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        for option, value in {socket.TCP_NODELAY: True, **_KEEPALIVE_OPTIONS}.items():
            client_socket.setsockopt(socket.IPPROTO_TCP, option, value)

    async def accept_tls(self, context: ssl.SSLContext) -> None:
        """Complete a TLS handshake, if the client starts one."""
        await self._wait_readable()
        if self.socket.recv(1, socket.MSG_PEEK) != _TLS_HANDSHAKE_BYTE:
            return
        self.socket = tls_socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        while not self.is_encrypted:
            try:
                tls_socket.do_handshake()
                self.is_encrypted = True
            except ssl.SSLWantReadError:
                await self._wait_readable()
            except ssl.SSLWantWriteError:
                writable = asyncio.Event()
                self.wait_writable(writable.set)
                await writable.wait()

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
            # Each call has room for a whole TLS record, so OpenSSL retains no plaintext that polling would miss.
            with contextlib.suppress(*WOULD_BLOCK):
                while len(target) >= _RECEIVE_SIZE and (count := self.socket.recv_into(target)):
                    self.received_bytes += count
                    target = target[count:]
                if target:
                    self._fill_buffer()

    def count_arrived_bytes(self) -> int:
        """Return `received_bytes` plus the bytes that wait in the kernel."""
        unread_size = fcntl.ioctl(self._descriptor, termios.FIONREAD, bytes(4)) if self.socket.fileno() >= 0 else b""
        return self.received_bytes + int.from_bytes(unread_size, sys.byteorder)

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

    def _fill_buffer(self) -> None:
        data = self.socket.recv(_RECEIVE_SIZE)
        if not data:
            raise EOFError
        if self.is_encrypted:
            # A call returns one TLS record, which may be a single request. Cancellations must not wait for a poll each.
            with contextlib.suppress(*WOULD_BLOCK):
                while len(data) < _RECEIVE_SIZE and (record := self.socket.recv(_RECEIVE_SIZE)):
                    data += record
        self._buffered = memoryview(data)
        self.received_bytes += len(data)

    def _wait_readable(self) -> asyncio.Future[None]:
        # The descriptor stays registered between waits, which saves two system calls a request.
        if not self._is_polling:
            self._is_polling = True
            self._loop.add_reader(self._descriptor, self._handle_readable)
        self._read_waiter = self._loop.create_future()
        return self._read_waiter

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
        except WOULD_BLOCK:
            pass
        except Exception as error:
            waiter.set_exception(error)
        else:
            if self._buffered or self._consumer is None:
                waiter.set_result(None)
