"""Limits the rate of block writes, so that they build no queue in front of reads; see `journal/staging-pacing.md`."""

import asyncio
import math
import statistics
import time
from collections.abc import Mapping

from costage.transfer.connection import BlockConnection
from costage.transfer.token_bucket import TokenBucket

_SERVER_RATE_FRACTION = 0.8
_MIN_SOCKET_RATE = 4e6
"""BBR would take a lower pacing rate for the path's capacity, and need seconds to exceed it again."""
_BURST_TIME = 0.02
_RATE_CHECK_INTERVAL = 0.1
MAX_SERVER_QUEUE_DELAY = 0.06
"""The excess of one server's round trip over its site's median, from which writes to it slow down."""
_HALVING_DELAY = 0.02
MIN_CONGESTED_RATE = 100e3


class SendPacer:
    """Starts blocks at `rate`, which may change at any time. The kernel spreads the packets of each block."""

    def __init__(self, rate: float = math.inf, *, is_local: bool = False) -> None:
        """`is_local` says that no link delays the servers. A repair may write to no other server to compare with."""
        self.rate = rate
        self._is_local = is_local
        self.server_rates: Mapping[str, float] = {}
        """By name, the rate at which a destination server receives."""
        self._bucket = TokenBucket(rate, _BURST_TIME)
        self._lock = asyncio.Lock()
        self._round_trips: dict[str, float] = {}
        self._watched_connections: set[BlockConnection] = set()

    async def acquire_bytes(self, connection: BlockConnection, length: int) -> None:
        """Return once `length` bytes may be written to `connection`. Callers are served in order."""
        async with self._lock:
            while (delay := self._update_delay()) > 0:
                await asyncio.sleep(min(max(delay, 0.001), _RATE_CHECK_INTERVAL))
            self._bucket.consume(time.monotonic(), length)
        self._pace_connection(connection)

    def _pace_connection(self, connection: BlockConnection) -> None:
        """Keep a slow server's ingress queue from overflowing, since read requests and acknowledgements share it."""
        name = connection.server.name
        rate = min(max(self.rate, _MIN_SOCKET_RATE), _SERVER_RATE_FRACTION * self.server_rates.get(name, math.inf))
        if round_trip := connection.measure_round_trip():
            self._round_trips[name] = round_trip
            link_delay = 0.0 if self._is_local else statistics.median(self._round_trips.values())
            excess = round_trip - link_delay - MAX_SERVER_QUEUE_DELAY
            if excess > 0:
                rate = max(rate / 2 ** min(excess / _HALVING_DELAY, 64), min(rate, MIN_CONGESTED_RATE))
        connection.set_pacing_rate(rate)
        if not self._watched_connections:
            asyncio.get_running_loop().call_later(_RATE_CHECK_INTERVAL, self._pace_busy_connections)
        self._watched_connections.add(connection)

    def _pace_busy_connections(self) -> None:
        connections, self._watched_connections = self._watched_connections, set()
        for connection in connections:
            if connection.pending_count:
                self._pace_connection(connection)

    def _update_delay(self) -> float:
        now = time.monotonic()
        self._bucket.set_rate(now, self.rate)
        return self._bucket.ready_time - now
