"""What a restore keeps of the jobs that were submitted after its backup."""

import copy
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.model.jobs import JobState
from costage.model.records import Removal
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.model.state import ClusterState
from costage.store import backup
from costage.store.codec import encode_value
from costage.store.restored_outputs import keep_present_outputs


@pytest.fixture
def states(create_model):
    model, restored, present = create_model({"a": 1}), ClusterState(), ClusterState()
    restored.replace_with(model.state)
    model.run_job("/data/a")
    present.replace_with(model.state)
    for state in (restored, present):
        state.apply(CatalogSegment("files", 0, 1))
    return restored, present


@pytest.mark.parametrize("has_inputs", [False, True])
@pytest.mark.parametrize(("state", "expected"), [("running", "failed"), ("cancelled", "cancelled")])
def test_later_job_stays_unless_its_file_ids_may_be_reused(states, state, expected, has_inputs):
    restored, present = states
    (status,) = present.job_statuses.values()
    present.apply(replace(status, state=JobState(state)))
    if not has_inputs:
        restored.segments.clear()
    keep_present_outputs(restored, present)
    assert [each.state for each in restored.job_statuses.values()] == [expected] * has_inputs


async def test_later_job_in_a_segment_stays(states, monkeypatch):
    restored, present = states
    (job,), (status,), expected = present.jobs.values(), present.job_statuses.values(), copy.copy(present.jobs)
    for change in (
        Removal("JobStatus", job.job_id),
        Removal("Job", job.job_id),
        CatalogSegment("later", 0, 0, kind=SegmentKind.JOBS),
    ):
        present.apply(change)
    monkeypatch.setattr(
        backup, "fetch_segment", mock.AsyncMock(return_value=encode_value(Segment(jobs=((job, status),))))
    )
    await backup.load_later_jobs(None, restored, present)
    keep_present_outputs(restored, present)
    assert restored.jobs == expected
