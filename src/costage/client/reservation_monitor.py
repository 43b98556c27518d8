"""Follows a job's reservation from inside a worker, and detects starvation without the help of any other process."""

import logging
import os
import threading
import time
from contextvars import ContextVar

import msgspec

from costage.client.session import Session
from costage.client.starvation import RateMeter
from costage.model.errors import CostageError, ReservationRevokedError, UnavailableError
from costage.model.jobs import Notice, NoticeKind, RevokePolicy
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE, record_incident
from costage.protocol.rpc_base import Request
from costage.protocol.worker_api import ReportNotice, ReportReadFailure, Reservation, WatchReservation

MIN_ROUND_TRIP = 0.005
"""The plan's round trip inside a site. It covers the request handling in the client and the server."""
MAX_REQUEST_SLACK = 2.0
_REPORT_TIMEOUT = 0.5
_METER_INTERVAL = 0.25
_WATCH_TIME = 10.0
_FIRST_WATCH_DELAY = 0.7
_WATCH_RETRY_DELAY = 1.0
_MAX_WATCH_RETRY_DELAY = 60.0

current_worker: ContextVar[int | None] = ContextVar("worker", default=None)
"""The worker on whose behalf a thread of a mount or of a parallel transfer reads."""

_logger = logging.getLogger(__name__)


def get_worker_id() -> int:
    return threading.get_ident() if (worker_id := current_worker.get()) is None else worker_id


def get_worker_thread_count() -> int:
    """Return the number of workers that this process stands for."""
    return int(os.environ.get("COSTAGE_WORKER_THREADS", "1"))


