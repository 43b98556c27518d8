"""Loads and writeback, on a real block server."""

import asyncio
import contextlib
import errno
import os
import threading

import pytest

from costage.blockserver.disk.piece import SLOT_SIZE, PieceFile
from costage.blockserver.disk.runs import RunTable
from costage.blockserver.disk.store import PieceStore
from costage.blockserver.network.session import ConnectionHandler
from costage.model.errors import AccessDeniedError, IntegrityError
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE, Layout, get_parity_number
from costage.model.striping.tags import TAG_SIZE
from costage.protocol.block.frames import (
    SLOW_RATE_FRACTION,
    BlockMissingError,
    DiskError,
    Operation,
    PieceKey,
    encode_block_numbers,
)
from costage.testbed.hard_disk import HardDisk, find_hard_disk_obstacle
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile, SourceReplica
from tests.block_servers import BlockServers, create_block, read_block, read_pages, write_piece

KEY = PieceKey(7, 1)
BLOCKS = [create_block(KEY, number) for number in range(19)] + [create_block(KEY, 19, 5000)]


@pytest.fixture
def slot_count():
    return 64


@pytest.fixture
def disk_reads(monkeypatch):
    """Record the reads of a hard disk without a page cache."""
    reads = []

    def record_calls(name):
        method = getattr(PieceFile, name)

        def call_method(piece, segments, *arguments, **options):
            reads.append((name, len(segments)))
            return method(piece, segments, *arguments, **options)

        monkeypatch.setattr(PieceFile, name, call_method)

    record_calls("read_run")
    record_calls("cache_segments")
    monkeypatch.setattr(PieceFile, "is_cached", lambda *_: False)
    monkeypatch.setattr("costage.blockserver.disk.meter.MIN_FLASH_SPEED", float("inf"))
    monkeypatch.setattr("costage.blockserver.service.run_scrubber", lambda *_: asyncio.sleep(0))
    return reads


@pytest.fixture
async def cluster(tmp_path, monkeypatch, slot_count, disk_reads):
    monkeypatch.setattr("costage.blockserver.service.choose_run_memory", lambda *_: slot_count * SLOT_SIZE)
    async with BlockServers(tmp_path) as cluster:
        cluster.start_server("a")
        await write_piece(cluster.get_connection("a"), KEY, BLOCKS)
        yield cluster


@pytest.fixture(params=["east", "west"], ids=["cleartext", "tls"])
async def connection(request, cluster):
    return cluster.create_pool(cluster.pool.capability, request.param).get_connection(cluster.servers["a"])


def load_blocks(connection, numbers, key=KEY):
    return connection.send_request(Operation.LOAD, [encode_block_numbers(numbers)], key)


async def test_blocks_and_pages_of_a_load_cause_no_further_disk_read(connection, disk_reads):
    extents = [(number, PAGE_SIZE, 900) for number in range(4, 20)]
    reads = [read_block(connection, KEY, block.number, len(block.data)) for block in BLOCKS[4:]]
    _, (data, tags), *blocks = await asyncio.gather(
        load_blocks(connection, range(4, 20)), read_pages(connection, KEY, extents), *reads
    )
    assert blocks == BLOCKS[4:]
    assert data == b"".join(block.data[PAGE_SIZE : PAGE_SIZE + 900] for block in BLOCKS[4:])
    assert tags == b"".join(block.tags[TAG_SIZE : 2 * TAG_SIZE] for block in BLOCKS[4:])
    assert disk_reads == [("read_run", 16)]


async def test_loaded_run_outlasts_a_repair_that_adds_blocks_to_its_piece(connection, disk_reads):
    await load_blocks(connection, range(16))
    await write_piece(connection, KEY, [added_block := create_block(KEY, 30)])
    assert [await read_block(connection, KEY, number) for number in range(16)] == BLOCKS[:16]
    assert disk_reads == [("read_run", 16)]
    await load_blocks(connection, [30])
    assert await read_block(connection, KEY, 30) == added_block


async def test_repair_of_many_blocks_is_added_run_by_run_in_scheduled_operations(connection, monkeypatch):
    def record_merge(store, source, piece, numbers):
        merges.append((threading.current_thread().name, len(numbers)))
        merge_blocks(store, source, piece, numbers)

    merges, merge_blocks = [], PieceStore._merge_blocks
    monkeypatch.setattr(PieceStore, "_merge_blocks", record_merge)
    await write_piece(connection, KEY, added_blocks := [create_block(KEY, number) for number in range(30, 50)])
    assert [merge for merge in merges if merge[1]] == [("disk-operation", 16), ("disk-operation", 4)]
    for block in BLOCKS + added_blocks:
        assert await read_block(connection, KEY, block.number, len(block.data)) == block


