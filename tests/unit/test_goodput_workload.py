import itertools
import statistics
from collections import Counter

import pytest
from msgspec.structs import replace

from benchmarks.goodput.access import iterate_requests, iterate_scan_requests
from benchmarks.goodput.bound import compute_bound
from benchmarks.goodput.generator import generate_workload
from benchmarks.goodput.scales import SCALES


def test_small_file_workload_is_reproducible_and_has_the_documented_shape():
    parameters = SCALES["small-files"]
    workload = generate_workload(parameters)
    assert workload == generate_workload(parameters) != generate_workload(replace(parameters, seed=2))
    capacities = [server.capacity for site in workload.topology.sites for server in site.servers]
    assert len(workload.topology.sites) == 5 and len(set(capacities)) >= 40
    assert sum(capacities) == pytest.approx(3.6e9, rel=0.1)
    assert len(workload.jobs) >= 60 and all(20 <= job.worker_count <= 60 for job in workload.jobs)
    assert all(job.time_limit > workload.compute_run_time(job) for job in workload.jobs)
    assert len({(file.cartridge, file.position) for file in workload.files}) == len(workload.files)
    assert len({fault.kind for fault in workload.faults}) == 5


@pytest.mark.parametrize(
    ("scale", "median_file_size", "worker_counts"),
    [("one-machine", 500e6, range(3, 9)), ("separate-machines", 2e9, range(20, 61))],
)
def test_full_rate_workload_has_the_documented_shape(scale, median_file_size, worker_counts):
    workload = generate_workload(replace(SCALES[scale], task_fraction=0.5))
    jobs, times = workload.jobs, compute_bound(workload).times
    assert max(times.values()) == times["tape"]
    assert 0.7 <= times["slots at east"] / times["tape"] <= 0.9
    assert 0.5 <= times["disks at east"] / times["tape"] <= 0.7
    disks = {site.name: site.servers[0] for site in workload.topology.sites if site.servers}
    data_capacity = sum(entry.count * entry.capacity for entry in disks.values()) * 8 / 10
    assert sum(file.size for file in workload.files) == pytest.approx(2 * data_capacity, rel=0.05)
    assert statistics.median(file.size for file in workload.files) >= median_file_size
    assert all(job.process_count == job.worker_count and job.worker_count in worker_counts for job in jobs)
    assert all(job.worker_count * 50e6 / job.coverage <= disks[job.site].count * 200e6 / 2 for job in jobs)
    kind_counts = Counter((job.pattern, job.uses_mount, job.files_per_task) for job in jobs)
    assert len(kind_counts) == 8 and max(kind_counts.values()) - min(kind_counts.values()) <= 1
    assert sum(job.files_per_task is not None for job in jobs) == len(jobs) / 2
    assert [replace(job, files_per_task=None) for job in jobs] == generate_workload(
        replace(SCALES[scale], task_fraction=0.0)
    ).jobs


@pytest.mark.parametrize("seed", range(1, 11))
def test_disk_faults_do_not_overlap_a_reboot_at_the_same_site(seed):
    faults = generate_workload(replace(SCALES["development"], seed=seed)).faults
    assert len({fault.kind for fault in faults}) == 6
    [reboot] = [fault for fault in faults if fault.kind == "host_reboot"]
    for fault in faults:
        if fault.kind.endswith("disk") and fault.targets[0].split("-")[1] == reboot.targets[0].split("-")[1]:
            assert fault.end_time <= reboot.start_time or reboot.end_time <= fault.start_time


@pytest.mark.parametrize("pattern", ["sequential", "random", "sparse"])
def test_each_pattern_reads_every_byte_once(pattern):
    ranges = sorted(extent for request in iterate_requests(pattern, "/a", 3_000_001) for extent in request)
    assert [offset for offset, _ in ranges] + [3_000_001] == [0] + [offset + length for offset, length in ranges]


@pytest.mark.parametrize("coverage", [0.1, 0.5])
def test_scan_reads_its_coverage_forwards(coverage):
    requests = list(iterate_scan_requests("seed", 10**8, coverage))
    ranges = list(itertools.chain(*requests))
    assert len(requests) == 4 and sum(length for _, length in ranges) == 10**8 * coverage
    assert all(10_000 <= length <= 200_000 for _, length in ranges[:-1])
    assert all(sum(first) <= second[0] for first, second in itertools.pairwise([*ranges, (10**8, 0)]))
