"""`--tasks`, `costage reserve` and `CostageCluster`."""

import json
import os
import signal
import subprocess
import sys

import awkward as ak
import numpy as np
import pytest
import uproot

import costage
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.cluster.test_examples import EXAMPLES, archive_events

TIMEOUT = 90
PATH, COLD_PATH, CORRUPT_PATH = "/data/run/0", "/data/cold/0", "/data/corrupt/0"
FILE_SIZE = 100_000


@pytest.fixture(scope="module")
def topology():
    return Topology(
        (Site("archive", 0, (Server(2),)), Site("east", 4, (Server(2),))),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        grace_period=2.0,
    )


@pytest.fixture(scope="module", autouse=True)
def archive_dataset(testbed):
    testbed.archive_files(ArchiveFile(path, FILE_SIZE, "T1") for path in (PATH, COLD_PATH, CORRUPT_PATH))
    testbed.faults.corrupt_tape(CORRUPT_PATH)


@pytest.fixture
def run_costage(testbed, tmp_path):
    return lambda *arguments, **options: testbed.run_command(
        "east", ["costage", *arguments], cwd=tmp_path, timeout=TIMEOUT, **options
    )


def test_generated_files_are_retried_and_merged(run_costage, tmp_path):
    script = "[ {index} != 3 ] || [ -e $COSTAGE_SUBMIT_DIRECTORY/fixed ]; echo {index}/$COSTAGE_TASK_COUNT > events"
    result = run_costage("submit", "--tasks", "6", "--output", "events", "--wait", "--", "sh", "-ec", script)
    job_id = result.stdout.strip()
    assert result.returncode == 1 and "submitted: 6 tasks; defaults: --site east --workers 4 --time" in result.stderr
    status = json.loads(run_costage("status", job_id, "--json").stdout)
    assert (status["completed_task_count"], status["failed_worker_indexes"]) == (5, [3])
    assert "matches no input" in run_costage("retry", job_id, "--exclude", PATH).stderr
    (tmp_path / "fixed").touch()
    run_costage("retry", job_id, "--workers", "1", check=True)
    merge = ["run", f"/outputs/demo/{job_id}", "--after", job_id, "--workers", "1", "--", "sh", "-c"]
    output = run_costage(*merge, "xargs costage cat < $COSTAGE_FILE_LIST", check=True).stdout
    assert output.split() == [f"{index}/6" for index in range(6)]
    assert "--rate" not in run_costage("status", job_id).stdout and job_id in run_costage("queue", "--all").stdout


def test_task_without_a_dataset_reads_at_best_effort_and_returns_its_files(testbed, tmp_path):
    def run_job():
        command = ["sh", "-c", f"costage cat {COLD_PATH} > copy-{{index}}"]
        return costage.Client().submit(None, command, tasks=2, directory=tmp_path).wait(TIMEOUT)

    status = testbed.run_function("east", run_job)
    assert (status.state, status.notices) == ("completed", ())
    assert [(tmp_path / f"copy-{index}").read_bytes() for index in range(2)] == [
        generate_content(COLD_PATH, 0, FILE_SIZE)
    ] * 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("submit --tasks 2 -- echo {file}", "only placeholder is {index}"),
        ("submit --tasks 0 -- true", "invalid tasks 0"),
        ("submit --tasks 2 --files-per-task 1 -- true", "cannot be combined"),
        ("submit /data/run --tasks 2 -- true", "omit the dataset"),
        ("reserve /data/run", "missing COMMAND"),
        ("reserve /data/run -- ./missing", "not an executable"),
    ],
)
def test_invalid_arguments_are_usage_errors(run_costage, arguments, message):
    result = run_costage(*arguments.split())
    assert result.returncode == 2 and message in result.stderr


