"""Requests from operators."""

import msgspec

from costage.model.jobs import JobState
from costage.model.records import Server, UserPolicy
from costage.protocol.job_api import JobView
from costage.protocol.rpc_base import BrokerRequest


class SiteStatus(msgspec.Struct, frozen=True):
    name: str
    is_reachable: bool
    capacity: int
    used_size: int
    """Disk space, parity included."""
    output_size: int
    pending_repair_count: int


class ClusterStatus(msgspec.Struct, frozen=True):
    epoch: int
    sequence: int
    sites: list[SiteStatus]
    """The sites that have an agent."""
    servers: list[Server]
    reachable_movers: list[str]
    job_counts: dict[JobState, int]
    pending_recall_count: int
    under_replicated_output_count: int
    user_policies: list[UserPolicy]
    output_sizes: dict[str, int]
    """By owner."""


class GetClusterStatus(BrokerRequest[ClusterStatus], frozen=True):
    users: tuple[str, ...] = ()
    """Users to report on besides those that are configured or have a policy."""


class SetDraining(BrokerRequest[list[str]], frozen=True):
    """The reply lists the reasons why stopping the draining servers is not yet safe. Repeat it until there is none."""

    servers: tuple[str, ...]
    is_draining: bool


class SetUserPolicy(BrokerRequest[None], frozen=True):
    policy: UserPolicy


class SetJobPriority(BrokerRequest[JobView], frozen=True):
    job: str
    priority: int
