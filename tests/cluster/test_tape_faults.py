"""Tape counts as a copy, and a failed read or the loss of all disk copies permits a second, logged recall."""

import os
import time
from pathlib import Path

import psutil
import pytest

import costage
from costage.model.errors import IntegrityError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.mover.scheduler import MAX_READ_COUNT
from costage.protocol.api.admin_api import GetClusterStatus
from costage.testbed import ArchiveFile, wait_until
from costage.testbed.tape_content import generate_content
from tests.cold_dataset import (
    FILE_SIZE,
    JOB_TIMEOUT,
    ColdDataset,
    build_topology,
    get_mover,
    read_files,
    read_mover_logs,
    restore_cluster,
)


@pytest.fixture(scope="module")
def topology():
    return build_topology(server_lost_timeout=10.0)


@pytest.fixture
def dataset(testbed):
    restore_cluster(testbed)
    return ColdDataset(testbed)


@pytest.mark.parametrize(
    ("fault", "options", "undo"),
    [
        ("fail_drive", {}, "repair_drive"),
        ("fail_drive", {"stalled": True}, "repair_drive"),
        ("fill_disk", {}, "free_disk"),
    ],
    ids=["failed drive", "stalled drive", "full spool"],
)
def test_another_drive_continues_the_failed_read(testbed, dataset, fault, options, undo):
    mover = get_mover(dataset.start_load())
    getattr(testbed.faults, fault)(mover, **options)
    try:
        summary = dataset.finish_load()
    finally:
        getattr(testbed.faults, undo)(mover)
    assert summary.repeated_paths == [] and len(dataset.assert_causes_are_logged("read_failed")) <= 1
    assert summary.read_size == summary.distinct_size
    assert testbed.get_process(mover).state == "running"


def test_only_the_spool_files_of_a_lost_mover_are_read_again(testbed, dataset):
    mover = get_mover(dataset.start_load())
    testbed.faults.pause_process(mover)
    testbed.faults.partition_network(mover)
    spooled_count = len(list(Path(testbed.get_process(mover).data_directory).glob("spool/*.data")))
    dataset.finish_load()
    testbed.faults.resume_process(mover)
    time.sleep(3 * FILE_SIZE / testbed.topology.tape.rate)
    testbed.faults.heal_network()
    assert 1 <= len(dataset.assert_causes_are_logged("copies_lost")) <= spooled_count


def test_mover_with_an_empty_disk_logs_its_second_reads(testbed, dataset):
    mover = get_mover(dataset.start_load())
    testbed.faults.erase_disk(mover)
    testbed.faults.restart_process(mover)
    dataset.finish_load()
    assert dataset.assert_causes_are_logged("copies_lost") != []


def test_restarted_mover_logs_no_first_read_as_a_lost_copy(testbed, dataset):
    mover = get_mover(dataset.start_load())
    testbed.faults.kill_process(mover)
    testbed.faults.restart_process(mover)
    dataset.finish_load()
    assert [path for path in dataset.paths if f"{path} again, with cause copies_lost" in read_mover_logs(testbed)] == []


def test_mover_and_its_send_process_end_together_and_resume_without_a_second_read(testbed, dataset):
    mover = get_mover(dataset.start_load())

    def find_send_process():
        return psutil.Process(testbed.get_process(mover).pid).children()

    find_send_process()[0].kill()
    wait_until(lambda: testbed.get_process(mover).state == "exited")
    testbed.faults.restart_process(mover)
    (send_process,) = wait_until(find_send_process)
    testbed.faults.kill_process(mover)
    wait_until(lambda: not send_process.is_running() or send_process.status() == psutil.STATUS_ZOMBIE)
    testbed.faults.restart_process(mover)
    assert dataset.finish_load().repeated_paths == []


def test_corrupt_spool_file_is_never_served(testbed, dataset):
    servers = [server.name for server in testbed.list_processes("blockserver")]
    read = dataset.start_load()
    testbed.faults.partition_network(get_mover(read), servers)
    dataset.wait_until_recalled()
    spool_paths = Path(testbed.get_process(get_mover(read)).data_directory).glob("spool/*.data")
    with sorted(spool_paths, key=os.path.getmtime)[-2].open("r+b") as spool_file:
        spool_file.write(bytes(100))
    wait_until(lambda: f"of the spool file of /data/{dataset.name}" in read_mover_logs(testbed))
    testbed.faults.heal_network()
    assert len(dataset.finish_load().repeated_paths) == 1


def test_tape_corruption_fails_only_the_jobs_that_need_a_permanently_corrupt_file(testbed, dataset):
    permanent_path, transient_path, *_ = dataset.paths
    testbed.faults.corrupt_tape(permanent_path)
    testbed.faults.corrupt_tape(transient_path, MAX_READ_COUNT - 1)
    dataset.start_load()
    first_job, second_job, third_job = dataset.wait_for_jobs()
    assert (first_job.state, second_job.state, third_job.state) == ("failed", "completed", "failed")
    checksum = next(file.checksum for file in testbed.tape.list_files() if file.path == permanent_path)
    assert permanent_path in first_job.reason and f"expected checksum {checksum}, computed" in first_job.reason
    with pytest.raises(IntegrityError, match=permanent_path):
        dataset.readers[0].wait_for_result(JOB_TIMEOUT)
    expected_paths = sorted([permanent_path, transient_path] * (MAX_READ_COUNT - 1))
    assert sorted(dataset.summarize_reads().repeated_paths) == expected_paths


