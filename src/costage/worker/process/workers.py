"""The supervisor's side of its workers' reapers."""

import contextlib
import gc
import os
import signal
import socket
import traceback
from typing import BinaryIO, cast

import msgspec

from costage.worker.errors import ShareError
from costage.worker.process.process_tree import signal_processes
from costage.worker.process.reaper import KILL_REQUEST_SIGNAL, CommandReply, CommandRequest, Reaper


class WorkerProcess:
    """Runs commands in turn. `reaper_id` is an ancestor of every process of this worker, and of no other's."""

    def __init__(self) -> None:
        """Fork the reaper, so this process must have one thread."""
        own_socket, reaper_socket = socket.socketpair()
        self.peak_memory_size = 0
        self.reaper_id = os.fork()
        if not self.reaper_id:
            try:
                gc.freeze()  # The finalizer of an inherited file would close a descriptor whose number is reused.
                # A reaper exits at the end of its channel, so it must not hold the supervisor's end of any.
                os.closerange(3, reaper_socket.fileno())
                os.closerange(reaper_socket.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
                Reaper().serve_requests(cast(BinaryIO, reaper_socket.makefile("rwb")))
            except ConnectionError:
                pass
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(0)
        reaper_socket.close()
        with own_socket:
            self._channel = own_socket.makefile("rwb")

    def run_command(self, request: CommandRequest) -> CommandReply:
        """Return once no process of the command is left."""
        line = b""
        with contextlib.suppress(ConnectionError):
            self._channel.write(msgspec.json.encode(request) + b"\n")
            self._channel.flush()
            line = self._channel.readline()
        if not line.endswith(b"\n"):
            raise ShareError("workers_lost", "the parent process of the command was killed")
        reply = msgspec.json.decode(line, type=CommandReply)
        self.peak_memory_size = reply.peak_memory_size
        if reply.reason_code:
            raise ShareError(reply.reason_code, reply.reason)
        return reply


class ProcessSet:
    def __init__(self, worker_count: int) -> None:
        self.is_stopping = False
        self.workers = [WorkerProcess() for _ in range(worker_count)]

    def raise_if_stopping(self) -> None:
        if self.is_stopping:
            raise ShareError("terminated", "stopped by SIGTERM")

    def terminate_commands(self) -> None:
        self.is_stopping = True
        signal_processes((worker.reaper_id for worker in self.workers), signal.SIGTERM)

    def kill_commands(self) -> None:
        signal_processes((worker.reaper_id for worker in self.workers), KILL_REQUEST_SIGNAL)
