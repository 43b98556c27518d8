"""Latency percentiles of random reads by size, in and outside the servers' page cache, and beside a GIL-bound thread.

python -m benchmarks.reading.latency
"""

import random
import statistics
import threading
import time

import costage
from benchmarks.reading.cluster import evict_page_cache, stage_dataset, start_cluster
from costage.model.units import format_size
from costage.testbed import Server, Site, Topology
from costage.testbed.tape_content import matches_content

READ_SIZES = (100, 2**12, 2**16, 2**20, 2**23, 2**26)
MAX_READ_COUNT = 5000
MAX_DURATION = 4.0


def execute_bytecode() -> None:
    while True:
        pass


def measure_latencies(sizes: dict[str, int], read_size: int, condition: str) -> list[float]:
    if condition == "GIL-bound":
        threading.Thread(target=execute_bytecode, daemon=True).start()
    files = {path: costage.open(path) for path in sizes}
    stride = max(read_size, 2**18)
    ranges = [(path, offset) for path, size in sizes.items() for offset in range(5000, size - read_size, stride)]
    # A cold range is read only once.
    ranges = random.sample(ranges, len(ranges)) if condition == "cold" else random.choices(ranges, k=MAX_READ_COUNT)
    latencies, deadline = [], time.monotonic() + MAX_DURATION
    for path, offset in ranges[:MAX_READ_COUNT]:
        started_at = time.monotonic()
        data = files[path].pread(offset, read_size)
        latencies.append(time.monotonic() - started_at)
        if len(data) != read_size or not matches_content(path, offset, data):
            raise AssertionError(f"{path}: wrong bytes at {offset=}")
        if started_at > deadline:
            break
    return latencies


def main() -> None:
    sites = (Site("east", servers=(Server(9, rate=4e9),)), Site("west", servers=(Server(2),)))
    medians = {}
    with start_cluster(Topology(sites)) as testbed:
        sizes = stage_dataset(testbed, ["east"], file_count=4, file_size=500 * 10**6)
        print("condition  read size  count   p50 ms   p99 ms p99.9 ms")
        for condition in ("cached", "GIL-bound", "cold"):
            for read_size in READ_SIZES:
                if condition == "cold":
                    evict_page_cache(testbed)
                latencies = testbed.run_function("east", measure_latencies, sizes, read_size, condition)
                quantiles = statistics.quantiles(latencies, n=1000, method="inclusive")
                columns = " ".join(f"{quantiles[index] * 1e3:8.2f}" for index in (499, 989, 998))
                print(f"{condition:10} {format_size(read_size):>9} {len(latencies):6} {columns}", flush=True)
                medians[condition, read_size] = quantiles[499]
    print(f"median latency of a cached 4 KiB read: {medians['cached', 2**12] * 1e3:.3f} ms")


if __name__ == "__main__":
    main()
