"""No job waits forever behind smaller ones, whichever resources it needs."""

from costage.model.jobs import JobKind
from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import SetUserPolicy
from costage.testbed.topology import Server, Site, Tape

SMALL_NAMES = [f"small{index}" for index in range(70)]


def test_new_leader_protects_the_first_job_in_its_first_round(create_model):
    model = create_model({"a": 20})
    model.wait_for_state(model.submit("/data/a", runtime=30), "running")
    large_id = model.submit("/data/a", worker_count=20)
    model.advance(3)
    long_id = model.submit("/data/a", runtime=500)
    model.advance(3)
    model.restart_broker()
    model.wait_for_state(large_id, "running", timeout=30)
    assert model.get_job(long_id).state == "queued"


def test_start_deadlines_of_small_jobs_do_not_starve_a_long_job_that_needs_a_fill(create_model):
    model = create_model({"a": 20} | dict.fromkeys(SMALL_NAMES, 1), tape=Tape(drives=4))
    model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    for index, name in enumerate(SMALL_NAMES):
        model.submit(f"/data/{name}", worker_count=2, rate=2e6, runtime=12, user=name)
        if index == 5:
            large_id = model.submit("/data/a", worker_count=20, rate=50e6, time_limit=1800)
        model.advance(3)
    assert model.get_job(large_id).state == "completed"


def test_small_jobs_do_not_take_the_recall_quota_that_an_older_job_waits_for(create_model):
    model = create_model({"large": 18} | dict.fromkeys(SMALL_NAMES, 1), recall_window=20)
    model.call(SetUserPolicy(UserPolicy("demo", recall_quota=10**9)))
    for index, name in enumerate(SMALL_NAMES[:20]):
        model.submit(f"/data/{name}", worker_count=1)
        if index == 5:
            large_id = model.submit("/data/large")
        model.advance(4)
    assert model.get_job(large_id).state == "completed"


def test_job_gets_slots_and_cache_although_small_jobs_take_each_in_turn(create_model):
    sites = (Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, (Server(count=5, capacity=10**9),)))
    model = create_model({"large": 50, "hot": 1} | dict.fromkeys(SMALL_NAMES, 15), sites=sites, recall_window=10)
    for index, name in enumerate(SMALL_NAMES):
        model.submit("/data/hot", worker_count=1, runtime=25, user=name)
        if index % 2:
            model.submit(f"/data/{name}", kind=JobKind.STAGE, user=f"staging{index}")
        if index == 5:
            large_id = model.submit("/data/large", worker_count=20)
        model.advance(3)
    assert model.get_job(large_id).state == "completed"


def test_wide_job_and_small_job_do_not_wait_behind_a_heavy_users_queue(create_model):
    model = create_model({"a": 20})
    model.run_job("/data/a", kind=JobKind.STAGE, user="heavy")
    for index in range(300):
        model.submit("/data/a", worker_count=6, runtime=3 + index % 5, user="heavy")
    model.advance(10)
    for user, worker_count, max_wait in (("wide", 18, 14), ("light", 1, 0.7)):
        view = model.wait_for_state(model.submit("/data/a", worker_count=worker_count, user=user), "running")
        assert view.started_at - view.submitted_at < max_wait
