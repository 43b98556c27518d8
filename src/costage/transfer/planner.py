"""The read planner: a sans-I/O state machine that obtains verified parts from the fastest sources.

Its owner feeds it requests, replies and ticks, and after each one executes `take_commands()`. A part has no deadline:
while no route exists, the planner probes failed servers and asks for a new location, until the owner closes the read.
"""

import itertools
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from costage.model.errors import AccessDeniedError, AuthenticationError, CostageError, IntegrityError
from costage.model.striping.geometry import PAGE_SIZE, get_block_extent
from costage.model.striping.tags import TAG_SIZE, Buffer, count_pages
from costage.protocol.block import MAX_EXTENT_COUNT, MAX_READ_SIZE, BlockMissingError, DiskError
from costage.transfer.connection import ServerEndpoint
from costage.transfer.estimates import BACKGROUND_SLACK, STALE_TIME
from costage.transfer.parts import Fetch, PageRuns, Part, PartKey, Read, get_part_length
from costage.transfer.routes import STEERING_MARGIN, Route, RouteFinder, Step, is_mirrored, list_extra_steps
from costage.transfer.sources import BlockFailure, SourceFile

MIN_HEDGE_DELAY = 0.03
HEDGE_BURST = 64.0
HEDGE_CREDIT_PER_PART = 0.04
"""Bounds the extra parts that hedges read, as a fraction of the requested parts."""
_HEDGE_LEAD_TIME = 0.6
"""Read-ahead is hedged no earlier than this before it is needed, since servers postpone it on purpose."""
_FAILOVER_DELAY = 0.5
_FAILOVER_FACTOR = 8
"""A route with this much time left, and this many times another's, counts as failed: replacing it needs no credit."""
_MIN_REVIEW_INTERVAL = 0.01
_BLOCKED_REVIEW_INTERVAL = 0.1
_MISSING_RETRY_DELAY = 0.5
_CORRUPT_RETRY_DELAY = 2.0


@dataclass(frozen=True)
class ReadPolicy:
    """Benchmarks turn these off to measure each mechanism; see `journal/{steering-and-hedging,substitutes}.md`."""

    steering: bool = True
    hedging: bool = True
    substitutes: bool = True


@dataclass(slots=True)
class Commands:
    """Execute the fields in this order."""

    fetches: list[Fetch] = field(default_factory=list)
    cancellations: list[Fetch] = field(default_factory=list)
    corruption_reports: list[tuple[SourceFile, ServerEndpoint, int, int]] = field(default_factory=list)
    """The file, server, generation and block number."""


