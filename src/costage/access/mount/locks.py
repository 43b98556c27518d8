"""`flock` and `fcntl` locks by path. The kernel's own apply to one inode, and each version and task has its own.

A lock on an output also needs the grant of the broker, which knows those of the other mounts.
"""

import contextlib
import errno
import fcntl
import math
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from costage.access.mount import abi
from costage.access.mount.channel import FuseRequest
from costage.access.mount.lock_lease import INTERRUPT_POLL_INTERVAL, LockLease
from costage.access.mount.nodes import Node
from costage.client.session import Session, current_caller_check
from costage.model.paths import is_output_path
from costage.protocol.api.locks import LockReply, PathLock, has_wait_cycle

_RELEASE_TIMEOUT = 0.5
"""`close` returns before its RELEASE is handled, so a non-blocking request waits this long for a conflict to end."""
_MAX_RETRY_DELAY = 1.0
_CLOSE_TIMEOUT = 10.0
"""Programs unlock a file before the `close` that saves their update. After this long, the mount saves it itself."""
_MAX_OFFSET = 2**63 - 1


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

    def build_path_lock(self) -> PathLock:
        is_exclusive, is_flock = self.lock_type == fcntl.F_WRLCK, bool(self.is_flock)
        return PathLock(self.node.path, self.owner_id, self.first_offset, self.last_offset, is_exclusive, is_flock)

    def has_unsaved_update(self) -> bool:
        spool = self.node.spool
        return self.lock_type == fcntl.F_WRLCK and self.node.is_being_written and bool(spool and spool.is_update)


def decode_lock(request: FuseRequest, node: Node) -> FileLock:
    return FileLock(node, *abi.LOCK_IN.unpack_from(request.body))


def _build_deadlock_error(lock: FileLock) -> OSError:
    return OSError(errno.EDEADLK, f"the lock on {lock.node.path} would cause a deadlock")


