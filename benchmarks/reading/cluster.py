"""Starts a testbed with a cached dataset, and runs paced workers on it under a reservation."""

import os
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

import costage
from benchmarks.reading.worker import Load, Trace, run_workers
from costage.model.errors import CostageError
from costage.testbed import ArchiveFile, Testbed, Topology

DATASET = "/data/reading"
START_DELAY = 2.0
PROCESS_START_DELAY = 0.03
"""Time for the workers' interpreter to start, and for each of their processes."""

FaultPlan = Sequence[tuple[float, Callable[[], None]]]
"""Functions to call, at seconds since the workers' start."""


@dataclass
class Outcome:
    traces: list[Trace]
    sent_bytes: dict[str, int]
    """Counted at each server's network interface."""
    cpu_fraction: float
    """Of the whole machine."""

    @property
    def max_wait_fraction(self) -> float:
        return max(trace.wait_fraction for trace in self.traces)

    @property
    def amplification(self) -> float:
        return sum(self.sent_bytes.values()) / sum(trace.byte_count for trace in self.traces)

    def list_waits(self, after: float) -> list[tuple[float, float]]:
        return [wait for trace in self.traces for wait in trace.waits if wait[0] > after]


@contextmanager
def start_cluster(topology: Topology) -> Iterator[Testbed]:
    with tempfile.TemporaryDirectory(prefix="costage-") as directory, Testbed.start(directory, topology) as testbed:
        if reason := testbed.get_status().unshaped_reason:
            raise CostageError(f"the benchmark needs shaped links: {reason}")
        yield testbed


def stage_files(testbed: Testbed, sites: Sequence[str], sizes: dict[str, int]) -> None:
    testbed.archive_files(ArchiveFile(path, size) for path, size in sizes.items())
    for site in sites:
        status = testbed.run_function(site, lambda site: costage.Client().stage(list(sizes), site=site).wait(300), site)
        if status.state != "completed":
            raise CostageError(f"staging at {site} is {status.state}: {status.reason}")


def stage_dataset(testbed: Testbed, sites: Sequence[str], file_count: int, file_size: int) -> dict[str, int]:
    """Archive `DATASET`, cache it at `sites`, and return the size of each path."""
    sizes = {f"{DATASET}/{index}.bin": file_size for index in range(file_count)}
    stage_files(testbed, sites, sizes)
    return sizes


def evict_page_cache(testbed: Testbed) -> None:
    for server in testbed.config.servers:
        for path in Path(server.data_directory, "pieces").iterdir():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _reserve_load(site: str, load: Load) -> tuple[int, dict[str, str]]:
    reservation = costage.Client().reserve(
        DATASET,
        site=site,
        workers=load.worker_count,
        rate=f"{load.rate:f}B/s",
        time="1h",
        on_revoke="continue",
        timeout=120,
    )
    return reservation.id, reservation.storage_options


def measure_workers(testbed: Testbed, load: Load, run: Callable[[float], list[Trace]], faults: FaultPlan) -> Outcome:
    """Call `run` with the workers' start time, and inject `faults` meanwhile."""
    os.sync()
    initial_traffic = testbed.get_server_traffic()
    start_time = time.time() + START_DELAY + PROCESS_START_DELAY * load.worker_count / load.thread_count
    with ThreadPoolExecutor(1) as pool:
        traces = pool.submit(run, start_time)
        psutil.cpu_percent()
        for delay, inject_fault in faults:
            time.sleep(max(0.0, start_time + delay - time.time()))
            inject_fault()
    cpu_fraction = psutil.cpu_percent() / 100
    sent_bytes = {
        name: traffic.sent_byte_count - initial_traffic[name].sent_byte_count
        for name, traffic in testbed.get_server_traffic().items()
    }
    return Outcome(traces.result(), sent_bytes, cpu_fraction)


def run_load(testbed: Testbed, site: str, load: Load, faults: FaultPlan = (), *, reserve: bool = True) -> Outcome:
    job_id, options = testbed.run_function(site, _reserve_load, site, load) if reserve else (None, {})
    outcome = measure_workers(testbed, load, partial(testbed.run_function, site, run_workers, load, options), faults)
    if reserve:
        testbed.run_function(site, lambda: costage.Client().get_job(job_id).cancel())
    return outcome
