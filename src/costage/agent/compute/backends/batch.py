"""What the backends of batch systems share: submissions that shrink to a limit, and one query for all jobs."""

import asyncio
import logging
import math
import subprocess
import tempfile
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, ClassVar, NamedTuple

from costage.agent.compute.backends.base import (
    BackendOptions,
    Interruption,
    PilotGroup,
    PilotRequest,
    PilotStatus,
    StatusHandler,
    Submission,
)
from costage.agent.wakeups import wait_for_event
from costage.model.config import AbsolutePath, Duration
from costage.model.errors import UnavailableError
from costage.model.jobs import PENDING_CODE, TASKS_LOST_CODE, BackendWait, JobState

MIN_POLL_INTERVAL, POLL_INTERVAL, MAX_POLL_INTERVAL = 0.3, 1.0, 30.0
"""After a pilot's disconnection; after a change of any job; and at rest."""
CAPACITY_POLL_INTERVAL = 3.0
SCHEDULER_TIMEOUT = 120.0
"""How long a launch waits for an unreachable scheduler, unless `start_timeout` is set. The job then queues again."""
COMMAND_TIMEOUT = 120.0
RESOURCE_ADVICE = "check --cpus and --memory"
RUNNING_STATUS = PilotStatus(BackendWait())
_TIME_MARGIN, _MIN_EXTRA_TIME = 1.1, 600.0
_PARALLEL_SUBMISSION_COUNT = 4
_MAX_QUERY_FRACTION = 0.25
"""Of the time, so that the agent asks a large or busy scheduler less often."""

_logger = logging.getLogger(__name__)


class BatchOptions(BackendOptions, frozen=True, kw_only=True):
    scratch_directory: AbsolutePath | None = None
    """On each compute node, the parent of the tasks' private directories."""
    start_timeout: Duration | None = None
    """A job that the batch system leaves pending for this long is revoked. By default it waits."""


class BatchJob(NamedTuple):
    """A job of the batch system, or an element of an array."""

    batch_id: str
    status: PilotStatus = RUNNING_STATUS
    pending_reason: str | None = None
    """Set while the job is in the queue."""
    failure: Interruption | None = None
    """Why the job can never start."""
    is_exiting: bool = False
    """A further cancellation has no effect."""


Listing = dict[tuple[str, str], dict[int, BatchJob]]
"""By name and handle, and then by index. Unlike a handle, which a reset of the scheduler reuses, a name is unique."""


class Refusal(NamedTuple):
    """The meaning of a submission's error. One that has none of these delays the job."""

    is_final: bool = False
    is_limit: bool = False
    """A smaller submission may succeed."""
    is_outage: bool = False
    """The submission has got no reply, and may have created a job."""
    advice: str = ""


@dataclass
class _Watch:
    name: str
    group: PilotGroup
    ranks: set[int]
    handle_status: StatusHandler
    started_at: float = field(default_factory=time.monotonic)
    jobs: dict[int, BatchJob] = field(default_factory=dict)
    interruptions: dict[int, Interruption] = field(default_factory=dict)
    """By rank, why this backend has cancelled a pilot by itself."""
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)


