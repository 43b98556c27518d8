"""The read planner: a sans-I/O state machine that has servers load blocks, and obtains verified parts from them.

Its owner feeds it requests, replies and ticks, and after each one executes `take_commands()`. A part has no timeout:
while no route exists, the planner pings failed servers and asks for a new location, until the owner closes the read.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from costage.model.errors import AccessDeniedError, AuthenticationError, CostageError, IntegrityError, InternalError
from costage.model.striping.geometry import get_block_extent
from costage.model.striping.tags import TAG_SIZE, Buffer, count_pages
from costage.protocol.block.frames import (
    MAX_DECODING_SIZE,
    MAX_EXTENT_COUNT,
    MAX_READ_SIZE,
    BlockMissingError,
    ConnectionFailedError,
    DiskError,
)
from costage.transfer.connection import ServerEndpoint
from costage.transfer.read.parts import (
    DecodingRow,
    Fetch,
    Load,
    PageRuns,
    Part,
    PartKey,
    Ping,
    Read,
    Request,
    Route,
    Source,
    clip_runs,
    get_part_length,
)
from costage.transfer.read.routes import RouteFinder, has_failed_source
from costage.transfer.read.sources import BlockFailure, SourceFile
from costage.transfer.read.stalls import StallDetector

_RETRY_INTERVAL = 0.1
_MISSING_RETRY_DELAY = 0.5
_CORRUPT_RETRY_DELAY = 2.0
_MAX_LOAD_LENGTH = 64
_MIN_PIPELINE_DEPTH = 16
_BLOCK_ERRORS = (BlockMissingError, DiskError, IntegrityError, AuthenticationError, AccessDeniedError)
"""No server's reply fails a read: only an agent can say that the user may not read the file."""


@dataclass(slots=True)
class Commands:
    """Execute the fields in this order."""

    requests: list[Request] = field(default_factory=list)
    cancellations: list[Request] = field(default_factory=list)
    corruption_reports: list[tuple[SourceFile, ServerEndpoint, int, int]] = field(default_factory=list)
    """The file, server, generation and block number."""


