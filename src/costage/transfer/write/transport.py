"""A transport that encrypts and sends in a thread. In the event loop, that would limit a writer to about 300 MB/s."""

import asyncio
import contextlib
import itertools
import queue
import select
import socket
import ssl
import threading
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any

from costage.model.imports import deferred_import_lock
from costage.model.linux import TCP_NOTSENT_LOWAT
from costage.transfer.sockets import connect_socket

if TYPE_CHECKING:
    from costage.transfer.write.tls_socket import TlsSocket

_IDLE_TIMEOUT = 5.0
"""A connection that has sent nothing for this long has no thread."""
_READ_RETRY_DELAY = 0.001
_MAX_UNSENT_SIZE = 3 << 20
_MAX_RECORD_SIZE = 1 << 14


async def open_threaded_transport(
    protocol: asyncio.BufferedProtocol, host: str, port: int, tls_context: ssl.SSLContext | None
) -> None:
    loop, connection = asyncio.get_running_loop(), await connect_socket(host, port)
    tls_socket = None
    try:
        if tls_context is not None:
            with deferred_import_lock:
                from costage.transfer.write.tls_socket import TlsSocket  # Deferred: small saves need none.

            tls_socket = TlsSocket(connection, tls_context)
            is_readable = asyncio.Event()
            loop.add_reader(connection.fileno(), is_readable.set)
            try:
                while not _continue_handshake(tls_socket):
                    is_readable.clear()
                    await is_readable.wait()
            finally:
                loop.remove_reader(connection.fileno())
    except BaseException:
        connection.close()
        raise
    protocol.connection_made(_ThreadedTransport(connection, tls_socket, protocol))
    # A write is never cancelled, so the kernel may take a whole block in one call.
    connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, _MAX_UNSENT_SIZE)


def _continue_handshake(connection: "TlsSocket") -> bool:
    """Return whether it is complete. Its messages always fit in the socket's buffer."""
    with contextlib.suppress(BlockingIOError):
        connection.do_handshake()
        return True
    return False


def _join_small_buffers(buffers: list[Any]) -> Iterator[memoryview]:
    """After each call the thread competes for the GIL."""
    for is_small, group in itertools.groupby(buffers, lambda buffer: len(buffer) < _MAX_RECORD_SIZE):
        parts = list(group)
        yield from (memoryview(part) for part in ([b"".join(parts)] if is_small else parts))


class _ThreadedTransport(asyncio.Transport):
    """It copies no buffer, so their content must not change."""

    def __init__(
        self, connection: socket.socket, tls_socket: "TlsSocket | None", protocol: asyncio.BufferedProtocol
    ) -> None:
        super().__init__({"socket": connection})
        self._socket = connection
        self._stream = tls_socket or connection
        self._protocol = protocol
        self._loop = asyncio.get_running_loop()
        self._unsent: queue.SimpleQueue[list[Any]] = queue.SimpleQueue()
        self._poller = select.poll()
        self._poller.register(connection, select.POLLOUT)
        self._socket_lock = threading.Lock()
        """OpenSSL allows one call at a time on a connection."""
        self._thread_lock = threading.Lock()
        self._has_thread = self._has_send_error = self._is_closed = False
        self._add_reader()

    def is_closing(self) -> bool:
        return self._is_closed

    def write(self, data: Any) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Any]) -> None:
        with self._thread_lock:
            if not (self._is_closed or self._has_send_error):
                self._unsent.put(list(list_of_data))
                if not self._has_thread:
                    threading.Thread(target=self._run_sender, name="block-sender", daemon=True).start()
                    self._has_thread = True

    def abort(self) -> None:
        self._close_socket(None)

    def _close_socket(self, error: OSError | None) -> None:
        with self._thread_lock:
            if self._is_closed:
                return
            self._is_closed = True
            self._loop.remove_reader(self._socket.fileno())
            if self._has_thread:
                # The thread closes the descriptor, which must not be reused before.
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
                self._unsent.put([])
            else:
                self._socket.close()
        self._loop.call_soon(self._protocol.connection_lost, error)

    def _add_reader(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._receive_data)

    def _receive_data(self) -> None:
        if not self._socket_lock.acquire(blocking=False):
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(_READ_RETRY_DELAY, self._add_reader)
            return
        try:
            while not self._is_closed and (size := self._stream.recv_into(self._protocol.get_buffer(-1))):
                self._protocol.buffer_updated(size)
            self.abort()
        except BlockingIOError:
            pass
        except OSError as error:
            self._close_socket(error)
        finally:
            self._socket_lock.release()

    def _run_sender(self) -> None:
        while True:
            is_idle = False
            try:
                self._send_buffers(self._unsent.get(timeout=_IDLE_TIMEOUT))
            except queue.Empty:
                is_idle = True
            except OSError as error:
                self._has_send_error = True  # No later buffer may follow a partial one.
                with contextlib.suppress(RuntimeError):  # The loop is closed if the process is exiting.
                    self._loop.call_soon_threadsafe(self._handle_send_error, error)
            with self._thread_lock:
                if self._is_closed or self._has_send_error or (is_idle and self._unsent.empty()):
                    self._has_thread, self._unsent = False, queue.SimpleQueue()
                    if self._is_closed:
                        self._socket.close()
                    return

    def _send_buffers(self, buffers: list[Any]) -> None:
        for view in _join_small_buffers(buffers):
            while view:
                try:
                    with self._socket_lock:
                        view = view[self._stream.send(view) :]
                except BlockingIOError:
                    self._poller.poll()

    def _handle_send_error(self, error: OSError) -> None:
        if not self._is_closed:
            self._receive_data()  # The server may have sent its reason.
        self._close_socket(error)
