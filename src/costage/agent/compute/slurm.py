"""The backend that submits the pilots of a job with tasks as a Slurm array, and those of shares as one allocation."""

import asyncio
import contextlib
import logging
import math
import os
import re
import shlex
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from costage.agent.compute.backend import (
    PENDING_CODE,
    SUSPENDED_CODE,
    BackendOptions,
    Interruption,
    PilotGroup,
    PilotRequest,
    PilotStatus,
    StatusHandler,
    Submission,
    build_pilot_command,
    describe_exit,
)
from costage.agent.wakeups import wait_for_event
from costage.model.config import AbsolutePath, Duration
from costage.model.errors import UnavailableError
from costage.model.jobs import TASKS_LOST_CODE, BackendWait, JobState
from costage.protocol.pilot_api import RANK_VARIABLE, TICKET_VARIABLE

MIN_POLL_INTERVAL, POLL_INTERVAL, MAX_POLL_INTERVAL = 0.3, 1.0, 30.0
"""After a pilot's disconnection; after a change of any job; and at rest."""
CPU_POLL_INTERVAL = 3.0
CONTROLLER_TIMEOUT = 120.0
"""How long a launch waits for an unreachable slurmctld, unless `start_timeout` is set. The job then queues again."""
COMMAND_TIMEOUT = 120.0
_TIME_MARGIN, _MIN_EXTRA_TIME = 1.1, 600.0
"""Slurm's limit leaves time for saves, and for an overrun that no other job minds."""
_SQUEUE_FORMAT = "Name: ,ArrayJobID: ,ArrayTaskID: ,State: ,PreemptTime: ,exit_code: ,Reason:"
_PARALLEL_SUBMISSION_COUNT = 4
_MAX_QUERY_FRACTION = 0.25
"""Of the time, so that the agent asks a large or busy slurmctld less often."""

_CONTROLLER_OUTAGE = re.compile("Unable to contact slurm controller|Socket timed out|Zero Bytes|standby mode")
_ARRAY_LIMIT = re.compile("Invalid job array|MaxSubmit|GrpSubmit|temporarily unable|queue full")
"""Refusals that a smaller array may avoid."""
_IMPOSSIBLE_RESOURCES = re.compile("can not be satisfied|configuration is not available|More processors requested")
_INVALID_REQUEST = re.compile(
    r"[Ii]nvalid (?!job array|authentication|job cred|Protocol)"
    r"|[Uu]nrecognized option|permission denied|not permitted|Per(Job|Node)|has no partition"
)
"""With `_IMPOSSIBLE_RESOURCES`, the only errors that fail a job. Any other delays it."""
_RESOURCE_ADVICE = "check --cpus and --memory"
_INTERRUPTIONS = {
    "CANCELLED": (JobState.CANCELLED, "cancelled"),
    "PREEMPTED": (JobState.REVOKED, "preempted"),
    "TIMEOUT": (JobState.REVOKED, "time_limit"),
    "DEADLINE": (JobState.REVOKED, "start_deadline"),
    "NODE_FAIL": (JobState.FAILED, "node_failure"),
    "BOOT_FAIL": (JobState.FAILED, "node_failure"),
    "OUT_OF_MEMORY": (JobState.FAILED, "out_of_memory"),
}
_FINAL_STATES = ("COMPLETED", "FAILED", *_INTERRUPTIONS)
_WAITING_STATES = ("PENDING", "CONFIGURING", "RESV_DEL_HOLD", "REQUEUE_HOLD", "REQUEUED", "SPECIAL_EXIT")
"""squeue prints a state flag instead of PENDING, for example after the job's reservation has expired."""
_RUNNING_STATUS = PilotStatus(BackendWait())

_logger = logging.getLogger(__name__)


