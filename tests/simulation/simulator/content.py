"""The bytes of simulated files. Disks hold references to blocks, and only a client's read produces real bytes."""

import random
from collections import Counter
from functools import lru_cache
from typing import NamedTuple

from costage.model.striping.codes import compute_parities
from costage.model.striping.geometry import (
    BLOCK_SIZE,
    PAGE_SIZE,
    count_blocks,
    get_block_extent,
    get_parity_index,
)
from costage.model.striping.tags import tag_block

_PATTERN = memoryview(random.Random(0).randbytes(2 * BLOCK_SIZE))


class StoredBlock(NamedTuple):
    size: int
    """Of the file."""
    data_count: int
    corruption: str = ""
    """`flipped` bits, or `swapped` for the same block of another file, with that file's valid tags."""


def get_block_data(content_id, size, number):
    offset = (content_id + 7919 * number) % BLOCK_SIZE
    return _PATTERN[offset : offset + get_block_extent(size, number)[1]]


def list_covered_blocks(size, data_count, parity_number):
    return range(count_blocks(size))[(-1 - parity_number) % 2**32 * data_count :][:data_count]


@lru_cache(128)
def build_block(content_id, number, stored):
    size, data_count, corruption = stored
    if corruption == "swapped":
        return build_block(content_id ^ 1, number, StoredBlock(size, data_count))
    if corruption:
        block = build_block(content_id, number, StoredBlock(size, data_count))
        data = bytearray(block.data)
        data[::PAGE_SIZE] = bytes(value ^ 1 for value in data[::PAGE_SIZE])
        return block._replace(data=data)
    if number >= 0:
        return tag_block(content_id, number, get_block_data(content_id, size, number))
    numbers = list_covered_blocks(size, data_count, number)
    blocks = [build_block(content_id, each, stored) for each in numbers]
    return compute_parities(content_id, numbers[0] // data_count, blocks, get_parity_index(number) + 1)[-1]


def is_recoverable(size, pieces):
    """Return whether the intact blocks of `pieces`, with parity, give every block of a file of `size` bytes."""
    if not size:
        return bool(pieces)
    missing, parities = set(range(count_blocks(size))), set()
    for piece in pieces:
        for number, (_, data_count, corruption) in piece.items():
            if not corruption and number >= 0:
                missing.discard(number)
            elif not corruption:
                parities.add((data_count, number))
    counts = Counter((data_count, list_covered_blocks(size, data_count, number)) for data_count, number in parities)
    while solved := [stripe for (_, stripe), count in counts.items() if 0 < len(missing.intersection(stripe)) <= count]:
        missing.difference_update(*solved)
    return not missing
