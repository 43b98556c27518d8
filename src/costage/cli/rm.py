"""`costage rm`"""

from concurrent.futures import ThreadPoolExecutor

import click

from costage.cli._files import complete_path
from costage.client.client import Client
from costage.model.errors import PathIsDirectoryError
from costage.model.paths import normalize_path

PARALLEL_REQUEST_COUNT = 16


@click.command("rm")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, shell_complete=complete_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="Remove all outputs below a directory.")
def command(paths: tuple[str, ...], recursive: bool) -> None:
    """Remove your outputs. If any PATH is invalid, nothing is removed."""
    client = Client()
    identity = client.get_identity()
    file_paths = []
    for path in map(normalize_path, paths):
        identity.require_write(path, modify=True)
        if client.stat(path).is_directory and not recursive:
            raise PathIsDirectoryError(f"{path} is a directory: use --recursive to remove its files")
        file_paths += [entry.path for entry in client.list_directory(path, recursive=True)]
    with ThreadPoolExecutor(PARALLEL_REQUEST_COUNT) as executor:
        list(executor.map(client.remove_output, dict.fromkeys(file_paths)))
