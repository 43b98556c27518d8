"""`costage cat`"""

import shutil
import sys

import click

from costage.cli._files import complete_path
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE, describe_incomplete_output
from costage.model.paths import is_output_path, normalize_path
from costage.model.units import parse_duration


@click.command("cat")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, shell_complete=complete_path)
@click.option("--timeout", metavar="DURATION", help="Fail if data is unavailable for this long. Default: wait.")
def command(paths: tuple[str, ...], timeout: str | None) -> None:
    """Write files to standard output. Recalls those that are only on tape."""
    client = Client()
    for path in map(normalize_path, paths):
        if is_output_path(path) and not client.stat(path).is_complete:
            print_message(describe_incomplete_output(path))
        with client.open(path, timeout=None if timeout is None else parse_duration(timeout)) as file:
            shutil.copyfileobj(file, sys.stdout.buffer, COPY_BUFFER_SIZE)
    sys.stdout.buffer.flush()
