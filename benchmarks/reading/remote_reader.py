"""Rate of 50 MB/s workers across a link with a 30 ms round trip and 0.1% loss, until they fill 90% of it.

python -m benchmarks.reading.remote_reader
"""

from benchmarks.reading.cluster import run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import Load, Trace
from costage.testbed import Link, Server, Site, Topology

WORKER_RATE = 50e6
WORKER_COUNTS = (1, 4)
DURATION = 20.0
START_UP_TIME = 3.0


def compute_steady_rate(trace: Trace) -> float:
    """Return the rate after `START_UP_TIME`. A worker consumes `WORKER_RATE` whenever it does not wait."""
    wait_time = sum(min(duration, end - START_UP_TIME) for end, duration in trace.waits if end > START_UP_TIME)
    return WORKER_RATE * (1 - wait_time / (trace.duration - START_UP_TIME))


def main() -> None:
    link = Link(("archive", "compute"), round_trip=0.03, loss=0.001, rate=max(WORKER_COUNTS) * WORKER_RATE / 0.899)
    sites = (Site("archive", servers=(Server(5),)), Site("compute", slots=8), Site("west", servers=(Server(2),)))
    rates, steady_rates = [], []
    with start_cluster(Topology(sites, (link,))) as testbed:
        sizes = stage_dataset(testbed, ["archive"], file_count=8, file_size=150 * 10**6)
        for worker_count in WORKER_COUNTS:
            outcome = run_load(testbed, "compute", Load(sizes, worker_count, WORKER_RATE, DURATION))
            rates.append(min(trace.byte_count / trace.duration for trace in outcome.traces))
            steady_rates.append(min(map(compute_steady_rate, outcome.traces)))
            print(
                f"link {worker_count * WORKER_RATE / link.rate:.0%} full: slowest worker {rates[-1] / 1e6:.1f} MB/s, "
                f"longest first read {max(trace.waits[0][1] for trace in outcome.traces):.2f} s, "
                f"after the first {START_UP_TIME:g} s {steady_rates[-1] / 1e6:.2f} MB/s"
            )
    print(f"slowest worker: {min(rates) / 1e6:.1f} MB/s, and {min(steady_rates) / 1e6:.2f} MB/s after its start")


if __name__ == "__main__":
    main()
