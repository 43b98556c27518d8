"""A client: reads through the real `ReadPlanner`, and saves outputs by the upload protocol."""

import contextlib
import functools
import math

from msgspec.structs import replace

from costage.model.errors import (
    ConflictError,
    CostageError,
    CostageTimeoutError,
    IntegrityError,
    SupersededError,
    UnavailableError,
    UploadExpiredError,
)
from costage.model.striping.geometry import PAGE_SIZE, count_blocks, get_block_extent
from costage.model.striping.tags import TAG_SIZE, count_pages
from costage.protocol.api.upload_api import MAX_INLINE_SIZE, CommitUpload, FinishTask, ReserveUpload, UploadSpec
from costage.protocol.block.frames import PieceKey
from costage.protocol.rpc.conditions import RevisionCache
from costage.transfer.read.parts import WHOLE_BLOCK, Ping, Read
from costage.transfer.read.planner import ReadPlanner
from costage.transfer.read.sources import SourceFile, SourceReplica
from tests.simulation.simulator.brokers import BrokerClient
from tests.simulation.simulator.kernel import Future, Process
from tests.simulation.simulator.servers import list_up_servers, write_replica

_REFRESH_INTERVAL = 1.0
_MIN_TICK_DELAY = 0.3
"""Coarser than the real timer, because a blocked read would otherwise take most of the simulation's CPU time."""
_INLINE_FRACTION = 0.6
"""The other small saves reserve an upload, as they do after a declined commit."""


class AgentClient(BrokerClient):
    """Sends inline commits through an agent. Their data goes with every call, although a real client soon drops it."""

    async def forward_request(self, identity, request):
        is_inline = not request.replicas if isinstance(request, CommitUpload) else getattr(request, "commits", ())
        if not is_inline:
            return await super().forward_request(identity, request)
        try:
            return await self._process.call_agent("commit_inline", identity, request, timeout=6.0)
        except SupersededError:
            self.revisions = RevisionCache()
            raise


