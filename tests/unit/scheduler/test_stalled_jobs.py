"""Every job starts, or has a true reason or a notice, and an ended job releases everything."""

from msgspec.structs import replace

from costage.protocol.job_api import CancelJob, ResourceChanges, RetryJob
from costage.testbed.topology import LinkConditions


def test_overrunning_task_job_is_revoked_after_a_failover(create_model):
    model = create_model({"a": 20})
    job_id = model.submit("/data/a", files_per_task=1, worker_count=20, runtime=10**6, time_limit=20)
    model.advance_until(lambda: job_id in model.runs and len(model.runs[job_id].running) == 20)
    model.restart_broker(1)
    model.advance(2)
    model.wait_for_state(model.submit("/data/a", user="other"), "completed", timeout=40)
    assert model.wait_for_state(job_id, "revoked").reason_code == "time_limit"


def test_queued_job_outlasts_the_loss_of_its_site(create_model):
    model = create_model({"a": 20, "b": 20}, default_link=LinkConditions(rate=100e6))
    first_id = model.submit("/data/a", runtime=2 * model.config.server_lost_timeout)
    model.unreachable.add("west")
    model.advance(5)
    fields = {"site": "west", "worker_count": 20, "rate": 40e6}
    job_ids = [model.submit("/data/b", after=after, **fields) for after in ((), (str(first_id),))]
    model.advance(4 * model.config.server_lost_timeout)
    assert {(view.state, view.reason_code) for view in map(model.get_job, job_ids)} == {("queued", "site_unreachable")}
    model.unreachable.clear()
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed")


def test_job_that_is_cancelled_at_a_lost_site_releases_its_booking(create_model):
    model = create_model({"a": 10})
    job_id = model.submit("/data/a", site="west", runtime=100, time_limit=3600)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add("west")
    model.call(CancelJob(str(job_id)))
    model.advance(model.config.server_lost_timeout + 2)
    assert not model.state.job_plans
    model.call(RetryJob(str(job_id), ResourceChanges(site="east")))
    model.wait_for_state(job_id, "completed")


def test_job_whose_agent_reports_but_does_not_launch_it_gets_one_notice(create_model, monkeypatch):
    model = create_model({"a": 10})
    with monkeypatch.context() as patch:
        patch.setattr(model, "_launch_jobs", lambda: None)
        view = model.wait_for_state(model.submit("/data/a"), "running")
        model.advance(view.start_deadline - model.now + 5)
    assert [notice.reason_code for notice in model.get_job(view.id).notices] == ["start_deadline"]
    model.wait_for_state(view.id, "completed")


def test_task_job_leaves_a_closed_site_without_repeating_a_task(create_model):
    model = create_model({"a": 20})
    job_id = model.submit("/data/a", site="any", files_per_task=1, worker_count=2, time_limit=3600)
    model.advance_until(lambda: model.get_job(job_id).completed_task_count)
    first_run = model.runs[job_id]
    sites = tuple(replace(site, slots=0) if site.name == first_run.plan.site else site for site in model.config.sites)
    model.config = replace(config := model.config, sites=sites)
    model.restart_broker()
    model.get_job(job_id)
    model.config = config  # The model's own check of slots allows the running tasks to end.
    view = model.wait_for_state(job_id, "completed", timeout=120)
    assert view.site != first_run.plan.site
    assert sorted([*first_run.exited, *model.runs[job_id].exited]) == list(range(20))
