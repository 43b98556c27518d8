"""Extends `flock` on a directory to other mounts.

The kernel grants such a lock itself and sends no request. The mount finds it in /proc when its holder first searches an
output directory, and delays that request until the broker has granted the lock too.
"""

import contextlib
import errno
import fcntl
import logging
import re
import secrets
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from costage.access.mount.critical_sections import CriticalSections
from costage.access.mount.locks import FileLock, LockTable
from costage.access.mount.nodes import Node
from costage.access.mount.processes import get_process_id, list_ancestors
from costage.model.linux import get_cached_file_identity
from costage.model.processes import list_process_directory, read_process_file, read_process_link

_FLOCK_PATTERN = re.compile(rb"^lock:.* FLOCK +ADVISORY +(READ|WRITE) ", re.MULTILINE)
_UNLOCK_POLL_INTERVAL = 0.2
_GRANT_TIMEOUT = 120.0
"""The holder may have used LOCK_NB, so its wait must end."""

_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _HeldLock:
    lock: FileLock
    handle_ids: set[int]
    """The open handles that may have the lock."""
    descriptor: tuple[int, str]
    """The process id and the descriptor number where it was last found."""
    is_granted: bool = False
    has_timed_out: bool = False
    request_lock: threading.Lock = field(default_factory=threading.Lock)


class DirectoryLocks:
    """Thread-safe."""

    def __init__(self, locks: LockTable, sections: CriticalSections) -> None:
        self.device_id = 0
        self._locks = locks
        self._sections = sections
        self._state_lock = threading.RLock()
        self._handles: dict[int, tuple[Node, int]] = {}
        """The node and the opener's process id of each open directory."""
        self._held_locks: list[_HeldLock] = []

    def record_open(self, handle_id: int, node: Node, thread_id: int) -> None:
        self._handles[handle_id] = node, get_process_id(thread_id)

    def record_release(self, handle_id: int) -> None:
        with self._state_lock:
            self._handles.pop(handle_id, None)
            for held in [each for each in self._held_locks if handle_id in each.handle_ids]:
                held.handle_ids.remove(handle_id)
                if not (held.handle_ids and _read_lock_type(*held.descriptor) == held.lock.lock_type):
                    self._release_lock(held)

    def acquire_leases(self, thread_id: int) -> None:
        """Return once no other mount has a lock that conflicts with one of the thread's process or its ancestors."""
        if not (handles := self._handles.copy()):
            return
        opener_ids = {opener_id for _, opener_id in handles.values()}
        process_ids = [thread_id if thread_id in opener_ids else get_process_id(thread_id)]
        if opener_ids != set(process_ids):
            process_ids += list_ancestors(thread_id)
        # The descriptor of an opener that has exited may be in any process.
        handles = {
            key: (node, opener_id)
            for key, (node, opener_id) in handles.items()
            if opener_id in process_ids or not read_process_link(opener_id, "exe")
        }
        indexes = [process_ids.index(each) if each in process_ids else len(process_ids) for _, each in handles.values()]
        for process_id in process_ids[: max(indexes, default=-1) + 1]:
            for number, inode_number, lock_type in self._iterate_locks(process_id):
                nodes = {key: node for key, (node, _) in handles.items() if node.inode_number == inode_number}
                if held := self._record_lock(nodes, (process_id, number), lock_type):
                    self._wait_for_grant(held, process_id)

    def _iterate_locks(self, process_id: int) -> Iterator[tuple[str, int, int]]:
        """Yield the descriptor number, the inode number and the type of each `flock` lock on the mount."""
        for number in list_process_directory(process_id, "fdinfo"):
            lock_type = _read_lock_type(process_id, number)
            if lock_type != fcntl.F_UNLCK and (inode_number := self._read_inode_number(process_id, number)):
                yield number, inode_number, lock_type

    def _read_inode_number(self, process_id: int, number: str) -> int | None:
        with contextlib.suppress(OSError):
            device_id, inode_number = get_cached_file_identity(f"/proc/{process_id}/fd/{number}")
            if device_id == self.device_id:
                return inode_number
        return None

    def _record_lock(self, nodes: dict[int, Node], descriptor: tuple[int, str], lock_type: int) -> _HeldLock | None:
        with self._state_lock:
            if not (handle_ids := nodes.keys() & self._handles.keys()):
                return None
            for held in [each for each in self._held_locks if each.handle_ids & handle_ids]:
                if held.lock.lock_type == lock_type:
                    held.descriptor = descriptor
                    held.handle_ids |= handle_ids
                    return held
                self._release_lock(held)
            owner_id = secrets.randbits(63)
            lock = FileLock(nodes[min(handle_ids)], owner_id, owner_id, 0, 0, lock_type, descriptor[0], is_flock=True)
            self._held_locks.append(held := _HeldLock(lock, handle_ids, descriptor))
            threading.Thread(target=self._poll_for_unlock, args=[held], daemon=True).start()
            return held

    def _wait_for_grant(self, held: _HeldLock, process_id: int) -> None:
        with held.request_lock:
            if not (held.is_granted or held.has_timed_out):
                try:
                    self._locks.set_lock(held.lock, is_blocking=False, timeout=_GRANT_TIMEOUT)
                    held.is_granted = True
                except BlockingIOError:
                    _logger.error("costage: another mount has locked %s for %g s", held.lock.node.path, _GRANT_TIMEOUT)
                    held.has_timed_out = True  # Final: the holder may take the failed lookup for an absent file.
        if held.has_timed_out:
            raise OSError(errno.ENOLCK, f"another mount has locked {held.lock.node.path}")
        with self._state_lock:
            self._sections.add_holder(held.lock.handle_id, process_id)
            if held not in self._held_locks:
                self._release_lock(held)

    def _poll_for_unlock(self, held: _HeldLock) -> None:
        """The lock of a closed descriptor may live on in a child process, so `record_release` decides that case."""
        while held in self._held_locks:
            time.sleep(_UNLOCK_POLL_INTERVAL)
            with self._state_lock:
                is_unlocked = _read_lock_type(*held.descriptor) != held.lock.lock_type
                if is_unlocked and self._read_inode_number(*held.descriptor) == held.lock.node.inode_number:
                    self._release_lock(held)

    def _release_lock(self, held: _HeldLock) -> None:
        self._held_locks = [each for each in self._held_locks if each is not held]
        self._locks.release_locks(held.lock.node, handle_id=held.lock.handle_id)
        self._sections.end_section(held.lock.handle_id)


def _read_lock_type(process_id: int, number: str) -> int:
    if match := _FLOCK_PATTERN.search(read_process_file(process_id, f"fdinfo/{number}")):
        return fcntl.F_WRLCK if match[1] == b"WRITE" else fcntl.F_RDLCK
    return fcntl.F_UNLCK
