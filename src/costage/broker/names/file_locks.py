"""The file locks of all mounts. They are leases in memory, which the mounts' renewals restore after a failover."""

from collections import defaultdict
from typing import NamedTuple

from costage.model.errors import QuotaExceededError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.protocol.api.locks import (
    LOCK_LEASE_DURATION,
    MAX_MOUNT_LOCK_COUNT,
    LockReply,
    PathLock,
    has_wait_cycle,
)
from costage.protocol.api.user_api import UpdateLocks
from costage.store.names.namespace import Namespace


class _Lease(NamedTuple):
    sequence: int
    expires_at: float
    held_locks: set[PathLock]
    blocked_locks: list[PathLock]


class _UserLocks:
    def __init__(self) -> None:
        self.leases: dict[int, _Lease] = {}
        """By mount id, in the order of expiry."""
        self._locks_by_path: dict[str, dict[PathLock, int]] = {}
        """The values map each lock to its mount id."""

    def list_conflicts(self, lock: PathLock, ignored_mount_id: int | None = None) -> list[PathLock]:
        locks = self._locks_by_path.get(lock.path, {})
        return [
            other for other, mount_id in locks.items() if mount_id != ignored_mount_id and lock.conflicts_with(other)
        ]

    def add_lock(self, mount_id: int, lock: PathLock) -> None:
        if self._locks_by_path.setdefault(lock.path, {}).setdefault(lock, mount_id) == mount_id:
            self.leases[mount_id].held_locks.add(lock)

    def remove_locks(self, locks: set[PathLock]) -> None:
        for lock in locks:
            del self._locks_by_path[lock.path][lock]
            if not self._locks_by_path[lock.path]:
                del self._locks_by_path[lock.path]

    def would_deadlock(self, lock: PathLock) -> bool:
        blocked_locks = defaultdict(list)
        for lease in self.leases.values():
            for each in lease.blocked_locks:
                blocked_locks[each.owner_id].append(each)
        return has_wait_cycle(
            lock.owner_id,
            (other.owner_id for other in self.list_conflicts(lock)),
            lambda owner_id: [
                other.owner_id for each in blocked_locks[owner_id] for other in self.list_conflicts(each)
            ],
        )


class FileLocks:
    """Each user's locks are separate, so that the reader of a shared output cannot block its owner."""

    def __init__(self, namespace: Namespace, now: float, *, is_new_cluster: bool) -> None:
        self._namespace = namespace
        self._grace_period_end = now if is_new_cluster else now + LOCK_LEASE_DURATION
        self._users: dict[str, _UserLocks] = defaultdict(_UserLocks)

    def handle_tick(self, now: float) -> None:
        for user, table in list(self._users.items()):
            while table.leases and table.leases[mount_id := next(iter(table.leases))].expires_at < now:
                table.remove_locks(table.leases.pop(mount_id).held_locks)
            if not table.leases:
                del self._users[user]

    def update_locks(self, now: float, identity: Identity, request: UpdateLocks) -> LockReply:
        table, lock = self._users[identity.user], request.requested_lock
        if (count := max(len(request.held_locks) + bool(lock), len(request.blocked_locks))) > MAX_MOUNT_LOCK_COUNT:
            raise QuotaExceededError(f"the mount would have {count} locks; the limit is {MAX_MOUNT_LOCK_COUNT}")
        if (lease := table.leases.get(request.mount_id)) and request.sequence < lease.sequence:
            return LockReply()
        lost_paths = self._renew_lease(now, identity, request, lease.held_locks if lease else set())
        if lock is None:
            return LockReply(lost_paths=lost_paths)
        identity.require_stat(normalize_path(lock.path))
        if conflicts := table.list_conflicts(lock, request.mount_id):
            is_deadlock = lock in request.blocked_locks and table.would_deadlock(lock)
            if is_deadlock:  # Only one request of the cycle fails.
                table.leases[request.mount_id].blocked_locks.remove(lock)
            return LockReply(conflict=conflicts[0], is_deadlock=is_deadlock, lost_paths=lost_paths)
        if now < self._grace_period_end:
            return LockReply(lost_paths=lost_paths)
        output = self._namespace.get_output(lock.path)
        if not request.is_query:
            table.add_lock(request.mount_id, lock)
        return LockReply(is_granted=True, content_id=output.content_id if output else None, lost_paths=lost_paths)

    def _renew_lease(
        self, now: float, identity: Identity, request: UpdateLocks, previous_locks: set[PathLock]
    ) -> tuple[str, ...]:
        """Return the paths of the locks that cannot be reclaimed."""
        table, held_locks, lost_paths = self._users[identity.user], set(request.held_locks), set()
        table.remove_locks(previous_locks - held_locks)
        table.leases.pop(request.mount_id, None)
        table.leases[request.mount_id] = _Lease(
            request.sequence, now + LOCK_LEASE_DURATION, previous_locks & held_locks, list(request.blocked_locks)
        )
        for lock in held_locks - previous_locks:
            if identity.can_stat(lock.path) and not table.list_conflicts(lock, request.mount_id):
                table.add_lock(request.mount_id, lock)
            else:
                lost_paths.add(lock.path)
        return tuple(sorted(lost_paths))
