"""A task fails exactly if it destroys another task's local file. Each worker has its own tracer, as on two machines."""

import contextlib
import functools
import hashlib
import itertools
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from costage.agent.compute.directories import read_outcome
from costage.testbed import wait_until
from costage.worker import collisions, write_tracer
from costage.worker.errors import ShareError
from costage.worker.inotify import IN_ACCESS, IN_MODIFY, Inotify
from costage.worker.job_directory import JobDirectory, Launch, Share, ShareResult
from costage.worker.mount import MOUNT_PREFIX
from costage.worker.processes import WorkerProcess
from costage.worker.reaper import CommandRequest
from costage.worker.submit_tree import SubmitTree
from costage.worker.write_records import WriteRecords

OVERWRITTEN = "output_overwritten"
BARRIER = "touch ready$I; until test -e ready0 -a -e ready1; do sleep 0.01; done"


class TracedJob:
    def __init__(self, root):
        self.directory, self.job_root, self.submitted_at = root / "submit", root / "jobs", time.time() - 1
        self.workers, self.original_digests = [], None
        for path in (self.directory, self.job_root, root / "linked", root / "unrelated"):
            path.mkdir()
        (self.directory / "link").symlink_to(root / "linked")

    def run_attempt(self, script, indexes=(0, 1), attempt=0, is_concurrent=False, run_count=1, retry_id=None):
        """Return the reason code of each task. `$I` is its index, and `$0` that of its run."""
        launch = Launch(
            command=("{file}",),
            working_directory=str(self.directory),
            environment={},
            shares=[Share(index, 1, ["/data/a"] * run_count) for index in indexes],
            output_globs=(),
            output_directory="",
            grace_period=1,
            task_count=2,
            attempt=attempt,
            submitted_at=self.submitted_at,
            retry_id=retry_id,
        )
        records = self.records = WriteRecords(self.job_root / "writes", launch)
        tree = SubmitTree(str(self.directory), str(self.job_root))
        workers = [
            WorkerProcess(functools.partial(write_tracer.WriteTracer, records, tree), self.job_root / "lease")
            for _ in indexes
        ]
        self.workers += workers

        def run_task(worker, index):
            environment, log = {**os.environ, "I": str(index), "PYTHON": sys.executable}, str(self.job_root / "log")
            try:
                for command in (["sh", "-ec", script, str(run_index)] for run_index in range(run_count)):
                    request = CommandRequest(
                        command, str(self.directory), environment, log, log, False, index, self.original_digests
                    )
                    if worker.run_command(request):
                        return "worker_failed"
                collisions.TaskWrites(records, tree, index).check_contents()
            except ShareError as error:
                print(error)
                return error.reason_code
            return ""

        with ThreadPoolExecutor(len(indexes) if is_concurrent else 1) as executor:
            return list(executor.map(run_task, workers, indexes))


@pytest.fixture
def job(tmp_path):
    yield (job := TracedJob(tmp_path))
    for worker in job.workers:
        os.kill(worker.reaper_id, signal.SIGKILL)
        os.waitpid(worker.reaper_id, 0)


