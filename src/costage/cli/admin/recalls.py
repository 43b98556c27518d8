"""`costage admin recalls`"""

from pathlib import Path

import click

from costage.cli._output import format_count, format_time, json_option, print_json, print_table
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.protocol.api.tape_api import ListRecalls, RetryRecalls


@click.command("recalls")
@click.option("--retry", is_flag=True, help="Clear the listed failures, so that the next read recalls each file again.")
@json_option
@add_config_option
def command(retry: bool, as_json: bool, config_path: Path) -> None:
    """List the files that failed as missing or corrupt, and the recalls that wait for the tape service."""
    session = open_admin_session(config_path)
    overview, cleared_count = session.call(ListRecalls()), 0
    latest_failed_at = max((each.failed_at or 0.0 for each in overview.failed), default=0.0)
    while retry and (batch_size := session.call(RetryRecalls(latest_failed_at))):
        cleared_count += batch_size
    if as_json:
        print_json(overview)
        return
    print_table(
        [
            *(("failed", each.path, f"{format_time(each.failed_at)}: {each.message}") for each in overview.failed),
            *(("deferred", each.path, each.message) for each in overview.deferred),
            *(("out of service", name, message) for name, message in overview.mover_errors.items()),
        ]
    )
    pending = f"{format_count(overview.pending_count, 'pending recall')}, {len(overview.deferred):,} deferred"
    click.echo(f"{pending}; {format_count(len(overview.failed), 'failed file')}.")
    if retry:
        click.echo(f"Cleared {format_count(cleared_count, 'failure')}. A job that failed needs `costage retry`.")
