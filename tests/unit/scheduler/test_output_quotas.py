"""Jobs that are known to fail are refused before any recall."""

import pytest

from costage.broker.archiver import iterate_archivals
from costage.broker.storage.output_reservations import OutputReservations
from costage.model.errors import JobRefusedError, QuotaExceededError
from costage.model.identity import Identity
from costage.model.jobs import JobSpec
from costage.model.records import Output, UserPolicy
from costage.model.segments import Segment
from costage.protocol.admin_api import SetUserPolicy
from costage.protocol.job_api import CancelJob, RetryJob
from costage.protocol.upload_api import ReserveUpload, UploadSpec
from costage.protocol.user_api import GetQuota
from tests.unit.scheduler.test_task_outputs import USER, Attempt


def reserve_upload(model, user, name, size):
    return model.call(ReserveUpload(UploadSpec(name, f"/outputs/{user}/{name}", size, False, "east")), Identity(user))


def test_output_size_reserves_quota_until_it_is_used_or_the_job_ends(create_model):
    model = create_model({"a": 10})
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=1000)))
    model.submit("/data/a", output_size=600, runtime=1000)
    with pytest.raises(JobRefusedError, match="other jobs reserve 600 B"):
        model.submit("/data/a", output_size=401)
    second_id = model.submit("/data/a", output_size=400, after=("1",))
    with pytest.raises(JobRefusedError, match="need space"):
        model.submit("/data/a", output_globs=("out",))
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
    model.submit("/data/a", output_size=300)
    with pytest.raises(JobRefusedError, match="other jobs reserve 300 B"):
        model.call(RetryJob(str(second_id)), USER)


def test_reservation_holds_when_the_quota_shrinks(create_model):
    model = create_model({"a": 10})
    model.submit("/data/a", output_size=200, runtime=1000)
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
    output = Output("/outputs/demo/a", model.state.next_file_id, 900, 7, "adler32:00000001", "demo", 0.0, True, job_id)
    model.state.apply(output)
    for change in list(iterate_archivals(model.state, Segment(outputs=(output,)))):
        model.state.apply(change)
    assert not model.state.outputs and model.call(GetQuota(), USER).reserved_output_size == 100
    assert OutputReservations(model.state).get_reserved_size("demo") == 100
