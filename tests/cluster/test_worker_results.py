"""A job completes only with its whole result, and leaves no process behind."""

import os
import re
import shutil
import signal
import stat
import sys
from pathlib import Path

import psutil
import pytest

from costage.agent.compute import journal
from costage.protocol.api.pilot_api import TaskSucceeded
from costage.testbed import wait_until
from tests.programs import INTERFACE_TOPOLOGY, require_programs

NAMES = ["run 1.root", "Ångström.root", "a$(touch injected).root", 'it\'s "x".root']
require_mount = require_programs("fusermount3")


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed, tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    for name in NAMES:
        (directory / name).write_text(f"{name}\n")
    testbed.archive_directory(directory, "/data")


@pytest.fixture
def run_costage(testbed, tmp_path):
    return lambda *arguments: testbed.run_command("east", ["costage", *arguments], cwd=tmp_path, timeout=120)


@pytest.fixture
def run_script(run_costage):
    def run_script(script, *options, verb="run", worker_count=1):
        return run_costage(
            verb, "/data", f"--workers={worker_count}", "--rate=1MB/s", *options, "--", "bash", "-c", script
        )

    return run_script


@pytest.fixture
def read_output(run_costage):
    def read_output(submission, name):
        assert submission.returncode == 0, submission.stderr
        return run_costage("cat", f"/outputs/demo/{submission.stdout.strip()}/0/{name}").stdout

    return read_output


def is_running(process_id):
    return Path(f"/proc/{process_id}/exe").exists()


def test_output_includes_what_a_background_process_writes_after_the_exit(run_script, read_output):
    script = "echo first > out; setsid sh -c 'sleep 2; echo second >> out' &> /dev/null &"
    assert read_output(run_script(script, "--output=out", "--wait", verb="submit"), "out") == "first\nsecond\n"


@require_mount
def test_process_substitution_completes_its_mounted_output(run_script, read_output):
    script = ": {files}; exec > >(sleep 2; tee $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/log); seq 3"
    assert read_output(run_script(script, "--wait", verb="submit"), "log") == "1\n2\n3\n"


def test_killed_background_writer_fails_the_job(run_script):
    # A shell that is still running would reap the writer itself.
    writer = "echo first; while kill -0 $0 2> /dev/null; do sleep 0.05; done; sleep 2; kill -9 $$; echo second"
    result = run_script(f"sh -c '{writer}' $$ > out &", "--output=out")
    assert result.returncode == 1 and "killed a background process" in result.stderr


def test_outputs_below_a_linked_directory_are_saved(run_script, read_output):
    script = "mkdir out plots; echo a > out/a; echo b > plots/b; ln -s ../plots out/plots"
    assert read_output(run_script(script, "--output=out", "--wait", verb="submit"), "out/plots/b") == "b\n"


@pytest.mark.parametrize(("target", "message"), [("missing", "link to a missing file"), (".", "that contains it")])
def test_link_that_cannot_be_saved_fails_the_job(run_script, target, message):
    result = run_script(f"mkdir out; echo a > out/a; ln -s {target} out/link", "--output=out")
    assert result.returncode == 1 and message in result.stderr


def test_large_standard_output_is_relayed_whole(run_script):
    result = run_script("seq 10000000")
    assert (result.returncode, result.stdout.count("\n"), len(result.stdout)) == (0, 10_000_000, 78_888_897)


JOB_DIRECTORY_SCRIPT = "echo ${COSTAGE_FILE_LIST%/run/*}"


def test_logs_survive_the_loss_of_unsynced_results(testbed, run_script, run_costage):
    job_id = run_script(JOB_DIRECTORY_SCRIPT, "--wait", verb="submit").stdout.strip()
    expected = run_costage("logs", job_id).stdout
    testbed.faults.kill_process("agent-east")
    records = journal.iterate_records(path := Path(expected.strip(), "journal"))
    os.truncate(
        path, next(end for record, end in records if isinstance(getattr(record, "event", None), TaskSucceeded)) + 5
    )
    testbed.faults.restart_process("agent-east")
    testbed.wait_until_ready()
    result = run_costage("logs", job_id)
    assert (result.returncode, result.stdout) == (0, expected)


