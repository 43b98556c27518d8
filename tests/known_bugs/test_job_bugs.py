"""Jobs that complete with a wrong result."""

import pytest

from tests.known_bugs.support import (
    DATASET,
    archive_dataset,
    check_promise,
    mark_known_bug,
    read_output,
    run_costage,
    run_script,
    wait_for_job,
)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    archive_dataset(testbed)


def test_task_does_not_resume_a_local_checkpoint_from_before_an_exclusion(testbed, tmp_path):
    path = "/outputs/demo/excluded/rows"
    script = f"test -e rows || cp $COSTAGE_FILE_LIST rows; test -e repaired; costage put rows {path}"
    job_id = run_script(testbed, script, tmp_path).id
    (tmp_path / "repaired").touch()
    run_costage(testbed, "retry", job_id, "--exclude", DATASET[0])
    status, (content, _) = wait_for_job(testbed, job_id), read_output(testbed, path)
    assert (status.state, content.decode().split()) == ("completed", DATASET[1:])


@mark_known_bug("R21-2")
def test_task_may_touch_and_replace_its_output_after_an_exclusion(testbed, tmp_path):
    script = ": {files}; path=$COSTAGE_MOUNT/outputs/demo/touched; touch $path; echo 1 > $path; test -e repaired"
    job_id = run_script(testbed, script, tmp_path).id
    (tmp_path / "repaired").touch()
    run_costage(testbed, "retry", job_id, "--exclude", DATASET[0])
    status = wait_for_job(testbed, job_id)
    assert status.state == "completed" or "before the exclusion" in status.reason
    check_promise(status.state == "completed", status.reason)
