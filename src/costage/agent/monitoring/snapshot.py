"""What one request for the metrics, the status page or `admin status` collects. None of it is cached."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable
from typing import NamedTuple

from costage.model.config import ClusterConfig, EtcdConfig, ProcessConfig, split_address
from costage.model.errors import AuthenticationError, CostageError, UnavailableError
from costage.protocol.api.admin_api import ClusterStatus, GetClusterStatus
from costage.protocol.api.gateway_api import connect_probe
from costage.protocol.api.monitoring_api import GetOverview, GetSiteTelemetry, Overview, SiteTelemetry
from costage.protocol.api.store_api import GetPeerStatus, PeerStatus, Position
from costage.protocol.rpc.async_client import BrokerClient
from costage.protocol.rpc.base import ReplyT
from costage.store.etcd.client import StatusReply
from costage.store.etcd.slow_members import list_slow_members
from costage.store.log.follower import StateFollower
from costage.store.peers import STATUS_TIMEOUT

COLLECT_TIMEOUT = 3.0


class Snapshot(NamedTuple):
    config: ClusterConfig
    overview: Overview | None
    status: ClusterStatus | None
    """Both are None while no active broker answers."""
    telemetry: dict[str, SiteTelemetry | None]
    """By site; None if its agent does not answer."""
    brokers: dict[str, PeerStatus | None]
    members: dict[str, StatusReply | str]
    """By name, the status of each etcd member, or why it has none."""
    gateway_errors: dict[str, str]
    slow_members: tuple[str, ...] = ()
    """The names of the etcd members whose disks are slow."""

    def list_telemetry(self) -> list[tuple[str, SiteTelemetry]]:
        return [(site, telemetry) for site, telemetry in self.telemetry.items() if telemetry]

    def get_link_rate(self, source: str, destination: str) -> float | None:
        """Servers at the source count what is read over a link, and those at the destination what is written."""
        sender, receiver = self.telemetry.get(source), self.telemetry.get(destination)
        if sender and receiver:
            return sender.sent_rates.get(destination, 0.0) + receiver.received_rates.get(source, 0.0)
        return None


async def get_if_available(call: Awaitable[ReplyT]) -> ReplyT | None:
    # A peer with other keys is a problem to report, and no reason to report nothing.
    with contextlib.suppress(UnavailableError, AuthenticationError):
        return await call
    return None


async def _probe_address(process: ProcessConfig) -> str:
    try:
        async with asyncio.timeout(COLLECT_TIMEOUT):
            await asyncio.to_thread(lambda: connect_probe(split_address(process.address), COLLECT_TIMEOUT).close())
    except OSError as error:
        return os.strerror(error.errno).lower() if (error.errno or 0) > 0 and error.errno else "no connection"
    return ""


async def collect_snapshot(config: ClusterConfig, follower: StateFollower, broker: BrokerClient) -> Snapshot:
    async def fetch_member_status(member: EtcdConfig) -> StatusReply | str:
        probe = asyncio.create_task(_probe_address(member))
        try:
            arguments = member.address, "maintenance/status"
            return await follower.etcd.call_endpoint(*arguments, {}, StatusReply, COLLECT_TIMEOUT)
        except UnavailableError as error:
            _, is_refused, reason = str(error).partition(" refused maintenance/status: ")
            return reason if is_refused else await probe or f"no reply in {COLLECT_TIMEOUT:g} s"

    async def fetch_broker_status(broker: ProcessConfig) -> PeerStatus | None:
        try:
            return await client.call(broker.address, GetPeerStatus(), timeout=STATUS_TIMEOUT)
        except AuthenticationError as error:
            message = f"the clock or the keys of {broker.name} differ from those of {follower.process.name}: {error}"
            return PeerStatus(Position(), True, 0, impairments=(message,))
        except CostageError:
            return None

    client = follower.peers.client
    calls = (client.call(agent.address, GetSiteTelemetry(), timeout=COLLECT_TIMEOUT) for agent in config.agents)
    slow_query = asyncio.create_task(get_if_available(list_slow_members(follower.etcd, COLLECT_TIMEOUT)))
    overview, status, telemetry, brokers, members, gateways = await asyncio.gather(
        get_if_available(broker.call(GetOverview(), timeout=COLLECT_TIMEOUT)),
        get_if_available(broker.call(GetClusterStatus(), timeout=COLLECT_TIMEOUT)),
        asyncio.gather(*map(get_if_available, calls)),
        asyncio.gather(*map(fetch_broker_status, config.brokers)),
        asyncio.gather(*map(fetch_member_status, config.etcd)),
        asyncio.gather(*map(_probe_address, config.gateways)),
    )
    slow_addresses = await slow_query or ()
    return Snapshot(
        config,
        overview if status else None,
        status if overview else None,
        dict(zip((agent.site for agent in config.agents), telemetry, strict=True)),
        dict(zip((each.name for each in config.brokers), brokers, strict=True)),
        dict(zip((each.name for each in config.etcd), members, strict=True)),
        dict(zip((each.name for each in config.gateways), gateways, strict=True)),
        tuple(each.name for each in config.etcd if each.address in slow_addresses),
    )
