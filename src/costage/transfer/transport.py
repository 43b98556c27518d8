"""The client's socket of a block connection. A thread encrypts blocks, which would limit the event loop to 300 MB/s."""

import asyncio
import contextlib
import itertools
import queue
import select
import socket
import ssl
import threading
from collections import deque
from collections.abc import Iterable
from typing import TYPE_CHECKING, Protocol

from costage.model.imports import deferred_import_lock
from costage.model.linux import IS_LINUX, TCP_NOTSENT_LOWAT
from costage.model.striping.tags import Buffer
from costage.protocol.auth.tls import MAX_TLS_RECORD_SIZE
from costage.protocol.block.frames import cork_socket
from costage.transfer.sockets import connect_socket

if TYPE_CHECKING:
    from costage.protocol.auth.tls_socket import TlsSocket

_IDLE_TIMEOUT = 5.0
"""A connection that has sent nothing for this long has no thread."""
_READ_RETRY_DELAY = 0.001
_MAX_UNSENT_SIZE = 3 << 20


class Receiver(Protocol):
    def get_buffer(self) -> memoryview: ...
    def handle_data(self, length: int) -> None:
        """`length` bytes have arrived at the start of the latest `get_buffer()`."""

    def handle_error(self, error: Exception) -> None:
        """The transport is closed. Only an OSError comes from the network or the peer."""


async def open_transport(
    receiver: Receiver, host: str, port: int, tls_context: ssl.SSLContext | None, marker: bytes = b""
) -> "Transport":
    """`marker` is sent before the TLS handshake."""
    loop, tls_socket = asyncio.get_running_loop(), None
    if tls_context is not None:
        loop.call_soon(_import_tls_socket)  # The first import then overlaps the round trip of the connection.
    connection = await connect_socket(host, port, is_wide_area=tls_context is not None)
    try:
        if marker:
            connection.sendall(marker)
        if tls_context is not None:
            tls_socket, is_readable = _import_tls_socket()(connection, tls_context), asyncio.Event()
            loop.add_reader(connection.fileno(), is_readable.set)
            try:
                while not tls_socket.continue_handshake():
                    is_readable.clear()
                    await is_readable.wait()
            finally:
                loop.remove_reader(connection.fileno())
        if IS_LINUX:
            # A write is never cancelled, so the kernel may take a whole block in one call.
            connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, _MAX_UNSENT_SIZE)
        return Transport(connection, tls_socket, receiver)
    except BaseException:
        connection.close()
        raise


def _import_tls_socket() -> "type[TlsSocket]":
    """A process that stays inside its site needs no pyOpenSSL."""
    with deferred_import_lock:
        from costage.protocol.auth.tls_socket import TlsSocket

    return TlsSocket


def _join_small_buffers(buffers: Iterable[Buffer]) -> deque[memoryview]:
    views: deque[memoryview] = deque()
    for is_small, group in itertools.groupby(buffers, lambda buffer: len(buffer) < MAX_TLS_RECORD_SIZE):
        parts = list(group)
        views += map(memoryview, [b"".join(parts)] if is_small else parts)
    return views


