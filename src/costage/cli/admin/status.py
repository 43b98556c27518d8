"""`costage admin status`"""

import time
from collections import defaultdict
from pathlib import Path

import click
import msgspec

from costage.cli._output import print_fields, print_json, print_table
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.client.session import Session
from costage.model.errors import UnavailableError
from costage.model.records import ServerState
from costage.model.units import format_size
from costage.protocol.api.admin_api import ClusterStatus
from costage.protocol.api.monitoring_api import GetHealth, Health

_FAILOVER_TIMEOUT = 8.0


def fetch_health(session: Session) -> Health:
    """An agent that reaches no active broker may be cut off, or have asked during a failover, so ask the others too."""
    request = GetHealth(tuple(server.name for server in session.config.servers))
    health = session.call(request)
    deadline = time.monotonic() + _FAILOVER_TIMEOUT
    for site in [agent.site for agent in session.config.agents if agent.site != health.site]:
        if health.status or time.monotonic() > deadline:
            break
        try:
            health = session.call(request, site=site, timeout=_FAILOVER_TIMEOUT / 4)
        except UnavailableError:
            continue
    return health


def _print_sites(status: ClusterStatus) -> None:
    rows: list[tuple[object, ...]] = [("SITE", "AGENT", "SERVERS UP", "CAPACITY", "USED", "OUTPUTS", "REPAIRS")]
    for site in status.sites:
        servers = [server for server in status.servers if server.site == site.name]
        up_count = sum(server.state is ServerState.UP and not server.write_error for server in servers)
        sizes = map(format_size, (site.capacity, site.used_size, site.output_size))
        agent_state = "up" if site.is_reachable else "unreachable"
        rows.append((site.name, agent_state, f"{up_count}/{len(servers)}", *sizes, site.pending_repair_count))
    print_table(rows)
    click.echo()


def _describe_releases(health: Health) -> dict[str, str]:
    names = defaultdict(list)
    for name, release in health.releases.items():
        if release:
            names[release].append(name)
    version = str(health.cluster_version)
    if names and min(release.latest_version for release in names) > health.cluster_version:
        version += "; finish the upgrade with `costage admin upgrade`"
    fields = {"cluster version": version}
    for release, each in names.items():
        label = f"release {release.name}" + f" (version {release.latest_version})" * (len(names) > 1)
        fields[label] = ", ".join(each) if len(names) > 1 else f"all {len(each)} services that answer"
    return fields


@click.command("status")
@add_config_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def command(config_path: Path, as_json: bool) -> int:
    """Show the cluster's health, and the cause of each problem. The exit status is 1 if there is a warning."""
    session = open_admin_session(config_path)
    health = fetch_health(session)
    if as_json:
        fields = msgspec.structs.asdict(health.status) if health.status else {}
        fields |= {"cluster_version": health.cluster_version, "releases": health.releases}
        print_json(
            fields | {"processes": health.process_counts, "warnings": health.warnings, "notices": health.notices}
        )
        return int(bool(health.warnings))
    fields = {f"{role} up": f"{up_count}/{count}" for role, (up_count, count) in health.process_counts.items() if count}
    if status := health.status:
        _print_sites(status)
        jobs = ", ".join(f"{count} {state}" for state, count in status.job_counts.items() if count) or "none"
        fields |= {"pending recalls": status.pending_recall_count, "jobs": jobs, "broker epoch": status.epoch}
        fields["banned users"] = ", ".join(policy.user for policy in status.user_policies if policy.ban_reason)
    fields |= _describe_releases(health)
    print_fields(fields | {"seen from": health.site, "status page": session.get_status_page_url()})
    for notice in health.notices:
        click.echo(f"notice: {notice}")
    for warning in health.warnings:
        click.echo(f"warning: {warning}")
    return int(bool(health.warnings))
