"""The asyncio shell of the `ArchivePlanner`: sends each committed delta to the block servers, and holds replies."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from costage.model.config import ServerConfig
from costage.model.errors import CostageError, NotLeaderError, UnavailableError
from costage.model.jobs import Job, JobState, JobStatus
from costage.model.records import ArchiveStatus, Recall
from costage.model.segments import CatalogSegment
from costage.model.state import Change, Delta
from costage.protocol.api import admin_api, job_api, upload_api, user_api
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.service_api import AgentReport
from costage.protocol.api.stage_api import StageFiles
from costage.protocol.api.store_api import CommitSegments, Position
from costage.protocol.api.tape_api import RetryRecalls
from costage.protocol.block.log_archive import Fence
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest
from costage.store.codec import decode_value
from costage.store.etcd.client import DEFAULT_TIMEOUT, CompactedError
from costage.store.log import deltas as log
from costage.store.log.environments import ENVIRONMENT_PREFIX, get_environment_key, scan_environments
from costage.store.log.follower import StateFollower
from costage.store.log.writer import LogWriter
from costage.store.log_archive import planner
from costage.store.log_archive.client import ArchiveClient
from costage.store.log_archive.copies import CopyWriter, Snapshot, list_segment_ids
from costage.store.log_archive.format import ArchiveCodec, get_history_id
from costage.store.log_archive.planner import ArchivePlanner, CommittedDelta
from costage.transfer.pool import ConnectionPool

_REPLY_TIMEOUT = 2.0
"""After this time the sender receives the cause of the delay, and repeats its request."""
_STATUS_INTERVAL = 0.1
_PRELOADED_DELTA_COUNT = 300
"""More than a leader commits in `SYNC_INTERVAL`, so that its successor continues the copies."""
_UNARCHIVED_REQUESTS = (
    *(AgentReport, MoverReport, StageFiles, admin_api.ContinueDrain),
    *(upload_api.ReserveUpload, upload_api.AbortUpload),
)
"""Their replies promise nothing that a recovery must keep, and recalls and reads wait for some of them."""
_JOB_AND_SETTING_REQUESTS = (
    *(job_api.SubmitJob, job_api.JobChangeRequest, job_api.CancelJobs, RetryRecalls, CommitSegments),
    *(admin_api.SetBan, admin_api.SetDraining, admin_api.SetMaintenance, admin_api.SetUserPolicy),
    *(user_api.RegisterDataset, user_api.SetShare),
)
"""These are also acknowledged while the servers of only one site answer, or of none. A change of names is not."""

_logger = logging.getLogger(__name__)


def _needs_archive(request: BrokerRequest[Any]) -> bool:
    is_staged = isinstance(request, upload_api.CommitUpload) and request.spec.is_staged
    return isinstance(request, ChangeRequest) and not (is_staged or isinstance(request, _UNARCHIVED_REQUESTS))


def _list_final_views(request: BrokerRequest[Any], reply: Any) -> list[job_api.JobView]:
    has_view = isinstance(request, job_api.GetJob) or isinstance(reply, job_api.JobView)
    views = [reply] if has_view else reply if isinstance(request, job_api.ListJobs) else ()
    return [view for view in views if view.state.is_final]


def _list_new_segment_ids(changes: Sequence[Change]) -> list[str]:
    return [change.segment_id for change in changes if type(change) is CatalogSegment]


class LogArchiver:
    """Serves one term. It archives only what etcd has committed, so every copy is a prefix of etcd's log."""

    def __init__(
        self,
        follower: StateFollower,
        writer: LogWriter,
        pool: ConnectionPool,
        content_key: bytes,
        get_time: Callable[[], float],
        load_servers: Callable[[], Sequence[ServerConfig]],
    ) -> None:
        self._follower = follower
        self._state = state = follower.state
        self._pool = pool
        self._get_time = get_time
        self._list_configured_sites = lambda: {server.site for server in load_servers()}
        self._copies = CopyWriter(
            ArchiveCodec(content_key),
            get_history_id(state),
            follower.segments.ensure_segment,
            keeps_other_histories=lambda: bool(state.recoveries),
        )
        self._planner: ArchivePlanner | None = None
        self._early_deltas: list[CommittedDelta] = []
        self._environments: dict[bytes, bytes] = {}
        self._head = Position()
        self._requested_sequence = self._job_end_sequence = 0
        self._completed_until = max(map(self._get_completion_time, state.job_statuses.values()), default=0.0)
        """As of `_job_end_sequence`."""
        self._status = state.archive_status
        self._next_status_time = 0.0
        self.apply_changes: Callable[[list[Change]], None] = lambda changes: None
        self._serial_numbers = itertools.count(1)
        self._fences: dict[str, Fence] = {}
        self._failing_names: set[str] = set()
        self._snapshot_task: asyncio.Task[Snapshot] | None = None
        self._has_work, self._has_progress = asyncio.Event(), asyncio.Event()
        self._is_stopped = False
        writer.entry_listener, writer.delta_listener = self._add_entries, self._add_delta

    def get_archived_sequence(self) -> int:
        return self._planner.archived_sequence if self._planner else 0

    def _get_completion_time(self, status: JobStatus | None) -> float:
        """Return 0 unless the job's completion acknowledges outputs."""
        if not (status and status.state is JobState.COMPLETED and (job := self._state.jobs.get(status.job_id))):
            return 0.0
        return (status.ended_at or 0.0) if job.spec.output_globs or job.spec.optional_output_globs else 0.0

    def _add_entries(self, entries: Mapping[bytes, bytes], revision: int) -> None:
        """Archive environments with the next delta. A recovered cluster deletes those that no job needs."""
        self._follower.environments.save_entries(entries, revision)
        self._environments |= {
            key: each for key, each in entries.items() if each and key.startswith(ENVIRONMENT_PREFIX)
        }

    def _add_delta(self, previous: Position, position: Position, data: bytes, changes: Sequence[Change]) -> None:
        segment_ids, self._head = _list_new_segment_ids(changes), position
        delta = CommittedDelta(previous.digest, position, data, self._environments, segment_ids, self._get_time())
        self._environments = {}
        (self._planner.add_delta if self._planner else self._early_deltas.append)(delta)
        for status in (change for change in changes if type(change) is ArchiveStatus):
            self._status = status
            if self._planner:
                self._planner.handle_status(self._get_time(), status)
        ends = [change for change in changes if type(change) is JobStatus and change.state.is_final]
        if ends or not self._job_end_sequence:  # An earlier term may have left one unarchived.
            self._job_end_sequence = position.sequence
            self._completed_until = max([self._completed_until, *map(self._get_completion_time, ends)])
        # Nobody waits for a recall's assignment, but a recovery that lacked it would repeat the recall.
        if ends or any(type(change) is Recall and change.mover for change in changes):
            self._request_sync(position.sequence)

    def _request_sync(self, sequence: int) -> None:
        self._requested_sequence = max(self._requested_sequence, sequence)
        self._has_work.set()

    async def wait_for_archive(self, request: BrokerRequest[Any], reply: Any) -> None:
        """Return once a recovery would find what the committed `request` has changed, or raise UnavailableError."""
        if views := _list_final_views(request, reply):
            times = (self._get_completion_time(self._state.job_statuses.get(view.id)) for view in views)
            await self._wait_for_delta(
                self._job_end_sequence, needs_two_sites=max(times) > self._status.completed_until
            )
        if _needs_archive(request):
            await self._wait_for_delta(
                self._head.sequence, needs_two_sites=not isinstance(request, _JOB_AND_SETTING_REQUESTS)
            )

    async def _wait_for_delta(self, sequence: int, *, needs_two_sites: bool) -> None:
        self._request_sync(sequence)
        try:
            async with asyncio.timeout(_REPLY_TIMEOUT):
                while not (plan := self._planner) or sequence > (
                    plan.archived_sequence if needs_two_sites else plan.stored_sequence
                ):
                    if self._is_stopped:
                        raise NotLeaderError("the broker lost its leadership before it could archive the change")
                    await self._has_progress.wait()
        except TimeoutError:
            sites = ", ".join(self._planner.list_lagging_sites(sequence)) if self._planner else "all sites"
            raise UnavailableError(
                f"the change has taken effect, but is not yet durable: the block servers of {sites} have not stored it"
            ) from None

    async def run_forever(self) -> None:
        """Call this after the term's first commit."""
        try:
            deltas = await self._read_earlier_deltas() + self._early_deltas
            self._planner = plan = ArchivePlanner(
                self._get_time(), self._state.servers, deltas, self._list_configured_sites, self._status
            )
            self._early_deltas = []
            async with asyncio.TaskGroup() as tasks:
                while True:
                    self._has_work.clear()
                    sequences, now = (plan.archived_sequence, plan.stored_sequence), self._get_time()
                    plan.request_sync(now, self._requested_sequence)
                    for command in plan.take_commands(now):
                        tasks.create_task(self._run_command(plan, command))
                    if sequences != (plan.archived_sequence, plan.stored_sequence):
                        self._notify_waiters()
                    self._update_status(plan, now)
                    timer = asyncio.get_running_loop().call_later(plan.get_wakeup_time() - now, self._has_work.set)
                    await self._has_work.wait()
                    timer.cancel()
        finally:
            self._is_stopped = True
            self._notify_waiters()
            if self._snapshot_task:
                self._snapshot_task.cancel()

    def _update_status(self, plan: ArchivePlanner, now: float) -> None:
        is_archived = plan.archived_sequence >= self._job_end_sequence
        has_completion = is_archived and self._completed_until > plan.status.completed_until
        if self._state.archive_status != plan.status or not (has_completion or now >= self._next_status_time):
            return
        status, self._next_status_time = plan.plan_status(now), now + _STATUS_INTERVAL
        if has_completion:
            status = replace(status, completed_until=self._completed_until)
        if status != plan.status:
            with contextlib.suppress(NotLeaderError):
                self.apply_changes([status])

    def _notify_waiters(self) -> None:
        self._has_progress.set()
        self._has_progress.clear()

    async def _read_earlier_deltas(self) -> list[CommittedDelta]:
        """Return the latest deltas of earlier terms. Without them, each copy is written anew."""
        etcd, first = self._follower.etcd, self._early_deltas[0].position
        try:
            status = await log.read_log_status(etcd, DEFAULT_TIMEOUT)
            values = await log.read_entries(etcd, status, max(0, first.sequence - _PRELOADED_DELTA_COUNT))
            entries: list[log.LogEntry] = await asyncio.to_thread(
                lambda: [decode_value(data, log.LogEntry) for data in values]
            )
            keys = [key for entry in entries for key in _list_environment_keys(entry.delta)]
            stored = await etcd.scan(min(keys), max(keys) + b"\0", status.revision) if keys else []
        except CostageError as error:
            _logger.warning("cannot read the deltas of earlier terms: %s", error)
            return []
        environments, deltas = {each.key: each.value for each in stored}, []
        for data, entry in zip(values, entries, strict=True):
            if (delta := entry.delta).sequence < first.sequence:
                own = {key: environments[key] for key in _list_environment_keys(delta) if key in environments}
                position, segment_ids = log.compute_position(delta, data), _list_new_segment_ids(delta.changes)
                deltas.append(CommittedDelta(entry.previous_digest, position, data, own, segment_ids))
        return deltas

    async def _run_command(self, plan: ArchivePlanner, command: planner.Command) -> None:
        name, log_file, has_files = command.server.name, None, True
        if isinstance(command, planner.InspectCopy):
            self._fences[name] = Fence(self._head.epoch, next(self._serial_numbers))
        client = ArchiveClient(self._pool, command.server, self._fences[name])
        client.call_listener = lambda is_running: plan.handle_call(self._get_time(), name, is_running=is_running)
        try:
            match command:
                case planner.InspectCopy():
                    log_file, has_files = await self._copies.inspect_copy(client)
                case planner.RewriteCopy():
                    log_file = await self._copies.rewrite_copy(client, await self._get_snapshot())
                    _logger.info("archived the state at delta %d on %s", self._head.sequence, name)
                    self._failing_names.discard(name)
                case planner.ExtendCopy():
                    log_file = await self._copies.extend_copy(client, command.log, command.deltas)
                    self._failing_names.discard(name)
                case planner.EraseCopy():
                    await self._copies.erase_copy(client, command.position)
                    has_files = False
        except CostageError as error:
            if name not in self._failing_names and not isinstance(command, planner.InspectCopy):
                _logger.warning("cannot archive the log on %s: %s", name, error)
                self._failing_names.add(name)
            plan.handle_failure(self._get_time(), name)
        else:
            plan.handle_success(self._get_time(), name, log_file, has_files=has_files)
        self._has_work.set()

    async def _get_snapshot(self) -> Snapshot:
        """Concurrent commands share one read."""
        task = self._snapshot_task = self._snapshot_task or asyncio.create_task(self._read_snapshot())
        return await asyncio.shield(task)

    async def _read_snapshot(self) -> Snapshot:
        """The state in memory has uncommitted changes, and its pages would have to be encoded."""
        etcd = self._follower.etcd
        try:
            while True:
                # A failure of etcd says nothing about the servers.
                with contextlib.suppress(UnavailableError, CompactedError):
                    status = await log.read_log_status(etcd, DEFAULT_TIMEOUT)
                    environments = await scan_environments(etcd, status.revision)
                    image = await log.read_image(etcd, status)
                    segment_ids = await asyncio.to_thread(list_segment_ids, image)
                    return Snapshot(status.head, image, environments, segment_ids, self._get_time())
        finally:
            self._snapshot_task = None


def _list_environment_keys(delta: Delta) -> list[bytes]:
    return [get_environment_key(change) for change in delta.changes if type(change) is Job and change.has_environment]