def test_missing_logs_of_a_failed_job_are_an_error(run_script, run_costage):
    job_id = run_script(f"{JOB_DIRECTORY_SCRIPT}; false", "--wait", verb="submit").stdout.strip()
    shutil.rmtree(run_costage("logs", job_id).stdout.strip())
    for options in ([], ["--attempt", "0"]):
        result = run_costage("logs", job_id, *options)
        assert result.returncode == 1 and "logs of attempt 0 are missing" in result.stderr


def test_logs_of_a_completed_job_come_from_a_second_site_and_are_otherwise_an_error(testbed, run_script, run_costage):
    job_id = run_script(JOB_DIRECTORY_SCRIPT, "--wait", verb="submit").stdout.strip()
    expected = run_costage("logs", job_id).stdout
    shutil.rmtree(path := Path(expected.strip()))
    result = run_costage("logs", job_id)
    assert (result.returncode, result.stdout) == (0, expected)
    [copy_path] = testbed.directory.glob(f"data/agent-*/jobs/copies/{path.name}")
    assert not copy_path.is_relative_to(path.parent)
    shutil.rmtree(copy_path)
    result = run_costage("logs", job_id)
    assert result.returncode == 1 and "1 of 1 tasks are missing" in result.stderr


@require_mount
def test_worker_count_is_the_number_of_processes(run_script):
    assert run_script(": {files}; echo $COSTAGE_WORKER_COUNT", worker_count=10).stdout.split() == ["4"] * 4


@require_mount
def test_file_names_stay_text_in_any_quotes(run_script, tmp_path):
    scripts = ['cat "{file}"', "cat '{file}'", "cat {file}", 'sh -c "cat {file}"', 'echo "$(cat "{file}")"']
    result = run_script("; ".join(scripts))
    assert sorted(result.stdout.splitlines()) == sorted(NAMES * len(scripts)), result.stderr
    assert not (tmp_path / "injected").exists()


def test_placeholder_that_is_a_python_variable_is_refused_unless_escaped(run_costage):
    arguments = ["run", "/data", "--workers=1", "--", sys.executable, "-c"]
    result = run_costage(*arguments, 'index = 7; print(f"{index}")')
    assert result.returncode == 2 and "write {{index}}" in result.stderr
    assert run_costage(*arguments, 'index = 7; print(f"{{index}}", {index})').stdout == "7 0\n"


def read_versions(directory, name):
    assert not (directory / name).exists()
    return [(path / name).read_text() for path in sorted(directory.glob("costage-*[0-9]/*"))]


@pytest.mark.parametrize("write", ["echo {index} > histos", "rm -f histos; (echo {index}; sleep 1) > histos"])
def test_workers_that_write_one_path_keep_every_version(run_script, tmp_path, write):
    result = run_script("sleep 0.{index}; " + write, worker_count=4)
    assert result.returncode == 0 and "several tasks or runs wrote 'histos'" in result.stderr
    assert read_versions(tmp_path, "histos") == [f"{index}\n" for index in range(4)]


@pytest.mark.parametrize(
    ("name", "kept_name"),
    [("d/" * 257 + "result",) * 2, (".result",) * 2, ("../results/sum", "_parent/results/sum")],
    ids=["deep", "hidden", "neighbor"],
)
def test_consecutive_tasks_that_write_one_path_keep_every_version(run_script, tmp_path, name, kept_name):
    result = run_script(f"mkdir -p $(dirname {name}); cat $COSTAGE_FILE_LIST > {name}", "--files-per-task=2")
    assert result.returncode == 0 and not (tmp_path / name).exists(), result.stderr
    assert "".join(read_versions(tmp_path, kept_name)).splitlines() == sorted(f"/data/{name}" for name in NAMES)


