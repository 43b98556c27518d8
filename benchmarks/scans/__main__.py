"""Run scanning jobs of the main benchmark beside a slow disk, and print where their workers wait. It needs root."""

import argparse
import sys
from pathlib import Path

from benchmarks.disks import cluster
from benchmarks.disks.cluster import CACHE_SITE
from benchmarks.disks.waiting import REMOTE_SITE
from benchmarks.disks.worker import WORKER_RATE
from benchmarks.scans.cases import FAULTS, Case, measure_case, start_cache
from costage.model.units import parse_size

MAX_WAIT_FRACTION = 0.05


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.scans", description=__doc__)
    parser.add_argument("--coverages", nargs="+", type=float, default=[0.1, 0.3])
    parser.add_argument("--interfaces", nargs="+", choices=["mount", "api"], default=["mount"])
    parser.add_argument("--site", choices=[CACHE_SITE, REMOTE_SITE], default=CACHE_SITE)
    parser.add_argument("--disk-count", type=int, default=10)
    parser.add_argument("--file-size", type=parse_size, default="500MB")
    parser.add_argument("--span-rate", type=float, default=500e6, help="of all workers together, in bytes a second")
    parser.add_argument("--run-time", type=float, default=16.0, help="0 for a single pass over each file")
    parser.add_argument("--keep-pages", action="store_true", help="do not evict the pages behind a scan")
    parser.add_argument("--fault", choices=FAULTS, default="slow-disk", help="it moves every 5 s")
    parser.add_argument("--background-count", type=int, default=0, help="API scans of 250 MB/s of span each")
    parser.add_argument("--directory", type=Path, default="/dev/shm", help="for the disks' images")
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    cases = [
        Case(
            coverage,
            max(round(arguments.span_rate * coverage / WORKER_RATE), 1),
            interface,
            has_tasks,
            arguments.site,
            arguments.fault,
            run_time=max(arguments.run_time, sys.float_info.epsilon),
            keeps_pages=arguments.keep_pages,
            background_count=arguments.background_count,
        )
        for interface in arguments.interfaces
        for coverage in arguments.coverages
        for has_tasks in (False, True)
    ]
    file_count = 2 * max(case.worker_count for case in cases) + arguments.background_count
    dataset = cluster.build_dataset("data", file_count, arguments.file_size)
    with start_cache(dataset, arguments.disk_count, arguments.directory) as testbed:
        waits = [max(each.wait_fraction for each in measure_case(testbed, dataset, case)[0]) for case in cases]
    on_rate_count = sum(wait <= MAX_WAIT_FRACTION for wait in waits)
    print(f"{on_rate_count} of {len(cases)} jobs on rate; slowest worker's wait: {max(waits):.1%}")


if __name__ == "__main__":
    main()
