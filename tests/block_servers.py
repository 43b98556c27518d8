"""Real block servers on loopback, inside the test's event loop."""

import asyncio
import contextlib
import os
import random
import socket
import time

from msgspec.structs import replace

from costage.blockserver.disk.piece import PieceFile
from costage.blockserver.service import run_server
from costage.model.config import ServerConfig, split_address
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import TaggedBlock, tag_block
from costage.protocol.auth import pki, tls
from costage.protocol.auth.capabilities import Claims, load_authority
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

SITES = frozenset({"east", "west"})


class BlockServers:
    def __init__(self, directory):
        self.directory = directory
        self.security_directory = directory / "security"
        pki.create_security_directory(self.security_directory, ["127.0.0.1"])
        self.authority = load_authority(self.security_directory)
        self.servers = {}
        self._tasks = {}
        self._pools = []
        self.pool = self.create_pool(self.authority.issue_service_capability("test"))

    async def __aenter__(self):
        return self

    async def __aexit__(self, *exception):
        for pool in self._pools:
            pool.close()
        for name in list(self._tasks):
            await self.stop_server(name)

    def start_server(self, name, site="east", capacity=10**9, rate=1e9):
        """Start a server, or restart it with its address and its disk."""
        listener = socket.create_server(
            split_address(self.servers[name].address if name in self.servers else "127.0.0.1:0")
        )
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        server = self.servers[name] = ServerConfig(name, site, address, str(self.directory / name), capacity, rate)
        self._tasks[name] = asyncio.create_task(
            run_server(listener, server, self.security_directory, SITES, 1.0, self.servers.values())
        )
        return server

    async def stop_server(self, name):
        task = self._tasks.pop(name)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        self.pool.close()

    def create_pool(self, capability, site="east"):
        self._pools.append(ConnectionPool(site, capability, tls.create_client_context(self.security_directory)))
        return self._pools[-1]

    def issue_capability(self, user, lifetime=60, **claims):
        return self.authority.issue_capability(Claims(user, time.time() + lifetime, **claims))

    def get_admin(self, name):
        return ServerAdmin(self.pool, self.servers[name])

    def get_connection(self, name):
        return self.pool.get_connection(self.servers[name])

    def get_piece_path(self, name, key):
        return self.directory / name / "pieces" / str(key)


def create_block(key, number, length=BLOCK_SIZE):
    return tag_block(key.content_id, number, random.Random(f"{key.content_id} {number}").randbytes(length))


def flip_byte(path, key, number):
    piece = PieceFile(path, key)
    assert piece.load_index()
    offset = piece.blocks[number][0] + 17
    os.pwrite(piece.descriptor, bytes([os.pread(piece.descriptor, 1, offset)[0] ^ 1]), offset)


async def write_piece(connection, key, blocks, grant=b"", record=b""):
    write = connection.start_write(key, grant)
    await asyncio.gather(*map(write.write_block, blocks), write.commit(record))


async def _read(method, key, grant, selection, length):
    future = asyncio.get_running_loop().create_future()
    request = method(key, grant, selection, length, future.set_result)
    await future
    if request.error is not None:
        raise request.error
    return request.data, request.metadata


async def read_block(connection, key, number, length=BLOCK_SIZE, grant=b""):
    return TaggedBlock(number, *await _read(connection.read_block, key, grant, number, length))


async def read_pages(connection, key, extents, grant=b""):
    return await _read(connection.read_pages, key, grant, extents, sum(length for *_, length in extents))


@contextlib.asynccontextmanager
async def start_paused_proxy(server, resumed):
    """Yield `server` with an address that forwards nothing until the event `resumed` is set."""

    async def copy_stream(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(BLOCK_SIZE):
                writer.write(data)

    async def forward_connection(reader, writer):
        await resumed.wait()
        server_reader, server_writer = await asyncio.open_connection(*split_address(server.address))
        await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    with contextlib.closing(await asyncio.start_server(forward_connection, "127.0.0.1", 0)) as proxy:
        yield replace(server, address=f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
