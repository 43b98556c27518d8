"""`costage cat`"""

import glob
import shutil
import sys
from collections.abc import Iterable

import click

from costage.cli._files import allow_incomplete_option, complete_path, expand_paths, timeout_option
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE, describe_incomplete_output, request_recalls
from costage.model.paths import is_output_path, normalize_path
from costage.protocol.api.user_api import Entry


def _list_entries(client: Client, argument: str) -> Iterable[Entry]:
    if glob.has_magic(path := normalize_path(argument)) or is_output_path(path):
        return expand_paths(client, [argument])
    # An archive file is always complete, so it needs no `stat`.
    return [Entry(path, is_on_tape=True)]


@click.command("cat")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, shell_complete=complete_path)
@allow_incomplete_option
@timeout_option
def command(paths: tuple[str, ...], allow_incomplete: bool, timeout: float | None) -> None:
    """Write files to standard output. Recalls those that are only on tape. PATH may be a quoted glob."""
    client = Client(timeout=timeout, allow_incomplete=allow_incomplete)
    entries = [entry for path in paths for entry in _list_entries(client, path)]
    request_recalls(client, entries)
    for entry in entries:
        if allow_incomplete and not entry.is_complete:
            print_message(describe_incomplete_output(entry.path))
        with client.open(entry.path) as file:
            shutil.copyfileobj(file, sys.stdout.buffer, COPY_BUFFER_SIZE)
    sys.stdout.buffer.flush()
