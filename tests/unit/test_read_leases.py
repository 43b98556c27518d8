"""The agent's shell of read leases, on a real state. tests/simulation/test_read_leases.py has the protocol."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from costage.agent.read_leases import ReadLeases
from costage.model.errors import PathNotFoundError
from costage.model.jobs import TaskCompletion
from costage.model.records import Output, Removal, SharedPaths, UserPolicy
from costage.model.state import ClusterState
from costage.protocol.api.read_lease_api import ReadLease
from costage.protocol.api.store_api import Position
from costage.store.read_leases import holder
from costage.store.read_leases.scopes import find_changed_path

PATH = "/outputs/ada/7/result"


class Agent:
    def __init__(self):
        self.visible_position, self.has_reply = Position(1, 1), asyncio.Event()
        self.follower = SimpleNamespace(
            state=ClusterState(),
            logged=SimpleNamespace(position=Position(1, 1)),
            listeners=[],
            namespace=Mock(get_stale_kinds=set),
            is_etcd_reachable=True,
            synchronize=AsyncMock(),
        )
        self.leases = ReadLeases(self.follower, SimpleNamespace(call=self._renew_lease))

    async def _renew_lease(self, request, timeout):
        self.has_reply.set()
        return ReadLease(3600.0, Position(1, 1), self.visible_position)

    async def wait_for_replies(self, count):
        for _ in range(count):
            self.has_reply.clear()
            await self.has_reply.wait()


@contextlib.asynccontextmanager
async def run_agent():
    task = asyncio.create_task((agent := Agent()).leases.run_forever())
    await agent.leases.confirm_state([PATH], 1)
    await agent.wait_for_replies(1)
    yield agent
    task.cancel()


@pytest.mark.parametrize(
    ("path", "is_etcd_reachable", "reads_etcd"),
    [
        ("/outputs/ada/other", True, False),
        ("/outputs/bob/7", True, True),
        ("/outputs", True, True),
        (PATH, False, True),
    ],
)
async def test_lease_covers_one_user_while_etcd_is_reachable(path, is_etcd_reachable, reads_etcd):
    async with run_agent() as agent:
        agent.follower.synchronize.reset_mock()
        agent.follower.is_etcd_reachable = is_etcd_reachable
        await agent.leases.confirm_state([path], 1)
        assert agent.follower.synchronize.called == reads_etcd


async def test_error_that_reveals_a_removal_waits_until_the_broker_calls_it_visible(monkeypatch):
    async def deny_path(path):
        async with agent.leases.hold_answer([path]):
            raise PathNotFoundError(path)

    monkeypatch.setattr(holder, "CLOCK_RATE_MARGIN", 3600)
    async with run_agent() as agent:
        agent.follower.state.apply(Removal("Output", PATH))
        agent.follower.logged.position = Position(1, 2)
        held_lookup = asyncio.create_task(deny_path("/outputs/ada/7"))
        with pytest.raises(PathNotFoundError):
            await deny_path("/outputs/ada/8")
        await agent.wait_for_replies(3)
        assert not held_lookup.done()
        agent.visible_position = Position(1, 2)
        with pytest.raises(PathNotFoundError):
            await held_lookup


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (Output(PATH, 1, 1, 1, "adler32:00000001", "ada", 0.0), PATH),
        (Removal("Output", PATH), PATH),
        (TaskCompletion(7, 0), "/outputs/ada/7"),
        (Removal("JobStatus", 8), "/outputs"),
        (SharedPaths("user bob", (PATH,)), "/"),
        (Removal("SharedPaths", "user bob"), "/"),
        (UserPolicy("ada"), None),
    ],
)
def test_changed_path(change, expected):
    (state := ClusterState()).jobs[7] = SimpleNamespace(user="ada", job_id=7)
    assert find_changed_path(state, change) == expected
