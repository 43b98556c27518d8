"""Makes a failed read or save decide the state of its job, whose program may skip the file and exit with 0."""

import asyncio
import contextlib
import itertools
import math
import threading
import time
from collections.abc import AsyncIterator, Iterator
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.gateway.context import CLIENT, IDENTITY, get_path, run_query
from costage.access.gateway.tls_transport import TlsTransport
from costage.access.gateway.webdav import get_destination
from costage.client import queries
from costage.client.reservation_monitor import get_monitor
from costage.client.session import Session, decode_reservation_claim
from costage.client.worker_share import UNKNOWN_CALLER_ID, WorkerId, current_worker
from costage.model import errors
from costage.protocol import rpc_base
from costage.protocol.gateway_api import GatewayFailure, GetLastFailure
from costage.protocol.worker_api import ReportGatewayUse

_READ_METHODS = ("GET", "HEAD", "PROPFIND")
_NON_FAILURES = (web.HTTPException, errors.PathNotFoundError, errors.PathIsDirectoryError, errors.UsageError)
_MIN_CLIENT_TIMEOUT = 1.0
"""A client that disconnects after a shorter wait for data has cancelled its request."""
_MAX_ATTEMPT_COUNT = 100_000
_MAX_HOST_COUNT = 100_000


class _Attempt(msgspec.Struct):
    failures: dict[int | None, tuple[float, str]]
    """By task index, the monotonic time and the cause of the latest failed read. None stands for every task."""
    unsaved_paths: dict[str, set[int | None]] = msgspec.field(default_factory=dict)
    """By path, the tasks whose latest PUT, MOVE or COPY to it has not succeeded."""
    reported_token: str = ""
    """After a restore of the control state, another job can have the same id."""
    request_indexes: set[int] = msgspec.field(default_factory=set)
    """Of the reads in progress."""
    downloads: dict[TlsTransport, tuple[int | None, str]] = msgspec.field(default_factory=dict)
    """The task index and the path of each."""
    served_task_indexes: set[int | None] = msgspec.field(default_factory=set)
    """The tasks that have sent a request, and so accept the certificate."""

    def record_abandoned_body(self, transport: TlsTransport) -> str:
        """Return the message of the failure, if it is one."""
        if (wait_time := transport.measure_abandoned_wait()) > _MIN_CLIENT_TIMEOUT:
            task_index, path = self.downloads[transport]
            message = f"{path}: the HTTP client disconnected while the body stalled for {wait_time:.0f} s"
            self.failures[task_index] = time.monotonic(), message
            del self.downloads[transport]
            return message
        return ""

    def get_last_failure(self, now: float, task_index: int | None) -> GatewayFailure:
        for transport in list(self.downloads):
            self.record_abandoned_body(transport)
        failed_at, message = max(self.failures[index] for index in (None, task_index) if index in self.failures)
        paths = (path for path, indexes in self.unsaved_paths.items() if indexes & {None, task_index})
        return GatewayFailure(now - failed_at, message, next(paths, ""))

    def unmark_path(self, path: str, task_index: int | None) -> None:
        if other_indexes := self.unsaved_paths.pop(path, set()) - {task_index}:
            self.unsaved_paths[path] = other_indexes


async def call_agent(request: web.Request, message: rpc_base.Request[Any]) -> None:
    """Wait out an outage. On the way to a read, that counts as a wait of the job's worker."""
    session = request[CLIENT].session
    if request.method in _READ_METHODS:
        await run_query(lambda: queries.run_query(session, message, request.path))
    else:
        await run_query(lambda: session.call(message))


