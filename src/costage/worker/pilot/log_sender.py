"""Sends what tasks append to their log files to the agent."""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from costage.protocol.api.pilot_api import STREAMS, LogWritten, Stream
from costage.worker.pilot.link import AgentLink

SEND_INTERVAL = 0.1
_CHUNK_SIZE = 1 << 18


@dataclass
class _Log:
    path: Path
    offset: int = 0
    is_finished: bool = False
    lock: threading.Lock = field(default_factory=threading.Lock)


class LogSender:
    """Thread-safe. The files buffer what a slow or absent agent has not taken, so no task waits for it."""

    def __init__(self, link: AgentLink, get_log_path: Callable[[int, str], Path]) -> None:
        self._link = link
        self._get_log_path = get_log_path
        self._logs: dict[tuple[int, Stream], _Log] = {}

    def start(self) -> None:
        threading.Thread(target=self._send_periodically, name="costage-logs", daemon=True).start()

    def add_task(self, index: int) -> None:
        for stream in STREAMS:
            self._logs[index, stream] = _Log(self._get_log_path(index, stream))

    def finish_task(self, index: int) -> None:
        """Send the rest of the task's logs, and remove their files."""
        for stream in STREAMS:
            log = self._logs[index, stream]
            while self._link.wait_for_log_room() and self._send_chunk(index, stream, log):
                pass
            with log.lock:
                log.is_finished = True
            del self._logs[index, stream]
            log.path.unlink(missing_ok=True)

    def _send_periodically(self) -> None:
        while self._link.wait_for_log_room():
            has_backlog = False
            for (index, stream), log in self._logs.copy().items():
                with contextlib.suppress(OSError):  # `finish_task` fails the task.
                    has_backlog |= self._send_chunk(index, stream, log)
            time.sleep(0 if has_backlog else SEND_INTERVAL)

    def _send_chunk(self, index: int, stream: Stream, log: _Log) -> bool:
        """Return whether data may be left."""
        with log.lock:
            if log.is_finished:
                return False
            try:
                size = log.path.stat().st_size
            except FileNotFoundError:
                size = 0
            if size < log.offset:
                raise OSError(f"{log.path} was truncated or removed")
            if size > log.offset and self._link.has_log_room():
                with log.path.open("rb") as file:
                    data = os.pread(file.fileno(), _CHUNK_SIZE, log.offset)
                self._link.send_event(LogWritten(index, stream, data))
                log.offset += len(data)
            return size > log.offset
