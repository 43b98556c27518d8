"""The ways to obtain a part, and their predicted cost. Sans-I/O."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from costage.model.striping.geometry import FILE_SIZE_LIMITS, Layout
from costage.transfer.connection import ServerEndpoint
from costage.transfer.estimates import ServerEstimate, SiteEstimate
from costage.transfer.parts import PageRuns, Part, Reconstruction, clip_runs, get_part_length
from costage.transfer.sources import ReplicaDescription, SourceFile, SourceReplica

STEERING_MARGIN = 0.015
STEERING_FACTOR = 1.5
"""A route replaces the preferred one only if it is faster by this factor plus the margin, since estimates are noisy."""
_EXTRA_LOAD_WEIGHT = 0.5
"""The cost of a second of extra service time on servers, in seconds of this reader's latency."""
_EXTRA_LINK_LOAD_COST = 1 / 50e6
"""The same for an extra byte on a link."""
_LINK_RECONSTRUCTION_PENALTY = 0.3
"""A lost packet delays one connection for about this long, and the operands would cross the same link."""
_SLOW_SERVER_FACTOR = 4
"""A sequential reader avoids a slow server without extra bytes, so it leaves that server to the other readers."""
_TIE_BREAKING_COST = 0.002
_RELAYED_FILE_PENALTY = 4.0
"""The servers that store a relayed file look idle to each of its many readers."""
_UNPLANNED_SITE_PENALTY = 0.03
"""Only the link to the first replica is reserved."""


class Step(NamedTuple):
    """One input of a route."""

    block_number: int
    runs: PageRuns
    length: int
    server_name: str
    generation: int
    duration: float
    is_started: bool
    """Whether the input is present or in flight."""
    is_substitute: bool = False
    reconstruction: Reconstruction | None = None
    """What a parity block is read for."""


class Route(NamedTuple):
    """A direct read, or a reconstruction, whose last step reads parity."""

    steps: list[Step]
    duration: float
    cost: float
    replica_index: int

    @property
    def is_reconstruction(self) -> bool:
        return self.steps[-1].block_number < 0

    @property
    def is_started(self) -> bool:
        return all(step.is_started for step in self.steps)