class ReadPlanner:
    def __init__(self, round_trips: Mapping[str, float]) -> None:
        self.routes = RouteFinder(round_trips)
        self.next_tick_at = math.inf
        self._stalls = StallDetector(self.routes, lambda ping: self._commands.requests.append(ping))
        self._commands = Commands()
        # These three are ordered sets.
        self._started_parts: dict[Part, None] = {}
        self._scans: dict[Read, None] = {}
        self._requests: dict[Load | Fetch, None] = {}
        self._open_fetches: dict[tuple[Read, str, int, DecodingRow | None], Fetch] = {}
        """The page fetches in `_commands`, which can take more parts."""
        self._retry_at = math.inf
        """When the parts without a healthy route are planned again."""

    def take_commands(self) -> Commands:
        commands = self._commands
        if not (commands.requests or commands.cancellations or commands.corruption_reports):
            return commands
        self._commands = Commands()
        self._open_fetches.clear()
        if commands.cancellations:
            commands.requests = [each for each in commands.requests if isinstance(each, Ping) or each in self._requests]
        return commands

    def load_blocks(self, now: float, read: Read, deadlines: Mapping[int, float]) -> None:
        """Choose the routes of ascending data blocks, and have each of their servers load its share at once."""
        read.plan.deadlines.update(deadlines)
        self._scans[read] = None
        self._plan_loads(now, read, deadlines)
        self._stalls.ping_avoided_servers(now)

    def request_parts(self, now: float, read: Read, requests: Iterable[tuple[PartKey, float]]) -> None:
        """Obtain each part by the time paired with it. Repeating a request can move that time forward."""
        for (block_number, runs), needed_at in requests:
            part = self._get_part(read, block_number, runs)
            part.needed_at = min(part.needed_at, needed_at)
            if part.data or part.deferred_reply:
                read.on_part(part)
            elif part in self._started_parts:
                for fetch in [fetch for each in (part, *part.operands) for fetch in each.fetches]:
                    self._set_deadline(now, fetch, needed_at)
            else:
                part.is_requested = True
                if needed_at <= now:
                    self._start_part(now, part)
                else:
                    read.queued_parts.append(part)
        self._start_queued_parts(now, read)

    def set_window(self, read: Read, window: range) -> None:
        """Release the parts of all blocks outside `window`, and the loads of those before it."""
        read.window = window
        for key in [key for key in read.parts if key[0] not in window]:
            if (part := read.parts.get(key)) and part.data and not (part.dependents or part.fetches):
                del read.parts[key]
            elif part:
                self._withdraw_part(part)
        self._forget_loads(read, window.start)

    def close_read(self, read: Read) -> None:
        self.set_window(read, range(0))
        self._forget_loads(read, math.inf)
        self._scans.pop(read, None)
        read.queued_parts.clear()

    def relocate_file(self, now: float, file: SourceFile, update: SourceFile) -> None:
        """Give `file` the grant, replicas and servers of `update`."""
        has_moved = list(file.replicas) != list(update.replicas)
        file.grant, file.replicas, file.servers = update.grant, update.replicas, update.servers
        for read in [read for read in self._scans if read.file is file]:
            if has_moved:
                read.plan.routes.clear()
            self._replan_loads(now, read)
        for part in [part for part in self._started_parts if part.read.file is file]:
            self._plan_part(now, part, keeps_route=not has_moved)

    def handle_reply(
        self, now: float, request: Request, data: Buffer, tags: bytes, backlog: float, service_rate: float
    ) -> None:
        has_changed = self._stalls.record_reply(now, request, backlog, service_rate)
        if isinstance(request, Fetch):
            self._receive_parts(now, request, data, tags)
        elif isinstance(request, Load):
            del self._requests[request]
            request.is_complete = True
        if has_changed:
            self._replan_all(now)

    def handle_rate_report(self, now: float, server: ServerEndpoint, service_rate: float) -> None:
        if self.routes.get_health(server).record_rate(service_rate):
            self._replan_all(now)

    def handle_failure(self, now: float, request: Request, error: CostageError) -> None:
        was_usable = request.health.error is None
        if not isinstance(request, Ping):
            self._detach_request(request)
            if isinstance(error, InternalError):
                request.read.file.internal_error = error
        if isinstance(request, Fetch) and request.decoding_row and not isinstance(error, ConnectionFailedError):
            self._stalls.record_decoding_failure(now, request)
        elif not isinstance(error, _BLOCK_ERRORS):
            self._stalls.record_failure(now, request, error)
        else:
            self._stalls.record_reply(now, request, 0.0, request.health.rate)
            if not isinstance(request, Ping):
                self._record_block_error(now, request, error)
        if was_usable != (request.health.error is None):
            self._replan_all(now)
        elif isinstance(request, Load):
            self._replan_loads(now, request.read)
        elif isinstance(request, Fetch):
            self._replan_parts(now, request.parts)

    def handle_tick(self, now: float) -> None:
        has_changed = self._stalls.review_brief_stalls(now)
        for request in self._requests:
            # Requests with much slack are reviewed a little early, so that they share this wake-up.
            if request.review_at <= now + max(request.needed_at - now, 0.0) / 8:
                has_changed |= self._stalls.review_request(now, request)
        if has_changed:
            self._replan_all(now)
        elif self._retry_at <= now:
            self._retry_at = math.inf
            self._replan_parts(now, list(self._started_parts))
        review_times = [request.review_at for request in self._requests]
        self.next_tick_at = min([self._retry_at, *review_times, *self._stalls.brief_stall_ends.values()])

    def describe_delay(self, file: SourceFile) -> str:
        """Return why the first pending part of `file` has not arrived."""
        if (part := next((part for part in self._started_parts if part.read.file is file), None)) is None:
            return "no request is pending"
        causes = [
            f"block server {fetch.server.name} has not answered a read of block {each.block_number}"
            for each in (part, *part.operands)
            for fetch in each.fetches
        ]
        causes[:0] = self.routes.describe_sources(file, part.block_number)
        return "; ".join(list(dict.fromkeys(causes))[:6]) or "no replica is readable"

    def _replan_all(self, now: float) -> None:
        self._retry_at = math.inf
        for read in self._scans:
            self._replan_loads(now, read)
        self._replan_parts(now, list(self._started_parts))

    def _replan_parts(self, now: float, parts: list[Part]) -> None:
        for part in dict.fromkeys(each for operand in parts for each in (operand, *operand.dependents)):
            self._plan_part(now, part)
        for read in dict.fromkeys(part.read for part in parts):
            self._start_queued_parts(now, read)

    def _plan_loads(self, now: float, read: Read, deadlines: Mapping[int, float]) -> None:
        plan, new_loads = read.plan, dict[tuple[str, int], Load]()
        for number, needed_at in deadlines.items():
            current = plan.routes.pop(number, None)
            balances_disks = plan.is_dense and current is None
            if (
                route := self.routes.choose_route(now, read, number, current, balances_disks=balances_disks)[0]
            ) is None:
                continue
            plan.routes[number] = route
            for source in [source for source in route.sources if source not in plan.loads]:
                if (load := new_loads.get(source[:2])) is None or len(load.sources) == _MAX_LOAD_LENGTH:
                    server = read.file.servers[source.server_name]
                    load = Load(server, self.routes.get_health(server), read, source.generation, now, math.inf)
                    new_loads[source[:2]] = load
                    self._add_request(now, load, needed_at)
                load.sources.append(source)
                load.last_needed_at = needed_at
                plan.loads[source] = load

    def _replan_loads(self, now: float, read: Read) -> None:
        """Move the loads of unhealthy servers to others, for the blocks that the reader has yet to receive."""
        received_numbers = {part.block_number for part in read.parts.values() if part.data or part.deferred_reply}
        deadlines = read.plan.deadlines
        self._plan_loads(
            now, read, {number: deadlines[number] for number in deadlines if number not in received_numbers}
        )
        self._cancel_unused_loads(read)

    def _forget_loads(self, read: Read, end_number: float) -> None:
        if read in self._scans:
            plan = read.plan
            while plan.deadlines and (number := next(iter(plan.deadlines))) < end_number:
                del plan.deadlines[number]
                plan.routes.pop(number, None)
            # Only now and then, because it takes time for each planned block.
            if len(plan.loads) > 2 * len(plan.routes):
                self._cancel_unused_loads(read)

    def _cancel_unused_loads(self, read: Read) -> None:
        plan, old_loads = read.plan, dict.fromkeys(read.plan.loads.values())
        plan.loads = {source: plan.loads[source] for route in plan.routes.values() for source in route.sources}
        used_loads = set(plan.loads.values())
        for load in old_loads:
            if load in self._requests and load not in used_loads:
                self._cancel_request(load)

    def _get_part(self, read: Read, block_number: int, runs: PageRuns) -> Part:
        if (part := read.parts.get((block_number, runs))) is None:
            length = get_part_length(runs, get_block_extent(read.file.size, block_number)[1])
            part = read.parts[block_number, runs] = Part(read, block_number, runs, length)
        return part

    def _start_queued_parts(self, now: float, read: Read) -> None:
        # Requests that leave together wake each server once.
        if read.queued_parts and read.in_flight_count <= max(read.in_flight_limit / 2, _MIN_PIPELINE_DEPTH):
            while read.queued_parts and read.in_flight_count < read.in_flight_limit:
                self._start_part(now, read.queued_parts.popleft())
        if self.routes.avoided_servers:
            self._stalls.ping_avoided_servers(now)

    def _start_part(self, now: float, part: Part) -> None:
        if part.is_requested and part not in self._started_parts:
            self._started_parts[part] = None
            part.read.in_flight_count += 1
            self._plan_part(now, part)

    def _plan_part(self, now: float, part: Part, *, keeps_route: bool = True) -> None:
        """Fetch what the cheapest route lacks. A direct fetch of an earlier route continues, and may still win."""
        if part not in self._started_parts:
            return
        read, number = part.read, part.block_number
        current = read.plan.routes.get(number) or (part.route if keeps_route else None)
        route, is_healthy = self.routes.choose_route(now, read, number, current, reuses_blocks=not part.runs)
        if not is_healthy:
            self._retry_at = min(self._retry_at, now + _RETRY_INTERVAL)
            self.next_tick_at = min(self.next_tick_at, self._retry_at)
        if route is not None and route.sources[-1].block_number < 0:
            if row := self.routes.find_decoding_row(now, part, route):
                part.route = route
                return self._fetch_part(now, part, route.sources[-1], part.needed_at, row)
            return self._reconstruct_part(now, part, route)
        if route is not None and part.operands and has_failed_source(read.file, route):
            # The reconstruction continues beside the retry, since it may take longer than the retry interval.
            return self._fetch_part(now, part, route.sources[0], part.needed_at)
        part.route = route
        if part.operands:
            self._set_operands(part, [])
        if route is None:
            read.file.blocked_at = now
            return read.file.request_refresh()
        return self._fetch_part(now, part, route.sources[0], part.needed_at)

    def _reconstruct_part(self, now: float, part: Part, route: Route) -> None:
        read = part.read
        inputs = [(source, clip_runs(part.runs, source.block_length)) for source in route.sources]
        inputs = [(source, runs) for source, runs in inputs if runs or not part.runs]
        partner = None if part.runs or route.absent_number is None else read.parts.get((route.absent_number, ()))
        if route != part.route or not part.operands:
            part.route = route
            operands = [
                self._get_part(read, source.block_number, runs)
                if source.block_number >= 0
                else Part(read, source.block_number, runs, get_part_length(runs, source.block_length))
                for source, runs in inputs
            ]
            # Two missing blocks of a stripe need the same two parity blocks.
            if partner and partner.operands and partner.route and partner.route.sources[-2:] == route.sources[-2:]:
                operands[-2:] = partner.operands[-2:]
            self._set_operands(part, operands)
        for operand, (source, _) in zip(part.operands, inputs, strict=True):
            self._fetch_part(now, operand, source, part.needed_at)
        if partner:
            self._start_part(now, partner)
        self._finish_reconstruction(now, part)

    def _fetch_part(
        self, now: float, part: Part, source: Source, needed_at: float, row: DecodingRow | None = None
    ) -> None:
        if part.get_verified_data():
            return
        if part.fetches and any(
            each.server.name == source.server_name and each.decoding_row == row for each in part.fetches
        ):
            return
        key, can_share = (part.read, *source[:2], row), bool(part.runs) and not part.needs_own_fetch
        fetch = self._open_fetches.get(key) if can_share else None
        if (
            fetch not in self._requests
            or fetch.length + part.length > (MAX_DECODING_SIZE if row else MAX_READ_SIZE)
            or fetch.extent_count + len(part.runs) > MAX_EXTENT_COUNT
        ):
            server = part.read.file.servers[source.server_name]
            fetch = Fetch(server, self.routes.get_health(server), part.read, source.generation, now, math.inf)
            fetch.decoding_row = row
            self._add_request(now, fetch, needed_at)
            if can_share:
                self._open_fetches[key] = fetch
        fetch.parts.append(part)
        fetch.length += part.length
        fetch.extent_count += len(part.runs)
        part.fetches.append(fetch)

    def _add_request(self, now: float, request: Load | Fetch, needed_at: float) -> None:
        self._requests[request] = None
        self._commands.requests.append(request)
        self._set_deadline(now, request, needed_at)

    def _set_deadline(self, now: float, request: Load | Fetch, needed_at: float) -> None:
        request.needed_at = min(request.needed_at, max(needed_at, now))
        request.review_at = min(request.review_at, self._stalls.compute_first_review_time(now, request))
        self.next_tick_at = min(self.next_tick_at, request.review_at)

    def _detach_request(self, request: Load | Fetch) -> None:
        del self._requests[request]
        if isinstance(request, Fetch):
            for part in request.parts:
                part.fetches.remove(request)

    def _cancel_request(self, request: Load | Fetch) -> None:
        self._detach_request(request)
        self._commands.cancellations.append(request)

    def _receive_parts(self, now: float, fetch: Fetch, data: Buffer, tags: bytes) -> None:
        self._detach_request(fetch)
        fetch.read.file.internal_error = None
        data_end = tags_end = 0
        corrupt_parts = []
        if fetch.extent_count:
            data = memoryview(data)
        for part in fetch.parts:
            data_start, tags_start = data_end, tags_end
            data_end += part.length
            tags_end += count_pages(part.length) * TAG_SIZE if part.runs else len(tags)
            if not part.is_needed:
                continue
            part_data, part_tags = data[data_start:data_end], tags[tags_start:tags_end]
            if fetch.read.defers_verification and part.may_defer and not part.dependents:
                part.deferred_reply, part.may_defer = (part_data, part_tags), False
                fetch.read.on_part(part)
                self._withdraw_part(part)
            elif part.verify_reply(part_data, part_tags):
                self._complete_part(now, part, part_data, part_tags)
            elif fetch.decoding_row:
                self._stalls.record_decoding_failure(now, fetch)
                corrupt_parts.append(part)
            else:
                self._record_corruption(now, part.read.file, fetch.server.name, fetch.generation, part.block_number)
                corrupt_parts.append(part)
        if corrupt_parts:
            self._replan_parts(now, corrupt_parts)
        self._start_queued_parts(now, fetch.read)

    def _record_block_error(self, now: float, request: Load | Fetch, error: CostageError) -> None:
        file = request.read.file
        file.request_refresh()
        if isinstance(request, Fetch) and len(request.parts) > 1 and not isinstance(error, AuthenticationError):
            for part in request.parts:
                part.needs_own_fetch = True  # The error does not say which block it concerns.
            return
        failure = BlockFailure(now + _MISSING_RETRY_DELAY, error)
        for block in request.parts if isinstance(request, Fetch) else request.sources:
            file.record_block_failure(request.server.name, block.block_number, failure)

    def _record_corruption(self, now: float, file: SourceFile, name: str, generation: int, block_number: int) -> None:
        error = IntegrityError(f"block server {name}: block {block_number} does not match its checksum")
        file.record_block_failure(name, block_number, BlockFailure(now + _CORRUPT_RETRY_DELAY, error))
        if (server := file.servers.get(name)) is not None:
            self._commands.corruption_reports.append((file, server, generation, block_number))

    def _complete_part(self, now: float, part: Part, data: Buffer, tags: bytes) -> None:
        part.data, part.tags = data, tags
        if part.is_requested:
            part.read.on_part(part)
        self._withdraw_part(part)
        for dependent in list(part.dependents):
            self._finish_reconstruction(now, dependent)

    def _finish_reconstruction(self, now: float, part: Part) -> None:
        if not (part.route and part.operands and all(operand.data for operand in part.operands)):
            return
        try:
            data, tags = part.reconstruct_data(part.route.absent_number)
        except IntegrityError:
            # The data operands are verified, so the parity is wrong.
            for source in [source for source in part.route.sources if source.block_number < 0]:
                self._record_corruption(now, part.read.file, *source[:3])
            self._plan_part(now, part)
        else:
            self._complete_part(now, part, data, tags)

    def _withdraw_part(self, part: Part) -> None:
        """End the owner's request for `part`, and all work that served only that request."""
        if part in self._started_parts:
            del self._started_parts[part]
            part.read.in_flight_count -= 1
        part.is_requested, part.route = False, None
        if part.operands:
            self._set_operands(part, [])
        self._release_part(part)

    def _set_operands(self, part: Part, operands: list[Part]) -> None:
        old_operands, part.operands = part.operands, operands
        for operand in operands:
            operand.dependents.append(part)
        for operand in old_operands:
            operand.dependents.remove(part)
            self._release_part(operand)

    def _release_part(self, part: Part) -> None:
        """Forget `part` and cancel its fetches, unless something still uses them."""
        read = part.read
        if not read.window and not read.in_flight_count:
            read.parts.clear()
        elif read.window and not (part.is_requested or part.dependents or part.block_number in read.window):
            read.parts.pop((part.block_number, part.runs), None)
        for fetch in list(part.fetches):
            if not any(other.is_needed for other in fetch.parts):
                self._cancel_request(fetch)
