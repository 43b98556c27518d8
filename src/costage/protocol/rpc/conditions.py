"""The condition that every mutating request carries, so that a delayed or repeated copy of it changes nothing.

The receiver puts its revision in every reply. The sender quotes the latest one, which proves that it still wanted the
change at that revision. No sender's clock takes part in the decision.
"""

import math
import os
from collections import OrderedDict
from collections.abc import Hashable, Iterable

import msgspec

from costage.model.errors import SupersededError

REVISION_LIFETIME = 30.0
"""How long a receiver accepts one of its revisions. It covers the transfer of the largest request, and any queue."""
REVISION_CACHE_TIME = 5.0


class Revision(msgspec.Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    """Differs after each failover, restore or restart of the receiver."""
    time: float
    """The receiver's clock, which is monotonic within an epoch."""


class Condition(msgspec.Struct, array_like=True, gc=False):
    """Mutable, so that a request object keeps its id however often it is sent."""

    request_id: str = ""
    first_time: float = 0.0
    """The time of the first revision that was quoted. No copy of the request was executed before it."""
    revision: Revision | None = None

    def __hash__(self) -> int:
        return 0  # A request keeps its hash when it is sent.

    def renew(self, revision: Revision) -> None:
        """Only the process that wants the change may call this, and never one that forwards the request."""
        self.request_id = self.request_id or os.urandom(16).hex()
        if self.revision is None:
            self.first_time = revision.time
        self.revision = revision


class RevisionCache:
    """The latest revision that a sender has received. An outdated one costs a round trip, and nothing else."""

    def __init__(self) -> None:
        self._revision: Revision | None = None
        self._received_at = -math.inf

    def record_revision(self, now: float, revision: Revision) -> None:
        known = self._revision
        if known is None or known.epoch != revision.epoch or known.time <= revision.time:
            self._revision, self._received_at = revision, now

    def get_revision(self, now: float) -> Revision | None:
        return self._revision if now - self._received_at < REVISION_CACHE_TIME else None


class ChangeTracker:
    """The receiver's record of the subjects that changed within the last `REVISION_LIFETIME`."""

    def __init__(self, epoch: int, now: float) -> None:
        self._epoch = epoch
        self._started_at = now
        self._changes: OrderedDict[Hashable, tuple[float, str | None]] = OrderedDict()
        """By subject, the time and the request id of its latest change, oldest first."""

    def get_revision(self, now: float) -> Revision:
        return Revision(self._epoch, now)

    def check_condition(self, now: float, condition: Condition, subjects: Iterable[Hashable]) -> None:
        """Raise SupersededError unless `subjects` are known to be unchanged since the revision in `condition`."""
        revision, oldest_time = condition.revision, max(self._started_at, now - REVISION_LIFETIME)
        if revision is None or revision.epoch != self._epoch or not oldest_time <= revision.time <= now:
            raise SupersededError(f"the request quotes {revision}, but the receiver is at {self.get_revision(now)}")
        for subject in subjects:
            changed_at, request_id = self._changes.get(subject, (-math.inf, None))
            if changed_at > revision.time and request_id != condition.request_id:
                raise SupersededError(f"{subject} changed after the request was sent")

    def record_changes(self, now: float, subjects: Iterable[Hashable], request_id: str | None = None) -> None:
        for subject in subjects:
            self._changes[subject] = now, request_id
            self._changes.move_to_end(subject)
        while self._changes and next(iter(self._changes.values()))[0] < now - REVISION_LIFETIME:
            self._changes.popitem(last=False)
