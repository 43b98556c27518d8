"""Makes a failed read or save decide the state of its job, whose program may skip the file and exit with 0."""

import asyncio
import contextlib
import itertools
import math
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any, NamedTuple

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.callers import MIN_CLIENT_TIMEOUT, NON_FAILURES
from costage.access.gateway.context import CLIENT, HAS_FAILED, IDENTITY, get_path, run_query
from costage.access.gateway.tls_transport import TlsTransport
from costage.access.gateway.webdav import get_destination, is_pull
from costage.client import queries
from costage.client.reservation_monitor import get_monitor
from costage.client.session import Session, decode_reservation_claim
from costage.client.worker_share import UNKNOWN_CALLER_ID, WorkerId, current_worker
from costage.model import errors
from costage.model.identity import Identity
from costage.protocol.api.gateway_api import GatewayFailure, GetLastFailure
from costage.protocol.api.worker_api import ReportGatewayUse
from costage.protocol.rpc import base as rpc_base

_READ_METHODS = ("GET", "HEAD", "PROPFIND")
_MAX_ATTEMPT_COUNT = 100_000
_MAX_HOST_COUNT = 100_000
_MAX_TEXT_LENGTH = 8192


class _Task(NamedTuple):
    job_id: int | None
    attempt: int
    task_index: int | None
    """None stands for every task."""


class _GetTaskState(NamedTuple):
    task: _Task
    host: str


class _UnmarkOutput(NamedTuple):
    task: _Task
    path: str


class _TaskState(NamedTuple):
    """What one process knows. Times are monotonic."""

    failed_at: float
    message: str
    unsaved_path: str
    is_served: bool
    rejected_at: float


class _Attempt(msgspec.Struct):
    failures: dict[int | None, tuple[float, str]]
    """By task index, the monotonic time and the cause of the latest failed read."""
    unsaved_paths: dict[str, set[int | None]] = msgspec.field(default_factory=dict)
    """By path, the tasks whose latest save, move or copy to it has not succeeded."""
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
        if (wait_time := transport.measure_abandoned_wait()) > MIN_CLIENT_TIMEOUT:
            task_index, path = self.downloads.pop(transport)
            message = f"{path}: the HTTP client disconnected while the body stalled for {wait_time:.0f} s"
            self.failures[task_index] = time.monotonic(), message[:_MAX_TEXT_LENGTH]
            return message
        return ""

    def get_task_state(self, task_index: int | None, rejected_at: float) -> _TaskState:
        for transport in list(self.downloads):
            self.record_abandoned_body(transport)
        failed_at, message = max(self.failures[index] for index in (None, task_index) if index in self.failures)
        paths = (path for path, indexes in self.unsaved_paths.items() if indexes & {None, task_index})
        is_served = bool(self.served_task_indexes & {None, task_index})
        return _TaskState(failed_at, message, next(paths, ""), is_served, rejected_at)


async def call_agent(session: Session, message: rpc_base.Request[Any], read_path: str | None) -> None:
    """Wait out an outage. On the way to a read of `read_path`, that counts as a wait of the job's worker."""
    await run_query(lambda: queries.run_query(session, message, read_path) if read_path else session.call(message))


def get_read_path(request: web.Request) -> str | None:
    return request.path if request.method in _READ_METHODS else None


class JobReads:
    """One process's records of the tasks that it has served. Thread-safe."""

    def __init__(self, gateway_name: str, call_all: Callable[[object], list[Any]]) -> None:
        """Create it once the gateway accepts connections. `call_all` calls `handle_call` in each process."""
        self.gateway_name = gateway_name
        self.call_all = call_all
        self.lock = threading.RLock()
        self._started_at = time.monotonic()
        self._attempts: dict[tuple[int | None, int], _Attempt] = {}
        self._rejection_times: dict[str, float] = {}
        """By host, when a client last rejected the certificate."""

    def record_rejection(self, host: str) -> None:
        with self.lock:
            self._rejection_times.pop(host, None)
            self._rejection_times[host] = time.monotonic()
            if len(self._rejection_times) > _MAX_HOST_COUNT:
                del self._rejection_times[next(iter(self._rejection_times))]

    def get_attempt(self, task: _Task) -> _Attempt:
        with self.lock:
            key = task.job_id, task.attempt
            self._attempts[key] = self._attempts.pop(key, _Attempt({None: (self._started_at, "it was restarted")}))
            if len(self._attempts) > _MAX_ATTEMPT_COUNT:
                del self._attempts[next(iter(self._attempts))]
            return self._attempts[key]

    def handle_call(self, call: _GetTaskState | _UnmarkOutput) -> _TaskState | None:
        with self.lock:
            attempt = self.get_attempt(call.task)
            if isinstance(call, _GetTaskState):
                return attempt.get_task_state(call.task.task_index, self._rejection_times.get(call.host, -math.inf))
            if other_indexes := attempt.unsaved_paths.pop(call.path, set()) - {call.task.task_index}:
                attempt.unsaved_paths[call.path] = other_indexes
            return None

    async def _fetch_last_failure(self, call: _GetTaskState) -> GatewayFailure:
        """A supervisor's periodic probes name no task. They detect outages, and need only this process."""
        now = time.monotonic()
        states: list[Any] = (
            [self.handle_call(call)] if call.task.task_index is None else await asyncio.to_thread(self.call_all, call)
        )
        failed_at, message, *_ = max(states)
        is_served = any(state.is_served for state in states)
        rejected_at = -math.inf if is_served else max(state.rejected_at for state in states)
        return GatewayFailure(now - failed_at, message, max(state.unsaved_path for state in states), now - rejected_at)

    @web.middleware
    async def track_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request[IDENTITY].job_id is None:
            return await handler(request)
        recorder, received_at = TaskRecorder(self, request[IDENTITY], request[CLIENT].session), time.monotonic()
        if (request.method, request.path) == ("POST", rpc_base.get_request_path(GetLastFailure())):
            host = request.transport.peer_host if isinstance(request.transport, TlsTransport) else ""
            failure = await self._fetch_last_failure(_GetTaskState(recorder.task, host))
            return web.Response(body=msgspec.msgpack.encode(failure), content_type=rpc_base.CONTENT_TYPE)
        recorder.record_request()
        if request.method in ("PUT", "DELETE", "MOVE", "COPY"):
            return await _track_change(request, handler, recorder)
        if request.method not in _READ_METHODS:
            return await handler(request)
        try:
            with recorder.assign_worker():
                async with recorder.watch_body(request):
                    await recorder.report_use(request.path)
                    return await handler(request)
        except (web.HTTPException, *NON_FAILURES):
            raise
        except asyncio.CancelledError:
            if not request.writer.output_size and (wait_time := time.monotonic() - received_at) > MIN_CLIENT_TIMEOUT:
                message = f"{request.path}: the HTTP client disconnected after a wait of {wait_time:.0f} s"
                await recorder.record_failure(request.path, errors.CostageTimeoutError(message))
            raise
        except Exception as error:
            if not isinstance(error, ConnectionError):
                await recorder.record_failure(request.path, error)
            raise


