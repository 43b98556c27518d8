"""Generates the hardware, files, jobs and faults of a run from a seed. It depends on no runner.

Sizes are bytes, rates bytes per second, and times seconds from the start of the run.
"""

import itertools
import math
import random
from typing import Literal

import msgspec

from benchmarks.goodput.worker import Pattern
from costage.model.shares import split_shares, split_workers
from costage.testbed.topology import Link, Server, Site, Tape, Topology, User

ARCHIVE_SITE = "archive"
COMPUTE_SITES = ("east", "west", "north", "south")
WORKERS_PER_PROCESS = 30
_PATTERN_WEIGHTS: dict[Pattern, int] = {"sequential": 2, "random": 1, "sparse": 1}
_SHARED_FRACTION = 0.25
"""The part of a dataset that also belongs to the next one."""


class Parameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """As for the first user, tape is the scarcest resource. Rates are scaled by 1/125 to fit 8 cores."""

    seed: int = 1
    zipf_exponent: float = 1.0
    has_faults: bool = True
    job_count: int = 60
    user_count: int = 24
    arrival_period: float = 30.0
    worker_counts: tuple[int, int] = (20, 60)
    worker_rate: float = 0.4e6
    request_size: int = 2**17
    run_time: float = 10.0
    """The mean time for which a worker processes data."""
    dataset_count: int = 60
    median_file_size: float = 2e6
    cartridge_size: float = 240e6
    cache_fraction: float = 0.5
    """The raw capacity as a fraction of the archive. Parity takes a sixth of it."""
    data_count: int | None = None
    """The data blocks of a stripe; 1 stores two copies."""
    slots: tuple[int, ...] = (140, 120, 100, 80)
    server_counts: tuple[int, ...] = (11, 10, 9, 8)
    archive_server_count: int = 4
    server_rate: float = 12e6
    archive_link_rate: float = 32e6
    link_rate: float = 24e6
    drive_count: int = 6
    drive_rate: float = 8e6
    mount_time: float = 2.5
    seek_time: float = 0.3
    nominal_duration: float = 120.0
    """The recall window is a third of it, and the faults are spread over it."""


SCALES = {
    "full": Parameters(),
    "small": Parameters(
        job_count=12,
        user_count=6,
        arrival_period=5.0,
        worker_counts=(8, 24),
        dataset_count=12,
        cartridge_size=100e6,
        cache_fraction=1.0,
        slots=(56, 44),
        server_counts=(6, 5),
        archive_server_count=2,
        drive_count=2,
        nominal_duration=45.0,
    ),
}


class File(msgspec.Struct, frozen=True):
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

    @property
    def process_count(self) -> int:
        return math.ceil(self.worker_count / WORKERS_PER_PROCESS)


class Fault(msgspec.Struct, frozen=True):
    kind: Literal["straggler", "server_crash", "congested_link", "broker_crash", "drive_failure"]
    start_time: float
    end_time: float
    targets: tuple[str, ...] = ()
    """A server, a drive or a link's two sites, named as in the testbed. A broker crash hits the active broker."""
    fraction: float = 0.0
    """The remaining part of a straggler's or a congested link's rate."""


class Workload(msgspec.Struct, frozen=True):
    parameters: Parameters
    topology: Topology
    files: list[File]
    """In path order."""
    datasets: list[tuple[int, int]]
    """Each is the start and the end index of a slice of `files`."""
    jobs: list[Job]
    """In arrival order."""
    faults: list[Fault]

    def list_files(self, job: Job) -> list[File]:
        return self.files[slice(*self.datasets[job.dataset_index])]

    def get_requested_size(self, job: Job) -> int:
        return sum(file.size for file in self.list_files(job))

    def list_shares(self, job: Job) -> list[tuple[list[File], int]]:
        """Return the files and the thread count of each of the job's processes."""
        files, thread_counts = self.list_files(job), split_workers(job.worker_count, job.process_count)
        shares = split_shares([file.size for file in files], thread_counts)
        return [([files[index] for index in share], count) for share, count in zip(shares, thread_counts, strict=True)]

    def compute_run_time(self, job: Job) -> float:
        """Return the processing time of the job's most loaded worker."""
        worker_sizes = [
            sum(files[index].size for index in share)
            for files, thread_count in self.list_shares(job)
            for share in split_shares([file.size for file in files], [1] * thread_count)
        ]
        return max(worker_sizes) / job.rate


def generate_workload(parameters: Parameters) -> Workload:
    """Each part has its own generator, so a change of the exponent or the faults leaves the other parts unchanged."""

    def create_generator(part: str) -> random.Random:
        return random.Random(f"{parameters.seed} {part}")

    sizes, datasets = _generate_datasets(parameters, create_generator("datasets"))
    files = _assign_cartridges(parameters, sizes, create_generator("cartridges"))
    topology = _generate_topology(parameters, sum(sizes), create_generator("topology"))
    faults = _generate_faults(parameters, topology, create_generator("faults")) if parameters.has_faults else []
    workload = Workload(parameters, topology, files, datasets, [], faults)
    return msgspec.structs.replace(workload, jobs=_generate_jobs(workload, create_generator("jobs")))


def _generate_datasets(parameters: Parameters, generator: random.Random) -> tuple[list[int], list[tuple[int, int]]]:
    share_size = parameters.worker_rate * parameters.run_time
    sizes: list[int] = []
    datasets = []
    start = 0
    for _ in range(parameters.dataset_count):
        dataset_size = generator.uniform(*parameters.worker_counts) * share_size
        while sum(sizes[start:]) < dataset_size:
            # A worker reads whole files, so the distribution is truncated at one worker's share.
            if (size := generator.lognormvariate(math.log(parameters.median_file_size), 0.6)) <= share_size:
                sizes.append(math.ceil(size))
        datasets.append((start, len(sizes)))
        start = len(sizes) - int((len(sizes) - start) * _SHARED_FRACTION)
    return sizes, datasets


