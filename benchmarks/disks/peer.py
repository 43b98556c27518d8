"""XRootD data servers in place of the block servers, on the same hosts, memory and hard disks."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks import xrootd
from benchmarks.comparison.batch import CLIENT_ENVIRONMENT
from benchmarks.disks import cluster, worker
from benchmarks.disks.readers import Readers
from benchmarks.goodput.worker import JobFile
from costage.testbed import Testbed
from costage.testbed.tape_content import generate_content

_FIRST_PORT = 7094
_CHUNK_SIZE = 2**22


class Tuning(NamedTuple):
    read_ahead_size: int
    settings: str = ""


TUNINGS = {"sequential": Tuning(16 * 2**20), "scan": Tuning(16 * 2**20, "oss.preread 128 qsize 1024\n")}
"""The best for each pattern; see journal/disk-benchmarks.md."""


def _write_files(directory: Path, dataset: cluster.Dataset) -> None:
    """One after another, so that each is contiguous."""
    for path, size in dataset.items():
        local_path = directory / path.lstrip("/")
        local_path.parent.mkdir(exist_ok=True)
        with local_path.open("wb") as file:
            for offset in range(0, size, _CHUNK_SIZE):
                file.write(generate_content(path, offset, min(_CHUNK_SIZE, size - offset)))


def _start_server(testbed: Testbed, tuning: Tuning, disk_index: int, dataset: cluster.Dataset) -> xrootd.XrootdServer:
    name, disk = list(testbed.get_hard_disks().items())[disk_index]
    host = testbed.get_process(name).host
    testbed.faults.kill_process(name)
    disk.set_read_ahead(tuning.read_ahead_size)
    disk.mount_directory.chmod(0o711)  # The block server has closed it to other accounts.
    server = xrootd.XrootdServer(
        partial(testbed.start_command, host),
        f"{host}:{_FIRST_PORT + disk_index}",
        testbed.directory / f"xrootd-{disk_index}",
        disk.mount_directory / "xrootd",
        xrootd.DATA_SERVER_SETTINGS + tuning.settings,
    )
    testbed.run_function(host, _write_files, server.data_directory, dataset)
    server.start()
    return server


@contextmanager
def start_xrootd(options: cluster.Options, job: JobFile, disk_indexes: list[int]) -> Iterator[tuple[Testbed, Readers]]:
    """Store each file of `job` on the disk with its index in `disk_indexes`. Clients need no redirector."""
    datasets: list[cluster.Dataset] = [{} for _ in range(options.disk_count)]
    for path, disk_index in zip(job.sizes, disk_indexes, strict=True):
        datasets[disk_index][path] = job.sizes[path]
    site = cluster.build_disk_site(options, cluster.CACHE_SITE, job.sizes)
    with cluster.start_testbed(options, [site, cluster.build_small_site(cluster.OTHER_SITE)]) as testbed:
        with ThreadPoolExecutor(options.disk_count) as pool:
            start_server = partial(_start_server, testbed, TUNINGS[job.pattern])
            servers = list(pool.map(start_server, range(options.disk_count), datasets))
        addresses = {path: [servers[index].address] for path, index in zip(job.sizes, disk_indexes, strict=True)}
        client = f"{worker.__name__}:{worker.load_xrootd.__name__}"
        yield testbed, Readers(testbed, msgspec.structs.replace(job, client=client, addresses=addresses))


def start_clients(readers: Readers) -> None:
    readers.start_processes(xrootd.get_executable("python"), **CLIENT_ENVIRONMENT)
