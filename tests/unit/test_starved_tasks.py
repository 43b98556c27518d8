"""When the agent gives up a job whose tasks starve."""

import pytest

from costage.agent.compute.tracker import Attempt, JobTracker, StopWorkers
from costage.model.jobs import JobState, Notice, NoticeKind, RevokePolicy
from costage.model.state import ClusterState
from costage.protocol.api.pilot_api import ShareResult


def create_tracker(task_count, max_width):
    attempt = Attempt(1, 0, 0.0, RevokePolicy.STOP, tuple(range(task_count)), max_width=max_width)
    return JobTracker("east", ClusterState(), [attempt])


@pytest.mark.parametrize(("task_count", "max_width", "expected_count"), [(3, 0, 3), (100, 2, 4), (100, 40, 42)])
def test_job_is_revoked_once_no_task_gets_its_rate(task_count, max_width, expected_count):
    tracker = create_tracker(task_count, max_width)
    for index in range(expected_count):
        assert not any(isinstance(command, StopWorkers) for command in tracker.take_effects().commands)
        for _ in range(2):  # The supervisor and the task's client both report it.
            tracker.handle_notice(1, Notice(NoticeKind.TASK_REVOKED, "starved", "waited 10 s", 1e6, index))
    assert [type(command) for command in tracker.take_effects().commands] == [StopWorkers]
    assert tracker.list_notices(1)[-1].kind is NoticeKind.REVOKED


@pytest.mark.parametrize("max_width", [0, 2])
@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        (("starved", "", "starved"), (JobState.REVOKED, "tasks_lost")),
        (("starved", "starved", "starved"), (JobState.REVOKED, "starved")),
        (("starved", "", "worker_failed"), (JobState.FAILED, "worker_failed")),
    ],
)
def test_job_queues_again_for_starved_tasks_if_another_has_finished(max_width, codes, expected):
    tracker = create_tracker(3, max_width)
    tracker.handle_exit(1, [ShareResult(index, code, code) for index, code in enumerate(codes)])
    [report] = tracker.take_effects().reports
    assert (report.state, report.reason_code) == expected
