import asyncio
import contextlib
import pickle
import time

import pytest

from costage.client import session as session_module
from costage.client.session import Session
from costage.model import config
from costage.model.errors import AuthenticationError, UnavailableError
from costage.model.identity import Identity
from costage.protocol.auth.pki import create_security_directory
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.rpc.base import Request
from costage.protocol.rpc.server import RpcServer

SITES = ("far", "near", "local")


class GetSite(Request[str], frozen=True):
    pass


def write_config(directory, agent_ports):
    def list_processes(config_type, role, *fields):
        return [config_type(f"{role}-{site}", site, f"{role}-{site}.invalid:1", "", *fields) for site in SITES]

    cluster = config.ClusterConfig(
        version=1,
        security_directory=str(directory),
        sites=[config.SiteConfig(site) for site in SITES],
        links=[config.LinkConfig(("local", "far"), 1, 0.1), config.LinkConfig(("local", "near"), 1, 0.01)],
        etcd=[config.EtcdConfig(f"etcd-{site}", site, f"{site}.invalid:1") for site in SITES],
        brokers=list_processes(config.ProcessConfig, "broker"),
        agents=[config.ProcessConfig(site, site, f"127.0.0.1:{port}", "") for site, port in agent_ports.items()],
        servers=list_processes(config.ServerConfig, "server", 10**9, 10**8),
        tape=config.TapeConfig("simulator"),
    )
    (directory / "costage.toml").write_text(config.format_toml(cluster))


@pytest.fixture
async def mute_sites(tmp_path, monkeypatch):
    """Runs a mock agent at each site; those whose sites are added to the returned set never reply."""
    create_security_directory(tmp_path, [])
    mute_sites, ports = set(), {}
    async with contextlib.AsyncExitStack() as stack:
        for site in SITES:

            async def handle_request(identity, request, site=site):
                if site in mute_sites:
                    await asyncio.Event().wait()
                return site

            server = RpcServer(tmp_path, [GetSite], handle_request)
            ports[site] = await server.start("127.0.0.1:0")
            stack.push_async_callback(server.close)
        write_config(tmp_path, ports)
        monkeypatch.setenv("COSTAGE_CONFIG", str(tmp_path / "costage.toml"))
        monkeypatch.setenv("BEARER_TOKEN", TokenIssuer(tmp_path).issue_token(Identity("alice")))
        monkeypatch.setattr(session_module, "LOOKUP_ATTEMPT_TIMEOUT", 0.5)
        yield mute_sites


async def test_mute_agent_is_replaced_by_the_nearest_other_and_then_avoided(mute_sites):
    session = Session(site="local")
    assert await asyncio.to_thread(session.call, GetSite()) == "local"
    mute_sites.add("local")
    assert await asyncio.to_thread(session.call, GetSite()) == "near"
    mute_sites.clear()
    assert await asyncio.to_thread(session.call, GetSite()) == "near"
    assert await asyncio.to_thread(session.call, GetSite(), site="local") == "local"


async def test_error_names_every_agent_and_has_no_os_error_in_its_chain(mute_sites):
    mute_sites.update(SITES)
    session = Session()
    with pytest.raises(UnavailableError) as raised:
        await asyncio.to_thread(session.call, GetSite(), timeout=2)
    assert all(agent.address in str(raised.value) for agent in session.config.agents)
    assert raised.value.__cause__ is raised.value.__context__ is None


async def test_expired_token_is_discovered_again(mute_sites, tmp_path, monkeypatch):
    session = Session(site="local")
    next_week = time.time() + 7 * 86400
    monkeypatch.setattr(time, "time", lambda: next_week)
    with pytest.raises(AuthenticationError, match="expired at"):
        await asyncio.to_thread(session.call, GetSite())
    token = TokenIssuer(tmp_path).issue_token(Identity("alice"))
    monkeypatch.setenv("BEARER_TOKEN", token)
    assert await asyncio.to_thread(session.call, GetSite()) == "local"
    assert token.encode() not in pickle.dumps(session)


def test_snapshot_replaces_parsing_until_the_configuration_changes(tmp_path, monkeypatch):
    config_path, snapshot_path = tmp_path / "costage.toml", tmp_path / "snapshot"
    write_config(tmp_path, dict(zip(SITES, (1, 2, 3), strict=True)))
    expected_config = config.load_config(config_path)
    monkeypatch.setenv(config.SNAPSHOT_FILE_VARIABLE, str(snapshot_path))
    snapshot_path.write_bytes(config.encode_snapshot(config_path.read_bytes(), expected_config))
    with monkeypatch.context() as patch:
        patch.delattr(config, "read_toml")
        assert config.load_config(config_path) == expected_config
    write_config(tmp_path, dict(zip(SITES, (4, 5, 6), strict=True)))
    assert config.load_config(config_path).agents[0].address == "127.0.0.1:4"
