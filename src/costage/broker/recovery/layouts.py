"""Finds the layout of a replica from the blocks that the servers hold."""

from collections.abc import Iterable

from costage.model.health import Holding
from costage.model.layout import MAX_DATA_COUNT, MAX_SERVER_COUNT, Layout, count_blocks, get_parity_number

HeldBlocks = dict[str, set[int]]
"""The block numbers of each piece of one replica, by server."""


def is_piece_in_layout(layout: Layout, content_id: int, server_name: str, block_numbers: list[int]) -> bool:
    return all(
        (number >= 0 or layout.parity_count) and layout.get_server(content_id, number) == server_name
        for number in block_numbers
    )


def find_layout(layouts: Iterable[Layout], content_id: int, size: int, held: HeldBlocks) -> Layout | None:
    """Return one of `layouts` under which the `held` blocks are a readable replica."""
    if not held or sum(map(len, held.values())) < count_blocks(size):
        return None
    degraded_layout = None
    for layout in sorted(layouts, key=lambda layout: -layout.parity_count):
        pieces = layout.map_blocks(content_id, size)
        if not (deviating := {name for name, numbers in pieces.items() if held.get(name) != set(numbers)}):
            return layout
        if layout.is_readable(content_id, size, deviating):
            degraded_layout = layout
    return degraded_layout


def infer_holdings(site: str, content_id: int, size: int, held: HeldBlocks) -> list[Holding]:
    """Return the layouts, with the id 0, through which a copy may read the `held` blocks.

    If a data block is missing, there is one for each possible stripe width. The tags refuse what a wrong one decodes.
    """
    servers = {number: name for name, numbers in held.items() for number in numbers}
    block_count, holdings = count_blocks(size), []
    # A client chooses the size in a manifest, so the work must be bounded by what it has stored.
    if block_count > 2 * MAX_SERVER_COUNT * len(servers):
        return []
    needs_parity = min(servers, default=0) < 0 and not servers.keys() >= set(range(block_count))
    for data_count, parity_count in [*((count, 1) for count in range(MAX_DATA_COUNT, 0, -1) if needs_parity), (1, 0)]:
        stripes = [
            [*range(start, start + data_count), *[get_parity_number(index)] * parity_count]
            for index, start in enumerate(range(0, block_count, data_count))
        ]
        rows = [tuple(servers.get(number, f"absent/{number}") for number in stripe) for stripe in stripes]
        if rows and all(len(set(row)) == len(row) for row in rows) and -min(servers, default=0) <= len(rows):
            rotated_rows = tuple(rows[(index - content_id) % len(rows)] for index in range(len(rows)))
            numbers = {number for stripe in stripes for number in stripe if number < block_count}
            holdings.append(Holding(Layout(0, site, data_count, parity_count, rotated_rows), numbers - servers.keys()))
    return holdings
