import asyncio
import functools
import time

import pytest

from costage.agent.compute.probes import PROBE_TIMEOUT, find_delays
from costage.model.records import Server
from costage.protocol.block import PieceKey
from costage.transfer.pacing import RequestPacer
from tests.block_servers import BlockServers, create_block, read_block, write_piece

RATE = 1e6
REPLY_SIZE = 40_000


def test_requests_leave_in_deadline_order_and_no_faster_than_the_rate():
    send_times = {}

    async def send_requests():
        pacer, is_finished = RequestPacer(), asyncio.Event()
        assert not pacer.is_active
        pacer.rate = RATE
        assert pacer.is_active

        def send_request(deadline):
            send_times[deadline] = time.monotonic()
            if len(send_times) == 5:
                is_finished.set()
            return REPLY_SIZE

        for deadline in (3, 0, 4, 1, 2):
            pacer.add_request(deadline, functools.partial(send_request, deadline))
        await is_finished.wait()

    start_time = time.monotonic()
    asyncio.run(send_requests())
    assert list(send_times) == [0, 1, 2, 3, 4]
    assert send_times[4] - start_time > 3.5 * REPLY_SIZE / RATE


async def test_reads_before_the_handshake_are_paced_and_a_cancelled_one_is_never_sent(tmp_path):
    key = PieceKey(1, 1)
    blocks = [create_block(key, number, REPLY_SIZE) for number in range(5)]
    async with BlockServers(tmp_path) as cluster:
        server = cluster.start_server("a")
        await write_piece(cluster.get_connection("a"), key, blocks)
        pool = cluster.create_pool(cluster.pool.capability, "west")
        pool.pacers[server.site].rate = RATE
        start_time, connection, cancelled_replies = time.monotonic(), pool.get_connection(server), []
        connection.read_block(key, b"", 0, REPLY_SIZE, cancelled_replies.append).cancel()
        assert await asyncio.gather(*[read_block(connection, key, number, REPLY_SIZE) for number in range(5)]) == blocks
        assert time.monotonic() - start_time > 3.5 * REPLY_SIZE / RATE
        assert (await cluster.get_admin("a").get_status()).sent_bytes["west"] < 6 * REPLY_SIZE
        assert not cancelled_replies


def test_a_probe_is_late_only_against_the_other_servers_of_its_site():
    servers = [Server(f"{site}{index}", site, "", 1, 1.0, "") for site in ("near", "far", "mute") for index in range(5)]
    durations = {"near0": 0.01, "near1": 0.01, "near2": 0.02, "near3": 0.15}
    durations |= {f"far{index}": 0.19 for index in range(4)}
    assert find_delays(servers, durations) == pytest.approx({"near3": 0.13, "near4": 2 * PROBE_TIMEOUT - 0.02})
