"""Finished tasks across revocations, and waits that do not count against a time limit."""

import pytest

from costage.model.jobs import JobState, Notice, NoticeKind, RevokePolicy
from costage.protocol.service_api import AgentReport, JobReport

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
