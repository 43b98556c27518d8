"""Finding the etcd executable."""

import asyncio
import fcntl
import shutil
import subprocess
import sys
from pathlib import Path

from costage.model.errors import UnavailableError

_PREFIX = Path(sys.prefix, "share", "costage", "etcd")


def find_etcd() -> Path:
    """Return etcd from PATH, or else from conda-forge, installed once under the Python environment."""
    if executable := shutil.which("etcd"):
        return Path(executable)
    if not _PREFIX.exists():
        print(f"costage: etcd is not on PATH; installing it from conda-forge into {_PREFIX}", file=sys.stderr)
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
        records = await rattler.solve(["conda-forge"], ["etcd >=3.4"], virtual_packages=rattler.VirtualPackage.detect())
        await rattler.install(records, staging_prefix, show_progress=False)
        staging_prefix.rename(_PREFIX)


if __name__ == "__main__":
    asyncio.run(_install_etcd())
