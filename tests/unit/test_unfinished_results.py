"""Which jobs without files refuse a glob over several jobs."""

import pytest

from costage.client.job_spec import build_job_spec
from costage.model.jobs import Job, JobKind, JobState, JobStatus
from costage.model.state import ClusterState
from costage.store.names.job_outputs import JobOutputs


@pytest.mark.parametrize(("state", "expected_ids"), [(JobState.QUEUED, []), (JobState.FAILED, [2])])
def test_dependent_job_counts_once_it_has_failed(state, expected_ids):
    job = Job(2, "demo", build_job_spec(JobKind.COMPUTE, "/data", ["true"]), "east", 1, 1, 1, (), 0, 0, after_ids=(1,))
    outputs = JobOutputs(ClusterState(), lambda job_id: (job, JobStatus(2, state)), lambda directory: iter(()))
    assert [result.job_id for result in outputs.iterate_unfinished_results("demo", "*", [2])] == expected_ids
