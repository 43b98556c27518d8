"""A short run of the history checker. `python -m tests.history` runs longer ones."""

import subprocess
import sys

import pytest

from tests.history.interfaces import INTERFACES
from tests.history.testbed_run import REPOSITORY
from tests.programs import is_program_usable


@pytest.mark.timeout(940)  # Each of the seven recovery steps of a failing run can take 120 s.
def test_random_faults_break_no_promise(tmp_path):
    options = ["--seed=1", "--duration=50", "--fault-interval=3", "--final-faults=restore", f"--directory={tmp_path}"]
    if not is_program_usable("fusermount3"):
        options += ["--interfaces", *(name for name in INTERFACES if name != "mount")]
    command = [sys.executable, "-m", "tests.history", *options]
    result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
