"""`costage ls`"""

import glob
import posixpath
from collections.abc import Iterator

import click

from costage.cli._files import complete_path, format_locations, format_path
from costage.cli._output import escape_controls, json_option, print_json
from costage.client.client import Client
from costage.model.errors import PathNotFoundError
from costage.model.paths import normalize_path
from costage.model.units import format_size
from costage.protocol.user_api import Entry


def _expand_glob(client: Client, pattern: str) -> Iterator[Entry]:
    from costage.access.filesystem import CostageFileSystem  # Deferred: it imports the data path.

    paths = set(CostageFileSystem().glob(pattern))
    for directory in sorted({posixpath.dirname(path) for path in paths}):
        yield from (entry for entry in client.list_directory(directory) if entry.path in paths)


def _list_entries(client: Client, path: str, recursive: bool) -> Iterator[Entry]:
    try:
        yield from client.list_directory(path, recursive=recursive)
    except PathNotFoundError:
        matches = list(_expand_glob(client, normalize_path(path))) if glob.has_magic(path) else []
        if not matches:
            raise
        for entry in matches:
            yield from (
                client.list_directory(entry.path, recursive=True) if recursive and entry.is_directory else [entry]
            )


@click.command("ls")
@click.argument("paths", metavar="[PATH]...", nargs=-1, shell_complete=complete_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="List all files below PATH.")
@click.option("-1/-l", "--paths-only/--long", help="Print only the paths, as --files-from reads them. Default: --long.")
@json_option
def command(paths: tuple[str, ...], recursive: bool, paths_only: bool, as_json: bool) -> None:
    """List files, with their sizes and where they are cached. Never recalls.

    PATH is a directory, a file or a quoted glob.
    """
    client = Client()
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
            line = f"{size:>8}  {format_locations(entry) or '-':<{location_width}}  {escape_controls(line)}{suffix}"
        click.echo(line)
