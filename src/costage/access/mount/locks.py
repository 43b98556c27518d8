"""`flock` and `fcntl` locks by path. The kernel's own apply to one inode, and each version and task has its own."""

import contextlib
import errno
import fcntl
import math
import threading
import time
from collections.abc import Iterator
from typing import NamedTuple

from costage.access.mount import abi
from costage.access.mount.channel import FuseRequest
from costage.access.mount.nodes import Node
from costage.client.session import current_caller_check

_RELEASE_TIMEOUT = 0.5
"""`close` returns before its RELEASE is handled, so a non-blocking request waits this long for a conflict to end."""
_INTERRUPT_POLL_INTERVAL = 0.05


class FileLock(NamedTuple):
    node: Node
    handle_id: int
    owner_id: int
    first_offset: int
    last_offset: int
    lock_type: int
    process_id: int
    is_flock: bool

    def overlaps(self, other: "FileLock") -> bool:
        has_same_path = self.node.path == other.node.path and not (self.node.is_unlinked or other.node.is_unlinked)
        has_common_bytes = self.first_offset <= other.last_offset and other.first_offset <= self.last_offset
        return (has_same_path or self.node is other.node) and has_common_bytes and self.is_flock == other.is_flock


def decode_lock(request: FuseRequest, node: Node) -> FileLock:
    return FileLock(node, *abi.LOCK_IN.unpack_from(request.body))


class LockTable:
    """Thread-safe."""

    def __init__(self) -> None:
        self._has_changed = threading.Condition()
        self._locks: list[FileLock] = []
        self._blocked_locks: list[FileLock] = []
        """The blocking `fcntl` requests that wait. Linux detects no deadlock between `flock` locks either."""

    def _iterate_conflicts(self, lock: FileLock) -> Iterator[FileLock]:
        for other in self._locks if lock.lock_type != fcntl.F_UNLCK else ():
            is_exclusive = fcntl.F_WRLCK in (lock.lock_type, other.lock_type)
            if is_exclusive and other.owner_id != lock.owner_id and other.overlaps(lock):
                yield other

    def find_conflict(self, lock: FileLock) -> FileLock | None:
        with self._has_changed:
            return next(self._iterate_conflicts(lock), None)

    def has_lock(self, handle_id: int) -> bool:
        with self._has_changed:
            return any(each.handle_id == handle_id for each in self._locks)

    def has_exclusive_lock(self, handle_id: int) -> bool:
        with self._has_changed:
            return any(each.handle_id == handle_id and each.lock_type == fcntl.F_WRLCK for each in self._locks)

    def _would_deadlock(self, lock: FileLock) -> bool:
        """Return whether a holder of a conflicting lock waits, directly or not, for the owner of `lock`."""
        requests, owner_ids = [lock], set[int]()
        for request in requests:
            new_ids = {other.owner_id for other in self._iterate_conflicts(request)} - owner_ids
            owner_ids |= new_ids
            requests += [each for each in self._blocked_locks if each.owner_id in new_ids]
        return lock.owner_id in owner_ids

    def set_lock(self, lock: FileLock, *, is_blocking: bool) -> None:
        deadline = math.inf if is_blocking else time.monotonic() + _RELEASE_TIMEOUT
        with self._has_changed, contextlib.ExitStack() as stack:
            if lock.is_flock:
                self._remove_range(lock)  # Otherwise two upgrades of shared locks would deadlock.
            elif is_blocking:
                if self._would_deadlock(lock):
                    raise OSError(errno.EDEADLK, f"the lock on {lock.node.path} would cause a deadlock")
                self._blocked_locks.append(lock)
                stack.callback(self._blocked_locks.remove, lock)
            while other := self.find_conflict(lock):
                if time.monotonic() > deadline:
                    raise OSError(errno.EAGAIN, f"process {other.process_id} has locked {lock.node.path}")
                current_caller_check.get()(False)
                self._has_changed.wait(_INTERRUPT_POLL_INTERVAL)
            self._remove_range(lock)
            if lock.lock_type != fcntl.F_UNLCK:
                self._locks.append(lock)

    def release_locks(self, node: Node, *, handle_id: int | None = None, owner_id: int | None = None) -> None:
        with self._has_changed:
            self._locks = [
                each
                for each in self._locks
                if each.node is not node or (each.handle_id != handle_id and each.owner_id != owner_id)
            ]
            self._has_changed.notify_all()

    def _remove_range(self, lock: FileLock) -> None:
        remaining_locks = []
        for other in self._locks:
            if other.owner_id == lock.owner_id and other.overlaps(lock):
                remaining_locks.append(other._replace(last_offset=lock.first_offset - 1))
                remaining_locks.append(other._replace(first_offset=lock.last_offset + 1))
            else:
                remaining_locks.append(other)
        self._locks = [each for each in remaining_locks if each.first_offset <= each.last_offset]
        self._has_changed.notify_all()
