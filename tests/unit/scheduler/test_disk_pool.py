"""Sequential readers take disk time from any site that has their files."""

import pytest

from costage.model.jobs import JobKind, JobSpec
from costage.testbed.topology import LinkConditions, Server, Site

RATE = 10e6
SITES = (
    Site("archive", 0, (Server(capacity=10**6),)),
    Site("east", 200, (Server(count=20, capacity=10**10, rate=400e6, disks_per_host=4),)),
    Site("west", 200, (Server(count=5, capacity=10**10, rate=400e6, disks_per_host=1),)),
)
WEST_READER_COUNT = 36
"""Its disks deliver 100 MB/s each, and 3.6 of them are bookable."""


@pytest.fixture
def create_pool(create_model):
    def create(link_rate=2e9, east_dataset="/data/a"):
        model = create_model({"a": 240}, sites=SITES, default_link=LinkConditions(rate=link_rate))
        model.sites["east"].disk_rate = model.sites["west"].disk_rate = 100e6
        model.run_job("/data/a", kind=JobKind.STAGE, site="west")
        model.run_job(east_dataset, kind=JobKind.STAGE)
        return model

    return create


def submit_reader(model, worker_count, disk_factor=1, *, files_per_task=None, user="demo", **fields):
    """Its workers read through the mount at `RATE`, so 20 of them take 60 s."""
    command = fields.pop("command", (f"read-{user}", "{files}"))
    fields = {"site": "west", "worker_count": worker_count, "rate": RATE, "time_limit": 3000 / worker_count} | fields
    spec = JobSpec(("/data/a",), command, files_per_task=files_per_task, **fields)
    job_id = model.submit_job(spec, 1, user).id
    profile = model.profiles[job_id]
    task_times = [size / RATE for size in profile.task_sizes]
    link_factor = disk_factor if "{files}" in command else 1
    model.profiles[job_id] = profile._replace(task_times=task_times, disk_factor=disk_factor, link_factor=link_factor)
    return job_id


def get_remote_rate(model, job_id):
    return model.state.job_plans[job_id].source_rates.get("east", 0)


def assert_jobs_hold_their_rate(model, *job_ids):
    for job_id in job_ids:
        assert not model.wait_for_state(job_id, "completed").notices
        assert not any(task.wait_time for task in model.runs[job_id].exited.values())


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_sequential_readers_leave_the_disks_to_a_scan_and_return(create_pool, files_per_task):
    model = create_pool()
    first_id = submit_reader(model, 12, files_per_task=files_per_task)
    model.advance(10)
    assert not get_remote_rate(model, first_id)
    scan_id = submit_reader(model, 8, 4, read_fraction=0.25, user="other")
    model.profiles[scan_id] = model.profiles[scan_id]._replace(task_times=[20] * 8, task_sizes=[20 * RATE] * 8)
    model.wait_for_state(scan_id, "running", timeout=2)
    model.advance(15)
    assert get_remote_rate(model, first_id) >= 8 * RATE and not get_remote_rate(model, scan_id)
    assert model.runs[first_id].count_workers() == 12
    model.wait_for_state(scan_id, "completed")
    model.advance_until(lambda: not get_remote_rate(model, first_id), timeout=15)
    assert_jobs_hold_their_rate(model, first_id, scan_id)


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_declared_sequential_job_starts_beside_a_scan_that_stays(create_pool, files_per_task):
    model = create_pool()
    model.wait_for_state(scan_id := submit_reader(model, 8, 4, read_fraction=0.25), "running")
    job_id = submit_reader(model, 20, read_fraction=1, files_per_task=files_per_task)
    model.advance(8)
    assert model.runs[job_id].count_workers() == 20 and not get_remote_rate(model, scan_id)
    assert_jobs_hold_their_rate(model, job_id, scan_id)


def test_task_job_is_wider_than_the_disks_of_its_site(create_pool):
    model = create_pool()
    job_id = submit_reader(model, 60, files_per_task=1, read_fraction=1)
    model.advance(12)
    assert model.runs[job_id].count_workers() == 60 > WEST_READER_COUNT
    assert_jobs_hold_their_rate(model, job_id)


def test_scan_with_tasks_is_no_wider_than_the_disks_of_its_site(create_pool):
    model = create_pool()
    job_id = submit_reader(model, 20, 4, files_per_task=1, read_fraction=0.25)
    model.advance(2)
    assert model.runs[job_id].count_workers() == WEST_READER_COUNT // 4
    assert_jobs_hold_their_rate(model, job_id)


