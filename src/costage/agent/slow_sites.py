"""Feeds a `ProgressMonitor` for each site that saves or recalls write to, by probing its block servers directly."""

import asyncio
import contextlib
import random
import time
from collections.abc import Iterable

from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.model.progress import ProgressMonitor
from costage.model.records import Server
from costage.model.state import ClusterState
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import cancel_tasks

PROBE_SIZE = 64 << 10
_PROBE_COUNT = 2
"""The first answer counts, so one mute server does not make its site slow."""
_EXPECTED_RATE = 2e6
"""Each connection of a busy link still gets this."""
_DEFAULT_ROUND_TRIP = 0.1
_SAMPLE_INTERVAL = 0.2
_MIN_PROBE_INTERVAL, _MAX_PROBE_INTERVAL = 0.5, 5.0
_IDLE_FACTOR = 3
"""The probes take at most a quarter of a slow link."""


class SlowSites:
    def __init__(self, config: ClusterConfig, state: ClusterState, pool: ConnectionPool) -> None:
        """`pool` must have no forwarders."""
        self._config, self._state, self._pool = config, state, pool
        self._monitors: dict[str, ProgressMonitor] = {}
        self._suspected_sites: asyncio.Queue[str] = asyncio.Queue()

    def list_sites(self) -> tuple[str, ...]:
        return tuple(site for site, monitor in self._monitors.items() if monitor.is_slow)

    def start_probes(self, sites: Iterable[str]) -> None:
        """Probe each of `sites` until it is measured fast."""
        for site in set(sites) - self._monitors.keys() - {self._pool.site}:
            self._monitors[site] = ProgressMonitor()
            self._suspected_sites.put_nowait(site)

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._probe_site(await self._suspected_sites.get()))

    def _choose_servers(self, site: str) -> list[Server]:
        servers = [each for each in self._state.servers.values() if each.site == site and each.is_reachable]
        return random.sample(servers, min(_PROBE_COUNT, len(servers)))

    async def _probe_site(self, site: str) -> None:
        monitor, has_lag = self._monitors[site], True
        while has_lag and (servers := self._choose_servers(site)):
            started_at = time.monotonic()
            await self._run_probe(monitor, servers)
            has_lag, interval = monitor.has_lag, _IDLE_FACTOR * (time.monotonic() - started_at) * monitor.is_slow
            await asyncio.sleep(interval := min(max(interval, _MIN_PROBE_INTERVAL), _MAX_PROBE_INTERVAL))
            monitor.record_interval(interval, 0, 0)
        del self._monitors[site]

    async def _query_server(self, server: Server) -> bool:
        with contextlib.suppress(CostageError):
            return bool(await ServerAdmin(self._pool, server).get_status(padding_size=PROBE_SIZE))
        return False

    async def _run_probe(self, monitor: ProgressMonitor, servers: list[Server]) -> None:
        """Time counts only once a server of this site has answered too, which a lack of CPU time here delays."""
        link = self._config.get_link(self._pool.site, servers[0].site)
        round_trip, rate = (link.round_trip, link.rate) if link else (_DEFAULT_ROUND_TRIP, _EXPECTED_RATE)
        expected_time = round_trip + _PROBE_COUNT * PROBE_SIZE / min(rate, _EXPECTED_RATE)
        pending = {asyncio.create_task(self._query_server(server)) for server in servers}
        local_queries = [
            asyncio.create_task(self._query_server(each)) for each in self._choose_servers(self._pool.site)
        ]
        try:
            if local_queries:
                await asyncio.wait(local_queries, return_when=asyncio.FIRST_COMPLETED)
            has_answer = False
            while pending and not has_answer:
                started_at = time.monotonic()
                done, pending = await asyncio.wait(
                    pending, timeout=_SAMPLE_INTERVAL, return_when=asyncio.FIRST_COMPLETED
                )
                has_answer, duration = any(task.result() for task in done), time.monotonic() - started_at
                monitor.record_interval(duration, min(duration, _SAMPLE_INTERVAL), expected_time * has_answer)
        finally:
            await cancel_tasks([*pending, *local_queries])