class ReservationMonitor:
    """Thread-safe. Without a job it has no rate, and never raises."""

    def __init__(self, session: Session) -> None:
        self.rate = 0.0
        """The reserved rate of each worker; 0 at best effort."""
        self.round_trip = MIN_ROUND_TRIP
        self.version = -1
        """Changes whenever locations may have changed."""
        self._session = session
        self._policy = RevokePolicy.STOP
        self._revocation: Notice | None = None
        self._has_reported_failure = False
        self._last_report: tuple[threading.Thread, float] | None = None
        self._lock = threading.RLock()
        self._is_closed = threading.Event()
        self._started_at = time.monotonic()
        self._process_meter = RateMeter(self._started_at) if get_worker_thread_count() == 1 else None
        self._reader_id = int.from_bytes(os.urandom(7))
        self._read_size = 0
        self._worker_meters: dict[int, RateMeter] = {}
        self._timed_meters: set[RateMeter] = set()
        if session.job_id is None:
            return
        initial_reservation = os.environ.get("COSTAGE_RESERVATION")
        if initial_reservation and os.environ.get("COSTAGE_JOB_ID") == str(session.job_id):
            self._apply_reservation(msgspec.json.decode(initial_reservation, type=Reservation))
        threading.Thread(target=self._watch_reservation, name="costage-reservation", daemon=True).start()

    def close(self) -> None:
        self._is_closed.set()

    def check_revocation(self) -> None:
        if self._revocation is not None and self._policy is not RevokePolicy.CONTINUE:
            record_incident("revoked", self._revocation.reason)
            self._wait_for_report()
            raise ReservationRevokedError(f"job {self._session.job_id} is revoked: {self._revocation.reason}")

    def record_bytes(self, byte_count: int) -> None:
        if self._session.job_id is not None:
            with self._lock:
                meter = self._get_meter()
                self._read_size += byte_count
                meter.record_bytes(now := time.monotonic(), byte_count)
                if self.rate:
                    meter.lag_meter.record_bytes(now, byte_count / self.rate)
                self._check_meter(meter)

    def compute_slack(self, size: int) -> float:
        """Return the slack of the calling worker's read of `size` bytes. It is negative after recent waits."""
        with self._lock:
            if not self.rate:
                return 0.0
            return self._get_meter().lag_meter.compute_slack(time.monotonic(), min(size / self.rate, MAX_REQUEST_SLACK))

    def record_wait(self, start: float, end: float) -> None:
        if self._session.job_id is not None:
            with self._lock:
                meter = self._get_meter()
                meter.record_wait(start, end)
                self._check_meter(meter)

    def record_read_failure(self, error: CostageError) -> None:
        """Make the job fail whatever its exit status, since frameworks skip the files that they cannot read."""
        if self._session.job_id is not None and not self._has_reported_failure:
            self._has_reported_failure = True
            record_incident("read_error", str(error))
            worker_index = os.environ.get("COSTAGE_WORKER_INDEX")
            self._start_report(ReportReadFailure(int(worker_index) if worker_index else None, str(error)))
            self._wait_for_report()

    def _get_meter(self) -> RateMeter:
        if self._process_meter:
            return self._process_meter
        if (worker_id := get_worker_id()) not in self._worker_meters:
            self._worker_meters[worker_id] = RateMeter(self._started_at)
        return self._worker_meters[worker_id]

    def _check_meter(self, meter: RateMeter) -> None:
        if self.rate and (notice := meter.find_violation(self.rate)):
            self._apply_notice(notice)
            self._start_report(ReportNotice(notice))
            if notice.kind is NoticeKind.REVOKED and self._policy is not RevokePolicy.CONTINUE:
                record_incident("revoked", notice.reason)
        if self.rate and meter.has_long_waits:
            if not self._timed_meters:
                threading.Thread(target=self._poll_meters, name="costage-meters", daemon=True).start()
            self._timed_meters.add(meter)

    def _poll_meters(self) -> None:
        """Check the windows that end while a worker computes after a stall."""
        while not self._is_closed.wait(_METER_INTERVAL):
            with self._lock:
                for meter in list(self._timed_meters):
                    meter.record_bytes(time.monotonic(), 0)
                    self._check_meter(meter)
                self._timed_meters = {meter for meter in self._timed_meters if self.rate and meter.has_long_waits}
                if not self._timed_meters:
                    return

    def _apply_reservation(self, reservation: Reservation) -> None:
        with self._lock:
            self.version = reservation.version
            self.round_trip = max(reservation.round_trip, MIN_ROUND_TRIP)
            self._policy = reservation.on_revoke
            for notice in reservation.notices:
                self._apply_notice(notice)
            if self._revocation is None:
                self.rate = min(self.rate or reservation.rate, reservation.rate)

    def _apply_notice(self, notice: Notice) -> None:
        if notice.kind is NoticeKind.REVOKED and self._revocation is None:
            self._revocation, self.rate = notice, 0.0
            _logger.warning("costage: the reservation of job %s is revoked: %s", self._session.job_id, notice.reason)
        elif notice.kind is NoticeKind.RATE_REDUCED and notice.rate < self.rate:
            self.rate = notice.rate
            _logger.warning("costage: the rate of job %s is reduced: %s", self._session.job_id, notice.reason)

    def _watch_reservation(self) -> None:
        # A launched worker knows its reservation, so its first read need not compete with this call.
        retry_delay = _FIRST_WATCH_DELAY if self.rate else 0.0
        while not self._is_closed.wait(retry_delay):
            try:
                request = WatchReservation(self.version, _WATCH_TIME, self._reader_id, self._read_size)
                self._apply_reservation(self._session.call(request))
                retry_delay = 0.0
            except UnavailableError:
                retry_delay = _WATCH_RETRY_DELAY
            except CostageError:
                # The job has ended, or this agent has not heard of it yet.
                retry_delay = min(2 * retry_delay + _WATCH_RETRY_DELAY, _MAX_WATCH_RETRY_DELAY)

    def _start_report(self, request: Request[None]) -> None:
        thread = threading.Thread(target=self._send_report, args=(request,), name="costage-report", daemon=True)
        thread.start()
        self._last_report = thread, time.monotonic() + _REPORT_TIMEOUT

    def _wait_for_report(self) -> None:
        """Without a supervisor, only the agent's record keeps the owner from releasing the reservation as completed."""
        with self._lock:
            last_report = self._last_report
        if last_report and INCIDENT_FILE_VARIABLE not in os.environ:
            thread, deadline = last_report
            thread.join(deadline - time.monotonic())

    def _send_report(self, request: Request[None]) -> None:
        """Repeat `request` until an agent records or refuses it."""
        while True:
            try:
                return self._session.call(request)
            except UnavailableError:
                continue
            except CostageError as error:
                return _logger.warning("costage: an agent refused %s: %s", type(request).__name__, error)