@pytest.mark.parametrize(("link_rate", "east_dataset"), [(50e6, "/data/a"), (2e9, "/data/a/000*")])
def test_job_waits_if_the_link_or_the_files_are_missing(create_pool, link_rate, east_dataset):
    model = create_pool(link_rate, east_dataset)
    first_id = submit_reader(model, 20)
    model.advance(10)
    scan_id = submit_reader(model, 8, 4, read_fraction=0.25, user="other")
    model.advance(15)
    assert model.get_job(scan_id).reason_code == "disk_time" and get_remote_rate(model, first_id) <= link_rate
    assert_jobs_hold_their_rate(model, first_id, scan_id)


def test_guests_leave_the_disks_to_a_job_of_that_site(create_pool):
    model = create_pool()
    guest_id = submit_reader(model, 10, site="east", read_fraction=1)
    model.wait_for_state(scan_id := submit_reader(model, 28, 5, site="east", read_fraction=0.2), "running", timeout=2)
    assert model.state.job_plans[guest_id].source_rates["west"] >= 6 * RATE
    model.wait_for_state(other_id := submit_reader(model, 8, 4, read_fraction=0.25), "running", timeout=60)
    assert_jobs_hold_their_rate(model, guest_id, scan_id, other_id)


def test_readers_leave_a_site_that_loses_disks_and_a_link_that_congests(create_pool):
    model = create_pool()
    job_id = submit_reader(model, 30)
    model.advance(5)
    model.sites["west"].disk_speeds = {f"server-west-{index}": 0.7 for index in range(5)}
    model.advance_until(lambda: get_remote_rate(model, job_id), timeout=5)
    model.sites["west"].disk_speeds.clear()
    model.network.congestion["east", "west"] = 0.005
    model.advance_until(lambda: get_remote_rate(model, job_id) <= RATE, timeout=3)
    assert not model.wait_for_state(job_id, "completed").notices


def test_job_for_any_site_avoids_a_site_whose_disks_it_exceeds(create_pool):
    model = create_pool()
    model.wait_for_state(first_id := submit_reader(model, 30, 4, site="east"), "running")
    model.advance(10)
    job_id = submit_reader(model, 12, 4, site="any")
    assert model.wait_for_state(job_id, "running").site == "east"
    assert_jobs_hold_their_rate(model, first_id, job_id)


@pytest.mark.parametrize(("read_fraction", "min_delay"), [(0.25, 0), (None, 20)])
def test_vector_scan_reads_remotely_at_once_only_if_it_is_declared(create_pool, read_fraction, min_delay):
    model = create_pool()
    model.wait_for_state(first_id := submit_reader(model, 8, 4, read_fraction=0.25), "running")
    job_id = submit_reader(model, 10, 4, command=("scan",), read_fraction=read_fraction, time_limit=40)
    view = model.wait_for_state(job_id, "running")
    assert min_delay <= view.started_at - view.submitted_at < min_delay + 3 and get_remote_rate(model, job_id)
    assert not get_remote_rate(model, first_id)


def test_measured_scan_stays_at_its_site_however_long_it_is_narrowed(create_pool):
    model = create_pool()
    job_id = submit_reader(model, 40, 4, command=("scan",), files_per_task=1, time_limit=60)
    model.wait_for_state(job_id, "completed")
    assert not model.runs[job_id].has_remote_reads


def test_declared_mounted_scan_waits_for_the_disks_of_its_site(create_pool):
    model = create_pool()
    model.wait_for_state(submit_reader(model, 8, 4, read_fraction=0.25), "running")
    job_id = submit_reader(model, 4, 4, read_fraction=0.25, time_limit=40)
    model.advance(60)
    assert model.get_job(job_id).reason_code == "disk_time"


@pytest.mark.parametrize("files_per_task", [None, 10])
def test_unmeasured_job_waits_for_slow_fills_for_half_of_its_time_limit(create_model, files_per_task):
    model = create_model({"a": 240}, sites=SITES, default_link=LinkConditions(rate=2e9))
    model.sites["east"].disk_rate = model.sites["west"].disk_rate = 100e6
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.network.fill_rates["west"] = 2 * RATE
    job_id = submit_reader(model, 12, files_per_task=files_per_task, time_limit=140)
    model.advance(65)
    assert job_id not in model.runs or not model.runs[job_id].has_remote_reads
    model.wait_for_state(job_id, "completed", timeout=170)


def test_job_beyond_the_disks_of_its_site_does_not_wait_for_local_space(create_pool):
    model = create_pool()
    model.wait_for_state(submit_reader(model, 2, site="east"), "running")
    job_id = submit_reader(model, 20, 4, command=("scan",), read_fraction=0.25)
    model.wait_for_state(job_id, "running", timeout=2)
    assert_jobs_hold_their_rate(model, job_id)
