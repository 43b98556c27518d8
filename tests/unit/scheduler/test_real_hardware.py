"""Seeks, a shared library, hard disks and congested links."""

import pytest
from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from benchmarks.simulation.tape import MountPolicy
from costage.model.errors import JobRefusedError
from costage.model.jobs import JobKind, JobSpec
from costage.protocol.api.job_api import CancelJob
from costage.testbed.topology import LinkConditions, Server, Site, Tape, Topology

HOSTS = (Server(count=20, capacity=10**9, rate=200e6, disks_per_host=4),)


def test_estimate_counts_a_seek_for_each_scattered_file(create_model):
    model = create_model({"a": 60}, tape=Tape(drives=1, seek_time=5))
    job_id = model.submit("/data/a/*[02468]")
    estimated_start = model.get_job(job_id).estimated_start
    view = model.wait_for_state(job_id, "completed")
    assert view.started_at == pytest.approx(estimated_start, abs=5) and not view.notices


def test_job_that_waits_for_a_busy_library_keeps_its_turn(create_model):
    model = create_model({"a": 10}, mount_policy=MountPolicy(min_age=200))
    job_id = model.submit("/data/a")
    deadline = model.wait_for_state(job_id, "admitted").start_deadline
    model.advance(deadline + 1 - model.now)
    view = model.get_job(job_id)
    assert (view.state, [notice.kind for notice in view.notices]) == ("admitted", ["warning"])
    assert view.start_deadline > model.now
    assert model.wait_for_state(job_id, "completed").attempt == 0


def test_shared_library_gets_all_cartridges_at_once(create_model):
    model = create_model({f"{name}{index}": 2 for name in "abc" for index in range(8)}, mount_policy=MountPolicy())
    for name in "abc":
        model.submit(f"/data/{name}*/*", worker_count=5)
    model.advance(3)
    assert sum(bool(recall.mover) for recall in model.state.recalls.values()) == 48


@pytest.mark.parametrize("is_cached", [False, True])
def test_transfers_stop_when_their_job_is_cancelled(create_model, is_cached):
    model = create_model({"a": 40}, tape=Tape(drives=1, rate=50e6))
    if is_cached:
        model.run_job("/data/a", kind=JobKind.STAGE, site="west")
        model.network.fill_rates["east"] = 50e6
    job_id = model.submit("/data/a", kind=JobKind.STAGE)
    model.advance_until(lambda: model.count_sealed("east") >= 5)
    model.call(CancelJob(str(job_id)))
    model.advance(40)
    assert len(list(model.state.files.iterate_replicas("east"))) <= 8 and not model.state.recalls
    model.run_job("/data/a")
    assert model.summarize_tape().amplification == 1


@pytest.fixture
def disk_model(create_model):
    """East's disks deliver 2 GB/s, of which 1.44 GB/s are bookable."""
    model = create_model({"a": 60}, sites=(Site("archive", 0, (Server(capacity=10**6),)), Site("east", 100, HOSTS)))
    model.sites["east"].disk_rate = 100e6
    model.run_job("/data/a", kind=JobKind.STAGE)
    return model


def submit_reader(model, disk_factor, **fields):
    job_id = model.submit("/data/a", rate=10e6, runtime=30, **fields)
    model.profiles[job_id] = model.profiles[job_id]._replace(disk_factor=disk_factor, starvation_timeout=10)
    return job_id


def test_sparse_jobs_are_admitted_by_measured_disk_time_and_survive_a_host(disk_model):
    job_ids = [submit_reader(disk_model, 4.5)]
    disk_model.advance(10)
    job_ids += [submit_reader(disk_model, 4.5) for _ in range(5)]
    disk_model.advance(2)
    assert [disk_model.get_job(job_id).reason_code for job_id in job_ids] == [""] * 3 + ["disk_time"] * 3
    disk_model.sites["east"].stopped_servers = {f"server-east-{index}" for index in range(4)}
    for job_id in job_ids:
        disk_model.wait_for_state(job_id, "completed")
        assert not any(task.wait_time for task in disk_model.runs[job_id].exited.values())


