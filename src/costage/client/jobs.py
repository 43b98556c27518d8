"""Handles of submitted jobs and of reservations."""

import contextlib
import math
import time
from collections.abc import Callable, Generator, Iterator
from types import TracebackType
from typing import Self, Unpack

from msgspec.structs import replace

from costage.client.counters import remove_counter_directory
from costage.client.job_spec import DatasetArgument, RetryOptions, build_resource_changes, normalize_dataset
from costage.client.session import DEFAULT_CALL_TIMEOUT, Session
from costage.model.errors import (
    AuthenticationError,
    CostageTimeoutError,
    JobRefusedError,
    ReservationRevokedError,
    UnavailableError,
    WorkersStoppingError,
)
from costage.model.imports import deferred_import_lock
from costage.model.jobs import ANY_SITE, JobKind, JobState
from costage.protocol.api.job_api import (
    CancelJob,
    GetJob,
    JobView,
    LogChunk,
    LogCursor,
    Logs,
    ReadLogs,
    ReleaseReservation,
    RetryJob,
    UnpinJob,
)
from costage.protocol.api.worker_api import IssueJobToken, ReportReadFailure
from costage.protocol.rpc.base import Request

STATUS_POLL_TIMEOUT = 5.0
LOG_POLL_TIMEOUT = 2.0
_REVOKED_RELEASE_TIMEOUT = 0.5
_RETRY_POLL_INTERVAL = 0.25


def describe_job(status: JobView) -> str:
    return f"job {status.id} {status.state}" + (f": {status.reason}" if status.reason else "")


def _has_ended_after_launch(status: JobView) -> bool:
    return status.state.is_final and (status.is_launched or status.reason_code == "worker_failed")


def _has_logs(status: JobView) -> bool:
    has_started = status.started_at is not None or status.attempt > 0
    return status.kind == JobKind.COMPUTE and has_started


