"""The records of an attempt's journal. Applying them in order rebuilds its dispatcher."""

from typing import Literal

import msgspec

from costage.agent.compute.backends.base import Interruption
from costage.model.jobs import RevokePolicy
from costage.protocol.api.pilot_api import Command, Event


class _Record(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """The class name is part of the format."""


class AttemptOpened(_Record, frozen=True):
    """The first record."""

    version: Literal[1]
    retry_id: str | None
    on_revoke: RevokePolicy
    tasks: bytes
    thread_counts: dict[int, int]
    """By worker index."""
    has_joint_start: bool
    """Each worker runs the task with its index, and all start together."""
    holds_idle_slots: bool
    """Each worker has a pilot of its own. Otherwise one pilot runs them all."""


class PilotsRequested(_Record, frozen=True):
    """No rank is used twice, so a pilot of a submission whose outcome is unknown can be refused."""

    first_rank: int
    worker_indexes: tuple[tuple[int, ...], ...]
    """For each pilot."""


class PilotsSubmitted(_Record, frozen=True):
    """The backend has accepted `count` of the requested pilots, possibly none."""

    first_rank: int
    count: int
    handle: str = ""
    failure: Interruption | None = None
    """Why no repetition can succeed."""


class PilotJoined(_Record, frozen=True):
    rank: int
    instance_id: str


class EventReceived(_Record, frozen=True):
    rank: int
    event: Event


class CommandIssued(_Record, frozen=True):
    rank: int
    command: Command


class PilotCancelled(_Record, frozen=True):
    """Tells the agent's own cancellation from a user's."""

    rank: int


class PilotEnded(_Record, frozen=True):
    """The backend has no process of the pilot left."""

    rank: int
    interruption: Interruption | None
    error: str


class AttemptSealed(_Record, frozen=True):
    """Earlier records may be missing, so any task may have started, and none is assigned any more."""

    reason: str


Record = (
    AttemptOpened
    | PilotsRequested
    | PilotsSubmitted
    | PilotJoined
    | EventReceived
    | CommandIssued
    | PilotCancelled
    | PilotEnded
    | AttemptSealed
)
