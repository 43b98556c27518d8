"""The processes that read under each reservation of `reserve()`. One that is cut off cannot report a failed read."""

import asyncio
import contextlib
import logging
import os
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from costage.model.durable import create_directory, sync_directory
from costage.model.jobs import JobPlan
from costage.model.state import Change, ClusterState
from costage.protocol.api.worker_api import ReaderState, WatchReservation

RENEWAL_TIMEOUT = 5.0
"""A process sends its next watch request as soon as it has a reply, or exits and so closes its connection."""
_EXIT_POLL_INTERVAL = 0.05

_logger = logging.getLogger(__name__)


@dataclass
class _Watch:
    transport: asyncio.BaseTransport | None
    """None once the process is known to have left."""
    received_at: float
    is_overdue: bool = False
    is_gateway: bool = False

    @property
    def has_left(self) -> bool:
        """A late close may follow an outage, in which the process has exited with its report."""
        return not (self.is_overdue or self.is_gateway) and (self.transport is None or self.transport.is_closing())

    def expire_renewal(self) -> None:
        self.is_overdue, self.transport = not self.has_left, None


def _sync_log(path: Path) -> None:
    with contextlib.suppress(OSError), open(path, "rb") as log:
        os.fsync(log.fileno())
        sync_directory(path.parent)


class ReservationReaders:
    """Each job has a log in `directory` of its processes' connections and exits, so that a restart forgets none."""

    def __init__(self, state: ClusterState, directory: Path) -> None:
        self._state, self._directory = state, directory
        self._watches: dict[int, dict[int, _Watch]] = {}
        """By job id and reader id, the latest watch request."""
        self._log_paths: dict[int, Path] = {}
        self._connected_keys: set[tuple[int, int]] = set()
        """The job id and reader id of each process whose exit has yet to be logged."""
        self.release_times: dict[int, float] = {}
        """By job id, when its release was first requested."""
        create_directory(directory)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, JobPlan) and new is None:
            self._watches.pop(old.job_id, None)
            self.release_times.pop(old.job_id, None)
            with contextlib.suppress(KeyError, OSError):
                self._log_paths.pop(old.job_id).unlink()

    def _get_log_path(self, job_id: int) -> Path:
        return self._directory / f"{job_id}-{self._state.jobs[job_id].submitted_at!r}"

    def _load_watches(self, job_id: int) -> dict[int, _Watch]:
        if job_id not in self._watches and job_id in self._state.job_plans:
            watches = self._watches[job_id] = {}
            path = self._log_paths[job_id] = self._get_log_path(job_id)
            for line in path.read_bytes().split() if path.exists() else ():
                with contextlib.suppress(ValueError, msgspec.DecodeError):  # A crash has truncated the record.
                    reader = msgspec.json.decode(line, type=ReaderState)
                    watches[reader.reader_id] = _Watch(None, reader.watched_at, is_overdue=not reader.is_confirmed)
        return self._watches.get(job_id, {})

    def _log_watch(self, job_id: int, reader_id: int, watch: _Watch) -> None:
        try:
            with open(self._log_paths[job_id], "ab") as log:
                log.write(b"\n" + msgspec.json.encode(ReaderState(reader_id, watch.received_at, watch.has_left)))
        except OSError as error:
            _logger.warning("cannot record a worker process of job %d: %s", job_id, error)

    async def record_watch(
        self, job_id: int, request: WatchReservation, transport: asyncio.BaseTransport | None
    ) -> _Watch:
        watches, now = self._load_watches(job_id), time.time()
        watch = _Watch(None, now) if request.is_last else _Watch(transport, now, is_gateway=request.is_gateway)
        previous_watch, watches[request.reader_id] = watches.get(request.reader_id), watch
        if request.is_last or previous_watch is None or previous_watch.transport is not transport:
            self._connected_keys.add((job_id, request.reader_id))
            self._log_watch(job_id, request.reader_id, watch)
            await asyncio.to_thread(_sync_log, self._log_paths[job_id])
        return watch

    def log_exits(self) -> None:
        for job_id, reader_id in list(self._connected_keys):
            watch = self._watches.get(job_id, {}).get(reader_id)
            if watch and watch.has_left:
                self._log_watch(job_id, reader_id, watch)
            if watch is None or watch.has_left or watch.is_overdue:
                self._connected_keys.remove((job_id, reader_id))

    async def run_forever(self, has_caught_up: asyncio.Event) -> None:
        await has_caught_up.wait()
        with contextlib.suppress(OSError):
            for path in set(self._directory.iterdir()) - set(map(self._get_log_path, self._state.job_plans)):
                path.unlink()
        while True:
            await asyncio.sleep(_EXIT_POLL_INTERVAL)
            self.log_exits()

    def list_readers(self, job_id: int) -> list[ReaderState]:
        """Call this for a release. A process renews its watch only after an agent has received its reports."""
        released_at = self.release_times.setdefault(job_id, time.time())
        return [
            ReaderState(reader_id, watch.received_at, watch.has_left or watch.received_at > released_at)
            for reader_id, watch in self._load_watches(job_id).items()
        ]
