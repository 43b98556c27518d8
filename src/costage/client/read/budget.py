"""Divides one process's read-ahead memory among its streams. Not thread-safe."""

import os
from typing import Protocol

from costage.client.worker_share import get_worker_thread_count
from costage.model.errors import UsageError
from costage.model.units import parse_size

WORKER_BUDGET = 128 << 20
MOUNT_BUDGET = 512 << 20
"""One second of a scan that reads a tenth of its file at 50 MB/s, since a mount fetches the gaps too."""
IDLE_TIME = 5.0
"""A stream that was not read for this long yields all of its memory to others."""

_min_default_size = 0


def set_min_default_budget(size: int) -> None:
    """Call it before this process opens a file."""
    global _min_default_size
    _min_default_size = size


def get_budget_size() -> int:
    if not (text := os.environ.get("COSTAGE_READ_AHEAD")):
        return max(WORKER_BUDGET * get_worker_thread_count(), _min_default_size)
    try:
        return parse_size(text)
    except UsageError as error:
        raise UsageError(f"COSTAGE_READ_AHEAD: {error}") from None


class BudgetHolder(Protocol):
    used_at: float
    is_predicted: bool

    def shrink_window(self, size: int) -> None:
        """Release all but `size` bytes, and call `set_holding`."""


class BlockBudget:
    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.free_size = capacity
        self._holdings: dict[BudgetHolder, int] = {}

    def set_holding(self, holder: BudgetHolder, size: int) -> None:
        self.free_size += self._holdings.pop(holder, 0) - size
        if size:
            self._holdings[holder] = size

    def compute_share(self, holder: BudgetHolder) -> int:
        """Return the size that `holder` can count on: what is free, and what it and speculative holders have."""
        return self.free_size + sum(
            size for each, size in self._holdings.items() if each is holder or each.is_predicted
        )

    def obtain_memory(self, now: float, holder: BudgetHolder, size: int, *, is_speculative: bool) -> int:
        """Return how many of `size` bytes `holder` may hold in total, after reclaiming memory from others.

        A speculative holder takes memory only from idle ones; any other also takes what exceeds an equal share.
        """
        held_size = self._holdings.get(holder, 0)
        if held_size + self.free_size < size:
            for other in [other for other in self._holdings if other is not holder and now - other.used_at > IDLE_TIME]:
                other.shrink_window(0)
        others = len(self._holdings) - bool(held_size)
        share = min(size, self.capacity // (others + 1))
        if held_size + self.free_size < share and not is_speculative:
            for other, other_size in sorted(self._holdings.items(), key=lambda item: -item[1]):
                if (deficit := share - held_size - self.free_size) <= 0:
                    break
                other.shrink_window(max(share, other_size - deficit))
        return min(size, held_size + self.free_size)
