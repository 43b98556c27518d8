import asyncio
import os
import random
import shutil

import pytest

from costage.model.errors import AccessDeniedError, AuthenticationError, IntegrityError, ProtocolError, UnavailableError
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, BLOCK_SIZES, PAGE_SIZE, Layout
from costage.model.striping.tags import TAG_SIZE, count_pages, verify_block
from costage.protocol.auth.capabilities import select_write_grant
from costage.protocol.block.frames import (
    MAX_EXTENT_COUNT,
    BlockMissingError,
    ConnectionFailedError,
    PieceDeletedError,
    PieceKey,
)
from costage.protocol.block.management import CopyFile, CopyReplica, CopyServer
from costage.transfer.admin import ServerAdmin
from costage.transfer.write.writer import ReplicaWriter
from tests.block_servers import BlockServers, create_block, flip_byte, read_block, read_pages, write_piece

KEY = PieceKey(2**64 - 5, 2**63 + 1)
BLOCKS = [create_block(KEY, number) for number in range(4)] + [create_block(KEY, 4, 5000)]


@pytest.fixture
async def cluster(tmp_path):
    async with BlockServers(tmp_path) as cluster:
        cluster.start_server("a")
        await write_piece(cluster.get_connection("a"), KEY, BLOCKS)
        yield cluster


@pytest.fixture(params=["east", "west"], ids=["cleartext", "tls"])
async def connection(request, cluster):
    return cluster.create_pool(cluster.pool.capability, request.param).get_connection(cluster.servers["a"])


def evict_from_page_cache(path):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def delete_blocks(admin, key, block_numbers):
    for piece in await admin.describe_pieces([key]):
        await admin.delete_blocks([(key, block_numbers)], piece.revision)


async def wait_for_status(admin, predicate):
    async with asyncio.timeout(20):
        while not predicate(status := await admin.get_status()):
            await asyncio.sleep(0.02)
    return status


@pytest.mark.parametrize("is_cached", [True, False])
async def test_pipelined_reads_and_writes(cluster, connection, is_cached):
    if not is_cached:
        evict_from_page_cache(cluster.get_piece_path("a", KEY))
    other_key = KEY._replace(generation=7)
    reads = [read_block(connection, KEY, block.number, len(block.data)) for block in BLOCKS * 8]
    *blocks, _ = await asyncio.gather(*reads, write_piece(connection, other_key, BLOCKS))
    assert blocks == BLOCKS * 8
    assert await read_block(connection, other_key, 3) == BLOCKS[3]


@pytest.mark.parametrize(("extent_count", "page_count"), [(1, 1), (3, 256), (96, 9), (MAX_EXTENT_COUNT - 1, 1)])
async def test_page_reads(cluster, connection, extent_count, page_count):
    evict_from_page_cache(cluster.get_piece_path("a", KEY))
    generator = random.Random(extent_count)
    extents = [
        (generator.randrange(4), generator.randint(0, 256 - page_count) * PAGE_SIZE, page_count * PAGE_SIZE)
        for _ in range(extent_count)
    ] + [(4, PAGE_SIZE, 5000 - PAGE_SIZE)]
    for data, tags in await asyncio.gather(*(read_pages(connection, KEY, extents) for _ in range(3))):
        assert data == b"".join(BLOCKS[number].data[offset : offset + length] for number, offset, length in extents)
        assert tags == b"".join(
            BLOCKS[number].tags[count_pages(offset) * TAG_SIZE : count_pages(offset + length) * TAG_SIZE]
            for number, offset, length in extents
        )


@pytest.mark.parametrize("site", ["", "new-site"])
async def test_client_at_an_unknown_site_is_served(cluster, site):
    connection = cluster.create_pool(cluster.pool.capability, site).get_connection(cluster.servers["a"])
    assert await read_block(connection, KEY, 0) == BLOCKS[0]


async def test_failed_request_leaves_the_connection_usable(connection):
    with pytest.raises(BlockMissingError, match="block 9 "):
        await read_block(connection, KEY, 9)
    with pytest.raises(BlockMissingError, match=r"block server a at 127\.0\.0\.1"):
        await read_block(connection, PieceKey(1, 1), 0)
    with pytest.raises(IntegrityError, match="5000 bytes"):
        await read_block(connection, KEY, 4)
    for extents in ([(4, 0, 8192)], [(0, 1, 10)], [(0, 0, 0)], [(0, 0, BLOCK_SIZE)] * 5):
        with pytest.raises(ProtocolError):
            await read_pages(connection, KEY, extents)
    assert await read_block(connection, KEY, 0) == BLOCKS[0]


