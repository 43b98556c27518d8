"""The publication of a task's outputs, and the files of earlier attempts."""

import copy
import itertools
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from costage.agent.storage.provisional import ProvisionalReplicas, issue_receipt
from costage.broker.jobs.repetitions import check_repetition
from costage.broker.names.archiver import expire_job_segments, iterate_archivals
from costage.client import jobs
from costage.model.errors import (
    AuthenticationError,
    ConflictError,
    PathExistsError,
    QuotaExceededError,
    ReservationRevokedError,
    TaskOverwriteError,
    UploadExpiredError,
)
from costage.model.identity import Identity
from costage.model.jobs import NOT_RESUMABLE_CODE, TASKS_LOST_CODE, JobKind, JobState, Notice, NoticeKind, RevokePolicy
from costage.model.records import ReplicaState, StateSource, UserPolicy
from costage.model.segments import JOB_HISTORY_RETENTION, CatalogSegment, Segment, SegmentKind
from costage.model.tasks import encode_task_set, find_counted_attempts
from costage.protocol.api.admin_api import SetUserPolicy
from costage.protocol.api.job_api import CancelJob, ResourceChanges, RetryJob
from costage.protocol.api.service_api import AgentReport, JobReport
from costage.protocol.api.upload_api import CommitUpload, FinishTask, ReserveUpload, UploadSpec
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from costage.store.log.pages import find_changed_pages
from costage.store.log.recovery import begin_recovery

USER = Identity("demo")
ROOT = "/outputs/demo"
upload_ids = map(str, itertools.count())


class Attempt:
    """The next attempt of job 1, which has two tasks."""

    def __init__(self, model):
        self.model = model
        self.identity = Identity("demo", job_id=1, attempt=model.wait_for_state(1, "running").attempt)

    def call(self, request):
        request.condition.renew(self.model.core.guard.tracker.get_revision(self.model.now))
        return self.model.core.receive_request(self.model.now, self.identity, request)

    def write_replicas(self, name, overwrite=False, size=100, **fields):
        spec = UploadSpec(next(upload_ids), f"{ROOT}/{name}", size, overwrite, "east", **fields)
        return CommitUpload(spec, "adler32:00000001", True, self.call(ReserveUpload(spec)).replicas)

    def save_file(self, name, **fields):
        return self.call(self.write_replicas(name, **fields))

    def write_inline(self, name, size=100):
        context, spec = self.model.core.context, UploadSpec(name, f"{ROOT}/{name}", size, True, "east", is_staged=True)
        placements = ProvisionalReplicas(context.config, context.state, context.servers)
        for replica in (replicas := placements.place_output(self.model.now, "east", int(next(upload_ids)), size, ())):
            replica.synced_servers.update(replica.pieces)
        receipt = issue_receipt(self.model.core._uploads._content_key, "demo", replicas)
        return CommitUpload(spec, "adler32:00000001", True, (), write_receipt=receipt)

    def stage_files(self, *names):
        return tuple(self.save_file(name, overwrite=True, is_staged=True).content_id for name in names)

    def report_state(self, state, **fields):
        self.model.call(AgentReport("east", 0, jobs=(JobReport(1, self.identity.attempt, state, **fields),)))

    def retry_tasks(self, *indexes, is_resumable=None, **fields):
        self.model.sites["east"].runs.clear()
        self.report_state(JobState.FAILED, failed_worker_indexes=indexes, **fields)
        self.model.call(RetryJob("1", resources=ResourceChanges(is_resumable=is_resumable)), USER)
        return Attempt(self.model)


@pytest.fixture
def model(create_model):
    model = create_model({"a": 2})
    model.submit("/data/a", worker_count=2, runtime=1000, output_globs=("*",))
    return model


def list_names(model):
    return [output.path.removeprefix(f"{ROOT}/") for output in model.core.context.namespace.iterate_outputs(ROOT)]


def test_outputs_appear_together_and_once_across_a_failover(model):
    attempt = Attempt(model)
    content_ids, repeated_ids = attempt.stage_files("1/0/a", "1/0/b"), attempt.stage_files("1/0/a", "1/0/c")
    model.restart_broker()
    model.advance(5)
    assert list_names(model) == []
    request = FinishTask(0, content_ids)
    for _ in range(2):
        attempt.call(request)
    with pytest.raises(ConflictError, match="already finished"):
        attempt.call(FinishTask(0, repeated_ids))
    assert list_names(model) == ["1/0/a", "1/0/b"]
    # The supervisor died before it recorded the result.
    attempt.retry_tasks(0, 1, finished_tasks=b"")
    assert model.state.job_statuses[1].worker_indexes == (1,)
    assert list_names(model) == ["1/0/a", "1/0/b"]


def test_task_finishes_although_the_state_is_recovered_during_its_inline_commit(model):
    attempt = Attempt(model)
    spec = UploadSpec("inline", f"{ROOT}/1/0/a", 100, True, "east", is_staged=True)
    request = FinishTask(0, (), commits=(CommitUpload(spec, "adler32:00000001", True, ()),))
    request.condition.renew(model.core.guard.tracker.get_revision(model.now))
    model.advance(1)
    begin_recovery(model.state, 2, model.now, StateSource.CONFIRMED)
    with pytest.raises(UploadExpiredError):  # The client stages its outputs after this error, and after no other.
        attempt.call(request)
    attempt.call(FinishTask(0, attempt.stage_files("1/0/a")))
    assert (list_names(model), model.get_job(1).completed_task_count) == (["1/0/a"], 1)


