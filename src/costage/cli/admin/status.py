"""`costage admin status`"""

from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from costage.cli._output import format_count, print_fields, print_json, print_table
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.model.config import ClusterConfig
from costage.model.records import ServerState
from costage.model.units import format_duration, format_size
from costage.protocol.admin_api import ClusterStatus, GetClusterStatus


def _find_warnings(config: ClusterConfig, status: ClusterStatus) -> Iterator[str]:
    yield from (f"the agent of {site.name} is unreachable" for site in status.sites if not site.is_reachable)
    yield from (f"{site} may still serve replaced or removed archive files" for site in status.stale_catalog_sites)
    yield from (f"jobs at {site.name}: {site.compute_error}" for site in status.sites if site.compute_error)
    yield from (f"{server.name} is {server.state}" for server in status.servers if server.state is not ServerState.UP)
    yield from (f"the disk of {server.name}: {server.write_error}" for server in status.servers if server.write_error)
    yield from (f"{server.name} is draining" for server in status.servers if server.is_draining)
    for name, remaining_time in status.maintenance_times.items():
        yield f"{name} is in maintenance for another {format_duration(remaining_time)}"
    for site in status.sites:
        if site.underprotected_count:
            yield f"{site.name} has yet to restripe {format_count(site.underprotected_count, 'replica')} for safety"
    known_names = {server.name for server in status.servers}
    for name in sorted(known_names - {server.name for server in config.servers}):
        yield f"{name} is not in the configuration, but does not yet count as lost"
    yield from (f"{server.name} has never reported" for server in config.servers if server.name not in known_names)
    yield from (f"{mover.name} is unavailable" for mover in config.movers if mover.name not in status.reachable_movers)
    if status.unsearched_servers is not None:
        yield "the broker is searching the block servers for outputs that its state lacks"
        for name in status.unsearched_servers:
            yield f"the search awaits {name}; if it never returns, run `costage admin drain {name}`"
    if status.under_replicated_output_count:
        yield f"{format_count(status.under_replicated_output_count, 'output')} at fewer than two sites"
    for output in status.endangered_outputs:
        health = "has a block that no available disk holds"
        if output.failure_margin >= 0:
            sites = ", ".join(output.sites) or "no single site"
            health = f"is whole at {sites} and survives {format_count(output.failure_margin, 'more disk failure')}"
        yield f"{output.path} {health}; {output.repair_status}"


@click.command("status")
@add_config_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def command(config_path: Path, as_json: bool) -> None:
    """Show the sites, servers, drives and jobs, as the active broker sees them."""
    session = open_admin_session(config_path)
    status = session.call(GetClusterStatus())
    # The control state keeps the record of a server that was stopped and removed from the configuration.
    names = {server.name for server in session.config.servers}
    servers = [server for server in status.servers if server.name in names or server.state is not ServerState.LOST]
    status = msgspec.structs.replace(status, servers=servers)
    warnings = list(_find_warnings(session.config, status))
    if as_json:
        print_json(msgspec.structs.asdict(status) | {"warnings": warnings})
        return
    rows: list[tuple[object, ...]] = [("SITE", "AGENT", "SERVERS UP", "CAPACITY", "USED", "OUTPUTS", "REPAIRS")]
    for site in status.sites:
        servers = [server for server in status.servers if server.site == site.name]
        up_count = sum(server.state is ServerState.UP and not server.write_error for server in servers)
        sizes = map(format_size, (site.capacity, site.used_size, site.output_size))
        agent_state = "up" if site.is_reachable else "unreachable"
        rows.append((site.name, agent_state, f"{up_count}/{len(servers)}", *sizes, site.pending_repair_count))
    print_table(rows)
    click.echo()
    print_fields(
        {
            "drives up": f"{len(status.reachable_movers)}/{len(session.config.movers)}",
            "pending recalls": status.pending_recall_count,
            "jobs": ", ".join(f"{count} {state}" for state, count in status.job_counts.items() if count) or "none",
            "broker epoch": status.epoch,
        }
    )
    for warning in warnings:
        click.echo(f"warning: {warning}")
