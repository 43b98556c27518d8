"""Revokes the commit leases that etcd may have kept for too long.

etcd restarts its leases at each election, and a paused leader expires none. A delta that a network holds back could
then commit after its deadline, and change a name that a lookup has found unchanged since.
"""

import asyncio
import contextlib
import time

import msgspec

from costage.store.etcd.client import BARRIER, EtcdClient, LeaseNotFoundError, TransactionReply

COMMIT_LEASE_MARGIN = 3.0
"""A commit lease ends this long before its delta's deadline, so a check covers the lookups of that time."""


class Lease(msgspec.Struct, frozen=True):
    lease_id: str = msgspec.field(name="ID")
    remaining_seconds: int = msgspec.field(name="TTL", default=0)


class _LeaseList(msgspec.Struct, frozen=True):
    leases: tuple[Lease, ...] = ()


class CommitLeaseCheck:
    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd = etcd
        self.raft_term = 0
        """No lease of an earlier Raft term exists."""
        self._expiry_times: dict[str, float] = {}
        """A lower bound by lease id, on the monotonic clock."""

    async def revoke_overdue_leases(self, timeout: float) -> None:
        await self._etcd.call_any_member("lease check", self._check_leases, timeout)

    async def _check_leases(self, endpoint: str, timeout: float) -> None:
        async def read_raft_term() -> int:
            reply = await call(endpoint, "kv/txn", {"success": [BARRIER]}, TransactionReply, timeout)
            return reply.header.raft_term

        async def read_expiry_time(lease_id: str) -> float:
            if (expires_at := self._expiry_times.get(lease_id, started_at)) > started_at:
                return expires_at
            lease = await call(endpoint, "lease/timetolive", {"ID": lease_id}, Lease, timeout)
            return started_at + lease.remaining_seconds

        async def revoke_lease(lease_id: str) -> None:
            with contextlib.suppress(LeaseNotFoundError):
                await call(endpoint, "lease/revoke", {"ID": lease_id}, dict, timeout)

        call, started_at = self._etcd.call_endpoint, time.monotonic()
        # A member lists only the leases that it has applied.
        raft_term = await read_raft_term()
        lease_ids = [lease.lease_id for lease in (await call(endpoint, "lease/leases", {}, _LeaseList, timeout)).leases]
        expiry_times: dict[str, float] = {}
        if raft_term == self.raft_term:
            expiry_times = dict(zip(lease_ids, await asyncio.gather(*map(read_expiry_time, lease_ids)), strict=True))
            if expiry_times != self._expiry_times and await read_raft_term() != raft_term:
                expiry_times = {}
        await asyncio.gather(*(revoke_lease(key) for key in lease_ids if expiry_times.get(key, 0) <= started_at))
        self.raft_term, self._expiry_times = raft_term, expiry_times