def test_refused_publication_changes_nothing(model):
    attempt = Attempt(model)
    content_ids = attempt.stage_files("1/0/a", "1/0/b/c")
    attempt.save_file("1/0/b")
    with pytest.raises(PathExistsError):
        attempt.call(FinishTask(0, content_ids))
    assert (list_names(model), model.get_job(1).completed_task_count) == (["1/0/b"], 0)


def test_staged_outputs_count_against_the_quota(model):
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=250)))
    with pytest.raises(QuotaExceededError, match="1/0/c"):
        Attempt(model).stage_files("1/0/a", "1/0/b", "1/0/c")


@pytest.mark.parametrize("is_retried", [False, True])
def test_ended_attempt_changes_nothing_and_its_staged_outputs_are_deleted(model, is_retried):
    attempt = Attempt(model)
    saved = attempt.save_file("saved")
    content_ids, late_commit = attempt.stage_files("1/0/a"), attempt.write_replicas("late")
    if is_retried:
        with pytest.raises(ConflictError, match="has not staged"):
            attempt.retry_tasks(0, 1).call(FinishTask(0, content_ids))
    else:
        model.call(CancelJob("1"), USER)
    changes = [RemoveOutput(saved.path), RenameOutput(saved.path, f"{ROOT}/new", True), CancelJob("1")]
    for request in [FinishTask(0, content_ids), late_commit, *changes]:
        with pytest.raises(ReservationRevokedError if is_retried else AuthenticationError, match="has ended"):
            attempt.call(request)
    model.advance(5)
    assert list_names(model) == ["saved"]
    replicas = [replica for replica in model.state.files.iterate_replicas() if replica.is_durable]
    assert {replica.file_id for replica in replicas if replica.state is not ReplicaState.DELETING} == {saved.file_id}


def test_retry_starts_after_all_files_of_its_tasks_are_moved(model, monkeypatch):
    monkeypatch.setattr("costage.broker.tasks._SCAN_BATCH_SIZE", 2)
    attempt, moved_names = Attempt(model), [f"1/{index:02}" for index in range(30)]
    for name in ["0/kept", *moved_names]:
        attempt.save_file(f"1/{name}")
    attempt.save_file("1/kept", task_index=0)
    attempt.retry_tasks(1)
    assert list_names(model) == ["1/0/kept", "1/kept", *(f"earlier-attempts/1/0/{name}" for name in moved_names)]
    namespace = model.core.context.namespace
    for pattern in ("**/29", "earlier-attempts/1/0/1/29"):
        with pytest.raises(ConflictError, match="unfinished attempts"):
            namespace.resolve_dataset([f"{ROOT}/{pattern}"], USER)
    assert len(namespace.resolve_dataset([f"{ROOT}/earlier-attempts/1"], USER, allow_incomplete=True)) == 30


def test_retry_never_deletes_a_saved_file_or_replaces_that_of_a_finished_task(model):
    first = Attempt(model)
    outputs = [first.save_file("taken", task_index=0), first.save_file("earlier-attempts"), first.save_file("1/1/a")]
    outputs.append(first.save_file("checkpoint", task_index=1))
    second = first.retry_tasks(1)
    with pytest.raises(PathExistsError):
        second.save_file("taken", task_index=1)
    outputs += second.save_file("checkpoint", task_index=1), second.save_file("1/1/a")
    second.call(FinishTask(1, second.stage_files("1/1/a")))
    assert {output.content_id for output in outputs} < {output.content_id for output in model.state.outputs.values()}


def test_task_without_outputs_stays_finished_when_its_site_is_lost(create_model):
    model = create_model({"a": 2})
    model.submit("/data/a", worker_count=2, runtime=1000, time_limit=5, on_revoke=RevokePolicy.REQUEUE)
    Attempt(model).report_state(JobState.RUNNING, finished_tasks=encode_task_set([0]))
    model.unreachable.add("east")
    model.sites["east"].runs.clear()
    model.wait_for_state(1, "queued")
    assert model.state.job_statuses[1].worker_indexes == (1,)


def test_agent_can_fail_a_reported_task_that_has_published_nothing(create_model):
    model = create_model({"a": 2})
    model.submit("/data/a", worker_count=2, runtime=1000)
    attempt = Attempt(model)
    attempt.report_state(JobState.RUNNING, finished_tasks=encode_task_set([0]))
    attempt.retry_tasks(0, 1, finished_tasks=b"")
    assert model.get_job(1).completed_task_count == 0


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_task_that_is_reported_after_a_cancellation_runs_again(create_model, files_per_task):
    model = create_model({"a": 3})
    model.submit("/data/a", worker_count=3, runtime=1000, files_per_task=files_per_task)
    attempt = Attempt(model)
    attempt.report_state(JobState.RUNNING, finished_tasks=encode_task_set([0]))
    model.call(CancelJob("1"), USER)
    attempt.retry_tasks(2, finished_tasks=encode_task_set([0, 1]))
    assert model.get_job(1).completed_task_count == 1


