"""Jobs of real accounts in a real HTCondor pool, whose machines see none of the services' files."""

# ruff: noqa: F811

import asyncio
import contextlib
import hashlib
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil
import pytest

from costage.agent.compute.backends.accounts import resolve_account
from costage.agent.compute.backends.base import Allocation, PilotRequest
from costage.agent.compute.backends.htcondor import HTCondorBackend, HTCondorOptions
from costage.protocol.api.pilot_api import TICKET_VARIABLE, Ticket
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.cluster.conftest import run_testbed
from tests.cluster.test_compute_backends import (  # noqa: F401
    ALICE,
    BOB,
    FILE_SIZE,
    PATHS,
    REPOSITORY,
    TIMEOUT,
    WAITING_WORKER,
    alice,
    create_submitter,
    needs_accounts,
    python,
    read_command,
    root_directory,
)
from tests.cluster.test_examples import check_dimuon_analysis
from tests.htcondor_pool import NODE_CPU_COUNT, NODES, HTCondorPool
from tests.programs import require_programs

pytestmark = [require_programs("fusermount3", "/usr/bin/python3", "condor_schedd"), needs_accounts]

COUNTED_WORKER = "echo {index} >> $COSTAGE_SUBMIT_DIRECTORY/runs; " + WAITING_WORKER


@pytest.fixture(scope="module")
def testbed(root_directory, python):
    options = {
        "python": python,
        "condor_config": str(root_directory / "pool/condor_config"),
        "submit_options": {"MY.MaxRuntime": "$(time_limit)", "job_max_vacate_time": "5"},
    }
    sites = (
        Site("east", len(NODES) * NODE_CPU_COUNT, (Server(2),), compute_backend="htcondor", compute_options=options),
        Site("west", 0, (Server(2),)),
    )
    topology = Topology(
        sites,
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        grace_period=5.0,
        config_overrides={"users": [{"name": "operator", "account": "root"}]},
    )
    with run_testbed(root_directory / "testbed", topology) as testbed:
        testbed.archive_files(ArchiveFile(path, FILE_SIZE, "T1") for path in PATHS)
        yield testbed


@pytest.fixture(scope="module")
def module_pool(testbed, root_directory):
    with contextlib.closing(HTCondorPool(testbed, "east", root_directory / "pool", [testbed.directory])) as pool:
        pool.start_daemons()
        yield pool


@pytest.fixture
def pool(module_pool):
    yield module_pool
    try:
        wait_until(lambda: not module_pool.list_jobs(), TIMEOUT, 0.2)
    finally:
        module_pool.run_command("condor_rm", "-all", check=False)


def finish_job(submitter, job_id):
    (submitter.directory / "finish").touch()
    return submitter.wait_for_end(job_id, "completed")


def list_runs(submitter):
    return sorted(map(int, submitter.read_files("runs")[0].split()))


def wait_for_reason(submitter, job_id, text):
    status = wait_until(lambda: text in (status := submitter.get_status(job_id))["reason"] and status, TIMEOUT)
    return status["state"], status["reason_code"]


def test_shares_run_as_the_submitter_without_the_agents_files_and_hide_their_ticket(testbed, pool, alice, read_command):
    script = f"id -un; ls -A {testbed.directory}; ({WAITING_WORKER}); {read_command} | sha256sum > sum"
    job_id = alice.start_job(4, "--cpus 2 --memory 1GiB --time 30m --output sum", script)
    assert pool.list_jobs("Owner", "RequestCpus", "RequestMemory", "MaxRuntime") == [f"{ALICE} 2 1024 2400"] * 4
    reaper = psutil.Process(int(alice.read_files("started-0")[0])).parent()
    secret = msgspec.json.decode(reaper.environ()[TICKET_VARIABLE], type=Ticket).secret
    assert secret not in pool.run_command("condor_q", "-allusers", "-long")
    search = ["grep", "--recursive", "--no-messages", "--devices=skip", "--file=-", pool.directory]
    results = [subprocess.run(search, input=secret, text=True, capture_output=True, user=each) for each in (0, BOB)]
    assert [bool(result.stdout) for result in results] == [True, False]
    finish_job(alice, job_id)
    expected = [f"{hashlib.sha256(generate_content(path, 0, FILE_SIZE)).hexdigest()}  -" for path in PATHS]
    assert sorted(alice.run_costage("cat", f"/outputs/{ALICE}/{job_id}/*/sum").stdout.splitlines()) == sorted(expected)
    assert alice.run_costage("logs", job_id).stdout.count(ALICE) == 4
    assert "logs" not in alice.run_costage("logs", job_id).stdout


