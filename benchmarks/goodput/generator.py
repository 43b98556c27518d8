"""Generates a workload from its parameters and seed.

The workloads are frozen: a change here, in `scales` or in `access` needs a reason in journal/full-rate-workload.md,
and a new measurement of the release.
"""

import itertools
import math
import random
import statistics
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from benchmarks.goodput.access import Pattern
from benchmarks.goodput.bound import compute_bound
from benchmarks.goodput.workload import ARCHIVE_SITE, COMPUTE_SITES, DISK_RATE, Fault, File, Job, Parameters, Workload
from costage.model.errors import UsageError
from costage.testbed.topology import Link, Server, Site, Tape, Topology, User

MAX_JOB_DISK_FRACTION = 0.5
_MAX_DRAW_COUNT = 50_000
_SCATTER_FACTOR = 8
"""A scattered dataset selects from a part of the archive of this many times its size."""
_MAX_SCATTERED_RUN_COUNT = 100
_PERMANENT_DURATION = 1e9
_COLD_JOB_INTERVAL = 6


def generate_workload(parameters: Parameters) -> Workload:
    if parameters.warm_size:
        return _draw_steady_workload(parameters, parameters.warm_size)
    for draw_index in range(_MAX_DRAW_COUNT):
        workload = _draw_workload(parameters, f"{parameters.seed}.{draw_index}" if draw_index else str(parameters.seed))
        size = sum(file.size for file in workload.files)
        has_expected_size = abs(size / (parameters.distinct_size or size) - 1) <= 0.05
        if has_expected_size and (not parameters.is_balanced or has_full_rate_proportions(workload)):
            return workload
    raise UsageError(f"none of {_MAX_DRAW_COUNT} workloads with these parameters meets distinct_size and is_balanced")


def has_full_rate_proportions(workload: Workload) -> bool:
    parameters = workload.parameters
    # Tasks shorten run times, and must not decide which draw is used.
    jobs = [replace(job, files_per_task=None) for job in workload.jobs]
    dataset_indexes = {job.dataset_index for job in jobs}
    scattered_count = sum(_is_selected(index, parameters.scattered_fraction) for index in dataset_indexes)
    if (
        sum(job.pattern == "scan" for job in jobs) != len(jobs) // 2
        or abs(scattered_count - parameters.scattered_fraction * len(dataset_indexes)) > 0.5
        or statistics.median(file.size for file in workload.files) < parameters.median_file_size
    ):
        return False
    bound, busiest_site = compute_bound(replace(workload, jobs=jobs)), COMPUTE_SITES[0]
    ratios = {resource: time / bound.times["tape"] for resource, time in bound.times.items()}
    return bound.resource == "tape" and all(
        low <= ratios[f"{kind} at {busiest_site}"]
        and all(ratio <= high for resource, ratio in ratios.items() if resource.startswith(kind))
        for kind, low, high in (("slots", 0.7, 0.9), ("disks", 0.5, 0.7))
    )


def _is_selected(index: int, fraction: float) -> bool:
    """Select `fraction` of all indexes, evenly spaced."""
    return math.floor((index + 1) * fraction) > math.floor(index * fraction)


def _draw_workload(parameters: Parameters, seed: str) -> Workload:
    """Each part has its own generator, so a change of the exponent or the faults leaves the other parts unchanged."""

    def create_generator(part: str) -> random.Random:
        return random.Random(f"{seed} {part}")

    sizes, datasets = _generate_datasets(parameters, create_generator("datasets"))
    dataset_sizes = [sum(sizes[index] for index in dataset) for dataset in datasets]
    topology = _generate_topology(parameters, parameters.distinct_size or sum(sizes), create_generator("topology"))
    job_generator = create_generator("jobs")
    draw_dataset = _create_dataset_sampler(parameters, job_generator)
    jobs = list(_generate_jobs(parameters, topology, dataset_sizes, draw_dataset, job_generator))
    cached = _list_cached_datasets(topology, dataset_sizes, draw_dataset) if parameters.has_warm_caches else []
    used_datasets = {job.dataset_index for job, _ in jobs} | {index for _, index in cached}
    datasets = [dataset if index in used_datasets else () for index, dataset in enumerate(datasets)]
    file_indexes = {number: index for index, number in enumerate(sorted(set(itertools.chain(*datasets))))}
    locations = enumerate(_assign_cartridges(parameters, sizes, create_generator("cartridges")))
    files = [
        File(f"/data/run{number // 100:05d}/events{number:07d}.dat", sizes[number], *location)
        for number, location in locations
        if number in file_indexes
    ]
    faults = _generate_faults(parameters, topology, create_generator("faults")) if parameters.has_faults else []
    members = [[file_indexes[number] for number in dataset] for dataset in datasets]
    workload = Workload(parameters, topology, files, members, [], faults, cached)
    return replace(workload, jobs=list(_complete_jobs(workload, jobs, create_generator("access"))))