def test_revoked_reservation_is_never_queued_again(create_model):
    model = create_model({"a": 2})
    model.submit("/data/a", kind=JobKind.RESERVE, time_limit=1000, on_revoke=RevokePolicy.REQUEUE)
    Attempt(model).report_state(JobState.RUNNING, notices=(Notice(NoticeKind.REVOKED, "starved", "no data"),))
    assert model.get_job(1).state == "revoked"


def test_status_records_the_attempt_that_counts_for_each_task(model):
    Attempt(model).retry_tasks(0, 1).retry_tasks(1)
    assert find_counted_attempts(model.state.jobs[1], model.state.job_statuses[1]) == {0: 1, 1: 2}


def test_report_of_another_retry_with_the_same_attempt_number_is_ignored(model):
    Attempt(model).retry_tasks(0, 1).report_state(JobState.COMPLETED, retry_id="before a restore")
    assert model.get_job(1).state == "running"


def append_as_tasks(attempt, name, *task_indexes):
    for index in task_indexes:
        base = attempt.model.state.outputs.get(f"{ROOT}/{name}")
        fields = {"expected_content_id": base.content_id, "size": base.size + 1} if base else {}
        attempt.save_file(name, overwrite=True, task_index=index, **fields)


def test_run_cannot_destroy_the_data_of_an_earlier_run(model):
    attempt, run = Attempt(model), {"task_index": 0, "run_index": 1}
    base = attempt.save_file("1/0/part", task_index=0)
    attempt.save_file("1/0/part", overwrite=True, size=101, expected_content_id=base.content_id, **run)
    attempt.call(RenameOutput(base.path, path := f"{ROOT}/1/0/rows", False, **run))
    attempt.save_file("checkpoint", task_index=0)
    for name in ("checkpoint", "1/0/new", "1/0/new"):
        attempt.save_file(name, overwrite=True, **run)
    for request in (RemoveOutput(path, **run), RenameOutput(f"{ROOT}/1/0/new", path, True, **run)):
        with pytest.raises(TaskOverwriteError, match="earlier run"):
            attempt.call(request)
    with pytest.raises(TaskOverwriteError, match="earlier run"):
        attempt.save_file("1/0/rows", overwrite=True, **run)


def lose_last_task(attempt):
    attempt.model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, reason_code=TASKS_LOST_CODE, failed_worker_indexes=(1,))


def resume_job(model):
    model.call(RetryJob("1", resources=ResourceChanges(is_resumable=True)), USER)
    return Attempt(model)


@pytest.mark.parametrize(
    ("is_resumable", "is_started", "expected_state"),
    [(False, True, "failed"), (True, True, "running"), (False, False, "running")],
)
def test_task_in_a_shared_directory_runs_again_only_if_it_is_resumable(
    create_model, is_resumable, is_started, expected_state
):
    model = create_model({"a": 2})
    model.submit("/data/a", worker_count=2, runtime=1000, uses_shared_directory=True, is_resumable=is_resumable)
    if is_started:
        lose_last_task(Attempt(model))
    else:
        model.call(CancelJob("1"), USER)
        model.call(RetryJob("1"), USER)
    status = model.wait_for_state(1, expected_state)
    if expected_state == "failed":
        assert status.reason_code == NOT_RESUMABLE_CODE and "--shared-directory" in status.reason
        with pytest.raises(ConflictError, match="--resumable"):
            model.call(RetryJob("1"), USER)
        resume_job(model)
    assert model.state.job_statuses[1].attempt == 1


def test_job_in_a_shared_directory_may_have_started_since_its_backup(create_model):
    model = create_model({"a": 2})
    model.submit("/data/a", worker_count=2, runtime=1000, uses_shared_directory=True)
    model.call(CancelJob("1"), USER)
    status = model.state.job_statuses[1]
    assert status.started_at is None
    model.core.context.apply(replace(status, state=JobState.FAILED, reason_code="restored"))
    with pytest.raises(ConflictError, match="--shared-directory"):
        model.call(RetryJob("1"), USER)


def call_as_user(attempt):
    writer = copy.copy(attempt)
    writer.identity = USER
    return writer


@pytest.mark.parametrize("name", ["sums", "1/sums"])
@pytest.mark.parametrize("writers", [(0, 1), (1, 0), (None, 0, 1), (0, 1, None), (None, 0, 1, None)])
def test_task_that_shares_an_output_runs_again_only_if_it_is_resumable(model, name, writers):
    attempt = Attempt(model)
    for index in writers:
        append_as_tasks(call_as_user(attempt) if index is None else attempt, name, index)
    output = model.state.outputs[f"{ROOT}/{name}"]
    lose_last_task(attempt)
    model.restart_broker()
    status = model.wait_for_state(1, "failed")
    assert status.reason_code == NOT_RESUMABLE_CODE and "task 1 of job 1 has appended" in status.reason
    with pytest.raises(ConflictError, match="--resumable"):
        model.call(RetryJob("1"), USER)
    attempt = resume_job(model)
    assert (model.get_job(1).completed_task_count, list(model.state.outputs.values())) == (1, [output])
    append_as_tasks(attempt, name, 1)


