"""The rate of a disk, and the run time beside a slow disk, on costage and on XRootD."""

import math

from benchmarks.disks import peer
from benchmarks.disks.cluster import CACHE_SITE, PARITY_RATIO, Options, build_dataset, start_cache
from benchmarks.disks.readers import UNLIMITED_RATE, Readers, build_job
from benchmarks.goodput.worker import JobFile
from costage.testbed.hard_disk_model import TRANSFER_RATE

SLOW_DISK_SPEED = 0.2


def _run_system(
    options: Options, system: str, job: JobFile, disk_indexes: list[int], last_disk_speed: float
) -> Readers:
    last_server = f"server-{CACHE_SITE}-{options.disk_count - 1}"
    if system == "xrootd":
        with peer.start_xrootd(options, job, disk_indexes) as (testbed, readers):
            testbed.faults.slow_disk(last_server, last_disk_speed)
            peer.start_clients(readers)
            readers.wait_for_results()
    else:
        with start_cache(options, job.sizes) as testbed:
            testbed.faults.slow_disk(last_server, last_disk_speed)
            readers = Readers(testbed, job)
            if job.rate == UNLIMITED_RATE:
                readers.start_processes()
            else:
                readers.submit_job(len(job.sizes))
            readers.wait_for_results()
    return readers


def measure_disk_rate(options: Options) -> str:
    """Unpaced readers each read one file once."""
    (pattern,) = options.patterns
    job = build_job(build_dataset("data", options.file_count, options.file_size), pattern, rate=UNLIMITED_RATE)
    disk_indexes = [index % options.disk_count for index in range(options.file_count)]
    figures = []
    for system in options.systems:
        readers = _run_system(options, system, job, disk_indexes, 1.0)
        print(f"{system}: {readers.usage}")
        figures.append(f"{system} {readers.verified_size / readers.run_time / options.disk_count / 1e6:.1f}")
    return f"MB/s a disk (limit {job.coverage * TRANSFER_RATE / 1e6:.0f}): {', '.join(figures)}"


def place_beside_slow_disk(file_count: int, disk_count: int) -> list[int]:
    """Return the disk that XRootD reads each file from, if the last disk is slow.

    Files are spread evenly, and the slow disk is among the fullest. The space of costage's parity gives a share of its
    files, rounded up, a second copy, and their readers use only that copy.
    """
    disk_indexes = [(index - 1) % disk_count for index in range(file_count)]
    slow_files = [index for index, disk_index in enumerate(disk_indexes) if disk_index == disk_count - 1]
    for index in slow_files[: math.ceil(PARITY_RATIO * len(slow_files))]:
        disk_indexes[index] = min(range(disk_count - 1), key=disk_indexes.count)
    return disk_indexes


def measure_straggler_run_time(options: Options) -> str:
    """Paced sequential workers each read one file, while one disk runs at 20%."""
    job = build_job(build_dataset("data", options.file_count, options.file_size), "sequential")
    disk_indexes = place_beside_slow_disk(options.file_count, options.disk_count)
    run_times = {}
    for system in options.systems:
        readers = _run_system(options, system, job, disk_indexes, SLOW_DISK_SPEED)
        print(f"{system}: {readers.format_waits()}; {readers.usage}")
        run_times[system] = readers.run_time
    figures = [f"{system} {run_time:.1f} s" for system, run_time in run_times.items()]
    if len(run_times) == 2:
        figures.append(f"ratio {run_times['costage'] / run_times['xrootd']:.2f}")
    return f"run time (limit {options.file_size / job.rate:.1f} s): {', '.join(figures)}"
