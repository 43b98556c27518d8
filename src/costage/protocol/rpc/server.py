"""The server side of the control API."""

import asyncio
import contextlib
import functools
import logging
import socket
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from costage.model import errors
from costage.model.config import split_address
from costage.model.identity import Identity
from costage.model.versions import ADDITIONS, LATEST_VERSION, OWN_RELEASE
from costage.protocol.auth.tls import create_server_context
from costage.protocol.auth.tokens import TokenVerifier, parse_bearer_header
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.conditions import Revision

BODY_TIMEOUT = 60.0
IDLE_CONNECTION_TIMEOUT = 120.0
ACCEPT_COUNT = 64
"""Thousands of pilots connect at once after a launch or a restart."""

RequestHandler = Callable[[Identity, Any], Awaitable[Any]]

current_token: ContextVar[str] = ContextVar("token")
"""The caller's token, for forwarding the request being handled."""
current_transport: ContextVar[asyncio.BaseTransport | None] = ContextVar("transport", default=None)

_logger = logging.getLogger(__name__)
_HTTP_STATUSES: dict[type, int] = {
    errors.AuthenticationError: 401,
    errors.AccessDeniedError: 403,
    errors.PathNotFoundError: 404,
    errors.JobNotFoundError: 404,
    errors.PathExistsError: 409,
    errors.VersionConflictError: 412,
    errors.ConflictError: 409,
    errors.PathIsDirectoryError: 409,
    errors.ReservationRevokedError: 409,
    errors.QuotaExceededError: 413,
    errors.IntegrityError: 502,
    errors.UnavailableError: 503,
    errors.CostageTimeoutError: 504,
}


def get_http_status(error: errors.CostageError) -> int:
    return next((status for kind, status in _HTTP_STATUSES.items() if isinstance(error, kind)), 400)