@pytest.mark.parametrize("base_size", [0, 100])
@pytest.mark.parametrize("is_excluded", [False, True])
def test_task_that_has_extended_an_older_log_is_neither_repeated_nor_dropped(model, base_size, is_excluded):
    attempt = Attempt(model)
    call_as_user(attempt).save_file("log", size=base_size)
    append_as_tasks(attempt, "log", 1)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))
    with pytest.raises(ConflictError, match="task 1 of job 1 has appended"):
        model.call(RetryJob("1", exclude=("/data/a/0001",) * is_excluded), USER)


def test_update_with_the_same_adler32_is_a_side_effect(model):
    base = (attempt := Attempt(model)).save_file("counter", task_index=0, content_hash=1)
    attempt.save_file("counter", overwrite=True, task_index=1, expected_content_id=base.content_id, content_hash=2)
    with pytest.raises(ConflictError, match="--resumable"):
        attempt.retry_tasks(1)


def test_append_of_a_finished_task_to_an_older_log_does_not_affect_a_retry(model):
    attempt = Attempt(model)
    call_as_user(attempt).save_file("log")
    append_as_tasks(attempt, "log", 0)
    append_as_tasks(attempt.retry_tasks(1), "log", 1)
    assert model.get_job(1).completed_task_count == 1


@pytest.mark.parametrize("other_writer", ["none", "user", "task"])
def test_rerun_does_not_extend_the_output_that_its_earlier_run_has_created(model, other_writer):
    attempt = Attempt(model)
    append_as_tasks(attempt, "sums", 0, 0)
    if other_writer == "user":
        append_as_tasks(call_as_user(attempt), "sums", None)
    attempt = attempt.retry_tasks(0, 1)
    if other_writer == "task":
        append_as_tasks(attempt, "sums", 1)
    with pytest.raises(TaskOverwriteError, match=r"sums may have data of an earlier run of task 0.*--resumable"):
        append_as_tasks(attempt, "sums", 0)
    append_as_tasks(attempt.retry_tasks(0, is_resumable=True), "sums", 0)


def test_task_continues_its_own_checkpoint_in_each_attempt(model):
    attempt = Attempt(model)
    for _ in range(3):
        append_as_tasks(attempt, "checkpoint", 1, 1)
        attempt = attempt.retry_tasks(1, is_resumable=True)
    assert "checkpoint" in list_names(model)


@pytest.mark.parametrize("is_attempt_reused", [False, True])
def test_append_from_after_the_backup_is_not_repeated_after_a_restore(model, is_attempt_reused):
    attempt = Attempt(model)
    saved_status = model.state.job_statuses[1]
    attempt = attempt.retry_tasks(0, 1) if is_attempt_reused else attempt
    append_as_tasks(attempt, "sums", 0, 1)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.COMPLETED)
    model.advance(1)
    model.core.context.apply(replace(saved_status, state=JobState.FAILED, reason_code="restored", ended_at=model.now))
    model.state.recovered_at = model.now
    model.call(RetryJob("1"), USER)
    with pytest.raises(TaskOverwriteError, match="sums"):
        append_as_tasks(Attempt(model), "sums", 0)


def test_retry_after_a_restore_keeps_a_file_that_was_shared_since_and_repeats_no_append(model):
    attempt = Attempt(model)
    append_as_tasks(attempt, "1/rows", 0)
    attempt.call(FinishTask(0, ()))
    saved_status = model.state.job_statuses[1]
    append_as_tasks(attempt, "1/rows", 1)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))
    model.core.context.apply(replace(saved_status, state=JobState.FAILED, reason_code="restored", ended_at=model.now))
    assert model.call(RetryJob("1"), USER).completed_task_count == 1
    with pytest.raises(TaskOverwriteError, match="count twice"):
        append_as_tasks(Attempt(model), "1/rows", 1)
    assert list_names(model) == ["1/rows"]


@pytest.mark.parametrize("name", ["1/0/result", "results/0"])
@pytest.mark.parametrize("new_name", [None, "kept"])
def test_retry_reruns_a_finished_task_whose_output_is_gone(model, name, new_name):
    attempt = Attempt(model)
    path = attempt.save_file(name, task_index=0).path
    call_as_user(attempt).call(RenameOutput(path, f"{ROOT}/{new_name}", False) if new_name else RemoveOutput(path))
    attempt = attempt.retry_tasks(1)
    assert model.get_job(1).completed_task_count == 0
    attempt.retry_tasks(1)
    assert model.get_job(1).completed_task_count == 1


