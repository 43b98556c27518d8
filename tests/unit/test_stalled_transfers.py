"""Block transfers whose peer is slow, suspended or newly configured."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from costage.blockserver import service
from costage.blockserver.network import session
from costage.model import config
from costage.model.config import split_address
from costage.model.errors import UnavailableError
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.block.frames import PieceDeletedError, PieceKey
from costage.transfer import connection
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile, SourceReplica
from tests.block_servers import BlockServers, create_block, write_piece

KEY = PieceKey(1, 1)


async def test_deletion_discards_the_open_write_of_an_idle_client(tmp_path, monkeypatch):
    for module in (service, session):
        monkeypatch.setattr(module, "KEEPALIVE_INTERVAL", 0.05)
    async with BlockServers(tmp_path) as servers, asyncio.timeout(10):
        servers.start_server("server")
        deleted, kept = (servers.get_connection("server").start_write(key) for key in (KEY, PieceKey(1, 2)))
        for write in (deleted, kept):
            await write.write_block(create_block(KEY, 0))
        await servers.get_admin("server").delete_pieces([KEY])
        while len(os.listdir(tmp_path / "server" / "incoming")) > 1:
            await asyncio.sleep(0.01)
        with pytest.raises(PieceDeletedError):
            await deleted.write_block(create_block(KEY, 1))
        await kept.commit()


@contextlib.asynccontextmanager
async def start_slow_proxy(server, byte_limit):
    """Yield `server` with an address that forwards 400 kB/s, and no more than `byte_limit` in each direction."""

    async def copy_stream(reader, writer):
        byte_count = 0
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(8000):
                if (byte_count := byte_count + len(data)) <= byte_limit:
                    writer.write(data)
                await asyncio.sleep(0.02)

    async def forward_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection(*split_address(server.address))
        await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    with contextlib.closing(await asyncio.start_server(forward_connection, "127.0.0.1", 0)) as proxy:
        yield replace(server, address=f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}")


@pytest.mark.parametrize("is_stalled", [False, True])
async def test_copy_times_out_only_if_no_data_arrives(tmp_path, monkeypatch, is_stalled):
    monkeypatch.setattr(connection.BlockConnection, "_set_low_water_mark", lambda self, byte_count: None)
    async with BlockServers(tmp_path) as servers:
        server, block = servers.start_server("server"), create_block(KEY, 0)
        await write_piece(servers.get_connection("server"), KEY, [block])
        async with start_slow_proxy(server, 20_000 if is_stalled else 2 * BLOCK_SIZE) as proxy:
            replicas = [SourceReplica(KEY.generation, build_layout(1, "east", {"server": 1}))]
            file = SourceFile(KEY.content_id, 2**32, b"", replicas, {"server": proxy})
            reader = BlockReader(servers.create_pool(servers.pool.capability))
            with pytest.raises(UnavailableError, match="no block") if is_stalled else contextlib.nullcontext():
                assert [each async for each in reader.iterate_blocks(file, [0], timeout=2.0)] == [block]


def test_forwarder_learns_of_added_servers_and_ignores_an_invalid_configuration(tmp_path, monkeypatch):
    path = tmp_path / "cluster.toml"
    path.write_text("invalid")
    loader = config.ServerListLoader(path, ("old",))
    assert loader.load_servers() == ("old",)
    monkeypatch.setattr(config, "load_config", lambda path: SimpleNamespace(servers=("old", "new")))
    assert loader.load_servers() == ("old", "new")
