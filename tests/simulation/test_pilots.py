"""The real `Dispatcher` and `PilotSession`, under seeded breaks, duplicates, and restarts of both sides."""

import random
from collections import Counter, deque

import msgspec
import pytest

from costage.agent.compute import records
from costage.agent.compute.backends.base import PilotStatus
from costage.agent.compute.dispatcher import Dispatcher
from costage.model.errors import ConflictError, ProtocolError, UnavailableError
from costage.model.jobs import BackendWait, RevokePolicy, TaskGrant
from costage.model.tasks import decode_task_set, encode_task_set
from costage.protocol.api import pilot_api as api
from costage.worker.pilot.session import PilotSession

FAULT_STEP_COUNT, MAX_STEP_COUNT, STEPS_PER_TICK = 1500, 30_000, 20
NETWORK_FAULTS = ("break_connection", "duplicate_frame", "restart_agent", "start_duplicate_pilot", "change_grant")
LOSS_FAULTS = (*NETWORK_FAULTS, "kill_pilot", "drain_pilot", "freeze_pilot")


def copy_through_codec(value, value_type):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=value_type)


def build_log(index):
    return [b"%d.%d;" % (index, part) for part in range(index % 4)]


class Pilot:
    def __init__(self, world, rank, worker_indexes):
        self.world, self.rank, self.worker_indexes = world, rank, worker_indexes
        self.session = PilotSession("attempt", rank, str(world.random.random()))
        self.to_agent = self.to_pilot = None
        self.running, self.saves = {}, []
        self.is_frozen = self.has_exited = False

    def disconnect(self):
        self.to_agent = self.to_pilot = None
        if self.world.connections.get(self.rank) is self:
            del self.world.connections[self.rank]
            self.world.dispatcher.handle_disconnection(self.rank)

    def exit(self):
        self.has_exited = True
        self.disconnect()

    def exchange_frames(self):
        world, session = self.world, self.session
        try:
            if self.to_agent is None:
                world.dispatcher.handle_hello(session.build_hello())
                self.to_agent, self.to_pilot, world.connections[self.rank] = deque(), deque(), self
            if frame := session.take_frame():
                self.to_agent.append(copy_through_codec(frame, api.PilotFrame))
            while self.to_agent and world.random.random() < 0.7:
                world.dispatcher.handle_frame(self.rank, self.to_agent.popleft())
            while self.to_pilot and world.random.random() < 0.7:
                session.handle_frame(self.to_pilot.popleft())
                session.has_launch = True
        except UnavailableError:
            pass
        except (ConflictError, ProtocolError):
            self.exit()

    def run_workers(self):
        world, session = self.world, self.session
        for worker_index in self.worker_indexes:
            if worker_index not in self.running:
                if task := session.start_task(worker_index):
                    world.start_counts[task.index] += 1
                    self.running[worker_index] = task.index, deque(build_log(task.index))
            elif world.random.random() < 0.1:
                index, parts = self.running[worker_index]
                if parts:
                    session.add_event(api.LogWritten(index, "stdout", parts.popleft()))
                    continue
                del self.running[worker_index]
                session.add_event(api.TaskExited(index))
                self.saves.append((index, session.add_event(api.TaskSucceeded(index))))
        while self.saves and session.acknowledged_count >= self.saves[0][1]:
            index, _ = self.saves.pop(0)
            world.commit_task(index)
            session.add_event(api.TaskEnded(api.ShareResult(index)))
        has_work = self.running or self.saves or any(map(session.get_next_task, self.worker_indexes))
        is_done = not (has_work or session.expects_tasks())
        if is_done and session.add_event(api.PilotClosed([])) == session.acknowledged_count:
            self.exit()


