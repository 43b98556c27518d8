"""A progress bar for work that is not counted in bytes."""

import contextlib
import sys
from collections.abc import Iterator

from costage.cli._output import ProgressCallback


@contextlib.contextmanager
def show_phases() -> Iterator[ProgressCallback]:
    from rich import console, progress

    with progress.Progress(
        console=console.Console(stderr=True), transient=True, disable=not sys.stderr.isatty()
    ) as bar:
        task = bar.add_task("", total=None)
        yield lambda phase, completed, total: bar.update(task, description=phase, completed=completed, total=total)
