"""What a restore keeps of the jobs that were submitted or retried after its backup."""

import contextlib
import copy
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.broker.jobs.repetitions import check_repetition
from costage.model.errors import ConflictError
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.records import DiscardedResult, FailedRecall, FileFailure, RecallDeferral, Removal
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.model.state import ClusterState
from costage.model.tasks import encode_task_set, list_unfinished_tasks
from costage.protocol.job_api import RetryJob
from costage.store import backup
from costage.store.codec import encode_value
from costage.store.restored_outputs import keep_present_outputs


@pytest.fixture
def model(create_model):
    return create_model({"a": 1})


@pytest.fixture
def states(model):
    restored, present = ClusterState(), ClusterState()
    restored.replace_with(model.state)
    model.run_job("/data/a")
    present.replace_with(model.state)
    for state in (restored, present):
        state.apply(CatalogSegment("files", 0, 1))
    return restored, present


@pytest.mark.parametrize("has_inputs", [False, True])
@pytest.mark.parametrize(("state", "expected"), [("running", "failed"), ("cancelled", "cancelled")])
def test_later_job_stays_and_is_retryable_unless_its_file_ids_may_be_reused(model, states, state, expected, has_inputs):
    restored, present = states
    (status,) = present.job_statuses.values()
    present.apply(replace(status, state=JobState(state)))
    if not has_inputs:
        restored.segments.clear()
    keep_present_outputs(restored, present)
    assert [each.state for each in restored.job_statuses.values()] == [expected]
    model.core.context.apply(restored.job_statuses[1])
    with contextlib.nullcontext() if has_inputs else pytest.raises(ConflictError, match="submit it again"):
        model.call(RetryJob("1"), Identity(restored.jobs[1].user))


def test_name_of_a_job_whose_file_ids_may_be_reused_is_refused(model, states):
    job, status = model.state.jobs[1], model.state.job_statuses[1]
    arguments = model.core.context, Identity(job.user), replace(job.spec, **job.submitted_options), job
    assert "no new job" in check_repetition(*arguments, status)
    with pytest.raises(ConflictError, match="the restored backup lacks"):
        check_repetition(*arguments, replace(status, has_lost_inputs=True))


def test_retry_after_a_restore_repeats_no_attempt_number(model, states):
    restored, present = states
    status = replace(present.job_statuses[1], state=JobState.FAILED, finished_tasks=b"")
    for change in (present.jobs[1], status):
        restored.apply(change)
    present.apply(replace(status, state=JobState.RUNNING, attempt=1))
    backup.keep_present_reruns(restored, present)
    model.core.context.apply(restored.job_statuses[1])
    assert model.call(RetryJob("1"), Identity(restored.jobs[1].user)).attempt == 2


@pytest.mark.parametrize("is_retried", [False, True])
def test_completed_job_of_a_backup_is_unfinished_if_a_retry_has_moved_its_results(states, is_retried):
    restored, present = states
    restored.replace_with(present)
    fields = {"attempt": 1, "rerun_tasks": {1: encode_task_set([0])}} if is_retried else {}
    present.apply(replace(present.job_statuses[1], state=JobState.FAILED, finished_tasks=b"", **fields))
    backup.keep_present_reruns(restored, present)
    assert list_unfinished_tasks(restored.jobs[1], restored.job_statuses[1]) == [0] * is_retried


async def test_later_job_in_a_segment_stays(states, monkeypatch):
    restored, present = states
    (job,), (status,), expected = present.jobs.values(), present.job_statuses.values(), copy.copy(present.jobs)
    for change in (
        Removal("JobStatus", job.job_id),
        Removal("Job", job.job_id),
        CatalogSegment("later", 0, 0, kind=SegmentKind.JOBS),
    ):
        present.apply(change)
    monkeypatch.setattr(
        backup, "fetch_segment", mock.AsyncMock(return_value=encode_value(Segment(jobs=((job, status),))))
    )
    await backup.load_later_jobs(None, restored, present)
    keep_present_outputs(restored, present)
    assert restored.jobs == expected


def test_later_recall_keeps_its_window_and_its_charge(states):
    restored, present = states
    present.apply(RecallDeferral(0))
    keep_present_outputs(restored, present)
    assert restored.files.get_recall_time(0) == present.files.get_recall_time(0) is not None
    assert restored.recall_charges == present.recall_charges != {}
    assert list(restored.recall_deferrals) == [0]


def test_file_that_failed_after_the_backup_stays_failed(states):
    restored, present = states
    for record in (FileFailure(0, "checksum mismatch", 1.0), FailedRecall(0, 1.0)):
        present.apply(record)
    keep_present_outputs(restored, present)
    assert all(restored.tables[name] == present.tables[name] for name in ("FileFailure", "FailedRecall"))


def test_repeated_restore_keeps_the_effects_of_a_later_retry(states):
    saved, present = states
    present.apply(DiscardedResult(1, 0, present.time))
    saved.replace_with(present)
    present.apply(
        replace(present.job_statuses[1], state=JobState.RUNNING, attempt=1, rerun_tasks={1: encode_task_set([0])})
    )
    for _ in range(2):
        (restored := ClusterState()).replace_with(saved)
        backup.keep_present_reruns(restored, present)
        present = restored
    assert (list_unfinished_tasks(present.jobs[1], present.job_statuses[1]), present.discarded_results) == ([0], {})


@pytest.mark.parametrize(("attempt", "excluded_attempt"), [(0, 0), (1, 1), (1, 0)])
def test_exclusion_after_the_backup_holds_unless_a_retry_followed(states, attempt, excluded_attempt):
    saved, present = states
    present.apply(status := replace(present.job_statuses[1], state=JobState.FAILED))
    saved.replace_with(present)
    present.apply(replace(status, attempt=attempt))
    present.apply(DiscardedResult(1, excluded_attempt, present.time))
    for _ in range(2):
        (restored := ClusterState()).replace_with(saved)
        backup.keep_present_reruns(restored, present)
        assert [each.attempt for each in restored.discarded_results.values()] == [0] * (attempt == excluded_attempt)
        present = restored


def test_backup_alone_excludes_no_job(states):
    _, restored = states
    restored.apply(DiscardedResult(1, 0, restored.time))
    backup.keep_present_reruns(restored, ClusterState())
    assert not restored.discarded_results


async def test_retry_of_a_job_in_a_segment_of_the_backup_ends_its_exclusion(states, monkeypatch):
    restored, present = states
    job, status = present.jobs[1], replace(present.job_statuses[1], state=JobState.FAILED)
    for state in states:
        state.apply(DiscardedResult(1, 0, present.time))
        state.apply(CatalogSegment("jobs", 0, 0, kind=SegmentKind.JOBS))
    restored.next_job_id = present.next_job_id
    present.apply(replace(status, attempt=1))
    data = encode_value(Segment(jobs=((job, status),)))
    monkeypatch.setattr(backup, "fetch_segment", mock.AsyncMock(return_value=data))
    await backup.load_changed_jobs(None, restored, present)
    backup.keep_present_reruns(restored, present)
    assert not restored.discarded_results and restored.job_statuses[1].last_lost_attempt == 1
