"""The CPU time of each step of a read by itself, with its data in the CPU's cache: the lower bounds of a profile.

python -m benchmarks.cached_reads.roofline
"""

import os
import tempfile
import timeit

from xxhash import xxh3_128_digest

from costage.model.linux import PageCacheProbe
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, tag_block, verify_block, verify_pages
from costage.testbed.tape_content import generate_content
from costage.transfer.buffers import allocate_bytes

EXTENT_PAGE_COUNT = 5
CALL_COUNT = 1000


def main() -> None:
    data = generate_content("/file", 0, BLOCK_SIZE)
    block, extent = tag_block(1, 0, data), bytearray(data[: EXTENT_PAGE_COUNT * PAGE_SIZE])
    page_tags = block.tags[: EXTENT_PAGE_COUNT * TAG_SIZE]
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(data)
        probe = PageCacheProbe(file.fileno(), BLOCK_SIZE)
        steps = {
            "block: verify": lambda: verify_block(1, block),
            "block: copy": lambda: bytearray(data),
            "block: allocate and clear": lambda: bytearray(BLOCK_SIZE),
            "block: allocate only": lambda: allocate_bytes(BLOCK_SIZE),
            "block: one page cache probe": lambda: probe.is_cached(0, BLOCK_SIZE),
            "block: the benchmark's check": lambda: xxh3_128_digest(data),
            "extent: read from the page cache": lambda: os.preadv(file.fileno(), [extent], 0, os.RWF_NOWAIT),
            "extent: verify": lambda: verify_pages(1, [(0, [(0, len(extent))])], extent, page_tags),
            "extent: the benchmark's check": lambda: xxh3_128_digest(extent),
        }
        for name, step in steps.items():
            assert step(), f"{name} failed"
            print(f"{name:34}{min(timeit.repeat(step, number=CALL_COUNT)) / CALL_COUNT * 1e6:6.1f} us")


if __name__ == "__main__":
    main()
