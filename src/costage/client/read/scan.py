"""Recognizes forward scans, dense or sparse, among the reads of one file, and sizes their read-ahead. Sans-I/O."""

import math
from collections.abc import Hashable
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
"""Of the bytes that a reader without a reservation takes. More would only push blocks out of the CPU's cache."""
MAX_MEAN_GAP = 4 * BLOCK_SIZE
"""A hard disk reads through this much in less than two seeks. Sparser reads skip instead."""
_MAX_GAP = 32 * BLOCK_SIZE
_MAX_MISS_COUNT = 8
"""A scan survives this many consecutive reads elsewhere, such as those of an index."""
MAX_SCAN_COUNT = 8
"""Of one reader in one file, and the same number of candidates."""
_MIN_INTERLEAVED_CALL_COUNT = 12
"""A random read continues one of several candidates much more often than a single one."""
_SCAN_TIMEOUT = 3.0
"""A scan ends if only others have moved for this long."""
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
    miss_count: int = 0
    """The reads since its own last one that have continued no scan and no candidate."""
    is_interleaved: bool = False
    """Whether it has continued after another scan or candidate."""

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
        if self.is_interleaved and self.call_count < _MIN_INTERLEAVED_CALL_COUNT:
            return False
        if self.coverage >= _DENSE_COVERAGE and not self.start:
            return self.read_size >= first_read_size
        if self.coverage >= _DENSE_COVERAGE:
            # Large random reads often come close to each other, but rarely adjoin.
            min_count = 2 if self.read_size == self.span else 5
            return self.call_count >= (min_count if self.read_size >= 2 * BLOCK_SIZE else 16)
        return self.gap_count >= 3 if self.is_from_beginning else self.gap_count >= 6 and self.call_count > 1

    def is_continued_by(self, access: Access, unseen_span: int = 0) -> bool:
        """An access may overlap the previous one by up to half of its own span."""
        gap = access.offset - self.position - unseen_span
        return 2 * self.position <= access.offset + access.end and gap <= self.gap_allowance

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
            max_distance = min(_UNPACED_WINDOW_SIZE / self.coverage, _MAX_FETCH_DISTANCE)
            return int(min(READ_AHEAD_TIME * rate + BLOCK_SIZE, self._get_distance_limit(), max_distance))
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
    """The readers of a file share its scans. Each has its own candidates, so that their reads form none by chance."""

    def __init__(self, file_size: int) -> None:
        self.scans: list[Scan] = []
        """Like each reader's candidates, in the order of their latest reads."""
        self._candidates: dict[Hashable, list[Scan]] = {}
        self._miss_counts: dict[Hashable, int] = {}
        self._file_size = file_size

    def get_candidate(self, reader: Hashable) -> Scan | None:
        return next(reversed(self._candidates.get(reader, [])), None)

    def count_interleaved_scans(self, scan: Scan) -> int:
        """Return how many scans share the rate of the reader of `scan`."""
        count = sum(each.is_interleaved for each in self.scans) if scan.is_interleaved else 1
        return max(count // max(len(self._miss_counts), 1), 1)

    def record_access(
        self, now: float, access: Access, scan: Scan | None = None, unseen_span: int = 0, reader: Hashable = None
    ) -> Scan | None:
        """Return the scan that `access` moves forwards, which may be a new one.

        `scan` is one to which it is known to belong. Before it, the reader has passed `unseen_span` unobserved.
        """
        scan = scan or next((each for each in reversed(self.scans) if each.is_continued_by(access)), None)
        if scan is None or access.end <= scan.position:
            for other in [scan] if scan else self.scans:
                if (distance := other.position - access.offset) <= _MAX_GAP:
                    other.look_behind = max(other.look_behind, distance)
        if scan is None:
            return self._record_miss(now, access, unseen_span, reader)
        scan.miss_count = self._miss_counts[reader] = 0
        if candidate := self.get_candidate(reader):
            candidate.is_interleaved = True
        if access.end <= scan.position:
            return None
        if len(self.scans) > 1:
            scan.is_interleaved |= scan is not self.scans[-1]
            self.scans = [each for each in self.scans if each is not scan and now - each.updated_at < _SCAN_TIMEOUT]
            self.scans.append(scan)
        scan.advance(now, access, unseen_span)
        return scan

    def _record_miss(self, now: float, access: Access, unseen_span: int, reader: Hashable) -> Scan | None:
        candidates, miss_count = self._candidates.setdefault(reader, []), self._miss_counts.get(reader, 0)
        if not (candidates and (candidate := candidates[-1]).is_continued_by(access, unseen_span)):
            unseen_span = 0
            # In a small file, random reads are as close to each other as those of a scan.
            max_mean_gap = min(MAX_MEAN_GAP, self._file_size // 32)
            candidate = Scan(access.offset, access.offset, now, max_mean_gap, max_mean_gap)
            if earlier := [each for each in candidates if each.is_continued_by(access)]:
                candidates.remove(candidate := earlier[-1])
                candidate.is_interleaved = True
            candidates[:] = [*candidates[1 - MAX_SCAN_COUNT :], candidate]
        candidate.advance(now, access, unseen_span)
        has_jumped = miss_count >= candidate.call_count
        first_read_size = min(self._file_size, BLOCK_SIZE if has_jumped else _MIN_FIRST_READ_SIZE)
        if candidate.gap_allowance >= 0 and candidate.is_established(first_read_size):
            self._miss_counts[reader] = 0
            self.scans = [*self.scans[1 - MAX_SCAN_COUNT * len(self._miss_counts) :], candidates.pop()]
            return candidate
        self._miss_counts[reader] = miss_count + 1
        for scan in self.scans:
            scan.miss_count += candidate.call_count == 1
        self.scans = [scan for scan in self.scans if scan.miss_count <= _MAX_MISS_COUNT * len(self._miss_counts)]
        return None
