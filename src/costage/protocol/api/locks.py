"""The leases through which the file locks of one mount exclude those of other mounts."""

from collections.abc import Callable, Collection, Iterable

import msgspec

LOCK_LEASE_DURATION = 15.0
"""Covers a renewal that fails over to another agent."""
LOCK_RENEWAL_INTERVAL = 2.0
MAX_MOUNT_LOCK_COUNT = 10_000


class PathLock(msgspec.Struct, frozen=True, array_like=True):
    path: str
    owner_id: int
    """Unique among mounts, because the kernel encrypts it with a random key for each."""
    first_offset: int
    last_offset: int
    is_exclusive: bool
    is_flock: bool

    def conflicts_with(self, other: "PathLock") -> bool:
        return (
            (self.path, self.is_flock) == (other.path, other.is_flock)
            and self.owner_id != other.owner_id
            and (self.is_exclusive or other.is_exclusive)
            and max(self.first_offset, other.first_offset) <= min(self.last_offset, other.last_offset)
        )


class LockReply(msgspec.Struct, frozen=True):
    is_granted: bool = False
    conflict: PathLock | None = None
    """A refusal without a conflict means that the broker cannot decide yet."""
    is_deadlock: bool = False
    content_id: int | None = None
    """The latest version of the granted lock's path, if it has one."""
    lost_paths: tuple[str, ...] = ()
    """The paths of the `held_locks` that another mount has acquired since their lease expired."""


def has_wait_cycle(
    owner_id: int, blocker_ids: Iterable[int], list_blocker_ids: Callable[[int], Collection[int]]
) -> bool:
    """Return whether one of the owners `blocker_ids` waits, directly or not, for `owner_id`."""
    pending_ids, visited_ids = set(blocker_ids), set[int]()
    while pending_ids:
        visited_ids.add(blocker_id := pending_ids.pop())
        pending_ids |= set(list_blocker_ids(blocker_id)) - visited_ids
    return owner_id in visited_ids
