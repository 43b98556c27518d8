import hashlib
import itertools
import statistics
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.goodput.access import iterate_requests, iterate_scan_requests
from benchmarks.goodput.bound import compute_bound
from benchmarks.goodput.generator import generate_workload
from benchmarks.goodput.scales import SCALES
from benchmarks.goodput.steady import build_trial, format_trials, search_rates
from benchmarks.simulation.runner import Simulation

FROZEN_DIGESTS = {
    "one-machine": "272294e53fb67ceb",
    "separate-machines": "e05e0cdc73adc37d",
    "development": "611c8e0c875bfca4",
    "cold-job": "aea814eb0c8c2e38",
    "full-cache": "49bbedc996d80715",
    "steady": "f137f71cc5f95644",
    "small-files": "5f2721777c3d8da9",
    "week": "f5378d43cac21c8c",
}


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


@pytest.mark.parametrize("scale", SCALES)
def test_workload_is_frozen(scale):
    sizes = {"dataset_count": 60, "job_count": 100} if scale == "week" else {}
    workload = generate_workload(replace(SCALES[scale], seed=101, **sizes))
    # The topology is selected by field, because the testbed may get new settings.
    sites = [
        (site.name, site.slots, [(each.count, each.capacity, each.rate, each.memory) for each in site.servers])
        for site in workload.topology.sites
    ]
    links = [(link.sites, link.rate, link.round_trip) for link in workload.topology.links]
    parts = sites, links, workload.files, workload.datasets, workload.jobs, workload.faults, workload.cached_datasets
    assert hashlib.sha256(msgspec.json.encode(parts)).hexdigest()[:16] == FROZEN_DIGESTS[scale]


def test_steady_workload_has_the_documented_shape():
    workload = generate_workload(replace(SCALES["steady"], job_count=72))
    jobs, cached_files = workload.jobs, dict(workload.list_cached_files())
    assert [site.servers[0].count for site in workload.topology.sites if site.slots] == [20, 10]
    assert set(Counter((job.site, job.pattern) for job in jobs).values()) == {18}
    assert len(Counter((job.pattern, job.uses_mount, bool(job.files_per_task)) for job in jobs)) == 8
    assert all(job.scan_count == 1 and job.arrival_time < 300 for job in jobs)
    cold_files = [set(workload.list_files(job)) - set(cached_files[job.site]) for job in jobs]
    assert sum(map(bool, cold_files)) == len(jobs) / 6
    assert sum(map(len, cold_files)) == len(set().union(*cold_files))
    assert statistics.mean(map(workload.compute_run_time, jobs)) == pytest.approx(81 / 3, rel=0.25)
    slower_jobs = generate_workload(replace(SCALES["steady"], job_count=36)).jobs
    assert [replace(job, arrival_time=0) for job in slower_jobs] == [replace(job, arrival_time=0) for job in jobs[:36]]


def test_search_finds_the_highest_rate_that_passes():
    workload = generate_workload(replace(SCALES["steady"], job_count=2, arrival_period=10.0))
    record = Simulation(workload).run_workload()
    assert build_trial(record).has_passed
    for change in ({"state": "revoked"}, {"end_time": 100.0}, {"has_starved_task": True}):
        assert not build_trial(replace(record, jobs=[record.jobs[0], replace(record.jobs[1], **change)])).has_passed

    def run_workload(rate):
        parameters = replace(workload.parameters, arrival_period=7200 / rate, max_turnaround=81 if rate <= 500 else 1)
        return replace(record, workload=replace(workload, parameters=parameters))

    trials = search_rates(range(100, 800, 100), run_workload)
    assert len(trials) == 3 and format_trials("costage", trials).endswith(" 500 jobs an hour")
