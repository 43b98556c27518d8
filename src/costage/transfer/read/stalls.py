"""Finds out why a request is late, and marks the server or the site that causes it. Sans-I/O."""

import math
import statistics
from collections.abc import Callable

from costage.model.errors import CostageError
from costage.model.striping.geometry import MAX_PARITY_COUNT
from costage.transfer.connection import ServerEndpoint
from costage.transfer.read.parts import Fetch, Load, Ping, Request
from costage.transfer.read.routes import RouteFinder

_REVIEW_INTERVAL = 0.012
_PING_TOLERANCE = 0.025
_LINK_PING_TOLERANCE = 0.3
"""A lost packet delays one connection for about this long."""
_LINK_OPERANDS_DELAY = 1.0
"""A failover that multiplies the bytes on a link would turn brief congestion into a collapse."""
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
_LOAD_TOLERANCE = 0.1
"""A healthy disk may have to finish another reader's run first."""


class StallDetector:
    def __init__(self, routes: RouteFinder, send_ping: Callable[[Ping], None]) -> None:
        self._routes = routes
        self._send_ping = send_ping

    def compute_first_review_time(self, now: float, request: Load | Fetch) -> float:
        earliest_time = request.sent_at + request.health.site.round_trip + _REVIEW_INTERVAL
        return max(earliest_time, now + (request.needed_at - now) / 4)

    def review_request(self, now: float, request: Load | Fetch) -> bool:
        """Examine a pending request, and return whether that has changed the cost of a route."""
        health, site, slack = request.health, request.health.site, request.needed_at - now
        old_cost, interval = health.get_cost(now), max(_REVIEW_INTERVAL, (now - request.sent_at) / 4, slack / 4)
        block_time = request.read.file.block_size / health.rate
        failover_delay = site.round_trip + _FAILOVER_DELAY + _FAILOVER_FACTOR * (site.delay + block_time)
        # A server that is short of memory postpones a load until the reader has caught up with the previous one.
        if -slack > failover_delay + _get_operands_delay(request) and isinstance(request, Fetch):
            health.avoided_until = max(health.avoided_until, now + _FAILOVER_DELAY + interval)
        if health.ping_ended_at > request.sent_at:
            # The ping follows the reply that the server is sending.
            tolerance = 2 * block_time + (_LINK_PING_TOLERANCE if site.round_trip else _PING_TOLERANCE)
            if (delay := health.get_ping_delay(now)) > max(tolerance, slack / 2):
                self._attribute_delay(now, request, delay)
        self._ping_server(now, request.server, now - 2 * interval)
        request.review_at = now + min(interval, _PROBE_INTERVAL)
        if (load := _find_load(request)) and not load.is_late:
            request.review_at = min(request.review_at, now + max(slack / 4, _LOAD_TOLERANCE / 2))
            load.is_late = _is_behind_row(now, request)
            if load.is_late:
                return True
        return health.get_cost(now) != old_cost

    def record_reply(self, now: float, request: Request, backlog: float, service_rate: float) -> bool:
        """Return whether the reply has changed the cost of its server."""
        health, old_cost = request.health, request.health.get_cost(now)
        health.idle_at, health.rate = now + backlog, service_rate or health.rate
        if health.is_silent:
            health.avoided_until = now + min(_AVOIDANCE_FACTOR * health.get_ping_delay(now), _MAX_AVOIDANCE_TIME)
        health.error, health.is_silent = None, False
        if isinstance(request, Ping):
            health.ping_ended_at = now
        elif not health.is_slow:
            health.site.record_delay(max(now - request.needed_at - health.site.round_trip, backlog))
        return health.get_cost(now) != old_cost

    def record_failure(self, now: float, request: Request, error: CostageError) -> None:
        request.health.error, request.health.is_silent = error, False
        if isinstance(request, Ping):
            request.health.pinged_at = request.health.ping_ended_at = now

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
            if delay > _get_operands_delay(request):
                health.is_silent = health.ping_ended_at == math.inf
                health.avoided_until = now + min(_AVOIDANCE_FACTOR * delay, _MAX_AVOIDANCE_TIME)
        elif now >= site.avoided_until:
            site_delay = statistics.median_low(other.get_ping_delay(now) for other in others)
            if site.round_trip and site_delay > _LINK_PING_TOLERANCE / 2:
                site.avoided_until = now + _LINK_AVOIDANCE_TIME
            elif site_delay > _LOCAL_SITE_TOLERANCE:
                site.avoided_until = now + _MAX_AVOIDANCE_TIME


def _find_load(request: Load | Fetch) -> Load | None:
    if isinstance(request, Load):
        return request
    plan = request.read.plan
    route = plan.routes.get(request.parts[-1].block_number)
    return plan.loads[route.sources[0]] if route and route.sources[0].server_name == request.server.name else None


def _is_behind_row(now: float, request: Load | Fetch) -> bool:
    """With the rest of the row in memory, parity replaces a load for a single disk operation."""
    # Saturated disks have no time for it, and a healthy server may start a load shortly before its deadline.
    is_at_risk = max(request.health.idle_at, now + _LOAD_TOLERANCE) > request.needed_at
    if request.health.site.delay > 2 * _LOAD_TOLERANCE or not is_at_risk:
        return False
    limit = now - max(_LOAD_TOLERANCE + 3 * request.health.site.round_trip, request.needed_at - now)
    if isinstance(request, Load):
        end_times = sorted(each.completed_at for each in request.row_loads)[:-MAX_PARITY_COUNT]
        return bool(end_times) and end_times[-1] < limit
    # A server that is short of memory answers a load after its first blocks, so only a fetch shows a later delay.
    fetches = (fetch for part in request.read.parts.values() for fetch in part.fetches if fetch.sent_at < limit)
    return request.sent_at < limit and len({fetch.server.name for fetch in fetches}) <= MAX_PARITY_COUNT


def _get_operands_delay(request: Load | Fetch) -> float:
    read = request.read
    has_cheap_failover = read.fetches_whole_stripes or len(read.file.replicas) > 1
    return _LINK_OPERANDS_DELAY if request.health.site.round_trip and not has_cheap_failover else 0.0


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
