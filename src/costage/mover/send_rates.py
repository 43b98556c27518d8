"""Obtains the mover's share of each outgoing link from its site's agent, and applies it to the pacers."""

import asyncio
import contextlib
import logging
from collections import Counter, defaultdict
from collections.abc import Iterator

from costage.model.config import ClusterConfig, MoverConfig
from costage.model.errors import CostageError
from costage.protocol.api.mover_api import AllocateSendRates
from costage.protocol.rpc.async_client import AsyncRpcClient
from costage.transfer.write.pacer import SendPacer

REQUEST_INTERVAL = 0.2
REQUEST_TIMEOUT = 2.0

_logger = logging.getLogger(__name__)


class SendRates:
    def __init__(self, config: ClusterConfig, mover: MoverConfig, client: AsyncRpcClient) -> None:
        self.pacers = defaultdict[str, SendPacer](SendPacer)
        """By destination site."""
        self._config = config
        self._mover = mover
        self._client = client
        self._sending_sizes: Counter[str] = Counter()
        self._peak_sizes: Counter[str] = Counter()
        """The highest values of `_sending_sizes` since the latest request."""
        self._has_demand = asyncio.Event()

    @contextlib.contextmanager
    def track_send(self, site: str, size: int) -> Iterator[None]:
        self._sending_sizes[site] += size
        self._peak_sizes |= self._sending_sizes
        self._has_demand.set()
        try:
            yield
        finally:
            self._sending_sizes[site] -= size

    async def run_forever(self) -> None:
        """Return at once at a site without an agent: it has no servers, so no job reserves its links."""
        address = next((agent.address for agent in self._config.agents if agent.site == self._mover.site), None)
        while address:
            if not self._peak_sizes:
                self._has_demand.clear()
                await self._has_demand.wait()
            # The drive's next file may be larger than the present ones.
            drive_rate = self._config.tape.drive_rate
            demands = {site: max(size / REQUEST_INTERVAL, drive_rate) for site, size in self._peak_sizes.items()}
            request, self._peak_sizes = AllocateSendRates(self._mover.name, demands), +self._sending_sizes
            try:
                for site, rate in (await self._client.call(address, request, timeout=REQUEST_TIMEOUT)).items():
                    self.pacers[site].rate = rate
                await asyncio.sleep(REQUEST_INTERVAL)
            except CostageError as error:
                _logger.warning("cannot obtain link rates from the agent: %s", error)
                self._raise_rates_to_headroom()
                await asyncio.sleep(REQUEST_TIMEOUT)

    def _raise_rates_to_headroom(self) -> None:
        """The latest limits may be those of a fully booked link, and recalls must continue without the agent."""
        for site, pacer in self.pacers.items():
            if link := self._config.get_link(self._mover.site, site):
                pacer.rate = max(pacer.rate, self._config.headroom * link.rate / len(self._config.movers))