class JobReads:
    """Thread-safe."""

    def __init__(self, gateway_name: str) -> None:
        self._gateway_name = gateway_name
        self._started_at = 0.0
        self._attempts: dict[tuple[int | None, int], _Attempt] = {}
        self._rejection_times: dict[str, float] = {}
        """By host, when a client last rejected the certificate."""
        self._lock = threading.Lock()

    def record_rejection(self, host: str) -> None:
        with self._lock:
            self._rejection_times.pop(host, None)
            self._rejection_times[host] = time.monotonic()
            if len(self._rejection_times) > _MAX_HOST_COUNT:
                del self._rejection_times[next(iter(self._rejection_times))]

    def _get_last_failure(self, request: web.Request, attempt: _Attempt, now: float) -> GatewayFailure:
        task_index, transport = request[CLIENT].session.get_task_index(), request.transport
        with self._lock:
            failure = attempt.get_last_failure(now, task_index)
            if not isinstance(transport, TlsTransport) or attempt.served_task_indexes & {None, task_index}:
                return failure
            rejected_at = self._rejection_times.get(transport.peer_host, -math.inf)
        return msgspec.structs.replace(failure, rejection_age=now - rejected_at)

    def record_start(self) -> None:
        """Call this once the gateway accepts connections."""
        self._started_at = time.monotonic()

    def _get_attempt(self, request: web.Request) -> _Attempt:
        with self._lock:
            key = request[IDENTITY].job_id, request[IDENTITY].attempt
            self._attempts[key] = self._attempts.pop(key, _Attempt({None: (self._started_at, "it was restarted")}))
            if len(self._attempts) > _MAX_ATTEMPT_COUNT:
                del self._attempts[next(iter(self._attempts))]
            return self._attempts[key]

    @contextlib.contextmanager
    def _assign_worker(self, attempt: _Attempt, session: Session) -> Iterator[None]:
        """Each concurrent read counts as one of the job's workers, as long as it has more."""
        worker_count = (decode_reservation_claim(session.token) or {}).get("worker_count", 1)
        with self._lock:
            index = next(index for index in itertools.count() if index not in attempt.request_indexes)
            attempt.request_indexes.add(index)
        previous = current_worker.set(WorkerId(index % worker_count, 1, UNKNOWN_CALLER_ID, session.get_task_index()))
        try:
            yield
        finally:
            current_worker.reset(previous)
            attempt.request_indexes.remove(index)

    @contextlib.asynccontextmanager
    async def _watch_body(self, request: web.Request, attempt: _Attempt) -> AsyncIterator[None]:
        """No event reports a disconnection while a thread sends the body."""
        if isinstance(transport := request.transport, TlsTransport):
            with self._lock:
                attempt.downloads[transport] = request[CLIENT].session.get_task_index(), request.path
        try:
            yield
        finally:
            message = ""
            with self._lock:
                if isinstance(transport, TlsTransport) and transport in attempt.downloads:
                    message = attempt.record_abandoned_body(transport)
                    attempt.downloads.pop(transport, None)
            if message and request[CLIENT].session.get_task_index() is None:
                # A reservation has no supervisor that would ask for it.
                await self._report_failure(request, errors.CostageTimeoutError(message))

    @web.middleware
    async def track_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request[IDENTITY].job_id is None:
            return await handler(request)
        attempt, session, received_at = self._get_attempt(request), request[CLIENT].session, time.monotonic()
        if (request.method, request.path) == ("POST", rpc_base.PATH_PREFIX + GetLastFailure.__name__):
            body = msgspec.msgpack.encode(self._get_last_failure(request, attempt, received_at))
            return web.Response(body=body, content_type=rpc_base.CONTENT_TYPE)
        attempt.served_task_indexes.add(session.get_task_index())
        if request.method in ("PUT", "DELETE", "MOVE", "COPY"):
            return await self._track_change(request, handler, attempt)
        if request.method not in _READ_METHODS:
            return await handler(request)
        try:
            with self._assign_worker(attempt, session):
                async with self._watch_body(request, attempt):
                    await self._report_use(request, attempt)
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

    async def _report_use(self, request: web.Request, attempt: _Attempt) -> None:
        if attempt.reported_token != (token := request[CLIENT].session.token):
            await call_agent(request, ReportGatewayUse(self._gateway_name))
            attempt.reported_token = token

    async def _track_change(self, request: web.Request, handler: Handler, attempt: _Attempt) -> web.StreamResponse:
        """An output is unsaved from its request's start until the task saves or removes it, or a condition fails."""
        path, task_index, is_resolved = request.rel_url.raw_path, request[CLIENT].session.get_task_index(), False
        has_destination = request.method in ("MOVE", "COPY")
        path = request.headers.get("Destination", path).partition("?")[0] if has_destination else path
        try:
            path = get_destination(request) if has_destination else get_path(request)
        except errors.UsageError:  # The handler refuses an invalid name.
            path = path.encode(errors="backslashreplace").decode()
        except web.HTTPNotImplemented:  # After a refused third-party copy, clients stream the file.
            return await handler(request)
        if request.method != "DELETE":
            with self._lock:
                attempt.unsaved_paths.setdefault(path, set()).add(task_index)
            await self._report_use(request, attempt)
        try:
            response, is_resolved = await handler(request), True
            return response
        except (web.HTTPPreconditionFailed, errors.VersionConflictError, errors.PathNotFoundError):
            is_resolved = True
            raise
        finally:
            if is_resolved:
                with self._lock:
                    attempt.unmark_path(path, task_index)

    async def _record_failure(self, request: web.Request, error: Exception) -> None:
        self._get_attempt(request).failures[request[CLIENT].session.get_task_index()] = time.monotonic(), str(error)
        await self._report_failure(request, error)

    async def _report_failure(self, request: web.Request, error: Exception) -> None:
        session = request[CLIENT].session
        task_index = session.get_task_index()

        def record_read_failure() -> None:
            current_worker.set(WorkerId(0, 1, UNKNOWN_CALLER_ID, task_index))
            get_monitor(session).record_read_failure(request.path, error)

        await asyncio.to_thread(record_read_failure)
