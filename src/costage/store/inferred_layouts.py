"""Infers the layout of a replica from the blocks that the servers hold."""

from costage.model.striping.domains import MAX_SERVER_COUNT
from costage.model.striping.geometry import MAX_DATA_COUNT, Layout, count_blocks, get_parity_index
from costage.model.striping.health import Holding

HeldBlocks = dict[str, set[int]]
"""The block numbers of each piece of one replica, by server."""


def infer_holdings(site: str, content_id: int, size: int, held: HeldBlocks) -> list[Holding]:
    """Return the layouts, with the id 0, through which a copy may read the `held` blocks.

    If a data block is missing, there is one for each possible stripe width. The tags refuse what a wrong one decodes.
    """
    servers = {number: name for name, numbers in held.items() for number in numbers}
    block_count, holdings = count_blocks(size), []
    # A client chooses the size in a manifest, so the work must be bounded by what it has stored.
    if block_count > 2 * MAX_SERVER_COUNT * len(servers):
        return []
    parity_count = get_parity_index(min(servers)) + 1 if min(servers, default=0) < 0 else 0
    needs_parity = parity_count and not servers.keys() >= set(range(block_count))
    for shape in [*((count, parity_count) for count in range(MAX_DATA_COUNT, 0, -1) if needs_parity), (1, 0)]:
        layout = Layout(0, site, *shape, (tuple(f"absent/{column}" for column in range(sum(shape))),))
        numbers = {number for piece in layout.map_blocks(content_id, size).values() for number in piece}
        layout = layout.relocate_blocks(
            content_id, size, {number: servers[number] for number in numbers & servers.keys()}
        )
        is_consistent = numbers >= servers.keys() or not layout.parity_count
        if numbers and is_consistent and all(len(set(row)) == len(row) for row in layout.rows):
            holdings.append(Holding(layout, numbers - servers.keys()))
    return holdings
