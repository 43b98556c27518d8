"""The ways to obtain a part, and their predicted cost. Sans-I/O."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from costage.model.layout import Layout
from costage.transfer.connection import ServerEndpoint
from costage.transfer.parts import PageRuns, Part, clip_runs, get_part_length
from costage.transfer.sources import ReplicaDescription, ServerEstimate

STEERING_MARGIN = 0.015
STEERING_FACTOR = 1.5
"""A route replaces the preferred one only if it is faster by this factor plus the margin, since estimates are noisy."""
_EXTRA_LOAD_WEIGHT = 0.5
"""The cost of a second of extra service time on servers, in seconds of this reader's latency."""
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


class Route(NamedTuple):
    """A direct read, or a reconstruction, whose last step reads parity."""

    steps: list[Step]
    duration: float
    cost: float

    @property
    def is_reconstruction(self) -> bool:
        return self.steps[-1].block_number < 0

    @property
    def is_started(self) -> bool:
        return all(step.is_started for step in self.steps)


class RouteFinder:
    def __init__(self, round_trips: Mapping[str, float]) -> None:
        """`round_trips` has the round trip to each site; an absent site has none."""
        self._round_trips = round_trips
        self.estimates: dict[str, ServerEstimate] = {}

    def get_estimate(self, server: ServerEndpoint) -> ServerEstimate:
        if (estimate := self.estimates.get(server.name)) is None:
            round_trip = self._round_trips.get(server.site, 0.0)
            # The first request also waits for the TCP and TLS handshakes.
            estimate = self.estimates[server.name] = ServerEstimate(round_trip, 3 * round_trip)
        return estimate

    def list_routes(self, now: float, part: Part) -> list[Route]:
        """Return the direct route and the reconstruction of each replica. The first is the preferred route."""
        routes = []
        for replica_index, replica in enumerate(part.read.file.replicas):
            penalty = STEERING_MARGIN + (_UNPLANNED_SITE_PENALTY if replica_index else 0.0)
            step = self.build_step(now, part, replica, part.block_number, part.runs, part)
            cost = STEERING_FACTOR * step.duration + penalty if replica_index else step.duration
            routes.append(Route([step], step.duration, cost))
            if replica.layout.parity_count:
                steps = self._list_reconstruction_steps(now, part, replica)
                cost = duration = max(step.duration for step in steps)
                if duration < math.inf:
                    cost = STEERING_FACTOR * duration + penalty + _EXTRA_LOAD_WEIGHT * self._sum_extra_load(part, steps)
                routes.append(Route(steps, duration, cost))
        return routes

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

    def _list_reconstruction_steps(self, now: float, part: Part, replica: ReplicaDescription) -> list[Step]:
        file = part.read.file
        *siblings, (parity_number, parity_runs) = _list_operands(replica.layout, file.size, part)
        steps = []
        for number, runs in siblings:
            existing = part.read.parts.get((number, runs))
            step = self.build_step(now, part, replica, number, runs, existing)
            if step.duration == math.inf:
                # Data blocks are equal in all replicas, so two damaged replicas can complete each other.
                copies = [self.build_step(now, part, other, number, runs, existing) for other in file.replicas]
                step = min([step, *copies], key=lambda copy: copy.duration)
            steps.append(step)
        operands = part.reconstructions.get(
            (replica.layout.get_server(file.content_id, parity_number), replica.generation)
        )
        existing = operands[-1] if operands else None
        return [*steps, self.build_step(now, part, replica, parity_number, parity_runs, existing)]

    def _sum_extra_load(self, part: Part, steps: list[Step]) -> float:
        """Return the service time that a reconstruction takes beyond that of a direct read."""
        return sum(
            step.length / self.estimates[step.server_name].rate
            for step in steps[:-1]
            if not step.is_started and not part.read.expects_part(step.block_number, step.runs)
        )


def _list_operands(layout: Layout, size: int, part: Part) -> list[tuple[int, PageRuns]]:
    """Return the same pages of each other block in the stripe of `part`, parity last."""
    numbers = layout.list_stripe_blocks(size, layout.get_stripe_index(part.block_number))
    operands = [(number, clip_runs(part.runs, layout.get_block_length(size, number))) for number in numbers]
    return [(number, runs) for number, runs in operands if number != part.block_number and (runs or not part.runs)]
