import random
from collections import Counter

import msgspec
import pytest
from hypothesis import given, strategies

from costage.model.striping.domains import assess_protection, build_layout, choose_shape, divide_servers, replace_server
from costage.model.striping.geometry import BLOCK_SIZE, Layout, count_blocks, get_stored_size
from tests.striping import remove_parity


def make_capacities(server_count, spread=4):
    generator = random.Random(server_count)
    return {f"server{index}": int(generator.uniform(1, spread) * 10**9) for index in range(server_count)}


LAYOUTS = [build_layout(1, "east", make_capacities(count)) for count in (1, 2, 4, 13)]
LAYOUTS += list(map(remove_parity, LAYOUTS))


@given(strategies.sampled_from(LAYOUTS), strategies.integers(0, 2**64), strategies.integers(0, 1500 * BLOCK_SIZE))
def test_prefix_sums_match_enumerated_blocks(layout, content_id, size):
    pieces = layout.map_blocks(content_id, size)
    data_blocks = sorted(number for numbers in pieces.values() for number in numbers if number >= 0)
    assert data_blocks == list(range(count_blocks(size)))
    assert all(layout.list_piece_blocks(content_id, size, name) == pieces.get(name, []) for name in layout.servers)
    assert layout.count_piece_blocks(content_id, size) == {server: len(numbers) for server, numbers in pieces.items()}
    assert layout.compute_stored_bytes(content_id, size) == {
        server: sum(get_stored_size(layout.get_block_length(size, number)) for number in numbers)
        for server, numbers in pieces.items()
    }


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 9, 17, 40])
@pytest.mark.parametrize("spread", [1, 4, 10])
def test_one_dataset_can_fill_90_percent_of_unequal_servers(server_count, spread):
    capacities = make_capacities(server_count, spread)
    layout = msgspec.structs.replace(build_layout(7, "east", capacities), stripes_per_row=1)
    generator = random.Random(1)
    used_bytes = Counter()
    usable_size = sum(capacities.values())
    if (server_count, spread) == (3, 4):
        usable_size = 3 * min(capacities.values())  # Each 2+1 stripe needs the smallest server.
    while used_bytes.total() < 0.9 * usable_size:
        size = int(generator.lognormvariate(16, 1))
        used_bytes.update(layout.compute_stored_bytes(generator.getrandbits(64), size))
    assert all(used_bytes[server] <= capacity for server, capacity in capacities.items())


@pytest.mark.parametrize(("server_count", "shape"), [(1, (1, 0)), (2, (1, 1)), (4, (3, 1)), (9, (8, 1)), (40, (8, 2))])
def test_equal_servers_share_reads_equally(server_count, shape):
    layout = build_layout(1, "east", make_capacities(server_count, spread=1))
    assert (layout.data_count, layout.parity_count) == shape
    assert all(len(set(row)) == sum(shape) for row in layout.rows)
    assert max(layout.read_shares.values()) <= 1.04 / server_count
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(layout), type=Layout) == layout


def test_replacement_spreads_over_survivors_and_moves_no_other_cell():
    capacities = make_capacities(40, spread=1)
    layout = build_layout(1, "east", capacities)
    assert "server0" in layout.servers
    repaired = replace_server(layout, "server0", capacities)
    cells = zip(sum(layout.rows, ()), sum(repaired.rows, ()), strict=True)
    moves = [(old, new) for old, new in cells if old != new]
    assert {old for old, _ in moves} == {"server0"}
    assert len({new for _, new in moves}) == 39
    assert "server0" not in repaired.servers
    assert all(len(set(row)) == 10 for row in repaired.rows)


def test_row_without_candidate_stays_degraded():
    capacities = make_capacities(4, spread=1)
    layout = build_layout(1, "east", capacities)
    assert replace_server(layout, "server0", capacities) == layout
    assert layout.is_readable(5, 10 * BLOCK_SIZE, {"server0"})
    assert not layout.is_readable(5, 10 * BLOCK_SIZE, {"server0", "server1"})
    assert layout.is_readable(5, 1, set(layout.get_row(5, 0)[1:]))


@given(strategies.integers(BLOCK_SIZE, 40 * BLOCK_SIZE))
def test_parity_adds_at_most_a_quarter_to_a_file_of_one_mebibyte_or_more(size):
    layout = Layout(1, "east", 8, 1, (tuple("abcdefghi"),))
    assert sum(layout.get_block_length(size, number) for number in layout.map_blocks(0, size)["i"]) <= size / 4


def make_hosts(disk_counts):
    hosts = {f"host{host}-{disk}": f"host{host}" for host, count in enumerate(disk_counts) for disk in range(count)}
    return dict.fromkeys(hosts, 20 * 10**12), hosts


@pytest.mark.parametrize(
    ("disk_counts", "shape", "survives_host"),
    [
        ([8] * 5, (8, 2), True),
        ([4] * 4, (6, 2), True),
        ([4] * 3, (4, 2), True),
        ([6] * 2, (2, 2), True),
        ([2] * 3, (4, 2), True),
        ([12, 8, 4, 4, 4], (5, 2), True),
        ([12], (8, 2), False),
        ([4], (3, 1), False),
        ([23, 1], (8, 2), False),
    ],
)
def test_shape_follows_the_hosts(disk_counts, shape, survives_host):
    capacities, hosts = make_hosts(disk_counts)
    layout = build_layout(1, "east", capacities, hosts=hosts)
    assert (layout.data_count, layout.parity_count) == shape
    assert all(max(Counter(map(hosts.get, row)).values()) <= shape[1] for row in layout.rows) == survives_host
    assert assess_protection(layout, hosts) == (shape[1], survives_host)
    data_fraction = len(layout.rows) * shape[0] / max(Counter(sum(layout.rows, ())).values())
    assert data_fraction * 20e12 >= 0.97 * choose_shape(capacities, hosts).data_capacity
    assert assess_protection(replace_server(layout, "host0-0", capacities, hosts), hosts) == (shape[1], survives_host)


def test_every_layout_of_twenty_large_hosts_survives_a_host():
    capacities, hosts = make_hosts([24] * 20)
    groups = divide_servers(capacities, hosts)
    assert sorted(name for group in groups for name in group) == sorted(capacities)
    assert {choose_shape(group, hosts)[:3] for group in groups} == {(8, 2, 2)}


def test_large_file_changes_row_every_128_mebibytes_and_is_read_in_runs_of_16():
    layout, size = build_layout(1, "east", make_hosts([8] * 5)[0]), 2048 * BLOCK_SIZE
    rows = [layout.get_row(7, index) for index in range(layout.count_stripes(size))]
    assert list(Counter(rows).values()) == [16] * 16
    run = layout.get_run(size, 70)
    assert run == range(64, 80)
    assert {name: len(numbers) for name, numbers in layout.map_blocks(7, size, run).items()} == dict.fromkeys(
        rows[64], 16
    )
