"""Slurm as sites run it: shared partitions, maintenance, memory limits, suspension and preemption."""

# ruff: noqa: F811

import re
from pathlib import Path

import pytest

import costage
from costage.model.identity import Identity
from costage.testbed import wait_until
from tests.cluster.test_compute_backends import (  # noqa: F401
    ALICE,
    BOB,
    FILE_SIZE,
    PATHS,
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
from tests.cluster.test_examples import check_dimuon_analysis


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


def test_killed_step_fails_the_job_and_leaves_no_mount(testbed, slurm, create_submitter):
    user = create_submitter("operator", "east")
    script = ": {files}; echo $COSTAGE_MOUNT > new; mv new $COSTAGE_SUBMIT_DIRECTORY/started-{index}; sleep 300"
    job_id = user.start_job(2, "--cpus 4", script)
    mounts_path = Path(f"/proc/{testbed.get_process('agent-east').pid}/mounts")
    directories = set(user.read_files("started-*"))
    assert len(directories.intersection(mounts_path.read_text().split())) == 2
    slurm.run_command("scancel", "--signal=KILL", f"{slurm.list_jobs()[0]}.0")
    user.wait_for_end(job_id, "failed", "workers_lost")
    wait_until(lambda: directories.isdisjoint(mounts_path.read_text().split()))


def test_dimuon_analysis_runs_on_slurm(testbed, slurm, tmp_path):
    check_dimuon_analysis(testbed, tmp_path, "operator")
    wait_until(lambda: not slurm.list_jobs(), TIMEOUT, 0.2)


@pytest.mark.parametrize("site_name", ["east", "west"], ids=["slurm", "local"])
def test_python_api_takes_an_analysis_to_a_shared_result(testbed, slurm, alice, python, site_name):
    directory, tokens = alice.directory, [testbed.issue_token(Identity(user)) for user in (ALICE, BOB)]
    read_command = f"xargs {python} -m costage cat < $COSTAGE_FILE_LIST"
    script = f"until [ -e {directory}/start ]; do sleep 0.1; done; "
    script += f"! grep {PATHS[2]} $COSTAGE_FILE_LIST && {read_command} {PATHS[3]} | wc -c > size"
    (directory / "analysis.sh").write_text(script)

    def run_analysis():
        client, colleague = (costage.Client(token=token) for token in tokens)
        options = {"directory": directory, "output": "size", "environment": {"PATH": "/usr/bin:/bin"}}
        large_options = options | {"output_size": f"{client.get_quota().output_quota * 2 // 3}B"}
        job = client.submit("/data/run1", ["sh", "analysis.sh"], secondary=PATHS[3], workers=2, **large_options)
        (directory / "analysis.sh").write_text("exit 1")
        assert any(status.state != "queued" for status in job.watch_status(TIMEOUT))
        waiting_job = client.submit("/data/run1", ["true"], workers=1, **large_options)
        assert any("other jobs reserve" in status.reason for status in waiting_job.watch_status(TIMEOUT, 0.2))
        waiting_job.cancel()
        command = ["sh", "-c", f"{read_command} > size"]
        merge = client.submit(f"/outputs/{ALICE}/{job.id}", command, after=job.id, workers=1, **options)
        (directory / "start").touch()
        assert merge.wait(TIMEOUT).reason_code == "dependency_failed"

        job.retry(exclude=PATHS[2], time="20m", memory="200MB")
        assert merge.retry().wait(TIMEOUT).state == "completed"
        status = job.get_status()
        assert (status.completed_task_count, status.excluded_file_count, status.notices) == (2, 1, ())
        assert status.workers[0].read_size == 2 * FILE_SIZE
        assert status.workers[0].cpu_time > 0 and status.workers[0].peak_memory_size > 0
        assert status.suggested_options.keys() == {"rate", "time", "memory"}
        assert PATHS[2].encode() in b"".join(chunk.data for chunk in job.read_attempt_logs(0))

        path = f"/outputs/{ALICE}/{merge.id}/0/size"
        with pytest.raises(costage.AccessDeniedError):
            colleague.open(path)
        client.share_output(path, user=colleague.get_identity().user)
        return colleague.open(path).read()

    assert testbed.run_function(site_name, run_analysis) == b"%d\n" % (2 * FILE_SIZE) * 2