@pytest.mark.parametrize(
    "script",
    [
        "for year in 2017 2018; do echo $I > sums_$year; done",
        "echo $I > own-$I; echo $I > h0; echo $I > h1",
        "path=$(printf 'd/%.0s' $(seq 300)); mkdir -p $path; echo $I > $path/result",
        "echo $I > link/result",
        "cd link; echo $I > result",
        "mkdir $I; echo $I > $I/result; cp $I/result link/",
        "echo $I > .new; mv .new result",
        "rm -f result; echo $I > result",
        "rm -f result-*; echo $I > result-$I",
        "mkdir new$I; echo $I > new$I/result; rm -rf out; mv new$I out",
        "echo $I 1<> result",
        "echo header > result; echo $I >> result",
        "seq 0 $I > result",
        "echo $I >> result; test $I = 0 || truncate -s 0 result",
        "echo $I > \"$(printf 'a\\377')\"",
        "echo $I > .result",
        "echo $$ > result; echo $I >> result",
        "mkdir -p .results; echo $I > .results/sum",
        "echo $I > result.lock",
        "echo $I > ../unrelated/result",
        "mkdir -p ../dcache; echo $I > ../dcache/result",
        "mkdir -p cache; echo $I > cache/result",
        "flock mutex sh -c 'echo $I > result'",
        "exec > ../unrelated/result.h5; flock -n 1; echo $I",
    ],
)
def test_task_that_destroys_another_tasks_file_fails(job, script):
    assert job.run_attempt(script) == ["", OVERWRITTEN]


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize(
    "script",
    [
        "name=$(echo $I | tr 01 ab); for step in 1 2 3; do echo $step > $name; sed -i s/^/x/ $name; done",
        "for step in 1 2 3; do touch log; echo $I >> log; done",
        "echo constant > configuration",
        "echo constant > new$I; mv new$I configuration",
        "(flock 9; echo $I >> log) 9> mutex",
        "until (set -C; echo $I > mutex); do sleep 0.01; done; rm mutex",
        "mkdir -p .cache __pycache__; echo $I | tee .cache/a __pycache__/a /dev/stderr > /dev/null",
        "echo $I | HOME=$PWD/../unrelated tee ../unrelated/.root_hist",
        "echo $I | NUMBA_CACHE_DIR=$PWD/../unrelated tee ../unrelated/index",
        "(flock 9; echo $$ >&9; echo $I >> log) 9> log.lock",
        "(until flock -n 9; do sleep 0.01; done; echo $$ >&9) 9> ../unrelated/log.lock",
        "flock mutex sh -c 'touch ../sum; echo $(($(cat ../sum) + 1)) > ../sum'",
        "exec 9<> .sum; flock 9; echo $(($(cat .sum) + 1)) >&9",
        "$PYTHON -c \"import sqlite3; sqlite3.connect('db', 60).executescript('create table t$I (a); vacuum')\"",
        "touch log; flock log $PYTHON -c \"file = open('log', 'r+'); file.seek(0, 2); file.write('$I')\"",
    ],
)
def test_tasks_may_share_a_directory(job, script, is_concurrent):
    assert job.run_attempt(script, is_concurrent=is_concurrent) == ["", ""]


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize("script", ["echo $$ > shell-id; echo $PPID > parent-id", "sleep 600 & echo $! > id; kill $!"])
def test_tasks_may_overwrite_a_pid_file_that_is_not_read_back(job, script, is_concurrent):
    job.original_digests = {} if is_concurrent else None
    assert job.run_attempt(script, is_concurrent=is_concurrent) == ["", ""]


def test_finished_task_has_no_open_file_although_its_close_is_unrecorded(job, monkeypatch):
    monkeypatch.setattr(collisions, "CLOSE_TIMEOUT", 0.1)
    monkeypatch.setattr(write_tracer.WriteTracer, "_watch_descriptors", lambda _: None)
    script = "touch log; flock log $PYTHON -c \"file = open('log', 'r+'); file.seek(0, 2); file.write('$I')\""
    assert job.run_attempt(script) == ["", ""]
    assert (job.directory / "log").read_text() == "01"


@pytest.mark.parametrize("original_digests", [None, {}])
@pytest.mark.parametrize("write", ["echo $$ > id", "rm -f id; echo $$ > id"])
def test_task_does_not_read_back_another_tasks_process_id(job, write, original_digests):
    job.original_digests = original_digests
    script = f"until test $I = 0 -o -e ready0; do sleep 0.01; done; {write}; {BARRIER}; cat id"
    assert sorted(job.run_attempt(script, is_concurrent=True)) == ["", OVERWRITTEN]


@pytest.mark.parametrize("setup", ["exec > result", "exec 1<> result", "rm -f result; exec >> result"])
def test_tasks_that_open_one_file_before_either_writes_fail(job, monkeypatch, setup):
    monkeypatch.setattr(collisions, "CLOSE_TIMEOUT", 0.1)
    script = f"until test $I = 0 -o -e ready0; do sleep 0.01; done; {setup}; {BARRIER}; echo $I"
    assert job.run_attempt(script, is_concurrent=True) == ["", OVERWRITTEN]


def test_tasks_may_keep_one_file_open_for_appending(job):
    assert job.run_attempt(f"touch log; exec >> log; {BARRIER}; echo $I", is_concurrent=True) == ["", ""]


@pytest.mark.parametrize("step", ["echo $I >> log", "touch log; echo $I >> log"])
def test_task_that_keeps_reopening_a_touched_file_blocks_no_other(job, step):
    script = f"until test $I = 0 -o -s log; do sleep 0.01; done; touch log; until test -e ended; do {step}; "
    assert job.run_attempt(script + "test $I = 0 || touch ended; done", is_concurrent=True) == ["", ""]


