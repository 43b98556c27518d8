"""The rates of staging, a fill, outputs and a rebuild."""

import time
from contextlib import suppress
from pathlib import Path

import costage
from benchmarks.disks import cluster
from benchmarks.disks.cluster import CACHE_SITE, OTHER_SITE, Options, UsageMeter, build_dataset
from benchmarks.disks.readers import run_background_readers, verify_dataset
from costage.testbed import ArchiveFile, Tape, Testbed, wait_until
from costage.testbed.hard_disk_model import TRANSFER_RATE
from costage.testbed.tape_content import generate_content

_TAPE = Tape(OTHER_SITE, drives=1, mount_time=0, seek_time=0)
_READER_FILE_SIZE = 500 * 10**6
_WRITE_SIZE = 2**22
_SERVER_LOST_TIMEOUT = 5.0
_MIN_REBUILD_TIMEOUT = 30.0
_REBUILT_FRACTION = 0.99


def _format_transfer_rate(options: Options, rate: float) -> str:
    """The data crosses the link once, and a site's disks write it with parity."""
    limit = min(options.link_rate, options.disk_count * TRANSFER_RATE / (1 + cluster.PARITY_RATIO))
    return f"{rate / 1e6:.0f} MB/s; of the limit of {limit / 1e6:.0f} MB/s: {rate / limit:.1%}"


def measure_staging(options: Options) -> str:
    """One drive stages a cartridge over a link, while one worker for each disk reads there."""
    staged_dataset = build_dataset("staged", options.file_count, options.file_size)
    read_dataset = build_dataset("data", options.disk_count, min(options.file_size, _READER_FILE_SIZE))
    site = cluster.build_disk_site(options, CACHE_SITE, staged_dataset | read_dataset)
    with cluster.start_testbed(options, [site, cluster.build_small_site(OTHER_SITE)], tape=_TAPE) as testbed:
        cluster.cache_dataset(testbed, CACHE_SITE, read_dataset)
        testbed.archive_files(ArchiveFile(path, size, "STAGED") for path, size in staged_dataset.items())
        with run_background_readers(testbed, read_dataset) as readers:
            start_time, end_time = cluster.stage_dataset(testbed, CACHE_SITE, staged_dataset)
        print(f"{readers.format_waits()}; {readers.usage}")
        print(f"last tape read to completion: {end_time - testbed.read_tape_log()[-1]['time']:.1f} s")
        verify_dataset(testbed, CACHE_SITE, staged_dataset)
    rate = sum(staged_dataset.values()) / (end_time - start_time)
    return f"{rate / 1e6:.0f} MB/s; of the drive's rate: {rate / _TAPE.rate:.1%}"


def measure_fill(options: Options) -> str:
    """A site copies what another has cached."""
    dataset = build_dataset("data", options.file_count, options.file_size)
    sites = [cluster.build_disk_site(options, name, dataset) for name in (OTHER_SITE, CACHE_SITE)]
    with cluster.start_testbed(options, sites) as testbed:
        cluster.cache_dataset(testbed, OTHER_SITE, dataset)
        cluster.drop_page_caches(testbed)
        meter, event_count = UsageMeter(testbed), len(testbed.read_tape_log())
        start_time, end_time = cluster.stage_dataset(testbed, CACHE_SITE, dataset)
        print(meter.format_usage(sum(dataset.values())))
        if len(testbed.read_tape_log()) != event_count:
            raise costage.CostageError("the fill read from tape")
        for host in testbed.list_hosts(OTHER_SITE):
            testbed.faults.kill_process(host)
        verify_dataset(testbed, CACHE_SITE, dataset)
    return _format_transfer_rate(options, sum(dataset.values()) / (end_time - start_time))


def _save_output(path: str, size: int, barrier_directory: Path, writer_count: int) -> tuple[float, float]:
    client = costage.Client()
    (barrier_directory / Path(path).name).touch()
    wait_until(lambda: len(list(barrier_directory.iterdir())) == writer_count, cluster.TIMEOUT)
    start_time = time.time()
    with client.open(path, "wb") as file:
        for offset in range(0, size, _WRITE_SIZE):
            file.write(generate_content(path, offset, min(_WRITE_SIZE, size - offset)))
    return start_time, time.time()


