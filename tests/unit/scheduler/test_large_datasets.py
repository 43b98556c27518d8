import pytest

from costage.model.errors import ConflictError, JobRefusedError, QuotaExceededError
from costage.model.jobs import JobKind, JobSpec
from costage.testbed.topology import Server, Site, Tape


def test_jobs_keep_no_copy_of_a_long_file_list(create_model):
    model, paths = create_model({"a": 200}), tuple(f"/data/a/{index:04d}" for index in range(200))
    first, second = (model.state.jobs[model.submit(paths, name=name, files_per_task=1)] for name in "ab")
    assert len(first.spec.dataset) == 1 and first.file_ids is second.file_ids
    assert model.get_job(first.job_id).dataset.startswith("/data/a/0000 and 199 more")
    assert model.submit(paths, name="a", files_per_task=1) == first.job_id
    with pytest.raises(ConflictError, match="different dataset"):
        model.submit((*paths[:-1], "/data/missing"), name="a", files_per_task=1)


def test_script_past_the_argument_limit_is_refused(create_model):
    model = create_model({"a" * 200: 600})
    with pytest.raises(JobRefusedError, match="file_list"):
        model.submit_job(JobSpec(("/data",), ("sh", "-c", "cat {files}"), worker_count=1), 1.0, "demo")
    assert model.submit_job(JobSpec(("/data",), ("sh", "-c", "cat {files}"), files_per_task=9), 1.0, "demo").id == 1


def test_only_a_job_with_tasks_may_exceed_the_limit_of_files_that_are_staged_at_once(create_model):
    model = create_model({"a": 100_001})
    for fields, message in [({}, "staged at once"), ({"files_per_task": 1}, "raise --files-per-task to 2")]:
        with pytest.raises(QuotaExceededError, match=message):
            model.submit("/data/a", **fields)
    assert model.get_job(model.submit("/data/a", files_per_task=2)).task_count == 50_001


@pytest.fixture
def few_planned_files(monkeypatch):
    monkeypatch.setattr("costage.broker.jobs.bookings.PLANNED_FILE_COUNT", 40)


@pytest.mark.parametrize("has_failovers", [False, True])
def test_dataset_of_ten_times_the_caches_is_planned_in_parts(create_model, few_planned_files, has_failovers):
    servers = (Server(count=5, capacity=300 * 10**6),)
    sites = Site("archive", 0, ()), Site("east", 4, servers)
    model = create_model({"a": 60, "b": 60, "c": 60, "d": 60, "calibration": 1}, sites=sites, tape=Tape(drives=2))
    datasets = ("/data/a", "/data/b", "/data/c", "/data/d")
    job_id = model.submit(
        datasets, secondary=("/data/calibration",), files_per_task=2, worker_count=2, runtime=0.5, time_limit=1000
    )
    planned_counts, total_size = set(), model.get_job(job_id).total_size
    assert total_size > 10 * model.core.scheduler.cache.estimate_capacity("east")
    for second in range(600):
        if model.state.job_statuses[job_id].state.is_final:
            break
        if has_failovers and second % 13 == 12:
            model.restart_broker()
        model.advance(1)
        if booking := model.core.scheduler._table.bookings.get(job_id):
            planned_counts.add(len(booking.proposal.job_input.file_ids))
            view = model.get_job(job_id)
            assert second > 3 or view.recall_size > 0.8 * total_size > view.staged_size
    view = model.get_job(job_id)
    assert (view.state, view.attempt, view.completed_task_count) == ("completed", 0, 120)
    assert max(planned_counts) <= 41 and model.summarize_tape().amplification == 1


def test_cached_tasks_run_first_and_a_corrupt_file_ends_the_job_last(create_model, few_planned_files):
    model = create_model({"a": 100, "b": 10})
    model.run_job("/data/b", kind=JobKind.STAGE)
    for drive in model.drives.values():
        drive.corrupt_file_ids.add(0)
    job_id = model.submit("/data", files_per_task=1, worker_count=2, runtime=0.3, time_limit=1000)
    model.advance_until(lambda: job_id in model.runs and model.runs[job_id].exited)
    assert min(model.runs[job_id].exited) >= 100
    view = model.wait_for_state(job_id, "failed")
    assert (view.reason_code, view.completed_task_count) == ("recall_failed", 109)
