"""An asyncio transport that encrypts straight into its socket, in one call without the GIL for each write.

It uses the OpenSSL of the `cryptography` wheel, since that of many systems lacks the vector AES instructions.
Together this halves the CPU time of asyncio's own TLS transport; see journal/gateway.md.
"""

import asyncio
import contextlib
import contextvars
import itertools
import re
import select
import socket
import struct
from collections import deque
from collections.abc import Callable, Generator, Iterable

from OpenSSL import SSL

from costage.model.striping.tags import Buffer
from costage.protocol.block.frames import cork_socket

HANDSHAKE_TIMEOUT = 60.0
"""Also covers the first bytes of the first request."""
CLOSE_TIMEOUT = 30.0
_MAX_RECORD_SIZE = 1 << 14
_MAX_JOINED_SIZE = 1 << 18
_MAX_READ_RECORD_COUNT = 64
_REJECTION_ALERT = re.compile("alert (unknown ca|(bad |unsupported )?certificate)")
_TCP_INFO = struct.Struct("44xI8xI")
"""`tcpi_last_data_sent` and `tcpi_last_ack_recv`, in milliseconds. The client's FIN is its last acknowledgement."""


class TlsTransport(asyncio.Transport):
    """The server side of an accepted connection. OpenSSL performs the handshake during the first reads."""

    def __init__(
        self,
        connection: socket.socket,
        context: SSL.Context,
        protocol: asyncio.Protocol,
        on_rejection: Callable[[str], None] = lambda host: None,
    ) -> None:
        """`on_rejection` receives the host of a client that rejects the certificate."""
        super().__init__({"socket": connection, "sockname": connection.getsockname(), "sslcontext": context})
        connection.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._on_rejection, self.peer_host = on_rejection, ""
        self._is_tcp = connection.family != socket.AF_UNIX
        with contextlib.suppress(OSError):
            self.peer_host = connection.getpeername()[0] if self._is_tcp else ""
        self._tls = SSL.Connection(context, connection)
        self._tls.set_accept_state()
        self._protocol = protocol
        self._unsent: deque[bytes | memoryview] = deque()
        self._is_closing = self._is_closed = False
        self._sender: asyncio.Future[None] | None = None
        self._is_waiting = False
        self._abandoned_wait_time = 0.0
        self._timer = self._loop.call_later(HANDSHAKE_TIMEOUT, self.abort)
        protocol.connection_made(self)
        self.resume_reading()

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        if not self._is_closing:
            self._loop.remove_reader(self._socket.fileno())

    def resume_reading(self) -> None:
        if not self._is_closing and self._sender is None:
            self._loop.add_reader(self._socket.fileno(), self._receive_records)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """A `memoryview` is not copied, so its content must not change."""
        if self._is_closing or not data:
            return
        self._unsent.append(bytes(data) if isinstance(data, bytearray) else data)
        if len(self._unsent) == 1 and not self._send_buffers():
            self._loop.add_writer(self._socket.fileno(), self._continue_sending)
            self._protocol.pause_writing()

    def writelines(self, chunks: Iterable[bytes | bytearray | memoryview]) -> None:
        """Join small chunks, since each write costs a record and a system call."""
        for is_small, group in itertools.groupby(chunks, lambda chunk: len(chunk) < _MAX_JOINED_SIZE):
            for chunk in [b"".join(group)] if is_small else group:
                self.write(chunk)

    async def send_from_thread(self, chunks: Generator[Buffer, None, None]) -> None:
        """Produce and send `chunks`, which may block, in one thread. That keeps them in one core's cache.

        The thread has the connection to itself until it ends. Any failure or cancellation aborts the connection.
        """

        def send_chunks() -> None:
            self._socket.setblocking(True)
            try:
                for chunk in itertools.chain(unsent, chunks):
                    self._end_wait()
                    self._tls.sendall(chunk)
                    self._is_waiting = True
            except SSL.Error as error:
                raise ConnectionResetError(f"cannot send the reply: {error}") from None
            finally:
                self._end_wait()
                # Closing may wait for a read, which would deadlock if the garbage collector ran it in the I/O thread.
                chunks.close()
            self._socket.setblocking(False)

        if self._is_closing:
            raise ConnectionResetError("cannot send the reply: the connection is closed")
        unsent, self._unsent = self._unsent, deque()
        self.pause_reading()
        if self._loop.remove_writer(self._socket.fileno()):
            self._protocol.resume_writing()
        self._sender = self._loop.run_in_executor(None, contextvars.copy_context().run, send_chunks)
        try:
            await asyncio.shield(self._sender)
        except BaseException:
            self.abort()
            raise
        self._sender = None
        self.resume_reading()

    def measure_abandoned_wait(self) -> float:
        """If the client left while `send_from_thread` waited for a chunk, return how long it waited. Thread-safe."""
        if self._is_waiting and (descriptor := self._socket.fileno()) >= 0:
            poller = select.poll()
            poller.register(descriptor, select.POLLRDHUP)
            if poller.poll(0):
                with contextlib.suppress(OSError):  # Another thread may close the socket.
                    info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                    data_age, close_age = _TCP_INFO.unpack(info)
                    self._abandoned_wait_time = max(self._abandoned_wait_time, (data_age - close_age) / 1000)
        return self._abandoned_wait_time

    def _end_wait(self) -> None:
        self.measure_abandoned_wait()
        self._is_waiting = False

    def close(self) -> None:
        if self._sender is not None:
            self.abort()
        elif not self._is_closing:
            self.pause_reading()
            self._is_closing = True
            self._timer.cancel()
            self._timer = self._loop.call_later(CLOSE_TIMEOUT, self.abort)
            if not self._unsent:
                self._send_end_of_stream()

    def abort(self) -> None:
        if not self._is_closed:
            self._is_closing = self._is_closed = True
            self._timer.cancel()
            self._unsent.clear()
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            if self._sender is None:
                self._socket.close()
            else:
                # Until the thread ends, the descriptor must not be reused for another client.
                with contextlib.suppress(OSError):
                    self._socket.shutdown(socket.SHUT_RDWR)
                self._sender.add_done_callback(lambda _: self._socket.close())
                # Otherwise asyncio would log the failed send.
                self._sender.add_done_callback(asyncio.Future.exception)
            self._loop.call_soon(self._protocol.connection_lost, None)

    def _receive_records(self) -> None:
        records: list[bytes] = []
        has_ended = False
        try:
            # OpenSSL leaves unread records in the socket, so the loop reports them again.
            while len(records) < _MAX_READ_RECORD_COUNT:
                records.append(self._tls.recv(_MAX_RECORD_SIZE))
        except SSL.WantReadError:
            pass
        except SSL.Error as error:
            has_ended = True
            if _REJECTION_ALERT.search(str(error)):
                self._on_rejection(self.peer_host)
        if records:
            self._timer.cancel()
            self._protocol.data_received(b"".join(records))
        if has_ended:
            self.abort()

    def _send_buffers(self) -> bool:
        """Return False if the socket is full. OpenSSL remembers how much of the first buffer it has sent."""
        try:
            with cork_socket(self._socket, self._is_tcp and len(self._unsent[0]) > _MAX_RECORD_SIZE):
                while self._unsent:
                    self._tls.send(self._unsent[0])
                    self._unsent.popleft()
        except SSL.WantWriteError:
            return False
        except SSL.Error:
            self.abort()
        return True

    def _continue_sending(self) -> None:
        if self._send_buffers() and not self._is_closed:
            self._loop.remove_writer(self._socket.fileno())
            self._protocol.resume_writing()
            if self._is_closing:
                self._send_end_of_stream()

    def _send_end_of_stream(self) -> None:
        """Let the client close first: closing a socket with unread data resets it, which can destroy the reply."""
        with contextlib.suppress(SSL.Error):
            self._tls.shutdown()
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
        self._loop.add_reader(self._socket.fileno(), self._discard_input)

    def _discard_input(self) -> None:
        with contextlib.suppress(OSError):
            if self._socket.recv(_MAX_RECORD_SIZE):
                return
        self.abort()
