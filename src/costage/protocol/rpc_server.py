"""The server side of the control API."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from contextvars import ContextVar
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from costage.model import errors
from costage.model.config import split_address
from costage.model.identity import Identity
from costage.protocol import rpc_base
from costage.protocol.tls import create_server_context
from costage.protocol.tokens import TokenVerifier, parse_bearer_header

BODY_TIMEOUT = 60.0
IDLE_CONNECTION_TIMEOUT = 120.0

RequestHandler = Callable[[Identity, Any], Awaitable[Any]]

current_token: ContextVar[str] = ContextVar("token")
"""The caller's token, for forwarding the request being handled."""

_logger = logging.getLogger(__name__)
_HTTP_STATUSES: dict[type, int] = {
    errors.AuthenticationError: 401,
    errors.AccessDeniedError: 403,
    errors.PathNotFoundError: 404,
    errors.JobNotFoundError: 404,
    errors.PathExistsError: 409,
    errors.ConflictError: 409,
    errors.PathIsDirectoryError: 409,
    errors.ReservationRevokedError: 409,
    errors.QuotaExceededError: 413,
    errors.IntegrityError: 502,
    errors.UnavailableError: 503,
    errors.CostageTimeoutError: 504,
}


def get_http_status(error: errors.CostageError, default_status: int = 400) -> int:
    return next((status for kind, status in _HTTP_STATUSES.items() if isinstance(error, kind)), default_status)


def _build_error_response(error: errors.CostageError, default_status: int) -> web.Response:
    status = get_http_status(error, default_status)
    return web.Response(status=status, body=rpc_base.encode_error(error), content_type=rpc_base.CONTENT_TYPE)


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
    ) -> None:
        self.verifier = TokenVerifier(security_directory)
        self.application = web.Application(client_max_size=rpc_base.MAX_MESSAGE_SIZE + 1)
        self.application.router.add_post(r"/{version:v\d+}/{name}", self._handle_http_request)
        self._context = create_server_context(security_directory)
        request_types = [rpc_base.GetIdentity, *request_types]
        self._request_types = {rpc_base.PATH_PREFIX + kind.__name__: kind for kind in request_types}
        self._handle_request = handle_request
        self._runner = web.AppRunner(
            self.application,
            access_log=None,
            auto_decompress=False,
            keepalive_timeout=IDLE_CONNECTION_TIMEOUT,
            shutdown_timeout=0.2,
        )

    async def start(self, address: str) -> int:
        """Listen on `address`, and return the port."""
        await self._runner.setup()
        await web.TCPSite(self._runner, *split_address(address), ssl_context=self._context, backlog=4096).start()
        return int(self._runner.addresses[0][1])

    async def close(self) -> None:
        await self._runner.cleanup()

    async def _handle_http_request(self, http_request: web.Request) -> web.Response:
        request_id = http_request.headers.get(rpc_base.REQUEST_ID_HEADER, "")[:32]
        rpc_base.current_request_id.set(request_id if request_id.isascii() and request_id.isalnum() else None)
        try:
            token = parse_bearer_header(http_request.headers.get("Authorization"))
            identity = self.verifier.verify_token(token)
            current_token.set(token)
            request = await self._read_request(http_request, identity)
            is_builtin = isinstance(request, rpc_base.GetIdentity)
            reply = identity if is_builtin else await self._handle_request(identity, request)
            return web.Response(body=msgspec.msgpack.encode(reply), content_type=rpc_base.CONTENT_TYPE)
        except errors.CostageError as error:
            return _build_error_response(error, 400)
        except Exception:
            _logger.exception("unhandled error in %s", http_request.path)
            message = f"internal error in {http_request.path}: see request id {request_id} in the server's log"
            return _build_error_response(errors.CostageError(message), 500)

    async def _read_request(self, http_request: web.Request, identity: Identity) -> Any:
        request_type = self._request_types.get(http_request.path)
        if request_type is None:
            raise errors.ProtocolError(
                f"unknown request {http_request.path!r}: this server speaks version {rpc_base.PATH_PREFIX.strip('/')}"
            )
        size_limit = rpc_base.MAX_MESSAGE_SIZE if identity.is_privileged else rpc_base.MAX_USER_REQUEST_SIZE
        rpc_base.check_message_size(http_request.content_length, size_limit)
        try:
            async with asyncio.timeout(BODY_TIMEOUT):
                body = await http_request.read()
        except OSError:
            raise errors.UnavailableError(f"the request body was incomplete after {BODY_TIMEOUT:g} s") from None
        return rpc_base.decode_message(body, request_type)
