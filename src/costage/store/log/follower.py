"""Keeps a standby's or an agent's copy of the control state and of the catalog up to date."""

import asyncio
import contextlib
import gc
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

from aiohttp import web

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.durable import create_directory
from costage.model.errors import CostageError, IntegrityError, ProtocolError, UnavailableError
from costage.model.identity import Identity
from costage.model.segments import SegmentKind
from costage.protocol.api import store_api
from costage.protocol.api.catalog_api import CatalogVersion, GetCatalogVersion
from costage.protocol.api.store_api import PeerStatus, Position, SnapshotPart, find_latest
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.protocol.rpc.server import RequestHandler
from costage.store.catalog.index import open_catalog
from costage.store.catalog.segment_store import SegmentStore
from costage.store.codec import decode_value, encode_value
from costage.store.etcd.client import CompactedError, KeyValue, connect_etcd, get_prefix_end
from costage.store.etcd.commit_leases import COMMIT_LEASE_MARGIN, CommitLeaseCheck
from costage.store.log import deltas as log
from costage.store.log.deltas import LogGapError, LoggedState, LogStatus
from costage.store.log.disk_log import DiskLog
from costage.store.log.environment_mirror import EnvironmentMirror
from costage.store.log.environments import ENVIRONMENT_PREFIX
from costage.store.log.pages import PageSnapshot
from costage.store.log.witnesses import evaluate_statuses, find_archived_position
from costage.store.log_archive.client import connect_block_servers
from costage.store.log_archive.format import get_history_id
from costage.store.log_archive.reader import ArchiveReader
from costage.store.names.namespace import Namespace
from costage.store.peers import STATUS_TIMEOUT, PeerClient, collect_latest_statuses, connect_peers
from costage.transfer.connection import ServerEndpoint

STALENESS_TIMEOUT = 3.0
_WATCH_IDLE_TIMEOUT = 3 * log.HEARTBEAT_INTERVAL
_ETCD_TIMEOUT = 2.0
_ARCHIVE_TIMEOUT = STATUS_TIMEOUT / 2
_POLL_INTERVAL = 0.1
_CORRUPTION_RETRY_INTERVAL = 1.0
_HEAD_READ_INTERVAL = 0.005
"""Each read is an entry in etcd's log, so concurrent callers share one."""
COLLECTION_THRESHOLD = 20_000

_logger = logging.getLogger(__name__)


async def _wait_after_corruption(error: CostageError) -> None:
    """One etcd member may be damaged. Another one answers once that member has been stopped."""
    _logger.error("cannot decode the control state from etcd: %s", error)
    await asyncio.sleep(_CORRUPTION_RETRY_INTERVAL)


