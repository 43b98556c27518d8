import math
import random

import pytest

from costage.client.read.ranges import iterate_batches, plan_parts
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE, count_blocks, get_parity_number
from costage.transfer.read.parts import WHOLE_BLOCK, Fetch
from tests.simulation.read_simulator import CONTENT, ReadSimulator

ALL_BLOCKS = [(number, WHOLE_BLOCK) for number in range(count_blocks(len(CONTENT)))]
PAGES = (3, ((0, PAGE_SIZE), (8 * PAGE_SIZE, 2 * PAGE_SIZE)))
FAULTS = ["killed", "mute", "erased", "denying", "corrupt"]


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("key", [ALL_BLOCKS[3], ALL_BLOCKS[-1], PAGES, (16, PAGES[1]), (20, ((4096, 904),))])
def test_one_faulty_server_costs_under_100_ms(fault, key):
    simulator = ReadSimulator({"east": 12})
    simulator.get_server(key[0]).fault = fault
    assert simulator.read_parts([key]) < 0.1
    assert simulator.get_server(key[0]).corruption_reports == ([key[0]] if fault == "corrupt" else [])


@pytest.mark.parametrize("server_count", [4, 12])
@pytest.mark.parametrize("key", [ALL_BLOCKS[3], PAGES])
def test_earlier_stall_of_the_whole_site_does_not_prolong_the_wait_for_a_mute_server(server_count, key):
    simulator = ReadSimulator({"east": server_count})
    for server in simulator.servers.values():
        server.idle_at = 2.0
    assert simulator.read_parts(ALL_BLOCKS) >= 2
    simulator.get_server(key[0]).fault = "mute"
    assert simulator.read_parts([key]) < 0.5


def test_corrupt_parity_pages_are_reported_and_never_returned():
    simulator = ReadSimulator({"east": 12})
    simulator.get_server(3).fault = "killed"
    parity_numbers = [get_parity_number(0, index) for index in range(2)]
    for number in parity_numbers:
        simulator.get_server(number).fault = "corrupt"
    assert simulator.read_parts([PAGES], timeout=1) == math.inf
    assert all(simulator.get_server(number).corruption_reports == [number] for number in parity_numbers)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("other_number", [5, get_parity_number(0), get_parity_number(0, 1)])
@pytest.mark.parametrize("key", [ALL_BLOCKS[3], PAGES])
def test_second_parity_block_replaces_a_second_faulty_server(fault, other_number, key):
    simulator = ReadSimulator({"east": 12})
    simulator.get_server(3).fault, simulator.get_server(other_number).fault = "killed", fault
    assert simulator.read_parts([key], timeout=1) < 0.2


def test_two_damaged_replicas_complete_each_other():
    simulator = ReadSimulator({"east": 12, "west": 4})
    for replica_index, block_number in [(0, 0), (0, 1), (1, 0), (1, 2)]:
        simulator.get_server(block_number, replica_index).fault = "erased"
    assert simulator.read_parts(ALL_BLOCKS[:1]) < 1


@pytest.mark.parametrize("fault", FAULTS)
def test_read_blocks_until_any_copy_returns(fault):
    simulator = ReadSimulator({"east": 4, "west": 4})
    for server in simulator.servers.values():
        server.fault = fault
    read, delivered = simulator.create_read()
    simulator.planner.request_parts(0.0, read, [(PAGES, 0.0)])
    assert not simulator.run_until(lambda: delivered, timeout=100)
    assert simulator.get_server(3).name in simulator.planner.describe_delay(simulator.file)
    simulator.get_server(3, replica_index=1).fault = None
    assert simulator.run_until(lambda: delivered, timeout=8)


def test_slow_server_is_avoided_without_extra_bytes_and_used_again_after_recovery():
    simulator = ReadSimulator({"east": 9})
    straggler = simulator.get_server(3)
    straggler.rate /= 10
    durations = [simulator.read_parts(ALL_BLOCKS[:8]) for _ in range(30)]
    assert max(durations[2:]) < 1.1 * BLOCK_SIZE / 100e6
    assert sum(server.sent_bytes for server in simulator.servers.values()) < 1.02 * 240 * BLOCK_SIZE
    straggler.rate *= 10
    simulator.run_until(lambda: False, timeout=10)
    straggler.sent_bytes = 0
    for _ in range(10):
        simulator.read_parts(ALL_BLOCKS[:8])
    assert straggler.sent_bytes >= 9 * BLOCK_SIZE


def scan_blocks(simulator, keys, before_reads=lambda: None):
    """Load the blocks of `keys`, and read them a second later."""
    read, delivered = simulator.create_read()
    simulator.planner.set_window(read, range(len(keys)))
    simulator.planner.load_blocks(simulator.now, read, {number: simulator.now + 1 for number, _ in keys})
    simulator.run_until(lambda: False, timeout=1)
    before_reads()
    simulator.planner.request_parts(simulator.now, read, [(key, simulator.now) for key in keys])
    assert simulator.run_until(lambda: delivered == set(keys), timeout=0.1)
    simulator.planner.close_read(read)
    assert not (read.parts or read.plan.loads or read.plan.routes or read.plan.deadlines)


