"""Decides from one worker's bytes and waits whether its reserved rate is honored. Sans-I/O."""

import itertools
import math
from collections import deque

from costage.model.jobs import Notice, NoticeKind
from costage.model.units import format_rate

STARVATION_WINDOW = 10.0
STARVATION_FRACTION = 0.5
SHORTFALL_WINDOW = 60.0
SHORTFALL_FRACTION = 0.9
_BUCKET_DURATION = 0.25
_BUCKET_COUNT = round(SHORTFALL_WINDOW / _BUCKET_DURATION)
_LAG_DECAY_TIME = 8.0
_MIN_WAIT_TIME = min(STARVATION_WINDOW * (1 - STARVATION_FRACTION), SHORTFALL_WINDOW * (1 - SHORTFALL_FRACTION))


class LagMeter:
    """Sums the waits that processing at the reserved rate does not hide, with an exponential decay."""

    def __init__(self) -> None:
        self.lag = self.blocked_time = 0.0
        self._busy_until = self._updated_at = -math.inf

    def compute_slack(self, now: float, request_time: float) -> float:
        """Return when the worker needs its next request: after the previous one is processed, less its lag."""
        return min(max(self._busy_until - now, 0.0), request_time) - self.lag

    def record_bytes(self, now: float, processing_time: float) -> None:
        self.lag *= math.exp((self._updated_at - now) / _LAG_DECAY_TIME)
        self.lag += min(max(now - self._busy_until, 0.0), self.blocked_time)
        self._busy_until = min(max(self._busy_until, now) + processing_time, now + _LAG_DECAY_TIME)
        self._updated_at, self.blocked_time = now, 0.0


class RateMeter:
    def __init__(self, started_at: float) -> None:
        self.lag_meter = LagMeter()
        self._bucket_end = started_at + _BUCKET_DURATION
        self._byte_count = 0
        self._wait_time = 0.0
        self._wait_end = started_at
        self._buckets: deque[tuple[int, float]] = deque(maxlen=_BUCKET_COUNT)
        """The byte count and wait time of each finished bucket, newest first."""
        self._new_bucket_count = 0
        self._total_wait_time = 0.0
        self._rate = 0.0
        self._rate_changed_at = -math.inf

    @property
    def has_long_waits(self) -> bool:
        """Whether a later window can fall short even if the worker makes no further read."""
        return self._total_wait_time + self._wait_time > _MIN_WAIT_TIME

    def record_bytes(self, now: float, byte_count: int) -> None:
        self._finish_buckets(now)
        self._byte_count += byte_count

    def record_wait(self, start: float, end: float) -> None:
        """Record a wait, which should be shorter than a bucket. Time that overlaps an earlier wait counts once."""
        self._finish_buckets(end)
        self._wait_time += (duration := max(0.0, end - max(start, self._wait_end)))
        self.lag_meter.blocked_time += duration
        self._wait_end = max(self._wait_end, end)

    def find_violation(self, rate: float) -> Notice | None:
        """Return the notice that the windows which have ended since the last call require."""
        if self._rate and rate != self._rate:
            self._rate_changed_at = self._bucket_end
        new_count, self._new_bucket_count, self._rate = min(self._new_bucket_count, _BUCKET_COUNT), 0, rate
        if not new_count or not self.has_long_waits:
            return None
        for first_index in range(new_count):
            if shortfall := self._find_shortfall(rate, STARVATION_WINDOW, STARVATION_FRACTION, first_index):
                return Notice(NoticeKind.REVOKED, "starved", shortfall[1])
        # The waits that reduced the rate must not reduce it again.
        if self._bucket_end < self._rate_changed_at + SHORTFALL_WINDOW:
            return None
        if shortfall := self._find_shortfall(rate, SHORTFALL_WINDOW, SHORTFALL_FRACTION, 0):
            new_rate, reason = shortfall
            reason += f"; the reserved rate is now {format_rate(new_rate)}"
            return Notice(NoticeKind.RATE_REDUCED, "rate_shortfall", reason, new_rate)
        return None

    def _find_shortfall(
        self, rate: float, window: float, fraction: float, first_index: int
    ) -> tuple[float, str] | None:
        """Return the sustainable rate and a description, if waiting kept the worker below `fraction` of `rate`."""
        bucket_count = round(window / _BUCKET_DURATION)
        if len(self._buckets) < first_index + bucket_count:
            return None
        buckets = itertools.islice(self._buckets, first_index, first_index + bucket_count)
        byte_counts, wait_times = zip(*buckets, strict=True)
        received_rate, wait_fraction = sum(byte_counts) / window, min(sum(wait_times) / window, 1.0)
        if received_rate >= fraction * rate or wait_fraction <= 1 - fraction:
            return None
        description = (
            f"a worker received {format_rate(received_rate)} of its reserved {format_rate(rate)} "
            f"and waited {wait_fraction:.0%} of {window:g} s"
        )
        return max(received_rate, rate * (1 - wait_fraction)), description

    def _finish_buckets(self, now: float) -> None:
        if now < self._bucket_end:
            return
        idle_count = int((now - self._bucket_end) / _BUCKET_DURATION)
        self._buckets.appendleft((self._byte_count, self._wait_time))
        self._buckets.extendleft([(0, 0.0)] * min(idle_count, _BUCKET_COUNT))
        self._bucket_end += (idle_count + 1) * _BUCKET_DURATION
        self._new_bucket_count += idle_count + 1
        self._total_wait_time = sum([wait_time for _, wait_time in self._buckets])
        self._byte_count, self._wait_time = 0, 0.0
