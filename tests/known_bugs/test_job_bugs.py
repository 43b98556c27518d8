"""Jobs that complete with a wrong result."""

import sys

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


@mark_known_bug("R18-5")
def test_task_does_not_resume_a_local_checkpoint_from_before_an_exclusion(testbed, tmp_path):
    path = "/outputs/demo/excluded/rows"
    script = f"test -e rows || cp $COSTAGE_FILE_LIST rows; test -e repaired; costage put rows {path}"
    job_id = run_script(testbed, script, tmp_path).id
    (tmp_path / "repaired").touch()
    run_costage(testbed, "retry", job_id, "--exclude", DATASET[0])
    status, (content, _) = wait_for_job(testbed, job_id), read_output(testbed, path)
    check_promise(status.state != "completed" or DATASET[0] not in content.decode(), f"completed with {content!r}")


@mark_known_bug("R21-2")
def test_task_may_touch_and_replace_its_output_after_an_exclusion(testbed, tmp_path):
    script = ": {files}; path=$COSTAGE_MOUNT/outputs/demo/touched; touch $path; echo 1 > $path; test -e repaired"
    job_id = run_script(testbed, script, tmp_path).id
    (tmp_path / "repaired").touch()
    run_costage(testbed, "retry", job_id, "--exclude", DATASET[0])
    status = wait_for_job(testbed, job_id)
    assert status.state == "completed" or "before the exclusion" in status.reason
    check_promise(status.state == "completed", status.reason)


@mark_known_bug("R8-7")
def test_piped_glob_does_not_omit_a_failed_task(testbed, tmp_path):
    script = "test {index} = 0; echo | costage put - /outputs/demo/skims/{index}/a"
    assert run_script(testbed, script, tmp_path, files_per_task=1).completed_task_count == 1
    status = run_script(testbed, ": {files}; echo $COSTAGE_MOUNT/outputs/demo/skims/*/a | xargs cat", tmp_path)
    check_promise(status.state != "completed", "the merge completed with one of two results")


@mark_known_bug("R12-4")
def test_python_import_does_not_block_a_named_checkpoint(testbed, tmp_path):
    assert run_script(testbed, "echo | costage put - /outputs/demo/state; false", tmp_path).state == "failed"
    script = f": {{files}}; cd $COSTAGE_MOUNT/outputs/demo; {sys.executable} -c 'import json; open(\"state\")'"
    status = run_script(testbed, script, tmp_path)
    check_promise(status.state == "completed", status.reason)
