"""The aggregate verified read rate of a deployment: `stage` once, `read` on every worker host, then `report`.

The hosts' clocks must agree. They pass their results through costage, as outputs.
"""

import itertools
import math
import multiprocessing
import os
import random
import socket
import statistics
import tempfile
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec
import psutil

import costage
from benchmarks.goodput.report import MAX_WAIT_FRACTION
from benchmarks.hosts.deployment import archive_files, configure_client
from costage.model.units import format_rate, parse_rate, parse_size
from costage.testbed import ArchiveFile
from costage.testbed.tape_content import matches_content

DATASET = "/data/aggregate"
USER = "demo"
REQUEST_SIZE = 2**20
START_DURATION = 15.0
SLOWEST_COUNT = 10

_directory_argument = click.argument("directory", type=click.Path(path_type=Path))
commands = click.Group(help=__doc__)


class WorkerResult(msgspec.Struct):
    rate: float
    wait_fraction: float
    longest_wait: float
    """After `START_DURATION`."""
    start_wait: float
    """The total wait before `START_DURATION`."""
    host: str
    host_idle_percent: float
    host_steal_percent: float


def _read_endlessly(client: costage.Client, paths: list[str]) -> Iterator[int]:
    """Yield the length of each sequential request."""
    for path in itertools.cycle(paths):
        with client.open(path) as file:
            while data := file.read(REQUEST_SIZE):
                if not matches_content(path, file.tell() - len(data), data):
                    raise AssertionError(f"{path}: wrong bytes before offset {file.tell()}")
                yield len(data)


def run_worker(options: dict[str, str], start_time: float, duration: float, rate: float) -> WorkerResult:
    """Process each request for `bytes / rate` seconds, and issue the next one meanwhile."""
    client = costage.Client(**options)
    paths = [entry.path for entry in client.list_directory(DATASET)]
    random.Random().shuffle(paths)
    busy_until, byte_count, waits, longest_wait, start_wait = start_time, 0, [], 0.0, 0.0
    with tempfile.NamedTemporaryFile("w") as file_list:
        print(*paths, sep="\n", file=file_list, flush=True)
        os.environ["COSTAGE_FILE_LIST"] = file_list.name
        client.open(paths[0]).close()  # Imports the read path before the clock starts, and requests no data.
        if (delay := start_time - time.time()) < 0:
            raise click.ClickException(f"--start-time passed {-delay:.1f} s before the worker was ready")
        time.sleep(delay)
        psutil.cpu_times_percent()  # The next call reports the interval since this one.
        for length in _read_endlessly(client, paths):
            waits.append(max(time.time() - busy_until, 0))
            time.sleep(max(busy_until - time.time(), 0))
            busy_until += waits[-1] + length / rate
            byte_count += length
            if busy_until > start_time + START_DURATION:
                longest_wait = max(longest_wait, waits[-1])
            else:
                start_wait += waits[-1]
            if busy_until >= start_time + duration:
                break
    elapsed, cpu, host = busy_until - start_time, psutil.cpu_times_percent(), socket.gethostname()
    return WorkerResult(byte_count / elapsed, sum(waits) / elapsed, longest_wait, start_wait, host, cpu.idle, cpu.steal)


def _run_workers(count: int, *arguments: object) -> list[WorkerResult]:
    with multiprocessing.get_context("fork").Pool(count) as pool:
        return pool.starmap(run_worker, [arguments] * count, chunksize=1)


@commands.command("stage")
@_directory_argument
@click.option("--file-count", default=32, show_default=True)
@click.option("--file-size", default="256MiB", show_default=True)
def stage_dataset(directory: Path, file_count: int, file_size: str) -> None:
    """On the movers' host: write the dataset to tape, and stage it at every site that has servers."""
    size = parse_size(file_size)
    archive_files(directory, (ArchiveFile(f"{DATASET}/{index}", size, f"T{index % 4}") for index in range(file_count)))
    config = configure_client(directory, "", USER)
    jobs = [costage.Client().stage(DATASET, site=site) for site in {server.site for server in config.servers}]
    for job in jobs:
        if job.wait().state != "completed":
            raise click.ClickException(repr(job))
    print(f"staged at {len(jobs)} sites")


@commands.command("read")
@_directory_argument
@click.argument("run_name")
@click.option("--site", required=True)
@click.option("--start-time", type=float, required=True, help="A Unix time in the near future, equal on all hosts.")
@click.option("--duration", default=30.0, show_default=True)
@click.option("--workers", "worker_count", default=8, show_default=True)
@click.option("--rate", help="Reserve this rate for each worker and read at it; by default read as fast as possible.")
def read_dataset(
    directory: Path, run_name: str, site: str, start_time: float, duration: float, worker_count: int, rate: str | None
) -> None:
    """Run this host's workers, one process each."""
    configure_client(directory, site, USER)
    client = costage.Client()
    if rate:
        with client.reserve(DATASET, site=site, workers=worker_count, rate=rate, time="1h") as reservation:
            results = _run_workers(worker_count, reservation.storage_options, start_time, duration, parse_rate(rate))
    else:
        results = _run_workers(worker_count, {}, start_time, duration, math.inf)
    with client.open(f"/outputs/{USER}/{run_name}/{site}-{uuid.uuid4()}", "xb") as file:
        file.write(msgspec.json.encode(results))


@commands.command("report")
@_directory_argument
@click.argument("run_name")
def print_report(directory: Path, run_name: str) -> None:
    """Sum up the results of the hosts that finished the run without an error or a revocation."""
    configure_client(directory, "", USER)
    client = costage.Client()
    entries = list(client.list_directory(f"/outputs/{USER}/{run_name}"))
    workers = []
    for entry in entries:
        with client.open(entry.path, timeout=10) as file:
            workers += msgspec.json.decode(file.read(), type=list[WorkerResult])
    for worker in sorted(workers, key=lambda worker: worker.wait_fraction)[-SLOWEST_COUNT:]:
        print(
            f"{worker.host}: waited {worker.wait_fraction:.2%}, {worker.start_wait:.2f} s of it at the start; "
            f"CPU {worker.host_idle_percent:.0f}% idle, {worker.host_steal_percent:.0f}% stolen"
        )
    waits = [worker.wait_fraction for worker in workers]
    print(f"{len(entries)} hosts, {len(workers)} workers, {sum(wait <= MAX_WAIT_FRACTION for wait in waits)} on rate")
    print(f"time spent waiting: median {statistics.median(waits):.2%}, maximum {max(waits):.2%}")
    print(f"longest wait after {START_DURATION:g} s: {max(worker.longest_wait for worker in workers):.3f} s")
    print(f"aggregate verified rate: {format_rate(sum(worker.rate for worker in workers))}")


if __name__ == "__main__":
    commands()
