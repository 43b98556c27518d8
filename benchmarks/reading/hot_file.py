"""Time until hundreds of workers, which start together, have each read the same small file from 40 servers.

python -m benchmarks.reading.hot_file
"""

import multiprocessing
import time
from functools import partial

import costage.client.reading
from benchmarks.reading.cluster import stage_files, start_cluster
from costage.model.units import format_size
from costage.testbed import Server, Site, Topology
from costage.testbed.tape_content import generate_content

WORKER_COUNT = 300
FILE_SIZES = (10**4, 10**6, 3 * 10**6)
START_DELAY = 8.0


def read_file(path: str, start_time: float, worker_index: int) -> float:
    with costage.open(path) as file:
        time.sleep(start_time - time.time())
        data = file.read()
    duration = time.time() - start_time
    if data != generate_content(path, 0, file.size):
        raise AssertionError(f"{path}: worker {worker_index} read wrong bytes")
    return duration


def run_workers(path: str) -> list[float]:
    with multiprocessing.get_context("fork").Pool(WORKER_COUNT) as pool:
        return pool.map(partial(read_file, path, time.time() + START_DELAY), range(WORKER_COUNT), chunksize=1)


def main() -> None:
    sites = (Site("east", servers=(Server(40, rate=25e6),)), Site("west", servers=(Server(2),)))
    sizes, shares = {f"/data/conditions/{size}": size for size in FILE_SIZES}, []
    with start_cluster(Topology(sites)) as testbed:
        stage_files(testbed, ["east"], sizes)
        for path, size in sizes.items():
            initial_traffic = testbed.get_server_traffic()
            durations = testbed.run_function("east", run_workers, path)
            sent_sizes = [
                traffic.sent_byte_count - initial_traffic[name].sent_byte_count
                for name, traffic in testbed.get_server_traffic().items()
            ]
            shares.append(max(sent_sizes) / (WORKER_COUNT * size))
            print(f"{format_size(size)}: last worker after {max(durations):.2f} s, busiest server {shares[-1]:.0%}")
    print(f"busiest server's share of the requested bytes: {max(shares):.0%}")


if __name__ == "__main__":
    main()