def test_overwrite_through_a_containers_bind_mount_fails(job):
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    script = "mkdir ../$I; unshare -Urm sh -ec 'mount --bind . ../$I; echo $I > ../$I/result'"
    assert job.run_attempt(script) == ["", OVERWRITTEN]


def test_overwrite_fails_every_retry_until_the_overwritten_task_runs_again(job):
    assert job.run_attempt("echo $I > result; test $I = 0") == ["", "worker_failed"]
    assert job.run_attempt("echo $I > result-$I", [1], attempt=1) == [OVERWRITTEN]
    assert job.run_attempt("echo $I > result-$I; test $I = 0", attempt=2) == ["", "worker_failed"]
    assert job.run_attempt("echo again > result-$I", [1], attempt=3) == [""]


def test_attempt_without_the_records_overwrites_only_its_own_files(job):
    assert job.run_attempt("echo $I > result-$I; test $I = 0") == ["", "worker_failed"]
    shutil.rmtree(job.job_root / "writes")
    assert job.run_attempt("echo again > result-0 || true", [1], attempt=1) == [OVERWRITTEN]
    assert (job.directory / "result-0").read_text() == "0\n"
    try:
        os.setxattr(job.directory, "user.test", b"")
    except OSError:
        pytest.skip("needs extended attributes")
    assert job.run_attempt("echo again > result-1", [1], attempt=2) == [""]


def test_untraceable_task_fails_only_if_the_submit_directory_changes(job, monkeypatch):
    def refuse_filter(traces_reads, traces_mappings):
        raise OSError("seccomp is unavailable")

    monkeypatch.setattr(write_tracer, "SystemCallListener", refuse_filter)
    assert job.run_attempt("test $I = 0 || echo $I > link/result") == ["", "output_failed"]


def test_overwritten_task_fails_too(tmp_path):
    (directory := JobDirectory(tmp_path)).run_path.mkdir()
    results = [ShareResult(0), ShareResult(1), ShareResult(2, OVERWRITTEN, overwritten_tasks=(0,))]
    directory.get_results_path(0).write_bytes(msgspec.json.Encoder().encode_lines(results))
    assert [result.reason_code for result in read_outcome(directory)[0]] == [OVERWRITTEN, "", OVERWRITTEN]


def test_no_mount_below_the_submit_directory_is_listed(tmp_path, monkeypatch):
    for name in (f"{MOUNT_PREFIX}0/a", "mounted/b", "plain/c"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "link").symlink_to(f"{MOUNT_PREFIX}0")
    monkeypatch.setattr(os.path, "ismount", lambda path: os.path.basename(path) == "mounted")
    paths = SubmitTree(str(tmp_path), str(tmp_path / "jobs")).iterate_paths()
    assert sorted(map(os.path.basename, paths)) == ["c", "mounted", "plain"]


@pytest.mark.parametrize(("is_concurrent", "expected_code"), [(False, ""), (True, OVERWRITTEN)])
def test_temporary_file_counts_while_its_task_runs(job, is_concurrent, expected_code):
    script = "until test $I = 0 -o -e ready0; do sleep 0.01; done; export TMPDIR=$PWD/../unrelated; "
    script += f"echo $I | tee $TMPDIR/scratch; {BARRIER if is_concurrent else 'touch ready0'}"
    assert job.run_attempt(script, is_concurrent=is_concurrent) == ["", expected_code]


def test_io_uring_is_unavailable(job):
    program = "import ctypes, errno; libc = ctypes.CDLL(None, use_errno=True); "
    program += (
        "assert libc.syscall(425, 1, ctypes.create_string_buffer(120)) < 0 and ctypes.get_errno() == errno.ENOSYS"
    )
    assert job.run_attempt(f"$PYTHON -c '{program}'", [0]) == [""]


def test_file_that_a_container_engine_writes_fails_the_task(job, monkeypatch):
    monkeypatch.chdir(job.directory.parent)
    program = 'import socket; client = socket.socket(socket.AF_UNIX); client.connect("../docker.sock"); client.recv(1)'
    with socket.create_server("docker.sock", family=socket.AF_UNIX) as server:
        engine = "import socket; server = socket.socket(fileno=0); server.accept()[0].close(); "
        engine += "connection = server.accept(); open('submit/result', 'w').write('1')"
        with subprocess.Popen([sys.executable, "-c", engine], stdin=server):
            assert job.run_attempt(f"$PYTHON -c '{program}'; echo $I > own-$I") == ["", "output_failed"]


