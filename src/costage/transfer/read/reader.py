"""Runs the read planner on an event loop and a connection pool."""

import asyncio
import bisect
import functools
import math
import time
from collections.abc import AsyncGenerator, Iterable, Mapping, Sequence

from costage.model.errors import UnavailableError
from costage.model.striping.geometry import MAX_DATA_COUNT
from costage.model.striping.tags import TaggedBlock
from costage.protocol.block.frames import Decoding, PieceKey, encode_extents
from costage.transfer.connection import BlockConnection, PendingRequest, wait_while_receiving
from costage.transfer.pool import ConnectionPool
from costage.transfer.read.pacer import FetchPacer
from costage.transfer.read.parts import WHOLE_BLOCK, Fetch, Load, Part, PartKey, Ping, Read, Request
from costage.transfer.read.planner import ReadPlanner
from costage.transfer.read.sources import SourceFile

_MAX_TIMER_LAG = 0.01
_MIN_TICK_INTERVAL = 0.01
"""One tick then reviews all requests that have become late, however many workers the process has."""
_COPY_BLOCK_TIME = 0.01


class BlockReader:
    """Keep one for each pool, since it learns the state of the servers. Create and use it on the pool's event loop.

    `round_trips` has the round trip to each other site. Times are those of `time.monotonic`.
    """

    def __init__(self, pool: ConnectionPool, round_trips: Mapping[str, float] | None = None) -> None:
        self.pool = pool
        self.planner = ReadPlanner(round_trips or {})
        self._loop = asyncio.get_running_loop()
        self._requests: dict[Request, PendingRequest | None] = {}
        """None for a fetch that is not sent yet."""
        self._pacers: dict[str, FetchPacer] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at, self._ticked_at = math.inf, -math.inf
        self._is_tick_postponed = False

    def request_parts(
        self,
        read: Read,
        window: range,
        requests: Iterable[tuple[PartKey, float]],
        loads: Iterable[Mapping[int, float]] = (),
    ) -> None:
        """Release the blocks of `read` outside `window`, start `loads`, and obtain each part by its time."""
        now = time.monotonic()
        self.planner.set_window(read, window)
        for deadlines in loads:
            self.planner.load_blocks(now, read, deadlines)
        self.planner.request_parts(now, read, requests)
        self._execute_commands()

    def set_start_rate(self, site: str, rate: float) -> None:
        """Limit the first seconds of fetches from `site` to `rate`."""
        self._pacers.setdefault(site, FetchPacer(rate, self._send_request)).rate = rate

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

        At most `window` blocks are requested ahead, and servers load the run after them. They send each at once, but
        it counts as late only after `slack` seconds. Raises UnavailableError if no data arrives for `timeout` seconds.
        """
        outcomes: asyncio.Queue[Part] = asyncio.Queue()
        read = Read(file, outcomes.put_nowait, deadline_shift=-slack)
        read.plan.is_dense = not block_numbers or block_numbers[-1] - block_numbers[0] < len(block_numbers)
        blocks: dict[int, TaggedBlock] = {}
        requested_count = loaded_count = last_load_index = 0
        try:
            for index, number in enumerate(block_numbers):
                new_numbers = block_numbers[requested_count : index + window]
                requested_count += len(new_numbers)
                now, loads = time.monotonic(), []
                while last_load_index < requested_count and loaded_count < len(block_numbers) > 1:
                    last_load_index = loaded_count
                    loaded_count = bisect.bisect_left(block_numbers, file.get_run_end(block_numbers[loaded_count]))
                    indexes = range(last_load_index, loaded_count)
                    loads.append({block_numbers[i]: now + (i - index) * _COPY_BLOCK_TIME for i in indexes})
                # The other blocks of the stripe stay available as operands.
                retained = range(number - MAX_DATA_COUNT + 1, block_numbers[requested_count - 1] + MAX_DATA_COUNT)
                self.request_parts(read, retained, [((each, WHOLE_BLOCK), now + slack) for each in new_numbers], loads)
                while number not in blocks:
                    part = await wait_while_receiving(outcomes.get, lambda: self._list_connections(read), timeout)
                    blocks[part.block_number] = TaggedBlock(part.block_number, part.data, part.tags)
                yield blocks.pop(number)
        except TimeoutError:
            if file.internal_error:
                raise file.internal_error from None
            causes = self.planner.describe_delay(file)
            raise UnavailableError(f"no block of content {file.content_id:016x} in {timeout:g} s: {causes}") from None
        finally:
            self.close_read(read)

    def _list_connections(self, read: Read) -> list[BlockConnection]:
        requests = self._requests.items()
        return [each.connection for key, each in requests if each and isinstance(key, Fetch) and key.read is read]

    def _execute_commands(self) -> None:
        commands = self.planner.take_commands()
        for request in commands.requests:
            pacer = self._pacers.get(request.server.site)
            if pacer and isinstance(request, Fetch) and pacer.is_active(request.sent_at):
                self._requests[request], connection = None, self.pool.get_connection(request.server)
                connection.call_when_open(functools.partial(self._queue_fetch, connection, request))
            else:
                self._send_request(request)
        for request in commands.cancellations:
            if pending := self._requests.pop(request, None):
                pending.cancel()
            elif isinstance(request, Fetch) and (pacer := self._pacers.get(request.server.site)):
                pacer.queued_fetches.pop(request, None)
        for file, server, generation, block_number in commands.corruption_reports:
            key = PieceKey(file.content_id, generation)
            self.pool.get_connection(server).report_corruption(key, file.grant, block_number)
        if (tick_at := max(self.planner.next_tick_at, self._ticked_at + _MIN_TICK_INTERVAL)) < self._timer_at:
            self._start_timer(tick_at)

    def _queue_fetch(self, connection: BlockConnection, fetch: Fetch) -> None:
        if fetch in self._requests and connection.error:
            self._requests[fetch] = self._write_request(connection, fetch)
        elif fetch in self._requests:
            self._pacers[fetch.server.site].add_fetch(fetch)

    def _send_request(self, request: Request) -> None:
        self._requests[request] = self._write_request(self.pool.get_connection(request.server), request)

    def _write_request(self, connection: BlockConnection, request: Request) -> PendingRequest:
        callback, connection.on_keepalive = self._handle_reply, self._handle_keepalive
        if isinstance(request, Ping):
            return connection.send_ping(callback, request)
        file = request.read.file
        key = PieceKey(file.content_id, request.generation)
        slack = request.needed_at - time.monotonic()
        if isinstance(request, Load):
            numbers = [source.block_number for source in request.sources]
            duration = max(request.last_needed_at - request.needed_at, 0.0)
            return connection.load_blocks(key, file.grant, numbers, duration, callback, request, slack)
        slack += request.read.deadline_shift
        number = request.parts[0].block_number
        extents = [extent for part in request.parts for extent in part.list_extents()]
        if row := request.decoding_row:
            decoding = Decoding(file.size, *row, encode_extents(extents))
            return connection.read_decoded(key, file.grant, number, decoding, request.length, callback, request, slack)
        if not extents:
            return connection.read_block(key, file.grant, number, request.length, callback, request, slack)
        return connection.read_pages(key, file.grant, extents, request.length, callback, request, slack)

    def _handle_reply(self, pending: PendingRequest) -> None:
        request, connection, now = pending.context, pending.connection, time.monotonic()
        del self._requests[request]
        if pending.error is None:
            self.planner.handle_reply(
                now, request, pending.data, pending.metadata, connection.queue_delay, connection.service_rate
            )
        else:
            self.planner.handle_failure(now, request, pending.error)
        self._execute_commands()

    def _handle_keepalive(self, connection: BlockConnection) -> None:
        self.planner.handle_rate_report(time.monotonic(), connection.server, connection.service_rate)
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
        for request, pending in self._requests.items():
            if pending and now < request.health.site.avoided_until:
                request.health.data_received_at = now - pending.connection.measure_data_silence()
        self.planner.handle_tick(now)
        self._ticked_at = now
        self._execute_commands()
