"""The requests behind the metrics and the status page."""

import enum
from typing import NamedTuple

import msgspec

from costage.model.jobs import JobState
from costage.model.versions import BASE_VERSION, Release
from costage.protocol.api.admin_api import ClusterStatus
from costage.protocol.rpc.base import BrokerRequest, Request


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
    output_size: int
    output_limit: int
    unreadable_count: int
    """At most this many replicas cannot be read until unreachable servers return."""


class DriveOverview(msgspec.Struct, frozen=True):
    mover: str
    is_reachable: bool
    error: str
    cartridge: str | None
    recall_count: int
    deferred_count: int
    spool_size: int
    """Of the files whose recalls are unfinished."""
    spool_capacity: int


class LinkOverview(msgspec.Struct, frozen=True):
    source: str
    destination: str
    rate: float
    reserved_rate: float


class Overview(msgspec.Struct, frozen=True):
    epoch: int
    started_at: float
    sites: list[SiteOverview]
    drives: list[DriveOverview]
    links: list[LinkOverview]
    job_counts: dict[JobState, int]
    """Unfinished jobs."""
    ended_job_counts: dict[JobState, int]
    """The jobs that ended in this epoch."""
    longest_queue_time: float
    cold_file_count: int
    """The files that a reader or an unfinished job needs from tape, whether or not their recalls have been ordered."""
    failed_file_count: int
    completed_recall_count: int
    """Since `started_at`, like the three sizes."""
    recalled_size: int
    input_size: int
    """Of the completed jobs."""
    cached_input_size: int
    """The part of `input_size` that was not the first use of a recall."""
    under_replicated_output_count: int
    is_new_term: bool = False
    """The broker has been active for too short a time to have every service's report."""


class GetOverview(BrokerRequest[Overview], frozen=True):
    pass


class WorkerTotals(NamedTuple):
    read_size: float = 0.0
    wait_time: float = 0.0
    run_time: float = 0.0


class JobMeasurement(msgspec.Struct, frozen=True):
    rate: float
    wait_fraction: float | None
    """None for a job without supervisors."""
    samples: list[tuple[float, float]]
    """The Unix time and the read rate."""


class SiteTelemetry(msgspec.Struct, frozen=True):
    started_at: float
    server_rates: dict[str, float]
    """The rate of each slow server."""
    link_rates: dict[str, float]
    """The rate towards each site whose link has a backlog."""
    sent_sizes: dict[str, dict[str, int]]
    """By server and destination site, the bytes sent since the server's start."""
    pending_repair_count: int
    sent_rates: dict[str, float]
    received_rates: dict[str, float]
    """Both by the other site, over all servers and the last seconds."""
    jobs: dict[int, JobMeasurement]
    worker_totals: WorkerTotals
    host_warnings: list[str]
    busy_fractions: dict[str, float]
    """By server, over the last seconds."""
    busy_times: dict[str, float]
    """By server, the disk seconds since its start."""
    is_following: bool = True
    """Whether the agent receives the state from etcd."""
    server_releases: dict[str, Release | None] = msgspec.field(default_factory=dict)
    slow_sites: tuple[str, ...] = ()
    """The sites that its saves and recalls avoid."""


class GetSiteTelemetry(Request[SiteTelemetry], frozen=True):
    pass


class Severity(enum.StrEnum):
    CRITICAL = "critical"
    WARNING = "warning"
    INFO = "info"
    """An operator has announced it."""


class Problem(NamedTuple):
    kind: str
    subject: str
    message: str
    severity: Severity = Severity.WARNING
    is_notice: bool = False
    """Nothing is impaired, so it leaves the exit status of `admin status` at 0."""
    is_missing_report: bool = False
    """It holds for every service until a new active broker has its report."""


class Health(msgspec.Struct, frozen=True):
    site: str
    """Of the agent that has collected it."""
    status: ClusterStatus | None
    process_counts: dict[str, tuple[int, int]]
    """By role, the working and the configured processes."""
    warnings: list[str]
    notices: tuple[str, ...] = ()
    cluster_version: int = BASE_VERSION
    releases: dict[str, Release | None] = msgspec.field(default_factory=dict)
    """By service, without lost block servers. None if it does not answer."""


class GetHealth(Request[Health], frozen=True):
    server_names: tuple[str, ...]
    """Those of the operator's configuration, which may be newer than the agent's."""
    wait_seconds: float = 5.0
    """The agent waits for the processes that do not answer."""
