"""`costage quota`"""

import click

from costage.cli._output import json_option, print_fields, print_json, print_message
from costage.client.client import Client
from costage.model.units import format_duration, format_size


def _format_use(size: int, quota: int | None) -> str:
    return f"{format_size(size)} of {'unlimited' if quota is None else format_size(quota)}"


@click.command("quota")
@json_option
def command(as_json: bool) -> None:
    """Show your limits on outputs, recalls and pins, and your use of them."""
    quota = Client().get_quota()
    if as_json:
        return print_json(quota)
    print_fields(
        {
            "user": quota.user,
            "outputs": _format_use(quota.output_size, quota.output_quota),
            "output lifetime": quota.output_lifetime and format_duration(quota.output_lifetime),
            "reserved by your jobs": format_size(quota.reserved_output_size),
            "free output space of all users": format_size(quota.free_output_size),
            f"recalls in {format_duration(quota.recall_window)}": _format_use(quota.recall_size, quota.recall_quota),
            "pins": _format_use(quota.pin_size, quota.pin_quota),
        }
    )
    for notice in quota.expiry_notices:
        print_message(notice.describe_expiry())
