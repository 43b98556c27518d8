"""Runs file transfers in parallel, since each small file takes several round trips between sites."""

import queue
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from costage.client.worker_share import current_worker, get_worker_id

ProgressCallback = Callable[[int], None]
"""Takes a further byte count. It raises to cancel the transfer, which must call it before it changes its target."""

PARALLEL_TRANSFER_COUNT = 16
DOWNLOAD_CANCEL_TIMEOUT = 1.0
"""A download that still waits for tape after this long ends when its data arrives, and writes nothing."""
UPLOAD_CANCEL_TIMEOUT = 12.0
"""Covers a commit that was sent before the cancellation, which must not replace what the caller saves next."""

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class _TransferCancelledError(Exception):
    pass


def run_transfers(
    transfers: Sequence[Callable[[ProgressCallback], object]],
    thread_count: int,
    on_progress: Callable[[int, int], None],
    cancel_timeout: float,
) -> None:
    """Run `transfers`. The first error, or Ctrl-C, cancels the others and waits up to `cancel_timeout` for them.

    `on_progress` runs in the calling thread, and takes the number of finished transfers and the total byte count.
    """
    pending_transfers, worker_id = iter(transfers), get_worker_id()
    # A byte count, None for a finished transfer, or an error.
    events: queue.SimpleQueue[int | BaseException | None] = queue.SimpleQueue()
    is_cancelled = False

    def report_progress(byte_count: int) -> None:
        if is_cancelled:
            raise _TransferCancelledError
        events.put(byte_count)

    def run_pending_transfers() -> None:
        current_worker.set(worker_id)
        try:
            for transfer in pending_transfers:
                report_progress(0)
                transfer(report_progress)
                events.put(None)
        except BaseException as error:
            events.put(error)

    # Daemon threads, unlike an executor's, let the process exit while a transfer waits for tape.
    threads = [threading.Thread(target=run_pending_transfers, daemon=True) for _ in transfers[:thread_count]]
    total_size = finished_count = 0
    try:
        for thread in threads:
            thread.start()
        while finished_count < len(transfers):
            if isinstance(event := events.get(), BaseException):
                raise event
            finished_count += event is None
            total_size += event or 0
            on_progress(finished_count, total_size)
    finally:
        is_cancelled = True
        deadline = time.monotonic() + cancel_timeout
        for thread in filter(threading.Thread.is_alive, threads):
            thread.join(deadline - time.monotonic())


def map_in_threads(function: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """Return `function(item)` for each item. The first error, or Ctrl-C, skips the calls that have not started."""

    def store_result(index: int, on_progress: ProgressCallback) -> None:
        results[index] = function(items[index])

    if len(items) == 1:
        return [function(items[0])]
    results: dict[int, _Result] = {}
    calls = [partial(store_result, index) for index in range(len(items))]
    run_transfers(calls, PARALLEL_TRANSFER_COUNT, lambda *_: None, cancel_timeout=0.0)
    return [results[index] for index in range(len(items))]
