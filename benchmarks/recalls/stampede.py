"""Submit 50 jobs at 4 sites on overlapping cold datasets, and print the tape amplification last."""

import random

from benchmarks.goodput.bound import list_distinct_files
from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.report import Report
from benchmarks.goodput.workload import COMPUTE_SITES, Workload
from benchmarks.recalls import scenario
from costage.testbed import Server, Site, Tape, Topology, User

JOB_COUNT = 50
ARRIVAL_PERIOD = 2.0
FILE_COUNT, DATASET_FILE_COUNT, CARTRIDGE_FILE_COUNT = 24, 8, 6
ARCHIVE_SIZE = 720e6
TOPOLOGY = Topology(
    sites=(
        Site("archive", servers=(Server(2),)),
        *(Site(name, 2 * scenario.WORKER_COUNT, (Server(9),)) for name in COMPUTE_SITES),
    ),
    tape=Tape(drives=2, rate=100e6, mount_time=2.5, seek_time=0.3),
    users=tuple(User(f"user{index}") for index in range(10)),
)


def generate_workload(generator: random.Random) -> Workload:
    sizes = scenario.generate_sizes(generator, FILE_COUNT, ARCHIVE_SIZE)
    files = scenario.build_files(sizes, [index // CARTRIDGE_FILE_COUNT for index in range(FILE_COUNT)])
    ranked_starts = list(range(FILE_COUNT - DATASET_FILE_COUNT + 1))
    generator.shuffle(ranked_starts)
    starts = generator.choices(ranked_starts, [1 / (rank + 1) for rank in range(len(ranked_starts))], k=JOB_COUNT)
    jobs = [
        (ARRIVAL_PERIOD * index / JOB_COUNT, COMPUTE_SITES[index % 4], start, start + DATASET_FILE_COUNT)
        for index, start in enumerate(starts)
    ]
    return scenario.build_workload(TOPOLOGY, files, jobs)


def compute_figures(record: RunRecord, report: Report) -> scenario.Figures:
    def compute_ingress_ratio(site: str) -> float:
        files = list_distinct_files(record.workload, [job for job in record.workload.jobs if job.site == site])
        return record.samples[-1].received_sizes[site] / sum(file.size for file in files)

    return {
        "mounts a cartridge": report.tape.mount_count / report.tape.cartridge_count,
        "bytes into the worst site for each distinct byte": max(map(compute_ingress_ratio, COMPUTE_SITES)),
        "tape amplification": report.tape.amplification,
    }


if __name__ == "__main__":
    options = scenario.build_parser("stampede", __doc__).parse_args()
    scenario.run_scenario(options, "stampede", generate_workload, compute_figures)
