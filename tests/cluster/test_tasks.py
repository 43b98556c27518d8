"""Jobs with `--files-per-task`: each file counts once, whatever fails."""

import contextlib
import hashlib
import itertools
import os
import pty
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

import psutil
import pytest

import costage
from costage.model.identity import Identity
from costage.model.units import parse_size
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

PATHS = [f"/data/run/{index:02}" for index in range(12)]
FILE_SIZE = 100_000
TIMEOUT = 90
SUM_SCRIPT = "echo {index} >> $shared/runs; cat {files} | sha256sum > sum"
# Exactly six tasks finish. Task 6 then waits, and so does task 7, or task 8 if 7 is queued behind 6.
WAITING_SCRIPT = f"""
    {SUM_SCRIPT}
    if [ {{index}} -ge 6 ] && [ ! -e $shared/finish ]; then
        echo $$ > $shared/waiting-{{index}}
        until [ -e $shared/finish ]; do sleep 0.1; done
    fi
"""


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 3, servers)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        grace_period=2.0,
    )


@pytest.fixture(scope="module", autouse=True)
def archive_dataset(testbed):
    testbed.archive_files(ArchiveFile(path, FILE_SIZE, "T1") for path in PATHS)


def submit_tasks(script, directory, **options):
    options = {"files_per_task": 1, "workers": 2, "rate": "1MB/s", "output": "sum", "directory": directory} | options
    return costage.Client().submit(
        "/data/run", ["sh", "-ec", f"shared=$COSTAGE_SUBMIT_DIRECTORY; {script}"], site="east", **options
    )


def start_waiting_job(directory, **options):
    job = submit_tasks(WAITING_SCRIPT, directory, **options)
    wait_until(lambda: sum(path.stat().st_size > 0 for path in directory.glob("waiting-*")) == 2, TIMEOUT)
    wait_until(lambda: job.get_status().completed_task_count == 6, TIMEOUT)
    return job.id


def check_result(job_id, files_per_task=1):
    client, root = costage.Client(), f"/outputs/demo/{job_id}"
    status = client.get_job(job_id).wait(TIMEOUT)
    assert status.state == "completed", status.reason
    contents = [generate_content(path, 0, FILE_SIZE) for path in PATHS]
    groups = [b"".join(contents[start : start + files_per_task]) for start in range(0, len(PATHS), files_per_task)]
    sums = {
        entry.path: client.open(entry.path).read(64).decode() for entry in client.list_directory(root, recursive=True)
    }
    assert sums == {f"{root}/{index}/sum": hashlib.sha256(data).hexdigest() for index, data in enumerate(groups)}
    assert status.task_count == status.completed_task_count == len(groups)
    return status


def list_waiting_tasks(directory):
    indexes = sorted(int(path.name.removeprefix("waiting-")) for path in directory.glob("waiting-*"))
    assert indexes in ([6, 7], [6, 8])
    return indexes


def list_repeated_tasks(directory):
    return sorted(int(index) for index, count in Counter((directory / "runs").read_text().split()).items() if count > 1)


def test_command_runs_once_for_each_group_of_files(testbed, tmp_path):
    script = "echo {index} $COSTAGE_TASK_INDEX/$COSTAGE_TASK_COUNT $(cat $COSTAGE_FILE_LIST); "
    script += "[ $COSTAGE_WORKER_INDEX -lt $COSTAGE_WORKER_COUNT ] && [ $COSTAGE_WORKER_COUNT = 2 ]"
    options = ["/data/run", "--site", "east", "--rate", "1MB/s", "--workers", "2", "--files-per-task", "5"]
    result = testbed.run_command(
        "east", ["costage", "run", *options, "--", "sh", "-c", script], cwd=tmp_path, check=True
    )
    expected = [" ".join([f"{index} {index}/3", *PATHS[5 * index : 5 * index + 5]]) for index in range(3)]
    assert sorted(result.stdout.splitlines()) == expected
    testbed.run_function(
        "east", lambda: check_result(submit_tasks(SUM_SCRIPT, tmp_path, files_per_task=5, workers=99).id, 5)
    )
    for arguments, message in [
        (["--processes", "1"], "omit --processes"),
        (["--files-per-task", "0"], "expected a positive 32-bit integer"),
    ]:
        result = testbed.run_command("east", ["costage", "submit", *options, *arguments, "--", "true"])
        assert result.returncode == 2 and message in result.stderr


