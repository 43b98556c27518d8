"""The rate limiter of reads, writes, links and disk time. Sans-I/O."""

import math


class TokenBucket:
    """Tokens are available from `ready_time`. A consumer may overdraw the bucket, and so postpone that time."""

    def __init__(self, rate: float, burst_time: float) -> None:
        """`rate` is positive, possibly infinite. An idle bucket saves the tokens of `burst_time`."""
        self.rate = rate
        self.ready_time = -math.inf
        self._burst_time = burst_time

    def consume(self, now: float, amount: float) -> None:
        self.ready_time = max(self.ready_time, now - self._burst_time) + amount / self.rate

    def set_rate(self, now: float, rate: float) -> None:
        """Unlike an assignment to `rate`, this also repays the overdraft at the new rate."""
        if self.ready_time > now:
            self.ready_time = now + (self.ready_time - now) * self.rate / rate
        self.rate = rate
