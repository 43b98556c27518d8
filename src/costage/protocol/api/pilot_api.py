"""The messages between a pilot, the supervisor that a backend has started, and its site's agent.

One WebSocket carries them all. The pilot's events and the agent's commands are each numbered from 0, and after a
reconnection each side sends again what the other lacks. The agent acknowledges an event, and sends a command, only
once it is in the attempt's journal.
"""

from typing import Literal

import msgspec

from costage.model.jobs import Notice, WorkerUsage
from costage.protocol.job_description import JobDescription

PILOT_PATH = "/v1/pilot"
"""The same in every release, so that an agent can refuse another `PILOT_VERSION` with a message."""
PILOT_VERSION = 1
HELLO_HEADER = "X-Costage-Pilot"
TICKET_VARIABLE = "COSTAGE_PILOT_TICKET"
RANK_VARIABLE = "COSTAGE_PILOT_RANK"
HEARTBEAT_INTERVAL = 1.0
MAX_FRAME_SIZE = 8 << 20
"""Of a `PilotFrame`."""
UNREACHABLE_EXIT_STATUS, REFUSED_EXIT_STATUS = 69, 77
"""The only way for a pilot that has never joined to name the cause."""

Stream = Literal["stdout", "stderr"]
STREAMS: tuple[Stream, ...] = ("stdout", "stderr")


class Share(msgspec.Struct, frozen=True):
    """The work of one task."""

    index: int
    thread_count: int
    paths: list[str]


class Launch(msgspec.Struct, frozen=True, kw_only=True):
    job: JobDescription
    environment: dict[str, str]
    grace_period: float
    max_argument_size: int = 0
    """Of the paths that `{files}` adds to a command line."""
    has_gateways: bool = False


class ShareResult(msgspec.Struct, frozen=True):
    index: int
    reason_code: str = ""
    """Empty if the share succeeded and its outputs are saved."""
    reason: str = ""
    notices: tuple[Notice, ...] = ()


class Ticket(msgspec.Struct, frozen=True):
    """All that a pilot needs to join one attempt. It is passed in the environment, which other users cannot read."""

    address: str
    authority: str
    """The cluster's CA certificates."""
    attempt_name: str
    secret: str
    scratch_directory: str | None
    """The parent of the pilot's own directory; None selects the node's temporary directory."""
    is_remote: bool
    """Whether the pilot may run on another host than the agent."""
    outage_timeout: float
    """How long the pilot tries to reconnect. By then the broker has ended the attempt of a silent site."""


class Hello(msgspec.Struct, frozen=True):
    """Sent in `HELLO_HEADER` with each connection, beside the ticket's secret as a bearer token."""

    version: int
    attempt_name: str = ""
    rank: int = 0
    instance_id: str = ""
    """Random. It tells apart two processes with one rank, as when an operator requeues a Slurm job."""
    event_count: int = 0
    """The events that the agent has acknowledged."""
    command_count: int = 0
    has_launch: bool = False


class _Tagged(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """The class name is part of the format, in frames and in journals."""


class TaskStarted(_Tagged, frozen=True):
    index: int


class TaskReturned(_Tagged, frozen=True):
    """The pilot has not started the task, and never will."""

    index: int


class TaskExited(_Tagged, frozen=True):
    """The task's worker is free."""

    index: int


class LogWritten(_Tagged, frozen=True):
    index: int
    stream: Stream
    data: bytes


class TaskSucceeded(_Tagged, frozen=True):
    """The command has succeeded, and its logs are whole. The pilot commits the task after the acknowledgement."""

    index: int


class TaskEnded(_Tagged, frozen=True):
    result: ShareResult


class NoticeIssued(_Tagged, frozen=True):
    notice: Notice


class PilotDraining(_Tagged, frozen=True):
    """The pilot starts no further task."""


class PilotClosed(_Tagged, frozen=True):
    """The last event. No process of a task is left, and every task that has not started is returned."""

    usages: list[WorkerUsage]
    reason_code: str = ""
    reason: str = ""
    """Why the pilot could not run tasks."""


TaskEvent = TaskStarted | TaskReturned | TaskExited | LogWritten | TaskSucceeded | TaskEnded
Event = TaskEvent | NoticeIssued | PilotDraining | PilotClosed


class AssignTask(_Tagged, frozen=True):
    """Run the task once the worker's earlier ones have exited, with or without a connection."""

    index: int
    worker_index: int


class WithdrawTask(_Tagged, frozen=True):
    """Return the task, unless it has started."""

    index: int


class DismissPilot(_Tagged, frozen=True):
    """Close after the assigned tasks."""


class StopPilot(_Tagged, frozen=True):
    """Send SIGTERM to the running tasks, and close."""

    has_job_ended: bool = False
    """Only a retry can start another attempt."""


Command = AssignTask | WithdrawTask | DismissPilot | StopPilot


class Settings(msgspec.Struct, frozen=True):
    token: str
    gateway_names: tuple[str, ...] = ()
    """The gateways that the job has used."""
    heartbeat_period: int = 1
    """In units of `HEARTBEAT_INTERVAL`."""


class ClientFiles(msgspec.Struct, frozen=True):
    """What the client library needs on a node that sees none of the agent's files."""

    config_text: str
    """Without `security_directory`."""
    parsed_config: bytes
    authority: str


class PilotFrame(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Each frame is also a heartbeat."""

    first_index: int
    events: list[Event]
    usages: list[WorkerUsage] | None = None
    gateway_count: int = 0
    """The length of the `gateway_names` that the pilot has applied."""


class AgentFrame(msgspec.Struct, frozen=True, omit_defaults=True):
    """A field that is None is unchanged."""

    event_count: int = 0
    """The events that are in the journal."""
    first_index: int = 0
    commands: tuple[Command, ...] = ()
    tasks: tuple[Share, ...] = ()
    """Those that `commands` assign."""
    launch: Launch | None = None
    thread_counts: dict[int, int] | None = None
    """By index, the pilot's workers. Sent with `launch`."""
    settings: Settings | None = None
    client_files: ClientFiles | None = None
    locations: bytes | None = None
    """The encoded `Locations` of the first files of the pilot's first tasks."""