def _assign_cartridges(parameters: Parameters, sizes: list[int], generator: random.Random) -> list[File]:
    """Write the files in order, in batches that alternate between two drives, so that datasets span cartridges."""
    names = (f"T{number:05d}" for number in itertools.count())
    loaded: list[list[File]] = [[], []]
    files = []
    batch_space = 0.0
    for index, size in enumerate(sizes):
        if batch_space <= 0:
            loaded.reverse()
            batch_space = generator.uniform(0.2, 0.5) * parameters.cartridge_size
        contents = loaded[0]
        if sum(file.size for file in contents) + size > parameters.cartridge_size:
            contents.clear()
        cartridge = contents[0].cartridge if contents else next(names)
        files.append(File(f"/data/run{index // 100:05d}/events{index:07d}.dat", size, cartridge, len(contents)))
        contents.append(files[-1])
        batch_space -= size
    return files


def _generate_topology(parameters: Parameters, archive_size: int, generator: random.Random) -> Topology:
    names = (ARCHIVE_SITE, *COMPUTE_SITES[: len(parameters.slots)])
    server_counts = (parameters.archive_server_count, *parameters.server_counts)
    weights = [[generator.uniform(0.7, 1.3) for _ in range(count)] for count in server_counts]
    mean_capacity = archive_size * parameters.cache_fraction / sum(map(sum, weights))

    def build_server(weight: float) -> Server:
        rate = round(weight * generator.uniform(0.85, 1.15) * parameters.server_rate)
        return Server(capacity=round(weight * mean_capacity), rate=rate)

    def build_link(sites: tuple[str, str]) -> Link:
        rate = parameters.archive_link_rate if ARCHIVE_SITE in sites else parameters.link_rate
        return Link(sites, round_trip=generator.randint(20, 45) / 1000, rate=rate)

    slot_sites = [name for name, count in zip(names[1:], parameters.slots, strict=True) for _ in range(count)]
    return Topology(
        sites=tuple(
            Site(name, slots, tuple(map(build_server, site_weights)), data_count=parameters.data_count)
            for name, slots, site_weights in zip(names, (0, *parameters.slots), weights, strict=True)
        ),
        links=tuple(map(build_link, itertools.combinations(names, 2))),
        tape=Tape(
            ARCHIVE_SITE, parameters.drive_count, parameters.drive_rate, parameters.mount_time, parameters.seek_time
        ),
        users=tuple(
            User(f"user{index:02d}", slot_sites[int((index + 0.5) * len(slot_sites) / parameters.user_count)])
            for index in range(parameters.user_count)
        ),
        recall_window=parameters.nominal_duration / 3,
    )


def _generate_jobs(workload: Workload, generator: random.Random) -> list[Job]:
    parameters = workload.parameters
    ranked_datasets = generator.sample(range(parameters.dataset_count), parameters.dataset_count)
    popularities = [(rank + 1) ** -parameters.zipf_exponent for rank in range(parameters.dataset_count)]
    arrival_times = sorted(generator.uniform(0, parameters.arrival_period) for _ in range(parameters.job_count - 1))
    min_workers, max_workers = parameters.worker_counts
    # Users, and so jobs, are spread over the sites in proportion to their slots.
    users = [
        workload.topology.users[index * parameters.user_count // parameters.job_count]
        for index in range(parameters.job_count)
    ]
    generator.shuffle(users)
    jobs = []
    for index, (user, arrival_time) in enumerate(zip(users, [0.0, *arrival_times], strict=True)):
        assert user.site is not None
        [dataset_index] = generator.choices(ranked_datasets, popularities)
        [pattern] = generator.choices(list(_PATTERN_WEIGHTS), list(_PATTERN_WEIGHTS.values()))
        job = Job(
            f"job{index:03d}", user.name, user.site, arrival_time, dataset_index, 0, parameters.worker_rate, pattern
        )
        share_size = job.rate * parameters.run_time * generator.uniform(0.8, 1.2)
        worker_count = min(max(round(workload.get_requested_size(job) / share_size), min_workers), max_workers)
        job = msgspec.structs.replace(job, worker_count=worker_count)
        time_limit = round(workload.compute_run_time(job) * generator.uniform(1.5, 3.0), 1)
        jobs.append(msgspec.structs.replace(job, time_limit=time_limit))
    return jobs


def _generate_faults(parameters: Parameters, topology: Topology, generator: random.Random) -> list[Fault]:
    duration = parameters.nominal_duration
    servers = [f"server-{site.name}-{index}" for site in topology.sites[1:] for index in range(len(site.servers))]
    # The straggler keeps moving for twice the nominal duration, so that a slow run does not outlast it.
    faults = [
        Fault("straggler", index * duration / 8, (index + 1) * duration / 8, (generator.choice(servers),), 0.2)
        for index in range(16)
    ]
    single_faults = [
        Fault("server_crash", 0, 0, (generator.choice(servers),)),
        Fault("congested_link", 0, 0, (ARCHIVE_SITE, generator.choice(topology.sites[1:]).name), 0.25),
        Fault("broker_crash", 0, 0),
        Fault("drive_failure", 0, 0, (f"drive-{generator.randrange(parameters.drive_count)}",)),
    ]
    generator.shuffle(single_faults)
    for index, fault in enumerate(single_faults):
        start_time = (1 + index + generator.random()) * duration / 10
        faults.append(msgspec.structs.replace(fault, start_time=start_time, end_time=start_time + duration / 6))
    return sorted(faults, key=lambda fault: fault.start_time)