@pytest.mark.parametrize("fault", ["killed", "mute", "erased"])
@pytest.mark.parametrize("failed_numbers", [(), (3,), (3, 5), (3, get_parity_number(0))])
def test_scan_loads_and_reads_exactly_k_blocks_of_each_stripe(fault, failed_numbers):
    simulator = ReadSimulator({"east": 10})
    for number in failed_numbers:
        simulator.get_server(number).fault = fault
    scan_blocks(simulator, ALL_BLOCKS[:16])
    assert sum(server.sent_bytes for server in simulator.servers.values()) == 16 * BLOCK_SIZE
    for server in simulator.servers.values():
        assert server.sent_bytes == BLOCK_SIZE * sum(map(len, server.loads))
        assert len(server.loads) <= 1 + len(failed_numbers)


def test_scan_survives_the_loss_of_a_server_that_has_loaded_its_run():
    simulator = ReadSimulator({"east": 10})
    scan_blocks(simulator, ALL_BLOCKS, lambda: setattr(simulator.get_server(3), "fault", "killed"))


@pytest.mark.parametrize("runs", [WHOLE_BLOCK, PAGES[1]])
def test_scan_leaves_a_slow_disk_that_has_dropped_its_loaded_run(runs):
    def slow_down_disk():
        straggler.rate, straggler.disk_delay = 0.3 * straggler.rate, 1.0
        simulator.planner.handle_rate_report(simulator.now, straggler, straggler.rate)

    simulator = ReadSimulator({"east": 10})
    straggler = simulator.get_server(3)
    scan_blocks(simulator, [(number, runs) for number in range(8)], slow_down_disk)


def list_route_servers(read, number):
    return {source.server_name for source in read.plan.routes[number].sources}


@pytest.mark.parametrize("slow_rate", [20e6, 1e3])
def test_brief_stall_moves_no_read_to_a_slow_or_failed_disk(slow_rate):
    simulator = ReadSimulator({"east": 10})
    slow_servers = [simulator.get_server(get_parity_number(0, index)) for index in range(2)]
    for server in slow_servers:
        server.rate = slow_rate
        simulator.planner.handle_rate_report(0.0, server, slow_rate)
    simulator.get_server(3).idle_at = 0.1
    assert simulator.read_parts([PAGES]) < 0.11 and simulator.read_parts([PAGES]) < 0.01
    assert not any(server.sent_bytes for server in slow_servers)


@pytest.mark.parametrize(("stall_time", "has_moved"), [(0.1, False), (2.0, True)])
def test_later_loads_leave_a_silent_server_only_once_its_stall_is_long(stall_time, has_moved):
    simulator = ReadSimulator({"east": 10})
    read, server = simulator.create_read()[0], simulator.get_server(3)
    simulator.planner.load_blocks(0.0, read, dict.fromkeys(range(8), 2.0))
    simulator.run_until(lambda: False, timeout=0.01)
    server.idle_at = stall_time
    assert simulator.read_parts([PAGES]) < 0.1
    simulator.run_until(lambda: False, timeout=0.3)
    assert (server.name not in list_route_servers(read, 3)) == has_moved


def test_reports_of_a_general_slowdown_move_no_further_loads():
    simulator = ReadSimulator({"east": 10})
    read, moved_counts = simulator.create_read()[0], []
    for number in range(8):
        simulator.planner.load_blocks(0.0, read, dict.fromkeys(range(16), 1.0))
        simulator.planner.take_commands()
        simulator.planner.handle_rate_report(0.0, simulator.get_server(number), 1e6)
        moved_counts.append(len(simulator.planner.take_commands().cancellations))
    simulator.planner.handle_rate_report(0.0, simulator.get_server(0), 100e6)
    assert moved_counts == [1, 1, 0, 0, 0, 0, 0, 0] and not simulator.planner.take_commands().requests


def test_rate_report_moves_pending_loads_to_parity_before_any_reply():
    simulator = ReadSimulator({"east": 10})
    read, straggler = simulator.create_read()[0], simulator.get_server(3)
    simulator.planner.load_blocks(0.0, read, dict.fromkeys(range(8), 1.0))
    simulator.planner.take_commands()
    simulator.planner.handle_rate_report(0.0, straggler, 0.3 * straggler.rate)
    commands = simulator.planner.take_commands()
    assert [load.server for load in commands.cancellations] == [straggler]
    assert [source.block_number < 0 for load in commands.requests for source in load.sources] == [True]


