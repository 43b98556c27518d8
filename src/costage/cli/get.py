"""`costage get`"""

import click

from costage.cli._copies import run_copies
from costage.cli._files import allow_incomplete_option, complete_any_path, expand_paths, timeout_option
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.copying import (
    describe_incomplete_output,
    download_file,
    mark_unfinished_download,
    plan_download,
    request_recalls,
)
from costage.client.reservation_monitor import refuse_read
from costage.protocol.user_api import build_incomplete_error


@click.command("get")
@click.argument("arguments", metavar="PATH... [LOCAL]", nargs=-1, required=True, shell_complete=complete_any_path)
@click.option("-r", "-R", "--recursive", is_flag=True, help="Copy all files below a directory.")
@click.option("-n", "--no-clobber", is_flag=True, help="Skip existing local files; resumes an interrupted copy.")
@allow_incomplete_option
@timeout_option
def command(
    arguments: tuple[str, ...], recursive: bool, no_clobber: bool, allow_incomplete: bool, timeout: float | None
) -> None:
    """Copy files to the local disk, as cp does. PATH may be a quoted glob. After a single PATH, LOCAL is optional.

    A local file appears, or is replaced, only when all of it has been verified. The copy of an incomplete output has
    the sticky bit, and put keeps it incomplete.
    """
    client = Client(timeout=timeout, allow_incomplete=allow_incomplete)
    *paths, local = arguments if len(arguments) > 1 else (*arguments, ".")
    entries = list(expand_paths(client, paths))
    copies = plan_download(client, entries, local, recursive=recursive)
    copies = [copy for copy in copies if not (no_clobber and copy.local_path.exists())]
    for path in (copy.entry.path for copy in copies if not copy.entry.is_complete):
        if not allow_incomplete:
            refuse_read(client.session, path, build_incomplete_error(path))
        print_message(describe_incomplete_output(path))
    request_recalls(client, [copy.entry for copy in copies])
    with mark_unfinished_download(entries, local):
        run_copies(
            copies,
            lambda copy, on_progress: download_file(
                client, copy, on_progress, allow_incomplete=not copy.entry.is_complete
            ),
        )
