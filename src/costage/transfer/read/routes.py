"""The choice among the ways to obtain a data block: directly or by decoding, from one site or several. Sans-I/O."""

import math
import os
from collections.abc import Iterator, Mapping

from costage.transfer.connection import ServerEndpoint
from costage.transfer.read.health import MAX_BRIEF_STALL, ServerHealth, SiteHealth
from costage.transfer.read.parts import WHOLE_BLOCK, DecodingRow, Part, Read, Route, Source
from costage.transfer.read.sources import ReplicaDescription, SourceFile

_PARITY_COST = 0.25
"""For each parity block. It is also the difference in backlog, in seconds, that moves a load to another disk."""
_UNPLANNED_SITE_COST = 4.0
"""Only the link to the first replica is reserved."""
_MAX_BACKLOG_COST = 3.0
_MIN_FAILOVER_SLACK = MAX_BRIEF_STALL + 0.25
"""A load that is due later can still move in time once a stall is no longer brief."""


def find_source(file: SourceFile, replica: ReplicaDescription, number: int) -> Source:
    layout = replica.layout
    name = layout.get_server(file.content_id, number)
    return Source(name, replica.generation, number, layout.get_block_length(file.size, number))


def has_failed_source(file: SourceFile, route: Route) -> bool:
    return any((source.server_name, source.block_number) in file.block_failures for source in route.sources)