@require_mount
def test_runs_of_a_single_task_that_write_one_path_keep_every_version(run_script, tmp_path):
    result = run_script("cat {file} > copy")
    assert result.returncode == 0 and "several tasks or runs wrote 'copy'" in result.stderr
    assert sorted(read_versions(tmp_path, "copy")) == sorted(f"{name}\n" for name in NAMES)


@pytest.mark.parametrize("append", ["echo {index} >> rows", "echo {index} | dd of=rows bs=1 seek=4 conv=notrunc"])
def test_lost_task_does_not_repeat_its_append_to_a_local_file(run_script, run_costage, tmp_path, append):
    (tmp_path / "rows").write_text("old\n")
    script = f"{append}; cd $COSTAGE_SUBMIT_DIRECTORY; if mkdir lost; then echo $PPID > parent; sleep 600; fi"
    job_id = run_script(script, "--files-per-task=2", verb="submit").stdout.strip()
    reaper_id = wait_until(lambda: (tmp_path / "parent").exists() and (tmp_path / "parent").read_text())
    psutil.Process(int(reaper_id)).parent().kill()
    assert run_costage("wait", job_id).returncode == 0
    assert read_versions(tmp_path, "rows") == ["old\n0\n", "old\n1\n"]


def test_trial_result_that_a_task_writes_again_is_an_output(run_script, run_costage, tmp_path):
    (tmp_path / "trial.txt").write_text("100\n")
    script = "echo 1 > own.txt; echo 100 > trial.txt; touch -m trial.txt"
    result = run_script(script, "--files-per-task=2", "--output=*.txt", "--wait", verb="submit")
    assert result.returncode == 0, result.stderr
    rows = run_costage("cat", f"/outputs/demo/{result.stdout.strip()}/*/*.txt").stdout.split()
    assert sum(map(int, rows)) == 202


def test_signal_interrupts_no_timestamp_change(run_script, tmp_path):
    (tmp_path / "trial.txt").write_text("100\n")
    (tmp_path / "program.py").write_text(
        "import os, signal\n"
        "signal.signal(signal.SIGALRM, lambda *_: None)\n"
        "signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)\n"
        "for _ in range(10_000): os.utime('own.txt', (5, 5))\n"
        "signal.setitimer(signal.ITIMER_REAL, 0)\n"
    )
    result = run_script(f"echo 1 > own.txt; {sys.executable} program.py", "--files-per-task=2", "--output=*.txt")
    assert result.returncode == 0, result.stderr


def test_retry_neither_repeats_an_append_nor_replaces_a_finished_tasks_file(run_script, run_costage, tmp_path):
    script = "echo {index} >> rows; test {index} = 0 -o -e repaired"
    submission = run_script(script, "--files-per-task=2", "--wait", verb="submit")
    job_id, failed_path = submission.stdout.strip(), Path(submission.stderr.split("its files are in ")[1].split()[0])
    assert "exit status 1" in submission.stderr and (failed_path / "rows").read_text() == "1\n"
    assert re.search(f"task files:? +{failed_path.parent}$", run_costage("status", job_id).stdout, re.MULTILINE)
    (tmp_path / "repaired").touch()
    assert run_costage("retry", job_id).returncode == run_costage("wait", job_id).returncode == 0
    assert read_versions(tmp_path, "rows") == ["0\n", "1\n"]


def test_workers_in_a_shared_directory_may_append_to_one_file(run_script, tmp_path):
    script = "touch started; for n in 1 2 3 4; do echo $n >> log; echo $n > state-{index}; sleep 0.1; done"
    assert run_script(script, "--shared-directory", worker_count=4).returncode == 0
    assert len((tmp_path / "log").read_text().split()) == 16


