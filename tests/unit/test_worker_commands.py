"""Placeholders in any quoting, and the end of a command's last process."""

import os
import subprocess
import sys

import pytest

from costage.worker.command import expand_commands

NAMES = ["run 1.root", "Ångström.root", "a$(touch injected).root", 'it\'s "x" `y` \\z*.root']
REAPER_SCRIPT = """
import os, sys
from costage.worker import reaper
from costage.worker.errors import ShareError
from costage.worker.processes import WorkerProcess

if sys.argv[2] == "background_process":  # An idle process may need longer to start.
    reaper.DESCENDANT_TIMEOUT = reaper.DRAIN_TIMEOUT = 0.4
request = reaper.CommandRequest(["bash", "-c", sys.argv[1]], "work", dict(os.environ), "stdout", "stderr", True)
try:
    print(WorkerProcess().run_command(request))
except ShareError as error:
    print(error.reason_code)
"""


@pytest.mark.parametrize(
    "command",
    [
        ["cat", "{files}"],
        ["dd", "if={file}"],
        [sys.executable, "-c", "print(open('{file}').read(), end='')"],
        ["sh", "-c", "# don't\ncat {files}"],
        ["sh", "-c", 'files="{files}"; cat $files'],
        ["sh", "-c", 'echo "`cat {file}`" > /dev/null; eval cat {file}'],
        ["sh", "-c", "xargs cat <<END\n{files}\nEND"],
        ["bash", "-c", 'printf "%s\\n" "$(basename "{file}")"'],
        ["bash", "-c", "basename '{file}'"],
        ["bash", "-c", 'printf "%s\\n" "$(case a in a) cat "{file}";; esac)"'],
    ],
)
def test_command_reads_each_file(tmp_path, command):
    for name in NAMES:
        (tmp_path / name).write_text(f"{name}\n")
    commands = expand_commands(command, 0, [str(tmp_path / name) for name in NAMES], "list", tmp_path / "links")
    outputs = [subprocess.check_output(arguments, cwd=tmp_path, text=True) for arguments in commands]
    assert "".join(outputs).splitlines() == NAMES
    assert "injected" not in os.listdir(tmp_path)


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("while :; do echo row >> out; sleep 0.1; done &> /dev/null &", "background_process"),
        ("cd /; while :; do sleep 0.1; done &", "background_process"),
        ("while :; do date; sleep 60; done & sleep 0.1; kill $!", "0"),
        ("cd /; tail -f /dev/null &> /dev/null &", "0"),
        ("while :; do date; sleep 0.1; done & exit 3", "3"),
    ],
)
def test_remaining_process_fails_a_command_only_if_it_could_write(tmp_path, script, expected):
    (tmp_path / "work").mkdir()
    command = [sys.executable, "-c", REAPER_SCRIPT, script, expected]
    output = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=30)
    assert output.strip() == expected
