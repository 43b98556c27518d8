"""Emulated users and workers. Each has its own token and its own TLS connection to an agent."""

import asyncio
import contextlib
import pickle
import random
import resource
import secrets
import time
from pathlib import Path

import aiohttp
import uvloop
from msgspec.structs import replace

from benchmarks.control.catalog_import import FILES_PER_DATASET, describe_file, get_dataset_path
from benchmarks.control.scale.initial_state import (
    SITES,
    USER_COUNT,
    WORKER_RATE,
    WORKERS_PER_JOB,
    Scale,
    get_cache_site,
)
from benchmarks.control.scale.supervisor import MEAN_TASK_DURATION
from costage.model.config import ClusterConfig
from costage.model.errors import SupersededError, UnavailableError
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec, JobState
from costage.protocol.api import job_api, user_api, worker_api
from costage.protocol.auth.tls import create_client_context
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.rpc import base as rpc_base

BURST_DURATION = 10.0
COLD_FRACTION = 0.1


class AgentClient:
    """Concurrent calls use separate connections."""

    def __init__(self, config: ClusterConfig) -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        self._addresses = {agent.site: agent.address for agent in config.agents}
        self._issuer = TokenIssuer(config.security_directory)
        connector = aiohttp.TCPConnector(ssl=create_client_context(config.security_directory), limit=0)
        self.session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=120))

    def issue_token(self, user: str, job_id: int | None = None) -> str:
        return self._issuer.issue_token(Identity(user, job_id=job_id), 86400)

    async def call(self, site: str, request: rpc_base.Request[rpc_base.ReplyT], token: str) -> rpc_base.ReplyT:
        url = f"https://{self._addresses[site]}{rpc_base.get_request_path(request)}"
        while True:
            with contextlib.suppress(aiohttp.ClientError, UnavailableError, SupersededError):
                if isinstance(request, rpc_base.ConditionalRequest):
                    request.condition.renew(await self.call(site, rpc_base.GetRevision(), token))
                body, headers = rpc_base.encode_request(request), rpc_base.build_headers(token)
                async with self.session.post(url, data=body, headers=headers) as response:
                    return rpc_base.decode_reply(request, response.status, await response.read())
            await asyncio.sleep(0.1)

    async def submit_job(
        self, site: str, token: str, dataset_index: int, worker_count: int, has_tasks: bool = False
    ) -> job_api.JobView:
        dataset = (get_dataset_path(dataset_index),)
        spec = JobSpec(dataset, (), JobKind.RESERVE, site, worker_count, WORKER_RATE, time_limit=7200.0)
        if has_tasks:
            spec = replace(spec, kind=JobKind.COMPUTE, command=("analysis",), working_directory="/", files_per_task=1)
        return await self.call(site, job_api.SubmitJob(spec, site), token)

    async def start_job(
        self, site: str, token: str, dataset_index: int, worker_count: int, has_tasks: bool = False
    ) -> job_api.JobView:
        job = await self.submit_job(site, token, dataset_index, worker_count, has_tasks)
        while job.state is not JobState.RUNNING:
            assert not job.state.is_final, job
            assert not job.recall_size, f"the dataset of job {job.id} is no longer cached, and its recall takes hours"
            job = await self.call(site, job_api.GetJob(str(job.id), 1.0, job.state), token)
        return job


def run_client(function, config: ClusterConfig, *arguments):
    async def run_function():
        client = AgentClient(config)
        async with client.session:
            return await function(client, *arguments)

    return uvloop.run(run_function())


def list_cached_datasets(scale: Scale, site: str) -> range:
    return range(5 * SITES.index(site), 5 * (scale.cached_dataset_count - 1), 5 * len(SITES))


async def time_admissions(client: AgentClient, scale: Scale, site: str, count: int) -> list[tuple[float, float]]:
    """Return when each of `count` one-worker jobs of a new user, on a cached dataset, was submitted and when it ran."""
    intervals = []
    for _ in range(count):
        token, started_at = client.issue_token(f"probe{secrets.token_hex(4)}"), time.monotonic()
        job = await client.start_job(site, token, random.choice(list_cached_datasets(scale, site)), 1)
        intervals.append((started_at, time.monotonic()))
        await client.call(site, job_api.ReleaseReservation(str(job.id)), token)
        await asyncio.sleep(random.random() / 2)
    return intervals


def list_share(dataset_index: int, worker_index: int) -> list[tuple[str, int, str]]:
    first_id = dataset_index * FILES_PER_DATASET
    return list(map(describe_file, range(first_id + worker_index, first_id + FILES_PER_DATASET, WORKERS_PER_JOB)))


def build_lookup(site: str, dataset_index: int, worker_index: int) -> user_api.LocateFiles:
    return user_api.LocateFiles([path for path, _, _ in list_share(dataset_index, worker_index)], site)


def check_locations(files: list[user_api.LocatedFile], site: str, dataset_index: int, worker_index: int) -> None:
    share = [(file.path, file.location.size, file.checksum.removeprefix("adler32:")) for file in files]
    assert share == list_share(dataset_index, worker_index)
    assert all(file.location.replicas[0].site == site for file in files)


