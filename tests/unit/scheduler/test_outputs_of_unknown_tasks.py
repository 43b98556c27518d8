"""Any task may have saved an output without a `task_index`, as all those of release 0.1 are."""

import pytest

from costage.model.errors import TaskOverwriteError
from costage.model.tasks import list_unfinished_tasks
from costage.protocol.api.user_api import RemoveOutput, RenameOutput
from tests.unit.scheduler.test_task_outputs import (  # noqa: F401
    ROOT,
    Attempt,
    append_as_tasks,
    call_as_user,
    list_names,
    model,
)


@pytest.fixture
def attempt(model):  # noqa: F811
    return Attempt(model)


def list_running_tasks(attempt):
    return list_unfinished_tasks(attempt.model.state.jobs[1], attempt.model.state.job_statuses[1])


@pytest.mark.parametrize(
    ("name", "expected_indexes", "expected_names"),
    [("1/part", [0, 1], []), ("1/2024/part", [0, 1], []), ("1/1/part", [1], ["1/0/part"])],
)
def test_retry_keeps_no_output_that_the_failed_task_may_have_saved(attempt, name, expected_indexes, expected_names):
    attempt.save_file("1/0/part")
    attempt.save_file(name)
    assert list_running_tasks(attempt.retry_tasks(1)) == expected_indexes
    assert [each for each in list_names(attempt.model) if each.startswith("1/")] == expected_names


def test_rerun_appends_to_the_data_of_an_unknown_task_only_after_a_rename(attempt):
    append_as_tasks(attempt, "rows", None, None)
    attempt = attempt.retry_tasks(1)
    with pytest.raises(TaskOverwriteError, match="twice"):
        append_as_tasks(attempt, "rows", 1)
    call_as_user(attempt).call(RenameOutput(f"{ROOT}/rows", f"{ROOT}/old", False))
    attempt = attempt.retry_tasks(1)
    assert list_running_tasks(attempt) == [0, 1]
    append_as_tasks(attempt, "rows", None, 1)


@pytest.mark.parametrize(("name", "expected_indexes"), [("1/part", [0, 1]), ("1/0/part", [0, 1]), ("1/1/part", [1])])
def test_retry_replaces_a_removed_output_of_an_unknown_task(attempt, name, expected_indexes):
    attempt.save_file(name)
    call_as_user(attempt).call(RemoveOutput(f"{ROOT}/{name}"))
    assert list_running_tasks(attempt.retry_tasks(1)) == expected_indexes
