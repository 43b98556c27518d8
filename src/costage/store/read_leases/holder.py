"""An agent's side: asks for leases on the scopes of recent lookups, and knows which applied changes are not visible."""

import math
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

from costage.protocol.api.read_lease_api import CLOCK_RATE_MARGIN, READ_LEASE_DURATION, ReadLease, RenewReadLease
from costage.protocol.api.store_api import Position, find_latest
from costage.store.read_leases.scopes import has_overlap

RENEWAL_INTERVAL = 0.25
WATCH_TIME = 10.0
"""How long after a scope's last lookup its lease is renewed."""
MAX_SCOPE_COUNT = 256


class AppliedChanges(NamedTuple):
    position: Position
    paths: Collection[str]
    visible_time: float
    """By then, every lease that was granted before the changes has ended, even if no broker says so."""


class _Lease(NamedTuple):
    scopes: Collection[str]
    required_position: Position
    expiry_time: float


class ReadLeaseHolder:
    """All times are of a monotonic clock that also advances while the machine is suspended."""

    def __init__(self, holder_id: int, now: float, position: Position) -> None:
        self._holder_id = holder_id
        self._position = self._sent_position = position
        self._visible_position = Position()
        self._changes: deque[AppliedChanges] = deque()
        self._lookup_times: dict[str, float] = {}
        self._leases: list[_Lease] = []
        """A renewal may require a delta that has not arrived, so the earlier leases stay."""
        self._has_new_scope = False
        self._sent_at = self._confirmation_end_time = -math.inf
        self.record_changes(now, position, ["/"])

    def record_changes(self, now: float, position: Position, paths: Collection[str]) -> None:
        """Call this after the state has changed, before it answers a lookup."""
        self._position = position
        if paths:
            self._changes.append(AppliedChanges(position, paths, now + READ_LEASE_DURATION * CLOCK_RATE_MARGIN))
        while self._changes and self.is_visible(now, self._changes[0]):
            self._changes.popleft()

    def watch_scopes(self, now: float, scopes: Collection[str]) -> None:
        for scope in scopes:
            if scope in self._lookup_times or len(self._lookup_times) < MAX_SCOPE_COUNT:
                self._has_new_scope |= scope not in self._lookup_times
                self._lookup_times[scope] = now

    def has_lease(self, now: float, scopes: Collection[str]) -> bool:
        """Return whether the state has every change of `scopes` that anybody can know of."""
        epoch, sequence = self._position.epoch, self._position.sequence
        return any(
            now < expiry_time and required.epoch == epoch and required.sequence <= sequence
            for leased_scopes, required, expiry_time in self._leases
            if all(scope in leased_scopes for scope in scopes)
        )

    def find_invisible_changes(self, paths: Collection[str]) -> AppliedChanges | None:
        """Return the latest changes that an answer about `paths` may reveal. It must wait for `is_visible`."""
        return next((each for each in reversed(self._changes) if has_overlap(each.paths, paths)), None)

    def is_visible(self, now: float, changes: AppliedChanges) -> bool:
        return now >= changes.visible_time or not self._visible_position.precedes(changes.position)

    def get_renewal_time(self, now: float) -> float:
        """Return when `take_request` is next due, unless an event comes first."""
        if not (self._lookup_times or now < self._confirmation_end_time):
            return math.inf
        is_urgent = self._has_new_scope or self._position != self._sent_position
        return now if is_urgent else self._sent_at + RENEWAL_INTERVAL

    def take_request(self, now: float) -> RenewReadLease:
        self._lookup_times = {scope: time for scope, time in self._lookup_times.items() if now < time + WATCH_TIME}
        if self._lookup_times:
            self._confirmation_end_time = now + 2 * READ_LEASE_DURATION
        self._sent_at, self._sent_position, self._has_new_scope = now, self._position, False
        return RenewReadLease(self._holder_id, self._position, tuple(self._lookup_times))

    def handle_reply(self, now: float, sent_at: float, request: RenewReadLease, reply: ReadLease) -> None:
        self._visible_position = find_latest([self._visible_position, reply.visible_position])
        lease = _Lease(frozenset(request.scopes), reply.required_position, sent_at + reply.duration)
        self._leases = [each for each in (lease, *self._leases) if now < each.expiry_time]
