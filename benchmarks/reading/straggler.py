"""Waiting of paced workers while some of 40 rate-capped servers run at 20% of their rate.

python -m benchmarks.reading.straggler [--loads 0.5 0.85] [--policies none both] [--stragglers 0 1 3 moving] ...
"""

import argparse
import itertools
import random
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from benchmarks.reading.cluster import FaultPlan, run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import PATTERNS, Load
from benchmarks.reading.xrootd_cluster import start_xrootd
from costage.model.units import parse_size
from costage.testbed import Server, Site, Testbed, Topology
from costage.transfer.planner import ReadPolicy

SERVER_NAMES = [f"server-east-{index}" for index in range(40)]
STRAGGLER_FRACTION = 0.2
MOVE_INTERVAL = 5.0
POLICIES = {
    "none": ReadPolicy(steering=False, hedging=False),
    "steering": ReadPolicy(hedging=False),
    "hedging": ReadPolicy(steering=False),
    "parity": ReadPolicy(substitutes=False),
    "both": ReadPolicy(),
}
XROOTD_COPY_COUNTS = {"xrootd-1": 1, "xrootd-2": 2}


class Scale(NamedTuple):
    server_rate: float
    worker_count: int
    thread_count: int
    request_size: int
    file_size: int


SCALES = {
    # The peer's published case: one worker for each server.
    "few": Scale(25e6, 40, 1, 2**20, 42 * 10**6),
    # The design target's ratio: ten workers for each server, with the rates scaled to fit 8 cores.
    "many": Scale(12e6, 400, 20, 2**18, 10 * 10**6),
}
AMPLIFICATIONS = {"sequential": 1.0, "random": 1.016, "sparse": 1.26}
"""Servers send whole pages, and a load is the fraction of their rate that they send."""


def plan_faults(testbed: Testbed, stragglers: str, duration: float) -> FaultPlan:
    names, faults = random.sample(SERVER_NAMES, len(SERVER_NAMES)), testbed.faults
    if stragglers != "moving":
        return [(-0.5, partial(faults.slow_server, name, STRAGGLER_FRACTION)) for name in names[: int(stragglers)]]
    plan = []
    for index in range(int(duration / MOVE_INTERVAL)):
        plan.append((index * MOVE_INTERVAL, partial(faults.restore_server, names[index - 1])))
        plan.append((index * MOVE_INTERVAL, partial(faults.slow_server, names[index], STRAGGLER_FRACTION)))
    return plan


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", choices=SCALES, default="many", help="of the workers")
    parser.add_argument("--loads", nargs="+", type=float, default=[0.5, 0.85])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--policies", nargs="+", choices=[*POLICIES, *XROOTD_COPY_COUNTS], default=["both"])
    parser.add_argument("--stragglers", nargs="+", choices=["0", "1", "3", "moving"], default=["1", "moving"])
    parser.add_argument("--data-count", type=int, help="data blocks in a stripe; 1 stores two copies")
    parser.add_argument("--second-site", action="store_true", help="also cache the dataset 30 ms away")
    parser.add_argument("--each-byte-once", action="store_true", help="random and sparse requests never overlap")
    parser.add_argument("--file-size", type=parse_size, help="files above half a worker's budget are not prefetched")
    parser.add_argument("--file-count", type=int, help="fewer files load the servers less evenly")
    parser.add_argument("--duration", type=float, default=60.0)
    parser.add_argument("--repeats", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    scale = SCALES[arguments.scale]
    servers = (Server(len(SERVER_NAMES), rate=scale.server_rate),)
    sites = (Site("east", servers=servers, data_count=arguments.data_count), Site("west", servers=(Server(2),)))
    cases = (range(arguments.repeats), arguments.patterns, arguments.loads, arguments.stragglers, arguments.policies)
    wait_fractions = []
    with start_cluster(Topology(sites)) as testbed, ExitStack() as stack:
        cache_sites = ["east", "west"] if arguments.second_site else ["east"]
        file_count = arguments.file_count or max(2 * len(SERVER_NAMES), scale.worker_count)
        sizes = stage_dataset(testbed, cache_sites, file_count, arguments.file_size or scale.file_size)
        if set(arguments.policies) & set(XROOTD_COPY_COUNTS):
            run_xrootd_load = stack.enter_context(start_xrootd(testbed, "east", sizes))
        print("pattern    load stragglers policy   slowest  median  first read  sent/requested   CPU")
        for _, pattern, fraction, stragglers, policy in itertools.product(*cases):
            rate = fraction * len(SERVER_NAMES) * scale.server_rate / scale.worker_count / AMPLIFICATIONS[pattern]
            load = Load(sizes, scale.worker_count, rate, arguments.duration, pattern, scale.request_size)
            load = replace(load, policy=POLICIES.get(policy, ReadPolicy()), thread_count=scale.thread_count)
            load = replace(load, reads_bytes_once=arguments.each_byte_once)
            faults = plan_faults(testbed, stragglers, load.duration)
            if policy in XROOTD_COPY_COUNTS:
                outcome = run_xrootd_load(XROOTD_COPY_COUNTS[policy], load, faults)
            else:
                outcome = run_load(testbed, "east", load, faults)
            for name in SERVER_NAMES:
                testbed.faults.restore_server(name)
            fractions = sorted(trace.wait_fraction for trace in outcome.traces)
            first_wait = max(trace.waits[0][1] for trace in outcome.traces)
            print(
                f"{pattern:10} {fraction:4.0%} {stragglers:>10} {policy:8} {fractions[-1]:7.1%} "
                f"{fractions[len(fractions) // 2]:7.1%} {first_wait:9.2f} s "
                f"{outcome.amplification:15.3f} {outcome.cpu_fraction:5.0%}",
                flush=True,
            )
            wait_fractions.append(fractions[-1])
    print(f"slowest worker's wait in the worst case: {max(wait_fractions):.2%}")


if __name__ == "__main__":
    main()
