"""A first-come resource, such as a site's slots."""

import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

from benchmarks.goodput.workload import Workload

STAGING_FRACTION = 0.9
"""The part of a site's usable cache that stage-then-run allocates to jobs."""


class FifoResource:
    def __init__(self, capacity: float) -> None:
        self._capacity = self._free_amount = capacity
        self._waiters: deque[object] = deque()
        self._condition = threading.Condition()

    @contextmanager
    def allocate(self, amount: float) -> Iterator[None]:
        amount, waiter = min(amount, self._capacity), object()
        with self._condition:
            self._waiters.append(waiter)
            self._condition.wait_for(lambda: self._waiters[0] is waiter and self._free_amount >= amount)
            self._waiters.popleft()
            self._free_amount -= amount
            self._condition.notify_all()
        try:
            yield
        finally:
            with self._condition:
                self._free_amount += amount
                self._condition.notify_all()


def create_slot_queues(workload: Workload) -> dict[str, FifoResource]:
    return {site.name: FifoResource(site.slots) for site in workload.topology.sites}
