"""Requests from operators."""

import msgspec

from costage.model.jobs import JobState
from costage.model.records import Server, UserPolicy
from costage.protocol.api.job_api import JobChangeRequest, JobView
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest


class SiteStatus(msgspec.Struct, frozen=True):
    name: str
    is_reachable: bool
    capacity: int
    used_size: int
    """Disk space, parity included."""
    output_size: int
    pending_repair_count: int
    underprotected_count: int
    """The replicas in layouts that survive less than the site's servers allow, which are being restriped."""
    compute_error: str = ""


class EndangeredOutput(msgspec.Struct, frozen=True):
    path: str
    sites: list[str]
    """Where it is whole."""
    failure_margin: int
    """How many more disk failures it survives; -1 if a block is on no available disk."""
    repair_status: str


class ClusterStatus(msgspec.Struct, frozen=True):
    epoch: int
    sequence: int
    sites: list[SiteStatus]
    """The sites that have an agent."""
    servers: list[Server]
    maintenance_times: dict[str, float]
    """The remaining seconds, by process."""
    reachable_movers: list[str]
    job_counts: dict[JobState, int]
    pending_recall_count: int
    under_replicated_output_count: int
    endangered_outputs: list[EndangeredOutput]
    """The first of those outputs, in ascending order of their whole replicas."""
    user_policies: list[UserPolicy]
    output_sizes: dict[str, int]
    """By owner."""
    unsearched_servers: tuple[str, ...] | None = None
    """The servers that a recovery awaits, or None if there is no recovery."""
    stale_catalog_sites: tuple[str, ...] = ()
    """The sites that may still serve replaced or removed archive files."""
    unverified_servers: tuple[str, ...] = ()
    """The servers that count as up, but whose present disks no agent has compared with the state."""
    has_unexamined_outputs: bool = False
    """Whether `under_replicated_output_count` may be too low."""
    needs_salvage: bool = False
    slow_disks: tuple[str, ...] = ()
    """The names of the block servers, agents and movers whose disks are slow or stalled."""


class GetClusterStatus(BrokerRequest[ClusterStatus], frozen=True):
    users: tuple[str, ...] = ()
    """Users to report on besides those that are configured or have a policy."""


class SetDraining(ChangeRequest[list[str]], frozen=True):
    """The reply lists the reasons why stopping the draining servers is not yet safe."""

    servers: tuple[str, ...]
    is_draining: bool

    def list_subjects(self) -> list[str]:
        return [f"server {name}" for name in self.servers]


class ContinueDrain(ChangeRequest[list[str]], frozen=True):
    """Repeated after `SetDraining` until the reply lists no reason. Raises ConflictError if a server was resumed."""

    servers: tuple[str, ...]

    def list_subjects(self) -> list[str]:
        return []

    def needs_receipt(self) -> bool:
        return False


class FinishSalvage(ChangeRequest[None], frozen=True):
    """Mark outputs as lost, and end the recoveries of `epochs`, after which unknown pieces are deleted."""

    epochs: tuple[int, ...]
    lost_file_ids: tuple[int, ...] = ()

    def list_subjects(self) -> list[str]:
        return []


class SetMaintenance(ChangeRequest[list[str]], frozen=True):
    """A `duration` of 0 ends the maintenance. The reply lists what stopping the processes now would interrupt."""

    process_names: tuple[str, ...]
    duration: float

    def list_subjects(self) -> list[str]:
        return [f"maintenance {name}" for name in self.process_names]


class SetClusterVersion(ChangeRequest[int], frozen=True):
    """The sender has found that every service supports `version`. The reply is the present one, which never falls."""

    version: int

    def list_subjects(self) -> list[str]:
        return []


class SetUserPolicy(ChangeRequest[None], frozen=True):
    policy: UserPolicy

    def list_subjects(self) -> list[str]:
        return [f"user {self.policy.user}"]


class SetBan(ChangeRequest[None], frozen=True):
    """An empty `reason` ends the ban."""

    user: str
    reason: str

    def list_subjects(self) -> list[str]:
        return [f"user {self.user}"]


class SetJobPriority(JobChangeRequest[JobView], frozen=True):
    priority: int
