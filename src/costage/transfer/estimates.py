"""One client's model of how long each server takes. Sans-I/O."""

import math
from dataclasses import dataclass, field

from costage.model.errors import CostageError
from costage.protocol.block import SLOW_RATE_FRACTION

_INITIAL_RATE = 200e6
_DELAY_SMOOTHING = 0.3
_QUEUE_SMOOTHING = 0.05
_MAX_IDLE_QUEUE_DELAY = 0.08
_SITE_SAMPLE_COUNT = 5
_HANDSHAKE_ROUND_TRIPS = 2
_MAX_LINK_DELAY = 0.03
"""The queueing that read-ahead may cause on a link, which unlike a server cannot send urgent reads first."""
_MAX_LOCAL_DELAY = 0.12
_LINK_LEAD_TIME = 0.25
_LOCAL_LEAD_TIME = 0.75
"""Read-ahead that is needed this soon is sent however busy the site is."""
_LEAD_TIME_GROWTH = 0.05
_MAX_ADDED_LEAD_TIME = 1.0
"""A buffer against retransmission timeouts builds up even on a busy link, within the headroom that admission leaves."""
_LONG_QUEUE_LENGTH = 24
"""At 87% load, one request in a thousand finds more than this many ahead of it."""
_START_UP_TIME, _START_UP_COST = 10.0, 2.0
"""Workers that start together overload their site briefly, and leaving it would add many TLS handshakes to that."""
_MIN_RETRY_DELAY = 0.05
_MAX_RETRY_DELAY = 1.0
_SERVER_PROBE_INTERVAL = 0.25
_SITE_PROBE_INTERVALS = (2.0, 20.0)
_SITE_PROBE_DURATION = 0.5
_MAX_SITE_PROBE_SIZE = 8 << 20
_MIN_HELD_DELAY = 0.15
_HELD_DELAY_FACTOR = 3
"""A link's measured delay is a lower bound, because its requests are cancelled once another site has answered."""
BACKGROUND_SLACK = 3.5
"""A request with a later deadline than this, and so than read-ahead and fills, uses only spare capacity."""
_MIN_BACKGROUND_SIZE = 4 << 20
STALE_TIME = 0.25
"""After this long without a reply from a site, its delays may have ended."""


