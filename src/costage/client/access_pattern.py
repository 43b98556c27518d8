"""Classifies the reads of one file handle, and sizes its read-ahead. Sans-I/O."""

from dataclasses import dataclass

from costage.model.layout import BLOCK_SIZE

READ_AHEAD_TIME = 2.0
_MIN_RUN_COUNT = 3
_MIN_RUN_LENGTH = 1 << 16
_REORDER_DISTANCE = 4 * BLOCK_SIZE
"""The kernel's read-ahead reaches a mount through several threads, so a sequential read may be this far behind."""
_DEFAULT_RATE = 50e6


@dataclass(slots=True)
class AccessPattern:
    """The current run of sequential reads."""

    end_offset: int = 0
    run_count: int = 0
    run_length: int = 0
    last_length: int = 0
    started_at: float = 0.0

    @property
    def is_sequential(self) -> bool:
        return self.run_count >= _MIN_RUN_COUNT and self.run_length >= _MIN_RUN_LENGTH

    def record_read(self, now: float, offset: int, length: int, size: int, is_buffered: bool) -> None:
        """Record a read from a file of `size` bytes. `is_buffered` tells whether read-ahead has requested `offset`."""
        gap = offset - self.end_offset
        is_reordered = -_REORDER_DISTANCE <= gap < 0 and self.run_length > _REORDER_DISTANCE
        if not self.run_count or (gap and not is_buffered and not is_reordered):
            self.run_count = self.run_length = self.end_offset = gap = 0
            self.started_at = now
        self.run_count += 1
        # Skipped bytes were read ahead in vain, so they shrink the window.
        self.run_length = max(0, self.run_length + length - 2 * max(gap, 0))
        self.end_offset = max(self.end_offset, offset + length)
        self.last_length = length
        if offset == 0 and length >= min(size, _MIN_RUN_LENGTH):
            # A format that seeks starts with a small header, so this is a scan.
            self.run_count = max(self.run_count, _MIN_RUN_COUNT)
            self.run_length = max(self.run_length, _MIN_RUN_LENGTH)

    def estimate_rate(self, now: float, reserved_rate: float) -> float:
        elapsed_time = now - self.started_at
        measured_rate = (self.run_length - self.last_length) / elapsed_time if elapsed_time > 0 else 0.0
        return max(measured_rate, reserved_rate) or _DEFAULT_RATE

    def compute_window(self, rate: float) -> int:
        """Return how many bytes to read ahead. It never exceeds the run's length, which bounds the waste."""
        if not self.is_sequential:
            return 0
        return min(self.run_length, max(int(READ_AHEAD_TIME * rate), 2 * BLOCK_SIZE, 2 * self.last_length))
