"""The failure margin, against an exhaustive search with Gaussian elimination."""

import itertools
import random

import pytest

from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks
from costage.model.striping.health import build_holding, compute_margin
from costage.store.inferred_layouts import infer_holdings


def create_layout(site, server_count):
    return build_layout(1, site, {f"{site}-{index}": 1 for index in range(server_count)})


def is_solvable(layouts, content_id, size, lost_servers):
    """Each stored block is an equation over the data blocks, as a bit mask."""
    basis = []
    for layout in layouts:
        for name, numbers in layout.map_blocks(content_id, size).items():
            for number in numbers if name not in lost_servers else ():
                operands = [number] if number >= 0 else layout.get_data_blocks(size, layout.get_stripe_index(number))
                equation = sum(1 << operand for operand in operands)
                for other in basis:
                    equation = min(equation, equation ^ other)
                basis += [equation] * bool(equation)
    return len(basis) == count_blocks(size)


@pytest.mark.parametrize("server_counts", [(4,), (4, 4), (3, 5), (4, 6), (2, 9)])
def test_file_survives_every_loss_within_its_margin(server_counts):
    generator, layouts = random.Random(0), [create_layout(*pair) for pair in zip("ab", server_counts, strict=False)]
    servers = [name for layout in layouts for name in layout.servers]
    for _ in range(60):
        content_id, size = generator.getrandbits(63), generator.randint(1, 4 * BLOCK_SIZE)
        lost = set(generator.sample(servers, generator.randint(0, min(5, len(servers)))))
        margin = compute_margin(size, [build_holding(layout, content_id, size, lost) for layout in layouts])
        assert (margin >= 0) == is_solvable(layouts, content_id, size, lost)
        if len(layouts) == 1:
            assert (margin >= 0) == layouts[0].is_readable(content_id, size, lost)
        for failed in itertools.combinations(servers, margin) if margin >= 0 else ():
            assert is_solvable(layouts, content_id, size, lost.union(failed))


@pytest.mark.parametrize(
    ("size", "lost", "expected"),
    [(10**8, [], 3), (10**8, ["a-0"], 2), (10**8, ["a-0", "b-0"], 1), (10**8, ["a-0", "a-1"], 1), (0, ["a-0"], 6)],
)
def test_margin_adds_up_over_sites(size, lost, expected):
    assert compute_margin(size, [build_holding(create_layout(site, 4), 5, size, lost) for site in "ab"]) == expected


def test_recovery_infers_a_layout_with_two_parity_blocks_from_its_surviving_pieces():
    layout, size = build_layout(1, "a", {f"a-{index}": 10**9 for index in range(10)}), 150 * BLOCK_SIZE
    lost = layout.get_row(5, 0)[:2]
    held = {name: set(numbers) for name, numbers in layout.map_blocks(5, size).items() if name not in lost}
    (holding,) = [each for each in infer_holdings("a", 5, size, held) if each.layout.data_count == 8]
    assert compute_margin(size, [holding]) == 0
    assert all(holding.layout.get_server(5, number) == name for name in held for number in held[name])


@pytest.mark.parametrize("lost_count", range(4))
def test_second_parity_block_adds_one_failure_at_each_site(lost_count):
    lost = [f"a-{index}" for index in range(lost_count)]
    holdings = [build_holding(create_layout(site, 10), 5, 10**8, lost) for site in "ab"]
    assert (compute_margin(10**8, holdings[:1]), compute_margin(10**8, holdings)) == (2 - lost_count, 5 - lost_count)
