"""One process's part in a reservation: it counts bytes and waits, and receives the notices.

A job's supervisor adds up the counters of each worker's processes and decides on the notices. Without a supervisor, as
under `reserve()`, a process runs the same meter on its own counters, which continue those of an earlier process.
"""

import contextlib
import copy
import functools
import logging
import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from pathlib import Path
from typing import NoReturn

import msgspec

from costage.client.counters import (
    COUNTER_DIRECTORY_VARIABLE,
    MOUNT_NAME,
    CallerState,
    CounterDirectory,
    Counters,
    create_counter_directory,
    remove_counter_directory,
)
from costage.client.session import Session, decode_reservation_claim
from costage.client.starvation import RateMeter
from costage.client.wait_recorder import Wait, WaitRecorder
from costage.client.worker_share import WorkerId, get_task_index, get_worker_id, get_worker_thread_count, is_share_path
from costage.model import errors
from costage.model.errors import CostageError, ReservationRevokedError, UnavailableError
from costage.model.jobs import Notice, RevokePolicy, compute_reserved_rate, find_stop_notice, format_notice
from costage.protocol.api.worker_api import ReportNotice, ReportReadFailure, Reservation, WatchReservation
from costage.protocol.incidents import record_incident
from costage.protocol.rpc.base import Request

MIN_ROUND_TRIP = 0.005
"""The plan's round trip inside a site. It covers the request handling in the client and the server."""
MAX_REQUEST_SLACK = 2.0
UPDATE_INTERVAL = 0.1
_REPORT_TIMEOUT = 0.5
_FAILURE_REPORT_TIMEOUT = 10.0
"""Covers a failover to the agent of another site."""
_WATCH_TIME = 10.0
_FIRST_WATCH_DELAY = 0.7
_WATCH_RETRY_DELAY = 1.0
_MAX_WATCH_RETRY_DELAY = 60.0
_MAX_CALLER_COUNT = 4096
_MAX_UNUSED_MONITOR_COUNT = 64
_FAILURE_VALUE_NAME = "failure"

_logger = logging.getLogger(__name__)


