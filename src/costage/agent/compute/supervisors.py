"""The supervisors of one launched attempt: a fixed allocation for shares, or a changing pool for tasks."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from costage.agent.compute import directories
from costage.agent.compute.backend import ComputeBackend, Interruption, describe_launch_error
from costage.agent.compute.pool import JobProgress, SupervisorPool, sum_progress
from costage.agent.compute.tracker import Attempt
from costage.agent.compute.watchdog import UNRESPONSIVE_CODE, Watchdog, sum_usages
from costage.model.errors import CostageError
from costage.model.jobs import (
    BackendWait,
    JobState,
    Notice,
    NoticeKind,
    RevokePolicy,
    TaskGrant,
    WorkerUsage,
    merge_usages,
)
from costage.model.tasks import decode_task_set, encode_task_set, subtract_task_set
from costage.worker.job_directory import Assignments, JobDirectory
from costage.worker.report import SupervisorReport

RESTART_DELAY = 10.0
"""Between starts while supervisors keep failing beside one that works, as when Slurm has no room for more."""
TASK_JOB_HANDLE = "each supervisor has its own handle"

_logger = logging.getLogger(__name__)


class _ReportingSupervisors:
    def __init__(self, backend: ComputeBackend, directory: JobDirectory, worker_count: int) -> None:
        self.watchdog = Watchdog()
        self._backend = backend
        self._directory = directory
        self._worker_count = worker_count
        self._usages: tuple[WorkerUsage, ...] = ()

    async def _read_reports(self) -> dict[str, SupervisorReport]:
        reports = await asyncio.to_thread(directories.read_reports, self._directory)
        self._usages = merge_usages(self._usages, sum_usages(reports, self._worker_count))
        return reports

    def _is_waiting(self, directory: JobDirectory) -> bool:
        """The silence of a suspended supervisor is no fault."""
        return bool((self._backend.get_wait(directory) or BackendWait()).reason_code)


class ShareSupervisors(_ReportingSupervisors):
    """They start together, at the launch."""

    def __init__(self, backend: ComputeBackend, directory: JobDirectory, thread_counts: dict[int, int]) -> None:
        """`thread_counts` has the workers of each share that the attempt runs."""
        super().__init__(backend, directory, max(thread_counts) + 1)
        self._thread_counts = thread_counts

    async def wait_for_exit(self, handle_progress: Callable[[JobProgress], None]) -> Interruption | None:
        async with asyncio.TaskGroup() as tasks:
            polling = tasks.create_task(self._poll_progress(handle_progress))
            interruption = await self._backend.wait_for_exit(self._directory)
            polling.cancel()
        await self._read_reports()
        handle_progress(JobProgress(usages=self._usages))
        return interruption

    async def _poll_progress(self, handle_progress: Callable[[JobProgress], None]) -> None:
        ranks, progresses = range(len(self._thread_counts) if self._backend.holds_idle_slots else 1), {}
        while True:
            await asyncio.sleep(self._backend.progress_interval)
            progresses.update(await asyncio.to_thread(directories.read_progress, self._directory, ranks))
            progress = sum_progress(progresses.values())
            indexes = self._thread_counts.keys() - decode_task_set(progress.exited_tasks)
            held_count = None if self._backend.holds_idle_slots else sum(map(self._thread_counts.__getitem__, indexes))
            handle_progress(
                replace(
                    progress,
                    held_worker_count=held_count,
                    usages=self._usages,
                    backend_wait=self._backend.get_wait(self._directory),
                )
            )

    async def read_notices(self) -> list[Notice]:
        reports = await self._read_reports()
        return [] if self._is_waiting(self._directory) else self.watchdog.handle_reports(reports)

    async def terminate_workers(self) -> None:
        await self._backend.terminate_job(self._directory)

    async def kill_workers(self) -> None:
        await self._backend.kill_job(self._directory)


class TaskSupervisors(_ReportingSupervisors):
    """They start and end with the job's width. The loss of one costs only its running tasks."""

    def __init__(
        self,
        backend: ComputeBackend,
        directory: JobDirectory,
        attempt: Attempt,
        get_grant: Callable[[], TaskGrant | None],
        get_rate: Callable[[], float],
        start_supervisor: Callable[[JobDirectory], Awaitable[None]],
        may_start: bool,
    ) -> None:
        """`get_grant` returns None while the agent's state may be old."""
        super().__init__(backend, directory, attempt.max_width)
        self._get_grant = get_grant
        self._get_rate = get_rate
        self._start_supervisor = start_supervisor
        tasks = encode_task_set(attempt.share_indexes)
        self._pool = SupervisorPool(tasks, attempt.max_width, backend.holds_idle_slots, directory.list_ranks())
        self._written_assignments: Assignments | None = None
        self._started_at = -math.inf
        self._is_stopping = not may_start
        """The attempt ends with its present supervisors."""
        self._stopped_ranks: set[int] = set()
        self._policy = attempt.on_revoke
        self._interruption: Interruption | None = None
        """An end of a supervisor that decides the job's state, unlike the loss of its machine."""
        self._warnings: dict[str, str] = {}
        """By reason code."""
        self._start_failure: Interruption | None = None
        self._has_exit = asyncio.Event()

    def _select_supervisor(self, rank: int) -> JobDirectory:
        return JobDirectory(self._directory.path, rank)

    async def wait_for_exit(self, handle_progress: Callable[[JobProgress], None]) -> Interruption | None:
        pool = self._pool
        async with asyncio.TaskGroup() as tasks:
            for rank in pool.supervisors:
                tasks.create_task(self._run_supervisor(rank))
            while True:
                await self._read_progress(list(pool.supervisors))
                for rank in await self._apply_grant():
                    tasks.create_task(self._run_supervisor(rank))
                # Such a supervisor may wait in the backend's queue for a long time.
                for rank in pool.supervisors.keys() - pool.assignments.widths.keys() - self._stopped_ranks:
                    if pool.supervisors[rank] is None and self._select_supervisor(rank).handle_path.exists():
                        self._stopped_ranks.add(rank)
                        tasks.create_task(self._backend.terminate_job(self._select_supervisor(rank)))
                progress = replace(pool.build_progress(), usages=self._usages, backend_wait=self._get_wait())
                handle_progress(progress)
                if not pool.supervisors and (self._is_stopping or pool.is_exhausted):
                    return self._interruption or (None if progress.started_tasks else self._start_failure)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._has_exit.wait(), self._backend.progress_interval)
                self._has_exit.clear()

    def _get_wait(self) -> BackendWait | None:
        """The job waits only if none of its supervisors runs."""
        waits = (self._backend.get_wait(self._select_supervisor(rank)) for rank in self._pool.supervisors)
        return min(
            filter(None, waits),
            key=lambda wait: wait.reason_code,
            default=None if self._pool.supervisors else BackendWait(),
        )

    async def _read_progress(self, ranks: list[int]) -> None:
        for rank, progress in (await asyncio.to_thread(directories.read_progress, self._directory, ranks)).items():
            self._pool.handle_progress(rank, progress)

    async def _apply_grant(self) -> list[int]:
        if (grant := self._get_grant()) is None:
            return []
        is_delayed = self._pool.has_failed_starts and time.monotonic() < self._started_at + RESTART_DELAY
        if ranks := self._pool.apply_grant(grant, may_start=not (self._is_stopping or is_delayed)):
            self._started_at = time.monotonic()
        if (assignments := self._pool.assignments) != self._written_assignments:
            try:
                await asyncio.to_thread(directories.write_assignments, self._directory, assignments)
                self._written_assignments = assignments
            except FileNotFoundError:
                self._is_stopping = True  # The job directory is lost, and the supervisors stop by themselves.
            except OSError as error:
                _logger.warning("cannot write the assignments in %s: %s", self._directory.path, error)
        return ranks

    async def _run_supervisor(self, rank: int) -> None:
        directory = self._select_supervisor(rank)
        try:
            if not directory.handle_path.exists():
                await self._start_supervisor(directory)
            interruption = await self._backend.wait_for_exit(directory)
        except (CostageError, OSError) as error:
            interruption = describe_launch_error(error)
        message = await asyncio.to_thread(directories.read_supervisor_error, directory)
        reason = f"the supervisor ended before its first task: {message or 'it was killed, or its machine failed'}"
        if rank not in self._stopped_ranks:
            self._start_failure = interruption or Interruption(JobState.FAILED, "launch_failed", reason)
        await self._read_progress([rank])
        if interruption and rank not in self._stopped_ranks and not self._is_stopping:
            await self._handle_interruption(rank, interruption)
        await self._read_reports()
        self._pool.handle_exit(rank, encode_task_set(await asyncio.to_thread(directory.list_tasks, "files")))
        self._has_exit.set()

    async def _handle_interruption(self, rank: int, interruption: Interruption) -> None:
        progress, is_revoked = self._pool.supervisors[rank], interruption.state is JobState.REVOKED
        has_lost_tasks = bool(progress and subtract_task_set(progress.started_tasks, progress.finished_tasks))
        if interruption.state is JobState.CANCELLED or (
            has_lost_tasks and is_revoked and self._policy is RevokePolicy.STOP
        ):
            self._interruption = interruption
            await self.terminate_workers()
        elif has_lost_tasks and (is_revoked or interruption.reason_code == "out_of_memory"):
            self._interruption = self._interruption or interruption
            self._warnings.setdefault(interruption.reason_code, interruption.reason)

    async def read_notices(self) -> list[Notice]:
        """An unresponsive supervisor is killed, and the job continues."""
        reports = await self._read_reports()
        ranks = {
            str(rank): rank for rank in self._pool.supervisors if not self._is_waiting(self._select_supervisor(rank))
        }
        notices = self.watchdog.handle_reports(
            {rank: report if rank in ranks else replace(report, is_final=True) for rank, report in reports.items()}
        )
        for rank in ranks.keys() & self.watchdog.list_silent_ranks():
            self._stopped_ranks.add(ranks[rank])
            await self._backend.kill_job(self._select_supervisor(ranks[rank]))
        # The broker gives the notice if the whole job waits.
        for supervisor in map(
            self._select_supervisor, self._pool.supervisors if self._get_wait() == BackendWait() else ()
        ):
            if (wait := self._backend.get_wait(supervisor)) and wait.reason_code == "suspended":
                self._warnings.setdefault(wait.reason_code, wait.reason)
        warnings, self._warnings = self._warnings, {}
        return [
            replace(notice, kind=NoticeKind.WARNING, rate=self._get_rate())
            if notice.reason_code == UNRESPONSIVE_CODE
            else notice
            for notice in notices
        ] + [Notice(NoticeKind.WARNING, code, reason, self._get_rate()) for code, reason in warnings.items()]

    async def terminate_workers(self) -> None:
        self._is_stopping = True
        await asyncio.gather(*map(self._backend.terminate_job, map(self._select_supervisor, self._pool.supervisors)))

    async def kill_workers(self) -> None:
        self._is_stopping = True
        await asyncio.gather(*map(self._backend.kill_job, map(self._select_supervisor, self._pool.supervisors)))


async def stop_orphaned_supervisors(backend: ComputeBackend, directory: JobDirectory, retry_delay: float) -> None:
    """Return once no supervisor is left of an attempt that the agent has no record of."""

    async def stop_supervisor(supervisor: JobDirectory) -> None:
        await backend.kill_job(supervisor)  # A Slurm job exists before its handle.
        if supervisor.handle_path.exists():
            exit_task = tasks.create_task(backend.wait_for_exit(supervisor))
            while (await asyncio.wait([exit_task], timeout=retry_delay))[1]:
                await backend.kill_job(supervisor)

    async with asyncio.TaskGroup() as tasks:
        has_ranks = directory.handle_path.exists() and directory.handle_path.read_text().strip() == TASK_JOB_HANDLE
        for rank in directory.list_ranks() if has_ranks else [None]:
            tasks.create_task(stop_supervisor(JobDirectory(directory.path, rank)))


Supervisors = ShareSupervisors | TaskSupervisors
