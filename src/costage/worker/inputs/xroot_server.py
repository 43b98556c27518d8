"""The process that serves `root://` to a supervisor's tasks. It accepts only connections of its own account."""

import asyncio
import contextlib
import gc
import itertools
import os
import socket
import sys
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor

import msgspec

from costage.access.callers import Caller
from costage.access.xroot.connection import XrootConnection, perform_handshake
from costage.client.client import Client
from costage.client.read.file import announce_files, announce_next_files
from costage.client.reservation_monitor import get_monitor
from costage.client.starvation import Cause
from costage.client.wait_recorder import Wait
from costage.client.worker_share import WorkerId, assign_run, assign_task, current_worker, get_task_index
from costage.model.paths import is_output_path
from costage.model.processes import raise_descriptor_limit
from costage.protocol.api.worker_api import NextFiles, RunStart, TaskStart
from costage.protocol.event_loop import create_event_loop
from costage.protocol.unfinished_outputs import mark_output, remove_own_flag
from costage.worker.inputs.xroot import HOST, RunEnd, WorkerPort
from costage.worker.metering.tcp_sockets import find_peer_account

_THREAD_COUNT = 1024


class _Worker(Caller):
    def __init__(self, client: Client, port: WorkerPort) -> None:
        self.client = client
        self._port = port
        self._id = WorkerId(port.worker_index, port.thread_count, 0)
        self._monitor = get_monitor(client.session)
        self._connections: set[XrootConnection] = set()

    async def accept_connections(self) -> None:
        (listener := socket.socket(fileno=self._port.descriptor)).setblocking(False)
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task(self._serve_connection((await asyncio.get_running_loop().sock_accept(listener))[0]))

    async def _serve_connection(self, connection: socket.socket) -> None:
        """A secret in the URL would be visible to other accounts, in the command line."""
        try:
            if find_peer_account(connection) != os.geteuid():
                return connection.close()
            await perform_handshake(connection, requires_tls=False)
            protocol = XrootConnection("{}:{}".format(*connection.getsockname()), self)
            await asyncio.get_running_loop().connect_accepted_socket(lambda: protocol, connection)
        except OSError:
            return connection.close()
        self._connections.add(protocol)
        await protocol.finished
        return self._connections.remove(protocol)

    async def close_connections(self) -> None:
        for connection in (connections := list(self._connections)):
            connection.abort()
        await asyncio.gather(*(connection.finished for connection in connections))

    @contextlib.asynccontextmanager
    async def admit_request(
        self, transport: asyncio.Transport, reader_id: int | None, read_path: str | None
    ) -> AsyncIterator[None]:
        caller_id = hash((transport, reader_id)) % 2**31 if self._id.worker_count > 1 else 0
        current_worker.set(self._id._replace(caller_id=caller_id))
        yield

    def measure_wait(self) -> contextlib.AbstractContextManager[None]:
        return self._monitor.measure_wait(Wait(Cause.ROUND_TRIP, time.monotonic(), 0.0, str))

    def record_failure(self, path: str, error: Exception) -> asyncio.Future[None]:
        def record_read_failure() -> None:
            current_worker.set(self._id)
            self._monitor.record_read_failure(path, error)

        return asyncio.create_task(asyncio.to_thread(record_read_failure))

    def mark_output(self, path: str) -> None:
        mark_output(path, get_task_index(self._id))

    def unmark_output(self, path: str) -> None:
        remove_own_flag(path, get_task_index(self._id))


def _follow_supervisor(client: Client, workers: dict[int, _Worker], loop: asyncio.AbstractEventLoop) -> None:
    """Answer each message on standard input with a line."""
    for line in sys.stdin.buffer:
        match msgspec.json.decode(line, type=TaskStart | RunStart | NextFiles | RunEnd):
            case TaskStart(worker_index, task_index, _, paths, next_paths):
                assign_task(worker_index, task_index, paths)
                announce_files(client.session, paths, next_paths)
            case RunStart(task_index, run_index):
                assign_run(task_index, run_index)
            case NextFiles(last_path, paths):
                announce_next_files(client.session, last_path, list(itertools.filterfalse(is_output_path, paths)))
            case RunEnd(worker_index):
                asyncio.run_coroutine_threadsafe(workers[worker_index].close_connections(), loop).result()
        os.write(1, b"\n")


async def _serve_workers(ports: list[WorkerPort], has_heartbeat: bool) -> None:
    with socket.create_server((HOST, 0)) as listener, socket.create_connection(listener.getsockname()) as _:
        if find_peer_account(listener.accept()[0]) is None:
            sys.exit("this host has no sock_diag, which identifies the clients: use {files}")
    client, loop = Client(), asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    if has_heartbeat:
        get_monitor(client.session).start_mount_heartbeat()
    workers = {port.worker_index: _Worker(client, port) for port in ports}
    work = [
        asyncio.to_thread(_follow_supervisor, client, workers, loop),
        *map(_Worker.accept_connections, workers.values()),
    ]
    (task, *_), _ = await asyncio.wait(map(asyncio.create_task, work), return_when=asyncio.FIRST_COMPLETED)
    # The interpreter's exit would wait for threads that are blocked in reads.
    print(repr(task.exception() or "the supervisor has exited"), file=sys.stderr, flush=True)
    os._exit(1)


if __name__ == "__main__":
    raise_descriptor_limit()
    gc.freeze()
    arguments = msgspec.json.decode(sys.argv[1], type=tuple[list[WorkerPort], bool])
    create_event_loop().run_until_complete(_serve_workers(*arguments))
