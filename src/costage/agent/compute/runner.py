"""The asyncio shell of the job tracker. It launches attempts, and gives each an `AttemptRun`."""

import asyncio
import contextlib
import logging
import math
import sqlite3
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from costage.agent.compute import directories, scratch
from costage.agent.compute.attempt_run import SAVE_RETRY_DELAY, AttemptRun
from costage.agent.compute.attempt_store import AttemptStore
from costage.agent.compute.backends.accounts import resolve_account
from costage.agent.compute.backends.base import BackendOptions, ComputeBackend, Interruption, PilotRequest, Submission
from costage.agent.compute.backends.htcondor import HTCondorBackend, HTCondorOptions
from costage.agent.compute.backends.launch import build_launch_record, build_opening, list_first_paths
from costage.agent.compute.backends.local import LocalBackend, LocalOptions
from costage.agent.compute.backends.slurm import SlurmBackend, SlurmOptions
from costage.agent.compute.client_files import ClientFileCache
from costage.agent.compute.directories import AttemptDirectory, LaunchRecord
from costage.agent.compute.journal_copies import REQUEST_TIMEOUT, CopyStore, JournalCopier
from costage.agent.compute.logs import LogSource
from costage.agent.compute.migration import OLD_LAUNCH_NAME, is_old_directory, migrate_directory
from costage.agent.compute.progress import JobProgress
from costage.agent.compute.records import PilotsRequested
from costage.agent.compute.tracker import Attempt, JobTracker, RunWorkers, StopWorkers, has_valid_rate
from costage.agent.monitoring.job_rates import JobRates
from costage.agent.reservations import Reservations
from costage.agent.wakeups import Wakeups
from costage.model.config import ClusterConfig, ProcessConfig, SiteConfig, convert_section
from costage.model.errors import CostageError, UnavailableError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import TASKS_LOST_CODE, Job, JobState, JobStatus, Notice, NoticeKind, TaskGrant, WorkerUsage
from costage.model.records import FileInfo
from costage.model.state import Change
from costage.protocol.api.monitoring_api import WorkerTotals
from costage.protocol.api.pilot_api import HEARTBEAT_INTERVAL, ClientFiles, Share, Ticket
from costage.protocol.api.service_api import JobReport
from costage.protocol.api.user_api import Locations
from costage.protocol.auth.tokens import DEFAULT_LIFETIME, TokenIssuer
from costage.store.etcd.client import CompactedError
from costage.store.log.environments import fetch_environment
from costage.store.log.follower import StateFollower

MAINTENANCE_INTERVAL = 600.0
"""Also between two renewals of a job's token."""
OUTAGE_MARGIN = 600.0
"""How long a pilot still waits for its agent after the broker has given up on the site, to deliver its logs."""
_STEP_INTERVAL_PER_JOB = 0.001
"""A step builds the reports of all jobs, so the events of this long share one."""
_FILE_SLICE_LENGTH = 2000
"""About 7 ms."""
_ISOLATION_TIME = 2 * HEARTBEAT_INTERVAL
_MAX_HEARTBEAT_RATE = 2000
"""With more pilots, each sends half as many. A longer period would leave too little of the time until a notice."""
_BACKENDS: dict[str, tuple[Callable[[Any], ComputeBackend], type[BackendOptions]]] = {
    "local": (LocalBackend, LocalOptions),
    "slurm": (SlurmBackend, SlurmOptions),
    "htcondor": (HTCondorBackend, HTCondorOptions),
}

_logger = logging.getLogger(__name__)


