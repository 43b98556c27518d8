"""The agent acts only on what is in its journal, and a pilot commits only what the agent has acknowledged."""

import asyncio
import os
from unittest.mock import Mock

import msgspec
import pytest

from costage.agent.compute import journal, records
from costage.agent.compute.attempt_run import AttemptRun, PilotConnection
from costage.agent.compute.backends.base import PilotStatus, Submission
from costage.agent.compute.directories import AttemptDirectory
from costage.agent.compute.journal_copies import CopyStore, JournalCopier
from costage.model.jobs import RevokePolicy, TaskGrant
from costage.model.tasks import encode_task_set
from costage.protocol.api import pilot_api as api
from costage.worker.pilot.session import PilotSession
from costage.worker.supervisor import WorkerSupervisor

TASK_COUNT = 3
TASKS = encode_task_set(range(TASK_COUNT))
OPENING = records.AttemptOpened(1, "", RevokePolicy.STOP, TASKS, {0: 1}, False, True)
TIMEOUT = 60


class Agent:
    """A real `AttemptRun`. Its backend and its pilot record the journal that each effect finds on the disk."""

    def __init__(self, path, copier=None):
        self.directory = AttemptDirectory(path)
        self.requests, self.frames, self.cancellation = asyncio.Queue(), asyncio.Queue(), asyncio.Event()
        self.session = PilotSession("attempt", 0, "instance")
        self.connection = PilotConnection(0, False, self.receive_frame, Mock())
        owner = Mock(grace_period=TIMEOUT, start_pilots=self.start_pilots, get_token=str, is_isolated=bool)
        owner.configure_mock(get_grant=lambda: TaskGrant(1, 1, 1, TASKS), get_heartbeat_period=lambda: 1)
        owner.copier = copier or JournalCopier([], None)
        owner.get_client_files.return_value = owner.locate_tasks.return_value = None
        backend = Mock(watch_pilots=self.watch_pilots, cancel_pilots=lambda *_: self.cancellation.set())
        self.run = AttemptRun(self.directory, backend, owner)
        self.run.launch = Mock(tasks={index: api.Share(index, 1, []) for index in range(TASK_COUNT)})
        self.task = asyncio.create_task(self.run.run_pilots())

    def read_records(self, record_type):
        saved_records = (record for record, _ in journal.iterate_records(self.directory.journal_path))
        return [record for record in saved_records if isinstance(record, record_type)]

    async def start_pilots(self, launch, request, is_joint):
        self.requests.put_nowait((request, self.read_records(records.PilotsRequested)))
        return Submission(len(request.worker_indexes), "7")

    async def watch_pilots(self, path, group, ranks, handle_status):
        await self.cancellation.wait()
        for rank in ranks:
            handle_status(rank, PilotStatus())

    def receive_frame(self, data):
        self.session.handle_frame(frame := msgspec.msgpack.decode(data, type=api.AgentFrame))
        self.frames.put_nowait((frame, *map(self.read_records, (records.CommandIssued, records.EventReceived))))

    async def join_pilot(self):
        request, saved_requests = await self.requests.get()
        assert saved_requests == [request]
        self.run.add_connection(self.session.build_hello(), self.connection)
        await self.check_frame()

    async def check_frame(self):
        frame, saved_commands, saved_events = await self.frames.get()
        assert tuple(record.command for record in saved_commands[frame.first_index :]) == frame.commands
        assert len(saved_events) == frame.event_count

    def report_success(self):
        index = self.session.start_task(0).index
        self.session.add_event(api.LogWritten(index, "stdout", b"result"))
        event_count = self.session.add_event(api.TaskSucceeded(index))
        self.run.handle_frame(self.connection, self.session.take_frame(), 0)
        return event_count


@pytest.fixture
def journal_path(tmp_path, monkeypatch):
    monkeypatch.setattr(api, "HEARTBEAT_INTERVAL", 10.0 * TIMEOUT)
    (path := AttemptDirectory(tmp_path).journal_path).write_bytes(journal.encode_records([OPENING]))
    return path


async def test_submissions_tasks_and_acknowledgements_follow_their_records(journal_path):
    async with asyncio.timeout(TIMEOUT):
        await (agent := Agent(journal_path.parent)).join_pilot()
        event_count = agent.report_success()
        await agent.check_frame()
        assert agent.session.acknowledged_count == event_count
        agent.run.kill_pilots()
        await agent.task


@pytest.mark.parametrize("restarts_agent", [False, True])
async def test_success_is_acknowledged_once_another_site_has_the_standard_output(
    tmp_path, journal_path, restarts_agent
):
    async def send_request(address, request):
        has_request.set()
        await may_reply.wait()
        return store.save_parts(request.parts)

    (path := tmp_path / "1-0-0").mkdir()
    journal_path.rename(path / "journal")
    store, has_request, may_reply = CopyStore(tmp_path / "copies"), asyncio.Event(), asyncio.Event()
    copy_task = asyncio.create_task((copier := JournalCopier(["west"], send_request)).run_forever())
    async with asyncio.timeout(TIMEOUT):
        await (agent := Agent(path, copier)).join_pilot()
        event_count, session = agent.report_success(), agent.session
        await has_request.wait()
        if restarts_agent:
            agent.task.cancel()
            agent.connection.send_frame = Mock()
            (agent := Agent(path, copier)).session = session
            agent.run.add_connection(session.build_hello(), agent.connection)
            await agent.frames.get()
        assert session.acknowledged_count == 0
        may_reply.set()
        while session.acknowledged_count < event_count:
            await agent.frames.get()
        assert b"result" in (store.root / "1-0-0/journal").read_bytes()
        agent.run.kill_pilots()
        await agent.task
    copy_task.cancel()


@pytest.mark.parametrize("remove_records", [os.unlink, lambda path: os.truncate(path, 0)], ids=["removed", "truncated"])
async def test_loss_of_the_journal_ends_the_attempt_without_an_acknowledgement(journal_path, remove_records):
    async with asyncio.timeout(TIMEOUT):
        await (agent := Agent(journal_path.parent)).join_pilot()
        remove_records(journal_path)
        agent.report_success()
        await agent.task
    assert agent.cancellation.is_set() and not agent.session.acknowledged_count


async def test_journal_with_a_damaged_record_starts_no_pilot(journal_path):
    data = journal.encode_records([OPENING, records.PilotsRequested(0, ((0,),))])
    journal_path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    async with asyncio.timeout(TIMEOUT):
        await (agent := Agent(journal_path.parent)).task
    assert agent.requests.empty() and agent.read_records(records.AttemptSealed)


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_task_commits_only_after_the_agent_has_saved_its_success(tmp_path, is_acknowledged):
    def save_event(event):
        assert event == api.TaskSucceeded(0) and not local_task.commit.called
        return is_acknowledged

    supervisor, local_task = Mock(_is_closing=False, _directory=Mock(path=tmp_path)), Mock(notices=[])
    supervisor._link.save_event = save_event
    WorkerSupervisor._finish_task(supervisor, api.Share(0, 1, []), local_task, None)
    assert (local_task.commit.called, supervisor._abort_task.called) == (is_acknowledged, not is_acknowledged)