class SlurmOptions(BackendOptions, frozen=True, kw_only=True):
    partition: str
    reservation: str | None = None
    sbatch_options: tuple[str, ...] = ()
    slurm_conf: str | None = None
    scratch_directory: AbsolutePath | None = None
    """On each compute node, the parent of the tasks' private directories; defaults to its temporary directory."""
    start_timeout: Duration | None = None
    """A job that Slurm leaves pending for this long is revoked. By default it waits."""


class _Row(NamedTuple):
    """A job, or an element of an array."""

    slurm_id: str
    state: str
    is_preempted: bool
    exit_status: int
    reason: str


@dataclass
class _Watch:
    name: str
    group: PilotGroup
    ranks: set[int]
    handle_status: StatusHandler
    started_at: float = field(default_factory=time.monotonic)
    rows: dict[int, _Row] = field(default_factory=dict)
    interruptions: dict[int, Interruption] = field(default_factory=dict)
    """By rank, why this backend has cancelled a pilot by itself."""
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)


class SlurmBackend:
    holds_idle_slots = True

    def __init__(self, options: SlurmOptions) -> None:
        self._options = options
        self._environment = {"PATH": os.environ["PATH"]}
        if options.slurm_conf:
            self._environment["SLURM_CONF"] = options.slurm_conf
        self._controller_timeout = options.start_timeout or CONTROLLER_TIMEOUT
        # Submissions that wait for slurmctld delay neither a cancellation nor the rest of the agent.
        self._submission_threads = ThreadPoolExecutor(_PARALLEL_SUBMISSION_COUNT, "sbatch")
        self._query_threads = ThreadPoolExecutor(2, "squeue")
        self._watches: list[_Watch] = []
        self._cancelled_ranks: dict[PilotGroup, set[int]] = {}
        self._submitting_names: Counter[str] = Counter()
        self._doubtful_names: set[str] = set()
        """An `sbatch` with such a name has got no reply, and may have created a job."""
        self._known_ids: set[str] = set()
        self._parsed_lines: dict[str, tuple[tuple[str, str], dict[int, _Row]]] = {}
        """Those of the latest listing. Few of them change between two."""
        self._needs_poll = asyncio.Event()
        self._changed_at = self._requested_at = -math.inf
        self._answered_at = time.monotonic()
        self._max_time: float | None = None
        self.usable_cpu_count: int | None = None
        self.host_memory_size: int | None = None

    def get_scratch_directory(self, attempt_path: Path) -> str | None:
        return self._options.scratch_directory

    async def run_forever(self) -> None:
        await asyncio.gather(self._poll_jobs(), self._poll_partition())

    async def _run_command(self, *arguments: str, script: str = "", **spawn_options: Any) -> str:
        threads = self._submission_threads if script else self._query_threads
        output = await asyncio.wrap_future(threads.submit(self._run_process, arguments, script, spawn_options))
        self._answered_at = time.monotonic()
        return output

    def _run_process(self, arguments: tuple[str, ...], script: str, spawn_options: dict[str, Any]) -> str:
        deadline = time.monotonic() + COMMAND_TIMEOUT
        try:
            # After a timeout, `communicate` would not write the rest of its input to a pipe.
            with tempfile.TemporaryFile() as script_file:
                script_file.write(script.encode())
                script_file.seek(0)
                streams: dict[str, Any] = {"stdin": script_file, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
                process = subprocess.Popen(arguments, cwd="/", env=self._environment, **streams, **spawn_options)
        except OSError as error:
            raise UnavailableError(f"{arguments[0]} failed: {error}") from None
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
            raise UnavailableError(f"{arguments[0]} failed: {message}")
        return str(output.decode(errors="replace"))

    async def start_pilots(self, request: PilotRequest) -> Submission:
        name, count, deferral = _get_job_name(request.attempt_path), request.count, None
        self._submitting_names[name] += 1
        try:
            while True:
                try:
                    return Submission(count, await self._submit_job(request, count), deferral)
                except UnavailableError as error:
                    _logger.warning("%s", error)
                    if _CONTROLLER_OUTAGE.search(str(error)):
                        self._doubtful_names.add(name)
                    refusal = self._classify_refusal(str(error))
                    if request.is_joint or count == 1 or not _ARRAY_LIMIT.search(str(error)):
                        return refusal
                    count, deferral = count // 2, refusal.deferral
        finally:
            self._submitting_names -= Counter([name])

    def _classify_refusal(self, message: str) -> Submission:
        if _IMPOSSIBLE_RESOURCES.search(message):
            return Submission(failure=Interruption(JobState.FAILED, "launch_failed", f"{message}: {_RESOURCE_ADVICE}"))
        if _INVALID_REQUEST.search(message):
            return Submission(failure=Interruption(JobState.FAILED, "launch_failed", message))
        if _CONTROLLER_OUTAGE.search(message) and time.monotonic() > self._answered_at + self._controller_timeout:
            return Submission(failure=Interruption(JobState.FAILED, TASKS_LOST_CODE, message))
        return Submission(deferral=BackendWait(PENDING_CODE, f"Slurm does not accept its job now: {message}"))

    async def _submit_job(self, request: PilotRequest, count: int) -> str:
        max_time = self._max_time or await self._fetch_partition()
        allocation, memory_size = request.allocation, request.allocation.memory_size
        time_limit = max(allocation.time_limit * _TIME_MARGIN, allocation.time_limit + _MIN_EXTRA_TIME)
        # Jobs inherit no rlimit of the agent.
        defaults = [f"--time={math.ceil(min(time_limit, max_time) / 60)}", "--propagate=NONE", "--output=/dev/null"]
        values = {
            "job-name": _get_job_name(request.attempt_path),
            "partition": self._options.partition,
            "reservation": self._options.reservation,
            "array": count > 1 and not request.is_joint and f"0-{count - 1}",
            "ntasks": count if request.is_joint else 1,
            "cpus-per-task": allocation.cpu_count,
            "mem-per-cpu": memory_size and f"{math.ceil(memory_size / allocation.cpu_count / 2**20)}M",
            "chdir": "/",
        }
        options = [f"--{name}={value}" for name, value in values.items() if value]
        command = ["sbatch", *defaults, *self._options.sbatch_options, "--parsable", "--no-requeue", *options]
        script = self._build_script(request)
        output = await self._run_command(*command, script=script, **request.account.get_spawn_options())
        self._known_ids.add(slurm_id := output.strip().partition(";")[0])
        return slurm_id

    def _build_script(self, request: PilotRequest) -> str:
        """Slurm shows a job's script only to its owner and to operators."""
        python = shlex.quote(self._options.python)
        pilot = shlex.join(build_pilot_command(self._options.python))
        cleanup = f"{python} -I -m costage.worker.stale_mounts"
        if request.is_joint and request.count > 1:
            # Since Slurm 22.05, srun does not inherit --cpus-per-task, which Slurm raises to satisfy MaxMemPerCPU.
            pilot = f'srun --export=ALL --cpus-per-task="$SLURM_CPUS_PER_TASK" --kill-on-bad-exit=0 --wait=0 {pilot}'
            cleanup = f'srun --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 {cleanup}'
        return (
            "#!/bin/sh\n"
            f"export {TICKET_VARIABLE}={shlex.quote(request.ticket)}\n"
            f"export {RANK_VARIABLE}=$(({request.first_rank} + ${{SLURM_ARRAY_TASK_ID:-0}}))\n"
            f"command -v {python} || exit 127\n"
            "trap : TERM\n"
            f"{pilot} || {{ status=$?; {cleanup}; exit $status; }}\n"
        )

    async def watch_pilots(
        self, attempt_path: Path, group: PilotGroup, ranks: Iterable[int], handle_status: StatusHandler
    ) -> None:
        self._watches.append(watch := _Watch(_get_job_name(attempt_path), group, set(ranks), handle_status))
        self._known_ids.add(group.handle)
        self._changed_at = time.monotonic()
        self._needs_poll.set()
        try:
            await watch.has_ended.wait()
        finally:
            self._watches.remove(watch)
            self._known_ids.discard(group.handle)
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

    async def _fetch_rows(
        self, watches: list[_Watch], doubtful_names: set[str]
    ) -> dict[tuple[str, str], dict[int, _Row]]:
        """Return the rows by name and id, and then by array index.

        Unlike its id, which a reset of the controller's state gives to another job, the name is unique.
        """
        # With a name or several ids, squeue loads every job of the cluster.
        selection = f"--name={','.join(doubtful_names | {watch.name for watch in watches})}"
        selection = f"--jobs={watches[0].group.handle}" if len(watches) == 1 and not doubtful_names else selection
        options = ["--noheader", "--all", "--array", "--states=all", selection, f"--Format={_SQUEUE_FORMAT}"]
        try:
            listing = await self._run_command("squeue", *options)
        except UnavailableError as error:
            if "Invalid job id" not in (listing := str(error)):
                raise
        known_lines = self._parsed_lines
        self._parsed_lines = {line: known_lines.get(line) or _parse_line(line) for line in listing.splitlines()}
        jobs: dict[tuple[str, str], dict[int, _Row]] = defaultdict(dict)
        for key, rows in self._parsed_lines.values():
            jobs[key] |= rows
        return jobs

    async def _update_watches(self, watches: list[_Watch]) -> None:
        doubtful_names = self._doubtful_names - self._submitting_names.keys()
        if not (watches or doubtful_names):
            return
        jobs, cancelled_ids = await self._fetch_rows(watches, doubtful_names), set()
        self._doubtful_names -= doubtful_names - self._submitting_names.keys()
        for (name, job_id), rows in jobs.items():
            is_unknown = name in doubtful_names and job_id not in self._known_ids and name not in self._submitting_names
            if is_unknown and any(row.state in _WAITING_STATES for row in rows.values()):
                cancelled_ids.add(job_id)
        for watch in watches:
            rows = jobs.get((watch.name, watch.group.handle), {})
            previous_rows, cancelled_ranks = watch.rows, self._cancelled_ranks.get(watch.group, ())
            if rows != previous_rows:
                watch.rows, self._changed_at = rows, time.monotonic()
            for rank in list(watch.ranks):
                row = rows.get(index := 0 if watch.group.is_joint else rank - watch.group.first_rank)
                is_cancelled = rank in cancelled_ranks or rank in watch.interruptions
                if row and row.state == "RUNNING" and row == previous_rows.get(index) and not is_cancelled:
                    continue
                if (status := self._build_status(watch, rank, row)).wait is None:
                    watch.ranks.remove(rank)
                elif row and (rank in watch.interruptions or is_cancelled):
                    cancelled_ids.update([row.slurm_id] * (row.state != "COMPLETING"))
                watch.handle_status(rank, status)
            if not watch.ranks:
                watch.has_ended.set()
        if cancelled_ids:
            self.request_update()
            await self._run_command("scancel", *sorted(cancelled_ids))

    def _build_status(self, watch: _Watch, rank: int, row: _Row | None) -> PilotStatus:
        # Slurm forgets a job some minutes after its end, and a pending element of an array at its cancellation.
        if row is None or (row.state in _FINAL_STATES and rank in watch.interruptions):
            return PilotStatus(interruption=watch.interruptions.get(rank))
        # A job that exits within the GraceTime of its preemption ends as COMPLETED or FAILED.
        if row.state in ("COMPLETED", "FAILED") and not row.is_preempted:
            return PilotStatus(error=describe_exit(self._options.python, row.exit_status))
        if row.state in _FINAL_STATES:
            state = row.state if row.state in _INTERRUPTIONS else "PREEMPTED"
            message = f"Slurm ended its job {row.slurm_id} as {state}"
            return PilotStatus(interruption=Interruption(*_INTERRUPTIONS[state], message))
        if row.state in ("SUSPENDED", "STOPPED"):
            return PilotStatus(BackendWait(SUSPENDED_CODE, f"Slurm has suspended its job {row.slurm_id}"))
        if row.state not in _WAITING_STATES:
            return _RUNNING_STATUS
        slurm_id, timeout = watch.group.handle, self._options.start_timeout
        if row.reason == "BadConstraints":
            message = f"no nodes have the resources that Slurm's job {slurm_id} requires: {_RESOURCE_ADVICE}"
            watch.interruptions[rank] = Interruption(JobState.FAILED, "launch_failed", message)
        elif timeout is not None and time.monotonic() > watch.started_at + timeout:
            message = f"Slurm did not start its job {slurm_id} within {timeout:g} s: {row.reason}"
            watch.interruptions[rank] = Interruption(JobState.REVOKED, "start_deadline", message)
        return PilotStatus(BackendWait(PENDING_CODE, f"Slurm has its job {slurm_id} pending: {row.reason}"))

    async def _fetch_partition(self) -> float:
        """Update the partition's size, and return its `MaxTime`."""
        partition = self._options.partition
        output = await self._run_command("sinfo", "--noheader", "--exact", f"--partition={partition}", "-o", "%C %m %l")
        if not (rows := [line.split() for line in output.splitlines()]):
            raise UnavailableError(f"Slurm has no partition {partition!r}")
        # Allocated, idle, other and total CPUs.
        self.usable_cpu_count = sum(int(count) for row in rows for count in row[0].split("/")[:2])
        self.host_memory_size = max(int(row[1]) for row in rows) * 2**20
        self._max_time = _parse_time(rows[0][2])
        return self._max_time

    async def _poll_partition(self) -> None:
        counted_at = time.monotonic()
        while True:
            try:
                await self._fetch_partition()
                counted_at = time.monotonic()
            except UnavailableError as error:
                _logger.warning("%s", error)
                # Launches outlast a short outage. In a longer one, jobs wait in the broker's queue.
                if time.monotonic() - counted_at > self._controller_timeout / 2:
                    self.usable_cpu_count = 0
            await asyncio.sleep(CPU_POLL_INTERVAL)


def _parse_time(text: str) -> float:
    """Return the seconds of sinfo's `[DAYS-][HOURS:]MINUTES:SECONDS` or `infinite`."""
    numbers = map(int, reversed(re.findall(r"\d+", text)))
    return sum(number * unit for number, unit in zip(numbers, (1, 60, 3600, 86400), strict=False)) or math.inf


def _parse_line(line: str) -> tuple[tuple[str, str], dict[int, _Row]]:
    """Return the name and the id of a line of `_SQUEUE_FORMAT`, and its rows by array index."""
    match line.split():
        case [name, job_id, indexes, state, preemption_time, exit_code, *reason]:
            fields = state, preemption_time[0].isdigit(), _parse_exit_code(exit_code), " ".join(reason)
            rows = {index: _Row(f"{job_id}_{index}", *fields) for index in _parse_indexes(indexes)}
            return (name, job_id), rows or {0: _Row(job_id, *fields)}
    return ("", ""), {}


def _parse_indexes(text: str) -> list[int]:
    """Parse `N/A`, `3` or `0-4,7%2`. squeue does not expand the elements that ended while they were pending."""
    ranges = re.findall(r"(\d+)(?:-(\d+))?(?::(\d+))?", text.partition("%")[0])
    return [
        index for first, last, step in ranges for index in range(int(first), int(last or first) + 1, int(step or 1))
    ]


def _parse_exit_code(text: str) -> int:
    """Depending on its release, squeue prints `STATUS:SIGNAL` or the result of wait()."""
    with contextlib.suppress(ValueError):
        return int(text.partition(":")[0]) if ":" in text else int(text) >> 8
    return 0


def _get_job_name(attempt_path: Path) -> str:
    return f"costage-{attempt_path.name}"
