"""A file's health: how many more failures its stripes survive, given the blocks that all sites hold.

Data blocks are equal at every site. A parity block is equal wherever the layouts have the same `data_count`, and any
`data_count` distinct blocks of a stripe give the others. Each piece of an empty file counts as one block.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Sequence, Set
from typing import NamedTuple

from costage.model.striping.geometry import MAX_DATA_COUNT, Layout

MAX_DECODING_ROUNDS = 4
"""A block that one site's parity gives may complete a stripe of another width elsewhere. This bounds that chain."""
DECODING_DISTANCE = MAX_DECODING_ROUNDS * MAX_DATA_COUNT
"""A reader that requests this many blocks ahead obtains every block that `is_recoverable` counts on."""


class Holding(NamedTuple):
    """What one replica has: all blocks of `layout` except those with `missing_numbers`."""

    layout: Layout
    missing_numbers: Set[int]


def map_expected_blocks(layout: Layout, content_id: int, size: int) -> dict[str, list[int]]:
    """Return the block numbers by server. The pieces of an empty file are numbered by their column."""
    pieces = layout.map_pieces(content_id, size)
    return {name: numbers or [column] for column, (name, numbers) in enumerate(pieces.items())}


def build_holding(layout: Layout, content_id: int, size: int, missing_servers: Container[str]) -> Holding:
    """Return the holding of a replica that lacks exactly its pieces on `missing_servers`."""
    names = [name for name in layout.servers if name in missing_servers]
    pieces = map_expected_blocks(layout, content_id, size) if names else {}
    return Holding(layout, {number for name in names for number in pieces.get(name, ())})


def is_recoverable(size: int, holdings: Sequence[Holding]) -> bool:
    """Return whether `holdings` together give every block of a file of `size` bytes."""
    if not (size and holdings):
        return _count_empty_pieces(holdings) > 0
    absent = {number for number in holdings[0].missing_numbers if number >= 0}
    absent.intersection_update(*(missing_numbers for _, missing_numbers in holdings[1:]))
    for _ in range(MAX_DECODING_ROUNDS):
        if not (decoded := _find_decodable_blocks(holdings, absent)):
            break
        absent -= decoded
    return not absent


def compute_margin(size: int, holdings: Sequence[Holding]) -> int:
    """Return how many more disks, at any sites, the file is certain to survive; -1 if a block is lost."""
    if not is_recoverable(size, holdings):
        return -1
    if not size:
        return _count_empty_pieces(holdings) - 1
    loss_counts = [Counter(map(layout.get_stripe_index, missing_numbers)) for layout, missing_numbers in holdings]
    replicas = list(zip(holdings, loss_counts, strict=True))

    def count_fatal_failures(number: int) -> int:
        """To lose the data block, each site must lose it, and more of its stripe than parity replaces."""
        return sum(
            max(layout.parity_count + 1 - counts[layout.get_stripe_index(number)], number not in missing_numbers)
            for (layout, missing_numbers), counts in replicas
        )

    numbers = {0}.union(*(layout.get_data_blocks(size, index) for (layout, _), counts in replicas for index in counts))
    return max(min(map(count_fatal_failures, numbers)) - 1, 0)


def _count_empty_pieces(holdings: Sequence[Holding]) -> int:
    return sum(len(layout.rows[0]) - len(missing_numbers) for layout, missing_numbers in holdings)


def _find_decodable_blocks(holdings: Sequence[Holding], absent: set[int]) -> set[int]:
    """Return those of the `absent` data blocks that lie in a stripe with a parity block for each absent one."""
    unknowns: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
    parities: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
    for layout, missing_numbers in holdings:
        for number in absent:
            index = layout.get_stripe_index(number)
            unknowns[layout.data_count, index].add(number)
            parities[layout.data_count, index].update(
                each for each in layout.list_parity_blocks(index) if each not in missing_numbers
            )
    return set().union(*(numbers for stripe, numbers in unknowns.items() if len(numbers) <= len(parities[stripe])))