async def test_load_of_a_copy_is_due_although_its_blocks_count_as_late_only_after_their_slack(cluster, monkeypatch):
    def record_slack(session, request, *arguments, **options):
        slacks.append(request.slack)
        queue_read(session, request, *arguments, **options)

    slacks, queue_read = [], ConnectionHandler._queue_read
    monkeypatch.setattr(ConnectionHandler, "_queue_read", record_slack)
    replicas = [SourceReplica(KEY.generation, Layout(1, "east", 1, 0, (("a",),)))]
    file = SourceFile(KEY.content_id, sum(len(block.data) for block in BLOCKS), b"", replicas, cluster.servers)
    assert [block async for block in BlockReader(cluster.pool).iterate_blocks(file, range(20), slack=10)] == BLOCKS
    assert len(slacks) > len(BLOCKS) and max(slacks) < 1


async def test_clients_share_a_load_also_of_a_piece_that_is_not_open(cluster, disk_reads):
    await cluster.stop_server("a")
    cluster.start_server("a")
    connections = [cluster.create_pool(cluster.pool.capability).get_connection(cluster.servers["a"]) for _ in range(3)]
    loads = [load_blocks(connection, range(8)) for connection in connections]
    assert await asyncio.gather(*(read_block(connection, KEY, 7) for connection in connections)) == [BLOCKS[7]] * 3
    await asyncio.gather(*loads)
    assert [read for read in disk_reads if read[1]] == [("read_run", 8)]


@pytest.mark.parametrize("slot_count", [1, 6])
async def test_loads_that_exceed_the_memory_delay_no_read_forever(connection):
    loads = [load_blocks(connection, range(start, start + 10)) for start in (0, 10)]
    async with asyncio.timeout(20):
        for block in [*BLOCKS[:12], *reversed(BLOCKS)]:
            assert await read_block(connection, KEY, block.number, len(block.data)) == block
        await asyncio.gather(*loads)


