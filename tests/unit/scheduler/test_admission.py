import pytest

from costage.model.jobs import JobKind, JobState, Notice, NoticeKind, RevokePolicy
from costage.protocol.api.admin_api import SetJobPriority
from costage.protocol.api.job_api import CancelJob, ReleaseReservation
from costage.protocol.api.service_api import AgentReport, JobReport
from costage.testbed.topology import Server, Site

SERVERS = (Server(count=5, capacity=10**9),)
CACHELESS_SITES = (Site("archive", 0, SERVERS), Site("east", 40), Site("west", 20, SERVERS))


@pytest.fixture
def model(create_model):
    """/data/a is cached at east."""
    model = create_model({"a": 20, "cold": 40} | {f"cold{index}": 2 for index in range(30)})
    model.run_job("/data/a", kind=JobKind.STAGE)
    return model


def test_cached_job_starts_in_the_first_tick(model):
    job_id = model.submit("/data/a")
    model.step()
    assert model.get_job(job_id).state == "running"


def test_queued_job_has_a_reason_with_numbers_and_an_estimate(model):
    running = model.wait_for_state(model.submit("/data/a", worker_count=15, runtime=20, time_limit=90), "running")
    job_id = model.submit("/data/a")
    model.advance(2)
    view = model.get_job(job_id)
    assert (view.state, view.reason_code, view.reason) == ("queued", "slots", "needs 10 slots at east; 5 of 20 free")
    assert view.estimated_start == running.started_at + 90


def test_cached_job_backfills_the_slots_of_a_staging_job(model):
    cold_id = model.submit("/data/cold", worker_count=20)
    admitted = model.wait_for_state(cold_id, "admitted")
    cached = model.run_job("/data/a", worker_count=20, runtime=2)
    assert cached.ended_at < model.wait_for_state(cold_id, "running").started_at < admitted.estimated_start + 1


def test_backfill_never_breaks_a_start_deadline(model):
    cold_id = model.submit("/data/cold", worker_count=20)
    deadline = model.wait_for_state(cold_id, "admitted").start_deadline
    long_id = model.submit("/data/a", runtime=1000, user="other")
    model.advance(1)
    assert f"delay the booking of job {cold_id}" in model.get_job(long_id).reason
    model.restart_broker(downtime=2)
    assert model.wait_for_state(cold_id, "completed").started_at < deadline


@pytest.mark.parametrize("dataset", ["/data/a", "/data/cold{index}"])
@pytest.mark.parametrize("user", ["demo", "user{index}"])
def test_stream_of_small_jobs_does_not_starve_a_large_one(model, dataset, user):
    large_id = None
    for index in range(30):
        model.submit(dataset.format(index=index), worker_count=4, runtime=7, user=user.format(index=index))
        model.advance(3)
        if index == 3:
            large_id = model.submit("/data/a", worker_count=20)
    view = model.get_job(large_id)
    assert view.state == "completed"
    assert view.started_at - view.submitted_at < 30


def test_job_that_waits_for_an_admitted_one_does_not_keep_it_waiting(model):
    model.run_job("/data/a", user="heavy")
    cold_id = model.submit("/data/cold", worker_count=20, time_limit=1800, user="heavy")
    estimated_start = model.wait_for_state(cold_id, "admitted").estimated_start
    model.submit("/data/a", time_limit=1800)
    assert model.wait_for_state(cold_id, "running").started_at < estimated_start + 1


def test_greedy_user_delays_another_user_by_at_most_one_job(model):
    for _ in range(40):
        model.submit("/data/a", worker_count=20, user="greedy")
    model.advance(12)
    view = model.run_job("/data/a", worker_count=20)
    assert view.started_at - view.submitted_at < 6


def test_cached_jobs_do_not_starve_a_cold_one(model):
    for _ in range(100):
        model.submit("/data/a", worker_count=20, user="greedy")
    view = model.run_job("/data/cold", worker_count=20)
    assert view.started_at - view.submitted_at < 150


def test_priority_overrides_the_queue_order(model):
    job_ids = [model.submit("/data/a", worker_count=20) for _ in range(4)]
    model.step()
    model.call(SetJobPriority(str(job_ids[3]), 5))
    model.wait_for_state(job_ids[3], "running")
    assert [model.get_job(job_id).state for job_id in job_ids[:3]] == ["completed", "queued", "queued"]


