"""Start-up time, idle CPU time and peak memory of one block server, under the design target's load for one server."""

import argparse
import asyncio
import contextlib
import resource
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import psutil
import uvloop

from costage.model.config import ServerConfig
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import TaggedBlock, tag_block, verify_block
from costage.protocol.auth import tls
from costage.protocol.auth.capabilities import load_authority
from costage.protocol.block.frames import ConnectionFailedError, PieceKey
from costage.protocol.block.management import CopyFile, CopyReplica, CopyServer
from costage.testbed import Server, Site, Testbed, Topology
from costage.transfer.admin import ServerAdmin
from costage.transfer.connection import BlockConnection
from costage.transfer.pool import ConnectionPool

SOURCE_KEY = PieceKey(1, 1)
BLOCK_COUNT = 64
FILL_COUNT = 8
UPLOAD_COUNT, UPLOAD_BLOCK_COUNT = 64, 8
IDLE_TIME = 10.0
_CONNECTION_INTERVAL = 0.002


@contextlib.asynccontextmanager
async def start_server(testbed: Testbed, server: ServerConfig, pool: ConnectionPool) -> AsyncIterator[psutil.Process]:
    """Run the server as an operator would, in a new interpreter."""
    started_at, status = time.monotonic(), None
    command = ["costage", "serve", "blockserver", "--name", server.name]
    with testbed.start_command(server.name, command, stderr=subprocess.DEVNULL) as process:
        try:
            async with asyncio.timeout(120):
                while status is None:
                    await asyncio.sleep(0.005)
                    with contextlib.suppress(ConnectionFailedError):
                        status = await ServerAdmin(pool, server).get_status()
            print(f"start-up with {status.piece_count} pieces: {time.monotonic() - started_at:.2f} s", flush=True)
            yield psutil.Process(process.pid)
        finally:
            process.kill()


async def write_piece(connection: BlockConnection, key: PieceKey, block_count: int) -> None:
    write = connection.start_write(key)
    blocks = [tag_block(key.content_id, number, bytes(BLOCK_SIZE)) for number in range(block_count)]
    await asyncio.gather(*map(write.write_block, blocks), write.commit())


async def read_block(connection: BlockConnection, number: int) -> None:
    future = asyncio.get_running_loop().create_future()
    request = connection.read_block(SOURCE_KEY, b"", number, BLOCK_SIZE, future.set_result)
    await future
    assert verify_block(SOURCE_KEY.content_id, TaggedBlock(number, request.data, request.metadata)), request.error


async def connect_readers(pool: ConnectionPool, server: ServerConfig, count: int) -> None:
    async with asyncio.TaskGroup() as tasks:
        for index in range(count):
            tasks.create_task(read_block(pool.get_connection(server, index), index % BLOCK_COUNT))
            await asyncio.sleep(_CONNECTION_INTERVAL)


async def fill_replica(admin: ServerAdmin, source: ServerConfig, destination: ServerConfig, generation: int) -> None:
    replicas = [
        CopyReplica(number, build_layout(number, server.site, {server.name: 1}))
        for number, server in ((SOURCE_KEY.generation, source), (generation, destination))
    ]
    servers = [CopyServer(server.name, server.site, server.address) for server in (source, destination)]
    await admin.copy_file(CopyFile(SOURCE_KEY.content_id, BLOCK_COUNT * BLOCK_SIZE, replicas[:1], replicas[1], servers))
    assert await admin.verify_piece(SOURCE_KEY._replace(generation=generation)) == list(range(BLOCK_COUNT))


async def measure_server(testbed: Testbed, options: argparse.Namespace) -> None:
    config = testbed.config
    source, server = config.servers
    capability = load_authority(config.security_directory).issue_service_capability("benchmark")
    tls_context = tls.create_client_context(config.security_directory)
    remote_pool, pool = (ConnectionPool(each.site, capability, tls_context) for each in config.servers)
    testbed.faults.kill_process(server.name)
    async with start_server(testbed, server, pool) as process:
        process.cpu_percent()
        await asyncio.sleep(IDLE_TIME)
        print(f"idle: {process.cpu_percent():.1f}% of a core, {process.memory_info().rss / 1e6:.0f} MB", flush=True)

    # The agents would collect the pieces below, which belong to no replica.
    for agent in config.agents:
        testbed.faults.kill_process(agent.name)
    for index in range(options.pieces):
        Path(server.data_directory, "pieces", str(PieceKey((index + 1) << 40, 1 << 54))).touch()
    async with start_server(testbed, server, pool) as process:
        for each in config.servers:
            await write_piece(pool.get_connection(each), SOURCE_KEY, BLOCK_COUNT)
        await connect_readers(remote_pool, server, options.remote_connections)
        await connect_readers(pool, server, options.connections)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(connect_readers(pool, server, options.connections))
            for index in range(FILL_COUNT):
                tasks.create_task(fill_replica(ServerAdmin(pool, server), source, server, index + 2))
            for index in range(UPLOAD_COUNT):
                connection = pool.get_connection(server, index)
                tasks.create_task(write_piece(connection, PieceKey(index + 2, 1), UPLOAD_BLOCK_COUNT))
        peak_kibibytes = int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0])
    print(f"peak block server memory: {peak_kibibytes * 1024 / 1e6:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.server_resources", description=__doc__)
    parser.add_argument("--pieces", type=int, default=400_000, help="10 M files in 40 pieces on 1,000 servers")
    parser.add_argument("--connections", type=int, default=2000, help="workers at the server's site")
    parser.add_argument("--remote-connections", type=int, default=500, help="workers and servers at other sites")
    options = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    topology = Topology(tuple(Site(name, servers=(Server(rate=2e9),)) for name in ("east", "west")))
    with tempfile.TemporaryDirectory() as directory, Testbed.start(directory, topology, shaped=False) as testbed:
        uvloop.run(measure_server(testbed, options))


if __name__ == "__main__":
    main()
