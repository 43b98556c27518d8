"""`costage put`"""

import contextlib
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

import click

from costage.cli._copies import run_copies
from costage.cli._files import complete_any_path
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE, mark_unsaved_copies, plan_upload
from costage.client.write.output import upload_file
from costage.model.errors import PathExistsError
from costage.protocol.unfinished_outputs import mark_output


@contextlib.contextmanager
def _record_lost_stream(client: Client, path: str) -> Iterator[None]:
    try:
        yield
    except PathExistsError:
        # An empty output is a lock or a marker.
        if (task_index := client.session.get_task_index()) is not None and (entry := client.stat(path)).size:
            mark_output(entry.path, task_index)
        raise


@click.command("put")
@click.argument("sources", metavar="LOCAL...", nargs=-1, required=True, type=Path, shell_complete=complete_any_path)
@click.argument("path", shell_complete=complete_any_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="Copy all files below a directory.")
@click.option("--overwrite", is_flag=True, help="Replace existing outputs.")
def command(sources: tuple[Path, ...], path: str, recursive: bool, overwrite: bool) -> None:
    """Save local files under /outputs/USER/. LOCAL may be - for standard input.

    When the command succeeds, every file is on disk at two sites. A file with the sticky bit, which get sets on the
    copy of an incomplete output, is saved as incomplete.
    """
    client, local = Client(), sources[0]
    if len(sources) == 1 and (str(local) == "-" or local.is_fifo() or local.is_char_device()):
        with (
            click.open_file(local, "rb") as source,
            _record_lost_stream(client, path),
            client.open(path, "wb" if overwrite else "xb") as output,
        ):
            shutil.copyfileobj(source, output, COPY_BUFFER_SIZE)
            if os.fstat(source.fileno()).st_mode & stat.S_ISVTX:
                output.fsync()
                output.abort()
        return
    copies = plan_upload(client, sources, path, recursive=recursive, overwrite=overwrite)
    try:
        run_copies(
            copies,
            lambda copy, on_progress: upload_file(
                client.session, copy.local_path, copy.entry.path, overwrite=overwrite, on_progress=on_progress
            ),
        )
    except PathExistsError:
        mark_unsaved_copies(client, copies)
        raise
