"""What a connection has announced that it will read of a piece. Sans-I/O."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from costage.blockserver.disk.meter import RUN_BLOCK_COUNT
from costage.blockserver.disk.operations import Callback, DiskAccount
from costage.blockserver.disk.piece import SLOT_SIZE, PieceFile

MIN_RUN_BLOCK_COUNT = 5
"""A run of this length has 78% of the rate of a whole one."""
_CONTINUATION_TIME = 0.25
"""How much later than the end of a scan a load may be due, and still continue it."""


@dataclass(slots=True, eq=False)
class PieceLoad:
    callback: Callback | None
    """Called once, when the first of its blocks are in memory. Only a lack of slots divides a load."""
    is_urgent: bool = False
    """Whether it was due when it arrived, as at the start of a scan."""

    def finish(self, error: Exception | None) -> None:
        callback, self.callback = self.callback, None
        if callback:
            callback(error)


@dataclass(slots=True, eq=False)
class LoadedBlock:
    key: tuple[int, int]
    slot_index: int
    hold_count: int = 0
    waiters: list[Callback] | None = field(default_factory=list)
    """None once the block is in memory."""


@dataclass(slots=True, eq=False)
class PieceScan:
    """Loads that follow each other on the disk and in time. Both mappings are by block number, in reading order.

    A failover, a second pass and a return to the server's row each start another scan of the piece.
    """

    account: DiskAccount
    piece: PieceFile
    held: dict[int, LoadedBlock] = field(default_factory=dict)
    pending: dict[int, tuple[float, PieceLoad]] = field(default_factory=dict)
    """The deadline and the load of each block that has no slot yet."""
    waiters: list[Callback] = field(default_factory=list)
    read_deadline: float = math.inf
    """The earliest of the reads in `waiters`."""
    read_time: float = 0.0
    """When the first held block is, or was, expected to be read."""
    last_read_number: int | None = None
    end_offset: int = 0
    end_time: float = -math.inf
    block_interval: float = 0.0
    submit_time: float = 0.0
    expiry_time: float = 0.0

    @property
    def deadline(self) -> float:
        return min(next(iter(self.pending.values()))[0], self.read_deadline)

    def compute_slack(self, now: float) -> float:
        """The held blocks show the reader's real progress: deadlines pass while it is slower than it announced."""
        if self.waiters or not self.held:
            return self.deadline - now
        return max(self.deadline - now, self.estimate_delay(now, len(self.held) - 1))

    def estimate_delay(self, now: float, held_index: int) -> float:
        """Return the time until a held block is read. A reader that is late is expected to take as long again."""
        return abs(self.read_time - now) + held_index * self.block_interval

    def count_due_blocks(self, now: float, delay: float) -> float:
        """Return how many of its held and pending blocks are read within `delay`."""
        if not (count := len(self.held) + len(self.pending)):
            return 0
        first_delay = self.estimate_delay(now, 0) if self.held else max(self.deadline - now, 0)
        return min(1 + (delay - first_delay) / max(self.block_interval, 1e-3), count) if delay >= first_delay else 0

    def estimate_read_time(self, number: int) -> float:
        if number in self.held:
            return self.read_time + list(self.held).index(number) * self.block_interval
        return self.pending[number][0] if number in self.pending else self.read_time

    def list_next_blocks(self) -> list[int]:
        """Return the first pending load's blocks, and unless it is urgent, those of the next loads that fit a run."""
        numbers: list[int] = []
        for load, group in itertools.groupby(self.pending, lambda number: self.pending[number][1]):
            if len(extended := [*numbers, *group]) > RUN_BLOCK_COUNT and len(numbers) >= MIN_RUN_BLOCK_COUNT:
                break
            numbers = extended
            if load.is_urgent:
                break
        return numbers

    def record_end(self, number: int, end_time: float) -> None:
        self.end_offset, self.end_time = self.piece.blocks[number][0] + SLOT_SIZE, end_time

    def is_continued_by(self, number: int, deadline: float) -> bool:
        is_timely = deadline < self.end_time + 2 * self.block_interval + _CONTINUATION_TIME
        return is_timely and self.piece.blocks[number][0] == self.end_offset


def find_reading_scan(read_time: float, scans: Sequence[PieceScan], number: int) -> PieceScan | None:
    """Return the scan, among those of one piece, that expects to read block `number` nearest to `read_time`."""
    matches = (
        scan for scan in scans if number in scan.held or number in scan.pending or number == scan.last_read_number
    )
    return min(matches, key=lambda scan: abs(scan.estimate_read_time(number) - read_time), default=None)
