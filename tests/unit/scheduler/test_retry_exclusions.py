"""Files that a job cannot read: its reason, and their exclusion in a retry."""

import pytest

from costage.model.errors import ConflictError
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.records import FileFailure
from costage.model.segments import Segment
from costage.model.tasks import encode_task_set, list_unfinished_tasks, split_tasks
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.protocol.api.service_api import AgentReport, JobReport
from tests.unit.scheduler.test_tape_changes import commit_segment


@pytest.mark.parametrize("files_per_task", [None, 1])
@pytest.mark.parametrize("removed_ids", [(2,), (2, 3)])
def test_files_that_left_the_catalog_can_be_excluded(create_model, files_per_task, removed_ids):
    model, user = create_model({"a": 4}), Identity("demo")
    job_id = model.submit("/data/a", worker_count=2, files_per_task=files_per_task)
    model.call(CancelJob(str(job_id)), user)
    commit_segment(model, Segment(removed_file_ids=removed_ids))
    with pytest.raises(ConflictError, match="are not excluded"):
        model.call(RetryJob(str(job_id), exclude=("/data/a/0000",)), user)
    view = model.call(RetryJob(str(job_id), exclude=(f"/data/a/000[2-{max(removed_ids)}]",)), user)
    assert (view.state, view.excluded_file_count) == ("queued", len(removed_ids))
    job = model.state.jobs[job_id]
    sizes = model.core.context.namespace.get_columns(job.file_ids).rows["size"].tolist()
    tasks, task_indexes = split_tasks(job, sizes), list_unfinished_tasks(job, model.state.job_statuses[job_id])
    file_ids = {job.file_ids[index] for task_index in task_indexes for index in tasks[task_index]}
    assert (file_ids, job.total_size) == (set(range(4)).difference(removed_ids), sum(sizes))


def test_reason_names_all_files_that_cannot_be_recalled(create_model):
    model = create_model({"a": 4})
    job_id = model.submit("/data/a", files_per_task=1)
    for file_id, file in model.core.context.namespace.get_files([1, 3]).items():
        model.core.context.apply(FileFailure(file_id, f"{file.path} is corrupt", model.now))
    reason = model.wait_for_state(job_id, "failed").reason
    assert "/data/a/0001" in reason and "/data/a/0003" in reason


@pytest.mark.parametrize(("file_id", "expected_count"), [(2, 19), (41, 0)], ids=["primary", "secondary"])
def test_failed_recall_stops_no_other_task(create_model, file_id, expected_count):
    model = create_model({"a": 40, "calibration": 2})
    job_id = model.submit("/data/a", files_per_task=2, secondary=("/data/calibration",), time_limit=3600)
    model.core.context.apply(FileFailure(file_id, "the file is corrupt", model.now))
    model.advance(20)
    model.restart_broker()
    status = model.wait_for_state(job_id, "failed")
    assert (status.reason_code, status.completed_task_count) == ("recall_failed", expected_count)


@pytest.mark.parametrize(("has_seen_exit", "expected_indexes"), [(True, [2]), (False, [0, 2])])
def test_exclusion_of_a_task_that_may_still_run_reruns_all_tasks(create_model, has_seen_exit, expected_indexes):
    model, user = create_model({"a": 3}), Identity("demo")
    job_id = model.submit("/data/a", files_per_task=1)
    for attempt, (is_seen, exclude) in enumerate([(has_seen_exit, ()), (True, ("/data/a/0001",))]):
        site = model.wait_for_state(job_id, "running").site
        report = JobReport(job_id, attempt, JobState.FAILED, finished_tasks=encode_task_set([0]), has_seen_exit=is_seen)
        model.call(AgentReport(site, 0, jobs=(report,)))
        model.call(RetryJob(str(job_id), exclude=exclude), user)
    assert list_unfinished_tasks(model.state.jobs[job_id], model.state.job_statuses[job_id]) == expected_indexes


def test_exclusion_repeats_no_finished_task_in_a_shared_directory(create_model):
    model = create_model({"a": 3})
    job_id = model.submit("/data/a", files_per_task=1, uses_shared_directory=True, is_resumable=True)
    site = model.wait_for_state(job_id, "running").site
    report = JobReport(job_id, 0, JobState.FAILED, finished_tasks=encode_task_set([0]), has_seen_exit=False)
    model.call(AgentReport(site, 0, jobs=(report,)))
    model.call(RetryJob(str(job_id), exclude=("/data/a/0001",)), Identity("demo"))
    assert list_unfinished_tasks(model.state.jobs[job_id], model.state.job_statuses[job_id]) == [2]


def test_retry_waits_while_the_workers_of_a_silent_site_may_write_local_files(create_model):
    model, user = create_model({"a": 2}), Identity("demo")
    job_id = model.submit("/data/a", runtime=3000, time_limit=3600, uses_shared_directory=True, is_resumable=True)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add("east")
    model.call(CancelJob(str(job_id)), user)
    model.advance(model.config.server_lost_timeout + 2)
    with pytest.raises(ConflictError, match="may still write"):
        model.call(RetryJob(str(job_id)), user)
    model.unreachable.clear()
    model.advance(2)
    assert model.call(RetryJob(str(job_id)), user).state == "queued"
