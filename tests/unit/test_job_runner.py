"""What an agent does at its start with attempts that its disk does not know, or not fully."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from costage.agent.compute import journal, records, runner
from costage.agent.compute.attempt_run import AttemptRun
from costage.agent.compute.attempt_store import AttemptStore
from costage.agent.compute.backends.base import PilotStatus
from costage.agent.compute.directories import AttemptDirectory
from costage.agent.compute.dispatcher import Effects
from costage.agent.compute.logs import LogSource, read_logs
from costage.agent.compute.tracker import Attempt
from costage.model.errors import UsageError
from costage.model.jobs import Job, JobPlan, JobSpec, JobState, JobStatus, RevokePolicy
from costage.model.state import ClusterState
from costage.model.tasks import encode_task_set
from costage.protocol.api import pilot_api as api
from costage.protocol.api.job_api import LogCursor, ReadLogs
from costage.protocol.api.service_api import JobReport


@pytest.fixture
def backend(monkeypatch):
    async def watch_pilots(path, group, ranks, handle_status):
        while not backend.cancel_pilots.called:
            await asyncio.sleep(0.01)
        for rank in ranks:
            handle_status(rank, PilotStatus())

    backend = Mock(run_forever=AsyncMock(), watch_pilots=watch_pilots)
    monkeypatch.setattr(runner, "ClientFileCache", Mock())
    monkeypatch.setattr(runner, "create_backend", lambda site: (backend, None))
    monkeypatch.setattr(runner, "Reservations", Mock())
    return backend


def prepare_agent(directory, status, record):
    """Save the agent's `record`, and return a state in which job 1 runs at its site."""
    state, store = ClusterState(), AttemptStore(directory / "attempts-v1.sqlite")
    state.jobs[1] = Job(1, "demo", JobSpec(()), "east", 1, 1.0, 1.0, (1,), 0, 0.0)
    state.job_statuses[1] = status
    state.job_plans[1] = Mock(JobPlan, job_id=1, site="east", attempt=status.attempt)
    store.mark_initialized()
    store.save_records({1: record})
    return state


def run_agent_until(directory, state, condition, *, had_old_disk=False, launch_attempt=None):
    async def run_agent():
        follower = Mock(state=state, had_old_disk=had_old_disk, has_caught_up=AsyncMock())
        process = Mock(site="east", data_directory=directory)
        job_runner = runner.JobRunner(
            Mock(grace_period=60, agents=()), directory, process, follower, Mock(), Mock(), Mock()
        )
        job_runner._launch_attempt, job_runner.issue_job_token = launch_attempt, Mock(return_value="token")
        task = asyncio.create_task(job_runner.run_forever())
        async with asyncio.timeout(60):
            while not condition(job_runner) and not task.done():
                await asyncio.sleep(0.01)
        if task.done():
            task.result()
        task.cancel()
        return job_runner.reports

    return asyncio.run(run_agent())


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize("had_old_disk", [False, True])
def test_attempt_without_a_journal_is_launched_only_from_a_current_disk(tmp_path, backend, has_record, had_old_disk):
    record = Attempt(1, 0, 0.0, RevokePolicy.STOP, (0,)) if has_record else None
    state = prepare_agent(tmp_path, JobStatus(1, JobState.RUNNING), record)
    launch_attempt = AsyncMock(side_effect=UsageError("no account"))
    [report] = run_agent_until(
        tmp_path,
        state,
        lambda job_runner: any(report.state.is_final for report in job_runner.reports),
        had_old_disk=had_old_disk,
        launch_attempt=launch_attempt,
    )
    assert (launch_attempt.call_count, report.reason_code) == (
        (0, "workers_lost") if had_old_disk else (1, "launch_failed")
    )


def write_journal(path, later_records, *, retry_id="", task_count=1, is_joint=True):
    """Each task has a worker with its index, and a submitted pilot."""
    indexes = range(task_count)
    tasks, thread_counts = encode_task_set(indexes), dict.fromkeys(indexes, 1)
    first_records = [
        records.AttemptOpened(1, retry_id, RevokePolicy.STOP, tasks, thread_counts, is_joint, True),
        records.PilotsRequested(0, tuple((index,) for index in indexes)),
        records.PilotsSubmitted(0, task_count, "7"),
    ]
    path.mkdir(parents=True)
    (directory := AttemptDirectory(path)).journal_path.write_bytes(
        journal.encode_records(first_records + later_records)
    )
    return directory