class ReadPlanner:
    policy = ReadPolicy()

    def __init__(self, round_trips: Mapping[str, float], seed: int = 0) -> None:
        self.routes = RouteFinder(round_trips, seed)
        self.next_tick_at = math.inf
        self._pending: dict[Part, None] = {}
        """The requested parts without data, as an ordered set."""
        self._deferring_reads: dict[Read, None] = {}
        self._commands = Commands()
        self._open_fetches: dict[tuple[Read, str, int], Fetch] = {}
        """The page fetches in `_commands`, which can take more parts."""
        self._hedge_credit = HEDGE_BURST

    def take_commands(self) -> Commands:
        commands, self._commands = self._commands, Commands()
        self._open_fetches.clear()
        return commands

    def request_parts(self, now: float, read: Read, requests: Iterable[tuple[PartKey, float]]) -> None:
        """Obtain each part by the time paired with it. Repeating a request can move that time forward."""
        parts = []
        for (block_number, runs), needed_at in requests:
            part = self._get_part(read, block_number, runs)
            if part.data:
                read.on_part(part)
                continue
            part.needed_at = needed_at
            parts.append(part)
            if not part.is_requested:
                part.is_requested = True
                read.requested_count += 1
                self._pending[part] = None
                self._hedge_credit = min(self._hedge_credit + HEDGE_CREDIT_PER_PART, HEDGE_BURST)
                if read.window and needed_at > now:
                    read.deferred_parts[part] = self._deferring_reads[read] = None
            elif needed_at <= now:
                self._end_deferral(part)
        for part in parts:
            self._plan_part(now, part)
        self._start_deferred_parts(now)

    def set_window(self, read: Read, window: range) -> None:
        """Set `read.window`, and release the parts of all other blocks."""
        read.window = window
        for part in [part for part in read.parts.values() if part.block_number not in window]:
            self._withdraw_part(part)

    def close_read(self, read: Read) -> None:
        self.set_window(read, range(0))

    def handle_reply(
        self, now: float, fetch: Fetch, data: Buffer, tags: bytes, queue_delay: float, service_rate: float
    ) -> None:
        fetch.record_reply(now, queue_delay, service_rate)
        data_end = tags_end = 0
        corrupt_parts = []
        if len(fetch.parts) > 1:
            data = memoryview(data)
        for part in self._detach_fetch(fetch):
            data_start, tags_start = data_end, tags_end
            data_end += part.length
            tags_end += count_pages(part.length) * TAG_SIZE if part.runs else len(tags)
            if not part.is_needed:
                continue
            part_data, part_tags = data[data_start:data_end], tags[tags_start:tags_end]
            if part.verify_reply(part_data, part_tags):
                self._complete_part(now, part, part_data, part_tags)
            else:
                self._record_corruption(now, fetch.file, fetch.server.name, fetch.generation, part.block_number)
                corrupt_parts.append(part)
        self._replan_parts(now, corrupt_parts)
        self._start_deferred_parts(now)

    def handle_failure(self, now: float, fetch: Fetch, error: CostageError) -> None:
        parts = self._detach_fetch(fetch)
        # No server's reply fails a read: only an agent can say that the user may not read the file.
        if isinstance(error, BlockMissingError | DiskError | IntegrityError | AuthenticationError | AccessDeniedError):
            fetch.estimate.record_reply(now)
            if not (fetch.is_substitute and isinstance(error, BlockMissingError)):
                fetch.file.request_refresh()
            self._handle_block_failure(now, fetch, parts, error)
        else:
            fetch.estimate.record_failure(now, error)
        self._replan_parts(now, parts)
        self._start_deferred_parts(now)

    def handle_tick(self, now: float) -> None:
        parts = [part for part in self._pending if part.review_at <= now]
        # On a congested link no reply may have arrived yet, so the pending requests must show the site's delay.
        for part in parts:
            for operand in itertools.chain([part], *part.reconstructions.values()):
                for fetch in operand.fetches:
                    if not fetch.is_background and (delay := fetch.compute_delay(now)) > fetch.estimate.site.delay:
                        fetch.estimate.site.record_delay(fetch.estimate, delay)
        for part in parts:
            self._plan_part(now, part)
        self._start_deferred_parts(now)
        self.next_tick_at = min((part.review_at for part in self._pending), default=math.inf)

    def relocate_file(self, now: float, file: SourceFile, update: SourceFile) -> None:
        """Give `file` the grant, replicas and servers of `update`."""
        file.grant, file.replicas, file.servers = update.grant, update.replicas, update.servers
        file.relayed_layout = update.relayed_layout
        self._replan_parts(now, [part for part in self._pending if part.read.file is file])

    def describe_delay(self, now: float, file: SourceFile) -> str:
        """Return why the first pending part of `file` has not arrived."""
        part = next((part for part in self._pending if part.read.file is file), None)
        return self.routes.describe_delay(now, part) if part else "no request is pending"

    def _plan_part(self, now: float, part: Part) -> None:
        """Start a route if `part` has none, or hedge a late one."""
        if not part.is_requested or part in part.read.deferred_parts:
            return
        slack = part.needed_at - now
        if not part.fetches and not part.reconstructions and (step := self._find_timely_step(now, part)):
            self._fetch_part(now, part, step, part.needed_at)
            self._schedule_review(part, now + max(MIN_HEDGE_DELAY, 2 * step.duration, slack / 2))
            return
        duration = self._select_route(now, part)
        if duration == math.inf:
            part.read.file.blocked_at = now
            part.read.file.request_refresh()
            self._schedule_review(part, now + _BLOCKED_REVIEW_INTERVAL)
        else:
            self._schedule_review(part, now + max(_MIN_REVIEW_INTERVAL, min(duration, STALE_TIME) / 4, slack / 3))

    def _start_deferred_parts(self, now: float) -> None:
        """Start read-ahead in order of need, as far as each read's limit and the links allow."""
        reads = [read for read in self._deferring_reads if read.has_startable_part]
        while reads:
            part = min([next(iter(read.deferred_parts)) for read in reads], key=lambda part: part.needed_at)
            site = self.routes.find_preferred_site(part.read.file)
            if site is None or site.accepts_read_ahead(now, part.needed_at, part.length):
                self._end_deferral(part)
                self._plan_part(now, part)
                if not part.read.has_startable_part:
                    reads.remove(part.read)
            else:
                reads = [read for read in reads if self.routes.find_preferred_site(read.file) is not site]

    def _end_deferral(self, part: Part) -> None:
        part.read.deferred_parts.pop(part, None)
        if not part.read.deferred_parts:
            self._deferring_reads.pop(part.read, None)

    def _find_timely_step(self, now: float, part: Part) -> Step | None:
        """Return the direct read from the preferred replica, if it is fast enough to make a comparison pointless."""
        file = part.read.file
        if not file.replicas:
            return None
        step = self.routes.build_step(now, part, file.replicas[0], part.block_number, part.runs, None)
        if step.duration == math.inf:
            return None
        if not self.policy.steering:
            return step
        if is_mirrored(file, file.replicas[0].layout):
            return None
        estimate = self.routes.estimates[step.server_name]
        if estimate.is_slow and part.read.window:
            return None
        slack_fraction = 0.0 if estimate.site.held_delay else 0.25 if estimate.is_slow else 0.5
        return step if step.duration < max(STEERING_MARGIN, slack_fraction * (part.needed_at - now)) else None

    def _select_route(self, now: float, part: Part) -> float:
        """Start the cheapest route if it beats those in progress, and return the predicted remaining time."""
        routes = self.routes.list_routes(now, part)
        self._probe_failed_servers(now, part, routes)
        self._probe_silent_site(now, part)
        if self.policy.substitutes and (substitute_route := self.routes.find_substitute_route(now, part)):
            routes.append(substitute_route)
        remaining_time = min((route.duration for route in routes if route.is_started), default=math.inf)
        best = min((route for route in routes if not route.is_started), key=lambda route: route.cost, default=None)
        if best is None or best.cost >= remaining_time:
            return remaining_time
        if remaining_time < math.inf and not self._authorize_hedge(now, part, best, remaining_time):
            return remaining_time
        self._start_route(now, part, best)
        if best is not routes[0] and STEERING_MARGIN < routes[0].duration < math.inf:
            self._probe_avoided_source(now, part.read, routes[0].steps[0], is_site_avoided=best.replica_index > 0)
        return best.duration

    def _authorize_hedge(self, now: float, part: Part, route: Route, remaining_time: float) -> bool:
        if not self.policy.hedging or remaining_time < MIN_HEDGE_DELAY:
            return False
        site = self.routes.find_preferred_site(part.read.file)
        if route.replica_index and site is not None and site.round_trip and site.delay > route.cost:
            return True  # Leaving a congested link adds nothing to its load.
        slack = part.needed_at - now
        if remaining_time < slack / 2 or slack > max(_HEDGE_LEAD_TIME, 2 * route.duration, remaining_time):
            return False
        if remaining_time < max(_FAILOVER_DELAY, _FAILOVER_FACTOR * route.duration):
            extra_steps = list_extra_steps(part, route.steps)
            part_count = 1 + sum(step.block_number not in part.read.window for step in extra_steps)
            if self._hedge_credit < part_count:
                return False
            self._hedge_credit -= part_count
        return True

    def _schedule_review(self, part: Part, review_at: float) -> None:
        part.review_at = review_at
        self.next_tick_at = min(self.next_tick_at, review_at)

    def _replan_parts(self, now: float, parts: list[Part]) -> None:
        for part in parts:
            for affected_part in [part, *part.dependents]:
                self._plan_part(now, affected_part)

    def _get_part(self, read: Read, block_number: int, runs: PageRuns) -> Part:
        if (part := read.parts.get((block_number, runs))) is None:
            length = get_part_length(runs, get_block_extent(read.file.size, block_number)[1])
            part = read.parts[block_number, runs] = Part(read, block_number, runs, length)
        return part

    def _start_route(self, now: float, part: Part, route: Route) -> None:
        """Fetch the steps of `route` that are not started."""
        operands = [part]
        if reconstruction := route.steps[-1].reconstruction:
            operands = part.reconstructions.setdefault(reconstruction, [])
            if not operands:
                operands += [
                    self._get_part(part.read, number, runs) if number >= 0 else Part(part.read, number, runs, length)
                    for number, runs, length, *_ in route.steps
                ]
                for operand in operands:
                    operand.dependents.append(part)
        for operand, step in zip(operands, route.steps, strict=True):
            if not step.is_started:
                self._fetch_part(now, operand, step, part.needed_at)

    def _fetch_part(self, now: float, part: Part, step: Step, needed_at: float = 0.0) -> Fetch:
        key = (part.read, step.server_name, step.generation)
        # Read-ahead parts have different deadlines, and probes different lifetimes.
        can_share = bool(part.runs) and not part.read.window and part.is_needed and not part.read.file.relayed_layout
        can_share &= not step.is_substitute
        fetch = self._open_fetches.get(key) if can_share else None
        if (
            fetch is None
            or fetch.length + part.length > MAX_READ_SIZE
            or fetch.extent_count + len(part.runs) > MAX_EXTENT_COUNT
        ):
            server = part.read.file.servers[step.server_name]
            estimate = self.routes.get_estimate(server)
            fetch = Fetch(part.read.file, server, step.generation, estimate, now, estimate.pending_bytes)
            fetch.is_background = not can_share and needed_at - now > BACKGROUND_SLACK
            fetch.is_substitute = step.is_substitute
            self._commands.fetches.append(fetch)
            if can_share:
                self._open_fetches[key] = fetch
        fetch.parts.append(part)
        fetch.length += part.length
        fetch.extent_count += len(part.runs)
        fetch.needed_at = min(fetch.needed_at, needed_at)
        fetch.estimate.record_request(now)
        fetch.add_pending_bytes(part.length)
        part.fetches.append(fetch)
        return fetch

    def _probe_failed_servers(self, now: float, part: Part, routes: list[Route]) -> None:
        for step in [step for route in routes if route.duration == math.inf for step in route.steps]:
            estimate = self.routes.estimates.get(step.server_name)
            if estimate and estimate.error and step.server_name in part.read.file.servers:
                self._probe_server(now, part.read, step)

    def _probe_silent_site(self, now: float, part: Part) -> None:
        """A reader that waits for a mute server gets no replies, and so would attribute that to an old site delay."""
        for fetch in part.fetches[:1]:
            site = fetch.estimate.site
            silent_time = min(now - site.replied_at, fetch.compute_delay(now))
            if site.delay > MIN_HEDGE_DELAY and silent_time > STALE_TIME and fetch.can_probe_site:
                for replica in part.read.file.replicas:
                    if replica.layout.site == fetch.server.site and replica.layout.parity_count:
                        for step in self.routes.list_reconstruction_steps(now, part, replica):
                            if 0 < step.duration < math.inf and not step.is_started:
                                self._probe_server(now, part.read, step)

    def _probe_avoided_source(self, now: float, read: Read, step: Step, *, is_site_avoided: bool) -> None:
        site = self.routes.estimates[step.server_name].site
        if is_site_avoided and site.record_avoidance(now) and not step.is_started:
            self._fetch_part(now, Part(read, step.block_number, step.runs, step.length), step)
        elif not site.held_delay:
            self._probe_server(now, read, step)

    def _probe_server(self, now: float, read: Read, step: Step) -> None:
        if self.routes.estimates[step.server_name].is_probe_due(now):
            offset, length = step.runs[0] if step.runs else (0, step.length)
            length = min(length, PAGE_SIZE)
            probe = Part(read, step.block_number, ((offset, length),), length)
            self._fetch_part(now, probe, step).is_server_probe = True

    def _detach_fetch(self, fetch: Fetch) -> list[Part]:
        parts, fetch.parts = fetch.parts, []
        fetch.add_pending_bytes(-fetch.length)
        for part in parts:
            part.fetches.remove(fetch)
        return parts

    def _handle_block_failure(self, now: float, fetch: Fetch, parts: list[Part], error: CostageError) -> None:
        name = fetch.server.name
        for part in parts:
            if len(parts) == 1 or isinstance(error, AuthenticationError) or name not in fetch.file.servers:
                failure = BlockFailure(now + _MISSING_RETRY_DELAY, error)
                fetch.file.record_block_failure(name, part.block_number, failure)
            elif part.is_needed:
                # The error does not say which block it concerns, so each part gets a request of its own.
                duration = fetch.estimate.predict_duration(now, part.length)
                step = Step(part.block_number, part.runs, part.length, name, fetch.generation, duration, False)
                self._fetch_part(now, part, step)
                self._open_fetches.clear()

    def _record_corruption(self, now: float, file: SourceFile, name: str, generation: int, block_number: int) -> None:
        error = IntegrityError(f"block server {name}: block {block_number} does not match its checksum")
        file.record_block_failure(name, block_number, BlockFailure(now + _CORRUPT_RETRY_DELAY, error))
        if (server := file.servers.get(name)) is not None:
            self._commands.corruption_reports.append((file, server, generation, block_number))

    def _complete_part(self, now: float, part: Part, data: Buffer, tags: bytes) -> None:
        part.set_data(data, tags)
        if part.is_requested:
            part.read.on_part(part)
        for fetch in part.fetches:
            # The reply that would have measured this slower server is about to be cancelled.
            if not fetch.is_background:
                fetch.estimate.delay = max(fetch.estimate.delay, 2 * fetch.compute_delay(now))
        self._withdraw_part(part)
        for dependent in list(part.dependents):
            self._finish_reconstruction(now, dependent)

    def _finish_reconstruction(self, now: float, part: Part) -> None:
        for key, operands in part.reconstructions.items():
            if all(operand.data for operand in operands):
                try:
                    data, tags = part.reconstruct_data(operands, key.absent_number)
                except IntegrityError:
                    # The data operands are verified, so the parity is wrong.
                    for name, parity in zip(reversed(key.parity_servers), reversed(operands), strict=False):
                        self._record_corruption(now, part.read.file, name, key.generation, parity.block_number)
                    self._release_operands(part, part.reconstructions.pop(key))
                    self._finish_reconstruction(now, part)
                    self._plan_part(now, part)
                else:
                    self._complete_part(now, part, data, tags)
                return

    def _withdraw_part(self, part: Part) -> None:
        """End the owner's request for `part`, and all work that served only that request."""
        part.read.requested_count -= part.is_requested
        part.is_requested = False
        self._pending.pop(part, None)
        self._end_deferral(part)
        while part.reconstructions:
            self._release_operands(part, part.reconstructions.popitem()[1])
        self._release_part(part)

    def _release_operands(self, part: Part, operands: list[Part]) -> None:
        for operand in operands:
            operand.dependents.remove(part)
            self._release_part(operand)

    def _release_part(self, part: Part) -> None:
        """Forget `part` and cancel its fetches, unless something still uses them."""
        read = part.read
        if not read.window and not read.requested_count:
            read.parts.clear()
        elif read.window and not (part.is_requested or part.dependents or part.block_number in read.window):
            read.parts.pop((part.block_number, part.runs), None)
        for fetch in list(part.fetches):
            if not any(other.is_needed for other in fetch.parts):
                self._detach_fetch(fetch)
                self._commands.cancellations.append(fetch)
