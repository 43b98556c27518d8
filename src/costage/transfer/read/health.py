"""What one client knows about the state of servers and sites. Sans-I/O.

A disk's speed and backlog are the server's own figures. A ping, which needs no disk, shows everything else: a paused
server, a slow interface or a congested link.
"""

import math
from dataclasses import dataclass, field

from costage.model.errors import CostageError
from costage.model.striping.geometry import MAX_PARITY_COUNT
from costage.protocol.block.frames import SLOW_RATE_FRACTION

_INITIAL_RATE = 200e6
_DELAY_SMOOTHING = 0.2
MAX_BRIEF_STALL = 0.25
"""A server that lacks a core for less than this still answers sooner than a slow disk; see journal/brief-stalls.md."""
_FAILED_RATE_FRACTION = 0.01
_BRIEF_STALL_COST, _SLOW_COST, _AVOIDED_SERVER_COST, _AVOIDED_SITE_COST, _SILENT_COST = 3.5, 10.0, 20.0, 40.0, 100.0
"""They only rank the states, and exceed the costs of detours in `routes`."""


@dataclass(slots=True, eq=False)
class SiteHealth:
    round_trip: float
    delay: float = 0.0
    """The mean lateness and backlog of its servers. No choice among them avoids it, so it causes no failover."""
    avoided_until: float = -math.inf
    servers: list["ServerHealth"] = field(default_factory=list)

    @property
    def has_general_slowdown(self) -> bool:
        """Whether too many servers are slow for parity to replace them, as when their machines lack CPU time."""
        return sum(server.is_slow for server in self.servers) > max(MAX_PARITY_COUNT, len(self.servers) / 4)

    def record_delay(self, delay: float) -> None:
        self.delay += _DELAY_SMOOTHING * (delay - self.delay)


@dataclass(slots=True, eq=False)
class ServerHealth:
    site: SiteHealth
    rate: float = _INITIAL_RATE
    configured_rate: float = 0.0
    idle_at: float = -math.inf
    """When the disk's reported backlog ends."""
    error: CostageError | None = None
    """While it is set, the server receives only pings."""
    is_silent: bool = False
    """Whether a ping is unanswered although other servers of the site have answered theirs."""
    avoided_until: float = -math.inf
    stall_time: float = 0.0
    """The longest delay for which it is silent or avoided."""
    data_received_at: float = -math.inf
    """When a part of a reply last arrived. The planner's owner sets it before a tick, while the site is avoided."""
    decoding_retry_at: float = -math.inf
    """Until then, the client fetches the operands that the server would have combined."""
    pinged_at: float = -math.inf
    ping_ended_at: float = -math.inf
    """Infinite while the ping is pending."""

    @property
    def is_slow(self) -> bool:
        return self.rate < SLOW_RATE_FRACTION * self.configured_rate

    def record_rate(self, service_rate: float) -> bool:
        """Return whether to plan again. Doing so for each report of a general slowdown would stall the reader."""
        was_slow, self.rate = self.is_slow, service_rate or self.rate
        return self.is_slow != was_slow and not self.site.has_general_slowdown

    def record_stall(self, now: float, stall_time: float, avoidance_time: float) -> None:
        is_continued = self.is_silent or now < self.avoided_until
        self.stall_time = max(self.stall_time * is_continued, stall_time)
        self.avoided_until = max(self.avoided_until, now + avoidance_time)

    def get_cost(
        self, now: float, is_loaded: bool = False, *, is_planned: bool = False, can_wait: bool = False
    ) -> float:
        """Return 0 for a healthy server. A slow disk does not matter for a block that `is_loaded` in memory.

        A block that `is_planned` there leaves only during a brief stall, and not at all if it `can_wait`.
        """
        if self.error is not None:
            return math.inf
        cost, is_slow = _AVOIDED_SITE_COST * (now < self.site.avoided_until), self.is_slow
        if is_slow and not is_loaded:
            cost += _SILENT_COST if self.rate < _FAILED_RATE_FRACTION * self.configured_rate else _SLOW_COST
        if not (self.is_silent or now < self.avoided_until):
            return cost
        if is_slow or self.stall_time > MAX_BRIEF_STALL:
            return cost + _SILENT_COST * self.is_silent + _AVOIDED_SERVER_COST * (now < self.avoided_until)
        if is_planned and (can_wait or not self.is_silent):
            return cost
        return cost + _BRIEF_STALL_COST + self.is_silent

    def get_ping_delay(self, now: float) -> float:
        """Return what the latest ping has taken beyond the round trip."""
        return min(now, self.ping_ended_at) - self.pinged_at - self.site.round_trip
