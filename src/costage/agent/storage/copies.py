"""Fills and repairs. Each runs inside a block server of this site, its coordinator."""

import functools
import math
import statistics
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from costage.agent.storage.calls import CallTable
from costage.agent.storage.links import LinkController
from costage.agent.storage.replica_index import SiteReplicaIndex
from costage.agent.storage.servers import ServerPoller, SiteServer
from costage.agent.storage.surveys import Surveyor
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.model.placement import ServerIndex
from costage.model.records import Replica, ReplicaState
from costage.model.striping.geometry import Layout
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.management import MAX_UNDIVIDED_COPY_SIZE, CopyFile, CopyReplica, CopyResult
from costage.transfer.token_bucket import TokenBucket
from costage.transfer.write.pacer import MAX_SERVER_QUEUE_DELAY

MAX_COPIES_PER_COORDINATOR = 4
FILLS_PER_SERVER = 2.0
REPAIRS_PER_SERVER = 1.0
"""With `FILLS_PER_SERVER`, the concurrency of one queue, in proportion to the site's size."""
MIN_COPY_WEIGHT = 1 / 16
"""A small repair from another site waits mostly for round trips, so it counts for less in these three limits."""
LARGE_REBUILDS_PER_SERVER = 1 / 3
"""Each holds a run at eight disks until the slowest has answered. More only take the run buffers of jobs and fills."""
YIELDING_FRACTION = 0.1
"""Beside fills, for which jobs wait, local repairs of cached files get this fraction of their concurrency and rate."""
LINK_BACKLOG_TIME = 1.0
"""A queue starts no further copy once its copies have requested what their link carries in this time."""
MAX_REQUESTED_SIZE = 4 * 2**20
"""What a copy through one server counts as having requested."""
MAX_DIVIDED_COPY_COUNT = 8
"""A queue may run this many copies of large files, however long each occupies its link."""
START_BURST_TIME = 0.05
HEDGE_DELAY = 1.0
HEDGE_SLOWDOWN = 3.0
"""A copy is repeated on a second coordinator once it takes `HEDGE_DELAY` plus this many times as long as its peers."""
STALL_TIMEOUT = 60.0
STALL_RATE = 250e3
"""Without peers to compare with, the same happens after `STALL_TIMEOUT` plus the copy's time at this rate."""
STRAGGLER_FRACTION = 0.5
STRAGGLER_MARGIN = 8 * 2**20
"""It also happens once the coordinator has received this fraction, less the margin, of what the median server has."""
HEDGE_CHECK_INTERVAL = 0.1
PENALTY_TIME = 30.0
"""How long a coordinator that failed or was overtaken is avoided."""
CLASSIFY_BATCH_SIZE = 2000


@dataclass(eq=False)
class _Queue:
    """The copies of one kind from one source site, so that a slow link or a large repair delays no other copies."""

    source_site: str
    request_class: RequestClass
    is_durable: bool
    waiting: OrderedDict[int, None] = field(default_factory=OrderedDict)
    active_count: int = 0
    active_weight: float = 0.0
    requested_size: int = 0
    bucket: TokenBucket = field(default_factory=lambda: TokenBucket(math.inf, START_BURST_TIME))
    """Paces the starts at the link's unreserved rate."""
    hedge_count: int = 0
    last_rate: float = 0.0
    """The rate of the latest successful copy."""
    last_success_at: float = -math.inf
    measured_rate: float = 0.0
    """The total rate of its copies at the latest success; 0 after an idle time."""

    @property
    def is_fill(self) -> bool:
        return self.request_class is not RequestClass.REPAIR


@dataclass
class _Copy:
    replica: Replica
    sources: list[Replica]
    queue: _Queue
    started_at: float
    requested_size: int
    weight: float
    received_sizes: dict[str, int]
    """The byte counters of the site's servers at `started_at`."""
    call_ids: dict[str, int] = field(default_factory=dict)
    """By coordinator, in order of their start."""
    is_hedged: bool = False
    is_success: bool = False


