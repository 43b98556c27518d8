"""Restarts, partitions, cancellation and eviction cause no second recall."""

import os
import time

import pytest

from costage.model.identity import Identity
from costage.testbed import Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_log import summarize_tape_log
from tests.cold_dataset import (
    FILE_SIZE,
    ColdDataset,
    build_topology,
    get_mover,
    restore_cluster,
    submit_job,
)


@pytest.fixture(scope="module")
def topology():
    return build_topology(server_lost_timeout=15.0)


@pytest.fixture
def dataset(testbed):
    restore_cluster(testbed)
    return ColdDataset(testbed)


def test_killed_mover_resumes_in_the_middle_of_a_file(testbed, dataset):
    read = dataset.start_load()
    for _ in range(3):
        testbed.faults.kill_process(get_mover(read))
        testbed.faults.restart_process(get_mover(read))
        read = dataset.wait_for_read()
    dataset.assert_one_recall()


@pytest.mark.parametrize("role", ["broker", "etcd", "agent", "blockserver"])
def test_recalls_finish_once_while_all_processes_of_a_role_are_down(testbed, dataset, role):
    dataset.start_load()
    wait_until(lambda: len({read["drive"] for read in dataset.list_reads()}) == 2)
    names = [process.name for process in testbed.list_processes(role)]
    for name in names:
        testbed.faults.kill_process(name)
    dataset.wait_until_recalled()
    # The files are now only in the spools, or sealed without the broker's knowledge.
    for name in ("mover-0", "mover-1"):
        testbed.faults.kill_process(name)
    for name in (*names, "mover-0", "mover-1"):
        testbed.faults.restart_process(name)
    dataset.submit_jobs((dataset.paths, "west"))
    dataset.assert_one_recall()


@pytest.mark.parametrize(("site", "one_way"), [("archive", True), ("east", False)])
def test_partition_causes_no_second_recall(testbed, dataset, site, one_way):
    dataset.start_load()
    testbed.faults.partition_network(site, one_way=one_way)
    time.sleep(7)  # Longer than the timeouts of reports and of connections, and shorter than server_lost_timeout.
    testbed.faults.heal_network()
    dataset.assert_one_recall()


def test_cancellation_of_the_first_requester_causes_no_second_recall(testbed, dataset):
    dataset.submit_jobs((dataset.paths, "east"))
    drive = dataset.wait_for_read()["drive"]
    testbed.faults.fail_drive(drive, stalled=True)
    testbed.run_command("east", ["costage", "cancel", str(dataset.job_ids.pop())], check=True)
    testbed.faults.repair_drive(drive)
    dataset.submit_jobs((dataset.paths, "west"))
    dataset.assert_one_recall()


def test_job_outlives_its_token_during_a_recall(testbed, dataset):
    for mover in testbed.config.movers:
        testbed.faults.fail_drive(mover.drive, stalled=True)

    def submit_with_short_token():
        os.environ["BEARER_TOKEN"] = testbed.issue_token(Identity("demo"), lifetime=10)
        expiry_time = time.time() + 11
        return submit_job(dataset.paths[:2], "east"), expiry_time

    job_id, expiry_time = testbed.run_function("east", submit_with_short_token)
    dataset.job_ids.append(job_id)
    wait_until(lambda: time.time() > expiry_time)
    for mover in testbed.config.movers:
        testbed.faults.repair_drive(mover.drive)
    assert dataset.finish_load().read_size == 2 * FILE_SIZE


def test_full_cache_defers_a_second_recall_to_the_end_of_the_window(start_testbed):
    # Only east has room for a dataset, and for no more than one.
    sites = (Site("archive", servers=(Server(capacity=10**6),)), Site("east", 8, (Server(capacity=80 * 10**6),)))
    tape = Tape(drives=1, mount_time=0.1, seek_time=0.0)
    testbed = start_testbed(Topology(sites=sites, tape=tape, recall_window=6.0))
    first, second = ColdDataset(testbed), ColdDataset(testbed)
    for dataset in (first, second, first):
        dataset.submit_jobs((dataset.paths, "east"))
        dataset.finish_load()
    assert first.summarize_reads().repeated_paths != []
    assert summarize_tape_log(testbed.read_tape_log(), recall_window=6.0).repeated_paths == []
    assert first.list_reads()[-1]["time"] > first.list_reads()[0]["time"] + 6.0