def _iterate_job_kinds(site_names: Sequence[str], generator: random.Random) -> Iterator[tuple[str, Pattern, bool]]:
    """Yield each job's site, pattern and whether it is cold. Shuffled rounds give even a short run its proportions."""
    patterns: tuple[Pattern, ...] = ("sequential", "scan")
    kinds = list(itertools.product(site_names, patterns))

    def iterate_rounds() -> Iterator[tuple[str, Pattern]]:
        while True:
            yield from generator.sample(kinds, len(kinds))

    streams = {False: iterate_rounds(), True: iterate_rounds()}
    while True:
        cold_index = generator.randrange(_COLD_JOB_INTERVAL)
        for index in range(_COLD_JOB_INTERVAL):
            yield *next(streams[index == cold_index]), index == cold_index


def _draw_steady_workload(parameters: Parameters, warm_size: float) -> Workload:
    """A warm job reads consecutive files of the pool, and a cold job two cartridges of its own.

    `job_count` only compresses the arrival times and adds jobs at the end, so two arrival rates run the same jobs.
    """
    generator, arrival_generator, access_generator = (
        random.Random(f"{parameters.seed} {part}") for part in ("jobs", "arrivals", "access")
    )
    topology, rate = _generate_topology(parameters, warm_size, generator), parameters.worker_rate
    files = [
        File(f"/data/pool/events{index:05d}.dat", size, f"W{cartridge:05d}", position)
        for index, size in enumerate(_draw_file_sizes(parameters, warm_size, generator))
        for position, cartridge in [divmod(index, parameters.drive_count)]
    ]
    datasets, jobs = [list(range(len(files)))], []
    gaps = [arrival_generator.expovariate(1) for _ in range(parameters.job_count)]
    kinds = _iterate_job_kinds([site.name for site in topology.sites[1:]], generator)
    for index, (site, pattern, is_cold) in enumerate(itertools.islice(kinds, parameters.job_count)):
        worker_count = generator.randint(*parameters.worker_counts)
        sizes = _draw_file_sizes(parameters, worker_count * rate * parameters.run_time, generator)
        if is_cold:
            datasets.append(list(range(len(files), len(files) + len(sizes))))
            files += (
                File(f"/data/run{index:05d}/events{number:05d}.dat", size, f"T{index:04d}{number % 2}", number // 2)
                for number, size in enumerate(sizes)
            )
        else:
            first_index = generator.choice(datasets[0])
            datasets.append(sorted({(first_index + offset) % len(datasets[0]) for offset in range(len(sizes))}))
        user = generator.choice([user.name for user in topology.users if user.site == site])
        arrival_time = parameters.arrival_period * sum(gaps[:index]) / sum(gaps)
        job = Job(f"job{index:03d}", user, site, arrival_time, index + 1, worker_count, rate, pattern)
        jobs.append((job, generator.uniform(1.5, 3.0)))
    faults = _generate_faults(parameters, topology, random.Random(parameters.seed)) if parameters.has_faults else []
    cached = [(site.name, 0) for site in topology.sites if site.servers]
    workload = Workload(parameters, topology, files, datasets, [], faults, cached)
    return replace(workload, jobs=list(_complete_jobs(workload, jobs, access_generator)))


def _draw_file_sizes(parameters: Parameters, total_size: float, generator: random.Random) -> list[int]:
    min_size, max_size = (limit * parameters.median_file_size for limit in parameters.file_size_limits)
    log_median, sizes = math.log(parameters.median_file_size), []
    while total_size > 0:
        if min_size <= (size := generator.lognormvariate(log_median, parameters.file_size_sigma)) <= max_size:
            sizes.append(math.ceil(size))
            total_size -= sizes[-1]
    return sizes


def _generate_datasets(parameters: Parameters, generator: random.Random) -> tuple[list[int], list[Sequence[int]]]:
    """Return the sizes of the archive's files, and each dataset's indexes into them."""
    share_size = parameters.worker_rate * parameters.run_time
    sizes: list[int] = []
    ranges = []
    start = 0
    for _ in range(parameters.dataset_count):
        missing_size = generator.uniform(*parameters.worker_counts) * share_size - sum(sizes[start:])
        sizes += _draw_file_sizes(parameters, missing_size, generator)
        ranges.append(range(start, len(sizes)))
        start = len(sizes) - int((len(sizes) - start) * parameters.shared_fraction)
    return sizes, [
        _scatter_dataset(files, len(sizes), generator) if _is_selected(index, parameters.scattered_fraction) else files
        for index, files in enumerate(ranges)
    ]


def _scatter_dataset(files: range, archive_file_count: int, generator: random.Random) -> list[int]:
    """Return about as many files from the surrounding part of the archive, as runs of consecutive files."""
    width = min(_SCATTER_FACTOR * len(files), archive_file_count)
    first_index = min(max(files.start - width // 2, 0), archive_file_count - width)
    run_length = math.ceil(len(files) / _MAX_SCATTERED_RUN_COUNT)
    runs = sorted(generator.sample(range(width // run_length), len(files) // run_length))
    return [first_index + run * run_length + offset for run in runs for offset in range(run_length)]


def _assign_cartridges(parameters: Parameters, sizes: list[int], generator: random.Random) -> Iterator[tuple[str, int]]:
    """Yield each file's cartridge and position. Batches alternate between two drives, so datasets span cartridges."""
    names = (f"T{number:05d}" for number in itertools.count())
    loaded = [("", 0, math.inf)] * 2
    batch_space = 0.0
    for size in sizes:
        if batch_space <= 0:
            loaded.reverse()
            batch_space = generator.uniform(0.2, 0.5) * parameters.cartridge_size
        cartridge, position, used_size = loaded[0]
        if used_size + size > parameters.cartridge_size:
            cartridge, position, used_size = next(names), 0, 0
        yield cartridge, position
        loaded[0] = cartridge, position + 1, used_size + size
        batch_space -= size


def _generate_servers(parameters: Parameters, capacity: float, generator: random.Random) -> list[tuple[Server, ...]]:
    """Return the servers of each site, the archive's first."""
    counts = (parameters.archive_server_count, *parameters.server_counts)
    if parameters.disks_per_host:
        site_weights = parameters.cache_weights or counts

        def build_disks(count: int, weight: float) -> Server:
            size = round(capacity * weight / sum(site_weights) / count)
            memory = parameters.server_memory or size // 4
            return Server(count, size, parameters.server_rate, parameters.disks_per_host, hard_disk=True, memory=memory)

        return [(build_disks(*pair),) if pair[0] else () for pair in zip(counts, site_weights, strict=True)]
    weights = [[generator.uniform(0.7, 1.3) for _ in range(count)] for count in counts]
    mean_capacity = capacity / sum(map(sum, weights))

    def build_server(weight: float) -> Server:
        rate = round(weight * generator.uniform(0.85, 1.15) * parameters.server_rate)
        return Server(capacity=round(weight * mean_capacity), rate=rate)

    return [tuple(map(build_server, site_weights)) for site_weights in weights]


def _generate_topology(parameters: Parameters, data_size: float, generator: random.Random) -> Topology:
    names = (ARCHIVE_SITE, *COMPUTE_SITES[: len(parameters.slots)])
    servers = _generate_servers(parameters, data_size * parameters.cache_fraction, generator)

    def build_link(sites: tuple[str, str]) -> Link:
        rate = parameters.archive_link_rate if ARCHIVE_SITE in sites else parameters.link_rate
        return Link(sites, round_trip=generator.randint(20, 45) / 1000, rate=rate)

    weights = zip(names[1:], parameters.job_weights or parameters.slots, strict=True)
    user_sites = [name for name, weight in weights for _ in range(weight)]
    return Topology(
        sites=tuple(
            Site(*fields, data_count=parameters.data_count)
            for fields in zip(names, (0, *parameters.slots), servers, strict=True)
        ),
        links=tuple(map(build_link, itertools.combinations(names, 2))),
        tape=Tape(
            ARCHIVE_SITE, parameters.drive_count, parameters.drive_rate, parameters.mount_time, parameters.seek_time
        ),
        users=tuple(
            User(f"user{index:02d}", user_sites[int((index + 0.5) * len(user_sites) / parameters.user_count)])
            for index in range(parameters.user_count)
        ),
        recall_window=parameters.recall_window or parameters.nominal_duration / 3,
        server_lost_timeout=parameters.server_lost_timeout,
    )


def _create_dataset_sampler(parameters: Parameters, generator: random.Random) -> Callable[[], int]:
    ranked_datasets = generator.sample(range(parameters.dataset_count), parameters.dataset_count)
    if parameters.zipf_exponent is None:
        return itertools.cycle(ranked_datasets).__next__
    popularities = [(rank + 1) ** -parameters.zipf_exponent for rank in range(parameters.dataset_count)]
    weights = list(itertools.accumulate(popularities))
    return lambda: generator.choices(ranked_datasets, cum_weights=weights)[0]


def _list_cached_datasets(
    topology: Topology, dataset_sizes: list[int], draw_dataset: Callable[[], int]
) -> list[tuple[str, int]]:
    """Draw earlier requests, the latest first, until their datasets fill each site's raw capacity."""
    cached: dict[tuple[str, int], int] = {}
    for site in topology.sites:
        free_size = min(sum(server.count * server.capacity for server in site.servers), sum(dataset_sizes))
        for age in itertools.count():
            if free_size <= 0:
                break
            index = draw_dataset()
            if cached.setdefault((site.name, index), age) == age:
                free_size -= dataset_sizes[index]
    return sorted(cached, key=cached.__getitem__)


def _generate_jobs(
    parameters: Parameters,
    topology: Topology,
    dataset_sizes: list[int],
    draw_dataset: Callable[[], int],
    generator: random.Random,
) -> Iterator[tuple[Job, float]]:
    """Yield each job as if it read whole files, with the ratio of its time limit to its run time."""
    arrival_times = sorted(generator.uniform(0, parameters.arrival_period) for _ in range(parameters.job_count - 1))
    min_workers, max_workers = parameters.worker_counts
    users = [
        topology.users[index * parameters.user_count // parameters.job_count] for index in range(parameters.job_count)
    ]
    generator.shuffle(users)
    for index, (user, arrival_time) in enumerate(zip(users, [0.0, *arrival_times], strict=True)):
        assert user.site is not None
        dataset_index, rate = draw_dataset(), parameters.worker_rate
        [pattern] = generator.choices(*zip(*parameters.pattern_weights, strict=True))
        share_size = rate * parameters.run_time * generator.uniform(0.8, 1.2)
        worker_count = min(max(round(dataset_sizes[dataset_index] / share_size), min_workers), max_workers)
        job = Job(f"job{index:03d}", user.name, user.site, arrival_time, dataset_index, worker_count, rate, pattern)
        yield job, generator.uniform(1.5, 3.0)


def _size_scan(workload: Workload, job: Job, site: Site, generator: random.Random) -> Job:
    """Draw the coverage. The job gets fewer workers, or else more coverage, if its site's disks require it."""
    parameters, min_workers = workload.parameters, workload.parameters.worker_counts[0]
    if parameters.warm_size:  # One pass then takes as long as a sequential job's.
        coverage = generator.uniform(*parameters.coverages)
        return replace(job, coverage=coverage, worker_count=max(round(job.worker_count * coverage), 1))
    max_stream_count = MAX_JOB_DISK_FRACTION * sum(server.count for server in site.servers) * DISK_RATE / job.rate
    min_coverage, max_coverage = parameters.coverages
    coverage = generator.uniform(min(max(min_coverage, min_workers / max_stream_count), max_coverage), max_coverage)
    worker_count = max(min(job.worker_count, math.floor(max_stream_count * coverage)), min_workers)
    job = replace(job, coverage=coverage, worker_count=worker_count)
    if parameters.distinct_size is None:  # The datasets have their true sizes.
        return job
    scan_time = workload.get_requested_size(job) / (worker_count * job.rate)
    return replace(job, scan_count=math.ceil(parameters.run_time / scan_time))


def _complete_jobs(workload: Workload, jobs: list[tuple[Job, float]], generator: random.Random) -> Iterator[Job]:
    """Add what depends on a job's files. Mounts and tasks are spread evenly over each kind of job."""
    parameters, sites = workload.parameters, {site.name: site for site in workload.topology.sites}
    counts: Counter[object] = Counter()
    for job, time_limit_factor in jobs:
        max_workers = len(workload.datasets[job.dataset_index]) * parameters.workers_per_process
        job = replace(
            job,
            worker_count=min(job.worker_count, max_workers, sites[job.site].slots),
            workers_per_process=parameters.workers_per_process,
            uses_mount=_is_selected(counts[job.pattern], parameters.mount_fraction),
            output_fraction=generator.uniform(*parameters.output_fractions),
        )
        if job.pattern == "scan":
            job = _size_scan(workload, job, sites[job.site], generator)
        job = replace(job, time_limit=round(workload.compute_run_time(job) * time_limit_factor, 1))
        kind = job.pattern, job.uses_mount
        has_tasks = _is_selected(counts[kind] + (job.pattern == "scan"), parameters.task_fraction)
        counts.update([job.pattern, kind])
        # A task of one pass has as many more files as its coverage is lower, and so the same duration.
        file_count = round(parameters.files_per_task / (job.coverage if parameters.warm_size else 1))
        yield replace(job, files_per_task=file_count if has_tasks else None)


def _generate_faults(parameters: Parameters, topology: Topology, generator: random.Random) -> list[Fault]:
    duration, disks_per_host = parameters.nominal_duration, parameters.disks_per_host
    server_sites = {
        f"server-{site.name}-{index}": site.name
        for site in topology.sites[1:]
        for index in range(sum(server.count for server in site.servers))
    }
    servers = list(server_sites)
    # The slow server keeps moving for twice the nominal duration, so that a slow run does not outlast it.
    slow_kind = "slow_disk" if disks_per_host else "straggler"
    slowdowns = [
        Fault(slow_kind, index * duration / 8, (index + 1) * duration / 8, (generator.choice(servers),), 0.2)
        for index in range(16)
    ]
    server = generator.choice(servers)
    first_index = servers.index(server) // (disks_per_host or 1) * (disks_per_host or 1)
    host = tuple(servers[first_index : first_index + (disks_per_host or 1)])
    faults = [
        Fault("host_reboot" if disks_per_host else "server_crash", 0, 0, host),
        Fault("congested_link", 0, 0, (ARCHIVE_SITE, generator.choice(topology.sites[1:]).name), 0.25),
        Fault("broker_crash", 0, 0),
        Fault("drive_failure", 0, 0, (f"drive-{generator.randrange(parameters.drive_count)}",)),
    ]
    generator.shuffle(faults)
    for index, fault in enumerate(faults):
        start_time = (1 + index + generator.random()) * duration / 10
        outage_time = (fault.kind != "congested_link" and parameters.outage_time) or duration / 6
        faults[index] = replace(fault, start_time=start_time, end_time=start_time + outage_time)
    if disks_per_host:
        [reboot] = [fault for fault in faults if fault.kind == "host_reboot"]
        start_time = generator.uniform(0.1, 0.6) * duration
        slowdowns.append(Fault("failed_disk", start_time, _PERMANENT_DURATION, (generator.choice(servers),)))
        other_servers = [name for name in servers if server_sites[name] != server_sites[server]]
        slowdowns = [
            replace(fault, targets=(generator.choice(other_servers),))
            if fault.start_time < reboot.end_time and reboot.start_time < fault.end_time
            else fault
            for fault in slowdowns
        ]
    return sorted(slowdowns + faults, key=lambda fault: fault.start_time)
