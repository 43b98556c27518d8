"""The job's automatic mount."""

import contextlib
import os
import select
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec

from costage.protocol.worker_api import NextFiles, RunStart, TaskStart
from costage.worker.errors import ShareError

MAX_MOUNT_RATE = 50e6
"""The reserved rate that one mount process serves. For sparse readers it transfers up to ten times as much."""
MOUNT_PREFIX = "costage-mount-"
UNMOUNT_TIMEOUT = 5.0
_POLL_INTERVAL_MS = 100
_MALLOC_TUNABLES = "glibc.malloc.top_pad=0x4000000:glibc.malloc.mmap_threshold=0x2000000"
"""Keep freed blocks. Returning them to the kernel holds the GIL for several ms, while readers wait."""


class Mount:
    """Runs `costage mount` with the job's token, so that its reads count against the reservation."""

    def __init__(self, environment: dict[str, str], log_path: Path, options: list[str]) -> None:
        # Not in the job directory: its recursive removal would enter a stale mount and remove the user's outputs.
        self.directory = tempfile.mkdtemp(prefix=f"{MOUNT_PREFIX}{os.getpid()}-")
        self._log_path = log_path
        environment = {"GLIBC_TUNABLES": _MALLOC_TUNABLES} | environment
        with log_path.open("wb") as log:
            arguments = [sys.executable, "-I", "-m", "costage", "mount", self.directory, *options]
            self._process = subprocess.Popen(
                arguments, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log
            )
        self._lock = threading.Lock()

    def announce_task(self, start: TaskStart | RunStart | NextFiles) -> None:
        """Return once the mount attributes the worker's requests to the task or run."""
        assert self._process.stdin and self._process.stdout
        with self._lock, contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(msgspec.json.encode(start) + b"\n")
            self._process.stdin.flush()
            if self._process.stdout.readline():
                return
        self._process.wait()
        self.raise_if_exited()

    def wait_until_ready(self, raise_if_failed: Callable[[], None]) -> None:
        """Wait without a timeout: the mount needs an agent, and the supervisor's meter counts a delay."""
        with open("/proc/self/mounts", "rb", buffering=0) as mount_table:
            (poller := select.poll()).register(mount_table, select.POLLPRI)  # Reports each change.
            while not os.path.ismount(self.directory):
                raise_if_failed()
                poller.poll(_POLL_INTERVAL_MS)

    def is_running(self) -> bool:
        return self._process.poll() is None

    def raise_if_exited(self) -> None:
        if (exit_status := self._process.poll()) is not None:
            cause = self._log_path.read_text(errors="replace").strip().rpartition("\n")[2]
            raise ShareError("mount_failed", f"the mount exited with status {exit_status}: {cause or 'no message'}")

    def require_reply(self) -> None:
        """Raise unless the mount answers now, which proves that it has served every earlier request.

        Reads fail from the end of the FUSE connection, or from the unmount, and the process exits only later.
        """
        with contextlib.suppress(OSError):
            os.statvfs(self.directory)  # The kernel never caches it.
            if os.path.ismount(self.directory):
                return
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(UNMOUNT_TIMEOUT)
        self.raise_if_exited()
        raise ShareError("mount_failed", f"{self.directory} was unmounted")

    def close(self) -> None:
        self._process.terminate()
        try:
            self._process.wait(UNMOUNT_TIMEOUT)
        except subprocess.TimeoutExpired:
            self._process.kill()
        with contextlib.suppress(OSError):
            os.rmdir(self.directory)
