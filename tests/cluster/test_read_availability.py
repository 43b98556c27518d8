"""While a copy is reachable, faults delay reads but never fail them or change their bytes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path
from threading import Thread

import pytest

import costage
from benchmarks.reading.cluster import stage_dataset
from benchmarks.reading.worker import Load, iterate_requests, read_request
from costage.protocol.api.read_lease_api import READ_LEASE_DURATION
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content

PATTERNS = ["sequential", "random", "sparse"] * 2
EAST_SERVERS = [f"server-east-{index}" for index in range(5)]


@pytest.fixture(scope="module")
def topology():
    return Topology(server_lost_timeout=600.0)


@pytest.fixture(scope="module")
def sizes(testbed):
    return stage_dataset(testbed, ["east", "west"], file_count=4, file_size=9_000_001)


def read_until_stopped(sizes, directory, open_file=lambda index, path: costage.open(path)):
    """Run one thread for each of `PATTERNS`. Each appends a byte to its progress file for each verified file."""

    def read_files(index):
        load, generator = Load(sizes, 1, 0, 0, PATTERNS[index], 400_000), random.Random(index)
        with (directory / f"progress-{index}").open("wb", buffering=0) as progress:
            while not (directory / "stop").exists():
                with open_file(index, generator.choice(sorted(sizes))) as file:
                    for ranges in iterate_requests(load, file.size, generator):
                        expected = [generate_content(file.name, offset, length) for offset, length in ranges]
                        assert read_request(load, file, ranges) == expected
                        time.sleep(0.01)
                progress.write(b".")

    with ThreadPoolExecutor(len(PATTERNS)) as pool:
        list(pool.map(read_files, range(len(PATTERNS))))


@contextmanager
def run_readers(testbed, sizes, directory, read_files=read_until_stopped):
    """Yield a function that waits until each reader has verified one more whole file."""

    def count_files():
        paths = [directory / f"progress-{index}" for index in range(len(PATTERNS))]
        return [path.stat().st_size if path.exists() else 0 for path in paths]

    def wait_for_progress(timeout=20):
        initial = count_files()
        wait_until(lambda: all(new >= old + 2 for old, new in zip(initial, count_files(), strict=True)), timeout)

    directory.mkdir(exist_ok=True)
    call = testbed.start_function("east", read_files, sizes, directory)
    try:
        wait_for_progress()
        yield wait_for_progress
    finally:
        (directory / "stop").touch()
        testbed.faults.heal_network()
        for process in testbed.list_processes():
            if process.state != "running":
                (testbed.faults.resume_process if process.pid else testbed.faults.restart_process)(process.name)
        call.wait_for_result(60)
        testbed.wait_until_ready()


FAULTS = {
    "kill": lambda faults, name: faults.kill_process(name),
    "pause": lambda faults, name: faults.pause_process(name),
    "drop_replies": lambda faults, name: faults.partition_network(name, one_way=True),
    "drop_requests": lambda faults, name: faults.partition_network("agent-east", name, one_way=True),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_reads_continue_from_parity_and_then_from_another_site(testbed, sizes, tmp_path, fault):
    with run_readers(testbed, sizes, tmp_path) as wait_for_progress:
        FAULTS[fault](testbed.faults, EAST_SERVERS[0])
        wait_for_progress()
        for name in EAST_SERVERS[1:3]:
            FAULTS[fault](testbed.faults, name)
        wait_for_progress()


def test_isolated_site_reads_without_its_agent_broker_etcd_and_one_server(testbed, sizes, tmp_path):
    def read_files(sizes, directory):
        """Each pattern reopens a reservation's inputs in one thread, and reads open best-effort files in another."""

        def open_file(index, path):
            if index % 2:
                return costage.open(path, **reservation.storage_options)
            files[index, path].seek(0)
            return nullcontext(files[index, path])

        files = {(index, path): costage.open(path) for index in range(0, len(PATTERNS), 2) for path in sizes}
        with costage.Client().reserve(sorted(sizes), site="east", workers=1, rate="1MB/s", time="10m") as reservation:
            for path in sizes:
                open_file(1, path).close()
            read_until_stopped(sizes, directory, open_file)

    with run_readers(testbed, sizes, tmp_path / "reopening") as wait_for_best_effort_opens:
        with run_readers(testbed, sizes, tmp_path, read_files) as wait_for_progress:
            testbed.faults.partition_network("east")
            for process in testbed.list_processes():
                if process.role in ("agent", "broker", "etcd") or process.name == EAST_SERVERS[0]:
                    testbed.faults.kill_process(process.name)
            wait_for_progress()
        # Opens without a reservation need an agent, so they resume once the fault has ended.
        wait_for_best_effort_opens()


def test_new_readers_use_another_agent(testbed, sizes, tmp_path):
    testbed.faults.pause_process("agent-east")
    with run_readers(testbed, sizes, tmp_path) as wait_for_progress:
        wait_for_progress()


