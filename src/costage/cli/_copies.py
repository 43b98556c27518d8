"""Running the copies of `get` and `put` in parallel, under one progress bar."""

import queue
import threading
from collections.abc import Callable

from costage.cli._output import show_progress
from costage.client.copying import COPY_BUFFER_SIZE, Copy

PARALLEL_COPY_COUNT = 8
PARALLEL_SMALL_COPY_COUNT = 32
"""Round trips, not bandwidth, limit the copies of small files."""
CLEANUP_TIMEOUT = 1.0


class _CopyCancelledError(Exception):
    pass


def run_copies(copies: list[Copy], copy_file: Callable[[Copy, Callable[[int], None]], object]) -> None:
    """Call `copy_file(copy, on_progress)` for each copy, and raise the first error."""
    pending_copies = iter(copies)
    # A byte count, None for a finished file, or an error.
    events: queue.SimpleQueue[int | Exception | None] = queue.SimpleQueue()
    is_cancelled = False

    def report_progress(byte_count: int) -> None:
        if is_cancelled:
            raise _CopyCancelledError
        events.put(byte_count)

    def copy_pending_files() -> None:
        try:
            for copy in pending_copies:
                report_progress(0)
                copy_file(copy, report_progress)
                events.put(None)
        except Exception as error:
            events.put(error)

    has_large_file = any(copy.entry.size > COPY_BUFFER_SIZE for copy in copies)
    thread_count = PARALLEL_COPY_COUNT if has_large_file else PARALLEL_SMALL_COPY_COUNT
    # Daemon threads, unlike an executor's, let Ctrl-C end the process while a copy waits for tape.
    threads = [threading.Thread(target=copy_pending_files, daemon=True) for _ in copies[:thread_count]]
    total_size = sum(copy.entry.size for copy in copies)
    copied_size = copied_count = 0
    try:
        with show_progress() as update_progress:
            for thread in threads:
                thread.start()
            while copied_count < len(copies):
                update_progress(f"{copied_count}/{len(copies)} files", copied_size, total_size)
                event = events.get()
                if isinstance(event, Exception):
                    raise event
                copied_count += event is None
                copied_size += event or 0
    finally:
        is_cancelled = True
        for thread in filter(threading.Thread.is_alive, threads):
            thread.join(CLEANUP_TIMEOUT / len(threads))
