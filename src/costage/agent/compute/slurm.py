"""The backend that runs a job's shares as one Slurm allocation, and each worker of a job with tasks as its own."""

import asyncio
import contextlib
import logging
import math
import os
import re
import shlex
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from costage.agent.compute.accounts import Account
from costage.agent.compute.backend import Allocation, BackendOutageError, Interruption, build_supervisor_command
from costage.agent.compute.directories import commit_handle, read_worker_file
from costage.model.config import AbsolutePath, Duration, Section
from costage.model.errors import UnavailableError
from costage.model.jobs import BackendWait, JobState
from costage.worker.job_directory import JobDirectory
from costage.worker.report import REPORT_INTERVAL, SupervisorReport, decode_report

POLL_INTERVAL = 1.1 * REPORT_INTERVAL
MAX_POLL_INTERVAL = 30.0
CONTROLLER_TIMEOUT = 120.0
"""How long a launch waits for an unreachable slurmctld, unless `start_timeout` is set. The job then queues again."""
_TIME_MARGIN, _MIN_EXTRA_TIME = 1.1, 600.0
"""Slurm's limit leaves time for saves, and for an overrun that no other job minds."""
_SQUEUE_FORMAT = "Name: ,JobID: ,State: ,PreemptTime: ,Reason:"
COMMAND_TIMEOUT = 120.0
_PARALLEL_COMMAND_COUNT = 4
"""Commands that wait for an unreachable slurmctld must leave threads for the rest of the agent."""

_CONTROLLER_OUTAGE = re.compile("Unable to contact slurm controller|Socket timed out|Zero Bytes|standby mode")
_INTERRUPTIONS = {
    "CANCELLED": (JobState.CANCELLED, "cancelled"),
    "PREEMPTED": (JobState.REVOKED, "preempted"),
    "TIMEOUT": (JobState.REVOKED, "time_limit"),
    "DEADLINE": (JobState.REVOKED, "start_deadline"),
    "NODE_FAIL": (JobState.FAILED, "node_failure"),
    "BOOT_FAIL": (JobState.FAILED, "node_failure"),
    "OUT_OF_MEMORY": (JobState.FAILED, "out_of_memory"),
}
_WAITING_STATES = ("PENDING", "CONFIGURING", "RESV_DEL_HOLD", "REQUEUE_HOLD", "REQUEUED", "SPECIAL_EXIT")
"""squeue prints a state flag instead of PENDING, for example after the job's reservation has expired."""
_logger = logging.getLogger(__name__)


class SlurmOptions(Section, frozen=True):
    job_directory: AbsolutePath
    """A directory that the agent and every compute node share."""
    partition: str
    reservation: str | None = None
    sbatch_options: tuple[str, ...] = ()
    python: str = sys.executable
    """An interpreter on the compute nodes that has costage installed."""
    slurm_conf: str | None = None
    start_timeout: Duration | None = None
    """A job that Slurm leaves pending for this long is revoked. By default it waits."""


