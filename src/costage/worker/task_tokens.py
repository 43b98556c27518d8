"""A token file for each worker, which names its running task. An HTTPS client has no other way to send that."""

import contextlib
import threading
import time
from pathlib import Path

from costage.protocol.token_discovery import TASK_SEPARATOR
from costage.worker.job_directory import JobDirectory

_RENEWAL_INTERVAL = 60.0


class TaskTokens:
    """Thread-safe."""

    def __init__(self, directory: JobDirectory) -> None:
        self._directory = directory
        self._task_indexes: dict[int, int] = {}
        """By worker index."""
        self._renewed_at = time.monotonic()
        self._lock = threading.RLock()

    def write_token(self, worker_index: int, task_index: int) -> Path:
        path = self._directory.run_path / f"worker{worker_index}.token"
        with self._lock:
            self._task_indexes[worker_index] = task_index
            (temporary_path := path.with_suffix(".new")).touch(mode=0o600)
            temporary_path.write_text(f"{self._directory.token_path.read_text()}{TASK_SEPARATOR}{task_index}")
            return temporary_path.replace(path)

    def renew_tokens(self) -> None:
        """Follow the agent's renewals of the job's token. Call it periodically."""
        if time.monotonic() - self._renewed_at >= _RENEWAL_INTERVAL:
            self._renewed_at = time.monotonic()
            with self._lock, contextlib.suppress(OSError):
                for worker_index, task_index in self._task_indexes.items():
                    self.write_token(worker_index, task_index)
