"""Runs a `BrokerCore`: ticks it, commits its changes in groups, and releases each reply after its commit."""

import asyncio
import contextlib
import logging
import math
import time
import weakref
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any

import msgspec

from costage.broker.core import BrokerCore
from costage.broker.leader.audit import AuditLog, write_entries
from costage.broker.leader.request_gate import RequestGate
from costage.model.errors import CostageError, NotLeaderError, SupersededError, UnavailableError
from costage.model.identity import Identity
from costage.model.jobs import JobStatus
from costage.model.segments import CatalogSegment, SegmentKind
from costage.model.state import Change
from costage.protocol.api.job_api import GetJob
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.service_api import REPORT_INTERVAL
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest
from costage.protocol.rpc.conditions import REVISION_LIFETIME
from costage.store.log.follower import StateFollower
from costage.store.log.writer import MAX_DELTA_SIZE, LogWriter
from costage.store.names.dataset_searches import SLICE_NAME_COUNT, SearchPendingError

TICK_INTERVAL = 0.1
BUSY_TICK_FRACTION = 0.15
"""The share of the time that ticks may take during a burst of requests."""
TICK_CPU_TIME = 0.02
"""After this time a tick starts no further step. One step can take as long again."""
SLICE_INTERVAL = 0.01
"""The time for requests between two slices of one planning round."""
SEARCH_INTERVAL = 0.001
"""The same between two slices of a search for a dataset's files."""
MAX_SEARCHED_NAME_COUNT = 4 * SLICE_NAME_COUNT
"""In one request or tick."""
IDLE_COMMIT_INTERVAL = 10.0
"""An empty delta this often advances the followers' `state.time`."""
MAX_POLL_TIMEOUT = 60.0
MAX_BATCH_SIZE = MAX_DELTA_SIZE // 8
"""Further requests wait for the next delta, so that it takes one transaction."""
MAX_OVERLAP_TIME = REPORT_INTERVAL
"""Agents wait for a commit before their next report, so a tick later in a commit would count that as their silence."""
_MIN_COMMIT_TIME = 10.0
"""A delta that misses the deadline of one of its requests ends the term, so a later request must be sent again."""

_logger = logging.getLogger(__name__)


def run_timed_tick(core: BrokerCore, now: float) -> None:
    deadline = time.thread_time() + TICK_CPU_TIME
    core.context.is_tick_overdue = lambda: time.thread_time() > deadline
    try:
        core.handle_tick(now)
    finally:
        core.context.is_tick_overdue = lambda: False


