"""`costage ls`"""

import glob
from collections.abc import Iterator

import click

from costage.cli._file_list import quote_path
from costage.cli._files import complete_path, expand_paths, format_locations, format_path, timeout_option
from costage.cli._output import escape_controls, format_time, json_option, print_json
from costage.client.client import Client
from costage.model.paths import normalize_path
from costage.model.units import format_size
from costage.protocol.api.user_api import Entry


def _list_entries(client: Client, path: str, recursive: bool) -> Iterator[Entry]:
    if not glob.has_magic(path):
        yield from client.list_directory(path, recursive=recursive)
        return
    for entry in expand_paths(client, [path]):
        is_listed = entry.is_directory and (recursive or entry.path == normalize_path(path))
        yield from client.list_directory(entry.path, recursive=recursive) if is_listed else [entry]


@click.command("ls")
@click.argument("paths", metavar="[PATH]...", nargs=-1, shell_complete=complete_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="List all files below PATH.")
@click.option("-1/-l", "--paths-only/--long", help="Print only the paths, as --files-from reads them. Default: --long.")
@click.option("-h", "-a", is_flag=True, hidden=True, expose_value=False)  # The defaults, as in `ls -lha`.
@json_option
@timeout_option
def command(paths: tuple[str, ...], recursive: bool, paths_only: bool, as_json: bool, timeout: float | None) -> None:
    """List files, with their sizes and where they are cached. Never recalls.

    PATH is a directory, a file or a quoted glob.
    """
    client = Client(timeout=timeout, allow_incomplete=True)
    entries = (entry for path in paths or ["/"] for entry in _list_entries(client, path, recursive))
    if as_json:
        print_json(list(entries))
        return
    # A fixed width lets a listing of millions of files stream.
    location_width = len(",".join({server.site for server in client.session.config.servers} | {"tape"}))
    for entry in entries:
        line = format_path(entry)
        if not paths_only:
            size = "-" if entry.is_directory else format_size(entry.size)
            suffix = "" if entry.is_complete else "  (incomplete)"
            suffix += "  (unfinished job)" if entry.partial_result and entry.partial_result.job_id else ""
            suffix += f"  (expires {format_time(entry.expires_at)})" if entry.expires_at else ""
            line = f"{size:>8}  {format_locations(entry) or '-':<{location_width}}  {escape_controls(line)}{suffix}"
        click.echo(quote_path(line) if paths_only else line)
