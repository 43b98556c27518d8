"""A retry repeats no append to a shared output."""

import pytest

from costage.testbed import wait_until
from tests.known_bugs.conftest import topology  # noqa: F401
from tests.known_bugs.support import (
    TIMEOUT,
    archive_dataset,
    build_append_command,
    check_retried_appends,
    run_costage,
    run_script,
    save_output,
    submit_script,
    wait_for_job,
)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    archive_dataset(testbed)


def test_retry_does_not_repeat_the_first_append_to_a_shared_file(testbed, tmp_path):
    path = "/outputs/demo/first"
    script = f"{build_append_command(tmp_path)} {path}; test -e appended || (touch appended; sleep {TIMEOUT})"
    job_id = submit_script(testbed, script, tmp_path, files_per_task=1)
    wait_until((tmp_path / "appended").exists, TIMEOUT)
    run_costage(testbed, "cancel", job_id)
    check_retried_appends(testbed, job_id, path)


def test_retry_undoes_a_shared_append_beside_an_append_to_an_older_log(testbed, tmp_path):
    path, log_path = "/outputs/demo/result", "/outputs/demo/log"
    save_output(testbed, log_path, b"earlier")
    script = f"{build_append_command(tmp_path)} {path} {log_path}; test {{index}} = 0 -o -e repaired"
    status = run_script(testbed, script, tmp_path, files_per_task=1)
    assert status.reason_code == "worker_failed"
    (tmp_path / "repaired").touch()
    check_retried_appends(testbed, status.id, path)


def test_retry_after_a_restore_does_not_repeat_an_append(testbed, tmp_path):
    path = "/outputs/demo/rows"
    script = f"touch started; until test -e resumed; do sleep 0.1; done; {build_append_command(tmp_path)} {path}"
    job_id = submit_script(testbed, script, tmp_path, files_per_task=1)
    wait_until((tmp_path / "started").exists, TIMEOUT)
    run_costage(testbed, "admin", "backup", tmp_path / "backup.zip", user="admin")
    (tmp_path / "resumed").touch()
    assert wait_for_job(testbed, job_id).state == "completed"
    run_costage(testbed, "admin", "restore", "--force", tmp_path / "backup.zip", user="admin")
    check_retried_appends(testbed, job_id, path)
