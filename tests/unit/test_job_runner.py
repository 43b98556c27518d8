"""What an agent does at its start with attempts that its disk does not know, or not fully."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from costage.agent.compute import runner
from costage.agent.compute.attempt_store import AttemptStore
from costage.agent.compute.supervisors import TASK_JOB_HANDLE
from costage.agent.compute.tracker import Attempt
from costage.model.errors import UsageError
from costage.model.jobs import Job, JobPlan, JobSpec, JobState, JobStatus, RevokePolicy
from costage.model.state import ClusterState
from costage.protocol.service_api import JobReport
from costage.worker.job_directory import JobDirectory


@pytest.fixture
def backend(monkeypatch):
    backend = AsyncMock()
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


def run_agent_until(directory, state, condition, *, had_old_disk=False, launch_workers=None):
    async def run_agent():
        follower = Mock(state=state, had_old_disk=had_old_disk, has_caught_up=AsyncMock())
        process = Mock(site="east", data_directory=directory)
        job_runner = runner.JobRunner(Mock(), directory, process, follower, Mock(), Mock(), Mock())
        job_runner._launch_workers, job_runner.issue_job_token = launch_workers, Mock(return_value="token")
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
def test_attempt_without_a_handle_is_launched_only_from_a_current_disk(tmp_path, backend, has_record, had_old_disk):
    record = Attempt(1, 0, 0.0, RevokePolicy.STOP, (0,)) if has_record else None
    state = prepare_agent(tmp_path, JobStatus(1, JobState.RUNNING), record)
    launch_workers = AsyncMock(side_effect=UsageError("no account"))
    [report] = run_agent_until(
        tmp_path,
        state,
        lambda job_runner: any(report.state.is_final for report in job_runner.reports),
        had_old_disk=had_old_disk,
        launch_workers=launch_workers,
    )
    assert (launch_workers.call_count, report.reason_code) == (
        (0, "workers_lost") if had_old_disk else (1, "launch_failed")
    )


@pytest.mark.parametrize("ranks", [[None], [0, 3]], ids=["shares", "tasks"])
def test_supervisors_of_an_unknown_attempt_are_killed_until_they_end(tmp_path, backend, monkeypatch, ranks):
    async def wait_for_exit(supervisor):
        while sum(call.args[0].rank == supervisor.rank for call in backend.kill_job.call_args_list) < 2:
            await asyncio.sleep(0.01)

    (directory := JobDirectory(tmp_path / "jobs/1-0-0")).run_path.mkdir(parents=True)
    directory.launch_path.touch()
    directory.handle_path.write_text(TASK_JOB_HANDLE)
    for rank in ranks:
        JobDirectory(directory.path, rank).handle_path.write_text("7")
    backend.wait_for_exit = wait_for_exit
    monkeypatch.setattr(runner, "KILL_DELAY", 0.01)
    run_agent_until(tmp_path, ClusterState(), lambda _: not directory.launch_path.exists())
    kill_counts = Counter(call.args[0].rank for call in backend.kill_job.call_args_list)
    assert sorted(kill_counts) == ranks and min(kill_counts.values()) >= 2


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize(("retry_id", "expected_state"), [("first", "completed"), ("after a restore", "failed")])
def test_results_count_only_for_the_retry_that_produced_them(tmp_path, backend, has_record, retry_id, expected_state):
    (directory := JobDirectory(tmp_path / "jobs/1-1-0")).run_path.mkdir(parents=True)
    directory.handle_path.write_text("7")
    directory.retry_id_path.write_text("first")
    directory.get_results_path(0).write_text('{"index": 0}\n')
    outcome = JobReport(1, 1, JobState.COMPLETED)
    record = Attempt(1, 1, 0.0, RevokePolicy.STOP, (0,), outcome=outcome, retry_id="first") if has_record else None
    state = prepare_agent(tmp_path, JobStatus(1, JobState.RUNNING, attempt=1, retry_id=retry_id), record)
    backend.configure_mock(
        progress_interval=60, get_wait=Mock(return_value=None), **{"wait_for_exit.return_value": None}
    )
    launch_workers = AsyncMock(side_effect=UsageError("no account"))
    [report] = run_agent_until(
        tmp_path,
        state,
        lambda job_runner: any(report.state.is_final and report.retry_id == retry_id for report in job_runner.reports),
        launch_workers=launch_workers,
    )
    assert (report.state, launch_workers.called) == (expected_state, expected_state == "failed")
