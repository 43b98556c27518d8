"""Input files on real block servers. Only the agent is a mock."""

import asyncio
import gc
import io
import itertools
import random
import threading
import time
import types
import unittest.mock
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psutil
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from costage.client.io_thread import run_coroutine
from costage.client.read import file as file_module
from costage.client.read.budget import WORKER_BUDGET, BlockBudget
from costage.client.read.file import announce_files, open_input
from costage.client.read.scan import Scan
from costage.model.config import split_address
from costage.model.errors import ConflictError, CostageTimeoutError, IntegrityError, PathNotFoundError, UnavailableError
from costage.model.records import ClusterMap, FileLocation, ReplicaLocation, Server
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.user_api import LocatedFile, Locations
from costage.protocol.auth import tls
from costage.protocol.block.frames import MAX_EXTENT_COUNT, MAX_READ_SIZE, PieceKey
from costage.testbed import wait_until
from costage.transfer.read.stalls import StallDetector
from tests.block_servers import BlockServers, write_piece
from tests.striping import stripe_content

CONTENT = random.Random(1).randbytes(40 * BLOCK_SIZE + 777)
LAYOUT = build_layout(1, "east", {f"server{index}": 1 for index in range(4)})


class MockSession:
    site = "east"
    job_id = None
    config = types.SimpleNamespace(links=(), servers=())

    def __init__(self, servers, loop):
        self.key = object()
        self.servers = servers
        self.files = {}
        self.capability_lifetime = 60
        self.is_reachable = True
        self._loop = loop
        self._numbers = itertools.count(1)

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def start_servers(self, names):
        async def start_all():
            for name in names:
                self.servers.start_server(name)

        self.run_coroutine(start_all())

    def store_file(self, path, content, content_id=None):
        key = PieceKey(content_id or next(self._numbers), next(self._numbers))

        async def write_pieces():
            for name, blocks in stripe_content(LAYOUT, key.content_id, content).items():
                await write_piece(self.servers.get_connection(name), key, blocks.values())

        self.run_coroutine(write_pieces())
        self.set_location(path, key.content_id, len(content), (ReplicaLocation("east", key.generation, 1),))
        return key

    def delete_pieces(self, key):
        for name in LAYOUT.servers:
            self.run_coroutine(self.servers.get_admin(name).delete_pieces([key]))

    def set_location(self, path, content_id, size, replicas=(), **fields):
        grant = self.servers.authority.issue_grant("demo", content_id)
        self.files[path] = LocatedFile(path, "", FileLocation(content_id, size, grant, replicas), **fields)

    def get_ssl_context(self):
        return tls.create_client_context(self.servers.security_directory)

    def list_relay_gateways(self):
        return ()

    def call(self, request, timeout):
        if not self.is_reachable:
            time.sleep(min(timeout, 0.1))
            raise UnavailableError("LocateFiles to agent-east: connection refused")
        for path in set(request.paths) - set(self.files):
            raise PathNotFoundError(f"{path}: no such file")
        servers = {name: Server(name, "east", each.address, 1, 1e9, "") for name, each in self.servers.servers.items()}
        capability = self.servers.issue_capability("demo", self.capability_lifetime)
        return Locations([self.files[path] for path in request.paths], ClusterMap({1: LAYOUT}, servers), capability)


@pytest.fixture(scope="module")
def session(tmp_path_factory):
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    session = MockSession(BlockServers(tmp_path_factory.mktemp("servers")), loop)
    session.start_servers(LAYOUT.servers)
    session.store_file("/data/large", CONTENT)
    yield session
    session.run_coroutine(session.servers.__aexit__())
    loop.call_soon_threadsafe(loop.stop)


def count_sent_bytes(session, names=LAYOUT.servers):
    statuses = [session.run_coroutine(session.servers.get_admin(name).get_status()) for name in names]
    return sum(sum(status.sent_bytes.values()) for status in statuses)