class World:
    def __init__(self, seed, is_joint, holds_idle_slots, faults):
        self.random, self.faults = random.Random(seed), faults
        self.width = self.random.randint(1, 6)
        self.task_indexes = set(range(self.width if is_joint else self.random.randint(1, 40)))
        tasks, thread_counts = encode_task_set(self.task_indexes), dict.fromkeys(range(self.width), 1)
        self.opening = records.AttemptOpened(1, "", RevokePolicy.STOP, tasks, thread_counts, is_joint, holds_idle_slots)
        self.grant = TaskGrant(1, 1, self.width, tasks)
        self.journal, self.pilots = [], []
        self.start_counts, self.committed_indexes = Counter(), set()
        self.has_lost_records = False
        self.restart_agent()

    def restart_agent(self):
        self.dispatcher = Dispatcher(self.opening, copy_through_codec(self.journal, list[records.Record]))
        self.connections, self.unsaved_effects, self.requests = {}, None, []
        for pilot in self.pilots:
            pilot.disconnect()

    def restart_with_old_disk(self):
        del self.journal[self.random.randint(0, len(self.journal)) :]
        self.has_lost_records = True
        self.restart_agent()
        self.dispatcher.seal_attempt("the disk may be old")
        self.run_agent(must_save=True)

    def choose_pilot(self):
        return self.random.choice([pilot for pilot in self.pilots if not pilot.has_exited] or [Pilot(self, -1, ())])

    def break_connection(self):
        self.choose_pilot().disconnect()

    def duplicate_frame(self):
        pilot = self.choose_pilot()
        if frames := self.random.choice([pilot.to_agent, pilot.to_pilot]):
            frames.append(self.random.choice(frames))

    def start_duplicate_pilot(self):
        if (pilot := self.choose_pilot()).session.has_launch:
            self.pilots.append(Pilot(self, pilot.rank, pilot.worker_indexes))

    def change_grant(self):
        if not self.opening.has_joint_start:
            ready_tasks = encode_task_set(index for index in self.task_indexes if self.random.random() < 0.5)
            self.grant = TaskGrant(1, self.grant.version + 1, self.random.randint(0, self.width), ready_tasks)

    def kill_pilot(self):
        self.choose_pilot().exit()

    def drain_pilot(self):
        if (pilot := self.choose_pilot()).session.has_launch:
            pilot.session.drain_tasks()

    def freeze_pilot(self):
        pilot = self.choose_pilot()
        pilot.is_frozen = pilot.session.has_launch

    def read_log(self, index):
        events = (record.event for record in self.journal if isinstance(record, records.EventReceived))
        return [event.data for event in events if isinstance(event, api.LogWritten) and event.index == index]

    def commit_task(self, index):
        assert self.has_lost_records or self.read_log(index) == build_log(index)
        self.committed_indexes.add(index)

    def run_agent(self, must_save=False):
        """Inputs arrive, and the agent may crash, between a decision and its fsync."""
        dispatcher = self.dispatcher
        dispatcher.handle_grant(self.grant)
        if self.unsaved_effects is None:
            self.unsaved_effects = dispatcher.take_effects()
            held_count = dispatcher.build_progress().held_worker_count
            running_count = sum(len(pilot.running) for pilot in self.pilots if not pilot.has_exited)
            assert held_count is None or running_count <= held_count or self.has_lost_records
        if not must_save and self.random.random() < 0.5:
            return
        effects, self.unsaved_effects = self.unsaved_effects, None
        self.journal += effects.new_records
        for rank, frame in effects.frames.items():
            if pilot := self.connections.get(rank):
                indexes = [command.index for command in frame.commands if isinstance(command, api.AssignTask)]
                frame = msgspec.structs.replace(frame, tasks=tuple(api.Share(index, 1, []) for index in indexes))
                pilot.to_pilot.append(copy_through_codec(frame, api.AgentFrame))
        for pilot in self.pilots:
            if pilot.rank in effects.cancelled_ranks:
                pilot.exit()
        for request in effects.requests:
            count = len(request.worker_indexes)
            if self.random.random() < 0.2:
                count = 0 if self.opening.has_joint_start else self.random.randrange(count)
            # A submission whose reply was lost still starts its pilots.
            started_workers = request.worker_indexes[: count or self.random.randint(0, 1)]
            self.pilots += [Pilot(self, *each) for each in enumerate(started_workers, request.first_rank)]
            self.requests.append((request, count))

    def run_backend(self):
        if self.requests and self.random.random() < 0.3:
            request, count = self.requests.pop()
            deferral = BackendWait("pending", "limit") if count < len(request.worker_indexes) else None
            self.dispatcher.handle_submission(records.PilotsSubmitted(request.first_rank, count, "id"), deferral)
        for ranks in self.dispatcher.list_groups().values():
            for rank in ranks:
                has_process = any(pilot.rank == rank and not pilot.has_exited for pilot in self.pilots)
                if not has_process and self.random.random() < 0.2:
                    self.dispatcher.handle_status(rank, PilotStatus())

    def run_attempt(self):
        for step in range(MAX_STEP_COUNT):
            if step < FAULT_STEP_COUNT and self.random.random() < 0.05:
                getattr(self, self.random.choice(self.faults))()
            elif step == FAULT_STEP_COUNT:
                self.grant = TaskGrant(1, self.grant.version + 1, self.width, self.opening.tasks)
            for pilot in self.pilots:
                if not (pilot.has_exited or pilot.is_frozen):
                    if step % STEPS_PER_TICK == 0 and not pilot.session.is_closed:
                        pilot.session.record_usages([])
                    pilot.exchange_frames()
                    if not pilot.has_exited and pilot.session.has_launch:
                        pilot.run_workers()
            if step % STEPS_PER_TICK == 0:
                self.dispatcher.handle_tick()
            if any(notice.kind == "revoked" for notice in self.dispatcher.notices):
                self.dispatcher.kill_pilots()
            self.run_backend()
            self.run_agent()
            assert max(self.start_counts.values(), default=1) == 1
            if self.dispatcher.has_ended():
                return self.dispatcher.build_progress()
        raise AssertionError(f"the attempt has not ended after {MAX_STEP_COUNT} steps")


