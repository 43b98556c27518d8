"""Tickets for writing outputs, and the writes of small ones."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from costage.model.checksums import Hasher
from costage.model.config import ClusterConfig
from costage.model.errors import IntegrityError, PathExistsError, UnavailableError, UploadExpiredError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.placement import OUTPUT_SITE_COUNT, ServerIndex, derive_request_key
from costage.model.records import FileLocation, Output, ReplicaLocation, UploadManifest, compute_provisional_generation
from costage.model.striping.geometry import Layout, get_block_extent
from costage.model.striping.tags import TaggedBlock, tag_block
from costage.protocol.block import PieceKey
from costage.protocol.capabilities import Claims, RequestClass, load_authority, load_cluster_keys
from costage.protocol.upload_api import (
    CheckOutputName,
    OpenUpload,
    ReserveUpload,
    UploadReservation,
    UploadSpec,
    UploadTicket,
    WriteSmallOutput,
)
from costage.store.follower import StateFollower
from costage.store.output_names import check_output_name
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import ReplicaWriter, StragglerSet

SITE_HEDGE_DELAY = 1.0
CONNECTION_CHECK_INTERVAL = 2.0
CAPABILITY_LIFETIME = 900.0


class UploadIssuer:
    def __init__(self, config: ClusterConfig, follower: StateFollower, pool: ConnectionPool) -> None:
        self._pool = pool
        self._stragglers = StragglerSet()
        self._config = config
        self._follower = follower
        self._servers = ServerIndex(follower.state)
        self._key = load_cluster_keys(config.security_directory).content_key
        self._authority = load_authority(config.security_directory)

    async def run_forever(self) -> None:
        """Keep the connections of the next small outputs open, since opening one takes two round trips."""
        servers = self._follower.state.servers
        while True:
            layouts = self._servers.list_output_layouts(self._config, self._pool.site, 0)[:OUTPUT_SITE_COUNT]
            sites = {layout.site for layout in layouts}
            for server in servers.values():
                if server.site in sites and server.name not in self._servers.unavailable:
                    self._pool.get_connection(server)
            await asyncio.sleep(CONNECTION_CHECK_INTERVAL)

    async def check_name(self, identity: Identity, request: CheckOutputName) -> bool:
        output = await self._find_replaced_output(identity, request)
        return bool(output and output.job_id and (output.job_id, output.attempt) == (identity.job_id, identity.attempt))

    async def _find_replaced_output(self, identity: Identity, request: CheckOutputName) -> Output | None:
        arguments = (
            self._follower.namespace,
            self._follower.state,
            identity,
            normalize_path(request.path),
            request.overwrite,
        )
        # A refusal always needs the current state: the caller may just have removed the output.
        with contextlib.suppress(PathExistsError, IsADirectoryError):
            output = check_output_name(*arguments)
            if request.allows_stale_success:
                return output
        await self._follower.synchronize(1.0)
        return check_output_name(*arguments)

    async def open_upload(
        self, identity: Identity, request: OpenUpload, forward: Callable[[ReserveUpload], Awaitable[UploadReservation]]
    ) -> UploadTicket:
        """`forward` sends a request to the broker as the caller."""
        spec = request.reservation.spec
        identity.require_write(normalize_path(spec.path))
        reservation = await forward(replace(request.reservation, condition=request.condition))
        generations = [replica.generation for replica in reservation.replicas]
        grants = self._authority.issue_write_grants(identity.user, reservation.content_id, spec.size, generations)
        claims = Claims(identity.user, time.time() + CAPABILITY_LIFETIME, RequestClass.RESERVED_WRITE, identity.job_id)
        location = FileLocation(reservation.content_id, spec.size, grants, reservation.replicas)
        manifest = _encode_manifest(identity, spec, request.checksum, request.is_complete)
        return UploadTicket(location, reservation.cluster_map, self._authority.issue_capability(claims), manifest)

    async def write_small_output(self, identity: Identity, request: WriteSmallOutput) -> tuple[ReplicaLocation, ...]:
        """Write without the broker, which checks space, quota and name at the commit instead."""
        spec, state, hasher = request.spec, self._follower.state, Hasher()
        identity.require_write(normalize_path(spec.path))
        hasher.update(request.data)
        if (len(request.data), hasher.get_checksum()) != (spec.size, request.checksum):
            raise IntegrityError(f"{spec.path}: the data does not have {spec.size} bytes and {request.checksum}")
        content_id = derive_request_key(self._key, identity.user, spec.upload_id)
        key = PieceKey(content_id, compute_provisional_generation(state.time))
        manifest = _encode_manifest(identity, spec, request.checksum, request.is_complete)

        @functools.cache
        def get_block(number: int) -> TaggedBlock:
            offset, length = get_block_extent(spec.size, number)
            return tag_block(content_id, number, memoryview(request.data)[offset : offset + length])

        async def read_block(number: int) -> TaggedBlock:
            return get_block(number)

        async def write_replica(layout: Layout) -> ReplicaLocation:
            servers = {name: state.servers[name] for name in layout.servers if name not in self._servers.unavailable}
            writer = ReplicaWriter(self._pool, layout, servers, key, spec.size, read_block, record=manifest)
            await writer.seal(self._stragglers)
            return ReplicaLocation(layout.site, key.generation, layout.layout_id)

        layouts = self._servers.list_output_layouts(self._config, spec.site, content_id)
        # With a stale state, the generation would expire before the commit.
        if len(layouts) < OUTPUT_SITE_COUNT or not self._follower.is_etcd_reachable:
            layouts = []
        if len(replicas := await _write_first_sites(write_replica, layouts)) < OUTPUT_SITE_COUNT:
            raise UploadExpiredError(f"{spec.path}: the agent reaches {len(replicas)} of {OUTPUT_SITE_COUNT} sites")
        return tuple(replicas[:OUTPUT_SITE_COUNT])


def _encode_manifest(identity: Identity, spec: UploadSpec, checksum: str, is_complete: bool) -> bytes:
    fields = normalize_path(spec.path), spec.size, checksum, is_complete, time.time(), identity.user, spec.upload_id
    return UploadManifest(*fields, identity.job_id, identity.attempt, spec.task_index, spec.is_staged).encode()


async def _write_first_sites(
    write_replica: Callable[[Layout], Coroutine[Any, Any, ReplicaLocation]], layouts: list[Layout]
) -> list[ReplicaLocation]:
    """Write to the first of `layouts`, and to one more after each failure and each `SITE_HEDGE_DELAY`."""
    replicas: list[ReplicaLocation] = []
    pending = {asyncio.create_task(write_replica(layout)) for layout in layouts[:OUTPUT_SITE_COUNT]}
    spare_layouts = iter(layouts[OUTPUT_SITE_COUNT:])
    try:
        while pending and len(replicas) < OUTPUT_SITE_COUNT:
            done, pending = await asyncio.wait(pending, timeout=SITE_HEDGE_DELAY, return_when=asyncio.FIRST_COMPLETED)
            written = [task.result() for task in done if not isinstance(task.exception(), UnavailableError)]
            replicas += written
            for layout in itertools.islice(spare_layouts, len(done) - len(written) if done else 1):
                pending.add(asyncio.create_task(write_replica(layout)))
    finally:
        for task in pending:
            task.cancel()
    return replicas