class StateFollower:
    """An asynchronous context manager that returns once the state is loaded, and then follows the log.

    `state`, `catalog` and `namespace` then stay the same objects: a reload reaches observers as ordinary changes.
    """

    def __init__(self, config: ClusterConfig, process: ProcessConfig) -> None:
        self._config = config
        self.process = process
        self.listeners: list[Callable[[], None]] = []
        """Called after each batch of deltas, and when the catalog has caught up with the state."""
        self.handlers: dict[type, RequestHandler] = {
            store_api.GetPeerStatus: self._get_status,
            GetCatalogVersion: self._get_catalog_version,
            store_api.ReadSnapshot: self._read_snapshot,
            store_api.ReadEnvironments: self._read_environments,
            store_api.ReadSegment: self._read_segment,
            store_api.WriteSegment: self._write_segment,
        }
        self.routes = [web.get(store_api.POSITION_PATH, self._get_position)]
        self.status = LogStatus()
        self.has_caught_up = asyncio.Event()
        """Set once the state of a witness has matched etcd, rather than only the local disk or a peer."""
        self.leader_seen_at = time.monotonic()
        """When `status` last showed a new heartbeat or a new leader."""
        self._confirmed_at = -math.inf
        self._is_changed = asyncio.Event()
        self._next_head_read: asyncio.Task[Position | None] | None = None
        self._head_read_at = -math.inf
        self._read_head_revision = 0
        self._etcd_check_lock = asyncio.Lock()
        self._etcd_checked_at = self._etcd_check_ended_at = -math.inf
        self._peer_position = Position()
        """The latest of any peer after an outage or election of etcd, in which it may have lost deltas."""
        self._peer_raft_term = 0
        self.may_be_old = True
        """Whether the state may lack deltas that this process had before its start."""
        self.had_old_disk = True
        """Whether the data directory may have been older, at the start, than the previous process left it."""
        self.is_witness = False
        """Whether this process has a confirmed disk, has seen a term begin, or has compared its state with a quorum."""
        self._has_surveyed_peers = False
        self._first_epoch = math.inf
        """Of etcd's latest delta when this process first read it."""
        self.is_leading: Callable[[], bool] = lambda: False
        self.recovery_obstacle = ""
        self.impairments: tuple[str, ...] = ()
        self.saved_segment_id = ""
        """That of the site's latest `StaleCatalog` record that a restart would load."""
        self._directory = Path(process.data_directory, "store")
        self._served_snapshot: tuple[bytes, PageSnapshot] | None = None
        self._disk: DiskLog | None = None

    async def __aenter__(self) -> Self:
        config, process, directory = self._config, self.process, self._directory
        async with contextlib.AsyncExitStack() as stack:
            self.peers = await stack.enter_async_context(connect_peers(config, process))
            create_directory(directory)
            # The state includes each job's command.
            directory.chmod(0o700)
            self.segments = SegmentStore(directory / "segments", process.site, self.peers)
            self.catalog = open_catalog(directory)
            self.etcd = await stack.enter_async_context(connect_etcd(config, process.site))
            self._lease_check = CommitLeaseCheck(self.etcd)
            self.environments = stack.enter_context(contextlib.closing(EnvironmentMirror(directory / "environments")))
            if process in config.agents:
                self._disk = stack.enter_context(contextlib.closing(DiskLog(directory / "state-v1.sqlite")))
            self.logged = await self._disk.load() if self._disk else LoggedState()
            if self._disk and self.logged.position.sequence and not self._disk.may_be_old(self.logged.position):
                self._confirm_state()
            self.had_old_disk, self.is_witness = self.may_be_old, not self.may_be_old
            await self._load_initial_state()
            # With the default threshold, a burst of new records triggers full collections that each scan the state.
            gc.set_threshold(COLLECTION_THRESHOLD)
            self.state = self.logged.state
            self.namespace = Namespace(self.catalog, self.state)
            self._tasks = await stack.enter_async_context(asyncio.TaskGroup())
            maintenance = self.segments.maintain_catalog(self.catalog, self.state, self._notify_listeners)
            stack.callback(self._tasks.create_task(maintenance).cancel)
            if self._disk:
                stack.callback(self._tasks.create_task(self._check_etcd_forever()).cancel)
            self.resume_following()
            stack.callback(lambda: self._follow_task.cancel())
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._stack.aclose()

    @property
    def leader(self) -> str | None:
        return self.status.leader.broker

    @property
    def is_etcd_behind(self) -> bool:
        """Whether etcd has lost deltas that this process has applied."""
        return self.status.head.precedes(self.logged.position)

    @property
    def is_etcd_reachable(self) -> bool:
        return time.monotonic() - self._confirmed_at < STALENESS_TIMEOUT

    @property
    def is_current(self) -> bool:
        return self.is_etcd_reachable and self.status.head == self.logged.position

    async def stop_following(self) -> None:
        """Leave the state to the caller, which has become the log's writer."""
        self._follow_task.cancel()
        await asyncio.wait([self._follow_task])
        self._confirmed_at = -math.inf

    def resume_following(self) -> None:
        self.recovery_obstacle = ""
        self._follow_task = self._tasks.create_task(self._follow_log())

    async def synchronize(self, timeout: float) -> None:
        """Return once the state and the catalog have everything that was committed before the call."""
        # Callers share a read only until it is sent, because an earlier read may miss their commit.
        self._next_head_read = self._next_head_read or asyncio.create_task(self._read_head())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                if head := await asyncio.shield(self._next_head_read):
                    await self.wait_until(lambda: not self.logged.position.precedes(head))
                    # The log archive may have outlived all other control state.
                    await self.wait_until(lambda: self.logged.position.sequence > 0)
                    await self.wait_until(lambda: not self.namespace.get_stale_kinds())
                    return
        raise UnavailableError(f"{self.process.name} cannot confirm within {timeout:g} s that its state is current")

    async def synchronize_archive_catalog(self, timeout: float) -> None:
        """Like `synchronize`, but only for archive files, which the peers can confirm while etcd is down.

        That takes every agent: any that does not answer may be the only one with a registration.
        """
        if self.is_etcd_reachable:
            return await self.synchronize(timeout)
        versions = await asyncio.gather(*map(self._fetch_catalog_version, self.peers.peers))
        own = self._build_catalog_version()
        for peer, version in zip(self.peers.peers, versions, strict=True):
            prefix = f"{self.process.name} cannot confirm without etcd that its catalog is current: {peer.name}"
            if version is None and peer in self._config.agents:
                raise UnavailableError(f"{prefix} does not answer")
            if version and version.segment_id != own.segment_id and not version.position.precedes(own.position):
                raise UnavailableError(f"{prefix} has a later one")
        if not any(version and version.is_witness for version in [own, *versions]):
            await self._compare_with_archive()
        self.namespace.require_segments(SegmentKind.FILES)

    async def _fetch_catalog_version(self, peer: ProcessConfig) -> CatalogVersion | None:
        with contextlib.suppress(CostageError):
            return await self.peers.client.call(peer.address, GetCatalogVersion(), timeout=STATUS_TIMEOUT)
        return None

    def _build_catalog_version(self) -> CatalogVersion:
        segments = (segment for segment in self.state.segments.values() if segment.kind is SegmentKind.FILES)
        _, segment_id = max(((segment.index, segment.segment_id) for segment in segments), default=(0, ""))
        return CatalogVersion(self.logged.position, segment_id, self.is_witness)

    async def _get_catalog_version(self, identity: Identity, request: GetCatalogVersion) -> CatalogVersion:
        identity.require_admin()
        return self._build_catalog_version()

    def _record_catch_up(self) -> None:
        """etcd may be as old as this process's disk, so only a witness's state is confirmed by matching it."""
        # A term begins with a quorum. A later delta may be from a leader whose successor etcd has forgotten.
        self.is_witness |= self.status.head.epoch > self._first_epoch
        self.is_witness |= self._has_surveyed_peers and not self.logged.position.precedes(self._peer_position)
        if self.is_witness and not self.is_etcd_behind:
            self.has_caught_up.set()
            self._confirm_state()

    def _confirm_state(self) -> None:
        if self.may_be_old and self._disk:
            self._disk.confirm_position(self.logged.position)
        self.may_be_old = False

    async def _read_head(self) -> Position | None:
        await asyncio.sleep(max(0.0, self._head_read_at + _HEAD_READ_INTERVAL - time.monotonic()))
        self._next_head_read, self._head_read_at = None, time.monotonic()
        try:
            await self._check_etcd(self._head_read_at - COMMIT_LEASE_MARGIN)
            reply = await self.etcd.read_keys([log.HEAD_KEY], 2 * _ETCD_TIMEOUT)
            if reply.header.raft_term != self._peer_raft_term:
                await self._check_etcd(time.monotonic())
        except UnavailableError:
            return None
        entry = next(iter(reply.list_entries()), None)
        head: Position = decode_value(entry.value, Position) if entry else Position()
        self._read_head_revision = entry.mod_revision if entry else 0
        return self._peer_position if head.precedes(self._peer_position) else head

    async def _check_etcd(self, min_time: float) -> None:
        """Return once a check that started after `min_time` has excluded late deltas, and has detected lost ones."""
        if self._etcd_checked_at >= min_time:
            return
        async with self._etcd_check_lock:
            if self._etcd_checked_at >= min_time:
                return
            started_at = time.monotonic()
            await self._lease_check.revoke_overdue_leases(
                min_time + COMMIT_LEASE_MARGIN + 2 * _ETCD_TIMEOUT - started_at
            )
            had_outage = time.monotonic() > self._etcd_check_ended_at + STALENESS_TIMEOUT
            if had_outage or self._peer_raft_term != self._lease_check.raft_term:
                await self._survey_peers()
                self._peer_raft_term = self._lease_check.raft_term
            self._etcd_checked_at, self._etcd_check_ended_at = started_at, time.monotonic()

    async def _survey_peers(self) -> None:
        """Advance `_peer_position` to cover every acknowledged delta, or raise UnavailableError."""
        survey = evaluate_statuses(self._config, statuses := await self.collect_latest_statuses())
        positions = [self._peer_position, survey.archived_position, *(each.position for each in statuses.values())]
        self._peer_position = find_latest(positions)
        if self.logged.position.sequence:  # Only a leader ends an empty state.
            if not survey.has_witness_quorum:
                await self._compare_with_archive()
            self._has_surveyed_peers = True
            self._record_catch_up()

    async def collect_latest_statuses(self) -> dict[ProcessConfig, PeerStatus]:
        """Include this process, which may be the only one to ask the block servers of its site."""
        statuses, own_status = await asyncio.gather(
            collect_latest_statuses(self._config, self.process, self.peers, self.is_witness), self._build_status(True)
        )
        return statuses | {self.process: own_status}

    async def _compare_with_archive(self) -> None:
        """Raise UnavailableError unless a quorum of the log archive has no delta that the state lacks."""
        position, content_key = self.logged.position, load_cluster_keys(self._config.security_directory).content_key
        with connect_block_servers(self._config, self.process.site) as pool:
            latest = await find_archived_position(ArchiveReader(pool, self._config.servers, content_key), self.logged)
        if position.precedes(latest):
            raise UnavailableError(f"{self.process.name} lacks delta {latest.sequence} of the log archive")

    async def _check_etcd_forever(self) -> None:
        """Spare lookups the round trips of `_check_etcd`."""
        while True:
            with contextlib.suppress(UnavailableError):
                await self._check_etcd(time.monotonic())
            await asyncio.sleep(COMMIT_LEASE_MARGIN / 2)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            await self._is_changed.wait()

    def handle_commit(self) -> None:
        if self.namespace.get_stale_kinds():
            self.segments.request_update()
        if self._disk and (record := self.state.stale_catalogs.get(self.process.site)):
            self._disk.run_after_writes(lambda: setattr(self, "saved_segment_id", record.segment_id))
        self._notify_listeners()

    def _notify_listeners(self) -> None:
        self._is_changed.set()
        self._is_changed.clear()
        for listener in self.listeners:
            listener()

    async def _load_initial_state(self) -> None:
        agents = PeerClient(self.peers.client, [peer for peer in self.peers.peers if peer in self._config.agents])
        while True:
            try:
                return await self._catch_up()
            except (UnavailableError, CompactedError) as error:
                _logger.warning("cannot load the control state from etcd: %s", error)
            except IntegrityError as error:
                await _wait_after_corruption(error)
            if not self._disk:
                # A broker cannot lead without etcd, and its checkpoints must continue from the one in etcd.
                continue
            # The local disk may be old or empty. Brokers are no source, because they hold uncommitted changes.
            for peer, status in (await agents.collect_statuses()).items():
                if self.logged.position.precedes(status.position):
                    with contextlib.suppress(UnavailableError):
                        await self.load_from_peer(peer)
            if self.logged.position.sequence:
                return

    async def load_from_peer(self, peer: ProcessConfig) -> None:
        _logger.info("loading the control state from %s", peer.name)
        await self.load_image(await self.peers.fetch_image(peer))

    async def load_image(self, image: log.Image) -> None:
        files = self.logged.state.files
        loaded = await asyncio.to_thread(log.load_image, image, files.take_snapshot(files.list_page_indexes()))
        if self.logged.state.observers:
            self.logged.replace_with(loaded)
        else:
            self.logged = loaded
        if self._disk:
            self._disk.save_checkpoint(self.logged, is_full=True)

    def _apply_entry(self, data: bytes) -> None:
        self.logged.apply_entry(data)
        if self._disk:
            self._disk.append_entry(self.logged, data)

    async def _catch_up(self) -> None:
        status = await log.read_log_status(self.etcd, _ETCD_TIMEOUT)
        read_at = time.monotonic()
        if self.logged.position.precedes(status.head):
            with contextlib.suppress(LogGapError):
                for data in await log.read_entries(self.etcd, status, self.logged.position.sequence):
                    self._apply_entry(data)
                    await asyncio.sleep(0)
        if status.head != self.logged.position and not status.head.precedes(self.logged.position):
            _logger.info("loading the control state at delta %d from etcd", status.head.sequence)
            await self.load_image(await log.read_image(self.etcd, status, self.segments.ensure_segment))
        if (status.leader, status.heartbeat_revision) != (self.status.leader, self.status.heartbeat_revision):
            self.leader_seen_at = read_at
        if self._first_epoch == math.inf:
            self._first_epoch = status.head.epoch
        self.status, self._confirmed_at = status, read_at
        self.segments.retain_page_segments(status.checkpoint.page_segments.values())
        self._record_catch_up()

    async def _follow_log(self) -> None:
        while True:
            try:
                await self._catch_up()
                self.handle_commit()
                if self.is_etcd_behind:
                    await asyncio.sleep(_POLL_INTERVAL)
                else:
                    await self._watch_log()
            except (UnavailableError, CompactedError) as error:
                _logger.info("following the log again: %s", error)
            except (IntegrityError, ProtocolError) as error:
                await _wait_after_corruption(error)

    async def _watch_log(self) -> None:
        # No other key is between the two prefixes.
        end_key = get_prefix_end(log.LOG_PREFIX)
        watch = self.etcd.watch(ENVIRONMENT_PREFIX, end_key, self.status.revision + 1, _WATCH_IDLE_TIMEOUT)
        reconciliation = self._tasks.create_task(self.environments.reconcile_entries(self.etcd, self.status.revision))
        async with contextlib.aclosing(watch), contextlib.AsyncExitStack() as stack:
            stack.callback(reconciliation.cancel)
            async for puts in watch:
                position = self.logged.position
                for put in puts:
                    self._apply_put(put)
                if self.status.head != self.logged.position:
                    raise LogGapError(f"the state was rewritten at delta {self.status.head.sequence}")
                if self.status.head_revision < self._read_head_revision <= self.status.revision:
                    self._read_head_revision = 0
                    raise LogGapError(f"the watch has lost the successor of delta {self.status.head.sequence}")
                self._confirmed_at = time.monotonic()
                if self.logged.position != position:
                    self._record_catch_up()
                    self.handle_commit()

    def _apply_put(self, put: KeyValue) -> None:
        self.status.apply_put(put)
        if put.key.startswith(ENVIRONMENT_PREFIX):
            self.environments.save_entries({put.key: put.value}, put.mod_revision)
        elif put.key.startswith(log.DELTA_PREFIX) and put.value:
            if put.value.startswith(log.LARGE_DELTA_MARKER):
                raise LogGapError(f"the watch does not cover the parts of {put.key.decode()}")
            self._apply_entry(put.value)
        elif put.key in (log.LEADER_KEY, log.HEARTBEAT_KEY):
            self.leader_seen_at = time.monotonic()
        elif put.key == log.CHECKPOINT_KEY:
            self.segments.retain_page_segments(self.status.checkpoint.page_segments.values())
            if not self._disk:
                self.logged.finish_checkpoint(self.status.checkpoint)

    async def _get_position(self, request: web.Request) -> web.Response:
        return web.json_response({"epoch": self.logged.position.epoch, "sequence": self.logged.position.sequence})

    async def _get_status(self, identity: Identity, request: store_api.GetPeerStatus) -> PeerStatus:
        identity.require_admin()
        return await self._build_status(request.with_archive)

    async def _build_status(self, with_archive: bool) -> PeerStatus:
        is_stale = self.namespace.get_stale_kinds()  # A year of outputs has 73,000 segments.
        missing_count = len(self.state.segments.keys() - self.catalog.segments.keys()) if is_stale else 0
        is_following = self.is_etcd_reachable or self._follow_task.done()
        archived_position = await self._find_archived_position() if with_archive else Position()
        return PeerStatus(
            self.logged.position,
            is_following,
            missing_count,
            archived_position,
            self.recovery_obstacle,
            self.is_witness,
            time=time.time(),
            impairments=self.impairments,
            is_leading=self.is_leading(),
        )

    async def _find_archived_position(self) -> Position:
        """The site's block servers may have deltas that its reverted etcd member, broker and agent have lost."""
        site, state = self.process.site, self.logged.state
        # An old state may lack a server.
        known: dict[str, ServerEndpoint] = {**{each.name: each for each in self._config.servers}, **state.servers}
        dead_names = {name for name, server in state.servers.items() if server.disk_id and not server.is_reachable}
        servers = [server for name, server in known.items() if server.site == site and name not in dead_names]
        with connect_block_servers(self._config, site) as pool:
            content_key = load_cluster_keys(self._config.security_directory).content_key
            reader = ArchiveReader(pool, servers, content_key, get_history_id(state))
            return find_latest((await reader.list_positions(_ARCHIVE_TIMEOUT)).values())

    async def _read_snapshot(self, identity: Identity, request: store_api.ReadSnapshot) -> SnapshotPart:
        identity.require_admin()
        if request.start_index == 0 or self._served_snapshot is None:
            checkpoint, snapshot = self.logged.take_snapshot(is_full=True)
            self._served_snapshot = encode_value(checkpoint), snapshot
        encoded_checkpoint, snapshot = self._served_snapshot
        pages, next_index = await asyncio.to_thread(snapshot.encode_pages, request.start_index, 4096, 4 * 2**20)
        if next_index is None:
            self._served_snapshot = None
        return SnapshotPart(encoded_checkpoint, pages, next_index)

    async def _read_environments(self, identity: Identity, request: store_api.ReadEnvironments) -> dict[bytes, bytes]:
        identity.require_admin()
        return await self.environments.read_entries(request.after_key)

    async def _read_segment(self, identity: Identity, request: store_api.ReadSegment) -> bytes:
        identity.require_admin()
        return await asyncio.to_thread(self.segments.read_segment, request.segment_id)

    async def _write_segment(self, identity: Identity, request: store_api.WriteSegment) -> None:
        identity.require_admin()
        await asyncio.to_thread(self.segments.write_segment, request.data)
