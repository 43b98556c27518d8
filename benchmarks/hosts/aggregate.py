"""The aggregate verified read rate of a deployment: `stage` once, `read` on every worker host, then `report`.

The hosts' clocks must agree. They pass their results through costage, as outputs.
"""

import statistics
import uuid
from pathlib import Path

import click
import msgspec

import costage
from benchmarks.goodput.report import MAX_WAIT_FRACTION
from benchmarks.hosts.deployment import archive_files, configure_client
from benchmarks.reading.worker import Load, Trace, run_workers
from costage.model.units import format_rate, parse_rate, parse_size
from costage.testbed import ArchiveFile

DATASET = "/data/aggregate"
USER = "demo"
_UNLIMITED_RATE = 1e10

_directory_argument = click.argument("directory", type=click.Path(path_type=Path))
commands = click.Group(help=__doc__)


class WorkerResult(msgspec.Struct):
    rate: float
    wait_fraction: float
    longest_wait: float
    """After the first request."""


def _summarize_trace(trace: Trace) -> WorkerResult:
    longest_wait = max((duration for _, duration in trace.waits[1:]), default=0.0)
    return WorkerResult(trace.byte_count / trace.duration, trace.wait_fraction, longest_wait)


@commands.command("stage")
@_directory_argument
@click.option("--file-count", default=32, show_default=True)
@click.option("--file-size", default="256MiB", show_default=True)
def stage_dataset(directory: Path, file_count: int, file_size: str) -> None:
    """On the movers' host: write the dataset to tape, and stage it at every site that has servers."""
    paths = [f"{DATASET}/{index:05d}.dat" for index in range(file_count)]
    archive_files(directory, (ArchiveFile(path, parse_size(file_size), f"T{hash(path) % 4}") for path in paths))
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
    sizes = {entry.path: entry.size for entry in client.list_directory(DATASET)}
    load = Load(sizes, worker_count, parse_rate(rate) if rate else _UNLIMITED_RATE, duration)
    if rate:
        with client.reserve(DATASET, site=site, workers=worker_count, rate=rate, time="1h") as reservation:
            traces = run_workers(load, reservation.storage_options, start_time)
    else:
        traces = run_workers(load, {}, start_time)
    with client.open(f"/outputs/{USER}/{run_name}/{site}-{uuid.uuid4()}", "xb") as file:
        file.write(msgspec.json.encode([_summarize_trace(trace) for trace in traces]))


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
        with client.open(entry.path) as file:
            workers += msgspec.json.decode(file.read(), type=list[WorkerResult])
    waits = [worker.wait_fraction for worker in workers]
    print(f"{len(entries)} hosts, {len(workers)} workers, {sum(wait <= MAX_WAIT_FRACTION for wait in waits)} on rate")
    print(f"time spent waiting: median {statistics.median(waits):.2%}, maximum {max(waits):.2%}")
    print(f"longest wait after the first request: {max(worker.longest_wait for worker in workers):.3f} s")
    print(f"aggregate verified rate: {format_rate(sum(worker.rate for worker in workers))}")


if __name__ == "__main__":
    commands()
