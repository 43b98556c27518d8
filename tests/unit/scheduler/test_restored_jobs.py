"""Jobs after a restore. Only release 0.3 has stored `has_lost_inputs` and `last_lost_attempt`."""

import pytest
from msgspec.structs import replace

from costage.broker.jobs.repetitions import check_repetition
from costage.model.errors import ConflictError
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.records import DiscardedResult, StateSource
from costage.protocol.api.job_api import RetryJob
from costage.store import backup
from costage.store.log.deltas import LoggedState


@pytest.fixture
def model(create_model):
    return create_model({"a": 1})


def test_job_whose_inputs_a_restore_has_lost_is_neither_retried_nor_repeated(model):
    model.run_job("/data/a")
    job, status = model.state.jobs[1], model.state.job_statuses[1]
    arguments = model.core.context, Identity(job.user), replace(job.spec, **job.submitted_options), job
    assert "no new job" in check_repetition(*arguments, status)
    with pytest.raises(ConflictError, match="the restored backup lacks"):
        check_repetition(*arguments, replace(status, has_lost_inputs=True))
    model.core.context.apply(replace(status, state=JobState.FAILED, has_lost_inputs=True))
    with pytest.raises(ConflictError, match="submit it again"):
        model.call(RetryJob("1"), Identity(job.user))


def test_retry_after_a_restore_repeats_no_attempt_number(model):
    model.run_job("/data/a")
    status = replace(model.state.job_statuses[1], state=JobState.FAILED, finished_tasks=b"", last_lost_attempt=1)
    model.core.context.apply(status)
    assert model.call(RetryJob("1"), Identity(model.state.jobs[1].user)).attempt == 2


@pytest.mark.parametrize("source", [StateSource.BACKUP, StateSource.UNCONFIRMED])
def test_restore_fails_unfinished_jobs_and_only_a_backup_alone_ends_exclusions(model, source):
    model.wait_for_state(model.submit("/data/a", runtime=1000), "running")
    (state := (logged := LoggedState()).state).replace_with(model.state)
    state.apply(DiscardedResult(1, 0, state.time))
    restore = backup._Restore(logged, None, may_replace=False)
    restore.source = source
    restore.forget_unfinished_work()
    assert (state.job_statuses[1].state, state.job_statuses[1].reason_code, state.job_plans) == (
        "failed",
        "restored",
        {},
    )
    assert bool(state.discarded_results) == (source is StateSource.UNCONFIRMED)
