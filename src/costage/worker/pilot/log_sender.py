"""Sends what tasks append to their log files to the agent."""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

from costage.protocol.api.pilot_api import STREAMS, LogWritten, Stream
from costage.worker.pilot.link import AgentLink

SEND_INTERVAL = 0.1
_CHUNK_SIZE = 1 << 18


class LogSender:
    """Thread-safe. The files buffer what a slow or absent agent has not taken, so no task waits for it."""

    def __init__(self, link: AgentLink, get_log_path: Callable[[int, str], Path]) -> None:
        self._link = link
        self._get_log_path = get_log_path
        self._offsets: dict[tuple[int, Stream], int] = {}
        self._lock = threading.Lock()

    def start(self) -> None:
        threading.Thread(target=self._send_periodically, name="costage-logs", daemon=True).start()

    def add_task(self, index: int) -> None:
        with self._lock:
            self._offsets |= {(index, stream): 0 for stream in STREAMS}

    def finish_task(self, index: int) -> None:
        """Send the rest of the task's logs, and remove their files."""
        for stream in STREAMS:
            while self._link.wait_for_log_room() and self._send_chunk(index, stream):
                pass
            with self._lock:
                self._offsets.pop((index, stream), None)
            self._get_log_path(index, stream).unlink(missing_ok=True)

    def _send_periodically(self) -> None:
        while self._link.wait_for_log_room():
            has_backlog = False
            for index, stream in list(self._offsets):
                with contextlib.suppress(OSError):  # `finish_task` fails the task.
                    has_backlog |= self._send_chunk(index, stream)
            time.sleep(0 if has_backlog else SEND_INTERVAL)

    def _send_chunk(self, index: int, stream: Stream) -> bool:
        """Return whether data may be left."""
        path = self._get_log_path(index, stream)
        with self._lock:
            if (offset := self._offsets.get((index, stream))) is None:
                return False
            try:
                size = path.stat().st_size
            except FileNotFoundError:
                size = 0
            if size < offset:
                raise OSError(f"{path} was truncated or removed")
            if size > offset and self._link.has_log_room():
                with path.open("rb") as file:
                    data = os.pread(file.fileno(), _CHUNK_SIZE, offset)
                self._link.send_event(LogWritten(index, stream, data))
                offset = self._offsets[index, stream] = offset + len(data)
            return size > offset
