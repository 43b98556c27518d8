"""The interface between the agent and whatever provides a site's compute slots. A backend only starts, counts and
cancels pilots.
"""

import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Protocol

import msgspec

from costage.agent.compute.backends.accounts import Account
from costage.model.config import AbsolutePath, Section
from costage.model.imports import LINKED_PYTHON
from costage.model.jobs import BackendWait, JobState
from costage.protocol.api.pilot_api import REFUSED_EXIT_STATUS, UNREACHABLE_EXIT_STATUS

SUSPENDED_CODE = "suspended"


class BackendOptions(Section, frozen=True, kw_only=True):
    python: str = LINKED_PYTHON
    """An interpreter on the compute nodes that has costage installed, and that every submitter's account can run."""
    job_directory: AbsolutePath | None = None
    """The agent's journals of attempts, with their logs; defaults to `jobs` in its data directory."""


class Allocation(msgspec.Struct, frozen=True):
    """What each pilot needs."""

    cpu_count: int
    memory_size: int | None
    time_limit: float = math.inf


class PilotRequest(msgspec.Struct, frozen=True):
    attempt_path: Path
    """The attempt's directory on the agent's host. Its name identifies the attempt."""
    account: Account
    allocation: Allocation
    ticket: str
    """The value of `TICKET_VARIABLE`. It is a secret, so it must not appear in a command line."""
    first_rank: int
    count: int
    is_joint: bool
    """The pilots are of use only together, so the backend accepts all or none."""


class PilotGroup(msgspec.Struct, frozen=True):
    """The pilots of one submission."""

    handle: str
    first_rank: int
    count: int
    is_joint: bool


class Interruption(msgspec.Struct, frozen=True):
    """Why a job ended other than by its own processes' exits."""

    state: JobState
    reason_code: str
    reason: str


class Submission(msgspec.Struct, frozen=True):
    """A backend may accept only the first `count` pilots of a request that is not joint."""

    count: int = 0
    handle: str = ""
    deferral: BackendWait | None = None
    """Why it has not accepted the others now."""
    failure: Interruption | None = None
    """Why a repetition within this attempt is futile."""


class PilotStatus(msgspec.Struct, frozen=True):
    wait: BackendWait | None = None
    """None once no process of the pilot is left."""
    interruption: Interruption | None = None
    error: str = ""
    """What the backend knows of a failure of the pilot itself."""


StatusHandler = Callable[[int, PilotStatus], None]


class ComputeBackend(Protocol):
    """Pilots outlive the agent, and a `PilotGroup` is enough to find them again."""

    holds_idle_slots: bool
    """Whether a pilot's workers occupy their slots until it exits, also while they run nothing."""
    host_memory_size: int | None
    """The memory of the largest host, or None while it is unknown."""
    usable_cpu_count: int | None
    """The CPUs, busy or idle, of the nodes in service; None if only the configuration limits the slots."""

    async def run_forever(self) -> None: ...

    def get_scratch_directory(self, attempt_path: Path) -> str | None:
        """Return `Ticket.scratch_directory`."""

    async def start_pilots(self, request: PilotRequest) -> Submission: ...

    async def watch_pilots(
        self, attempt_path: Path, group: PilotGroup, ranks: Iterable[int], handle_status: StatusHandler
    ) -> None:
        """Return once `handle_status` has received the end of each of `ranks`. Outlasts any outage."""

    def cancel_pilots(self, group: PilotGroup, ranks: Iterable[int]) -> None:
        """Have `watch_pilots` kill every process of these pilots."""

    def request_update(self) -> None:
        """A pilot has disconnected or is silent, so its status may have changed."""


def build_pilot_command(python: str) -> list[str]:
    return [python, "-I", "-X", "utf8", "-m", "costage.worker"]


def describe_exit(python: str, exit_status: int) -> str:
    """Explain the exit status of a pilot that could not tell the agent."""
    causes = {
        1: f"{python} on the compute node cannot run costage.worker",
        UNREACHABLE_EXIT_STATUS: "it could not connect from the compute node to the agent",
        REFUSED_EXIT_STATUS: "the agent refused it: check that the compute node has the agent's release of costage",
        126: f"{python} is not executable on the compute node",
        127: f"{python} does not exist on the compute node",
    }
    return causes.get(exit_status, "")
