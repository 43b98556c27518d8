import asyncio
import contextlib
import socket
import sys
import time

import pytest

from costage.model.errors import (
    AuthenticationError,
    CostageError,
    NotLeaderError,
    PathNotFoundError,
    ProtocolError,
    UnavailableError,
)
from costage.model.identity import Identity
from costage.protocol.pki import create_security_directory
from costage.protocol.rpc_async import MAX_FORWARDED_COUNT, RETRY_INTERVAL, AsyncRpcClient, BrokerClient
from costage.protocol.rpc_base import MAX_USER_REQUEST_SIZE, BrokerRequest, Request, list_request_types
from costage.protocol.rpc_server import RpcServer
from costage.protocol.rpc_sync import RpcClient
from costage.protocol.tokens import TokenIssuer


class Echo(BrokerRequest[tuple[str, str]], frozen=True):
    text: str


class Discard(Request[None], frozen=True):
    pass


async def handle_as_leader(identity, request):
    match request:
        case Echo("missing"):
            raise PathNotFoundError("/data/missing: no such file")
        case Echo("crash"):
            raise KeyError("secret")
        case Echo(text):
            return identity.user, text


async def handle_as_standby(identity, request):
    raise NotLeaderError("standby")


@pytest.fixture
def token(tmp_path):
    create_security_directory(tmp_path, [])
    return TokenIssuer(tmp_path).issue_token(Identity("alice"))


@pytest.fixture
async def start_server(tmp_path, token):
    async with contextlib.AsyncExitStack() as stack:

        async def start_server(handler, address="127.0.0.1:0"):
            server = RpcServer(tmp_path, list_request_types(sys.modules[__name__]), handler)
            stack.push_async_callback(server.close)
            return server, f"127.0.0.1:{await server.start(address)}"

        yield start_server


@pytest.fixture
async def async_client(tmp_path, token):
    client = AsyncRpcClient(tmp_path, lambda: token)
    yield client
    await client.close()


@pytest.fixture(params=["sync", "async"])
def call(request, tmp_path, token, async_client):
    if request.param == "async":
        yield async_client.call
        return
    with contextlib.closing(RpcClient(tmp_path)) as client:
        yield lambda *arguments, **options: asyncio.to_thread(client.call, *arguments, **{"token": token} | options)


@pytest.fixture
def mute_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


async def test_replies_and_errors_keep_their_types(start_server, call):
    _, address = await start_server(handle_as_leader)
    assert await call(address, Echo("text")) == ("alice", "text")
    assert await call(address, Discard()) is None
    with pytest.raises(PathNotFoundError, match="/data/missing"):
        await call(address, Echo("missing"))
    with pytest.raises(CostageError, match="internal error") as raised:
        await call(address, Echo("crash"))
    assert "secret" not in str(raised.value)
    with pytest.raises(AuthenticationError):
        await call(address, Discard(), token="invalid")
    with pytest.raises(ProtocolError, match="malformed Echo"):
        await call(address, Echo(5))
    with pytest.raises(ProtocolError, match="exceeds the limit"):
        await call(address, Echo("x" * MAX_USER_REQUEST_SIZE))
    assert await call(address, Echo("text")) == ("alice", "text")


async def test_mute_peer_error_names_peer_operation_and_timeout(call, mute_address):
    with pytest.raises(UnavailableError, match=f"Discard to {mute_address}: no reply in 0.1 s") as raised:
        await call(mute_address, Discard(), timeout=0.1)
    assert raised.value.__cause__ is None


async def test_client_reconnects_after_server_restart(start_server, call):
    server, address = await start_server(handle_as_leader)
    await call(address, Discard())
    await server.close()
    await start_server(handle_as_leader, address)
    assert await call(address, Echo("again")) == ("alice", "again")


async def test_broker_client_fails_over_from_mute_leader(start_server, async_client, mute_address):
    _, standby_address = await start_server(handle_as_standby)
    _, leader_address = await start_server(handle_as_leader)
    brokers = BrokerClient(async_client, [mute_address, standby_address, leader_address])
    brokers.leader_address = mute_address
    assert await brokers.call(Echo("text"), timeout=2.5) == ("alice", "text")
    assert brokers.leader_address == leader_address


async def test_broker_client_reports_every_broker(start_server, async_client, mute_address):
    _, standby_address = await start_server(handle_as_standby)
    with pytest.raises(UnavailableError, match=f"{mute_address} did not reply; {standby_address} is a standby"):
        await BrokerClient(async_client, [mute_address, standby_address]).call(Discard(), timeout=1)


async def test_forwarded_requests_neither_search_nor_connect_all_at_once(start_server, async_client, token):
    is_elected, counts = asyncio.Event(), {"refused": 0, "active": 0, "peak": 0}

    async def handle_request(identity, request):
        if not is_elected.is_set():
            counts["refused"] += 1
            if counts["refused"] == 5:
                is_elected.set()
            raise NotLeaderError("standby")
        counts["active"] += 1
        counts["peak"] = max(counts["peak"], counts["active"])
        await asyncio.sleep(0.02)
        counts["active"] -= 1

    brokers = BrokerClient(async_client, [(await start_server(handle_request))[1]])
    started_at = time.monotonic()
    await asyncio.gather(*(brokers.call(Discard(), token=token, timeout=60) for _ in range(300)))
    assert time.monotonic() - started_at >= 4 * RETRY_INTERVAL
    assert counts["peak"] <= MAX_FORWARDED_COUNT
