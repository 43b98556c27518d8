"""Time until hundreds of workers, which start together, have each read the same small file from 40 servers.

python -m benchmarks.reading.hot_file
"""

from benchmarks.reading.cluster import run_load, stage_files, start_cluster
from benchmarks.reading.worker import Load
from costage.model.units import format_size
from costage.testbed import Server, Site, Topology

WORKER_COUNT = 300
FILE_SIZES = (10**4, 10**6, 3 * 10**6)


def main() -> None:
    sites = (Site("east", servers=(Server(40, rate=25e6),)), Site("west", servers=(Server(2),)))
    sizes, shares = {f"/data/conditions/{size}": size for size in FILE_SIZES}, []
    with start_cluster(Topology(sites)) as testbed:
        stage_files(testbed, ["east"], sizes)
        for path, size in sizes.items():
            load = Load({path: size}, WORKER_COUNT, rate=1e12, duration=0.0, request_size=size)
            outcome = run_load(testbed, "east", load, reserve=False)
            shares.append(max(outcome.sent_bytes.values()) / (WORKER_COUNT * size))
            duration = max(trace.duration for trace in outcome.traces)
            print(f"{format_size(size)}: last worker after {duration:.2f} s, busiest server {shares[-1]:.0%}")
    print(f"busiest server's share of the requested bytes: {max(shares):.0%}")


if __name__ == "__main__":
    main()
