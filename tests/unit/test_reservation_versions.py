"""Which changes wake a job's readers and make them locate again. A job's width multiplies the cost of each."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from costage.agent.reservations import Reservations
from costage.model.jobs import Job, JobPlan, JobSpec, JobState, JobStatus, Notice, NoticeKind
from costage.model.state import ClusterState

PLAN = JobPlan(1, "east", 1e6, 1, 0.0, 0.0, source_rates={"east": 50e6}, disk_counts={"east": 2.0})
STATUS = JobStatus(1, JobState.RUNNING)


def apply_change(change, *, files_per_task=1):
    """Return whether `change` wakes the job's watchers, and whether it changes the reservation's version."""
    state = ClusterState()
    job = Job(1, "demo", JobSpec((), files_per_task=files_per_task), "east", 50, 1e6, 1.0, (1,), 0, 0.0)
    for record in (job, STATUS, PLAN):
        state.apply(record)
    tracker = Mock(list_notices=lambda job_id: state.job_statuses[job_id].notices)
    reservations = Reservations(Mock(get_link=lambda *sites: None), state, tracker)
    reservations.wakeups, version = Mock(), reservations.build_reservation(job).version
    state.sequence += 1
    state.apply(change)
    return reservations.wakeups.notify_key.called, reservations.build_reservation(job).version != version


@pytest.mark.parametrize(
    "change",
    [
        replace(STATUS, finished_tasks=b"\1"),
        replace(STATUS, reason_code="slots"),
        replace(PLAN, source_rates={"east": 49e6}, disk_counts={"east": 1.0}),
        replace(PLAN, estimated_start=5.0, start_deadline=9.0),
    ],
)
def test_progress_of_a_job_with_tasks_wakes_no_reader(change):
    assert apply_change(change) == (False, False)


@pytest.mark.parametrize(
    "change",
    [
        replace(STATUS, notices=(Notice(NoticeKind.WARNING, "worker_stopped", "stopped"),)),
        replace(STATUS, state=JobState.CANCELLED),
        replace(PLAN, source_rates={"east": 49e6, "west": 1e6}),
        replace(PLAN, remote_sources={1: "west"}),
        replace(PLAN, rate=0.5e6),
        replace(PLAN, link_factor=2.0),
    ],
)
def test_change_of_notices_sources_or_rate_reaches_the_readers(change):
    assert apply_change(change) == (True, True)


def test_source_rates_of_shares_reach_the_readers():
    assert apply_change(replace(PLAN, source_rates={"east": 49e6}), files_per_task=None) == (True, True)