@pytest.mark.parametrize(("name", "is_removed_first"), [("1/sums", False), ("1/sums", True), ("sums", True)])
def test_finished_task_does_not_append_again_to_the_users_copy_of_a_shared_file(model, name, is_removed_first):
    attempt = Attempt(model)
    append_as_tasks(attempt, name, 0, 1)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))
    if is_removed_first:
        call_as_user(attempt).call(RemoveOutput(f"{ROOT}/{name}"))
    call_as_user(attempt).save_file(name, overwrite=True)
    with pytest.raises(ConflictError, match="--resumable"):
        model.call(RetryJob("1"), USER)
    assert resume_job(model).model.get_job(1).completed_task_count == (0 if is_removed_first else 1)


@pytest.mark.parametrize("is_renamed", [False, True])
def test_retry_reruns_all_tasks_after_the_rename_of_an_input(create_model, is_renamed):
    writer = Attempt.__new__(Attempt)
    writer.model, writer.identity = (model := create_model({"a": 2})), USER
    paths = [writer.save_file(f"inputs/{index}").path for index in range(2)]
    model.submit(f"{ROOT}/inputs", worker_count=2, runtime=1000)
    attempt = Attempt(model)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))
    model.advance(1)
    if is_renamed:
        writer.call(RenameOutput(paths[0], f"{ROOT}/old", False))
    assert model.call(RetryJob("1"), USER).completed_task_count == (0 if is_renamed else 1)


def test_retry_reruns_the_tasks_of_an_emptied_output(model):
    attempt = Attempt(model)
    append_as_tasks(attempt, "sums", 0, 1)
    call_as_user(attempt).save_file("sums", overwrite=True, size=0)
    attempt.retry_tasks(1, is_resumable=True)
    assert model.get_job(1).completed_task_count == 0


@pytest.mark.parametrize(("size", "is_resumed"), [(0, False), (100, True)])
def test_retry_reruns_a_task_whose_empty_or_resumed_output_is_gone(model, size, is_resumed):
    attempt = Attempt(model)
    path = attempt.save_file("result", task_index=0, size=size).path
    attempt = attempt.retry_tasks(0, 1) if is_resumed else attempt
    call_as_user(attempt).call(RemoveOutput(path))
    attempt.retry_tasks(1)
    assert model.get_job(1).completed_task_count == 0


def test_file_of_a_finished_run_is_no_checkpoint(model):
    attempt = Attempt(model)
    append_as_tasks(attempt, "rows-0", 0)
    call_as_user(attempt).call(RemoveOutput(attempt.save_file("1/0/log", task_index=0).path))
    attempt = attempt.retry_tasks(1, is_resumable=True)
    with pytest.raises(TaskOverwriteError, match="rows-0"):
        append_as_tasks(attempt, "rows-0", 0)
    attempt.save_file("rows-0", task_index=0)
    assert "earlier-attempts/1/0/rows-0" in list_names(model)


def test_retry_ignores_removals_that_leave_the_result_whole(model):
    attempt = Attempt(model)
    attempt.save_file("1/0/result", task_index=0)
    attempt = attempt.retry_tasks(0, 1)
    result, scratch = (attempt.save_file(f"1/0/{name}", task_index=0) for name in ("result", "scratch"))
    attempt.call(RemoveOutput(scratch.path))
    call_as_user(attempt).call(RemoveOutput(f"{ROOT}/earlier-attempts/1/0/0/result"))
    call_as_user(attempt).call(RenameOutput(result.path, f"{result.path}.root", False))
    attempt.retry_tasks(1)
    assert model.get_job(1).completed_task_count == 1


def test_output_that_a_waiting_merge_selects_cannot_be_removed(model):
    attempt = Attempt(model)
    result, log, scratch = (attempt.save_file(f"1/0/{name}") for name in ("a.root", "log", "scratch.root"))
    merge_id = model.submit(f"{ROOT}/1/*/*.root", after=("1",))
    attempt.call(RemoveOutput(scratch.path))
    attempt.identity = USER
    attempt.call(RemoveOutput(log.path))
    for request in (RemoveOutput(result.path), RenameOutput(result.path, f"{ROOT}/moved", True)):
        with pytest.raises(ConflictError, match=f"input of job {merge_id}"):
            attempt.call(request)
    model.call(CancelJob(str(merge_id)), USER)
    attempt.call(RemoveOutput(result.path))


@pytest.mark.parametrize("name", ["1/0/a.root", "skims/a.root"])
def test_output_of_an_indirect_dependency_cannot_be_removed(model, name):
    attempt = Attempt(model)
    result = attempt.save_file(name)
    merge_id = model.submit(f"{ROOT}/**/*.root", after=(str(model.submit("/data/a", after=("1",))),))
    attempt.identity = USER
    with pytest.raises(ConflictError, match=f"input of job {merge_id}"):
        attempt.call(RemoveOutput(result.path))


def test_retry_waits_for_the_workers_of_the_last_attempt(model):
    def call_broker(request):
        try:
            return model.call(request, USER)
        finally:
            attempt.report_state(JobState.CANCELLED)

    attempt = Attempt(model)
    job = jobs.Job(Mock(call=call_broker, config=model.config), model.call(CancelJob("1"), USER))
    assert job.retry().last_status.attempt == 1


