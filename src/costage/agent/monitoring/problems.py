"""The one definition of what is wrong with a cluster, for `admin status`, the status page and the alert rules."""

from collections import defaultdict
from collections.abc import Collection, Iterator

from costage.agent.monitoring.snapshot import Snapshot
from costage.model.disk_monitor import describe_slow_disk
from costage.model.records import Server, ServerState
from costage.model.units import format_count, format_duration, format_rate, format_size
from costage.protocol.api.admin_api import ClusterStatus
from costage.protocol.api.monitoring_api import Overview, Problem, Severity
from costage.store.etcd.client import BACKEND_QUOTA, StatusReply

_FULL_FRACTION = 0.9


def select_servers(status: ClusterStatus, configured_names: Collection[str]) -> list[Server]:
    """The control state keeps the record of a server that was stopped and removed from the configuration."""
    return [each for each in status.servers if each.name in configured_names or each.state is not ServerState.LOST]


def is_voting(member: StatusReply | str) -> bool:
    return isinstance(member, StatusReply) and bool(member.leader) and not member.is_learner


def _check_site_contact(snapshot: Snapshot) -> Iterator[Problem]:
    config = snapshot.config
    for site in (site for site, telemetry in snapshot.telemetry.items() if not telemetry):
        replies = [not isinstance(snapshot.members[each.name], str) for each in config.etcd if each.site == site]
        replies += [bool(snapshot.brokers[each.name]) for each in config.brokers if each.site == site]
        if snapshot.status:
            replies += [each.is_reachable for each in snapshot.status.servers if each.site == site]
        if replies and not any(replies):
            yield Problem("site", site, f"the site {site} is down or cut off: none of its services answers")


def _check_etcd(snapshot: Snapshot) -> Iterator[Problem]:
    if 2 * (count := sum(map(is_voting, snapshot.members.values()))) <= len(snapshot.members):
        message = f"etcd has no quorum: {count} of {len(snapshot.members)} members answer and have a leader"
        yield Problem("etcd", "quorum", message, Severity.CRITICAL)
    for name, member in snapshot.members.items():
        if isinstance(member, str):
            yield Problem("etcd", name, f"{name} is down: {member}")
        elif name in snapshot.slow_members:
            yield Problem("slow", name, describe_slow_disk(name))
        elif member.errors:
            yield Problem("etcd", name, f"{name} reports {'; '.join(member.errors)}")
        elif member.is_learner:
            yield Problem("etcd", name, f"{name} is catching up, and has no vote")
        elif member.db_size > _FULL_FRACTION * BACKEND_QUOTA:
            sizes = f"{format_size(member.db_size)} of {format_size(BACKEND_QUOTA)}"
            yield Problem("etcd", name, f"the database of {name} has {sizes}: run `etcdctl defrag`")


def _check_processes(snapshot: Snapshot) -> Iterator[Problem]:
    if not snapshot.status:
        yield Problem("broker", "active", "no broker answers as the active one", Severity.CRITICAL)
    for name, broker in snapshot.brokers.items():
        if not broker:
            yield Problem("broker", name, f"{name} does not answer")
        elif broker.recovery_obstacle:
            yield Problem("restore", name, broker.recovery_obstacle, Severity.CRITICAL)
        elif snapshot.status and not broker.is_following:
            yield Problem("broker", name, f"{name} does not follow etcd, so it cannot take over")
        elif broker.missing_segment_count:
            yield Problem("broker", name, f"{name} lacks {format_count(broker.missing_segment_count, 'segment')}")
        if broker and broker.impairments:
            yield Problem("slow", name, "; ".join(broker.impairments))
    silent_sites = {site.name for site in snapshot.status.sites if not site.is_reachable} if snapshot.status else set()
    for site, telemetry in snapshot.telemetry.items():
        if not telemetry:
            yield Problem("agent", site, f"the agent of {site} is unreachable")
        elif site in silent_sites:
            yield Problem(
                "agent", site, f"the agent of {site} runs, but does not reach the active broker", is_missing_report=True
            )
        elif snapshot.status and not telemetry.is_following:
            yield Problem("agent", site, f"the agent of {site} does not follow etcd, so it starts no job and no repair")
        for message in telemetry.host_warnings if telemetry else ():
            yield Problem("host", site, f"on the agent's host at {site}, {message}")
        for other in telemetry.slow_sites if telemetry else ():
            yield Problem(
                "slow", f"{site} to {other}", f"the path from {site} to the servers of {other} is slow or cut"
            )
    for name, error in snapshot.gateway_errors.items():
        if error:
            yield Problem("gateway", name, f"{name} is down: {error}")


