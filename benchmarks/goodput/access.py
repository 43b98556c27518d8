"""The byte ranges that a worker reads from a file."""

import math
import random
from collections.abc import Iterator
from typing import Literal

Pattern = Literal["sequential", "random", "sparse", "scan"]
"""A scan reads a part of a file, forwards. The others read each byte once."""
Ranges = list[tuple[int, int]]
"""The (offset, length) pairs of one request."""

REQUEST_SIZE = 2**18
SPARSE_EXTENT_SIZES = (1000, 30000)
SPARSE_PASS_COUNT = 4
SCAN_RANGE_SIZES = (10_000, 200_000)
SCAN_REQUEST_SPAN = 30 * 10**6
"""ROOT's default cluster size."""


def iterate_requests(pattern: Pattern, path: str, size: int, request_size: int = REQUEST_SIZE) -> Iterator[Ranges]:
    """Yield requests that read each byte of the file once."""
    generator = random.Random(path)
    if pattern != "sparse":
        offsets = list(range(0, size, request_size))
        if pattern == "random":
            generator.shuffle(offsets)
        yield from ([(offset, min(request_size, size - offset))] for offset in offsets)
        return
    # Each pass reads a random part of the extents in ascending order, like an analysis of some branches of a tree.
    passes: list[Ranges] = [[] for _ in range(SPARSE_PASS_COUNT)]
    offset = 0
    while offset < size:
        length = min(generator.randint(*SPARSE_EXTENT_SIZES), size - offset)
        generator.choice(passes).append((offset, length))
        offset += length
    extents = [extent for extents in passes for extent in extents]
    count = max(2 * request_size // sum(SPARSE_EXTENT_SIZES), 1)
    yield from (extents[index : index + count] for index in range(0, len(extents), count))


def compute_covered_size(size: int, coverage: float) -> int:
    return math.ceil(size * coverage)


def iterate_scan_requests(seed: str, size: int, coverage: float) -> Iterator[Ranges]:
    """Yield ascending, disjoint ranges of log-uniform lengths that add up to `compute_covered_size`."""
    generator, covered_size = random.Random(seed), compute_covered_size(size, coverage)
    min_length, max_length = SCAN_RANGE_SIZES
    ranges: Ranges = []
    read_size = 0
    while read_size < covered_size:
        length = min(round(min_length * (max_length / min_length) ** generator.random()), covered_size - read_size)
        # The range lies anywhere in its own stride of `length / coverage` bytes.
        start, end = read_size * size // covered_size, (read_size + length) * size // covered_size
        ranges.append((generator.randint(start, end - length), length))
        read_size += length
        if end == size or end // SCAN_REQUEST_SPAN > start // SCAN_REQUEST_SPAN:
            yield ranges
            ranges = []
