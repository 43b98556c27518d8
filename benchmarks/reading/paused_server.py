"""Waiting of paced and unbuffered readers while one server is stopped with SIGSTOP.

python -m benchmarks.reading.paused_server
"""

from functools import partial

from benchmarks.reading.cluster import run_load, stage_dataset, start_cluster
from benchmarks.reading.worker import Load
from costage.model.units import format_size
from costage.testbed import Server, Site, Topology

PAUSE_TIME = 3.0
RESUME_TIME = 11.0
DURATION = 13.0


def main() -> None:
    sites = (Site("east", servers=(Server(12, rate=100e6),)), Site("west", servers=(Server(2),)))
    with start_cluster(Topology(sites)) as testbed:
        sizes = stage_dataset(testbed, ["east"], file_count=8, file_size=150 * 10**6)
        faults = [
            (PAUSE_TIME, partial(testbed.faults.pause_process, "server-east-3")),
            (RESUME_TIME, partial(testbed.faults.resume_process, "server-east-3")),
        ]
        outcome = run_load(testbed, "east", Load(sizes, 8, 50e6, DURATION), faults)
        paced_wait = max((duration for _, duration in outcome.list_waits(after=PAUSE_TIME)), default=0.0)
        latencies = []
        for request_size, request_rate in ((4096, 40), (2**20, 40), (4096, 400)):
            load = Load(sizes, 4, request_rate * request_size, DURATION, "random", request_size)
            latencies.append(max(max(trace.latencies[1:]) for trace in run_load(testbed, "east", load, faults).traces))
            print(f"{request_rate} random reads/s of {format_size(request_size)}: longest {latencies[-1] * 1e3:.0f} ms")
    print(f"longest paced wait: {paced_wait * 1e3:.0f} ms; longest unbuffered read: {max(latencies) * 1e3:.0f} ms")


if __name__ == "__main__":
    main()