def test_job_that_exceeds_the_disks_is_told_its_deliverable_rate_before_it_starves(disk_model):
    [notice] = disk_model.wait_for_state(submit_reader(disk_model, 50), "completed").notices
    assert (notice.kind, notice.rate) == ("rate_reduced", pytest.approx(1.44e9 / 50 / 10, rel=0.2))
    [notice] = disk_model.wait_for_state(submit_reader(disk_model, 50), "running").notices
    assert (notice.kind, notice.rate) == ("rate_reduced", pytest.approx(1.44e9 / 50 / 10))
    assert [plan.rate for plan in disk_model.state.job_plans.values()] == [10e6]


@pytest.mark.parametrize("stopped_count", [19, 20])
def test_outage_during_the_first_reads_leaves_the_reserved_rate(disk_model, stopped_count):
    job_id = submit_reader(disk_model, 4.5)
    disk_model.advance_until(lambda: f"job {job_id}" in disk_model.state.measured_costs)
    disk_model.sites["east"].stopped_servers = {f"server-east-{index}" for index in range(stopped_count)}
    disk_model.advance_until(lambda: len(disk_model.core.context.servers.unavailable) == stopped_count)
    disk_model.advance(2)
    assert disk_model.state.job_plans[job_id].rate == 10e6
    assert "disk_time" not in [notice.reason_code for notice in disk_model.get_job(job_id).notices]


def test_estimate_counts_the_overhead_of_small_files():
    files = [File(f"/data/{index}", 1000, "T0", index) for index in range(3000)]
    model = ClusterModel(build_model_config(Topology(tape=Tape(mount_time=0.1, seek_time=0.01))), files)
    view = model.submit_job(JobSpec(("/data",), ("true",), site="east", worker_count=1, rate=1e6), 1, "demo")
    assert view.estimated_start > model.now + 10


def test_worker_with_more_memory_than_any_host_is_refused(create_model):
    model = create_model({"a": 1})
    reports = model.core.context.agent_reports
    for site, size in (("east", 10**9), ("west", 4 * 10**9)):
        reports[site] = replace(reports[site], host_memory_size=size)
    for site, size in (("east", 2 * 10**9), ("any", 9 * 10**12)):
        with pytest.raises(JobRefusedError, match="of memory, but hosts have 1 GB at east"):
            model.submit("/data/a", site=site, memory_size=size)
    model.run_job("/data/a", site="west", memory_size=2 * 10**9)


def test_no_job_is_launched_onto_the_link_that_starved_another(create_model):
    sites = (Site("archive", 0, HOSTS), Site("east", 10), Site("west", 0, (Server(capacity=10**6),)))
    model = create_model({"a": 60}, sites=sites, server_lost_timeout=60)
    first_id, second_id = submit_reader(model, 1), submit_reader(model, 1)
    model.wait_for_state(first_id, "running")
    model.network.congestion["archive", "east"] = 0.05
    model.wait_for_state(first_id, "revoked")
    model.advance(50)
    assert (model.get_job(second_id).started_at, model.get_job(second_id).reason_code) == (None, "link")
    model.network.congestion.clear()
    model.wait_for_state(second_id, "completed")


def test_measured_costs_outlast_a_failover(disk_model):
    first_id = submit_reader(disk_model, 9)
    disk_model.advance(10)
    disk_model.restart_broker()
    second_id = submit_reader(disk_model, 9)
    disk_model.advance(3)
    assert disk_model.get_job(second_id).reason_code == "disk_time"
    assert disk_model.state.job_plans[first_id].disk_counts["east"] >= 9


def test_cost_is_known_after_three_seconds_of_reading(disk_model):
    disk_model.wait_for_state(submit_reader(disk_model, 14), "running")
    disk_model.advance(3)
    second_id = submit_reader(disk_model, 1)
    disk_model.advance(1)
    assert disk_model.get_job(second_id).reason_code == "disk_time"


