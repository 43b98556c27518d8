"""Admission books the space for outputs. A job waits for it, unless it can never fit."""

import pytest

from costage.broker.names.archiver import iterate_archivals
from costage.broker.storage.output_reservations import OutputReservations
from costage.model.errors import JobRefusedError, QuotaExceededError
from costage.model.identity import Identity
from costage.model.jobs import JobSpec
from costage.model.records import Output, UserPolicy
from costage.model.segments import Segment
from costage.protocol.api.admin_api import SetUserPolicy
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.protocol.api.upload_api import ReserveUpload, UploadSpec
from costage.protocol.api.user_api import GetQuota, RemoveOutput
from tests.unit.scheduler.test_task_outputs import USER, Attempt


def reserve_upload(model, user, name, size):
    return model.call(ReserveUpload(UploadSpec(name, f"/outputs/{user}/{name}", size, False, "east")), Identity(user))


def assert_waits_for_output_space(model, job_id, text):
    model.advance(30)
    view = model.get_job(job_id)
    assert (view.state, view.reason_code) == ("queued", "output_space") and text in view.reason
    assert job_id not in model.state.job_plans


def test_output_size_reserves_quota_until_it_is_used_or_the_job_ends(create_model):
    model = create_model({"a": 10})
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=1000)))
    model.wait_for_state(model.submit("/data/a", output_size=600, runtime=1000), "running")
    assert_waits_for_output_space(model, waiting_id := model.submit("/data/a", output_size=401), "jobs reserve 600 B")
    model.call(CancelJob(str(waiting_id)), USER)
    second_id = model.submit("/data/a", output_size=400, runtime=1000, worker_count=2)
    model.wait_for_state(second_id, "running")
    assert_waits_for_output_space(
        model, waiting_id := model.submit("/data/a", output_globs=("out",), worker_count=2), "need space"
    )
    model.call(CancelJob(str(waiting_id)), USER)
    with pytest.raises(QuotaExceededError, match="reserve"):
        reserve_upload(model, "demo", "other", 1)

    attempt = Attempt(model)
    attempt.stage_files("1/0/a", "1/0/b")
    for name in "cdef":
        attempt.save_file(name)
    with pytest.raises(QuotaExceededError):
        attempt.save_file("g")
    assert model.call(GetQuota(), USER).reserved_output_size == 400
    assert OutputReservations(model.state).get_reserved_size("demo") == 400

    model.call(CancelJob(str(second_id)), USER)
    model.wait_for_state(model.submit("/data/a", output_size=300, runtime=1000, worker_count=2), "running")
    model.call(RetryJob(str(second_id)), USER)
    assert_waits_for_output_space(model, second_id, "other jobs reserve 300 B")


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_job_waits_until_other_users_release_the_default_quota(create_model, files_per_task):
    model = create_model({"a": 10, "b": 10})
    size = model.call(GetQuota(), USER).output_quota - 10
    reserve_upload(model, "dan", "a", 1000)
    for user in ("ada", "bob"):
        model.wait_for_state(
            model.submit("/data/a", user=user, output_size=size, runtime=100, worker_count=2), "running"
        )
    job_id = model.submit("/data/b", output_size=size, files_per_task=files_per_task)
    assert_waits_for_output_space(model, job_id, "other jobs reserve")
    assert not model.core.scheduler.index.pinned[list(model.state.jobs[job_id].file_ids)].any()
    model.wait_for_state(job_id, "completed")


def test_job_recalls_nothing_while_saved_outputs_fill_its_quota(create_model):
    model = create_model({"a": 10})
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=1000)))
    model.state.apply(
        Output("/outputs/demo/a", model.state.next_file_id, 900, 7, "adler32:00000001", "demo", 0.0, True)
    )
    with pytest.raises(JobRefusedError, match="exceeds the output quota"):
        model.submit("/data/a", output_size=1001)
    job_id = model.submit("/data/a", output_size=1000)
    assert_waits_for_output_space(model, job_id, "100 B is left of the output quota of demo")
    assert not model.state.recalls and not model.tape_log
    model.call(RemoveOutput("/outputs/demo/a"), USER)
    model.wait_for_state(job_id, "completed")


