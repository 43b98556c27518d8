"""Finds out why a request is late, and marks the server or the site that causes it. Sans-I/O."""

import math
import statistics
from collections.abc import Callable

from costage.model.errors import CostageError
from costage.model.striping.geometry import MAX_PARITY_COUNT
from costage.transfer.connection import ServerEndpoint
from costage.transfer.read.health import MAX_BRIEF_STALL, ServerHealth
from costage.transfer.read.parts import Fetch, Load, Ping, Request
from costage.transfer.read.routes import RouteFinder

_REVIEW_INTERVAL = 0.012
_PING_TOLERANCE = 0.025
_LINK_PING_TOLERANCE = 0.3
"""A lost packet delays one connection for about this long."""
_LINK_FAILOVER_DELAY = 1.0
"""A failover that repeats the pending bytes on a link would turn brief congestion into a collapse."""
_CONGESTED_MIRROR_DELAY = 5.0
"""For a server whose data is arriving: its mirror would repeat every pending byte on the same link."""
_WITNESS_COUNT = 3
_WITNESS_FACTOR = 4
"""A server is silent if its ping takes this many times as long as those of other servers in its row."""
_LOCAL_SITE_TOLERANCE = 2.0
"""A general delay inside a site is often this machine's lack of CPU time, which TLS to another site would worsen."""
_FAILOVER_DELAY, _FAILOVER_FACTOR = 0.5, 3
"""A server that answers pings is avoided once a request is overdue by this delay plus a multiple of the site's."""
_AVOIDANCE_FACTOR, _MAX_AVOIDANCE_TIME = 10, 3.0
"""An avoided path is idle, and so looks healthy at once. It is avoided for a multiple of the delay that it caused."""
_LINK_AVOIDANCE_TIME = 20.0
_PROBE_INTERVAL = 0.25


