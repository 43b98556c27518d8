import pytest
from msgspec.structs import replace

from costage.broker.jobs.requests import LONG_QUEUE_JOB_COUNT
from costage.model.errors import AccessDeniedError, ConflictError, JobRefusedError, PathNotFoundError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec, JobState
from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import SetJobPriority, SetUserPolicy
from costage.protocol.api.job_api import CancelJob, ListJobs, RetryJob, SubmitJob
from costage.protocol.api.service_api import AgentReport, JobReport


@pytest.mark.parametrize(
    ("dataset", "fields", "error_type", "pattern"),
    [
        ("/data/a", {"worker_count": 21}, JobRefusedError, "21 slots.*east has 20"),
        ("/data/a", {"worker_count": 21, "site": "any"}, JobRefusedError, "21 slots.*has 20"),
        ("/data/a", {"rate": 10e9}, JobRefusedError, r"100 GB/s.*GB/s from east"),
        ("/data/huge", {}, JobRefusedError, "20 GB of cache"),
        ("/data/huge/00*", {"kind": JobKind.STAGE}, JobRefusedError, "5 GB of cache"),
        ("/data/a", {"output_size": 10**10}, JobRefusedError, "output size of 10 GB"),
        ("/data/a", {"site": "north"}, UsageError, "unknown site 'north'"),
        ("/data/a", {"rate": float("nan")}, UsageError, "invalid rate"),
        ("/data/a", {"worker_count": 0}, UsageError, "invalid worker count"),
        ("/data/a", {"process_count": 11}, UsageError, "invalid process count"),
        ("/data/a", {"name": "17"}, UsageError, "job id"),
        ("/data/missing", {}, PathNotFoundError, "/data/missing"),
    ],
)
def test_invalid_job_is_rejected_without_a_change(create_model, dataset, fields, error_type, pattern):
    model = create_model({"a": 20, "huge": 400})
    with pytest.raises(error_type, match=pattern):
        model.submit(dataset, **fields)
    assert model.core.take_changes() == []


def test_dry_run_reports_defaults_and_an_accurate_start(create_model):
    model = create_model({"a": 30})
    spec = JobSpec(("/data/a",), ("true",))
    preview = model.call(SubmitJob(spec, None, is_dry_run=True), Identity("demo"))
    assert model.core.take_changes() == []
    assert (preview.id, preview.site, preview.worker_count, preview.rate) == (0, "east", 20, 50e6)
    assert (preview.recall_size, preview.source_sizes) == (1.5e9, {"east": 1.5e9})
    view = model.wait_for_state(model.submit_job(spec, 1, "demo").id, "completed")
    assert view.started_at == pytest.approx(preview.estimated_start, abs=1)


def test_submission_is_idempotent_across_a_failover(create_model):
    model = create_model({"a": 2})
    request = SubmitJob(JobSpec(("/data/a",), ("true",)), None)
    unnamed_id, named_id = model.send_request(request, Identity("demo")).id, model.submit("/data/a", name="fit")
    model.restart_broker()
    assert model.send_request(request, Identity("demo")).id == unnamed_id
    assert model.submit("/data/a", name="fit", environment={"OLDPWD": "/"}) == named_id
    with pytest.raises(ConflictError, match="different worker count"):
        model.submit("/data/a", name="fit", worker_count=3)
    assert model.submit("/data/a", name="fit", user="other") not in (unnamed_id, named_id)


def test_other_users_cannot_change_a_job_or_see_its_command(create_model):
    model = create_model({"a": 2})
    job_id = str(model.submit("/data/a", label="scan"))
    model.submit("/data/a")
    for request in (CancelJob(job_id), RetryJob(job_id), SetJobPriority(job_id, 1)):
        with pytest.raises(AccessDeniedError):
            model.call(request, Identity("other"))
    assert [view.command for view in model.call(ListJobs(label="scan"), Identity("other"))] == [()]
    assert [view.command for view in model.call(ListJobs(label="scan"), Identity("demo"))] == [("true",)]


def test_retry_books_only_the_failed_shares_once(create_model):
    model = create_model({"a": 20})
    job_id = model.submit("/data/a", worker_count=20)
    model.wait_for_state(job_id, "running")
    report = JobReport(job_id, 0, JobState.FAILED, "exit_status", "exit status 1", failed_worker_indexes=(3, 4))
    model.call(AgentReport("east", 0, jobs=(report,)))
    model.wait_for_state(model.submit("/data/a", worker_count=18, runtime=100), "running")
    retry = RetryJob(str(job_id))
    assert [model.send_request(retry).attempt for _ in range(2)] == [1, 1]
    model.wait_for_state(job_id, "running", timeout=1)
    model.call(AgentReport("east", 0, jobs=(report,)))
    assert model.state.job_statuses[job_id].worker_indexes == (3, 4)
    model.wait_for_state(job_id, "completed")
    with pytest.raises(ConflictError, match="is completed"):
        model.call(RetryJob(str(job_id)))


