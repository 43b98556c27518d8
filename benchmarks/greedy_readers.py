"""Waiting of reserved workers while unpaced best-effort readers use the same servers, and the same link."""

import argparse
import itertools
import random
import time
from pathlib import Path

import costage
from benchmarks.reading.cluster import START_DELAY, run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import Load
from costage.testbed import LinkConditions, Server, Site, Topology
from costage.testbed.tape_content import matches_content

SERVER_COUNT, SERVER_RATE = 9, 50e6
LINK_RATE = 200e6
REQUEST_SIZES = {"sequential": 2**20, "random": 2**18, "sparse": 1_490_000}
BOTTLENECKS = {"servers": ("east", SERVER_COUNT * SERVER_RATE), "link": ("north", LINK_RATE)}
"""The site of all readers, and the capacity that they share. North has no cache."""
# The greedy readers start this long before the reservation.
_LEAD_TIME = 3.0


def read_greedily(paths: list[str], stop_path: Path, duration: float) -> float:
    """Read until `stop_path` exists, and return the rate of the last `duration` seconds."""
    reads = []
    while not stop_path.exists():
        with costage.open(random.choice(paths)) as file:
            while not stop_path.exists() and (data := file.read(2**20)):
                assert matches_content(file.name, file.tell() - len(data), data), f"{file.name}: wrong bytes"
                reads.append((time.time(), len(data)))
    end_time = stop_path.stat().st_mtime
    return sum(size for read_time, size in reads if end_time - duration < read_time < end_time) / duration


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.greedy_readers", description=__doc__)
    parser.add_argument("--bottlenecks", nargs="+", choices=BOTTLENECKS, default=list(BOTTLENECKS))
    parser.add_argument("--patterns", nargs="+", choices=REQUEST_SIZES, default=["sequential", "sparse"])
    parser.add_argument("--load", type=float, default=0.6, help="the reserved fraction of the capacity")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--greedy-readers", type=int, default=8)
    parser.add_argument("--no-reservation", action="store_true", help="shows what the reservation prevents")
    parser.add_argument("--duration", type=float, default=30.0)
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    # West is too small for a second copy, which would relieve the bottleneck.
    sites = (
        Site("east", 0, (Server(SERVER_COUNT, rate=SERVER_RATE),)),
        Site("west", 0, (Server(capacity=10**8),)),
        Site("north", 1),
    )
    wait_fractions = []
    with start_cluster(Topology(sites, default_link=LinkConditions(rate=LINK_RATE))) as testbed:
        sizes = stage_dataset(testbed, ["east"], file_count=6, file_size=200 * 10**6)
        for _, bottleneck, pattern in itertools.product(range(options.repeats), options.bottlenecks, options.patterns):
            site, capacity = BOTTLENECKS[bottleneck]
            (stop_path := testbed.directory / "stop").unlink(missing_ok=True)
            greedy_calls = [
                testbed.start_function(site, read_greedily, list(sizes), stop_path, options.duration)
                for _ in range(options.greedy_readers)
            ]
            time.sleep(_LEAD_TIME)
            requested_at = time.time()
            rate = options.load * capacity / options.workers
            load = Load(sizes, options.workers, rate, options.duration, pattern, REQUEST_SIZES[pattern])
            outcome = run_load(testbed, site, load, reserve=not options.no_reservation)
            stop_path.touch()
            other_time = time.time() - requested_at - START_DELAY - max(trace.duration for trace in outcome.traces)
            greedy_rate = sum(call.wait_for_result(120) for call in greedy_calls)
            first_wait = max(trace.waits[0][1] for trace in outcome.traces)
            later_wait = max(sum(wait for end, wait in trace.waits if end > 2) for trace in outcome.traces)
            print(
                f"{bottleneck:8}{pattern:11}slowest worker waits {outcome.max_wait_fraction:6.2%} "
                f"(first read {first_wait:.2f} s, after 2 s {later_wait:.2f} s in all); "
                f"greedy readers get {greedy_rate / capacity:.0%} of the capacity; "
                f"admission and clean-up {other_time:.0f} s; CPU {outcome.cpu_fraction:.0%}",
                flush=True,
            )
            wait_fractions.append(outcome.max_wait_fraction)
    print(f"slowest paced worker's wait in the worst case: {max(wait_fractions):.2%}")


if __name__ == "__main__":
    main()
