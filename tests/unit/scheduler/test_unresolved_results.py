"""A job without an unfinished task may still lack its result."""

import pytest
from msgspec.structs import replace

from costage.model.errors import ConflictError
from costage.model.jobs import JobState
from costage.protocol.api.job_api import ResourceChanges, RetryJob
from tests.unit.scheduler.test_task_outputs import (  # noqa: F401
    ROOT,
    USER,
    Attempt,
    append_as_tasks,
    call_as_user,
    list_names,
    model,
)


def fail_last_task(attempt):
    attempt.model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_outputs_of_a_job_that_was_waiting_in_the_backup_are_no_result(model, files_per_task):  # noqa: F811
    attempt, context, job = Attempt(model), model.core.context, model.state.jobs[1]
    attempt.save_file("1/1/result", task_index=1)
    fail_last_task(attempt)
    context.apply(replace(job, file_ids=(), worker_count=1, spec=replace(job.spec, files_per_task=files_per_task)))
    context.apply(replace(model.state.job_statuses[1], finished_tasks=b"", failed_worker_indexes=()))
    assert context.namespace._job_outputs.find_partial_result(f"{ROOT}/1/1/result")
    model.call(RetryJob("1"), USER)
    model.wait_for_state(1, "running")
    assert "1/1/result" not in list_names(model)
    assert model.state.job_statuses[1].rerun_tasks == {1: b"\x03"}


def test_exclusion_completes_no_job_whose_shared_output_has_the_excluded_data(model):  # noqa: F811
    attempt = Attempt(model)
    append_as_tasks(attempt, "1/sums", 0, 1)
    fail_last_task(attempt)
    (file,) = model.core.context.namespace.get_files(model.state.jobs[1].file_ids[1:]).values()
    resources = ResourceChanges(is_resumable=True)
    with pytest.raises(ConflictError, match="sums has data of an earlier run of task 1"):
        model.call(RetryJob("1", exclude=(file.path,), resources=resources), USER)
    call_as_user(attempt).save_file("1/sums", overwrite=True)
    model.call(RetryJob("1", exclude=(file.path,), resources=resources), USER)
    model.wait_for_state(1, "completed")
