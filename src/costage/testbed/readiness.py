"""The readiness check, which runs at a site."""

import socket
import time
from pathlib import Path

from costage.model.config import ClusterConfig, load_config, split_address
from costage.model.errors import CostageTimeoutError, UnavailableError
from costage.protocol.api.admin_api import GetClusterStatus
from costage.protocol.api.user_api import StatPath
from costage.protocol.auth.token_discovery import discover_token
from costage.protocol.rpc.base import ConditionalRequest, GetRevision, ReplyT, Request
from costage.protocol.rpc.sync_client import RpcClient

_POLL_INTERVAL = 0.05
_REQUEST_TIMEOUT = 5.0


def call_agent(config_path: Path, site: str, request: Request[ReplyT]) -> ReplyT:
    config = load_config(config_path)
    address = next(agent.address for agent in config.agents if agent.site == site)
    client, token = RpcClient(config.security_directory), discover_token()
    if isinstance(request, ConditionalRequest):
        request.condition.renew(client.call(address, GetRevision(), token=token))
    return client.call(address, request, token=token)


def _check_cluster(config: ClusterConfig, client: RpcClient) -> None:
    token = discover_token()
    status = client.call(config.agents[0].address, GetClusterStatus(), token=token, timeout=_REQUEST_TIMEOUT)
    ready_names = {
        *(f"agent-{site.name}" for site in status.sites if site.is_reachable),
        *(server.name for server in status.servers if server.is_reachable),
        *status.reachable_movers,
    }
    expected_names = {process.name for process in (*config.agents, *config.servers, *config.movers)}
    if missing_names := expected_names - ready_names:
        raise UnavailableError(f"the broker has no report of {', '.join(sorted(missing_names))}")
    for agent in config.agents:
        client.call(agent.address, StatPath("/"), token=token, timeout=_REQUEST_TIMEOUT)
    for gateway in config.gateways:
        try:
            socket.create_connection(split_address(gateway.address), _REQUEST_TIMEOUT).close()
        except OSError as error:
            raise UnavailableError(f"{gateway.name}: {error}") from None


def wait_for_cluster(config_path: Path, timeout: float) -> None:
    config = load_config(config_path)
    client = RpcClient(config.security_directory)
    deadline = time.monotonic() + timeout
    while True:
        try:
            return _check_cluster(config, client)
        except UnavailableError as error:
            if time.monotonic() > deadline:
                raise CostageTimeoutError(f"the testbed is not ready after {timeout:g} s: {error}") from None
            time.sleep(_POLL_INTERVAL)
