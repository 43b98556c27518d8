"""The erasure code of a stripe, which covers the blocks' data and their tags.

Parity block 0 is the XOR of the data blocks. Parity block 1 is their sum in GF(2^8), with block `n` multiplied by
`2**(n % 255)`, as in RAID 6. Those factors differ within a stripe, so any two blocks may be missing. They depend on
block numbers alone, so decoding needs no layout.
"""

import itertools
from collections.abc import Sequence

from costage.model.errors import IntegrityError
from costage.model.striping.galois import combine_buffers, invert_element, multiply_elements
from costage.model.striping.geometry import get_parity_index, get_parity_number
from costage.model.striping.tags import (
    PAGE_TAGS_SIZE,
    TAG_SIZE,
    Extent,
    TaggedBlock,
    compute_block_tag,
    count_pages,
    verify_block,
    verify_pages,
)

_FACTORS = list(itertools.accumulate([2] * 254, multiply_elements, initial=1))
_CODED_TAGS_SIZE = PAGE_TAGS_SIZE + TAG_SIZE


def _get_factor(block_number: int) -> int:
    return _FACTORS[block_number % len(_FACTORS)]


def _select_coded_tags(block: TaggedBlock) -> bytes:
    """Return the page tags, then the block tag of a data block or the stripe tag of a parity block."""
    return block.tags[:-TAG_SIZE] if block.number < 0 else block.tags[:PAGE_TAGS_SIZE] + block.tags[-TAG_SIZE:]


def compute_parities(
    content_id: int, stripe_index: int, blocks: Sequence[TaggedBlock], parity_count: int
) -> list[TaggedBlock]:
    """Return the parity blocks of a stripe, from all of its data blocks."""
    if not parity_count:
        return []
    matrix = (bytes([1] * len(blocks)), bytes(_get_factor(block.number) for block in blocks))[:parity_count]
    payloads = combine_buffers(matrix, [block.data for block in blocks], max(len(block.data) for block in blocks))
    coded_tags = combine_buffers(matrix, list(map(_select_coded_tags, blocks)), _CODED_TAGS_SIZE)
    numbers = [get_parity_number(stripe_index, index) for index in range(parity_count)]
    return [
        TaggedBlock(number, data, tags + compute_block_tag(content_id, number, data, tags))
        for number, data, tags in zip(numbers, payloads, map(bytes, coded_tags), strict=True)
    ]


def _compute_coefficients(block_number: int, others: Sequence[TaggedBlock], absent_number: int | None) -> bytes:
    """Weight the two parity equations so that their sum has `block_number` once, and `absent_number` not at all."""
    factor = _get_factor(block_number)
    if absent_number is not None:
        weight = invert_element(factor ^ _get_factor(absent_number))
        weights = multiply_elements(weight, _get_factor(absent_number)), weight
    elif any(other.number < 0 and not get_parity_index(other.number) for other in others):
        weights = 1, 0
    else:
        weights = 0, invert_element(factor)
    return bytes(
        weights[get_parity_index(number)]
        if number < 0
        else weights[0] ^ multiply_elements(weights[1], _get_factor(number))
        for number, _, _ in others
    )


def reconstruct_block(
    content_id: int, block_number: int, length: int, others: Sequence[TaggedBlock], absent_number: int | None = None
) -> TaggedBlock:
    """Return a verified data block with its original tags.

    `others` has the stripe's other data blocks and either parity block. If the data block `absent_number` is missing
    too, it has both parity blocks.
    """
    matrix = (_compute_coefficients(block_number, others, absent_number),)
    (data,) = combine_buffers(matrix, [other.data for other in others], length)
    (tags,) = combine_buffers(matrix, list(map(_select_coded_tags, others)), _CODED_TAGS_SIZE)
    block = TaggedBlock(block_number, data, bytes(tags[:PAGE_TAGS_SIZE] + bytes(TAG_SIZE) + tags[PAGE_TAGS_SIZE:]))
    if not verify_block(content_id, block):
        raise IntegrityError(f"reconstructed block {block_number} of content {content_id:016x} does not match its tag")
    return block


def reconstruct_pages(
    content_id: int, extent: Extent, others: Sequence[TaggedBlock], absent_number: int | None = None
) -> TaggedBlock:
    """Like `reconstruct_block`, but `others` and the result have only the data and the page tags of `extent`.

    A block that ends within the extent contributes the pages that it has, and one that ends before it is left out.
    """
    block_number, offset, length = extent
    matrix = (_compute_coefficients(block_number, others, absent_number),)
    (data,) = combine_buffers(matrix, [other.data for other in others], length)
    (page_tags,) = combine_buffers(matrix, [other.tags for other in others], count_pages(length) * TAG_SIZE)
    if not verify_pages(content_id, [(block_number, [(offset, length)])], data, page_tags):
        raise IntegrityError(f"reconstructed extent {extent} of content {content_id:016x} does not match its tags")
    return TaggedBlock(block_number, data, bytes(page_tags))
