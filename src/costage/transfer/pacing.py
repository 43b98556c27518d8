"""Spreads a process's first read requests to another site over time; see `journal/start-up.md`.

A job's workers start together, and the replies to their first requests are several times a router's buffer. Each
connection that loses the end of a reply then stalls for a retransmission timeout.
"""

import asyncio
import heapq
import itertools
import math
import time
from collections.abc import Callable

START_DURATION = 10.0
"""After this long the workers' read-ahead has built up, and a process may use the others' spare rate."""
PACING_DURATION = 20.0
_RATE_GROWTH_FACTOR = 1.25
"""For each second after `START_DURATION`. Releasing the queue at once would overflow the buffer too."""
_BURST_TIME = 0.015


class RequestPacer:
    """Releases requests in deadline order, at `rate` bytes of replies a second. Use it from one event loop."""

    def __init__(self) -> None:
        self.rate = math.inf
        self._start_time = math.inf
        self._ready_time = -math.inf
        self._queue: list[tuple[float, int, Callable[[], int]]] = []
        self._sequence_numbers = itertools.count()

    @property
    def is_active(self) -> bool:
        return self.rate < math.inf and time.monotonic() < self._start_time + PACING_DURATION

    def add_request(self, deadline: float, send_request: Callable[[], int]) -> None:
        """`send_request` returns the length of the reply, or 0 if the request has been cancelled."""
        self._start_time = min(self._start_time, time.monotonic())
        if not self._queue:
            asyncio.get_running_loop().call_soon(self._release_requests)
        heapq.heappush(self._queue, (deadline, next(self._sequence_numbers), send_request))

    def _release_requests(self) -> None:
        now = time.monotonic()
        rate = self.rate * _RATE_GROWTH_FACTOR ** min(max(now - self._start_time - START_DURATION, 0), PACING_DURATION)
        while self._queue:
            if (delay := self._ready_time - now) > 0:
                asyncio.get_running_loop().call_later(max(delay, 0.001), self._release_requests)
                return
            *_, send_request = heapq.heappop(self._queue)
            self._ready_time = max(self._ready_time, now - _BURST_TIME) + send_request() / rate