def test_dimuon_analysis_runs_on_htcondor(testbed, pool, python, tmp_path):
    options = ["--python", python, "--constraint", REPOSITORY / "requirements.txt"]
    subprocess.run(
        [sys.executable, "-m", "uv", "--quiet", "pip", "install", *options, "uproot", "matplotlib"], check=True
    )
    check_dimuon_analysis(testbed, tmp_path, ALICE, PATH=f"{Path(python).parent}:/usr/bin:/bin")


def test_shares_wait_for_one_that_is_held_and_a_hold_of_a_running_one_revokes_the_job(pool, alice):
    pool.configure_scheduler(
        JOB_TRANSFORM_NAMES="Second",
        JOB_TRANSFORM_Second="SET Requirements ($(MY.Requirements)) && ProcId == 0 || MY.IsAllowed",
    )
    try:
        job_id = alice.submit_job("--workers 2", COUNTED_WORKER)
        wait_until(lambda: pool.list_jobs("JobStatus") == ["2", "1"], TIMEOUT, 0.2)
    finally:
        pool.configure_scheduler()
    first_id, second_id = pool.list_jobs()
    pool.run_command("condor_hold", "-reason", "a maintenance", second_id)
    assert wait_for_reason(alice, job_id, "a maintenance") == ("admitted", "htcondor_pending")
    assert not alice.read_files("runs")
    pool.run_command("condor_qedit", second_id, "IsAllowed", "true")
    pool.run_command("condor_release", second_id)
    wait_until(lambda: len(alice.read_files("started-*")) == 2, TIMEOUT)

    pool.run_command("condor_hold", "-reason", "too noisy", first_id)
    assert "too noisy" in alice.wait_for_end(job_id, "revoked", "preempted")["reason"]
    assert list_runs(alice) == [0, 1] and len(alice.read_files("stopped-*")) == 2 and not alice.has_live_workers()


def test_evicted_task_runs_again_under_a_new_pilot(pool, alice):
    job_id = alice.start_job(2, "--files-per-task 2 --on-revoke requeue", COUNTED_WORKER)
    pool.run_command("condor_vacate_job", pool.list_jobs()[0])
    wait_until(lambda: alice.get_status(job_id)["notices"], TIMEOUT)
    status = finish_job(alice, job_id)
    assert "evicted" in status["notices"][0]["reason"] and status["attempt"] == 1
    assert list_runs(alice) in ([0, 0, 1], [0, 1, 1])


def test_suspension_gives_a_notice_and_condor_rm_cancels(pool, alice):
    job_id = alice.start_job(2)
    pool.run_command("condor_suspend", "-all")
    try:
        assert wait_for_reason(alice, job_id, "has suspended") == ("running", "suspended")
    finally:
        pool.run_command("condor_continue", "-all")
    wait_until(lambda: not alice.get_status(job_id)["reason_code"], TIMEOUT)
    pool.run_command("condor_rm", pool.list_jobs()[0])
    assert "condor_rm" in alice.wait_for_end(job_id, "cancelled", "cancelled")["reason"]
    assert not alice.has_live_workers()


