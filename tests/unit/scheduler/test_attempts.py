"""Finished tasks across revocations, and waits that do not count against a time limit."""

import pytest

from costage.broker.jobs.bookings import NARROWING_TIME
from costage.broker.jobs.reasons import Reason
from costage.model.jobs import JobState, Notice, NoticeKind, RevokePolicy
from costage.protocol.api.service_api import AgentReport, JobReport
from costage.testbed.topology import Server, Site
from tests.unit.scheduler.conftest import SERVERS

STARVATION = Notice(NoticeKind.REVOKED, "starved", "a worker waited 10 s")


def start_job(model, **fields):
    return model.wait_for_state(model.submit("/data/a", **{"worker_count": 20, "runtime": 1000} | fields), "running").id


def report_end(model, job_id, state, **fields):
    report = JobReport(job_id, model.get_job(job_id).attempt, state, **fields)
    model.sites["east"].runs.pop((job_id, report.attempt), None)
    model.call(AgentReport("east", 0, jobs=(report,)))
    return model.state.job_statuses[job_id]


@pytest.mark.parametrize("reported_state", [JobState.REVOKED, JobState.FAILED])
def test_requeue_runs_only_the_unfinished_tasks(create_model, reported_state):
    model = create_model({"a": 20})
    job_id = start_job(model, on_revoke=RevokePolicy.REQUEUE)
    for indexes in [(3, 4, 17), (4,)]:
        status = report_end(model, job_id, reported_state, notices=(STARVATION,), failed_worker_indexes=indexes)
        assert (status.state, status.worker_indexes) == ("queued", indexes)
        model.restart_broker()
        view = model.wait_for_state(job_id, "running")
        assert (view.task_count, view.completed_task_count) == (20, 20 - len(indexes))


def test_starvation_that_no_task_noticed_repeats_all_tasks(create_model):
    model = create_model({"a": 20})
    job_id = start_job(model, on_revoke=RevokePolicy.REQUEUE)
    status = report_end(model, job_id, JobState.COMPLETED, notices=(STARVATION,))
    assert (status.state, status.worker_indexes) == ("queued", None)


@pytest.mark.parametrize("policy", RevokePolicy)
def test_overrun_whose_tasks_all_succeed_is_completed(create_model, policy):
    model = create_model({"a": 20})
    job_id = start_job(model, time_limit=2, on_revoke=policy)
    model.submit("/data/a")
    model.advance_until(lambda: model.state.job_statuses[job_id].notices)
    assert report_end(model, job_id, JobState.COMPLETED).state == "completed"


@pytest.mark.parametrize("outage", ["partition", "broker"])
@pytest.mark.parametrize(("runtime", "expected_state"), [(65, "completed"), (1000, "revoked")])
def test_outage_does_not_count_against_the_time_limit(create_model, outage, runtime, expected_state):
    model = create_model({"a": 20}, server_lost_timeout=600)
    job_id = start_job(model, runtime=runtime, time_limit=10)
    model.advance(1)
    if outage == "partition":
        model.unreachable.add("east")
    else:
        model.restart_broker(60)
    model.advance(60)
    model.unreachable.clear()
    model.wait_for_state(model.submit("/data/a"), "running", timeout=15)
    assert model.get_job(job_id).state == expected_state


def test_job_narrows_by_one_worker_for_each_starved_task_and_widens_later(create_model):
    model = create_model({"a": 40})
    model.run_job("/data/a")
    job_id = start_job(model, files_per_task=1, worker_count=10)
    model.advance(5)
    notices = tuple(Notice(NoticeKind.TASK_REVOKED, "starved", "waited 10 s", 10e6, index) for index in range(3))
    model.call(AgentReport("east", 0, jobs=(JobReport(job_id, 0, JobState.RUNNING, notices=notices),)))
    model.advance(5)
    assert (model.get_job(job_id).state, model.state.task_grants[job_id].width) == ("running", 7)
    model.advance(NARROWING_TIME)
    assert model.state.task_grants[job_id].width == 10


def test_measured_shortfall_leaves_the_reservation_whole(create_model):
    model = create_model({"a": 20})
    plan = model.state.job_plans[job_id := start_job(model)]
    notice = Notice(NoticeKind.RATE_REDUCED, "round_trips", "received 1 kB/s", 1e3)
    model.call(AgentReport("east", 0, jobs=(JobReport(job_id, 0, JobState.RUNNING, notices=(notice,)),)))
    model.advance(5)
    assert model.get_job(job_id).notices == (notice,)
    assert (model.state.job_plans[job_id].rate, model.state.job_plans[job_id].source_rates) == (10e6, plan.source_rates)


def test_continuing_job_never_has_source_rates_without_a_rate(create_model):
    model = create_model({"a": 20})
    job_id = start_job(model, on_revoke=RevokePolicy.CONTINUE)
    model.call(AgentReport("east", 0, jobs=(JobReport(job_id, 0, JobState.RUNNING, notices=(STARVATION,)),)))
    assert (model.state.job_plans[job_id].rate, model.state.job_plans[job_id].source_rates) == (0, {})


def test_file_of_a_starved_task_stays_cached_for_the_next_attempt(create_model):
    sites = Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, SERVERS)
    model = create_model({"a": 200}, sites=sites)
    job_id = start_job(model, files_per_task=1, worker_count=4, runtime=2, time_limit=1000)
    model.advance_until(lambda: job_id in model.runs and model.runs[job_id].running)
    run = model.runs[job_id]
    index = min(run.running)
    run.exited[index] = run.running.pop(index)
    run._notices = (Notice(NoticeKind.TASK_REVOKED, "starved", "waited 10 s", 10e6, index),)
    model.advance_until(lambda: len(run.exited) == 200)
    assert report_end(model, job_id, JobState.REVOKED, reason_code="tasks_lost").state == "queued"
    model.wait_for_state(job_id, "completed", timeout=20)


def test_removal_of_a_site_repeats_no_task_with_a_side_effect(create_model):
    model = create_model({"a": 20})
    job_id = start_job(model, site="any", files_per_task=1, uses_shared_directory=True)
    model.advance(5)
    model.remove_site(model.get_job(job_id).site)
    assert model.wait_for_state(job_id, "failed").reason_code == "not_resumable"


def test_completed_job_cannot_be_queued_again(create_model):
    model = create_model({"a": 20})
    with pytest.raises(ValueError, match="from completed to queued"):
        model.core.scheduler._lifecycle.requeue_job(model.run_job("/data/a").id, Reason("retry", ""))


def test_starved_share_runs_again_before_its_dataset_can_be_evicted(create_model):
    sites = Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, SERVERS)
    model = create_model({"a": 70, "b": 70}, sites=sites, recall_window=1.0)
    job_id = model.submit("/data/a", runtime=60)
    model.profiles[job_id] = model.profiles[job_id]._replace(stalled_tasks=frozenset({3}), starvation_timeout=10)
    model.wait_for_state(job_id, "running")
    other_id = model.submit("/data/b", user="other")
    model.advance_until(lambda: model.state.job_statuses[job_id].attempt)
    model.restart_broker()
    model.wait_for_state(job_id, "running", timeout=2)
    assert model.state.job_statuses[job_id].worker_indexes == (3,)
    model.wait_for_state(job_id, "completed")
    model.wait_for_state(other_id, "completed")
    assert model.summarize_tape().amplification == 1
