"""Decides whether a part is slow, from the time that it was busy and the work that it completed. Sans-I/O.

A part that is merely busy completes work all the time, so no load makes it slow. See journal/slow-is-failed.md.
"""

MAX_SLOWDOWN = 4.0
"""A healthy part takes less than this many times the expected time for its work."""
MAX_LAG = 1.2
"""A part is slow once its busy time exceeds that allowance by this many seconds."""
MIN_RECOVERY_TIME = 10.0
"""A part that stalls repeatedly stays slow in between."""


class ProgressMonitor:
    """A cumulative sum with hysteresis: a slow part is fast again only when completed work has removed all its lag."""

    def __init__(self) -> None:
        self.is_slow = False
        self._lag = self._recovery_time = 0.0

    @property
    def has_lag(self) -> bool:
        return self.is_slow or self._lag > 0

    def record_interval(self, duration: float, busy_time: float, expected_time: float) -> None:
        """In the latest `duration`, the part had work for `busy_time`, and completed work of `expected_time`."""
        self._lag = min(max(self._lag + busy_time - MAX_SLOWDOWN * expected_time, 0.0), MAX_LAG)
        self._recovery_time += duration
        if self._lag == MAX_LAG and busy_time:
            self.is_slow, self._recovery_time = True, 0.0
        elif not self._lag and self._recovery_time >= MIN_RECOVERY_TIME:
            self.is_slow = False
