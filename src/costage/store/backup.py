"""Backups of the control state and the catalog: ZIP files with `state`, `environments`, `segments/ID`."""

import asyncio
import contextlib
import functools
import time
import zipfile
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.durable import open_atomically
from costage.model.errors import ConflictError, IntegrityError, ProtocolError, UnavailableError, UsageError
from costage.model.jobs import JobState
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import Removal, ReplicaRemoval, ReplicaState, Server, ServerState
from costage.model.segments import Segment, SegmentKind
from costage.model.state import ClusterState
from costage.model.tasks import count_tasks, encode_task_set, reopen_tasks, unite_task_sets
from costage.protocol.store_api import WriteSegment
from costage.store import log
from costage.store.codec import decode_value, encode_value
from costage.store.environments import may_run_again, parse_job_id, scan_environments
from costage.store.etcd import DEFAULT_TIMEOUT, CompactedError, EtcdClient, build_put, connect_etcd
from costage.store.log_writer import LEASE_DURATION, LogWriter
from costage.store.peers import TRANSFER_TIMEOUT, PeerClient, connect_peers
from costage.store.registration import ProgressCallback, wait_for_catalogs
from costage.store.restored_outputs import keep_present_outputs
from costage.store.restored_settings import keep_present_settings
from costage.store.segment_store import compute_segment_id, fetch_segment

_STATE_MEMBER = "state"
_ENVIRONMENTS_MEMBER = "environments"
_SEGMENT_PREFIX = "segments/"
_LEADER_NAME = "admin restore"


class BackupSummary(msgspec.Struct, frozen=True):
    time: float
    archive_file_count: int
    unfinished_job_count: int
    pending_servers: tuple[str, ...] = ()
    """The block servers that the recovery after a restore still awaits."""


def _summarize_state(state: ClusterState) -> BackupSummary:
    job_count = sum(not status.state.is_final for status in state.job_statuses.values())
    return BackupSummary(state.time, sum(segment.file_count for segment in state.segments.values()), job_count)


def _require_same_history(path: Path, state: ClusterState) -> None:
    """After the loss of all control state, a scheduled backup must not replace the only copy of the former state."""
    try:
        with zipfile.ZipFile(path) as archive:
            previous = log.load_image(decode_value(archive.read(_STATE_MEMBER), log.Image)).state
    except (zipfile.BadZipFile, KeyError, FileNotFoundError, IntegrityError, ProtocolError):
        return
    except OSError as error:
        raise UsageError(f"cannot check whether {path} may be replaced: {error.strerror}") from None
    if previous.emptied_at < state.emptied_at:
        raise ConflictError(
            f"{path} is a backup of another cluster, or of this one before it lost its state: "
            "restore it, remove it, or name another file"
        )
    is_superseded = previous.may_await_restore and previous.time <= state.recovered_at
    if previous.emptied_at > state.emptied_at and not is_superseded:
        raise ConflictError(
            f"{path} is a backup of another cluster, or of a later state that a restore has replaced: "
            "remove it, or name another file"
        )


async def create_backup(config: ClusterConfig, path: Path, report_progress: ProgressCallback) -> BackupSummary:
    """Save everything that was committed before the call. `path` is replaced only by a complete backup."""
    async with connect_etcd(config, "") as etcd, connect_peers(config) as peers:
        while True:
            with contextlib.suppress(CompactedError):  # Each checkpoint compacts etcd.
                status = await log.read_log_status(etcd, DEFAULT_TIMEOUT)
                entries = await scan_environments(etcd, status.revision)
                image = await log.read_image(etcd, status, functools.partial(fetch_segment, peers))
                break
        state = log.load_image(image).state
        if not state.sequence:
            raise UnavailableError("etcd holds no control state: no broker has run yet")
        if path.is_file():
            _require_same_history(path, state)
        # The broker deletes an environment only after it has committed the job's completion.
        ended_ids = {job_id for job_id, each in state.job_statuses.items() if not may_run_again(state.time, each)}
        environments = {key: value for key, value in entries.items() if parse_job_id(key) not in ended_ids}
        with open_atomically(path) as file, zipfile.ZipFile(file, "w") as archive:
            archive.writestr(_STATE_MEMBER, encode_value(image))
            archive.writestr(_ENVIRONMENTS_MEMBER, encode_value(environments))
            for index, segment_id in enumerate(state.segments):
                report_progress("Copying", index, len(state.segments))
                archive.writestr(_SEGMENT_PREFIX + segment_id, await fetch_segment(peers, segment_id))
    return _summarize_state(state)


