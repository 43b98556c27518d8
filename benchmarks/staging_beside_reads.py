"""Stage small files over one link of the main benchmark, alone or while a job reads over the same link.

Checks every byte, and prints the staging rate and the slowest worker's wait last.
"""

import argparse
import random
import time

import costage
from benchmarks.goodput.worker import JobFile
from benchmarks.goodput.workload import Parameters
from benchmarks.mover import sum_cpu_times, verify_files
from benchmarks.reading.cluster import stage_dataset, start_cluster
from benchmarks.reading.short_jobs import FILES_PER_WORKER, run_job
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology, wait_until

PARAMETERS = Parameters()
STAGED_DATASET = "/staged"
FILE_COUNT = 150
WORKER_COUNT = 60
WORKER_RATE = 0.3e6
# The staged files fill the cache at east, so the job must read from the archive's servers.
TOPOLOGY = Topology(
    sites=(
        Site("archive", servers=(Server(9, rate=PARAMETERS.server_rate),)),
        Site("east", WORKER_COUNT, (Server(9, 50 * 10**6, PARAMETERS.server_rate),)),
    ),
    default_link=LinkConditions(round_trip=0.03, rate=PARAMETERS.archive_link_rate),
    tape=Tape("archive", PARAMETERS.drive_count, PARAMETERS.drive_rate, mount_time=0.5, seek_time=0),
)


def stage_files(site: str) -> float:
    status = costage.Client().stage(STAGED_DATASET, site=site).wait(120)
    assert status.state == "completed", status
    return time.time()


def count_link_bytes(testbed: Testbed) -> int:
    return sum(link.byte_count for link in testbed.get_status().links if link.destination == "east")


def measure_case(testbed: Testbed, is_fill: bool, has_job: bool) -> str:
    generator = random.Random(1)
    files = [
        ArchiveFile(f"{STAGED_DATASET}/{index:03d}", generator.randint(500_000, 3_500_000), f"S{index % 6}")
        for index in range(FILE_COUNT)
    ]
    testbed.archive_files(files)
    file_count, file_size = FILES_PER_WORKER * WORKER_COUNT, 2 * 10**6 // FILES_PER_WORKER
    sizes = stage_dataset(testbed, ["archive"], file_count, file_size) if has_job else {}
    if is_fill:
        testbed.run_function("archive", stage_files, "archive")
    initial_count = count_link_bytes(testbed)
    cpu_times = {role: sum_cpu_times(testbed, role) for role in ("mover", "blockserver")}
    staging = testbed.start_function("east", stage_files, "east")
    wait_until(lambda: count_link_bytes(testbed) > initial_count + 10**6, timeout=60)
    start_time = time.time()
    job = JobFile("sequential", WORKER_RATE, sizes, request_size=PARAMETERS.request_size)
    results = testbed.run_function("east", run_job, job, "east") if has_job else []
    duration, size = staging.wait_for_result(120) - start_time, sum(file.size for file in files)
    figures = [f"{(count_link_bytes(testbed) - initial_count - sum(sizes.values())) / size:.2f} link bytes a byte"]
    if has_job:
        figures.append(f"slowest worker waits {max(result.wait_time for result in results):.2f} s")
    else:
        for role, cpu_time in cpu_times.items():
            figures.append(f"{role} {(sum_cpu_times(testbed, role) - cpu_time) / size * 1e9:.1f} CPU-s/GB")
    testbed.run_function("east", verify_files, files)
    return ", ".join([f"{size / duration / 1e6:.1f} MB/s", *figures])


def main() -> None:
    cases = ["recall", "fill", "recall+job", "fill+job"]
    parser = argparse.ArgumentParser("python -m benchmarks.staging_beside_reads", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    for case in parser.parse_args().cases:
        with start_cluster(TOPOLOGY) as testbed:
            print(f"{case}: {measure_case(testbed, 'fill' in case, 'job' in case)}", flush=True)


if __name__ == "__main__":
    main()
