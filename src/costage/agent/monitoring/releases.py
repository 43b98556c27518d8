"""Asks each service which release it runs."""

import asyncio
import contextlib

from costage.agent.monitoring.snapshot import COLLECT_TIMEOUT
from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.errors import CostageError
from costage.model.versions import Release
from costage.protocol.api.gateway_api import connect_probe
from costage.protocol.rpc.async_client import AsyncRpcClient
from costage.protocol.rpc.base import GetRelease
from costage.protocol.rpc.server import current_token
from costage.protocol.rpc.sync_client import RpcClient


async def collect_releases(config: ClusterConfig, client: AsyncRpcClient) -> dict[str, Release | None]:
    """Return None for a service that does not answer. The agents' telemetry has the releases of block servers."""

    def call_gateway(gateway: ProcessConfig) -> Release:
        with contextlib.closing(RpcClient(config.security_directory, connect_probe)) as gateway_client:
            return gateway_client.call(
                gateway.address, GetRelease(), token=current_token.get(), timeout=COLLECT_TIMEOUT
            )

    async def fetch_release(process: ProcessConfig) -> Release | None:
        with contextlib.suppress(CostageError):
            if process in config.gateways:
                return await asyncio.to_thread(call_gateway, process)
            return await client.call(process.address, GetRelease(), timeout=COLLECT_TIMEOUT)
        return None

    processes = (*config.brokers, *config.agents, *config.movers, *config.gateways)
    releases = await asyncio.gather(*map(fetch_release, processes))
    return {process.name: release for process, release in zip(processes, releases, strict=True)}
