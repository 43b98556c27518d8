"""Self-identifying checksums of blocks and pages.

Every block travels with `TAGS_SIZE` bytes of tags, each a little-endian xxh3-64 hash:

| Field | Data block | Parity block |
| --- | --- | --- |
| 256 page tags | the hash of each page, 0 past the end | the parity of the data blocks' page tags |
| stripe tag | 0 | the parity of the data blocks' block tags |
| block tag | the hash of the data and of the fields above | the same |

The seeds derive from the content id, the block number and the page index, and xxh3 covers the length. So correct bytes
from another file or offset fail like a flipped bit, and a reconstruction is verified against the original tags.
"""

import itertools
import operator
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

from xxhash import xxh3_64_intdigest

from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE

Buffer = bytes | bytearray | memoryview

PAGES_PER_BLOCK = BLOCK_SIZE // PAGE_SIZE
TAG_SIZE = 8
PAGE_TAGS_SIZE = PAGES_PER_BLOCK * TAG_SIZE
TAGS_SIZE = PAGE_TAGS_SIZE + 2 * TAG_SIZE

_pack_identity = struct.Struct("<Qq").pack
# This lets `map` hash the pages of the largest reply without executing bytecode for each page.
_PAGE_SLICES = [slice(offset, offset + PAGE_SIZE) for offset in range(0, 4 * BLOCK_SIZE, PAGE_SIZE)]

_slice_view: Callable[[memoryview, slice], Any] = operator.getitem


class TaggedBlock(NamedTuple):
    number: int
    """The block number of `costage.model.striping.geometry`: negative for parity."""
    data: Buffer
    tags: bytes


Extent = tuple[int, int, int]
"""`(block_number, offset, length)` in bytes. It starts on a page boundary, and ends on one or at the block's end."""


def count_pages(length: int) -> int:
    return -(-length // PAGE_SIZE)


def _compute_seed(content_id: int, block_number: int) -> int:
    # The shift leaves room to add a page index without overflow.
    return xxh3_64_intdigest(_pack_identity(content_id, block_number)) >> 1


def _hash_pages(seeds: Sequence[int], pages: Iterable[memoryview]) -> bytes:
    return struct.pack(f"<{len(seeds)}Q", *map(xxh3_64_intdigest, pages, seeds))


def _compute_page_tags(seeds: Sequence[int], data: Buffer) -> bytes:
    return _hash_pages(seeds, map(_slice_view, itertools.repeat(memoryview(data)), _PAGE_SLICES))


def compute_block_tag(content_id: int, block_number: int, data: Buffer, other_tags: bytes) -> bytes:
    data_hash = xxh3_64_intdigest(data, _compute_seed(content_id, block_number))
    return xxh3_64_intdigest(other_tags, data_hash).to_bytes(TAG_SIZE, "little")


def tag_block(content_id: int, block_number: int, data: Buffer) -> TaggedBlock:
    """Tag a data block of 1 to `BLOCK_SIZE` bytes. Call it only on original data, never on a cached copy."""
    seed = _compute_seed(content_id, block_number)
    tags = _compute_page_tags(range(seed, seed + count_pages(len(data))), data)
    tags = tags.ljust(TAGS_SIZE - TAG_SIZE, b"\0")
    return TaggedBlock(block_number, data, tags + compute_block_tag(content_id, block_number, data, tags))


def verify_block(content_id: int, block: TaggedBlock) -> bool:
    """Return whether the data and all tags of a data or parity block are intact."""
    number, data, tags = block
    return len(tags) == TAGS_SIZE and tags[-TAG_SIZE:] == compute_block_tag(content_id, number, data, tags[:-TAG_SIZE])


def _compute_page_seeds(
    content_id: int, parts: Iterable[tuple[int, Iterable[tuple[int, int]]]]
) -> tuple[list[int], int]:
    """Return the seed of each page of `parts`, as `verify_pages` takes them, and their total length."""
    seeds: list[int] = []
    total_length = 0
    for block_number, runs in parts:
        block_seed = _compute_seed(content_id, block_number)
        for offset, length in runs:
            first_seed = block_seed + offset // PAGE_SIZE
            seeds += range(first_seed, first_seed - (-length // PAGE_SIZE))
            total_length += length
    return seeds, total_length


def verify_pages(
    content_id: int, parts: Iterable[tuple[int, Iterable[tuple[int, int]]]], data: Buffer, page_tags: Buffer
) -> bool:
    """Return whether `data` is the concatenated `parts`: ascending data block numbers with `(offset, length)` runs.

    Parity pages have no tags of their own.
    """
    seeds, total_length = _compute_page_seeds(content_id, parts)
    return len(data) == total_length and _compute_page_tags(seeds, data) == page_tags
