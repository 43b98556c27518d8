"""Reports from agents to the active broker.

Each fact is idempotent, and its sender repeats it until a reply or the replicated state shows that it is committed.
"""

import msgspec

from costage.model.jobs import BackendWait, JobState, Notice, WorkerUsage
from costage.protocol.rpc.base import ChangeRequest

REPORT_INTERVAL = 0.5
"""The longest time between two reports of a healthy sender."""


class ServerHeartbeat(msgspec.Struct, frozen=True):
    """A block server that answers the agent's status requests."""

    name: str
    address: str
    capacity: int
    rate: float
    disk_id: str
    observed_rate: float | None = None
    """The rate that the server achieved while it had a backlog; None if it keeps up."""
    is_reconciled: bool = True
    """False until the agent has compared the server's inventory with the state."""
    piece_count: int = 0
    write_error: str = ""
    """Why the server cannot store pieces, such as ENOSPC."""
    inventory_id: str = ""
    host: str = ""
    disk_rate: float | None = None
    """The bytes that a hard disk has recently moved in a second of long runs; None for flash, or before any run."""
    run_memory: int | None = None
    is_disk_slow: bool = False


class ReplicaKey(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """A replica at the reporting site."""

    file_id: int
    generation: int


class JobReport(msgspec.Struct, frozen=True):
    job_id: int
    attempt: int
    state: JobState
    """RUNNING, or the final state once every worker has exited and the outputs are saved."""
    reason_code: str = ""
    reason: str = ""
    notices: tuple[Notice, ...] = ()
    failed_worker_indexes: tuple[int, ...] = ()
    finished_tasks: bytes | None = None
    """A bitmap of the tasks that have succeeded in this attempt; None if the agent has lost its records."""
    exited_tasks: bytes = b""
    """A bitmap of the tasks that need no input and no slot any more: saving, finished, failed or lost."""
    held_worker_count: int | None = None
    """The most workers that the job can occupy until a grant after `grant_version` widens it; None means all."""
    grant_version: int = 0
    usages: tuple[WorkerUsage, ...] = ()
    backend_wait: BackendWait | None = None
    """None until a batch system has told the job's state."""
    read_size: int | None = None
    """The bytes that the workers of this attempt have been given so far."""
    retry_id: str | None = None
    """That of the attempt, whose number a later retry can get after a restore. None matches any."""
    has_seen_exit: bool = True
    """False in a final report if the agent has lost its records, so that the workers may still run, or if a task has
    failed after the start of its commit. Either way, the submit directory may have files of an unfinished task."""
    task_notices: tuple[Notice, ...] = ()


class DiskLoad(msgspec.Struct, frozen=True):
    """What one job has taken from all block servers of a site, as a mean over the last few seconds."""

    disk_count: float
    """Disk busy seconds a second."""
    sent_rate: float


class AgentReply(msgspec.Struct, frozen=True):
    epoch: int
    sequence: int
    """The latest delta that the broker has committed."""
    probe_servers: list[str]
    """Servers of other sites to probe directly, because their own agent does not report them."""
    deputy_sites: tuple[str, ...] = ()
    """The sites whose block servers this agent is to manage, because their own agent is silent."""
    observed_rates: dict[str, float] = msgspec.field(default_factory=dict)
    """The rates of the other sites' slow servers."""
    archived_sequence: int = 0
    """The latest delta that the log archive has at two sites."""
    full_sites: tuple[str, ...] = ()
    """The sites without space for further small outputs."""


class AgentReport(ChangeRequest[AgentReply], frozen=True):
    site: str
    sequence: int
    """The latest delta that the agent has applied."""
    servers: tuple[ServerHeartbeat, ...] = ()
    probe_results: dict[str, bool] = msgspec.field(default_factory=dict)
    """Whether the latest direct probe of each of `probe_servers` succeeded."""
    sealed: tuple[ReplicaKey, ...] = ()
    damaged: tuple[ReplicaKey, ...] = ()
    """Sealed replicas with more blocks known to be lost, not merely unreachable, than parity can reconstruct."""
    displaced: tuple[ReplicaKey, ...] = ()
    """Sealed replicas that are readable only with blocks on servers whose cells have moved to others."""
    unrecoverable: tuple[ReplicaKey, ...] = ()
    """Replicas of files that lack a block even with the blocks of all sites combined."""
    deleted: tuple[ReplicaKey, ...] = ()
    leased: tuple[ReplicaKey, ...] = ()
    """Tombstoned replicas that keep their space, because readers have them open."""
    disk_errors: dict[str, str] = msgspec.field(default_factory=dict)
    """By server, why its disk cannot read. Such a server has no heartbeat."""
    deputy_reports: "tuple[AgentReport, ...]" = ()
    """The facts about the block servers of each of `AgentReply.deputy_sites`."""
    jobs: tuple[JobReport, ...] = ()
    link_rates: dict[str, float] = msgspec.field(default_factory=dict)
    """The rate achieved towards each other site while that link had a backlog."""
    link_loads: dict[str, float] = msgspec.field(default_factory=dict)
    """The rate that the servers have sent to each other site in the last second."""
    disk_loads: dict[int, DiskLoad] = msgspec.field(default_factory=dict)
    """By job id, for the reserved reads at this site's servers, wherever the job runs."""
    writing_disk_count: float = 0.0
    """The disk busy seconds a second that recalls, fills and outputs take."""
    pending_repair_count: int = 0
    """Sealed replicas that, as of `sequence`, lack a block that their layout assigns to a server."""
    usable_cpu_count: int | None = None
    """The CPUs, busy or idle, of the compute nodes in service; None if the compute backend does not know."""
    host_memory_size: int | None = None
    """The memory of the host that runs the workers; None if the compute backend chooses among several."""
    compute_error: str = ""
    """What endangers or prevents launches, such as a full file system."""
    saved_segment_id: str = ""
    """That of the site's latest `StaleCatalog` record on the agent's disk."""
    is_disk_slow: bool = False
    """Of the agent itself."""
    slow_sites: tuple[str, ...] = ()
    """The sites whose servers the agent reaches only slowly."""

    def list_subjects(self) -> list[str]:
        return [f"agent {self.site}"]

    def needs_receipt(self) -> bool:
        return False
