"""Runs the read planner on an event loop and a connection pool."""

import asyncio
import math
import secrets
import time
from collections.abc import AsyncGenerator, Iterable, Mapping, Sequence

from costage.model.errors import UnavailableError
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, Layout, get_block_extent
from costage.model.striping.tags import TaggedBlock
from costage.protocol.block import PieceKey
from costage.transfer.connection import PendingRequest, ServerEndpoint
from costage.transfer.parts import WHOLE_BLOCK, Fetch, Part, PartKey, Read
from costage.transfer.planner import ReadPlanner
from costage.transfer.pool import ConnectionPool
from costage.transfer.sources import SourceFile

_MAX_TIMER_LAG = 0.01


class BlockReader:
    """Keep one for each pool, since it learns the speed of the servers. Create and use it on the pool's event loop.

    `round_trips` has the round trip to each other site. Times are those of `time.monotonic`.
    """

    def __init__(self, pool: ConnectionPool, round_trips: Mapping[str, float] | None = None) -> None:
        self.pool = pool
        self.planner = ReadPlanner(round_trips or {}, secrets.randbits(8))
        self._loop = asyncio.get_running_loop()
        self._requests: dict[Fetch, PendingRequest] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._is_tick_postponed = False
        self._connected_sites = {pool.site}

    def request_parts(self, read: Read, window: range, requests: Iterable[tuple[PartKey, float]]) -> None:
        """Release the blocks of `read` outside `window`, and obtain each part by the time paired with it."""
        self.planner.set_window(read, window)
        self.planner.request_parts(time.monotonic(), read, requests)
        self._execute_commands()

    def request_scattered_parts(self, read: Read, keys: Sequence[PartKey], needed_at: float) -> None:
        """Obtain parts of a read that has no window."""
        self.planner.request_parts(time.monotonic(), read, [(key, needed_at) for key in keys])
        self._execute_commands()

    def connect_layout(self, layout: Layout, servers: Mapping[str, ServerEndpoint]) -> None:
        """Connect to the servers of a remote layout, so that reads do not wait for one TLS handshake after another."""
        for name in servers.keys() & layout.servers if layout.site != self.pool.site else ():
            estimate = self.planner.routes.get_estimate(servers[name])
            if estimate.connected_at == math.inf:
                estimate.record_connection_start(time.monotonic())
                self.pool.get_connection(servers[name])

    def close_read(self, read: Read) -> None:
        self.planner.close_read(read)
        self._execute_commands()

    def relocate_file(self, file: SourceFile, update: SourceFile) -> None:
        self.planner.relocate_file(time.monotonic(), file, update)
        self._execute_commands()

    async def iterate_blocks(
        self,
        file: SourceFile,
        block_numbers: Sequence[int],
        *,
        window: int = 16,
        slack: float = 0.0,
        timeout: float = 30.0,
    ) -> AsyncGenerator[TaggedBlock, None]:
        """Yield the data blocks with the ascending `block_numbers`, verified and with their original tags.

        At most `window` blocks are requested ahead, each due after `slack` seconds. Raises UnavailableError if one
        takes longer than `timeout`.
        """
        outcomes: asyncio.Queue[Part] = asyncio.Queue()
        read = Read(file, outcomes.put_nowait)
        blocks: dict[int, TaggedBlock] = {}
        requested_count = 0
        try:
            for index, number in enumerate(block_numbers):
                new_numbers = block_numbers[requested_count : index + window]
                requested_count += len(new_numbers)
                # The other blocks of the stripe stay available as operands.
                retained = range(number - MAX_DATA_COUNT + 1, block_numbers[requested_count - 1] + MAX_DATA_COUNT)
                needed_at = time.monotonic() + slack
                self.request_parts(read, retained, [((each, WHOLE_BLOCK), needed_at) for each in new_numbers])
                async with asyncio.timeout(timeout):
                    while number not in blocks:
                        part = await outcomes.get()
                        blocks[part.block_number] = TaggedBlock(part.block_number, part.data, part.tags)
                yield blocks.pop(number)
        except TimeoutError:
            causes = self.planner.describe_delay(time.monotonic(), file)
            raise UnavailableError(f"no block of content {file.content_id:016x} in {timeout:g} s: {causes}") from None
        finally:
            self.close_read(read)

    def _execute_commands(self) -> None:
        commands = self.planner.take_commands()
        for fetch in commands.fetches:
            # A fetch has no parts if it was cancelled in the same step.
            if fetch.parts:
                self._requests[fetch] = self._send_fetch(fetch)
        for fetch in commands.cancellations:
            if request := self._requests.pop(fetch, None):
                request.cancel()
        for file, server, generation, block_number in commands.corruption_reports:
            key = PieceKey(file.content_id, generation)
            self.pool.get_connection(server).report_corruption(key, file.grant, block_number)
        if self.planner.next_tick_at < self._timer_at:
            self._start_timer(self.planner.next_tick_at)

    def _send_fetch(self, fetch: Fetch) -> PendingRequest:
        if (
            fetch.server.site not in self._connected_sites
            and fetch.file.size > MAX_DATA_COUNT * BLOCK_SIZE
            and all(replica.layout.site != self.pool.site for replica in fetch.file.replicas)
        ):
            self._connected_sites.add(fetch.server.site)
            for layout in (replica.layout for replica in fetch.file.replicas):
                if layout.site == fetch.server.site:
                    self.connect_layout(layout, fetch.file.servers)
        connection = self.pool.get_connection(fetch.server)
        key = PieceKey(fetch.file.content_id, fetch.generation)
        slack = max(fetch.needed_at - fetch.sent_at, 0.0) + fetch.parts[0].read.deadline_shift
        number = fetch.parts[0].block_number
        if origin := fetch.file.find_relay_origin(fetch.server.name, number):
            _, length = get_block_extent(fetch.file.size, number)
            connection.request_relay(key, fetch.file.grant, number, length, origin)
        elif fetch.is_substitute:
            layout = fetch.file.replicas[0].layout
            row = layout.get_row(key.content_id, layout.get_stripe_index(number))[: layout.data_count + 1]
            connection.request_substitute(key, fetch.file.grant, number, fetch.file.size, row)
        if not fetch.extent_count:
            return connection.read_block(key, fetch.file.grant, number, fetch.length, self._handle_reply, fetch, slack)
        extents = [extent for part in fetch.parts for extent in part.list_extents()]
        return connection.read_pages(key, fetch.file.grant, extents, fetch.length, self._handle_reply, fetch, slack)

    def _handle_reply(self, request: PendingRequest) -> None:
        fetch, connection, now = request.context, request.connection, time.monotonic()
        del self._requests[fetch]
        if request.error is None:
            self.planner.handle_reply(
                now, fetch, request.data, request.metadata, connection.queue_delay, connection.service_rate
            )
        else:
            self.planner.handle_failure(now, fetch, request.error)
        self._execute_commands()

    def _start_timer(self, expires_at: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_at = expires_at
        # The loop's timers have a resolution of 1 ms, and must not fire early.
        self._timer = self._loop.call_later(expires_at - time.monotonic() + 0.001, self._handle_timer)

    def _handle_timer(self) -> None:
        now = time.monotonic()
        # After a pause of this thread, the replies that seem late may be waiting in its sockets.
        self._is_tick_postponed = now - self._timer_at > _MAX_TIMER_LAG and not self._is_tick_postponed
        if self._is_tick_postponed:
            self._start_timer(now + _MAX_TIMER_LAG)
            return
        self._timer_at = math.inf
        for fetch, request in self._requests.items():
            fetch.estimate.record_load(request.connection.queue_delay, request.connection.service_rate)
        self.planner.handle_tick(now)
        self._execute_commands()
