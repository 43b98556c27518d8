"""Synthetic file content that is generated at the speed of memcpy and checked at the speed of memcmp.

Each 256 KiB segment of a file is a slice of one seeded random pool, at a start index hashed from the path and the
segment's index. Bytes from a wrong file or offset therefore differ, except with probability 2^-21 a segment.
"""

import random
from collections.abc import Iterator

import xxhash

CONTENT_FUNCTION = f"{__name__}:generate_content"
_SEGMENT_SIZE = 2**18
_START_COUNT = 2**21
_POOL = random.Random(0).randbytes(_START_COUNT + _SEGMENT_SIZE)
_POOL_VIEW = memoryview(_POOL)


def _iterate_slices(path: str, offset: int, length: int) -> Iterator[tuple[int, int]]:
    """Yield the (start, length) slices of the pool that make up the range."""
    key = path.encode()
    while length > 0:
        segment_index, segment_offset = divmod(offset, _SEGMENT_SIZE)
        slice_length = min(length, _SEGMENT_SIZE - segment_offset)
        yield xxhash.xxh3_64_intdigest(b"%d %b" % (segment_index, key)) % _START_COUNT + segment_offset, slice_length
        offset += slice_length
        length -= slice_length


def generate_content(path: str, offset: int, length: int) -> bytes:
    return b"".join(_POOL_VIEW[start : start + count] for start, count in _iterate_slices(path, offset, length))


def matches_content(path: str, offset: int, data: bytes | bytearray | memoryview) -> bool:
    """Return whether `data == generate_content(path, offset, len(data))`, without a copy."""
    remainder = memoryview(data)
    for start, count in _iterate_slices(path, offset, len(remainder)):
        if not _POOL.startswith(remainder[:count], start):
            return False
        remainder = remainder[count:]
    return True
