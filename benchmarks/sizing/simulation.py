"""Runs a load on the cluster model, from warm caches.

Two simplifications bring a week down to minutes. The model's clock is `TIME_FACTOR` times faster, so each latency
of the control plane counts that many times. And a modelled file stands for several real ones.
"""

import itertools
import math
import random
import sys
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.scheduling.cluster_model import ClusterModel
from benchmarks.sizing.scenarios import Load
from costage.broker.scheduler.staging import list_contents
from costage.model.config import ClusterConfig
from costage.model.errors import JobRefusedError
from costage.model.jobs import JobSpec, JobState
from costage.model.records import ReplicaState

TIME_FACTOR = 100
FILES_PER_DATASET = 32
CARTRIDGE_SIZE = 18e12
DAY = 86400.0


class Request(NamedTuple):
    user: str
    site: str
    dataset: int


class Result(NamedTuple):
    turnarounds: list[float]
    """In seconds, for every submitted job. It is infinite for one that did not complete."""
    hit_fraction: float
    """The fraction of the requested bytes that needed no recall."""
    drive_use: float
    link_use: float
    """The mean use of the links into the busiest site."""


def _accelerate_config(config: ClusterConfig) -> ClusterConfig:
    tape, factor = config.tape, TIME_FACTOR
    return replace(
        config,
        links=tuple(
            replace(link, rate=link.rate * factor, round_trip=link.round_trip / factor) for link in config.links
        ),
        servers=tuple(replace(server, rate=server.rate * factor) for server in config.servers),
        tape=replace(
            tape,
            drive_rate=tape.drive_rate * factor,
            mount_time=tape.mount_time / factor,
            seek_time=tape.seek_time / factor,
        ),
        recall_window=config.recall_window / factor,
    )


def _list_files(load: Load, dataset: int) -> list[File]:
    """Datasets were written in order, each to two cartridges at once."""
    size = int(load.dataset_size * random.Random(dataset).uniform(0.5, 1.5) / FILES_PER_DATASET)
    pair = int(dataset * load.dataset_size / (2 * CARTRIDGE_SIZE))
    return [
        File(f"/data/{dataset:09d}/{index:02d}", size, f"T{pair}-{2 * index // FILES_PER_DATASET}", position)
        for index, position in enumerate(range(dataset * FILES_PER_DATASET, (dataset + 1) * FILES_PER_DATASET))
    ]


def _draw_requests(config: ClusterConfig, load: Load, count: int, generator: random.Random) -> list[Request]:
    dataset_count = math.ceil(load.archive_size / load.dataset_size)
    weights = list(itertools.accumulate((rank + 1) ** -load.zipf_exponent for rank in range(dataset_count)))
    datasets = generator.choices(generator.sample(range(dataset_count), dataset_count), cum_weights=weights, k=count)
    sites = generator.choices(config.sites, [site.slots for site in config.sites], k=load.user_count)
    users = generator.choices(range(load.user_count), k=count)
    return [Request(f"user{user}", sites[user].name, dataset) for user, dataset in zip(users, datasets, strict=True)]


def _select_cached(config: ClusterConfig, load: Load, history: list[Request]) -> list[tuple[str, int]]:
    """Return what LRU caches would hold after `history`, which starts with the latest request."""
    free_sizes: Counter[str] = Counter()
    for server in config.servers:
        free_sizes[server.site] += server.capacity
    cached = []
    for site, dataset in dict.fromkeys((request.site, request.dataset) for request in history):
        if free_sizes[site] > 0:
            free_sizes[site] -= int(load.dataset_size)
            cached.append((site, dataset))
    return cached


def fill_caches(model: ClusterModel, cached: list[tuple[str, int]]) -> None:
    context, resources = model.core.context, model.core.scheduler.resources
    for age, (site, dataset) in enumerate(cached, start=1):
        files = context.namespace.resolve_dataset((f"/data/{dataset:09d}",))
        for layout, positions in resources.space.assign_layouts(site, list_contents(files)):
            if context.space.has_space(layout, members := [files[position] for position in positions]):
                for file in members:
                    context.set_replica_state(context.create_replica(file, layout), ReplicaState.SEALED)
                    use_times = resources.index.use_times
                    use_times[file.file_id] = max(use_times[file.file_id], model.now - age)
    model.advance(5)


def simulate_load(config: ClusterConfig, load: Load, seed: int) -> Result:
    generator, duration = random.Random(seed), load.day_count * DAY / TIME_FACTOR
    job_count = math.ceil(load.jobs_per_day * load.day_count)
    history_length = int(100 * sum(server.capacity for server in config.servers) / load.dataset_size)
    requests = _draw_requests(config, load, job_count + history_length, generator)
    requests, cached = requests[:job_count], _select_cached(config, load, requests[job_count:])
    datasets = sorted({dataset for *_, dataset in [*cached, *requests]})
    model = ClusterModel(_accelerate_config(config), (file for item in datasets for file in _list_files(load, item)))
    fill_caches(model, cached)
    start_time, statuses, refused_count = model.now, model.state.job_statuses, 0
    for request, time in zip(requests, sorted(generator.uniform(0, duration) for _ in requests), strict=True):
        model.advance(start_time + time - model.now)
        worker_count = math.ceil(load.worker_count * generator.uniform(0.5, 1.5))
        worker_count, rate = min(worker_count, config.get_site(request.site).slots), load.worker_rate * TIME_FACTOR
        runtime = sum(file.size for file in _list_files(load, request.dataset)) / (worker_count * rate)
        spec = JobSpec(
            (f"/data/{request.dataset:09d}",),
            ("analysis",),
            site=request.site,
            worker_count=worker_count,
            rate=rate,
            time_limit=runtime * generator.uniform(1.5, 3),
        )
        try:
            model.submit_job(spec, runtime, request.user)
        except JobRefusedError:
            refused_count += 1
    if refused_count:
        print(
            f"{refused_count} of {job_count} jobs can never fit: a dataset exceeds the cache, "
            "or a job's workers need more bandwidth than servers and links give",
            file=sys.stderr,
        )
    # A cluster that needs more than another day is overloaded.
    while model.now < start_time + duration + DAY / TIME_FACTOR and not all(
        status.state.is_final for status in statuses.values()
    ):
        model.advance(5)
    return _summarize_run(model, job_count, duration)


def _summarize_run(model: ClusterModel, job_count: int, duration: float) -> Result:
    config, jobs = model.config, model.state.jobs
    turnarounds = [
        (status.ended_at - jobs[job_id].submitted_at) * TIME_FACTOR
        for job_id, status in model.state.job_statuses.items()
        if status.state is JobState.COMPLETED and status.ended_at
    ]
    recalled_size = sum(event.get("length", 0) for event in model.tape_log)
    busy_time = sum(event["duration"] + event.get("seek_time", 0) for event in model.tape_log)
    link_times = [
        size / (sum(link.rate for link in config.links if site in link.sites) or math.inf)
        for site, size in model.network.received_sizes.items()
    ]
    return Result(
        turnarounds + [math.inf] * (job_count - len(turnarounds)),
        1 - recalled_size / max(sum(job.total_size for job in jobs.values()), 1),
        busy_time / len(config.movers) / duration,
        max(link_times, default=0) / duration,
    )