FINISHED_RECORDS = [
    records.CommandIssued(0, api.AssignTask(0, 0)),
    *(records.EventReceived(0, event) for event in (api.TaskStarted(0), api.TaskEnded(api.ShareResult(0)))),
    records.PilotEnded(0, None, ""),
]


@pytest.mark.parametrize("is_joint", [True, False], ids=["shares", "tasks"])
def test_pilots_of_an_unknown_attempt_are_cancelled(tmp_path, backend, is_joint):
    directory = write_journal(tmp_path / "jobs/1-0-0", [], task_count=2, is_joint=is_joint)
    directory.launch_path.touch()
    run_agent_until(tmp_path, ClusterState(), lambda _: not directory.launch_path.exists())
    assert backend.cancel_pilots.call_args.args[1] == [0, 1]


@pytest.mark.parametrize("had_old_disk", [False, True])
def test_journal_on_an_old_disk_is_sealed(tmp_path, backend, had_old_disk):
    directory = write_journal(tmp_path / "jobs/1-0-0", [])
    state = prepare_agent(tmp_path, JobStatus(1, JobState.RUNNING), Attempt(1, 0, 0.0, RevokePolicy.STOP, (0,)))
    run_agent_until(
        tmp_path, state, lambda each: any(report.state.is_final for report in each.reports), had_old_disk=had_old_disk
    )
    record_types = {type(record) for record, _ in journal.iterate_records(directory.journal_path)}
    assert (records.AttemptSealed in record_types) == had_old_disk


@pytest.mark.parametrize("name", ["handle", "journal"], ids=["release_0_3", "damaged"])
def test_attempt_without_a_readable_journal_is_not_launched_again(tmp_path, backend, name):
    (path := tmp_path / "jobs/1-0-0/run").mkdir(parents=True)
    (results_path := path / "0.results").touch()
    (path.parent / name).write_bytes(b"7" * 100)
    state = prepare_agent(tmp_path, JobStatus(1, JobState.RUNNING), Attempt(1, 0, 0.0, RevokePolicy.STOP, (0,)))
    [report] = run_agent_until(tmp_path, state, lambda each: any(report.state.is_final for report in each.reports))
    assert (report.reason_code, report.has_seen_exit) == ("workers_lost", False)
    assert results_path.exists() == (name == "journal"), "its removal stops a supervisor of release 0.3"


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize(("retry_id", "expected_state"), [("first", "completed"), ("after a restore", "failed")])
def test_results_count_only_for_the_retry_that_produced_them(tmp_path, backend, has_record, retry_id, expected_state):
    write_journal(tmp_path / "jobs/1-1-0", FINISHED_RECORDS, retry_id="first")
    outcome = JobReport(1, 1, JobState.COMPLETED)
    record = Attempt(1, 1, 0.0, RevokePolicy.STOP, (0,), outcome=outcome, retry_id="first") if has_record else None
    state = prepare_agent(tmp_path, JobStatus(1, JobState.RUNNING, attempt=1, retry_id=retry_id), record)
    launch_attempt = AsyncMock(side_effect=UsageError("no account"))
    [report] = run_agent_until(
        tmp_path,
        state,
        lambda job_runner: any(report.state.is_final and report.retry_id == retry_id for report in job_runner.reports),
        launch_attempt=launch_attempt,
    )
    assert (report.state, launch_attempt.called) == (expected_state, expected_state == "failed")


def test_logs_of_a_running_attempt_include_the_success_that_selects_them(tmp_path):
    """A job whose tasks have all committed can complete before its pilots have exited."""
    events = api.TaskStarted(0), api.LogWritten(0, "stdout", b"result")
    later_records = [FINISHED_RECORDS[0], *(records.EventReceived(0, event) for event in events)]
    run = AttemptRun(directory := write_journal(tmp_path / "1-0-0", later_records), Mock(), Mock())
    asyncio.run(run._save_records(Effects([records.EventReceived(0, api.TaskSucceeded(0))])))
    logs = read_logs({0: LogSource(directory, run.log_size)}, ReadLogs(1, LogCursor()), False, {0: 0})
    assert [chunk.data for chunk in logs.chunks] == [b"result"]
