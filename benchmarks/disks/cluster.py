"""The testbed of the hard disk benchmarks, its datasets, and measurements at its disks."""

import math
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

import costage
from costage.model.errors import CostageError
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology

CACHE_SITE, OTHER_SITE = "east", "west"
ROUND_TRIP = 0.03
TIMEOUT = 600.0
INTERFACE_RATE = 250e6
"""For each disk of a host."""
PARITY_RATIO = 0.25
"""Of the code 8+2."""
_MIN_MEMORY_SIZE = 150 * 10**6
_DISKS_PER_SETUP_DRIVE = 4

Dataset = dict[str, int]
"""The size of each path."""


@dataclass(frozen=True)
class Options:
    disk_count: int
    disks_per_host: int
    file_count: int
    file_size: int
    link_rate: float
    directory: Path
    systems: Sequence[str]
    patterns: Sequence[str]
    interfaces: Sequence[str]
    faults: Sequence[str]


def build_dataset(name: str, file_count: int, file_size: int) -> Dataset:
    return {f"/{name}/{index:03d}.bin": file_size for index in range(file_count)}


def build_disk_site(options: Options, name: str, dataset: Dataset) -> Site:
    """Return a site whose servers have memory for a quarter of `dataset`, and that has a slot for each file."""
    disk_share = sum(dataset.values()) // options.disk_count
    servers = Server(
        options.disk_count,
        capacity=5 * disk_share + max(dataset.values()),
        rate=INTERFACE_RATE,
        disks_per_host=options.disks_per_host,
        hard_disk=True,
        memory=max(disk_share // 4, _MIN_MEMORY_SIZE),
    )
    return Site(name, len(dataset), (servers,))


def build_small_site(name: str) -> Site:
    """Return the second storage site that a cluster must have. It cannot hold a dataset."""
    return Site(name, servers=(Server(2, capacity=20 * 10**6),))


@contextmanager
def start_testbed(options: Options, sites: Sequence[Site], **topology_fields: Any) -> Iterator[Testbed]:
    """By default the first site has drives without mount and seek times, which only fill the cache."""
    tape = Tape(drives=math.ceil(options.disk_count / _DISKS_PER_SETUP_DRIVE), mount_time=0, seek_time=0)
    link = LinkConditions(round_trip=ROUND_TRIP, rate=options.link_rate)
    defaults = {"tape": tape, "default_link": link, "server_lost_timeout": 600.0}
    with tempfile.TemporaryDirectory(prefix="costage-", dir=options.directory) as directory:
        Path(directory).chmod(0o755)  # For XRootD's account.
        with Testbed.start(directory, Topology(tuple(sites), **defaults | topology_fields)) as testbed:
            if reason := testbed.get_status().unshaped_reason:
                raise CostageError(f"the benchmark needs shaped links: {reason}")
            yield testbed


@contextmanager
def start_cache(options: Options, dataset: Dataset, *other_sites: Site, **topology_fields: Any) -> Iterator[Testbed]:
    """Yield a testbed that has `dataset` on the hard disks of `CACHE_SITE`."""
    sites = build_disk_site(options, CACHE_SITE, dataset), build_small_site(OTHER_SITE), *other_sites
    with start_testbed(options, sites, **topology_fields) as testbed:
        cache_dataset(testbed, CACHE_SITE, dataset)
        yield testbed


def _stage_paths(site: str, paths: list[str]) -> tuple[float, float]:
    client = costage.Client()
    start_time = time.time()
    status = client.stage(paths, site=site).wait(TIMEOUT)
    if status.state != "completed":
        raise CostageError(f"staging at {site} is {status.state}: {status.reason}")
    return start_time, time.time()


def stage_dataset(testbed: Testbed, site: str, dataset: Dataset) -> tuple[float, float]:
    """Return the Unix times of the submission and the completion."""
    return testbed.run_function(site, _stage_paths, site, list(dataset))


def cache_dataset(testbed: Testbed, site: str, dataset: Dataset) -> None:
    files = (ArchiveFile(path, size, cartridge=f"T{index}") for index, (path, size) in enumerate(dataset.items()))
    testbed.archive_files(files)
    stage_dataset(testbed, site, dataset)


def drop_page_caches(testbed: Testbed) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda disk: disk.drop_page_cache(), testbed.get_hard_disks().values()))


class UsageMeter:
    """The use of the disks, and of the cores that this process may run on, since its creation."""

    def __init__(self, testbed: Testbed) -> None:
        self._initial_counters = {disk: disk.get_counters() for disk in testbed.get_hard_disks().values()}
        self._start_time = time.monotonic()
        psutil.cpu_percent(percpu=True)

    def format_usage(self, useful_size: int) -> str:
        counters = [disk.get_counters() - initial for disk, initial in self._initial_counters.items()]
        busy_fractions = [each.busy_time / (time.monotonic() - self._start_time) for each in counters]
        size = sum(each.read_byte_count + each.written_byte_count for each in counters)
        seek_count = sum(each.seek_count for each in counters)
        percentages, cores = psutil.cpu_percent(percpu=True), psutil.Process().cpu_affinity()
        return (
            f"disks {sum(busy_fractions) / len(counters):.0%} busy (most {max(busy_fractions):.0%}), "
            f"{size / max(useful_size, 1):.2f} disk bytes a byte, {size / max(seek_count, 1) / 1e6:.1f} MB a seek, "
            f"CPU {sum(percentages[core] for core in cores) / len(cores):.0f}%"
        )
