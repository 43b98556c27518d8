"""The asyncio shell of the job tracker."""

import asyncio
import functools
import logging
import sqlite3
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from costage.agent.compute import directories, scratch
from costage.agent.compute.accounts import resolve_account
from costage.agent.compute.attempt_store import AttemptStore
from costage.agent.compute.backend import ComputeBackend, Interruption, describe_launch_error
from costage.agent.compute.launch import (
    build_allocation,
    build_launch,
    build_shares,
    get_job_directory,
    list_first_paths,
)
from costage.agent.compute.local import LocalBackend, LocalOptions
from costage.agent.compute.pool import JobProgress
from costage.agent.compute.slurm import SlurmBackend, SlurmOptions
from costage.agent.compute.supervisors import (
    TASK_JOB_HANDLE,
    ShareSupervisors,
    Supervisors,
    TaskSupervisors,
    stop_orphaned_supervisors,
)
from costage.agent.compute.tracker import Attempt, JobTracker, RunWorkers, StopWorkers, has_valid_rate
from costage.agent.monitoring.job_rates import JobRates
from costage.agent.reservations import Reservations
from costage.model.config import ClusterConfig, ProcessConfig, SiteConfig, convert_section
from costage.model.errors import CostageError, UnavailableError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import TASKS_LOST_CODE, Job, JobState
from costage.model.shares import split_workers
from costage.model.tasks import count_tasks, decode_task_set
from costage.protocol.monitoring_api import WorkerTotals
from costage.protocol.service_api import JobReport
from costage.protocol.tokens import DEFAULT_LIFETIME, TokenIssuer
from costage.protocol.user_api import Locations
from costage.store.environments import fetch_environment
from costage.store.etcd import CompactedError
from costage.store.follower import StateFollower
from costage.worker.job_directory import JobDirectory, Share
from costage.worker.report import REPORT_INTERVAL

KILL_DELAY = 2.0
"""How long after the grace period the agent kills what the supervisor has not, and the interval of its retries."""
MAINTENANCE_INTERVAL = 600.0
SAVE_RETRY_DELAY = 1.0
CPU_POLL_INTERVAL = 3.0

_logger = logging.getLogger(__name__)


def create_backend(site: SiteConfig) -> tuple[ComputeBackend, str | None]:
    """Return the site's backend, and the configured parent of its job directories."""
    try:
        if site.compute_backend == "local":
            local_options = convert_section(site.compute_options, LocalOptions)
            return LocalBackend(local_options), local_options.job_directory
        if site.compute_backend == "slurm":
            slurm_options = convert_section(site.compute_options, SlurmOptions)
            return SlurmBackend(slurm_options), slurm_options.job_directory
    except (UsageError, msgspec.ValidationError) as error:
        raise UsageError(f"invalid compute_options of site {site.name}: {error}") from None
    raise UsageError(f"invalid compute_backend {site.compute_backend!r} of site {site.name}: expected local or slurm")