@pytest.mark.parametrize(
    "size", [0, 1, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE + 4, 16 * BLOCK_SIZE, len(CONTENT)]
)
def test_reads_to_across_and_from_the_end_are_exact(session, size):
    expected = CONTENT[:size]
    session.store_file(f"/data/size{size}", expected)
    with open_input(session, f"/data/size{size}") as file:
        assert (file.read() == expected, file.read(1), file.tell()) == (True, b"", size)
        offset = file.seek(max(0, size - 3))
        buffer = bytearray(10)
        assert buffer[: file.readinto(buffer)] == expected[offset:]
        assert file.read_ranges([(offset, 10), (size, 1), (size + 5, 1)]) == [expected[offset:], b"", b""]
        file.seek(100, io.SEEK_END)
        assert file.read() == b""


LENGTHS = strategies.sampled_from([0, 1, 100, 4095, 4096, 70000, BLOCK_SIZE, 3 * BLOCK_SIZE + 1])
OFFSETS = strategies.builds(
    lambda block, delta: max(0, block * BLOCK_SIZE + delta),
    strategies.integers(0, 41),
    strategies.integers(-9000, 9000),
)


@settings(deadline=None, max_examples=60)
@given(
    strategies.lists(strategies.tuples(strategies.sampled_from(["read", "readline", "skip", "seek"]), LENGTHS, OFFSETS))
)
def test_file_behaves_like_a_local_one(session, operations):
    with open_input(session, "/data/large") as remote_file:
        results = [], []
        for file, file_results in zip((remote_file, io.BytesIO(CONTENT)), results, strict=True):
            for name, length, offset in operations:
                if name in ("skip", "seek"):
                    file_results.append(file.seek(length, io.SEEK_CUR) if name == "skip" else file.seek(offset))
                else:
                    file_results += [hash(getattr(file, name)(length)) for _ in range(3)]
        assert results[0] == results[1]


@settings(deadline=None, max_examples=60)
@given(strategies.lists(strategies.tuples(OFFSETS, LENGTHS)))
def test_unsorted_overlapping_and_empty_ranges_return_in_request_order(session, ranges):
    with open_input(session, "/data/large") as file:
        assert file.read_ranges(ranges) == [CONTENT[offset : offset + length] for offset, length in ranges]


