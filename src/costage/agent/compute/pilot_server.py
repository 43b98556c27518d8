"""Accepts the connections of pilots."""

import asyncio
import contextlib
import hmac
import logging
from collections.abc import Callable

import msgspec
from aiohttp import web

from costage.agent.compute.attempt_run import AttemptRun, PilotConnection
from costage.model.errors import AuthenticationError, CostageError, ProtocolError
from costage.protocol.api import pilot_api as api
from costage.protocol.auth.tokens import parse_bearer_header
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.server import get_http_status

_logger = logging.getLogger(__name__)


class PilotServer:
    def __init__(self, find_run: Callable[[str], AttemptRun | None]) -> None:
        """`find_run` takes an attempt's name, and raises UnavailableError while it cannot tell."""
        self._find_run = find_run
        self.routes = [web.get(api.PILOT_PATH, self._serve_pilot)]

    def _authenticate_pilot(self, request: web.Request) -> tuple[AttemptRun, api.Hello]:
        secret = parse_bearer_header(request.headers.get("Authorization"))
        try:
            hello = msgspec.json.decode(request.headers.get(api.HELLO_HEADER, ""), type=api.Hello)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise ProtocolError(f"invalid header {api.HELLO_HEADER}: {error}") from None
        run = self._find_run(hello.attempt_name)
        if not (run and run.launch and secret.isascii() and hmac.compare_digest(secret, run.launch.secret)):
            raise AuthenticationError("the ticket is not that of a running attempt")
        if hello.version != api.PILOT_VERSION:
            message = f"the pilot speaks version {hello.version}, and the agent version {api.PILOT_VERSION}"
            _logger.error("%s: %s", hello.attempt_name, message)
            raise ProtocolError(message)
        return run, hello

    async def _serve_pilot(self, request: web.Request) -> web.StreamResponse:
        outbox: asyncio.Queue[bytes] = asyncio.Queue()
        try:
            run, hello = self._authenticate_pilot(request)
            close = request.transport.abort if request.transport else lambda: None
            run.add_connection(
                hello, connection := PilotConnection(hello.rank, not hello.has_launch, outbox.put_nowait, close)
            )
        except CostageError as error:
            return web.Response(status=get_http_status(error), text=str(error))
        channel = web.WebSocketResponse(compress=False, max_msg_size=api.MAX_FRAME_SIZE)

        async def send_frames() -> None:
            with contextlib.suppress(OSError):
                while True:
                    await channel.send_bytes(await outbox.get())

        send_task = None
        try:
            await channel.prepare(request)
            send_task = asyncio.create_task(send_frames())
            while (message := await channel.receive()).type is web.WSMsgType.BINARY:
                run.handle_frame(connection, rpc_base.decode_message(message.data, api.PilotFrame), len(message.data))
                await run.has_room.wait()
        except ProtocolError as error:
            _logger.error("%s: %s", hello.attempt_name, error)
        except OSError:
            return web.Response(status=503)
        finally:
            run.remove_connection(connection)
            if send_task:
                send_task.cancel()
        return channel
