"""Backups of the control state and the catalog: ZIP files with `state`, `environments`, `segments/ID`."""

import asyncio
import contextlib
import enum
import functools
import zipfile
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.durable import open_atomically
from costage.model.errors import ConflictError, IntegrityError, ProtocolError, UnavailableError, UsageError
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import Removal, ReplicaRemoval, ReplicaState, StateSource
from costage.model.segments import Segment
from costage.model.state import ClusterState
from costage.protocol.api.store_api import Position, WriteSegment, find_latest
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.store.catalog.registration import ProgressCallback, wait_for_catalogs
from costage.store.catalog.segment_store import compute_segment_id, fetch_segment
from costage.store.codec import decode_value, encode_value
from costage.store.etcd.client import DEFAULT_TIMEOUT, CompactedError, EtcdClient, build_put, connect_etcd
from costage.store.log import deltas as log
from costage.store.log.environments import may_run_again, parse_job_id, scan_environments
from costage.store.log.recovery import fail_unfinished_jobs, includes_state
from costage.store.log.writer import LEASE_DURATION, LogWriter
from costage.store.log_archive.client import connect_block_servers
from costage.store.log_archive.format import get_history_id
from costage.store.log_archive.planner import OVERDUE_TIMEOUT, SYNC_INTERVAL
from costage.store.log_archive.reader import ArchiveReader
from costage.store.peers import TRANSFER_TIMEOUT, PeerClient, connect_peers

_STATE_MEMBER = "state"
_ENVIRONMENTS_MEMBER = "environments"
_SEGMENT_PREFIX = "segments/"
_LEADER_NAME = "admin restore"
_ARCHIVE_TIMEOUT = 3 * SYNC_INTERVAL


class BackupSummary(msgspec.Struct, frozen=True):
    time: float
    archive_file_count: int
    unfinished_job_count: int


class RestoreOutcome(enum.Enum):
    UNCHANGED = enum.auto()
    """The cluster's state has resulted from the backup's."""
    REPLAYED = enum.auto()
    """The log archive had every later change."""
    BACKUP_ONLY = enum.auto()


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
    await _wait_for_archive(config, state, status.head)
    return _summarize_state(state)


async def _wait_for_archive(config: ClusterConfig, state: ClusterState, position: Position) -> None:
    """A state that is recovered from the archive then includes the backup, whose restore undoes nothing."""
    servers = [server for server in state.servers.values() if server.is_reachable]
    site_count = min(OUTPUT_SITE_COUNT, len({server.site for server in servers}))
    content_key = load_cluster_keys(config.security_directory).content_key
    with connect_block_servers(config, "") as pool, contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_ARCHIVE_TIMEOUT):
            while True:
                positions = await ArchiveReader(pool, servers, content_key).list_positions(OVERDUE_TIMEOUT)
                if sum(not each.precedes(position) for each in positions.values()) >= site_count:
                    return
                await asyncio.sleep(SYNC_INTERVAL / 8)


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


def forget_transfers(state: ClusterState) -> None:
    """Recalls and fills may have finished after the backup, and their cancellation would delete the replicas."""
    for file_id in list(state.recalls):
        state.apply(Removal("Recall", file_id))
    for columns in state.files.iterate_columns():
        is_unfinished = (columns["state"] == ReplicaState.FILLING.value) & ~columns["is_durable"]
        file_ids, site_numbers = (columns[name][is_unfinished].tolist() for name in ("file_id", "site_number"))
        for file_id, site_number in zip(file_ids, site_numbers, strict=True):
            state.apply(ReplicaRemoval(file_id, columns.sites[site_number]))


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


class _Restore:
    """The state that is to replace the cluster's: the backup's, or its latest successor in the log archive."""

    def __init__(self, backup: log.LoggedState, segments: _RemoteSegments, may_replace: bool) -> None:
        self.logged = backup
        self.source = StateSource.BACKUP
        self.segments = segments
        self.environments: dict[bytes, bytes] = {}
        self._backup = backup.state
        self._may_replace = may_replace

    def needs_rewrite(self, present: ClusterState) -> bool:
        if includes_state(present, self._backup):
            return False
        if (present.segments or present.jobs or present.outputs) and not self._may_replace:
            raise ConflictError(
                "the cluster has a catalog, jobs or outputs that do not follow from the backup: --force replaces them"
            )
        return True

    async def copy_segments(self, path: Path, report_progress: ProgressCallback) -> None:
        with zipfile.ZipFile(path) as archive:
            self.environments = _read_environments(archive)
            for index, segment_id in enumerate(self._backup.segments):
                report_progress("Copying", index, len(self._backup.segments))
                await self.segments.write_segment(archive.read(_SEGMENT_PREFIX + segment_id))

    async def replay_archive(self, config: ClusterConfig) -> int:
        """Return the highest epoch that a block server has seen."""
        content_key = load_cluster_keys(config.security_directory).content_key
        with connect_block_servers(config, "") as pool:
            reader = ArchiveReader(pool, config.servers, content_key, get_history_id(self._backup))
            chain = await reader.find_chain()
            if chain and includes_state((logged := log.load_image(chain.image)).state, self._backup):
                for segment_id in logged.state.segments.keys() - self._backup.segments.keys():
                    if (data := await reader.read_segment(segment_id)) is not None:
                        await self.segments.write_segment(data)
                self.logged, self.source = logged, StateSource.ARCHIVE
                self.environments |= chain.environments
        return reader.highest_epoch

    def forget_unfinished_work(self) -> None:
        state = self.logged.state
        fail_unfinished_jobs(state, "a backup" if self.source is StateSource.BACKUP else "an archived log")
        if self.source is StateSource.BACKUP:
            forget_transfers(state)
            for job_id in list(state.discarded_results):  # A retry may have ended any of these exclusions.
                state.apply(Removal("DiscardedResult", job_id))