def test_recall_quota_refuses_or_delays_and_survives_a_failover(create_model):
    model = create_model({"a": 12, "b": 12, "c": 30}, recall_window=60)
    model.call(SetUserPolicy(UserPolicy("demo", recall_quota=10**9)))
    with pytest.raises(JobRefusedError, match="recall quota of 1 GB"):
        model.submit("/data/c")
    first = model.run_job("/data/a")
    model.restart_broker()
    job_id = model.submit("/data/b")
    model.run_job("/data/a")
    assert model.get_job(job_id).reason_code == "recall_quota"
    assert model.wait_for_state(job_id, "completed").started_at > first.submitted_at + 60


def test_new_job_backfills_without_waiting_for_a_round_over_a_long_queue(create_model):
    model = create_model({"a": 20})
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.wait_for_state(model.submit("/data/a", worker_count=15, runtime=100), "running")
    queued_ids = [model.submit("/data/a", worker_count=20) for _ in range(LONG_QUEUE_JOB_COUNT)]
    assert model.get_job(queued_ids[-1]).reason_code == "planning"
    model.advance(10)
    assert model.get_job(queued_ids[-1]).reason_code == "slots"
    long_id, short_id = (model.submit("/data/a", worker_count=2, runtime=runtime) for runtime in (500, 5))
    model.step()
    assert [model.get_job(job_id).state for job_id in (long_id, short_id)] == ["queued", "running"]


@pytest.mark.parametrize("elapsed_tick_count", [0, 3, 100, 215])
def test_new_job_backfills_at_any_step_of_a_round_and_delays_no_earlier_job(create_model, elapsed_tick_count):
    model = create_model({"a": 20})
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.wait_for_state(model.submit("/data/a", worker_count=15, runtime=100), "running")
    for _ in range(LONG_QUEUE_JOB_COUNT):
        model.submit("/data/a", worker_count=18)
    model.advance(10)
    while model.core.scheduler.is_planning:
        model.run_tick()
    model.core.context.is_tick_overdue = lambda: True  # Each tick now runs one step.
    model.submit("/data/a", worker_count=18)
    for _ in range(elapsed_tick_count):
        model.run_tick()
    # Each of the long jobs would fit beside the first queued job, but not both.
    job_ids = [model.submit("/data/a", worker_count=2, runtime=runtime) for runtime in (500, 500, 5)]
    assert [model.get_job(job_id).reason_code for job_id in job_ids] == ["starting"] * 3
    for _ in range(10):
        model.run_tick()
    assert [model.get_job(job_id).state for job_id in job_ids] == ["running", "queued", "running"]
    assert model.core.scheduler.is_planning


def test_burst_of_one_user_does_not_deny_another_user_a_preview(create_model):
    model = create_model({"a": 20})
    model.run_job("/data/a", kind=JobKind.STAGE)
    job_ids = [model.submit("/data/a", user=user) for user in ["heavy"] * 30 + ["light"]]
    assert [model.get_job(job_id).reason_code for job_id in job_ids[-2:]] == ["planning", "starting"]
    job_ids = [model.submit("/data/a", user=f"user{index}") for index in range(30)]
    assert model.get_job(job_ids[-1]).reason_code == "planning"


def test_cold_job_completes_although_every_tick_is_overdue(create_model):
    model = create_model({"a": 20})
    model.core.context.is_tick_overdue = lambda: True
    model.run_job("/data/a")


def test_backfill_after_a_failover_waits_only_for_the_jobs_of_its_site(create_model):
    model = create_model({"a": 20})
    for site in ("east", "west"):
        model.run_job("/data/a", kind=JobKind.STAGE, site=site)
        model.wait_for_state(model.submit("/data/a", site=site, worker_count=15, runtime=1000), "running")
    for site in ["east"] * LONG_QUEUE_JOB_COUNT + ["west"]:
        model.submit("/data/a", site=site, worker_count=20)
    model.restart_broker()
    for job_id in model.state.jobs:  # As a standby has done.
        model.core.scheduler.inputs.get_input(job_id)
    while not all(model.core.context.is_site_reachable(model.now, site) for site in ("east", "west")):
        model.step()
    job_id = model.submit("/data/a", site="west", worker_count=2)
    for _ in range(4):
        model.run_tick()
    unplanned_count = sum(model.get_job(other_id).estimated_start is None for other_id in model.state.jobs)
    assert unplanned_count > LONG_QUEUE_JOB_COUNT / 2 and model.get_job(job_id).state == "running"


def test_queued_job_waits_while_its_site_has_no_slots(create_model):
    model = create_model({"a": 10})
    job_id, config = model.submit("/data/a"), model.config
    model.config = replace(config, sites=tuple(replace(site, slots=0) for site in config.sites))
    model.restart_broker()
    model.advance(20)
    assert (model.get_job(job_id).state, model.get_job(job_id).reason_code) == ("queued", "slots")
    model.config = config
    model.restart_broker()
    model.wait_for_state(job_id, "completed")
