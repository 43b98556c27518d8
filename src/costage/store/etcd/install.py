"""Finding the etcd executable."""

import asyncio
import fcntl
import re
import shutil
import subprocess
import sys
from pathlib import Path

from costage.model.errors import UnavailableError

_PREFIX = Path(sys.prefix, "share", "costage", "etcd")
_MIN_VERSION = (3, 4)
"""etcd 3.3 has no learners."""


def read_version(executable: Path) -> tuple[int, ...]:
    """Return the major, minor and patch number, or an empty tuple if `executable` prints none."""
    output = subprocess.run([executable, "--version"], capture_output=True, text=True).stdout
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    return tuple(map(int, match.groups())) if match else ()


def find_etcd() -> Path:
    """Return etcd 3.4 or later from PATH, or else conda-forge's newest, installed once under the Python environment."""
    if (executable := shutil.which("etcd")) and read_version(Path(executable)) >= _MIN_VERSION:
        return Path(executable)
    if not _PREFIX.exists():
        print(f"costage: PATH has no etcd >= 3.4; installing it from conda-forge into {_PREFIX}", file=sys.stderr)
        # A subprocess, because rattler starts threads and the caller may fork or be running an event loop.
        result = subprocess.run([sys.executable, "-P", "-m", __name__], capture_output=True, text=True)
        if not _PREFIX.exists():
            cause = result.stderr.strip().rpartition("\n")[2]
            raise UnavailableError(f"cannot install etcd ({cause}): put etcd 3.4 or later on PATH")
    return _PREFIX / "bin" / "etcd"


async def _install_etcd() -> None:
    import rattler

    _PREFIX.parent.mkdir(parents=True, exist_ok=True)
    with _PREFIX.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if _PREFIX.exists():
            return
        staging_prefix = _PREFIX.with_suffix(".partial")
        shutil.rmtree(staging_prefix, ignore_errors=True)
        virtual_packages = rattler.VirtualPackage.detect()
        records = await rattler.solve(["conda-forge"], ["etcd >=3.4"], virtual_packages=virtual_packages)
        await rattler.install(records, staging_prefix, show_progress=False)
        staging_prefix.rename(_PREFIX)


if __name__ == "__main__":
    asyncio.run(_install_etcd())
