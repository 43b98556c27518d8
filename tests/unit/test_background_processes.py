"""A command succeeds only if no process that may still do its work has to be killed."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, sys
from costage.worker import processes, reaper
if sys.argv[2] == "True":  # An idle process may need longer to reach its exec.
    reaper.DESCENDANT_TIMEOUT = 0.5
request = reaper.CommandRequest(["sh", "-c", sys.argv[1]], ".", dict(os.environ), "stdout", "stderr", False)
processes.WorkerProcess().run_command(request)
"""
SERVER = f"""{sys.executable} -c 'import os, socket, sys
server = socket.socket(socket.AF_UNIX); server.bind(""); server.listen()
os.mkdir(os.environ["OLDPWD"] + "/started"); exec(sys.argv[1])'"""
WAIT_FOR_START = "until [ -e started ]; do sleep 0.05; done"


@pytest.mark.parametrize(
    ("script", "is_killed_at_work"),
    [
        ("(touch started; sleep 600; echo 1 > result)", True),
        ("(exec 3< costage-mount-0/input; cd /; touch $OLDPWD/started; sleep 600; :)", True),
        ("(cd /; touch $OLDPWD/started; sleep 600; :)", True),
        (f"(cd /; export OLDPWD; exec {SERVER} 'while True: pass')", True),
        (f"(cd /; export OLDPWD; exec {SERVER} 'server.accept()')", True),
        (f"(cd /; export OLDPWD; exec {SERVER} 'import ctypes; ctypes.CDLL(None).prctl(4, 0); server.accept()')", True),
        ("(cd /; touch $OLDPWD/started; exec tail -f /dev/null)", False),
        ("(touch started; exec sleep 600)", False),
    ],
    ids=[
        "analysis",
        "reader in the root directory",
        "script in the root directory",
        "busy server",
        "server",
        "uninspectable",
        "tail",
        "sleep",
    ],
)
def test_background_process_without_an_open_output(tmp_path, script, is_killed_at_work):
    (tmp_path / "costage-mount-0").mkdir()
    (tmp_path / "costage-mount-0/input").touch()
    command = [sys.executable, "-c", PROGRAM, f"{script} > /dev/null & {WAIT_FOR_START}", str(is_killed_at_work)]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert (result.returncode, "could still write" in result.stderr) == (is_killed_at_work, is_killed_at_work)
