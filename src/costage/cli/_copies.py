"""Running the copies of `get` and `put` in parallel, under one progress bar."""

from collections.abc import Callable
from functools import partial

from costage.cli._output import show_progress
from costage.client.copying import COPY_BUFFER_SIZE, Copy
from costage.client.transfers import ProgressCallback, run_transfers

PARALLEL_COPY_COUNT = 8
PARALLEL_SMALL_COPY_COUNT = 32
"""Round trips, not bandwidth, limit the copies of small files."""
CANCEL_TIMEOUT = 1.0
"""For removing temporary files. The exit of the process ends the remaining copies."""


def run_copies(copies: list[Copy], copy_file: Callable[[Copy, ProgressCallback], object]) -> None:
    """Call `copy_file(copy, on_progress)` for each copy, and raise the first error."""
    sizes = [copy.entry.size for copy in copies]
    thread_count = PARALLEL_COPY_COUNT if max(sizes, default=0) > COPY_BUFFER_SIZE else PARALLEL_SMALL_COPY_COUNT
    total_size = sum(sizes)
    with show_progress() as update_progress:
        run_transfers(
            [partial(copy_file, copy) for copy in copies],
            thread_count,
            lambda file_count, size: update_progress(f"{file_count}/{len(copies)} files", size, total_size),
            CANCEL_TIMEOUT,
        )
