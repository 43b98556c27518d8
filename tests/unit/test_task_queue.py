"""The handing out of tasks: by the agent to its supervisors, and by each supervisor to its workers."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from costage.agent.compute.pool import MAX_FAILED_START_COUNT, SupervisorPool
from costage.model.jobs import TaskGrant
from costage.model.tasks import decode_task_set, encode_task_set
from costage.worker.job_directory import Assignments, JobDirectory, Launch, Share
from costage.worker.report import Progress
from costage.worker.task_queue import ProgressRecorder, TaskQueue

TASK_COUNT = 200
ALL_TASKS = encode_task_set(range(TASK_COUNT))


def build_progress(started, exited=(), version=1):
    return Progress(encode_task_set(started), encode_task_set(exited), b"", version)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "run").mkdir()
    return JobDirectory(tmp_path)


def create_queue(directory, rank):
    fields = {"command": (), "working_directory": "", "environment": {}, "job": None, "output_directory": ""}
    shares = [Share(index, 1, []) for index in range(TASK_COUNT)]
    launch = Launch(**fields, shares=shares, grace_period=0, worker_count=4, supervisor_width=2)
    return TaskQueue(directory, launch, rank, ProgressRecorder(directory.get_progress_path(rank)))


def assign_tasks(directory, queues, ready_indexes, widths):
    directory.assignments_path.write_bytes(
        msgspec.msgpack.encode(Assignments(1, encode_task_set(ready_indexes), widths))
    )
    for queue in queues:
        queue.load_assignments()


def test_each_task_starts_once_among_competing_supervisors(directory):
    def take_all(worker_index):
        queue, indexes = queues[worker_index // 2], []
        while tasks := queue.take_task(worker_index):
            indexes.append(tasks[0].index)
            queue.release_worker()
        return indexes

    queues = [create_queue(directory, rank) for rank in (0, 2)]
    assign_tasks(directory, queues, range(TASK_COUNT), {0: 2, 2: 2})
    with ThreadPoolExecutor(4) as executor:
        assert sorted(index for indexes in executor.map(take_all, range(4)) for index in indexes) == list(
            range(TASK_COUNT)
        )


def test_worker_waits_for_the_width_and_for_a_ready_task(directory):
    queue = create_queue(directory, 0)
    assign_tasks(directory, [queue], [7, 9], {0: 1})
    assert [task.index for task in queue.take_task(0)] == [7, 9]
    with ThreadPoolExecutor(1) as executor:
        for widths, expected in [({0: 2}, (Share(9, 1, []), None)), ({}, None)]:
            future = executor.submit(queue.take_task, 1)
            with pytest.raises(TimeoutError):
                future.result(0.1)
            assign_tasks(directory, [queue], [7, 9], widths)
            assert future.result(30) == expected
            queue.release_worker()


def test_supervisors_announce_distinct_next_tasks(directory):
    queues = [create_queue(directory, rank) for rank in (0, 2)]
    assign_tasks(directory, queues, range(6), {0: 1, 2: 1})
    assert [[task.index for task in queue.take_task(0)] for queue in queues] == [[0, 1], [2, 3]]


def test_shared_supervisor_holds_its_old_width_until_it_obeys_the_new_one():
    pool = SupervisorPool(ALL_TASKS, 8, holds_idle_slots=False)
    assert pool.apply_grant(TaskGrant(1, 1, 6, ALL_TASKS)) == [0]
    pool.handle_progress(0, build_progress(range(3)))
    assert pool.apply_grant(TaskGrant(1, 2, 1, ALL_TASKS)) == []
    for progress, expected_count in [
        (build_progress(range(3)), 6),
        (build_progress(range(4), version=2), 4),
        (build_progress(range(4), range(4), version=2), 1),
        (build_progress(range(TASK_COUNT), range(TASK_COUNT), version=2), 0),
    ]:
        pool.handle_progress(0, progress)
        assert (pool.build_progress().held_worker_count, pool.build_progress().grant_version) == (expected_count, 2)


def test_separate_supervisors_follow_the_ready_tasks_and_never_exceed_the_width():
    pool = SupervisorPool(ALL_TASKS, 4, holds_idle_slots=True)
    assert pool.apply_grant(TaskGrant(1, 1, 4, encode_task_set([0, 1, 2]))) == [0, 1, 2]
    for rank, progress in enumerate([build_progress([0], [0]), build_progress([1]), build_progress([2])]):
        pool.handle_progress(rank, progress)
    pool.apply_grant(TaskGrant(1, 2, 1, ALL_TASKS))
    assert (pool.assignments.widths, pool.build_progress().held_worker_count) == ({1: 1}, 3)
    assert pool.apply_grant(TaskGrant(1, 3, 3, ALL_TASKS)) == []
    pool.handle_exit(2)
    assert decode_task_set(pool.build_progress().exited_tasks) == {0, 2}
    assert pool.apply_grant(TaskGrant(1, 3, 3, ALL_TASKS)) == [4 + 2]


def test_job_ends_after_repeated_failed_starts_but_not_for_exits_before_a_restart():
    pool, grant = SupervisorPool(ALL_TASKS, 1, holds_idle_slots=True, ranks=range(10)), TaskGrant(1, 1, 1, ALL_TASKS)
    for rank in range(10):
        assert pool.apply_grant(grant) == []
        pool.handle_exit(rank)
    for rank in range(10, 10 + MAX_FAILED_START_COUNT):
        assert pool.apply_grant(grant) == [rank]
        pool.handle_exit(rank)
    assert pool.is_exhausted and pool.apply_grant(grant) == []


@pytest.mark.parametrize("is_claim_recorded", [False, True])
def test_replacement_supervisor_is_told_to_end_after_the_last_task(is_claim_recorded):
    pool, grant = SupervisorPool(ALL_TASKS, 2, holds_idle_slots=False), TaskGrant(1, 1, 2, ALL_TASKS)
    assert pool.apply_grant(grant) == [0]
    pool.handle_progress(0, build_progress(range(2 + is_claim_recorded)))
    pool.handle_exit(0, encode_task_set(range(3)))
    assert pool.apply_grant(grant) == [2]
    pool.handle_progress(2, build_progress(range(3, TASK_COUNT)))
    assert (pool.apply_grant(grant), pool.assignments.widths) == ([], {})