def _check_servers(snapshot: Snapshot, status: ClusterStatus, configured_names: Collection[str]) -> Iterator[Problem]:
    rates = {name: rate for _, telemetry in snapshot.list_telemetry() for name, rate in telemetry.server_rates.items()}
    hosts: defaultdict[tuple[str, str], list[Server]] = defaultdict(list)
    for server in select_servers(status, configured_names):
        hosts[server.site, server.failure_domain].append(server)
    for (site, host), servers in hosts.items():
        times = [status.maintenance_times.get(server.name, 0.0) for server in servers]
        severity = Severity.INFO if all(times) else Severity.WARNING
        if names := ", ".join(server.name for server in servers if server.name in status.maintenance_times):
            message = f"the maintenance of {names} lasts another {format_duration(round(max(times)))}"
            is_up = all(server.state is ServerState.UP for server in servers)
            yield Problem("maintenance", host, message, Severity.INFO, is_notice=is_up)
        if is_down := len(servers) > 1 and not any(server.is_reachable for server in servers):
            names = ", ".join(f"{server.name} is {server.state}" for server in servers)
            yield Problem("host", host, f"no server of the host {host} at {site} answers: {names}", severity)
        for server in servers:
            name = server.name
            if server.state is not ServerState.UP and not is_down:
                severity = Severity.INFO if name in status.maintenance_times else Severity.WARNING
                yield Problem("server", name, f"{name} is {server.state}", severity)
            if server.write_error:
                yield Problem("disk", name, f"the disk of {name}: {server.write_error}")
            if name in rates and name not in status.slow_disks:
                speeds = f"{format_rate(rates[name])} of {format_rate(server.rate)}"
                yield Problem("disk", name, f"the disk or interface of {name} is slow: {speeds}")
            if server.is_draining:
                yield Problem("maintenance", name, f"{name} is draining", Severity.INFO)
            if name not in configured_names:
                yield Problem("server", name, f"{name} is not in the configuration, but does not yet count as lost")
    for name in sorted(set(configured_names).difference(server.name for server in status.servers)):
        yield Problem("server", name, f"{name} has never reported")


def _check_tape(overview: Overview, status: ClusterStatus) -> Iterator[Problem]:
    for drive in overview.drives:
        name = drive.mover
        if remaining_time := status.maintenance_times.get(name):
            message = f"the maintenance of {name} lasts another {format_duration(round(remaining_time))}"
            yield Problem("maintenance", name, message, Severity.INFO, is_notice=drive.is_reachable)
        elif not drive.is_reachable:
            yield Problem("tape", name, f"{name} is unavailable", is_missing_report=True)
        if drive.error:
            yield Problem("tape", name, f"{name} is out of service: {drive.error}")
        if drive.spool_size > _FULL_FRACTION * drive.spool_capacity:
            sizes = f"{format_size(drive.spool_size)} of {format_size(drive.spool_capacity)}"
            yield Problem("spool", name, f"the spool of {name} has {sizes}, which block servers have yet to take")
        if drive.deferred_count:
            recalls = format_count(drive.deferred_count, "recall")
            yield Problem("tape", name, f"the tape service defers {recalls} of {name}: see `costage admin recalls`")
    if count := overview.failed_file_count:
        files = format_count(count, "archive file")
        yield Problem("unreadable", "tape", f"{files} cannot be read from tape: see `costage admin recalls`")


