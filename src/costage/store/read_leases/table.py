"""The broker's side: grants leases, and tells when a delta is visible."""

import math
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from costage.protocol.api.read_lease_api import CLOCK_RATE_MARGIN, READ_LEASE_DURATION, ReadLease, RenewReadLease
from costage.protocol.api.store_api import Position
from costage.store.read_leases.scopes import has_overlap

MAX_CONFIRMATION_DELAY = 0.25
"""A holder that confirms a delta later than this after its commit is slow, and gets no lease."""
MIN_SUSPENSION_TIME = 5.0
"""A slow holder gets leases again once it confirms a delta in time, but not within this time of a late one."""
_HOLDER_RETENTION = 3600.0


@dataclass(eq=False)
class _Holder:
    applied_sequence: int = 0
    renewed_at: float = -math.inf
    late_at: float | None = None
    """When a slow holder was last late."""
    expiry_times: dict[str, float] = field(default_factory=dict)
    """By scope."""


@dataclass
class _Delta:
    sequence: int
    scopes: Collection[str]
    expiry_times: dict[_Holder, float]
    """Of the leases on `scopes` that do not require the delta."""

    def get_visible_time(self) -> float:
        times = (time for holder, time in self.expiry_times.items() if holder.applied_sequence < self.sequence)
        return max(times, default=-math.inf)


class ReadLeaseTable:
    """Serves one term. All times are monotonic."""

    def __init__(self, head: Position, earlier_heartbeat_time: float) -> None:
        """`head` is the term's first delta. No earlier leader sent a successful heartbeat after the given time."""
        self._epoch = head.epoch
        self._required_sequence = self._sent_sequence = self._overdue_sequence = head.sequence
        self._holders: dict[int, _Holder] = {}
        self._invisible_deltas: deque[_Delta] = deque()
        self._recent_commits: deque[tuple[int, float]] = deque()
        """The sequence and the commit time of each delta after `_overdue_sequence`."""
        self.record_other_leader(earlier_heartbeat_time)

    def record_other_leader(self, heartbeat_time: float) -> None:
        self._earlier_expiry_time = heartbeat_time + READ_LEASE_DURATION * CLOCK_RATE_MARGIN

    def begin_commit(self, now: float, sequence: int, scopes: Collection[str]) -> None:
        """Call this before the delta is sent, since agents may apply it before the broker learns of its commit."""
        self._sent_sequence = sequence
        if not scopes:
            return
        self._required_sequence = sequence
        expiry_times = {
            holder: max(times)
            for holder in self._holders.values()
            if (
                times := [
                    time for key, time in holder.expiry_times.items() if time > now and has_overlap(scopes, [key])
                ]
            )
        }
        if expiry_times:
            self._invisible_deltas.append(_Delta(sequence, scopes, expiry_times))

    def finish_commit(self, now: float) -> None:
        self._recent_commits.append((self._sent_sequence, now))
        self._discard_expired(now)
        self._holders = {key: each for key, each in self._holders.items() if now < each.renewed_at + _HOLDER_RETENTION}

    def _discard_expired(self, now: float) -> None:
        while self._recent_commits and self._recent_commits[0][1] + MAX_CONFIRMATION_DELAY < now:
            self._overdue_sequence, _ = self._recent_commits.popleft()
        while self._invisible_deltas and self._invisible_deltas[0].get_visible_time() <= now:
            delta = self._invisible_deltas.popleft()
            for holder in delta.expiry_times:
                if holder.applied_sequence < delta.sequence <= self._overdue_sequence:
                    holder.late_at = now

    def renew_lease(self, now: float, heartbeat_time: float, request: RenewReadLease) -> ReadLease:
        """`heartbeat_time` is the send time of this broker's latest successful heartbeat."""
        self._discard_expired(now)
        holder = self._holders.setdefault(request.holder_id, _Holder())
        self._record_confirmation(now, holder, request.applied_position)
        self._discard_expired(now)
        expiry_time = heartbeat_time + READ_LEASE_DURATION if holder.late_at is None else now
        if expiry_time > now:
            holder.expiry_times |= dict.fromkeys(request.scopes, expiry_time)
        duration = max(0.0, expiry_time - now) / CLOCK_RATE_MARGIN
        return ReadLease(duration, Position(self._epoch, self._required_sequence), self._get_visible_position(now))

    def _record_confirmation(self, now: float, holder: _Holder, position: Position) -> None:
        sequence = max(holder.applied_sequence, position.sequence if position.epoch == self._epoch else 0)
        holder.expiry_times = {scope: time for scope, time in holder.expiry_times.items() if time > now}
        # A holder confirms every delta while it has a lease or asks for one.
        is_watching = bool(holder.expiry_times) or holder.late_at is not None
        if (holder.applied_sequence if is_watching else sequence) < self._overdue_sequence:
            holder.late_at = now
        elif sequence > self._overdue_sequence and holder.late_at is not None:
            holder.late_at = None if now >= holder.late_at + MIN_SUSPENSION_TIME else holder.late_at
        holder.applied_sequence, holder.renewed_at = sequence, now

    def _get_visible_position(self, now: float) -> Position:
        if now < self._earlier_expiry_time:
            return Position()
        deltas = self._invisible_deltas
        return Position(self._epoch, deltas[0].sequence - 1 if deltas else self._sent_sequence)

    def get_visible_time(self, sequence: int, scopes: Collection[str]) -> float:
        """Return when the changes of `scopes` up to delta `sequence` are visible, unless a holder confirms them."""
        deltas = (each for each in self._invisible_deltas if each.sequence <= sequence)
        times = [delta.get_visible_time() for delta in deltas if has_overlap(delta.scopes, scopes)]
        return max([self._earlier_expiry_time, *times])
