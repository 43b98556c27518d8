"""Backups, lost outputs and job tokens after the loss of all control state."""

import pytest

import costage
from costage.testbed import ArchiveFile, wait_until
from tests.cluster.test_restore import (
    apply_faults,
    erase_control_state,
    run_admin_command,
    topology,  # noqa: F401
    wait_for_state,
    write_outputs,
)


@pytest.fixture
def testbed(start_testbed, topology):  # noqa: F811
    return start_testbed(topology)


def run_costage(testbed, *arguments, user=None):
    return testbed.run_command("east", ["costage", *map(str, arguments)], user=user, timeout=90)


def restore_backup(testbed, path):
    run_admin_command(testbed, "restore", "--force", path)
    wait_for_state(testbed, lambda state: not state.recoveries)


def test_backup_of_an_emptied_state_does_not_replace_the_previous_one(testbed, tmp_path):
    testbed.archive_files([ArchiveFile("/data/a", 1000)])
    run_admin_command(testbed, "backup", path := tmp_path / "backup")
    expected = path.read_bytes()
    erase_control_state(testbed)
    testbed.wait_until_ready()
    result = run_costage(testbed, "admin", "backup", path, user="admin")
    assert result.returncode and "restore it" in result.stderr and path.read_bytes() == expected
    restore_backup(testbed, path)
    run_admin_command(testbed, "backup", path)
    assert path.read_bytes() != expected


def test_lost_output_stays_listed_after_repeated_restores(testbed, tmp_path):
    testbed.run_function("east", write_outputs, {"results/lost": "lost"})
    run_admin_command(testbed, "backup", tmp_path / "backup")
    apply_faults(testbed.config.servers, testbed.faults.kill_process, testbed.faults.erase_disk)
    erase_control_state(testbed)
    apply_faults(testbed.config.servers, testbed.faults.restart_process)
    testbed.wait_until_ready()
    for _ in range(2):
        restore_backup(testbed, tmp_path / "backup")
        assert "on no block server" in run_costage(testbed, "cat", "/outputs/demo/results/lost").stderr
    assert run_costage(testbed, "rm", "/outputs/demo/results/lost").returncode == 0
    restore_backup(testbed, tmp_path / "backup")
    assert "lost" not in run_costage(testbed, "ls", "/outputs/demo/results").stdout


def test_token_of_a_lost_retry_is_invalid_in_the_next_retry(testbed, tmp_path):
    def submit_job():
        script = f"cd {tmp_path}; test -e retried; cp $BEARER_TOKEN_FILE copy; mv copy token; sleep 600"
        options = {"site": "east", "workers": 1, "rate": "1MB/s", "time": "20m", "directory": tmp_path / "source"}
        job = costage.Client().submit("/data/a", ["sh", "-ec", script], **options)
        assert job.wait(90).state == "failed"
        return job.id

    def start_retry():
        assert run_costage(testbed, "retry", job_id).returncode == 0
        wait_until((tmp_path / "token").exists, 90)
        return (tmp_path / "token").replace(tmp_path / "used").read_text().strip()

    def save_output(token):
        with costage.open(f"/outputs/demo/{job_id}/0/result", "wb", token=token) as file:
            file.write(b"1")

    (tmp_path / "source").mkdir()
    testbed.archive_files([ArchiveFile("/data/a", 1000)])
    job_id = testbed.run_function("east", submit_job)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    (tmp_path / "retried").touch()
    lost_token = start_retry()
    erase_control_state(testbed)
    testbed.wait_until_ready()
    restore_backup(testbed, tmp_path / "backup")
    token = start_retry()
    with pytest.raises(costage.AuthenticationError, match="a restore has lost it"):
        testbed.run_function("west", save_output, lost_token)
    testbed.run_function("west", save_output, token)
