"""Replies of Slurm that the cluster tests do not produce, from stub executables."""

import asyncio
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from costage.agent.compute.backends import batch, slurm
from costage.agent.compute.backends.base import Allocation, PilotGroup, PilotRequest

TICKET = '{"secret": "it\'s secret"}'


@pytest.fixture
def install_stub(tmp_path, monkeypatch):
    def install_stub(name, script):
        (path := tmp_path / name).write_text(f'#!/bin/sh\ncd {tmp_path}; echo "$@" >> {name}.calls\n{script}\n')
        path.chmod(0o755)

    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setattr(batch, "MIN_POLL_INTERVAL", 0.01)
    install_stub("sinfo", "echo 0/8/0/8 4000 2:00:00")
    install_stub("scancel", "")
    return install_stub


def create_backend(**options):
    return slurm.SlurmBackend(slurm.SlurmOptions(partition="costage", **options))


def start_pilots(backend, count=1, *, is_joint=False):
    request = PilotRequest(
        Path("/1-0-0"), Mock(get_spawn_options=dict), Allocation(1, None), TICKET, 10, count, is_joint
    )
    return backend.start_pilots(request)


async def watch_groups(backend, groups):
    """Return the last status by rank. Each group is that of the job with its handle as id."""
    statuses, polling = {}, asyncio.create_task(backend.run_forever())
    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        for group in groups:
            ranks = range(group.first_rank, group.first_rank + group.count)
            tasks.create_task(backend.watch_pilots(Path(f"/{group.handle}-0-0"), group, ranks, statuses.__setitem__))
    polling.cancel()
    return statuses


def test_one_command_submits_an_array_and_no_argument_has_the_ticket(install_stub, tmp_path):
    install_stub("sbatch", "cat > script; echo '7;cluster'")
    install_stub("python", 'echo "$COSTAGE_PILOT_RANK $COSTAGE_PILOT_TICKET" > pilot')
    submission = asyncio.run(start_pilots(create_backend(python=str(tmp_path / "python")), 100))
    [call] = (tmp_path / "sbatch.calls").read_text().splitlines()
    assert (submission.count, submission.handle) == (100, "7") and "--array=0-99" in call
    assert os.system(f"SLURM_ARRAY_TASK_ID=5 sh {tmp_path}/script > /dev/null") == 0
    assert (tmp_path / "pilot").read_text() == f"15 {TICKET}\n"
    assert "secret" not in call + (tmp_path / "python.calls").read_text()


@pytest.mark.parametrize(
    ("script", "expected_code"),
    [
        ("echo Invalid account or account/partition combination specified", "launch_failed"),
        ("echo Requested node configuration is not available", "launch_failed"),
        ("echo QOSMaxWallDurationPerJobLimit", "launch_failed"),
        ("echo AssocMaxSubmitJobLimit; echo Job violates accounting/QOS policy", None),
        ("echo Slurm temporarily unable to accept job, sleeping and retrying; exec sleep 1000", None),
        ("echo Unable to contact slurm controller", None),
        ("echo Munge encode failed; echo Invalid authentication credential", None),
        ("echo the site filter is being updated", None),
    ],
)
def test_only_an_invalid_request_fails_the_job(install_stub, script, expected_code):
    install_stub("sbatch", f"exec >&2; {script}; exit 1")
    submission, message = asyncio.run(start_pilots(create_backend())), script.partition(";")[0].removeprefix("echo ")
    assert submission.count == 0 and message in (submission.failure or submission.deferral).reason
    assert (submission.failure and submission.failure.reason_code) == expected_code


def test_launch_in_a_long_outage_of_the_controller_requeues_the_job(install_stub):
    install_stub("sbatch", "echo Unable to contact slurm controller >&2; exit 1")
    assert asyncio.run(start_pilots(create_backend(start_timeout=1e-9))).failure.reason_code == "tasks_lost"