class SlurmBackend:
    holds_idle_slots = True
    progress_interval = 0.5

    def __init__(self, options: SlurmOptions) -> None:
        self._options = options
        self._environment = {"PATH": os.environ["PATH"]}
        if options.slurm_conf:
            self._environment["SLURM_CONF"] = options.slurm_conf
        self._controller_timeout = options.start_timeout or CONTROLLER_TIMEOUT
        self._waits: dict[Path, BackendWait] = {}
        """By handle path."""
        self._stopped_paths: set[Path] = set()
        self._command_slots = asyncio.Semaphore(_PARALLEL_COMMAND_COUNT)
        self._usable_cpu_count: int | None = None
        self.host_memory_size: int | None = None
        self._counted_at = time.monotonic()

    async def _run_command(self, *arguments: str, **spawn_options: Any) -> str:
        async with self._command_slots:
            return await self._run_process(arguments, spawn_options)

    async def _run_process(self, arguments: tuple[str, ...], spawn_options: dict[str, Any]) -> str:
        try:
            process = await asyncio.to_thread(
                lambda: subprocess.run(
                    arguments,
                    cwd="/",
                    env=self._environment,
                    stdin=subprocess.DEVNULL,
                    capture_output=True,
                    errors="replace",
                    timeout=COMMAND_TIMEOUT,
                    **spawn_options,
                )
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            raise UnavailableError(f"{arguments[0]} failed: {error}") from None
        if process.returncode:
            raise UnavailableError(f"{arguments[0]} failed: {'; '.join(process.stderr.splitlines())}")
        return str(process.stdout)

    async def start_supervisors(self, directory: JobDirectory, account: Account, allocation: Allocation) -> None:
        """Submit a held job, in place of any from an interrupted attempt. `wait_for_exit` releases it."""
        deadline = time.monotonic() + self._controller_timeout
        while True:
            try:
                await self._run_command("scancel", f"--name={_get_job_name(directory)}", f"--user={account.user_id}")
                max_time = await self._fetch_partition_field("%l")
                sbatch_command = self._build_sbatch_command(directory, allocation, max_time)
                output = await self._run_command(*sbatch_command, **account.get_spawn_options())
                break
            except UnavailableError as error:
                if not _CONTROLLER_OUTAGE.search(str(error)):
                    raise
                if time.monotonic() > deadline:
                    raise BackendOutageError(str(error)) from None
                _logger.warning("%s", error)
                await asyncio.sleep(POLL_INTERVAL)
        await asyncio.to_thread(commit_handle, directory, output.strip().partition(";")[0])

    async def _fetch_partition_field(self, field: str) -> str:
        partition = self._options.partition
        output = await self._run_command("sinfo", "--noheader", f"--partition={partition}", f"--format={field}")
        if not output.strip():
            raise UnavailableError(f"Slurm has no partition {partition!r}")
        return output.split()[0]

    def _build_sbatch_command(self, directory: JobDirectory, allocation: Allocation, max_time: str) -> list[str]:
        memory_size = allocation.memory_size
        # Since Slurm 22.05, srun does not inherit --cpus-per-task, which Slurm raises to satisfy MaxMemPerCPU.
        script = 'srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --kill-on-bad-exit=0 --wait=0 '
        script += shlex.join(build_supervisor_command(self._options.python, directory))
        script += ' || { srun --ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 '
        script += f"{shlex.quote(self._options.python)} -I -m costage.worker.stale_mounts >/dev/null 2>&1; exit 1; }}"
        time_limit = max(allocation.time_limit * _TIME_MARGIN, allocation.time_limit + _MIN_EXTRA_TIME)
        # Jobs inherit no rlimit of the agent.
        defaults = [f"--time={math.ceil(min(time_limit, _parse_time(max_time)) / 60)}", "--propagate=NONE"]
        values = {
            "job-name": _get_job_name(directory),
            "partition": self._options.partition,
            "reservation": self._options.reservation,
            "ntasks": allocation.process_count,
            "cpus-per-task": allocation.cpu_count,
            "mem-per-cpu": memory_size and f"{math.ceil(memory_size / allocation.cpu_count / 2**20)}M",
            "chdir": directory.run_path,
            "output": directory.supervisor_log_path.name,
            "wrap": script,
        }
        options = [f"--{name}={value}" for name, value in values.items() if value]
        return ["sbatch", *defaults, *self._options.sbatch_options, "--parsable", "--hold", "--no-requeue", *options]

    def get_wait(self, directory: JobDirectory) -> BackendWait | None:
        return self._waits.get(directory.handle_path)

    async def wait_for_exit(self, directory: JobDirectory) -> Interruption | None:
        try:
            return await self._follow_job(directory, _read_slurm_id(directory))
        finally:
            self._waits.pop(directory.handle_path, None)
            self._stopped_paths.discard(directory.handle_path)

    async def _follow_job(self, directory: JobDirectory, slurm_id: str) -> Interruption | None:
        timeout, submitted_at, interruption = self._options.start_timeout, time.monotonic(), None
        while True:
            state, reason, is_preempted = await self._fetch_state(directory, slurm_id)
            # A job that exits within the GraceTime of its preemption ends as COMPLETED or FAILED.
            if state in ("COMPLETED", "FAILED") and not is_preempted:
                return interruption
            # After a restart, only this file tells the agent's own `scancel` from a user's.
            if state == "CANCELLED" and directory.stop_path.exists():
                return interruption
            if (state := "PREEMPTED" if state in ("COMPLETED", "FAILED") else state) in _INTERRUPTIONS:
                message = f"Slurm ended its job {slurm_id} as {state}"
                return interruption or Interruption(*_INTERRUPTIONS[state], message)
            age, wait = time.monotonic() - submitted_at, BackendWait()
            if state in _WAITING_STATES:
                wait = BackendWait("slurm_pending", f"Slurm has its job {slurm_id} pending: {reason}")
            elif state in ("SUSPENDED", "STOPPED"):
                wait = BackendWait("suspended", f"Slurm has suspended its job {slurm_id}")
            self._waits[directory.handle_path] = wait
            if state in _WAITING_STATES and timeout is not None and age > timeout:
                message = f"Slurm did not start its job {slurm_id} within {timeout:g} s: {reason}"
                interruption = Interruption(JobState.REVOKED, "start_deadline", message)
                await self.kill_job(directory)
            elif (state, reason) == ("PENDING", "BadConstraints"):
                # Slurm compares a held job with the nodes only at its release.
                message = f"no nodes have the resources that Slurm's job {slurm_id} requires: check --cpus and --memory"
                interruption = Interruption(JobState.FAILED, "launch_failed", message)
                await self.kill_job(directory)
            elif reason == "JobHeldUser":
                await self._try_command("scontrol", "release", slurm_id)
            await self._wait_for_change(directory, not wait.reason_code, age)

    async def _wait_for_change(self, directory: JobDirectory, is_running: bool, age: float) -> None:
        """Spare slurmctld: return early only if the supervisors' reports contradict `is_running`."""
        deadline = time.monotonic() + (MAX_POLL_INTERVAL if is_running else min(age / 10, MAX_POLL_INTERVAL))
        sequences = await asyncio.to_thread(_read_sequences, directory)
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            previous_sequences, sequences = sequences, await asyncio.to_thread(_read_sequences, directory)
            is_reporting = bool(sequences) and not sequences.items() & previous_sequences.items()
            if (
                is_reporting != is_running
                or time.monotonic() > deadline
                or directory.handle_path in self._stopped_paths
            ):
                return

    async def _fetch_state(self, directory: JobDirectory, slurm_id: str) -> tuple[str, str, bool]:
        """Return the job's state, its reason, and whether it was chosen for preemption. Outlasts any outage."""
        # With a name or several ids, squeue loads every job of the cluster.
        command = ["squeue", "--noheader", "--states=all", f"--jobs={slurm_id}", f"--Format={_SQUEUE_FORMAT}"]
        while True:
            try:
                listing = await self._run_command(*command)
            except UnavailableError as error:
                if "Invalid job id" not in (listing := str(error)):
                    _logger.warning("%s", error)
                    await asyncio.sleep(POLL_INTERVAL)
                    continue
            match listing.split():
                case [name, _, state, preemption_time, *reason] if name == _get_job_name(directory):
                    return state, " ".join(reason), preemption_time[0].isdigit()
            # Slurm forgets a job some minutes after its end. The supervisors' results then decide.
            return "COMPLETED", "", False

    async def _try_command(self, *arguments: str) -> str | None:
        try:
            return await self._run_command(*arguments)
        except UnavailableError as error:
            _logger.warning("%s", error)
            return None

    async def _run_scancel(self, directory: JobDirectory, *options: str) -> None:
        if directory.handle_path in self._waits:
            self._stopped_paths.add(directory.handle_path)
        with contextlib.suppress(OSError):
            await asyncio.to_thread(directory.stop_path.touch, 0o600)
        await self._try_command("scancel", f"--name={_get_job_name(directory)}", *options)

    async def terminate_job(self, directory: JobDirectory) -> None:
        await self._run_scancel(directory, "--state=PENDING")
        # Without --signal, srun gets SIGTERM too, and then kills its tasks with no grace period.
        await self._run_scancel(directory, "--state=RUNNING", "--signal=TERM")

    async def kill_job(self, directory: JobDirectory) -> None:
        await self._run_scancel(directory)

    async def _fetch_host_memory_size(self) -> int | None:
        partition = f"--partition={self._options.partition}"
        output = await self._run_command("sinfo", "--noheader", "--exact", partition, "--format=%m")
        return max((int(size) * 2**20 for size in output.split()), default=None)

    async def count_usable_cpus(self) -> int | None:
        try:
            allocated_count, idle_count, _, _ = map(int, (await self._fetch_partition_field("%C")).split("/"))
            self._usable_cpu_count, self._counted_at = allocated_count + idle_count, time.monotonic()
            self.host_memory_size = await self._fetch_host_memory_size()
        except UnavailableError as error:
            _logger.warning("%s", error)
            # Launches outlast a short outage. In a longer one, jobs wait in the broker's queue.
            if time.monotonic() - self._counted_at > self._controller_timeout / 2:
                self._usable_cpu_count = 0
        return self._usable_cpu_count


def _parse_time(text: str) -> float:
    """Return the seconds of sinfo's `[DAYS-][HOURS:]MINUTES:SECONDS` or `infinite`."""
    numbers = map(int, reversed(re.findall(r"\d+", text)))
    return sum(number * unit for number, unit in zip(numbers, (1, 60, 3600, 86400), strict=False)) or math.inf


def _read_sequences(directory: JobDirectory) -> dict[Path, int]:
    """Return the sequence numbers of the reports of the Slurm job's supervisors that have not ended."""
    sequences = {}
    with contextlib.suppress(OSError):
        for path in (
            directory.list_report_paths() if directory.rank is None else [directory.get_report_path(directory.rank)]
        ):
            if (report := decode_report(read_worker_file(path, 0, 1 << 20), SupervisorReport)) and not report.is_final:
                sequences[path] = report.sequence
    return sequences


def _get_job_name(directory: JobDirectory) -> str:
    """Unlike its id, which a reset of the controller's state gives to another job, the name is unique."""
    return f"costage-{directory.path.name}{directory.suffix}"


def _read_slurm_id(directory: JobDirectory) -> str:
    return directory.handle_path.read_text().strip()
