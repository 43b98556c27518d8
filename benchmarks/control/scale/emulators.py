"""Block servers that speak the management protocol over real sockets but store nothing, and movers without tape."""

import asyncio
import contextlib
import pickle
from collections import defaultdict
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from costage.model.config import ClusterConfig, split_address
from costage.model.errors import UnavailableError
from costage.model.records import Server
from costage.model.state import ClusterState
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.mover_api import MoverReport, RecallResult
from costage.protocol.auth.capabilities import load_authority
from costage.protocol.auth.tls import create_client_context, create_server_context
from costage.protocol.block import frames as block
from costage.protocol.block import log_archive
from costage.protocol.block import management as block_admin
from costage.protocol.block.frames import PieceKey
from costage.protocol.rpc.async_client import BrokerClient
from costage.store.peers import connect_peers
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

INVENTORY_RATE = 100
"""The pieces that one server lists in a second: each costs a seek of a hard disk."""
COPY_RATE = 400e6


def save_inventory(state: ClusterState, site: str, path: Path) -> None:
    servers = [server for server in state.servers.values() if server.site == site and server.disk_id]
    names = ["generation", "layout_id", "size", "content_id"]
    parts = state.files.iterate_columns(site)
    rows = np.concatenate([np.rec.fromarrays([columns[name] for name in names], names=names) for columns in parts])
    path.write_bytes(pickle.dumps((servers, state.layouts, rows[np.argsort(rows["content_id"])])))