class TaskRecorder:
    """For the task that a job's token names."""

    def __init__(self, job_reads: JobReads, identity: Identity, session: Session) -> None:
        self.task = _Task(identity.job_id, identity.attempt, session.get_task_index())
        self._job_reads = job_reads
        self._session = session
        self._attempt = job_reads.get_attempt(self.task)

    def record_request(self) -> None:
        self._attempt.served_task_indexes.add(self.task.task_index)

    async def report_use(self, read_path: str | None) -> None:
        if self._attempt.reported_token != (token := self._session.token):
            await call_agent(self._session, ReportGatewayUse(self._job_reads.gateway_name), read_path)
            self._attempt.reported_token = token

    @contextlib.contextmanager
    def assign_worker(self) -> Iterator[None]:
        """Each concurrent read counts as one of the job's workers, as long as it has more."""
        worker_count = (decode_reservation_claim(self._session.token) or {}).get("worker_count", 1)
        indexes = self._attempt.request_indexes
        indexes.add(index := next(index for index in itertools.count() if index not in indexes))
        previous = current_worker.set(WorkerId(index % worker_count, 1, UNKNOWN_CALLER_ID, self.task.task_index))
        try:
            yield
        finally:
            current_worker.reset(previous)
            indexes.remove(index)

    @contextlib.asynccontextmanager
    async def watch_body(self, request: web.Request) -> AsyncIterator[None]:
        """No event reports a disconnection while a thread sends the body."""
        if isinstance(transport := request.transport, TlsTransport):
            self._attempt.downloads[transport] = self.task.task_index, request.path
        try:
            yield
        finally:
            if isinstance(transport, TlsTransport) and transport in self._attempt.downloads:
                message = self._attempt.record_abandoned_body(transport)
                self._attempt.downloads.pop(transport, None)
                if message and self.task.task_index is None:
                    # A reservation has no supervisor that would ask for it.
                    await self.record_failure(request.path, errors.CostageTimeoutError(message))

    def record_failure(self, path: str, error: Exception) -> asyncio.Future[None]:
        """A probe sees it at once. The result is done once an agent has it too."""

        def report_failure() -> None:
            current_worker.set(WorkerId(0, 1, UNKNOWN_CALLER_ID, self.task.task_index))
            get_monitor(self._session).record_read_failure(path, error)

        self._attempt.failures[self.task.task_index] = time.monotonic(), str(error)[:_MAX_TEXT_LENGTH]
        return asyncio.ensure_future(asyncio.to_thread(report_failure))

    def mark_output(self, path: str) -> None:
        with self._job_reads.lock:
            self._attempt.unsaved_paths.setdefault(path[:_MAX_TEXT_LENGTH], set()).add(self.task.task_index)

    def unmark_output(self, path: str) -> None:
        """It blocks, since an earlier request may have failed in another process."""
        self._job_reads.call_all(_UnmarkOutput(self.task, path[:_MAX_TEXT_LENGTH]))


async def _track_change(request: web.Request, handler: Handler, recorder: TaskRecorder) -> web.StreamResponse:
    """An output is unsaved from its request's start until the task saves or removes it, or a condition fails."""
    path, is_resolved = request.rel_url.raw_path, False
    has_destination = request.method in ("MOVE", "COPY") and not is_pull(request)
    path = request.headers.get("Destination", path).partition("?")[0] if has_destination else path
    try:
        path = get_destination(request) if has_destination else get_path(request)
    except errors.UsageError:  # The handler refuses an invalid name.
        path = path.encode(errors="backslashreplace").decode()
    except web.HTTPNotImplemented:  # After a refused third-party copy, clients stream the file.
        return await handler(request)
    if request.method != "DELETE":
        recorder.mark_output(path)
        await recorder.report_use(None)
    try:
        response = await handler(request)
        is_resolved = not response.get(HAS_FAILED)
        return response
    except (web.HTTPPreconditionFailed, web.HTTPNotImplemented, errors.VersionConflictError, errors.PathNotFoundError):
        is_resolved = True
        raise
    finally:
        if is_resolved:
            await asyncio.to_thread(recorder.unmark_output, path)