class LockTable:
    """Thread-safe."""

    def __init__(
        self, session: Session, is_job_input: Callable[[str], bool], save_update: Callable[[Node], bool]
    ) -> None:
        """`save_update` returns False if the node's save has failed, and may still succeed."""
        self._save_update = save_update
        self._is_job_input = is_job_input
        self._has_changed = threading.Condition()
        self._locks: list[FileLock] = []
        self._blocked_locks: list[FileLock] = []
        """The blocking `fcntl` requests that wait. Linux detects no deadlock between `flock` locks either."""
        self._close_deadlines: dict[FileLock, float] = {}
        """The released locks with an unsaved update. They still exclude those who cannot see it."""
        self._monitored_nodes: set[Node] = set()
        self.lease = LockLease(session, self._list_leased_locks)

    def _needs_lease(self, lock: FileLock) -> bool:
        """Nobody can change an archive file or a job's input, so their readers need not wait out an outage."""
        node = lock.node
        is_mutable = is_output_path(node.path) and not self._is_job_input(node.path)
        return not node.is_unlinked and (is_mutable or node.entry.is_directory or lock.lock_type == fcntl.F_WRLCK)

    def _list_retained_locks(self) -> list[FileLock]:
        self._close_deadlines = {
            lock: each for lock, each in self._close_deadlines.items() if lock.has_unsaved_update()
        }
        return list(self._close_deadlines)

    def _retain_lock(self, lock: FileLock) -> None:
        self._close_deadlines[lock] = time.monotonic() + _CLOSE_TIMEOUT
        if lock.node not in self._monitored_nodes:
            self._monitored_nodes.add(lock.node)
            threading.Thread(target=self._release_after_save, args=[lock.node], daemon=True).start()

    def _release_after_save(self, node: Node) -> None:
        while True:
            with self._has_changed:
                locks = [lock for lock in self._list_retained_locks() if lock.node is node]
                if not locks:
                    self._monitored_nodes.remove(node)
                    return self.lease.request_renewal()
                deadline = max(self._close_deadlines[lock] for lock in locks)
                is_locked = any(lock.node is node and lock.lock_type == fcntl.F_WRLCK for lock in self._locks)
            if is_locked or time.monotonic() < deadline:
                time.sleep(_MAX_RETRY_DELAY)
                continue
            if not self._save_update(node):
                time.sleep(_CLOSE_TIMEOUT)
                continue
            with self._has_changed:
                for lock in locks:
                    if self._close_deadlines.get(lock, math.inf) <= deadline:
                        del self._close_deadlines[lock]

    def _list_leased_locks(self) -> tuple[list[PathLock], list[PathLock]]:
        with self._has_changed:
            held_locks, blocked_locks = (
                [lock.build_path_lock() for lock in locks if self._needs_lease(lock)]
                for locks in ([*self._locks, *self._list_retained_locks()], self._blocked_locks)
            )
            return held_locks, blocked_locks

    def _iterate_conflicts(self, lock: FileLock) -> Iterator[FileLock]:
        # A reader of the same task moves to the spool that has the update.
        retained_locks = [
            other
            for other in self._list_retained_locks()
            if other.node.spool is not lock.node.spool
            and (lock.node.has_writers or other.node.task_index != lock.node.task_index)
        ]
        for other in self._locks + retained_locks if lock.lock_type != fcntl.F_UNLCK else ():
            is_exclusive = fcntl.F_WRLCK in (lock.lock_type, other.lock_type)
            if is_exclusive and other.owner_id != lock.owner_id and other.overlaps(lock):
                yield other

    def find_conflict(self, lock: FileLock) -> FileLock | None:
        """Another mount's lock has the process id 0."""
        with self._has_changed:
            if (conflict := next(self._iterate_conflicts(lock), None)) or not self._needs_lease(lock):
                return conflict
        while True:
            with self.lease.serialize_requests():
                reply = self.lease.send_update(lock.build_path_lock(), is_query=True)
            if reply.is_granted:
                return None
            if other := reply.conflict:
                lock_type = fcntl.F_WRLCK if other.is_exclusive else fcntl.F_RDLCK
                return FileLock(
                    lock.node, 0, other.owner_id, other.first_offset, other.last_offset, lock_type, 0, False
                )
            current_caller_check.get()(False)
            time.sleep(_MAX_RETRY_DELAY)

    def is_being_updated(self, path: str) -> bool:
        """Return whether the holder of a lock, on any mount, may be about to complete `path`."""
        with self._has_changed:
            locks = self._locks + self._list_retained_locks()
            if any(lock.node.path == path and lock.has_unsaved_update() for lock in locks):
                return True
        with self.lease.serialize_requests():
            queries = (PathLock(path, 0, 0, _MAX_OFFSET, False, is_flock) for is_flock in (False, True))
            return any(self.lease.send_update(query, is_query=True).conflict for query in queries)

    def list_record_locks(self, path: str) -> list[FileLock]:
        with self._has_changed:
            return [each for each in self._locks if each.node.path == path and not each.is_flock]

    def has_lock(self, handle_id: int) -> bool:
        with self._has_changed:
            return any(each.handle_id == handle_id for each in self._locks)

    def has_exclusive_lock(self, handle_id: int) -> bool:
        with self._has_changed:
            return any(each.handle_id == handle_id and each.lock_type == fcntl.F_WRLCK for each in self._locks)

    def _would_deadlock(self, lock: FileLock) -> bool:
        """Return whether a holder of a conflicting lock waits, directly or not, for the owner of `lock`."""

        def list_blocker_ids(owner_id: int) -> list[int]:
            requests = [each for each in self._blocked_locks if each.owner_id == owner_id]
            return [other.owner_id for request in requests for other in self._iterate_conflicts(request)]

        blocker_ids = (other.owner_id for other in self._iterate_conflicts(lock))
        return has_wait_cycle(lock.owner_id, blocker_ids, list_blocker_ids)

    def set_lock(self, lock: FileLock, *, is_blocking: bool, timeout: float = _RELEASE_TIMEOUT) -> int | None:
        """Return the content id that the path had when the broker granted the lock, if any."""
        with contextlib.ExitStack() as stack:
            with self._has_changed:
                # Two upgrades of shared `flock` locks would deadlock if they kept those.
                if lock.is_flock or lock.lock_type == fcntl.F_UNLCK:
                    self._remove_range(lock)
                elif is_blocking:
                    if self._would_deadlock(lock):
                        raise _build_deadlock_error(lock)
                    self._blocked_locks.append(lock)
                    stack.callback(self._remove_blocked_lock, lock)
            if lock.lock_type == fcntl.F_UNLCK:
                return None
            return self._acquire_lock(lock, math.inf if is_blocking else timeout)

    def _remove_blocked_lock(self, lock: FileLock) -> None:
        with self._has_changed:
            self._blocked_locks.remove(lock)
            if lock not in self._locks:
                self.lease.request_renewal()

    def _acquire_lock(self, lock: FileLock, timeout: float) -> int | None:
        started_at, deadline = time.monotonic(), math.inf
        while not (reply := self._try_lock(lock)).is_granted:
            if reply.is_deadlock:
                raise _build_deadlock_error(lock)
            now = time.monotonic()
            if reply.conflict and now > (deadline := min(deadline, now + timeout)):
                raise OSError(errno.EAGAIN, f"another process has locked {lock.node.path}")
            current_caller_check.get()(False)
            with self._has_changed:
                delay = 0.0 if any(self._iterate_conflicts(lock)) else min((now - started_at) / 8, _MAX_RETRY_DELAY)
                self._has_changed.wait(max(delay, INTERRUPT_POLL_INTERVAL))
        return reply.content_id

    def _try_lock(self, lock: FileLock) -> LockReply:
        reply = LockReply(is_granted=True)
        with contextlib.ExitStack() as stack:
            with self._has_changed:
                conflict = next(self._iterate_conflicts(lock), None)
            if not conflict and self._needs_lease(lock):
                stack.enter_context(self.lease.serialize_requests())
                reply = self.lease.send_update(lock.build_path_lock())
            with self._has_changed:
                if conflict := conflict or next(self._iterate_conflicts(lock), None):
                    return LockReply(conflict=conflict.build_path_lock())
                if reply.is_granted:
                    current_caller_check.get()(False)  # A killed caller's handle may be released already.
                    self._remove_range(lock)
                    self._locks.append(lock)
        return reply

    def release_locks(self, node: Node, *, handle_id: int | None = None, owner_id: int | None = None) -> None:
        with self._has_changed:
            for lock in [each for each in self._locks if each.node is node]:
                if lock.handle_id == handle_id or lock.owner_id == owner_id:
                    self._remove_range(lock)
            if any(each.node is node for each in self._close_deadlines):
                self.lease.request_renewal()

    def _remove_range(self, lock: FileLock) -> None:
        remaining_locks = []
        for other in self._locks:
            if other.owner_id == lock.owner_id and other.overlaps(lock):
                remaining_locks.append(other._replace(last_offset=lock.first_offset - 1))
                remaining_locks.append(other._replace(first_offset=lock.last_offset + 1))
                if other.has_unsaved_update() and self._needs_lease(other):
                    self._retain_lock(other)
                self.lease.request_renewal()
            else:
                remaining_locks.append(other)
        self._locks = [each for each in remaining_locks if each.first_offset <= each.last_offset]
        self._has_changed.notify_all()
