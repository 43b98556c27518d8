"""Tickets for writing outputs, and the verification of their replicas at the commit."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from costage.agent.slow_sites import SlowSites
from costage.agent.storage.replica_index import get_piece_key
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.placement import OUTPUT_SITE_COUNT, ServerIndex, derive_request_key
from costage.model.records import (
    FileLocation,
    Output,
    Replica,
    ReplicaState,
    UploadManifest,
)
from costage.protocol.api.upload_api import (
    CommitUpload,
    OpenUpload,
    ReserveUpload,
    UploadReservation,
    UploadSpec,
    UploadTicket,
)
from costage.protocol.auth.capabilities import Claims, RequestClass, load_authority, load_cluster_keys
from costage.store.log.follower import StateFollower
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import cancel_tasks

VERIFICATION_TIMEOUT = 4.0
CONNECTION_CHECK_INTERVAL = 2.0
CAPABILITY_LIFETIME = 900.0


class UploadIssuer:
    def __init__(
        self, config: ClusterConfig, follower: StateFollower, pool: ConnectionPool, slow_sites: SlowSites
    ) -> None:
        self._slow_sites = slow_sites
        self._pool = pool
        self._config = config
        self._follower = follower
        self._servers = ServerIndex(follower.state)
        self._key = load_cluster_keys(config.security_directory).content_key
        self._authority = load_authority(config.security_directory)

    async def run_forever(self) -> None:
        """Keep the connections of the next commits open, since opening one takes two round trips."""
        servers = self._follower.state.servers
        while True:
            layouts = self._servers.list_output_layouts(self._config, self._pool.site, 0)[:OUTPUT_SITE_COUNT]
            sites = {layout.site for layout in layouts}
            for server in servers.values():
                if server.site in sites and server.name not in self._servers.unavailable:
                    ServerAdmin(self._pool, server).open_connection()
            await asyncio.sleep(CONNECTION_CHECK_INTERVAL)

    async def open_upload(
        self, identity: Identity, request: OpenUpload, forward: Callable[[ReserveUpload], Awaitable[UploadReservation]]
    ) -> UploadTicket:
        """`forward` sends a request to the broker as the caller."""
        spec = request.reservation.spec
        identity.require_write(normalize_path(spec.path))
        slow_sites = self._slow_sites.list_sites()
        reservation = await forward(replace(request.reservation, condition=request.condition, slow_sites=slow_sites))
        self._slow_sites.start_probes(replica.site for replica in reservation.replicas)
        layouts = {each.generation: reservation.cluster_map.layouts[each.layout_id] for each in reservation.replicas}
        grants = self._authority.issue_write_grants(identity.user, reservation.content_id, spec.size, layouts)
        claims = Claims(identity.user, time.time() + CAPABILITY_LIFETIME, RequestClass.RESERVED_WRITE, identity.job_id)
        location = FileLocation(reservation.content_id, spec.size, grants, reservation.replicas)
        manifest = encode_manifest(identity, spec, request.checksum, request.is_complete)
        return UploadTicket(location, reservation.cluster_map, self._authority.issue_capability(claims), manifest)

    async def commit_upload(
        self, identity: Identity, request: CommitUpload, forward: Callable[[CommitUpload], Awaitable[Output]]
    ) -> Output:
        """Tell the broker what the disks hold now. One may have been replaced since the client wrote to it."""
        identity.require_write(normalize_path(request.spec.path))
        state, content_id = self._follower.state, derive_request_key(self._key, identity.user, request.spec.upload_id)
        if (replicas := self._find_unsealed_replicas(content_id, request)) is None:
            await self._follower.synchronize(VERIFICATION_TIMEOUT)
            replicas = self._find_unsealed_replicas(content_id, request) or []
        results: dict[str, bool] = {}
        await asyncio.gather(*(self._verify_replica(replica, results) for replica in replicas))
        lacking_names = tuple(name for name, is_whole in results.items() if not is_whole)
        sites = {location.site for location in request.replicas}
        silent_names = tuple(name for name, each in state.servers.items() if each.site in sites and name not in results)
        return await forward(replace(request, lacking_servers=lacking_names, silent_servers=silent_names))

    def _find_unsealed_replicas(self, content_id: int, request: CommitUpload) -> list[Replica] | None:
        """Return None if the state lacks one of the replicas that `request` names."""
        state, generations = self._follower.state, {location.generation for location in request.replicas}
        upload = state.uploads.get(content_id)
        replicas = state.files.list_replicas(upload.file_id) if upload else []
        replicas = [replica for replica in replicas if replica.generation in generations]
        unsealed = [replica for replica in replicas if replica.state is ReplicaState.FILLING]
        return unsealed if len(replicas) == len(request.replicas) else None

    async def _verify_replica(self, replica: Replica, results: dict[str, bool]) -> None:
        """Set in `results` whether each server's piece is whole, until enough of them are to read the replica."""
        state = self._follower.state
        if (layout := state.layouts.get(replica.layout_id)) is None:
            return
        pieces = layout.map_pieces(replica.content_id, replica.size)

        async def query_server(name: str) -> None:
            with contextlib.suppress(CostageError):
                held = await ServerAdmin(self._pool, state.servers[name]).describe_pieces([get_piece_key(replica)])
                results[name] = bool(held) and set(held[0].block_numbers).issuperset(pieces[name])

        queries = [asyncio.create_task(query_server(name)) for name in pieces]
        try:
            with contextlib.suppress(TimeoutError):
                for query in asyncio.as_completed(queries, timeout=VERIFICATION_TIMEOUT):
                    await query
                    missing_names = self._servers.unavailable.union(name for name in pieces if not results.get(name))
                    if layout.is_readable(replica.content_id, replica.size, missing_names):
                        break
        finally:
            await cancel_tasks(queries)


def encode_manifest(identity: Identity, spec: UploadSpec, checksum: str, is_complete: bool) -> bytes:
    fields = normalize_path(spec.path), spec.size, checksum, is_complete, time.time(), identity.user, spec.upload_id
    job_fields = identity.job_id, identity.attempt, spec.task_index, spec.is_staged
    return UploadManifest(*fields, *job_fields).encode()
