"""`costage mount`"""

import contextlib
import signal

import click

from costage.client.client import Client


@click.command("mount")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, resolve_path=True))
def command(directory: str) -> None:
    """Show the cluster's files under DIRECTORY, until Ctrl-C or `fusermount3 -u DIRECTORY`."""
    # Deferred, because `costage --help` imports every command.
    from costage.access.mount.operations import serve_mount

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        serve_mount(Client(), directory)
