"""The hard disk benchmarks run against the present product, at a size too small for their figures to mean anything."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster.test_testbed_hosts import requires_hard_disks


@requires_hard_disks
@pytest.mark.parametrize(
    ("arguments", "expected_pattern"),
    [
        ("waiting --patterns sparse --interfaces api --faults slow-disk", r"of 1 jobs revoked; .* wait: [\d.]+%"),
        ("fill", r"[1-9]\d* MB/s; of the limit of 320 MB/s: [\d.]+%"),
    ],
)
def test_benchmark_prints_its_figure_last(arguments, expected_pattern, tmp_path):
    options = ["--disk-count=2", "--file-count=2", "--file-size=40MB", f"--directory={tmp_path}"]
    command = [sys.executable, "-m", "benchmarks.disks", *arguments.split(), *options]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert re.search(expected_pattern + r"\n\Z", result.stdout)
    assert list(tmp_path.iterdir()) == []