class Job:
    """A job in the cluster. `last_status` is the status that this handle received most recently."""

    def __init__(self, session: Session, status: JobView) -> None:
        self._session = session
        self.id = status.id
        self.last_status = status

    def __repr__(self) -> str:
        return f"<costage {describe_job(self.last_status)}>"

    def get_status(self) -> JobView:
        return self._update_status(GetJob(str(self.id)))

    def cancel(self) -> JobView:
        return self._update_status(CancelJob(str(self.id)))

    def unpin(self) -> JobView:
        """End the pin of a staging job, or cancel the job if it is unfinished."""
        return self._update_status(UnpinJob(str(self.id)))

    def retry(self, *, exclude: DatasetArgument = (), **resources: Unpack[RetryOptions]) -> "Job":
        """Run the unfinished tasks again, with the given `resources` and without the files of `exclude`.

        Waits for the exit of the last attempt's workers, which may follow the job's final state.
        """
        changes, dataset = build_resource_changes(resources), normalize_dataset(exclude) if exclude else ()
        deadline = time.monotonic() + self._session.config.grace_period + DEFAULT_CALL_TIMEOUT
        while True:
            try:
                return Job(self._session, self._session.call(RetryJob(str(self.id), changes, dataset)))
            except WorkersStoppingError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(_RETRY_POLL_INTERVAL)

    def wait(self, timeout: float | None = None) -> JobView:
        """Return the job's final status, whether or not it completed."""
        return next(status for status in self.watch_status(timeout) if status.state.is_final)

    def watch_status(self, timeout: float | None = None, interval: float = STATUS_POLL_TIMEOUT) -> Iterator[JobView]:
        """Yield the status now, at each change of state and every `interval` seconds, until it is final.

        Outlasts any outage of the cluster; only `timeout` ends it early, with CostageTimeoutError.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        known_state = None
        while True:
            remaining_time = max(deadline - time.monotonic(), 0.0)
            request = GetJob(str(self.id), min(interval, remaining_time) if known_state else 0.0, known_state)
            try:
                status = self._update_status(request, min(DEFAULT_CALL_TIMEOUT, remaining_time + 1))
            except UnavailableError as error:
                description = str(error)
            else:
                yield status
                if status.state.is_final:
                    return
                known_state, description = status.state, describe_job(status)
            if time.monotonic() >= deadline:
                raise CostageTimeoutError(f"timeout after {timeout:.3g} s: {description}")

    def read_logs(self, *, follow: bool = False) -> Iterator[LogChunk]:
        """Yield the workers' output so far, or with `follow` until the job ends.

        Raises UnavailableError if some of a completed job's output is missing, or that of the failed tasks.
        """
        # A copy at another site repeats what the job's own site has delivered before its failure.
        delivered_sizes: dict[str, int] = {}
        for chunk in self._iterate_log_chunks(follow):
            if (new_size := chunk.end_offset - delivered_sizes.get(chunk.log_name, 0)) > 0:
                delivered_sizes[chunk.log_name] = chunk.end_offset
                yield replace(chunk, data=chunk.data[-new_size:])

    def _iterate_log_chunks(self, follow: bool) -> Iterator[LogChunk]:
        cursors: dict[str, LogCursor] = {}
        for status in self.watch_status(interval=0.25) if follow else [self.get_status()]:
            if follow and not status.state.is_final and _has_logs(status) and status.site != ANY_SITE:
                with contextlib.suppress(UnavailableError):
                    yield from self._read_site_logs(status.site, cursors, LOG_POLL_TIMEOUT)
        if not _has_logs(status):
            return
        if status.state == JobState.COMPLETED:
            yield from self._read_completed_logs(status, cursors)
            return
        attempts: set[int] = set()
        # The job has no site between two attempts.
        for site in self._list_compute_sites(status) if status.site == ANY_SITE else [status.site]:
            if follow:
                logs = yield from self._read_final_logs(site, cursors)
            else:
                logs = yield from self._read_site_logs(site, cursors)
            attempts |= logs.attempts
        if status.attempt not in attempts and _has_ended_after_launch(status):
            raise UnavailableError(f"the logs of attempt {status.attempt} are missing: its job directory was removed")

    def _list_compute_sites(self, status: JobView, *, includes_closed: bool = False) -> list[str]:
        """Return the sites that may have run an attempt: the job's present one first, and those without slots last."""
        names = [site.name for site in self._session.config.sites if site.slots]
        names += [agent.site for agent in self._session.config.agents] if includes_closed else []
        names = names if status.attempt or status.site == ANY_SITE else []
        return [name for name in dict.fromkeys([status.site, *names]) if name != ANY_SITE]

    def read_attempt_logs(self, attempt: int) -> Iterator[LogChunk]:
        """Yield the output of one attempt, counted from 0, whichever site ran it."""
        errors = []
        for name in self._list_compute_sites(self.get_status(), includes_closed=True):
            try:
                logs = yield from self._read_site_logs(name, {}, attempt=attempt)
            except UnavailableError as error:
                errors.append(error)
            else:
                if attempt in logs.attempts:
                    return
        message = f"the logs of attempt {attempt} are missing: it has not started, or its job directory was removed"
        raise errors[0] if errors else UnavailableError(message)

    def _read_completed_logs(self, status: JobView, cursors: dict[str, LogCursor]) -> Iterator[LogChunk]:
        indexes: frozenset[int] = frozenset()
        task_count = status.task_count - status.excluded_task_count
        cause = "their job directory was removed"
        sources = [(site, False) for site in self._list_compute_sites(status, includes_closed=True)]
        failed_sites = set()
        for site, reads_copies in [*sources, *((agent.site, True) for agent in self._session.config.agents)]:
            try:
                if site not in failed_sites:
                    logs = yield from self._read_final_logs(
                        site, {} if reads_copies else cursors, indexes, reads_copies
                    )
                    indexes |= logs.completed_indexes
            except UnavailableError as error:
                cause = str(error)
                failed_sites.add(site)
            if len(indexes) >= task_count:
                return
        raise UnavailableError(f"the logs of {task_count - len(indexes)} of {task_count} tasks are missing: {cause}")

    def _read_final_logs(
        self,
        site: str,
        cursors: dict[str, LogCursor],
        excluded_indexes: frozenset[int] = frozenset(),
        reads_copies: bool = False,
    ) -> Generator[LogChunk, None, Logs]:
        # The workers of a cancelled or revoked job may write until their grace period ends.
        deadline = time.monotonic() + self._session.config.grace_period + LOG_POLL_TIMEOUT
        while True:
            logs = yield from self._read_site_logs(
                site, cursors, LOG_POLL_TIMEOUT, excluded_indexes, None, reads_copies
            )
            if logs.is_finished or time.monotonic() >= deadline:
                return logs

    def _read_site_logs(
        self,
        site: str,
        cursors: dict[str, LogCursor],
        wait_seconds: float = 0.0,
        excluded_indexes: frozenset[int] = frozenset(),
        attempt: int | None = None,
        reads_copies: bool = False,
    ) -> Generator[LogChunk, None, Logs]:
        """Yield chunks and advance the site's cursor until none arrives in time. Return the last reply."""
        if all(each.name != site for each in self._session.config.sites):
            raise UnavailableError(f"the site {site} of job {self.id} is not in the configuration")
        while True:
            request = ReadLogs(
                self.id, cursors.get(site, LogCursor()), wait_seconds, excluded_indexes, attempt, reads_copies
            )
            logs = self._session.call(request, site=site)
            cursors[site] = logs.cursor
            yield from logs.chunks
            if logs.is_finished or not logs.chunks:
                return logs

    def _update_status(
        self,
        request: GetJob | CancelJob | ReleaseReservation | UnpinJob,
        timeout: float = DEFAULT_CALL_TIMEOUT,
        site: str | None = None,
    ) -> JobView:
        status = self.last_status = self._session.call(request, timeout=timeout, site=site)
        return status