@pytest.mark.parametrize("limit", ["MAX_JOBS_PER_OWNER", "MAX_JOBS_SUBMITTED"])
def test_limited_queue_narrows_a_job_with_tasks_and_delays_shares(pool, alice, limit):
    pool.configure_scheduler(**{limit: 2})
    try:
        narrowed_id = alice.start_job(2, "--workers 4 --files-per-task 1", COUNTED_WORKER)
        delayed_id, cancelled_id = (alice.submit_job("--workers 2", "true") for _ in range(2))
        assert wait_for_reason(alice, delayed_id, limit) == ("admitted", "htcondor_pending")
        alice.run_costage("cancel", cancelled_id)
        assert len(pool.list_jobs()) == 2
        assert finish_job(alice, narrowed_id)["attempt"] == 0 and list_runs(alice) == [0, 1, 2, 3]
        assert alice.wait_for_end(delayed_id, "completed")["attempt"] == 0
        assert alice.wait_for_end(cancelled_id, "cancelled", "cancelled")["completed_task_count"] == 0
    finally:
        pool.configure_scheduler()


def test_jobs_run_once_across_restarts_of_the_scheduler_and_the_agent(testbed, pool, alice):
    running_id = alice.start_job(2, script=COUNTED_WORKER)
    pool.kill_daemon("schedd")
    try:
        waiting_id = alice.submit_job("--workers 1", "echo 2 >> $COSTAGE_SUBMIT_DIRECTORY/runs")
        assert wait_for_reason(alice, waiting_id, "does not accept") == ("admitted", "htcondor_pending")
        testbed.faults.kill_process("agent-east")
        testbed.faults.restart_process("agent-east")
    finally:
        pool.start_daemon("schedd")
    alice.wait_for_end(waiting_id, "completed")
    assert finish_job(alice, running_id)["attempt"] == 0 and list_runs(alice) == [0, 1, 2]


def test_cancellation_ends_workers_that_ignore_sigterm(pool, alice):
    job_id = alice.start_job(2, script=WAITING_WORKER.replace("echo", "[ {index} = 1 ] && trap '' TERM; echo"))
    alice.run_costage("cancel", job_id)
    wait_until(lambda: not pool.list_jobs(), TIMEOUT, 0.2)
    assert alice.read_files("stopped-0") and not alice.has_live_workers()


def test_job_that_can_never_run_fails_with_the_cause(pool, alice, create_submitter, python):
    operator = create_submitter("operator", "east")
    root_id = operator.submit_job("--workers 1", "true")
    wide_id = alice.submit_job(f"--workers 1 --cpus {NODE_CPU_COUNT + 1}", "true")
    assert "as root" in operator.wait_for_end(root_id, "failed", "launch_failed")["reason"]
    assert "check --cpus and --memory" in alice.wait_for_end(wide_id, "failed", "launch_failed")["reason"]
    os.rename(python, f"{python}.hidden")
    try:
        status = alice.wait_for_end(alice.submit_job("--workers 2", "true"), "failed", "launch_failed")
    finally:
        os.rename(f"{python}.hidden", python)
    assert f"{python} does not exist" in status["reason"]


def test_tasks_of_a_failed_machine_run_again_on_the_other(pool, alice):
    job_id = alice.start_job(2, f"--files-per-task 2 --cpus {NODE_CPU_COUNT}", COUNTED_WORKER)
    pool.kill_daemon(NODES[0])
    try:
        assert finish_job(alice, job_id)["attempt"] == 1
    finally:
        pool.start_daemon(NODES[0])
    assert list_runs(alice) in ([0, 0, 1], [0, 1, 1])


@pytest.mark.parametrize("submit_options", [{"requirements": "(("}, {"MY.Flavour": "a b"}, {"a b": "1"}])
def test_invalid_submit_options_fail_the_launch(testbed, pool, submit_options):
    options = HTCondorOptions(submit_options=submit_options, condor_config=str(pool.directory / "condor_config"))
    account = resolve_account(testbed.config.get_user(ALICE))
    request = PilotRequest(Path("/1-0-0"), account, Allocation(1, None), "", 0, 1, False)
    submission = testbed.run_function("east", lambda: asyncio.run(HTCondorBackend(options).start_pilots(request)))
    assert submission.failure and submission.failure.reason_code == "launch_failed", submission
