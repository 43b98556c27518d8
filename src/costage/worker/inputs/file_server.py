"""A process through which a supervisor's tasks read: the mount, or the `root://` server."""

import abc
import contextlib
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from costage.worker.errors import ShareError

EXIT_TIMEOUT = 5.0
_MALLOC_TUNABLES = "glibc.malloc.top_pad=0x4000000:glibc.malloc.mmap_threshold=0x2000000"
"""Keep freed blocks. Returning them to the kernel holds the GIL for several ms, while readers wait."""


class FileServer(abc.ABC):
    """It has the job's token, so its reads count against the reservation."""

    description: str

    def __init__(
        self, arguments: list[str], environment: dict[str, str], log_path: Path, descriptors: Sequence[int] = ()
    ) -> None:
        """`arguments` are a module's name and its own arguments. It inherits `descriptors`."""
        self._log_path = log_path
        with log_path.open("wb") as log:
            self._process = subprocess.Popen(
                [sys.executable, "-I", "-m", *arguments],
                env={"GLIBC_TUNABLES": _MALLOC_TUNABLES} | environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                pass_fds=descriptors,
            )
        self._lock = threading.Lock()

    @abc.abstractmethod
    def get_variables(self, worker_index: int) -> dict[str, str]:
        """Return what tells a task where the server is."""

    @abc.abstractmethod
    def wait_until_ready(self, raise_if_failed: Callable[[], None]) -> None: ...

    @abc.abstractmethod
    def require_reply(self, worker_index: int) -> None:
        """Raise unless the server answers now, which proves that it has recorded the worker's failed reads."""

    def announce_task(self, message: msgspec.Struct) -> None:
        """Return once the server attributes the worker's requests to the task or run."""
        assert self._process.stdin and self._process.stdout
        with self._lock, contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(msgspec.json.encode(message) + b"\n")
            self._process.stdin.flush()
            if self._process.stdout.readline():
                return
        self._process.wait()
        self.raise_if_exited()

    def is_running(self) -> bool:
        return self._process.poll() is None

    def raise_if_exited(self) -> None:
        if (exit_status := self._process.poll()) is not None:
            cause = self._log_path.read_text(errors="replace").strip().rpartition("\n")[2] or "no message"
            raise ShareError("mount_failed", f"{self.description} exited with status {exit_status}: {cause}")

    def close(self) -> None:
        self._process.terminate()
        try:
            self._process.wait(EXIT_TIMEOUT)
        except subprocess.TimeoutExpired:
            self._process.kill()