class Client(Process):
    def handle_start(self):
        self.broker = AgentClient(self)
        round_trips = {site.name: 0.04 for site in self.cluster.config.sites if site.name != self.site}
        self._planner = ReadPlanner(round_trips)
        self._fetches = set()
        self._has_timer = False

    async def call_agent(self, method_name, *arguments, timeout=2.5):
        """Ask the agents in turn, the local one first."""
        for agent in sorted(self.cluster.agents, key=lambda agent: agent.site != self.site):
            with contextlib.suppress(UnavailableError):
                handler = getattr(agent, method_name)
                return await self.cluster.network.call(
                    self, agent, handler, *arguments, timeout=timeout, may_repeat=True
                )
        raise UnavailableError("no agent answers")

    async def read_file(self, identity, path, timeout=math.inf):
        """Read a part of each block of `path`."""
        record = self.cluster.reads.start_read(self, path)
        try:
            await self._read_parts(identity, record, self.kernel.now + timeout)
        except CostageError as error:
            self.cluster.reads.finish_read(record, error)
            raise
        self.cluster.reads.finish_read(record, None)

    def _draw_part_key(self, size, number):
        if self.random.random() < 0.1:
            return number, WHOLE_BLOCK
        _, length = get_block_extent(size, number)
        offset = self.random.randrange(0, length, PAGE_SIZE)
        return number, ((offset, min(2 * PAGE_SIZE, length - offset)),)

    async def _read_parts(self, identity, record, deadline):
        read, pending_keys, wakeup = None, set(), Future()

        def handle_part(part):
            self.cluster.reads.check_data(read.file, part)
            pending_keys.discard((part.block_number, part.runs))
            if not pending_keys:
                self.call_later(0.0, wakeup.set_result)

        while read is None or pending_keys:
            source, error = await self._locate_file(identity, record.path)
            if source and read is None:
                read, record.content_id = Read(source, handle_part), source.content_id
                keys = [self._draw_part_key(source.size, number) for number in range(count_blocks(source.size))]
                pending_keys.update(keys)
                self._planner.request_parts(self.kernel.now, read, [(key, self.kernel.now) for key in keys])
            elif source and source.content_id != read.file.content_id:
                error = ConflictError(f"{record.path} was replaced while it was open")
            elif source:
                self._planner.relocate_file(self.kernel.now, read.file, source)
            if self.kernel.now > deadline:
                error = CostageTimeoutError(f"{record.path}: the read timed out")
            if error and read:
                self._planner.close_read(read)
            self._execute_commands()
            if error:
                raise error
            wakeup = self.sleep(_REFRESH_INTERVAL if read is None or pending_keys else 0.0)
            await wakeup
        self._planner.close_read(read)
        self._execute_commands()

    async def _locate_file(self, identity, path):
        try:
            file, replicas, cluster_map, failure = await self.call_agent("locate_file", identity, path, self.site)
        except CostageError as error:
            return None, None if isinstance(error, UnavailableError) else error
        sources = [SourceReplica(replica.generation, cluster_map.layouts[replica.layout_id]) for replica in replicas]
        source = SourceFile(file.content_id, file.size, b"", sources, cluster_map.servers)
        return source, failure and IntegrityError(failure.message)

    def _execute_commands(self):
        commands, network, servers = self._planner.take_commands(), self.cluster.network, self.cluster.servers
        for request in commands.requests:
            self._fetches.add(request)
            server, callback = servers[request.server.name], functools.partial(self._handle_blocks, request)
            if isinstance(request, Ping):
                network.call(self, server, list, callback=callback)
            else:
                key = PieceKey(request.read.file.content_id, request.generation)
                numbers = [part.block_number for part in request.parts]
                network.call(self, server, server.read_blocks, key, numbers, callback=callback)
        self._fetches.difference_update(commands.cancellations)
        for file, endpoint, generation, _ in commands.corruption_reports:
            server = servers[endpoint.name]
            network.call(self, server, server.verify_piece, PieceKey(file.content_id, generation))
        if not self._has_timer and self._planner.next_tick_at < math.inf:
            self._has_timer = True
            self.call_later(_MIN_TICK_DELAY, self._handle_timer)

    def _handle_timer(self):
        self._has_timer = False
        self._planner.handle_tick(self.kernel.now)
        self._execute_commands()

    def _handle_blocks(self, fetch, blocks):
        if fetch not in self._fetches:
            return
        self._fetches.remove(fetch)
        if isinstance(blocks, CostageError):
            self._planner.handle_failure(self.kernel.now, fetch, blocks)
        else:
            data, tags = bytearray(), b""
            for part, block in zip(fetch.parts, blocks, strict=True) if blocks else ():
                for offset, length in part.runs or [(0, part.length)]:
                    data += block.data[offset : offset + length]
                    page_tags = block.tags[offset // PAGE_SIZE * TAG_SIZE : count_pages(offset + length) * TAG_SIZE]
                    tags += page_tags if part.runs else block.tags
            rate = self.cluster.servers[fetch.server.name].service_rate
            self._planner.handle_reply(self.kernel.now, fetch, memoryview(data), tags, 0.0, rate)
        self._execute_commands()

    def _create_commit(self, path, size, is_staged):
        spec = UploadSpec(f"{self.random.getrandbits(64):x}", path, size, True, self.site, is_staged=is_staged)
        return CommitUpload(spec, f"adler32:{self.random.getrandbits(32):08x}", True, (), data=b"")

    async def save_output(self, identity, path, size, is_staged=False):
        is_inline = size <= MAX_INLINE_SIZE and self.random.random() < _INLINE_FRACTION
        while True:
            commit = self._create_commit(path, size, is_staged)
            with contextlib.suppress(UploadExpiredError, UnavailableError):
                if not is_inline:
                    replicas = await self._write_reserved_replicas(identity, commit.spec)
                    commit = replace(commit, data=None, replicas=replicas)
                self.cluster.durability.record_commit_request(commit)
                output = await self.cluster.names.send_request(self, identity, commit, path, commit.checksum)
                if not is_staged:
                    self.cluster.durability.check_acknowledgement(commit, output)
                self.cluster.event_counts["inline commit"] += is_inline
                return output
            is_inline = False

    async def finish_task_inline(self, identity, task_index, path, size, record_checksum):
        """Return whether the task has finished."""
        self.cluster.durability.record_commit_request(commit := self._create_commit(path, size, True))
        record_checksum(commit.checksum)
        try:
            request = FinishTask(task_index, (), commits=(commit,))
            await self.cluster.names.send_request(self, identity, request, path, commit.checksum)
        except UploadExpiredError:
            return False
        return True

    def _start_write(self, reservation, replica, size):
        cluster_map, key = reservation.cluster_map, PieceKey(reservation.content_id, replica.generation)
        self.cluster.copies.sizes[key.content_id] = size
        return write_replica(self, cluster_map.layouts[replica.layout_id], list_up_servers(cluster_map), key, size)

    async def _write_reserved_replicas(self, identity, spec):
        writes, failed_sites = {}, ()
        while True:
            try:
                reservation = await self.broker.call(identity, ReserveUpload(spec, failed_sites))
            except UnavailableError as error:
                self.kernel.trace(self.name, "cannot reserve", spec.path, error)
                failed_sites = ()
                await self.sleep(1.0)
                continue
            for replica in reservation.replicas:
                writes[replica] = writes.get(replica) or self._start_write(reservation, replica, spec.size)
            for replica in reservation.replicas:
                try:
                    await writes[replica]
                except UnavailableError:
                    del writes[replica]
                    failed_sites += (replica.site,)
            if all(replica in writes for replica in reservation.replicas):
                return reservation.replicas
            await self.sleep(0.2)
