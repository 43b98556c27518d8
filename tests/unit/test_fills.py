import asyncio
import contextlib
import functools

import pytest
from msgspec.structs import replace

from costage.blockserver.copier import Copier
from costage.blockserver.fetch_plan import FetchPlan
from costage.model.errors import CostageError
from costage.model.striping.geometry import BLOCK_SIZE, Layout
from costage.model.striping.health import DECODING_DISTANCE, build_holding, is_recoverable
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import MAX_UNDIVIDED_COPY_SIZE, CopyFile, CopyReplica, CopyServer
from costage.transfer.connection import PieceWrite
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile
from costage.transfer.write.writer import ReplicaWriter, cancel_tasks
from tests.block_servers import BlockServers, create_block, flip_byte, start_paused_proxy

CONTENT_ID, SIZE = 78, MAX_UNDIVIDED_COPY_SIZE + 3 * BLOCK_SIZE + 5
SOURCE_KEY, KEY = PieceKey(CONTENT_ID, 0), PieceKey(CONTENT_ID, 1)
get_block = functools.cache(create_block)


def build_rotating_layout(site, data_count):
    names = [f"{site}-{index}" for index in range(data_count + 1)]
    return Layout(1, site, data_count, 1, tuple(tuple(names[i:] + names[:i]) for i in range(len(names))), 4)


SOURCE = CopyReplica(0, build_rotating_layout("east", 3))
DESTINATION = CopyReplica(1, build_rotating_layout("west", 3))


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    async def read_source(number):
        return get_block(KEY, number, SOURCE.layout.get_block_length(SIZE, number))

    async with BlockServers(tmp_path) as cluster:
        for replica in (SOURCE, DESTINATION):
            for name in replica.layout.servers:
                cluster.start_server(name, replica.layout.site)
        arguments = cluster.pool, SOURCE.layout, cluster.servers, SOURCE_KEY, SIZE, read_source
        async with ReplicaWriter(*arguments, record=b"record") as writer:
            await writer.wait_until_finished()
        cluster.writing_capabilities, write_block = set(), PieceWrite.write_block

        def record_write(write, *arguments, **options):
            cluster.writing_capabilities.add(write.connection._capability)
            return write_block(write, *arguments, **options)

        monkeypatch.setattr(PieceWrite, "write_block", record_write)
        yield cluster


def copy_file(cluster, sources=(SOURCE,), destination=DESTINATION, servers=None, **options):
    endpoints = [CopyServer(each.name, each.site, each.address) for each in (servers or cluster.servers).values()]
    request = CopyFile(CONTENT_ID, SIZE, list(sources), destination, endpoints, has_source_record=True, **options)
    return cluster.get_admin("west-0").copy_file(request)


async def check_pieces(cluster, destination=DESTINATION, excluded_name=None):
    for name, numbers in destination.layout.map_blocks(CONTENT_ID, SIZE).items():
        if name != excluded_name:
            async with asyncio.timeout(30):
                while await cluster.get_admin(name).verify_piece(KEY) != sorted(numbers):
                    await asyncio.sleep(0.05)
            assert (await cluster.get_admin(name).describe_pieces([KEY]))[0].record == b"record"


async def test_each_server_fetches_its_own_piece_once_also_for_a_repeated_request(cluster):
    await asyncio.gather(copy_file(cluster), copy_file(cluster))
    await check_pieces(cluster)
    assert not cluster.writing_capabilities
    statuses = [await cluster.get_admin(name).get_status() for name in SOURCE.layout.servers]
    assert sum(status.sent_bytes["west"] for status in statuses) == pytest.approx(SIZE * 4 / 3, abs=BLOCK_SIZE)


async def test_paused_destination_server_does_not_delay_the_fill_and_is_completed_later(cluster):
    resumed = asyncio.Event()
    async with start_paused_proxy(cluster.servers["west-2"], resumed) as proxy:
        result = await copy_file(cluster, servers=cluster.servers | {"west-2": proxy})
        assert result.incomplete_servers == ["west-2"]
        resumed.set()
        await check_pieces(cluster)


async def test_restripe_returns_only_once_its_slowest_server_has_its_piece(cluster):
    resumed = asyncio.Event()
    async with start_paused_proxy(cluster.servers["west-2"], resumed) as proxy:
        task = asyncio.create_task(
            copy_file(cluster, servers=cluster.servers | {"west-2": proxy}, needs_all_pieces=True)
        )
        await asyncio.wait([task], timeout=1)
        resumed.set()
        assert not (await task).incomplete_servers
        numbers = DESTINATION.layout.map_blocks(CONTENT_ID, SIZE)["west-2"]
        assert await cluster.get_admin("west-2").verify_piece(KEY) == sorted(numbers)


