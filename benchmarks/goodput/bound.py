"""The makespan that the workload alone forces, whatever the system. Faults do not lower the bound."""

import math
from collections import Counter

import msgspec

from benchmarks.goodput.workload import DISK_RATE, File, Job, Workload
from costage.testbed.topology import Site


class Bound(msgspec.Struct, frozen=True):
    requested_size: int
    times: dict[str, float]
    """The least makespan that each resource allows."""

    @property
    def resource(self) -> str:
        return max(self.times, key=self.times.__getitem__)

    @property
    def makespan(self) -> float:
        return self.times[self.resource]

    @property
    def goodput(self) -> float:
        return self.requested_size / self.makespan


def list_distinct_files(workload: Workload, jobs: list[Job]) -> list[File]:
    return list(dict.fromkeys(file for job in jobs for file in workload.list_files(job)))


def _compute_site_times(workload: Workload, site: Site, jobs: list[Job]) -> dict[str, float]:
    requested_sizes = [workload.get_requested_size(job) for job in jobs]
    staged_size = sum(file.size for file in list_distinct_files(workload, jobs))
    slot_time = sum(size / job.rate for size, job in zip(requested_sizes, jobs, strict=True))
    link_rate = sum(link.rate for link in workload.topology.list_links() if site.name in link.sites)
    times = {f"slots at {site.name}": slot_time / site.slots, f"links to {site.name}": staged_size / link_rate}
    if disk_count := sum(server.count for server in site.servers if server.hard_disk):
        interface_rate = sum(server.count * server.rate for server in site.servers)
        disk_size = sum(map(workload.get_span_size, jobs)) + staged_size
        times[f"disks at {site.name}"] = disk_size / (disk_count * DISK_RATE)
        times[f"interfaces at {site.name}"] = max(sum(requested_sizes), staged_size) / interface_rate
    return times


def compute_bound(workload: Workload) -> Bound:
    topology, tape = workload.topology, workload.topology.tape
    files = list_distinct_files(workload, workload.jobs)
    mount_time = len({file.cartridge for file in files}) * tape.mount_time
    times = {"tape": (sum(file.size for file in files) / tape.rate + mount_time) / tape.drives}
    for site in topology.sites:
        if jobs := [job for job in workload.jobs if job.site == site.name]:
            times |= _compute_site_times(workload, site, jobs)
    times["last arrival"] = max(job.arrival_time + workload.compute_run_time(job) for job in workload.jobs)
    return Bound(sum(map(workload.get_requested_size, workload.jobs)), times)


def _estimate_earliest_start(workload: Workload, job: Job) -> float:
    """Return when the job could start if all drives had served it alone from the beginning of the run."""
    tape, sizes = workload.topology.tape, Counter[str]()
    for file in workload.list_files(job):
        sizes[file.cartridge] += file.size
    return max(job.arrival_time, tape.mount_time + max(sizes.values()) / tape.rate)


def compute_tight_bound(workload: Workload) -> Bound:
    """Return a bound for systems that stage a job before it starts and retain each recall for the window.

    It explains a part of the gap to `compute_bound`. No target refers to it.
    """
    topology, bound = workload.topology, compute_bound(workload)
    shortest_run_time = min(map(workload.compute_run_time, workload.jobs))
    outages = [fault for fault in workload.faults if fault.kind == "drive_failure"]
    outage_time = sum(max(min(fault.end_time, bound.times["tape"]) - fault.start_time, 0) for fault in outages)
    times = {"tape, then one job": bound.times["tape"] + outage_time / topology.tape.drives + shortest_run_time}
    capacity = sum(server.count * server.capacity for site in topology.sites for server in site.servers) or math.inf
    window_count, last_size = divmod(sum(file.size for file in list_distinct_files(workload, workload.jobs)), capacity)
    last_time = last_size / (topology.tape.drives * topology.tape.rate) + shortest_run_time
    times["retention"] = window_count * topology.recall_window + last_time
    for site in topology.sites:
        jobs = [job for job in workload.jobs if job.site == site.name]
        spans = [(_estimate_earliest_start(workload, job), workload.compute_run_time(job), job) for job in jobs]
        slot_time = serial_time = end_time = 0.0
        for start_time, run_time, job in sorted(spans, key=lambda span: -span[0]):
            slot_time += run_time * job.worker_count / site.slots
            serial_time += run_time * (2 * job.worker_count > site.slots)
            end_time = max(end_time, start_time + max(slot_time, serial_time))
        times[f"staging and packing at {site.name}"] = end_time
    return Bound(bound.requested_size, bound.times | times)
