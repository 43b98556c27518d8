"""Time until remote readers are back on rate after their link drops to 5%, with another copy at a third site.

python -m benchmarks.reading.congested_link
"""

from functools import partial

from benchmarks.reading.cluster import run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import Load, Trace
from costage.testbed import Link, Server, Site, Topology

LINK_RATE = 200e6
FAULT_TIME = 5.0
DURATION = 15.0
ON_RATE_WAIT_FRACTION = 0.05


def measure_recovery_time(trace: Trace) -> float:
    """Return the end, since the fault, of the last wait that completes a second with more than 5% waiting."""
    waits = [(end - FAULT_TIME, duration) for end, duration in trace.waits if end > FAULT_TIME]
    ends = [
        end
        for end, _ in waits
        if sum(duration for other_end, duration in waits if end - 1 < other_end <= end) > ON_RATE_WAIT_FRACTION
    ]
    return max(ends, default=0.0)


def main() -> None:
    sites = (Site("near", servers=(Server(9),)), Site("far", servers=(Server(9),)), Site("compute", slots=8))
    links = (
        Link(("compute", "near"), round_trip=0.02, rate=LINK_RATE),
        Link(("compute", "far"), round_trip=0.04, rate=LINK_RATE),
    )
    recovery_times = []
    with start_cluster(Topology(sites, links)) as testbed:
        sizes = stage_dataset(testbed, ["near", "far"], file_count=8, file_size=75 * 10**6)
        for pattern, request_size in (("sequential", 2**20), ("random", 2**22), ("sparse", 2**22)):
            load = Load(sizes, 4, 25e6, DURATION, pattern, request_size)
            congest_link = partial(testbed.faults.degrade_link, "compute", "near", rate=0.05 * LINK_RATE)
            outcome = run_load(testbed, "compute", load, [(FAULT_TIME, congest_link)])
            testbed.faults.restore_link("compute", "near")
            recovery_times.append(max(map(measure_recovery_time, outcome.traces)))
            wait_time = sum(duration for _, duration in outcome.list_waits(FAULT_TIME)) / load.worker_count
            near_bytes = sum(count for name, count in outcome.sent_bytes.items() if "near" in name)
            print(
                f"{pattern}: on rate after {recovery_times[-1]:.2f} s, mean wait {wait_time:.2f} s, "
                f"{near_bytes / sum(outcome.sent_bytes.values()):.0%} of the bytes from the congested site"
            )
    print(f"back on rate within: {max(recovery_times):.2f} s")


if __name__ == "__main__":
    main()
