"""The sans-I/O choice of which connection a block server sends to next."""

import enum
import itertools
import math
from collections import Counter
from collections.abc import Mapping
from typing import Generic, TypeVar

from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT
from costage.protocol.auth.capabilities import Claims, RequestClass
from costage.transfer.token_bucket import TokenBucket

RESERVED_FACTOR = 1.1
"""A job's allowance relative to its rate times the server's share of its reads."""
MARGIN_FACTOR = 0.5
"""The further rate that precedes fills: reads that avoid a slow server add to the other servers' shares."""
ACTIVITY_TIMEOUT = 2.0
_ALLOWANCE_BURST_TIME = 2.0
_LINK_BURST_TIME = 0.05
_STEADY_BURST_TIME = 0.15
_MARGIN_BURST_TIME = 0.5
"""A job's margin, such as the padding of sparse reads to pages, may borrow this much of a link's unreserved rate."""
# One turn in this many ignores priorities, so that no reply stalls until its connection times out.
_AGING_PERIOD = 32
SHORTAGE_DELAY = 0.3
"""A reserved read that is this late indicates a shortage, in which admission order precedes deadlines."""

Connection = TypeVar("Connection")


class Priority(enum.IntEnum):
    RESERVED = 0
    MARGIN = 1
    FILL = 2
    REPAIR = 3
    BEST_EFFORT = 4


_BASE_PRIORITIES = {RequestClass.RESERVED_WRITE: Priority.FILL, RequestClass.REPAIR: Priority.REPAIR}


class Flow(Generic[Connection]):
    """The connections of one job, or of one user's best-effort reads, from one site."""

    def __init__(self, claims: Claims, site: str) -> None:
        self.site = site
        is_reserved = claims.request_class == RequestClass.RESERVED_READ
        self.job_id, self.job_rate = (claims.job_id, claims.rate) if is_reserved else (None, 0.0)
        self.admission_order = claims.admission_order
        self.connections: dict[Connection, float] = {}
        """The deadline of each connection's next reply."""
        self.last_turn = 0
        self.priority = self._base_priority = _BASE_PRIORITIES.get(claims.request_class, Priority.BEST_EFFORT)
        self.allowances: dict[Priority, TokenBucket] = {}
        self.steady_allowance = TokenBucket(0, _STEADY_BURST_TIME)
        """The part of the reserved allowance for which a link has room beside the unreserved traffic."""

    def set_rate(self, rate: float) -> None:
        """Set the part of the job's rate that this server expects."""
        self.steady_allowance.rate = rate * RESERVED_FACTOR
        # A slow job's share of one server is less than a block a second, and its requests arrive in clusters.
        burst_time = max(_ALLOWANCE_BURST_TIME, 8 * BLOCK_SIZE / rate)
        for priority, factor in ((Priority.RESERVED, RESERVED_FACTOR), (Priority.MARGIN, MARGIN_FACTOR)):
            self.allowances.setdefault(priority, TokenBucket(0, burst_time)).rate = rate * factor

    def update_priority(self, now: float) -> None:
        for priority, bucket in self.allowances.items():
            if bucket.ready_time <= now:
                self.priority = priority
                return
        self.priority = self._base_priority

    def compute_rank(self, now: float) -> tuple[float, float, float]:
        if self.priority > Priority.MARGIN:
            return self.priority, 0, self.last_turn
        deadline = min(self.connections.values())
        is_overdue = self.priority == Priority.RESERVED and deadline < now - SHORTAGE_DELAY
        return self.priority, self.admission_order if is_overdue else math.inf, deadline