class RpcServer:
    """Authenticates, decodes and passes each request to `await handle_request(identity, request)`.

    A handler runs to its end even if the caller disconnects. Routes added to `application` before `start` must
    authenticate for themselves, with `verifier.verify_header`.
    """

    def __init__(
        self,
        security_directory: str | Path,
        request_types: Iterable[type[rpc_base.Request[Any]]],
        handle_request: RequestHandler,
        get_revision: Callable[[], Revision | None] = lambda: None,
    ) -> None:
        """Every reply carries the result of `get_revision`, for the condition of the caller's next request."""
        self._get_revision = get_revision
        self.verifier = TokenVerifier(security_directory)
        self.application = web.Application(client_max_size=rpc_base.MAX_MESSAGE_SIZE + 1)
        self.application.router.add_get(rpc_base.CHANNEL_PATH, self._serve_channel)
        self.application.router.add_post(r"/{version:v\d+}/{name}", self._handle_http_request)
        self._context = create_server_context(security_directory)
        self._handled_types = set(request_types)
        request_types = [rpc_base.GetIdentity, rpc_base.GetRelease, *self._handled_types]
        self._request_types = {f"/v{version}/{kind.__name__}": kind for kind in request_types for version in ADDITIONS}
        self._handle_request = handle_request
        self._listeners: list[asyncio.Server] = []
        self._channel_tasks: set[asyncio.Task[None]] = set()
        self._runner = web.AppRunner(
            self.application,
            access_log=None,
            auto_decompress=False,
            keepalive_timeout=IDLE_CONNECTION_TIMEOUT,
            shutdown_timeout=0.2,
        )

    async def start(self, address: str) -> int:
        """Listen on `address`, and return the port.

        libuv accepts one connection for each descriptor and iteration of its loop, which is a few a second in a busy
        process. So the socket gets `ACCEPT_COUNT` descriptors.
        """
        await self._runner.setup()
        assert self._runner.server
        loop = asyncio.get_running_loop()
        listen = functools.partial(loop.create_server, self._runner.server, ssl=self._context, backlog=4096)
        self._listeners.append(first := await listen(*split_address(address)))
        for each in first.sockets * (ACCEPT_COUNT - 1):
            self._listeners.append(await listen(sock=socket.fromfd(each.fileno(), each.family, each.type)))
        return int(first.sockets[0].getsockname()[1])

    async def close(self) -> None:
        for listener in self._listeners:
            listener.close()
        for task in self._channel_tasks:
            task.cancel()
        await self._runner.cleanup()

    async def _handle_http_request(self, http_request: web.Request) -> web.Response:
        async def read_body() -> bytes:
            try:
                async with asyncio.timeout(BODY_TIMEOUT):
                    return await http_request.read()
            except OSError:
                raise errors.UnavailableError(f"the request body was incomplete after {BODY_TIMEOUT:g} s") from None

        async def handle_request() -> Any:
            current_transport.set(http_request.transport)
            token = parse_bearer_header(http_request.headers.get("Authorization"))
            identity, request_type = self._admit_request(http_request.path, token, http_request.content_length)
            return await self._dispatch_request(identity, rpc_base.decode_message(await read_body(), request_type))

        request_id = http_request.headers.get(rpc_base.REQUEST_ID_HEADER, "")
        status, body = await _encode_outcome(http_request.path, request_id, handle_request())
        revision = self._get_revision()
        headers = {rpc_base.REVISION_HEADER: msgspec.json.encode(revision).decode()} if revision else None
        return web.Response(status=status, body=body, content_type=rpc_base.CONTENT_TYPE, headers=headers)

    async def _serve_channel(self, http_request: web.Request) -> web.StreamResponse:
        try:
            self.verifier.verify_header(http_request.headers.get("Authorization")).require_admin()
        except errors.CostageError as error:
            return web.Response(status=get_http_status(error), text=str(error))
        channel = web.WebSocketResponse(compress=False, max_msg_size=rpc_base.MAX_MESSAGE_SIZE)

        async def answer_request(message: rpc_base.ChannelRequest) -> None:
            async def handle_request() -> Any:
                identity, request_type = self._admit_request(message.path, message.token, len(message.body))
                return await self._dispatch_request(identity, rpc_base.decode_message(message.body, request_type))

            outcome = await _encode_outcome(message.path, message.request_id, handle_request())
            reply = rpc_base.ChannelReply(message.call_id, *outcome, self._get_revision())
            with contextlib.suppress(OSError):
                await channel.send_bytes(msgspec.msgpack.encode(reply))

        async def read_requests() -> None:
            with contextlib.suppress(errors.ProtocolError, OSError):
                while (frame := await channel.receive()).type is web.WSMsgType.BINARY:
                    self._start_task(answer_request(rpc_base.decode_message(frame.data, rpc_base.ChannelRequest)))

        async def send_pongs() -> None:
            # The client's ping waits behind its upload, however long that takes.
            with contextlib.suppress(OSError):
                while True:
                    await asyncio.sleep(rpc_base.CHANNEL_HEARTBEAT_INTERVAL / 2)
                    await channel.pong()

        try:
            await channel.prepare(http_request)
            rpc_base.set_acknowledgement_timeout(channel.get_extra_info("socket"))
        except OSError:
            return web.Response(status=503)
        pong_task = self._start_task(send_pongs())
        try:
            await self._start_task(read_requests())
        finally:
            pong_task.cancel()
        return channel

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._channel_tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._channel_tasks.remove)
        return task

    def _admit_request(self, path: str, token: str, size: int | None) -> tuple[Identity, type]:
        identity = self.verifier.verify_token(token)
        current_token.set(token)
        if path not in self._request_types:
            raise errors.ProtocolError(f"unknown request {path!r}: this server speaks version v{LATEST_VERSION}")
        size_limit = rpc_base.MAX_MESSAGE_SIZE if identity.is_privileged else rpc_base.MAX_USER_REQUEST_SIZE
        rpc_base.check_message_size(size, size_limit)
        return identity, self._request_types[path]

    async def _dispatch_request(self, identity: Identity, request: Any) -> Any:
        if type(request) in self._handled_types:
            return await self._handle_request(identity, request)
        return OWN_RELEASE if isinstance(request, rpc_base.GetRelease) else identity


async def _encode_outcome(path: str, request_id: str, handling: Awaitable[Any]) -> tuple[int, bytes]:
    """Return the HTTP status and the body for the reply or the error of `handling`."""
    request_id = request_id[:32]
    rpc_base.current_request_id.set(request_id if request_id.isascii() and request_id.isalnum() else None)
    try:
        return 200, msgspec.msgpack.encode(await handling)
    except errors.CostageError as error:
        return get_http_status(error), rpc_base.encode_error(error)
    except Exception:
        _logger.exception("unhandled error in %s", path)
        message = f"internal error in {path}: see request id {request_id} in the server's log"
        return 500, rpc_base.encode_error(errors.CostageError(message))