def test_small_outputs_do_not_overtake_a_large_one_forever(create_model):
    model = create_model({"a": 10})
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=1000)))
    model.wait_for_state(model.submit("/data/a", output_size=300, runtime=20, worker_count=2), "running")
    job_id = model.submit("/data/a", output_size=900)
    for _ in range(10):
        model.submit("/data/a", output_size=300, runtime=20, worker_count=2)
        model.advance(8)
    assert model.get_job(job_id).state == "completed"


def test_reservation_holds_when_the_quota_shrinks(create_model):
    model = create_model({"a": 10})
    model.wait_for_state(model.submit("/data/a", output_size=200, runtime=1000), "running")
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=50)))
    with pytest.raises(QuotaExceededError, match="1/0/c"):
        Attempt(model).stage_files("1/0/a", "1/0/b", "1/0/c")


def test_dependent_job_is_not_refused_for_its_own_reservation(create_model):
    model = create_model({"a": 10})
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=1000)))
    model.run_job("/data/a", output_size=1000, after=(str(model.submit("/data/a")),))


def test_default_quota_leaves_as_much_to_other_users(create_model):
    model = create_model({"a": 10})
    quota = model.call(GetQuota(), USER)
    assert quota.output_quota == pytest.approx(quota.free_output_size / 2)
    reserve_upload(model, "demo", "a", quota.output_quota)
    with pytest.raises(QuotaExceededError, match="quota of demo"):
        reserve_upload(model, "demo", "b", 1)
    reserve_upload(model, "ada", "a", quota.output_quota - 1)


def test_reservations_refuse_no_job_of_another_user(create_model):
    model = create_model({"a": 10})
    size = model.call(GetQuota(), USER).output_quota - 10
    job_ids = [model.submit("/data/a", user=user, output_size=size) for user in "abcde"]
    model.wait_for_state(job_ids[-1], "completed")


@pytest.mark.parametrize("script", ["cat {files} {files}", "#" * 50_000 + " {files}"], ids=["repeated", "long"])
def test_argument_limit_counts_the_whole_argument_in_bytes(create_model, script):
    model = create_model({"a": 1, "å" * 800: 60})
    model.submit_job(JobSpec(("/data",), ("sh", "-c", "cat {files}"), site="east", worker_count=1), 1, "demo")
    with pytest.raises(JobRefusedError, match="file_list"):
        model.submit_job(JobSpec(("/data",), ("sh", "-c", script), site="east", worker_count=1), 1, "demo")


def test_version_that_a_retry_keeps_still_uses_the_quota(create_model):
    model = create_model({"a": 10})
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=1000)))
    job_id, path = model.submit("/data/a", runtime=1000), "/outputs/demo/checkpoint"
    model.state.apply(Output(path, model.state.next_file_id, 900, 7, "adler32:00000001", "demo", 0.0, True, job_id, 0))
    model.advance(5)
    request = ReserveUpload(UploadSpec("second", path, 900, True, "east"))
    with pytest.raises(QuotaExceededError):
        model.core.handle_request(model.now, Identity("demo", job_id=job_id, attempt=1), request)
    model.core.handle_request(model.now, Identity("demo", job_id=job_id, attempt=0), request)


def test_output_in_a_segment_still_uses_its_jobs_reservation(create_model):
    model = create_model({"a": 10})
    job_id = model.submit("/data/a", output_size=1000, runtime=1000)
    model.wait_for_state(job_id, "running")
    output = Output("/outputs/demo/a", model.state.next_file_id, 900, 7, "adler32:00000001", "demo", 0.0, True, job_id)
    model.state.apply(output)
    for change in list(iterate_archivals(model.state, Segment(outputs=(output,)))):
        model.state.apply(change)
    assert not model.state.outputs and model.call(GetQuota(), USER).reserved_output_size == 100
    assert OutputReservations(model.state).get_reserved_size("demo") == 100
