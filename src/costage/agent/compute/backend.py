"""The interface between the agent and whatever provides a site's compute slots."""

import math
from typing import Protocol

import msgspec

from costage.agent.compute.accounts import Account
from costage.model.errors import UnavailableError
from costage.model.jobs import TASKS_LOST_CODE, BackendWait, JobState
from costage.worker.job_directory import JobDirectory


class Allocation(msgspec.Struct, frozen=True):
    process_count: int
    cpu_count: int
    """For each process, like `memory_size`."""
    memory_size: int | None
    time_limit: float = math.inf


class Interruption(msgspec.Struct, frozen=True):
    """Why a job ended other than by its own processes' exits."""

    state: JobState
    reason_code: str
    reason: str


class BackendOutageError(UnavailableError):
    """The batch system was unreachable, so the job can be launched later."""


def describe_launch_error(error: Exception) -> Interruption:
    reason_code = TASKS_LOST_CODE if isinstance(error, BackendOutageError) else "launch_failed"
    return Interruption(JobState.FAILED, reason_code, str(error))


class ComputeBackend(Protocol):
    """Runs supervisors, which outlive the agent. All of its state is in `directory`.

    No supervisor runs unless the handle file names it, so a start that an agent crash interrupted can be repeated.
    """

    holds_idle_slots: bool
    """Whether a supervisor's workers occupy their slots until it exits, also while they run nothing."""
    progress_interval: float
    """The time between two reads of a supervisor's progress file."""
    host_memory_size: int | None
    """The memory of the largest host, or None while it is unknown. `count_usable_cpus` updates it."""

    async def start_supervisors(self, directory: JobDirectory, account: Account, allocation: Allocation) -> None:
        """Create the handle file durably, or raise `CostageError` or `OSError` and start nothing."""

    async def wait_for_exit(self, directory: JobDirectory) -> Interruption | None:
        """Return once no process of the job is left."""

    def get_wait(self, directory: JobDirectory) -> BackendWait | None:
        """Return what `wait_for_exit` has last learned about a job in a batch system's queue."""

    async def terminate_job(self, directory: JobDirectory) -> None:
        """Send SIGTERM to the supervisors, which pass it on and send SIGKILL after the grace period."""

    async def kill_job(self, directory: JobDirectory) -> None:
        """Send SIGKILL to every process of the job."""

    async def count_usable_cpus(self) -> int | None:
        """Return the CPUs, busy or idle, of the nodes in service; None if only the configuration limits the slots."""


def build_supervisor_command(python: str, directory: JobDirectory) -> list[str]:
    command = [python, "-I", "-X", "utf8", "-m", "costage.worker", str(directory.path)]
    return command if directory.rank is None else [*command, str(directory.rank)]
