"""`costage archive`"""

import click

from costage.cli._files import complete_path
from costage.cli._output import format_time, json_option, print_json, print_message, print_table, show_progress
from costage.client.archiving import ArchiveRequest, describe_archiving
from costage.client.client import Client
from costage.model.tape_writes import TapeRequestState
from costage.model.units import format_size
from costage.protocol.api.tape_api import ArchiveStatus, CancelArchiving


def _print_requests(statuses: list[ArchiveStatus]) -> None:
    rows = [("REQUESTED", "USER", "SOURCE", "DESTINATION", "STATE", "ON TAPE", "REASON")]
    for each in statuses:
        progress = f"{each.tape_file_count}/{each.file_count}, {format_size(each.tape_size)}"
        time = format_time(each.requested_at)
        rows.append((time, each.user, each.source, each.destination, each.state, progress, each.reason))
    print_table(rows)


def _wait_for_request(request: ArchiveRequest) -> ArchiveStatus:
    printed_keys: set[tuple[str, ...]] = set()

    def handle_status(status: ArchiveStatus) -> None:
        report_progress(status.state, status.tape_size, status.total_size)
        # Reasons differ by their paths, and a line for each file would hide the others.
        if (key := (status.state, *(word for word in status.reason.split() if word.isalpha()))) not in printed_keys:
            printed_keys.add(key)
            print_message(describe_archiving(status))

    with show_progress() as report_progress:
        return request.wait(handle_status=handle_status)


@click.command("archive")
@click.argument("source", required=False, shell_complete=complete_path)
@click.argument("destination", required=False, shell_complete=complete_path)
@click.option("--wait", is_flag=True, help="Wait until the files have their archive names.")
@click.option("--cancel", is_flag=True, help="Cancel the request instead. The outputs stay.")
@click.option("--allow-incomplete", is_flag=True, help="Archive the outputs of an unfinished job too.")
@json_option
def command(
    source: str | None, destination: str | None, wait: bool, cancel: bool, allow_incomplete: bool, as_json: bool
) -> int:
    """Move an output, or a directory of outputs, to tape as DESTINATION, such as /data/GROUP/NAME.

    The outputs keep their names until all of them are on tape. Repeat the command to see its progress, or to resume
    after a failure. Without arguments, list your requests.
    """
    if not (source and destination):
        if source is not None or wait or cancel or allow_incomplete:
            raise click.UsageError("expected SOURCE and DESTINATION, or no arguments")
        (print_json if as_json else _print_requests)(Client().list_archive_requests())
        return 0
    client = Client(allow_incomplete=allow_incomplete)
    if cancel:
        status = client.session.call(CancelArchiving(source, destination))
    else:
        request = client.archive(source, destination)
        status = _wait_for_request(request) if wait else request.last_status
    if as_json:
        print_json(status)
    print_message(describe_archiving(status))
    if cancel:
        return int(status.state is TapeRequestState.COMPLETED)
    return int(status.state in (TapeRequestState.FAILED, TapeRequestState.CANCELLED))
