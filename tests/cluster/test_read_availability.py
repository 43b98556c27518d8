"""While a copy is reachable, faults delay reads but never fail them or change their bytes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

import costage
from benchmarks.reading.cluster import stage_dataset
from benchmarks.reading.worker import Load, iterate_requests, read_request
from costage.testbed import Topology, wait_until
from costage.testbed.tape_content import generate_content

PATTERNS = ["sequential", "random", "sparse"] * 2
EAST_SERVERS = [f"server-east-{index}" for index in range(5)]


@pytest.fixture(scope="module")
def topology():
    return Topology(server_lost_timeout=600.0)


@pytest.fixture(scope="module")
def sizes(testbed):
    return stage_dataset(testbed, ["east", "west"], file_count=4, file_size=9_000_001)


def read_until_stopped(sizes, directory):
    """Run one thread for each of `PATTERNS`. Each appends a byte to its progress file for each verified file."""

    def read_files(index):
        load, generator = Load(sizes, 1, 0, 0, PATTERNS[index], 400_000), random.Random(index)
        with (directory / f"progress-{index}").open("wb", buffering=0) as progress:
            while not (directory / "stop").exists():
                with costage.open(generator.choice(sorted(sizes))) as file:
                    for ranges in iterate_requests(load, file.size, generator):
                        expected = [generate_content(file.name, offset, length) for offset, length in ranges]
                        assert read_request(load, file, ranges) == expected
                        time.sleep(0.01)
                progress.write(b".")

    with ThreadPoolExecutor(len(PATTERNS)) as pool:
        list(pool.map(read_files, range(len(PATTERNS))))


@contextmanager
def run_readers(testbed, sizes, directory):
    """Yield a function that waits until each reader has verified one more whole file."""

    def count_files():
        paths = [directory / f"progress-{index}" for index in range(len(PATTERNS))]
        return [path.stat().st_size if path.exists() else 0 for path in paths]

    def wait_for_progress(timeout=20):
        initial = count_files()
        wait_until(lambda: all(new >= old + 2 for old, new in zip(initial, count_files(), strict=True)), timeout)

    call = testbed.start_function("east", read_until_stopped, sizes, directory)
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
    with run_readers(testbed, sizes, tmp_path) as wait_for_progress:
        testbed.faults.partition_network("east")
        for process in testbed.list_processes():
            if process.role in ("agent", "broker", "etcd") or process.name == EAST_SERVERS[0]:
                testbed.faults.kill_process(process.name)
        wait_for_progress()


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


@pytest.mark.parametrize("mode", ["flip", "swap", "truncate"])
def test_corrupt_pieces_cause_no_error(testbed, sizes, tmp_path, mode):
    with run_readers(testbed, sizes, tmp_path) as wait_for_progress:
        for name in EAST_SERVERS[:2]:
            assert testbed.faults.corrupt_disk(name, mode)
        wait_for_progress()
