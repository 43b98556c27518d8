"""Placeholders in any quoting."""

import os
import subprocess
import sys

import pytest

from costage.worker.process.command import expand_commands

NAMES = ["run 1.root", "Ångström.root", "a$(touch injected).root", 'it\'s "x" `y` \\z*.root']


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
    values = {"files": [str(tmp_path / name) for name in NAMES], "file_list": ["list"], "index": ["0"]}
    commands = expand_commands(command, len(NAMES), values, tmp_path / "links")
    outputs = [subprocess.check_output(arguments, cwd=tmp_path, text=True) for arguments in commands]
    assert "".join(outputs).splitlines() == NAMES
    assert "injected" not in os.listdir(tmp_path)