def test_reads_block_while_no_copy_is_reachable_and_cause_no_recall(testbed, sizes, tmp_path):
    initial_log = testbed.read_tape_log()
    with run_readers(testbed, sizes, tmp_path) as wait_for_progress:
        testbed.faults.partition_network("agent-east", [each.name for each in testbed.list_processes("blockserver")])
        with pytest.raises(costage.CostageTimeoutError, match=r"0\.bin.*after 8 s.*server-east.*no reply"):
            testbed.run_function("east", lambda: costage.open(min(sizes), timeout=8).read())
        testbed.faults.heal_network()
        wait_for_progress()
    assert testbed.read_tape_log() == initial_log


def test_lookups_that_need_etcd_delay_no_read_of_a_cached_file(testbed, sizes, tmp_path):
    def read_beside_blocked_opens():
        paths = ["/outputs/demo/result", "/data/missing", "/data/cold"]
        threads = [Thread(target=lambda path: costage.open(path).read(), args=(path,), daemon=True) for path in paths]
        for thread in threads:
            thread.start()
        time.sleep(0.5)
        for path, size in sizes.items():
            assert costage.open(path, timeout=5).read() == generate_content(path, 0, size)
        return [thread.is_alive() for thread in threads]

    testbed.archive_files([ArchiveFile("/data/cold", 1000)])
    with run_readers(testbed, sizes, tmp_path):
        for process in testbed.list_processes("etcd"):
            testbed.faults.pause_process(process.name)
        time.sleep(READ_LEASE_DURATION)  # Until then, these lookups need no etcd.
        assert testbed.run_function("east", read_beside_blocked_opens) == [True] * 3


def test_blocked_read_finds_a_new_copy_that_its_own_agent_has_not_heard_of(testbed, tmp_path):
    def stage_file(site):
        assert costage.Client().stage("/data/moved", site=site).wait(60).state == "completed"

    testbed.archive_files([ArchiveFile("/data/moved", 5_000_000)])
    testbed.run_function("archive", stage_file, "archive")
    processes = testbed.list_processes()
    names = [each.name for each in processes if each.role in ("etcd", "broker") or each.site == "archive"]
    testbed.faults.partition_network("agent-east", names)
    try:
        call = testbed.start_function("east", lambda: costage.open("/data/moved").read())
        testbed.run_function("west", stage_file, "west")
        assert call.wait_for_result(60) == generate_content("/data/moved", 0, 5_000_000)
    finally:
        testbed.faults.heal_network()
        testbed.wait_until_ready()


def test_reads_continue_while_servers_join_and_return_with_empty_and_old_disks(testbed, sizes, tmp_path):
    def stage_new_files(name):
        files = [ArchiveFile(f"/data/{name}/{index}", 7_000_000) for index in range(2)]
        testbed.archive_files(files)
        status = testbed.run_function("east", lambda: costage.Client().stage(f"/data/{name}").wait(60))
        assert status.state == "completed"
        return {file.path: file.size for file in files}

    faults = testbed.faults
    faults.snapshot_disk(EAST_SERVERS[0])
    with run_readers(testbed, sizes, tmp_path / "joining"):
        new_server = faults.add_server("east")
        testbed.wait_until_ready()
        all_sizes = sizes | stage_new_files("after-joining")
    with run_readers(testbed, all_sizes, tmp_path / "returning") as wait_for_progress:
        for name, replace_disk in ((EAST_SERVERS[0], faults.roll_back_disk), (new_server, faults.erase_disk)):
            pieces = list(Path(testbed.get_process(name).data_directory).glob("pieces/*"))
            replace_disk(name)
            assert not all(map(Path.exists, pieces))
            faults.restart_process(name)
            wait_until(lambda pieces=pieces: all(map(Path.exists, pieces)), timeout=60)
            wait_for_progress()


@pytest.mark.parametrize("mode", ["flip", "swap", "truncate"])
def test_corrupt_pieces_cause_no_error(testbed, sizes, tmp_path, mode):
    with run_readers(testbed, sizes, tmp_path) as wait_for_progress:
        for name in EAST_SERVERS[:2]:
            assert testbed.faults.corrupt_disk(name, mode)
        wait_for_progress()


def test_open_file_is_read_from_tape_after_its_only_site_is_lost(start_testbed, tmp_path):
    def read_across_the_loss():
        with costage.open("/data/file") as file:
            head = file.pread(100, 100)
            (tmp_path / "opened").touch()
            wait_until((tmp_path / "destroyed").exists)
            return head, file.read()

    sites = tuple(Site(name, servers=(Server(2),)) for name in ("archive", "east", "west"))
    testbed = start_testbed(Topology(sites, tape=Tape(drives=1, mount_time=0.2), server_lost_timeout=5.0))
    testbed.archive_files([ArchiveFile("/data/file", 3_000_000)])
    testbed.run_function("west", lambda: costage.Client().stage("/data/file", site="west").wait(60))
    call = testbed.start_function("east", read_across_the_loss)
    wait_until((tmp_path / "opened").exists)
    testbed.faults.destroy_site("west")
    (tmp_path / "destroyed").touch()
    expected = generate_content("/data/file", 0, 3_000_000)
    assert call.wait_for_result(90) == (expected[100:200], expected)
