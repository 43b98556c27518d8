"""`costage put`"""

import shutil
from pathlib import Path

import click

from costage.cli._copies import run_copies
from costage.cli._files import complete_path
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE, plan_upload
from costage.client.output import upload_file


@click.command("put")
@click.argument("local", type=click.Path(allow_dash=True, path_type=Path))
@click.argument("path", shell_complete=complete_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="Copy all files below a directory.")
@click.option("--overwrite", is_flag=True, help="Replace existing outputs.")
def command(local: Path, path: str, recursive: bool, overwrite: bool) -> None:
    """Save local files under /outputs/USER/. LOCAL may be - for standard input.

    When the command succeeds, every file is on disk at two sites.
    """
    client = Client()
    if str(local) == "-" or local.is_fifo() or local.is_char_device():
        with click.open_file(local, "rb") as source, client.open(path, "wb" if overwrite else "xb") as output:
            shutil.copyfileobj(source, output, COPY_BUFFER_SIZE)
        return
    run_copies(
        plan_upload(client, local, path, recursive=recursive, overwrite=overwrite),
        lambda copy, on_progress: upload_file(
            client.session, copy.local_path, copy.entry.path, overwrite=overwrite, on_progress=on_progress
        ),
    )