def create_backend(site: SiteConfig) -> tuple[ComputeBackend, str | None]:
    """Return the site's backend, and the configured parent of its job directories."""
    if site.compute_backend not in _BACKENDS:
        expected = ", ".join(_BACKENDS)
        raise UsageError(f"invalid compute_backend {site.compute_backend!r} of site {site.name}: expected {expected}")
    backend_type, options_type = _BACKENDS[site.compute_backend]
    try:
        options = convert_section(site.compute_options, options_type)
    except (UsageError, msgspec.ValidationError) as error:
        raise UsageError(f"invalid compute_options of site {site.name}: {error}") from None
    return backend_type(options), options.job_directory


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
        self.site, self.address = process.site, process.address
        self.state = follower.state
        self._follower = follower
        self._issuer = issuer
        self._handle_step = handle_step
        self.locate_paths = locate_paths
        self.client_files = ClientFileCache(config_path, config.security_directory)
        self.backend, root = create_backend(config.get_site(process.site))
        self._root = Path(root or Path(process.data_directory, "jobs")).absolute()
        self._root.mkdir(parents=True, exist_ok=True)
        self.copy_store = CopyStore(self._root / "copies")
        peers = sorted(config.agents, key=lambda agent: config.get_distance(process.site, agent.site))
        self.copier = JournalCopier(
            [agent.address for agent in peers if agent.site != process.site],
            lambda address, request: follower.peers.client.call(address, request, timeout=REQUEST_TIMEOUT),
        )
        self._store = AttemptStore(Path(process.data_directory, "attempts-v1.sqlite"))
        self._save_lock = asyncio.Lock()
        self._tasks = asyncio.TaskGroup()
        self._active: dict[int, Attempt] = {}
        self._runs: dict[int, AttemptRun] = {}
        self._orphaned_paths: set[Path] = set()
        self._stop_delays: dict[int, asyncio.Future[float]] = {}
        self._may_lack_records = self._store.is_new or follower.had_old_disk
        """Whether the disk may be older than a launch, so that a missing record or journal proves nothing."""
        is_same_disk = self._root.stat().st_dev == Path(process.data_directory).stat().st_dev
        self._may_have_old_journals = self._may_lack_records and is_same_disk
        self._is_synchronized = False
        attempts = self._store.load_attempts()
        self._loaded_attempts = {(each.job_id, each.attempt, each.retry_id) for each in attempts}
        self.tracker = JobTracker(process.site, follower.state, attempts, self._is_launched)
        self.reservations = Reservations(config, follower.state, self.tracker)
        self.reports: tuple[JobReport, ...] = ()
        """Only what has been fsynced."""
        self.job_rates = JobRates()
        self.log_wakeups = Wakeups()
        """By job id. Notified when a job has new logs, or may have ended."""
        follower.state.observers.append(self._observe_change)
        self._shortage: scratch.ScratchShortage | None = None
        self._scratch_interruptions: dict[int, Interruption] = {}
        self._save_error = ""
        self._broker_replied_at = -math.inf
        self.heartbeat_period = 1
        self.has_work = asyncio.Event()

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, JobStatus) and not (isinstance(new, JobStatus) and new.state is old.state):
            self.log_wakeups.notify_key(old.job_id)

    def handle_broker_reply(self) -> None:
        self._broker_replied_at = time.monotonic()

    def is_isolated(self) -> bool:
        """Return whether this host may be cut off from the compute nodes, since it reaches nothing else either."""
        now = time.monotonic()
        return (
            not isinstance(self.backend, LocalBackend)
            and now > self._broker_replied_at + _ISOLATION_TIME
            and all(now > run.received_at + _ISOLATION_TIME for run in self._runs.values())
        )

    def issue_job_token(
        self, job: Job, attempt: int, retry_id: str | None, scopes_expire_at: float | None = None
    ) -> str:
        """The token outlasts the time limit, because an HTTP client reads it only once."""
        identity = Identity(job.user, job.scopes, job.job_id, attempt=attempt, groups=job.groups, retry_id=retry_id)
        # With it, a process that reaches no agent can still tell that it is starved.
        reservation = replace(self.reservations.build_reservation(job), version=0, notices=())
        return self._issuer.issue_token(identity, job.time_limit + DEFAULT_LIFETIME, scopes_expire_at, reservation)

    def get_directory(self, job: Job | Attempt, attempt: int) -> AttemptDirectory:
        return directories.get_attempt_directory(self._root, job.job_id, job.submitted_at, attempt)

    def _is_launched(self, attempt: Attempt) -> bool:
        return self.get_directory(attempt, attempt.attempt).is_launched(attempt.retry_id)

    @property
    def usable_cpu_count(self) -> int | None:
        """0 while no job can be launched, so that jobs wait in the broker's queue."""
        is_blocked = self._save_error or (self._shortage and self._shortage.blocks_launches)
        return 0 if is_blocked else self.backend.usable_cpu_count

    @property
    def host_memory_size(self) -> int | None:
        return self.backend.host_memory_size

    @property
    def compute_error(self) -> str:
        return self._save_error or (self._shortage.reason if self._shortage else "")

    def has_workers(self, job_id: int) -> bool:
        return job_id in self._active

    def get_run(self, job_id: int) -> AttemptRun | None:
        return self._runs.get(job_id)

    def find_run(self, attempt_name: str) -> AttemptRun | None:
        """Raise UnavailableError while the attempt may still be loaded."""
        job_id = int(prefix) if (prefix := attempt_name[:20].partition("-")[0]).isdecimal() else 0
        if run := self._runs.get(job_id):
            return run if run.directory.path.name == attempt_name else None
        if job_id in self._active or not self._is_synchronized:
            raise UnavailableError(f"the agent of {self.site} has not loaded its attempts yet")
        return None

    async def add_gateway(self, job_id: int, name: str) -> None:
        if run := self._runs.get(job_id):
            await run.add_gateway(name)
        elif job_id in self._active:
            raise UnavailableError(f"the agent of {self.site} has not loaded job {job_id} yet")

    def list_log_sources(
        self, job: Job, attempts: Iterable[int], *, reads_copies: bool = False
    ) -> dict[int, LogSource]:
        root = self.copy_store.root if reads_copies else self._root
        sources = {
            attempt: LogSource(directories.get_attempt_directory(root, job.job_id, job.submitted_at, attempt))
            for attempt in attempts
        }
        if (
            not reads_copies
            and (run := self._runs.get(job.job_id))
            and (attempt := self._active[job.job_id].attempt) in sources
        ):
            sources[attempt] = LogSource(run.directory, run.log_size)
        return sources

    async def run_forever(self) -> None:
        async with self._tasks:
            self._tasks.create_task(self.backend.run_forever())
            self._tasks.create_task(self.copier.run_forever())
            self._tasks.create_task(self._synchronize_tracker())
            self._tasks.create_task(self._watch_scratch_space())
            self._tasks.create_task(self._update_pilot_settings())
            while True:
                await self.apply_effects()
                await asyncio.sleep(_STEP_INTERVAL_PER_JOB * len(self._active))
                await self.has_work.wait()
                self.has_work.clear()

    async def _watch_scratch_space(self) -> None:
        while True:
            running = {job_id: self.get_directory(item, item.attempt) for job_id, item in self._active.items()}
            try:
                shortage = await asyncio.to_thread(scratch.reclaim_scratch_space, self._root, running)
            except OSError as error:
                shortage = scratch.ScratchShortage(f"cannot read the job directory: {error}", None, False)
            self._shortage = shortage
            if shortage and shortage.job_id and shortage.job_id in self._runs:
                interruption = Interruption(JobState.FAILED, "scratch_full", shortage.reason)
                self._scratch_interruptions.setdefault(shortage.job_id, interruption)
                self._runs[shortage.job_id].kill_pilots()
            await asyncio.sleep(scratch.CHECK_INTERVAL)

    async def _update_pilot_settings(self) -> None:
        while True:
            await asyncio.to_thread(self.client_files.refresh_files)
            pilot_count = sum(run.count_connections() for run in self._runs.values())
            # Each change costs a frame for each pilot, so the period returns only at half the limit.
            self.heartbeat_period = 1 + (pilot_count * self.heartbeat_period > _MAX_HEARTBEAT_RATE)
            await asyncio.sleep(HEARTBEAT_INTERVAL)

    async def _synchronize_tracker(self) -> None:
        await self._follower.has_caught_up.wait()
        self.tracker.handle_synchronized(may_lack_records=self._may_lack_records)
        await self.apply_effects()
        self._is_synchronized = True
        async with self._save_lock:
            await asyncio.to_thread(self._store.mark_initialized)
        while True:
            await self._maintain_directories()
            await asyncio.sleep(MAINTENANCE_INTERVAL)

    async def apply_effects(self) -> None:
        """Return once every change that the tracker has made so far is on disk."""
        async with self._save_lock:
            effects = self.tracker.take_effects()
            for run in self._runs.values():
                run.update_grant()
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
            self._tasks.create_task(self._run_workers(attempt))
        elif command.job_id in self._active:
            _logger.info("stopping the workers in %g s", command.delay, extra={"job_id": command.job_id})
            self._stop_delays[command.job_id].set_result(command.delay)

    async def _run_workers(self, attempt: Attempt) -> None:
        job_id, directory = attempt.job_id, self.get_directory(attempt, attempt.attempt)
        run, interruption, has_seen_exit = None, None, True
        try:
            run = await self._open_run(attempt, directory)
        except _LostAttemptError as error:
            interruption = Interruption(
                JobState.FAILED, TASKS_LOST_CODE if attempt.max_width else "workers_lost", str(error)
            )
            has_seen_exit = False
        except (CostageError, OSError) as error:
            interruption = Interruption(JobState.FAILED, "launch_failed", str(error))
        if run:
            self._runs[job_id] = run
            stop_task = self._tasks.create_task(self._stop_on_request(job_id, run, self._stop_delays[job_id]))
            await run.run_pilots()
            stop_task.cancel()
            has_seen_exit = not run.dispatcher.is_sealed
            interruption = self._scratch_interruptions.get(job_id, run.dispatcher.get_interruption())
        await asyncio.to_thread(directory.remove_launch)
        results, pilot_error = (list(run.dispatcher.tasks.results.values()), run.dispatcher.error) if run else ([], "")
        fields = {"job_id": job_id, "reason": interruption.reason if interruption else pilot_error}
        _logger.info("attempt %d has ended with %d results", attempt.attempt, len(results), extra=fields)
        del self._active[job_id], self._stop_delays[job_id]
        self._runs.pop(job_id, None)
        self._scratch_interruptions.pop(job_id, None)
        committing_indexes = run.dispatcher.committing_indexes if run else set()
        self.tracker.handle_exit(
            job_id,
            results,
            interruption,
            pilot_error,
            has_seen_exit=has_seen_exit,
            committing_indexes=committing_indexes,
        )
        self.log_wakeups.notify_key(job_id)
        self.has_work.set()

    async def _open_run(self, attempt: Attempt, directory: AttemptDirectory) -> AttemptRun | None:
        """Return None if the attempt has ended before its launch."""
        is_launched = await asyncio.to_thread(self._is_launched, attempt)
        if not is_launched:
            if await asyncio.to_thread(self._may_have_run, attempt, directory):
                raise _LostAttemptError(f"the agent of {self.site} has no journal of the job's workers")
            if directory.path.exists():
                await self._stop_orphans(directory)
                directory.path.rename(f"{directory.path}-{time.time_ns()}")
            if not await self._launch_attempt(attempt, directory):
                return None
        try:
            run = await asyncio.to_thread(AttemptRun, directory, self.backend, _JobOwner(self, attempt))
        except OSError as error:
            raise _LostAttemptError(f"the agent of {self.site} cannot load the job's journal: {error}") from None
        if is_launched and self._may_have_old_journals:
            run.dispatcher.seal_attempt(f"the disk of the agent of {self.site} may be older than the job's progress")
        return run

    def _may_have_run(self, attempt: Attempt, directory: AttemptDirectory) -> bool:
        """Call it for an attempt without a journal of its own."""
        is_loaded = (attempt.job_id, attempt.attempt, attempt.retry_id) in self._loaded_attempts
        if is_old_directory(directory):
            migrate_directory(directory)
            return is_loaded
        is_damaged = directory.journal_path.exists() and not directory.is_launched(None)
        return is_damaged or (is_loaded and self._may_lack_records)

    async def _fetch_job(self, attempt: Attempt) -> Job | None:
        """Return the job with its environment, or None if the attempt has ended."""
        while self.tracker.is_desired(attempt):
            job = self.state.jobs[attempt.job_id]
            try:
                return await fetch_environment(self._follower.etcd, self.config.security_directory, job)
            except (UnavailableError, CompactedError) as error:
                _logger.warning("cannot fetch the job's environment: %s", error, extra={"job_id": job.job_id})
        return None

    async def _fetch_files(self, file_ids: tuple[int, ...]) -> list[FileInfo]:
        """Query the catalog in slices, between which the agent answers its pilots and its clients."""
        follower, files = self._follower, list[FileInfo]()
        for start in range(0, len(file_ids), _FILE_SLICE_LENGTH):
            await asyncio.sleep(0)
            await follower.wait_until(lambda: not follower.namespace.get_stale_kinds())
            files += follower.namespace.get_files(file_ids[start : start + _FILE_SLICE_LENGTH]).values()
        return files

    async def _launch_attempt(self, attempt: Attempt, directory: AttemptDirectory) -> bool:
        follower = self._follower
        await follower.has_caught_up.wait()
        if not (job := await self._fetch_job(attempt)):
            return False
        files = await self._fetch_files(job.file_ids)
        if not self.tracker.is_desired(attempt):
            return False
        variables = {
            "COSTAGE_SITE": self.site,
            "COSTAGE_RESERVATION": msgspec.json.encode(self.reservations.build_reservation(job)).decode(),
        }

        def commit_launch() -> None:
            record = build_launch_record(job, attempt, files, variables, self.config)
            opening = build_opening(attempt, record, self.backend.holds_idle_slots)
            directory.commit_launch(record, opening, self.get_directory(job, attempt.attempt - 1).read_gateway_names())

        await asyncio.to_thread(commit_launch)
        _logger.info("started attempt %d in %s", attempt.attempt, directory.path, extra={"job_id": job.job_id})
        return True

    async def _stop_on_request(self, job_id: int, run: AttemptRun, stop_delay: asyncio.Future[float]) -> None:
        await asyncio.sleep(await asyncio.shield(stop_delay))
        status = self.state.job_statuses.get(job_id)
        run.stop_pilots(has_job_ended=bool(status and status.state.is_final))

    async def _maintain_directories(self) -> None:
        """Stop the pilots of attempts that the agent has no record of, and remove old directories."""

        def list_unended_paths() -> set[Path]:
            for path in paths:
                if (path / OLD_LAUNCH_NAME).exists():
                    migrate_directory(AttemptDirectory(path))
            return {path for path in paths if AttemptDirectory(path).launch_path.exists()}

        try:
            paths = await asyncio.to_thread(lambda: set(self._root.glob("*-*-*")))
            paths -= {self.get_directory(attempt, attempt.attempt).path for attempt in self._active.values()}
            unended_paths = await asyncio.to_thread(list_unended_paths)
            for path in unended_paths - self._orphaned_paths:
                self._tasks.create_task(self._stop_orphans(AttemptDirectory(path)))
            await asyncio.to_thread(directories.remove_expired_directories, paths - unended_paths)
            await asyncio.to_thread(directories.remove_expired_directories, self.copy_store.root.glob("*"))
        except OSError as error:
            _logger.error("cannot maintain the job directories: %s", error)

    async def _stop_orphans(self, directory: AttemptDirectory) -> None:
        """Return once the directory's attempt has no pilot left."""
        while directory.path in self._orphaned_paths:
            await asyncio.sleep(HEARTBEAT_INTERVAL)
        self._orphaned_paths.add(directory.path)
        with contextlib.suppress(OSError):  # The pilots of an unreadable journal stop when the agent refuses them.
            run = await asyncio.to_thread(AttemptRun, directory, self.backend, _JobOwner(self, None))
            run.kill_pilots()
            await run.run_pilots()
        await asyncio.to_thread(directory.remove_launch)
        self._orphaned_paths.remove(directory.path)