def check_attempts(is_joint, holds_idle_slots, faults, seed_count=60):
    for seed in range(1, seed_count + 1):
        world = World(seed, is_joint, holds_idle_slots, faults)
        progress = world.run_attempt()
        assert decode_task_set(progress.finished_tasks) <= world.committed_indexes, seed
        assert world.has_lost_records or not any(pilot.running for pilot in world.pilots if not pilot.has_exited), seed
        yield world, decode_task_set(progress.finished_tasks)


each_job_kind = pytest.mark.parametrize("is_joint", [False, True], ids=["tasks", "shares"])
each_backend = pytest.mark.parametrize("holds_idle_slots", [False, True], ids=["local", "slurm"])


@each_job_kind
@each_backend
def test_every_task_finishes_once_while_no_pilot_is_lost(is_joint, holds_idle_slots):
    for world, finished_indexes in check_attempts(is_joint, holds_idle_slots, NETWORK_FAULTS):
        assert finished_indexes == world.task_indexes
        assert all(world.read_log(index) == build_log(index) for index in finished_indexes)


@each_job_kind
@each_backend
@pytest.mark.parametrize("faults", [LOSS_FAULTS, (*LOSS_FAULTS, "restart_with_old_disk")], ids=["losses", "old_disks"])
def test_no_task_starts_twice_and_the_attempt_ends(is_joint, holds_idle_slots, faults):
    results = list(check_attempts(is_joint, holds_idle_slots, faults))
    assert {finished_indexes == world.task_indexes for world, finished_indexes in results} == {False, True}


def test_simulation_detects_an_old_journal_that_is_not_sealed(monkeypatch):
    monkeypatch.setattr(Dispatcher, "seal_attempt", lambda *_: None)
    with pytest.raises(AssertionError):
        list(check_attempts(False, True, ("restart_with_old_disk",)))