@pytest.mark.parametrize("fault", ["stopped", "corrupt"])
async def test_blocks_that_a_source_server_does_not_deliver_are_left_to_the_local_repair(cluster, fault):
    name = SOURCE.layout.get_server(CONTENT_ID, 3)
    if fault == "stopped":
        await cluster.stop_server(name)
    else:
        flip_byte(cluster.get_piece_path(name, SOURCE_KEY), SOURCE_KEY, 3)
    assert (await copy_file(cluster)).incomplete_servers
    assert not (await copy_file(cluster, [DESTINATION])).incomplete_servers
    await check_pieces(cluster)


async def test_fill_reconstructs_blocks_when_both_sites_lack_a_server(cluster):
    for name in ("east-1", "west-2"):
        await cluster.stop_server(name)
    await copy_file(cluster)
    await check_pieces(cluster, excluded_name="west-2")


async def test_servers_share_the_encoding_for_another_stripe_width(cluster):
    destination = replace(DESTINATION, layout=build_rotating_layout("west", 2))
    await copy_file(cluster, destination=destination, max_part_count=3)
    assert len(cluster.writing_capabilities) == 3
    await check_pieces(cluster, destination)


async def test_part_leaves_a_server_that_encodes_another_copy(cluster, monkeypatch):
    def list_servers(plan):
        return [plan._servers[f"west-{index}"] for index in range(4)]

    async def encode_blocks(copier, request, *arguments):
        copiers.append(copier)
        if not request.stripe_range:
            await asyncio.Event().wait()
        return await real_encode_blocks(copier, request, *arguments)

    copiers, real_encode_blocks = [], Copier._encode_blocks
    monkeypatch.setattr(Copier, "_encode_blocks", encode_blocks)
    monkeypatch.setattr(FetchPlan, "list_servers", list_servers)
    destination = replace(DESTINATION, layout=build_rotating_layout("west", 2))
    blocked_copy = asyncio.create_task(copy_file(cluster, destination=destination))
    async with asyncio.timeout(30):
        while not copiers:
            await asyncio.sleep(0.01)
    await copy_file(cluster, destination=destination, max_part_count=2)
    await cancel_tasks([blocked_copy])
    assert len(copiers) == len(set(copiers)) == 3
    await check_pieces(cluster, destination)


@pytest.mark.parametrize(
    ("shapes", "rows"),
    [
        ([(3, 1), (2, 1)], [["012P", "-12P", "012P", "012P"], ["01P", "0-P", "-1-", "01P", "01P", "01P"]]),
        ([(3, 1), (2, 1)], [["01-P", "--2P", "012P", "012P"], ["01P", "--P", "-1-", "01P", "01P", "01P"]]),
        ([(3, 1), (2, 1)], [["-1-P", "012P", "012P", "012P"], ["-1-", "-1P", "01P", "01P", "01P", "01P"]]),
        ([(2, 2), (2, 2)], [["--2-"], ["---P"]]),
    ],
    ids=["one step", "ascending chain", "descending chain", "one parity block at each site"],
)
async def test_blocks_are_decoded_from_any_recoverable_combination_of_replicas(cluster, shapes, rows):
    """A row has "-" for each cell whose server is lost."""

    async def read_source(number):
        return get_block(PieceKey(0, 0), number)

    size, replicas, holdings = 36 * BLOCK_SIZE, [], []
    for generation, (site, shape, texts) in enumerate(zip(("east", "west"), shapes, rows, strict=True)):
        cells = [[f"{'lost' if cell == '-' else site}-{index}" for index, cell in enumerate(text)] for text in texts]
        layout = Layout(generation, site, *shape, tuple(map(tuple, cells)))
        holdings.append(build_holding(layout, 0, size, set(layout.servers) - cluster.servers.keys()))
        numbers = set().union(*layout.map_blocks(0, size).values()) - holdings[-1].missing_numbers
        arguments = cluster.pool, layout, cluster.servers, PieceKey(0, generation), size, read_source
        async with ReplicaWriter(*arguments, block_numbers=numbers) as writer:
            await writer.wait_until_finished()
        replicas.append(CopyReplica(generation, layout))
    assert is_recoverable(size, holdings)
    file = SourceFile(0, size, b"", replicas, cluster.servers)
    blocks = [
        block
        async for block in BlockReader(cluster.pool).iterate_blocks(
            file, range(36), window=DECODING_DISTANCE, timeout=10
        )
    ]
    assert blocks == [await read_source(number) for number in range(36)]


async def test_cancelled_fill_leaves_no_incoming_file_and_a_deleted_replica_is_not_filled(cluster):
    async def wait_for_incoming_files(is_expected):
        async with asyncio.timeout(30):
            while any(cluster.directory.glob("west-*/incoming/[0-9]*")) != is_expected:
                await asyncio.sleep(0.001)

    fill = asyncio.create_task(copy_file(cluster))
    await wait_for_incoming_files(True)
    fill.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await fill
    await wait_for_incoming_files(False)
    for name in DESTINATION.layout.servers:
        await cluster.get_admin(name).delete_pieces([KEY])
    with pytest.raises(CostageError, match="was deleted"):
        await copy_file(cluster)
    assert not any(cluster.directory.glob("west-*/pieces/*"))
