"""Tickets for writing outputs."""

import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from costage.model.config import ClusterConfig
from costage.model.errors import PathExistsError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.placement import OUTPUT_SITE_COUNT, ServerIndex, derive_request_key
from costage.model.records import PROVISIONAL_GENERATION_BASE, FileLocation, ReplicaLocation
from costage.protocol.capabilities import CapabilityAuthority, Claims, RequestClass
from costage.protocol.tls import CAPABILITY_KEY_FILE
from costage.protocol.upload_api import (
    MAX_PROVISIONAL_UPLOAD_SIZE,
    CheckOutputName,
    OpenUpload,
    ReserveUpload,
    UploadReservation,
    UploadSpec,
    UploadTicket,
)
from costage.store.follower import StateFollower
from costage.store.output_names import check_output_name

PROVISIONAL_LIFETIME = 60
CAPABILITY_LIFETIME = 900.0


class UploadIssuer:
    def __init__(self, config: ClusterConfig, follower: StateFollower) -> None:
        self._config = config
        self._follower = follower
        self._servers = ServerIndex(follower.state)
        self._key = Path(config.security_directory, CAPABILITY_KEY_FILE).read_bytes()
        self._authority = CapabilityAuthority(self._key)

    async def check_name(self, identity: Identity, request: CheckOutputName) -> None:
        arguments = (
            self._follower.namespace,
            self._follower.state,
            identity,
            normalize_path(request.path),
            request.overwrite,
        )
        try:
            check_output_name(*arguments)
        except (PathExistsError, IsADirectoryError):
            # The caller may just have removed the output.
            await self._follower.synchronize(1.0)
            check_output_name(*arguments)

    async def open_upload(
        self, identity: Identity, request: OpenUpload, forward: Callable[[ReserveUpload], Awaitable[UploadReservation]]
    ) -> UploadTicket:
        """`forward` sends a request to the broker as the caller."""
        spec = request.reservation.spec
        identity.require_write(normalize_path(spec.path))
        reservation = None if request.is_retry else self._place_provisionally(identity, spec)
        reservation = reservation or await forward(request.reservation)
        grant = self._authority.issue_grant(identity.user, reservation.content_id, write=True)
        claims = Claims(identity.user, time.time() + CAPABILITY_LIFETIME, RequestClass.RESERVED_WRITE, identity.job_id)
        location = FileLocation(reservation.content_id, spec.size, grant, reservation.replicas)
        return UploadTicket(location, reservation.cluster_map, self._authority.issue_capability(claims))

    def _place_provisionally(self, identity: Identity, spec: UploadSpec) -> UploadReservation | None:
        """Place a small output without the broker, which checks space, quota and name at the commit instead."""
        content_id = derive_request_key(self._key, identity.user, spec.upload_id)
        layouts = self._servers.list_output_layouts(self._config, spec.site, content_id)[:OUTPUT_SITE_COUNT]
        if spec.size > MAX_PROVISIONAL_UPLOAD_SIZE or len(layouts) < OUTPUT_SITE_COUNT:
            return None
        state = self._follower.state
        generation = PROVISIONAL_GENERATION_BASE + int(state.time) + PROVISIONAL_LIFETIME
        replicas = tuple(ReplicaLocation(layout.site, generation, layout.layout_id) for layout in layouts)
        return UploadReservation(content_id, replicas, state.build_cluster_map(layout.layout_id for layout in layouts))
