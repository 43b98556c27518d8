"""Runs the real read planner against modelled servers, with real bytes and a virtual clock."""

import heapq
import itertools
import math
import random
from dataclasses import dataclass, field
from functools import cache

from costage.model.errors import AccessDeniedError, UnavailableError
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, count_pages
from costage.protocol.block.frames import BlockMissingError, ConnectionFailedError
from costage.transfer.connection import SILENCE_TIMEOUT
from costage.transfer.read.parts import Fetch, Load, Ping, Read
from costage.transfer.read.planner import ReadPlanner
from costage.transfer.read.sources import SourceFile, SourceReplica
from tests.striping import stripe_content

CONTENT_ID = 12345
CONTENT = random.Random(0).randbytes(20 * BLOCK_SIZE + 5000)
ERROR_TYPES = {"erased": BlockMissingError, "denying": AccessDeniedError}
SILENT_OPERAND_DELAY = 0.14
"""How long a decoding server takes to give up on a mute one."""
ROUND_TRIPS = {"east": 0.0002, "west": 0.03, "north": 0.045}


@dataclass
class SimulatedServer:
    name: str
    site: str
    blocks: dict
    address: str = ""
    rate: float = 100e6
    fault: str | None = None
    """`killed`, `mute`, `erased`, `denying` or `corrupt`"""
    idle_at: float = 0.0
    disk_delay: float = 0.0
    """Delays only its replies to reads."""
    sent_bytes: int = 0
    loads: list = field(default_factory=list)
    """The block numbers of each load."""
    corruption_reports: list = field(default_factory=list)


@cache
def build_replica(site, server_count):
    layout = build_layout(server_count, site, {f"{site}{index}": 1 for index in range(server_count)})
    return layout, stripe_content(layout, CONTENT_ID, CONTENT)


def get_expected_data(block_number, runs):
    block = CONTENT[block_number * BLOCK_SIZE : (block_number + 1) * BLOCK_SIZE]
    return b"".join(block[offset : offset + length] for offset, length in runs) if runs else block


class ReadSimulator:
    def __init__(self, server_counts):
        self.now = 0.0
        self.planner = ReadPlanner({site: ROUND_TRIPS[site] for site in ("west", "north")})
        self.servers = {}
        self.file = SourceFile(CONTENT_ID, len(CONTENT), b"", [], self.servers)
        for generation, (site, server_count) in enumerate(server_counts.items()):
            layout, pieces = build_replica(site, server_count)
            self.servers |= {name: SimulatedServer(name, site, pieces.get(name, {})) for name in layout.servers}
            self.file.replicas.append(SourceReplica(generation, layout))
        for server in self.servers.values():
            self.planner.routes.get_health(server).configured_rate = server.rate
        self.link_rates = {}
        self._link_idle_times = {}
        self.active_requests = set()
        self._events = []
        self._sequence = itertools.count()

    def get_server(self, block_number, replica_index=0):
        return self.servers[self.file.replicas[replica_index].layout.get_server(CONTENT_ID, block_number)]

    def create_read(self):
        """Return a read, and the set of its delivered part keys. Each delivery is compared with the content."""
        delivered = set()

        def check_part(part):
            assert bytes(part.data) == get_expected_data(part.block_number, part.runs)
            delivered.add((part.block_number, part.runs))

        return Read(self.file, check_part), delivered

    def read_parts(self, keys, timeout=60.0):
        """Return how long a blocking read takes, or infinity if it times out."""
        started_at = self.now
        read, delivered = self.create_read()
        self.planner.request_parts(self.now, read, [(key, self.now) for key in keys])
        is_complete = self.run_until(lambda: delivered == set(keys), timeout)
        self.planner.close_read(read)
        return self.now - started_at if is_complete else math.inf

    def run_until(self, condition, timeout):
        deadline = self.now + timeout
        while True:
            self._execute_commands()
            if condition():
                return True
            event_at = self._events[0][0] if self._events else math.inf
            self.now = max(self.now, min(event_at, self.planner.next_tick_at, deadline))
            if self.now >= event_at:
                *_, request, handler, arguments = heapq.heappop(self._events)
                if request in self.active_requests:
                    self.active_requests.remove(request)
                    handler(self.now, request, *arguments)
            elif self.now >= deadline:
                return False
            else:
                for request in self.active_requests:
                    if isinstance(request, Fetch) and not (request.server.fault or request.server.disk_delay):
                        request.health.data_received_at = self.now
                self.planner.handle_tick(self.now)

    def _execute_commands(self):
        commands = self.planner.take_commands()
        for request in commands.requests:
            self.active_requests.add(request)
            self._serve_request(request)
        self.active_requests -= set(commands.cancellations)
        for _, server, _, block_number in commands.corruption_reports:
            server.corruption_reports.append(block_number)

    def _schedule_event(self, delay, request, handler, *arguments):
        heapq.heappush(self._events, (self.now + delay, next(self._sequence), request, handler, arguments))

    def _serve_request(self, request):
        server = request.server
        delay = ROUND_TRIPS[server.site]
        if server.fault in ("killed", "mute") or (server.fault in ERROR_TYPES and not isinstance(request, Ping)):
            error_type = ERROR_TYPES.get(server.fault, ConnectionFailedError)
            error = error_type(f"block server {server.name} is {server.fault}")
            delay = SILENCE_TIMEOUT if server.fault == "mute" else delay
            self._schedule_event(delay, request, self.planner.handle_failure, error)
            return
        if isinstance(request, Load):
            server.loads.append([source.block_number for source in request.sources])
        row = request.decoding_row if isinstance(request, Fetch) else None
        if row and (faults := {self.servers[name].fault for name in row.server_names if name} - {None}):
            delay += SILENT_OPERAND_DELAY * ("mute" in faults)
            self._schedule_event(delay, request, self.planner.handle_failure, UnavailableError("cannot decode"))
            return
        data, tags = bytearray(), b""
        for part in request.parts if isinstance(request, Fetch) else ():
            block = (self.get_server(part.block_number, request.generation) if row else server).blocks[
                part.block_number
            ]
            for offset, length in part.runs or [(0, part.length)]:
                data += block.data[offset : offset + length]
                page_tags = block.tags[offset // PAGE_SIZE * TAG_SIZE : count_pages(offset + length) * TAG_SIZE]
                tags += page_tags if part.runs else block.tags
        if server.fault == "corrupt" and data:
            data[-1] ^= 1
        server.sent_bytes += len(data)
        server.idle_at = max(server.idle_at, self.now) + len(data) / server.rate
        sent_at = server.idle_at
        if link_rate := self.link_rates.get(server.site):
            sent_at = max(self._link_idle_times.get(server.site, 0.0), sent_at) + len(data) / link_rate
            self._link_idle_times[server.site] = sent_at
        delay += sent_at - self.now + server.disk_delay * isinstance(request, Fetch)
        self._schedule_event(delay, request, self.planner.handle_reply, memoryview(data), tags, 0.0, server.rate)
