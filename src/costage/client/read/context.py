"""What all input files of one session share in one process, and how their reads wait."""

import math
import sys
import time
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager
from contextvars import ContextVar
from typing import NoReturn

from costage.client.io_thread import get_io_loop, run_coroutine
from costage.client.queries import build_lookup_wait
from costage.client.read.leases import LeaseRenewer
from costage.client.read.locations import Locator, RemoteFile
from costage.client.reservation_monitor import get_monitor
from costage.client.session import Session, current_caller_check
from costage.client.starvation import Cause
from costage.client.wait_recorder import Wait
from costage.client.worker_share import get_worker_thread_count
from costage.model.errors import CostageError, CostageTimeoutError, VersionConflictError
from costage.model.records import Capability
from costage.protocol.api.user_api import build_incomplete_error
from costage.transfer.pool import ConnectionPool
from costage.transfer.read.reader import BlockReader

_POLL_INTERVAL = 0.1
_SEEK_TIME = 0.015
_MAX_SMALL_READ_LATENCY = 0.1
"""Of healthy but busy servers and clients, beyond the network's round trip."""
_ANNOUNCEMENT_DELAY = 1.0
_SWITCH_INTERVAL = 0.0002
"""The I/O thread waits this long for a busy thread's GIL at each system call. Python's default is 5 ms."""

expects_replacement = ContextVar("expects_replacement", default=False)
"""The reader starts again if its output is replaced, so that error does not fail its job."""
expects_completion = ContextVar("expects_completion", default=False)
"""The reader may wait for an incomplete output, and records that error itself if it gives up."""


class ReadContext:
    """Its connections close when the last reference to it is dropped."""

    def __init__(self, session: Session) -> None:
        if get_worker_thread_count() == 1:
            sys.setswitchinterval(min(sys.getswitchinterval(), _SWITCH_INTERVAL))
        self.loop = get_io_loop()
        self.reader = run_coroutine(_create_reader(session))
        self.monitor = get_monitor(session)
        self.locator = Locator(session, self.monitor, self.loop, self.reader)
        self.leases = LeaseRenewer(session)
        weakref.finalize(self, self.loop.call_soon_threadsafe, self.reader.pool.close).atexit = False


async def _create_reader(session: Session) -> BlockReader:
    round_trips = {
        site: link.round_trip
        for link in session.config.links
        if session.site in link.sites
        for site in link.sites
        if site != session.site
    }
    # The first lookup supplies the capability, before any connection is opened.
    pool = ConnectionPool(
        session.site or "",
        Capability(b"", b"", 0.0),
        session.get_ssl_context(),
        session.config.servers,
        session.list_relay_gateways(),
    )
    return BlockReader(pool, round_trips)


class ReadCall:
    """One call by the user, which may wait several times."""

    __slots__ = ("context", "file", "timeout")

    def __init__(self, context: ReadContext, file: RemoteFile, timeout: float | None) -> None:
        context.monitor.check_revocation()
        self.context = context
        self.file = file
        self.timeout = math.inf if timeout is None else timeout

    def measure_wait(self, unpredicted_size: int = 0) -> AbstractContextManager[None]:
        """Count a block as the worker's wait. `unpredicted_size` is that of a request which only this call has made."""
        monitor, file = self.context.monitor, self.file
        if not file.is_located:
            return monitor.measure_wait(build_lookup_wait(file.path, file.describe_wait))
        latency = 0.0
        if unpredicted_size and file.is_reserved:
            latency = monitor.round_trip + _SEEK_TIME
            # No server is fast enough to give the reserved rate to requests as small as this one.
            if unpredicted_size < monitor.rate * latency:
                latency += _MAX_SMALL_READ_LATENCY
        cause = Cause.DATA if file.is_reserved else Cause.UNRESERVED
        return monitor.measure_wait(Wait(cause, time.monotonic(), latency, file.describe_wait, monitor.round_trip))

    def wait_until(self, poll: Callable[[float], bool], unpredicted_size: int = 0) -> None:
        """Call `poll(timeout)` until it returns True. Raises on a revocation, a permanent failure or the timeout."""
        started_at = now = time.monotonic()
        with self.measure_wait(unpredicted_size):
            while not poll(max(0.0, min(_POLL_INTERVAL, started_at + self.timeout - now))):
                self.context.monitor.check_revocation()
                now = time.monotonic()
                self._check_progress(now, now - started_at)

    def raise_failure(self, error: CostageError) -> NoReturn:
        """Raise a copy of `error`, which other threads may share, that names the path."""
        path = self.file.path
        error = type(error)(str(error) if path in str(error) else f"{path}: {error}")
        is_awaited = expects_completion.get() and error.args == build_incomplete_error(path).args
        if not (is_awaited or (isinstance(error, VersionConflictError) and expects_replacement.get())):
            self.context.monitor.record_read_failure(path, error)
        raise error

    def _check_progress(self, now: float, wait_time: float) -> None:
        file = self.file
        if file.is_located and file.source.internal_error:
            self.raise_failure(file.source.internal_error)
        if (error := file.error) and file.is_located and now - file.source.blocked_at < 2 * _POLL_INTERVAL:
            self.raise_failure(error)
        if wait_time >= self.timeout:
            causes = [file.wait_reason, run_coroutine(self._describe_delay()) if file.is_located else ""]
            cause = "; ".join(filter(None, causes)) or "no agent has answered the lookup"
            self.raise_failure(CostageTimeoutError(f"{file.path}: read timed out after {self.timeout:g} s: {cause}"))
        if wait_time >= _ANNOUNCEMENT_DELAY:
            current_caller_check.get()(False)
            file.announce_wait()

    async def _describe_delay(self) -> str:
        return self.context.reader.planner.describe_delay(self.file.source)