async def test_cancelled_reads_are_neither_sent_nor_completed(cluster, connection):
    await read_block(connection, KEY, 0)
    completed = []
    requests = [connection.read_block(KEY, b"", 1, BLOCK_SIZE, completed.append) for _ in range(100)]
    while not completed:
        await asyncio.sleep(0)
    for request in requests:
        request.cancel()
    expected_count = len(completed)
    assert await read_block(connection, KEY, 2) == BLOCKS[2]
    assert len(completed) == expected_count
    assert sum((await cluster.get_admin("a").get_status()).sent_bytes.values()) < 50 * BLOCK_SIZE


async def test_grants_scope_a_user_to_one_file_and_mode(cluster):
    pool = cluster.create_pool(cluster.issue_capability("alice"))
    connection, issue_grant = pool.get_connection(cluster.servers["a"]), cluster.authority.issue_grant
    grant = issue_grant("alice", KEY.content_id)
    assert await read_block(connection, KEY, 0, grant=grant) == BLOCKS[0]
    for wrong_grant in (b"", issue_grant("bob", KEY.content_id), issue_grant("alice", 1)):
        with pytest.raises(AccessDeniedError):
            await read_block(connection, KEY, 0, grant=wrong_grant)
        with pytest.raises(AccessDeniedError):
            await read_pages(connection, KEY, [(0, 0, PAGE_SIZE)], wrong_grant)
    with pytest.raises(AccessDeniedError, match="may not manage"):
        await ServerAdmin(pool, cluster.servers["a"]).delete_pieces([KEY])
    assert (await cluster.get_admin("a").describe_pieces([KEY]))[0].block_numbers == [0, 1, 2, 3, 4]


async def test_write_grants_limit_the_generation_and_the_size(cluster):
    connection = cluster.create_pool(cluster.issue_capability("alice")).get_connection(cluster.servers["a"])
    key = KEY._replace(generation=3)
    layouts = dict.fromkeys([2, 3], Layout(1, "east", 1, 0, (("a",),)))
    grants = cluster.authority.issue_write_grants("alice", key.content_id, 2 * BLOCK_SIZES[0], layouts)
    small_blocks = [create_block(key, number, BLOCK_SIZES[0]) for number in range(3)]
    for wrong_key, blocks, wrong_grants in [
        (KEY, small_blocks[:1], grants),
        (PieceKey(1, 3), [], grants),
        (key, [], cluster.authority.issue_write_grants("bob", key.content_id, BLOCK_SIZE, layouts)),
        (key, small_blocks[2:3], grants),
        (key, small_blocks[:1] * 3, grants),
        (key, [create_block(key, 0, BLOCK_SIZES[0] + 1)], grants),
    ]:
        with pytest.raises(AccessDeniedError):
            await write_piece(connection, wrong_key, blocks, wrong_grants)
    assert (await cluster.get_admin("a").get_status()).piece_count == 1
    await write_piece(connection, key, small_blocks[:2], grants)
    with pytest.raises(AccessDeniedError):
        await read_block(connection, key, 0, grant=grants[-16:])


async def test_write_grant_permits_only_the_piece_of_its_server(cluster, monkeypatch):
    connection = cluster.create_pool(cluster.issue_capability("alice")).get_connection(cluster.servers["a"])
    key, layout = KEY._replace(generation=3), Layout(1, "east", 2, 1, (("a", "b", "c"),))
    grants = cluster.authority.issue_write_grants("alice", key.content_id, 2 * BLOCK_SIZES[0], {3: layout})
    blocks = [create_block(key, number, BLOCK_SIZES[0]) for number in range(2)]
    for surplus_blocks in (blocks, blocks[1:]):
        with pytest.raises(AccessDeniedError, match="granted 64 pages"):
            await write_piece(connection, key, surplus_blocks, grants)
        await write_piece(connection, key, blocks[:1], grants)
    monkeypatch.setattr("costage.transfer.connection.select_write_grant", lambda *_: select_write_grant(grants, 3, "b"))
    with pytest.raises(AccessDeniedError, match="no write grant"):
        await write_piece(connection, key, blocks[:1], grants)


async def test_expired_capability_is_renewed_on_the_same_connection(cluster):
    pool = cluster.create_pool(cluster.issue_capability("alice", lifetime=-3600))
    connection = pool.get_connection(cluster.servers["a"])
    grant = cluster.authority.issue_grant("alice", KEY.content_id)
    with pytest.raises(AuthenticationError, match="expired at 20"):
        await read_block(connection, KEY, 0, grant=grant)
    pool.set_capability(cluster.issue_capability("alice"))
    assert await read_block(connection, KEY, 0, grant=grant) == BLOCKS[0]


