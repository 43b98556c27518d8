"""The backend that runs each job as one Slurm allocation, with a task for each process."""

import asyncio
import logging
import math
import os
import shlex
import subprocess
import sys
import time
from typing import Any

from costage.agent.compute.accounts import Account
from costage.agent.compute.backend import Allocation, Interruption, build_supervisor_command
from costage.agent.compute.directories import commit_handle
from costage.model.config import Section
from costage.model.errors import UnavailableError
from costage.model.jobs import JobState
from costage.model.units import parse_duration
from costage.worker.job_directory import JobDirectory

POLL_INTERVAL = 1.0
COMMAND_TIMEOUT = 120.0
JOB_NAME = "costage"

_INTERRUPTIONS = {
    "CANCELLED": (JobState.CANCELLED, "cancelled"),
    "PREEMPTED": (JobState.REVOKED, "preempted"),
    "TIMEOUT": (JobState.REVOKED, "time_limit"),
    "DEADLINE": (JobState.REVOKED, "start_deadline"),
    "NODE_FAIL": (JobState.FAILED, "node_failure"),
    "BOOT_FAIL": (JobState.FAILED, "node_failure"),
    "OUT_OF_MEMORY": (JobState.FAILED, "out_of_memory"),
}
_logger = logging.getLogger(__name__)


class SlurmOptions(Section, frozen=True):
    job_directory: str
    """A directory that the agent and every compute node share."""
    partition: str | None = None
    reservation: str | None = None
    sbatch_options: tuple[str, ...] = ()
    python: str = sys.executable
    """An interpreter on the compute nodes that has costage installed."""
    slurm_conf: str | None = None
    start_timeout: str = "2m"
    """A job that Slurm leaves pending for this long is revoked."""


class SlurmBackend:
    def __init__(self, options: SlurmOptions) -> None:
        self._options = options
        self._start_timeout = parse_duration(options.start_timeout)
        self._environment = {"PATH": os.environ["PATH"]}
        if options.slurm_conf:
            self._environment["SLURM_CONF"] = options.slurm_conf
        self._next_listing: asyncio.Task[dict[str, tuple[str, str]]] | None = None

    async def _run_command(self, *arguments: str, **spawn_options: Any) -> str:
        try:
            process = await asyncio.to_thread(
                lambda: subprocess.run(
                    arguments,
                    cwd="/",
                    env=self._environment,
                    stdin=subprocess.DEVNULL,
                    capture_output=True,
                    text=True,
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
        """Submit a held job, in place of any from an interrupted call. `wait_for_exit` releases it."""
        listing = await self._run_command("squeue", "--all", "--noheader", f"--name={JOB_NAME}", "--format=%k %i")
        held_ids = [line.split()[1] for line in listing.splitlines() if line.startswith(f"{directory.path.name} ")]
        if held_ids:
            await self._run_command("scancel", f"--user={account.user_id}", *held_ids)
        output = await self._run_command(
            *self._build_sbatch_command(directory, allocation), **account.get_spawn_options()
        )
        await asyncio.to_thread(commit_handle, directory, output.strip().partition(";")[0])

    def _build_sbatch_command(self, directory: JobDirectory, allocation: Allocation) -> list[str]:
        memory_size = allocation.memory_size
        step = ["exec", "srun", f"--cpus-per-task={allocation.cpu_count}", "--kill-on-bad-exit=0", "--wait=0"]
        values = {
            "job-name": JOB_NAME,
            "comment": directory.path.name,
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
        return ["sbatch", *self._options.sbatch_options, "--parsable", "--hold", "--no-requeue", *options]

    async def wait_for_exit(self, directory: JobDirectory) -> Interruption | None:
        slurm_id = _read_slurm_id(directory)
        deadline = time.monotonic() + self._start_timeout
        state, reason = "PENDING", "JobHeldUser"
        while state not in _INTERRUPTIONS and state not in ("COMPLETED", "FAILED"):
            if state == "PENDING" and time.monotonic() > deadline and await self._try_command("scancel", slurm_id):
                message = f"Slurm did not start its job {slurm_id} within {self._start_timeout:g} s: {reason}"
                return Interruption(JobState.REVOKED, "start_deadline", message)
            if reason == "JobHeldUser":
                await self._try_command("scontrol", "release", slurm_id)
            # Slurm forgets a job some minutes after its end. The supervisors' results then decide.
            state, reason = (await self._poll_jobs()).get(slurm_id, ("COMPLETED", ""))
        if state in _INTERRUPTIONS:
            return Interruption(*_INTERRUPTIONS[state], f"Slurm ended its job {slurm_id} as {state}")
        return None

    async def _poll_jobs(self) -> dict[str, tuple[str, str]]:
        """Return each job's state and reason from one `squeue`, which starts after this call and serves all callers."""
        self._next_listing = self._next_listing or asyncio.create_task(self._list_jobs())
        return await asyncio.shield(self._next_listing)

    async def _list_jobs(self) -> dict[str, tuple[str, str]]:
        await asyncio.sleep(POLL_INTERVAL)
        self._next_listing = None
        try:
            listing = await self._run_command(
                "squeue", "--all", "--noheader", "--states=all", f"--name={JOB_NAME}", "--format=%i %T %r"
            )
        except UnavailableError as error:
            _logger.warning("%s", error)
            return await self._poll_jobs()
        rows = (line.split(" ", 2) for line in listing.splitlines())
        return {slurm_id: (state, reason) for slurm_id, state, reason in rows}

    async def _try_command(self, *arguments: str) -> bool:
        try:
            await self._run_command(*arguments)
        except UnavailableError as error:
            _logger.warning("%s", error)
            return False
        return True

    async def terminate_job(self, directory: JobDirectory) -> None:
        await self._try_command("scancel", _read_slurm_id(directory))

    async def kill_job(self, directory: JobDirectory) -> None:
        await self._try_command("scancel", "--signal=KILL", _read_slurm_id(directory))


def _read_slurm_id(directory: JobDirectory) -> str:
    return directory.handle_path.read_text().strip()