def test_booking_grows_only_into_the_disk_time_that_no_other_job_holds(disk_model):
    costly_id, other_id = submit_reader(disk_model, 1), submit_reader(disk_model, 8)
    disk_model.advance(10)
    run = disk_model.runs[costly_id]
    run.profile = run.profile._replace(disk_factor=40)
    disk_model.advance(9)
    costly_count, other_count = (disk_model.state.job_plans[key].disk_counts["east"] for key in (costly_id, other_id))
    assert other_count >= 8 and 6 < costly_count <= 20 - other_count


def test_unmeasured_jobs_do_not_start_together_beyond_the_disks(disk_model):
    for job_id in [submit_reader(disk_model, 5) for _ in range(6)]:
        disk_model.wait_for_state(job_id, "completed")
        assert not any(task.wait_time for task in disk_model.runs[job_id].exited.values())


def test_uncertain_part_of_a_cost_may_use_the_reserve_for_a_host(disk_model):
    submit_reader(disk_model, 8)
    disk_model.advance(10)
    job_id = submit_reader(disk_model, 1, user="other")
    disk_model.advance(2)
    assert disk_model.get_job(job_id).state == "running"


def test_job_beyond_the_streaming_rate_of_the_disks_is_refused_unless_it_has_tasks(create_model):
    hosts = (Server(count=10, capacity=10**10, rate=400e6, disks_per_host=2),)
    model = create_model({"a": 200}, sites=(Site("archive", 0, (Server(capacity=10**6),)), Site("east", 100, hosts)))
    model.sites["east"].disk_rate = 175e6
    model.advance(1)
    with pytest.raises(JobRefusedError, match=r"needs 1.3 GB/s .* 1.26 GB/s from east"):
        model.submit("/data/a", worker_count=26, rate=50e6)
    model.submit("/data/a", worker_count=26, rate=50e6, files_per_task=1)
    model.submit("/data/a/00*", worker_count=26, rate=50e6)
    model.run_job("/data/a", worker_count=25, rate=50e6)


def test_job_whose_fills_wait_behind_others_keeps_its_turn(create_model):
    model = create_model({"a": 40, "b": 2})
    model.run_job("/data", kind=JobKind.STAGE, site="west")
    model.network.fill_rates["east"] = 15e6
    model.wait_for_state(model.submit("/data/a", kind=JobKind.STAGE), "admitted")
    view = model.run_job("/data/b", kind=JobKind.STAGE)
    assert [notice.kind for notice in view.notices] == ["warning"]


@pytest.mark.parametrize(
    ("fields", "disk_factor", "is_remote"),
    [
        ({"files_per_task": 1, "runtime": 5}, 4, False),
        ({"files_per_task": 1, "runtime": 5}, 1, True),
        ({"runtime": 5, "time_limit": 15}, 1, False),
        ({"runtime": 50, "rate": 2e6}, 1, True),
        ({"runtime": 50, "rate": 2e6}, 4, True),
        ({"runtime": 50, "rate": 2e6, "command": ("cat", "{files}")}, 4, False),
        ({"runtime": 50, "rate": 2e6, "read_fraction": 0.25}, 4, False),
    ],
)
def test_sparse_and_short_jobs_wait_for_local_space(create_model, fields, disk_factor, is_remote):
    model = create_model({"a": 77, "b": 20}, default_link=LinkConditions(round_trip=0.03, rate=500e6))
    model.sites["east"].disk_rate = 200e6 if disk_factor > 1 else None
    model.run_job("/data/b", kind=JobKind.STAGE, site="west")
    first_id = model.submit("/data/a", runtime=20)
    model.profiles[first_id] = model.profiles[first_id]._replace(disk_factor=disk_factor)
    model.wait_for_state(first_id, "running")
    model.advance(15)
    view = model.run_job("/data/b", **{"time_limit": 100} | fields)
    assert (view.started_at < model.get_job(first_id).started_at + 20) == is_remote
