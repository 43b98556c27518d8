"""The waiting of a job's workers while the broker moves them to another site's disks and back."""

import itertools
import time

import costage
from benchmarks.disks.cluster import (
    CACHE_SITE,
    OTHER_SITE,
    TIMEOUT,
    Options,
    build_dataset,
    build_disk_site,
    cache_dataset,
    stage_dataset,
    start_testbed,
)
from benchmarks.disks.readers import Readers, build_job
from benchmarks.disks.worker import WORKER_RATE
from benchmarks.goodput.workload import DISK_RATE
from costage.model.errors import CostageError
from costage.testbed import Testbed

_ARRIVAL_FRACTION = 0.25
_BOOKED_FRACTION = 0.6
"""The second job's part of the disks without one host. It fits only if the first job's readers leave."""


def _run_second_job(path: str, rate: float, directory: str) -> float:
    """Return how long it waited for its start. It books disk time and reads nothing."""
    options = {"site": CACHE_SITE, "workers": 1, "rate": f"{rate:f}B/s", "time": "10s", "read_fraction": 1}
    status = costage.Client().submit([path], ["sleep", "3"], directory=directory, **options).wait(TIMEOUT)
    if status.state != "completed":
        raise CostageError(f"the second job is {status.state}: {status.reason}")
    return status.started_at - status.submitted_at


def _sum_link_sizes(testbed: Testbed) -> int:
    return sum(link.byte_count for link in testbed.get_status().links if link.destination == CACHE_SITE)


def measure_shifts(options: Options) -> str:
    """Both sites have the files. After a quarter of a job, a second one needs the disks of its site for 3 s."""
    dataset, cases = build_dataset("data", options.file_count, options.file_size), []
    slot_dataset = dataset | {"second job": 0}
    with start_testbed(
        options, [build_disk_site(options, name, slot_dataset) for name in (CACHE_SITE, OTHER_SITE)]
    ) as testbed:
        cache_dataset(testbed, CACHE_SITE, dataset)
        stage_dataset(testbed, OTHER_SITE, dataset)
        (directory := testbed.directory / "empty").mkdir()
        rate = _BOOKED_FRACTION * (options.disk_count - options.disks_per_host) * DISK_RATE
        for pattern, interface, has_second_job in itertools.product(
            options.patterns, options.interfaces, (False, True)
        ):
            job, link_size = build_job(dataset, pattern, interface), _sum_link_sizes(testbed)
            cases.append(readers := Readers(testbed, job))
            readers.submit_job(len(dataset))
            text = "alone"
            if has_second_job:
                time.sleep(_ARRIVAL_FRACTION * job.coverage * options.file_size / WORKER_RATE)
                delay = testbed.run_function(CACHE_SITE, _run_second_job, min(dataset), rate, str(directory))
                text = f"second job starts after {delay:.1f} s"
            readers.wait_for_results()
            remote_fraction = (_sum_link_sizes(testbed) - link_size) / readers.verified_size
            print(f"{pattern}, {interface}, {text}: {readers.format_waits()}; {remote_fraction:.0%} remote")
    return f"slowest worker's wait: {max(readers.max_wait_fraction for readers in cases):.1%}"
