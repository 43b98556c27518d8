"""Slurm as sites run it: shared partitions, maintenance, memory limits, suspension and preemption."""

import re

import pytest

from costage.testbed import wait_until
from tests.cluster.test_compute_backends import (  # noqa: F401
    SLOT_COUNT,
    TIMEOUT,
    alice,
    create_submitter,
    pytestmark,
    python,
    root_directory,
    slurm,
    slurm_cluster,
    testbed,
)


@pytest.fixture
def site(request):
    return request.getfixturevalue("slurm"), request.getfixturevalue("alice")


def test_job_waits_in_a_shared_partition_with_its_true_state(site):
    cluster, user = site
    other_id = cluster.run_command(
        "sbatch", "--parsable", f"--ntasks={SLOT_COUNT}", "--output=/dev/null", "--wrap=sleep 300"
    )
    job_id, states = user.submit_job("--workers 1", "touch started"), set()
    while "has its job" not in (status := user.get_status(job_id))["reason"]:
        states.add(status["state"])
        assert states <= {"queued", "admitted"}
    assert (status["state"], status["reason_code"], status["started_at"]) == ("admitted", "slurm_pending", None)
    assert job_id in user.run_costage("queue", "--state", "admitted").stdout.split()
    cluster.run_command("sdiag", "--reset")
    cluster.run_command("scancel", other_id.strip())
    user.wait_for_end(job_id, "completed")
    # Only scancel has loaded all jobs.
    counts = dict(re.findall(r"(REQUEST_JOB_INFO\w*) .*count:(\d+)", cluster.run_command("sdiag")))
    assert int(counts.get("REQUEST_JOB_INFO", 0)) <= 1 <= int(counts["REQUEST_JOB_INFO_SINGLE"])


def test_job_fits_before_a_maintenance_and_gets_its_memory_above_the_limit_of_a_cpu(site):
    cluster, user = site
    fields = ["StartTime=now+60minutes", "Duration=60", "Flags=MAINT", "Nodes=ALL", "Users=root"]
    cluster.run_command("scontrol", "create", "ReservationName=maintenance", *fields)
    cluster.run_command("scontrol", "update", "PartitionName=costage", "MaxMemPerCPU=500")
    try:
        job_id = user.start_job(2, "--time 20m --memory 1500MiB")
        steps = cluster.run_command("scontrol", "show", "step", f"{cluster.list_jobs()[0]}.0")
        (user.directory / "finish").touch()
        user.wait_for_end(job_id, "completed")
        assert "cpu=6,mem=3000M" in steps
    finally:
        cluster.run_command("scontrol", "delete", "ReservationName=maintenance")
        cluster.run_command("scontrol", "update", "PartitionName=costage", "MaxMemPerNode=0")


def test_suspended_job_gets_a_notice_and_continues(site):
    cluster, user = site
    job_id = user.start_job(1)
    cluster.run_command("scontrol", "suspend", *cluster.list_jobs())
    try:
        wait_until(lambda: user.get_status(job_id)["reason_code"] == "suspended", TIMEOUT)
        with pytest.raises(TimeoutError):
            wait_until(lambda: len(user.get_status(job_id)["notices"]) > 1, 6)
    finally:
        cluster.run_command("scontrol", "resume", *cluster.list_jobs())
    (user.directory / "finish").touch()
    notices = user.wait_for_end(job_id, "completed")["notices"]
    assert [(notice["kind"], notice["reason_code"]) for notice in notices] == [("warning", "suspended")]


def test_job_that_exits_within_the_grace_time_of_a_preemption_is_requeued(site):
    cluster, user = site
    job_id = user.start_job(2, "--cpus 4 --on-revoke requeue")
    cluster.run_command("sbatch", "--partition=urgent", "--output=/dev/null", "--wrap=true")
    wait_until(lambda: (status := user.get_status(job_id))["attempt"] or status["ended_at"], TIMEOUT)
    (user.directory / "finish").touch()
    assert user.wait_for_end(job_id, "completed")["attempt"] == 1


def test_killed_step_fails_the_job(site):
    cluster, user = site
    job_id = user.start_job(2, "--cpus 4")
    cluster.run_command("scancel", "--signal=KILL", f"{cluster.list_jobs()[0]}.0")
    user.wait_for_end(job_id, "failed", "workers_lost")
