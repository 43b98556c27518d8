"""The values of `after`."""

from unittest.mock import Mock

import pytest

from costage.client.job_spec import build_job_spec
from costage.client.jobs import Job
from costage.model.errors import UsageError
from costage.model.jobs import JobKind


def test_after_takes_jobs_ids_and_names():
    def get_references(after):
        return build_job_spec(JobKind.STAGE, "/data", after=after).after

    job = Job(Mock(), Mock(id=7))
    assert [get_references(after) for after in (None, job, [job, 8, "skim"])] == [(), ("7",), ("7", "8", "skim")]
    with pytest.raises(UsageError, match=r"after=1\.5"):
        get_references(1.5)
