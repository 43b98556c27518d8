"""`costage get`"""

import contextlib
import signal
import threading
from collections.abc import Iterator, Sequence

import click

from costage.cli._copies import run_copies
from costage.cli._files import allow_incomplete_option, complete_any_path, expand_paths, timeout_option
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.copying import (
    Copy,
    describe_incomplete_output,
    download_file,
    mark_unfinished_download,
    plan_download,
    remove_temporary_files,
    request_recalls,
)
from costage.client.reservation_monitor import refuse_read
from costage.protocol.api.user_api import build_incomplete_error


@contextlib.contextmanager
def _clean_up_after_failure(copies: Sequence[Copy]) -> Iterator[None]:
    """Remove this process's temporary files if the block fails. SIGTERM and SIGHUP end the process only after that."""
    received_number = 0

    def interrupt_copies(signal_number: int, _: object) -> None:
        nonlocal received_number
        if not received_number:
            received_number = signal_number
            raise KeyboardInterrupt

    # Only the main thread can set handlers, and `nohup` ignores SIGHUP.
    candidates = (signal.SIGTERM, signal.SIGHUP) if threading.current_thread() is threading.main_thread() else ()
    signal_numbers = [each for each in candidates if signal.getsignal(each) == signal.SIG_DFL]
    try:
        for signal_number in signal_numbers:
            signal.signal(signal_number, interrupt_copies)
        yield
    except BaseException:
        # A cancelled download that waits for data does not remove its file.
        remove_temporary_files((copy.local_path for copy in copies), include_own=True)
        raise
    finally:
        for signal_number in signal_numbers:
            signal.signal(signal_number, signal.SIG_DFL)
        if received_number:
            signal.raise_signal(received_number)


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
    remove_temporary_files(copy.local_path for copy in copies)
    copies = [copy for copy in copies if not (no_clobber and copy.local_path.exists())]
    for path in (copy.entry.path for copy in copies if not copy.entry.is_complete):
        if not allow_incomplete:
            refuse_read(client.session, path, build_incomplete_error(path))
        print_message(describe_incomplete_output(path))
    request_recalls(client, [copy.entry for copy in copies])
    with mark_unfinished_download(entries, local), _clean_up_after_failure(copies):
        run_copies(
            copies,
            lambda copy, on_progress: download_file(
                client, copy, on_progress, allow_incomplete=not copy.entry.is_complete
            ),
        )