class BatchBackend(ABC):
    holds_idle_slots = True
    system_name: ClassVar[str]
    has_joint_allocations: ClassVar[bool]
    """Whether one job of the batch system holds all pilots with a joint start."""

    def __init__(self, options: BatchOptions, environment: dict[str, str]) -> None:
        """`environment` is that of the batch system's commands."""
        self._scratch_directory, self._start_timeout = options.scratch_directory, options.start_timeout
        self._environment = environment
        self._scheduler_timeout = options.start_timeout or SCHEDULER_TIMEOUT
        # Submissions that wait for the scheduler delay neither a cancellation nor the rest of the agent.
        self._submission_threads = ThreadPoolExecutor(_PARALLEL_SUBMISSION_COUNT, "batch-submission")
        self._query_threads = ThreadPoolExecutor(2, "batch-query")
        self._watches: list[_Watch] = []
        self._cancelled_ranks: dict[PilotGroup, set[int]] = {}
        self._submitting_names: Counter[str] = Counter()
        self._doubtful_names: set[str] = set()
        """The scheduler may have jobs with such a name that no watch has, as after a submission without a reply."""
        self._known_handles: set[str] = set()
        self._needs_poll = asyncio.Event()
        self._changed_at = self._requested_at = -math.inf
        self._answered_at = time.monotonic()
        self.usable_cpu_count: int | None = None
        self.host_memory_size: int | None = None

    @abstractmethod
    async def _submit_pilots(self, name: str, request: PilotRequest, count: int) -> str:
        """Return the handle. Like the other requests to the scheduler, it raises UnavailableError."""

    @abstractmethod
    def _classify_error(self, message: str) -> Refusal: ...

    @abstractmethod
    async def _fetch_jobs(self, names: set[str], only_handle: str | None) -> Listing:
        """`only_handle` is set if no other job is of interest."""

    @abstractmethod
    async def _cancel_jobs(self, batch_ids: list[str]) -> None: ...

    async def _forget_jobs(self, batch_ids: list[str]) -> None:  # noqa: B027
        """The ends of these jobs have been reported."""

    @abstractmethod
    async def _fetch_capacity(self) -> None:
        """Update `usable_cpu_count` and `host_memory_size`."""

    def get_scratch_directory(self, attempt_path: Path) -> str | None:
        return self._scratch_directory

    async def run_forever(self) -> None:
        await asyncio.gather(self._poll_jobs(), self._poll_capacity())

    async def _run_command(
        self, label: str, arguments: Sequence[str], text: str = "", *, is_submission: bool = False, **options: Any
    ) -> str:
        """`text` is the command's input, and `options` go to `subprocess.Popen`."""
        threads = self._submission_threads if is_submission else self._query_threads
        output = await asyncio.wrap_future(threads.submit(self._run_process, label, arguments, text, options))
        self._answered_at = time.monotonic()
        return output

    def _run_process(self, label: str, arguments: Sequence[str], text: str, options: dict[str, Any]) -> str:
        deadline = time.monotonic() + COMMAND_TIMEOUT
        try:
            # After a timeout, `communicate` would not write the rest of its input to a pipe.
            with tempfile.TemporaryFile() as input_file:
                input_file.write(text.encode())
                input_file.seek(0)
                streams: dict[str, Any] = {"stdin": input_file, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
                process = subprocess.Popen(arguments, cwd="/", env=self._environment, **streams, **options)
        except OSError as error:
            raise UnavailableError(f"{label} failed: {error}") from None
        with process:
            while True:
                try:
                    output, errors = process.communicate(timeout=MIN_POLL_INTERVAL)
                    break
                except subprocess.TimeoutExpired as timeout:
                    # With a full job table, sbatch would retry by itself for minutes.
                    if b"retrying" in (timeout.stderr or b"") or time.monotonic() > deadline:
                        process.kill()
        if process.returncode:
            message = "; ".join(errors.decode(errors="replace").splitlines()) or f"exit status {process.returncode}"
            raise UnavailableError(f"{label} failed: {message}")
        return str(output.decode(errors="replace"))

    async def start_pilots(self, request: PilotRequest) -> Submission:
        name, count, deferral = _get_job_name(request.attempt_path), request.count, None
        self._submitting_names[name] += 1
        try:
            while True:
                try:
                    self._known_handles.add(handle := await self._submit_pilots(name, request, count))
                    return Submission(count, handle, deferral)
                except UnavailableError as error:
                    _logger.warning("%s", message := str(error))
                if (refusal := self._classify_error(message)).is_outage:
                    self._doubtful_names.add(name)
                if refusal.is_final:
                    reason = f"{message}: {refusal.advice}" if refusal.advice else message
                    return Submission(failure=Interruption(JobState.FAILED, "launch_failed", reason))
                if refusal.is_outage and time.monotonic() > self._answered_at + self._scheduler_timeout:
                    return Submission(failure=Interruption(JobState.FAILED, TASKS_LOST_CODE, message))
                deferral = BackendWait(PENDING_CODE, f"{self.system_name} does not accept its job now: {message}")
                if request.is_joint or count == 1 or not refusal.is_limit:
                    return Submission(deferral=deferral)
                count //= 2
        finally:
            self._submitting_names -= Counter([name])

    async def watch_pilots(
        self, attempt_path: Path, group: PilotGroup, ranks: Iterable[int], handle_status: StatusHandler
    ) -> None:
        self._watches.append(watch := _Watch(_get_job_name(attempt_path), group, set(ranks), handle_status))
        self._known_handles.add(group.handle)
        self._changed_at = time.monotonic()
        self._needs_poll.set()
        try:
            await watch.has_ended.wait()
        finally:
            self._watches.remove(watch)
            self._known_handles.discard(group.handle)
            self._cancelled_ranks.pop(group, None)

    def cancel_pilots(self, group: PilotGroup, ranks: Iterable[int]) -> None:
        self._cancelled_ranks.setdefault(group, set()).update(ranks)
        self.request_update()

    def request_update(self) -> None:
        self._requested_at = time.monotonic()
        self._needs_poll.set()

    async def _poll_jobs(self) -> None:
        while True:
            if (watches := [watch for watch in self._watches if watch.ranks]) or self._doubtful_names:
                started_at = time.monotonic()
                try:
                    await self._update_watches(watches)
                    busy_time = time.monotonic() - started_at
                except UnavailableError as error:
                    _logger.warning("%s", error)
                    self._changed_at, busy_time = time.monotonic(), 0.0
                await asyncio.sleep(min(max(busy_time / _MAX_QUERY_FRACTION, MIN_POLL_INTERVAL), MAX_POLL_INTERVAL))
            if (now := time.monotonic()) > self._requested_at + POLL_INTERVAL or not watches:
                interval = min(max((now - self._changed_at) / 10, POLL_INTERVAL), MAX_POLL_INTERVAL)
                await wait_for_event(self._needs_poll, interval)

    async def _update_watches(self, watches: list[_Watch]) -> None:
        doubtful_names = self._doubtful_names - self._submitting_names.keys()
        if not (watches or doubtful_names):
            return
        only_handle = watches[0].group.handle if len(watches) == 1 and not doubtful_names else None
        listing = await self._fetch_jobs(doubtful_names | {watch.name for watch in watches}, only_handle)
        self._doubtful_names -= doubtful_names - self._submitting_names.keys()
        cancelled_ids: set[str] = set()
        ended_jobs: dict[str, str] = {}
        for (name, handle), jobs in listing.items():
            if name in doubtful_names and handle not in self._known_handles and name not in self._submitting_names:
                cancelled_ids.update([handle] * any(job.pending_reason is not None for job in jobs.values()))
                ended_jobs |= {job.batch_id: name for job in jobs.values() if job.status.wait is None}
        for watch in watches:
            cancelled_ids |= self._update_watch(watch, jobs := listing.get((watch.name, watch.group.handle), {}))
            ended_jobs |= {job.batch_id: watch.name for job in jobs.values() if job.status.wait is None}
        if cancelled_ids:
            self.request_update()
            await self._cancel_jobs(sorted(cancelled_ids))
        if ended_jobs:
            try:
                await self._forget_jobs(list(ended_jobs))
            except UnavailableError:
                self._doubtful_names.update(ended_jobs.values())
                raise

    def _update_watch(self, watch: _Watch, jobs: dict[int, BatchJob]) -> set[str]:
        """Return the ids of the jobs to cancel."""
        group, previous_jobs, cancelled_ids = watch.group, watch.jobs, set()
        cancelled_ranks = self._cancelled_ranks.get(group, ())
        if jobs != previous_jobs:
            watch.jobs, self._changed_at = jobs, time.monotonic()
        # Pilots with a joint start share their fate, as in one allocation.
        if group.is_joint and not self.has_joint_allocations:
            for interruption in filter(None, (job.status.interruption for job in jobs.values())):
                watch.interruptions = dict.fromkeys(watch.ranks, interruption) | watch.interruptions
                break
        for rank in list(watch.ranks):
            job = jobs.get(index := 0 if group.is_joint and self.has_joint_allocations else rank - group.first_rank)
            is_cancelled = rank in cancelled_ranks or rank in watch.interruptions
            if job and job.pending_reason is None and job == previous_jobs.get(index) and not is_cancelled:
                continue
            if (status := self._build_status(watch, rank, job)).wait is None:
                watch.ranks.remove(rank)
            elif job and not job.is_exiting and (is_cancelled or rank in watch.interruptions):
                cancelled_ids.add(job.batch_id)
            watch.handle_status(rank, status)
        if not watch.ranks:
            watch.has_ended.set()
        return cancelled_ids

    def _build_status(self, watch: _Watch, rank: int, job: BatchJob | None) -> PilotStatus:
        # A scheduler forgets a job some minutes after its end, and Slurm a pending element at its cancellation.
        if job is None or (job.status.wait is None and rank in watch.interruptions):
            return PilotStatus(interruption=watch.interruptions.get(rank))
        if job.pending_reason is None:
            return job.status
        system, handle, timeout = self.system_name, watch.group.handle, self._start_timeout
        if job.failure:
            watch.interruptions[rank] = job.failure
        elif timeout is not None and time.monotonic() > watch.started_at + timeout:
            message = f"{system} did not start its job {handle} within {timeout:g} s: {job.pending_reason}"
            watch.interruptions[rank] = Interruption(JobState.REVOKED, "start_deadline", message)
            if watch.group.is_joint:
                watch.interruptions = dict.fromkeys(watch.ranks, watch.interruptions[rank]) | watch.interruptions
        return PilotStatus(BackendWait(PENDING_CODE, f"{system} has its job {handle} pending: {job.pending_reason}"))

    async def _poll_capacity(self) -> None:
        counted_at = time.monotonic()
        while True:
            started_at, busy_time = time.monotonic(), 0.0
            try:
                await self._fetch_capacity()
                counted_at = time.monotonic()
                busy_time = counted_at - started_at
            except UnavailableError as error:
                _logger.warning("%s", error)
                # Launches outlast a short outage. In a longer one, jobs wait in the broker's queue.
                if time.monotonic() - counted_at > self._scheduler_timeout / 2:
                    self.usable_cpu_count = 0
            await asyncio.sleep(min(max(busy_time / _MAX_QUERY_FRACTION, CAPACITY_POLL_INTERVAL), MAX_POLL_INTERVAL))


def compute_time_limit(request: PilotRequest) -> float:
    """Return the batch system's limit, which leaves time for saves, and for an overrun that no other job minds."""
    return max(request.allocation.time_limit * _TIME_MARGIN, request.allocation.time_limit + _MIN_EXTRA_TIME)


def _get_job_name(attempt_path: Path) -> str:
    return f"costage-{attempt_path.name}"
