import pytest

from costage.model.errors import ConflictError, JobRefusedError, QuotaExceededError
from costage.model.jobs import JobSpec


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
