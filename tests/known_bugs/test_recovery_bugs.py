"""Open bugs after restores, outages and the loss of state. Each test has its own testbed."""

import json
from pathlib import Path

import pytest

import costage
from costage.testbed import wait_until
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


@mark_known_bug("T4-3")
def test_listing_after_a_restore_does_not_omit_an_output_of_late_servers(testbed, tmp_path):
    def list_outputs():
        try:
            return [entry.path for entry in costage.Client(timeout=15).list_directory("/outputs/demo")]
        except costage.CostageTimeoutError:
            return None

    save_output(testbed, "/outputs/demo/earlier", b"1")
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    save_output(testbed, "/outputs/demo/later", b"2")
    apply_faults(list_process_names(testbed, "blockserver"), testbed.faults.kill_process)
    run_costage(testbed, "admin", "restore", "--force", tmp_path / "backup.zip", user="admin")
    paths = testbed.run_function("east", list_outputs)
    check_promise(paths is None or "/outputs/demo/later" in paths, f"the listing has only {paths}")


@mark_known_bug("K6")
def test_removal_with_expired_markers_survives_the_loss_of_all_control_state(testbed, tmp_path):
    faults, path = testbed.faults, "/outputs/demo/removed"
    directories = [Path(server.data_directory) for server in testbed.config.servers]
    save_output(testbed, "/outputs/demo/kept", b"1")
    kept_pieces = {piece for directory in directories for piece in directory.glob("pieces/*")}
    save_output(testbed, path, b"2")
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    run_costage(testbed, "rm", path)
    wait_until(lambda: {piece for directory in directories for piece in directory.glob("pieces/*")} == kept_pieces)
    control_names = list_process_names(testbed, "etcd", "broker", "agent")
    server_names = list_process_names(testbed, "blockserver")
    apply_faults(control_names + server_names, faults.kill_process)
    apply_faults(control_names, faults.erase_disk)
    # The servers delete these markers after 7 days.
    for directory in directories:
        for marker in directory.glob("deleted/*"):
            marker.unlink()
    apply_faults(control_names + server_names, faults.restart_process)
    testbed.wait_until_ready()
    run_costage(testbed, "admin", "restore", "--force", tmp_path / "backup.zip", user="admin")
    listing = run_costage(testbed, "ls", "/outputs/demo")
    check_promise(path not in listing, f"the removed output is listed: {listing}")


@mark_known_bug("K48")
def test_result_of_a_job_after_the_backup_stays_complete(testbed, tmp_path):
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    status = run_script(testbed, "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/count.txt", tmp_path)
    assert status.state == "completed"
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
