"""Jobs that complete with a wrong result."""

from costage.testbed import wait_until
from tests.known_bugs.support import (
    DATASET,
    TIMEOUT,
    archive_dataset,
    check_promise,
    mark_known_bug,
    run_costage,
    submit_script,
    wait_for_job,
)


@mark_known_bug("R4-2")
def test_exclusion_does_not_hide_what_a_cancelled_task_has_removed(testbed, tmp_path):
    archive_dataset(testbed)
    script = "touch log; cd $COSTAGE_SUBMIT_DIRECTORY; echo {index} > result-{index}; "
    script += f"test {{index}} = 0 || (rm result-0; touch removed; sleep {TIMEOUT})"
    job_id = submit_script(testbed, script, tmp_path, files_per_task=1, output="log")
    wait_until((tmp_path / "removed").exists, TIMEOUT)
    wait_until(lambda: '"completed_task_count": 1' in run_costage(testbed, "status", job_id, "--json"), TIMEOUT)
    run_costage(testbed, "cancel", job_id)
    run_costage(testbed, "retry", job_id, "--exclude", DATASET[1])
    state = wait_for_job(testbed, job_id).state
    check_promise(state != "completed" or (tmp_path / "result-0").exists(), "completed without result-0")
