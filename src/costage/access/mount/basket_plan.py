"""Predicts the baskets that a program reads next: the later ones of the branches that it has read. Sans-I/O."""

import numpy as np
from numpy.typing import NDArray

from costage.client.ranges import Range
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE

BATCH_SIZE = 4 * BLOCK_SIZE
"""Also the most that is prefetched of one basket. Sequential read-ahead serves the remainder."""
_MAX_BASKET_COUNT = 2048
"""Bounds the time of one planning step."""
_INITIAL_ALLOWANCE = BLOCK_SIZE
_MAX_WASTED_FRACTION = 0.25


class BasketPlan:
    """Not thread-safe. `baskets` is an array of `root_format.BASKET_TYPE`."""

    def __init__(self, baskets: NDArray[np.void], file_size: int) -> None:
        self.baskets = baskets[np.argsort(baskets["offset"])]
        self.read_size = self.hit_size = 0
        self._planned_size = 0
        self._file_size = file_size
        self._offsets: NDArray[np.int64] = self.baskets["offset"].astype(np.int64)
        self._lengths: NDArray[np.int64] = self.baskets["length"].astype(np.int64)
        branch_ids, self._branches = np.unique(self.baskets["branch"], return_inverse=True)
        self._prefix_lengths = np.zeros(len(branch_ids), np.int64)
        """By branch: how much of each basket the program reads. uproot first reads only their headers."""
        self._planned_lengths = np.zeros(len(baskets), np.int64)
        self._active_indexes: NDArray[np.intp] = np.zeros(0, np.intp)

    def record_miss(self, offset: int, end_offset: int) -> None:
        first_index, end_index = np.searchsorted(self._offsets, [offset + 1, end_offset])
        selection = slice(max(first_index - 1, 0), end_index)
        branches, starts = self._branches[selection], self._offsets[selection]
        for branch in branches[(starts // PAGE_SIZE == offset // PAGE_SIZE) & (self._planned_lengths[selection] > 0)]:
            # The basket was released, so this is a new pass over its branch.
            self._prefix_lengths[branch] = self._planned_lengths[self._branches == branch] = 0
        old_lengths = self._prefix_lengths[branches]
        lengths = np.where(end_offset - starts < self._lengths[selection], end_offset - starts, BATCH_SIZE)
        # The kernel rounds a read down to a page, so it starts in the end of a basket that the program never uses.
        is_prefix = offset <= starts + old_lengths + PAGE_SIZE * (old_lengths > 0)
        np.maximum.at(self._prefix_lengths, branches[is_prefix], np.minimum(lengths[is_prefix], BATCH_SIZE))
        if not old_lengths[is_prefix].all():
            self._active_indexes = np.flatnonzero(self._prefix_lengths[self._branches])

    def plan_batch(self, offset: int, window_size: int) -> list[Range]:
        """Return the next pages to request, among the `window_size` predicted bytes after `offset`.

        Planned bytes that are not read yet are limited by the bytes that were, which bounds the cost of a wrong guess.
        """
        allowance = _INITIAL_ALLOWANCE + _MAX_WASTED_FRACTION * self.read_size + min(2 * self.hit_size, window_size)
        allowance -= self._planned_size - self.hit_size
        position = np.searchsorted(self._active_indexes, np.searchsorted(self._offsets, offset))
        indexes = self._active_indexes[position : position + _MAX_BASKET_COUNT]
        lengths = np.minimum(self._lengths[indexes], self._prefix_lengths[self._branches[indexes]])
        is_needed = (np.cumsum(lengths) - lengths < window_size) & (self._planned_lengths[indexes] < lengths)
        indexes, lengths = indexes[is_needed], lengths[is_needed]
        count = np.searchsorted(np.cumsum(lengths + PAGE_SIZE) - lengths, min(allowance, BATCH_SIZE, window_size / 2))
        indexes, lengths = indexes[:count], lengths[:count]
        self._planned_lengths[indexes] = lengths
        ranges: list[Range] = []
        for start, end in zip(
            self._offsets[indexes].tolist(), (self._offsets[indexes] + lengths).tolist(), strict=True
        ):
            start, end = start - start % PAGE_SIZE, min(end + -end % PAGE_SIZE, self._file_size)
            if ranges and start <= sum(ranges[-1]):
                start, end = ranges[-1][0], max(end, sum(ranges.pop()))
            ranges.append((start, end - start))
        self._planned_size += sum(length for _, length in ranges)
        return ranges
