"""The Prometheus exposition of a snapshot."""

from collections.abc import Iterable, Iterator
from itertools import permutations

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from costage.agent.monitoring.problems import is_voting, list_problems, select_servers
from costage.agent.monitoring.snapshot import Snapshot
from costage.model.jobs import JobState
from costage.model.records import Server, ServerState
from costage.protocol.api.monitoring_api import Overview, Severity

_WORKER_METRICS = {
    "worker_read_bytes_total": "Bytes that workers have read.",
    "worker_wait_seconds_total": "The time that workers have waited for data.",
    "worker_run_seconds_total": "The time that workers have run.",
}
"""In the order of `WorkerTotals`."""


def _build_metric(name: str, description: str, labels: str, rows: Iterable[tuple[*tuple[str, ...], float]]) -> Metric:
    """Each row has the values of the space-separated `labels`, and then the sample."""
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"costage_{name}", description, labels=labels.split())
    for row in rows:
        family.add_metric(row[:-1], row[-1])
    return family


def _collect_overview(overview: Overview, servers: list[Server]) -> Iterator[Metric]:
    for name, description, value in (
        ("broker_epoch", "Rises with each change of the active broker.", overview.epoch),
        ("longest_queue_time_seconds", "Age of the oldest queued job.", overview.longest_queue_time),
        ("pending_recalls", "Files that wait for tape.", overview.cold_file_count),
        ("failed_files", "Archive files that cannot be read from tape.", overview.failed_file_count),
        ("recalled_bytes_total", "Bytes recalled from tape.", overview.recalled_size),
        ("input_bytes_total", "The inputs of completed jobs.", overview.input_size),
        ("cached_input_bytes_total", "The inputs of completed jobs that cost no recall.", overview.cached_input_size),
        ("recalls_total", "Files recalled from tape.", overview.completed_recall_count),
        ("under_replicated_outputs", "Outputs at fewer than two sites.", overview.under_replicated_output_count),
    ):
        yield _build_metric(name, description, "", [(value,)])
    yield _build_metric(
        "jobs",
        "Unfinished jobs.",
        "state",
        ((state, overview.job_counts.get(state, 0)) for state in JobState if not state.is_final),
    )
    yield _build_metric(
        "ended_jobs_total",
        "Jobs that have ended.",
        "state",
        ((state, overview.ended_job_counts.get(state, 0)) for state in JobState if state.is_final),
    )
    sites, links = overview.sites, overview.links
    yield _build_metric("output_bytes", "Saved outputs.", "site", ((site.name, site.output_size) for site in sites))
    yield _build_metric(
        "output_limit_bytes", "The space for outputs.", "site", ((site.name, site.output_limit) for site in sites)
    )
    yield _build_metric(
        "spool_bytes",
        "Spooled files that block servers have yet to take.",
        "mover",
        ((drive.mover, drive.spool_size) for drive in overview.drives if drive.is_reachable),
    )
    yield _build_metric("slots", "Compute slots.", "site", ((site.name, site.slot_count) for site in sites))
    yield _build_metric("used_slots", "Slots in use.", "site", ((site.name, site.used_slot_count) for site in sites))
    yield _build_metric("cache_capacity_bytes", "Disk space.", "site", ((site.name, site.capacity) for site in sites))
    yield _build_metric(
        "cache_used_bytes",
        "Disk space in use, parity included.",
        "site class",
        ((site.name, cache_class, size) for site in sites for cache_class, size in site.class_sizes.items()),
    )
    yield _build_metric(
        "server_up",
        "Whether the block server answers.",
        "site server",
        ((server.site, server.name, server.state is ServerState.UP) for server in servers),
    )
    yield _build_metric(
        "server_writable",
        "Whether the block server's disk accepts writes.",
        "site server",
        ((server.site, server.name, not server.write_error) for server in servers),
    )
    yield _build_metric(
        "drive_up",
        "Whether the mover answers and its drive works.",
        "mover",
        ((drive.mover, drive.is_reachable and not drive.error) for drive in overview.drives),
    )
    yield _build_metric(
        "link_capacity_bytes_per_second",
        "The configured rate.",
        "site destination",
        ((link.source, link.destination, link.rate) for link in links),
    )
    yield _build_metric(
        "link_reserved_bytes_per_second",
        "The rate that running jobs have reserved.",
        "site destination",
        ((link.source, link.destination, link.reserved_rate) for link in links),
    )


def _collect_health(snapshot: Snapshot) -> Iterator[Metric]:
    problems = list_problems(snapshot)
    critical_count = sum(problem.severity is Severity.CRITICAL for problem in problems)
    yield _build_metric("critical_problems", "The number of critical problems.", "", [(critical_count,)])
    yield _build_metric(
        "problem",
        "Present while `costage admin status` has such a warning.",
        "kind subject severity",
        sorted({(problem.kind, problem.subject, problem.severity, 1) for problem in problems}),
    )
    yield _build_metric(
        "etcd_member_up",
        "Whether the member votes and has a leader.",
        "member",
        ((name, is_voting(member)) for name, member in snapshot.members.items()),
    )


class _SnapshotCollector(Collector):
    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot

    def collect(self) -> Iterator[Metric]:
        overview, sites = self._snapshot.overview, self._snapshot.list_telemetry()
        yield _build_metric("broker_up", "Whether an active broker answers.", "", [(overview is not None,)])
        yield _build_metric(
            "agent_up",
            "Whether the site's agent answers.",
            "site",
            ((site, telemetry is not None) for site, telemetry in self._snapshot.telemetry.items()),
        )
        yield _build_metric(
            "pending_repairs",
            "Replicas that lack a block.",
            "site",
            ((site, telemetry.pending_repair_count) for site, telemetry in sites),
        )
        yield _build_metric(
            "slow_server_bytes_per_second",
            "The rate of a block server whose disk or interface is below half of its normal speed.",
            "site server",
            ((site, server, rate) for site, telemetry in sites for server, rate in telemetry.server_rates.items()),
        )
        yield _build_metric(
            "disk_busy_seconds_total",
            "The time that a block server's disk has worked.",
            "site server",
            ((site, server, time) for site, telemetry in sites for server, time in telemetry.busy_times.items()),
        )
        yield _build_metric(
            "saturated_link_bytes_per_second",
            "The rate of a link that has a backlog.",
            "site destination",
            ((site, other, rate) for site, telemetry in sites for other, rate in telemetry.link_rates.items()),
        )
        yield _build_metric(
            "sent_bytes_total",
            "Payload that a block server has sent to a site.",
            "site server destination",
            (
                (site, server, destination, size)
                for site, telemetry in sites
                for server, sizes in telemetry.sent_sizes.items()
                for destination, size in sizes.items()
            ),
        )
        for index, (name, description) in enumerate(_WORKER_METRICS.items()):
            yield _build_metric(name, description, "site", ((site, each.worker_totals[index]) for site, each in sites))
        yield _build_metric(
            "link_bytes_per_second",
            "The block traffic of the last seconds.",
            "site destination",
            (
                (site, other, self._snapshot.get_link_rate(site, other) or 0.0)
                for site, other in permutations(dict(sites), 2)
            ),
        )
        yield from _collect_health(self._snapshot)
        if overview and (status := self._snapshot.status):
            server_names = {server.name for server in self._snapshot.config.servers}
            yield from _collect_overview(overview, select_servers(status, server_names))


def format_metrics(snapshot: Snapshot) -> bytes:
    return generate_latest(_SnapshotCollector(snapshot))