class CoreRunner:
    def __init__(
        self, core: BrokerCore, follower: StateFollower, writer: LogWriter, get_time: Callable[[], float]
    ) -> None:
        self.core = core
        core.context.namespace.dataset_searches.max_name_count = MAX_SEARCHED_NAME_COUNT
        self.follower = follower
        self.get_time = get_time
        self.wait_for_archive: Callable[[BrokerRequest[Any], Any], Awaitable[None]] = lambda *_: asyncio.sleep(0)
        """Receives each request and its reply after the commit."""
        self._writer = writer
        self._audit_log = AuditLog(core.context)
        self._gate = RequestGate()
        self._next_busy_tick_time = self._rest_end_time = 0.0
        self._batch_size = 0
        self._commit_deadline = math.inf
        """When the first of the requests behind the next delta expires, on the monotonic clock."""
        self._has_changes = asyncio.Event()
        self._commit_event = asyncio.Event()
        # A burst of commits wakes only the long polls of the jobs that changed.
        self._job_events = weakref.WeakValueDictionary[int, asyncio.Event]()
        self._started_count = self._committed_count = 0
        self._failure: Exception | None = None
        self._is_stopping = self._is_stopped = False

    @property
    def has_uncommitted_changes(self) -> bool:
        return bool(self.core.context.changes) or self._started_count > self._committed_count

    @property
    def is_active(self) -> bool:
        return not self._is_stopping and self._writer.has_lease()

    def require_leadership(self) -> None:
        if not self.is_active:
            raise NotLeaderError("the broker is no longer active, or has lost contact with etcd")

    def apply_changes(self, changes: Iterable[Change]) -> None:
        self.require_leadership()
        for change in changes:
            self.core.context.apply(change)
        self._has_changes.set()

    def add_segment(
        self, segment_id: str, kind: SegmentKind, file_count: int = 0, removed_ids: Sequence[int] = ()
    ) -> None:
        state, removed_range = self.follower.state, (min(removed_ids, default=0), max(removed_ids, default=-1) + 1)
        index, now = state.next_segment_index, self.get_time()
        self._commit_deadline = min(self._commit_deadline, time.monotonic() + REVISION_LIFETIME)
        self.apply_changes(
            [CatalogSegment(segment_id, state.next_file_id, file_count, index, kind, now, removed_range)]
        )

    async def wait_for_commit(self) -> None:
        """Return once every change applied so far is committed."""
        required_count = self._started_count + bool(self.core.context.changes)
        while self._committed_count < required_count:
            if self._is_stopped:
                raise NotLeaderError("the broker lost its leadership before it could confirm the commit")
            await self._commit_event.wait()

    async def handle_request(self, identity: Identity, request: BrokerRequest[Any]) -> Any:
        deadline = time.monotonic() + min(request.get_poll_timeout(), MAX_POLL_TIMEOUT)
        while True:
            if not identity.is_service:
                await self._gate.wait_for_turn()
            while self._batch_size > MAX_BATCH_SIZE and not identity.is_service:
                await self.wait_for_commit()
            self.require_leadership()
            try:
                reply = self._call_core(identity, request)
            except SearchPendingError as error:
                while not error.search.is_finished and self.is_active:
                    await asyncio.sleep(SEARCH_INTERVAL)
                    error.search.run_slice()
                continue
            except CostageError:
                # An error such as PathExistsError may rest on an uncommitted change too.
                await self.wait_for_commit()
                raise
            if not (time.monotonic() < deadline and (event := self._find_poll_event(request, reply))):
                await self.wait_for_commit()
                await self.wait_for_archive(request, reply)
                return reply
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(deadline - time.monotonic()):
                    await event.wait()

    def _find_poll_event(self, request: BrokerRequest[Any], reply: Any) -> asyncio.Event | None:
        """Return the event after which to handle a long poll again, or None if `reply` is what it waits for."""
        match request:
            case GetJob() if reply.state == request.known_state:
                return self._job_events.setdefault(reply.id, asyncio.Event())
            case MoverReport() if not (reply.orders or reply.write_orders):
                return self._commit_event
        return None

    def _call_core(self, identity: Identity, request: BrokerRequest[Any]) -> Any:
        change_count, started_at = len(self.core.context.changes), time.monotonic()
        revision = request.condition.revision if isinstance(request, ChangeRequest) else None
        remaining_time = revision.time + REVISION_LIFETIME - self.get_time() if revision else math.inf
        if 0 <= remaining_time < _MIN_COMMIT_TIME:
            raise SupersededError(f"the request quotes {revision}, which expires before it could commit")
        try:
            reply = self.core.receive_request(self.get_time(), identity, request)
            if len(self.core.context.changes) > change_count:
                self._audit_log.record_request(identity, request)
            return reply
        except Exception as error:
            if not isinstance(error, CostageError) and len(self.core.context.changes) > change_count:
                # Half of a request's changes must not commit.
                self._failure, self._is_stopping = error, True
            raise
        finally:
            self._rest_after_step(started_at)
            if len(self.core.context.changes) > change_count:
                self._commit_deadline = min(self._commit_deadline, started_at + remaining_time)
            self._add_batch_size(change_count)
            if self.core.context.changes:
                self._has_changes.set()

    def _rest_after_step(self, started_at: float) -> None:
        """After a long step every agent looks silent, so the next tick waits for the reports that have queued up."""
        if (now := time.monotonic()) > started_at + 2 * REPORT_INTERVAL:
            self._rest_end_time = self._rest_end_time or now + REPORT_INTERVAL

    def request_stop(self) -> None:
        """Refuse further requests; `run` returns once the changes so far are committed."""
        self._is_stopping = True
        self._has_changes.set()

    async def run(self, commit_changes: Callable[[list[Change], float, float], Awaitable[None]]) -> None:
        try:
            # The first round should see the reports and submissions that waited for this broker.
            await asyncio.sleep(SLICE_INTERVAL)
            while not self._is_stopping or self.core.context.changes or self._failure:
                if self._failure:
                    raise self._failure
                self._has_changes.clear()
                self._tick_core()
                if self.follower.catalog.is_rebuilding:  # A failed query may have interrupted a tick or a request.
                    raise NotLeaderError("the broker's catalog index is corrupt")
                now = self.get_time()
                deadline, self._commit_deadline, self._batch_size = self._commit_deadline, math.inf, 0
                if (changes := self.core.take_changes()) or now - self.follower.state.time > IDLE_COMMIT_INTERVAL:
                    self._started_count += 1
                    self.core.context.sent_sequence = self.follower.state.sequence + 1
                    audit_entries = self._audit_log.take_entries()
                    planning = asyncio.create_task(self._plan_during_commit())
                    try:
                        await commit_changes(changes, now, deadline)
                    finally:
                        planning.cancel()
                    write_entries(audit_entries)
                    self._committed_count += 1
                    self._notify_waiters(change.job_id for change in changes if isinstance(change, JobStatus))
                    continue
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(SLICE_INTERVAL if self.core.scheduler.is_planning else TICK_INTERVAL):
                        await self._has_changes.wait()
        finally:
            self._is_stopping = self._is_stopped = True
            self._notify_waiters(list(self._job_events))

    async def _plan_during_commit(self) -> None:
        """The changes of these ticks go into the next delta, as those of requests do."""
        end_time, context = time.monotonic() + MAX_OVERLAP_TIME, self.core.context
        while True:
            await asyncio.sleep(SLICE_INTERVAL)
            if time.monotonic() > end_time or self._batch_size > MAX_BATCH_SIZE or self._is_stopping:
                return
            if self.core.scheduler.is_planning:
                change_count = len(context.changes)
                try:
                    self._tick_core()
                except Exception as error:
                    self._failure, self._is_stopping = error, True
                self._add_batch_size(change_count)

    def _add_batch_size(self, first_change_index: int) -> None:
        if changes := self.core.context.changes[first_change_index:]:
            self._batch_size += len(msgspec.msgpack.encode(changes))

    def _tick_core(self) -> None:
        started_at = time.monotonic()
        if started_at < self._rest_end_time or (self._gate.is_busy and started_at < self._next_busy_tick_time):
            return
        self._rest_end_time = 0.0
        try:
            self.require_leadership()
            run_timed_tick(self.core, self.get_time())
        except UnavailableError as error:
            _logger.debug("skipping a tick: %s", error)
        self._rest_after_step(started_at)
        self._next_busy_tick_time = started_at + min((time.monotonic() - started_at) / BUSY_TICK_FRACTION, 1.0)

    def _notify_waiters(self, job_ids: Iterable[int]) -> None:
        for event in filter(None, [self._commit_event, *map(self._job_events.get, job_ids)]):
            event.set()
            event.clear()
