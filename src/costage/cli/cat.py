"""`costage cat`"""

import glob
import shutil
import sys
from collections.abc import Iterable, Iterator

import click

from costage.cli._files import complete_path, expand_paths
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE, describe_incomplete_output
from costage.model.paths import is_output_path, normalize_path
from costage.model.units import parse_duration


def _list_paths(client: Client, arguments: Iterable[str]) -> Iterator[str]:
    for argument in map(normalize_path, arguments):
        if not glob.has_magic(argument) and not is_output_path(argument):
            yield argument
            continue
        for entry in expand_paths(client, [argument]):
            if not entry.is_complete:
                print_message(describe_incomplete_output(entry.path))
            yield entry.path


@click.command("cat")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, shell_complete=complete_path)
@click.option("--timeout", metavar="DURATION", help="Fail if data is unavailable for this long. Default: wait.")
def command(paths: tuple[str, ...], timeout: str | None) -> None:
    """Write files to standard output. Recalls those that are only on tape. PATH may be a quoted glob."""
    client = Client()
    for path in _list_paths(client, paths):
        with client.open(path, timeout=None if timeout is None else parse_duration(timeout)) as file:
            shutil.copyfileobj(file, sys.stdout.buffer, COPY_BUFFER_SIZE)
    sys.stdout.buffer.flush()
