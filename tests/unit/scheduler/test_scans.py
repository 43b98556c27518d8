"""Admission books the span of scans, within what the disks' buffers sustain."""

import pytest

from costage.model.errors import JobRefusedError, UsageError
from costage.model.jobs import JobKind, JobSpec
from costage.testbed.topology import LinkConditions, Server, Site

MIB = 2**20


def create_disk_model(create_model, run_memory):
    """East has 10 disks of 200 MB/s."""
    hosts = (Server(count=10, capacity=10**10, rate=400e6, disks_per_host=1),)
    model = create_model({"a": 200}, sites=(Site("archive", 0, (Server(capacity=10**6),)), Site("east", 100, hosts)))
    model.sites["east"].disk_rate, model.sites["east"].run_memory = 200e6, run_memory
    model.run_job("/data/a", kind=JobKind.STAGE)
    return model


def submit_scan(model, fraction, is_declared=True, command=("scan",), **fields):
    fields = {"site": "east", "worker_count": 2, "rate": 50e6, "time_limit": 600} | fields
    spec = JobSpec(("/data/a",), command, read_fraction=fraction if is_declared else None, **fields)
    job_id = model.submit_job(spec, 100, "demo").id
    model.profiles[job_id] = model.profiles[job_id]._replace(disk_factor=1 / fraction)
    return job_id


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize(("run_memory", "running_count"), [(40 * MIB, 2), (1000 * MIB, 3)])
def test_buffers_limit_the_scans_that_run_together(create_model, run_memory, running_count, is_declared):
    model = create_disk_model(create_model, run_memory)
    job_ids = []
    for _ in range(4):
        job_ids.append(submit_scan(model, 0.25, is_declared, rate=25e6, worker_count=4))
        model.advance(10 * (not is_declared))
    model.advance(2)
    assert [model.get_job(job_id).reason_code for job_id in job_ids].count("scan_rate") == 4 - running_count
    model.wait_for_state(job_ids[-1], "completed")


def test_scans_are_limited_by_the_disks_that_have_taken_the_cells_of_a_lost_one(create_model):
    hosts = (Server(count=20, capacity=10**10, rate=400e6, disks_per_host=4),)
    sites = Site("archive", 0, (Server(capacity=10**6),)), Site("east", 100, hosts)
    model = create_model({"a": 200}, sites=sites, server_lost_timeout=5.0)
    model.sites["east"].disk_rate, model.sites["east"].run_memory = 200e6, 1000 * MIB
    model.run_job("/data/a", kind=JobKind.STAGE)

    def count_waiting_scans():
        job_ids = [submit_scan(model, 0.25, rate=25e6, worker_count=4) for _ in range(6)]
        model.advance(2)
        waiting_count = [model.get_job(job_id).reason_code for job_id in job_ids].count("scan_rate")
        model.wait_for_state(job_ids[-1], "completed")
        return waiting_count

    assert count_waiting_scans() == 0
    model.sites["east"].stopped_servers.add("server-east-19")
    model.advance(60)
    assert count_waiting_scans() == 1


def test_sequential_jobs_are_not_limited_by_buffers(create_model):
    model = create_disk_model(create_model, 40 * MIB)
    job_ids = [submit_scan(model, 1, worker_count=10) for _ in range(3)]
    model.advance(2)
    assert [model.get_job(job_id).state for job_id in job_ids] == ["running"] * 3


def test_declared_scan_beyond_the_site_is_refused_unless_it_has_tasks(create_model):
    model = create_disk_model(create_model, 40 * MIB)
    with pytest.raises(JobRefusedError, match=r"needs 600 MB/s .* 329 MB/s from east"):
        submit_scan(model, 0.35, worker_count=12)
    assert model.get_job(submit_scan(model, 0.35, worker_count=None)).worker_count == 6
    submit_scan(model, 0.35, worker_count=12, files_per_task=1)


def test_mounted_scan_is_told_the_rate_that_its_mount_delivers(create_model):
    model = create_disk_model(create_model, 1000 * MIB)
    job_id = submit_scan(model, 0.08, command=("scan", "{files}"), worker_count=1)
    [notice] = model.wait_for_state(job_id, "running").notices
    assert (notice.kind, notice.rate) == ("rate_reduced", 40e6) and "mount" in notice.reason


@pytest.mark.parametrize(("fraction", "is_remote"), [(0.5, True), (0.15, False)])
def test_mounted_scan_that_no_link_can_serve_keeps_waiting_for_local_space(create_model, fraction, is_remote):
    model = create_model({"a": 77, "b": 20}, default_link=LinkConditions(rate=500e6))
    model.run_job("/data/b", kind=JobKind.STAGE, site="west")
    model.wait_for_state(first_id := model.submit("/data/a", runtime=100), "running")
    spec = JobSpec(
        ("/data/b",), ("scan", "{files}"), site="east", worker_count=1, rate=50e6, time_limit=40, read_fraction=fraction
    )
    view = model.wait_for_state(model.submit_job(spec, 20, "demo").id, "completed")
    assert (view.started_at < model.get_job(first_id).started_at + 100) == is_remote


@pytest.mark.parametrize("fraction", [0, -1, 1.5, float("nan")])
def test_invalid_read_fraction_is_rejected(create_model, fraction):
    with pytest.raises(UsageError, match="invalid read fraction"):
        create_model({"a": 1}).submit("/data/a", read_fraction=fraction)


def test_tasks_of_a_scan_keep_waiting_for_local_space(create_model):
    model = create_model({"a": 77, "b": 4})
    model.run_job("/data/b", kind=JobKind.STAGE, site="west")
    first = model.wait_for_state(model.submit("/data/a", runtime=30), "running")
    view = model.run_job("/data/b", files_per_task=1, worker_count=2, runtime=2, time_limit=10, read_fraction=0.5)
    assert view.started_at > first.started_at + 30