@pytest.mark.parametrize(
    "script",
    [
        "echo $0 > result",
        "echo $0 > ../unrelated/result",
        "echo $0 1<> result",
        "rm -f result; echo $0 > result",
        "rm -f result-*; echo $0 > result-$0",
        "echo $0 > new; mv new result",
        "mkdir new; echo $0 > new/result; rm -rf out; mv new out",
        "echo header > result; cat result; echo $0 >> result",
        "test $0 = 0 || mv result backup; echo $0 > result",
    ],
)
def test_run_that_destroys_an_earlier_runs_unread_file_fails(job, script):
    assert job.run_attempt(script, [0], run_count=3) == [OVERWRITTEN]


@pytest.mark.parametrize(
    "script",
    [
        "echo $0 > scratch; cat scratch >> result",
        "rm -f scratch; echo $0 > new; mv new scratch; cat scratch",
        "echo $0 > scratch; rm scratch",
        "rm -f new; echo $0 > new; ln new result-$0; echo $$ > run.pid",
        "truncate -s 1 sum; $PYTHON -c 'import mmap; mmap.mmap(0, 1)[0] += 1' <> sum",
        "for step in 1 2; do echo $step > result-$0; done; echo constant > configuration",
        "touch sum; echo $(($(cat sum) + 1)) > sum",
        "touch sum; (cat sum; echo $0) > new; mv new sum",
        "exec 3<> sum; echo $(($(cat <&3) + 1)) 1<> sum",
        "test $0 = 0 || mv result result-$0; echo $0 > result",
        "echo $0 | TMPDIR=$PWD/../unrelated tee ../unrelated/scratch",
        "(flock 9; echo $$ >&9) 9> log.lock; ln -sf input-$0 input",
        "$PYTHON -c \"import sqlite3; sqlite3.connect('db').executescript('create table t$0 (a); vacuum')\"",
        "git init -q; echo $0 > a; git add a; git -c user.name=a -c user.email=a@b commit -qm $0",
    ],
)
def test_runs_may_reuse_a_file(job, script):
    assert job.run_attempt(script, [0], run_count=3) == [""]


@pytest.mark.parametrize("script", ["true > result", "rm result"])
def test_overwrite_counts_without_its_records(job, script):
    job.run_attempt(f"if test $I = 0; then echo 0 > result; else {script}; false; fi")
    shutil.rmtree(job.job_root / "writes")
    assert job.run_attempt("echo $I > result", [1], attempt=1) == [OVERWRITTEN]
    assert job.run_attempt("echo constant > result", attempt=2) == ["", ""]
    assert sorted(os.listdir(job.directory)) == ["link", "result"]


@pytest.mark.parametrize(
    ("script", "is_changed_by_job"),
    [
        ("cat <> cuts; touch cuts", False),
        ("exec 3<> cuts", False),
        ("echo 1 1<> cuts", True),
        ("sed -i s/a/b/ cuts", True),
        ("$PYTHON -c 'import mmap; mmap.mmap(0, 1)[0] = 0' <> cuts", True),
    ],
)
def test_read_write_open_does_not_hide_an_edit(job, script, is_changed_by_job):
    (path := job.directory / "cuts").write_text("a")
    job.original_digests = {bytes(path): hashlib.sha256(b"a").digest()}
    editor = "until test -e ready0; do sleep 0.01; done; echo edited > cuts; touch ready1"
    with subprocess.Popen(["timeout", "60", "sh", "-c", editor], cwd=job.directory):
        assert job.run_attempt(f"{script}; {BARRIER}", [0]) == [""]
    assert job.workers[0].opened_originals == {bytes(path): True}
    assert job.records.was_changed(str(path)) == is_changed_by_job


@pytest.mark.parametrize(
    ("path", "expected_code"),
    [
        ("../unrelated/a.tmp", ""),
        (".scratch", ""),
        *((path, OVERWRITTEN) for path in ("../unrelated/a", "../a_tmpl", "link/a", "link/a.tmp", "a", "a.tmp")),
    ],
)
def test_next_task_may_reuse_a_scratch_file_that_is_not_visible(job, path, expected_code):
    assert job.run_attempt(f"echo $I > {path}; cat {path}") == ["", expected_code]