@pytest.mark.parametrize("policy", RevokePolicy)
def test_overrun_is_revoked_only_when_and_as_far_as_needed(model, policy):
    job_ids = [model.submit("/data/a", runtime=100, time_limit=2, on_revoke=policy) for _ in range(2)]
    model.advance(20)
    assert [model.get_job(job_id).state for job_id in job_ids] == ["running", "running"]
    model.wait_for_state(model.submit("/data/a"), "running", timeout=2)
    revoked, running = sorted(map(model.get_job, job_ids), key=lambda view: view.state)
    assert (revoked.state, revoked.reason_code, running.state) == ("revoked", "time_limit", "running")
    assert "time limit of 2 s" in revoked.reason and "10 slots" in revoked.reason


def test_overrun_is_revoked_for_a_job_that_needs_only_a_short_fill(model):
    model.run_job("/data/cold0", kind=JobKind.STAGE, site="west")
    overrun_id = model.submit("/data/a", worker_count=20, runtime=1000, time_limit=2)
    model.advance(60)
    model.wait_for_state(model.submit("/data/cold0", rate=50e6), "running", timeout=5)
    assert model.get_job(overrun_id).reason_code == "time_limit"


def test_overrun_is_revoked_for_its_cache_space(create_model):
    sites = (Site("archive", 0, (Server(capacity=10**6),)), Site("east", 40, SERVERS))
    model = create_model({"a": 50, "b": 50, "small": 2}, sites=sites, recall_window=5)
    job_ids = [model.submit(dataset, runtime=1000, time_limit=2) for dataset in ("/data/a", "/data/small")]
    model.advance(30)
    model.wait_for_state(model.submit("/data/b"), "running", timeout=20)
    assert [model.get_job(job_id).state for job_id in job_ids] == ["revoked", "running"]
    assert "needs 2.5 GB of cache at east" in model.get_job(job_ids[0]).reason


def test_launch_that_never_reaches_its_site_is_revoked_at_the_start_deadline(model):
    model.unreachable.add("east")
    job_id = model.submit("/data/a", time_limit=3600)
    deadline = model.wait_for_state(job_id, "running").start_deadline
    view = model.wait_for_state(job_id, "revoked")
    assert view.reason_code == "start_deadline" and deadline <= view.ended_at < deadline + 1


def test_stalled_link_does_not_postpone_the_start_deadline_indefinitely(model):
    model.call(AgentReport("archive", 0, link_rates={"east": 0.0}))
    assert model.wait_for_state(model.submit("/data/cold"), "admitted").start_deadline < model.now + 600


def test_job_whose_staging_has_stopped_at_its_start_deadline_queues_again(model):
    job_id = model.submit("/data/cold")
    deadline = model.wait_for_state(job_id, "admitted").start_deadline
    for drive in model.drives.values():
        drive.is_failed = True
    [notice] = model.wait_for_state(job_id, "queued").notices
    assert deadline <= model.now < deadline + 1
    assert (notice.kind, notice.reason_code) == ("revoked", "start_deadline") and "0 of 2 drives" in notice.reason
    assert not model.state.job_plans
    for drive in model.drives.values():
        drive.is_failed = False
    model.wait_for_state(job_id, "completed")
    assert model.summarize_tape().amplification == 1


def test_job_whose_start_deadline_passes_during_a_broker_outage_gets_a_notice_and_runs(model):
    model.wait_for_state(model.submit("/data/a", worker_count=20, runtime=5, time_limit=6), "running")
    job_id = model.submit("/data/cold0", rate=1e6)
    deadline = model.wait_for_state(job_id, "admitted").start_deadline
    model.advance_until(lambda: model.count_sealed("east") == 22)
    assert model.get_job(job_id).state == "admitted"
    model.restart_broker(downtime=deadline + 5 - model.now)
    view = model.wait_for_state(job_id, "running", timeout=deadline + 6 - model.now)
    assert [(notice.kind, notice.reason_code) for notice in view.notices] == [("warning", "start_deadline")]
    assert model.state.job_plans[job_id].rate == 1e6


def test_cancelled_job_holds_its_slots_until_its_workers_have_exited(model):
    job_id = model.submit("/data/a", worker_count=20, runtime=100)
    model.advance(1)
    model.unreachable.add("east")
    assert [model.call(CancelJob(str(job_id))).state for _ in range(2)] == ["cancelled", "cancelled"]
    next_id = model.submit("/data/a")
    model.advance(2)
    assert model.get_job(next_id).state == "queued"
    model.unreachable.clear()
    model.wait_for_state(next_id, "completed")
    assert not model.state.job_plans and not model.core.scheduler.index.pinned.any()


def test_job_at_a_destroyed_site_releases_its_booking(model):
    job_id = model.submit("/data/a")
    model.advance(1)
    model.unreachable.add("east")
    assert model.wait_for_state(job_id, "revoked").reason_code == "site_unreachable"
    assert not model.state.job_plans


