"""The gateway process: authentication, limits, error replies and routing."""

import asyncio
import logging
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.gateway import tape_api, webdav
from costage.access.gateway.callers import require_waiting_client
from costage.access.gateway.context import CLIENT, IDENTITY
from costage.access.gateway.downloads import handle_get
from costage.access.gateway.job_reads import JobReads, call_agent
from costage.access.gateway.listener import serve_connections
from costage.access.gateway.stage_requests import StageRequestStore
from costage.access.gateway.uploads import handle_put
from costage.client.client import Client
from costage.client.reservation_monitor import ReservationMonitor
from costage.model import errors
from costage.model.config import load_config
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.rpc_base import GetIdentity
from costage.protocol.rpc_server import IDLE_CONNECTION_TIMEOUT, get_http_status
from costage.protocol.tls_socket import create_bulk_server_context
from costage.protocol.tokens import TokenVerifier, parse_bearer_header

MAX_USER_REQUEST_COUNT = 256
_THREAD_COUNT = 8 * MAX_USER_REQUEST_COUNT
"""The client blocks, so each active request can occupy a thread."""
_EXPIRY_INTERVAL = 3600.0
_SLOT_POLL_INTERVAL = 0.05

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
        self._request_slots: dict[str, threading.Semaphore] = {}

    @web.middleware
    async def authenticate_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        # ROOT's curl client cannot send the header. XRootD and dCache accept the same query parameter.
        token = parse_bearer_header(request.headers.get("Authorization") or request.query.get("authz"))
        request[IDENTITY] = self._verifier.verify_token(token)
        allow_incomplete = "true" in (
            request.headers.get("Costage-Allow-Incomplete"),
            request.query.get("allow_incomplete"),
        )
        request[CLIENT] = Client(self._config_path, self._site, token, allow_incomplete=allow_incomplete)
        return await handler(request)

    @web.middleware
    async def admit_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        identity = request[IDENTITY]
        slots = self._request_slots.setdefault(identity.user, threading.Semaphore(MAX_USER_REQUEST_COUNT))
        while not slots.acquire(blocking=False):
            if identity.job_id is None:
                message = f"{identity.user} is at the limit of {MAX_USER_REQUEST_COUNT} concurrent requests\n"
                raise web.HTTPTooManyRequests(text=message, headers={"Retry-After": "1"})
            await asyncio.sleep(_SLOT_POLL_INTERVAL)  # A job's program might skip a file that is refused.
        try:
            if identity.job_id is not None:
                # Only an agent knows whether the token's attempt has ended, and some handlers answer from a cache.
                await call_agent(request, GetIdentity())
            return await handler(request)
        finally:
            slots.release()


async def _start_executor(application: web.Application) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))


def _create_runner(authenticator: _Authenticator, job_reads: JobReads, routes: list[web.RouteDef]) -> web.AppRunner:
    application = web.Application(
        middlewares=[
            _report_errors,
            authenticator.authenticate_request,
            job_reads.track_request,
            authenticator.admit_request,
        ],
        client_max_size=tape_api.MAX_BODY_SIZE,
    )
    application.add_routes(routes)
    application.on_startup.append(_start_executor)
    return web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,
        handler_cancellation=True,
        keepalive_timeout=IDLE_CONNECTION_TIMEOUT,
        read_bufsize=BLOCK_SIZE,
        shutdown_timeout=1.0,
    )


async def _expire_requests(store: StageRequestStore) -> None:
    while True:
        try:
            await asyncio.to_thread(store.remove_expired_requests)
        except Exception:
            _logger.exception("cannot remove expired stage requests; retrying in %g s", _EXPIRY_INTERVAL)
        await asyncio.sleep(_EXPIRY_INTERVAL)


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    process = next((gateway for gateway in config.gateways if gateway.name == name), None)
    if process is None:
        raise errors.UsageError(f"{config_path} has no gateway named {name!r}")
    store = StageRequestStore(Path(process.data_directory, "stage-requests"))
    authenticator = _Authenticator(config_path, process.site, TokenVerifier(config.security_directory))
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
    routes = tape_api.TapeApi(process.site, store).routes
    routes += [
        web.route(method, "/{path:.*}", require_waiting_client(handler)) for method, handler in file_handlers.items()
    ]
    job_reads = JobReads(name)
    ReservationMonitor.is_gateway = True
    context = create_bulk_server_context(config.security_directory)
    expiry = asyncio.create_task(_expire_requests(store))
    try:
        create_runner = partial(_create_runner, authenticator, job_reads, routes)
        await serve_connections(
            process.address, context, create_runner, job_reads.record_start, job_reads.record_rejection
        )
    finally:
        expiry.cancel()
