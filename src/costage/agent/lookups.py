"""Answers `stat`, listings and file locations from the agent's own copy of the state."""

import asyncio
import contextlib
import functools
import itertools
import posixpath
import time
from collections.abc import Callable
from typing import TypeVar

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from costage.agent.best_effort import BestEffortRequests, RecallPredictor
from costage.agent.leases import LeaseKeeper
from costage.agent.read_leases import ReadLeases
from costage.agent.reservations import Reservations
from costage.agent.wakeups import Wakeups, compute_poll_deadline
from costage.model.checksums import Hasher, get_algorithm
from costage.model.config import ClusterConfig
from costage.model.errors import PathExistsError, UnavailableError, UsageError, VersionConflictError
from costage.model.identity import Identity
from costage.model.paths import OUTPUT_ROOT, is_output_path, normalize_path
from costage.model.placement import ServerIndex
from costage.model.records import (
    ClusterMap,
    FileFailure,
    FileInfo,
    FileLocation,
    Replica,
    ReplicaLocation,
    ReplicaState,
    Server,
)
from costage.model.state import Change
from costage.model.striping.geometry import Layout
from costage.protocol.api.stage_api import StageFiles, StagingEstimate
from costage.protocol.api.upload_api import CheckOutputName
from costage.protocol.api.user_api import (
    MAX_LOCATE_PATH_COUNT,
    Entry,
    GetArchiveVersion,
    ListDirectory,
    Listing,
    ListUnfinishedResults,
    LocatedFile,
    LocateFiles,
    Locations,
    OutputLease,
    PartialResult,
    StatPath,
    describe_lost_output,
)
from costage.protocol.auth.capabilities import CapabilityAuthority
from costage.protocol.rpc.async_client import BrokerClient
from costage.protocol.rpc.server import current_token
from costage.store.log.follower import StateFollower
from costage.store.names.access import add_granted_paths
from costage.store.names.job_outputs import require_unchanged_inputs
from costage.store.names.output_names import check_output_name
from costage.store.read_leases.scopes import ARCHIVE_SCOPE

PEER_TIMEOUT = 1.5
"""For etcd and the broker; below the time after which a client turns to another agent."""
_NAME_CHECK_TIMEOUT = 1.0
_MAX_PAGE_TIME = 0.3
_ITERATIONS_PER_SLICE = 10
"""Of the event loop, between two slices of listings. Another request takes several for each message."""
_FILL_POLL_TIME = 1.0

_Result = TypeVar("_Result")


