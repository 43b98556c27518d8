"""`geometry` for many files at once. It is separate because importing NumPy would slow every worker's start."""

from collections.abc import Set

import numpy as np
import numpy.typing as npt

from costage.model.striping.geometry import (
    BLOCK_OVERHEAD,
    BLOCK_SIZES,
    FILE_SIZE_LIMITS,
    MAX_DATA_COUNT,
    PAGE_SIZE,
    Layout,
)

Integers = npt.NDArray[np.int64]


def get_block_sizes(sizes: npt.ArrayLike) -> Integers:
    """`get_block_size` for many files."""
    return np.take(np.array(BLOCK_SIZES, np.int64), np.searchsorted(FILE_SIZE_LIMITS, sizes))


def compute_parity_sizes(sizes: npt.ArrayLike, data_count: int = MAX_DATA_COUNT, parity_count: int = 1) -> Integers:
    block_sizes = get_block_sizes(sizes)
    stripe_counts, remainders = np.divmod(sizes, data_count * block_sizes)
    parity_sizes: Integers = parity_count * (stripe_counts * block_sizes + np.minimum(remainders, block_sizes))
    return parity_sizes


def _find_first_rows(layout: Layout, content_ids: npt.ArrayLike) -> Integers:
    return (np.asarray(content_ids, np.uint64) % np.uint64(len(layout.rows))).astype(np.int64)


def compute_cell_sizes(layout: Layout, content_ids: npt.ArrayLike, sizes: npt.ArrayLike) -> Integers:
    """Return the disk space that the files take in each cell of `layout`, indexed by row and column."""
    row_count = len(layout.rows)
    starts = _find_first_rows(layout, content_ids)
    block_sizes = get_block_sizes(sizes)
    full_counts, remainders = np.divmod(np.asarray(sizes, np.int64), layout.data_count * block_sizes)
    full_row_counts, last_row_counts = np.divmod(full_counts, layout.stripes_per_row)
    cycle_counts, ends = np.divmod(starts + full_row_counts, row_count)
    stored_sizes = block_sizes + BLOCK_OVERHEAD
    steps = np.bincount(starts, stored_sizes, row_count) - np.bincount(ends, stored_sizes, row_count)
    full_sizes = (steps.cumsum() + cycle_counts @ stored_sizes) * layout.stripes_per_row
    full_sizes += np.bincount(ends, last_row_counts * stored_sizes, row_count)
    # The last stripe has some whole blocks and then a partial one, in the column after the last if it rounds up.
    whole_counts, lengths = np.divmod(-(-remainders // PAGE_SIZE) * PAGE_SIZE, block_sizes)
    width = layout.data_count + 1
    partial_cells = ends * width + whole_counts
    whole_sizes, partial_sizes = (
        np.bincount(partial_cells, weights, row_count * width).reshape(row_count, width)
        for weights in (stored_sizes, lengths + (lengths > 0) * BLOCK_OVERHEAD)
    )
    cell_sizes = full_sizes[:, None] + whole_sizes[:, :0:-1].cumsum(axis=1)[:, ::-1] + partial_sizes[:, :-1]
    return np.hstack([cell_sizes, cell_sizes[:, [0] * layout.parity_count]]).astype(np.int64)


class DegradedLayout:
    """A layout without some of its servers."""

    def __init__(self, layout: Layout, missing_servers: Set[str]) -> None:
        self._layout = layout
        self._missing_servers = frozenset(missing_servers)
        is_broken = [len(self._missing_servers.intersection(row)) > layout.parity_count for row in layout.rows]
        self._broken_counts = np.cumsum([0, *is_broken, *is_broken])
        """Prefix sums, over two cycles, of the rows that lack more servers than parity replaces."""

    def find_unreadable_files(self, content_ids: Integers, sizes: Integers) -> npt.NDArray[np.bool_]:
        """`Layout.is_readable`, negated."""
        layout, counts, starts = self._layout, self._broken_counts, _find_first_rows(self._layout, content_ids)
        full_counts = sizes // (layout.data_count * get_block_sizes(sizes))
        ends = starts + np.minimum(-(-full_counts // layout.stripes_per_row), len(layout.rows))
        is_unreadable: npt.NDArray[np.bool_] = counts[ends] > counts[starts]
        # A partial last stripe may not use the missing servers of its row.
        for index in np.flatnonzero(~is_unreadable & (counts[ends + 1] > counts[ends])).tolist():
            is_unreadable[index] = not layout.is_readable(
                int(content_ids[index]), int(sizes[index]), self._missing_servers
            )
        return is_unreadable
