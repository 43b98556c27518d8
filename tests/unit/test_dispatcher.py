"""The handing out of tasks: by the agent to its pilots, and by each pilot to its workers."""

import pytest

from costage.agent.compute import records
from costage.agent.compute.backends.base import Interruption, PilotStatus
from costage.agent.compute.dispatcher import (
    CONNECTION_TICK_COUNT,
    MAX_FAILED_START_COUNT,
    MAX_MISSED_HEARTBEAT_COUNT,
    Dispatcher,
)
from costage.model.errors import ConflictError, ProtocolError
from costage.model.jobs import BackendWait, JobState, RevokePolicy, TaskGrant
from costage.model.tasks import decode_task_set, encode_task_set
from costage.protocol.api import pilot_api as api
from costage.worker.pilot.session import PilotSession

TASK_COUNT = 200
PENDING_WAIT = BackendWait("pending", "Resources")


class Attempt:
    """A dispatcher with a backend that accepts every pilot, and with connections that deliver at once."""

    def __init__(self, width, *, holds_idle_slots=True, is_joint=False, policy="stop", ready_indexes=None):
        tasks = encode_task_set(range(width if is_joint else TASK_COUNT))
        thread_counts = dict.fromkeys(range(width), 1)
        self.opening = records.AttemptOpened(
            1, "", RevokePolicy(policy), tasks, thread_counts, is_joint, holds_idle_slots
        )
        self.dispatcher, self.journal = Dispatcher(self.opening), []
        self.sessions, self.requested_ranks, self.cancelled_ranks = {}, [], []
        self.grant = TaskGrant(1, 0, 0, b"")
        self.set_grant(width, ready_indexes)

    def set_grant(self, width, ready_indexes=None):
        ready_tasks = self.opening.tasks if ready_indexes is None else encode_task_set(ready_indexes)
        self.grant = TaskGrant(1, self.grant.version + 1, width, ready_tasks)
        self.deliver_messages()

    def deliver_messages(self):
        dispatcher = self.dispatcher
        dispatcher.handle_grant(self.grant)
        while True:
            for rank, session in self.sessions.items():
                if frame := session.take_frame():
                    dispatcher.handle_frame(rank, frame)
            effects = dispatcher.take_effects()
            self.journal += effects.new_records
            self.cancelled_ranks += effects.cancelled_ranks
            for request in effects.requests:
                self.requested_ranks += range(request.first_rank, request.first_rank + len(request.worker_indexes))
                dispatcher.handle_submission(
                    records.PilotsSubmitted(request.first_rank, len(request.worker_indexes), "7")
                )
            for rank, frame in effects.frames.items():
                tasks = tuple(api.Share(index, 1, []) for index in range(TASK_COUNT))
                self.sessions[rank].handle_frame(
                    api.AgentFrame(frame.event_count, frame.first_index, frame.commands, tasks)
                )
            if not (effects.frames or effects.requests):
                return

    def join_pilots(self, *ranks):
        for rank in ranks:
            self.sessions[rank] = PilotSession("attempt", rank, f"instance {rank}")
            self.dispatcher.handle_hello(self.sessions[rank].build_hello())
        self.deliver_messages()

    def restart_agent(self):
        self.dispatcher = Dispatcher(self.opening, self.journal)
        for session in self.sessions.values():
            self.dispatcher.handle_hello(session.build_hello())
        self.deliver_messages()

    def start_task(self, rank, worker_index):
        task = self.sessions[rank].start_task(worker_index)
        self.deliver_messages()
        return task and task.index

    def finish_task(self, rank, index):
        self.sessions[rank].add_event(api.TaskExited(index))
        self.sessions[rank].add_event(api.TaskEnded(api.ShareResult(index)))
        self.deliver_messages()

    def end_pilot(self, rank, interruption=None, error=""):
        self.sessions.pop(rank, None)
        self.dispatcher.handle_status(rank, PilotStatus(None, interruption, error))
        self.deliver_messages()

    def advance_ticks(self, count, reporting_ranks=(), **options):
        for _ in range(count):
            for rank in reporting_ranks:
                self.sessions[rank].record_usages([])
            self.deliver_messages()
            self.dispatcher.handle_tick(**options)
        self.deliver_messages()

    def get_held_count(self):
        progress = self.dispatcher.build_progress()
        assert progress.grant_version == self.grant.version
        return progress.held_worker_count

    def list_notices(self):
        return [(notice.kind, notice.reason_code) for notice in self.dispatcher.notices]