def test_files_around_the_block_size_are_recalled_exactly(testbed):
    sizes = (0, 1, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE + 4)
    files = testbed.archive_files(ArchiveFile(f"/data/sizes/{size}", size) for size in sizes)

    def read_contents():
        assert costage.Client().submit(files[0].path, ["true"], workers=1).wait(JOB_TIMEOUT).state == "completed"
        return [costage.open(file.path, timeout=JOB_TIMEOUT).read() for file in files]

    assert testbed.run_function("east", read_contents) == [generate_content(file.path, 0, file.size) for file in files]


def test_unreachable_copy_delays_a_read_and_a_lost_one_is_recalled(testbed, dataset, tmp_path):
    open_path, later_path = paths = dataset.paths[:2]
    dataset.submit_jobs((paths, "east"))
    dataset.finish_load()
    servers = [server.name for server in testbed.list_processes("blockserver", "east")]
    testbed.faults.partition_network(servers)
    reader = testbed.start_function("east", read_files, paths)
    time.sleep(4)
    testbed.faults.heal_network()
    reader.wait_for_result(JOB_TIMEOUT)
    assert dataset.summarize_reads().read_size == 2 * FILE_SIZE

    def read_across_the_loss():
        with costage.open(open_path, timeout=JOB_TIMEOUT) as file:
            file.read_ranges([(0, 1)])
            (tmp_path / "opened").touch()
            wait_until((tmp_path / "erased").exists)
            assert file.read() == generate_content(open_path, 0, FILE_SIZE)

    reader = testbed.start_function("east", read_across_the_loss)
    wait_until((tmp_path / "opened").exists)
    for name in servers:
        testbed.faults.erase_disk(name)
    for name in servers:
        testbed.faults.restart_process(name)
    (tmp_path / "erased").touch()
    reader.wait_for_result(JOB_TIMEOUT)
    # A new broker must know the recall time of a file that has no replica, or the mover refuses the order.
    for broker in testbed.list_processes("broker"):
        testbed.faults.kill_process(broker.name)
        testbed.faults.restart_process(broker.name)
    testbed.run_function("west", read_files, [later_path])
    assert sorted(dataset.assert_causes_are_logged("copies_lost")) == paths


def test_replica_that_was_sealed_without_one_server_survives_the_loss_of_another(testbed, dataset):
    def list_spool_files():
        return {path for mover in testbed.config.movers for path in Path(mover.data_directory).glob("spool/*.data")}

    absent_names, erased_names = (
        [f"server-{site}-{index}" for site in ("archive", "east", "west")] for index in (0, 1)
    )
    initial_files = list_spool_files()
    for name in absent_names:
        testbed.faults.kill_process(name)
    testbed.run_function("west", read_files, dataset.paths[:1])
    wait_until(lambda: not testbed.call_agent("east", GetClusterStatus()).pending_recall_count)
    for name in erased_names:
        testbed.faults.erase_disk(name)
    for name in (*absent_names, *erased_names):
        testbed.faults.restart_process(name)
    testbed.wait_until_ready()
    testbed.run_function("west", read_files, dataset.paths)
    dataset.assert_one_recall()
    wait_until(lambda: len({path.name for path in list_spool_files() - initial_files}) < len(dataset.paths))


def test_time_that_no_broker_measured_does_not_shorten_a_recall_window(testbed, dataset):
    testbed.run_function("west", read_files, dataset.paths[:1])
    log_sizes = {broker.name: Path(broker.log).stat().st_size for broker in testbed.list_processes("broker")}
    for name in log_sizes:
        testbed.faults.kill_process(name)
    time.sleep(1)
    restore_cluster(testbed)
    logs = b"".join(Path(testbed.get_process(name).log).read_bytes()[size:] for name, size in log_sizes.items())
    assert b"recall windows by a clock step" in logs


def test_fill_starts_while_later_files_are_on_tape(testbed, dataset):
    first_path, *_, last_path = paths = dataset.paths[::2]
    drives = [mover.drive for mover in testbed.config.movers]
    for drive in drives:
        testbed.faults.fail_drive(drive, stalled=True)
    dataset.submit_jobs((paths, "east"))
    testbed.run_function("west", lambda: costage.Client().stage(paths, site="west").id)
    for drive in drives:
        testbed.faults.repair_drive(drive)
    reads = wait_until(lambda: [read for read in dataset.list_reads() if read["path"] != first_path], interval=0.01)
    testbed.faults.fail_drive(reads[0]["drive"], stalled=True)
    try:
        testbed.run_function("east", wait_until, lambda: len(costage.Client().stat(first_path).sites) == 2)
        assert last_path not in {read["path"] for read in dataset.list_reads()}
    finally:
        testbed.faults.repair_drive(reads[0]["drive"])
    assert dataset.finish_load().repeated_paths == []


def test_disk_copy_that_returns_overtakes_a_held_recall(testbed, dataset):
    paths = dataset.paths[:1]
    dataset.submit_jobs((paths, "east"))
    dataset.finish_load()
    servers = [server.name for server in testbed.list_processes("blockserver", "east")]
    for name in servers:
        testbed.faults.kill_process(name)
    testbed.run_function("west", wait_until, lambda: not costage.Client().stat(paths[0]).sites)
    for mover in testbed.config.movers:
        testbed.faults.pause_process(mover.name)
    reader = testbed.start_function("west", read_files, paths)
    with pytest.raises(costage.CostageError, match="tape"):
        testbed.run_function("west", lambda: costage.open(paths[0], timeout=2).read())
    for name in servers:
        testbed.faults.restart_process(name)
    reader.wait_for_result(JOB_TIMEOUT)
    dataset.submit_jobs((paths, "west"))
    assert dataset.finish_load().read_size == FILE_SIZE