def test_tasks_continue_while_their_outputs_wait_to_be_saved(testbed, tmp_path):
    job_id = testbed.run_function("east", start_waiting_job, tmp_path)
    # A task counts as completed before its commit is archived and answered. A later save's reply follows all six.
    testbed.run_function("east", lambda: costage.open(f"/outputs/demo/after-{job_id}", "wb").close())
    names = [process.name for process in testbed.list_processes("blockserver", "archive")]
    for name in names:
        testbed.faults.pause_process(name)
    try:
        (tmp_path / "finish").touch()
        wait_until(lambda: len((tmp_path / "runs").read_text().split()) == len(PATHS), TIMEOUT)
        assert (
            testbed.run_function("east", lambda: costage.Client().get_job(job_id).last_status).completed_task_count == 6
        )
    finally:
        for name in names:
            testbed.faults.resume_process(name)
    testbed.run_function("east", check_result, job_id)
    assert list_repeated_tasks(tmp_path) == []


def test_worker_that_waits_for_its_saves_leaves_its_next_task_to_a_free_worker(testbed, tmp_path):
    def wait_for_runs(count):
        wait_until(lambda: len((tmp_path / "runs").read_text().split()) == count, TIMEOUT)

    def submit_job():
        script = "cd $COSTAGE_SUBMIT_DIRECTORY; echo {index} >> runs; "
        script += "until [ -e worker-$COSTAGE_WORKER_INDEX ]; do sleep 0.05; done; cd -; echo {index} > sum"
        options = {"files_per_task": 1, "workers": 2, "rate": "1MB/s", "output": "sum", "directory": tmp_path}
        return costage.Client().submit(PATHS[:8], ["sh", "-ec", script], site="east", **options).id

    (tmp_path / "runs").touch()
    job_id = testbed.run_function("east", submit_job)
    wait_for_runs(2)
    names = [process.name for process in testbed.list_processes("blockserver", "archive")]
    for name in names:
        testbed.faults.pause_process(name)
    try:
        # A worker stops after five tasks whose outputs are unsaved.
        (tmp_path / "worker-0").touch()
        wait_for_runs(6)
        (tmp_path / "worker-1").touch()
        wait_for_runs(8)
    finally:
        for name in names:
            testbed.faults.resume_process(name)
    assert testbed.run_function("east", lambda: costage.Client().get_job(job_id).wait(TIMEOUT).state) == "completed"
    assert list_repeated_tasks(tmp_path) == []


def test_failure_and_refused_read_cost_only_their_own_tasks(testbed, tmp_path):
    script = f"""
        {SUM_SCRIPT}
        [ -e $shared/finish ] || case {{index}} in
            2) echo partial > $COSTAGE_MOUNT/outputs/demo/$COSTAGE_JOB_ID/partial; exit 3;;
            5) cat $COSTAGE_MOUNT/outputs/other/private || true;;
        esac
    """

    def run_twice():
        job = submit_tasks(script, tmp_path)
        status = job.wait(TIMEOUT)
        assert (status.state, status.failed_worker_indexes, status.completed_task_count) == ("failed", (2, 5), 10)
        assert "2 of 12 tasks failed; task 2: exit status 3" in status.reason
        (tmp_path / "finish").touch()
        check_result(job.retry().id)

    token = testbed.issue_token(Identity("other"))
    testbed.run_function("east", lambda: costage.open("/outputs/other/private", "wb", token=token).close())
    testbed.run_function("east", run_twice)
    assert list_repeated_tasks(tmp_path) == [2, 5]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_lost_supervisor_costs_only_its_running_tasks(testbed, tmp_path, signal_number):
    job_id = testbed.run_function("east", start_waiting_job, tmp_path)
    ancestors = psutil.Process(int((tmp_path / "waiting-6").read_text())).parents()
    os.kill([process for process in ancestors if "costage.worker" in process.cmdline()][-1].pid, signal_number)
    (tmp_path / "finish").touch()
    testbed.run_function("east", check_result, job_id)
    assert list_repeated_tasks(tmp_path) == list_waiting_tasks(tmp_path)