class RouteFinder:
    def __init__(self, round_trips: Mapping[str, float], seed: int) -> None:
        """`round_trips` has the round trip to each site; an absent site has none. `seed` selects among equal copies."""
        self._sites = {site: SiteEstimate(round_trip) for site, round_trip in round_trips.items()}
        self._seed = seed
        self.estimates: dict[str, ServerEstimate] = {}

    def get_estimate(self, server: ServerEndpoint) -> ServerEstimate:
        if (estimate := self.estimates.get(server.name)) is None:
            site = self._sites.setdefault(server.site, SiteEstimate(0.0))
            estimate = self.estimates[server.name] = ServerEstimate(site)
        return estimate

    def find_preferred_site(self, file: SourceFile) -> SiteEstimate | None:
        return self._sites.get(file.replicas[0].layout.site) if file.replicas else None

    def has_healthy_server(self, file: SourceFile, block_number: int) -> bool:
        """Return whether the block's preferred server is neither known to be slow nor to have failed."""
        name = file.replicas[0].layout.get_server(file.content_id, block_number) if file.replicas else ""
        return (estimate := self.estimates.get(name)) is None or not (estimate.is_slow or estimate.error)

    def list_routes(self, now: float, part: Part) -> list[Route]:
        """Return the direct route and the reconstruction of each replica. The first is the preferred route."""
        routes = []
        for replica_index, replica in enumerate(part.read.file.replicas):
            step = self.build_step(now, part, replica, part.block_number, part.runs, part)
            routes.append(self._build_route(part, [step], replica_index))
            site = self._sites.get(replica.layout.site)
            common_time = site.round_trip + max(site.delay, site.held_delay) if site else 0.0
            may_gain = step.duration > STEERING_FACTOR * common_time or is_mirrored(part.read.file, replica.layout)
            if replica.layout.parity_count and (may_gain or part.reconstructions):
                steps = self.list_reconstruction_steps(now, part, replica)
                is_optional = step.duration < math.inf and not self.estimates[step.server_name].is_slow
                routes.append(self._build_route(part, steps, replica_index, is_optional=is_optional))
        if (site := self.find_preferred_site(part.read.file)) and (cost := site.compute_departure_cost(now)):
            return [route._replace(cost=route.cost + cost) if route.replica_index else route for route in routes]
        return routes

    def find_substitute_route(self, now: float, part: Part) -> Route | None:
        """Return the read from the server that keeps a copy of the block while its own is slow or has failed.

        Sequential readers, and those that prefetch a small file, avoid that server without extra bytes.
        """
        file, number = part.read.file, part.block_number
        if part.read.window or file.size <= FILE_SIZE_LIMITS[-1] or not file.replicas:
            return None
        generation, layout = file.replicas[0].generation, file.replicas[0].layout
        origin = layout.get_server(file.content_id, number)
        if is_mirrored(file, layout) or not layout.parity_count:
            return None
        if origin in file.servers and self.has_healthy_server(file, number):
            return None
        others = [name for name in layout.servers if name != origin]
        name = others[(file.content_id + number) % len(others)]
        substitute = SourceReplica(generation, Layout(layout.layout_id, layout.site, 1, 0, ((name,),)))
        step = self.build_step(now, part, substitute, number, part.runs, part)._replace(is_substitute=True)
        return Route([step], step.duration, step.duration + STEERING_MARGIN, 0)

    def describe_delay(self, now: float, part: Part) -> str:
        causes: dict[str, None] = {}
        for route in self.list_routes(now, part):
            for step in route.steps:
                name, estimate = step.server_name, self.estimates.get(step.server_name)
                if estimate is not None and estimate.error is not None:
                    causes[str(estimate.error)] = None
                elif failure := part.read.file.block_failures.get((name, step.block_number)):
                    causes[str(failure.error)] = None
                elif step.duration == math.inf:
                    causes[f"block server {name} is unreachable"] = None
                elif step.is_started and step.duration:
                    causes[f"block server {name} has not answered a read of block {step.block_number}"] = None
        return "; ".join(list(causes)[:6]) or "no replica is readable"

    def _build_route(self, part: Part, steps: list[Step], replica_index: int, *, is_optional: bool = False) -> Route:
        """`is_optional` marks a reconstruction that avoids a server which is not known to be slow or failed."""
        cost = duration = max([step.duration for step in steps])
        if duration == math.inf:
            return Route(steps, duration, cost, replica_index)
        if len(steps) > 1 and not replica_index and part.read.window and not is_optional:
            cost += STEERING_MARGIN
        elif replica_index or len(steps) > 1:
            cost = STEERING_FACTOR * duration + STEERING_MARGIN + _UNPLANNED_SITE_PENALTY * bool(replica_index)
        elif steps[0].block_number < 0:
            # The parity is an equal copy, which half of the clients prefer.
            cost += _TIE_BREAKING_COST * (-1) ** (self._seed + part.block_number)
        if replica_index and part.read.file.relayed_layout:
            cost += _RELAYED_FILE_PENALTY
        estimate = self.estimates[steps[-1].server_name]
        if len(steps) > 1 and estimate.site.round_trip and is_optional:
            cost += duration + _LINK_RECONSTRUCTION_PENALTY
        # A healthy server's queue is transient, and avoiding it lengthens the queues of all the others.
        queueing_cost = estimate.site.delay if is_optional else 0.0
        if part.read.window and estimate.is_slow and not part.fetches:
            cost *= _SLOW_SERVER_FACTOR
        for step in list_extra_steps(part, steps):
            # The reader needs this block later, but fetching it now competes with more urgent reads.
            if step.block_number in part.read.window and not is_optional:
                continue
            estimate = self.estimates[step.server_name]
            link_cost = _EXTRA_LINK_LOAD_COST if estimate.site.round_trip else 0.0
            cost += step.length * (_EXTRA_LOAD_WEIGHT / estimate.rate + link_cost) + queueing_cost
        return Route(steps, duration, cost, replica_index)

    def build_step(
        self, now: float, target: Part, replica: ReplicaDescription, number: int, runs: PageRuns, existing: Part | None
    ) -> Step:
        """Return the step that reads `runs` of block `number` from `replica`; `existing` is that part, if tracked."""
        file = target.read.file
        name = replica.layout.get_server(file.content_id, number)
        length = get_part_length(runs, replica.layout.get_block_length(file.size, number))
        if existing is not None:
            if existing.data:
                return Step(number, runs, length, name, replica.generation, 0.0, True)
            for fetch in existing.fetches:
                if fetch.server.name == name:
                    return Step(number, runs, length, name, fetch.generation, fetch.predict_remaining_time(now), True)
        failure = file.block_failures.get((name, number))
        if (server := file.servers.get(name)) is None or (failure is not None and now < failure.retry_at):
            duration = math.inf
        else:
            duration = self.get_estimate(server).predict_duration(now, length)
        return Step(number, runs, length, name, replica.generation, duration, False)

    def list_reconstruction_steps(self, now: float, part: Part, replica: ReplicaDescription) -> list[Step]:
        file = part.read.file
        operands = _list_operands(replica.layout, file.size, part)
        siblings, parities = operands[: -replica.layout.parity_count], operands[-replica.layout.parity_count :]
        steps = []
        for number, runs in siblings:
            existing = part.read.find_part(number, runs)
            step = self.build_step(now, part, replica, number, runs, existing)
            if step.duration == math.inf:
                # Data blocks are equal in all replicas, so two damaged replicas can complete each other.
                copies = [self.build_step(now, part, other, number, runs, existing) for other in file.replicas]
                step = min([step, *copies], key=lambda copy: copy.duration)
            steps.append(step)
        options = [steps + self._list_parity_steps(now, part, replica, [parity], None) for parity in parities]
        if steps and len(parities) > 1:
            slowest = max(steps, key=lambda step: step.duration)
            steps.remove(slowest)
            options.append(steps + self._list_parity_steps(now, part, replica, parities, slowest.block_number))
        durations = [max(step.duration for step in option) for option in options]
        costs = [durations[0], *(STEERING_FACTOR * duration + STEERING_MARGIN for duration in durations[1:])]
        return options[costs.index(min(costs))]

    def _list_parity_steps(
        self,
        now: float,
        part: Part,
        replica: ReplicaDescription,
        parities: list[tuple[int, PageRuns]],
        absent_number: int | None,
    ) -> list[Step]:
        names = tuple(replica.layout.get_server(part.read.file.content_id, number) for number, _ in parities)
        key = Reconstruction(replica.generation, names, absent_number)
        existing = {operand.block_number: operand for operand in part.reconstructions.get(key, ())}
        steps = (self.build_step(now, part, replica, number, runs, existing.get(number)) for number, runs in parities)
        return [step._replace(reconstruction=key) for step in steps]


def is_mirrored(file: SourceFile, layout: Layout) -> bool:
    """Return whether each stripe has one data block, so that its parity block is an equal copy."""
    return layout.data_count == 1 or file.size <= file.block_size


def list_extra_steps(part: Part, steps: list[Step]) -> list[Step]:
    """Return the steps of a route that it takes beyond a direct read, and that the reader has not requested."""
    return [
        step
        for step in steps[:-1]
        if not step.is_started and not part.read.is_part_requested(step.block_number, step.runs)
    ]


def _list_operands(layout: Layout, size: int, part: Part) -> list[tuple[int, PageRuns]]:
    """Return the same pages of each other block in the stripe of `part`, parity last."""
    numbers = layout.list_stripe_blocks(size, layout.get_stripe_index(part.block_number))
    operands = [(number, clip_runs(part.runs, layout.get_block_length(size, number))) for number in numbers]
    return [(number, runs) for number, runs in operands if number != part.block_number and (runs or not part.runs)]