@pytest.mark.parametrize("runs", [WHOLE_BLOCK, PAGES[1]])
def test_disk_that_reports_a_low_rate_gets_no_further_load_or_read(runs):
    simulator, keys = ReadSimulator({"east": 10}), [(number, runs) for number in range(16)]
    (straggler := simulator.get_server(3)).rate *= 0.4
    scan_blocks(simulator, keys)
    straggler.loads, straggler.sent_bytes = [], 0
    scan_blocks(simulator, keys)
    assert not straggler.loads and not straggler.sent_bytes


@pytest.mark.parametrize("fault", ["killed", "mute", "erased"])
def test_random_reads_around_a_failed_server_fetch_only_their_pages_of_k_blocks(fault):
    simulator, length, expected_size = ReadSimulator({"east": 12}), BLOCK_SIZE // 8, 0
    simulator.get_server(3).fault = fault
    for offset in random.Random(0).sample(range(0, 8 * BLOCK_SIZE, length), 64):
        assert simulator.read_parts([(offset // BLOCK_SIZE, ((offset % BLOCK_SIZE, length),))]) < 0.1
        expected_size += length * (8 if offset // BLOCK_SIZE == 3 else 1)
        assert sum(server.sent_bytes for server in simulator.servers.values()) == expected_size


def test_uniform_slowdown_does_not_multiply_the_load():
    simulator = ReadSimulator({"east": 12})
    for server in simulator.servers.values():
        server.rate = 1e6
    for key in ALL_BLOCKS[:20] * 15:
        assert simulator.read_parts([key]) < 5
    assert sum(server.sent_bytes for server in simulator.servers.values()) < 1.2 * 300 * BLOCK_SIZE


def test_reads_leave_a_congested_link_stay_away_and_return_after_its_recovery():
    def count_fallback_bytes():
        return sum(server.sent_bytes for server in simulator.servers.values() if server.site == "north")

    simulator = ReadSimulator({"west": 9, "north": 4})
    keys = [(number, ((0, 64 * PAGE_SIZE),)) for number in range(8)]
    assert max(simulator.read_parts(keys) for _ in range(5)) < 0.15
    assert not count_fallback_bytes()
    simulator.link_rates["west"] = 1e6
    durations = [simulator.read_parts(keys) for _ in range(300)]
    assert durations[0] < 1 and max(durations[2:]) < 0.15
    simulator.link_rates.clear()
    simulator.run_until(lambda: False, timeout=20)
    for _ in range(60):
        simulator.read_parts(keys)
    byte_count = count_fallback_bytes()
    simulator.read_parts(keys)
    assert count_fallback_bytes() == byte_count


def test_read_ahead_on_a_saturated_link_wastes_no_bytes_and_obeys_the_in_flight_limit():
    simulator = ReadSimulator({"west": 9})
    simulator.link_rates["west"] = 2e6
    read, delivered = simulator.create_read()
    read.in_flight_limit = 2
    simulator.planner.set_window(read, range(len(ALL_BLOCKS)))
    simulator.planner.request_parts(0.0, read, [(key, 0.4 * key[0]) for key in ALL_BLOCKS])
    assert not simulator.run_until(lambda: sum(isinstance(each, Fetch) for each in simulator.active_requests) > 2, 0.2)
    assert simulator.run_until(lambda: len(delivered) == len(ALL_BLOCKS), timeout=1.1 * len(CONTENT) / 2e6)


def draw_keys(generator):
    if generator.random() < 0.3:
        first = generator.randrange(len(ALL_BLOCKS))
        return ALL_BLOCKS[first : first + generator.randint(1, 4)]
    offsets = [generator.randrange(len(CONTENT)) for _ in range(generator.randint(1, 20))] + [len(CONTENT) - 10]
    (fragments,) = iterate_batches([(offset, min(30000, len(CONTENT) - offset)) for offset in offsets], BLOCK_SIZE)
    return plan_parts(fragments, len(CONTENT))[0]


@pytest.mark.parametrize("seed", range(100))
def test_random_faults_delay_reads_but_leave_no_wrong_byte_and_no_state(seed):
    generator = random.Random(seed)
    server_counts = generator.choice([{"east": 1}, {"east": 2}, {"east": 12}, {"east": 4, "west": 12}])
    simulator = ReadSimulator(server_counts)
    planner, reads = simulator.planner, []
    for _ in range(15):
        server = generator.choice(list(simulator.servers.values()))
        server.fault, server.rate = generator.choice([None, None, *FAULTS]), generator.choice([2e6, 100e6])
        read, delivered = simulator.create_read()
        keys = draw_keys(generator)
        if keys[0][1] == WHOLE_BLOCK:
            planner.set_window(read, range(keys[0][0], keys[0][0] + generator.randint(4, 12)))
        if seed % 2:
            planner.load_blocks(simulator.now, read, {number: simulator.now for number, _ in keys})
        planner.request_parts(simulator.now, read, [(key, simulator.now + generator.choice([0, 2])) for key in keys])
        reads.append((read, delivered, set(keys)))
        simulator.run_until(lambda: False, timeout=generator.choice([0.001, 0.02, 0.1, 1.0]))
        if generator.random() < 0.2:
            planner.close_read(reads.pop(generator.randrange(len(reads)))[0])
    for server in simulator.servers.values():
        server.fault = None
    assert simulator.run_until(lambda: all(delivered == keys for _, delivered, keys in reads), timeout=60)
    for read, *_ in reads:
        planner.close_read(read)
        assert not read.parts
    assert simulator.run_until(lambda: not simulator.active_requests and planner.next_tick_at == math.inf, timeout=60)
    assert not any(read.in_flight_count for read, *_ in reads)


def test_brief_delay_of_the_other_site_does_not_return_a_reader_to_a_congested_link():
    simulator = ReadSimulator({"west": 9, "north": 9})
    keys = [(number, ((0, 2**19),)) for number in range(10)]
    simulator.link_rates["west"] = 10e6
    for _ in range(3):
        simulator.read_parts(keys)
    simulator.run_until(lambda: not simulator.active_requests, 1.0)
    sent_bytes = [server.sent_bytes for server in simulator.servers.values() if server.site == "west"]
    simulator.planner.routes.servers["north0"].site.delay = 0.2
    simulator.read_parts(keys)
    assert [server.sent_bytes for server in simulator.servers.values() if server.site == "west"] == sent_bytes


@pytest.mark.parametrize("fault", ["killed", "mute", "erased", "slow"])
@pytest.mark.parametrize("failed_numbers", [(3,), (3, 5), (3, get_parity_number(0))])
def test_remote_reads_around_failed_servers_move_no_operand_over_the_link(fault, failed_numbers):
    simulator, keys = ReadSimulator({"west": 10}), [(number, PAGES[1]) for number in range(16)]
    for server in map(simulator.get_server, failed_numbers):
        server.fault, server.rate = (None, 0.2 * server.rate) if fault == "slow" else (fault, server.rate)
    assert simulator.read_parts(keys) < 1.5
    for server in simulator.servers.values():
        server.sent_bytes = 0
    assert simulator.read_parts(keys) < 0.15
    assert sum(server.sent_bytes for server in simulator.servers.values()) == 16 * 3 * PAGE_SIZE


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("key", [ALL_BLOCKS[3], PAGES])
def test_remote_reader_finds_the_operand_that_makes_a_decoding_fail(fault, key):
    simulator = ReadSimulator({"west": 10})
    simulator.get_server(3).fault, simulator.get_server(5).fault = "killed", fault
    assert simulator.read_parts([key]) < 1.5
    assert simulator.get_server(5).corruption_reports == [5] * (fault == "corrupt")


@pytest.mark.parametrize(("server_count", "erased_numbers"), [(5, [3]), (12, [3]), (12, [3, 5])])
def test_retries_of_a_missing_block_discard_no_operands_on_a_slow_link(server_count, erased_numbers):
    simulator = ReadSimulator({"west": server_count})
    simulator.link_rates["west"] = 1e6
    for number in erased_numbers:
        simulator.get_server(number).fault = "erased"
    assert simulator.read_parts(ALL_BLOCKS) < 2 * len(CONTENT) / 1e6


def read_whole_stripes(simulator, keys):
    """Return the duration of a sequential read that needs all of `keys` at once."""
    read, delivered = simulator.create_read()
    read.plan.is_dense, started_at = True, simulator.now
    simulator.planner.set_window(read, range(len(keys)))
    simulator.planner.load_blocks(started_at, read, dict.fromkeys(range(len(keys)), started_at))
    assert read.fetches_whole_stripes
    simulator.planner.request_parts(started_at, read, [(key, started_at) for key in keys])
    assert simulator.run_until(lambda: delivered == set(keys), timeout=60)
    return simulator.now - started_at


def test_mirror_repeats_no_bytes_on_a_congested_link():
    simulator = ReadSimulator({"west": 2})
    simulator.link_rates["west"] = 2e6
    read_whole_stripes(simulator, ALL_BLOCKS[:4])
    assert sum(server.sent_bytes for server in simulator.servers.values()) == 4 * BLOCK_SIZE


@pytest.mark.parametrize(("is_congested", "limit"), [(False, 0.6), (True, 1.9)])
def test_mirror_replaces_a_mute_server(is_congested, limit):
    simulator = ReadSimulator({"west": 2})
    (server := simulator.get_server(0)).fault = "mute"
    if is_congested:
        simulator.planner.routes.get_health(server).site.avoided_until = 20.0
    assert read_whole_stripes(simulator, ALL_BLOCKS[:1]) < limit