def test_revocation_costs_only_the_running_tasks(testbed, tmp_path):
    def revoke_and_retry():
        job = costage.Client().get_job(start_waiting_job(tmp_path, time="1s"))
        options = ["--site", "east", "--rate", "1MB/s", "--workers", "3"]
        subprocess.run(["costage", "run", "/data/run", *options, "--", "true"], cwd=tmp_path, check=True)
        status = job.wait(TIMEOUT)
        assert (status.state, status.completed_task_count) == ("revoked", 6)
        assert list(status.failed_worker_indexes) == list_waiting_tasks(tmp_path)
        (tmp_path / "finish").touch()
        check_result(job.retry().id)

    testbed.run_function("east", revoke_and_retry)
    assert list_repeated_tasks(tmp_path) == list_waiting_tasks(tmp_path)


@pytest.mark.parametrize("finishes_without_agent", [False, True])
def test_tasks_run_once_across_a_restart_of_the_agent(testbed, tmp_path, finishes_without_agent):
    job_id = testbed.run_function("east", start_waiting_job, tmp_path)
    testbed.faults.kill_process("agent-east")
    try:
        if finishes_without_agent:
            (tmp_path / "finish").touch()
            wait_until(lambda: len((tmp_path / "runs").read_text().split()) > 8, TIMEOUT)
    finally:
        testbed.faults.restart_process("agent-east")
    testbed.wait_until_ready()
    (tmp_path / "finish").touch()
    assert testbed.run_function("east", check_result, job_id).attempt == 0
    assert list_repeated_tasks(tmp_path) == []


def test_worker_that_gets_sigterm_before_its_supervisor_takes_no_more_tasks(testbed, tmp_path):
    """Slurm signals the processes of a job one by one."""
    job_id = testbed.run_function("east", start_waiting_job, tmp_path)
    command = psutil.Process(int((tmp_path / "waiting-6").read_text()))
    command.parent().terminate()
    command.wait(TIMEOUT)
    (tmp_path / "finish").touch()
    testbed.run_function("east", check_result, job_id)
    assert list_repeated_tasks(tmp_path) == [6]
    assert (tmp_path / "runs").read_text().split()[-1] == "6", "other tasks were left to the second attempt"


def test_status_shows_each_workers_usage_during_and_after_the_job(testbed, tmp_path):
    def read_usages():
        job = costage.Client().get_job(start_waiting_job(tmp_path))
        wait_until(lambda: sum(worker.read_size for worker in job.get_status().workers) == 8 * FILE_SIZE)
        assert [worker.state for worker in job.last_status.workers] == ["running"] * 2
        (tmp_path / "finish").touch()
        check_result(job.id)
        script = f"{sys.executable} -c 'bytes(range(200)) * 10**6'; {SUM_SCRIPT}"
        return check_result(submit_tasks(script, tmp_path, files_per_task=6).id, 6)

    status = testbed.run_function("east", read_usages)
    for worker in status.workers:
        assert (worker.state, worker.read_size) == ("exited", 6 * FILE_SIZE)
        assert worker.peak_memory_size > 200e6 and worker.cpu_time > 0 and worker.rate > 0
    assert len(status.workers) == 2 and parse_size(status.suggested_options["memory"]) > 250e6
    text = testbed.run_command("east", ["costage", "status", str(status.id)], check=True).stdout
    assert "--time 1m --memory" in text and text.count("exited  600 kB") == 2
    testbed.run_function("east", lambda: submit_tasks("true", tmp_path, dry_run=True, **status.suggested_options).id)


