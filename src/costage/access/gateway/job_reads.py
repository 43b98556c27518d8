"""Makes a failed read decide the state of its job, whose program may skip the file and exit with 0."""

import asyncio
import threading
import time

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.gateway.context import CLIENT, IDENTITY, run_query
from costage.client.reservation_monitor import get_monitor
from costage.model import errors
from costage.protocol import rpc_base
from costage.protocol.gateway_api import GatewayFailure, GetLastFailure
from costage.protocol.worker_api import ReportGatewayUse

_READ_METHODS = ("GET", "HEAD", "PROPFIND")
_NON_FAILURES = (web.HTTPException, errors.PathNotFoundError, errors.PathIsDirectoryError, errors.UsageError)
_MIN_CLIENT_TIMEOUT = 1.0
"""A client that disconnects sooner, or during the body, has cancelled its request."""
_MAX_ATTEMPT_COUNT = 100_000


class _Attempt(msgspec.Struct):
    failed_at: float
    message: str
    reported_token: str = ""
    """After a restore of the control state, another job can have the same id."""


class JobReads:
    """Thread-safe."""

    def __init__(self, gateway_name: str) -> None:
        self._gateway_name = gateway_name
        self._started_at = 0.0
        self._attempts: dict[tuple[int | None, int], _Attempt] = {}
        self._lock = threading.Lock()

    def record_start(self) -> None:
        """Call this once the gateway accepts connections."""
        self._started_at = time.monotonic()

    def _get_attempt(self, request: web.Request) -> _Attempt:
        with self._lock:
            key = request[IDENTITY].job_id, request[IDENTITY].attempt
            self._attempts[key] = self._attempts.pop(key, _Attempt(self._started_at, "it was restarted"))
            if len(self._attempts) > _MAX_ATTEMPT_COUNT:
                del self._attempts[next(iter(self._attempts))]
            return self._attempts[key]

    @web.middleware
    async def track_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request[IDENTITY].job_id is None:
            return await handler(request)
        attempt, session, received_at = self._get_attempt(request), request[CLIENT].session, time.monotonic()
        if (request.method, request.path) == ("POST", rpc_base.PATH_PREFIX + GetLastFailure.__name__):
            body = msgspec.msgpack.encode(GatewayFailure(received_at - attempt.failed_at, attempt.message))
            return web.Response(body=body, content_type=rpc_base.CONTENT_TYPE)
        if request.method not in _READ_METHODS:
            return await handler(request)
        try:
            if attempt.reported_token != session.token:
                await run_query(lambda: session.call(ReportGatewayUse(self._gateway_name)))
                attempt.reported_token = session.token
            return await handler(request)
        except _NON_FAILURES:
            raise
        except asyncio.CancelledError:
            if not request.writer.output_size and (wait_time := time.monotonic() - received_at) > _MIN_CLIENT_TIMEOUT:
                message = f"{request.path}: the HTTP client disconnected after a wait of {wait_time:.0f} s"
                await self._record_failure(request, errors.CostageTimeoutError(message))
            raise
        except Exception as error:
            if not isinstance(error, ConnectionError):
                await self._record_failure(request, error)
            raise

    async def _record_failure(self, request: web.Request, error: Exception) -> None:
        attempt = self._get_attempt(request)
        attempt.message, attempt.failed_at = str(error), time.monotonic()
        await asyncio.to_thread(get_monitor(request[CLIENT].session).record_read_failure, request.path, error)
