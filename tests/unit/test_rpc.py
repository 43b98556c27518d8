import asyncio
import contextlib
import functools
import http.client
import socket
import sys

import psutil
import pytest

from costage.model.config import split_address
from costage.model.errors import (
    AuthenticationError,
    CostageError,
    NotLeaderError,
    PathNotFoundError,
    ProtocolError,
    UnavailableError,
)
from costage.model.identity import Identity
from costage.protocol.auth.pki import create_security_directory
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.event_loop import create_event_loop
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.async_client import AsyncRpcClient, BrokerClient
from costage.protocol.rpc.base import MAX_USER_REQUEST_SIZE, BrokerRequest, Request, list_request_types
from costage.protocol.rpc.server import RpcServer
from costage.protocol.rpc.sync_client import RpcClient

CONNECTION_COUNT = 32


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
    service_token = TokenIssuer(tmp_path).get_service_token("alice")
    client = AsyncRpcClient(tmp_path, lambda: service_token)
    yield client
    await client.close()


@pytest.fixture(params=["sync", "async"])
def call(request, tmp_path, token, async_client):
    if request.param == "async":
        yield functools.partial(async_client.call, token=token)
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


async def test_concurrent_forwarded_requests_share_one_connection_through_an_election(
    start_server, async_client, token
):
    request_count, refused_texts = 300, set()
    barrier = asyncio.Barrier(request_count)

    async def handle_request(identity, request):
        if request.text not in refused_texts:
            refused_texts.add(request.text)
            raise NotLeaderError("standby")
        await barrier.wait()
        return identity.user, request.text

    server, address = await start_server(handle_request)
    brokers, texts = BrokerClient(async_client, [address]), list(map(str, range(request_count)))
    replies = await asyncio.gather(*(brokers.call(Echo(text), token=token, timeout=60) for text in texts))
    assert replies == [("alice", text) for text in texts]
    assert server._context.session_stats()["accept"] == 1


async def test_channel_refuses_a_user_token(start_server, tmp_path, token):
    _, address = await start_server(handle_as_leader)
    client = AsyncRpcClient(tmp_path, lambda: token)
    with pytest.raises(AuthenticationError, match="service token"):
        await client.call(address, Discard())
    await client.close()


async def test_upload_outlasts_the_channel_heartbeat(start_server, async_client, monkeypatch):
    """The client closes a channel after 1.5 s of silence, and the upload takes at least 2.4 s."""
    monkeypatch.setattr(rpc_base, "CHANNEL_HEARTBEAT_INTERVAL", 1.0)
    _, address = await start_server(handle_as_leader)

    async def forward_slowly(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(4096):
                writer.write(data)
                await asyncio.sleep(0.1)

    async def serve_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(forward_slowly(reader, server_writer), forward_slowly(server_reader, writer))

    with contextlib.closing(await asyncio.start_server(serve_connection, "127.0.0.1")) as proxy:
        text, proxy_address = "x" * 100_000, f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        assert await async_client.call(proxy_address, Echo(text), timeout=60) == ("alice", text)


async def test_interrupt_during_the_close_of_a_response_is_raised(start_server, tmp_path, token, monkeypatch):
    def interrupt_close(response):
        monkeypatch.undo()
        raise KeyboardInterrupt

    def call_twice():
        # The second request releases the first response.
        with contextlib.closing(RpcClient(tmp_path)) as client, pytest.raises(KeyboardInterrupt):
            for _ in range(2):
                client.call(address, Echo("text"), token=token)

    _, address = await start_server(handle_as_leader)
    monkeypatch.setattr(http.client.HTTPResponse, "flush", interrupt_close)
    await asyncio.to_thread(call_twice)


def test_server_accepts_many_connections_in_one_loop_iteration(tmp_path, token):
    async def count_iterations():
        server = RpcServer(tmp_path, [], handle_as_leader)
        port, iteration_count = await server.start("127.0.0.1:0"), 0
        with contextlib.ExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            while len(list_accepted_connections(port)) < CONNECTION_COUNT:
                iteration_count += 1
                await asyncio.sleep(0)
        await server.close()
        return iteration_count

    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        assert runner.run(count_iterations()) <= 3


def list_accepted_connections(port):
    return [each for each in psutil.Process().net_connections() if each.laddr.port == port and each.raddr]