class Transport:
    def __init__(self, connection: socket.socket, tls_socket: "TlsSocket | None", receiver: Receiver) -> None:
        self.socket = connection
        self.is_closed = False
        self._tls_socket = tls_socket
        self._stream = tls_socket or connection
        self._receiver = receiver
        self._loop = asyncio.get_running_loop()
        self._unsent: queue.SimpleQueue[deque[memoryview]] = queue.SimpleQueue()
        self._stream_lock = threading.Lock()
        """OpenSSL allows one call at a time on a connection."""
        self._state_lock = threading.Lock()
        self._queued_count = 0
        """The entries of `_unsent`, and the one that the thread is sending."""
        self._has_thread = self._has_send_error = False
        self._add_reader()

    def send_buffers(self, buffers: Iterable[Buffer]) -> None:
        """It copies no large buffer, so their content must not change. It never calls the receiver."""
        views = _join_small_buffers(buffers)
        with self._state_lock:
            if self.is_closed or self._has_send_error:
                return
            if not (self._queued_count or (self._tls_socket and max(map(len, views)) > MAX_TLS_RECORD_SIZE)):
                try:
                    self._send_views(views)
                except Exception as error:
                    return self._record_send_error(error)
            if views:
                self._queued_count += 1
                self._unsent.put(views)
                if not self._has_thread:
                    threading.Thread(target=self._run_sender, name="block-sender", daemon=True).start()
                    self._has_thread = True

    def close(self) -> None:
        """Drop everything unsent."""
        with self._state_lock:
            if self.is_closed:
                return
            self.is_closed = True
            self._loop.remove_reader(self.socket.fileno())
            if self._has_thread:
                # The thread closes the descriptor, which must not be reused before.
                with contextlib.suppress(OSError):
                    self.socket.shutdown(socket.SHUT_RDWR)
                self._unsent.put(deque())
            else:
                self.socket.close()

    def _close_with_error(self, error: Exception) -> None:
        if not self.is_closed:
            self.close()
            self._receiver.handle_error(error)

    def _add_reader(self) -> None:
        if not self.is_closed:
            self._loop.add_reader(self.socket.fileno(), self._receive_data)

    def _retry_receiving(self) -> None:
        self._add_reader()
        self._receive_data()

    def _receive_data(self) -> None:
        receiver, tls_socket = self._receiver, self._tls_socket
        try:
            while not self.is_closed:
                buffer = receiver.get_buffer()
                if tls_socket is None:
                    if not (length := self.socket.recv_into(buffer)):
                        raise ConnectionResetError("closed by the server")
                    has_more = length == len(buffer)
                elif self._stream_lock.acquire(blocking=False):
                    try:
                        has_more = (length := tls_socket.recv_into(buffer)) == len(buffer)
                        has_more = has_more or tls_socket.has_buffered_data()
                    finally:
                        self._stream_lock.release()
                else:
                    self._loop.remove_reader(self.socket.fileno())
                    self._loop.call_later(_READ_RETRY_DELAY, self._retry_receiving)
                    return
                receiver.handle_data(length)
                if not has_more:
                    return
        except BlockingIOError:
            pass
        except Exception as error:
            self._close_with_error(error)

    def _send_views(self, views: deque[memoryview]) -> None:
        """Remove from `views` what the socket takes."""
        is_large = sum(map(len, views)) > MAX_TLS_RECORD_SIZE
        with contextlib.suppress(BlockingIOError), self._stream_lock, cork_socket(self.socket, is_large):
            while views:
                if rest := views[0][self._stream.send(views[0]) :]:
                    views[0] = rest
                else:
                    views.popleft()

    def _run_sender(self) -> None:
        poller = select.poll()
        poller.register(self.socket, select.POLLOUT)
        while True:
            views = None
            try:
                self._send_views(views := self._unsent.get(timeout=_IDLE_TIMEOUT))
                while views:
                    poller.poll()
                    self._send_views(views)
            except queue.Empty:
                pass
            except Exception as error:
                self._record_send_error(error)
            with self._state_lock:
                self._queued_count -= views is not None
                if self.is_closed or self._has_send_error or (views is None and not self._queued_count):
                    self._has_thread, self._unsent = False, queue.SimpleQueue()
                    if self.is_closed:
                        self.socket.close()
                    return

    def _record_send_error(self, error: Exception) -> None:
        self._has_send_error = True  # No later buffer may follow a partial one.
        with contextlib.suppress(RuntimeError):  # The loop is closed if the process is exiting.
            self._loop.call_soon_threadsafe(self._handle_send_error, error)

    def _handle_send_error(self, error: Exception) -> None:
        self._receive_data()  # The server may have sent its reason.
        self._close_with_error(error)
