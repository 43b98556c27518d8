"""Splits test content into the tagged blocks of a replica."""

from msgspec.structs import replace

from costage.model.striping.codes import compute_parities
from costage.model.striping.geometry import get_block_size
from costage.model.striping.tags import tag_block


def remove_parity(layout):
    """Return a layout without parity, as release 0.1 stored them."""
    return replace(layout, rows=tuple(row[: layout.data_count] for row in layout.rows), parity_count=0)


def stripe_content(layout, content_id, content):
    """Return the blocks of each piece, by server name and block number."""
    pieces, block_size = {}, get_block_size(len(content))
    for stripe_index in range(layout.count_stripes(len(content))):
        blocks = [
            tag_block(content_id, number, memoryview(content)[number * block_size : (number + 1) * block_size])
            for number in layout.get_data_blocks(len(content), stripe_index)
        ]
        blocks += compute_parities(content_id, stripe_index, blocks, layout.parity_count)
        for block in blocks:
            pieces.setdefault(layout.get_server(content_id, block.number), {})[block.number] = block
    return pieces
