"""Spreads connections over several event loops, because encrypting one fast download occupies a whole core."""

import asyncio
import itertools
import logging
import os
import socket
import threading
from collections.abc import Callable

import uvloop
from aiohttp import web
from OpenSSL import SSL

from costage.access.gateway.tls_transport import TlsTransport
from costage.model.config import split_address

_MAX_LOOP_COUNT = 8
_BACKLOG = 4096
_ACCEPT_RETRY_DELAY = 1.0

_logger = logging.getLogger(__name__)


class _LoopThread:
    def __init__(self, runner: web.AppRunner, context: SSL.Context, on_rejection: Callable[[str], None]) -> None:
        self._on_rejection = on_rejection
        self._runner = runner
        self._context = context
        self._loop = uvloop.new_event_loop()
        threading.Thread(target=self._loop.run_forever, name="costage-gateway", daemon=True).start()
        asyncio.run_coroutine_threadsafe(runner.setup(), self._loop).result()

    def add_connection(self, connection: socket.socket) -> None:
        self._loop.call_soon_threadsafe(self._create_transport, connection)

    def _create_transport(self, connection: socket.socket) -> None:
        assert self._runner.server is not None
        TlsTransport(connection, self._context, self._runner.server(), self._on_rejection)

    async def close(self) -> None:
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(self._runner.cleanup(), self._loop))


async def serve_connections(
    address: str,
    context: SSL.Context,
    create_runner: Callable[[], web.AppRunner],
    on_listening: Callable[[], None],
    on_rejection: Callable[[str], None],
) -> None:
    """Serve until cancelled. The handlers of different runners run in different threads."""
    family, _, _, _, socket_address = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
    loop_count = min(len(os.sched_getaffinity(0)), _MAX_LOOP_COUNT)
    threads = [_LoopThread(create_runner(), context, on_rejection) for _ in range(loop_count)]
    try:
        with socket.create_server(socket_address, family=family, backlog=_BACKLOG) as listener:
            listener.setblocking(False)
            on_listening()
            for thread in itertools.cycle(threads):
                try:
                    thread.add_connection((await asyncio.get_running_loop().sock_accept(listener))[0])
                except OSError as error:
                    _logger.warning("cannot accept a connection on %s: %s", address, error)
                    await asyncio.sleep(_ACCEPT_RETRY_DELAY)
    finally:
        await asyncio.gather(*(thread.close() for thread in threads))
