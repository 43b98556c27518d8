import asyncio
import socket
import threading

import pytest

from costage.model.errors import InternalError
from costage.protocol.auth import tls
from costage.protocol.block.frames import ConnectionFailedError, PieceKey
from costage.transfer import sockets, transport
from costage.transfer.connection import BlockConnection
from costage.transfer.pool import ConnectionPool
from tests.block_servers import BlockServers, create_block, read_block, write_piece

KEY = PieceKey(1, 1)
BLOCKS = [create_block(KEY, number) for number in range(12)]


@pytest.fixture(params=["east", "west"], ids=["cleartext", "tls"])
async def cluster(tmp_path, request, monkeypatch):
    monkeypatch.setattr(transport, "_IDLE_TIMEOUT", 0.05)
    async with BlockServers(tmp_path) as cluster:
        context = tls.create_client_context(cluster.security_directory)
        pool = ConnectionPool(request.param, cluster.pool.capability, context)
        cluster.client_pool, cluster.connection = pool, pool.get_connection(cluster.start_server("a"))
        yield cluster
        pool.close()


async def wait_for_senders():
    async with asyncio.timeout(30):
        while any(thread.name == "block-sender" for thread in threading.enumerate()):
            await asyncio.sleep(0.01)


async def test_blocks_arrive_intact_before_and_after_the_idle_thread_has_ended(cluster):
    for key in (KEY, KEY._replace(generation=2)):
        await write_piece(cluster.connection, key, BLOCKS)
        await wait_for_senders()
        assert await asyncio.gather(*(read_block(cluster.connection, key, each.number) for each in BLOCKS)) == BLOCKS


async def test_abort_ends_a_thread_that_waits_for_a_full_socket_and_closes_it(cluster):
    await write_piece(cluster.connection, KEY, BLOCKS[:1])
    cluster.connection.set_pacing_rate(1e4)
    write = asyncio.create_task(write_piece(cluster.connection, KEY, BLOCKS))
    await asyncio.sleep(0.2)
    cluster.connection.abort()
    with pytest.raises(ConnectionFailedError, match="closed by the client"):
        await write
    await wait_for_senders()
    assert cluster.connection._transport.socket.fileno() == -1


async def test_stopped_server_fails_open_and_new_connections(cluster):
    await write_piece(cluster.connection, KEY, BLOCKS[:1])
    await cluster.stop_server("a")
    with pytest.raises(ConnectionFailedError, match="connection lost"):
        await write_piece(cluster.connection, KEY, BLOCKS)
    with pytest.raises(ConnectionFailedError, match="cannot connect"):
        await write_piece(cluster.client_pool.get_connection(cluster.servers["a"]), KEY, BLOCKS)


@pytest.mark.parametrize("name", ["__init__", "_send_views", "_receive_data"])
async def test_programming_error_is_not_reported_as_a_lost_connection(cluster, monkeypatch, name):
    def raise_error(*_):
        raise AttributeError("module 'socket' has no attribute 'OPTION'")

    if name == "_receive_data":
        monkeypatch.setattr(BlockConnection, "handle_data", raise_error)
    else:
        monkeypatch.setattr(transport.Transport, name, raise_error)
    with pytest.raises(InternalError, match="AttributeError"):
        await write_piece(cluster.connection, KEY, BLOCKS)


async def test_wide_area_socket_has_its_large_receive_buffer_before_the_handshake(monkeypatch):
    async def record_buffer_size(connection, address):
        sizes.append(connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF))

    sizes = []
    monkeypatch.setattr(sockets, "_connect_address", record_buffer_size)
    for is_wide_area in (False, True):
        (await sockets.connect_socket("127.0.0.1", 1, is_wide_area=is_wide_area)).close()
    assert sizes[1] > sizes[0]