def _read_environments(archive: zipfile.ZipFile) -> dict[bytes, bytes]:
    """A backup of format 1 has the environments in its jobs instead."""
    has_member = _ENVIRONMENTS_MEMBER in archive.namelist()
    return decode_value(archive.read(_ENVIRONMENTS_MEMBER), dict[bytes, bytes]) if has_member else {}


def load_backup(path: Path) -> log.LoggedState:
    """Verify the whole backup, and return its state."""
    try:
        with zipfile.ZipFile(path) as archive:
            logged = log.load_image(decode_value(archive.read(_STATE_MEMBER), log.Image))
            _read_environments(archive)
            for segment_id in logged.state.segments:
                if compute_segment_id(archive.read(_SEGMENT_PREFIX + segment_id)) != segment_id:
                    raise IntegrityError(f"segment {segment_id} is corrupt")
    except (zipfile.BadZipFile, KeyError, OSError, IntegrityError, ProtocolError) as error:
        raise UsageError(f"{path} is not a valid backup: {error}") from None
    return logged


def fail_unfinished_jobs(state: ClusterState) -> None:
    """They may have run after the backup, and a job must not run twice unless its user asks for that."""
    for job_id in list(state.job_plans):
        state.apply(Removal("JobPlan", job_id))
        state.apply(Removal("TaskGrant", job_id))
    for status in list(state.job_statuses.values()):
        if not status.state.is_final:
            reason = f"the cluster was restored from a backup in which the job was {status.state}"
            state.apply(
                replace(status, state=JobState.FAILED, reason_code="restored", reason=reason, ended_at=state.time)
            )


def keep_present_reruns(restored: ClusterState, present: ClusterState) -> None:
    """A task that the backup calls finished may since have lost its outputs, or have had a side effect."""
    for job_id in restored.jobs.keys() & present.jobs.keys():
        status, later = restored.job_statuses[job_id], present.job_statuses[job_id]
        if restored.jobs[job_id].submitted_at == present.jobs[job_id].submitted_at and status != later:
            was_rerun = max(later.attempt, later.last_lost_attempt) > status.attempt
            reruns = [tasks for attempt, tasks in later.rerun_tasks.items() if attempt > status.attempt]
            # A checkpoint from after an exclusion does not fit the inputs that the restore gives back to its task.
            reductions = present.jobs[job_id].reduced_tasks.items() - restored.jobs[job_id].reduced_tasks.items()
            reopened_tasks = [status.reopened_tasks, later.reopened_tasks, *(tasks for _, tasks in reductions)]
            status = replace(
                status,
                reopened_tasks=functools.reduce(unite_task_sets, reopened_tasks),
                removed_tasks=functools.reduce(unite_task_sets, [*reruns, later.removed_tasks], status.removed_tasks),
                appending_tasks=unite_task_sets(status.appending_tasks, later.appending_tasks),
                last_lost_attempt=max(status.last_lost_attempt, later.last_lost_attempt, later.attempt),
                was_completed=status.was_completed or later.was_completed or later.state is JobState.COMPLETED,
            )
            # After the restore of an older backup, a retry has moved the completed job's results aside.
            if (
                was_rerun
                and status.removed_tasks
                and status.state is JobState.COMPLETED
                and later.state is not JobState.COMPLETED
            ):
                job, reason = restored.jobs[job_id], "the cluster was restored before a retry of the job had completed"
                status = replace(
                    status, state=JobState.FAILED, reason_code="restored", reason=reason, ended_at=present.time
                )
                status = replace(status, finished_tasks=encode_task_set(range(count_tasks(job))))
                status = reopen_tasks(job, status, status.removed_tasks)
            restored.apply(status)
    _replace_exclusions(restored, present)


def _replace_exclusions(restored: ClusterState, present: ClusterState) -> None:
    """A retry may have ended any exclusion of the backup, so only those of `present` hold."""
    for job_id in list(restored.discarded_results):
        restored.apply(Removal("DiscardedResult", job_id))
    if present.emptied_at != restored.emptied_at or present.time < restored.time:
        return
    for job_id, record in present.discarded_results.items():
        status, later = restored.job_statuses.get(job_id), present.job_statuses.get(job_id)
        if later and later.attempt != record.attempt:
            continue
        if status is None:
            restored.apply(record)
        elif later and max(later.attempt, later.last_lost_attempt) >= status.attempt:
            restored.apply(replace(record, attempt=status.attempt))


