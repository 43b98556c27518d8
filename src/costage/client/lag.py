"""How far a worker is behind its reserved rate, which sets the deadlines of its requests. Sans-I/O."""

import math

_LAG_DECAY_TIME = 8.0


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