class StallDetector:
    def __init__(self, routes: RouteFinder, send_ping: Callable[[Ping], None]) -> None:
        self._routes = routes
        self._send_ping = send_ping
        self.brief_stall_ends: dict[ServerHealth, float] = {}
        """By silent server, when its stall is no longer brief. No request need be pending there by then."""

    def compute_first_review_time(self, now: float, request: Load | Fetch) -> float:
        earliest_time = request.sent_at + request.health.site.round_trip + _REVIEW_INTERVAL
        return max(earliest_time, now + (request.needed_at - now) / 4)

    def review_request(self, now: float, request: Load | Fetch) -> bool:
        """Examine a pending request, and return whether that has changed the cost of its server."""
        health, site, slack = request.health, request.health.site, request.needed_at - now
        old_cost, interval = health.get_cost(now), max(_REVIEW_INTERVAL, (now - request.sent_at) / 4, slack / 4)
        block_time = request.read.file.block_size / health.rate
        failover_delay = site.round_trip + _FAILOVER_DELAY + _FAILOVER_FACTOR * (site.delay + block_time)
        # Pings need this long to show that the link is the cause.
        link_delay = max(_get_link_delay(now, request), _LINK_FAILOVER_DELAY * _has_only_remote_mirror(request))
        # A server that is short of memory postpones a load until the reader has caught up with the previous one.
        if -slack > failover_delay + link_delay and isinstance(request, Fetch):
            health.record_stall(now, -slack, _FAILOVER_DELAY + interval)
        if health.ping_ended_at > request.sent_at:
            # The ping follows the reply that the server is sending.
            tolerance = 2 * block_time + (_LINK_PING_TOLERANCE if site.round_trip else _PING_TOLERANCE)
            if (delay := health.get_ping_delay(now)) > max(tolerance, slack / 2):
                self._attribute_delay(now, request, delay)
        self._ping_server(now, request.server, now - 2 * interval)
        has_lost_loads = (
            isinstance(request, Fetch) and health.is_slow and not site.has_general_slowdown and _distrust_loads(request)
        )
        request.review_at = now + min(interval, _PROBE_INTERVAL)
        return has_lost_loads or health.get_cost(now) != old_cost

    def review_brief_stalls(self, now: float) -> bool:
        """Return whether one has become long."""
        healths = [health for health, end_time in self.brief_stall_ends.items() if end_time <= now]
        for health in healths:
            del self.brief_stall_ends[health]
            if health.is_silent:
                _avoid_server(now, health, health.get_ping_delay(now))
        return any(health.is_silent for health in healths)

    def record_reply(self, now: float, request: Request, backlog: float, service_rate: float) -> bool:
        """Return whether the reply has changed the cost of its server."""
        health = request.health
        has_new_rate = health.record_rate(service_rate)
        health.idle_at, old_cost = now + backlog, health.get_cost(now)
        if health.is_silent:
            _avoid_server(now, health, health.get_ping_delay(now))
        health.error, health.is_silent = None, False
        if isinstance(request, Ping):
            health.ping_ended_at = now
        elif not health.is_slow:
            health.site.record_delay(max(now - request.needed_at - health.site.round_trip, backlog))
        return has_new_rate or health.get_cost(now) != old_cost

    def record_failure(self, now: float, request: Request, error: CostageError) -> None:
        request.health.error, request.health.is_silent = error, False
        if isinstance(request, Ping):
            request.health.pinged_at = request.health.ping_ended_at = now

    def record_decoding_failure(self, now: float, fetch: Fetch) -> None:
        """The client's own fetches then show which operand is at fault, if any."""
        fetch.health.decoding_retry_at = now + _AVOIDANCE_FACTOR * (now - fetch.sent_at)

    def ping_avoided_servers(self, now: float) -> None:
        while self._routes.avoided_servers:
            self._ping_server(now, self._routes.avoided_servers.popitem()[1], now - _PROBE_INTERVAL)

    def _ping_server(self, now: float, server: ServerEndpoint, stale_time: float) -> None:
        """Send a ping, unless one is pending or has ended after `stale_time`."""
        if (health := self._routes.get_health(server)).ping_ended_at <= stale_time:
            health.pinged_at, health.ping_ended_at = now, math.inf
            self._send_ping(Ping(server, health))

    def _attribute_delay(self, now: float, request: Load | Fetch, delay: float) -> None:
        """Compare the `delay` of a server's ping with those of other servers, which are pinged for that."""
        health, site = request.health, request.health.site
        witnesses = _list_other_servers(request)
        # Behind a router with a short queue, only the pings of busy connections are late.
        late_count = sum(now < self._routes.get_health(each).avoided_until for each in witnesses)
        if site.round_trip and late_count >= MAX_PARITY_COUNT and now >= site.avoided_until:
            site.avoided_until = now + _LINK_AVOIDANCE_TIME
        witnesses = [each for each in witnesses if self._routes.get_health(each).error is None][:_WITNESS_COUNT]
        for witness in witnesses:
            self._ping_server(now, witness, health.pinged_at)
        others = [self._routes.get_health(witness) for witness in witnesses]
        delays = [other.get_ping_delay(math.inf) for other in others] or [0.0]
        if _WITNESS_FACTOR * statistics.median_low(delays) < delay:
            if delay > _get_link_delay(now, request):
                _avoid_server(now, health, delay)
                health.is_silent = health.ping_ended_at == math.inf
                if health.is_silent and health.stall_time <= MAX_BRIEF_STALL:
                    self.brief_stall_ends[health] = now + MAX_BRIEF_STALL - delay + _REVIEW_INTERVAL
        elif now >= site.avoided_until:
            site_delay = statistics.median_low(other.get_ping_delay(now) for other in others)
            if site.round_trip and site_delay > _LINK_PING_TOLERANCE / 2:
                site.avoided_until = now + _LINK_AVOIDANCE_TIME
            elif site_delay > _LOCAL_SITE_TOLERANCE:
                site.avoided_until = now + _MAX_AVOIDANCE_TIME


def _avoid_server(now: float, health: ServerHealth, delay: float) -> None:
    health.record_stall(now, delay, min(_AVOIDANCE_FACTOR * delay, _MAX_AVOIDANCE_TIME))


def _distrust_loads(fetch: Fetch) -> bool:
    """A server answers a read from memory at once, so it lacked buffers. Return whether a load counted as complete."""
    loads = [load for load in fetch.read.plan.loads.values() if load.is_complete and load.health is fetch.health]
    for load in loads:
        load.is_complete = False
    return bool(loads)


def _has_only_remote_mirror(request: Load | Fetch) -> bool:
    replicas = request.read.file.replicas
    return bool(request.health.site.round_trip) and len(replicas) == 1 and replicas[0].layout.data_count == 1


def _get_link_delay(now: float, request: Load | Fetch) -> float:
    read, health = request.read, request.health
    is_sending = now < max(health.data_received_at, request.sent_at) + _LINK_FAILOVER_DELAY
    if is_sending and now < health.site.avoided_until and _has_only_remote_mirror(request):
        return _CONGESTED_MIRROR_DELAY
    has_cheap_failover = read.fetches_whole_stripes or len(read.file.replicas) > 1
    return _LINK_FAILOVER_DELAY if health.site.round_trip and not has_cheap_failover else 0.0


def _list_other_servers(request: Load | Fetch) -> list[ServerEndpoint]:
    """Return the rest of the row that has the first block of `request`."""
    file = request.read.file
    number = (request.parts if isinstance(request, Fetch) else request.sources)[0].block_number
    return [
        file.servers[name]
        for replica in file.replicas
        if replica.generation == request.generation
        for name in replica.layout.get_row(file.content_id, replica.layout.get_stripe_index(number))
        if name != request.server.name and name in file.servers
    ]
