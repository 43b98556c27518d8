"""A real supervisor is killed at each step of a task's commit. The job completes with one run of each task."""

import itertools
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import costage
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology
from tests.unit.worker.local_job import read_tree

TIMEOUT = 120
BATCH_SIZE = 3
SITE_CUSTOMIZATION = """
import itertools, os, signal, sys
if "costage.worker" in sys.orig_argv:
    from costage.client.write import batches, output, upload
    from costage.worker import task_runner
    from costage.worker.directory import ledger, publishing_workspace
    steps, kill_step = itertools.count(), None

    def take_step():
        if kill_step is not None and next(steps) == kill_step:
            os.kill(os.getpid(), signal.SIGKILL)

    def add_steps(owner, name):
        def call(*arguments, function=getattr(owner, name), **options):
            result = function(*arguments, **options)
            take_step()
            return result
        setattr(owner, name, call)

    def commit(task, function=task_runner.Task.commit):
        global kill_step
        if task._index != 1 or task._job.attempt:
            return function(task)
        kill_step = int(task._environment["KILL_STEP"])
        if "IS_INLINE" in task._environment:
            batches.MAX_BATCH_COUNT = 1  # FinishTask carries one output, and two batches stage the others.
            add_steps(batches, "_load_commits")
            add_steps(batches, "_send_batch")
        else:
            batches.MAX_INLINE_SIZE = upload.MAX_INLINE_SIZE = -1
        take_step()
        function(task)
        take_step()
        if kill_step < 0:
            os.kill(os.getpid(), signal.SIGKILL)
        kill_step = None

    task_runner.Task.commit = commit
    add_steps(os, "rename")
    add_steps(ledger.Ledger, "append_record")
    add_steps(output, "upload_file")
    add_steps(publishing_workspace, "publish_outputs")
"""
# Each file names its task and its run. Task 1 waits for the commit of task 0, so that the steps are its own.
SCRIPT = """
run=$(mktemp -u XXXXXXXX); mkdir out; rm removed
echo {index} $run | tee -a rows out/{index} out/{index}-$run > h
test {index} = 0 || until test -e $COSTAGE_SUBMIT_DIRECTORY/proceed; do sleep 0.05; done
echo $run
"""


@pytest.fixture(scope="module")
def topology(tmp_path_factory):
    directory, servers = tmp_path_factory.mktemp("python"), (Server(2),)
    (directory / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    # The first argument, -I, would ignore PYTHONPATH.
    (python := directory / "python").write_text(f'#!/bin/sh\nshift; PYTHONPATH={directory} exec {sys.executable} "$@"')
    python.chmod(0o755)
    return Topology(
        (Site("archive", 0, servers), Site("east", 2 * BATCH_SIZE, servers, compute_options={"python": str(python)})),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
    )


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    testbed.archive_files(ArchiveFile(f"/data/{index}", 1000) for index in range(2))


def check_job(directory, step, has_output, is_inline):
    """Return whether the supervisor was killed before the broker knew of the task's success."""
    directory.mkdir()
    for name in ("rows", "removed"):
        (directory / name).write_text("old\n")
    options = {"files_per_task": 1, "workers": 2, "rate": "1MB/s", "output": ["h", "out"] if has_output else ()}
    environment = {"PATH": "/usr/bin:/bin", "KILL_STEP": str(step)} | ({"IS_INLINE": "1"} if is_inline else {})
    job = costage.Client().submit(
        "/data", ["sh", "-ec", SCRIPT], directory=directory, environment=environment, **options
    )
    next(status for status in job.watch_status(TIMEOUT, 0.1) if status.completed_task_count or status.state.is_final)
    (directory / "proceed").touch()
    status = job.wait(TIMEOUT)
    assert status.state == "completed", (step, status.reason)

    files, root = read_tree(directory), f"/outputs/demo/{job.id}/"
    expected_files = {"proceed": ""}
    if has_output:
        entries = costage.Client().list_directory(root, recursive=True)
        files |= {entry.path.removeprefix(root): costage.open(entry.path).read().decode() for entry in entries}
    expected_files |= {
        ("" if has_output else f"costage-{job.id}.before/") + name: "old\n" for name in ("rows", "removed")
    }
    for index in range(2):
        row = files[f"{index}/h" if has_output else f"costage-{job.id}/{index}/h"]
        names = ["h"] * has_output + [f"out/{index}", f"out/{index}-{row.split()[1]}"]
        expected_files |= {f"{index}/" * has_output + name: f"{index} {row.split()[1]}\n" for name in names}
        if not has_output:
            expected_files |= {f"costage-{job.id}/{index}/h": row, f"costage-{job.id}/{index}/rows": f"old\n{row}"}
    assert files == expected_files, step
    return status.attempt > 0


@pytest.mark.parametrize(("kind", "min_step_count"), [("returned", 10), ("output", 4), ("inline", 6)])
def test_kill_at_any_step_of_a_commit_loses_doubles_and_mixes_no_file(testbed, tmp_path, kind, min_step_count):
    def check_step(step):
        return check_job(tmp_path / str(step), step, kind != "returned", kind == "inline")

    def count_steps():
        with ThreadPoolExecutor(BATCH_SIZE) as executor:
            for start in itertools.count(0, BATCH_SIZE):
                steps = range(start, start + BATCH_SIZE)
                if not any(list(executor.map(check_step, steps))):
                    return start

    assert testbed.start_function("east", count_steps).wait_for_result(280) >= min_step_count


def test_exclusion_of_the_only_unfinished_task_withdraws_its_returned_files(testbed, tmp_path):
    def exclude_killed_task():
        command = ["sh", "-ec", SCRIPT.replace("rm removed", "")]
        environment = {"PATH": "/usr/bin:/bin", "KILL_STEP": "-1"}
        job = costage.Client().submit(
            "/data", command, directory=tmp_path, environment=environment, workers=2, rate="1MB/s"
        )
        next(each for each in job.watch_status(TIMEOUT, 0.1) if each.completed_task_count or each.state.is_final)
        (tmp_path / "proceed").touch()
        assert job.wait(TIMEOUT).state == "failed" and (tmp_path / "out/1").exists()
        job.retry(exclude=["/data/1"])
        return job.wait(TIMEOUT).state

    assert testbed.start_function("east", exclude_killed_task).wait_for_result(280) == "completed"
    assert {text.split()[0] for text in read_tree(tmp_path).values() if text} == {"0"}
