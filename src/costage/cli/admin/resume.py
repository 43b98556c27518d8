"""`costage admin resume`"""

from pathlib import Path

import click

from costage.cli.admin._options import add_config_option, open_admin_session
from costage.cli.admin._targets import resolve_targets
from costage.protocol.api.admin_api import SetDraining


@click.command("resume")
@click.argument("servers", metavar="SERVER_OR_HOST...", nargs=-1, required=True)
@add_config_option
def command(servers: tuple[str, ...], config_path: Path) -> None:
    """Return drained block servers to service."""
    session = open_admin_session(config_path)
    servers = resolve_targets(session.config.servers, servers)
    session.call(SetDraining(servers, is_draining=False))
    click.echo(f"Resumed {', '.join(servers)}.")
