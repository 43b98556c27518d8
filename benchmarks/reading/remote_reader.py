"""Rate of 50 MB/s workers across a link with a 30 ms round trip and 0.1% loss, until they fill 90% of it.

python -m benchmarks.reading.remote_reader
"""

from benchmarks.reading.cluster import run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import Load
from costage.testbed import Link, Server, Site, Topology

WORKER_RATE = 50e6
WORKER_COUNTS = (1, 4)
DURATION = 20.0
START_UP_TIME = 3.0


def main() -> None:
    link = Link(("archive", "compute"), round_trip=0.03, loss=0.001, rate=max(WORKER_COUNTS) * WORKER_RATE / 0.899)
    sites = (Site("archive", servers=(Server(5),)), Site("compute", slots=8), Site("west", servers=(Server(2),)))
    rates = []
    with start_cluster(Topology(sites, (link,))) as testbed:
        sizes = stage_dataset(testbed, ["archive"], file_count=8, file_size=150 * 10**6)
        for worker_count in WORKER_COUNTS:
            outcome = run_load(testbed, "compute", Load(sizes, worker_count, WORKER_RATE, DURATION))
            rates.append(min(trace.byte_count / trace.duration for trace in outcome.traces))
            wait_time = sum(duration for _, duration in outcome.list_waits(START_UP_TIME)) / worker_count
            print(
                f"link {worker_count * WORKER_RATE / link.rate:.0%} full: slowest worker {rates[-1] / 1e6:.1f} MB/s, "
                f"longest first read {max(trace.waits[0][1] for trace in outcome.traces):.2f} s, "
                f"mean wait after the first {START_UP_TIME:g} s {wait_time:.2f} s"
            )
    print(f"slowest worker: {min(rates) / 1e6:.1f} MB/s")


if __name__ == "__main__":
    main()
