"""Local files whose use the supervisor misjudges."""

import errno
import sys

import psutil
import pytest

from costage.testbed import wait_until
from costage.worker.write_tracer import WriteTracer
from tests.known_bugs.support import (
    TIMEOUT,
    archive_dataset,
    check_promise,
    mark_known_bug,
    read_output,
    run_costage,
    run_script,
    submit_script,
    wait_for_job,
)
from tests.unit.test_local_writes import BARRIER, OVERWRITTEN, job  # noqa: F401


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    archive_dataset(testbed)


@mark_known_bug("local 1")
def test_retry_does_not_repeat_an_append_to_a_local_file(testbed, tmp_path):
    status = run_script(testbed, "echo {index} >> rows; test -e repaired", tmp_path, files_per_task=1)
    assert status.state == "failed"
    (tmp_path / "repaired").touch()
    run_costage(testbed, "retry", status.id)
    status, rows = wait_for_job(testbed, status.id), (tmp_path / "rows").read_text().split()
    check_promise(status.state != "completed" or len(rows) == 2, f"completed with the rows {rows}")


def run_with_supervisor_loss(testbed, script, directory):
    script += "; if mkdir lost; then echo $PPID > parent; sleep 600; fi"
    job_id, path = submit_script(testbed, script, directory, files_per_task=1), directory / "parent"
    psutil.Process(int(wait_until(lambda: path.exists() and path.read_text(), TIMEOUT))).parent().kill()
    return wait_for_job(testbed, job_id)


@mark_known_bug("R13-4")
def test_lost_task_does_not_repeat_an_append_by_a_seek(testbed, tmp_path):
    script = "echo {index} | dd of=rows bs=1 seek=$(cat rows | wc -c) conv=notrunc"
    status = run_with_supervisor_loss(testbed, script, tmp_path)
    rows = (tmp_path / "rows").read_text().split()
    check_promise(status.state != "completed" or len(rows) == 2, f"completed with the rows {rows}")


@mark_known_bug("R13-5")
@pytest.mark.parametrize(
    "script", ["date >> task-{index}.log", "echo header | sort -o rows-{index}; echo 1 >> rows-{index}"]
)
def test_lost_task_may_append_to_its_log_or_an_emptied_file(testbed, tmp_path, script):
    status = run_with_supervisor_loss(testbed, script, tmp_path)
    assert status.state == "completed" or "would repeat its appends" in status.reason
    check_promise(status.state == "completed", status.reason)


@mark_known_bug("R13-6")
def test_tasks_may_reuse_a_file_in_a_scratch_directory(testbed, tmp_path):
    script = "mkdir -p .scratch; echo {index} > .scratch/input; cat .scratch/input"
    status = run_script(testbed, script, tmp_path, files_per_task=1)
    assert status.state == "completed" or "overwrote '.scratch/input'" in status.reason
    check_promise(status.state == "completed", status.reason)


@mark_known_bug("R17-6")
@pytest.mark.parametrize(("name", "options"), [(".tmpinput", {}), (".input.tmp", {"output": "sum"})])
def test_tasks_may_reuse_a_hidden_scratch_file(testbed, tmp_path, name, options):
    script = f"echo 1 > sum; cd $COSTAGE_SUBMIT_DIRECTORY; echo {{index}} > {name}; cat {name}"
    status = run_script(testbed, script, tmp_path, files_per_task=1, **options)
    assert status.state == "completed" or f"overwrote '{name}'" in status.reason
    check_promise(status.state == "completed", status.reason)


READER_PROGRAM = """
import ctypes, os, signal, sys
libc = ctypes.CDLL(None, use_errno=True)  # Unlike os.open, this does not retry after EINTR.
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(100_000):
    if (descriptor := libc.open(b"notes.txt", os.O_RDONLY)) < 0:
        break
    os.close(descriptor)
signal.setitimer(signal.ITIMER_REAL, 0)
print(ctypes.get_errno() if descriptor < 0 else 0)
"""


@mark_known_bug("R17-4")
def test_signal_interrupts_no_read_only_open_of_a_copied_file(testbed, tmp_path):
    (tmp_path / "notes.txt").write_text("COSTAGE_SUBMIT_DIRECTORY\n")
    (tmp_path / "reader.py").write_text(READER_PROGRAM)
    status = run_script(testbed, f"{sys.executable} reader.py > errno", tmp_path, output="errno", files_per_task=1)
    assert status.state == "completed"
    error_numbers = {int(read_output(testbed, f"/outputs/demo/{status.id}/{index}/errno")[0]) for index in (0, 1)}
    assert error_numbers <= {0, errno.EINTR}
    check_promise(error_numbers == {0}, "open failed with EINTR")


@mark_known_bug("local 5")
def test_concurrent_tasks_may_share_a_pid_file(job):  # noqa: F811
    script = f"until test $I = 0 -o -e ready0; do sleep 0.01; done; echo $$ > shell-id; {BARRIER}"
    reason_codes = job.run_attempt(script, is_concurrent=True)
    assert set(reason_codes) <= {"", OVERWRITTEN}
    check_promise(reason_codes == ["", ""], f"the tasks ended with {reason_codes}")


@mark_known_bug("R17-8")
def test_late_close_record_of_a_running_task_fails_no_lock_holder(job, monkeypatch):  # noqa: F811
    monkeypatch.setattr(WriteTracer, "_watch_descriptors", lambda _: None)
    update = "flock log $PYTHON -c \"file = open('log', 'r+'); file.seek(0, 2); file.write('$I')\""
    script = f"until test $I = 0 -o -e ready0; do sleep 0.01; done; touch log; {update} || true; {BARRIER}"
    reason_codes = job.run_attempt(script, is_concurrent=True)
    assert set(reason_codes) <= {"", OVERWRITTEN}
    check_promise(reason_codes == ["", ""], f"the tasks ended with {reason_codes}")


@mark_known_bug("local 2")
@pytest.mark.parametrize("options", [{}, {"files_per_task": 1}])
def test_task_does_not_save_a_touched_trial_result(testbed, tmp_path, options):
    (tmp_path / "trial.txt").write_text("100")
    status = run_script(testbed, "echo 1 > own.txt; touch -m trial.txt", tmp_path, output="*.txt", **options)
    assert status.state == "completed"
    check_promise(read_output(testbed, f"/outputs/demo/{status.id}/0/trial.txt")[0] is None, "saved the trial's result")


@mark_known_bug("R12-3")
def test_parameter_file_may_be_moved_into_an_output_and_extended(testbed, tmp_path):
    (tmp_path / "parameters").write_text("cut=1\n")
    status = run_script(testbed, "mv parameters report; echo sum=1 >> report", tmp_path, output="report")
    assert status.state == "completed" or "every task would repeat" in status.reason
    check_promise(status.state == "completed", status.reason)


@mark_known_bug("local 3")
def test_tasks_may_overwrite_a_status_file(testbed, tmp_path):
    script = "echo 1 > sum; echo finished {index} > $COSTAGE_SUBMIT_DIRECTORY/status"
    status = run_script(testbed, script, tmp_path, output="sum", files_per_task=1)
    assert status.state == "completed" or "overwrote 'status'" in status.reason
    check_promise(status.state == "completed", status.reason)
