"""`costage rm`"""

import click

from costage.cli._files import complete_path, expand_paths
from costage.client.client import Client
from costage.model.errors import PathIsDirectoryError, PathNotFoundError
from costage.model.paths import is_job_directory, normalize_path


@click.command("rm")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, shell_complete=complete_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="Remove all outputs below a directory.")
def command(paths: tuple[str, ...], recursive: bool) -> None:
    """Remove your outputs. PATH may be a quoted glob. If any PATH is invalid, nothing is removed."""
    client = Client(allow_incomplete=True)
    identity = client.get_identity()
    file_paths, empty_directories = [], []
    for path in paths:
        identity.require_write(normalize_path(path), modify=True)
        if (
            recursive
            and is_job_directory(directory := normalize_path(path))
            and client.is_empty_job_directory(directory)
        ):
            empty_directories.append(directory)
            continue
        for entry in expand_paths(client, [path]):
            if entry.is_directory and not recursive:
                raise PathIsDirectoryError(f"{entry.path} is a directory: use --recursive to remove its files")
            if path.endswith("/") and not entry.is_directory:
                raise PathNotFoundError(f"{path}: not a directory; omit the final slash to remove the file")
            files = client.list_directory(entry.path, recursive=True) if entry.is_directory else [entry]
            file_paths += [file.path for file in files]
    client.remove_outputs(file_paths)
    for directory in empty_directories:
        client.remove_empty_job_directory(directory)
