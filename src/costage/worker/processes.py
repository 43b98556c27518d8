"""The running worker processes of one supervisor."""

import contextlib
import os
import selectors
import signal
import subprocess
import threading
import time
from pathlib import Path

from costage.worker.errors import ShareError
from costage.worker.log import BoundedLog

DRAIN_TIMEOUT = 1.0
"""How long a descendant, such as `tee`, may keep writing after the worker process exits."""


class ProcessSet:
    """Each process leads its own process group, so that a script's `kill 0` reaches no other worker."""

    def __init__(self) -> None:
        self.is_stopping = False
        self._lock = threading.RLock()
        self._group_ids: set[int] = set()

    def run_command(
        self, arguments: list[str], directory: Path, environment: dict[str, str], stdout: BoundedLog, stderr: BoundedLog
    ) -> int:
        """Return the exit status, or minus the signal number."""
        with self._start_process(arguments, directory, environment) as process:
            assert process.stdout and process.stderr
            try:
                _copy_output(process.pid, {process.stdout.fileno(): stdout, process.stderr.fileno(): stderr})
            finally:
                # The leader is not reaped yet, so no other group can have its id.
                with self._lock:
                    self._group_ids.remove(process.pid)
                    _signal_group(process.pid, signal.SIGKILL)
        return process.returncode

    def _start_process(
        self, arguments: list[str], directory: Path, environment: dict[str, str]
    ) -> subprocess.Popen[bytes]:
        self.raise_if_stopping()
        try:
            process = subprocess.Popen(
                arguments,
                cwd=directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                process_group=0,
            )
        except OSError as error:
            raise ShareError("launch_failed", f"cannot start {arguments[0]!r}: {error}") from None
        with self._lock:
            self._group_ids.add(process.pid)
            if self.is_stopping:
                _signal_group(process.pid, signal.SIGKILL)
        return process

    def raise_if_stopping(self) -> None:
        if self.is_stopping:
            raise ShareError("terminated", "stopped by SIGTERM")

    def stop_all(self, signal_number: int) -> None:
        with self._lock:
            self.is_stopping = True
            for group_id in self._group_ids:
                _signal_group(group_id, signal_number)


def _signal_group(group_id: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group_id, signal_number)


def _copy_output(process_id: int, logs: dict[int, BoundedLog]) -> None:
    """Copy each pipe to its log until the process has exited and the pipes are closed or `DRAIN_TIMEOUT` has passed."""
    with selectors.PollSelector() as selector, open(os.pidfd_open(process_id), "rb", buffering=0) as process_file:
        selector.register(process_file, selectors.EVENT_READ)
        for descriptor, log in logs.items():
            selector.register(descriptor, selectors.EVENT_READ, log)
        deadline = None
        while selector.get_map() and (deadline is None or time.monotonic() < deadline):
            for key, _ in selector.select(None if deadline is None else DRAIN_TIMEOUT):
                if key.data and (data := os.read(key.fd, 1 << 20)):
                    key.data.write(data)
                    continue
                selector.unregister(key.fd)
                if key.fileobj is process_file:
                    deadline = time.monotonic() + DRAIN_TIMEOUT
