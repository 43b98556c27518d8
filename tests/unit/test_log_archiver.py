"""Which replies of the broker wait for the log archive."""

import asyncio
from unittest.mock import Mock

import pytest

from costage.broker.recovery import log_archiver
from costage.model.errors import UnavailableError
from costage.model.jobs import JobState, JobStatus
from costage.model.state import ClusterState
from costage.protocol.admin_api import SetBan
from costage.protocol.job_api import GetJob, ListJobs
from costage.protocol.service_api import AgentReport
from costage.protocol.store_api import Position
from costage.protocol.user_api import RemoveOutput

COMPLETED, RUNNING = Mock(state=JobState.COMPLETED), Mock(state=JobState.RUNNING)


@pytest.fixture
def archiver():
    """Delta 2 ends a job, and delta 3 is the latest."""
    archiver = log_archiver.LogArchiver(Mock(state=ClusterState()), writer := Mock(), None, b"key", Mock(), list)
    archiver._planner = Mock(list_lagging_sites=lambda sequence: ["west"])
    for sequence, changes in enumerate([[], [JobStatus(1, JobState.COMPLETED)], []], 1):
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


async def test_timeout_fails_a_change_but_not_a_status(archiver, monkeypatch):
    monkeypatch.setattr(log_archiver, "_REPLY_TIMEOUT", 0)
    archiver._planner.configure_mock(archived_sequence=0, stored_sequence=0)
    await archiver.wait_for_archive(GetJob("1"), COMPLETED)
    with pytest.raises(UnavailableError, match="not yet durable: the block servers of west"):
        await archiver.wait_for_archive(SetBan("ada", ""), None)
