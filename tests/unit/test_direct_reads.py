"""Reads in the calling thread, here enabled at any rate, and their return to the planner."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

from costage.client.direct import MIN_READ_COUNT
from costage.client.reading import open_input
from costage.model.config import split_address
from costage.model.striping.geometry import BLOCK_SIZE
from costage.transfer.blocking import BlockingConnection
from costage.transfer.planner import ReadPlanner
from tests.block_servers import flip_byte
from tests.unit import test_input_file
from tests.unit.test_input_file import CONTENT, LAYOUT, count_sent_bytes

session = test_input_file.session
RANGES = [(offset, 20000) for offset in range(0, len(CONTENT), BLOCK_SIZE // 2)]


@pytest.fixture(autouse=True)
def enable_direct_reads(monkeypatch, session):
    session.key = object()
    monkeypatch.setattr("costage.client.direct.MIN_RATE", 0)
    monkeypatch.setattr("costage.client.direct.MEASUREMENT_TIME", 0)


@pytest.fixture
def tolerate_delays(monkeypatch):
    monkeypatch.setattr("costage.transfer.blocking.TIMEOUT", 20)
    monkeypatch.setattr("costage.client.direct.STEERING_MARGIN", 20)


def check_sequential_read(file):
    file.seek(0)
    assert file.read() == CONTENT


def check_sparse_read(file):
    assert file.read_ranges(RANGES) == [CONTENT[offset : offset + length] for offset, length in RANGES]


each_pattern = pytest.mark.parametrize("check_read", [check_sequential_read, check_sparse_read])


@pytest.mark.parametrize("read_size", [BLOCK_SIZE, 300_001, 5 * BLOCK_SIZE + 1])
def test_healthy_reads_need_no_planner_and_no_extra_bytes(session, monkeypatch, tolerate_delays, read_size):
    monkeypatch.setattr(ReadPlanner, "request_parts", lambda *arguments: None)
    initial_count = count_sent_bytes(session)
    with open_input(session, "/data/large", timeout=20) as file:
        assert b"".join(iter(lambda: file.read(read_size), b"")) == CONTENT
        assert count_sent_bytes(session) - initial_count < 1.01 * len(CONTENT)
        check_sparse_read(file)


def test_vector_reads_need_no_planner_and_their_results_outlive_the_buffer(session, monkeypatch, tolerate_delays):
    monkeypatch.delattr("costage.client.ranges._fetch_parts")
    generator = random.Random(0)
    vectors = [
        [(generator.randrange(len(CONTENT)), generator.choice([0, 1, 4096, 30000])) for _ in range(300)],
        [(len(CONTENT) - 5000, 9000), (100, 9000), (200, 10), (100, 9000), (BLOCK_SIZE - 1, 2)],
        [(BLOCK_SIZE - 5, BLOCK_SIZE + 10)],
        # Each server gets several requests.
        [(offset, 900_000) for offset in range(1, len(CONTENT), BLOCK_SIZE)],
        [(offset, 1) for offset in range(0, len(CONTENT), 8192)],
    ]
    with open_input(session, "/data/large", timeout=20) as file:
        results = list(map(file.read_ranges, vectors))
    assert results == [[CONTENT[offset : offset + length] for offset, length in ranges] for ranges in vectors]


def test_frequent_small_reads_are_direct_at_any_rate(session, monkeypatch, tolerate_delays):
    monkeypatch.setattr("costage.client.direct.MEASUREMENT_TIME", 600)
    with open_input(session, "/data/large", timeout=20) as file:
        for index, offset in enumerate(range(len(CONTENT) - 50, 0, -500_000)):
            assert file.pread(offset, 100) == CONTENT[offset : offset + 100]
            if index == MIN_READ_COUNT:
                monkeypatch.delattr("costage.client.ranges._fetch_parts")


def test_threads_that_seek_in_shared_and_separate_files_get_exact_bytes(session, tolerate_delays):
    contents = {"/data/large": CONTENT, "/data/reversed": CONTENT[::-1]}
    session.store_file("/data/reversed", contents["/data/reversed"])
    files = [open_input(session, path) for path in [*contents, *contents]]

    def read_randomly(seed):
        generator = random.Random(seed)
        for _ in range(15):
            file, offset = generator.choice(files), generator.choice([0, generator.randrange(len(CONTENT))])
            for _ in range(8):
                length = generator.choice([1, 70000, BLOCK_SIZE, 2 * BLOCK_SIZE + 3])
                assert file.pread(offset, length) == contents[file.name][offset : offset + length]
                offset = max(0, offset + length + generator.choice([0, 0, 0, 0, BLOCK_SIZE, -BLOCK_SIZE]))

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(read_randomly, range(4)))


@each_pattern
def test_corrupt_block_is_read_again_by_the_planner(session, tolerate_delays, check_read):
    key = session.store_file(path := f"/data/{check_read.__name__}", CONTENT)
    flip_byte(session.servers.get_piece_path(LAYOUT.get_server(key.content_id, 7), key), key, 7)
    with open_input(session, path) as file:
        check_read(file)


@each_pattern
@pytest.mark.parametrize("is_mute", [False, True])
def test_failed_server_only_delays_a_read(session, check_read, is_mute):
    name = LAYOUT.servers[1]
    session.run_coroutine(session.servers.stop_server(name))
    listener = socket.create_server(split_address(session.servers.servers[name].address)) if is_mute else nullcontext()
    try:
        with listener, open_input(session, "/data/large", timeout=20) as file:
            check_read(file)
    finally:
        session.start_servers([name])


@each_pattern
def test_interrupt_inside_a_reply_leaves_the_file_usable(session, monkeypatch, tolerate_delays, check_read):
    receive = BlockingConnection._receive

    def interrupt_data(connection, length):
        if length > 10000:
            raise KeyboardInterrupt
        return receive(connection, length)

    def interrupt_data_into(connection, buffer):
        buffer[:] = interrupt_data(connection, len(buffer))

    with open_input(session, "/data/large") as file:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(BlockingConnection, "_receive", interrupt_data)
            patch.setattr(BlockingConnection, "_receive_into", interrupt_data_into)
            check_read(file)
        check_read(file)


def test_server_that_stops_with_pending_requests_loses_no_bytes(session, tolerate_delays):
    with open_input(session, "/data/large", timeout=20) as file:
        assert file.read(8 * BLOCK_SIZE) == CONTENT[: 8 * BLOCK_SIZE]
        session.run_coroutine(session.servers.stop_server(LAYOUT.servers[2]))
        try:
            assert file.read() == CONTENT[8 * BLOCK_SIZE :]
        finally:
            session.start_servers([LAYOUT.servers[2]])
