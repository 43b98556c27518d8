"""Measures a disk's busy time, and its speed relative to a reference hard disk. Sans-I/O."""

import statistics
from collections import deque
from collections.abc import Iterable

from costage.model.disk_monitor import SEEK_TIME as SEEK_TIME
from costage.model.disk_monitor import TRANSFER_RATE as TRANSFER_RATE
from costage.model.striping.geometry import BLOCK_SIZE

RUN_BLOCK_COUNT = 16
RUN_SIZE = RUN_BLOCK_COUNT * BLOCK_SIZE
RUN_TIME = SEEK_TIME + RUN_SIZE / TRANSFER_RATE
RUN_RATE = RUN_SIZE / RUN_TIME
MIN_FLASH_SPEED = 2.5
"""A hard disk reaches 1.4 on its outer tracks, and 2 by reordering small reads. SATA flash reaches 3.1 in runs."""
_SAMPLE_TIME = 1.5 * RUN_TIME
_SAMPLE_COUNT = 3

Segment = tuple[int, int]
"""An offset and a length in a piece file."""


def estimate_service_time(segments: Iterable[Segment]) -> float:
    """Return how long the reference disk takes for `segments`. A short gap passes under its head without a seek."""
    duration, end_offset = 0.0, None
    for offset, length in sorted(segments):
        gap_time = SEEK_TIME if end_offset is None else (offset - end_offset) / TRANSFER_RATE
        duration += max(min(gap_time, SEEK_TIME) + length / TRANSFER_RATE, 0)
        end_offset = max(end_offset or 0, offset + length)
    return duration


class DiskMeter:
    def __init__(self) -> None:
        self.busy_time = 0.0
        self.speed = 1.0
        """The reference disk's service time over the measured one, as the median of the latest samples."""
        self._samples = deque([self.speed] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._sample_count = self.running_count = 0
        self._expected_time = self._measured_time = 0.0
        self._unassigned_time = self._event_time = 0.0

    @property
    def is_flash(self) -> bool:
        return self.speed >= MIN_FLASH_SPEED

    @property
    def run_rate(self) -> float | None:
        """The rate of a hard disk in runs; None for flash, and until it is measured."""
        return None if self.is_flash or self._sample_count <= _SAMPLE_COUNT // 2 else self.speed * RUN_RATE

    def record_start(self, now: float) -> None:
        self._unassigned_time = self._unassigned_time + now - self._event_time if self.running_count else 0.0
        self._event_time = now
        self.running_count += 1

    def record_end(self, now: float, duration: float, expected_time: float = 0, overtaken_time: float = 0) -> float:
        """Return the service time of an operation that waited `duration` for the disk.

        A disk serves one operation at a time, so this excludes the time of the operations that ended meanwhile.
        Beyond its own `expected_time`, it also leaves up to `overtaken_time` to unfinished ones that it interrupted.
        """
        self._unassigned_time += now - self._event_time
        self._event_time = now
        self.running_count -= 1
        own_time = max(self._unassigned_time - overtaken_time / self.speed, expected_time / self.speed)
        service_time = min(duration, own_time, self._unassigned_time)
        self._unassigned_time -= service_time
        self.busy_time += service_time
        return service_time

    def record_read(self, expected_time: float, service_time: float) -> None:
        self._expected_time += expected_time
        self._measured_time += service_time
        if self._measured_time > 0 and max(self._expected_time, self._measured_time) >= _SAMPLE_TIME:
            self._samples.append(self._expected_time / self._measured_time)
            self._sample_count += 1
            self._expected_time = self._measured_time = 0.0
            self.speed = statistics.median(self._samples)
