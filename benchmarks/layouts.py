"""The trade-offs of the data layout on five hosts of eight disks, with the real layout builder and erasure code."""

import itertools
import os
import random
import statistics
import time
from collections import Counter, OrderedDict

from msgspec.structs import replace

from costage.model.striping.codes import compute_parities, reconstruct_block
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import tag_block

HOSTS = {f"disk-{index:02}": f"host-{index // 8}" for index in range(40)}
LAYOUT = build_layout(1, "site", dict.fromkeys(HOSTS, 20 * 10**12), hosts=HOSTS)
DISK_AND_FILE_SIZES = [(1e9, 0.5e9), (64e9, 2e9), (2e12, 2e9)]


def measure_fill_fraction(layout, disk_size, file_size, seed):
    """Return the used fraction of all disks when the first one is full."""
    generator, used_sizes = random.Random(seed), Counter()
    while True:
        fraction = used_sizes.total() / (disk_size * len(HOSTS))
        size = int(file_size * generator.uniform(0.5, 2))
        used_sizes.update(layout.compute_stored_bytes(generator.getrandbits(63), size))
        if max(used_sizes.values()) > disk_size:
            return fraction


def measure_damaged_fraction(layout, lost_count, sample_count=3000):
    generator = random.Random(0)
    samples = ((generator.getrandbits(63), set(generator.sample(list(HOSTS), lost_count))) for _ in range(sample_count))
    return statistics.fmean(not layout.is_readable(content_id, 2**31, lost) for content_id, lost in samples)


def compare_row_intervals():
    print("stripes a row | fill of 1 GB, 64 GB, 2 TB disks | 2 GiB files: disks used, damaged by 2 and 3 lost disks")
    for stripes_per_row in (1, 8, 16, 64, 256):
        layout = replace(LAYOUT, stripes_per_row=stripes_per_row)
        fills = [
            statistics.fmean(
                measure_fill_fraction(layout, *sizes, seed) for seed in range(1 if sizes[0] > 1e12 else 10)
            )
            for sizes in DISK_AND_FILE_SIZES
        ]
        width = statistics.fmean(len(layout.count_piece_blocks(content_id, 2**31)) for content_id in range(100))
        damages = [measure_damaged_fraction(layout, count) for count in (2, 3)]
        print(
            f"{stripes_per_row:13} |",
            *(f"{each:6.1%}" for each in fills),
            f"| {width:3.0f}",
            *(f"{each:6.1%}" for each in damages),
        )


def measure_miss_fraction(capacity, exponent, dataset_count=4500, job_count=200_000):
    """Return the misses of an LRU cache of `capacity` datasets under Zipf popularity: 9 PB in datasets of 2 TB."""
    weights = list(itertools.accumulate(rank**-exponent for rank in range(1, dataset_count + 1)))
    cache, misses = OrderedDict(), []
    for dataset in random.Random(0).choices(range(dataset_count), cum_weights=weights, k=job_count):
        misses.append(not cache.pop(dataset, False))
        cache[dataset] = True
        if len(cache) > capacity:
            cache.popitem(last=False)
    return statistics.fmean(misses[job_count // 2 :])


def compare_codes():
    print("code | data in 2 PB | recalled fraction of jobs at Zipf exponents 0.6, 1.0, 1.4")
    for data_count, parity_count in ((9, 0), (8, 1), (8, 2), (4, 2), (2, 2)):
        fraction = data_count / (data_count + parity_count)
        misses = (measure_miss_fraction(1000 * fraction, exponent) for exponent in (0.6, 1.0, 1.4))
        print(f" {data_count}+{parity_count} | {2 * fraction:9.2f} PB |", *(f"{each:6.1%}" for each in misses))


def measure_cpu_cost(function, size, repeat_count=200):
    started_at = time.process_time()
    for _ in range(repeat_count):
        function()
    return (time.process_time() - started_at) / (repeat_count * size / 1e9)


def time_codes():
    blocks = [tag_block(1, number, os.urandom(BLOCK_SIZE)) for number in range(8)]
    operands = blocks[2:] + compute_parities(1, 0, blocks, 2)

    def decode_two_blocks():
        return [reconstruct_block(1, number, BLOCK_SIZE, operands, 1 - number) for number in range(2)]

    assert decode_two_blocks() == blocks[:2]
    functions = {
        "encode 8+1": lambda: compute_parities(1, 0, blocks, 1),
        "encode 8+2": lambda: compute_parities(1, 0, blocks, 2),
        "decode and verify 2 blocks of 8": decode_two_blocks,
    }
    for name, function in functions.items():
        print(f"{name}: {measure_cpu_cost(function, 8 * BLOCK_SIZE):.3f} CPU-s/GB of the stripe")


if __name__ == "__main__":
    compare_row_intervals()
    compare_codes()
    time_codes()
