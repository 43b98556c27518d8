"""The gateway process: authentication, limits, error replies and routing."""

import asyncio
import logging
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.gateway import tape_api, webdav
from costage.access.gateway.context import CLIENT, IDENTITY
from costage.access.gateway.downloads import handle_get
from costage.access.gateway.stage_requests import StageRequestStore
from costage.access.gateway.uploads import handle_put
from costage.client.client import Client
from costage.model import errors
from costage.model.config import load_config, split_address
from costage.model.layout import BLOCK_SIZE
from costage.protocol.rpc_server import IDLE_CONNECTION_TIMEOUT, get_http_status
from costage.protocol.tls import create_server_context
from costage.protocol.tokens import TokenVerifier, parse_bearer_header

MAX_USER_REQUEST_COUNT = 256
_THREAD_COUNT = 8 * MAX_USER_REQUEST_COUNT
"""The client blocks, so each active request can occupy a thread."""
_EXPIRY_INTERVAL = 3600.0

_logger = logging.getLogger(__name__)


@web.middleware
async def _report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except errors.CostageError as error:
        if request.writer.output_size and request.transport:
            # The status is sent, so only a body that is shorter than its Content-Length can report the failure.
            _logger.error("%s %s failed in mid-body: %s", request.method, request.path, error)
            request.transport.abort()
        status = get_http_status(error)
        return web.json_response(
            {"status": status, "title": type(error).__name__, "detail": str(error)},
            status=status,
            content_type="application/problem+json",
            headers={"WWW-Authenticate": "Bearer"} if status == 401 else {},
        )


class _Authenticator:
    def __init__(self, config_path: Path, site: str, verifier: TokenVerifier) -> None:
        self._config_path = config_path
        self._site = site
        self._verifier = verifier
        self._request_counts: Counter[str] = Counter()

    @web.middleware
    async def admit_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        token = parse_bearer_header(request.headers.get("Authorization"))
        identity = request[IDENTITY] = self._verifier.verify_token(token)
        if self._request_counts[identity.user] >= MAX_USER_REQUEST_COUNT:
            message = f"{identity.user} is at the limit of {MAX_USER_REQUEST_COUNT} concurrent requests\n"
            raise web.HTTPTooManyRequests(text=message, headers={"Retry-After": "1"})
        request[CLIENT] = Client(self._config_path, self._site, token)
        self._request_counts[identity.user] += 1
        try:
            return await handler(request)
        finally:
            self._request_counts[identity.user] -= 1


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    process = next((gateway for gateway in config.gateways if gateway.name == name), None)
    if process is None:
        raise errors.UsageError(f"{config_path} has no gateway named {name!r}")
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    store = StageRequestStore(Path(process.data_directory, "stage-requests"))
    authenticator = _Authenticator(config_path, process.site, TokenVerifier(config.security_directory))
    application = web.Application(
        middlewares=[_report_errors, authenticator.admit_request], client_max_size=tape_api.MAX_BODY_SIZE
    )
    file_handlers: dict[str, Handler] = {
        "GET": handle_get,
        "PUT": partial(handle_put, Path(process.data_directory)),
        "OPTIONS": webdav.handle_options,
        "PROPFIND": webdav.handle_propfind,
        "MKCOL": webdav.handle_mkcol,
        "DELETE": webdav.handle_delete,
        "MOVE": webdav.handle_move_or_copy,
        "COPY": webdav.handle_move_or_copy,
    }
    application.add_routes(tape_api.TapeApi(process.site, store).routes)
    application.add_routes(web.route(method, "/{path:.*}", handler) for method, handler in file_handlers.items())
    runner = web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,
        handler_cancellation=True,
        keepalive_timeout=IDLE_CONNECTION_TIMEOUT,
        read_bufsize=BLOCK_SIZE,
        shutdown_timeout=1.0,
    )
    await runner.setup()
    try:
        context = create_server_context(config.security_directory)
        await web.TCPSite(runner, *split_address(process.address), ssl_context=context, backlog=4096).start()
        while True:
            await asyncio.to_thread(store.remove_expired_requests)
            await asyncio.sleep(_EXPIRY_INTERVAL)
    finally:
        await runner.cleanup()