def test_workers_know_distinct_next_tasks_and_start_them_without_a_message():
    (attempt := Attempt(2)).join_pilots(0, 1)
    sessions = attempt.sessions.items()
    assert [[session.start_task(rank).index for _ in range(2)] for rank, session in sessions] == [[0, 2], [1, 3]]


def test_worker_waits_for_the_width_and_takes_over_another_workers_next_task():
    attempt = Attempt(2, holds_idle_slots=False, ready_indexes=[])
    attempt.set_grant(1, [7, 9])
    attempt.join_pilots(0)
    assert (attempt.start_task(0, 0), attempt.start_task(0, 1), attempt.sessions[0].get_next_task(0).index) == (
        7,
        None,
        9,
    )
    attempt.set_grant(2, [7, 9])
    assert (attempt.start_task(0, 1), attempt.sessions[0].get_next_task(0)) == (9, None)


def test_narrowed_job_holds_its_running_tasks_and_starts_none_until_it_fits():
    (attempt := Attempt(4, holds_idle_slots=False)).join_pilots(0)
    assert [attempt.start_task(0, index) for index in range(4)] == [0, 1, 2, 3]
    attempt.set_grant(1)
    for index in (2, 0, 3):
        assert attempt.get_held_count() > 1
        attempt.finish_task(0, index)
        assert attempt.start_task(0, index) is None
    assert attempt.get_held_count() == 1 and attempt.sessions[0].get_next_task(1).index == 4


def test_separate_pilots_follow_the_ready_tasks_and_never_exceed_the_width():
    attempt = Attempt(4, ready_indexes=[0, 1, 2])
    assert attempt.requested_ranks == [0, 1, 2]
    attempt.join_pilots(0, 1)
    assert [attempt.start_task(rank, rank) for rank in (0, 1)] == [0, 1]
    attempt.set_grant(1, [0, 1])
    attempt.finish_task(0, 0)
    assert [session.expects_tasks() for session in attempt.sessions.values()] == [False, True]
    assert (attempt.cancelled_ranks, attempt.get_held_count()) == ([2], 3)
    attempt.set_grant(3)
    assert attempt.requested_ranks == [0, 1, 2]
    attempt.end_pilot(2)
    assert attempt.requested_ranks == [0, 1, 2, 3] and attempt.dispatcher.get_thread_counts(3) == {2: 1}


def test_next_task_of_a_lost_pilot_is_left_to_the_next_attempt():
    (attempt := Attempt(1)).join_pilots(0)
    attempt.start_task(0, 0)
    attempt.end_pilot(0)
    attempt.restart_agent()
    attempt.join_pilots(1)
    assert decode_task_set(attempt.dispatcher.build_progress().exited_tasks) == {0, 1}
    assert attempt.start_task(1, 0) == 2


def test_replacement_pilot_is_told_to_end_after_the_last_task():
    (attempt := Attempt(1, holds_idle_slots=False)).join_pilots(0)
    attempt.start_task(0, 0)
    attempt.end_pilot(0)
    attempt.join_pilots(1)
    for index in range(2, TASK_COUNT):
        assert attempt.sessions[1].expects_tasks() == (index < TASK_COUNT - 1)
        attempt.finish_task(1, attempt.start_task(1, 0))
    attempt.end_pilot(1)
    assert attempt.dispatcher.has_ended() and attempt.requested_ranks == [0, 1]


@pytest.mark.parametrize("is_joint", [False, True])
def test_job_ends_after_repeated_failed_starts_with_their_cause(is_joint):
    attempt = Attempt(5, is_joint=is_joint)
    for _ in range(MAX_FAILED_START_COUNT):
        assert not attempt.dispatcher.has_ended()
        for rank in attempt.requested_ranks[-5:]:
            attempt.dispatcher.handle_status(rank, PilotStatus(error="/opt/python does not exist on the compute node"))
        attempt.deliver_messages()
    assert attempt.dispatcher.has_ended() and "/opt/python does not" in attempt.dispatcher.get_interruption().reason