def _check_sites(overview: Overview, status: ClusterStatus) -> Iterator[Problem]:
    for name in status.stale_catalog_sites:
        yield Problem(
            "agent", name, f"{name} may still serve replaced or removed archive files", is_missing_report=True
        )
    for site in status.sites:
        if site.compute_error:
            yield Problem("compute", site.name, f"jobs at {site.name}: {site.compute_error}")
        if site.underprotected_count:
            replicas = format_count(site.underprotected_count, "replica")
            yield Problem("redundancy", site.name, f"{site.name} has yet to restripe {replicas} for safety")
    for each in overview.sites:
        if each.output_size > _FULL_FRACTION * each.output_limit:
            sizes = f"{format_size(each.output_size)} of {format_size(each.output_limit)}"
            yield Problem("space", each.name, f"outputs at {each.name} use {sizes}: see `costage admin quota`")
        if each.unreadable_count:
            replicas = format_count(each.unreadable_count, "replica")
            message = f"up to {replicas} at {each.name} cannot be read until its servers return"
            yield Problem("unreadable", each.name, message)


def _check_outputs(status: ClusterStatus) -> Iterator[Problem]:
    if status.needs_salvage:
        yield Problem("restore", "salvage", "the control state may lack outputs: run `costage admin salvage`")
    elif status.unsearched_servers is not None:
        yield Problem("restore", "search", "the broker is searching the block servers for outputs that its state lacks")
    for name in status.unsearched_servers or ():
        yield Problem(
            "restore", name, f"the search awaits {name}; if it never returns, run `costage admin drain {name}`"
        )
    for site in status.sites:
        servers = (each for each in status.servers if each.site == site.name and each.name in status.unverified_servers)
        if names := ", ".join(server.name for server in servers if server.name not in status.maintenance_times):
            yield Problem(
                "redundancy",
                f"{site.name} disks",
                f"no agent has verified the present disks of {names}",
                is_missing_report=True,
            )
    if status.has_unexamined_outputs:
        yield Problem(
            "redundancy",
            "scan",
            "the broker has yet to check that every output is at two sites",
            is_missing_report=True,
        )
    if count := status.under_replicated_output_count:
        yield Problem("redundancy", "outputs", f"{format_count(count, 'output')} at fewer than two sites")
    if count := sum(output.failure_margin < 0 for output in status.endangered_outputs):
        message = f"no available disk holds some block of at least {format_count(count, 'output')}"
        yield Problem("unreadable", "outputs", message, Severity.CRITICAL)


def describe_endangered_outputs(status: ClusterStatus) -> Iterator[str]:
    """These name users' paths, so only administrators see them."""
    for output in status.endangered_outputs:
        health = "has a block that no available disk holds"
        if output.failure_margin >= 0:
            sites = ", ".join(output.sites) or "no single site"
            health = f"is whole at {sites} and survives {format_count(output.failure_margin, 'more disk failure')}"
        yield f"{output.path} {health}; {output.repair_status}"


def list_problems(snapshot: Snapshot, server_names: Collection[str] = ()) -> list[Problem]:
    """Return the most severe first. `server_names` defaults to the servers of the agent's configuration."""
    problems = [*_check_site_contact(snapshot), *_check_etcd(snapshot), *_check_processes(snapshot)]
    if (overview := snapshot.overview) and (status := snapshot.status):
        configured_names = set(server_names or (server.name for server in snapshot.config.servers))
        problems += _check_servers(snapshot, status, configured_names)
        problems += [Problem("slow", name, describe_slow_disk(name)) for name in status.slow_disks]
        problems += [*_check_tape(overview, status), *_check_sites(overview, status), *_check_outputs(status)]
        if overview.is_new_term and any(problem.is_missing_report for problem in problems):
            problems = [problem for problem in problems if not problem.is_missing_report]
            problems.append(
                Problem("broker", "active", "a broker has just become active, and awaits its first reports")
            )
    return sorted(problems, key=lambda problem: list(Severity).index(problem.severity))
