"""Recognizes forward scans, dense or sparse, among the reads of one file, and sizes their read-ahead. Sans-I/O."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from costage.model.striping.geometry import BLOCK_SIZE

READ_AHEAD_TIME = 1.5
"""Covers two retransmission timeouts, or a failover."""
LOAD_AHEAD_TIME = 2.5
"""Covers a queue of 25 runs at a hard disk."""
_INITIAL_FETCH_TIME, _INITIAL_LOAD_TIME = 0.3, 0.6
_MAX_LOAD_DISTANCES = (160 * BLOCK_SIZE, 512 * BLOCK_SIZE)
"""For a dense and for a very sparse scan. They bound the servers' memory."""
_MAX_FETCH_DISTANCE = 512 * BLOCK_SIZE
_UNPACED_WINDOW_SIZE = 48 * BLOCK_SIZE
"""For a reader without a reservation. More would only push blocks out of the CPU's cache."""
MAX_MEAN_GAP = 4 * BLOCK_SIZE
"""A hard disk reads through this much in less than two seeks. Sparser reads skip instead."""
_MAX_GAP = 32 * BLOCK_SIZE
_MAX_MISS_COUNT = 8
"""A scan survives this many consecutive reads elsewhere, such as those of an index."""
_MIN_FIRST_READ_SIZE = 1 << 16
"""A format that seeks starts with a smaller header."""
_DENSE_COVERAGE = 0.8
_MIN_ASSUMED_COVERAGE = 0.1
_DEFAULT_RATE = 50e6
_MIN_MEASUREMENT_TIME, _MEASUREMENT_TIME = 0.25, 2.0


class Access(NamedTuple):
    """A read of `size` bytes between `offset` and `end`, in `range_count` ranges."""

    offset: int
    end: int
    size: int
    range_count: int = 1


@dataclass(slots=True, eq=False)
class Scan:
    """Reads that move forwards. Sizes and rates refer to the span of the file that they pass, gaps included."""

    start: int
    """Negative if the scan began in an earlier file."""
    position: int
    updated_at: float
    max_mean_gap: int
    gap_allowance: int
    call_count: int = 0
    gap_count: int = 0
    gap_size: int = 0
    read_size: int = 0
    vector_size: int = 0
    """The part of `read_size` that sparse vector reads took."""
    look_behind: int = 0
    """The farthest that a read has gone back."""
    recent_span: float = 0.0
    recent_time: float = 0.0

    @property
    def span(self) -> int:
        return self.position - self.start

    @property
    def coverage(self) -> float:
        """The kernel reorders a mount's requests, so a few apparent gaps do not count."""
        return coverage if (coverage := self.read_size / (self.read_size + self.gap_size)) < _DENSE_COVERAGE else 1.0

    @property
    def mean_gap(self) -> float:
        return self.gap_size / max(self.gap_count, 1)

    @property
    def needs_span(self) -> bool:
        """Whether the reader waits for each range by itself, so that only fetching the gaps too hides the latency."""
        return 2 * self.vector_size <= self.read_size

    @property
    def is_from_beginning(self) -> bool:
        return self.start <= self.max_mean_gap

    def is_established(self, first_read_size: int) -> bool:
        if self.coverage >= _DENSE_COVERAGE and not self.start:
            return self.read_size >= first_read_size
        if self.coverage >= _DENSE_COVERAGE:
            # Large random reads often come close to each other, but rarely adjoin.
            min_count = 2 if self.read_size == self.span else 5
            return self.call_count >= (min_count if self.read_size >= 2 * BLOCK_SIZE else 16)
        return self.gap_count >= 3 if self.is_from_beginning else self.gap_count >= 6 and self.call_count > 1

    def advance(self, now: float, access: Access, unseen_span: int = 0) -> None:
        """Move past `access`. In `unseen_span` bytes before it, the reader has continued as before, but unobserved."""
        gap = max(access.offset - self.position - unseen_span, 0)
        gap_count = bool(gap) + access.range_count - 1
        self.read_size += access.size
        self.gap_count += gap_count
        if access.size < _DENSE_COVERAGE * (access.end - access.offset):
            self.vector_size += access.size
        skipped_size = gap + access.end - access.offset - access.size
        self.gap_size += skipped_size
        self.gap_allowance = min(self.gap_allowance + gap_count * self.max_mean_gap - skipped_size, _MAX_GAP)
        if self.call_count:
            decay = math.exp((self.updated_at - now) / _MEASUREMENT_TIME)
            self.recent_span = self.recent_span * decay + access.end - self.position
            self.recent_time = self.recent_time * decay + min(now - self.updated_at, _MEASUREMENT_TIME)
        self.position, self.updated_at = access.end, now
        self.call_count += 1

    def estimate_rate(self, reserved_rate: float) -> float:
        measurement_time = max(self.recent_time, _MIN_MEASUREMENT_TIME)
        assumed_rate = reserved_rate or _DEFAULT_RATE * _MIN_MEASUREMENT_TIME / measurement_time
        return max(self.recent_span / measurement_time, assumed_rate / max(self.coverage, _MIN_ASSUMED_COVERAGE))

    def compute_fetch_distance(self, rate: float, is_reserved: bool) -> int:
        """Return how far ahead the client fetches, if it `needs_span`."""
        if not is_reserved:
            return int(min(READ_AHEAD_TIME * rate + BLOCK_SIZE, self._get_distance_limit(), _UNPACED_WINDOW_SIZE))
        # A job's workers start together, and a link has little more than their reserved rate.
        limit = _INITIAL_FETCH_TIME * rate * self.is_from_beginning + self.span / 2
        # A sparse reader passes a whole cluster of events at once.
        return int(
            min(READ_AHEAD_TIME * rate, limit * (1 if self.coverage >= _DENSE_COVERAGE else 2), _MAX_FETCH_DISTANCE)
        )

    def compute_load_distance(self, rate: float, is_reserved: bool) -> int:
        """Return how far ahead the servers load."""
        limit = max(self._get_distance_limit(), _INITIAL_LOAD_TIME * rate * (is_reserved and self.is_from_beginning))
        dense_limit, sparse_limit = _MAX_LOAD_DISTANCES
        return int(min(max(LOAD_AHEAD_TIME * rate, 2 * BLOCK_SIZE), limit, dense_limit / self.coverage, sparse_limit))

    def _get_distance_limit(self) -> int:
        """Read-ahead grows with the scan, which bounds the waste when it ends."""
        return self.span * (8 if self.is_from_beginning else 2)


