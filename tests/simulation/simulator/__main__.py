"""Runs a range of seeds, or replays one seed with a trace."""

import argparse
import functools
import multiprocessing
import sys
import traceback
from collections import Counter

from tests.simulation.simulator.cluster import Cluster
from tests.simulation.simulator.invariants import InvariantError


def run_seed(fault_names, seed):
    cluster = Cluster(seed, fault_names=fault_names)
    try:
        cluster.run()
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        text = error if isinstance(error, InvariantError) else f"{error!r} at {frame.filename}:{frame.lineno}"
        print(f"seed {seed} at {cluster.kernel.now:.3f} s: {text}", flush=True)
        cluster.event_counts["failed seed"] += 1
    return cluster.event_counts + Counter({"virtual second": int(cluster.kernel.now)})


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation.simulator", description=__doc__)
    parser.add_argument("seed", type=int, help="the seed to replay, or the first seed of --count")
    parser.add_argument("--count", type=int, help="run this many seeds, and print only failures and totals")
    parser.add_argument("--processes", type=int, help="default: one for each core")
    parser.add_argument("--faults", nargs="+", default=(), help="inject only these kinds, such as drain corruption")
    options = parser.parse_args()
    if options.count is None:
        print("digest", Cluster(options.seed, fault_names=options.faults, is_tracing=True).run())
        return 0
    with multiprocessing.Pool(options.processes) as pool:
        seeds = range(options.seed, options.seed + options.count)
        totals = sum(pool.imap_unordered(functools.partial(run_seed, options.faults), seeds), Counter())
    print(", ".join(f"{name}: {count}" for name, count in sorted(totals.items())))
    print(f"{totals['failed seed']} of {options.count} seeds failed")
    return int(totals["failed seed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
