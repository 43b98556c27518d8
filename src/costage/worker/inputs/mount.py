"""The job's automatic mount."""

import contextlib
import os
import select
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from costage.worker.errors import ShareError
from costage.worker.inputs.file_server import EXIT_TIMEOUT, FileServer

MAX_MOUNT_RATE = 50e6
"""The reserved rate that one mount process serves. For sparse readers it transfers up to ten times as much."""
MOUNT_PREFIX = "costage-mount-"
_POLL_INTERVAL_MS = 100


class Mount(FileServer):
    """Runs `costage mount`."""

    description = "the mount"

    def __init__(self, environment: dict[str, str], log_path: Path, options: list[str]) -> None:
        # Not in the job directory: its recursive removal would enter a stale mount and remove the user's outputs.
        self.directory = tempfile.mkdtemp(prefix=f"{MOUNT_PREFIX}{os.getpid()}-")
        super().__init__(["costage", "mount", self.directory, *options], environment, log_path)

    def get_variables(self, worker_index: int) -> dict[str, str]:
        return {"COSTAGE_MOUNT": self.directory}

    def wait_until_ready(self, raise_if_failed: Callable[[], None]) -> None:
        """Wait without a timeout: the mount needs an agent, and the supervisor's meter counts a delay."""
        with open("/proc/self/mounts", "rb", buffering=0) as mount_table:
            (poller := select.poll()).register(mount_table, select.POLLPRI)  # Reports each change.
            while not os.path.ismount(self.directory):
                raise_if_failed()
                poller.poll(_POLL_INTERVAL_MS)

    def require_reply(self, worker_index: int) -> None:
        """Reads fail from the end of the FUSE connection, or from the unmount, and the process exits only later."""
        with contextlib.suppress(OSError):
            os.statvfs(self.directory)  # The kernel never caches it.
            if os.path.ismount(self.directory):
                return
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(EXIT_TIMEOUT)
        self.raise_if_exited()
        raise ShareError("mount_failed", f"{self.directory} was unmounted")

    def close(self) -> None:
        super().close()
        with contextlib.suppress(OSError):
            os.rmdir(self.directory)
