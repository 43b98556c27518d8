"""Lookups and listings. They are on the way to a read, so they wait through an outage, and count as waiting."""

import contextvars
import glob
import logging
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

from costage.client.reservation_monitor import UPDATE_INTERVAL, get_monitor
from costage.client.session import Session, current_caller_check
from costage.client.starvation import LOOKUP_LATENCY, Cause
from costage.client.wait_recorder import Wait
from costage.client.worker_share import is_share_path
from costage.model.errors import CostageError, CostageTimeoutError, UnavailableError
from costage.model.paths import is_output_path
from costage.protocol.rpc.base import ReplyT, Request

_ATTEMPT_TIMEOUT = 30.0

_logger = logging.getLogger(__name__)


def build_lookup_wait(path: str, describe_wait: Callable[[], str]) -> Wait:
    # A save begins with lookups of its name, and must outlast an outage of etcd without a revocation.
    cause = Cause.UNRESERVED if is_output_path(path) and not is_share_path(path) else Cause.LOOKUP
    return Wait(cause, time.monotonic(), LOOKUP_LATENCY, describe_wait)


def run_query(session: Session, request: Request[ReplyT], path: str, timeout: float | None = None) -> ReplyT:
    """Repeat `request`, which concerns `path`, until an agent answers, the job is revoked or `timeout` seconds pass."""
    monitor, wait = get_monitor(session), build_lookup_wait(path, lambda: path)
    future: Future[ReplyT] = Future()

    def complete_future() -> None:
        try:
            future.set_result(_repeat_request(session, request, path, timeout, monitor.check_revocation))
        except Exception as error:
            future.set_exception(error)

    try:
        if session.job_id is None or wait.cause is Cause.UNRESERVED:
            with monitor.measure_wait(wait):
                return _repeat_request(session, request, path, timeout, monitor.check_revocation)
        # A revocation cannot interrupt the thread that makes the call.
        threading.Thread(
            target=contextvars.copy_context().run, args=[complete_future], name="costage-query", daemon=True
        ).start()
        with monitor.measure_wait(wait):
            while True:
                try:
                    return future.result(max(wait.started_at + wait.latency - time.monotonic(), UPDATE_INTERVAL))
                except TimeoutError:
                    monitor.check_revocation()
    except CostageError as error:
        # fsspec tests whether a pattern is a literal name, which a token's scopes may not cover.
        if isinstance(error, CostageTimeoutError) or not glob.has_magic(path):
            monitor.record_read_failure(path, error)
        raise


def _repeat_request(
    session: Session, request: Request[ReplyT], path: str, timeout: float | None, check_revocation: Callable[[], None]
) -> ReplyT:
    deadline, has_announced_wait = time.monotonic() + (math.inf if timeout is None else timeout), False
    while True:
        try:
            return session.call(request, timeout=min(_ATTEMPT_TIMEOUT, deadline - time.monotonic()))
        except UnavailableError as error:
            cause = str(error)
        if time.monotonic() >= deadline:
            raise CostageTimeoutError(f"{path}: lookup timed out after {timeout:g} s: {cause}")
        check_revocation()
        current_caller_check.get()(False)
        if not has_announced_wait:
            has_announced_wait = True
            _logger.warning("costage: the lookup of %s is waiting: %s", path, cause)
