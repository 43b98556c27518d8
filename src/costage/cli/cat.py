"""`costage cat`"""

import shutil
import sys

import click

from costage.cli._files import complete_path
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE
from costage.model.units import parse_duration


@click.command("cat")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, shell_complete=complete_path)
@click.option("--timeout", metavar="DURATION", help="Fail if data is unavailable for this long. Default: wait.")
def command(paths: tuple[str, ...], timeout: str | None) -> None:
    """Write files to standard output. Recalls those that are only on tape."""
    client = Client()
    for path in paths:
        with client.open(path, timeout=None if timeout is None else parse_duration(timeout)) as file:
            shutil.copyfileobj(file, sys.stdout.buffer, COPY_BUFFER_SIZE)
    sys.stdout.buffer.flush()
