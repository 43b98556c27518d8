"""Converts the waits of one worker's threads in one process into its counters."""

from collections.abc import Callable
from dataclasses import dataclass

from costage.client.counters import Counters
from costage.client.lag import LagMeter
from costage.client.starvation import Cause

_MAX_UPDATE_INTERVAL = 1.0
"""During a longer one the process was suspended or a computation held the GIL, which is not a wait for data."""
_DETAIL_DELAY = 1.0
_CAUSE_RANKS = {Cause.UNRESERVED: 1, Cause.ROUND_TRIP: 2}
"""Of concurrent or nested waits, the one with the lowest rank counts. Faults have rank 0."""


@dataclass(slots=True, eq=False)
class Wait:
    cause: Cause
    started_at: float
    latency: float
    """The first seconds of the wait, which a healthy cluster would take too. They count as `Cause.ROUND_TRIP`."""
    describe_wait: Callable[[], str]
    lag_delay: float = 0.0
    """The first seconds of the wait, which do not advance the deadlines of later requests."""


class WaitRecorder:
    """Not thread-safe. Time during which several threads wait counts once."""

    def __init__(self, counters: Counters) -> None:
        self.counters = counters
        self.lag_meter = LagMeter()
        self.used_at = self._updated_at = self._wait_ended_at = 0.0
        self._waits: list[Wait] = []

    def begin_wait(self, now: float, wait: Wait) -> None:
        self.update_counters(now)
        if not self._waits:
            self._updated_at = max(wait.started_at, self._wait_ended_at)
        self._waits.append(wait)

    def end_wait(self, now: float, wait: Wait) -> None:
        self.update_counters(now)
        self._waits.remove(wait)
        self._wait_ended_at = now

    def record_bytes(self, now: float, byte_count: int, rate: float) -> None:
        self.update_counters(now)
        self.counters.totals[0] += byte_count
        self.used_at = now
        if rate:
            self.lag_meter.record_bytes(now, byte_count / rate)

    def update_counters(self, now: float) -> None:
        previous_time, self._updated_at = self._updated_at, now
        if not self._waits:
            return
        wait = min(self._waits, key=lambda each: (_CAUSE_RANKS.get(each.cause, 0), each.started_at + each.latency))
        duration, age = min(now - previous_time, _MAX_UPDATE_INTERVAL), now - wait.started_at
        late_time = min(max(age - wait.latency, 0.0), duration)
        self.counters.totals[wait.cause] += late_time
        self.counters.totals[Cause.ROUND_TRIP] += duration - late_time
        if wait.cause is Cause.DATA:
            self.lag_meter.blocked_time += min(max(age - wait.lag_delay, 0.0), duration)
        if age > _DETAIL_DELAY:
            self.counters.set_detail(now, wait.cause, wait.describe_wait())
        self.used_at = now