@pytest.mark.parametrize(
    ("task_index", "reason_code", "expected"),
    [(0, "", ("running", "")), (1, "", ("running", "")), (1, TASKS_LOST_CODE, ("failed", "input_removed"))],
)
def test_no_job_keeps_running_on_an_input_that_moves_aside(model, task_index, reason_code, expected):
    attempt = Attempt(model)
    output = attempt.save_file(f"1/{task_index}/result", task_index=task_index)
    reader_id = model.submit("/data/a", worker_count=1, runtime=1000)
    model.wait_for_state(reader_id, "running")
    reader = model.state.jobs[reader_id]
    model.core.context.apply(replace(reader, file_ids=(*reader.file_ids, output.file_id), secondary_count=1))
    attempt.report_state(JobState.FAILED, reason_code=reason_code, failed_worker_indexes=(1,))
    if not reason_code:
        with pytest.raises(ConflictError, match=f"input of job {reader_id}") if task_index else nullcontext():
            model.call(RetryJob("1"), USER)
    model.core.handle_tick(model.now)
    status = model.state.job_statuses[reader_id]
    assert (status.state, status.reason_code) == expected


@pytest.mark.parametrize(("failed_index", "expected_name"), [(0, "earlier-attempts/1/0/rows"), (1, "1/rows")])
def test_file_stays_with_its_task_if_another_appends_no_bytes(model, failed_index, expected_name):
    base = (attempt := Attempt(model)).save_file("1/rows", task_index=0)
    attempt.save_file("1/rows", overwrite=True, task_index=1, expected_content_id=base.content_id)
    attempt.retry_tasks(failed_index)
    assert (list_names(model), model.get_job(1).completed_task_count) == ([expected_name], 1)


@pytest.mark.parametrize("method", ["save", "create", "rename"])
@pytest.mark.parametrize("failed_index", [0, 1])
def test_tasks_may_save_equal_bytes_under_one_name(model, method, failed_index):
    def save_config(attempt, task_index, content_hash):
        fields = {"task_index": task_index, "content_hash": content_hash}
        if method == "rename":
            path = attempt.save_file("new", overwrite=True, **fields).path
            attempt.call(RenameOutput(path, f"{ROOT}/1/config", True, task_index=task_index))
        else:
            attempt.save_file("1/config", overwrite=method == "save", accepts_equal_output=True, **fields)

    attempt = Attempt(model)
    for index in range(2):
        save_config(attempt, index, 1)
    attempt = attempt.retry_tasks(failed_index)
    assert list_names(model) == ["1/config"]
    save_config(attempt, failed_index, 1)
    with pytest.raises(PathExistsError if method == "create" else TaskOverwriteError):
        save_config(attempt, failed_index, 2)
    with pytest.raises(PathExistsError):
        attempt.save_file("1/config", task_index=failed_index, content_hash=1)


def append_to_output(attempt, name, task_index=None):
    base = attempt.model.core.context.namespace.get_output(f"{ROOT}/{name}")
    fields = {"size": base.size + 100, "task_index": task_index, "expected_content_id": base.content_id}
    return attempt.save_file(name, overwrite=True, **fields)


@pytest.mark.parametrize("task_index", [0, 1])
def test_task_that_has_lost_a_file_to_an_exclusion_does_not_extend_its_checkpoint(create_model, task_index):
    model = create_model({"a": 4})
    model.submit("/data/a", runtime=1000, worker_count=2)
    (attempt := Attempt(model)).save_file("rows", task_index=task_index)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(0, 1))
    model.call(RetryJob("1", exclude=("/data/a/0003",), resources=ResourceChanges(is_resumable=True)), USER)
    with pytest.raises(ConflictError, match="earlier run of task 1") if task_index else nullcontext():
        append_to_output(Attempt(model), "rows", task_index)


@pytest.mark.parametrize("is_queued", [False, True])
def test_retry_runs_all_tasks_again_after_an_input_has_moved_aside(model, is_queued):
    attempt = Attempt(model)
    output = attempt.save_file("1/1/calibration", task_index=1)
    reader_id = model.submit("/data/a", secondary=(output.path,), allow_incomplete=True, worker_count=2, runtime=1000)
    model.wait_for_state(reader_id, "running")
    model.sites["east"].runs.clear()

    def report_reader(state):
        report = JobReport(reader_id, 0, state, finished_tasks=encode_task_set([0]))
        model.call(AgentReport("east", 0, jobs=(report,)))

    report_reader(JobState.FAILED if is_queued else JobState.RUNNING)
    attempt.report_state(JobState.FAILED, reason_code=TASKS_LOST_CODE, failed_worker_indexes=(1,))
    if is_queued:
        model.call(RetryJob(str(reader_id)), USER)
    model.core.handle_tick(model.now)
    report_reader(JobState.FAILED)
    assert model.get_job(reader_id).reason_code == "input_removed"
    assert model.call(RetryJob(str(reader_id)), USER).completed_task_count == 0


