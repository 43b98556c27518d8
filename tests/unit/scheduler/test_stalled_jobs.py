"""Every job starts, or has a true reason or a notice, and an ended job releases everything."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from costage.broker.jobs.reasons import Reason
from costage.broker.jobs.specs import MAX_TIME_LIMIT
from costage.model.errors import ConflictError, JobRefusedError
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec, RevokePolicy
from costage.protocol.api.job_api import CancelJob, ResourceChanges, RetryJob
from costage.protocol.api.stage_api import StageFiles
from costage.scheduler.admission.space import MAX_OVERTAKE_COUNT
from costage.scheduler.cache.eviction import UNNEEDED, UNRETAINED, Allowance, Candidates
from costage.testbed.topology import LinkConditions, Server, Site, Tape, Topology
from tests.unit.scheduler.test_full_cache import ONE_CACHE_SITES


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


@pytest.mark.parametrize("fields", [{"files_per_task": 1}, {"output_globs": ("result",)}])
def test_job_with_tasks_or_output_globs_is_retried_while_its_site_is_lost(create_model, fields):
    model = create_model({"a": 10})
    job_id = model.submit("/data/a", site="west", runtime=100, time_limit=3600, **fields)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add("west")
    model.call(CancelJob(str(job_id)))
    model.advance(model.config.server_lost_timeout + 2)
    model.call(RetryJob(str(job_id), ResourceChanges(site="east")))
    model.wait_for_state(job_id, "completed")


def test_job_that_is_cancelled_at_a_lost_site_releases_its_booking(create_model):
    model = create_model({"a": 10})
    job_id = model.submit(
        "/data/a", site="west", runtime=100, time_limit=3600, uses_shared_directory=True, is_resumable=True
    )
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add("west")
    model.call(CancelJob(str(job_id)))
    model.advance(model.config.server_lost_timeout + 2)
    assert not model.state.job_plans
    model.advance(model.state.job_statuses[job_id].started_at + 3600 - 1 - model.now)
    with pytest.raises(ConflictError, match="may still write"):
        model.call(RetryJob(str(job_id), ResourceChanges(site="east")))
    model.advance(2)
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


@pytest.mark.parametrize("file_count", [1, 30])
def test_wide_job_with_cold_files_does_not_starve_behind_smaller_jobs(create_model, file_count):
    model = create_model({"small": 1} | dict.fromkeys("abcd", file_count // 4 + 1), tape=Tape(mount_time=1))
    small_fields = {"worker_count": 5, "runtime": 40, "time_limit": 60, "user": "bob"}
    for _ in range(4):
        model.advance(10)
        model.submit("/data/small", **small_fields)
    job_id = model.submit("/data/[abcd]/*", worker_count=20, runtime=1, time_limit=5, user="alice")
    later_ids = [model.submit("/data/small", **small_fields) for _ in range(20)]
    model.wait_for_state(job_id, "completed", timeout=80)
    assert sum(model.get_job(each).started_at is not None for each in later_ids) <= 5


def run_backlog(seed, has_tasks):
    """Return a model after jobs whose disjoint datasets are four times all caches, of which some were cancelled."""
    generator, servers = random.Random(seed), (Server(capacity=200 * 10**6),)
    files = [
        File(f"/data/{job_index}/{index}", generator.randint(2 * 10**6, 6 * 10**6), f"T{generator.choice(tapes)}", 0)
        for job_index in range(28)
        for tapes in [generator.sample(range(8), generator.randint(1, 4))]
        for index in range(generator.randint(10, 36))
    ]
    sites = Site("archive", 0, servers), Site("east", 4, servers), Site("west", 4, servers)
    topology = Topology(sites=sites, tape=Tape(mount_time=1, seek_time=0.05, rate=40e6))
    model = ClusterModel(build_model_config(topology), files)
    statuses = model.state.job_statuses
    for index in range(28):
        fields = {"site": generator.choice(["east", "west"]), "worker_count": generator.choice([2, 4])}
        files_per_task = generator.choice([None, 1, 3]) if has_tasks else None
        spec = JobSpec((f"/data/{index}",), ("true",), rate=5e6, time_limit=60, files_per_task=files_per_task, **fields)
        model.submit_job(spec, generator.randint(2, 10) / (3 if files_per_task else 1), "demo")
    for index in range(12):
        model.advance(4)
        if job_ids := [job_id for job_id, status in statuses.items() if status.state == "queued" and seed % 2]:
            model.call(CancelJob(str(generator.choice(job_ids))))
        if index == seed % 24:
            model.restart_broker(1)
    model.advance_until(lambda: all(status.state.is_final for status in statuses.values()), 200)
    return model


@pytest.mark.parametrize(("seed", "has_tasks"), [(1, False), (3, True)])
def test_backlog_evicts_no_unread_file_of_a_waiting_job(seed, has_tasks):
    statuses = run_backlog(seed, has_tasks).state.job_statuses
    assert {status.state for status in statuses.values()} <= {"completed", "cancelled"}


def test_cold_read_evicts_retained_files_that_no_job_needs(create_model):
    model = create_model({"a": 77, "b": 4}, sites=ONE_CACHE_SITES, recall_window=86400)
    model.run_job("/data/a")
    file_ids = tuple(file.file_id for file in model.core.context.namespace.resolve_dataset(["/data/b"]))
    model.call(StageFiles(file_ids, "east"), Identity("demo"))
    model.advance_until(lambda: model.core.scheduler.index.sealed[list(file_ids)].all(), timeout=60)


def test_claimant_spares_the_retained_files_of_jobs_that_can_run(create_model):
    model = create_model({"a": 60, "b": 60, "c": 1}, sites=ONE_CACHE_SITES, recall_window=86400)
    model.run_job("/data/a")
    model.wait_for_state(model.submit("/data/c", worker_count=20, runtime=20), "running")
    job_ids = [model.submit("/data/b", user="first", worker_count=20)]
    job_ids += [model.submit("/data/a", worker_count=20) for _ in range(2 * MAX_OVERTAKE_COUNT)]
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed", timeout=400)


def test_merged_allowances_spare_the_retained_files_of_queued_jobs():
    candidates = Candidates(np.arange(3), np.array([-1, 1, 1]), np.array([9.0, 0.0, 9.0]), np.zeros(3, np.bool_))
    assert candidates.select_files(Allowance(*map(max, UNNEEDED, UNRETAINED))).tolist() == [0, 1]


def test_notice_of_a_requeued_attempt_stays_in_the_status(create_model):
    model = create_model({"a": 10})
    job_id = model.wait_for_state(model.submit("/data/a", runtime=20, on_revoke=RevokePolicy.REQUEUE), "running").id
    model.core.scheduler._lifecycle.revoke_job(model.now, job_id, Reason("link", "the link is congested"))
    view = model.wait_for_state(job_id, "completed")
    assert view.attempt == 1 and [notice.kind for notice in view.notices] == ["revoked"]


def test_default_time_limit_is_at_most_a_year(create_model):
    model = create_model({"a": 2})
    assert model.get_job(model.submit("/data/a", rate=1e-3, time_limit=None)).time_limit == MAX_TIME_LIMIT


@pytest.mark.parametrize("kind", [JobKind.COMPUTE, JobKind.STAGE])
def test_refusal_of_small_files_names_their_overhead(kind):
    sites = (Site(name, 4, (Server(capacity=10**6),)) for name in ("archive", "east"))
    files = [File(f"/data/{index}", 10, "T0", index) for index in range(3000)]
    model = ClusterModel(build_model_config(Topology(sites=tuple(sites))), files)
    with pytest.raises(JobRefusedError, match="3000 files with their overhead"):
        model.submit_job(JobSpec(("/data",), ("true",), kind=kind, site="east", worker_count=1, rate=1e6), 1, "demo")


def test_stall_of_the_broker_is_no_idleness(create_model):
    model = create_model({"a": 60, "b": 60, "c": 1}, sites=ONE_CACHE_SITES, recall_window=86400)
    model.run_job("/data/a")
    model.wait_for_state(model.submit("/data/c", worker_count=20, runtime=20), "running")
    job_ids = [model.submit("/data/b", user="first", worker_count=20), model.submit("/data/a", worker_count=20)]
    model.advance(2)
    model.core.scheduler._start_round(model.now)
    model.now += 4
    model.advance(1)
    assert not model.state.recall_deferrals
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed", timeout=200)
