"""The description of a run: its hardware, files, jobs and faults. It depends on no runner.

Sizes are bytes, rates bytes per second, and times seconds from the start of the run.
"""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec

from benchmarks.goodput.access import Pattern, compute_covered_size
from costage.model.shares import split_shares, split_workers
from costage.testbed.topology import Topology

ARCHIVE_SITE = "archive"
COMPUTE_SITES = ("east", "west", "north", "south")
WORKERS_PER_PROCESS = 30
DISK_RATE = 200e6
"""The streaming rate of a modelled hard disk."""


class Parameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The defaults are those of the small-file benchmark. A pair is the range of a uniform distribution."""

    seed: int = 1
    figure: Literal["goodput", "turnaround", "idle"] = "goodput"
    """What the report prints last."""
    nominal_duration: float = 120.0
    """The faults are spread over it."""
    recall_window: float | None = None
    """By default a third of `nominal_duration`."""
    has_faults: bool = True
    outage_time: float | None = None
    """The duration of a crash, a reboot and a drive failure; by default a sixth of `nominal_duration`."""
    server_lost_timeout: float = 30.0
    max_turnaround: float | None = None
    """If set, the figure is the highest arrival rate with a p95 turnaround within it: see `steady`."""

    job_count: int = 60
    user_count: int = 24
    arrival_period: float = 30.0
    worker_counts: tuple[int, int] = (20, 60)
    workers_per_process: int = WORKERS_PER_PROCESS
    worker_rate: float = 0.4e6
    request_size: int = 2**17
    run_time: float = 10.0
    """The mean time for which a worker processes data."""
    pattern_weights: tuple[tuple[Pattern, int], ...] = (("sequential", 2), ("random", 1), ("sparse", 1))
    coverages: tuple[float, float] = (0.1, 0.5)
    output_fractions: tuple[float, float] = (0.0, 0.0)
    mount_fraction: float = 0.0
    task_fraction: float = 0.0
    """The part of the jobs that use `--files-per-task`. Nothing else in the workload depends on it."""
    files_per_task: int = 1

    dataset_count: int = 60
    zipf_exponent: float | None = 1.0
    """None gives each job a dataset of its own."""
    shared_fraction: float = 0.25
    """The part of a dataset that also belongs to the next one."""
    scattered_fraction: float = 0.0
    median_file_size: float = 2e6
    file_size_sigma: float = 0.6
    file_size_limits: tuple[float, float] = (0.0, 2.0)
    """In units of `median_file_size`."""
    cartridge_size: float = 240e6
    has_warm_caches: bool = False
    warm_size: float | None = None
    """If set, every site starts with a pool of this size, which `generator._draw_steady_workload` explains."""

    distinct_size: float | None = None
    """If set, the workload is drawn again until its distinct data is within 5% of this."""
    is_balanced: bool = False
    """Whether it is also drawn again until it has the proportions of `generator.has_full_rate_proportions`."""

    cache_fraction: float = 0.5
    """The raw capacity, with parity, as a fraction of `distinct_size` or else of the archive."""
    cache_weights: tuple[float, ...] | None = None
    """With hard disks, each site's part of the capacity, the archive's first. By default all disks are equal."""
    data_count: int | None = None
    """The data blocks of a stripe; 1 stores two copies."""
    slots: tuple[int, ...] = (140, 120, 100, 80)
    job_weights: tuple[int, ...] | None = None
    """Each compute site's part of the users and so of the jobs; by default `slots`."""
    server_counts: tuple[int, ...] = (11, 10, 9, 8)
    archive_server_count: int = 4
    disks_per_host: int = 0
    """With 0, servers are unequal and have neither a modelled hard disk nor a memory limit."""
    server_memory: int | None = None
    """With hard disks, a server's share of its host's memory; by default a quarter of its capacity."""
    server_rate: float = 12e6
    """A server's share of its host's interface."""
    archive_link_rate: float = 32e6
    link_rate: float = 24e6
    drive_count: int = 6
    drive_rate: float = 8e6
    mount_time: float = 2.5
    seek_time: float = 0.3
    spool_time: float = 30.0
    """A mover's spool, and a peer's buffer, hold this much of their drive's streaming."""