async def _load_segment(peers: PeerClient, segment_id: str) -> Segment:
    segment: Segment = await asyncio.to_thread(decode_value, await fetch_segment(peers, segment_id), Segment)
    return segment


async def load_changed_jobs(peers: PeerClient, restored: ClusterState, present: ClusterState) -> None:
    """Add to `restored` the jobs of its segments that have changed since, as by a retry."""
    job_ids = {job_id for job_id in present.jobs.keys() - restored.jobs.keys() if job_id < restored.next_job_id}
    for record in sorted(restored.segments.values(), key=lambda record: -record.index):
        if job_ids and record.kind is SegmentKind.JOBS:
            for job, status in (await _load_segment(peers, record.segment_id)).jobs:
                if job.job_id in job_ids and status != present.job_statuses[job.job_id]:
                    restored.apply(job)
                    restored.apply(status)
                job_ids.discard(job.job_id)


async def _list_archived_lost_ids(peers: PeerClient, restored: ClusterState, present: ClusterState) -> list[int]:
    """Return the content ids of the lost outputs whose names have moved into a segment since the backup."""
    content_ids = []
    for segment_id, record in present.segments.items() if present.recovered_at > restored.time else ():
        if record.kind is SegmentKind.OUTPUTS and segment_id not in restored.segments:
            with contextlib.suppress(UnavailableError, IntegrityError):
                segment = await _load_segment(peers, segment_id)
                content_ids += [output.content_id for output in segment.outputs if output.is_lost]
    return content_ids


async def load_later_jobs(peers: PeerClient, restored: ClusterState, present: ClusterState) -> None:
    """Add to `present` the jobs of its segments that `restored` lacks. A lost segment must not prevent the restore."""
    for segment_id, record in present.segments.items():
        if record.kind is SegmentKind.JOBS and segment_id not in restored.segments:
            with contextlib.suppress(UnavailableError, IntegrityError):
                for job, status in (await _load_segment(peers, segment_id)).jobs:
                    known = present.job_statuses.get(job.job_id)
                    if known is None or known.attempt < status.attempt:
                        present.apply(job)
                        present.apply(status)


def forget_transfers(state: ClusterState) -> None:
    """Recalls and fills may have finished after the backup, and their cancellation would delete the replicas."""
    for file_id in list(state.recalls):
        state.apply(Removal("Recall", file_id))
    for columns in state.files.iterate_columns():
        is_unfinished = (columns["state"] == ReplicaState.FILLING.value) & ~columns["is_durable"]
        file_ids, site_numbers = (columns[name][is_unfinished].tolist() for name in ("file_id", "site_number"))
        for file_id, site_number in zip(file_ids, site_numbers, strict=True):
            state.apply(ReplicaRemoval(file_id, columns.sites[site_number]))


def add_new_servers(state: ClusterState, config: ClusterConfig) -> None:
    """The recovery must also await the servers that were added after the backup."""
    for server in config.servers:
        if server.name not in state.servers:
            fields = server.name, server.site, server.address, server.capacity, server.rate
            state.apply(Server(*fields, disk_id="", state=ServerState.UNREACHABLE))


class _RemoteSegments:
    """Saves segments at two sites, since the command has no store of its own."""

    def __init__(self, peers: PeerClient, reachable_peers: Iterable[ProcessConfig]) -> None:
        self._peers = peers
        self._targets = list({peer.site: peer for peer in reachable_peers}.values())[:OUTPUT_SITE_COUNT]
        if (site_count := len(self._targets)) < OUTPUT_SITE_COUNT:
            raise UnavailableError(
                f"a restore needs agents or brokers at {OUTPUT_SITE_COUNT} sites, found {site_count}"
            )

    async def write_segment(self, data: bytes) -> str:
        request, client = WriteSegment(data), self._peers.client
        await asyncio.gather(*(client.call(peer.address, request, timeout=TRANSFER_TIMEOUT) for peer in self._targets))
        return compute_segment_id(data)

    async def save_segment(self, segment: Segment) -> str:
        return await self.write_segment(await asyncio.to_thread(encode_value, segment))

    async def ensure_segment(self, segment_id: str) -> bytes:
        return await fetch_segment(self._peers, segment_id)

    def retain_page_segments(self, segment_ids: Collection[str]) -> None:
        """Each peer does so when it loads the checkpoint."""