async def test_corrupt_upload_fails_its_commit(cluster, connection):
    key = PieceKey(5, 1)
    write = connection.start_write(key)
    futures = [write.write_block(create_block(key, 0)), write.write_block(BLOCKS[1]), write.commit()]
    results = await asyncio.gather(*futures, return_exceptions=True)
    assert list(map(type, results)) == [bytes, IntegrityError, IntegrityError]
    assert await cluster.get_admin("a").describe_pieces([key]) == []


async def test_late_commit_does_not_resurrect_a_piece(cluster):
    write = cluster.get_connection("a").start_write(KEY)
    await write.write_block(BLOCKS[0])
    await cluster.get_admin("a").delete_pieces([KEY])
    with pytest.raises(PieceDeletedError):
        await write.commit()
    with pytest.raises(PieceDeletedError):
        await write_piece(cluster.get_connection("a"), KEY, BLOCKS[:1])
    status = await cluster.get_admin("a").get_status()
    assert (status.piece_count, status.used_bytes) == (0, 0)


async def test_closed_connections_leave_no_descriptors_or_files(cluster):
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for index in range(50):
        pool = cluster.create_pool(cluster.pool.capability, ["east", "west"][index % 2])
        connection = pool.get_connection(cluster.servers["a"])
        await connection.start_write(KEY).write_block(BLOCKS[4])
        connection.read_block(KEY, b"", 0, BLOCK_SIZE, lambda _: None)
        pool.close()
    async with asyncio.timeout(10):
        while len(os.listdir("/proc/self/fd")) > descriptor_count + 1 or os.listdir(cluster.directory / "a/incoming"):
            await asyncio.sleep(0.01)


async def test_only_a_confirmed_corruption_report_quarantines(cluster):
    connection, admin = cluster.get_connection("a"), cluster.get_admin("a")
    flip_byte(cluster.get_piece_path("a", KEY), KEY, 2)
    assert not verify_block(KEY.content_id, await read_block(connection, KEY, 2))
    connection.report_corruption(KEY, b"", 1)
    connection.report_corruption(KEY, b"", 2)
    status = await wait_for_status(admin, lambda status: status.damaged_pieces == [KEY])
    assert (await admin.get_status(status.damage_cursor)).damaged_pieces == []
    assert (await admin.describe_pieces([KEY]))[0].block_numbers == [0, 1, 3, 4]
    with pytest.raises(BlockMissingError):
        await read_block(connection, KEY, 2)


