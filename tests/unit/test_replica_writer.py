import asyncio
import contextlib
from collections import Counter

import pytest

from costage.model.errors import IntegrityError, UnavailableError
from costage.model.striping.codes import reconstruct_block
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, BLOCK_SIZES
from costage.protocol.block.frames import PieceKey
from costage.transfer.write.pacer import SendPacer
from costage.transfer.write.writer import CONNECTION_WINDOW, PREFETCH_BLOCK_COUNT, ReplicaWriter, StragglerSet
from tests.block_servers import BlockServers, create_block, read_block, start_paused_proxy

KEY = PieceKey(12345, 1)
NAMES = ("a", "b", "c", "d")
LAYOUT = build_layout(1, "east", dict.fromkeys(NAMES, 1))
LARGE_SIZE = 3 * (CONNECTION_WINDOW + 12) * BLOCK_SIZE


@pytest.fixture
async def cluster(tmp_path):
    async with BlockServers(tmp_path) as cluster:
        for name in NAMES:
            cluster.start_server(name)
        cluster.read_counts = Counter()
        yield cluster


def create_writer(cluster, size, servers=None, failing_number=None, **options):
    async def read_source(number):
        cluster.read_counts[number] += 1
        if number == failing_number:
            raise IntegrityError("source failed")
        return create_block(KEY, number, LAYOUT.get_block_length(size, number))

    return ReplicaWriter(cluster.pool, LAYOUT, servers or cluster.servers, KEY, size, read_source, **options)


async def list_stored_blocks(cluster, names=NAMES):
    blocks = {}
    for name in names:
        if await cluster.get_admin(name).describe_pieces([KEY]):
            blocks[name] = sorted(await cluster.get_admin(name).verify_piece(KEY))
    return blocks


def list_expected_blocks(size, names=NAMES):
    return {name: sorted(numbers) for name, numbers in LAYOUT.map_blocks(KEY.content_id, size).items() if name in names}


@pytest.mark.parametrize("size", [1, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 7 * BLOCK_SIZE + 4])
async def test_blocks_and_parity_are_stored_where_the_layout_says(cluster, size):
    async with create_writer(cluster, size) as writer:
        assert await writer.wait_until_finished() == {}
    assert await list_stored_blocks(cluster) == list_expected_blocks(size)
    assert set(cluster.read_counts.values()) == {1}
    others = [
        await read_block(cluster.get_connection(LAYOUT.get_server(KEY.content_id, number)), KEY, number, length)
        for number in LAYOUT.list_stripe_blocks(size, 0)[1:]
        for length in [LAYOUT.get_block_length(size, number)]
    ]
    length = LAYOUT.get_block_length(size, 0)
    assert reconstruct_block(KEY.content_id, 0, length, others) == create_block(KEY, 0, length)


async def test_paced_writer_loads_each_block_once(cluster):
    async with create_writer(cluster, 6 * BLOCK_SIZE, pacer=SendPacer(30e6)) as writer:
        assert await writer.wait_until_finished() == {}
    assert set(cluster.read_counts.values()) == {1}


async def test_paused_server_does_not_delay_the_seal_and_is_completed_later(cluster):
    resumed, finished, stragglers = asyncio.Event(), asyncio.Event(), StragglerSet()
    async with start_paused_proxy(cluster.servers["a"], resumed) as proxy:
        writer = create_writer(cluster, LARGE_SIZE, cluster.servers | {"a": proxy})
        await writer.seal(stragglers, finished.set)
        assert not writer.errors and not finished.is_set()
        assert await list_stored_blocks(cluster) == list_expected_blocks(LARGE_SIZE, "bcd")
        resumed.set()
        await finished.wait()
        assert await list_stored_blocks(cluster) == list_expected_blocks(LARGE_SIZE)


async def test_two_paused_servers_stop_the_source(cluster):
    resumed = asyncio.Event()
    async with (
        start_paused_proxy(cluster.servers["a"], resumed) as first_proxy,
        start_paused_proxy(cluster.servers["b"], resumed) as second_proxy,
        create_writer(cluster, LARGE_SIZE, cluster.servers | {"a": first_proxy, "b": second_proxy}) as writer,
    ):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(writer.wait_until_sealed(), 1)
        assert len(cluster.read_counts) <= 3 * (CONNECTION_WINDOW + 1) + PREFETCH_BLOCK_COUNT
        resumed.set()
        assert await writer.wait_until_finished() == {}


async def test_one_dead_server_is_tolerated_and_two_are_named(cluster):
    await cluster.get_admin("a").get_status()
    await cluster.stop_server("a")
    async with create_writer(cluster, 6 * BLOCK_SIZE) as writer:
        await writer.wait_until_sealed()
        assert await list_stored_blocks(cluster, "bcd") == list_expected_blocks(6 * BLOCK_SIZE, "bcd")
        assert list(await writer.wait_until_finished()) == ["a"]
    with pytest.raises(UnavailableError, match=r"server b is unreachable; block server a .* cannot connect"):
        await create_writer(cluster, 6 * BLOCK_SIZE, {name: cluster.servers[name] for name in "acd"}).seal(
            StragglerSet()
        )


async def test_failure_of_all_pieces_while_the_last_block_waits_for_the_pacer_is_not_a_seal(cluster):
    class ResettingPacer(SendPacer):
        call_count = 0

        async def acquire_bytes(self, *arguments):
            self.call_count += 1
            if self.call_count == 2 * len(NAMES):
                cluster.pool.close()
                while len(writer.errors) < len(NAMES):
                    await asyncio.sleep(0)

    async with contextlib.AsyncExitStack() as stack:
        proxies = {
            name: await stack.enter_async_context(start_paused_proxy(server, asyncio.Event()))
            for name, server in cluster.servers.items()
        }
        writer = create_writer(cluster, 6 * BLOCK_SIZES[0], proxies, pacer=ResettingPacer())
        with pytest.raises(UnavailableError, match="cannot seal"):
            await writer.seal(StragglerSet())


async def test_source_error_is_raised_and_leaves_no_piece(cluster):
    with pytest.raises(IntegrityError, match="source failed"):
        await create_writer(cluster, 9 * BLOCK_SIZE, failing_number=7).seal(StragglerSet())
    assert await list_stored_blocks(cluster) == {}


async def test_selected_blocks_read_only_the_sources_that_they_need(cluster):
    async with create_writer(cluster, 9 * BLOCK_SIZE, block_numbers=[0, -3]) as writer:
        await writer.wait_until_finished()
    assert sorted(number for numbers in (await list_stored_blocks(cluster)).values() for number in numbers) == [-3, 0]
    assert cluster.read_counts == {0: 1, 6: 1, 7: 1, 8: 1}


async def test_empty_file_stores_its_record(cluster):
    async with create_writer(cluster, 0, record=b"name") as writer:
        await writer.wait_until_finished()
    assert await list_stored_blocks(cluster) == {name: [] for name in NAMES}
