"""`costage pins`"""

import click

from costage.cli._output import format_time, json_option, print_json, print_message, print_table
from costage.client.client import Client
from costage.model.units import format_size
from costage.protocol.api.job_api import JobView

_HEADER = ("JOB", "NAME", "USER", "SITE", "SIZE", "UNTIL", "DATASET")


def _format_row(pin: JobView) -> tuple[object, ...]:
    end = format_time(pin.pinned_until) or pin.state
    return pin.id, pin.name or "-", pin.user, pin.site, format_size(pin.total_size), end, pin.dataset


@click.command("pins")
@click.option("--user", help="Only the pins of this user.")
@json_option
def command(user: str | None, as_json: bool) -> None:
    """List the pins of `stage --pin`, also those that are still staging."""
    pins = [job.last_status for job in Client().list_pins(user=user)]
    if as_json:
        print_json(pins)
    elif pins:
        print_table([_HEADER, *map(_format_row, pins)])
    else:
        print_message("no pins")
