"""The control that shows that each benchmark detects its failure: a plain LRU cache with unmerged recalls.

A job's missing files are recalled at its submission, in arrival order, into its own site, and nothing is pinned. The
tape, the workers and the measurements are those of costage's runs. A site's cache is one local directory.
"""

import queue
import threading
import time
import uuid
from collections import OrderedDict
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import BinaryIO

from benchmarks.comparison.queues import SlotQueue, create_slot_queues
from benchmarks.goodput.record import JobResult, RunRecord, Sample
from benchmarks.goodput.worker import JobFile, run_worker
from benchmarks.goodput.workload import Job, Workload
from costage.model.shares import split_shares
from costage.tape.drive import TapeDrive, TapeFile, open_drive
from costage.testbed.tape import ArchiveFile, TapeLibrary, build_tape_config

Recalls = queue.SimpleQueue[tuple["_LruCache", TapeFile, Future[BinaryIO]] | None]


class _LruCache:
    def __init__(self, directory: Path, capacity: int, files: list[TapeFile], recalls: dict[str, Recalls]) -> None:
        """`recalls` has, by cartridge, the queue of the drive that reads it."""
        self.received_size = self.peak_size = 0
        self._directory = directory
        self._capacity = capacity
        self._files = {file.path: file for file in files}
        self._recalls = recalls
        self._lock = threading.Lock()
        self._local_paths: OrderedDict[TapeFile, Path] = OrderedDict()

    def request_file(self, path: str) -> Future[BinaryIO]:
        file, opened = self._files[path], Future[BinaryIO]()
        with self._lock:
            if file in self._local_paths:
                self._local_paths.move_to_end(file)
                opened.set_result(self._local_paths[file].open("rb"))
            else:
                self._recalls[file.cartridge].put((self, file, opened))
        return opened

    def recall_file(self, drive: TapeDrive, file: TapeFile) -> BinaryIO:
        local_path = self._directory / uuid.uuid4().hex
        with local_path.open("wb") as output:
            drive.read_file(file, 0, output.write)
        with self._lock:
            self.received_size += file.size
            if file in self._local_paths:
                self._local_paths.pop(file).unlink()
            self._local_paths[file] = local_path
            while (size := sum(each.size for each in self._local_paths)) > self._capacity:
                self._local_paths.popitem(last=False)[1].unlink()
            self.peak_size = max(self.peak_size, size)
            return local_path.open("rb")


def _run_drive(drive: TapeDrive, recalls: Recalls) -> None:
    for cache, file, opened in iter(recalls.get, None):
        drive.mount_cartridge(file.cartridge)
        opened.set_result(cache.recall_file(drive, file))


def _run_job(
    workload: Workload, caches: dict[str, _LruCache], slots: dict[str, SlotQueue], start_time: float, job: Job
) -> JobResult:
    time.sleep(max(start_time + job.arrival_time - time.time(), 0))
    cache, sizes = caches[job.site], {file.path: file.size for file in workload.list_files(job)}
    paths = list(sizes)
    for opened in list(map(cache.request_file, paths)):
        opened.result().close()
    shares = [[paths[index] for index in share] for share in split_shares([*sizes.values()], [1] * job.worker_count)]
    run_share = partial(
        run_worker, JobFile(job.pattern, job.rate, sizes), lambda path: cache.request_file(path).result()
    )
    with slots[job.site].allocate(job.worker_count), ThreadPoolExecutor(job.worker_count) as pool:
        workers = list(pool.map(run_share, shares))
    submit_time = start_time + job.arrival_time
    return JobResult(job.name, submit_time, time.time(), "completed", are_outputs_saved=True, workers=workers)


def run_unprotected(workload: Workload, directory: Path) -> RunRecord:
    tape, library = workload.topology.tape, TapeLibrary(directory / "tape")
    files = library.add_files(
        ArchiveFile(file.path, file.size, file.cartridge, file.position) for file in workload.files
    )
    config = build_tape_config(library.directory, tape.rate, tape.mount_time, tape.seek_time)
    drive_queues: list[Recalls] = [queue.SimpleQueue() for _ in range(tape.drives)]
    cartridges = dict.fromkeys(file.cartridge for file in files)
    recalls = {cartridge: drive_queues[index % tape.drives] for index, cartridge in enumerate(cartridges)}
    caches = {
        site.name: _LruCache(directory, sum(server.count * server.capacity for server in site.servers), files, recalls)
        for site in workload.topology.sites
    }
    with ThreadPoolExecutor(tape.drives + len(workload.jobs)) as pool:
        for index, drive_queue in enumerate(drive_queues):
            pool.submit(_run_drive, open_drive(config, f"drive-{index}"), drive_queue)
        start_time = time.time()
        run_job = partial(_run_job, workload, caches, create_slot_queues(workload), start_time)
        try:
            results = list(pool.map(run_job, workload.jobs))
        finally:
            for drive_queue in drive_queues:
                drive_queue.put(None)
    received_sizes = {site: cache.received_size for site, cache in caches.items()}
    sample = Sample(time.time(), received_sizes, {site: cache.peak_size for site, cache in caches.items()})
    return RunRecord("unprotected", workload, start_time, results, library.read_log(), [sample])
