"""Computed placement of a file's blocks on the servers of one site.

Data block `n >= 0` holds the bytes from `n * get_block_size(size)`, in every layout. Stripe `s` consists of
`data_count` consecutive data blocks and `parity_count` parity blocks, whose numbers are negative. The stripe lies on
row `(content_id + s // stripes_per_row) % len(rows)`: data blocks in column order, then parity.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Set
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
MAX_PARITY_COUNT = 2
MAX_RUN_LENGTH = 16
"""The stripes of a run. A hard disk that reads 16 MiB at 200 MB/s after a seek of 12 ms streams 87% of the time."""
_PARITY_NUMBER_STRIDE = 1 << 32
_MAX_CACHED_LOSS_COUNTS = 64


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


def get_parity_number(stripe_index: int, parity_index: int = 0) -> int:
    return -1 - stripe_index - parity_index * _PARITY_NUMBER_STRIDE


def get_parity_index(parity_number: int) -> int:
    return (-1 - parity_number) // _PARITY_NUMBER_STRIDE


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
    stripes_per_row: int = 1
    """The consecutive stripes of a file that lie on one row; a power of two."""

    @cached_property
    def servers(self) -> tuple[str, ...]:
        return tuple(sorted({server for row in self.rows for server in row}))

    @cached_property
    def read_shares(self) -> dict[str, float]:
        """The fraction of data blocks, and so of read traffic, on each server."""
        counts = Counter(server for row in self.rows for server in row[: self.data_count])
        return {server: counts[server] / counts.total() for server in self.servers}

    @cached_property
    def _loss_counts(self) -> dict[frozenset[str], int]:
        return {}

    def count_stripes(self, size: int) -> int:
        return -(-size // (self.data_count * get_block_size(size)))

    def get_stripe_index(self, block_number: int) -> int:
        return block_number // self.data_count if block_number >= 0 else (-1 - block_number) % _PARITY_NUMBER_STRIDE

    def get_column(self, block_number: int) -> int:
        return block_number % self.data_count if block_number >= 0 else self.data_count + get_parity_index(block_number)

    def get_data_blocks(self, size: int, stripe_index: int) -> range:
        """Return the stripe's data block numbers. The last stripe of a file may have fewer than `data_count`."""
        first = stripe_index * self.data_count
        return range(first, min(first + self.data_count, count_blocks(size)))

    def list_parity_blocks(self, stripe_index: int) -> list[int]:
        return [get_parity_number(stripe_index, parity_index) for parity_index in range(self.parity_count)]

    def list_stripe_blocks(self, size: int, stripe_index: int) -> list[int]:
        """Return the stripe's data block numbers, then its parity block numbers."""
        return [*self.get_data_blocks(size, stripe_index), *self.list_parity_blocks(stripe_index)]

    def get_block_length(self, size: int, block_number: int) -> int:
        """Return the byte count of a block. A parity block is as long as the first data block of its stripe."""
        if block_number < 0:
            block_number = self.get_stripe_index(block_number) * self.data_count
        return get_block_extent(size, block_number)[1]

    def get_run(self, size: int, stripe_index: int) -> range:
        """Return the stripes, `stripe_index` among them, that each disk of their row reads in one operation."""
        length = min(self.stripes_per_row, MAX_RUN_LENGTH)
        first = stripe_index - stripe_index % length
        return range(first, min(first + length, self.count_stripes(size)))

    def get_row(self, content_id: int, stripe_index: int) -> tuple[str, ...]:
        return self.rows[(content_id + stripe_index // self.stripes_per_row) % len(self.rows)]

    def get_server(self, content_id: int, block_number: int) -> str:
        return self.get_row(content_id, self.get_stripe_index(block_number))[self.get_column(block_number)]

    def map_blocks(
        self, content_id: int, size: int, stripe_indexes: Iterable[int] | None = None
    ) -> dict[str, list[int]]:
        """Return by server the block numbers of `stripe_indexes`, by default of the whole file, in stripe order."""
        pieces: dict[str, list[int]] = {}
        for stripe_index in range(self.count_stripes(size)) if stripe_indexes is None else stripe_indexes:
            row = self.get_row(content_id, stripe_index)
            for block_number in self.list_stripe_blocks(size, stripe_index):
                pieces.setdefault(row[self.get_column(block_number)], []).append(block_number)
        return pieces

    def map_pieces(self, content_id: int, size: int) -> dict[str, list[int]]:
        """Return `map_blocks`, or for an empty file a piece without blocks on each server of its first row."""
        return self.map_blocks(content_id, size) or {server: [] for server in self.get_row(content_id, 0)}

    def list_piece_blocks(self, content_id: int, size: int, server: str) -> list[int]:
        """Return the entry of `server` in `map_blocks`, without computing the others."""
        numbers: list[int] = []
        stripe_count, block_count = self.count_stripes(size), count_blocks(size)
        for first in range(0, stripe_count, self.stripes_per_row):
            if server in (row := self.get_row(content_id, first)):
                column, indexes = row.index(server), range(first, min(first + self.stripes_per_row, stripe_count))
                if column < self.data_count:
                    end = min(indexes.stop * self.data_count, block_count)
                    numbers += range(first * self.data_count + column, end, self.data_count)
                else:
                    numbers += (get_parity_number(index, column - self.data_count) for index in indexes)
        return numbers

    def count_piece_blocks(self, content_id: int, size: int) -> dict[str, int]:
        """Return the block count of each piece of a file, by server."""
        counts: dict[str, int] = {}
        for servers, block_count, _ in self._group_blocks(content_id, size):
            for server in servers:
                counts[server] = counts.get(server, 0) + block_count
        return counts

    def compute_stored_bytes(self, content_id: int, size: int) -> dict[str, int]:
        """Return the disk space of each piece of a file, by server."""
        sizes: dict[str, int] = {}
        for servers, block_count, length in self._group_blocks(content_id, size):
            stored_size = block_count * get_stored_size(length)
            for server in servers:
                sizes[server] = sizes.get(server, 0) + stored_size
        return sizes

    def _count_full_stripes(self, content_id: int, size: int) -> Iterator[tuple[tuple[str, ...], int]]:
        """Yield each row that has full stripes of the file, with their count."""
        full_count, step = size // (self.data_count * get_block_size(size)), self.stripes_per_row
        cycle_count, remainder = divmod(full_count, step * len(self.rows))
        for first in range(0, min(full_count, step * len(self.rows)), step):
            yield self.get_row(content_id, first), cycle_count * step + min(max(remainder - first, 0), step)

    def _map_partial_stripe(self, content_id: int, size: int) -> dict[str, list[int]]:
        full_count = size // (self.data_count * get_block_size(size))
        return self.map_blocks(content_id, size, range(full_count, self.count_stripes(size)))

    def _group_blocks(self, content_id: int, size: int) -> Iterator[tuple[tuple[str, ...], int, int]]:
        """Yield servers, with the count and the length of the blocks that each of them has in this group."""
        for row, count in self._count_full_stripes(content_id, size):
            yield row, count, get_block_size(size)
        for server, (number,) in self._map_partial_stripe(content_id, size).items():
            yield (server,), 1, self.get_block_length(size, number)

    def count_worst_loss(self, missing_servers: Set[str]) -> int:
        """Return the most cells of one row that name `missing_servers`."""
        if not missing_servers:
            return 0
        if (names := frozenset(missing_servers)) not in self._loss_counts:
            if len(self._loss_counts) >= _MAX_CACHED_LOSS_COUNTS:
                self._loss_counts.clear()
            self._loss_counts[names] = max(len(names.intersection(row)) for row in self.rows)
        return self._loss_counts[names]

    def tolerates_loss(self, missing_servers: Set[str]) -> bool:
        """Return whether any file can be read and sealed without `missing_servers`."""
        return len(missing_servers) <= self.parity_count or self.count_worst_loss(missing_servers) <= self.parity_count

    def is_readable(self, content_id: int, size: int, missing_servers: frozenset[str] | set[str]) -> bool:
        """Return whether every block can be read or reconstructed without the pieces on `missing_servers`."""
        if self.tolerates_loss(missing_servers):
            return True
        if not size:
            return not missing_servers.issuperset(self.map_pieces(content_id, 0))
        rows = [tuple(self._map_partial_stripe(content_id, size))]
        rows += (row for row, _ in self._count_full_stripes(content_id, size))
        return all(len(missing_servers.intersection(row)) <= self.parity_count for row in rows)

    def relocate_blocks(self, content_id: int, size: int, holders: dict[int, str]) -> "Layout":
        """Return a layout for this file alone, in which each block number of `holders` is on the given server."""
        if not holders:
            return self
        rows = [list(self.get_row(content_id, index)) for index in range(max(self.count_stripes(size), 1))]
        for number, server in holders.items():
            rows[self.get_stripe_index(number)][self.get_column(number)] = server
        rotated_rows = tuple(tuple(rows[(index - content_id) % len(rows)]) for index in range(len(rows)))
        return msgspec.structs.replace(self, rows=rotated_rows, stripes_per_row=1)