class File(msgspec.Struct, frozen=True, gc=False):
    path: str
    size: int
    cartridge: str
    position: int


class Job(msgspec.Struct, frozen=True):
    name: str
    user: str
    site: str
    arrival_time: float
    dataset_index: int
    worker_count: int
    rate: float
    pattern: Pattern
    time_limit: float = 0.0
    workers_per_process: int = WORKERS_PER_PROCESS
    coverage: float = 1.0
    """The part of each file that one scan reads."""
    scan_count: int = 1
    """A worker scans its files this many times, with new ranges. This stands for a dataset as many times larger."""
    uses_mount: bool = False
    """Such workers read and compute in turn. The others use the Python API, and overlap one request."""
    output_fraction: float = 0.0
    """The output as a part of the requested bytes."""
    files_per_task: int | None = None

    @property
    def process_count(self) -> int:
        return math.ceil(self.worker_count / self.workers_per_process)

    def get_requested_size(self, files: Sequence[File]) -> int:
        return self.scan_count * sum(compute_covered_size(file.size, self.coverage) for file in files)


class Fault(msgspec.Struct, frozen=True):
    kind: Literal[
        "straggler",
        "server_crash",
        "slow_disk",
        "failed_disk",
        "host_reboot",
        "congested_link",
        "broker_crash",
        "drive_failure",
    ]
    start_time: float
    end_time: float
    targets: tuple[str, ...] = ()
    """A server, a host's servers, a drive or a link's two sites, named as in the testbed.

    A broker crash hits the active broker.
    """
    fraction: float = 0.0
    """The remaining part of the rate of a straggler's interface, a slow disk or a congested link."""


class Workload(msgspec.Struct, frozen=True):
    parameters: Parameters
    topology: Topology
    files: list[File]
    """Those of the archive that are in a dataset, in path order."""
    datasets: list[list[int]]
    """Each has ascending indexes into `files`. A dataset that is neither requested nor cached is empty."""
    jobs: list[Job]
    """In arrival order."""
    faults: list[Fault]
    cached_datasets: list[tuple[str, int]] = []
    """The (site, dataset index) pairs that are cached at the start, most recently used first."""

    def list_files(self, job: Job) -> list[File]:
        return [self.files[index] for index in self.datasets[job.dataset_index]]

    def list_cached_files(self) -> list[tuple[str, list[File]]]:
        return [(site, [self.files[index] for index in self.datasets[key]]) for site, key in self.cached_datasets]

    def get_requested_size(self, job: Job) -> int:
        return job.get_requested_size(self.list_files(job))

    def get_span_size(self, job: Job) -> int:
        """Return the bytes that pass under the disks' heads."""
        return job.scan_count * sum(file.size for file in self.list_files(job))

    def list_tasks(self, job: Job) -> list[tuple[list[File], int]]:
        """Return the files and the thread count of each run of the job's command."""
        files = self.list_files(job)
        if count := job.files_per_task:
            return [(files[index : index + count], 1) for index in range(0, len(files), count)]
        thread_counts = split_workers(job.worker_count, job.process_count)
        shares = split_shares([file.size for file in files], thread_counts)
        return [([files[index] for index in share], count) for share, count in zip(shares, thread_counts, strict=True)]

    def compute_run_time(self, job: Job) -> float:
        """Return the least processing time of the job's most loaded worker."""
        sizes = [
            job.get_requested_size([files[index] for index in share])
            for files, thread_count in self.list_tasks(job)
            for share in split_shares([file.size for file in files], [1] * thread_count)
        ]
        return max(*sizes, sum(sizes) / job.worker_count) / job.rate
