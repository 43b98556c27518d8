"""The backend that runs a job's shares as one Slurm allocation, and each worker of a job with tasks as its own."""

import asyncio
import logging
import math
import os
import re
import shlex
import subprocess
import sys
import time
from typing import Any

from costage.agent.compute.accounts import Account
from costage.agent.compute.backend import Allocation, Interruption, build_supervisor_command
from costage.agent.compute.directories import commit_handle
from costage.model.config import AbsolutePath, Duration, Section
from costage.model.errors import UnavailableError
from costage.model.jobs import JobState
from costage.worker.job_directory import JobDirectory

POLL_INTERVAL = 1.0
COMMAND_TIMEOUT = 120.0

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
    start_timeout: Duration = 120.0
    """A job that Slurm leaves pending for this long is revoked."""


class SlurmBackend:
    holds_idle_slots = True
    progress_interval = 0.5

    def __init__(self, options: SlurmOptions) -> None:
        self._options = options
        self._environment = {"PATH": os.environ["PATH"]}
        if options.slurm_conf:
            self._environment["SLURM_CONF"] = options.slurm_conf
        self._next_listing: asyncio.Task[str | None] | None = None
        self._polled_names: set[str] = set()
        self._listed_at = -math.inf
        self._usable_cpu_count: int | None = None
        self._counted_at = time.monotonic()

    async def _run_command(self, *arguments: str, **spawn_options: Any) -> str:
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
        deadline = time.monotonic() + self._options.start_timeout
        while True:
            try:
                await self._run_command("scancel", f"--name={_get_job_name(directory)}", f"--user={account.user_id}")
                max_time = await self._fetch_partition_field("%l")
                sbatch_command = self._build_sbatch_command(directory, allocation, max_time)
                output = await self._run_command(*sbatch_command, **account.get_spawn_options())
                break
            except UnavailableError as error:
                if time.monotonic() > deadline or not _CONTROLLER_OUTAGE.search(str(error)):
                    raise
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
        # Since Slurm 22.05, srun does not inherit --cpus-per-task.
        step = ["exec", "srun", f"--cpus-per-task={allocation.cpu_count}", "--kill-on-bad-exit=0", "--wait=0"]
        # The broker decides when an overrun ends, not DefaultTime. Jobs inherit no rlimit of the agent.
        defaults = [f"--time={max_time}", "--propagate=NONE"]
        values = {
            "job-name": _get_job_name(directory),
            "partition": self._options.partition,
            "reservation": self._options.reservation,
            "ntasks": allocation.process_count,
            "cpus-per-task": allocation.cpu_count,
            "mem-per-cpu": memory_size and f"{math.ceil(memory_size / allocation.cpu_count / 2**20)}M",
            "chdir": directory.run_path,
            "output": directory.supervisor_log_path.name,
            "wrap": shlex.join(step + build_supervisor_command(self._options.python, directory)),
        }
        options = [f"--{name}={value}" for name, value in values.items() if value]
        return ["sbatch", *defaults, *self._options.sbatch_options, "--parsable", "--hold", "--no-requeue", *options]

    async def wait_for_exit(self, directory: JobDirectory) -> Interruption | None:
        slurm_id, timeout = _read_slurm_id(directory), self._options.start_timeout
        deadline, interruption = time.monotonic() + timeout, None
        while True:
            # Slurm forgets a job some minutes after its end. The supervisors' results then decide.
            state, reason = (await self._poll_jobs(_get_job_name(directory))).get(slurm_id, ("COMPLETED", ""))
            if state in ("COMPLETED", "FAILED"):
                return interruption
            if state in _INTERRUPTIONS:
                message = f"Slurm ended its job {slurm_id} as {state}"
                return interruption or Interruption(*_INTERRUPTIONS[state], message)
            if state in _WAITING_STATES and time.monotonic() > deadline:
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

    async def _poll_jobs(self, name: str) -> dict[str, tuple[str, str]]:
        """Return the state and reason of each job with `name`, by id.

        One `squeue`, which starts after this call, serves all callers.
        """
        while True:
            self._polled_names.add(name)
            self._next_listing = self._next_listing or asyncio.create_task(self._list_jobs())
            if (listing := await asyncio.shield(self._next_listing)) is not None:
                rows = (line.split(" ", 3) for line in listing.splitlines() if line.startswith(f"{name} "))
                return {slurm_id: (state, reason) for _, slurm_id, state, reason in rows}

    async def _list_jobs(self) -> str | None:
        await asyncio.sleep(max(self._listed_at + POLL_INTERVAL - time.monotonic(), 0))
        names, self._polled_names = ",".join(self._polled_names), set()
        self._next_listing, self._listed_at = None, time.monotonic()
        return await self._try_command(
            "squeue", "--all", "--noheader", "--states=all", f"--name={names}", "--format=%j %i %T %r"
        )

    async def _try_command(self, *arguments: str) -> str | None:
        try:
            return await self._run_command(*arguments)
        except UnavailableError as error:
            _logger.warning("%s", error)
            return None

    async def _run_scancel(self, directory: JobDirectory, *options: str) -> None:
        await self._try_command("scancel", f"--name={_get_job_name(directory)}", *options)

    async def terminate_job(self, directory: JobDirectory) -> None:
        await self._run_scancel(directory, "--state=PENDING")
        # Without --signal, srun gets SIGTERM too, and then kills its tasks with no grace period.
        await self._run_scancel(directory, "--state=RUNNING", "--signal=TERM")

    async def kill_job(self, directory: JobDirectory) -> None:
        await self._run_scancel(directory)

    async def count_usable_cpus(self) -> int | None:
        try:
            allocated_count, idle_count, _, _ = map(int, (await self._fetch_partition_field("%C")).split("/"))
            self._usable_cpu_count, self._counted_at = allocated_count + idle_count, time.monotonic()
        except UnavailableError as error:
            _logger.warning("%s", error)
            # Launches outlast a short outage. In a longer one, jobs wait in the broker's queue.
            if time.monotonic() - self._counted_at > self._options.start_timeout / 2:
                self._usable_cpu_count = 0
        return self._usable_cpu_count


def _get_job_name(directory: JobDirectory) -> str:
    """Unlike its id, which a reset of the controller's state gives to another job, the name is unique."""
    return f"costage-{directory.path.name}{directory.suffix}"


def _read_slurm_id(directory: JobDirectory) -> str:
    return directory.handle_path.read_text().strip()