class SiteEmulator:
    def __init__(self, config: ClusterConfig, inventory_path: Path) -> None:
        self._tls_context = create_server_context(config.security_directory)
        self._servers, self._layouts, self._rows = pickle.loads(inventory_path.read_bytes())
        self._content_ids = self._rows["content_id"].astype(np.int64)
        self._copied: dict[PieceKey, tuple[int, int]] = {}
        self._deleted: defaultdict[str, set[PieceKey]] = defaultdict(set)

    def _find_file(self, key: PieceKey) -> tuple[int, int] | None:
        """Return the layout id and the size."""
        index = self._content_ids.searchsorted(key.content_id)
        for generation, layout_id, size, content_id in self._rows[index : index + 1].tolist():
            if (content_id, generation) == key:
                return layout_id, size
        return self._copied.get(key)

    def _describe_pieces(self, name: str, keys: list[PieceKey]) -> list[block_admin.PieceInfo]:
        pieces = []
        for key in keys:
            if key not in self._deleted[name] and (file := self._find_file(key)):
                layout_id, size = file
                if numbers := self._layouts[layout_id].list_piece_blocks(key.content_id, size, name):
                    pieces.append(block_admin.PieceInfo(key, sorted(numbers), len(numbers) * BLOCK_SIZE, b""))
        return pieces

    async def _list_inventory(self, name: str, after_key: PieceKey | None) -> block_admin.InventoryPage:
        start = self._content_ids.searchsorted(after_key.content_id, "right") if after_key else 0
        rows = self._rows[start : start + 10 * block_admin.MAX_PIECES_PER_REQUEST]
        layout_ids = [layout_id for layout_id, layout in self._layouts.items() if name in layout.servers]
        rows = rows[np.isin(rows["layout_id"], layout_ids)][: block_admin.MAX_PIECES_PER_REQUEST]
        keys = [PieceKey(*row) for row in rows[["content_id", "generation"]].tolist()]
        await asyncio.sleep(len(keys) / INVENTORY_RATE)
        return block_admin.InventoryPage(name, self._describe_pieces(name, keys), keys[-1] if keys else None)

    async def _handle_request(self, server: Server, request: object) -> object:
        match request:
            case block_admin.GetStatus():
                fields = {field.name: field.type for field in msgspec.structs.fields(block_admin.ServerStatus)}
                return {name: kind() for name, kind in fields.items() if callable(kind)} | {
                    "disk_id": server.disk_id,
                    "inventory_id": server.name,
                    "capacity": server.capacity,
                    "free_bytes": server.capacity,
                    "piece_count": len(self._rows) * min(len(self._servers), 31) // len(self._servers),
                    "write_error": None,
                    "service_rate": server.rate,
                }
            case block_admin.ListInventory():
                return await self._list_inventory(server.name, request.after_key)
            case log_archive.ListArchiveLogs():
                return log_archive.ArchiveListing([], False, len(self._rows), 0)
            case log_archive.ListArchiveNames():
                return []
            case block_admin.DescribePieces():
                return self._describe_pieces(server.name, request.keys)
            case block_admin.DeletePieces():
                self._deleted[server.name].update(request.keys)
            case block_admin.CopyFile():
                await asyncio.sleep(request.size / COPY_RATE)
                layout = self._layouts[request.destination.layout.layout_id] = request.destination.layout
                self._copied[PieceKey(request.content_id, request.destination.generation)] = (
                    layout.layout_id,
                    request.size,
                )
                return block_admin.CopyResult([])
        return None

    async def _serve_connection(
        self, server: Server, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        def send_reply(request_id: int, metadata: bytes) -> None:
            if not writer.is_closing():
                writer.write(block.REPLY_HEADER.pack(0, len(metadata), request_id, 0, 0, server.rate) + metadata)

        async def answer_request(request_id: int, body: bytes) -> None:
            request = msgspec.msgpack.decode(body, type=block_admin.ManagementRequest | log_archive.ArchiveRequest)
            is_poll = isinstance(request, block_admin.GetStatus)
            send_reply(
                request_id, status if is_poll else msgspec.msgpack.encode(await self._handle_request(server, request))
            )

        async def send_keepalives() -> None:
            while True:
                await asyncio.sleep(2 * block.KEEPALIVE_INTERVAL)
                send_reply(block.CONNECTION_REQUEST_ID, b"")

        status = msgspec.msgpack.encode(await self._handle_request(server, block_admin.GetStatus()))
        try:
            if writer.get_extra_info("peername")[0] != writer.get_extra_info("sockname")[0]:
                await writer.start_tls(self._tls_context)
            if (await reader.readexactly(block.HELLO.size)).startswith(block.MAGIC):
                send_reply(block.CONNECTION_REQUEST_ID, bytes(block.CHALLENGE_SIZE))
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(send_keepalives())
                    while header := await reader.readexactly(block.REQUEST_HEADER.size):
                        operation, _, length, request_id, *_ = block.REQUEST_HEADER.unpack(header)
                        body = await reader.readexactly(length)
                        if operation == block.Operation.MANAGE:
                            tasks.create_task(answer_request(request_id, body))
                        elif operation == block.Operation.PING:
                            send_reply(request_id, b"")
        except* (EOFError, OSError):
            pass
        finally:
            writer.close()

    async def serve_forever(self, ready_path: Path) -> None:
        for server in self._servers:
            await asyncio.start_server(partial(self._serve_connection, server), *split_address(server.address))
        ready_path.touch()
        await asyncio.Event().wait()


def emulate_servers(config: ClusterConfig, inventory_path: Path) -> None:
    uvloop.run(SiteEmulator(config, inventory_path).serve_forever(inventory_path.with_suffix(".ready")))


async def _emulate_mover(broker: BrokerClient, pool: ConnectionPool, name: str) -> None:
    results: tuple[RecallResult, ...] = ()
    cartridge = None
    while True:
        with contextlib.suppress(UnavailableError):
            now = asyncio.get_running_loop().time()
            reply = await broker.call(MoverReport(name, cartridge, results=results, wait_seconds=1.0, sent_at=now))
            results = ()
            for order in [order for order in reply.orders if order.destination][:1]:
                layout, cartridge = reply.cluster_map.layouts[order.destination.layout_id], order.file.cartridge
                destination = block_admin.CopyReplica(order.destination.generation, layout)
                admin = ServerAdmin(pool, reply.cluster_map.servers[layout.servers[0]])
                request = block_admin.CopyFile(order.file.content_id, order.file.size, [], destination, [])
                copy = asyncio.create_task(admin.copy_file(request))
                while not (await asyncio.wait([copy], timeout=1.0))[0]:
                    now = asyncio.get_running_loop().time()
                    await broker.call(MoverReport(name, cartridge, spooled_file_ids=(order.file.file_id,), sent_at=now))
                copy.result()
                results = (RecallResult(order.file.file_id, order.destination),)
        await asyncio.sleep(0 if results else 0.2)


def emulate_movers(config: ClusterConfig) -> None:
    async def run_movers() -> None:
        capability = load_authority(config.security_directory).issue_service_capability("mover")
        context = create_client_context(config.security_directory)
        pool = ConnectionPool(config.movers[0].site, capability, context)
        async with connect_peers(config) as peers:
            broker = BrokerClient(peers.client, [broker.address for broker in config.brokers])
            await asyncio.gather(*(_emulate_mover(broker, pool, mover.name) for mover in config.movers))

    uvloop.run(run_movers())