def test_run_draws_progress_bars_and_each_attempt_keeps_its_logs(testbed, tmp_path):
    def run_costage(*arguments, **options):
        return testbed.run_command("east", ["costage", *arguments], cwd=tmp_path, **options)

    def read_screen():
        text.extend(screen.read(65536) or b"")
        return text

    script = "cd $COSTAGE_SUBMIT_DIRECTORY; [ {index} = 0 ] || if [ -e finish ]; then echo second; "
    script += "else until [ -e drawn ]; do sleep 0.1; done; echo first; false; fi"
    options = ["--site", "east", "--rate", "1MB/s", "--files-per-task", "6", "--name", "bars"]
    controller, terminal = pty.openpty()
    os.set_blocking(controller, False)
    command, text = ["costage", "run", "/data/run", *options, "--", "sh", "-c", script], bytearray()
    with open(controller, "rb", buffering=0) as screen, open(terminal, "wb"):
        process = testbed.start_command(
            "east", command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=terminal, env={"TERM": "xterm"}
        )
        try:
            wait_until(lambda: b"1 of 2" in read_screen(), TIMEOUT)
        finally:
            (tmp_path / "drawn").touch()
        wait_until(lambda: read_screen() and process.poll() is not None, TIMEOUT)
    assert process.communicate()[0] == "first\n" and b"1.2 MB of 1.2 MB" in text
    (tmp_path / "finish").touch()
    run_costage("retry", "bars", check=True)
    run_costage("wait", "bars", check=True)
    outputs = [run_costage("logs", "bars", *options).stdout for options in ([], ["--attempt", "0"])]
    assert outputs == ["second\n", "first\n"] and run_costage("logs", "bars", "--attempt", "2").returncode == 2


def test_next_job_removes_the_mount_of_a_job_whose_processes_were_all_killed(testbed, tmp_path):
    def is_mounted():
        return directory in testbed.run_command("east", ["cat", "/proc/self/mounts"]).stdout

    job_id = testbed.run_function("east", start_waiting_job, tmp_path)
    worker = psutil.Process(int((tmp_path / "waiting-6").read_text()))
    directory, supervisor = worker.environ()["COSTAGE_MOUNT"], worker.parent().parent()
    processes = [supervisor, *supervisor.children(recursive=True)]
    assert is_mounted()
    for signal_number, process in itertools.product([signal.SIGSTOP, signal.SIGKILL], processes):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
    (tmp_path / "finish").touch()
    testbed.run_function("east", check_result, job_id)
    assert not is_mounted() and not os.path.exists(directory)


def test_cached_tasks_finish_and_free_their_slots_while_others_wait_for_tape(testbed, tmp_path):
    def run_cached_tasks():
        client, options = costage.Client(), {"site": "east", "workers": 3, "rate": "1MB/s", "directory": tmp_path}
        job = client.submit(
            ["/data/late", "/data/run"], ["cp", "{file}", "copy"], files_per_task=1, output="copy", **options
        )
        wait_until(lambda: job.get_status().completed_task_count == len(PATHS), TIMEOUT)
        assert client.submit("/data/run", ["true"], **options).wait(TIMEOUT).state == "completed"
        return job.get_status()

    testbed.run_command("east", ["costage", "stage", "/data/run", "--site", "east", "--wait"], check=True)
    testbed.archive_files([ArchiveFile("/data/late/0", FILE_SIZE, "T2")])
    (mover,) = testbed.list_processes("mover")
    testbed.faults.fail_drive(mover.name, stalled=True)
    try:
        status = testbed.run_function("east", run_cached_tasks)
    finally:
        testbed.faults.repair_drive(mover.name)
    assert status.state == "running"
    testbed.run_command("east", ["costage", "wait", str(status.id)], check=True, timeout=TIMEOUT)
    content = testbed.run_function("east", lambda: costage.open(f"/outputs/demo/{status.id}/0/copy").read())
    assert content == generate_content("/data/late/0", 0, FILE_SIZE)


