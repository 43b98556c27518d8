"""Keeps the pieces of a removed or replaced output while readers have it open; see `journal/reader-leases.md`.

Readers hold leases at any agent. Before an agent deletes a tombstoned output, it asks all agents for their leases.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from costage.agent.leased_repairs import repair_replica
from costage.agent.wakeups import wait_for_event
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError, UnavailableError, UsageError
from costage.model.identity import Identity
from costage.model.records import FileInfo, Replica, ReplicaState, Server, ServerState, UploadState
from costage.model.state import Change
from costage.model.striping.bulk import compute_cell_sizes
from costage.model.striping.geometry import Layout
from costage.protocol.api.service_api import ReplicaKey
from costage.protocol.api.user_api import (
    LEASE_RENEWAL_INTERVAL,
    MAX_LEASE_COUNT,
    ListLeases,
    OutputLease,
    RenewLeases,
)
from costage.protocol.auth.capabilities import CapabilityAuthority, Claims
from costage.store.log.follower import StateFollower
from costage.transfer.pool import ConnectionPool

RENEWAL_TIMEOUT = 5 * LEASE_RENEWAL_INTERVAL
"""A running reader reaches some agent in this time, even if its own has failed."""
LEASE_LIFETIME = 300.0
"""Of a renewed lease. It covers a reader that is suspended, cut off, or inside a call that holds the GIL."""
_PRIORITY_DURATION = 86400.0
"""An older deferral gives its space to newer ones."""
MAX_LEASED_FRACTION = 0.25
"""Of a site's disk space. It is also limited to what `output_fraction` leaves, so no save waits for a reader."""
_POLL_INTERVAL = 1.0
_POLL_TIMEOUT = 1.5


@dataclass
class _Deferral:
    delete_pieces: Callable[[], None]
    disk_size: int
    started_at: float
    leased_at: float = -math.inf
    """When an agent last had a lease."""
    is_erased: bool = False
    verified_at: float = -math.inf
    """When the servers were last asked for its pieces."""
    verified_change_count: int = -1
    """`LeaseKeeper._change_count` at the start of the latest successful verification."""