class ReservationMonitor:
    """Thread-safe. Outside a job it has no rate, counts nothing, and never raises."""

    is_gateway = False
    """Whether this process reads for HTTP clients."""

    def __init__(self, session: Session) -> None:
        self.rate = 0.0
        """The reserved rate of each worker; 0 at best effort."""
        self.round_trip = MIN_ROUND_TRIP
        self.version = -1
        """Changes whenever locations may have changed."""
        self._session = session
        self._task_index = get_task_index(threading.get_ident())
        """None in a mount or a gateway, which serves several tasks."""
        self._policy = RevokePolicy.STOP
        self._notices: list[Notice] = []
        self._error: CostageError | None = None
        """Raised by every read, once the job is revoked or has ended."""
        self._reported_task_indexes: set[int | None] = set()
        self._last_report: tuple[threading.Thread, float] | None = None
        self._watch_retry_delay = 0.0
        self._lock = threading.RLock()
        self._reader_id = int.from_bytes(os.urandom(7))
        self._read_size = 0
        self._recorders: dict[str, WaitRecorder] = {}
        """By worker name."""
        self._caller_recorders: dict[WorkerId | int, WaitRecorder] = {}
        self._meters: list[tuple[RateMeter, Counters]] = []
        """For the counters that no supervisor reads."""
        self._heartbeat: Counters | None = None
        self._directory: CounterDirectory | None = None
        self._is_supervised = False
        self._saved_penalties: dict[str, float] = {}
        if session.job_id is not None:
            self._join_job()

    def _join_job(self) -> None:
        reservation = None
        if os.environ.get("COSTAGE_JOB_ID") == str(self._session.job_id):
            # A container may have a private /dev/shm.
            with contextlib.suppress(KeyError, OSError):
                reservation = msgspec.json.decode(os.environ["COSTAGE_RESERVATION"], type=Reservation)
                self._directory = CounterDirectory(Path(os.environ[COUNTER_DIRECTORY_VARIABLE]))
                self._is_supervised = True
        if not self._is_supervised:
            with contextlib.suppress(msgspec.ValidationError):
                reservation = reservation or msgspec.convert(decode_reservation_claim(self._session.token), Reservation)
            with contextlib.suppress(OSError):
                self._directory = create_counter_directory(self._session.token)
                reservation = self._directory.load_value("reservation", Reservation) or reservation
        if self._directory:
            # If each short process waited for a mute agent before it tried the next, the worker would starve.
            self._saved_penalties = self._directory.load_value("penalties", dict[str, float]) or {}
            self._session.penalty_deadlines.update(self._saved_penalties | self._session.penalty_deadlines)
        if reservation:
            # An earlier process has logged and reported these.
            self._notices += [*reservation.notices, *(self._directory.read_new_notices() if self._directory else ())]
            self._apply_reservation(reservation)
        _start_repeating(self._update_counters, "costage-counters", UPDATE_INTERVAL)
        # A launched worker knows its reservation, so its first read need not compete with this call.
        end_watch = functools.partial(_end_watch, self._session, self._reader_id)
        _start_repeating(
            self._watch_reservation, "costage-reservation", _FIRST_WATCH_DELAY * self._is_supervised, end_watch
        )

    def start_mount_heartbeat(self) -> None:
        """Let the supervisor see when this process, the job's mount, stops running."""
        if self._directory and self._is_supervised:
            self._heartbeat = self._directory.acquire_counters(MOUNT_NAME + os.environ.get("COSTAGE_WORKER_INDEX", ""))
            self._heartbeat.record_heartbeat(time.monotonic())

    @property
    def is_stopped(self) -> bool:
        return self._error is not None

    def is_revoked(self) -> bool:
        return self._error is not None

    def check_revocation(self) -> None:
        if (error := self._error) is not None:
            if isinstance(error, ReservationRevokedError):
                notice = self._find_stop_notice()
                if not record_incident("revoked", notice.reason if notice else str(error)):
                    self._wait_for_report()
            raise copy.copy(error)

    def record_bytes(self, byte_count: int) -> None:
        if self._session.job_id is not None:
            with self._lock:
                self._read_size += byte_count
                self._get_recorder().record_bytes(time.monotonic(), byte_count, self.rate)

    def record_caller(self, thread_id: int, state: CallerState) -> None:
        """Tell the supervisor which thread of the calling worker may be waiting for this process, the job's mount."""
        if self._is_supervised:
            with self._lock:
                self._get_recorder().counters.record_caller(thread_id, state)

    @contextlib.contextmanager
    def measure_wait(self, wait: Wait) -> Iterator[None]:
        """Count the time in the block as a wait of the calling worker."""
        if self._session.job_id is None:
            yield
            return
        with self._lock:
            recorder = self._get_recorder()
            recorder.begin_wait(time.monotonic(), wait)
        try:
            yield
        finally:
            with self._lock:
                recorder.end_wait(now := time.monotonic(), wait)
                self._check_meters(now)  # The process may exit before the next update.
                if self._directory and self._saved_penalties != self._session.penalty_deadlines:
                    self._saved_penalties = self._session.penalty_deadlines.copy()
                    self._directory.save_value("penalties", self._saved_penalties)

    def compute_slack(self, size: int) -> float:
        """Return the slack of the calling worker's read of `size` bytes. It is negative after recent waits."""
        with self._lock:
            if not self.rate:
                return 0.0
            request_time = min(size / self.rate, MAX_REQUEST_SLACK)
            return self._get_recorder().lag_meter.compute_slack(time.monotonic(), request_time)

    def record_read_failure(self, path: str, error: Exception) -> None:
        """Make the job fail whatever its exit status, since frameworks skip the files that they cannot read."""
        names_no_file = isinstance(error, errors.PathNotFoundError | errors.PathIsDirectoryError | errors.UsageError)
        if names_no_file and not is_share_path(path):
            return
        message = str(error) if path in str(error) else f"{path}: {error}"
        if isinstance(error, ReservationRevokedError):
            record_incident("revoked", message)
            return
        task_index = get_task_index(get_worker_id())
        if record_incident("read_error", message, task_index) and self._is_supervised:
            return
        with self._lock:
            if self._session.job_id is not None and task_index not in self._reported_task_indexes:
                self._reported_task_indexes.add(task_index)
                if self._directory and not self._is_supervised:
                    self._directory.save_value(_FAILURE_VALUE_NAME, message)
                timeout = _REPORT_TIMEOUT if isinstance(error, errors.CostageTimeoutError) else _FAILURE_REPORT_TIMEOUT
                self._start_report(ReportReadFailure(task_index, message), timeout)
        self._wait_for_report()

    def _get_recorder(self) -> WaitRecorder:
        if (recorder := self._caller_recorders.get(worker_id := get_worker_id())) is None:
            if len(self._caller_recorders) == _MAX_CALLER_COUNT:
                del self._caller_recorders[next(iter(self._caller_recorders))]
            recorder = self._caller_recorders[worker_id] = self._assign_recorder(worker_id)
            recorder.used_at = time.monotonic()
        return recorder

    def _assign_recorder(self, worker_id: WorkerId | int) -> WaitRecorder:
        """Let a new caller continue the worker of its share that has been idle for the longest time."""
        if isinstance(worker_id, int):
            worker_id = WorkerId(int(os.environ.get("COSTAGE_WORKER_INDEX", "0")), get_worker_thread_count(), worker_id)
        names = [f"{worker_id.share_index}.{index}" for index in range(worker_id.worker_count)]
        name = min(names, key=lambda name: self._recorders[name].used_at if name in self._recorders else 0.0)
        if name not in self._recorders:
            self._recorders[name] = WaitRecorder(self._acquire_counters(name))
        return self._recorders[name]

    def _acquire_counters(self, worker_name: str) -> Counters:
        shared_counters = None
        with contextlib.suppress(OSError):
            shared_counters = self._directory.acquire_counters(worker_name) if self._directory else None
        counters = shared_counters or Counters()
        if not (shared_counters and self._is_supervised):
            self._meters.append((RateMeter(counters.history), counters))
        return counters

    def _update_counters(self) -> float:
        with self._lock:
            now = time.monotonic()
            for recorder in self._recorders.values():
                recorder.update_counters(now)
            if self._heartbeat:
                self._heartbeat.record_heartbeat(now)
            if self._directory:
                self._directory.record_use()
            self._receive_local_notices()
            self._check_meters(now)
        return UPDATE_INTERVAL

    def _receive_local_notices(self) -> None:
        # What a revocation means is unknown before the reservation is.
        for notice in self._directory.read_new_notices() if self._directory and self.version >= 0 else ():
            if notice not in self._notices:
                self._start_report(ReportNotice(notice), _REPORT_TIMEOUT)
                self._announce_notice(notice)

    def _check_meters(self, now: float) -> None:
        for meter, counters in self._meters:
            if self.rate and (notice := meter.find_violation(now, counters.totals, self.rate, counters.get_detail)):
                self._start_report(ReportNotice(notice), _REPORT_TIMEOUT)
                self._publish_notice(notice)
                if find_stop_notice([notice], self._policy):
                    record_incident("revoked", notice.reason)

    def _apply_reservation(self, reservation: Reservation) -> None:
        with self._lock:
            if self._directory and not self._is_supervised and self.version != reservation.version:
                self._directory.save_value("reservation", reservation)
            self.version = reservation.version
            self.round_trip = max(reservation.round_trip, MIN_ROUND_TRIP)
            self._policy = reservation.on_revoke
            for notice in reservation.notices:
                if notice not in self._notices:
                    self._publish_notice(notice)
            self._apply_notices(reservation.rate)

    def _publish_notice(self, notice: Notice) -> None:
        if self._directory:
            self._directory.append_notice(notice)
        self._announce_notice(notice)

    def _announce_notice(self, notice: Notice) -> None:
        if notice.task_index in (None, self._task_index):
            _logger.warning("%s", format_notice(self._session.job_id, notice))
        self._notices.append(notice)
        self._apply_notices(self.rate)

    def _find_stop_notice(self) -> Notice | None:
        task_notices = (each for each in self._notices if each.task_index == self._task_index is not None)
        return next(task_notices, None) or find_stop_notice(self._notices, self._policy)

    def _apply_notices(self, rate: float) -> None:
        self.rate = compute_reserved_rate(rate, self._notices)
        if notice := self._find_stop_notice():
            subject = "job" if notice.task_index is None else "a task of job"
            self._error = ReservationRevokedError(f"{subject} {self._session.job_id} is revoked: {notice.reason}")

    def _watch_reservation(self) -> float:
        if last_report := self._last_report:
            last_report[0].join()  # At a release, a new watch request confirms that no report is pending.
        # A supervisor reports the bytes of its workers.
        read_size = None if self._is_supervised else self._read_size
        request = WatchReservation(self.version, _WATCH_TIME, self._reader_id, read_size, is_gateway=self.is_gateway)
        try:
            self._apply_reservation(self._session.call(request))
            self._watch_retry_delay = 0.0
        except UnavailableError:
            self._watch_retry_delay = _WATCH_RETRY_DELAY
        except (ReservationRevokedError, errors.AuthenticationError) as error:
            # The attempt has ended. The copy has no traceback, which would keep this monitor alive.
            self._error = self._error or copy.copy(error)
            remove_counter_directory(self._session.token)
            return -1.0
        except CostageError:
            # This agent has not heard of the job yet.
            self._watch_retry_delay = min(2 * self._watch_retry_delay + _WATCH_RETRY_DELAY, _MAX_WATCH_RETRY_DELAY)
        return self._watch_retry_delay

    def _start_report(self, request: Request[None], timeout: float) -> None:
        thread = threading.Thread(target=self._send_report, args=(request,), name="costage-report", daemon=True)
        thread.start()
        self._last_report = thread, time.monotonic() + timeout

    def _wait_for_report(self) -> None:
        """Without a supervisor, only the agent's record keeps the owner from releasing the reservation as completed."""
        if last_report := self._last_report:
            thread, deadline = last_report
            thread.join(deadline - time.monotonic())

    def _send_report(self, request: Request[None]) -> None:
        """Repeat `request` until an agent records or refuses it."""
        while True:
            try:
                return self._session.call(request)
            except UnavailableError:
                continue
            except (ReservationRevokedError, errors.AuthenticationError):
                return None  # The attempt has ended.
            except CostageError as error:
                return _logger.warning("costage: an agent refused %s: %s", type(request).__name__, error)