def test_job_without_tasks_frees_the_slot_of_each_share_that_ends(testbed, tmp_path):
    def run_beside_slow_share():
        script = "[ {index} != 0 ] || until [ -e $shared/finish ]; do sleep 0.1; done"
        first = submit_tasks(script, tmp_path, files_per_task=None, workers=3, output=())
        wait_until(lambda: first.get_status().state == "running", TIMEOUT)
        second = submit_tasks("touch $shared/finish", tmp_path, files_per_task=None, output=())
        return second.wait(TIMEOUT).state, first.wait(TIMEOUT).state

    assert testbed.run_function("east", run_beside_slow_share) == ("completed", "completed")


def test_large_logs_arrive_whole_and_once_while_the_agent_keeps_restarting(testbed, tmp_path):
    def list_runs():
        return (tmp_path / "runs").read_text().split() if (tmp_path / "runs").exists() else []

    script = f"{SUM_SCRIPT}; seq -f '{{index}} %.0f' 300000; until [ -e $shared/finish-{{index}} ]; do sleep 0.05; done"
    job_id = testbed.run_function("east", lambda: submit_tasks(script, tmp_path).id)
    command = ["costage", "logs", "--follow", str(job_id)]
    with (tmp_path / "followed").open("w") as output:
        follower = testbed.start_command("east", command, stdout=output)
    for count in range(len(PATHS)):
        wait_until(lambda count=count: len(list_runs()) > count, TIMEOUT)
        (tmp_path / f"finish-{list_runs()[count]}").touch()
        if count % 3 == 0:
            testbed.faults.kill_process("agent-east")
            testbed.faults.restart_process("agent-east")
    testbed.wait_until_ready()
    assert testbed.run_function("east", check_result, job_id).attempt == 0 and list_repeated_tasks(tmp_path) == []
    expected = [f"{index} {number}" for index in range(len(PATHS)) for number in range(1, 300_001)]
    is_equal = testbed.run_command("east", ["costage", "logs", str(job_id)], check=True).stdout.splitlines() == expected
    assert is_equal and follower.wait(TIMEOUT) == 0
    is_equal = (
        sorted((tmp_path / "followed").read_text().splitlines(), key=lambda line: int(line.split()[0])) == expected
    )
    assert is_equal


def test_agent_with_an_old_journal_starts_no_task_twice_in_one_attempt(testbed, tmp_path):
    def list_starts():
        return (tmp_path / "starts").read_text().splitlines() if (tmp_path / "starts").exists() else []

    script = "echo {index} ${COSTAGE_FILE_LIST%/run/*} >> $shared/starts; "
    script += f"until [ -e $shared/begin ]; do sleep 0.1; done; {WAITING_SCRIPT}"
    job_id = testbed.run_function("east", lambda: submit_tasks(script, tmp_path).id)
    wait_until(lambda: len(list_starts()) == 2, TIMEOUT)
    journal_path = Path(list_starts()[0].split()[1], "journal")
    old_journal = journal_path.read_bytes()
    (tmp_path / "begin").touch()
    wait_until(lambda: len(list_starts()) == 8, TIMEOUT)
    # The rest of the disk is current, so only the pilot's counts reveal the loss.
    testbed.faults.kill_process("agent-east")
    journal_path.write_bytes(old_journal)
    testbed.faults.restart_process("agent-east")
    testbed.wait_until_ready()
    wait_until(lambda: len(list_starts()) > 8, TIMEOUT)
    (tmp_path / "finish").touch()
    assert testbed.run_function("east", check_result, job_id).attempt == 1
    assert len(set(list_starts())) == len(list_starts())
