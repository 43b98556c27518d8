"""The leader commits only what every follower can decode, and keeps its lease while it computes."""

import asyncio
import contextlib
import time
from unittest.mock import AsyncMock, Mock

import pytest

from costage.broker.leader.core_runner import CoreRunner
from costage.broker.leader.heartbeats import HeartbeatSender
from costage.model.errors import IntegrityError, SupersededError
from costage.model.identity import Identity
from costage.model.records import RecallCompletion
from costage.model.state import Delta
from costage.protocol.api.user_api import RemoveOutput
from costage.protocol.rpc.conditions import Revision
from costage.store.codec import encode_value
from costage.store.log import deltas as log
from costage.store.log.writer import LogWriter


async def test_undecodable_delta_fails_without_a_transaction():
    writer = LogWriter(None, log.LoggedState(), log.LogStatus(), "b", 1)
    with pytest.raises(IntegrityError, match="Expected `int`, got `bool`"):
        await writer.commit_changes([RecallCompletion(True, 1.0)], 0.0)


def test_boolean_width_of_an_earlier_release_loads_from_deltas_and_pages():
    grant = {"type": "TaskGrant", "job_id": 1, "version": 2, "width": True, "ready_tasks": b""}
    entry = encode_value(log.LogEntry(log.Position().digest, Delta(1, 1, 0.0, [grant])))
    pages = {"TaskGrant/000000000000": encode_value([grant | {"job_id": 2}])}
    grants = log.load_image(log.Image(log.Checkpoint(), pages, [entry])).state.task_grants
    assert [repr(grant.width) for grant in grants.values()] == ["1", "1"]


async def test_heartbeats_continue_while_the_event_loop_computes_but_not_while_it_is_blocked():
    writer = Mock(lease_deadline=0.0, renew_lease=AsyncMock(return_value=None))
    task = asyncio.create_task(HeartbeatSender(writer, contextlib.nullcontext, lambda: 1, Mock()).run_forever())
    await asyncio.sleep(0)
    deadline = time.monotonic() + 20
    while writer.renew_lease.await_count < 4:
        assert time.monotonic() < deadline
    time.sleep(6 * log.HEARTBEAT_INTERVAL)
    task.cancel()
    assert writer.renew_lease.await_count <= 6


def test_late_request_is_superseded_before_it_shortens_the_deadline_of_a_delta():
    core = Mock(context=Mock(changes=[]))
    runner, request = CoreRunner(core, Mock(), Mock(), lambda: 125.0), RemoveOutput("/outputs/demo/a")
    request.condition.renew(Revision(1, 100.0))
    with pytest.raises(SupersededError):
        runner._call_core(Identity("demo"), request)
    request.condition.renew(Revision(1, 120.0))
    assert runner._call_core(Identity("demo"), request) is core.receive_request.return_value
    core.receive_request.assert_called_once()
