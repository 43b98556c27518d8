"""Classifies the reads of one file handle, and sizes its read-ahead. Sans-I/O."""

import math
from dataclasses import dataclass

from costage.model.striping.geometry import BLOCK_SIZE

READ_AHEAD_TIME = 2.0
_INITIAL_READ_AHEAD_TIME = 0.3
_INITIAL_IN_FLIGHT_TIME = 0.1
"""Covers a round trip between sites."""
_IN_FLIGHT_TIME = 0.4
_PART_TIME = 0.25
_MIN_PART_SIZE = 1 << 16
_MAX_SMALL_PARTS_LENGTH = 6 * BLOCK_SIZE
_MIN_MEASUREMENT_TIME = 0.25
_MIN_RUN_COUNT = 3
_MIN_RUN_LENGTH = 1 << 16
_REORDER_DISTANCE = 4 * BLOCK_SIZE
"""The kernel's read-ahead reaches a mount through several threads, so a sequential read may be this far behind."""
_DEFAULT_RATE = 50e6
_UNPACED_RATE, _UNPACED_WINDOW = 250e6, 48 * BLOCK_SIZE
"""Above this rate the window is limited: a larger one would only fill the servers' queues, and cause page faults."""


@dataclass(slots=True)
class AccessPattern:
    """The current run of sequential reads."""

    end_offset: int = 0
    run_count: int = 0
    run_length: int = 0
    last_length: int = 0
    started_at: float = 0.0
    has_lead: bool = False
    """Whether half a block beyond a read had arrived before that read."""

    @property
    def is_sequential(self) -> bool:
        return self.run_count >= _MIN_RUN_COUNT and self.run_length >= _MIN_RUN_LENGTH

    def record_read(self, now: float, offset: int, length: int, size: int, is_buffered: bool) -> None:
        """Record a read from a file of `size` bytes. `is_buffered` tells whether read-ahead has requested `offset`."""
        gap = offset - self.end_offset
        # A format that seeks starts with a small header, so a large first read is a scan.
        is_scan = offset == 0 and length >= min(size, BLOCK_SIZE if self.run_count else _MIN_RUN_LENGTH)
        is_reordered = -_REORDER_DISTANCE <= gap < 0 and self.run_length > _REORDER_DISTANCE
        if not self.run_count or (gap and not is_buffered and not is_reordered):
            self.run_count = self.run_length = self.end_offset = gap = 0
            self.started_at, self.has_lead = now, False
        self.run_count += 1
        # Skipped bytes were read ahead in vain, so they shrink the window.
        self.run_length = max(0, self.run_length + length - 2 * max(gap, 0))
        self.end_offset = max(self.end_offset, offset + length)
        self.last_length = length
        if is_scan:
            self.run_count = max(self.run_count, _MIN_RUN_COUNT)
            self.run_length = max(self.run_length, _MIN_RUN_LENGTH)

    def estimate_rate(self, now: float, reserved_rate: float) -> float:
        elapsed_time = max(now - self.started_at, _MIN_MEASUREMENT_TIME)
        measured_rate = (self.run_length - self.last_length) / elapsed_time
        if reserved_rate:
            return max(measured_rate, reserved_rate)
        return max(measured_rate, _DEFAULT_RATE * _MIN_MEASUREMENT_TIME / elapsed_time)

    def compute_window(self, rate: float) -> int:
        """Return how many bytes to read ahead. It grows with the run's length, which bounds the waste."""
        if not self.is_sequential:
            return 0
        full_size = max(int(READ_AHEAD_TIME * rate), 2 * BLOCK_SIZE, 2 * self.last_length)
        if rate > _UNPACED_RATE:
            full_size = max(_UNPACED_WINDOW, self.last_length)
        # A slow worker's first two reads add nothing, since the job's other workers still wait for their first.
        growth = max(self.run_length - 2 * self.last_length * (rate * _PART_TIME < BLOCK_SIZE), 0)
        return min(growth + min(int(_INITIAL_READ_AHEAD_TIME * rate), 6 * self.run_length), full_size)

    def compute_in_flight_limit(self, rate: float, part_size: int) -> int:
        """Return how many parts may be on a link. It starts low, because all workers of a job start together."""
        initial_size = max(self.run_length / 2, _INITIAL_IN_FLIGHT_TIME * rate)
        return math.ceil(min(initial_size, max(_IN_FLIGHT_TIME * rate, 2 * part_size, self.last_length)) / part_size)

    def choose_part_size(self, rate: float) -> int:
        """Return the unit of read-ahead. A whole block would delay the start of a slow reader by a second or more."""
        if self.prefers_whole_blocks(rate):
            return BLOCK_SIZE
        return min(1 << round(math.log2(max(_PART_TIME * rate, self.last_length, _MIN_PART_SIZE))), BLOCK_SIZE)

    def prefers_whole_blocks(self, rate: float) -> bool:
        return self.has_lead or self.run_length >= _MAX_SMALL_PARTS_LENGTH or _PART_TIME * rate > BLOCK_SIZE
