import asyncio
import os
import socket
import threading
from types import SimpleNamespace

import pytest

from costage.model.records import ClusterMap, FileInfo, ReplicaLocation, Server
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks
from costage.mover.send_channel import Channel
from costage.mover.send_process import SendService
from costage.mover.send_rates import SendRates
from costage.mover.sender import MIN_STREAMED_SIZE, Sender
from costage.mover.spool import RecallSpool
from costage.protocol.api.mover_api import MoverOrders, RecallOrder
from costage.protocol.block.frames import PieceKey
from costage.tape.drive import TapeReadError, open_drive
from costage.testbed.tape import ArchiveFile, TapeLibrary, build_tape_config
from costage.testbed.tape_content import matches_content
from costage.transfer.write.writer import cancel_tasks
from tests.block_servers import BlockServers, read_block

LAYOUT = build_layout(1, "east", dict.fromkeys("abc", 1))
SIZE = MIN_STREAMED_SIZE + 5
CONTENT_ID = 7
REPLICA_SIZE = sum(LAYOUT.compute_stored_bytes(CONTENT_ID, SIZE).values())


class Recall:
    """A read whose drive pauses after the last byte, until `may_finish` is set."""

    def __init__(self, cluster, directory, channel):
        self.cluster, self.library = cluster, TapeLibrary(directory / "tape")
        (entry,) = self.library.add_files([ArchiveFile("/data/a", SIZE, "A")])
        self.file = FileInfo(1, entry.path, SIZE, CONTENT_ID, entry.checksum)
        self.drive = open_drive(build_tape_config(self.library.directory, 1e12, 0.0, 0.0), "drive-0")
        self.drive.mount_cartridge("A")
        self.spool = RecallSpool(directory / "spool", 10**9)
        self.sender = Sender(channel, self.spool)
        self.may_finish = threading.Event()

    def set_destination(self, generation):
        servers = {
            name: Server(name, "east", server.address, server.capacity, server.rate, "")
            for name, server in self.cluster.servers.items()
        }
        order = RecallOrder(self.file, ReplicaLocation("east", generation, 1), 0.0)
        self.sender.handle_orders(MoverOrders(1, [order], ClusterMap({1: LAYOUT}, servers)))
        return order.destination

    def read_file(self):
        def read_and_pause(*arguments):
            self.drive.read_file(*arguments)
            self.may_finish.wait(60)

        with self.sender.follow_read(self.file) as handle_block:
            drive = SimpleNamespace(read_file=read_and_pause)
            self.spool.recall_file(self.file, drive, lambda: None, None, handle_block)

    async def get_total(self, field):
        return sum([getattr(await self.cluster.get_admin(name).get_status(), field) for name in LAYOUT.servers])

    async def start_paused_read(self):
        read = asyncio.create_task(asyncio.to_thread(self.read_file))
        async with asyncio.timeout(30):
            while await self.get_total("received_bytes") < REPLICA_SIZE - BLOCK_SIZE:
                await asyncio.sleep(0.02)
        return read

    async def check_replica(self, generation):
        async with asyncio.timeout(30):
            while self.sender._sends:
                await asyncio.sleep(0.01)
        for number in range(count_blocks(SIZE)):
            connection = self.cluster.get_connection(LAYOUT.get_server(CONTENT_ID, number))
            key, length = PieceKey(CONTENT_ID, generation), LAYOUT.get_block_length(SIZE, number)
            block = await read_block(connection, key, number, length)
            assert matches_content(self.file.path, number * BLOCK_SIZE, block.data)


@pytest.fixture
async def recall(tmp_path):
    async with BlockServers(tmp_path) as cluster:
        for name in LAYOUT.servers:
            cluster.start_server(name)
        channels = [await Channel.open_socket(each) for each in socket.socketpair()]
        recall = Recall(cluster, tmp_path, channels[0])
        service = SendService(channels[1], cluster.pool, tmp_path / "spool", SendRates(None, None, None))
        tasks = [asyncio.create_task(each) for each in (service.serve_channel(), recall.sender.receive_results())]
        yield recall
        recall.may_finish.set()
        await cancel_tasks(tasks)
        for channel in channels:
            channel.close()


async def test_blocks_travel_once_during_the_read_and_are_stored_only_after_it(recall):
    destination, read = recall.set_destination(1), await recall.start_paused_read()
    recall.may_finish.set()
    await read
    await asyncio.sleep(0.3)
    assert await recall.get_total("piece_count") == 0
    await recall.sender.send_file(recall.file, destination)
    await recall.check_replica(1)
    assert await recall.get_total("received_bytes") == REPLICA_SIZE


async def test_blocks_of_a_read_with_a_wrong_checksum_are_never_stored(recall):
    recall.library.corrupt_file(recall.file.path, 1)
    destination, read = recall.set_destination(1), await recall.start_paused_read()
    recall.may_finish.set()
    with pytest.raises(TapeReadError, match="expected checksum"):
        await read
    assert await recall.get_total("piece_count") == 0
    recall.spool.delete_file(CONTENT_ID)
    await asyncio.to_thread(recall.read_file)
    await recall.sender.send_file(recall.file, destination)
    await recall.check_replica(1)


async def test_blocks_beyond_the_read_are_not_loaded(recall):
    recall.may_finish.set()
    await asyncio.to_thread(recall.read_file)
    reader = recall.spool.open_file(recall.file)
    await reader.read_block(0, end_number=2)
    assert list(reader._loaded_blocks) == [1]


async def test_destination_that_changes_during_the_read_keeps_no_blocks(recall):
    recall.set_destination(1)
    read = await recall.start_paused_read()
    destination = recall.set_destination(2)
    recall.may_finish.set()
    await read
    await recall.sender.send_file(recall.file, destination)
    await recall.check_replica(2)
    assert await recall.get_total("piece_count") == len(LAYOUT.servers)
    assert not any(os.listdir(recall.cluster.directory / name / "incoming") for name in LAYOUT.servers)
