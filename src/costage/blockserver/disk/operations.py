"""The units of disk work, and the accounts that they are charged to."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from costage.blockserver.disk.meter import Segment
from costage.blockserver.disk.piece import PieceFile
from costage.protocol.auth.capabilities import RequestClass
from costage.transfer.token_bucket import TokenBucket

SCRUB_PRIORITY = RequestClass.BEST_EFFORT + 1

Callback = Callable[[Exception | None], object]


@dataclass(slots=True, weakref_slot=True, eq=False)
class DiskAccount:
    """The disk work of one job, user or service in one request class."""

    base_priority: int
    job_id: int | None = None
    admission_order: int = 0
    allowance: TokenBucket | None = None
    """In disk seconds, while the job exceeds its booking."""
    last_turn: int = 0
    delegated_at: float = -math.inf
    """When a decoding server last read an operand for it."""

    def get_priority(self, now: float) -> int:
        return RequestClass.BEST_EFFORT if self.allowance and self.allowance.ready_time > now else self.base_priority


@dataclass(slots=True, eq=False)
class DiskOperation:
    account: DiskAccount
    deadline: float
    expected_time: float
    """On the reference disk."""
    function: Callable[["DiskOperation"], object]
    """Runs in a thread."""
    callbacks: list[Callback]
    piece: PieceFile | None = None
    """Set for a read of `segments`. Only reads measure the disk's speed, because a cache can absorb writes."""
    segments: list[Segment] = field(default_factory=list)
    is_direct: bool = False
    """Whether it is known to reach the disk, which a read through the page cache is not."""
    has_failed: bool = False
    """An error returns at once, so it says nothing about the speed of the disk."""
    is_queued: bool = False
    submit_time: float = math.inf
    start_time: float = math.inf
    priority: int = 0
    """The account's priority at `start_time`."""
