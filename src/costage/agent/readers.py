"""The processes that read under each reservation of `reserve()`. One that is cut off cannot report a failed read."""

import asyncio
import time
from dataclasses import dataclass

from costage.model.jobs import JobPlan
from costage.model.state import Change, ClusterState
from costage.protocol.worker_api import ReaderState

RENEWAL_TIMEOUT = 5.0
"""A process sends its next watch request as soon as it has a reply, or exits and so closes its connection."""


@dataclass
class _Watch:
    transport: asyncio.BaseTransport | None
    """None once the process is known to have left."""
    received_at: float
    is_overdue: bool = False

    @property
    def has_left(self) -> bool:
        """A late close may follow an outage, in which the process has exited with its report."""
        return not self.is_overdue and (self.transport is None or self.transport.is_closing())

    def expire_renewal(self) -> None:
        self.is_overdue, self.transport = not self.has_left, None


class ReservationReaders:
    def __init__(self, state: ClusterState) -> None:
        self._watches: dict[int, dict[int, _Watch]] = {}
        """By job id and reader id, the latest watch request."""
        self.release_times: dict[int, float] = {}
        """By job id, when its release was first requested."""
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, JobPlan) and new is None:
            self._watches.pop(old.job_id, None)
            self.release_times.pop(old.job_id, None)

    def record_watch(self, job_id: int, reader_id: int, transport: asyncio.BaseTransport | None) -> _Watch:
        watch = self._watches.setdefault(job_id, {})[reader_id] = _Watch(transport, time.time())
        return watch

    def list_readers(self, job_id: int) -> list[ReaderState]:
        """Call this for a release. A process renews its watch only after an agent has received its reports."""
        released_at = self.release_times.setdefault(job_id, time.time())
        return [
            ReaderState(reader_id, watch.received_at, watch.has_left or watch.received_at > released_at)
            for reader_id, watch in self._watches.get(job_id, {}).items()
        ]
