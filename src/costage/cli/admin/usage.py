"""`costage admin usage`"""

import datetime
from collections.abc import Callable
from pathlib import Path

import click
import msgspec

from costage.cli._output import escape_controls, format_time, json_option, print_json, print_message, print_table
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.client.session import Session
from costage.model.errors import UnavailableError
from costage.model.units import format_size
from costage.protocol.api.usage_api import FileUsage, GetUsageTotals, ListFileUsage, UserUsage

_TIMEOUT = 10.0


def _query_agents(session: Session, query_site: Callable[[str], None]) -> int:
    exit_status = 0
    for agent in session.config.agents:
        try:
            query_site(agent.site)
        except UnavailableError as error:
            print_message(f"the result lacks the records of {agent.site}: {error}")
            exit_status = 1
    return exit_status


def _format_record(record: FileUsage, site: str, as_json: bool) -> str:
    if as_json:
        fields = {"content_id": f"{record.content_id:016x}", "site": site if record.action == "read" else None}
        return msgspec.json.encode(msgspec.structs.asdict(record) | fields).decode()
    columns = (
        format_time(record.time),
        record.action,
        record.user,
        record.job_id or "-",
        record.size,
        record.path or "-",
    )
    return escape_controls("  ".join(map(str, columns)))


def _print_records(session: Session, user: str | None, first_day: int, as_json: bool) -> int:
    def print_pages(site: str) -> None:
        cursor: int | None = 0
        while cursor is not None:
            page = session.call(ListFileUsage(user, first_day, cursor), site=site, timeout=_TIMEOUT)
            click.echo("".join(f"{_format_record(record, site, as_json)}\n" for record in page.records), nl=False)
            cursor = page.cursor

    return _query_agents(session, print_pages)


def _print_totals(session: Session, user: str | None, first_day: int, as_json: bool) -> int:
    totals = {user: UserUsage(user)} if user else {}

    def add_totals(site: str) -> None:
        for usage in session.call(GetUsageTotals(user, first_day), site=site, timeout=_TIMEOUT):
            total = totals.setdefault(usage.user, UserUsage(usage.user))
            for name in UserUsage.__struct_fields__[1:]:
                setattr(total, name, getattr(total, name) + getattr(usage, name))

    exit_status = _query_agents(session, add_totals)
    usages = [totals[name] for name in sorted(totals)]
    if as_json:
        print_json(usages)
    else:
        rows = (
            (
                each.user,
                each.read_file_count,
                format_size(each.read_size),
                each.saved_file_count,
                format_size(each.saved_size),
            )
            for each in usages
        )
        print_table([("USER", "FILES READ", "READ", "FILES SAVED", "SAVED"), *rows])
    return exit_status


@click.command("usage")
@click.option("--user", metavar="NAME", help="Only this user.")
@click.option("--since", metavar="DATE", type=click.DateTime(["%Y-%m-%d"]), help="The first UTC day, as YYYY-MM-DD.")
@click.option("--files", is_flag=True, help="List the files of the last 31 days instead; with --json, as JSON Lines.")
@json_option
@add_config_option
def command(user: str | None, since: datetime.datetime | None, files: bool, as_json: bool, config_path: Path) -> int:
    """Show how much each user has read and saved."""
    first_day = (since - datetime.datetime(1970, 1, 1)).days if since else 0
    return (_print_records if files else _print_totals)(open_admin_session(config_path), user, first_day, as_json)