def test_reserve_lends_its_token_to_the_command_and_reports_its_failure(run_costage):
    script = f"costage cat {PATH} | wc -c; echo $COSTAGE_JOB_ID $BEARER_TOKEN_FILE; cat; exit $0"
    for exit_status in (0, 3):
        options = ["--workers", "2", "--rate", "1MB/s", "--time", "5m"]
        result = run_costage("reserve", "/data/run", *options, "--", "sh", "-c", script, str(exit_status), input="text")
        size, job_id, token_path, text = result.stdout.split()
        assert (int(size), text, result.returncode) == (FILE_SIZE, "text", int(exit_status > 0))
        assert not os.path.exists(token_path) and ("exited with status 3" in result.stderr) == bool(exit_status)
        status = json.loads(run_costage("status", job_id, "--json").stdout)
        assert (status["kind"], status["state"], status["worker_count"]) == ("reserve", "completed", 2)


def test_reserve_fails_if_its_command_has_ignored_a_failed_read(run_costage):
    result = run_costage("reserve", "/data/run", "--", "sh", "-c", f"costage cat {CORRUPT_PATH}; exit 0")
    assert result.returncode == 1 and CORRUPT_PATH in result.stderr.splitlines()[-1]


@pytest.mark.parametrize("event", ["cancellation", "SIGTERM"])
def test_reservation_and_its_command_end_together(testbed, run_costage, event):
    command = ["costage", "reserve", "/data/run", "--", "sh", "-c", "echo $COSTAGE_JOB_ID; exec sleep 300"]
    with testbed.start_command("east", command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        job_id = process.stdout.readline().strip()
        run_costage("cancel", job_id) if event == "cancellation" else process.send_signal(signal.SIGTERM)
        assert "killed by signal 15" in process.communicate(timeout=TIMEOUT)[1] and process.returncode == 1
    assert json.loads(run_costage("status", job_id, "--json").stdout)["ended_at"]


def test_coffea_recipe_runs_on_a_cluster_that_adapts(testbed, tmp_path):
    event_directory = archive_events(testbed, tmp_path / "dimuon")
    command = [sys.executable, EXAMPLES / "recipes/coffea_dask.py"]
    testbed.run_command("east", command, cwd=tmp_path, check=True, timeout=200)
    values = ak.flatten(uproot.concatenate(f"{event_directory}/*.root:Events", "Muon_pt").Muon_pt).to_numpy()
    assert uproot.open(tmp_path / "pt.root")["pt"].values().tolist() == np.histogram(values, 100, (0, 100))[0].tolist()
    jobs = testbed.run_function(
        "east", lambda: [job.last_status for job in costage.Client().list_jobs(label="muons", include_finished=True)]
    )
    assert all(job.state.is_final for job in jobs) and sum(job.state == "completed" for job in jobs) >= 1


def test_cluster_scales_replaces_a_lost_worker_and_reports_an_ignored_read(testbed, tmp_path):
    def ignore_failed_read():
        try:
            costage.open(CORRUPT_PATH).read()
        except Exception:
            return "skipped"

    def use_cluster():
        import distributed

        from costage.dask import CostageCluster

        def list_states():
            return sorted(
                job.last_status.state for job in costage.Client().list_jobs(label="scaled", include_finished=True)
            )

        with pytest.raises(costage.JobRefusedError):
            CostageCluster("/data/run", cpus=99)
        cluster = CostageCluster("/data/run", workers=2, rate="1MB/s", label="scaled", directory=tmp_path)
        with distributed.Client(cluster) as client:
            client.wait_for_workers(2, TIMEOUT)
            with pytest.raises(OSError):
                distributed.Client(cluster.scheduler_address, security=distributed.Security.temporary(), timeout=1)
            assert set(client.run(lambda: len(costage.open(PATH).read())).values()) == {FILE_SIZE}
            result = client.submit(int, "7")
            assert result.result() == 7
            cluster.scale(1)
            wait_until(lambda: list_states() == ["completed", "running"], TIMEOUT, 0.2)

            [address] = client.run(os.getpid)
            client.run(lambda: os.kill(os.getppid(), signal.SIGTERM))
            wait_until(lambda: client.run(os.getpid, on_error="ignore").keys() - {address}, TIMEOUT, 0.2)
            assert result.result() == 7 and client.submit(ignore_failed_read).result() == "skipped"
        with pytest.raises(costage.ReservationRevokedError, match=CORRUPT_PATH):
            cluster.close()
        return list_states()

    assert "running" not in testbed.run_function("east", use_cluster)
