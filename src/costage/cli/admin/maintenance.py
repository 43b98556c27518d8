"""`costage admin maintenance`"""

from pathlib import Path

import click

from costage.cli._output import print_message
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.cli.admin._targets import resolve_targets
from costage.model.units import format_duration, parse_duration
from costage.protocol.api.admin_api import SetMaintenance


@click.command("maintenance")
@click.argument("targets", metavar="HOST_OR_SITE...", nargs=-1, required=True)
@add_config_option
@click.option("--for", "duration_text", metavar="DURATION", required=True, help="Such as 2h. 0s ends the maintenance.")
def command(targets: tuple[str, ...], config_path: Path, duration_text: str) -> None:
    """Announce a reboot or a downtime, so that no data is moved, deleted or recalled again because of it."""
    duration, session = parse_duration(duration_text), open_admin_session(config_path)
    names = resolve_targets([*session.config.servers, *session.config.movers], targets)
    for warning in session.call(SetMaintenance(names, duration)):
        print_message(f"warning: {warning}")
    period = f"lasts {format_duration(duration)}" if duration else "has ended"
    click.echo(f"The maintenance of {', '.join(targets)} {period}.")