async def time_lookups(client: AgentClient, scale: Scale, site: str, stop_path: Path) -> list[float]:
    """Look up shares from an otherwise idle process, so that no emulated worker's CPU time counts."""
    token, durations = client.issue_token("observer"), []
    await client.call(site, rpc_base.GetIdentity(), token)
    while not (durations and stop_path.exists()):
        share = site, random.choice(list_cached_datasets(scale, site)), random.randrange(WORKERS_PER_JOB)
        request, started_at = build_lookup(*share), time.monotonic()
        located = (await client.call(site, request, token)).files
        durations.append(time.monotonic() - started_at)
        check_locations(located, *share)
        await asyncio.sleep(0.05)
    return durations


async def run_workers(client: AgentClient, scale: Scale, site: str, result_path: Path) -> None:
    """Fill the site with jobs, save the duration of each worker's lookup, and keep watching the reservations."""
    durations = []

    async def run_worker(token: str, dataset_index: int, worker_index: int) -> None:
        request, started_at = build_lookup(site, dataset_index, worker_index), time.monotonic()
        located = (await client.call(site, request, token)).files
        durations.append(time.monotonic() - started_at)
        check_locations(located, site, dataset_index, worker_index)
        assert all(file.is_reserved for file in located)
        if len(durations) == scale.site_job_count * WORKERS_PER_JOB:
            result_path.with_suffix(".new").write_bytes(pickle.dumps(durations))
            result_path.with_suffix(".new").rename(result_path)
        version, next_lookup_time = -1, time.monotonic() + random.uniform(0, MEAN_TASK_DURATION)
        while True:
            reservation = await client.call(site, worker_api.WatchReservation(version, 10.0), token)
            assert not reservation.notices, reservation
            if version not in (-1, reservation.version):
                await client.call(site, request, token)
            if scale.has_tasks and time.monotonic() > next_lookup_time:
                await client.call(site, user_api.LocateFiles([random.choice(request.paths)], site), token)
                next_lookup_time += MEAN_TASK_DURATION
            version = reservation.version

    async with asyncio.TaskGroup() as tasks:
        for dataset_index in random.Random(site).sample(list_cached_datasets(scale, site), scale.site_job_count):
            token = client.issue_token(user := f"user{USER_COUNT - 1 - dataset_index // 5 % (USER_COUNT // 2)}")
            job = await client.start_job(site, token, dataset_index, WORKERS_PER_JOB, scale.has_tasks)
            job_token = client.issue_token(user, job.id)
            for worker_index in range(WORKERS_PER_JOB):
                tasks.create_task(run_worker(job_token, dataset_index, worker_index))


async def submit_burst(client: AgentClient, scale: Scale) -> list[float]:
    """Submit the queue's jobs at a constant rate, on datasets of Zipf popularity; return the acknowledgement times."""
    generator, count = random.Random(1), scale.queued_job_count
    ranking = generator.sample(range(0, 5 * (scale.cached_dataset_count - 1), 5), scale.cached_dataset_count - 1)
    datasets = generator.choices(ranking, [1 / rank**0.8 for rank in range(1, len(ranking) + 1)], k=count)
    tokens = [
        client.issue_token(f"user{1 + generator.randrange(min(count // 5 + 1, USER_COUNT // 2))}") for _ in range(count)
    ]

    async def submit_job(index: int) -> float:
        due_at = started_at + index * BURST_DURATION / count
        await asyncio.sleep(due_at - time.monotonic())
        dataset_index = datasets[index] + (index % round(1 / COLD_FRACTION) == 0)
        job = await client.submit_job(
            get_cache_site(dataset_index), tokens[index], dataset_index, WORKERS_PER_JOB, scale.has_tasks
        )
        assert job.file_count == FILES_PER_DATASET
        return time.monotonic() - due_at

    started_at = time.monotonic()
    return await asyncio.gather(*map(submit_job, range(count)))


async def submit_backlog(client: AgentClient, scale: Scale, site: str, count: int) -> None:
    """Queue `count` jobs of one user at `site`."""
    token, semaphore = client.issue_token("user0"), asyncio.Semaphore(50)

    async def submit_job(dataset_index: int) -> None:
        async with semaphore:
            await client.submit_job(site, token, dataset_index, WORKERS_PER_JOB, scale.has_tasks)

    await asyncio.gather(*map(submit_job, random.choices(list_cached_datasets(scale, site), k=count)))


async def time_status_requests(client: AgentClient, site: str, duration: float) -> list[float]:
    """A request waits for the planning slice that it arrives in, so the longest one bounds a slice from above."""
    token, durations, deadline = client.issue_token("observer"), [], time.monotonic() + duration
    while (started_at := time.monotonic()) < deadline:
        await client.call(site, user_api.ListDatasets(), token)
        durations.append(time.monotonic() - started_at)
        await asyncio.sleep(0.01)
    return durations
