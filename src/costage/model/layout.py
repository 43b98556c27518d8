"""Computed placement of a file's blocks on the servers of one site.

Data block `n >= 0` holds the bytes from `n * get_block_size(size)`, in every layout. Stripe `s` consists of
`data_count` consecutive data blocks and, if the layout has parity, the parity block numbered `-1 - s`. The stripe lies
on row `(content_id + s) % len(rows)`: data blocks in column order, then parity in the last column.
"""

import random
from bisect import bisect_left
from collections import Counter
from collections.abc import Mapping
from functools import cached_property

import msgspec

PAGE_SIZE = 4096
BLOCK_SIZE = 1 << 20
"""The largest block size."""
BLOCK_SIZES = (BLOCK_SIZE // 4, BLOCK_SIZE // 2, BLOCK_SIZE)
FILE_SIZE_LIMITS = (2 * BLOCK_SIZE, 16 * BLOCK_SIZE)
"""The largest file for each of the smaller `BLOCK_SIZES`, which make its parity cheap (journal/small-files.md)."""
BLOCK_OVERHEAD = 4096
"""The disk space that is accounted for the tags and the header of each stored block."""
MAX_DATA_COUNT = 8
"""For each parity block. A layout without parity uses that column for data too, which spreads files more evenly."""
MAX_SERVER_COUNT = 40
# The mean number of cells that name one server. It resolves a server's weight to about 1%.
_CELLS_PER_SERVER = 96


def get_block_size(size: int) -> int:
    """Return the block size of a file of `size` bytes."""
    return BLOCK_SIZES[bisect_left(FILE_SIZE_LIMITS, size)]


def get_block_extent(size: int, block_number: int) -> tuple[int, int]:
    """Return the offset and the length of a data block in a file of `size` bytes."""
    block_size = get_block_size(size)
    return block_number * block_size, min(block_size, size - block_number * block_size)


def count_blocks(size: int) -> int:
    """Return the number of data blocks of a file of `size` bytes."""
    return -(-size // get_block_size(size))


def get_parity_number(stripe_index: int) -> int:
    return -1 - stripe_index


def get_stored_size(block_length: int) -> int:
    """Return the disk space that is accounted for a block of `block_length` bytes."""
    return -(-block_length // PAGE_SIZE) * PAGE_SIZE + BLOCK_OVERHEAD


class Layout(msgspec.Struct, frozen=True, tag=True, dict=True):
    """A table of stripe rows. A row names no server twice; a cell that names a lost server is degraded."""

    layout_id: int
    site: str
    data_count: int
    parity_count: int
    rows: tuple[tuple[str, ...], ...]

    @cached_property
    def servers(self) -> tuple[str, ...]:
        return tuple(sorted({server for row in self.rows for server in row}))

    @cached_property
    def read_shares(self) -> dict[str, float]:
        """The fraction of data blocks, and so of read traffic, on each server."""
        counts = Counter(server for row in self.rows for server in row[: self.data_count])
        return {server: counts[server] / counts.total() for server in self.servers}

    @cached_property
    def _prefix_counts(self) -> list[tuple[int, ...]]:
        """Element `i` holds the number of cells in `rows[:i]` that name each of `servers`."""
        counts = dict.fromkeys(self.servers, 0)
        prefixes = [tuple(counts.values())]
        for row in self.rows:
            for server in row:
                counts[server] += 1
            prefixes.append(tuple(counts.values()))
        return prefixes

    def count_stripes(self, size: int) -> int:
        return -(-size // (self.data_count * get_block_size(size)))

    def get_stripe_index(self, block_number: int) -> int:
        return block_number // self.data_count if block_number >= 0 else -1 - block_number

    def get_data_blocks(self, size: int, stripe_index: int) -> range:
        """Return the stripe's data block numbers. The last stripe of a file may have fewer than `data_count`."""
        first = stripe_index * self.data_count
        return range(first, min(first + self.data_count, count_blocks(size)))

    def list_stripe_blocks(self, size: int, stripe_index: int) -> list[int]:
        """Return the stripe's data block numbers, then its parity block number if the layout has parity."""
        return [*self.get_data_blocks(size, stripe_index), *[get_parity_number(stripe_index)] * self.parity_count]

    def get_block_length(self, size: int, block_number: int) -> int:
        """Return the byte count of a block. A parity block is as long as the first data block of its stripe."""
        if block_number < 0:
            block_number = self.get_stripe_index(block_number) * self.data_count
        return get_block_extent(size, block_number)[1]

    def get_row(self, content_id: int, stripe_index: int) -> tuple[str, ...]:
        return self.rows[(content_id + stripe_index) % len(self.rows)]

    def get_server(self, content_id: int, block_number: int) -> str:
        column = block_number % self.data_count if block_number >= 0 else self.data_count
        return self.get_row(content_id, self.get_stripe_index(block_number))[column]

    def map_blocks(self, content_id: int, size: int) -> dict[str, list[int]]:
        """Return the block numbers of each piece of a file, in stripe order, by server."""
        pieces: dict[str, list[int]] = {}
        for stripe_index in range(self.count_stripes(size)):
            for block_number in self.list_stripe_blocks(size, stripe_index):
                pieces.setdefault(self.get_server(content_id, block_number), []).append(block_number)
        return pieces

    def map_pieces(self, content_id: int, size: int) -> dict[str, list[int]]:
        """Return `map_blocks`, or for an empty file a piece without blocks on each server of its first row."""
        return self.map_blocks(content_id, size) or {server: [] for server in self.get_row(content_id, 0)}

    def count_piece_blocks(self, content_id: int, size: int) -> dict[str, int]:
        """Return the block count of each piece of a file, by server. The cost does not depend on `size`."""
        counts, last_blocks = self._sum_full_stripes(content_id, size, 1)
        for server in last_blocks:
            counts[server] = counts.get(server, 0) + 1
        return counts

    def compute_stored_bytes(self, content_id: int, size: int) -> dict[str, int]:
        """Return the disk space of each piece of a file, by server. The cost does not depend on `size`."""
        stored_bytes, last_blocks = self._sum_full_stripes(content_id, size, get_stored_size(get_block_size(size)))
        for server, number in last_blocks.items():
            stored_bytes[server] = stored_bytes.get(server, 0) + get_stored_size(self.get_block_length(size, number))
        return stored_bytes

    def _sum_full_stripes(self, content_id: int, size: int, weight: int) -> tuple[dict[str, int], dict[str, int]]:
        """Return, by server, `weight` times its blocks in full stripes, and its block number in the partial stripe."""
        full_count, remainder = divmod(size, self.data_count * get_block_size(size))
        start = content_id % len(self.rows)
        cycle_count, end = divmod(start + full_count, len(self.rows))
        prefixes = self._prefix_counts
        columns = zip(self.servers, prefixes[-1], prefixes[start], prefixes[end], strict=True)
        sums = {
            server: count * weight
            for server, total, before_start, before_end in columns
            if (count := cycle_count * total + before_end - before_start)
        }
        last_numbers = self.list_stripe_blocks(size, full_count) if remainder else []
        return sums, {self.get_server(content_id, number): number for number in last_numbers}

    def is_readable(self, content_id: int, size: int, missing_servers: frozenset[str] | set[str]) -> bool:
        """Return whether every block can be read or reconstructed without the pieces on `missing_servers`."""
        if len(missing_servers) <= self.parity_count:
            return True
        for stripe_index in range(min(self.count_stripes(size), len(self.rows))):
            row = self.get_row(content_id, stripe_index)
            used_cells = row[: len(self.get_data_blocks(size, stripe_index))] + row[self.data_count :]
            if len(missing_servers.intersection(used_cells)) > self.parity_count:
                return False
        return True


def _clip_capacities(capacities: Mapping[str, int], width: int) -> dict[str, float]:
    """Return the usable capacity of each server: at most `1 / width` of the sum, since it appears once in a row."""
    ordered = sorted(capacities.values(), reverse=True)
    limit = min(sum(ordered[index:]) / (width - index) for index in range(width))
    return {server: min(capacities[server], limit) for server in sorted(capacities)}


def choose_data_count(capacities: Mapping[str, int], parity_count: int) -> int:
    """Return the largest `data_count` that leaves within 1% of the most space for data on these servers."""
    data_capacities = {
        count: sum(_clip_capacities(capacities, count + parity_count).values()) * count / (count + parity_count)
        for count in range(1, min(MAX_DATA_COUNT + 1, len(capacities)) - parity_count + 1)
    }
    return max(count for count, capacity in data_capacities.items() if capacity >= 0.99 * max(data_capacities.values()))


def build_layout(
    layout_id: int, site: str, capacities: Mapping[str, int], *, parity: bool = True, data_count: int | None = None
) -> Layout:
    """Build a layout that fills the servers in proportion to `capacities`. The result depends only on the arguments.

    A single server gets no parity.
    """
    if not 1 <= len(capacities) <= MAX_SERVER_COUNT or min(capacities.values()) <= 0:
        raise ValueError(f"a layout needs 1 to {MAX_SERVER_COUNT} servers with positive capacities, got {capacities}")
    parity_count = int(parity and len(capacities) > 1)
    data_count = min(data_count or choose_data_count(capacities, parity_count), len(capacities) - parity_count)
    width = data_count + parity_count
    weights = _clip_capacities(capacities, width)
    cells_per_weight = width / sum(weights.values())
    generator = random.Random(layout_id)
    cell_counts: Counter[str] = Counter()
    column_counts = {server: [0] * width for server in weights}
    rows = []
    for row_count in range(1, _CELLS_PER_SERVER * len(weights) // width + 1):
        # Weighted round robin keeps every run of rows balanced. The jitter varies which servers share a row, so that
        # two slow or lost servers meet in few rows.
        deficits = {
            server: row_count * weight * cells_per_weight - cell_counts[server] + generator.random() * 0.9
            for server, weight in weights.items()
        }
        members = sorted(deficits, key=deficits.__getitem__)[-width:]
        cell_counts.update(members)
        rows.append(_assign_columns(members, column_counts))
    return Layout(layout_id, site, data_count, parity_count, tuple(rows))


def _assign_columns(members: list[str], column_counts: dict[str, list[int]]) -> tuple[str, ...]:
    """Order a row so that each server visits all columns equally: parity is rarely read, and small files use few."""
    row = [""] * len(members)
    for column in range(-1, len(members) - 1):
        server = min(
            (member for member in members if member not in row),
            key=lambda member: column_counts[member][column] * len(row) - sum(column_counts[member]),
        )
        row[column] = server
        column_counts[server][column] += 1
    return tuple(row)


def replace_server(layout: Layout, lost_server: str, capacities: Mapping[str, int]) -> Layout:
    """Give each cell of `lost_server` to the server of `capacities` outside its row that is least used for its size.

    A row without a candidate keeps `lost_server`, and so stays degraded.
    """
    cell_counts = Counter(server for row in layout.rows for server in row)
    rows = []
    for row in layout.rows:
        if lost_server in row and (candidates := sorted(set(capacities) - set(row))):
            replacement = min(candidates, key=lambda server: (cell_counts[server] + 1) / capacities[server])
            cell_counts[replacement] += 1
            row = tuple(replacement if server == lost_server else server for server in row)
        rows.append(row)
    return msgspec.structs.replace(layout, rows=tuple(rows))