class CopyScheduler:
    def __init__(
        self,
        config: ClusterConfig,
        index: SiteReplicaIndex,
        calls: CallTable,
        poller: ServerPoller,
        servers: ServerIndex,
        links: LinkController,
        surveyor: Surveyor,
        handle_end: Callable[[float, Replica, bool], None],
    ) -> None:
        """`handle_end` receives the time, the replica and whether its copy succeeded."""
        self._config = config
        self._index = index
        self._state = index.state
        self._calls = calls
        self._poller = poller
        self._servers = servers
        self._links = links
        self._surveyor = surveyor
        self._handle_end = handle_end
        self._source_layouts: dict[int, Layout | None] = {}
        """Has an entry for each requested copy: where the replica's own blocks are, if they can restore the others."""
        self._unclassified: OrderedDict[int, None] = OrderedDict()
        self._without_source: dict[int, None] = {}
        self._queues: dict[tuple[str, RequestClass, bool], _Queue] = {}
        self._copies: dict[int, _Copy] = {}
        self._loads: defaultdict[str, float] = defaultdict(float)
        self._start_counts: Counter[str] = Counter()
        self._penalty_deadlines: dict[str, float] = {}
        self._received_sizes: dict[str, int] = {}
        self._hedge_check_time = -math.inf

    @property
    def is_classifying(self) -> bool:
        return bool(self._unclassified)

    @property
    def has_waiting_copies(self) -> bool:
        return any(queue.waiting for queue in self._queues.values())

    def request_copy(self, file_id: int, source_layout: Layout | None = None) -> None:
        if file_id not in self._copies:
            self._source_layouts[file_id] = source_layout
            self._unclassified[file_id] = None

    def cancel_copy(self, file_id: int) -> None:
        self._source_layouts.pop(file_id, None)
        self._without_source.pop(file_id, None)
        if copy := self._copies.pop(file_id, None):
            copy.queue.active_count -= 1
            copy.queue.active_weight -= copy.weight
            copy.queue.requested_size -= copy.requested_size
            copy.queue.hedge_count -= copy.is_hedged
            for name, call_id in copy.call_ids.items():
                self._loads[name] -= copy.weight
                self._calls.cancel_call(call_id)
            if not (copy.queue.active_count or copy.is_success):
                copy.queue.bucket.ready_time = -math.inf  # It may have used none of its tokens.

    def cancel_local_repairs(self) -> list[int]:
        """Cancel the copies that read only this site's blocks, and return their file ids."""
        file_ids = [file_id for file_id, layout in self._source_layouts.items() if layout]
        for file_id in file_ids:
            self.cancel_copy(file_id)
        return file_ids

    def handle_source_change(self, file_id: int) -> None:
        """The file's recall, or one of its replicas elsewhere, has changed."""
        if file_id in self._source_layouts:
            self._unclassified[file_id] = None

    def handle_server_change(self) -> None:
        self._unclassified.update(self._without_source | dict.fromkeys(self._copies))

    def start_copies(self, now: float) -> None:
        for _ in range(min(CLASSIFY_BATCH_SIZE, len(self._unclassified))):
            self._classify_copy(now, self._unclassified.popitem(last=False)[0])
        if now >= self._hedge_check_time:
            self._hedge_check_time = now + HEDGE_CHECK_INTERVAL
            self._penalize_congested_servers(now)
            self._hedge_copies(now)
        queues = [queue for queue in self._queues.values() if queue.waiting]
        repairs = self._queues.get((self._index.site, RequestClass.REPAIR, False))
        if repairs and repairs.waiting and any(each.is_fill and each.active_count for each in self._queues.values()):
            queues.remove(repairs)
            self._drain_queues(now, [repairs], YIELDING_FRACTION)
        self._drain_queues(now, queues, 1.0)

    def _drain_queues(self, now: float, queues: list[_Queue], fraction: float) -> None:
        if queues:
            site_rate = fraction * sum(server.rate for server in self._poller.servers.values())
            rates = self._links.divide_fill_rate(now, [queue.source_site for queue in queues], site_rate)
            # Outputs first: they cannot be recalled.
            for queue in sorted(queues, key=lambda queue: (not queue.is_durable, queue.active_count)):
                self._drain_queue(now, queue, rates[queue.source_site], fraction)

    def _classify_copy(self, now: float, file_id: int) -> None:
        self._without_source.pop(file_id, None)
        if copy := self._copies.get(file_id):
            if not any(map(self._is_usable_source, copy.sources)):
                self._end_copy(now, copy, is_success=False)
        elif file_id in self._source_layouts and (replica := self._index.get_replica(file_id)):
            if sources := self._list_sources(replica):
                is_fill = replica.state is not ReplicaState.SEALED and not replica.is_durable
                request_class = RequestClass.RESERVED_WRITE if is_fill else RequestClass.REPAIR
                key = sources[0].site, request_class, replica.is_durable
                self._queues.setdefault(key, _Queue(*key)).waiting[file_id] = None
            elif file_id not in self._state.recalls:
                self._without_source[file_id] = None

    def _is_usable_source(self, source: Replica) -> bool:
        current = self._state.files.get_replica(source.file_id, source.site)
        return (
            current is not None
            and current.generation == source.generation
            and (current.state is ReplicaState.SEALED or current.site == self._index.site)
            and self._servers.is_replica_reachable(current)
        )

    def _list_sources(self, replica: Replica) -> list[Replica]:
        """Return the replicas to copy from, the best first; none if the copy cannot or should not run now."""
        if replica.is_damaged and not self._servers.is_usable_without(replica, self._servers.refusing):
            return []
        if self._source_layouts[replica.file_id]:
            return [replica]
        recall = self._state.recalls.get(replica.file_id)
        if recall is not None and recall.site == replica.site:
            return []
        others = [other for other in self._state.files.list_replicas(replica.file_id) if other.site != replica.site]
        sources = sorted(filter(self._is_usable_source, others), key=self._rank_source)
        if not sources and any(other.is_readable for other in others) and self._surveyor.find_sources(replica.file_id):
            sources = [other for other in others if other.is_readable]
        return [*sources, replica] if sources and replica.is_readable else sources

    def _rank_source(self, source: Replica) -> tuple[bool, float]:
        """Return whether it needs a slow disk, and the estimated time for a fill to pass through the site's queue."""
        is_slow = not self._servers.is_usable_without(source, self._servers.unavailable | self._servers.slow)
        link = self._config.get_link(source.site, self._index.site)
        rate, position = link.rate if link else STALL_RATE, 1
        if queue := self._queues.get((source.site, RequestClass.RESERVED_WRITE, False)):
            rate = min(rate, queue.last_rate * queue.active_count or rate)
            position += queue.active_count + len(queue.waiting)
        return is_slow, position * source.size / rate + (link.round_trip if link else 0)

    def _drain_queue(self, now: float, queue: _Queue, rate: float, fraction: float) -> None:
        per_server = fraction * (FILLS_PER_SERVER if queue.is_fill else REPAIRS_PER_SERVER)
        queue.bucket.set_rate(now, rate)
        if not queue.active_count and now > queue.last_success_at + LINK_BACKLOG_TIME:
            queue.measured_rate = 0.0
        # On a congested link, concurrent repairs would all finish late. In turn, each restores a replica.
        repair_window = max(queue.measured_rate * LINK_BACKLOG_TIME, MAX_REQUESTED_SIZE)
        while (
            queue.waiting
            and queue.active_weight < per_server * len(self._poller.servers)
            and queue.requested_size < rate * LINK_BACKLOG_TIME
            and queue.bucket.ready_time < now
        ):
            file_id = next(iter(queue.waiting))
            replica = self._index.get_replica(file_id)
            if replica is not None and file_id in self._source_layouts and file_id not in self._copies:
                is_remote_repair = queue.source_site != replica.site and (replica.is_durable or replica.is_damaged)
                if is_remote_repair and queue.requested_size >= repair_window:
                    return
                is_large_rebuild = queue.source_site == replica.site and replica.size > MAX_UNDIVIDED_COPY_SIZE
                if is_large_rebuild and queue.active_count >= LARGE_REBUILDS_PER_SERVER * len(self._poller.servers):
                    return
                if not (coordinator := self._choose_coordinator(now, replica)):
                    return
                if sources := self._list_sources(replica):
                    sources.sort(key=lambda source: source.site != queue.source_site)
                    self._start_call(self._add_copy(now, replica, sources, queue), coordinator)
                else:
                    self._unclassified[file_id] = None
            del queue.waiting[file_id]

    def _add_copy(self, now: float, replica: Replica, sources: list[Replica], queue: _Queue) -> _Copy:
        size = requested_size = min(replica.size, MAX_REQUESTED_SIZE)
        if replica.size > MAX_UNDIVIDED_COPY_SIZE and queue.source_site != self._index.site:
            layout = self._state.layouts[replica.layout_id]
            size = sum(layout.compute_stored_bytes(replica.content_id, replica.size).values())
            requested_size = min(size, math.ceil(queue.bucket.rate * LINK_BACKLOG_TIME / MAX_DIVIDED_COPY_COUNT))
        weight = 1.0
        if not queue.is_fill and queue.source_site != self._index.site:
            weight = MIN_COPY_WEIGHT * max(math.ceil(min(replica.size / MAX_REQUESTED_SIZE, 1) / MIN_COPY_WEIGHT), 1)
        queue.active_count += 1
        queue.active_weight += weight
        queue.requested_size += requested_size
        queue.bucket.consume(now, size)
        copy = _Copy(replica, sources, queue, now, requested_size, weight, self._received_sizes)
        self._copies[replica.file_id] = copy
        return copy

    def list_healthy_servers(self, now: float, excluded: tuple[str, ...] = ()) -> list[str]:
        servers = self._poller.servers
        reachable = [name for name, server in servers.items() if server.status and name not in excluded]
        healthy = [
            name
            for name in reachable
            if now >= self._penalty_deadlines.get(name, now)
            and not (servers[name].is_disk_slow or servers[name].get_observed_rate() is not None)
        ]
        # When most servers look unhealthy, the cause is common to all of them.
        return healthy if 2 * len(healthy) >= len(reachable) else reachable

    def _choose_coordinator(self, now: float, replica: Replica, excluded: tuple[str, ...] = ()) -> SiteServer | None:
        """Return the least loaded healthy server, preferably of the replica's layout; None if all are busy."""
        servers, members = self._poller.servers, set(self._state.layouts[replica.layout_id].servers)
        name = min(
            self.list_healthy_servers(now, excluded),
            key=lambda name: (self._loads[name], name not in members, self._start_counts[name]),
            default=None,
        )
        return servers[name] if name and self._loads[name] < MAX_COPIES_PER_COORDINATOR else None

    def _start_call(self, copy: _Copy, coordinator: SiteServer) -> None:
        name = coordinator.endpoint.name
        self._loads[name] += copy.weight
        self._start_counts[name] += 1
        handle_reply = functools.partial(self._handle_reply, copy, name)
        copy.call_ids[name] = self._calls.start_call(coordinator.endpoint, self._build_request(copy), handle_reply)

    def _build_request(self, copy: _Copy) -> CopyFile:
        destination, *sources = (
            CopyReplica(replica.generation, self._state.layouts[replica.layout_id])
            for replica in (copy.replica, *copy.sources)
        )
        if (layout := self._source_layouts[copy.replica.file_id]) and layout is not destination.layout:
            sources.insert(0, CopyReplica(destination.generation, layout))
        remote_sources = (source for source in copy.sources if source.site != self._index.site)
        if combines_sources := not (layout or any(map(self._is_usable_source, remote_sources))):
            sources = self._surveyor.find_sources(copy.replica.file_id)
        replica, request_class = copy.replica, copy.queue.request_class
        is_output = any(other.is_durable for other in self._state.files.list_replicas(replica.file_id))
        return CopyFile(
            replica.content_id,
            replica.size,
            sources,
            destination,
            self._surveyor.list_endpoints([destination, *sources]),
            request_class,
            has_source_record=is_output,
            combines_sources=combines_sources,
            max_part_count=len(self._poller.servers) // (copy.queue.active_count + len(copy.queue.waiting)),
        )

    def _penalize_congested_servers(self, now: float) -> None:
        """A coordinator receives whole files. A server measures only the rate at which it sends."""
        if self._source_layouts or self._state.restripes:
            delays = {name: server.poll_delay for name, server in self._poller.servers.items()}
            max_delay = statistics.median(delays.values() or [0]) + MAX_SERVER_QUEUE_DELAY
            for name in [name for name, delay in delays.items() if delay > max_delay]:
                self._penalty_deadlines[name] = now + PENALTY_TIME

    def _hedge_copies(self, now: float) -> None:
        servers = self._poller.servers
        self._received_sizes = {name: server.status.received_bytes for name, server in servers.items() if server.status}
        for copy in self._copies.values():
            if self._has_slow_coordinator(copy) or (not copy.queue.hedge_count and self._is_overdue(now, copy)):
                self._hedge_copy(now, copy)

    def _has_slow_coordinator(self, copy: _Copy) -> bool:
        """A server that has received much less than its share of the layout's writes is a straggler."""
        if copy.is_hedged or copy.replica.size > MAX_UNDIVIDED_COPY_SIZE:
            return False
        shares = self._state.layouts[copy.replica.layout_id].read_shares
        sizes = {
            name: (self._received_sizes[name] - copy.received_sizes[name]) / (share * len(shares))
            for name, share in shares.items()
            if share and name in self._received_sizes and name in copy.received_sizes
        }
        size = sizes.get(next(iter(copy.call_ids)))
        return size is not None and size < STRAGGLER_FRACTION * statistics.median(sizes.values()) - STRAGGLER_MARGIN

    def _is_overdue(self, now: float, copy: _Copy) -> bool:
        timeout = STALL_TIMEOUT + copy.replica.size / STALL_RATE
        # Only a peer that succeeded meanwhile shows that the coordinator is slow, and not the link or the source.
        if copy.queue.last_success_at > copy.started_at:
            timeout = min(timeout, HEDGE_DELAY + HEDGE_SLOWDOWN * copy.replica.size / copy.queue.last_rate)
        return now - copy.started_at > timeout

    def _hedge_copy(self, now: float, copy: _Copy) -> None:
        coordinator = self._choose_coordinator(now, copy.replica, tuple(copy.call_ids))
        if coordinator and (sources := self._list_sources(copy.replica)):
            copy.is_hedged, copy.sources = True, sources
            copy.queue.hedge_count += 1
            self._start_call(copy, coordinator)

    def _handle_reply(self, copy: _Copy, name: str, now: float, reply: CopyResult | CostageError) -> None:
        first_name = next(iter(copy.call_ids))
        del copy.call_ids[name]
        self._loads[name] -= copy.weight
        if isinstance(reply, CostageError):
            self._penalty_deadlines[name] = now + PENALTY_TIME
            if not copy.call_ids:
                self._end_copy(now, copy, is_success=False)
            return
        if first_name != name:
            self._penalty_deadlines[first_name] = now + PENALTY_TIME
        if not copy.is_hedged:
            copy.queue.last_rate = (copy.replica.size + 1) / max(now - copy.started_at, 0.001)
            copy.queue.last_success_at = now
            copy.queue.measured_rate = copy.queue.last_rate * copy.queue.active_count
        self._end_copy(now, copy, is_success=True)

    def _end_copy(self, now: float, copy: _Copy, *, is_success: bool) -> None:
        copy.is_success = is_success
        self.cancel_copy(copy.replica.file_id)
        self._handle_end(now, copy.replica, is_success)
