"""The client inside real processes: fork, pickling, exit, memory, and starvation."""

import multiprocessing
import pickle
import sys
import time

import psutil
import pytest

import costage
from benchmarks.reading.cluster import DATASET, stage_dataset
from costage.model.striping.geometry import BLOCK_SIZE
from costage.testbed import Topology, wait_until
from costage.testbed.tape_content import generate_content, matches_content

FILE_SIZE = 64 * BLOCK_SIZE
PATH, NEXT_PATH = f"{DATASET}/0.bin", f"{DATASET}/1.bin"


@pytest.fixture(scope="module")
def topology():
    return Topology(server_lost_timeout=600.0)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    stage_dataset(testbed, ["east"], file_count=2, file_size=FILE_SIZE)


def check_remainder(file):
    offset = file.tell()
    data = file.read()
    assert len(data) == file.size - offset and matches_content(file.name, offset, data)


def test_fork_during_read_ahead(testbed):
    def read_in_child(file):
        check_remainder(file)
        check_remainder(costage.open(NEXT_PATH))

    def fork_readers():
        file = costage.open(PATH)
        children = []
        for _ in range(4):
            file.read(8 * BLOCK_SIZE)
            children.append(multiprocessing.get_context("fork").Process(target=read_in_child, args=(file,)))
            children[-1].start()
        check_remainder(file)
        for child in children:
            child.join(60)
        check_remainder(costage.open(NEXT_PATH))
        return [child.exitcode for child in children]

    assert testbed.run_function("east", fork_readers) == [0] * 4


def test_pickled_file_keeps_its_position_in_another_process(testbed):
    def pickle_file():
        with costage.open(PATH, timeout=30) as file:
            file.read(10)
            return pickle.dumps(file)

    pickled_file = testbed.run_function("east", pickle_file)
    assert testbed.run_function("west", lambda: pickle.loads(pickled_file).read(50)) == generate_content(PATH, 10, 50)


def test_exit_does_not_wait_for_blocked_reads(testbed):
    script = f"""
import threading, time, costage
threading.Thread(target=costage.open({PATH!r}).read, daemon=True).start()
time.sleep(0.3)
print(time.time())
"""
    testbed.faults.partition_network("agent-west", "east")
    try:
        result = testbed.run_command("west", [sys.executable, "-c", script], check=True, timeout=30)
        exited_at = time.time()
    finally:
        testbed.faults.heal_network()
    assert exited_at - float(result.stdout) < 2
    assert result.stderr == ""


def test_200_handles_share_the_read_ahead_budget(testbed):
    def measure_growth():
        costage.open(PATH).read(100)
        initial_size = psutil.Process().memory_info().rss
        files = [costage.open(PATH) for _ in range(200)]
        for file in files:
            assert matches_content(PATH, 0, file.read(BLOCK_SIZE) + file.read(BLOCK_SIZE))
        time.sleep(0.5)
        growth = psutil.Process().memory_info().rss - initial_size
        for file in files[::20]:
            check_remainder(file)
        return growth

    assert testbed.run_function("east", measure_growth, env={"COSTAGE_READ_AHEAD": "32MiB"}) < (32 + 16) * BLOCK_SIZE


def test_read_ahead_crosses_into_the_next_file_of_the_share(testbed, tmp_path):
    def read_first_file():
        with costage.open(PATH) as file:
            while file.read(BLOCK_SIZE):
                pass
        (tmp_path / "finished").touch()
        wait_until((tmp_path / "partitioned").exists)
        return costage.open(NEXT_PATH, timeout=5).read(BLOCK_SIZE)

    def count_sent_bytes():
        return sum(traffic.sent_byte_count for traffic in testbed.get_server_traffic().values())

    (tmp_path / "share").write_text(f"{PATH}\n{NEXT_PATH}\n")
    initial_count = count_sent_bytes()
    call = testbed.start_function("east", read_first_file, env={"COSTAGE_FILE_LIST": str(tmp_path / "share")})
    wait_until((tmp_path / "finished").exists)
    wait_until(lambda: count_sent_bytes() - initial_count > FILE_SIZE + 15 * BLOCK_SIZE)
    testbed.faults.partition_network("agent-east")
    try:
        (tmp_path / "partitioned").touch()
        assert call.wait_for_result(30) == generate_content(NEXT_PATH, 0, BLOCK_SIZE)
    finally:
        testbed.faults.heal_network()


def test_starved_worker_raises_the_revocation_itself_and_reports_it_later(testbed, tmp_path):
    def read_until_revoked():
        reservation = costage.Client().reserve(DATASET, workers=1, rate="2MB/s", time="10m")
        file = costage.Client(**reservation.storage_options).open(PATH)
        started_at = time.time()
        with pytest.raises(costage.ReservationRevokedError, match=r"of its reserved 2 MB/s and waited 5\d%"):
            while file.read(200_000):
                last_read_at = time.time()
                if last_read_at - started_at > 4:
                    (tmp_path / "reading").touch()
                time.sleep(0.1)
        stall_time = time.time() - last_read_at
        with pytest.raises(costage.ReservationRevokedError):
            file.pread(0, 1)
        (tmp_path / "revoked").touch()
        return stall_time, reservation.wait(60).state

    testbed.wait_until_ready()
    call = testbed.start_function("east", read_until_revoked)
    wait_until((tmp_path / "reading").exists)
    testbed.faults.pause_process("agent-east")
    testbed.faults.partition_network("agent-east")
    try:
        wait_until(lambda: (tmp_path / "revoked").exists() or not call.is_running())
    finally:
        testbed.faults.heal_network()
        testbed.faults.resume_process("agent-east")
    stall_time, state = call.wait_for_result(90)
    assert 4.5 < stall_time < 5 + 2
    assert state == "revoked"


def test_launched_worker_reads_its_first_file_while_no_agent_answers(testbed, tmp_path):
    script = f"""
import pathlib, time, costage
directory = pathlib.Path({str(tmp_path)!r})
(directory / "started").touch()
while not (directory / "paused").exists():
    time.sleep(0.05)
(directory / "data").write_bytes(costage.open({PATH!r}, timeout=10).read(1000))
(directory / "finished").touch()
"""
    command = [sys.executable, "-c", script]
    testbed.wait_until_ready()
    testbed.run_function("east", lambda: costage.Client().submit(PATH, command, workers=1, rate="1MB/s").id)
    wait_until((tmp_path / "started").exists)
    agents = testbed.list_processes("agent")
    for agent in agents:
        testbed.faults.pause_process(agent.name)
    try:
        (tmp_path / "paused").touch()
        wait_until((tmp_path / "finished").exists)
    finally:
        for agent in agents:
            testbed.faults.resume_process(agent.name)
    assert (tmp_path / "data").read_bytes() == generate_content(PATH, 0, 1000)
