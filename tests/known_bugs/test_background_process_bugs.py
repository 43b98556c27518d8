"""Signals whose sender the reaper misjudges."""

import subprocess
import sys

from tests.known_bugs.support import TIMEOUT, check_promise, mark_known_bug
from tests.unit.worker.test_killed_background_processes import MARK_DRAIN

SUPERVISOR_PROGRAM = f"""
import os, sys
from costage.worker.process import reaper, workers
{MARK_DRAIN}
request = reaper.CommandRequest(["sh", "-c", sys.argv[1]], ".", dict(os.environ), "stdout", "stderr")
assert workers.WorkerProcess().run_command(request).exit_status == 0
"""
HELPER_PROGRAM = """
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
if not (child_id := os.fork()):
    time.sleep(600)
    os._exit(0)
open("ready", "w").close()
signal.sigwait([signal.SIGTERM])
while not os.path.exists("draining"):
    time.sleep(0.01)
os.kill(child_id, signal.SIGKILL)
"""


def run_command(script, directory):
    """Return the supervisor's error, or "". The file `draining` appears after the reaper's scan of pending signals."""
    arguments = [sys.executable, "-c", SUPERVISOR_PROGRAM, script]
    result = subprocess.run(arguments, cwd=directory, stderr=subprocess.PIPE, text=True, timeout=TIMEOUT)
    assert not result.returncode or "killed a background process" in result.stderr, result.stderr
    return result.stderr if result.returncode else ""


@mark_known_bug("R17-7")
def test_writer_that_is_terminated_right_after_its_command_fails_it(tmp_path):
    writer = "echo first; until test -e draining; do sleep 0.01; done; kill -TERM $$; echo second"
    error = run_command(f"sh -c '{writer}' > out &", tmp_path)
    assert (tmp_path / "out").read_text() == "first\n"
    check_promise(error, "the command succeeded with half of its result")


@mark_known_bug("R17-5")
def test_terminated_helper_may_kill_its_child(tmp_path):
    (tmp_path / "helper.py").write_text(HELPER_PROGRAM)
    error = run_command(f"{sys.executable} helper.py & until test -e ready; do sleep 0.01; done; kill $!", tmp_path)
    check_promise(not error, error)
