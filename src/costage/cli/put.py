"""`costage put`"""

import contextlib
import hashlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import click

from costage.cli._copies import run_copies
from costage.cli._files import complete_any_path
from costage.cli._output import show_progress
from costage.client.client import Client
from costage.client.copying import COPY_BUFFER_SIZE, has_saved_digest, mark_unsaved_copies, plan_upload
from costage.client.write.batches import upload_small_files
from costage.client.write.output import upload_file
from costage.model.errors import PathExistsError
from costage.protocol.unfinished_outputs import mark_output


@contextlib.contextmanager
def _read_stream(client: Client, source: IO[bytes], path: str) -> Iterator[Iterator[bytes]]:
    """Yield the chunks of `source`. If `path` exists, fail the caller's task unless they are empty or equal to it."""
    digest, size = hashlib.sha256(), 0

    def iterate_chunks() -> Iterator[bytes]:
        nonlocal size
        while data := source.read(COPY_BUFFER_SIZE):
            digest.update(data)
            size += len(data)
            yield data

    try:
        yield (chunks := iterate_chunks())
    except PathExistsError:
        if (task_index := client.session.get_task_index()) is not None:
            entry = client.stat(path)
            is_longer = any(size > entry.size for _ in chunks)
            if is_longer or (size and not has_saved_digest(client, entry.path, digest.digest())):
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
            _read_stream(client, source, path) as chunks,
            client.open(path, "wb" if overwrite else "xb") as output,
        ):
            for data in chunks:
                output.write(data)
            if os.fstat(source.fileno()).st_mode & stat.S_ISVTX:
                output.fsync()
                output.abort()
        return
    copies = plan_upload(client, sources, path, recursive=recursive, overwrite=overwrite)
    files = {copy.entry.path: copy.local_path for copy in copies}
    total_size = sum(copy.entry.size for copy in copies)
    try:
        with show_progress() as update_progress:
            saved_paths = upload_small_files(
                client.session,
                files if len(files) > 1 else {},
                overwrite=overwrite,
                on_progress=lambda count, size: update_progress(f"{count}/{len(copies)} files", size, total_size),
            )
        run_copies(
            [copy for copy in copies if copy.entry.path not in saved_paths],
            lambda copy, on_progress: upload_file(
                client.session, copy.local_path, copy.entry.path, overwrite=overwrite, on_progress=on_progress
            ),
        )
    except PathExistsError:
        mark_unsaved_copies(client, copies)
        raise