async def _replace_state(
    config: ClusterConfig,
    etcd: EtcdClient,
    peers: PeerClient,
    logged: log.LoggedState,
    min_epoch: int,
    segments: _RemoteSegments,
    environments: dict[bytes, bytes],
) -> None:
    """Take the leadership from the brokers, if any runs, for as long as the rewrite takes."""
    previous_epoch = (await log.read_log_status(etcd, DEFAULT_TIMEOUT)).leader.epoch
    await etcd.transact([], [build_put(log.LEADER_KEY, encode_value(log.Leader(previous_epoch, _LEADER_NAME)))])
    status = await log.read_log_status(etcd, DEFAULT_TIMEOUT)
    writer = LogWriter(etcd, logged, status, _LEADER_NAME, min_epoch, segments)
    await writer.claim_leadership()

    async def rewrite_after_lease() -> None:
        await asyncio.sleep(LEASE_DURATION)
        # Only now can no broker acknowledge a further change.
        present = await _read_latest_state(etcd, peers)
        await load_later_jobs(peers, logged.state, present)
        await load_changed_jobs(peers, logged.state, present)
        lost_ids = await _list_archived_lost_ids(peers, logged.state, present)
        keep_present_settings(logged.state, present)
        keep_present_reruns(logged.state, present)
        missing_names = await asyncio.to_thread(keep_present_outputs, logged.state, present, lost_ids)
        # An earlier restore of this backup has used the ids that follow the skipped ones.
        logged.state.next_job_id = max(logged.state.next_job_id, present.next_job_id)
        await writer.write_entries(environments)
        await writer.rewrite_state(missing_names)

    rewrite = asyncio.create_task(rewrite_after_lease())
    while not rewrite.done():
        await writer.renew_lease(len(config.agents))
        await asyncio.wait([rewrite], timeout=log.HEARTBEAT_INTERVAL)
    rewrite.result()
    await writer.resign(None)


async def _read_state(etcd: EtcdClient) -> ClusterState:
    while True:
        with contextlib.suppress(CompactedError):
            image = await log.read_image(etcd, await log.read_log_status(etcd, DEFAULT_TIMEOUT))
            # The event loop may have a lease to renew.
            return (await asyncio.to_thread(log.load_image, image)).state


async def _read_latest_state(etcd: EtcdClient, peers: PeerClient) -> ClusterState:
    """After a loss of etcd's disks, an agent or a broker has a later state than etcd."""
    latest_peer, latest_position = None, (await log.read_log_status(etcd, DEFAULT_TIMEOUT)).head
    for peer, status in (await peers.collect_statuses()).items():
        if latest_position.precedes(status.position):
            latest_peer, latest_position = peer, status.position
    if latest_peer is None:
        return await _read_state(etcd)
    return (await asyncio.to_thread(log.load_image, await peers.fetch_image(latest_peer))).state


async def restore_backup(
    config: ClusterConfig, path: Path, report_progress: ProgressCallback, *, may_replace: bool
) -> BackupSummary:
    logged = load_backup(path)
    summary = _summarize_state(logged.state)
    fail_unfinished_jobs(logged.state)
    forget_transfers(logged.state)
    add_new_servers(logged.state, config)
    async with connect_etcd(config, "") as etcd, connect_peers(config) as peers:
        current = await _read_state(etcd)
        statuses = await peers.collect_statuses()
        positions = [status.position for status in statuses.values()]
        is_used = current.segments or current.jobs if current.sequence else any(each.sequence for each in positions)
        if is_used and not may_replace:
            raise ConflictError("the cluster still has a catalog or jobs: --force replaces them with the backup's")
        segments = _RemoteSegments(peers, statuses)
        with zipfile.ZipFile(path) as archive:
            environments = _read_environments(archive)
            for index, segment_id in enumerate(logged.state.segments):
                report_progress("Copying", index, len(logged.state.segments))
                await segments.write_segment(archive.read(_SEGMENT_PREFIX + segment_id))
        min_epoch = 1 + max(each.epoch for each in [logged.position, *positions])
        await _replace_state(config, etcd, peers, logged, min_epoch, segments, environments)
        await wait_for_catalogs(peers, logged.position.sequence, len(logged.state.segments), report_progress)
        started_at = time.monotonic()
        while (current := await _read_state(etcd)).is_searching_outputs:
            if (await peers.collect_statuses()).keys().isdisjoint(config.brokers):
                return replace(summary, pending_servers=tuple(current.servers))
            report_progress("Searching", 0, 1)
            await asyncio.sleep(0.2 + (time.monotonic() - started_at) / 10)
    return replace(summary, pending_servers=current.list_unsearched_servers())
