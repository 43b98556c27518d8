"""A job with tasks outlasts a congested link."""

from costage.model.jobs import JobKind
from costage.protocol.api.service_api import AgentReport
from costage.testbed.topology import Server, Site
from tests.unit.scheduler.conftest import SERVERS

LINK_RATE = 500e6
ONE_SOURCE_SITES = Site("archive", 0, SERVERS), Site("east", 40), Site("west", 0, (Server(capacity=10**6),))


def submit_tasks(model, **fields):
    job_id = model.submit("/data/a", **{"files_per_task": 1, "rate": 20e6, "runtime": 2.5, "time_limit": 600} | fields)
    model.wait_for_state(job_id, "running")
    return job_id


def test_running_tasks_move_to_another_copy(create_model):
    model = create_model({"a": 20}, sites=(Site("archive", 0, SERVERS), Site("east", 20), Site("west", 0, SERVERS)))
    for site in ("archive", "west"):
        model.run_job("/data/a", kind=JobKind.STAGE, site=site)
    job_id = submit_tasks(model, rate=5e6, runtime=10)
    [source] = model.get_job(job_id).source_sizes
    model.network.congestion[source, "east"] = 0.02
    model.advance(3)
    assert source not in model.state.job_plans[job_id].source_rates
    model.wait_for_state(job_id, "completed")
    assert max(task.wait_time for task in model.runs[job_id].exited.values()) < 3


def test_task_job_narrows_instead_of_being_revoked_for_a_link(create_model):
    model = create_model({"a": 70}, sites=ONE_SOURCE_SITES)
    model.run_job("/data/a", kind=JobKind.STAGE, site="archive")
    job_id = submit_tasks(model, rate=10e6, runtime=5, worker_count=30)
    model.wait_for_state(other_id := model.submit("/data/a", rate=1e6, runtime=350), "running")
    model.network.congestion["archive", "east"] = 0.1
    model.advance(10)
    assert model.state.task_grants[job_id].width <= 4
    assert not model.wait_for_state(job_id, "completed").notices
    assert model.get_job(other_id).state == "running"


def test_idle_link_is_booked_at_twice_what_it_has_carried_since_its_backlog(create_model):
    model = create_model({"a": 70}, sites=ONE_SOURCE_SITES)
    model.run_job("/data/a", kind=JobKind.STAGE, site="archive")
    model.call(AgentReport("archive", 0, link_rates={"east": 0.1 * LINK_RATE}))
    model.advance(10)
    job_id = submit_tasks(model, worker_count=20)
    assert model.state.task_grants[job_id].width == 4
    model.advance_until(lambda: model.state.task_grants[job_id].width > 10, timeout=15)


def test_tasks_probe_a_link_that_congested_while_it_was_idle(create_model):
    model = create_model({"a": 70}, sites=ONE_SOURCE_SITES)
    model.run_job("/data/a", kind=JobKind.STAGE, site="archive")
    model.advance(70)
    model.network.congestion["archive", "east"] = 0.15
    job_id = submit_tasks(model, worker_count=20)
    model.wait_for_state(job_id, "completed")
    assert max(task.wait_time for task in model.runs[job_id].exited.values()) < 2.5  # Half of the rate.
