"""Random and sparse reads of a job, which keep and prefetch the pages of files that fit the memory budget."""

import random

import pytest
from hypothesis import HealthCheck, given, settings, strategies
from msgspec.structs import replace

from costage.client import reading
from costage.client.access_pattern import AccessPattern
from costage.model.striping.geometry import BLOCK_SIZE
from costage.testbed import wait_until
from costage.transfer.parts import WHOLE_BLOCK
from costage.transfer.planner import ReadPlanner
from tests.block_servers import flip_byte
from tests.unit import test_input_file
from tests.unit.test_input_file import LAYOUT, LENGTHS

session = test_input_file.session
CONTENT = test_input_file.CONTENT[: 5 * BLOCK_SIZE + 777]
PATHS = ["/data/first", "/data/second"]


@pytest.fixture(scope="module")
def keys(session):
    keys = [session.store_file(PATHS[0], CONTENT), session.store_file(PATHS[1], CONTENT[::-1])]
    session.files.update({path: replace(session.files[path], is_reserved=True) for path in PATHS})
    return keys


@pytest.fixture
def open_file(session, keys, monkeypatch, tmp_path):
    def open_as_worker(path):
        file = reading.open_input(session, path, timeout=30)
        file._context.monitor.rate = 1e5
        return file

    session.key = object()
    (tmp_path / "files").write_text("\n".join(PATHS))
    monkeypatch.setenv("COSTAGE_FILE_LIST", str(tmp_path / "files"))
    monkeypatch.setattr(reading, "_process_state", reading._ProcessState())
    return open_as_worker


@pytest.fixture
def prefetched_keys(monkeypatch):
    def record_requests(planner, now, read, requests):
        keys.extend(key for key, _ in requests if read.window)
        request_parts(planner, now, read, requests)

    keys, request_parts = [], ReadPlanner.request_parts
    monkeypatch.setattr(ReadPlanner, "request_parts", record_requests)
    return keys


@settings(deadline=None, max_examples=40, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(strategies.lists(strategies.lists(strategies.tuples(strategies.integers(0, len(CONTENT) + 9), LENGTHS))))
def test_any_mix_of_stored_and_missing_pages_gives_exact_bytes(open_file, vectors):
    reading._process_state = reading._ProcessState()
    with open_file(PATHS[0]) as file:
        for ranges in vectors:
            assert file.read_ranges(ranges) == [CONTENT[offset : offset + length] for offset, length in ranges]


@pytest.mark.parametrize("fault", [None, "stopped", "corrupt"])
def test_rest_of_the_file_and_the_next_file_arrive_unrequested_and_are_released(session, keys, open_file, fault):
    def is_next_file_stored():
        assert file.read_ranges([(5000, 300_000)]) == [CONTENT[5000:305_000]]
        buffers = [file._buffer, *prefetcher.successors.values()]
        return len(buffers) == 2 and all(buffer.has_range(0, len(CONTENT)) for buffer in buffers)

    name = LAYOUT.get_server(keys[0].content_id, 4)
    if fault == "corrupt":
        flip_byte(session.servers.get_piece_path(name, keys[0]), keys[0], 4)
    elif fault == "stopped":
        session.run_coroutine(session.servers.stop_server(name))
    try:
        with open_file(PATHS[0]) as file:
            prefetcher = reading._process_state._prefetcher
            wait_until(is_next_file_stored, 60)
            assert file.read() == CONTENT
        with open_file(PATHS[1]) as file:
            assert file._buffer.has_range(0, len(CONTENT)) and file.read() == CONTENT[::-1]
    finally:
        session.start_servers([name] * (fault == "stopped"))
    budget = prefetcher.read_ahead.budget
    wait_until(lambda: budget.free_size == budget.capacity, 30)


def test_reader_of_a_tenth_of_each_file_prefetches_nothing(open_file, prefetched_keys):
    for path in PATHS:
        with open_file(path) as file:
            for offset in random.Random(0).sample(range(len(CONTENT)), 25):
                file.read_ranges([(offset, 20000)])
    assert not prefetched_keys


def test_file_above_half_of_the_budget_is_not_kept(open_file, prefetched_keys, monkeypatch):
    monkeypatch.setenv("COSTAGE_READ_AHEAD", "10MiB")
    with open_file(PATHS[0]) as file:
        assert file.read_ranges([(1, 3 * BLOCK_SIZE)]) == [CONTENT[1 : 3 * BLOCK_SIZE + 1]]
        assert not file._buffer.has_range(1, 1) and not prefetched_keys


@pytest.mark.parametrize("length", [2**17, 100_001])
def test_slow_sequential_reader_starts_with_pages_and_continues_with_whole_blocks(
    open_file, prefetched_keys, monkeypatch, length
):
    monkeypatch.setattr(AccessPattern, "estimate_rate", lambda *_: 4e5)
    with open_file(PATHS[1]) as file:
        routes = file._context.reader.planner.routes
        monkeypatch.setattr(routes, "find_preferred_site", lambda _: None)
        for offset in range(0, len(CONTENT), length):
            assert file.read(length) == CONTENT[::-1][offset : offset + length]
            last_key = file._stream._get_part_key(min(file._stream._requested.stop, len(CONTENT)) - 1)
            wait_until(lambda key=last_key: key in file._stream._parts and not file._stream._read.requested_count)
    assert prefetched_keys[0][1] != WHOLE_BLOCK
    assert [key for key in dict.fromkeys(prefetched_keys) if key[0] > 3] == [(n, WHOLE_BLOCK) for n in range(4, 11)]