@pytest.mark.parametrize("message", ["Invalid job array specification", "AssocMaxSubmitJobLimit"])
def test_array_shrinks_to_a_limit(install_stub, message):
    install_stub("sbatch", f'case "$*" in *--array=0-[1-4]\\ *) echo 7;; *) echo {message} >&2; exit 1;; esac')
    submission = asyncio.run(start_pilots(create_backend(), 40))
    assert submission.count == 5 and message in submission.deferral.reason


def test_one_query_gives_the_end_of_every_pilot_of_every_job(install_stub, tmp_path):
    states = ["CANCELLED N/A 0", "PREEMPTED N/A 0", "COMPLETED 2026-01-01 0", "TIMEOUT N/A 0", "OUT_OF_MEMORY N/A 0"]
    states += ["NODE_FAIL N/A 0", "COMPLETED N/A 0", "FAILED N/A 32512", "FAILED N/A 69:0"]
    rows = [f"costage-7-0-0 7 {index} {state} None" for index, state in enumerate(states)]
    rows += ["costage-8-0-0 8 N/A NODE_FAIL N/A 0 None", "another-name 9 N/A RUNNING N/A 0 None"]
    install_stub("squeue", "\n".join(f"echo {row}" for row in rows))
    groups = [PilotGroup("7", 0, 10, False), PilotGroup("8", 10, 2, True), PilotGroup("9", 12, 1, False)]
    statuses = asyncio.run(watch_groups(create_backend(python="/opt/python"), groups))
    assert [
        status.interruption.reason_code if status.interruption else status.error
        for _, status in sorted(statuses.items())
    ] == [
        *("cancelled", "preempted", "preempted", "time_limit", "out_of_memory", "node_failure", ""),
        *(
            "/opt/python does not exist on the compute node",
            "it could not connect from the compute node to the agent",
            "",
        ),
        *("node_failure", "node_failure", ""),
    ]
    assert len((tmp_path / "squeue.calls").read_text().splitlines()) == 1


@pytest.mark.parametrize("state", ["RESV_DEL_HOLD", "REQUEUE_HOLD"])
def test_job_that_slurm_holds_is_revoked_after_the_start_timeout(install_stub, state):
    install_stub(
        "squeue",
        f"[ -e scancel.calls ] && state=CANCELLED || state={state}; echo costage-7-0-0 7 N/A $state N/A 0 None",
    )
    statuses = asyncio.run(watch_groups(create_backend(start_timeout=0.0), [PilotGroup("7", 0, 1, False)]))
    assert statuses[0].interruption.reason_code == "start_deadline"


def test_job_whose_submission_got_no_reply_is_cancelled(install_stub, tmp_path):
    async def submit_twice():
        backend = create_backend()
        assert not (await start_pilots(backend)).count
        await watch_groups(backend, [PilotGroup("1", 11, 1, False)])

    install_stub("sbatch", "echo Socket timed out on send/recv operation >&2; exit 1")
    install_stub(
        "squeue", "[ -e scancel.calls ] || for id in 1 6; do echo costage-1-0-0 $id N/A PENDING N/A 0 None; done"
    )
    asyncio.run(submit_twice())
    assert (tmp_path / "scancel.calls").read_text() == "6\n"


def test_cancellation_is_repeated_until_the_pilots_end(install_stub, tmp_path):
    """The first `scancel` fails, and the second has no effect."""
    install_stub("scancel", "[ $(wc -l < scancel.calls) = 3 ] && touch cancelled; [ $(wc -l < scancel.calls) != 1 ]")
    install_stub(
        "squeue", "[ -e cancelled ] && state=CANCELLED || state=RUNNING; echo costage-7-0-0 7 0-1 $state N/A 0 None"
    )
    (backend := create_backend()).cancel_pilots(group := PilotGroup("7", 0, 2, False), [0, 1])
    asyncio.run(watch_groups(backend, [group]))
    assert (tmp_path / "scancel.calls").read_text() == "7_0 7_1\n" * 3