async def test_load_fails_like_a_read(cluster, connection):
    with pytest.raises(BlockMissingError, match="block 20 "):
        await load_blocks(connection, [19, 20])
    with pytest.raises(BlockMissingError, match="not stored"):
        await load_blocks(connection, [0], PieceKey(8, 1))
    with pytest.raises(AccessDeniedError):
        await load_blocks(cluster.create_pool(cluster.issue_capability("bob")).get_connection(connection.server), [0])
    os.truncate(cluster.get_piece_path("a", KEY), 5 * BLOCK_SIZE // 2)
    with pytest.raises(IntegrityError, match="truncated"):
        await load_blocks(connection, range(4))
    assert await read_block(connection, KEY, 1) == BLOCKS[1]
    assert KEY in (await cluster.get_admin("a").get_status()).damaged_pieces


async def test_writeback_of_a_run_starts_before_the_commit(cluster, monkeypatch):
    lengths = []
    monkeypatch.setattr("costage.blockserver.disk.writeback.write_back_range", lambda *call: lengths.append(call[2]))
    write = cluster.get_connection("a").start_write(KEY._replace(generation=2))
    await asyncio.gather(*map(write.write_block, BLOCKS))
    async with asyncio.timeout(20):
        while len(lengths) < 2:
            await asyncio.sleep(0.01)
    assert lengths == [3 * SLOT_SIZE, 16 * SLOT_SIZE]
    await write.commit()


async def test_piece_with_blocks_in_slots_and_in_the_page_cache_is_intact(cluster):
    key, connection = KEY._replace(generation=2), cluster.get_connection("a")
    blocks = [create_block(key, number, 100 if number == 6 else BLOCK_SIZE) for number in range(40)]
    await write_piece(connection, key, blocks)
    await cluster.get_admin("a").verify_piece(key)
    assert [await read_block(connection, key, block.number, len(block.data)) for block in blocks] == blocks


@pytest.mark.parametrize("block_count", [5, len(BLOCKS)])
async def test_short_write_of_a_run_fails_the_commit(cluster, monkeypatch, block_count):
    monkeypatch.setattr(os, "pwritev", lambda *_: SLOT_SIZE)
    with pytest.raises(DiskError, match="ENOSPC"):
        await write_piece(cluster.get_connection("a"), key := KEY._replace(generation=2), BLOCKS[:block_count])
    assert await cluster.get_admin("a").describe_pieces([key]) == []


async def test_write_grant_covers_both_parity_blocks_of_its_stripes(cluster):
    connection = cluster.create_pool(cluster.issue_capability("alice")).get_connection(cluster.servers["a"])
    key = KEY._replace(generation=2)
    grants = cluster.authority.issue_write_grants("alice", key.content_id, 100, {2: Layout(1, "east", 1, 0, (("a",),))})
    await write_piece(connection, key, [create_block(key, get_parity_number(0, 1), 100)], grants)
    for number in (get_parity_number(1, 0), get_parity_number(1, 1), get_parity_number(0, 2)):
        with pytest.raises(AccessDeniedError):
            await write_piece(connection, key, [create_block(key, number, 100)], grants)


@pytest.mark.skipif(bool(find_hard_disk_obstacle()), reason=str(find_hard_disk_obstacle()))
async def test_server_without_readers_reports_its_slow_disk_and_the_recovery(tmp_path, monkeypatch):
    async def wait_for_status(is_slow):
        async with asyncio.timeout(60):
            while ((status := await admin.get_status()).service_rate < SLOW_RATE_FRACTION * server.rate) != is_slow:
                await asyncio.sleep(0.05)
        return status

    monkeypatch.setattr("costage.blockserver.disk.scrubber.PASS_INTERVAL", 0.1)
    async with contextlib.AsyncExitStack() as stack:
        stack.callback((disk := HardDisk(tmp_path / "image", tmp_path / "a").attach(10**8)).detach)
        cluster = await stack.enter_async_context(BlockServers(tmp_path))
        server, admin = cluster.start_server("a"), cluster.get_admin("a")
        await write_piece(cluster.get_connection("a"), KEY, BLOCKS)
        disk.drop_page_cache()
        disk.set_speed(0.2)
        await wait_for_status(is_slow=True)
        disk.set_speed(1.0)
        status = await wait_for_status(is_slow=False)
        assert status.disk_rate is not None
        assert 0 < status.writing_time < status.busy_time


async def test_failed_disk_reports_itself_as_slow_at_its_first_error(cluster, connection, monkeypatch):
    def fail_read(*_):
        raise OSError(errno.EIO, "Input/output error")

    for name in ("pread", "preadv"):
        monkeypatch.setattr(os, name, fail_read)
    with pytest.raises(IntegrityError):
        await load_blocks(connection, range(4))
    assert 0 < connection.service_rate < SLOW_RATE_FRACTION * cluster.servers["a"].rate


async def test_merge_reads_only_bytes_that_its_scheduled_read_has_cached(connection, monkeypatch):
    def record_segments(piece, segments, **_):
        cached_offsets.update(
            offset for start, length in segments for offset in range(start, start + length, PAGE_SIZE)
        )

    def record_read(piece, length, offset):
        read_offsets.update(range(offset - offset % PAGE_SIZE, offset + length, PAGE_SIZE))
        return read_content(piece, length, offset)

    cached_offsets, read_offsets, read_content = set(), set(), PieceFile._read_content
    monkeypatch.setattr(PieceFile, "is_cached", lambda *_: False)
    monkeypatch.setattr(PieceFile, "cache_segments", record_segments)
    monkeypatch.setattr(PieceFile, "_read_content", record_read)
    await write_piece(connection, KEY, [create_block(KEY, number) for number in range(20, 40)])
    assert len(read_offsets) > 20 * BLOCK_SIZE / PAGE_SIZE and read_offsets == cached_offsets


async def test_client_and_its_decoding_server_release_no_block_that_the_other_still_reads(cluster, monkeypatch):
    def record_read(runs, now, scan, number, **options):
        passed_numbers.append(number)
        return original_record_read(runs, now, scan, number, **options)

    def connect_reader(**claims):
        return cluster.create_pool(cluster.issue_capability("demo", **claims)).get_connection(cluster.servers["a"])

    passed_numbers, original_record_read = [], RunTable.record_read
    monkeypatch.setattr(RunTable, "record_read", record_read)
    monkeypatch.setattr("costage.blockserver.network.loads._DELEGATION_TIMEOUT", 600.0)
    monkeypatch.setattr("costage.blockserver.disk.runs.HOLD_TIMEOUT", 600.0)
    client, decoder = connect_reader(), connect_reader(is_delegated=True)
    grant = cluster.authority.issue_grant("demo", KEY.content_id)
    await client.send_request(Operation.LOAD, [encode_block_numbers(range(16))], KEY, grant)
    await read_pages(client, KEY, [(1, 0, 900)], grant)
    assert passed_numbers == [1]
    monkeypatch.setattr("costage.blockserver.network.loads._RELEASE_DELAY", 600.0)
    await read_pages(decoder, KEY, [(2, 0, 900), (4, 0, 900)], grant)
    await read_pages(client, KEY, [(2, 0, 900), (4, 0, 900)], grant)
    assert passed_numbers == [1]
    monkeypatch.setattr("costage.blockserver.network.loads._RELEASE_DELAY", 0.0)
    await read_pages(client, KEY, [(7, 0, 900)], grant)
    async with asyncio.timeout(60):
        while passed_numbers != [1, 7]:
            await asyncio.sleep(0.01)