class LeaseKeeper:
    def __init__(
        self, config: ClusterConfig, follower: StateFollower, authority: CapabilityAuthority, pool: ConnectionPool
    ) -> None:
        self._config = config
        self._follower = follower
        self._state = follower.state
        self._authority = authority
        self._pool = pool
        self._leases: dict[Hashable, tuple[float, list[int]]] = {}
        """By holder, the expiry time and the content ids."""
        self._file_ids: dict[int, int] = {}
        """By leased content id. A restore gives an output that is newer than the backup another file id."""
        self._leased_since: dict[str, float] = {}
        """By site, since when some deferred replica has always had a lease."""
        self._verification: asyncio.Task[None] | None = None
        self._change_count = 0
        """Of servers and layouts. Each change may have cost a leased replica some blocks."""
        self._deferrals: dict[Replica, _Deferral] = {}
        self._has_new_deferrals = asyncio.Event()
        self._started_at = time.monotonic()
        self._first_new_file_id = 2**63 - 1
        """Earlier files may have had leases at this agent's previous process."""
        self._state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.content_id in self._file_ids:
            self._file_ids[new.content_id] = new.file_id
        self._change_count += isinstance(new, Server | Layout)

    def check_lease(self, identity: Identity, lease: OutputLease) -> None:
        self._authority.check_grant(Claims(identity.user, math.inf), lease.content_id, lease.grant)

    def record_lookup(self, file: FileInfo) -> None:
        """Lease the file until its reader's first renewal."""
        self._leases[file.content_id] = time.monotonic() + RENEWAL_TIMEOUT, [file.content_id]
        self._file_ids[file.content_id] = file.file_id

    async def renew_leases(self, identity: Identity, request: RenewLeases) -> list[OutputLease]:
        if len(request.leases) > MAX_LEASE_COUNT:
            raise UsageError(f"{len(request.leases)} leases exceed the limit of {MAX_LEASE_COUNT} for one process")
        for lease in request.leases:
            self.check_lease(identity, lease)
        for lease in request.leases:
            replicas = self.list_replicas(lease)
            self._file_ids[lease.content_id] = replicas[0].file_id if replicas else lease.file_id
        content_ids = [lease.content_id for lease in request.leases]
        self._leases[identity.user, request.holder_id] = time.monotonic() + LEASE_LIFETIME, content_ids
        return [
            OutputLease(self._file_ids[key], key, self._authority.issue_grant(identity.user, key))
            for key in content_ids
        ]

    def list_replicas(self, lease: OutputLease) -> list[Replica]:
        return self._list_replicas(lease.content_id, self._file_ids.get(lease.content_id), lease.file_id)

    def _list_replicas(self, content_id: int, *file_ids: int | None) -> list[Replica]:
        groups = (self._state.files.list_replicas(key) for key in dict.fromkeys(file_ids) if key is not None)
        return [replica for group in groups for replica in group if replica.content_id == content_id]

    async def list_leases(self, identity: Identity, request: ListLeases) -> list[int]:
        identity.require_service()
        try:
            async with asyncio.timeout(_POLL_TIMEOUT):
                # Without etcd this agent opens no further output, so its present leases are complete.
                if self._follower.is_etcd_reachable:
                    await self._follower.wait_until(lambda: self._state.sequence >= request.sequence)
        except TimeoutError:
            raise UnavailableError(f"the agent has not applied delta {request.sequence}") from None
        now = time.monotonic()
        content_ids = {key for expires_at, keys in self._leases.values() if now < expires_at for key in keys}
        pairs = zip(request.file_ids, request.content_ids, strict=True)
        leased_ids = {file_id for file_id, content_id in pairs if content_id in content_ids}
        first_known_id = self._first_new_file_id if now < self._started_at + RENEWAL_TIMEOUT else 0
        return [file_id for file_id in request.file_ids if file_id in leased_ids or file_id < first_known_id]

    def defer_deletion(self, replica: Replica, delete_pieces: Callable[[], None]) -> None:
        """Call `delete_pieces` once no reader needs the tombstoned `replica`."""
        upload, replicas = self._state.uploads.get(replica.content_id), self._state.files.list_replicas(replica.file_id)
        had_name = replica.is_durable and (upload is None or upload.state is UploadState.COMMITTED)
        if not had_name or any(each.state is not ReplicaState.DELETING for each in replicas):
            return delete_pieces()
        cell_sizes = compute_cell_sizes(self._state.layouts[replica.layout_id], [replica.content_id], [replica.size])
        self._deferrals[replica] = _Deferral(delete_pieces, int(cell_sizes.sum()), time.monotonic())
        return self._has_new_deferrals.set()

    def list_leased_replicas(self, site: str) -> tuple[ReplicaKey, ...]:
        """Return the tombstoned replicas of `site` whose space is not about to become free.

        That is the case after a renewal, and also while new leases keep replacing the ones that end.
        """
        return tuple(
            ReplicaKey(replica.file_id, replica.generation)
            for replica, deferral in self._deferrals.items()
            if replica.site == site
            and deferral.leased_at > min(deferral.started_at, self._leased_since.get(site, math.inf)) + RENEWAL_TIMEOUT
        )

    async def run_forever(self) -> None:
        await self._follower.has_caught_up.wait()
        self._first_new_file_id = self._state.next_file_id
        while True:
            await wait_for_event(self._has_new_deferrals, _POLL_INTERVAL)
            await self.poll_leases()

    async def poll_leases(self) -> None:
        """Delete each deferred replica that has no lease, or that exceeds the limit of space."""
        now, replicas = time.monotonic(), list(self._deferrals)
        self._leases = {holder: lease for holder, lease in self._leases.items() if now < lease[0]}
        self._file_ids = {key: self._file_ids[key] for _, keys in self._leases.values() for key in keys}
        if not replicas:
            self._leased_since.clear()
            return
        request = ListLeases(
            [replica.file_id for replica in replicas],
            self._state.sequence,
            [replica.content_id for replica in replicas],
        )
        replies = await asyncio.gather(*(self._call_agent(agent.address, request) for agent in self._config.agents))
        leased_ids = {file_id for reply in replies for file_id in reply or ()}
        leased_sites = {replica.site for replica in replicas if replica.file_id in leased_ids}
        self._leased_since = {site: self._leased_since.get(site, now) for site in leased_sites}
        free_sizes = self._compute_space_limits()
        replicas.sort(key=lambda replica: now > self._deferrals[replica].started_at + _PRIORITY_DURATION)
        for replica in sorted(replicas, key=lambda replica: replica.file_id not in leased_ids):
            deferral = self._deferrals[replica]
            if is_leased := replica.file_id in leased_ids:
                deferral.leased_at = now
            may_be_leased = None in replies and now < max(deferral.started_at, deferral.leased_at) + RENEWAL_TIMEOUT
            fits = deferral.disk_size <= free_sizes[replica.site]
            is_recorded = self._state.files.get_replica(replica.file_id, replica.site) == replica
            if fits and is_recorded and (is_leased or may_be_leased) and not deferral.is_erased:
                free_sizes[replica.site] -= deferral.disk_size
            else:
                self._deferrals.pop(replica).delete_pieces()
        if self._verification is None or self._verification.done():
            self._verification = asyncio.create_task(self._verify_replicas(now))

    async def _verify_replicas(self, now: float) -> None:
        """Repair them. A restore may also record a replica that is deleted by now, whose reader would wait for ever."""
        for replica, deferral in list(self._deferrals.items()):
            change_count = self._change_count
            is_current = deferral.verified_change_count == change_count
            interval = self._config.server_lost_timeout if is_current else RENEWAL_TIMEOUT
            if replica in self._deferrals and now > max(
                deferral.started_at + RENEWAL_TIMEOUT, deferral.verified_at + interval
            ):
                deferral.verified_at = now
                with contextlib.suppress(CostageError):
                    deferral.is_erased = not await repair_replica(self._state, self._pool, replica)
                    deferral.verified_change_count = change_count

    async def _call_agent(self, address: str, request: ListLeases) -> list[int] | None:
        with contextlib.suppress(CostageError):
            return await self._follower.peers.client.call(address, request, timeout=_POLL_TIMEOUT)
        return None

    def _compute_space_limits(self) -> Counter[str]:
        fraction, limits = min(MAX_LEASED_FRACTION, 1 - self._config.output_fraction), Counter[str]()
        for server in self._state.servers.values():
            limits[server.site] += int(fraction * server.capacity) * (server.state is not ServerState.LOST)
        return limits
