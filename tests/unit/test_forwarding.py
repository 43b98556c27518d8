"""Connections that a block server at a third site forwards."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest
import uvloop

from costage.model.errors import AccessDeniedError, AuthenticationError, UnavailableError
from costage.protocol.auth import tls
from costage.protocol.block.frames import Operation, PieceKey, encode_request_header
from costage.transfer import connection, detour, tunnel
from costage.transfer.channel import Channel
from costage.transfer.pool import ConnectionPool
from tests.block_servers import BlockServers, create_block, read_block, write_piece

KEY = PieceKey(1, 1)
BLOCKS = [create_block(KEY, number) for number in range(8)]


@contextlib.asynccontextmanager
async def cut_link(directory, monkeypatch):
    """Yield a pool at east, and a server at west whose direct address never answers."""

    async def is_host_reachable(server):
        return link.is_restored

    for module in (connection, detour):
        monkeypatch.setattr(module, "is_host_reachable", is_host_reachable)
    monkeypatch.setattr(connection, "PROBE_DELAY", 0.01)
    monkeypatch.setattr(detour, "_RECOVERY_PROBE_INTERVAL", 0.01)
    async with BlockServers(directory) as servers:
        servers.start_server("target", "west")
        forwarders = [servers.start_server("forwarder", "archive")]
        pool = ConnectionPool(
            "east", servers.pool.capability, tls.create_client_context(servers.security_directory), forwarders
        )
        with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.closing(pool):
            target = SimpleNamespace(name="target", site="west", address=f"127.0.0.1:{listener.getsockname()[1]}")
            yield (link := SimpleNamespace(servers=servers, pool=pool, target=target, is_restored=False))


def test_forwarded_connection_carries_writes_and_reads_until_the_link_returns(tmp_path, monkeypatch):
    async def transfer_blocks():
        async with cut_link(tmp_path, monkeypatch) as link, asyncio.timeout(30):
            forwarded = link.pool.get_connection(link.target)
            await write_piece(forwarded, KEY, BLOCKS)
            assert await asyncio.gather(*(read_block(forwarded, KEY, block.number) for block in BLOCKS)) == BLOCKS
            assert link.pool.get_connection(link.target) is forwarded
            link.is_restored = True
            while link.pool.get_connection(link.target) is forwarded:
                await asyncio.sleep(0.01)
            assert await read_block(forwarded, KEY, 0) == BLOCKS[0]

    uvloop.run(transfer_blocks())


@pytest.mark.parametrize(
    ("target_name", "lifetime", "error_type", "message"),
    [
        ("target", 60, AccessDeniedError, "grant"),
        ("target", -1, AuthenticationError, "expired"),
        ("unknown", 60, UnavailableError, "not a block server"),
    ],
)
def test_forwarding_gives_no_further_access(tmp_path, monkeypatch, target_name, lifetime, error_type, message):
    async def read_without_grant():
        async with cut_link(tmp_path, monkeypatch) as link:
            link.target.name = target_name
            link.pool.set_capability(link.servers.issue_capability("alice", lifetime))
            await read_block(link.pool.get_connection(link.target), KEY, 0)

    with pytest.raises(error_type, match=message):
        uvloop.run(read_without_grant())


def test_partial_request_is_forwarded_at_once():
    """The target would otherwise see no progress of a slow writer, and let it time out."""

    async def forward_partial_request():
        with contextlib.ExitStack() as stack:
            listener, channels = stack.enter_context(socket.create_server(("127.0.0.1", 0))), []
            for _ in range(2):
                channels += Channel(socket.create_connection(listener.getsockname())), Channel(listener.accept()[0])
            for channel in channels:
                stack.callback(channel.close)
            task = asyncio.create_task(tunnel._copy_requests(channels[1], channels[2]))
            stack.callback(task.cancel)
            await channels[0].send_all(message := encode_request_header(Operation.MANAGE, 1000, 1) + b"start")
            assert await asyncio.wait_for(channels[3].receive(len(message)), 10) == message

    uvloop.run(forward_partial_request())
