"""Decides from one worker's bytes and waits whether its reserved rate is honored. Sans-I/O."""

import itertools
from collections import deque

from costage.model.jobs import Notice, NoticeKind
from costage.model.units import format_rate

STARVATION_WINDOW = 10.0
STARVATION_FRACTION = 0.5
SHORTFALL_WINDOW = 60.0
SHORTFALL_FRACTION = 0.9
_BUCKET_DURATION = 0.25
_BUCKET_COUNT = round(SHORTFALL_WINDOW / _BUCKET_DURATION)


class RateMeter:
    def __init__(self, started_at: float) -> None:
        self._bucket_end = started_at + _BUCKET_DURATION
        self._byte_count = 0
        self._wait_time = 0.0
        self._wait_end = started_at
        self._buckets: deque[tuple[int, float]] = deque(maxlen=_BUCKET_COUNT)
        """The byte count and wait time of each finished bucket, newest first."""
        self._has_new_bucket = False

    def record_bytes(self, now: float, byte_count: int) -> None:
        self._finish_buckets(now)
        self._byte_count += byte_count

    def record_wait(self, start: float, end: float) -> None:
        """Record a wait, which should be shorter than a bucket. Time that overlaps an earlier wait counts once."""
        self._finish_buckets(end)
        self._wait_time += max(0.0, end - max(start, self._wait_end))
        self._wait_end = max(self._wait_end, end)

    def find_violation(self, rate: float) -> Notice | None:
        """Return the notice that the windows ending at the last finished bucket call for, once for each bucket."""
        if not self._has_new_bucket:
            return None
        self._has_new_bucket = False
        if shortfall := self._find_shortfall(rate, STARVATION_WINDOW, STARVATION_FRACTION):
            return Notice(NoticeKind.REVOKED, "starved", shortfall[1])
        if shortfall := self._find_shortfall(rate, SHORTFALL_WINDOW, SHORTFALL_FRACTION):
            new_rate, reason = shortfall
            reason += f"; the reserved rate is now {format_rate(new_rate)}"
            return Notice(NoticeKind.RATE_REDUCED, "rate_shortfall", reason, new_rate)
        return None

    def _find_shortfall(self, rate: float, window: float, fraction: float) -> tuple[float, str] | None:
        """Return the sustainable rate and a description, if waiting kept the worker below `fraction` of `rate`."""
        bucket_count = round(window / _BUCKET_DURATION)
        if len(self._buckets) < bucket_count:
            return None
        byte_counts, wait_times = zip(*itertools.islice(self._buckets, bucket_count), strict=True)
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
        self._byte_count, self._wait_time, self._has_new_bucket = 0, 0.0, True
