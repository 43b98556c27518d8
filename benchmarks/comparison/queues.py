"""First-fit queues: the earliest waiter that fits goes next, as with a batch system's backfill."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any

from benchmarks.goodput.workload import Workload


def start_thread(function: Callable[..., Any], *arguments: object) -> Future[Any]:
    """Unlike an executor's, this thread does not delay the exit after a run's timeout."""
    future: Future[Any] = Future()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


class FirstFitCondition(threading.Condition):
    def __init__(self) -> None:
        super().__init__()
        self._predicates: list[Callable[[], bool]] = []

    def wait_for_turn(self, fits: Callable[[], bool]) -> None:
        self._predicates.append(fits)
        self.wait_for(lambda: fits() and next(each for each in self._predicates if each()) is fits)
        self._predicates.remove(fits)
        self.notify_all()


class SlotQueue:
    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._condition = FirstFitCondition()

    @contextmanager
    def allocate(self, count: int) -> Iterator[None]:
        with self._condition:
            self._condition.wait_for_turn(lambda: self._free_count >= count)
            self._free_count -= count
        try:
            yield
        finally:
            with self._condition:
                self._free_count += count
                self._condition.notify_all()


def create_slot_queues(workload: Workload) -> dict[str, SlotQueue]:
    return {site.name: SlotQueue(site.slots) for site in workload.topology.sites}
