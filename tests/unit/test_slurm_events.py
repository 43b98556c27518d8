"""What Slurm's events mean for a job with tasks, whose workers are Slurm jobs of their own."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from costage.agent.compute import slurm
from costage.agent.compute.backend import describe_launch_error
from costage.agent.compute.supervisors import TaskSupervisors
from costage.agent.compute.tracker import Attempt
from costage.model.errors import UnavailableError
from costage.model.jobs import TASKS_LOST_CODE, JobState, RevokePolicy, TaskGrant
from costage.model.tasks import encode_task_set
from costage.worker.job_directory import JobDirectory
from costage.worker.report import Progress, write_report


class FakeSlurmBackend(slurm.SlurmBackend):
    progress_interval = 0.01

    def __init__(self, states):
        super().__init__(slurm.SlurmOptions(job_directory="/jobs", partition="costage"))
        self.states = states

    async def _run_command(self, *arguments):
        if "--state=PENDING" not in arguments:
            rank = int(arguments[1].rpartition(".")[2])
            self.states[rank] = "CANCELLED" if self.states[rank] == "RUNNING" else self.states[rank]
        return ""

    async def _fetch_state(self, directory, slurm_id):
        return self.states[directory.rank], "None", False

    async def _wait_for_change(self, *_):
        await asyncio.sleep(0.01)


@pytest.fixture
def directory(tmp_path):
    """Two supervisors run one task each."""
    (directory := JobDirectory(tmp_path)).run_path.mkdir()
    for rank in range(2):
        JobDirectory(tmp_path, rank).handle_path.write_text(str(rank))
        write_report(directory.get_progress_path(rank), Progress(encode_task_set([rank])))
    return directory


def follow_job(directory, states, policy=RevokePolicy.STOP):
    """Return the interruption, the codes of the notices, and whether the second worker was left running."""

    async def run_supervisors():
        backend, grant = FakeSlurmBackend(dict(enumerate(states))), TaskGrant(1, 0, 2, encode_task_set([0, 1]))
        attempt = Attempt(1, 0, 0.0, policy, (0, 1), max_width=2)
        supervisors = TaskSupervisors(backend, directory, attempt, lambda: grant, lambda: 1.0, AsyncMock(), True)
        exit_task = asyncio.create_task(supervisors.wait_for_exit(Mock()))
        async with asyncio.timeout(60):
            while 0 in supervisors._pool.supervisors and not (states[0] == "SUSPENDED" and len(backend._waits) == 2):
                await asyncio.sleep(0.01)
            codes = [notice.reason_code for notice in await supervisors.read_notices()]
            is_running, backend.states = backend.states[1] == "RUNNING", dict.fromkeys([0, 1], "COMPLETED")
            interruption = await exit_task
        return interruption and (interruption.state, interruption.reason_code), codes, is_running

    return asyncio.run(run_supervisors())


@pytest.mark.parametrize(
    ("state", "policy", "expected"),
    [
        ("CANCELLED", "stop", ((JobState.CANCELLED, "cancelled"), [], False)),
        ("PREEMPTED", "stop", ((JobState.REVOKED, "preempted"), [], False)),
        ("TIMEOUT", "stop", ((JobState.REVOKED, "time_limit"), [], False)),
        ("PREEMPTED", "requeue", ((JobState.REVOKED, "preempted"), ["preempted"], True)),
        ("OUT_OF_MEMORY", "stop", ((JobState.FAILED, "out_of_memory"), ["out_of_memory"], True)),
        ("NODE_FAIL", "stop", (None, [], True)),
        ("SUSPENDED", "stop", (None, ["suspended"], True)),
    ],
)
def test_event_of_one_worker(directory, state, policy, expected):
    assert follow_job(directory, [state, "RUNNING"], RevokePolicy(policy)) == expected


def test_agents_own_cancellation_does_not_cancel_the_job_after_a_restart(directory):
    asyncio.run(FakeSlurmBackend({0: "RUNNING"}).kill_job(JobDirectory(directory.path, 0)))
    assert follow_job(directory, ["CANCELLED", "RUNNING"]) == (None, [], True)


@pytest.mark.parametrize(
    ("message", "expected_code"),
    [("Unable to contact slurm controller", TASKS_LOST_CODE), ("Invalid account", "launch_failed")],
)
def test_launch_in_an_outage_of_the_controller_requeues_the_job(directory, message, expected_code):
    backend = FakeSlurmBackend({})
    backend._controller_timeout, backend._run_command = -1, AsyncMock(side_effect=UnavailableError(message))
    with pytest.raises(UnavailableError) as error_info:
        asyncio.run(backend.start_supervisors(directory, Mock(), Mock()))
    assert describe_launch_error(error_info.value).reason_code == expected_code
