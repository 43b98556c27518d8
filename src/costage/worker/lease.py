"""Suspends an attempt's commands before the broker may start another attempt, which writes the same local files."""

import contextlib
import math
import signal
import time
from pathlib import Path

from costage.model.processes import list_descendants
from costage.worker.process_tree import signal_processes, stop_processes
from costage.worker.processes import ProcessSet

_POLL_INTERVAL = 0.1


class AttemptLease:
    def __init__(self, path: Path, processes: ProcessSet) -> None:
        self._path = path
        self._processes = processes
        self._expires_at = 0.0 if path.exists() else math.inf  # An agent of an earlier release has written none.
        self._has_stopped_commands = False

    def _is_expired(self) -> bool:
        if time.time() >= self._expires_at:
            with contextlib.suppress(OSError, ValueError):  # Over NFS, a read can race the file's replacement.
                self._expires_at = float(self._path.read_bytes())
        return time.time() >= self._expires_at

    def _list_processes(self) -> list[int]:
        return [process_id for worker in self._processes.workers for process_id in list_descendants(worker.reaper_id)]

    def enforce_expiry(self) -> None:
        """Call this periodically, in one thread."""
        if self._is_expired():
            stop_processes(self._list_processes)
            self._has_stopped_commands = True
        elif self._has_stopped_commands:
            signal_processes(self._list_processes()[::-1], signal.SIGCONT)
            self._has_stopped_commands = False

    def wait_for_renewal(self) -> None:
        while self._is_expired() and not self._processes.is_stopping:
            time.sleep(_POLL_INTERVAL)
