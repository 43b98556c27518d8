"""Spreads a process's first fetches from another site over time; see `journal/small-file-reads.md`.

A job's workers start together on new connections, whose initial windows add up to several times a router's buffer.
Each connection that loses the end of a reply then stalls for a retransmission timeout.
"""

import asyncio
import math
import time
from collections.abc import Callable

from costage.transfer.read.parts import Fetch
from costage.transfer.token_bucket import TokenBucket

START_DURATION = 10.0
"""After this long the workers' read-ahead has built up, and a process may use the others' spare rate."""
_RELEASE_DURATION = 10.0
"""The rate then grows without limit in this time. Releasing the queue at once would overflow the buffer too."""
_FIRST_BURST_TIME, _BURST_TIME = 0.015, 0.15
"""Unused rate is saved, since a vector read that is spread over its whole slack has no time for its replies."""
_TIMER_RESOLUTION = 0.001


class FetchPacer:
    """Calls `send_fetch` in the order of the deadlines, for `rate` bytes of replies a second."""

    def __init__(self, rate: float, send_fetch: Callable[[Fetch], None]) -> None:
        self.rate = rate
        self.queued_fetches: dict[Fetch, None] = {}
        self._send_fetch = send_fetch
        self._bucket = TokenBucket(1.0, _BURST_TIME)
        self._ends_at = math.inf
        self._is_scheduled = False

    def is_active(self, now: float) -> bool:
        return now < self._ends_at

    def add_fetch(self, fetch: Fetch) -> None:
        if self._ends_at == math.inf:
            self._ends_at = (now := time.monotonic()) + START_DURATION + _RELEASE_DURATION
            self._bucket.ready_time = now - _FIRST_BURST_TIME
        self.queued_fetches[fetch] = None
        if not self._is_scheduled:
            self._release_fetches()

    def _release_fetches(self) -> None:
        now = time.monotonic()
        while self.queued_fetches and self._bucket.ready_time <= now:
            fetch = min(self.queued_fetches, key=lambda each: each.needed_at + each.read.deadline_shift)
            del self.queued_fetches[fetch]
            self._bucket.consume(now, fetch.length / self.rate * min((self._ends_at - now) / _RELEASE_DURATION, 1.0))
            self._send_fetch(fetch)
        self._is_scheduled = bool(self.queued_fetches)
        if self._is_scheduled:
            delay = self._bucket.ready_time - now + _TIMER_RESOLUTION
            asyncio.get_running_loop().call_later(delay, self._release_fetches)
