"""Waiting of reserved workers while unpaced best-effort readers use the same servers, and the same link."""

import argparse
import itertools
import time

from benchmarks.reading.cluster import START_DELAY, run_load, stage_dataset, start_cluster
from benchmarks.reading.straggler import REQUEST_SIZES
from benchmarks.reading.worker import Load, run_workers
from costage.testbed import LinkConditions, Server, Site, Topology

SERVER_COUNT, SERVER_RATE = 9, 50e6
LINK_RATE = 200e6
BOTTLENECKS = {"servers": ("east", SERVER_COUNT * SERVER_RATE), "link": ("north", LINK_RATE)}
"""The site of all readers, and the capacity that they share. North has no cache."""
# The greedy readers start this long before the reserved workers, and end as long after them.
_OVERLAP_TIME = 4.0


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.greedy_readers", description=__doc__)
    parser.add_argument("--bottlenecks", nargs="+", choices=BOTTLENECKS, default=list(BOTTLENECKS))
    parser.add_argument("--patterns", nargs="+", choices=REQUEST_SIZES, default=["sequential", "sparse"])
    parser.add_argument("--load", type=float, default=0.6, help="the reserved fraction of the capacity")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--greedy-readers", type=int, default=16)
    parser.add_argument("--no-reservation", action="store_true", help="shows what the reservation prevents")
    parser.add_argument("--duration", type=float, default=30.0)
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    sites = (Site("east", 0, (Server(SERVER_COUNT, rate=SERVER_RATE),)), Site("west", 0, (Server(),)), Site("north", 1))
    wait_fractions = []
    with start_cluster(Topology(sites, default_link=LinkConditions(rate=LINK_RATE))) as testbed:
        sizes = stage_dataset(testbed, ["east"], file_count=6, file_size=200 * 10**6)
        for _, bottleneck, pattern in itertools.product(range(options.repeats), options.bottlenecks, options.patterns):
            site, capacity = BOTTLENECKS[bottleneck]
            greedy_load = Load(sizes, options.greedy_readers, 1e12, options.duration + 2 * _OVERLAP_TIME)
            greedy_call = testbed.start_function(site, run_workers, greedy_load, {}, time.time() + START_DELAY)
            time.sleep(_OVERLAP_TIME)
            rate = options.load * capacity / options.workers
            load = Load(sizes, options.workers, rate, options.duration, pattern, REQUEST_SIZES[pattern])
            outcome = run_load(testbed, site, load, reserve=not options.no_reservation)
            greedy_rate = sum(trace.byte_count / trace.duration for trace in greedy_call.wait_for_result(120))
            first_wait = max(trace.waits[0][1] for trace in outcome.traces)
            print(
                f"{bottleneck:8}{pattern:11}slowest worker waits {outcome.max_wait_fraction:6.2%} "
                f"(first read {first_wait:.2f} s); greedy readers get {greedy_rate / capacity:.0%} of the capacity",
                flush=True,
            )
            wait_fractions.append(outcome.max_wait_fraction)
    print(f"slowest paced worker's wait in the worst case: {max(wait_fractions):.2%}")


if __name__ == "__main__":
    main()