class RouteFinder:
    def __init__(self, round_trips: Mapping[str, float]) -> None:
        """`round_trips` has the round trip to each site; an absent site has none."""
        self._sites = {site: SiteHealth(round_trip) for site, round_trip in round_trips.items()}
        self.servers: dict[str, ServerHealth] = {}
        self.avoided_servers: dict[str, ServerEndpoint] = {}
        """The unhealthy servers that a choice has met. The planner takes them out, and pings them."""
        self._copy_index = int(os.environ.get("COSTAGE_WORKER_INDEX", "0"))

    def get_health(self, server: ServerEndpoint) -> ServerHealth:
        if (health := self.servers.get(server.name)) is None:
            site = self._sites.setdefault(server.site, SiteHealth(0.0))
            health = self.servers[server.name] = ServerHealth(site)
            site.servers.append(health)
        return health

    def choose_route(
        self,
        now: float,
        read: Read,
        number: int,
        current: Route | None,
        *,
        balances_disks: bool = False,
        reuses_blocks: bool = False,
    ) -> tuple[Route | None, bool]:
        """Return the cheapest route, and whether all of its servers are healthy. A healthy `current` route is kept.

        With `reuses_blocks`, a whole block that `read` has decoded is an operand although no server has it.
        """
        if not read.file.replicas:
            return None, False
        route = current or self._find_direct_route(read.file, number)
        cost = 0.0
        for source in route.sources:
            cost = max(cost, self._get_cost(now, read, source, balances_disks))
        if cost > _PARITY_COST:
            for other_cost, other in self._iterate_routes(now, read, number, balances_disks, reuses_blocks):
                # A block that has failed probably fails again, which is no reason to discard the operands in flight.
                if route == current and other_cost >= cost and has_failed_source(read.file, other):
                    continue
                if other_cost + other.detour_cost < cost + route.detour_cost:
                    cost, route = other_cost, other
        return route if cost < math.inf else None, cost <= _MAX_BACKLOG_COST

    def find_decoding_row(self, now: float, part: Part, route: Route) -> DecodingRow | None:
        """Return the operands of `route` if its last server should reconstruct `part`, to spare a link their bytes."""
        file, decoder = part.read.file, route.sources[-1]
        if len(route.sources) == 1 or part.operands or part.read.fetches_whole_stripes:
            return None
        if any(each.generation != decoder.generation or each.server_name not in file.servers for each in route.sources):
            return None
        health = self.get_health(file.servers[decoder.server_name])
        if not health.site.round_trip or now < health.decoding_retry_at:
            return None
        layout = next(replica.layout for replica in file.replicas if replica.generation == decoder.generation)
        names = {layout.get_column(source.block_number): source.server_name for source in route.sources}
        return DecodingRow(layout.data_count, tuple(names.get(column, "") for column in range(len(layout.rows[0]))))

    def describe_sources(self, file: SourceFile, number: int) -> list[str]:
        """Return why sources of the block's stripe cannot be read."""
        causes = []
        for replica in file.replicas:
            stripe_numbers = replica.layout.list_stripe_blocks(file.size, replica.layout.get_stripe_index(number))
            for other_number in [number, *stripe_numbers]:
                name = replica.layout.get_server(file.content_id, other_number)
                if name not in file.servers:
                    causes.append(f"block server {name} is unreachable")
                elif error := self.get_health(file.servers[name]).error:
                    causes.append(str(error))
                elif failure := file.block_failures.get((name, other_number)):
                    causes.append(str(failure.error))
        return causes

    def _find_direct_route(self, file: SourceFile, number: int) -> Route:
        """Each parity block can replace a stripe's only data block, so a job's workers divide among them."""
        layout = file.replicas[0].layout
        if layout.data_count == 1 or file.size <= file.block_size:
            numbers = layout.list_stripe_blocks(file.size, layout.get_stripe_index(number))
            number = numbers[self._copy_index % len(numbers)]
        return Route((find_source(file, file.replicas[0], number),), 0.0)

    def _get_cost(self, now: float, read: Read, source: Source, balances_disks: bool) -> float:
        file = read.file
        failure = file.block_failures.get((source.server_name, source.block_number))
        if (server := file.servers.get(source.server_name)) is None or (failure and now < failure.retry_at):
            return math.inf
        health, load = self.get_health(server), read.plan.loads.get(source)
        is_loaded = load is not None and load.is_complete
        can_wait = load is not None and load.needed_at > now + _MIN_FAILOVER_SLACK
        if cost := health.get_cost(now, is_loaded, is_planned=load is not None, can_wait=can_wait):
            self.avoided_servers[server.name] = server
        if balances_disks and not is_loaded:
            cost += min(max(health.idle_at - now, 0.0), _MAX_BACKLOG_COST)
        return cost

    def _iterate_routes(
        self, now: float, read: Read, number: int, balances_disks: bool, reuses_blocks: bool
    ) -> Iterator[tuple[float, Route]]:
        """Yield each route with the cost of its worst source."""
        file = read.file

        def rate_source(replica: ReplicaDescription, number: int) -> tuple[float, Source]:
            source = find_source(file, replica, number)
            return self._get_cost(now, read, source, balances_disks), source

        def rate_operand(replica: ReplicaDescription, number: int) -> tuple[float, Source]:
            """Damaged replicas complete each other: data blocks are equal in all, and parity at equal widths."""
            if (operand := rate_source(replica, number))[0] == math.inf:
                width = replica.layout.data_count
                others = [each for each in file.replicas if number >= 0 or each.layout.data_count == width]
                others = [each for each in others if each.layout.get_column(number) < len(each.layout.rows[0])]
                operand = min(rate_source(other, number) for other in others)
            part = read.parts.get((number, WHOLE_BLOCK)) if reuses_blocks and operand[0] == math.inf else None
            return (0.0, operand[1]) if part and part.data else operand

        for replica_index, replica in enumerate(file.replicas):
            layout, detour_cost = replica.layout, _UNPLANNED_SITE_COST * bool(replica_index)
            cost, source = rate_source(replica, number)
            yield cost, Route((source,), detour_cost)
            stripe_index = layout.get_stripe_index(number)
            siblings = [
                rate_operand(replica, each)
                for each in layout.get_data_blocks(file.size, stripe_index)
                if each != number
            ]
            parities = [rate_operand(replica, each) for each in layout.list_parity_blocks(stripe_index)]
            for parity in parities:
                costs, sources = zip(*siblings, parity, strict=True)
                yield max(costs), Route(sources, detour_cost + _PARITY_COST)
            if siblings and len(parities) > 1:
                siblings.remove(absent := max(siblings))
                costs, sources = zip(*siblings, *parities, strict=True)
                yield max(costs), Route(sources, detour_cost + 2 * _PARITY_COST, absent[1].block_number)