class Reservation(Job):
    """Cache space and bandwidth for workers that already run. Reads made with `storage_options` count against it."""

    def __init__(self, session: Session, status: JobView, timeout: float | None) -> None:
        """Wait until the dataset is staged and the reservation starts."""
        super().__init__(session, status)
        try:
            status = next(
                status
                for status in self.watch_status(timeout)
                if status.state not in (JobState.QUEUED, JobState.ADMITTED)
            )
            if status.state != JobState.RUNNING:
                error_type = ReservationRevokedError if status.state == JobState.REVOKED else JobRefusedError
                raise error_type(describe_job(status))
            token = session.call(IssueJobToken(self.id))
        except BaseException:
            if not self.last_status.state.is_final:
                self.cancel()
            raise
        self.storage_options = {"config": str(session.config_path), "site": status.site, "token": token}

    def release(self) -> JobView:
        """End the reservation. Waits for the agent of its site, and fails the reservation if that counts as lost."""
        site = str(self.storage_options["site"])
        try:
            return self._wait_for_release(lambda: self._release_at_site(self._session.config.server_lost_timeout))
        except UnavailableError:
            message = f"the agent of {site} is unreachable, and may know of a failed read"
            self._send_worker_report(ReportReadFailure(None, message), DEFAULT_CALL_TIMEOUT, None)
            return self._wait_for_release(lambda: self._update_status(ReleaseReservation(str(self.id))))

    def _wait_for_release(self, request_release: Callable[[], JobView]) -> JobView:
        # It keeps running while the agent waits for a silent worker.
        while (status := request_release()).state == JobState.RUNNING:
            time.sleep(_RETRY_POLL_INTERVAL)
        return status

    def _send_worker_report(self, report: Request[None], timeout: float, site: str | None) -> None:
        session = Session(self._session.config_path, self._session.site, self.storage_options["token"])
        with contextlib.suppress(ReservationRevokedError, AuthenticationError):  # The reservation has ended.
            session.call(report, timeout=timeout, site=site)

    def _release_at_site(self, timeout: float) -> JobView:
        # Deferred: it would slow the start of every job command.
        with deferred_import_lock:
            from costage.client.reservation_monitor import list_local_reports

        for report in list_local_reports(token := str(self.storage_options["token"])):
            self._send_worker_report(report, timeout, self.storage_options["site"])
        remove_counter_directory(token)
        # The workers' agent knows of a revocation or a failed read before the broker does.
        return self._update_status(ReleaseReservation(str(self.id)), timeout, self.storage_options["site"])

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if isinstance(error, ReservationRevokedError) and f"job {self.id} " in str(error):
            # The revocation ends the reservation anyway, and a cut-off site must not delay or replace its error.
            with contextlib.suppress(UnavailableError):
                self._release_at_site(_REVOKED_RELEASE_TIMEOUT)
            return
        status = self.release()
        # The workers' framework may have skipped the files that it could not read.
        if error is None and status.state != JobState.COMPLETED:
            raise ReservationRevokedError(describe_job(status))
