"""The progress bars of a job."""

import contextlib
import sys
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING

from costage.model.units import format_size
from costage.protocol.api.job_api import JobView

if TYPE_CHECKING:
    from rich.progress import Progress


class JobProgressBars:
    """Shows staging and tasks on standard error, if that is a terminal. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._display: Progress | None = None
        self._is_enabled = sys.stderr.isatty()

    def draw_bars(self, status: JobView) -> None:
        with self._lock:
            if not self._is_enabled:
                return
            from rich import console, progress

            self._erase_bars()
            display = self._display = progress.Progress(
                progress.TextColumn("{task.description}"),
                progress.BarColumn(),
                progress.TextColumn("{task.fields[text]}"),
                console=console.Console(stderr=True),
                auto_refresh=False,
                transient=True,
                redirect_stdout=False,
                redirect_stderr=False,
            )
            for name, completed, total, format_value in (
                ("staged", status.staged_size, status.total_size, format_size),
                ("tasks", status.completed_task_count, status.task_count, str),
            ):
                text = f"{format_value(completed)} of {format_value(total)}"
                display.add_task(
                    f"job {status.id} {name}", completed=completed, total=total, visible=total > 0, text=text
                )
            display.start()

    @contextlib.contextmanager
    def hide_bars(self) -> Iterator[None]:
        """Let the block write to the terminal. The next `draw_bars` shows them again."""
        with self._lock:
            self._erase_bars()
            yield

    def _erase_bars(self) -> None:
        if self._display:
            self._display.stop()
            self._display = None

    def close(self) -> None:
        with self.hide_bars():
            self._is_enabled = False
