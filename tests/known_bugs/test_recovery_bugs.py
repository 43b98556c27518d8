"""Open bugs after restores, outages and the loss of state. Each test has its own testbed."""

import json

import pytest

import costage
from costage.client import counters
from costage.testbed import ArchiveFile, wait_until
from tests.known_bugs.support import (
    DATASET,
    TIMEOUT,
    archive_dataset,
    check_promise,
    mark_known_bug,
    run_costage,
    run_script,
    save_output,
)
from tests.programs import pause_processes


@pytest.fixture
def testbed(start_testbed, topology):
    testbed = start_testbed(topology)
    archive_dataset(testbed)
    return testbed


def list_process_names(testbed, *roles):
    return [process.name for role in roles for process in testbed.list_processes(role)]


def apply_faults(names, *actions):
    for action in actions:
        for name in names:
            action(name)


@mark_known_bug("K48")
def test_result_of_a_job_after_the_backup_stays_complete(testbed, tmp_path):
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    status = run_script(testbed, "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/count.txt", tmp_path)
    assert status.state == "completed"
    faults, control_names = testbed.faults, list_process_names(testbed, "etcd", "broker", "agent")
    apply_faults(control_names, faults.kill_process, faults.erase_disk, faults.restart_process)
    testbed.wait_until_ready()
    run_costage(testbed, "admin", "restore", "--force", tmp_path / "backup.zip", user="admin")
    pattern = f"/outputs/demo/{status.id}/*/count.txt"
    assert run_costage(testbed, "cat", "--allow-incomplete", pattern) == "1\n"
    result = testbed.run_command("east", ["costage", "cat", pattern], timeout=TIMEOUT)
    check_promise(result.returncode == 0, result.stderr)


@mark_known_bug("K15")
def test_reservation_does_not_complete_after_a_worker_has_reached_no_agent(testbed, tmp_path):
    def hold_reservation():
        reservation = costage.Client().reserve(DATASET, site="east", workers=1, rate="1MB/s", time="10m")
        (tmp_path / "options.json").write_text(json.dumps(reservation.storage_options))
        (tmp_path / "reserved").touch()
        wait_until((tmp_path / "failed").exists, TIMEOUT)
        return reservation.release().state

    def read_file():
        counters._ROOT = tmp_path  # The worker's host has its own shared memory.
        with pytest.raises(costage.CostageTimeoutError):
            costage.open(DATASET[0], timeout=1, **json.loads((tmp_path / "options.json").read_text())).read()

    holder = testbed.start_function("east", hold_reservation)
    wait_until((tmp_path / "reserved").exists, TIMEOUT)
    testbed.faults.partition_network("west")
    with pause_processes(testbed, testbed.list_processes("agent", "west")):
        testbed.run_function("west", read_file)
        (tmp_path / "failed").touch()
        state = holder.wait_for_result()
    check_promise(state != "completed", "the reservation completes, although its worker's read failed")


@mark_known_bug("R9-7")
def test_job_on_outputs_after_the_backup_can_be_repeated_under_its_name(testbed, tmp_path):
    def run_job():
        options = {"name": "merge", "site": "east", "workers": 1, "rate": "1MB/s", "directory": tmp_path / "source"}
        try:
            return costage.Client().submit("/outputs/demo/input", ["true"], **options).wait(TIMEOUT).id
        except costage.ConflictError as error:
            assert "the restored backup lacks" in str(error)
            return None

    (tmp_path / "source").mkdir()
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    testbed.archive_files([ArchiveFile("/data/later", 1000)])  # The search gives its file id to the output.
    save_output(testbed, "/outputs/demo/input", b"1")
    job_id = testbed.run_function("east", run_job)
    assert job_id
    run_costage(testbed, "admin", "restore", "--force", tmp_path / "backup.zip", user="admin")
    check_promise(testbed.run_function("east", run_job) == job_id, "the repetition is refused")
