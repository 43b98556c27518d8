"""Submit jobs whose files interleave on many cartridges, with cache space free, and print the drives' efficiency last.

The efficiency is the least drive time (each byte and each cartridge once, no seek) over the time that the drives took.
"""

import random

from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.report import Report
from benchmarks.goodput.workload import Workload
from benchmarks.recalls import scenario
from costage.testbed import Server, Site, Tape, Topology, User

JOB_COUNT = 24
ARRIVAL_PERIOD = 2.0
CARTRIDGE_COUNT = 16
DATASET_FILE_COUNT, BATCH_FILE_COUNT = 12, 4
ARCHIVE_SIZE = 3.2e9
SITES = ("east", "west")
TOPOLOGY = Topology(
    sites=(
        Site("archive", servers=(Server(2),)),
        *(Site(name, 3 * scenario.WORKER_COUNT, (Server(9),)) for name in SITES),
    ),
    tape=Tape(drives=4, rate=40e6, mount_time=2.5, seek_time=0.3),
    users=tuple(User(f"user{index}") for index in range(10)),
)


def generate_workload(generator: random.Random) -> Workload:
    sizes = scenario.generate_sizes(generator, JOB_COUNT * DATASET_FILE_COUNT, ARCHIVE_SIZE)
    batch_cartridges = generator.choices(range(CARTRIDGE_COUNT), k=len(sizes) // BATCH_FILE_COUNT)
    files = scenario.build_files(sizes, [batch_cartridges[index // BATCH_FILE_COUNT] for index in range(len(sizes))])
    jobs = [
        (ARRIVAL_PERIOD * index / JOB_COUNT, SITES[index % len(SITES)], start, start + DATASET_FILE_COUNT)
        for index, start in enumerate(generator.sample(range(0, len(files), DATASET_FILE_COUNT), JOB_COUNT))
    ]
    return scenario.build_workload(TOPOLOGY, files, jobs)


def compute_figures(record: RunRecord, report: Report) -> scenario.Figures:
    """A drive's time runs from the first submission to its last read, and at least until no cartridge waits."""
    tape, summary = record.workload.topology.tape, report.tape
    last_mount_time = max(each["time"] - each["duration"] for each in record.tape_events if each["event"] == "mount")
    end_times = {f"drive-{index}": last_mount_time for index in range(tape.drives)}
    end_times |= {each["drive"]: max(each["time"], last_mount_time) for each in record.tape_events}
    drive_time = sum(end_time - record.start_time for end_time in end_times.values())
    least_time = summary.distinct_size / tape.rate + summary.cartridge_count * tape.mount_time
    return {
        "mounts a cartridge": summary.mount_count / summary.cartridge_count,
        "seeks a cartridge": summary.seek_count / summary.cartridge_count,
        "busy fraction": (summary.mount_time + summary.seek_time + summary.streaming_time) / drive_time,
        "drive efficiency": least_time / drive_time,
    }


if __name__ == "__main__":
    options = scenario.build_parser("drive_use", __doc__).parse_args()
    scenario.run_scenario(options, "drive use", generate_workload, compute_figures)