def test_attempt_without_the_records_keeps_a_file_outside_the_submit_directory(job):
    try:
        os.setxattr(job.directory, "user.test", b"")
    except OSError:
        pytest.skip("needs extended attributes")
    assert job.run_attempt("test $I = 0; echo $I > ../unrelated/a") == ["", "worker_failed"]
    shutil.rmtree(job.job_root / "writes")
    assert job.run_attempt("echo $I > ../unrelated/a || true", [1], attempt=1) == [OVERWRITTEN]


def test_signal_interrupts_no_mapping(job):
    program = "import mmap, signal; signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 1e-3, 1e-3); "
    program += "[mmap.mmap(0, 1).close() for _ in range(10000)]; signal.setitimer(0, 0)"
    assert job.run_attempt(f"echo > counts; $PYTHON -c '{program}' <> counts", [0]) == [""]


def test_reading_events_ends_although_the_queue_refills(tmp_path):
    with contextlib.closing(Inotify(IN_ACCESS | IN_MODIFY)) as inotify, open(tmp_path / "scratch", "w+b") as file:

        def add_events():
            os.pwrite(file.fileno(), b"x", 0)
            os.pread(file.fileno(), 1, 0)

        inotify.add_watch(tmp_path / "scratch")
        for _ in range(2000):
            add_events()
        assert len([add_events() for _ in itertools.islice(inotify.iterate_events(), 5000)]) == 4000


@pytest.mark.parametrize(
    "script",
    [
        "flock rows.lock sh -c 'echo $I >> .rows'",
        "flock rows.lock sh -c 'echo $I >> ../unrelated/rows'",
        "exec >> .rows; flock 1; echo $I",
        "test ! -e rows || truncate -s 2 rows; echo $I >> rows",
    ],
)
def test_rerun_repeats_no_append_under_a_lock_or_after_a_partial_truncation(job, script):
    assert job.run_attempt(script, [0], retry_id="") == [""]
    assert job.run_attempt(script, [0], attempt=1, retry_id="") == ["output_failed"]


@pytest.mark.parametrize(
    "rewrite",
    [
        "sort -o rows rows",
        "$PYTHON -c \"file = open('rows', 'r+'); text = file.read(); file.seek(0); file.truncate(); file.write(text)\"",
    ],
)
def test_rerun_repeats_no_append_after_a_rewrite_in_place(job, rewrite):
    (job.directory / "rows").touch()
    script = f"{rewrite}; echo $I >> rows"
    assert job.run_attempt(script, [0], retry_id="") == [""]
    assert job.run_attempt(script, [0], attempt=1, retry_id="") == ["output_failed"]
    assert (job.directory / "rows").read_text() == "0\n"


def test_late_close_of_an_earlier_attempt_makes_no_new_data_stale(job, monkeypatch):
    def record_closes(tracer, open_files, record=write_tracer.WriteTracer._record_closes):
        if tracer._records.attempt:
            return record(tracer, open_files)
        wait_until((job.directory / "appended").exists, 600)
        record(tracer, open_files)
        (job.directory / "closed").touch()

    monkeypatch.setattr(write_tracer.WriteTracer, "_record_closes", record_closes)
    assert job.run_attempt("echo 1 >> rows", [0], retry_id="") == [""]
    script = "echo 1 > rows; mkdir appended; until test -e closed; do sleep 0.01; done; echo 2 >> rows"
    assert job.run_attempt(script, [0], attempt=1, retry_id="") == [""]


def test_rerun_repeats_an_append_only_after_a_retry(job):
    assert job.run_attempt("echo $I >> rows", retry_id="") == ["", ""]
    for attempt in (1, 2):
        assert job.run_attempt("echo $I >> rows || true", attempt=attempt, retry_id="") == ["output_failed"] * 2
    assert (job.directory / "rows").read_text() == "0\n1\n"
    assert job.run_attempt("echo $I >> rows", attempt=3, retry_id="request") == ["", ""]


@pytest.mark.parametrize(
    "script",
    [
        "echo header > rows-$I; echo 1 >> rows-$I",
        "rm -f rows-$I; echo 1 >> rows-$I; echo 2 >> rows-$I",
        "(flock 9; echo $$ >&9) 9>> rows.lock",
        "exec >> rows; test $I = 0 -o -e lost; echo $I; echo $I >> rows",
        "echo $I | TMPDIR=$PWD/../unrelated tee -a ../unrelated/log",
    ],
)
def test_rerun_may_append_to_a_file_without_results_of_its_earlier_run(job, script):
    job.run_attempt(script, retry_id="")
    (job.directory / "lost").touch()
    assert job.run_attempt(script, [1], attempt=1, retry_id="") == [""]