@pytest.mark.parametrize("end", ["exit", "cancel", "kill_supervisor", "kill_supervisor_and_reaper"])
def test_no_process_outlives_its_job(run_script, run_costage, tmp_path, end):
    script = "(setsid sh -c 'trap \"\" TERM; echo $$ > child; exec sleep 600' &> /dev/null &); "
    script += "until [ -s child ]; do sleep 0.05; done; echo $PPID > parent; until [ -e exit ]; do sleep 0.1; done"
    job_id = run_script(f"cd $COSTAGE_SUBMIT_DIRECTORY; echo $TMPDIR > tmp; {script}", verb="submit").stdout.strip()
    wait_until(lambda: (tmp_path / "parent").exists() and (tmp_path / "parent").read_text())
    child_id, parent_id = (int((tmp_path / name).read_text()) for name in ("child", "parent"))
    parent = psutil.Process(parent_id)
    wrappers = [process for process in (parent.parent(), parent) if "costage.worker" in process.cmdline()]
    try:
        if end == "exit":
            (tmp_path / "exit").touch()
        elif end == "cancel":
            run_costage("cancel", job_id)
        else:
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process in wrappers[:1] if end == "kill_supervisor" else wrappers:
                    process.send_signal(signal_number)
        assert run_costage("wait", job_id).returncode == (end != "exit")
        wait_until(lambda: not is_running(child_id), 10)
        if end != "kill_supervisor_and_reaper":
            wait_until(lambda: not os.path.exists((tmp_path / "tmp").read_text().strip()), 10)
    finally:
        if is_running(child_id):
            os.kill(child_id, signal.SIGKILL)


def test_agent_starts_with_a_corrupt_attempt_store_and_keeps_its_job(testbed, run_script, run_costage, tmp_path):
    script = "cd $COSTAGE_SUBMIT_DIRECTORY; echo >> runs; until [ -e finish ]; do sleep 0.1; done"
    job_id = run_script(script, verb="submit").stdout.strip()
    wait_until((tmp_path / "runs").exists)
    testbed.faults.kill_process("agent-east")
    for path in Path(testbed.get_process("agent-east").data_directory).glob("attempts-v1.sqlite*"):
        with path.open("r+b") as file:
            file.write(bytes(4096))
    testbed.faults.restart_process("agent-east")
    testbed.wait_until_ready()
    (tmp_path / "finish").touch()
    assert (run_costage("wait", job_id).returncode, (tmp_path / "runs").read_text()) == (0, "\n")


def test_other_accounts_can_read_no_file_of_a_service(testbed):
    def list_readable_files(path):
        mode = path.lstat().st_mode
        if stat.S_ISDIR(mode):
            return [file for child in path.iterdir() for file in list_readable_files(child)] if mode & 0o011 else []
        return [path] if mode & 0o044 and path.stem != "handle" else []

    assert [file for path in (testbed.directory / "data").iterdir() for file in list_readable_files(path)] == []
    assert list((testbed.directory / "data").glob("*/attempts-v1.sqlite"))


@require_mount
@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount needs root")
def test_killed_writer_behind_a_bind_mount_completes_nothing(run_script, run_costage):
    writer = "import os; file = open('bound/part', 'wb', 0); file.write(b'half'); "
    writer += "os.close(os.dup(file.fileno())); os.abort()"
    script = ": {files}; mkdir bound; unshare -m sh -c 'mount --bind $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY bound; "
    script += f'ulimit -c 0; exec "$@"\' sh {sys.executable} -c "{writer}"'
    job_id = run_script(script, "--wait", verb="submit").stdout.strip()
    entry = run_costage("stat", "--json", f"/outputs/demo/{job_id}/0/part").stdout
    assert '"is_complete": false' in entry


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small file system needs root")
def test_job_that_fills_the_agents_disk_fails_and_the_next_one_runs(testbed, run_script):
    testbed.faults.kill_process("agent-east")
    directory = testbed.get_process("agent-east").data_directory
    testbed.run_command("east", ["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", directory], check=True)
    try:
        testbed.faults.restart_process("agent-east")
        testbed.wait_until_ready()
        result = run_script("while :; do cat /dev/zero >> out; sleep 0.05; done 2> /dev/null", "--output=out")
        assert result.returncode == 1 and "MB free, and job" in result.stderr
        assert run_script("echo result > out", "--output=out").returncode == 0
    finally:
        testbed.run_command("east", ["umount", "--lazy", directory], check=True)
