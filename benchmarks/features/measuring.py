"""Times commands, and reads the peak memory of processes from the kernel."""

import contextlib
import shlex
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.control.catalog_import import get_peak_memory
from costage.model.units import format_size
from costage.testbed import Testbed

SITE = "east"
# A direct child would inherit the peak of the benchmark's own process.
_MEMORY_PROBE = """
import resource, subprocess, sys
exit_status = subprocess.call(sys.argv[1:])
print(1024 * resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=sys.stderr)
sys.exit(exit_status)
"""


@contextlib.contextmanager
def print_duration(subject: str) -> Iterator[None]:
    started_at = time.monotonic()
    yield
    print(f"  {subject}: {time.monotonic() - started_at:.2f} s", flush=True)


class Run:
    def __init__(self, testbed: Testbed, directory: Path) -> None:
        self.testbed, self.directory = testbed, directory
        directory.mkdir()

    def time_command(self, line: str, expected_status: int = 0, user: str | None = None) -> list[str]:
        """Print the duration and the peak memory of `costage LINE`, and return the lines of its output."""
        command, started_at = [sys.executable, "-c", _MEMORY_PROBE, "costage", *shlex.split(line)], time.monotonic()
        result = self.testbed.run_command(SITE, command, cwd=self.directory, user=user)
        assert result.returncode == expected_status, result.stderr[-2000:]
        memory_size = format_size(int(result.stderr.split()[-1]))
        print(f"  {line}: {time.monotonic() - started_at:.2f} s, {memory_size}", flush=True)
        return result.stdout.splitlines()

    def print_peak_memory(self, *roles: str) -> None:
        for role in roles:
            size = max(get_peak_memory(process.pid) for process in self.testbed.list_processes(role))
            print(f"  peak memory, {role}: {format_size(size)}", flush=True)
