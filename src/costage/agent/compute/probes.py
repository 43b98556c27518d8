"""Measures the servers of a job's first files while its processes start; see `journal/start-up.md`.

A new client knows no straggler, and would learn of one only by waiting for it.
"""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from costage.model.errors import CostageError
from costage.model.records import Server
from costage.protocol.block import SLOW_RATE_FRACTION
from costage.protocol.user_api import Locations
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

PROBE_TIMEOUT = 0.2
"""Less than the time that the supervisor and a worker need to start."""
_MIN_DELAY = 0.1


async def probe_servers(pool: ConnectionPool, locations: Locations) -> Locations:
    """Return `locations` with the rates and delays of the slow servers among the planned sources."""
    cluster_map = locations.cluster_map
    layout_ids = {file.location.replicas[0].layout_id for file in locations.files if file.location.replicas}
    names = {name for layout_id in layout_ids for name in cluster_map.layouts[layout_id].servers}
    servers = [cluster_map.servers[name] for name in names & cluster_map.servers.keys()]
    rates, start_time = dict(locations.observed_rates), time.monotonic()
    durations: dict[str, float] = {}

    async def probe_server(server: Server) -> None:
        with contextlib.suppress(CostageError):
            status = await ServerAdmin(pool, server).get_status()
            durations[server.name] = time.monotonic() - start_time
            if status.service_rate < SLOW_RATE_FRACTION * server.rate:
                rates[server.name] = status.service_rate

    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*map(probe_server, servers)), PROBE_TIMEOUT)
    delays = find_delays(servers, durations)
    # A server measures only what it sends, so one with a congested ingress reports its full rate.
    delayed_rates = {name: SLOW_RATE_FRACTION / 2 * cluster_map.servers[name].rate for name in delays}
    return replace(locations, observed_rates=delayed_rates | rates, observed_delays=delays)


def find_delays(servers: Sequence[Server], durations: Mapping[str, float]) -> dict[str, float]:
    """Return by how much each late server exceeds its site's median. `durations` omits the unanswered probes."""
    delays: dict[str, float] = {}
    for site in {server.site for server in servers}:
        times = {
            server.name: durations.get(server.name, 2 * PROBE_TIMEOUT) for server in servers if server.site == site
        }
        # Close to the timeout, a missing reply says nothing about one server.
        if (median := statistics.median(times.values())) < PROBE_TIMEOUT - _MIN_DELAY:
            delays |= {name: duration - median for name, duration in times.items() if duration > median + _MIN_DELAY}
    return delays
