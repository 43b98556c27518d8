"""Keeps a backlog of users' requests from delaying the heartbeats, whose absence would end the leader's term."""

import asyncio
import math
import time
from collections import deque

from costage.model.errors import UnavailableError

MAX_WAITING_COUNT = 2000
MAX_WAIT_TIME = 3.0
"""Below the time after which an agent gives up, so that no work is spent on a reply that nobody receives."""
BUSY_RATE = 20
"""Requests a second."""


class RequestGate:
    def __init__(self) -> None:
        self.waiting_count = 0
        self._lock = asyncio.Lock()
        self._pass_times = deque([-math.inf], maxlen=BUSY_RATE)

    @property
    def is_busy(self) -> bool:
        return self.waiting_count > 1 or time.monotonic() - self._pass_times[0] < 1.0

    async def wait_for_turn(self) -> None:
        """Let callers pass in order of arrival, at most one in each iteration of the event loop."""
        if self.waiting_count >= MAX_WAITING_COUNT:
            raise UnavailableError(f"the broker is overloaded: {self.waiting_count} requests are waiting")
        self.waiting_count += 1
        deadline = time.monotonic() + MAX_WAIT_TIME
        try:
            async with self._lock:
                if time.monotonic() > deadline:
                    raise UnavailableError(f"the broker is overloaded: the request waited {MAX_WAIT_TIME:g} s")
                await asyncio.sleep(0)
                self._pass_times.append(time.monotonic())
        finally:
            self.waiting_count -= 1