async def test_piece_truncated_while_open_keeps_its_first_blocks(cluster, connection):
    await read_block(connection, KEY, 0)
    os.truncate(cluster.get_piece_path("a", KEY), 5 * BLOCK_SIZE // 2)
    with pytest.raises(IntegrityError, match="truncated"):
        await read_block(connection, KEY, 2)
    assert await read_block(connection, KEY, 1) == BLOCKS[1]
    assert (await cluster.get_admin("a").get_status()).damaged_pieces == [KEY]


async def test_blocks_that_a_recovered_disk_lists_are_served(cluster):
    connection, path = cluster.get_connection("a"), cluster.get_piece_path("a", KEY)
    content = path.read_bytes()
    os.truncate(path, 100)
    with pytest.raises(IntegrityError, match="truncated"):  # The piece is still open from its commit.
        await read_block(connection, KEY, 0)
    with pytest.raises(BlockMissingError):
        await read_block(connection, KEY, 0)
    path.write_bytes(content)
    assert 0 in (await cluster.get_admin("a").describe_pieces([KEY]))[0].block_numbers
    assert await read_block(connection, KEY, 0) == BLOCKS[0]


async def test_restart_and_erasure_change_the_ids(cluster):
    admin = cluster.get_admin("a")
    first = await admin.get_status()
    await cluster.stop_server("a")
    with pytest.raises(ConnectionFailedError, match="cannot connect"):
        await admin.get_status()
    cluster.start_server("a")
    second = await admin.get_status()
    assert (second.disk_id, second.used_bytes) == (first.disk_id, first.used_bytes)
    assert second.inventory_id != first.inventory_id
    shutil.rmtree(cluster.directory / "a")
    third = await wait_for_status(admin, lambda status: status.disk_id != first.disk_id)
    assert third.piece_count == 0
    assert third.inventory_id != second.inventory_id


async def test_inventory_pages(cluster, monkeypatch):
    monkeypatch.setattr("costage.blockserver.management.MAX_PIECES_PER_REQUEST", 3)
    records = {PieceKey(index // 2, index): b"r" * 700 * index for index in range(8)}
    for key, record in records.items():
        await write_piece(cluster.get_connection("a"), key, [create_block(key, 0, 10)], record=record)
    pages = [await cluster.get_admin("a").list_inventory()]
    while pages[-1].next_key:
        pages.append(await cluster.get_admin("a").list_inventory(pages[-1].next_key))
    assert [(piece.key, piece.record) for page in pages for piece in page.pieces] == [*records.items(), (KEY, b"")]


async def test_copy_fills_another_site_then_repairs_only_missing_blocks(cluster):
    content_id, size = 77, 20 * BLOCK_SIZE + 3
    source, destination = replicas = [
        CopyReplica(index, build_layout(index, site, {f"{site}-{number}": 1 for number in range(4)}))
        for index, site in enumerate(["east", "west"])
    ]
    for replica in replicas:
        for name in replica.layout.servers:
            cluster.start_server(name, replica.layout.site)
    source_key, key = PieceKey(content_id, 0), PieceKey(content_id, 1)

    async def get_block(number):
        return create_block(key, number, source.layout.get_block_length(size, number))

    async def count_received_bytes():
        return sum([(await cluster.get_admin(name).get_status()).received_bytes for name in destination.layout.servers])

    async def check_destination():
        for name, numbers in destination.layout.map_blocks(content_id, size).items():
            await wait_for_status(cluster.get_admin(name), lambda status: status.piece_count)
            assert await cluster.get_admin(name).verify_piece(key) == sorted(numbers)
            assert (await cluster.get_admin(name).describe_pieces([key]))[0].record == b"record"

    async with ReplicaWriter(
        cluster.pool, source.layout, cluster.servers, source_key, size, get_block, record=b"record"
    ) as writer:
        await writer.wait_until_finished()
    servers = [CopyServer(server.name, server.site, server.address) for server in cluster.servers.values()]
    admin = cluster.get_admin("west-0")
    await admin.copy_file(CopyFile(content_id, size, [source], destination, servers, has_source_record=True))
    await check_destination()

    for number in (0, -2):
        name = destination.layout.get_server(content_id, number)
        flip_byte(cluster.get_piece_path(name, key), key, number)
        assert number not in await cluster.get_admin(name).verify_piece(key)
    received_bytes = await count_received_bytes()
    repair = CopyFile(content_id, size, [destination], destination, servers)
    assert (await admin.copy_file(repair)).incomplete_servers == []
    assert (await count_received_bytes() - received_bytes) // BLOCK_SIZE == 2
    await check_destination()

    await delete_blocks(cluster.get_admin("west-2"), key, destination.layout.map_blocks(content_id, size)["west-2"])
    assert (await admin.copy_file(repair)).incomplete_servers == []
    await check_destination()


@pytest.mark.parametrize("record", [b"manifest", b""], ids=["output", "archive_file"])
async def test_copy_of_an_empty_file_requires_a_source_piece_and_keeps_its_record(cluster, record):
    source, destination = replicas = [
        CopyReplica(index, build_layout(index, site, {f"{site}-{number}": 1 for number in range(2)}))
        for index, site in enumerate(["east", "west"])
    ]
    for replica in replicas:
        for name in replica.layout.servers:
            cluster.start_server(name, replica.layout.site)
    servers = [CopyServer(server.name, server.site, server.address) for server in cluster.servers.values()]
    admin, key = cluster.get_admin("west-0"), PieceKey(77, 1)

    with pytest.raises(UnavailableError, match="no source"):
        await admin.copy_file(CopyFile(77, 0, [source], destination, servers))
    await write_piece(cluster.get_connection("east-1"), PieceKey(77, 0), [], record=record)
    for replica in replicas:
        await delete_blocks(admin, key, [])
        await admin.copy_file(CopyFile(77, 0, [replica], destination, servers))
        for holder in map(cluster.get_admin, destination.layout.servers):
            await wait_for_status(holder, lambda status: status.piece_count)
            assert [piece.record for piece in await holder.describe_pieces([key])] == [record]


@pytest.mark.parametrize(
    "observe_piece", [lambda admin: admin.describe_pieces([KEY]), lambda admin: admin.list_inventory(None)]
)
async def test_late_deletion_spares_blocks_that_an_agent_has_counted_since(cluster, observe_piece):
    admin = ServerAdmin(cluster.pool, cluster.servers["a"])
    (piece,) = await admin.describe_pieces([KEY])
    await observe_piece(admin)
    await admin.delete_blocks([(KEY, [0])], piece.revision)
    (piece,) = await admin.describe_pieces([KEY])
    await admin.delete_blocks([(KEY, [1])], piece.revision)
    assert (await admin.describe_pieces([KEY]))[0].block_numbers == [0, 2, 3, 4]