class JobRunner:
    def __init__(
        self,
        config: ClusterConfig,
        config_path: Path,
        process: ProcessConfig,
        follower: StateFollower,
        issuer: TokenIssuer,
        handle_step: Callable[[], None],
        locate_paths: Callable[[Identity, list[str], str], Locations],
    ) -> None:
        """`handle_step` runs whenever `reports` may have changed."""
        self.config = config
        self._config_path = config_path.absolute()
        self.site = process.site
        self._follower = follower
        self._issuer = issuer
        self._handle_step = handle_step
        self._locate_paths = locate_paths
        self._backend, root = create_backend(config.get_site(process.site))
        self._root = Path(root or Path(process.data_directory, "jobs")).absolute()
        self._root.mkdir(parents=True, exist_ok=True)
        self._store = AttemptStore(Path(process.data_directory, "attempts-v1.sqlite"))
        self._save_lock = asyncio.Lock()
        self._tasks = asyncio.TaskGroup()
        self._active: dict[int, Attempt] = {}
        self._supervisors: dict[int, Supervisors] = {}
        self._orphaned_paths: set[Path] = set()
        self._stop_delays: dict[int, asyncio.Future[float]] = {}
        self._may_lack_records = self._store.is_new or follower.had_old_disk
        """Whether the disk may be older than a launch, so that a missing record or handle proves nothing."""
        attempts = self._store.load_attempts()
        self._doubtful_attempts = {(each.job_id, each.attempt) for each in attempts if self._may_lack_records}
        self.tracker = JobTracker(process.site, follower.state, attempts, self._has_handle)
        self.reservations = Reservations(config, follower.state, self.tracker)
        self.reports: tuple[JobReport, ...] = ()
        """Only what has been fsynced."""
        self.job_rates = JobRates()
        self._usable_cpu_count: int | None = None
        self._shortage: scratch.ScratchShortage | None = None
        self._scratch_interruptions: dict[int, Interruption] = {}
        self._save_error = ""
        self.has_work = asyncio.Event()

    def issue_job_token(
        self, job: Job, attempt: int, retry_id: str | None, scopes_expire_at: float | None = None
    ) -> str:
        """The token outlasts the time limit, because an HTTP client reads it only once."""
        identity = Identity(job.user, job.scopes, job.job_id, attempt=attempt, retry_id=retry_id)
        # With it, a process that reaches no agent can still tell that it is starved.
        reservation = msgspec.structs.replace(self.reservations.build_reservation(job), version=0, notices=())
        return self._issuer.issue_token(identity, job.time_limit + DEFAULT_LIFETIME, scopes_expire_at, reservation)

    def get_directory(self, job: Job | Attempt, attempt: int) -> JobDirectory:
        return get_job_directory(self._root, job.job_id, job.submitted_at, attempt)

    def _has_handle(self, attempt: Attempt) -> bool:
        directory = self.get_directory(attempt, attempt.attempt)
        return directory.handle_path.exists() and not directories.is_of_other_retry(directory, attempt.retry_id)

    @property
    def usable_cpu_count(self) -> int | None:
        """0 while no job can be launched, so that jobs wait in the broker's queue."""
        return 0 if self._save_error or (self._shortage and self._shortage.blocks_launches) else self._usable_cpu_count

    @property
    def host_memory_size(self) -> int | None:
        return self._backend.host_memory_size

    @property
    def compute_error(self) -> str:
        return self._save_error or (self._shortage.reason if self._shortage else "")

    def has_workers(self, job_id: int) -> bool:
        return job_id in self._active

    async def run_forever(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self._synchronize_tracker())
            self._tasks.create_task(self._poll_usable_cpus())
            self._tasks.create_task(self._watch_scratch_space())
            while True:
                await self.apply_effects()
                await self.has_work.wait()
                self.has_work.clear()

    async def _poll_usable_cpus(self) -> None:
        while True:
            self._usable_cpu_count = await self._backend.count_usable_cpus()
            await asyncio.sleep(CPU_POLL_INTERVAL)

    async def _watch_scratch_space(self) -> None:
        while True:
            running = {job_id: self.get_directory(item, item.attempt) for job_id, item in self._active.items()}
            try:
                shortage = await asyncio.to_thread(scratch.reclaim_scratch_space, self._root, running)
            except OSError as error:
                shortage = scratch.ScratchShortage(f"cannot read the job directory: {error}", None, False)
            self._shortage = shortage
            if shortage and shortage.job_id and shortage.job_id in self._supervisors:
                interruption = Interruption(JobState.FAILED, "scratch_full", shortage.reason)
                self._scratch_interruptions.setdefault(shortage.job_id, interruption)
                await self._supervisors[shortage.job_id].kill_workers()
            await asyncio.sleep(scratch.CHECK_INTERVAL)

    async def _synchronize_tracker(self) -> None:
        await self._follower.has_caught_up.wait()
        self.tracker.handle_synchronized(may_lack_records=self._may_lack_records)
        await self.apply_effects()
        async with self._save_lock:
            await asyncio.to_thread(self._store.mark_initialized)
        while True:
            await self._maintain_directories()
            await asyncio.sleep(MAINTENANCE_INTERVAL)

    async def apply_effects(self) -> None:
        """Return once every change that the tracker has made so far is on disk."""
        async with self._save_lock:
            effects = self.tracker.take_effects()
            if effects.records:
                await self._save_records(effects.records)
            for command in effects.commands:
                self._run_command(command)
            if self.reports != effects.reports:
                self.reports = effects.reports
                self._handle_step()

    async def _save_records(self, records: dict[int, Attempt | None]) -> None:
        while True:
            try:
                await asyncio.to_thread(self._store.save_records, records)
                self._save_error = ""
                return
            except sqlite3.OperationalError as error:
                self._save_error = f"the agent cannot save the records of {len(records)} jobs: {error}"
                _logger.error("%s", self._save_error)
                await asyncio.sleep(SAVE_RETRY_DELAY)

    def _run_command(self, command: RunWorkers | StopWorkers) -> None:
        if isinstance(command, RunWorkers):
            attempt = command.attempt
            self._active[attempt.job_id] = attempt
            self._stop_delays[attempt.job_id] = asyncio.get_running_loop().create_future()
            self._tasks.create_task(self._run_workers(attempt, self.get_directory(attempt, attempt.attempt)))
        elif command.job_id in self._active:
            _logger.info("stopping the workers in %g s", command.delay, extra={"job_id": command.job_id})
            self._stop_delays[command.job_id].set_result(command.delay)

    def _attach_supervisors(self, attempt: Attempt, directory: JobDirectory, is_new: bool) -> Supervisors:
        job_id, state = attempt.job_id, self._follower.state

        async def start_supervisor(directory: JobDirectory) -> None:
            job = state.jobs[job_id]
            account = await asyncio.to_thread(resolve_account, self.config.get_user(job.user))
            await self._backend.start_supervisors(directory, account, build_allocation(job, [Share(0, 1, [])]))

        def get_rate() -> float:
            return self.reservations.build_reservation(state.jobs[job_id]).rate if job_id in state.jobs else 0.0

        if attempt.max_width:
            get_grant = functools.partial(self.tracker.get_grant, job_id)
            # This machine's disk may be old, and lack the records of started tasks. Only a new attempt is then safe.
            may_start = is_new or not isinstance(self._backend, LocalBackend)
            return TaskSupervisors(self._backend, directory, attempt, get_grant, get_rate, start_supervisor, may_start)
        job = state.jobs.get(job_id)
        thread_counts = dict(enumerate(split_workers(job.worker_count, count_tasks(job) or 1))) if job else {}
        return ShareSupervisors(
            self._backend, directory, {index: thread_counts.get(index, 1) for index in attempt.share_indexes}
        )

    def _handle_progress(self, job_id: int, progress: JobProgress) -> None:
        if self.tracker.handle_progress(job_id, progress):
            self.has_work.set()

    async def _run_workers(self, attempt: Attempt, directory: JobDirectory) -> None:
        job_id, interruption = attempt.job_id, None
        if directories.is_of_other_retry(directory, attempt.retry_id):
            if directory.launch_path.exists():
                await stop_orphaned_supervisors(self._backend, directory, KILL_DELAY)
            directories.remove_secrets(directory)
            directory.path.rename(f"{directory.path}-{time.time_ns()}")
        is_new = not directory.handle_path.exists()
        if is_new and (job_id, attempt.attempt) in self._doubtful_attempts:
            reason_code = TASKS_LOST_CODE if attempt.max_width else "workers_lost"
            reason = f"the disk of the agent of {self.site} may be older than the launch of the job's workers"
            interruption = Interruption(JobState.FAILED, reason_code, reason)
        elif is_new:
            try:
                await self._launch_workers(attempt, directory)
            except (CostageError, OSError) as error:
                interruption = describe_launch_error(error)
        if directory.handle_path.exists():
            supervisors = self._supervisors[job_id] = self._attach_supervisors(attempt, directory, is_new)
            stop_task = self._tasks.create_task(self._stop_on_request(supervisors, self._stop_delays[job_id]))
            report_task = self._tasks.create_task(self._poll_reports(job_id, supervisors))
            interruption = await supervisors.wait_for_exit(functools.partial(self._handle_progress, job_id))
            stop_task.cancel()
            interruption = self._scratch_interruptions.get(job_id, interruption)
            report_task.cancel()
            await self._receive_reports(job_id, self._supervisors.pop(job_id))
        await asyncio.to_thread(directories.remove_secrets, directory)
        results, supervisor_error = await asyncio.to_thread(directories.read_outcome, directory)
        fields = {"job_id": job_id, "reason": interruption.reason if interruption else supervisor_error}
        _logger.info("attempt %d has ended with %d results", attempt.attempt, len(results), extra=fields)
        del self._active[job_id], self._stop_delays[job_id]
        self._scratch_interruptions.pop(job_id, None)
        self.tracker.handle_exit(job_id, results, interruption, supervisor_error)
        self.has_work.set()

    async def _poll_reports(self, job_id: int, supervisors: Supervisors) -> None:
        while True:
            await asyncio.sleep(REPORT_INTERVAL)
            await self._receive_reports(job_id, supervisors)

    async def _receive_reports(self, job_id: int, supervisors: Supervisors) -> None:
        for notice in await supervisors.read_notices():
            if (job := self._follower.state.jobs.get(job_id)) and has_valid_rate(notice, job):
                self.tracker.handle_notice(job_id, notice)
                self.reservations.wakeups.notify_key(job_id)
                self.has_work.set()
        if usages := supervisors.watchdog.list_usages():
            read_size = sum(usage.read_size for usage in usages)
            times = sum(usage.wait_time for usage in usages), sum(usage.run_time for usage in usages)
            self.job_rates.record_progress(time.time(), job_id, 0, WorkerTotals(read_size, *times))
            self.tracker.read_sizes[job_id] = read_size
            self.has_work.set()

    async def _fetch_job(self, attempt: Attempt) -> Job | None:
        """Return the job with its environment, or None if the attempt has ended."""
        while self.tracker.is_desired(attempt):
            job = self._follower.state.jobs[attempt.job_id]
            try:
                return await fetch_environment(self._follower.etcd, self.config.security_directory, job)
            except (UnavailableError, CompactedError) as error:
                _logger.warning("cannot fetch the job's environment: %s", error, extra={"job_id": job.job_id})
        return None

    async def _launch_workers(self, attempt: Attempt, directory: JobDirectory) -> None:
        follower = self._follower
        await follower.has_caught_up.wait()
        await follower.wait_until(lambda: not follower.namespace.get_stale_kinds())
        if not (job := await self._fetch_job(attempt)) or not self.tracker.is_desired(attempt):
            return
        shares = build_shares(job, attempt, follower.namespace)
        variables = {
            "COSTAGE_CONFIG": str(self._config_path),
            "COSTAGE_SITE": self.site,
            "COSTAGE_RESERVATION": msgspec.json.encode(self.reservations.build_reservation(job)).decode(),
        }
        launch = build_launch(
            job, shares, directory, variables, self.config.grace_period, self._backend.holds_idle_slots, attempt
        )
        if attempt.max_width and (grant := self.tracker.get_grant(job.job_id)):
            ready_indexes = decode_task_set(grant.ready_tasks)
            shares = [share for share in shares if share.index in ready_indexes][: job.worker_count]
        locations = self._locate_paths(Identity(job.user, job.scopes, job.job_id), list_first_paths(shares), self.site)
        account = await asyncio.to_thread(resolve_account, self.config.get_user(job.user))
        token = self.issue_job_token(job, attempt.attempt, attempt.retry_id)
        await asyncio.to_thread(directories.create_job_directory, directory, launch, locations, token, account)
        await asyncio.to_thread(directories.write_retry_id, directory, attempt.retry_id or "")
        await asyncio.to_thread(directories.write_config_snapshot, directory, self._config_path)
        if self.config.gateways:
            names = await asyncio.to_thread(self.get_directory(job, attempt.attempt - 1).read_gateway_names)
            await asyncio.to_thread(directories.add_gateway_names, directory, names)
        if attempt.max_width:
            await asyncio.to_thread(directories.commit_handle, directory, TASK_JOB_HANDLE)
        else:
            await self._backend.start_supervisors(directory, account, build_allocation(job, shares))
        _logger.info("started attempt %d in %s", attempt.attempt, directory.path, extra={"job_id": job.job_id})

    async def _stop_on_request(self, supervisors: Supervisors, stop_delay: asyncio.Future[float]) -> None:
        await asyncio.sleep(await asyncio.shield(stop_delay))
        await supervisors.terminate_workers()
        await asyncio.sleep(self.config.grace_period)
        while True:
            await asyncio.sleep(KILL_DELAY)
            await supervisors.kill_workers()

    async def _maintain_directories(self) -> None:
        """Renew the tokens of running jobs, and remove old directories."""
        try:
            for job_id, attempt in list(self._active.items()):
                directory = self.get_directory(attempt, attempt.attempt)
                if directory.handle_path.exists() and (job := self._follower.state.jobs.get(job_id)):
                    token = self.issue_job_token(job, attempt.attempt, attempt.retry_id)
                    await asyncio.to_thread(directories.write_token, directory, token)
            paths = await asyncio.to_thread(lambda: set(self._root.glob("*-*-*")))
            paths -= {self.get_directory(attempt, attempt.attempt).path for attempt in self._active.values()}
            # The launch file is removed when the agent sees the end of an attempt.
            unended_paths = await asyncio.to_thread(
                lambda: {path for path in paths if JobDirectory(path).launch_path.exists()}
            )
            for path in unended_paths - self._orphaned_paths:
                self._orphaned_paths.add(path)
                self._tasks.create_task(self._stop_orphans(JobDirectory(path)))
            await asyncio.to_thread(directories.remove_expired_directories, paths - unended_paths)
        except OSError as error:
            _logger.error("cannot maintain the job directories: %s", error)

    async def _stop_orphans(self, directory: JobDirectory) -> None:
        try:
            await stop_orphaned_supervisors(self._backend, directory, KILL_DELAY)
            await asyncio.to_thread(directories.remove_secrets, directory)
        except* (OSError, ValueError) as errors:
            _logger.error("cannot stop the supervisors in %s: %s", directory.path, errors.exceptions[0])
        self._orphaned_paths.remove(directory.path)
