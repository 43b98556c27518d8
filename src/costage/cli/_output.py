"""Tables, JSON and progress bars."""

import contextlib
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import click
import msgspec

from costage.model.units import format_count as format_count

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")

ProgressCallback = Callable[[str, int, int], None]
"""Takes a description, the completed bytes and the total bytes."""


def escape_controls(text: str) -> str:
    """Keep other users' names and labels from sending escape sequences to the terminal."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)


def print_message(message: str) -> None:
    print(f"costage: {escape_controls(message)}", file=sys.stderr, flush=True)


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)))


def print_table(rows: Iterable[Sequence[object]]) -> None:
    cells = [[escape_controls(str(value)) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        click.echo("  ".join(map(str.ljust, row, widths)).rstrip())


def print_fields(fields: Mapping[str, object]) -> None:
    """Print the fields that have a value, one a line."""
    print_table((f"{name}:", value) for name, value in fields.items() if value not in (None, ""))


def format_time(timestamp: float | None) -> str:
    return "" if timestamp is None else time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(timestamp))


@contextlib.contextmanager
def show_progress() -> Iterator[ProgressCallback]:
    """Draw a progress bar on standard error, if that is a terminal."""
    if not sys.stderr.isatty():
        yield lambda description, completed, total: None
        return
    from rich import console, progress

    with progress.Progress(
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        progress.DownloadColumn(),
        progress.TransferSpeedColumn(),
        progress.TimeRemainingColumn(),
        console=console.Console(stderr=True, soft_wrap=True),
        transient=True,
        redirect_stdout=False,
    ) as display:
        task = display.add_task("", visible=False)
        yield lambda description, completed, total: display.update(
            task, description=description, completed=completed, total=total, visible=True
        )
