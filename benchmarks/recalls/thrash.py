"""Keep the working sets of waiting jobs at 50 to 200% of one site's cache, and print the tape amplification last."""

import math
import random
from functools import partial

from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.report import Report
from benchmarks.goodput.workload import Workload
from benchmarks.recalls import scenario
from costage.testbed import Server, Site, Tape, Topology

CAPACITY = 900 * 10**6
BACKLOG_JOB_COUNT = 8
MEAN_FILE_SIZE = 14e6
# The archive site has room only for outputs, so all input competes for one cache. The window is shorter than a job's
# wait for slots, so retention alone cannot keep its files.
TOPOLOGY = Topology(
    sites=(
        Site("archive", servers=(Server(2, 2 * 10**6),)),
        Site("east", scenario.WORKER_COUNT, (Server(9, CAPACITY // 9),)),
    ),
    tape=Tape(drives=2, rate=200e6, mount_time=2.5, seek_time=0.3),
    recall_window=3.0,
)


def generate_workload(fraction: float, backlog_count: int, job_count: int, generator: random.Random) -> Workload:
    """`backlog_count` jobs arrive at once and need `fraction` of the cache; the others arrive as fast as jobs end."""
    dataset_size = fraction * CAPACITY / backlog_count
    file_count = scenario.WORKER_COUNT * math.ceil(dataset_size / MEAN_FILE_SIZE / scenario.WORKER_COUNT)
    sizes = [size for _ in range(job_count) for size in scenario.generate_sizes(generator, file_count, dataset_size)]
    files = scenario.build_files(sizes, [index % 2 for index in range(len(sizes))])
    first_end_time = TOPOLOGY.tape.mount_time + 1.5 * scenario.RUN_TIME
    arrival_times = [0.05 * index for index in range(backlog_count)]
    arrival_times += [first_end_time + 1.2 * scenario.RUN_TIME * index for index in range(job_count - backlog_count)]
    jobs = [(time, "east", index * file_count, (index + 1) * file_count) for index, time in enumerate(arrival_times)]
    return scenario.build_workload(TOPOLOGY, files, jobs)


def compute_figures(record: RunRecord, report: Report) -> scenario.Figures:
    return {
        "peak use of the cache": max(sample.cache_sizes["east"] for sample in record.samples) / CAPACITY,
        "tape amplification": report.tape.amplification,
    }


if __name__ == "__main__":
    parser = scenario.build_parser("thrash", __doc__)
    parser.add_argument("--fractions", nargs="*", type=float, default=[0.5, 0.7, 0.95, 2.0])
    options = parser.parse_args()
    generate = partial(generate_workload, 0.9 * 8 / 9, 1, 1)
    scenario.run_scenario(options, "one job of 90% with its parity", generate, compute_figures)
    for fraction in options.fractions:
        generate = partial(generate_workload, fraction, BACKLOG_JOB_COUNT, 3 * BACKLOG_JOB_COUNT)
        scenario.run_scenario(options, f"working sets of {fraction:.0%}", generate, compute_figures)
