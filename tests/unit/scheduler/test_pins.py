"""`stage --pin`. Each site holds about 78 of the 50 MB files."""

import pytest

from costage.broker.names.archiver import select_jobs
from costage.model.errors import AccessDeniedError, JobRefusedError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.model.records import ReplicaState, UserPolicy
from costage.protocol.api.admin_api import SetUserPolicy
from costage.protocol.api.job_api import CancelJob, ListJobs, RetryJob, UnpinJob
from costage.protocol.api.user_api import GetQuota

PINNED_IDS = range(8)
DEMO = Identity("demo")


@pytest.fixture
def model(create_model):
    return create_model({"a": 8, "b": 8, "c": 8, "d": 40, "e": 40, "large": 73}, recall_window=5.0)


def pin_dataset(model, dataset="/data/a", duration=1000.0, **fields):
    return model.submit(dataset, kind=JobKind.STAGE, pin_duration=duration, **fields)


def count_pinned_replicas(model):
    replicas = (model.state.files.get_replica(file_id, "east") for file_id in PINNED_IDS)
    return sum(bool(replica and replica.state is ReplicaState.SEALED) for replica in replicas)


def overfill_cache(model):
    for dataset in ("/data/d", "/data/e"):
        model.run_job(dataset, kind=JobKind.STAGE, user="other")
        model.advance(6)


def list_pins(model):
    return [view.id for view in model.call(ListJobs(has_pin=True))]


@pytest.mark.parametrize("has_other_replica", [False, True])
def test_pin_outlasts_failovers_and_ends_at_its_time(model, has_other_replica):
    view = model.wait_for_state(pin_dataset(model, duration=100.0), "completed")
    assert view.pinned_until == view.ended_at + 100
    if has_other_replica:
        model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    model.restart_broker(3)
    model.advance(10)
    overfill_cache(model)
    assert (count_pinned_replicas(model), list_pins(model)) == (8, [view.id])
    model.restart_broker(3)
    model.advance(view.pinned_until - model.now - 1)
    assert list_pins(model) == [view.id]
    model.restart_broker(3)
    model.advance(6)
    assert (model.get_job(view.id).pinned_until, list_pins(model)) == (None, [])
    overfill_cache(model)
    assert count_pinned_replicas(model) < 8


def test_file_stays_until_its_last_pin_ends(model):
    job_ids = [pin_dataset(model), pin_dataset(model, user="second")]
    model.wait_for_state(job_ids[1], "completed")
    with pytest.raises(AccessDeniedError):
        model.call(UnpinJob(str(job_ids[1])), DEMO)
    for _ in range(2):
        assert model.call(UnpinJob(str(job_ids[0])), DEMO).state == "completed"
    overfill_cache(model)
    assert count_pinned_replicas(model) == 8
    model.call(UnpinJob(str(job_ids[1])))
    overfill_cache(model)
    assert count_pinned_replicas(model) < 8


def test_unpin_cancels_a_pin_that_is_still_staging(model):
    job_id = pin_dataset(model)
    assert list_pins(model) == [job_id]
    assert model.call(UnpinJob(str(job_id)), DEMO).state == "cancelled"
    assert (list_pins(model), model.call(GetQuota(), DEMO).pin_size) == ([], 0)
    with pytest.raises(UsageError, match="not submitted with --pin"):
        model.call(UnpinJob(str(model.submit("/data/a"))), DEMO)


def test_quota_counts_each_file_once_from_its_submission(model):
    job_id = pin_dataset(model)
    with pytest.raises(JobRefusedError, match="800 MB, but the pin quota of demo is"):
        pin_dataset(model, "/data/b")
    model.call(CancelJob(str(job_id)), DEMO)
    pin_dataset(model, "/data/b")
    pin_dataset(model, "/data/b", duration=2000.0)
    assert model.call(GetQuota(), DEMO).pin_size == 400e6
    with pytest.raises(JobRefusedError, match="pin quota"):
        model.call(RetryJob(str(job_id)), DEMO)
    dependent_id = pin_dataset(model, after=(str(model.submit("/data/b")),))
    assert "pin quota" in model.wait_for_state(dependent_id, "refused").reason


def test_site_limits_the_pins_of_all_users(model):
    model.call(SetUserPolicy(UserPolicy("demo", pin_quota=10**12)))
    pin_dataset(model, ("/data/a", "/data/b"))
    with pytest.raises(JobRefusedError, match="space for pins at east"):
        pin_dataset(model, "/data/c", user="other")
    model.wait_for_state(pin_dataset(model, "/data/c", user="other", site="west"), "completed")


@pytest.mark.parametrize(
    "fields", [{"site": "any"}, {"pin_duration": 0.0}, {"pin_duration": 1e9}, {"kind": JobKind.COMPUTE}]
)
def test_invalid_pin_is_refused(model, fields):
    with pytest.raises(UsageError, match="pin"):
        model.submit("/data/a", **{"kind": JobKind.STAGE, "pin_duration": 10.0} | fields)


def test_job_that_fits_only_without_pins_says_so_and_blocks_no_other(model):
    view = model.wait_for_state(pin_dataset(model, duration=400.0), "completed")
    job_id = model.submit("/data/large", kind=JobKind.STAGE, user="large")
    overfill_cache(model)
    model.advance(view.pinned_until - model.now - 5)
    waiting = model.get_job(job_id)
    assert (waiting.state, waiting.reason_code) == ("queued", "pins")
    assert "MB at east; the last of them ends in" in waiting.reason
    assert count_pinned_replicas(model) == 8
    model.wait_for_state(job_id, "completed")


def test_job_uses_its_pinned_files_and_other_sites(model):
    model.wait_for_state(pin_dataset(model), "completed")
    model.run_job(("/data/a", "/data/b", "/data/c", "/data/d"), kind=JobKind.STAGE, user="other")
    model.run_job("/data/large", user="other")
    assert count_pinned_replicas(model) == 8


def test_lost_replicas_of_a_pin_are_staged_again(model):
    model.wait_for_state(pin_dataset(model), "completed")
    model.advance(6)
    for file_id in PINNED_IDS:
        model.core.context.delete_replicas(file_id)
    model.advance_until(lambda: count_pinned_replicas(model) == 8, 60)


def test_pinned_job_is_not_archived(model, monkeypatch):
    monkeypatch.setattr("costage.broker.names.archiver.JOBS_PER_SEGMENT", 1)
    job_id = model.wait_for_state(pin_dataset(model), "completed").id
    model.state.time = model.now + 10**6
    assert select_jobs(model.state) is None
    model.call(UnpinJob(str(job_id)), DEMO)
    assert select_jobs(model.state)


def test_only_an_output_without_other_space_may_evict_a_pin(model):
    model.wait_for_state(pin_dataset(model), "completed")
    model.run_job("/data/b", kind=JobKind.STAGE)
    order = model.core.scheduler.cache.order
    assert order.list_candidates(model.now, "east").file_ids.tolist() == list(range(8, 16))
    assert order.list_candidates(model.now, "east", is_urgent=True).file_ids.tolist() == [*range(8, 16), *PINNED_IDS]


def test_pin_ends_with_its_site(model):
    model.wait_for_state(pin_dataset(model, site="west"), "completed")
    model.remove_site("west")
    model.advance(3)
    assert list_pins(model) == []
