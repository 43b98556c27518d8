"""A supervisor is killed before each system call that changes a file. No file is lost, doubled or mixed."""

import itertools
import os
import signal
import sys

import pytest

from costage.client import snapshots
from costage.worker.directory.ledger import Ledger
from tests.unit.worker.local_job import LocalJob, read_tree

SETUP_SCRIPT = "echo old | tee rows own1 > removed; mkdir gone; echo old > gone/a"
SCRIPT = (
    "mkdir out; rm -r removed gone; test {index} != 1 || echo $RUN_ID >> own1; "
    "echo {index} $RUN_ID | tee -a rows out/{index} > h; echo > log-$RUN_ID-{index}"
)
CHANGING_EVENTS = {"os.rename", "os.remove", "os.mkdir", "os.rmdir", "os.symlink", "os.chmod", "open", "fcntl.flock"}


def build_expected_files(run_ids):
    files = {f"costage-7.before/{name}": "old\n" for name in ("rows", "own1", "removed", "gone/a")}
    for index, run_id in enumerate(run_ids):
        row = f"{index} {run_id}\n"
        files |= {f"costage-7/{index}/rows": f"old\n{row}", f"costage-7/{index}/h": row}
        files |= {f"out/{index}": row, f"log-{run_id}-{index}": "\n"}
    return files | {"own1": f"old\n{run_ids[1]}\n"}


def run_until_killed(job, step, run_id, **fields):
    """Run task 1 in a child process. Return whether that reached `step`."""
    if not (process_id := os.fork()):
        steps = itertools.count()
        sys.addaudithook(
            lambda event, _: event in CHANGING_EVENTS and next(steps) == step and os.kill(os.getpid(), signal.SIGKILL)
        )
        try:
            run_tasks(job, [1], run_id, **fields)
            os._exit(0)
        finally:
            os._exit(1)
    exit_status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    assert exit_status in (0, -signal.SIGKILL)
    return bool(exit_status)


def run_tasks(job, indexes, run_id, **fields):
    job.environment["RUN_ID"] = run_id
    return job.run_tasks(SCRIPT, indexes, task_count=3, **fields)


@pytest.fixture(autouse=True)
def keep_temporary_directories_of_killed_tasks(tmp_path, monkeypatch):
    (tmp_path / "tmp").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "tmp"))
    monkeypatch.setattr(os, "fsync", lambda _: None)  # SIGKILL loses no written data.


@pytest.mark.parametrize("retry_id", ["", "retry"], ids=["requeue", "retry"])
def test_linked_file_keeps_its_content_after_a_kill_at_any_step(tmp_path, monkeypatch, retry_id):
    monkeypatch.setattr(snapshots, "MAX_ENTRY_COUNT", 0)
    monkeypatch.setitem(globals(), "SCRIPT", "(cat rows; echo $RUN_ID) > new; mv new rows")
    for step in itertools.count():
        (root := tmp_path / str(step) / "a/b").mkdir(parents=True)
        job = LocalJob(root, "echo old > rows")
        run_tasks(job, [1], "first")
        was_killed = run_until_killed(job, step, "killed", attempt=1, retry_id=retry_id)
        files = run_tasks(job, [0, 1], "last", attempt=2, retry_id=retry_id)
        expected_files = dict.fromkeys(["costage-7/0/rows", "costage-7/1/rows"], "old\nlast\n")
        assert files == expected_files | {"costage-7.before/rows": "old\n"}, f"{step=}"
        if not was_killed:
            break
    assert step > 40


@pytest.mark.parametrize("retry_id", ["", "retry"], ids=["requeue", "retry"])
@pytest.mark.parametrize("scenario", ["first return", "second return", "withdrawal"])
def test_rerun_after_a_kill_at_any_step_gives_each_file_once(tmp_path, scenario, retry_id):
    for step in itertools.count():
        (root := tmp_path / str(step) / "a/b").mkdir(parents=True)
        job = LocalJob(root, SETUP_SCRIPT)
        if scenario != "first return":
            run_tasks(job, [0, 1] if scenario == "withdrawal" else [0], "first")
        was_killed = run_until_killed(job, step, "killed", attempt=1)
        # Another supervisor of the same attempt goes on, and the broker has recorded nothing about task 1.
        run_tasks(job, [0, 2] if scenario == "first return" else [2], "first", attempt=1)
        files = run_tasks(job, [1], "last", attempt=2, retry_id=retry_id)
        assert files == build_expected_files(["first", "last", "first"]), f"{step=}"
        assert "versions_kept" in job.notices
        if not was_killed:
            break
    assert step > 40


def test_torn_record_is_ignored(tmp_path):
    job = LocalJob(tmp_path, SETUP_SCRIPT)
    run_tasks(job, [0], "first")
    with (job.state_directory / "ledger").open("ab") as ledger:
        ledger.write(b"\x40\0\0\0torn record")
    run_tasks(job, [1], "first")
    assert run_tasks(job, [2], "first") == build_expected_files(["first"] * 3)


def test_concurrent_supervisors_keep_every_version(tmp_path):
    job, process_ids = LocalJob(tmp_path), []
    for rank in range(8):
        if not (process_id := os.fork()):
            try:
                job.run_supervisor("echo {index} | tee h > own{index}", range(rank, 64, 8), task_count=64)
                os._exit(0)
            finally:
                os._exit(1)
        process_ids.append(process_id)
    assert [os.waitpid(process_id, 0)[1] for process_id in process_ids] == [0] * 8
    names = "own{}", "costage-7/{}/h"
    assert read_tree(job.source) == {name.format(index): f"{index}\n" for index in range(64) for name in names}
    assert os.listdir(job.state_directory) == ["ledger"]


def test_concurrent_jobs_keep_every_version(tmp_path):
    jobs, process_ids = [LocalJob(tmp_path, job_id=job_id) for job_id in range(8)], []
    for job in jobs:
        if not (process_id := os.fork()):
            try:
                script = f"for name in $(seq 20); do echo {job.job_id} {{index}} > $name; done"
                job.run_supervisor(script, range(3), task_count=3)
                os._exit(0)
            finally:
                os._exit(1)
        process_ids.append(process_id)
    assert [os.waitpid(process_id, 0)[1] for process_id in process_ids] == [0] * 8
    versions = itertools.product(range(8), range(3), range(1, 21))
    expected_files = {f"costage-{job_id}/{index}/{name}": f"{job_id} {index}\n" for job_id, index, name in versions}
    assert read_tree(jobs[0].source) == expected_files


def test_data_and_intent_are_durable_before_a_rename_and_the_renames_before_the_commit(tmp_path, monkeypatch):
    job, events, append_record, rename = LocalJob(tmp_path), [], Ledger.append_record, os.rename
    task = job.start_task(job.create_runner("mkdir out; echo 1 > out/h"), 0)
    monkeypatch.setattr(
        os, "fsync", lambda number: events.append(os.readlink(f"/proc/self/fd/{number}").split("/")[-1])
    )
    monkeypatch.setattr(os, "rename", lambda *paths: (rename(*paths), events.append("rename")))
    monkeypatch.setattr(
        Ledger,
        "append_record",
        lambda self, record: (events.append(type(record).__name__), append_record(self, record)),
    )
    job.commit_task(task)
    assert events[:7] == ["h", "7-1000", ".costage-demo", "source", "Intent", "ledger", "rename"]
    assert set(events[7:-3]) == {"out", "source"} and events[-3:] == ["Commit", "ledger", "End"]
