"""The supervisor's side of a job's `root://` server, which has a port on the loopback interface for each worker."""

import socket
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec

from costage.worker.inputs.file_server import FileServer

URL_VARIABLE = "COSTAGE_XROOT_URL"
MAX_XROOT_RATE = 100e6
"""The reserved rate that one process serves."""
HOST = "127.0.0.2"
_USER = "task"
"""ROOT opens a URL's path as a local file if the URL names this host, unless it also names another account."""


class RunEnd(msgspec.Struct, frozen=True, tag=True):
    """All processes of the worker's command have exited."""

    worker_index: int


class WorkerPort(msgspec.Struct, frozen=True):
    descriptor: int
    worker_index: int
    thread_count: int


class XrootServer(FileServer):
    description = "the root:// server"

    def __init__(
        self, environment: dict[str, str], log_path: Path, thread_counts: Mapping[int, int], *, has_heartbeat: bool
    ) -> None:
        """`thread_counts` is by worker index."""
        self._listeners = {index: socket.create_server((HOST, 0), backlog=socket.SOMAXCONN) for index in thread_counts}
        ports = [WorkerPort(self._listeners[index].fileno(), index, count) for index, count in thread_counts.items()]
        arguments = ["costage.worker.inputs.xroot_server", msgspec.json.encode([ports, has_heartbeat]).decode()]
        super().__init__(arguments, environment, log_path, [port.descriptor for port in ports])

    def get_variables(self, worker_index: int) -> dict[str, str]:
        """The meter decides how long a read may wait, so the client gets its longest timeout."""
        url = f"root://{_USER}@{HOST}:{self._listeners[worker_index].getsockname()[1]}"
        return {URL_VARIABLE: url, "XRD_REQUESTTIMEOUT": "65535"}

    def wait_until_ready(self, raise_if_failed: Callable[[], None]) -> None:
        """The ports stay open after the server's exit too, so that no other account can answer a task there."""

    def require_reply(self, worker_index: int) -> None:
        self.announce_task(RunEnd(worker_index))