class LookupService:
    def __init__(
        self,
        config: ClusterConfig,
        follower: StateFollower,
        broker: BrokerClient,
        authority: CapabilityAuthority,
        reservations: Reservations,
        get_observed_rates: Callable[[], dict[str, float]],
        leases: LeaseKeeper,
        read_leases: ReadLeases,
    ) -> None:
        self._read_leases = read_leases
        self._leases = leases
        self._config = config
        self._follower = follower
        self._state = follower.state
        self._namespace = follower.namespace
        self._broker = broker
        self._authority = authority
        self._reservations = reservations
        self._get_observed_rates = get_observed_rates
        self._servers = ServerIndex(self._state)
        self._wakeups = Wakeups()
        self._slice_lock = asyncio.Lock()
        self._layout_digests: dict[int, int] = {}
        predictor = RecallPredictor(self._namespace, self._is_pending)
        self._best_effort = BestEffortRequests(config, predictor, self._request_staging)
        self._state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica | FileFailure):
            self._wakeups.notify_key(new.file_id)
            if isinstance(new, Replica) and new.state is ReplicaState.SEALED:
                self._best_effort.record_seal(new.file_id, new.site)
        elif isinstance(new, Server):
            self._wakeups.notify_all()
        elif isinstance(old, Layout):
            self._layout_digests.pop(old.layout_id, None)

    async def _confirm_state(self, paths: list[str]) -> None:
        await self._read_leases.confirm_state(paths, PEER_TIMEOUT)

    async def _look_up(
        self, paths: list[str], read: Callable[[], _Result], is_final: Callable[[_Result], bool]
    ) -> _Result:
        """Return `read()` once the state is current. A final result needs that only if the disk may be old."""
        with contextlib.suppress(OSError, UnavailableError):
            if not self._follower.may_be_old and is_final(result := read()):
                return result
        await self._confirm_state([path if is_output_path(path) else ARCHIVE_SCOPE for path in paths])
        return read()

    async def _add_shared_paths(self, identity: Identity, paths: list[str]) -> Identity:
        """A lookup of another user's outputs must see every acknowledged change of their sharing."""
        # A running job keeps reading its inputs during an outage.
        may_wait = identity.job_id is None or self._follower.is_etcd_reachable
        if may_wait and (
            foreign_paths := [path for path in paths if is_output_path(path) and not identity.can_read(path)]
        ):
            await self._confirm_state(foreign_paths)
        has_outputs = any(map(is_output_path, paths))
        return add_granted_paths(self._namespace, self._state, identity) if has_outputs else identity

    async def stat_path(self, identity: Identity, request: StatPath) -> Entry:
        path = normalize_path(request.path)
        if path in (OUTPUT_ROOT, f"{OUTPUT_ROOT}/{identity.user}") and identity.can_stat(path):
            return Entry(path, is_directory=True)
        async with self._read_leases.hold_answer(revealed_paths := [path]):
            entry = await self._stat_path(identity, path, request.is_locality_only)
            if entry.is_directory and is_output_path(path):
                # One file proves the directory, so the saves of others need not delay the answer.
                revealed_paths[:] = [each.path for each in itertools.islice(self._namespace.iterate_outputs(path), 1)]
            return entry

    async def _stat_path(self, identity: Identity, path: str, is_locality_only: bool) -> Entry:
        identity = await self._add_shared_paths(identity, [path])
        if is_locality_only and identity.can_poll(path):
            entry = await self._stat_path(replace(identity, is_admin=True), path, False)
            return Entry(path, entry.is_directory, sites=entry.sites, is_on_tape=entry.is_on_tape)
        if identity.job_id is not None and posixpath.dirname(path) == OUTPUT_ROOT and not identity.can_stat(path):
            # Programs search their directory's ancestors for names such as `.git`, and a denial would fail the job.
            await self._look_up([path], lambda: self._namespace.stat_path(path), lambda _: True)
        identity.require_stat(path)
        if path in (OUTPUT_ROOT, f"{OUTPUT_ROOT}/{identity.user}") or identity.has_group_below(path):
            return Entry(path, is_directory=True)
        return await self._look_up([path], lambda: self._build_entry(path), lambda _: not is_output_path(path))

    def _build_entry(self, path: str) -> Entry:
        if (entry := self._namespace.stat_path(path)).is_directory:
            return entry
        replicas = self._state.files.list_replicas(self._namespace.get_file(path).file_id)
        return replace(entry, failure_margin=self._servers.estimate_margin(replicas))

    async def list_unfinished_results(self, identity: Identity, request: ListUnfinishedResults) -> list[PartialResult]:
        path, id_pattern = posixpath.split(normalize_path(f"{request.path}/{request.id_pattern}"))
        await self._confirm_state([path])
        async with self._read_leases.hold_answer([path]):
            return self._namespace.list_unfinished_results(
                path, id_pattern, add_granted_paths(self._namespace, self._state, identity)
            )

    async def check_output_name(self, identity: Identity, request: CheckOutputName) -> bool:
        path = normalize_path(request.path)
        check_name = functools.partial(
            check_output_name, self._namespace, self._state, identity, path, request.overwrite
        )
        async with self._read_leases.hold_answer([path]):
            # A refusal always needs the current state: the caller may just have removed the output.
            is_final = False
            with contextlib.suppress(PathExistsError, IsADirectoryError):
                output, is_final = check_name(), request.allows_stale_success
            if not is_final:
                await self._read_leases.confirm_state([path], _NAME_CHECK_TIMEOUT)
                output = check_name()
        return bool(output and output.job_id and (output.job_id, output.attempt) == (identity.job_id, identity.attempt))

    async def list_directory(self, identity: Identity, request: ListDirectory) -> Listing:
        path = normalize_path(request.path)
        searched_path = path if is_output_path(path) or (path == "/" and request.is_recursive) else ARCHIVE_SCOPE
        await self._confirm_state([searched_path])
        async with self._read_leases.hold_answer([searched_path]):
            return await self._list_directory(identity, path, request)

    async def _list_directory(self, identity: Identity, path: str, request: ListDirectory) -> Listing:
        identity = add_granted_paths(self._namespace, self._state, identity)
        identity.require_stat(path)
        is_own = path == f"{OUTPUT_ROOT}/{identity.user}" or identity.has_group_below(path)
        if is_own and not self._namespace.is_directory(path):
            return Listing([], has_more=False)
        is_visible = path != "/" and identity.can_stat(f"{path}/\x01")
        entries, deadline = list[Entry](), time.monotonic() + _MAX_PAGE_TIME
        version = "" if is_output_path(path) else self._namespace.get_archive_version()
        listing = self._namespace.list_directory(request, is_slice=True)
        while True:
            entries += (
                listing.entries if is_visible else [each for each in listing.entries if identity.can_stat(each.path)]
            )
            # The client continues after a path that it may see.
            cursor = listing.searched_path if identity.can_stat(listing.searched_path.removesuffix("/") or "/") else ""
            is_full = len(entries) == request.limit or ((entries or cursor) and time.monotonic() > deadline)
            if is_full or not listing.has_more:
                return Listing(entries, listing.has_more, cursor, version)
            rest = replace(request, start_after=listing.cursor, limit=request.limit - len(entries))
            async with self._slice_lock:
                for _ in range(_ITERATIONS_PER_SLICE):
                    await asyncio.sleep(0)
                if not self._namespace.is_directory(path):
                    return Listing(entries, has_more=False)
                listing = self._namespace.list_directory(rest, is_slice=True)

    async def get_archive_version(self, identity: Identity, request: GetArchiveVersion) -> str:
        return await self._look_up([ARCHIVE_SCOPE], self._namespace.get_archive_version, lambda _: True)

    async def locate_files(self, identity: Identity, request: LocateFiles) -> Locations:
        deadline = compute_poll_deadline(request.wait_seconds)
        if request.requires_current_state and not self._follower.is_etcd_reachable:
            raise UnavailableError("the agent has lost contact with etcd, so its locations may be stale")
        if len(request.paths) > MAX_LOCATE_PATH_COUNT:
            raise UsageError(f"{len(request.paths)} paths exceed the limit of {MAX_LOCATE_PATH_COUNT} for one lookup")
        paths = request.paths if request.leases else list(map(normalize_path, request.paths))
        async with self._read_leases.hold_answer(() if request.leases else paths):
            return await self._locate_files(identity, paths, request, deadline)

    async def _locate_files(
        self, identity: Identity, paths: list[str], request: LocateFiles, deadline: float
    ) -> Locations:
        if request.leases:
            files = await self._resolve_leases(identity, paths, request.leases)
        else:
            files = await self._resolve_files(identity, paths)
        estimates = await self._stage_files(identity, files, request.site) if request.should_stage else {}
        fill_wait = await self._handle_open(identity, files[0], request) if files else 0
        pending_ids = [file.file_id for file in files]
        while pending_ids:
            if not self._is_pending(pending_ids[-1]):
                pending_ids.pop()
            elif not await self._wakeups.wait_for_keys(pending_ids[-1:], deadline):
                break
        if files and request.should_stage and not self._is_pending(files[0].file_id):
            self._reservations.report_unreserved_file(identity, files[0])
        for file in () if request.leases else files:
            if is_output_path(file.path) and self._namespace.get_file(file.path) != file:
                raise UnavailableError(f"{file.path} was replaced during its lookup")
        locations = self._build_locations(identity, files, request.site, estimates, request.known_layout_digests)
        if fill_wait:
            # A `wait_reason` would tell the user that a readable file is unavailable.
            located = locations.files[0]
            locations.files[0] = replace(located, location=replace(located.location, replicas=()))
        return locations

    async def _handle_open(self, identity: Identity, file: FileInfo, request: LocateFiles) -> float:
        """Return for how much longer an unreserved open of an archive file should wait for a copy at its site."""
        site, timeout, file_id = request.site, request.open_timeout, file.file_id
        if timeout is None or is_output_path(file.path) or file_id in self._reservations.get_dataset(identity):
            return 0
        self._best_effort.recall_next_files(identity, file, site)
        sources = [replica.site for replica in self._state.files.list_replicas(file_id) if self._is_usable(replica)]
        if not (site and file.size and sources and self._servers.list_active_layouts(site)) or site in sources:
            return 0
        self._best_effort.record_remote_open(file, site, sources[0], lambda: self._wakeups.notify_key(file_id))
        deadline = compute_poll_deadline(_FILL_POLL_TIME)
        while 0 < (wait := self._best_effort.get_fill_wait(file_id, site)) <= timeout:
            if not await self._wakeups.wait_for_keys([file_id], deadline):
                return wait
        return 0

    def locate_job_inputs(self, identity: Identity, paths: list[str], site: str) -> Locations:
        """The broker checked at the submission that the job's owner may read `paths`."""
        return self._build_locations(identity, list(map(self._namespace.get_file, paths)), site, {}, frozenset())

    def _build_locations(
        self,
        identity: Identity,
        files: list[FileInfo],
        site: str | None,
        estimates: dict[int, StagingEstimate],
        known_digests: frozenset[int],
    ) -> Locations:
        located = [self._locate_file(identity, file, site, estimates.get(file.file_id)) for file in files]
        layout_ids = {replica.layout_id for file in located for replica in file.location.replicas}
        layouts, servers = self._state.layouts, self._state.servers
        digests = {key: digest for key in layout_ids if (digest := self._get_layout_digest(key)) not in known_digests}
        return Locations(
            located,
            ClusterMap(
                {key: layouts[key] for key in digests},
                {name: servers[name] for key in layout_ids for name in layouts[key].servers if name in servers},
            ),
            self._authority.issue_capability(self._reservations.build_read_claims(identity)),
            self._get_observed_rates(),
            layout_digests=digests,
            link_shares=self._reservations.list_link_shares(identity) if identity.job_id else {},
        )

    def _get_layout_digest(self, layout_id: int) -> int:
        if layout_id not in self._layout_digests:
            self._layout_digests[layout_id] = xxh3_64_intdigest(msgspec.msgpack.encode(self._state.layouts[layout_id]))
        return self._layout_digests[layout_id]

    async def _resolve_files(self, identity: Identity, paths: list[str]) -> list[FileInfo]:
        identity = await self._add_shared_paths(identity, paths)
        for path in paths:
            identity.require_read(path)
        # A job's inputs need no confirmation, so it keeps reading earlier outputs while etcd is down.
        dataset = self._reservations.get_dataset(identity)
        return await self._look_up(
            paths,
            lambda: list(map(self._namespace.get_file, paths)),
            lambda files: all(file.file_id in dataset or not is_output_path(file.path) for file in files),
        )

    async def _resolve_leases(
        self, identity: Identity, paths: list[str], leases: tuple[OutputLease, ...]
    ) -> list[FileInfo]:
        if len(leases) != len(paths) or not all(map(is_output_path, paths)):
            raise UsageError(f"invalid lookup with {len(leases)} leases: expected one for each path of an output")

        def resolve_lease(path: str, lease: OutputLease) -> FileInfo:
            self._leases.check_lease(identity, lease)
            # An archived output keeps its ids, and a recall replaces its evicted replicas.
            for file in self._namespace.catalog.get_files([lease.file_id]):
                if file.content_id == lease.content_id:
                    return file
            replicas = self._leases.list_replicas(lease)
            # After a restore, an agent that did not hold the lease finds the new file id by the name.
            if not replicas and (output := self._namespace.get_output(path)):
                replicas = self._leases.list_replicas(replace(lease, file_id=output.file_id))
            for replica in replicas:
                # The tombstone of a destroyed site stays in the state.
                is_deleting = replica.state is ReplicaState.DELETING
                if not is_deleting or self._servers.is_usable_without(replica, self._servers.lost):
                    return FileInfo(replica.file_id, path, replica.size, lease.content_id, "")
            raise VersionConflictError(f"{path} was removed or replaced, and the lease of its open version has ended")

        with contextlib.suppress(VersionConflictError):
            if not self._follower.may_be_old:
                return list(map(resolve_lease, paths, leases))
        await self._follower.synchronize(PEER_TIMEOUT)
        return list(map(resolve_lease, paths, leases))

    def _is_pending(self, file_id: int) -> bool:
        return file_id not in self._state.file_failures and not self._has_usable_replica(file_id)

    def _has_usable_replica(self, file_id: int) -> bool:
        return any(map(self._is_usable, self._state.files.list_replicas(file_id)))

    def _is_usable(self, replica: Replica) -> bool:
        return replica.state is ReplicaState.SEALED and self._servers.is_replica_reachable(replica)

    async def _request_staging(self, request: StageFiles) -> list[StagingEstimate]:
        return await self._broker.call(request, token=current_token.get(), timeout=PEER_TIMEOUT)

    async def _stage_files(
        self, identity: Identity, files: list[FileInfo], site: str | None
    ) -> dict[int, StagingEstimate]:
        cold_files = [file for file in files if self._is_pending(file.file_id) and not is_output_path(file.path)]
        if not cold_files:
            return {}
        # The broker checks the permission and the quota, and only for files that need a recall.
        file_ids = tuple(file.file_id for file in cold_files)
        try:
            reply = await self._request_staging(StageFiles(file_ids, site))
        except UnavailableError:
            return dict.fromkeys(file_ids, StagingEstimate("the broker, which starts recalls, is unreachable"))
        return dict(zip(file_ids, reply, strict=True))

    def _locate_file(
        self, identity: Identity, file: FileInfo, site: str | None, estimate: StagingEstimate | None
    ) -> LocatedFile:
        is_reserved = file.file_id in self._reservations.get_dataset(identity)
        plan = self._state.job_plans.get(identity.job_id or 0)
        planned_site = plan.remote_sources.get(file.file_id, plan.site) if plan and is_reserved else site

        def rank_replica(replica: Replica) -> tuple[bool, bool, float]:
            return replica.site != planned_site, replica.site != site, self._config.get_distance(site, replica.site)

        replicas = sorted(self._state.files.list_replicas(file.file_id), key=rank_replica)
        usable = list(filter(self._is_usable, replicas))
        sources = usable + [replica for replica in replicas if replica.is_readable and replica not in usable]
        if not sources and is_output_path(file.path):
            sources = [replica for replica in replicas if replica.is_durable and replica.state is ReplicaState.DELETING]
            usable = list(filter(self._servers.is_replica_reachable, sources))
        locations = tuple(ReplicaLocation(replica.site, replica.generation, replica.layout_id) for replica in sources)
        output = self._namespace.get_output(file.path) if is_output_path(file.path) else None
        if output and not is_reserved and (job := self._state.jobs.get(identity.job_id or 0)) and job.reduced_tasks:
            require_unchanged_inputs(job, output)
        may_be_copied = bool(not (is_reserved or output) and site and self._servers.list_active_layouts(site))
        grant = self._authority.issue_grant(identity.user, file.content_id)
        located = LocatedFile(
            file.path,
            file.checksum,
            FileLocation(file.content_id, file.size, grant, locations),
            is_complete=not output or output.is_complete or output.file_id != file.file_id,
            is_reserved=is_reserved,
            is_provisional=usable[:1] != replicas[:1] or (may_be_copied and all(each.site != site for each in usable)),
            partial_result=self._namespace.find_partial_result(output) if output and not is_reserved else None,
        )
        # A job's inputs cannot be replaced or removed.
        if is_output_path(file.path) and not is_reserved:
            self._leases.record_lookup(file)
            located = replace(located, lease=OutputLease(file.file_id, file.content_id, grant))
        if mismatch := _explain_empty_file_mismatch(file):
            return replace(located, location=replace(located.location, replicas=()), failure=mismatch)
        if usable:
            return located
        if output and output.is_lost:
            return replace(located, failure=describe_lost_output(file.path))
        if failure := self._state.file_failures.get(file.file_id):
            return replace(located, failure=failure.message)
        if estimate and estimate.wait_reason:
            return replace(located, wait_reason=estimate.wait_reason, estimated_wait=estimate.estimated_wait)
        return replace(located, wait_reason="no whole disk copy is reachable")


def _explain_empty_file_mismatch(file: FileInfo) -> str:
    """The reader of an empty file needs no block, so it does not wait for the mover's verification."""
    if file.size or is_output_path(file.path) or Hasher(get_algorithm(file.checksum)).get_checksum() == file.checksum:
        return ""
    return f"cannot read {file.path}: the catalog has size 0, but {file.checksum} is not the checksum of an empty file"