class ReadScheduler(Generic[Connection]):
    """Orders flows by priority; reserved flows by deadline or admission; and flows of equal rank round robin."""

    def __init__(self, site: str, rate: float, site_share: float) -> None:
        """`site_share` is the fraction of the site's reads that this server gets."""
        self.job_sizes: Counter[int] = Counter()
        self.sent_bytes: Counter[str] = Counter()
        self.unreserved_sent_bytes: Counter[str] = Counter()
        self._site = site
        self._site_share = site_share
        self._job_rates: Mapping[int, float] = {}
        self._server_bucket = TokenBucket(rate, _LINK_BURST_TIME)
        self._link_buckets: dict[str, TokenBucket] = {}
        self._throttle_times: dict[str, float] = {}
        self._flows: dict[tuple[object, ...], Flow[Connection]] = {}
        self._ready_flows: dict[Flow[Connection], None] = {}
        self._connection_flows: dict[Connection, Flow[Connection]] = {}
        self._turns = itertools.count(1)
        self._last_turn = self._expiry_turn = 0
        self._reserved_time = -math.inf

    def add_connection(self, connection: Connection, claims: Claims, site: str, deadline: float = 0.0) -> None:
        """Queue a connection that has something to send, or update its deadline."""
        if connection in self._connection_flows:
            self._connection_flows[connection].connections[connection] = deadline
            return
        flow = self._get_flow(claims, site)
        flow.connections[connection] = deadline
        self._ready_flows[flow] = None
        self._connection_flows[connection] = flow

    def remove_connection(self, connection: Connection) -> None:
        flow = self._connection_flows.pop(connection, None)
        if flow is not None:
            del flow.connections[connection]
            if not flow.connections:
                del self._ready_flows[flow]

    def choose_flow(self, now: float) -> tuple[Flow[Connection] | None, float]:
        """Return the flow that sends next, and the time when a rate limit next releases a flow."""
        best_flow, best_rank, release_time = None, (math.inf, 0.0, 0.0), math.inf
        is_aging_turn = self._last_turn % _AGING_PERIOD == _AGING_PERIOD - 1
        for flow in self._ready_flows:
            flow.update_priority(now)
            if flow.site != self._site and flow.priority != Priority.RESERVED:
                ready_time = self._get_ready_time(now, flow.site) - _MARGIN_BURST_TIME * (
                    flow.priority == Priority.MARGIN
                )
                if ready_time > now:
                    allowance = flow.allowances.get(Priority.RESERVED)
                    release_time = min(release_time, ready_time, allowance.ready_time if allowance else math.inf)
                    continue
            rank = (0, 0, flow.last_turn) if is_aging_turn else flow.compute_rank(now)
            if rank < best_rank:
                best_flow, best_rank = flow, rank
        return best_flow, release_time

    def find_uncontended_flow(self, now: float, claims: Claims, site: str) -> Flow[Connection] | None:
        """Return the flow of `claims` if no connection is queued and no link limit applies to it."""
        if self._ready_flows:
            return None
        flow = self._get_flow(claims, site)
        flow.update_priority(now)
        return flow if site == self._site or flow.priority is Priority.RESERVED else None

    def charge_flow(self, now: float, flow: Flow[Connection], byte_count: int) -> None:
        """Account for a send to the flow that `choose_flow` or `find_uncontended_flow` returned."""
        flow.last_turn = self._last_turn = next(self._turns)
        self.sent_bytes[flow.site] += byte_count
        if flow.job_id is not None:
            self.job_sizes[flow.job_id] += byte_count
        if self._server_bucket.ready_time < now + _LINK_BURST_TIME:
            self._server_bucket.consume(now, byte_count)
        if flow.priority in flow.allowances:
            flow.allowances[flow.priority].consume(now, byte_count)
            self._reserved_time = now
        link_bucket = self._link_buckets.get(flow.site)
        if flow.priority != Priority.RESERVED:
            self.unreserved_sent_bytes[flow.site] += byte_count
            if link_bucket:
                link_bucket.consume(now, byte_count)
        elif flow.steady_allowance.ready_time <= now:
            flow.steady_allowance.consume(now, byte_count)
        elif link_bucket and link_bucket.ready_time < now + _STEADY_BURST_TIME:
            # A job's burst displaces unreserved traffic, since both together would overflow the link's buffer.
            link_bucket.consume(now, min(byte_count, int(link_bucket.rate * _STEADY_BURST_TIME)))

    def has_reserved_traffic(self, now: float) -> bool:
        return now - self._reserved_time < ACTIVITY_TIMEOUT

    def get_link_rate(self, site: str) -> float:
        """Return the limit of the unreserved traffic to `site`."""
        return self._link_buckets[site].rate if site in self._link_buckets else math.inf

    def set_link_rates(self, rates: Mapping[str, float], minimum_rate: float) -> None:
        buckets = {site: self._link_buckets.get(site) or TokenBucket(0, _LINK_BURST_TIME) for site in rates}
        for site, bucket in buckets.items():
            bucket.rate = max(rates[site], minimum_rate)
        self._link_buckets = buckets

    def set_job_rates(self, rates: Mapping[int, float]) -> None:
        """Limit the jobs that exceed these booked rates to this server's share of the site."""
        self._job_rates = rates
        for flow in self._flows.values():
            self._update_rate(flow)

    def list_throttled_sites(self, now: float) -> list[str]:
        return [site for site, time in self._throttle_times.items() if now - time < ACTIVITY_TIMEOUT]

    def expire_flows(self) -> None:
        """Forget the flows that were idle since the previous call."""
        self._flows = {
            key: flow for key, flow in self._flows.items() if flow.connections or flow.last_turn > self._expiry_turn
        }
        self._expiry_turn = self._last_turn
        for job_id in self.job_sizes.keys() - {flow.job_id for flow in self._flows.values()}:
            del self.job_sizes[job_id]

    def _update_rate(self, flow: Flow[Connection]) -> None:
        if flow.job_id is not None and flow.job_id in self._job_rates:
            flow.set_rate(self._job_rates[flow.job_id] * self._site_share)
        elif flow.job_rate > 0:
            # All of the job's workers may be on rows that include this server.
            flow.set_rate(flow.job_rate * max(self._site_share, 1 / MAX_DATA_COUNT))

    def _get_flow(self, claims: Claims, site: str) -> Flow[Connection]:
        key = claims.user, claims.job_id, claims.request_class, claims.rate, claims.admission_order, site
        if (flow := self._flows.get(key)) is None:
            flow = self._flows[key] = Flow(claims, site)
            self._update_rate(flow)
        return flow

    def _get_ready_time(self, now: float, site: str) -> float:
        link_time = self._link_buckets[site].ready_time if site in self._link_buckets else now
        if link_time > now:
            self._throttle_times[site] = now
        # The send window does not see remote connections, so the configured rate keeps them from filling the interface.
        return max(link_time, self._server_bucket.ready_time) if self.has_reserved_traffic(now) else link_time
