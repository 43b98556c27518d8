"""The makespan that the workload alone forces, whatever the system. Faults do not lower the bound."""

import msgspec

from benchmarks.goodput.workload import File, Job, Workload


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


def compute_bound(workload: Workload) -> Bound:
    topology, tape = workload.topology, workload.topology.tape
    files = list_distinct_files(workload, workload.jobs)
    mount_time = len({file.cartridge for file in files}) * tape.mount_time
    times = {"tape": (sum(file.size for file in files) / tape.rate + mount_time) / tape.drives}
    for site in topology.sites:
        if jobs := [job for job in workload.jobs if job.site == site.name]:
            slot_time = sum(job.worker_count * workload.compute_run_time(job) for job in jobs)
            times[f"slots at {site.name}"] = slot_time / site.slots
            link_rate = sum(link.rate for link in topology.list_links() if site.name in link.sites)
            times[f"links to {site.name}"] = sum(file.size for file in list_distinct_files(workload, jobs)) / link_rate
    times["last arrival"] = max(job.arrival_time + workload.compute_run_time(job) for job in workload.jobs)
    return Bound(sum(map(workload.get_requested_size, workload.jobs)), times)
