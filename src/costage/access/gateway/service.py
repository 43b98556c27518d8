"""The gateway's start, its routes and its error replies."""

import asyncio
import logging
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.gateway import tape_api, webdav
from costage.access.gateway.callers import require_waiting_client
from costage.access.gateway.downloads import handle_get
from costage.access.gateway.job_reads import JobReads
from costage.access.gateway.listener import create_listener, serve_connection
from costage.access.gateway.processes import ProcessGroup
from costage.access.gateway.pulls import Puller
from costage.access.gateway.relay import Relay
from costage.access.gateway.stage_requests import StageRequestStore
from costage.access.gateway.uploads import handle_put
from costage.access.gateway.users import MAX_USER_REQUEST_COUNT, Users
from costage.access.xroot.connection import XrootConnection
from costage.client.reservation_monitor import ReservationMonitor
from costage.model import errors
from costage.model.config import GatewayConfig, load_config
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.versions import OWN_RELEASE
from costage.protocol.auth.tls_socket import create_bulk_server_context
from costage.protocol.auth.tokens import TokenVerifier
from costage.protocol.rpc.base import CONTENT_TYPE, GetRelease, get_request_path
from costage.protocol.rpc.server import IDLE_CONNECTION_TIMEOUT, get_http_status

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
        headers = {"WWW-Authenticate": "Bearer"} if status == 401 else {}
        if request.headers.get("Accept", "").startswith("text/html"):
            return web.Response(status=status, text=f"{error}\n", headers=headers)
        return web.json_response(
            {"status": status, "title": type(error).__name__, "detail": str(error)},
            status=status,
            content_type="application/problem+json",
            headers=headers,
        )


async def _expire_requests(store: StageRequestStore) -> None:
    while True:
        try:
            await asyncio.to_thread(store.remove_expired_requests)
        except Exception:
            _logger.exception("cannot remove expired stage requests; retrying in %g s", _EXPIRY_INTERVAL)
        await asyncio.sleep(_EXPIRY_INTERVAL)


async def _get_release(request: web.Request) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(OWN_RELEASE), content_type=CONTENT_TYPE)


def _create_runner(gateway: GatewayConfig, users: Users, store: StageRequestStore, puller: Puller) -> web.AppRunner:
    async def handle_copy(request: web.Request) -> web.StreamResponse:
        return await (puller.handle_copy if webdav.is_pull(request) else webdav.handle_move_or_copy)(request)

    file_handlers: dict[str, Handler] = {
        "GET": handle_get,
        "HEAD": handle_get,
        "PUT": partial(handle_put, Path(gateway.data_directory)),
        "OPTIONS": webdav.handle_options,
        "PROPFIND": webdav.handle_propfind,
        "MKCOL": webdav.handle_mkcol,
        "DELETE": webdav.handle_delete,
        "MOVE": webdav.handle_move_or_copy,
        "COPY": handle_copy,
    }
    middlewares = [_report_errors, users.authenticate_request, users.job_reads.track_request, users.admit_request]
    application = web.Application(middlewares=middlewares, client_max_size=tape_api.MAX_BODY_SIZE)
    application.add_routes(tape_api.TapeApi(gateway.site, store).routes)
    application.router.add_post(get_request_path(GetRelease()), _get_release)
    for method, handler in file_handlers.items():
        application.router.add_route(method, "/{path:.*}", require_waiting_client(handler))
    return web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,
        handler_cancellation=True,
        keepalive_timeout=IDLE_CONNECTION_TIMEOUT,
        read_bufsize=BLOCK_SIZE,
        shutdown_timeout=1.0,
    )


async def run_service(config_path: Path, name: str) -> None:
    async def serve_connections() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
        await runner.setup()
        assert runner.server
        group.receive_connections(
            partial(
                serve_connection,
                context,
                runner.server,
                create_xroot_protocol,
                relay.serve_connection,
                job_reads.record_rejection,
            )
        )
        try:
            await (_expire_requests(store) if os.getpid() == first_process_id else asyncio.Future())
        finally:
            await runner.cleanup()

    config, first_process_id = load_config(config_path), os.getpid()
    gateway = next((each for each in config.gateways if each.name == name), None)
    if gateway is None:
        raise errors.UsageError(f"{config_path} has no gateway named {name!r}")
    store = StageRequestStore(Path(gateway.data_directory, "stage-requests"))
    verifier, context = TokenVerifier(config.security_directory), create_bulk_server_context(config.security_directory)
    relay = Relay(config_path, config, gateway, context)
    ReservationMonitor.is_gateway = True
    tempfile.tempdir = gateway.data_directory
    with create_listener(gateway.address) as listener:
        group = ProcessGroup(len(os.sched_getaffinity(0)))
        job_reads = JobReads(name, group.call_all)
        group.handle_call = job_reads.handle_call
        users = Users(config_path, gateway.site, verifier, job_reads)
        create_xroot_protocol = partial(XrootConnection, gateway.address, users.authenticate_connection)
        runner = _create_runner(gateway, users, store, Puller(gateway, config.security_directory))
        await group.run_processes(listener, serve_connections)
