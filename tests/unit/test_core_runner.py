"""The broker plans while a commit is in flight, and still releases nothing before its own commit."""

import asyncio
from unittest.mock import Mock

import pytest

from costage.broker.context import BrokerContext
from costage.broker.leader import core_runner
from costage.broker.leader.core_runner import CoreRunner
from costage.model.records import RecallCompletion


class PlanningCore:
    """Each tick applies one change, until `remaining_count` is 0."""

    def __init__(self, remaining_count):
        self.context, self.scheduler = Mock(changes=[]), Mock(is_planning=True)
        self.remaining_count, self.error = remaining_count, None
        self.planned = asyncio.Event()

    def handle_tick(self, now):
        if self.error:
            self.planned.set()
            raise self.error
        if self.remaining_count:
            self.remaining_count -= 1
            self.context.changes.append(RecallCompletion(self.remaining_count, now))
        if not self.remaining_count:
            self.planned.set()

    def take_changes(self):
        changes, self.context.changes = self.context.changes, []
        return changes


class Commits:
    def __init__(self):
        self.started, self.permits = asyncio.Queue(), asyncio.Semaphore(0)

    async def commit_changes(self, changes, now, deadline):
        self.started.put_nowait([change.file_id for change in changes])
        await self.permits.acquire()


def start_runner(core):
    follower, commits = Mock(state=Mock(time=0.0, sequence=7), catalog=Mock(is_rebuilding=False)), Commits()
    runner = CoreRunner(core, follower, Mock(), lambda: 0.0)
    return runner, commits, asyncio.create_task(runner.run(commits.commit_changes))


@pytest.fixture(autouse=True)
def remove_time_limit(monkeypatch):
    monkeypatch.setattr(core_runner, "MAX_OVERLAP_TIME", 600)


async def test_round_continues_during_a_commit_and_its_changes_wait_for_the_next():
    runner, commits, task = start_runner(core := PlanningCore(3))
    async with asyncio.timeout(20):
        assert await commits.started.get() == [2]
        await core.planned.wait()
        reply = asyncio.create_task(runner.wait_for_commit())
        await asyncio.sleep(0)
        commits.permits.release()
        assert await commits.started.get() == [1, 0]
        assert not reply.done()
        runner.request_stop()
        commits.permits.release()
        await asyncio.gather(reply, task)


async def test_change_during_a_commit_has_the_sequence_of_the_following_delta():
    runner, commits, task = start_runner(core := PlanningCore(1))
    core.context.state = runner.follower.state
    await commits.started.get()
    assert BrokerContext.next_sequence.fget(core.context) == 9
    core.context.state.sequence = 8
    assert BrokerContext.next_sequence.fget(core.context) == 9
    runner.request_stop()
    commits.permits.release()
    await task


async def test_tick_that_fails_during_a_commit_ends_the_term_without_committing_its_changes():
    _, commits, task = start_runner(core := PlanningCore(10**6))
    async with asyncio.timeout(20):
        await commits.started.get()
        core.error = KeyError("a bug")
        await core.planned.wait()
        commits.permits.release()
        with pytest.raises(KeyError):
            await task
    assert commits.started.empty()


@pytest.mark.parametrize(("name", "limit", "tick_count"), [("MAX_BATCH_SIZE", 0, 2), ("MAX_OVERLAP_TIME", 0, 1)])
async def test_planning_stops_during_a_slow_commit(monkeypatch, name, limit, tick_count):
    monkeypatch.setattr(core_runner, name, limit)
    core = PlanningCore(10)
    runner = CoreRunner(core, Mock(), Mock(), lambda: 0.0)
    core.handle_tick(0)
    async with asyncio.timeout(20):
        await runner._plan_during_commit()
    assert core.remaining_count == 10 - tick_count