def test_lost_pilots_that_had_started_a_task_are_no_failed_starts_after_a_restart():
    width = 2 * MAX_FAILED_START_COUNT
    attempt = Attempt(width, ready_indexes=[])
    for rank in range(width):  # Each pilot has a submission of its own.
        attempt.set_grant(width, range(rank + 1))
        attempt.join_pilots(rank)
        assert attempt.start_task(rank, rank) == rank
    attempt.advance_ticks(1)  # A start is in the journal by the next tick.
    attempt.sessions.clear()
    attempt.restart_agent()
    for rank in range(width):
        attempt.end_pilot(rank)
    attempt.set_grant(width)
    assert attempt.requested_ranks == list(range(2 * width)) and not attempt.dispatcher.has_ended()


def test_deferred_submissions_delay_the_job_with_their_reason_and_never_end_it():
    dispatcher, deferral = Dispatcher(Attempt(2).opening), BackendWait("pending", "AssocMaxSubmitJobLimit")
    dispatcher.handle_grant(TaskGrant(1, 1, 2, encode_task_set([0, 1])))
    request_count = 0
    for _ in range(1000):
        for request in dispatcher.take_effects().requests:
            dispatcher.handle_submission(records.PilotsSubmitted(request.first_rank, 0), deferral)
            request_count += 1
        dispatcher.handle_tick()
        assert not dispatcher.has_ended() and dispatcher.build_progress().backend_wait == deferral
    assert 100 <= request_count < 110
    dispatcher.handle_grant(TaskGrant(1, 2, 0, b""))
    assert dispatcher.build_progress().backend_wait == BackendWait(), "a job without ready tasks needs no pilot"


def test_job_runs_as_soon_as_one_pilot_has_joined_whatever_the_backend_has_last_said():
    attempt = Attempt(2)
    for wait in (PENDING_WAIT, BackendWait()):
        attempt.dispatcher.handle_status(0, PilotStatus(wait))
        assert attempt.dispatcher.build_progress().backend_wait.reason_code == "pending"
    attempt.join_pilots(1)
    attempt.dispatcher.handle_status(1, PilotStatus(PENDING_WAIT))
    assert attempt.dispatcher.build_progress().backend_wait == BackendWait()


def test_shares_wait_for_a_pilot_that_the_backend_has_pending():
    (attempt := Attempt(2, is_joint=True)).join_pilots(0)
    attempt.dispatcher.handle_status(1, PilotStatus(PENDING_WAIT))
    attempt.advance_ticks(1000, [0])
    assert attempt.start_task(0, 0) is None and attempt.dispatcher.build_progress().backend_wait == PENDING_WAIT
    attempt.join_pilots(1)
    assert [attempt.start_task(rank, rank) for rank in range(2)] == [0, 1]
    assert attempt.dispatcher.build_progress().backend_wait == BackendWait()


def test_shares_start_together():
    (attempt := Attempt(3, is_joint=True)).join_pilots(0, 2)
    assert attempt.start_task(0, 0) is None
    attempt.join_pilots(1)
    assert [attempt.start_task(rank, rank) for rank in range(3)] == [0, 1, 2]


def test_second_process_with_one_rank_is_refused_also_after_a_restart():
    (attempt := Attempt(1)).join_pilots(0)
    attempt.restart_agent()
    with pytest.raises(ConflictError):
        attempt.dispatcher.handle_hello(PilotSession("attempt", 0, "requeued").build_hello())
    assert attempt.start_task(0, 0) == 0


@pytest.mark.parametrize("event", [api.TaskStarted(1), api.TaskEnded(api.ShareResult(0)), api.TaskExited(-1)])
def test_report_on_a_task_that_the_pilot_does_not_run_counts_for_nothing(event):
    (attempt := Attempt(2)).join_pilots(0, 1)
    with pytest.raises(ProtocolError):
        attempt.dispatcher.handle_frame(0, api.PilotFrame(0, [event]))
    attempt.deliver_messages()
    assert attempt.cancelled_ranks == [0] and not attempt.dispatcher.tasks.finished


