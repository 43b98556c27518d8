"""Jobs with `files_per_task`, and the release of single shares."""

import pytest

from costage.model.jobs import TASKS_LOST_CODE, JobKind, JobState
from costage.model.tasks import count_task_set, decode_task_set, encode_task_set
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.protocol.api.service_api import AgentReport, JobReport
from costage.testbed.topology import Server, Site, Tape

SERVERS = (Server(count=5, capacity=10**9),)
ONE_CACHE_SITES = (Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, SERVERS))


def test_cold_task_job_overlaps_tape_and_workers(create_model):
    model = create_model({"a": 60}, tape=Tape(drives=1, rate=50e6, mount_time=2))
    view = model.run_job("/data/a", files_per_task=1, worker_count=5, runtime=5, time_limit=120)
    assert view.started_at - view.submitted_at < 5
    assert view.ended_at - view.submitted_at < 1.15 * 62
    assert not model.state.task_grants


@pytest.mark.parametrize("files_per_task", [1, 7])
@pytest.mark.parametrize("has_failovers", [False, True])
def test_dataset_larger_than_all_caches_runs_through_a_window(create_model, files_per_task, has_failovers):
    model = create_model({"a": 100, "b": 100}, sites=ONE_CACHE_SITES, recall_window=86400)
    job_id = model.submit("/data", files_per_task=files_per_task, worker_count=4, runtime=files_per_task, time_limit=99)
    for _ in range(5 * has_failovers):
        model.advance(7)
        model.restart_broker(1)
    assert model.wait_for_state(job_id, "completed", timeout=100).attempt == 0
    assert model.summarize_tape().amplification == 1


def test_width_follows_the_free_slots_and_yields_to_a_wide_job(create_model):
    model = create_model({"a": 70})
    model.run_job("/data/a", kind=JobKind.STAGE, user="heavy")
    model.submit("/data/a", worker_count=15, runtime=3, user="heavy")
    job_id = model.submit("/data/a", files_per_task=1, worker_count=30, runtime=10, time_limit=60, user="heavy")
    model.advance(1)
    assert model.state.task_grants[job_id].width == 5
    model.advance(3)
    assert model.state.task_grants[job_id].width == 20
    wide = model.run_job("/data/a", worker_count=20)
    assert wide.started_at - wide.submitted_at < 10
    assert not model.wait_for_state(job_id, "completed").notices


def test_time_below_full_width_is_no_overrun(create_model):
    model = create_model({"a": 30, "b": 1}, tape=Tape(drives=2, rate=50e6))
    job_id = model.submit("/data/a", files_per_task=1, worker_count=20, runtime=3, time_limit=8)
    model.advance(20)
    model.run_job("/data/b", worker_count=20, user="other")
    assert not model.wait_for_state(job_id, "completed").notices


def test_site_without_cache_runs_tasks_within_its_link(create_model):
    sites = (Site("archive", 0, SERVERS), Site("east", 40), Site("west", 0, (Server(capacity=10**6),)))
    model = create_model({"a": 60}, sites=sites)
    job_ids = [
        model.submit("/data/a", files_per_task=1, worker_count=20, rate=50e6, runtime=1, time_limit=20)
        for _ in range(2)
    ]
    while not all(model.get_job(job_id).state == "completed" for job_id in job_ids):
        model.step()
        assert not model.network.read_fractions and model.now < model.get_job(1).submitted_at + 60


def test_later_attempts_stage_and_run_only_the_unfinished_tasks(create_model):
    model = create_model({"a": 40}, tape=Tape(drives=1, rate=50e6))
    job_id = model.submit("/data/a", files_per_task=2, worker_count=2, runtime=1, time_limit=60)
    model.advance_until(lambda: model.get_job(job_id).completed_task_count == 5)
    report = JobReport(job_id, 0, JobState.FAILED, TASKS_LOST_CODE, "lost", finished_tasks=encode_task_set(range(5)))
    model.call(AgentReport("east", 0, jobs=(report,)))
    model.advance_until(lambda: model.get_job(job_id).completed_task_count == 10)
    model.call(CancelJob(str(job_id)))
    model.advance(5)
    model.call(RetryJob(str(job_id)))
    assert model.wait_for_state(job_id, "running").attempt == 2
    assert not model.core.scheduler.index.pinned[:20].any()
    model.wait_for_state(job_id, "completed")
    assert count_task_set(model.runs[job_id].build_report().finished_tasks) == 10
    assert model.summarize_tape().amplification == 1


def test_slow_share_holds_only_its_own_slot(create_model):
    model = create_model({"a": 20})
    job_id = model.submit("/data/a", worker_count=20, time_limit=200)
    model.profiles[job_id] = model.profiles[job_id]._replace(task_times=[100] + [2] * 19)
    started_at = model.wait_for_state(job_id, "running").started_at
    assert model.run_job("/data/a", worker_count=19).started_at < started_at + 3


def test_task_job_leaves_a_lost_site_before_its_time_limit(create_model):
    model = create_model({"a": 20})
    job_id = model.submit("/data/a", site="any", files_per_task=1, worker_count=2, time_limit=3600)
    model.advance_until(lambda: model.get_job(job_id).completed_task_count)
    model.unreachable.add(site := model.get_job(job_id).site)
    finished_tasks = decode_task_set(model.state.job_statuses[job_id].finished_tasks)
    view = model.wait_for_state(job_id, "completed", timeout=120)
    assert view.site != site and view.attempt == 1
    assert model.runs[job_id].exited.keys() == set(range(20)) - finished_tasks
    assert [notice.reason_code for notice in view.notices] == ["site_unreachable"]


@pytest.mark.parametrize(("files_per_task", "expected_state"), [(1, "queued"), (None, "running")])
def test_job_gets_a_notice_when_its_only_site_is_lost_and_completes_if_it_returns(
    create_model, files_per_task, expected_state
):
    model = create_model({"a": 20})
    job_id = model.submit("/data/a", files_per_task=files_per_task, worker_count=2, runtime=20, time_limit=3600)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add("east")
    model.advance(model.config.server_lost_timeout + 2)
    view = model.get_job(job_id)
    assert (view.state, view.reason_code) == (expected_state, "site_unreachable")
    assert [notice.reason_code for notice in view.notices] == ["site_unreachable"]
    model.unreachable.clear()
    model.wait_for_state(job_id, "completed")