def list_local_reports(token: str) -> list[Request[None]]:
    """Return what this host's processes have tried to report under `token`. They may have reached no agent."""
    try:
        directory = create_counter_directory(token)
    except OSError:
        return []
    reports: list[Request[None]] = [ReportNotice(notice) for notice in directory.read_new_notices() if not notice.rate]
    if message := directory.load_value(_FAILURE_VALUE_NAME, str):
        reports.append(ReportReadFailure(None, message))
    return reports


def _end_watch(session: Session, reader_id: int) -> None:
    with contextlib.suppress(CostageError):
        session.call(WatchReservation(reader_id=reader_id, is_last=True))


def _start_repeating(
    method: Callable[[], float], name: str, first_delay: float, on_collection: Callable[[], None] = lambda: None
) -> None:
    """Call `method` after each delay that it returns, until that is negative or its object has no other reference."""
    reference = weakref.WeakMethod(method)

    def end_calls() -> float:
        on_collection()
        return -1.0

    def repeat_calls(delay: float) -> None:
        while delay >= 0:
            time.sleep(delay)
            delay = (reference() or end_calls)()

    threading.Thread(target=repeat_calls, args=(first_delay,), name=name, daemon=True).start()


class _Monitors:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.by_session: weakref.WeakValueDictionary[Hashable, ReservationMonitor] = weakref.WeakValueDictionary()
        self.newest: deque[ReservationMonitor] = deque(maxlen=_MAX_UNUSED_MONITOR_COUNT)


# By process id, so that a forked child uses neither the locks nor the counters of its parent.
_monitors: dict[int, _Monitors] = {}


def get_monitor(session: Session) -> ReservationMonitor:
    monitors = _monitors.get(os.getpid()) or _monitors.setdefault(os.getpid(), _Monitors())
    with monitors.lock:
        if (monitor := monitors.by_session.get(session.key)) is None:
            monitor = monitors.by_session[session.key] = ReservationMonitor(session)
            monitors.newest.append(monitor)
        return monitor


def refuse_read(session: Session, path: str, error: CostageError) -> NoReturn:
    get_monitor(session).record_read_failure(path, error)
    raise error
