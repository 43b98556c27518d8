"""Peak resident memory and waiting of sequential workers, whose analysis sleeps or holds the GIL.

python -m benchmarks.reading.worker_memory
"""

from benchmarks.reading.cluster import run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import Load
from costage.model.units import format_rate
from costage.testbed import Server, Site, Topology


def main() -> None:
    sites = (Site("east", servers=(Server(9),)), Site("west", servers=(Server(2),)))
    peak_sizes = []
    with start_cluster(Topology(sites)) as testbed:
        sizes = stage_dataset(testbed, ["east"], file_count=8, file_size=300 * 10**6)
        for rate, holds_gil in ((50e6, False), (50e6, True), (200e6, False), (200e6, True)):
            outcome = run_load(testbed, "east", Load(sizes, 2, rate, duration=10.0, holds_gil=holds_gil))
            peak_sizes.append(max(trace.peak_memory for trace in outcome.traces))
            print(
                f"{format_rate(rate)} {holds_gil=}: {peak_sizes[-1] / 1e6:.0f} MB, wait {outcome.max_wait_fraction:.1%}"
            )
    print(f"peak worker memory: {max(peak_sizes) / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
