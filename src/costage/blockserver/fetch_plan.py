"""Tells each server of a replica where to fetch the blocks that it lacks, and follows their results."""

import asyncio
import contextlib
import random
from collections.abc import Callable

from costage.model.errors import UnavailableError
from costage.model.striping.health import Holding, is_recoverable
from costage.protocol.block.frames import SLOW_RATE_FRACTION, PieceKey
from costage.protocol.block.management import CopyFile, CopyServer, FetchPiece, SourceRun
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import cancel_tasks

_STRAGGLER_MARGIN = 0.25
"""The other pieces start once a fetch has taken this much longer than the fastest one."""


class FetchPlan:
    def __init__(self, pool: ConnectionPool, request: CopyFile, missing_blocks: dict[str, list[int]]) -> None:
        """`missing_blocks` has the block numbers by server. The plan removes those that become durable."""
        self._pool = pool
        self._request = request
        self._layout = request.destination.layout
        self._missing_blocks = missing_blocks
        self._servers = {server.name: server for server in request.servers}
        # Equal stripes have equal parity, and a run of the source is then a run of the destination.
        self._sources = [
            source
            for source in request.sources
            if source != request.destination and source.layout.data_count == self._layout.data_count
        ]

    def is_readable(self) -> bool:
        return self._is_readable_without(set().union(*self._missing_blocks.values()))

    def list_servers(self) -> list[CopyServer]:
        """Return the reachable servers of the replica in random order, with the slow and the silent ones last."""
        names = self._layout.count_piece_blocks(self._request.content_id, self._request.size)
        servers = [self._servers[name] for name in names if name in self._servers]
        random.shuffle(servers)
        rates = {server: ServerAdmin(self._pool, server).get_reported_rate() for server in servers}
        return sorted(servers, key=lambda server: rates[server] <= SLOW_RATE_FRACTION * max(rates.values()))

    async def fetch_pieces(self, handle_readable: Callable[[], None] | None) -> None:
        """With `handle_readable`, the pieces that suffice for reading get the link first."""
        request, needs_deferred, loop = self._request, asyncio.Event(), asyncio.get_running_loop()
        start_time = loop.time()
        key = PieceKey(request.content_id, request.destination.generation)
        runs = {
            name: self._find_runs(name, each) for name, each in self._missing_blocks.items() if name in self._servers
        }
        deferred_names = self._choose_deferred_servers(runs) if handle_readable else set()

        async def fetch_piece(name: str) -> None:
            if name in deferred_names:
                await needs_deferred.wait()
            with contextlib.suppress(UnavailableError):
                # Without runs this only waits for an earlier fetch, which is cheaper than a repair beside it.
                admin = ServerAdmin(self._pool, self._servers[name])
                numbers = await admin.fetch_piece(FetchPiece(key, runs[name], request.request_class, request.record))
                if remaining_numbers := set(self._missing_blocks.pop(name)).difference(numbers):
                    self._missing_blocks[name] = list(remaining_numbers)
            delay = 0 if name in self._missing_blocks else _STRAGGLER_MARGIN * (loop.time() - start_time)
            loop.call_later(delay, needs_deferred.set)
            if handle_readable and self.is_readable():
                needs_deferred.set()
                handle_readable()

        tasks = [asyncio.create_task(fetch_piece(name)) for name in runs if runs[name] or not handle_readable]
        try:
            await asyncio.gather(*tasks)
        finally:
            await cancel_tasks(tasks)

    def _is_readable_without(self, numbers: set[int]) -> bool:
        return is_recoverable(self._request.size, [Holding(self._layout, numbers)])

    def _find_runs(self, name: str, numbers: list[int]) -> list[SourceRun]:
        """Assign each block to the first source that has it on a reachable server."""
        content_id, size = self._request.content_id, self._request.size
        runs: dict[tuple[str, int, int], SourceRun] = {}
        for number in sorted(numbers, key=self._layout.get_stripe_index):
            stripe_index = self._layout.get_stripe_index(number)
            for source in self._sources:
                if number < 0 and number not in source.layout.list_parity_blocks(stripe_index):
                    continue
                server = self._servers.get(source.layout.get_server(content_id, number))
                if server and (server.name, source.generation) != (name, self._request.destination.generation):
                    key = server.name, source.generation, self._layout.get_run(size, stripe_index).start
                    run = runs.setdefault(key, SourceRun(server, source.generation, {}))
                    run.block_lengths[number] = self._layout.get_block_length(size, number)
                    break
        return list(runs.values())

    def _choose_deferred_servers(self, runs: dict[str, list[SourceRun]]) -> set[str]:
        absent_numbers = set[int]().union(*self._missing_blocks.values())
        absent_numbers.difference_update(*(run.block_lengths for each in runs.values() for run in each))
        names = set()
        for server in reversed(self.list_servers()):
            if self._is_readable_without(numbers := absent_numbers.union(self._missing_blocks.get(server.name, ()))):
                absent_numbers = numbers
                names.add(server.name)
        return names