@pytest.mark.parametrize(("is_joint", "expected"), [(True, ("revoked", [])), (False, ("warning", [1]))])
def test_only_a_pilot_that_is_silent_before_its_closing_gets_a_notice(is_joint, expected):
    (attempt := Attempt(3, is_joint=is_joint)).join_pilots(0, 1, 2)
    attempt.sessions[0].add_event(api.PilotClosed([]))
    attempt.advance_ticks(1, [1, 2])
    attempt.advance_ticks(MAX_MISSED_HEARTBEAT_COUNT - 1, [2])
    assert not attempt.list_notices()
    attempt.advance_ticks(1, [2])
    assert (attempt.list_notices(), attempt.cancelled_ranks) == ([(expected[0], "unresponsive")], expected[1])


def test_isolation_or_restart_of_the_agent_is_not_silence_of_its_pilots():
    (attempt := Attempt(1, is_joint=True)).join_pilots(0)
    attempt.advance_ticks(1, [0])
    attempt.advance_ticks(100, is_isolated=True)
    attempt.advance_ticks(CONNECTION_TICK_COUNT)
    assert not attempt.list_notices()
    attempt.sessions.clear()
    attempt.restart_agent()
    attempt.advance_ticks(CONNECTION_TICK_COUNT)
    assert not attempt.list_notices()
    attempt.advance_ticks(1)
    assert attempt.list_notices() == [("revoked", "unresponsive")]


def start_two_tasks(policy="stop"):
    (attempt := Attempt(2, policy=policy)).join_pilots(0, 1)
    assert [attempt.start_task(rank, rank) for rank in range(2)] == [0, 1]
    return attempt


@pytest.mark.parametrize(
    ("state", "reason_code", "policy", "expected"),
    [
        ("cancelled", "cancelled", "stop", (True, [], True)),
        ("revoked", "preempted", "stop", (True, [], True)),
        ("revoked", "time_limit", "stop", (True, [], True)),
        ("revoked", "preempted", "requeue", (True, [("warning", "preempted")], False)),
        ("failed", "out_of_memory", "stop", (True, [("warning", "out_of_memory")], False)),
        ("failed", "node_failure", "stop", (False, [], False)),
    ],
)
def test_interruption_of_one_worker(state, reason_code, policy, expected):
    (attempt := start_two_tasks(policy)).end_pilot(0, interruption := Interruption(JobState(state), reason_code, ""))
    for _ in range(2):
        is_decisive = attempt.dispatcher.get_interruption() == interruption
        assert (is_decisive, attempt.list_notices(), attempt.sessions[1].is_stopping) == expected
        attempt.restart_agent()


def test_suspension_of_one_worker_gives_one_notice():
    attempt = start_two_tasks()
    for _ in range(2 * CONNECTION_TICK_COUNT):
        attempt.dispatcher.handle_status(0, PilotStatus(BackendWait("suspended", "")))
        attempt.advance_ticks(1, [1])
    assert (attempt.list_notices(), attempt.cancelled_ranks) == ([("warning", "suspended")], [])


def test_agents_own_cancellation_does_not_cancel_the_job_after_a_restart():
    (attempt := start_two_tasks()).advance_ticks(CONNECTION_TICK_COUNT + 1, [1])
    del attempt.sessions[0]
    attempt.restart_agent()
    assert attempt.cancelled_ranks == [0, 0]
    attempt.end_pilot(0, Interruption(JobState.CANCELLED, "cancelled", ""))
    assert not attempt.dispatcher.get_interruption() and not attempt.sessions[1].is_stopping


def test_share_that_has_ended_causes_no_queries_while_its_allocation_runs():
    (attempt := Attempt(2, is_joint=True)).join_pilots(0, 1)
    for rank, expected in [(0, False), (1, True)]:
        attempt.sessions[rank].add_event(api.PilotClosed([]))
        attempt.deliver_messages()
        attempt.dispatcher.handle_disconnection(rank)
        assert attempt.dispatcher.handle_tick() == expected
