"""`costage stat`"""

import click

from costage.cli._files import complete_path, timeout_option
from costage.cli._output import format_count, format_time, json_option, print_fields, print_json
from costage.client.client import Client
from costage.model.units import format_size
from costage.protocol.api.user_api import Entry


def _describe_margin(entry: Entry) -> str | None:
    if entry.failure_margin is None or entry.failure_margin < 0:
        return None
    return format_count(entry.failure_margin, "more disk failure")


@click.command("stat")
@click.argument("path", shell_complete=complete_path)
@json_option
@timeout_option
def command(path: str, as_json: bool, timeout: float | None) -> None:
    """Show a file's size, checksum and copies. Never recalls."""
    entry = Client(timeout=timeout).stat(path)
    if as_json:
        print_json(entry)
    elif entry.is_directory:
        print_fields({"path": entry.path, "type": "directory"})
    else:
        print_fields(
            {
                "path": entry.path,
                "type": "file" if entry.is_complete else "incomplete file (saved by fsync, never closed)",
                "size": f"{entry.size} bytes ({format_size(entry.size)})",
                "checksum": entry.checksum,
                "on tape": "yes" if entry.is_on_tape else "no",
                "cached at" if entry.is_on_tape else "saved at": ", ".join(entry.sites) or "no site",
                "survives": _describe_margin(entry),
                "partial result": entry.partial_result and entry.partial_result.reason,
                "owner": entry.owner,
                "saved": format_time(entry.saved_at),
                "expires": format_time(entry.expires_at),
            }
        )