@pytest.mark.parametrize("added_size", [0, 100])
def test_retry_moves_a_file_of_its_task_aside_after_a_users_update(model, added_size):
    attempt = Attempt(model)
    for index in range(2):
        base = attempt.save_file(name := f"1/{index}/part", task_index=index)
        fields = {"size": base.size + added_size, "expected_content_id": base.content_id}
        call_as_user(attempt).save_file(name, overwrite=True, **fields)
    attempt.retry_tasks(1)
    assert list_names(model) == ["1/0/part", "earlier-attempts/1/0/1/part"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_repetition_compares_the_inputs_that_remain(model, is_replaced):
    writer = call_as_user(Attempt(model))
    primary, secondary = (writer.save_file(name).path for name in ("primary", "secondary"))
    options = {"secondary": (secondary,), "name": "merge", "worker_count": 1}
    job_id = model.run_job(primary, **options).id
    writer.call(RemoveOutput(secondary))
    if is_replaced:
        writer.save_file("primary", overwrite=True)
    with pytest.raises(ConflictError, match="different input files") if is_replaced else nullcontext():
        assert model.submit(primary, **options) == job_id


def test_publication_does_not_displace_another_tasks_output(model):
    (attempt := Attempt(model)).save_file("1/1/result", task_index=0)
    with pytest.raises(ConflictError, match="the output of task 0"):
        attempt.call(FinishTask(1, attempt.stage_files("1/1/result")))
    assert (list_names(model), model.get_job(1).completed_task_count) == (["1/1/result"], 0)


def test_retry_of_a_completed_job_after_a_restore_does_not_repeat_an_append(model):
    attempt = Attempt(model)
    saved_status = replace(model.state.job_statuses[1], state=JobState.FAILED, ended_at=model.now)
    attempt.save_file("rows", task_index=0)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.COMPLETED)
    append_to_output(call_as_user(attempt), "rows")
    model.core.context.apply(replace(saved_status, was_completed=True))  # As release 0.3's restore has stored it.
    model.call(RetryJob("1"), USER)
    with pytest.raises(ConflictError, match="would count twice"):
        append_to_output(Attempt(model), "rows", 0)


def test_retry_keeps_an_updated_result_of_a_finished_task_that_had_resumed(model):
    (attempt := Attempt(model)).save_file("checkpoint", task_index=0)
    attempt = attempt.retry_tasks(0, 1, is_resumable=True)
    attempt.call(RenameOutput(append_to_output(attempt, "checkpoint", 0).path, f"{ROOT}/1/0/rows", False))
    append_to_output(call_as_user(attempt), "1/0/rows")
    attempt.retry_tasks(1)
    assert "1/0/rows" in list_names(model)


def test_task_extends_a_checkpoint_that_it_began_after_an_exclusion(create_model):
    model = create_model({"a": 4})
    model.submit("/data/a", runtime=1000, worker_count=2)
    attempt = Attempt(model)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))
    model.call(RetryJob("1", exclude=("/data/a/0003",)), USER)
    (attempt := Attempt(model)).save_file("rows", task_index=1)
    assert append_to_output(attempt.retry_tasks(1, is_resumable=True), "rows", 1).size == 200


def test_retry_is_refused_while_a_job_runs_on_an_updated_file_of_its_task(model):
    (attempt := Attempt(model)).save_file("1/1/rows", task_index=1)
    output = append_to_output(call_as_user(attempt), "1/1/rows")
    reader_id = model.submit(output.path, worker_count=1, runtime=1000, allow_incomplete=True)
    model.wait_for_state(reader_id, "running")
    attempt.report_state(JobState.FAILED, failed_worker_indexes=(1,))
    with pytest.raises(ConflictError, match=f"input of job {reader_id}"):
        model.call(RetryJob("1"), USER)


@pytest.mark.parametrize("archive_path", ["/data/a", "/data//a/0001", "/data/a/*1"])
def test_repetition_looks_up_the_remaining_archive_paths_together(model, archive_path):
    context = model.core.context
    job, status = model.state.jobs[1], model.state.job_statuses[1]
    spec = replace(job.spec, dataset=("/data/removed", "/data/a/0000", archive_path))
    job = replace(job, spec=spec, file_ids=job.file_ids[:1])
    context.namespace.resolve_dataset = resolve_dataset = Mock(wraps=context.namespace.resolve_dataset)
    with pytest.raises(ConflictError, match="gained 1 and lost 0"):
        check_repetition(context, USER, spec, job, status)
    assert resolve_dataset.call_count <= 2


def test_completed_job_extends_a_repaired_copy_after_a_restore_only_if_it_is_resumable(model):
    attempt = Attempt(model)
    saved_status = replace(model.state.job_statuses[1], state=JobState.FAILED, ended_at=model.now)
    call_as_user(attempt).save_file("rows")
    append_to_output(attempt, "rows", 0)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState.COMPLETED)
    # As release 0.3's restore has stored it.
    appending_tasks = model.state.job_statuses[1].appending_tasks
    model.core.context.apply(replace(saved_status, was_completed=True, appending_tasks=appending_tasks))
    with pytest.raises(ConflictError, match="--resumable"):
        model.call(RetryJob("1"), USER)
    call_as_user(attempt).save_file("rows", overwrite=True)
    assert append_to_output(resume_job(model), "rows", 0).size == 200