@dataclass(slots=True, eq=False)
class SiteEstimate:
    """The delay that all servers of a site share: a congested link, general overload, or this client's lack of CPU.

    Reading parity cannot avoid it, so telling it from one server's delay keeps an overload from multiplying itself.
    """

    round_trip: float
    delay: float = 0.0
    server_rate: float = math.inf
    """The rate of the healthy server that replied last."""
    queue_delay: float = 0.0
    """The mean of the healthy servers' reported queues, read-ahead included."""
    network_delay: float = 0.0
    """The mean of the delay that the servers' own queues do not explain."""
    first_request_at: float = math.inf
    replied_at: float = 0.0
    held_delay: float = 0.0
    probe_at: float = 0.0
    probe_end: float = math.inf
    pending_bytes: int = 0
    background_bytes: int = 0
    """The part of `pending_bytes` that is prefetched."""
    read_ahead_limit: float = 0.0
    """The `pending_bytes` up to which the site gets requests that are not due yet."""
    samples: dict["ServerEstimate", float] = field(default_factory=dict)
    """The latest delay of each of the servers that were heard of last."""

    def record_delay(self, server: "ServerEstimate", delay: float) -> None:
        samples = self.samples
        if samples.pop(server, None) is None and len(samples) == _SITE_SAMPLE_COUNT:
            del samples[next(iter(samples))]
        samples[server] = delay
        if len(samples) > 1:
            self.delay = sorted(samples.values())[(len(samples) - 1) // 2]

    def limit_delay(self, delay: float) -> None:
        self.samples = {server: min(sample, delay) for server, sample in self.samples.items()}
        self.delay, self.network_delay = min(self.delay, delay), min(self.network_delay, delay)

    def record_network_delay(self, delay: float) -> None:
        self.network_delay += _DELAY_SMOOTHING * (delay - self.network_delay)

    @property
    def has_idle_servers(self) -> bool:
        return self.queue_delay < _MAX_IDLE_QUEUE_DELAY

    @property
    def is_network_bound(self) -> bool:
        """Whether replies may queue in the network, where deadlines have no effect."""
        return bool(self.round_trip) or self.network_delay > _MAX_LOCAL_DELAY / 2

    def accepts_read_ahead(self, now: float, needed_at: float, byte_count: int) -> bool:
        # Inside a site a general delay is often a lack of CPU time, which a prefetch saves by replacing many requests.
        if needed_at - now > BACKGROUND_SLACK and not self.round_trip and self.background_bytes < _MIN_BACKGROUND_SIZE:
            return True
        if self.is_network_bound:
            lead_time = _LINK_LEAD_TIME + self.round_trip + 4 * byte_count / self.server_rate
            lead_time += min(_LEAD_TIME_GROWTH * max(now - self.first_request_at, 0.0), _MAX_ADDED_LEAD_TIME)
        else:
            lead_time = max(_LOCAL_LEAD_TIME, _LONG_QUEUE_LENGTH * byte_count / self.server_rate)
        return needed_at - now < lead_time or self.pending_bytes <= self.read_ahead_limit

    def compute_departure_cost(self, now: float) -> float:
        """Return what reading from another site than this one costs beyond its predicted time."""
        if self.round_trip:
            return 0.0
        # Replies from another site would cross the same local network, and need more of the same CPU.
        return 4 * max(self.network_delay, 0.0) + _START_UP_COST * (now < self.first_request_at + _START_UP_TIME)

    def adjust_read_ahead_limit(self, received_size: int) -> None:
        if self.delay > (_MAX_LINK_DELAY if self.is_network_bound else _MAX_LOCAL_DELAY):
            self.read_ahead_limit = max(0.0, self.read_ahead_limit - received_size / 4)
        elif self.pending_bytes >= self.read_ahead_limit:
            self.read_ahead_limit += received_size / 2

    def record_avoidance(self, now: float) -> bool:
        """Record that a part is read from another site instead, and return whether to read it here too, as a probe.

        A congested link that its readers have left answers a few requests quickly. So its delay is held until it has
        carried duplicates of all requests for a while.
        """
        measured_at = min(now, self.probe_end)
        if self.probe_end <= now and not self.pending_bytes:
            self.probe_end, self.held_delay = math.inf, 0.0
        if self.probe_end < math.inf:
            return now < self.probe_end and self.pending_bytes < _MAX_SITE_PROBE_SIZE
        if self.round_trip and self.delay > max(self.held_delay / _HELD_DELAY_FACTOR, _MIN_HELD_DELAY):
            self.held_delay = _HELD_DELAY_FACTOR * self.delay
            self.probe_at = measured_at + min(20 * self.delay, _SITE_PROBE_INTERVALS[1])
        if now < self.probe_at or max(self.delay, self.held_delay) < _MAX_LINK_DELAY:
            return False
        self.probe_at, self.probe_end = now + _SITE_PROBE_INTERVALS[0], now + _SITE_PROBE_DURATION
        return True


@dataclass(slots=True, eq=False)
class ServerEstimate:
    """A reply takes the round trip, this client's pending bytes at `rate`, and a delay for everything else."""

    site: SiteEstimate
    delay: float = 0.0
    rate: float = _INITIAL_RATE
    configured_rate: float = 0.0
    pending_bytes: int = 0
    connected_at: float = math.inf
    progress_at: float = 0.0
    """The time of the last reply, or of the request that ended an idle period."""
    probe_at: float = 0.0
    error: CostageError | None = None
    """While it is set, the server receives only probes."""
    retry_delay: float = _MIN_RETRY_DELAY

    @property
    def is_slow(self) -> bool:
        return self.rate < SLOW_RATE_FRACTION * self.configured_rate

    def predict_duration(self, now: float, byte_count: int) -> float:
        if self.error is not None:
            return math.inf
        site = self.site
        delay = max(self.delay, site.delay, site.held_delay)
        duration = site.round_trip + delay + (self.pending_bytes + byte_count) / self.rate
        if now < self.connected_at:
            return duration + min(self.connected_at - now, _HANDSHAKE_ROUND_TRIPS * site.round_trip)
        return max(duration, 2 * (now - self.progress_at)) if self.pending_bytes else duration

    def is_probe_due(self, now: float) -> bool:
        return now >= self.probe_at and not self.pending_bytes

    def record_connection_start(self, now: float) -> None:
        self.connected_at = min(self.connected_at, now + _HANDSHAKE_ROUND_TRIPS * self.site.round_trip)

    def record_request(self, now: float) -> None:
        if not self.pending_bytes:
            self.site.first_request_at = min(self.site.first_request_at, now)
            self.record_connection_start(now)
            self.progress_at = max(now, self.connected_at)

    def record_reply(self, now: float) -> None:
        self.progress_at = self.site.replied_at = now
        self.probe_at = now + _SERVER_PROBE_INTERVAL
        self.error = None
        self.retry_delay = _MIN_RETRY_DELAY

    def record_load(self, queue_delay: float, service_rate: float) -> None:
        if service_rate > 0:
            self.rate = service_rate
            # A healthy server's queue is mostly read-ahead, which an urgent read overtakes.
            if self.is_slow:
                self.delay = max(self.delay, queue_delay)
            else:
                self.site.server_rate = service_rate
                self.site.queue_delay += _QUEUE_SMOOTHING * (queue_delay - self.site.queue_delay)

    def record_delay(self, delay: float) -> None:
        self.delay += _DELAY_SMOOTHING * (delay - self.delay)
        self.site.record_delay(self, delay)

    def record_failure(self, now: float, error: CostageError) -> None:
        if self.error is not None and now >= self.probe_at:
            self.retry_delay = min(2 * self.retry_delay, _MAX_RETRY_DELAY)
        self.error = error
        self.probe_at = now + self.retry_delay
