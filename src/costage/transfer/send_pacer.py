"""Limits the rate of block writes, so that they build no queue in front of reads; see `journal/staging-pacing.md`."""

import asyncio
import math
import time
from collections.abc import Mapping

from costage.transfer.connection import BlockConnection

_SERVER_RATE_FRACTION = 0.8
_MIN_SOCKET_RATE = 4e6
"""BBR would take a lower pacing rate for the path's capacity, and need seconds to exceed it again."""
_BURST_TIME = 0.02
_RATE_CHECK_INTERVAL = 0.1


class SendPacer:
    """Starts blocks at `rate`, which may change at any time. The kernel spreads the packets of each block."""

    def __init__(self, rate: float = math.inf) -> None:
        self.rate = rate
        self.server_rates: Mapping[str, float] = {}
        """By name, the rate at which a destination server receives."""
        self._unsent_size = 0.0
        """The bytes of started blocks that `rate` had not carried at `_updated_at`; negative after an idle time."""
        self._updated_at = 0.0
        self._lock = asyncio.Lock()

    async def acquire_bytes(self, connection: BlockConnection, length: int) -> None:
        """Return once `length` bytes may be written to `connection`. Callers are served in order."""
        async with self._lock:
            while (delay := self._update_delay()) > 0:
                await asyncio.sleep(min(max(delay, 0.001), _RATE_CHECK_INTERVAL))
            self._unsent_size += length
        server_rate = _SERVER_RATE_FRACTION * self.server_rates.get(connection.server.name, math.inf)
        connection.set_pacing_rate(min(max(self.rate, _MIN_SOCKET_RATE), server_rate))

    def _update_delay(self) -> float:
        now = time.monotonic()
        delay = max(self._unsent_size / self.rate - (now - self._updated_at), -_BURST_TIME)
        self._unsent_size, self._updated_at = delay * self.rate if self.rate < math.inf else 0.0, now
        return delay
