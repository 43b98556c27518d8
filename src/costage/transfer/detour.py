"""The choice of a block server at a third site, or a gateway, to forward a connection when the direct link is cut."""

import asyncio
import random
from collections.abc import Iterable
from typing import Protocol

from costage.model.config import split_address

PROBE_DELAY = 0.5
"""A connection that is not open after this long is probed, to tell a cut link from a busy or paused server."""
ATTEMPT_DELAY = 0.1
"""Between the starts of a connection's concurrent attempts. It lets the direct one win wherever it works."""
_PROBE_TIMEOUT = 1.5
"""Covers one retransmission of the SYN."""
_RECOVERY_PROBE_INTERVAL = 5.0


class ServerEndpoint(Protocol):
    @property
    def name(self) -> str: ...
    @property
    def site(self) -> str: ...
    @property
    def address(self) -> str: ...


async def is_host_reachable(server: ServerEndpoint) -> bool:
    try:
        async with asyncio.timeout(_PROBE_TIMEOUT):
            _, writer = await asyncio.open_connection(*split_address(server.address))
    except OSError as error:
        return isinstance(error, ConnectionError)
    writer.close()
    return True


async def wait_until_reachable(server: ServerEndpoint) -> None:
    while not await is_host_reachable(server):
        await asyncio.sleep(_RECOVERY_PROBE_INTERVAL)


def choose_forwarder(servers: Iterable[ServerEndpoint], client_site: str, target_site: str) -> ServerEndpoint | None:
    """A random choice spreads the load, and lets the next connection avoid a forwarder that has failed."""
    candidates = [server for server in servers if server.site not in (client_site, target_site)]
    return random.choice(candidates) if candidates and client_site != target_site else None


def rank_gateways(gateways: Iterable[ServerEndpoint], target_site: str) -> list[ServerEndpoint]:
    """Those of `target_site` use no link between sites. The order is otherwise random, as in `choose_forwarder`."""
    return sorted(gateways, key=lambda gateway: (gateway.site != target_site, random.random()))
