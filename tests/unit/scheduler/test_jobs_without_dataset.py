"""Jobs with `task_count`."""

import pytest

from costage.model.errors import JobRefusedError, UsageError
from costage.protocol.api.job_api import CancelJob, ResourceChanges, RetryJob
from costage.testbed.topology import Server, Site


@pytest.mark.parametrize("has_failovers", [False, True])
def test_tasks_use_only_slots_even_at_a_site_without_cache(create_model, has_failovers):
    sites = (Site("archive", 0, (Server(count=5, capacity=10**9),)), Site("east", 8))
    model = create_model({"a": 1}, sites=sites)
    job_id = model.submit((), task_count=40, rate=None, worker_count=20, runtime=4, time_limit=99)
    model.advance(1)
    assert model.state.task_grants[job_id].width == 8 and not model.state.job_plans[job_id].source_rates
    for _ in range(3 * has_failovers):
        model.advance(4)
        model.restart_broker(1)
    view = model.wait_for_state(job_id, "completed", timeout=40)
    assert (view.completed_task_count, view.attempt, view.notices, view.rate) == (40, 0, (), 0)
    assert not model.tape_log


def test_grant_changes_only_with_the_width(create_model):
    model = create_model({"a": 1})
    job_id = model.submit((), task_count=100, rate=None, worker_count=2, runtime=1, time_limit=99)
    model.advance(20)
    assert model.state.task_grants[job_id].version == 1 and model.get_job(job_id).completed_task_count > 20


def test_job_waits_for_its_dependency_and_for_slots_and_yields_to_a_wide_job(create_model):
    model = create_model({"a": 20})
    first_id = model.submit("/data/a", worker_count=20)
    job_id = model.submit((), task_count=200, rate=None, worker_count=None, after=(str(first_id),), time_limit=100)
    model.restart_broker()
    assert model.get_job(job_id).reason_code == "dependency"
    assert model.wait_for_state(job_id, "running").started_at >= model.get_job(first_id).ended_at
    wide = model.run_job("/data/a", worker_count=20, user="other")
    assert wide.started_at - wide.submitted_at < 15
    assert model.wait_for_state(job_id, "completed").worker_count == 20


def test_retry_runs_the_remaining_tasks_with_another_width(create_model):
    model = create_model({"a": 1})
    job_id = model.submit((), task_count=20, rate=None, worker_count=2, runtime=1, time_limit=99)
    model.advance(5)
    model.call(CancelJob(str(job_id)))
    model.advance_until(lambda: job_id not in model.state.job_plans, 60)
    assert 0 < model.call(RetryJob(str(job_id), ResourceChanges(worker_count=99))).completed_task_count < 20
    assert model.wait_for_state(job_id, "completed").worker_count == 20


@pytest.mark.parametrize(
    ("dataset", "fields", "error_type", "message"),
    [
        ("/data/a", {}, UsageError, "omit the dataset"),
        ((), {"secondary": ("/data/a",)}, UsageError, "--secondary"),
        ((), {"process_count": 1}, UsageError, "omit --processes"),
        ((), {"task_count": 10**6}, UsageError, "task count"),
        ((), {"task_count": None}, UsageError, "neither a dataset"),
        ((), {"cpu_count": 999}, JobRefusedError, "999 slots"),
    ],
)
def test_invalid_job_is_refused(create_model, dataset, fields, error_type, message):
    with pytest.raises(error_type, match=message):
        create_model({"a": 1}).submit(dataset, **({"task_count": 3, "rate": None} | fields))