def measure_outputs(options: Options) -> str:
    """Processes each save one output at two sites."""
    dataset = build_dataset("outputs/demo", options.file_count, options.file_size)
    sites = [cluster.build_disk_site(options, name, dataset) for name in (CACHE_SITE, OTHER_SITE)]
    with cluster.start_testbed(options, sites, config_overrides={"output_quota": "1PB"}) as testbed:
        barrier_directory, environment = testbed.directory / "barrier", {"TMPDIR": str(testbed.directory)}
        barrier_directory.mkdir()
        meter = UsageMeter(testbed)
        calls = [
            testbed.start_function(CACHE_SITE, _save_output, *file, barrier_directory, len(dataset), env=environment)
            for file in dataset.items()
        ]
        start_times, end_times = zip(*(call.wait_for_result(cluster.TIMEOUT) for call in calls), strict=True)
        print(meter.format_usage(sum(dataset.values())))
        for site in sites:
            verify_dataset(testbed, site.name, dataset)
    return _format_transfer_rate(options, sum(dataset.values()) / (max(end_times) - min(start_times)))


def _get_stored_size(directory: Path) -> int:
    size = 0
    for path in directory.rglob("pieces/*"):
        with suppress(FileNotFoundError):
            size += path.stat().st_blocks * 512
    return size


def _get_site_sizes(testbed: Testbed) -> tuple[int, int]:
    """Return the bytes in the site's committed pieces, and the bytes that its disks have written."""
    disks = testbed.get_hard_disks().values()
    written_size = sum(disk.get_counters().written_byte_count for disk in disks)
    return sum(_get_stored_size(disk.mount_directory) for disk in disks), written_size


def measure_rebuild(options: Options) -> str:
    """The fullest disk is lost for good, while one worker for each file reads."""
    dataset = build_dataset("data", options.file_count, options.file_size)
    with cluster.start_cache(options, dataset, server_lost_timeout=_SERVER_LOST_TIMEOUT) as testbed:
        servers = testbed.list_processes("blockserver", CACHE_SITE)
        *_, second_server, lost_server = sorted(servers, key=lambda each: _get_stored_size(Path(each.data_directory)))
        with run_background_readers(testbed, dataset) as readers:
            lost_size = _get_stored_size(Path(lost_server.data_directory))
            start_time = time.monotonic() + _SERVER_LOST_TIMEOUT
            testbed.faults.erase_disk(lost_server.name)
            initial_sizes = _get_site_sizes(testbed)

            def get_rebuilt_size() -> int:
                return min(
                    size - initial for size, initial in zip(_get_site_sizes(testbed), initial_sizes, strict=True)
                )

            # A tenth of a disk's rate is far enough below the target to give up.
            timeout = _SERVER_LOST_TIMEOUT + max(10 * lost_size / TRANSFER_RATE, _MIN_REBUILD_TIMEOUT)
            with suppress(TimeoutError):
                wait_until(lambda: get_rebuilt_size() >= _REBUILT_FRACTION * lost_size, timeout, interval=0.1)
            rebuilt_size, duration = min(get_rebuilt_size(), lost_size), time.monotonic() - start_time
        print(f"{readers.format_waits()}; {readers.usage}")
        if rebuilt_size >= _REBUILT_FRACTION * lost_size:
            testbed.faults.kill_process(second_server.name)  # Reads now depend on the rebuilt blocks.
        verify_dataset(testbed, CACHE_SITE, dataset)
    return (
        f"rebuilt {rebuilt_size / lost_size:.0%} of {lost_size / 1e6:.0f} MB with a wait of "
        f"{readers.max_wait_fraction:.1%}: {rebuilt_size / duration / 1e6:.0f} MB/s"
    )
