"""Operations on directory trees of any depth. `shutil.rmtree` and `os.walk` raise RecursionError in a deep one."""

import contextlib
import os
import subprocess
from pathlib import Path


def _run_utility(*arguments: str | Path) -> bytes:
    """Ignore failures, since entries may vanish or be unreadable. A job's PATH may lack the utility."""
    return subprocess.run(arguments, env={}, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout


def remove_tree(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.rmdir()  # Most temporary directories are empty, and need no process.
    if os.path.lexists(path):
        _run_utility("rm", "-rf", "--one-file-system", "--", path)
    if os.path.lexists(path):
        _run_utility(
            "find", path, "-xdev", "-type", "d", "!", "-perm", "-700", "-exec", "/bin/chmod", "u+rwx", "{}", ";"
        )
        _run_utility("rm", "-rf", "--one-file-system", "--", path)


def measure_directory_size(path: Path) -> int:
    return 1024 * int(_run_utility("du", "-skx", "--", path).partition(b"\t")[0] or 0)
