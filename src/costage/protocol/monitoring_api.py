"""The requests behind the metrics and the status page."""

import enum

import msgspec

from costage.model.jobs import JobState
from costage.model.records import Server
from costage.protocol.rpc_base import BrokerRequest, Request


class CacheClass(enum.StrEnum):
    """A replica counts in the first class that applies."""

    OUTPUT = "output"
    STAGING = "staging"
    PINNED = "pinned"
    RETAINED = "retained"
    """The last replica of a file within its recall window."""
    EVICTABLE = "evictable"


class SiteOverview(msgspec.Struct, frozen=True):
    name: str
    capacity: int
    class_sizes: dict[CacheClass, int]
    """Disk space; parity is divided among the classes in proportion to their file sizes."""
    slot_count: int
    used_slot_count: int


class DriveOverview(msgspec.Struct, frozen=True):
    mover: str
    is_reachable: bool
    error: str
    cartridge: str | None
    recall_count: int


class LinkOverview(msgspec.Struct, frozen=True):
    source: str
    destination: str
    rate: float
    reserved_rate: float


class Overview(msgspec.Struct, frozen=True):
    epoch: int
    sites: list[SiteOverview]
    servers: list[Server]
    drives: list[DriveOverview]
    links: list[LinkOverview]
    job_counts: dict[JobState, int]
    """Unfinished jobs."""
    ended_job_counts: dict[JobState, int]
    """The jobs that ended in this epoch."""
    longest_queue_time: float
    pending_recall_count: int
    completed_recall_count: int
    """In this epoch."""
    under_replicated_output_count: int


class GetOverview(BrokerRequest[Overview], frozen=True):
    pass


class SiteTelemetry(msgspec.Struct, frozen=True):
    server_rates: dict[str, float]
    """The rate of each slow server."""
    link_rates: dict[str, float]
    """The rate towards each site whose link has a backlog."""
    sent_sizes: dict[str, dict[str, int]]
    """By server and destination site, the bytes sent since the server's start."""
    pending_repair_count: int
    job_rates: dict[int, list[tuple[float, float]]]
    """By job id, the (Unix time, total read rate) samples."""
    busy_times: dict[str, float]
    """By server, the disk seconds since its start."""


class GetSiteTelemetry(Request[SiteTelemetry], frozen=True):
    pass
