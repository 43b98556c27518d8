"""`costage mount`"""

import contextlib
import gc
import os
import signal
from typing import Any

import click

from costage.cli._files import allow_incomplete_option
from costage.client.client import Client
from costage.model.processes import raise_descriptor_limit


@click.command("mount")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, resolve_path=True))
@click.option("--direct-io", is_flag=True, help="Bypass the page cache: faster for large reads, slower for small ones.")
@allow_incomplete_option
@click.option("--share", "shares", type=(int, int, int), multiple=True, hidden=True)
@click.option("--has-tasks", is_flag=True, hidden=True)
def command(directory: str, allow_incomplete: bool, **options: Any) -> None:
    """Show the cluster's files under DIRECTORY, until Ctrl-C or `fusermount3 -u DIRECTORY`."""
    # Deferred, because `costage --help` imports every command.
    from costage.access.mount.operations import serve_mount

    # NumPy only sorts and searches here, and its idle BLAS threads would spin for 0.5 s of CPU time.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    raise_descriptor_limit()
    # A full collection of the imported objects would delay a reply by tens of milliseconds.
    gc.freeze()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        serve_mount(Client(allow_incomplete=allow_incomplete), directory, **options)