class ScanDetector:
    def __init__(self, file_size: int) -> None:
        self.scan: Scan | None = None
        self.candidate: Scan | None = None
        self._file_size = file_size
        self._miss_count = 0

    def record_access(self, now: float, access: Access, is_buffered: bool, unseen_span: int = 0) -> bool:
        """Return whether `access` moves `scan` forwards, which may be a new one."""
        if scan := self.scan:
            if (distance := scan.position - access.offset) <= _MAX_GAP:
                scan.look_behind = max(scan.look_behind, distance)
            if is_buffered or _is_continuation(scan, access, unseen_span):
                self.candidate, self._miss_count = None, 0
                if is_forward := access.end > scan.position:
                    scan.advance(now, access, unseen_span)
                return is_forward
        if self.candidate is None or not _is_continuation(self.candidate, access, unseen_span):
            # In a small file, random reads are as close to each other as those of a scan.
            max_mean_gap = min(MAX_MEAN_GAP, self._file_size // 32)
            self.candidate = Scan(access.offset, access.offset, now, max_mean_gap, max_mean_gap)
        self.candidate.advance(now, access, unseen_span)
        has_jumped = self._miss_count >= self.candidate.call_count
        first_read_size = min(self._file_size, BLOCK_SIZE if has_jumped else _MIN_FIRST_READ_SIZE)
        if self.candidate.gap_allowance >= 0 and self.candidate.is_established(first_read_size):
            self.scan, self.candidate, self._miss_count = self.candidate, None, 0
            return True
        self._miss_count += 1
        if self._miss_count > _MAX_MISS_COUNT:
            self.scan = None
        return False


def _is_continuation(scan: Scan, access: Access, unseen_span: int) -> bool:
    """An access may overlap the previous one by up to half of its own span."""
    gap = access.offset - scan.position - unseen_span
    return 2 * scan.position <= access.offset + access.end and gap <= scan.gap_allowance