class _LostAttemptError(Exception):
    """The attempt may have started tasks, and no journal says which."""


class _JobOwner:
    """The `RunOwner` of a tracked attempt, or with None that of an orphaned one."""

    def __init__(self, runner: JobRunner, attempt: Attempt | None) -> None:
        self._runner = runner
        self._attempt = attempt
        self._job_id = attempt.job_id if attempt else 0
        self.grace_period = runner.config.grace_period
        self.copier = runner.copier
        self.is_isolated = runner.is_isolated
        self._token, self._token_issued_at = "", -math.inf
        self._usages: tuple[WorkerUsage, ...] = ()

    def get_grant(self) -> TaskGrant | None:
        return self._runner.tracker.get_grant(self._job_id) if self._attempt else None

    def get_token(self) -> str:
        job, is_due = (
            self._runner.state.jobs.get(self._job_id),
            time.monotonic() > self._token_issued_at + MAINTENANCE_INTERVAL,
        )
        if self._attempt and job and is_due:
            self._token = self._runner.issue_job_token(job, self._attempt.attempt, self._attempt.retry_id)
            self._token_issued_at = time.monotonic()
        return self._token

    def get_heartbeat_period(self) -> int:
        return self._runner.heartbeat_period

    def get_client_files(self) -> ClientFiles:
        return self._runner.client_files.files

    def locate_tasks(self, tasks: tuple[Share, ...]) -> bytes | None:
        # A worker that finds no location asks for it, and gets the error.
        with contextlib.suppress(CostageError, OSError):
            if job := self._runner.state.jobs.get(self._job_id):
                identity, paths = Identity(job.user, job.scopes, job.job_id), list_first_paths(tasks)
                return msgspec.msgpack.encode(self._runner.locate_paths(identity, paths, self._runner.site))
        return None

    async def start_pilots(self, launch: LaunchRecord, request: PilotsRequested, is_joint: bool) -> Submission:
        runner = self._runner
        assert self._attempt
        try:
            account = await asyncio.to_thread(resolve_account, runner.config.get_user(launch.user))
        except CostageError as error:
            return Submission(failure=Interruption(JobState.FAILED, "launch_failed", str(error)))
        path = runner.get_directory(self._attempt, self._attempt.attempt).path
        ticket = Ticket(
            runner.address,
            runner.client_files.files.authority,
            path.name,
            launch.secret,
            runner.backend.get_scratch_directory(path),
            not isinstance(runner.backend, LocalBackend),
            runner.config.server_lost_timeout + is_joint * launch.allocation.time_limit + OUTAGE_MARGIN,
        )
        arguments = msgspec.json.encode(ticket).decode(), request.first_rank, len(request.worker_indexes), is_joint
        return await runner.backend.start_pilots(PilotRequest(path, account, launch.allocation, *arguments))

    def handle_progress(self, progress: JobProgress) -> None:
        runner = self._runner
        if not self._attempt:
            return
        if (usages := progress.usages) and usages is not self._usages:
            self._usages, read_size = usages, sum(usage.read_size for usage in usages)
            times = sum(usage.wait_time for usage in usages), sum(usage.run_time for usage in usages)
            runner.job_rates.record_progress(time.time(), self._job_id, 0, WorkerTotals(read_size, *times))
            runner.tracker.read_sizes[self._job_id] = read_size
        if runner.tracker.handle_progress(self._job_id, progress):
            runner.has_work.set()

    def handle_notice(self, notice: Notice) -> None:
        runner = self._runner
        if not (job := runner.state.jobs.get(self._job_id)):
            return
        if notice.kind is NoticeKind.WARNING and not notice.rate:
            notice = replace(notice, rate=runner.reservations.build_reservation(job).rate)
        if has_valid_rate(notice, job):
            runner.tracker.handle_notice(job.job_id, notice)
            runner.reservations.wakeups.notify_key(job.job_id)
            runner.has_work.set()

    def handle_logs(self) -> None:
        self._runner.log_wakeups.notify_key(self._job_id)