def test_retry_moves_a_file_aside_that_a_user_has_updated_under_an_earlier_release(model):
    append_as_tasks(attempt := Attempt(model), "1/1/rows", 1)
    append_as_tasks(call_as_user(attempt), "1/1/rows", None)
    (output,) = model.state.outputs.values()
    model.core.context.apply(replace(output, task_runs=()))
    attempt.retry_tasks(1)
    assert list_names(model) == ["earlier-attempts/1/0/1/rows"]


def test_retry_does_not_repeat_an_append_if_an_earlier_release_recorded_only_the_last_task(model):
    append_as_tasks(attempt := Attempt(model), "rows", 1, 0)
    model.core.context.apply(replace(model.state.outputs[f"{ROOT}/rows"], task_runs=()))
    model.core.context.apply(replace(model.state.job_statuses[1], appending_tasks=b""))
    with pytest.raises(TaskOverwriteError, match="count twice"):
        append_as_tasks(attempt.retry_tasks(1), "rows", 1)


def test_retry_does_not_repeat_an_append_of_an_unknown_task_after_another_writer(model):
    append_as_tasks(attempt := Attempt(model), "rows", None)
    append_as_tasks(call_as_user(attempt), "rows", None)
    with pytest.raises(TaskOverwriteError, match="count twice"):
        append_as_tasks(attempt.retry_tasks(1), "rows", 1)


@pytest.mark.parametrize(
    ("name", "writers", "is_refused"),
    [
        ("1/a", [0], False),
        ("1/a", [1], True),
        ("1/a", [1, 0], True),
        ("1/a", [1, None], True),
        ("1/a", [None], False),
        ("a", [1], False),
    ],
)
def test_file_is_refused_by_its_name_if_it_has_data_of_an_unfinished_task(model, name, writers, is_refused):
    attempt = Attempt(model)
    for index in writers:
        append_as_tasks(call_as_user(attempt) if index is None else attempt, name, index)
    attempt.call(FinishTask(0, ()))
    result = model.core.context.namespace.stat_path(f"{ROOT}/{name}").partial_result
    assert bool(result and result.find_read_refusal(name, None)) == is_refused
    assert not (result and result.find_read_refusal(name, 1))


@pytest.mark.parametrize(
    ("state", "name", "is_kept"), [("failed", "1/0/a", True), ("failed", "a", False), ("completed", "1/0/a", False)]
)
def test_record_of_an_unfinished_job_outlives_its_segment_while_it_has_files(model, state, name, is_kept):
    (attempt := Attempt(model)).save_file(name, task_index=0)
    model.sites["east"].runs.clear()
    attempt.report_state(JobState(state))
    context, segment = model.core.context, Segment(jobs=((model.state.jobs[1], model.state.job_statuses[1]),))
    record = CatalogSegment("jobs", 0, 0, 99, SegmentKind.JOBS, -2 * JOB_HISTORY_RETENTION)
    context.namespace.catalog.load_segment(record, segment)
    for change in [record, *iterate_archivals(model.state, segment)]:
        model.state.apply(change)
    for change in expire_job_segments(model.state, context.namespace):
        model.state.apply(change)
    context.namespace.catalog.unload_segments([record])
    assert (context.namespace.find_job(1) is not None, record.segment_id in model.state.segments) == (is_kept, False)


@pytest.mark.parametrize("cause", ["no receipt", "quota", "existing output"])
def test_declined_inline_output_changes_nothing_of_its_task(model, cause):
    attempt = Attempt(model)
    staged_ids, commits = attempt.stage_files("1/0/a"), [attempt.write_inline("1/0/b"), attempt.write_inline("1/0/c")]
    if cause == "no receipt":
        commits[1] = replace(commits[1], write_receipt=None)
    elif cause == "quota":
        model.call(SetUserPolicy(UserPolicy("demo", output_quota=299)))
    else:
        attempt.save_file("1/0/c")
    model.core.take_changes()
    with pytest.raises(UploadExpiredError):
        attempt.call(FinishTask(0, staged_ids, commits=tuple(commits)))
    assert [type(change).__name__ for change in model.core.take_changes()] == ["Receipt"]


def test_inline_and_staged_outputs_finish_a_task_once_without_rewriting_its_job(model):
    attempt, state = Attempt(model), model.core.context.state
    request = FinishTask(0, attempt.stage_files("1/0/a"), commits=tuple(map(attempt.write_inline, ["1/0/b", "1/0/c"])))
    model.core.take_changes()
    attempt.call(request)
    changes = model.core.take_changes()
    assert "JobStatus" not in {type(change).__name__ for change in changes}
    assert find_changed_pages([state.job_statuses[1]]) <= find_changed_pages(changes)
    assert state.job_statuses[1].finished_tasks == encode_task_set([0])
    assert sorted(state.outputs) == [f"{ROOT}/1/0/{name}" for name in "abc"]
    assert [len(state.files.list_replicas(each)) for each in {each.file_id for each in state.outputs.values()}] == [
        2
    ] * 3
    attempt.call(request)
    assert not model.core.take_changes()
    with pytest.raises(ConflictError):
        attempt.call(FinishTask(0, (), commits=(attempt.write_inline("1/0/d"),)))
