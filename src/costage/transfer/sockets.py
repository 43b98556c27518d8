"""Opens TCP connections without libuv's thread pool, whose destructor crashes a forked child at its exit."""

import asyncio
import concurrent.futures
import contextlib
import errno
import ipaddress
import os
import socket
import threading
from typing import Any

from costage.model.linux import IS_LINUX
from costage.protocol.block.frames import configure_wide_area_socket


async def connect_socket(host: str, port: int, *, is_wide_area: bool = False) -> socket.socket:
    errors = []
    for family, _, _, _, address in await _resolve_address(host, port):
        try:
            with contextlib.ExitStack() as stack:
                connection = stack.enter_context(socket.socket(family))
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
                if is_wide_area and IS_LINUX:
                    # The handshake then offers the enlarged buffer, which saves a first block over one round trip.
                    configure_wide_area_socket(connection)
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, 0)  # It limits the window scale.
                await _connect_address(connection, address)
                stack.pop_all()
                return connection
        except OSError as error:
            errors.append(error)
    raise errors[0]


async def _resolve_address(host: str, port: int) -> list[Any]:
    future: concurrent.futures.Future[list[Any]] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def run_lookup() -> None:
        try:
            future.set_result(socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM))
        except Exception as error:
            future.set_exception(error)

    try:
        ipaddress.ip_address(host)
    except ValueError:
        # An executor would refuse the lookup in an `atexit` handler.
        threading.Thread(target=run_lookup, name="costage-resolver", daemon=True).start()
        return await asyncio.wrap_future(future)
    run_lookup()
    return future.result()


async def _connect_address(connection: socket.socket, address: Any) -> None:
    """uvloop's `sock_connect` resolves even a numeric address in the thread pool."""
    if (error_number := connection.connect_ex(address)) == errno.EINPROGRESS:
        loop, is_writable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_writer(connection.fileno(), is_writable.set)
        try:
            await is_writable.wait()
        finally:
            loop.remove_writer(connection.fileno())
        error_number = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    if error_number:
        raise OSError(error_number, os.strerror(error_number))