@pytest.mark.parametrize(
    ("count", "length"), [(5 * MAX_EXTENT_COUNT, 10), (40, BLOCK_SIZE - 5000), (9, MAX_READ_SIZE + 1)]
)
def test_vector_reads_beyond_the_request_limits_are_split(session, count, length):
    ranges = [(index * (len(CONTENT) // count), length) for index in range(count)]
    with open_input(session, "/data/large", timeout=20) as file:
        assert file.read_ranges(ranges) == [CONTENT[offset : offset + length] for offset, length in ranges]


def get_window(file):
    return file._stream._latest_cursor.window


def test_vector_read_that_starts_before_the_scan_and_ends_after_it(session):
    with open_input(session, "/data/large") as file:
        for number in range(20, 23):
            file.pread(number * BLOCK_SIZE, BLOCK_SIZE)
        with file._stream._read_ahead.lock:
            get_window(file).shrink_window(0)  # As the budget does for another file.
        offsets = 9 * BLOCK_SIZE, 39 * BLOCK_SIZE
        assert file.read_ranges((each, 10) for each in offsets) == [CONTENT[each : each + 10] for each in offsets]


class EvictingSink:
    """Accepts all blocks, and keeps none."""

    def __init__(self):
        self.offers, self.has_pins, self.successors = {}, False, []

    def create_sink(self, *_):
        self.successors.append(EvictingSink())
        return self.successors[-1]

    def store_block(self, scan, offset, data, lead, *, is_pinned=False):
        self.offers[offset // BLOCK_SIZE] = is_pinned
        self.has_pins |= is_pinned

    def unpin_blocks(self):
        self.has_pins = False

    def discard_blocks(self, end):
        pass

    def count_stored_size(self, start, end):
        return 0


@pytest.fixture
def new_process(session, monkeypatch):
    """The read context and the read-ahead of a process with a budget of 8 blocks."""
    monkeypatch.setenv("COSTAGE_READ_AHEAD", "8MiB")
    monkeypatch.setattr(file_module, "_process_state", file_module._ProcessState())
    context, streams = file_module._process_state.get_context(session)
    return context, streams.read_ahead


@pytest.fixture
def reserved_process(session, new_process, monkeypatch):
    """The same in a job that has reserved `/data/large` at 50 MB/s. Its predictions do not expire."""
    context, read_ahead = new_process
    read_ahead.budget = BlockBudget(4 * WORKER_BUDGET)
    monkeypatch.setitem(session.files, "/data/large", replace(session.files["/data/large"], is_reserved=True))
    monkeypatch.setattr("costage.client.read.read_ahead.LOAD_AHEAD_TIME", 60.0)
    context.monitor = unittest.mock.MagicMock(rate=50e6, round_trip=0.0, version=-1, compute_slack=lambda size: 0.0)
    return read_ahead


def scan_sparsely(file, start=5000, end=40 * BLOCK_SIZE):
    for offset in range(start, end, 300_000):
        assert file.pread(offset, 100_000) == CONTENT[offset : offset + 100_000]


def test_blocks_that_a_sink_has_lost_come_from_the_buffer(session, new_process):
    with open_input(session, "/data/large", timeout=20) as file:
        file.attach_sink(factory := EvictingSink())
        chunks = [file.read(3 * BLOCK_SIZE)]
        wait_until(lambda: 5 in factory.successors[0].offers)
        buffered_block = get_window(file).find_block(5)
        assert file.pread_chunks(5 * BLOCK_SIZE, BLOCK_SIZE)[0] is buffered_block
        assert new_process[1].budget.free_size >= 0
        chunks += iter(lambda: file.read(100_000), b"")
    assert b"".join(chunks) == CONTENT


@pytest.mark.parametrize("order", [1, -1])
def test_request_that_competes_with_a_sink_counts_once_in_any_order(session, reserved_process, monkeypatch, order):
    monkeypatch.setattr(
        EvictingSink, "count_stored_size", lambda _, start, end: max(min(end, 24 << 12) - max(start, 1 << 12), 0)
    )
    with open_input(session, "/data/large", timeout=20) as file:
        reserved_process.file_order.add_sequence([file.name], [])
        reserved_process._latest_scan = Scan(-BLOCK_SIZE, 0, 0.0, BLOCK_SIZE, BLOCK_SIZE, read_size=BLOCK_SIZE)
        reserved_process.prepare_first_file(file._context, file._file, EvictingSink())
        file.attach_sink(EvictingSink())
        for offset, length in [(0, 15 << 12), (24 << 12, 1 << 12)][::order]:
            file.pread(offset, length)
        assert sum(call.args[0] for call in file._context.monitor.record_bytes.call_args_list) == 25 << 12


def test_page_that_the_kernel_requests_again_after_an_eviction_counts_once(session, reserved_process):
    with open_input(session, "/data/large", timeout=20) as file:
        file.attach_sink(EvictingSink())
        for offset, length in [(0, 25 << 12), (25 << 12, 1 << 12), (0, 1 << 12)]:
            file.pread(offset, length)
        assert sum(call.args[0] for call in file._context.monitor.record_bytes.call_args_list) == 26 << 12


def test_mount_fetches_local_runs_whole_so_that_servers_need_not_hold_them(session, reserved_process):
    with open_input(session, "/data/large", timeout=20) as file:
        file._context.monitor.rate = 5e6
        file.attach_sink(EvictingSink())
        assert file.pread(0, 4 * BLOCK_SIZE) == CONTENT[: 4 * BLOCK_SIZE]
        loaded_size = (window := get_window(file))._loaded_end * BLOCK_SIZE
        assert file.pread(4 * BLOCK_SIZE, 2 * BLOCK_SIZE) == CONTENT[4 * BLOCK_SIZE : 6 * BLOCK_SIZE]
        wait_until(lambda: window.fetched_size >= loaded_size > 16 * BLOCK_SIZE)


def test_scan_through_a_sink_reads_ahead_although_each_read_reopens_the_file(session, new_process, monkeypatch):
    """The kernel releases a handle asynchronously, so the next open may come first."""
    monkeypatch.setattr("costage.client.read.stream._REOPEN_TIME", 60.0)
    with open_input(session, "/data/large", timeout=20) as first_file:
        first_file.attach_sink(EvictingSink())
        with open_input(session, "/data/large", timeout=20) as file:
            file.attach_sink(EvictingSink())
    for offset in range(5000, 6 * BLOCK_SIZE, 300_000):
        with open_input(session, "/data/large", timeout=20) as file:
            file.attach_sink(EvictingSink())
            assert file.pread(offset, 100_000) == CONTENT[offset : offset + 100_000]
        run_coroutine(asyncio.sleep(0.01))  # The I/O thread ends the scans of a closed stream.
    wait_until(lambda: get_window(file).fetched_size > 10 * BLOCK_SIZE)


def test_next_pass_is_pinned_only_behind_the_reader_and_until_it_starts(session, reserved_process, monkeypatch):
    monkeypatch.setattr("costage.client.read.window._CLUSTER_SIZE", 10 * BLOCK_SIZE)
    announce_files(session, ["/data/large"], [], (factory := EvictingSink()).create_sink)
    wait_until(lambda: reserved_process.predicted_windows)
    with open_input(session, "/data/large", timeout=20) as file:
        file.attach_sink(EvictingSink())
        scan_sparsely(file, end=25 * BLOCK_SIZE)
        (sink,) = wait_until(lambda: factory.successors[0].successors)
        wait_until(lambda: 5 in sink.offers)
        assert max(sink.offers) < 15 and all(sink.offers.values())
        scan_sparsely(file, start=25 * BLOCK_SIZE)
    with open_input(session, "/data/large", timeout=20) as file:
        file.attach_sink(EvictingSink())
        assert sink.has_pins
        scan_sparsely(file, end=BLOCK_SIZE)
        wait_until(lambda: 39 in sink.offers)
        assert not sink.has_pins


def test_servers_load_for_the_next_pass_only_what_the_reader_has_left(session, reserved_process):
    reserved_process.file_order.add_sequence(["/data/large"], [])
    for end in (40 * BLOCK_SIZE, 40 * BLOCK_SIZE, 10 * BLOCK_SIZE):
        with open_input(session, "/data/large", timeout=20) as file:
            scan_sparsely(file, end=end)
    (window,) = reserved_process.predicted_windows.values()
    assert 0 < window._loaded_end <= 10 + LAYOUT.data_count


def test_late_timer_of_the_previous_file_predicts_no_further_pass(session, reserved_process, monkeypatch):
    monkeypatch.setattr("costage.client.read.scan._MAX_LOAD_DISTANCES", (8 * BLOCK_SIZE, 8 * BLOCK_SIZE))
    session.store_file("/data/second", CONTENT)
    reserved_process.file_order.add_sequence(["/data/large", "/data/second"], [])
    reserved_process.file_order._previous_pass_count = 3
    with open_input(session, "/data/second") as second_file, open_input(session, "/data/large") as file:
        file.attach_sink(EvictingSink())
        second_file.attach_sink(EvictingSink())
        scan_sparsely(file)
        wait_until(lambda: second_file._file in reserved_process.predicted_windows)
        second_file.pread(0, 100_000)
        with reserved_process.lock:
            cursor = file._stream._latest_cursor
            file._stream._move_windows(cursor, cursor.window.scan, cursor.target)
            assert second_file._file not in reserved_process.predicted_windows


def test_process_connects_to_the_whole_row_of_its_own_first_file(session, monkeypatch, tmp_path):
    session.store_file("/data/own", CONTENT[:100])
    session.files["/data/own"] = replace(session.files["/data/own"], is_reserved=True)
    session.set_location("/data/other", 999, 100, is_reserved=True)
    locations = session.call(types.SimpleNamespace(paths=["/data/other", "/data/own"]), 1)
    (tmp_path / "files").write_text("/data/own\n")
    monkeypatch.setenv("COSTAGE_FILE_LIST", str(tmp_path / "files"))
    monkeypatch.setattr("costage.client.read.locations._read_launch_locations", lambda _: locations)
    context, _ = file_module._ProcessState().get_context(session)
    wait_until(lambda: len(context.reader.pool._connections) == len(LAYOUT.servers))


def test_next_task_is_buffered_although_the_first_may_repeat_its_file(session, reserved_process):
    def find_window(path):
        return next(
            (each for file, each in reserved_process.predicted_windows.copy().items() if file.path == path), None
        )

    session.store_file("/data/next", CONTENT)
    session.files["/data/next"] = replace(session.files["/data/next"], is_reserved=True)
    announce_files(session, ["/data/large"], ["/data/next"], (factory := EvictingSink()).create_sink)
    wait_until(lambda: find_window("/data/large"))
    with open_input(session, "/data/large", timeout=20) as file:
        file.attach_sink(EvictingSink())
        scan_sparsely(file)
        first_block = wait_until(lambda: (window := find_window("/data/next")) and window.find_block(0))
        assert find_window("/data/large")
    announce_files(session, ["/data/next"], [], factory.create_sink)
    wait_until(lambda: len(factory.successors) == 2 and 0 in factory.successors[1].offers)
    assert not find_window("/data/large")
    with open_input(session, "/data/next", timeout=20) as file:
        file.attach_sink(EvictingSink())
        assert file.pread_chunks(0, BLOCK_SIZE)[0] is first_block


def test_task_gets_read_ahead_although_an_earlier_prediction_of_its_file_has_expired(session, reserved_process):
    with open_input(session, "/data/large") as file:
        context, remote_file = file._context, file._file
    reserved_process.file_order.add_sequence(["/data/first"], ["/data/large"])
    with reserved_process.lock:
        reserved_process._predict_window(context, remote_file, timeout=0.0)
    wait_until(lambda: not reserved_process.predicted_windows)
    reserved_process.prepare_first_file(context, remote_file, sink := EvictingSink())
    wait_until(lambda: sink.offers, 10)


def test_first_read_of_a_task_and_of_a_third_pass_needs_no_server(session, reserved_process):
    def read_predicted_file():
        window = wait_until(lambda: next(iter(read_ahead.predicted_windows.values()), None))
        first_block = wait_until(lambda: window.find_block(0))
        with open_input(session, "/data/large", timeout=20) as file:
            file.attach_sink(sink)
            assert file.pread_chunks(0, BLOCK_SIZE)[0] is first_block
            assert b"".join(iter(lambda: file.read(BLOCK_SIZE), b"")) == CONTENT

    read_ahead, sink = reserved_process, EvictingSink()
    announce_files(session, ["/data/large"], [], sink.create_sink)
    read_predicted_file()
    with open_input(session, "/data/large") as file:
        assert b"".join(iter(lambda: file.read(BLOCK_SIZE), b"")) == CONTENT
    read_predicted_file()


@pytest.mark.parametrize("region_count", [2, 4])
def test_interleaved_scans_of_one_handle_are_read_from_the_buffer(session, reserved_process, monkeypatch, region_count):
    fetch_fragments = unittest.mock.Mock(wraps=file_module.fetch_fragments)
    monkeypatch.setattr(file_module, "fetch_fragments", fetch_fragments)
    monkeypatch.setattr("costage.client.read.scan._SCAN_TIMEOUT", 60.0)
    file_module._process_state.get_context(session)[0].monitor.rate = 5e6
    region_size, step = 40 * BLOCK_SIZE // region_count, 1 << 15
    with open_input(session, "/data/large", timeout=20) as file:
        for start in range(0, region_size, step):
            for offset in range(start, 40 * BLOCK_SIZE, region_size):
                assert file.pread(offset, step) == CONTENT[offset : offset + step]
    assert fetch_fragments.call_count <= 16 * region_count


def test_handles_with_a_sink_share_the_blocks_of_a_file(session, new_process):
    with open_input(session, "/data/large") as first, open_input(session, "/data/large") as second:
        for file in (first, second):
            file.attach_sink(EvictingSink())
        for offset in range(0, 20 * BLOCK_SIZE, BLOCK_SIZE):
            assert first.pread_chunks(offset, BLOCK_SIZE)[0] is second.pread_chunks(offset, BLOCK_SIZE)[0]
        first.close()
        second.seek(20 * BLOCK_SIZE)
        assert second.read() == CONTENT[20 * BLOCK_SIZE :]
    wait_until(lambda: new_process[1].budget.free_size == new_process[1].budget.capacity)


def test_threads_share_one_handle(session):
    offsets = list(range(0, len(CONTENT), 300_000)) * 3
    with open_input(session, "/data/large") as file, ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda offset: file.pread(offset, 300_000) == CONTENT[offset : offset + 300_000], offsets))


@pytest.fixture
def measure_reads(session, monkeypatch):
    """Return a function that sums, by server, the bytes sent for the calls of `read` during which none was avoided.

    The servers share this process's GIL, so a ping can really be late.
    """
    review_request, failovers = StallDetector.review_request, []

    def record_failover(detector, now, request):
        health = request.health
        ping_delay = health.get_ping_delay(now) if health.ping_ended_at > request.sent_at else 0.0
        if has_changed := review_request(detector, now, request):
            failovers.append((health, max(now - request.sent_at, ping_delay)))
        return has_changed

    def measure_reads(read, arguments):
        sizes, call_count = Counter(), 0
        for argument in arguments:
            is_disturbed = True
            while is_disturbed:
                assert (call_count := call_count + 1) <= 5 * len(arguments), "most reads avoid a server"
                initial_sizes = {name: count_sent_bytes(session, [name]) for name in LAYOUT.servers}
                failover_count = len(failovers)
                is_disturbed = any(health.get_cost(time.monotonic()) for health, _ in failovers)
                read(argument)
                is_disturbed |= len(failovers) > failover_count
                wait_until(
                    lambda: all(
                        time.monotonic() > max(each.avoided_until, each.site.avoided_until) for each, _ in failovers
                    )
                )
            sizes.update({name: count_sent_bytes(session, [name]) - size for name, size in initial_sizes.items()})
        assert all(delay > 0.025 for _, delay in failovers), "a server was avoided although it was not late"
        return sizes

    monkeypatch.setattr(session, "key", object())
    monkeypatch.setattr(StallDetector, "review_request", record_failover)
    return measure_reads


def test_random_reads_cause_no_read_ahead(session, measure_reads):
    def read_range(_):
        # A repeated call takes a new offset, because buffered bytes would not be counted.
        file.seek(offset := next(offsets))
        assert file.read(100) + file.read(29900) == CONTENT[offset : offset + 30000]

    offsets = iter(random.Random(2).sample(range(len(CONTENT) - 30000), 1000))
    with open_input(session, "/data/large") as file:
        sizes = measure_reads(read_range, range(200))
    assert 0.8 * 200 * 30000 < sizes.total() < 1.35 * 200 * 30000


def test_readers_of_a_small_file_spread_over_its_copies_and_survive_the_loss_of_its_server(
    session, monkeypatch, measure_reads
):
    def read_as_new_worker(index):
        monkeypatch.setattr(session, "key", object())
        monkeypatch.setenv("COSTAGE_WORKER_INDEX", str(index))
        with open_input(session, "/data/hot", timeout=20) as file:
            assert file.pread(5000, 10) + file.read() == content[5000:5010] + content

    key = session.store_file("/data/hot", content := CONTENT[:200_000])
    names = [LAYOUT.get_server(key.content_id, number) for number in (0, -1)]
    sizes = measure_reads(read_as_new_worker, range(60))
    for name in names:
        assert 10 * len(content) < sizes[name] < 40 * len(content)
    session.run_coroutine(session.servers.get_admin(names[0]).delete_pieces([key]))
    for index in range(5):
        read_as_new_worker(index)


def test_timeout_names_the_servers_and_the_read_resumes_when_they_return(session):
    names = LAYOUT.servers[:2]
    for name in names:
        session.run_coroutine(session.servers.stop_server(name))
    with ThreadPoolExecutor(1) as pool:
        blocked_read = pool.submit(open_input(session, "/data/large").read)
        try:
            with pytest.raises(CostageTimeoutError, match=r"/data/large.*0.5 s.*server[01] at 127.*connect") as raised:
                open_input(session, "/data/large", timeout=0.5).read()
            assert not isinstance(raised.value, OSError) and raised.value.__cause__ is None
            assert not blocked_read.done()
        finally:
            session.start_servers(names)
        assert blocked_read.result(timeout=20) == CONTENT


def test_agent_outage_delays_only_new_lookups(session, monkeypatch):
    session.store_file("/data/new", b"abc")
    open_input(session, "/data/large").close()
    monkeypatch.setattr(session, "is_reachable", False)
    assert open_input(session, "/data/large").read(10) == CONTENT[:10]
    with pytest.raises(CostageTimeoutError, match=r"/data/new.*agent-east: connection refused"):
        open_input(session, "/data/new", timeout=0.5)
    threading.Timer(0.3, monkeypatch.undo).start()
    assert open_input(session, "/data/new").read() == b"abc"


def test_cold_file_is_announced_once_and_read_when_it_arrives(session, caplog):
    session.set_location("/data/cold", 9001, 3, wait_reason="waiting for tape", estimated_wait=90)
    threading.Timer(1.3, session.store_file, ("/data/cold", b"abc", 9001)).start()
    assert open_input(session, "/data/cold").read() == b"abc"
    assert caplog.text.count("/data/cold is not available yet: waiting for tape (about 90 s)") == 1


def test_failed_recall_ends_a_blocked_read(session):
    session.set_location("/data/bad", 9002, 3)
    file = open_input(session, "/data/bad", timeout=20)
    session.set_location("/data/bad", 9002, 3, failure="checksum mismatch on tape")
    with pytest.raises(IntegrityError, match="/data/bad: checksum mismatch on tape"):
        file.read()


def test_open_file_follows_a_refill_but_never_a_replacement(session):
    key = session.store_file("/outputs/demo/a", CONTENT[:50000])
    file = open_input(session, "/outputs/demo/a", timeout=20)
    refilled_key = session.store_file("/outputs/demo/a", CONTENT[:50000], key.content_id)
    session.delete_pieces(key)
    assert file.read(10000) == CONTENT[:10000]
    session.store_file("/outputs/demo/a", bytes(50000))
    assert open_input(session, "/outputs/demo/a").read() == bytes(50000)
    session.delete_pieces(refilled_key)
    with pytest.raises(ConflictError, match="removed or replaced"):
        file.read()


def test_expired_capability_is_renewed(session, monkeypatch):
    monkeypatch.setattr(session, "capability_lifetime", -3600)
    session.store_file("/data/expiry", b"abc")
    file = open_input(session, "/data/expiry", timeout=20)
    threading.Timer(0.3, monkeypatch.undo).start()
    assert file.read() == b"abc"


def test_capability_that_expires_during_an_agent_outage_only_delays_reads(session, monkeypatch):
    monkeypatch.setattr(session, "capability_lifetime", 0.5)
    session.store_file("/data/outage", CONTENT[:50000])
    file = open_input(session, "/data/outage")
    assert file.pread(10000, 10) == CONTENT[10000:10010]
    monkeypatch.setattr(session, "is_reachable", False)
    time.sleep(0.6)
    with pytest.raises(CostageTimeoutError, match="capability of user 'demo' expired at"):
        open_input(session, "/data/outage", timeout=1).read()
    threading.Timer(0.3, monkeypatch.undo).start()
    assert file.read() == CONTENT[:50000]


@pytest.mark.parametrize("forwarded_size", [0, 200, 5 * BLOCK_SIZE // 2])
@pytest.mark.parametrize("sends_remainder", [False, True])
def test_failover_in_mid_stream_discards_partial_and_late_data(session, monkeypatch, forwarded_size, sends_remainder):
    """A proxy in front of one server closes, or stays mute until the read has ended, after `forwarded_size` bytes."""
    server, has_read_ended, was_interrupted = session.servers.servers["server0"], asyncio.Event(), threading.Event()
    review_request = StallDetector.review_request

    def review_after_interruption(detector, now, request):
        """On a loaded machine the reader would avoid the slow proxy before it has forwarded enough."""
        if was_interrupted.is_set():
            return review_request(detector, now, request)
        request.review_at = now + 0.01
        return False

    async def forward_stream(reader, writer):
        while data := await reader.read(BLOCK_SIZE):
            writer.write(data)

    async def serve_client(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(*split_address(server.address))
        with closing(server_writer), closing(client_writer), suppress(OSError):
            requests = asyncio.create_task(forward_stream(client_reader, server_writer))
            remaining_size = forwarded_size
            while remaining_size and (data := await server_reader.read(remaining_size)):
                client_writer.write(data)
                remaining_size -= len(data)
            was_interrupted.set()
            if sends_remainder:
                await has_read_ended.wait()
                await forward_stream(server_reader, client_writer)
            requests.cancel()

    proxy = session.run_coroutine(asyncio.start_server(serve_client, "127.0.0.1", 0))
    address = f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
    monkeypatch.setitem(session.servers.servers, "server0", replace(server, address=address))
    monkeypatch.setattr(session, "key", object())
    monkeypatch.setattr(StallDetector, "review_request", review_after_interruption)
    data = open_input(session, "/data/large").read()
    assert was_interrupted.wait(10)
    proxy.get_loop().call_soon_threadsafe(has_read_ended.set)
    assert data == open_input(session, "/data/large").read() == CONTENT
    proxy.get_loop().call_soon_threadsafe(proxy.close)


def test_open_read_and_close_cycles_leak_nothing(session):
    def run_cycles(count):
        for index in range(count):
            with pytest.raises(FileNotFoundError):
                open_input(session, f"/data/missing{index}")
            file = open_input(session, "/data/large")
            file.read(2 * BLOCK_SIZE if index % 10 == 0 else 100)
            if index % 3:
                file.close()
        gc.collect()
        process = psutil.Process()
        return process.num_fds(), process.num_threads(), process.memory_info().rss

    initial, final = run_cycles(100), run_cycles(1000)
    assert all(after - before <= limit for before, after, limit in zip(initial, final, (8, 4, 40e6), strict=True))


def test_invalid_arguments_are_refused(session):
    with open_input(session, "/data/large") as file:
        for call in (lambda: file.seek(-1), lambda: file.read_ranges([(-1, 5)]), lambda: file.pread(0, -5)):
            with pytest.raises(ValueError, match="/data/large: invalid"):
                call()
    with pytest.raises(ValueError, match="closed file"):
        file.read(1)