async def _replace_state(
    config: ClusterConfig, etcd: EtcdClient, peers: PeerClient, restore: _Restore, min_epoch: int
) -> bool:
    """Take the leadership from the brokers, if any runs, for as long as the rewrite takes. Return whether it did."""
    previous_epoch = (await log.read_log_status(etcd, DEFAULT_TIMEOUT)).leader.epoch
    await etcd.transact([], [build_put(log.LEADER_KEY, encode_value(log.Leader(previous_epoch, _LEADER_NAME)))])
    status = await log.read_log_status(etcd, DEFAULT_TIMEOUT)
    writer = LogWriter(etcd, restore.logged, status, _LEADER_NAME, min_epoch, restore.segments)
    await writer.claim_leadership()

    async def rewrite_after_lease() -> bool:
        await asyncio.sleep(LEASE_DURATION)
        # Only now can no broker acknowledge a further change. One may have recovered the state meanwhile.
        if not restore.needs_rewrite(present := await _read_latest_state(etcd, peers)):
            return False
        # An earlier restore of this backup has used the ids that follow the skipped ones.
        restore.logged.state.next_job_id = max(restore.logged.state.next_job_id, present.next_job_id)
        await writer.write_entries(restore.environments)
        await writer.rewrite_state(restore.source)
        return True

    rewrite = asyncio.create_task(rewrite_after_lease())
    while not rewrite.done():
        await writer.renew_lease(len(config.agents))
        await asyncio.wait([rewrite], timeout=log.HEARTBEAT_INTERVAL)
    await writer.resign(None)
    return rewrite.result()


async def _read_state(etcd: EtcdClient) -> ClusterState:
    while True:
        with contextlib.suppress(CompactedError):
            image = await log.read_image(etcd, await log.read_log_status(etcd, DEFAULT_TIMEOUT))
            # The event loop may have a lease to renew.
            return (await asyncio.to_thread(log.load_image, image)).state


async def _read_latest_state(etcd: EtcdClient, peers: PeerClient) -> ClusterState:
    """After a loss of etcd's disks, an agent or a broker has a later state than etcd."""
    statuses = await peers.collect_statuses()
    latest_peer, latest_position = None, (await log.read_log_status(etcd, DEFAULT_TIMEOUT)).head
    for peer, status in statuses.items():
        if latest_position.precedes(status.position):
            latest_peer, latest_position = peer, status.position
    if latest_peer is None:
        return await _read_state(etcd)
    return (await asyncio.to_thread(log.load_image, await peers.fetch_image(latest_peer))).state


async def restore_backup(
    config: ClusterConfig, path: Path, report_progress: ProgressCallback, *, may_replace: bool
) -> tuple[RestoreOutcome, BackupSummary]:
    """Never undo a change that etcd, a peer or the log archive has after the backup."""
    logged = load_backup(path)
    summary = _summarize_state(logged.state)
    async with connect_etcd(config, "") as etcd, connect_peers(config) as peers:
        statuses = await peers.collect_statuses()
        restore = _Restore(logged, _RemoteSegments(peers, statuses), may_replace)
        needs_rewrite = restore.needs_rewrite(await _read_latest_state(etcd, peers))
        # Also without a rewrite, since the cluster may have lost every copy of a segment.
        await restore.copy_segments(path, report_progress)
        if not needs_rewrite:
            return RestoreOutcome.UNCHANGED, summary
        archive_epoch = await restore.replay_archive(config)
        summary = _summarize_state(restore.logged.state)
        restore.forget_unfinished_work()
        positions = [restore.logged.position, *(status.position for status in statuses.values())]
        if not await _replace_state(config, etcd, peers, restore, 1 + max(archive_epoch, find_latest(positions).epoch)):
            return RestoreOutcome.UNCHANGED, summary
        logged = restore.logged
        await wait_for_catalogs(peers, logged.position.sequence, len(logged.state.segments), report_progress)
    return RestoreOutcome.BACKUP_ONLY if restore.source is StateSource.BACKUP else RestoreOutcome.REPLAYED, summary
