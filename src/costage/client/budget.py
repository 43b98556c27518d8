"""Divides one process's read-ahead memory among its streams. Sans-I/O, and not thread-safe."""

from typing import Protocol

IDLE_TIME = 5.0
"""A stream that was not read for this long yields all of its memory to others."""


class BudgetHolder(Protocol):
    used_at: float

    def shrink_window(self, block_count: int) -> None:
        """Release all but `block_count` blocks, and call `set_holding`."""


class BlockBudget:
    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.free_count = capacity
        self._holdings: dict[BudgetHolder, int] = {}

    def set_holding(self, holder: BudgetHolder, block_count: int) -> None:
        self.free_count += self._holdings.pop(holder, 0) - block_count
        if block_count:
            self._holdings[holder] = block_count

    def obtain_blocks(self, now: float, holder: BudgetHolder, block_count: int, *, is_speculative: bool) -> int:
        """Return how many of `block_count` blocks `holder` may hold in total, after reclaiming memory from others.

        A speculative holder takes memory only from idle ones; any other also takes what exceeds an equal share.
        """
        held_count = self._holdings.get(holder, 0)
        if held_count + self.free_count < block_count:
            for other in [other for other in self._holdings if other is not holder and now - other.used_at > IDLE_TIME]:
                other.shrink_window(0)
        others = len(self._holdings) - bool(held_count)
        share = min(block_count, self.capacity // (others + 1))
        if held_count + self.free_count < share and not is_speculative:
            for other, count in sorted(self._holdings.items(), key=lambda item: -item[1]):
                if (deficit := share - held_count - self.free_count) <= 0:
                    break
                other.shrink_window(max(share, count - deficit))
        return min(block_count, held_count + self.free_count)