@pytest.mark.parametrize(
    ("policy", "expected_state", "expected_attempt"),
    [
        (RevokePolicy.STOP, "revoked", 0),
        (RevokePolicy.REQUEUE, "completed", 1),
        (RevokePolicy.CONTINUE, "completed", 0),
    ],
)
def test_notice_from_a_worker_follows_the_revoke_policy(model, policy, expected_state, expected_attempt):
    job_id = model.submit("/data/a", on_revoke=policy)
    model.advance(1)
    notice = Notice(NoticeKind.REVOKED, "starved", "received 1 MB/s of 10 MB/s")
    model.call(AgentReport("west", 0, jobs=(JobReport(job_id, 0, JobState.RUNNING, notices=(notice,)),)))
    assert model.get_job(job_id).notices == (notice,)
    assert model.wait_for_state(job_id, expected_state).attempt == expected_attempt


def test_reservation_books_bandwidth_until_released_or_expired(model):
    fields = {"kind": JobKind.RESERVE, "worker_count": 30, "rate": 50e6, "time_limit": 60}
    first_id, second_id = model.submit("/data/a", **fields), model.submit("/data/a", **fields)
    model.advance(1)
    assert (model.get_job(first_id).state, model.get_job(second_id).reason_code) == ("running", "bandwidth")
    assert model.call(ReleaseReservation(str(first_id))).state == "completed"
    model.wait_for_state(second_id, "running", timeout=1)
    assert model.wait_for_state(second_id, "revoked").reason_code == "time_limit"
    assert not model.state.job_plans


def test_any_site_prefers_cached_data_until_slots_run_out(model):
    job_ids = [model.submit("/data/a", site="any", worker_count=20, runtime=30) for _ in range(2)]
    assert [model.wait_for_state(job_id, "running").site for job_id in job_ids] == ["east", "west"]


def test_site_without_cache_reads_over_reserved_link_bandwidth(create_model):
    model = create_model({"a": 20}, sites=CACHELESS_SITES)
    job_ids = [model.submit("/data/a", rate=40e6, runtime=30) for _ in range(3)]
    model.advance(20)
    plans = [model.state.job_plans[job_id] for job_id in job_ids if model.get_job(job_id).state == "running"]
    assert 1 <= len(plans) == len({source for plan in plans for source in plan.source_rates})
    assert model.get_job(job_ids[2]).reason_code == "link"
    model.wait_for_state(job_ids[2], "completed")


def test_dataset_larger_than_the_local_cache_gets_a_mixed_plan(create_model):
    model = create_model({"a": 110})
    view = model.wait_for_state(model.submit("/data/a", worker_count=20, rate=50e6), "running")
    assert view.source_sizes["east"] > 3e9 and sum(view.source_sizes.values()) == 5.5e9
    rates = model.state.job_plans[view.id].source_rates
    assert all(rate <= 450e6 for source, rate in rates.items() if source != "east")


def test_congested_link_shifts_reads_to_another_copy(create_model):
    model = create_model({"a": 70}, sites=CACHELESS_SITES)
    for site in ("archive", "west"):
        model.run_job("/data/a", kind=JobKind.STAGE, site=site)
    job_id = model.submit("/data/a", rate=20e6, runtime=18)
    [source] = model.wait_for_state(job_id, "running").source_sizes
    model.network.congestion[source, "east"] = 0.1
    model.advance(2)
    assert model.state.job_plans[job_id].source_rates.get(source, 0) <= 0.1 * 500e6
    assert not model.wait_for_state(job_id, "completed").notices


def test_congested_link_revokes_the_fewest_jobs(create_model):
    sites = (Site("archive", 0, SERVERS), Site("east", 40), Site("west", 0, (Server(capacity=10**6),)))
    model = create_model({"a": 70}, sites=sites)
    job_ids = [model.submit("/data/a", rate=rate, runtime=3.5e8 / rate) for rate in (4e6, 25e6, 4e6)]
    model.wait_for_state(job_ids[-1], "running")
    model.network.congestion["archive", "east"] = 0.2
    for job_id in job_ids[::2]:
        assert not model.wait_for_state(job_id, "completed").notices
    view = model.get_job(job_ids[1])
    assert (view.state, {(each.kind, each.reason_code) for each in view.notices}) == ("queued", {("revoked", "link")})
    model.network.congestion.clear()
    model.wait_for_state(job_ids[1], "completed")


def test_mixed_plan_keeps_whole_shares_local_if_the_link_requires_it(create_model):
    sites = (Site("archive", 0, SERVERS), Site("east", 20, SERVERS), Site("west", 0, (Server(capacity=10**6),)))
    model = create_model({"a": 110}, sites=sites)
    assert not model.run_job("/data/a", worker_count=20, rate=50e6).notices
