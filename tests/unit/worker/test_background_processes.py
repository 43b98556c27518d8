"""Processes that outlast their command are killed. That fails the task only if its result may be partial."""

import json
import os
import shlex
import subprocess
import sys

import pytest

from tests.programs import require_programs
from tests.unit.worker.local_job import read_tree

PROGRAM = """
import json, pathlib, sys
from costage.worker.errors import ShareError
from costage.worker.process import reaper, workers
from tests.unit.worker.local_job import LocalJob
reaper.DESCENDANT_TIMEOUT, reaper.DRAIN_TIMEOUT = 1.0, 0.4
worker, job = workers.WorkerProcess(), LocalJob(pathlib.Path(sys.argv[1]))
job.environment["COSTAGE_COUNTER_DIRECTORY"] = f"{job.root}/counters"
runner = job.create_runner(["bash", "-c", sys.argv[2]], output_globs=tuple(sys.argv[3:]))
try:
    job.commit_task(job.start_task(runner, 0, run_command=lambda request, _: worker.run_command(request)))
except ShareError as error:
    job.notices = {error.reason_code: str(error)}
print(json.dumps([job.notices, job.outputs]))
"""
MAPPER = f"""{sys.executable} -c 'import ctypes, os, sys, time
libc, descriptor = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"half"); libc.mmap(None, 4, 3, 1, descriptor, 0); os.close(descriptor)
open(os.environ["TMPDIR"] + "/started", "w").close(); time.sleep(600)'"""
THREAD_WRITER = f"""{sys.executable} -c 'import ctypes, os, threading, time
os.write(os.open("part", os.O_WRONLY | os.O_CREAT), b"half"); threading.Thread(target=time.sleep, args=[600]).start()
open(os.environ["TMPDIR"] + "/started", "w").close(); ctypes.CDLL(None).pthread_exit(None)'"""
START = "touch $TMPDIR/started"
WRITER = f"exec > part; printf half; {START}; sleep 600"


def build_container_script(script):
    """Return a script that runs `script` where a bind mount gives the working directory another path."""
    script = f"mount --bind . $TMPDIR/srv; cd $TMPDIR/srv; {script}"
    return f"mkdir $TMPDIR/srv; exec unshare -Urm sh -ec {shlex.quote(script)}"


@pytest.fixture
def run_task(tmp_path):
    def run_task(background_script, *output_globs):
        script = f"echo 1 > h; ({background_script}) & until [ -e $TMPDIR/started ]; do sleep 0.05; done"
        command = [sys.executable, "-c", PROGRAM, tmp_path, script.replace("ROOT", str(tmp_path)), *output_globs]
        prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-sys_ptrace"]
        return json.loads(subprocess.check_output([*prefix, *command], timeout=60))

    for name in ("costage-mount-0", "counters"):
        (tmp_path / name).mkdir()
    (tmp_path / "costage-mount-0/input").touch()
    return run_task


@pytest.mark.parametrize(
    "script",
    [
        f"{START}; sleep 600; kill $$",
        f"{START}; while :; do ps > /dev/null; done",
        f"{START}; exec sleep 600",
        f"cd /; {START}; exec tail -f /dev/null",
        f"exec < h; {START}; sleep 600",
    ],
    ids=["watchdog", "monitor", "sleep", "daemon", "reader of an output"],
)
def test_leftover_process_is_killed_with_a_notice(run_task, script):
    notices, outputs = run_task(script, "h")
    assert list(notices) == ["processes_killed"] and outputs == {"0": {"h": "1\n"}}


@pytest.mark.parametrize(
    "script",
    [
        f"exec 3< ROOT/costage-mount-0/input; {START}; sleep 600",
        f"{START}; while :; do sleep 0.5 < ROOT/costage-mount-0/input; sleep 0.1; done",
        f"{MAPPER} ROOT/counters/0-0",
    ],
    ids=["open file", "loop", "client library"],
)
def test_leftover_reader_of_the_inputs_fails_the_task(run_task, tmp_path, script):
    assert "still used the job's storage" in run_task(script)[0]["background_process"]
    assert read_tree(tmp_path / "source") == {}


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(WRITER, id="descriptor"),
        pytest.param(f"{MAPPER} part", id="mapping"),
        pytest.param(f"exec > new; printf half; ln new part; rm new; {START}; sleep 600", id="hard link"),
        pytest.param(THREAD_WRITER, id="exited main thread"),
        pytest.param(build_container_script(WRITER), id="container", marks=require_programs("unshare")),
        pytest.param(
            build_container_script(f"{MAPPER} part"), id="mapping in a container", marks=require_programs("unshare")
        ),
    ],
)
@pytest.mark.parametrize("output_globs", [[], ["h"], ["*"]])
def test_file_that_a_killed_process_had_open_for_writing_is_incomplete(run_task, tmp_path, script, output_globs):
    notices, outputs = run_task(script, *output_globs)
    if output_globs == ["*"]:
        assert "'part' is incomplete" in notices["background_process"] and not outputs
    elif output_globs:
        assert outputs == {"0": {"h": "1\n"}} and "'part'" in notices["files_dropped"]
    else:
        assert read_tree(tmp_path / "source") == {"h": "1\n", "part.incomplete": "half"}
        assert "incomplete: 'part'" in notices["processes_killed"]


def test_leftover_process_that_cannot_be_inspected_fails_the_task(run_task, tmp_path):
    script = MAPPER.replace('os.write(descriptor, b"half")', 'libc.prctl(4, 0); os.write(descriptor, b"half")')
    assert "cannot be inspected" in run_task(f"{script} part")[0]["background_process"]  # 4 is PR_SET_DUMPABLE.
    assert read_tree(tmp_path / "source") == {}


def test_failed_command_does_not_wait_for_its_processes(tmp_path):
    program = PROGRAM.replace("= 1.0, 0.4", "= 600.0, 0.4")
    command = [sys.executable, "-c", program, tmp_path, "while :; do sleep 0.1; done & exit 3"]
    assert json.loads(subprocess.check_output(command, timeout=60))[0] == {"worker_failed": "exit status 3"}


def test_process_that_the_command_has_ended_gives_no_notice(tmp_path):
    program = PROGRAM.replace("= 1.0, 0.4", "= 600.0, 0.4")
    command = [sys.executable, "-c", program, tmp_path, "while :; do sleep 0.1; done & sleep 0.1; kill $!"]
    assert json.loads(subprocess.check_output(command, timeout=60))[0] == {}
