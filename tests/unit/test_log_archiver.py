"""Which replies of the broker wait for the log archive."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from costage.broker.recovery import log_archiver
from costage.model.errors import UnavailableError
from costage.model.jobs import JobState, JobStatus
from costage.model.records import ArchiveStatus
from costage.model.state import ClusterState
from costage.protocol.api.admin_api import SetBan
from costage.protocol.api.job_api import GetJob, ListJobs
from costage.protocol.api.service_api import AgentReport
from costage.protocol.api.store_api import Position
from costage.protocol.api.user_api import RemoveOutput

COMPLETED, RUNNING = Mock(id=1, state=JobState.COMPLETED), Mock(id=3, state=JobState.RUNNING)
WITH_OUTPUTS = Mock(id=2, state=JobState.COMPLETED)


@pytest.fixture
def archiver():
    """Delta 2 ends two jobs, and delta 3 is the latest."""
    state, writer = ClusterState(), Mock()
    archiver = log_archiver.LogArchiver(Mock(state=state), writer, None, b"key", Mock(), list)
    archiver._planner = Mock(list_lagging_sites=lambda sequence: ["west"])
    for job_id, globs in [(1, ()), (2, ("*.txt",))]:
        state.jobs[job_id] = SimpleNamespace(spec=Mock(output_globs=globs, optional_output_globs=()))
        state.apply(JobStatus(job_id, JobState.COMPLETED, ended_at=5.0))
    for sequence, changes in enumerate([[], list(state.job_statuses.values()), []], 1):
        writer.delta_listener(Position(), Position(1, sequence), b"", changes)
    return archiver


@pytest.mark.parametrize(
    ("request_", "reply", "archived_sequence", "stored_sequence", "is_waiting"),
    [
        (RemoveOutput("/outputs/ada/a"), None, 2, 3, True),
        (RemoveOutput("/outputs/ada/a"), None, 3, 3, False),
        (SetBan("ada", ""), None, 2, 2, True),
        (SetBan("ada", ""), None, 2, 3, False),
        (GetJob("1"), COMPLETED, 1, 1, True),
        (ListJobs(), [RUNNING, COMPLETED], 1, 1, True),
        (GetJob("1"), COMPLETED, 2, 2, False),
        (GetJob("1"), COMPLETED, 1, 2, False),
        (GetJob("2"), WITH_OUTPUTS, 1, 3, True),
        (GetJob("2"), WITH_OUTPUTS, 2, 2, False),
        (GetJob("1"), RUNNING, 0, 0, False),
        (AgentReport("east", 0), None, 0, 0, False),
    ],
)
async def test_reply_waits_for_what_it_acknowledges(
    archiver, request_, reply, archived_sequence, stored_sequence, is_waiting
):
    archiver._planner.configure_mock(archived_sequence=archived_sequence, stored_sequence=stored_sequence)
    task = asyncio.create_task(archiver.wait_for_archive(request_, reply))
    await asyncio.sleep(0)
    assert task.done() != is_waiting
    archiver._planner.configure_mock(archived_sequence=3, stored_sequence=3)
    archiver._notify_waiters()
    await task


@pytest.mark.parametrize(("request_", "reply"), [(GetJob("1"), COMPLETED), (SetBan("ada", ""), None)])
async def test_timeout_acknowledges_nothing(archiver, monkeypatch, request_, reply):
    monkeypatch.setattr(log_archiver, "_REPLY_TIMEOUT", 0)
    archiver._planner.configure_mock(archived_sequence=0, stored_sequence=0)
    with pytest.raises(UnavailableError, match="not yet durable: the block servers of west"):
        await archiver.wait_for_archive(request_, reply)


async def test_later_term_reports_an_archived_completion_without_a_second_site(archiver):
    plan, state = archiver._planner, archiver._state
    plan.configure_mock(archived_sequence=1, status=ArchiveStatus(), plan_status=lambda now: ArchiveStatus())
    archiver.apply_changes = lambda changes: state.apply(*changes)
    archiver._update_status(plan, 0)
    assert not state.archive_status.completed_until
    plan.archived_sequence = 2
    archiver._update_status(plan, 0)
    successor = log_archiver.LogArchiver(Mock(state=state), writer := Mock(), None, b"key", Mock(), list)
    successor._planner = Mock(archived_sequence=0, stored_sequence=4)
    writer.delta_listener(Position(), Position(2, 4), b"", [])
    await successor.wait_for_archive(GetJob("2"), WITH_OUTPUTS)
