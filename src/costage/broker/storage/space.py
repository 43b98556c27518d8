"""Disk space accounting for each block server."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Protocol

import numpy as np
import numpy.typing as npt

from costage.model.file_table import ReplicaColumns, group_by_value
from costage.model.layout import (
    BLOCK_OVERHEAD,
    BLOCK_SIZE,
    BLOCK_SIZES,
    FILE_SIZE_LIMITS,
    MAX_DATA_COUNT,
    PAGE_SIZE,
    Layout,
    get_stored_size,
)
from costage.model.records import Replica, ReplicaState, Restripe, Server, ServerState
from costage.model.state import Change, ClusterState

OUTPUT_RESERVE = 0.02
"""The fraction of each server that the cache leaves free, so that small outputs never wait for an eviction."""

Integers = npt.NDArray[np.int64]


class Content(Protocol):
    """A `FileInfo`, `Replica`, `Upload` or `Output`."""

    @property
    def content_id(self) -> int: ...
    @property
    def size(self) -> int: ...


def get_block_sizes(sizes: npt.ArrayLike) -> Integers:
    """`get_block_size` for many files."""
    return np.take(np.array(BLOCK_SIZES, np.int64), np.searchsorted(FILE_SIZE_LIMITS, sizes))


def compute_parity_sizes(sizes: npt.ArrayLike, data_count: int = MAX_DATA_COUNT) -> Integers:
    block_sizes = get_block_sizes(sizes)
    stripe_counts, remainders = np.divmod(sizes, data_count * block_sizes)
    parity_sizes: Integers = stripe_counts * block_sizes + np.minimum(remainders, block_sizes)
    return parity_sizes


def compute_cell_sizes(layout: Layout, content_ids: npt.ArrayLike, sizes: npt.ArrayLike) -> Integers:
    """Return the disk space that the files take in each cell of `layout`, indexed by row and column."""
    row_count = len(layout.rows)
    starts = (np.asarray(content_ids, np.uint64) % np.uint64(row_count)).astype(np.int64)
    block_sizes = get_block_sizes(sizes)
    full_counts, remainders = np.divmod(np.asarray(sizes, np.int64), layout.data_count * block_sizes)
    cycle_counts, ends = np.divmod(starts + full_counts, row_count)
    stored_sizes = block_sizes + BLOCK_OVERHEAD
    steps = np.bincount(starts, stored_sizes, row_count) - np.bincount(ends, stored_sizes, row_count)
    full_sizes = steps.cumsum() + cycle_counts @ stored_sizes
    # The last stripe has some whole blocks and then a partial one, in the column after the last if it rounds up.
    whole_counts, lengths = np.divmod(-(-remainders // PAGE_SIZE) * PAGE_SIZE, block_sizes)
    width = layout.data_count + 1
    partial_cells = ends * width + whole_counts
    whole_sizes, partial_sizes = (
        np.bincount(partial_cells, weights, row_count * width).reshape(row_count, width)
        for weights in (stored_sizes, lengths + (lengths > 0) * BLOCK_OVERHEAD)
    )
    cell_sizes = full_sizes[:, None] + whole_sizes[:, :0:-1].cumsum(axis=1)[:, ::-1] + partial_sizes[:, :-1]
    return np.hstack([cell_sizes, cell_sizes[:, : layout.parity_count]]).astype(np.int64)


class _CellTotals:
    """The space of a set of replicas in one layout. It is kept by cell, so it stays valid when a server is replaced."""

    def __init__(self) -> None:
        self.replica_count = 0
        self._sizes: Integers = np.zeros((), np.int64)
        # Changes are summed in batches, because one NumPy pass costs as much for 1 replica as for 1,000.
        self._pending: dict[int, list[Replica]] = {1: [], -1: []}

    def add_sizes(self, replica_count: int, sizes: Integers) -> None:
        self.replica_count += replica_count
        self._sizes = self._sizes + sizes

    def add_replica(self, replica: Replica, sign: int) -> None:
        self.replica_count += sign
        self._pending[sign].append(replica)

    def get_sizes(self, layout: Layout) -> Integers:
        for sign, replicas in self._pending.items():
            if replicas:
                self._sizes = self._sizes + sign * _sum_cells(layout, replicas)
                replicas.clear()
        return self._sizes


def _sum_cells(layout: Layout, files: Iterable[Content]) -> Integers:
    files = list(files)
    return compute_cell_sizes(layout, [file.content_id for file in files], [file.size for file in files])


class SpaceLedger:
    """Derived from the replica table. A replica counts from its creation until its deletion is confirmed."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._totals: defaultdict[tuple[int, bool], _CellTotals] = defaultdict(_CellTotals)
        """By layout id, and by whether the replicas are being deleted."""
        self._cell_servers: dict[int, Integers] = {}
        self._used_sizes: dict[tuple[str, bool], Counter[str]] = {}
        self._server_capacities: dict[tuple[str, bool], list[int]] = {}
        self._capacities: dict[int, int] = {}
        self._cycle_sizes: dict[int, dict[str, int]] = {}
        """By layout id, each server's disk space for one stripe on every row."""
        self.output_sizes: Counter[str] = Counter()
        """The file bytes of each site's durable replicas."""
        for columns in state.files.iterate_columns():
            self._load_columns(columns)
        for restripe in state.restripes.values():
            self._add_replica(restripe.replica, 1)
        state.observers.append(self._observe_change)

    def _load_columns(self, columns: ReplicaColumns) -> None:
        content_ids, all_sizes, is_durable = (
            columns["content_id"],
            columns["size"].view(np.int64),
            columns["is_durable"],
        )
        for key, members in group_by_value(
            columns["layout_id"] * 2 + (columns["state"] == ReplicaState.DELETING.value)
        ):
            layout, is_deleting, sizes = self._state.layouts[key // 2], bool(key % 2), all_sizes[members]
            cell_sizes = compute_cell_sizes(layout, content_ids[members], sizes)
            self._totals[layout.layout_id, is_deleting].add_sizes(len(members), cell_sizes)
            if not is_deleting:
                self.output_sizes[layout.site] += int(sizes[is_durable[members]].sum())

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        for record, sign in ((old, -1), (new, 1)):
            if isinstance(record, Replica):
                self._add_replica(record, sign)
            elif isinstance(record, Restripe):
                self._add_replica(record.replica, sign)
        if isinstance(old or new, Layout | Server):
            self._capacities.clear()
            self._server_capacities.clear()
        if isinstance(old, Layout):
            self._cycle_sizes.pop(old.layout_id, None)
            self._cell_servers.pop(old.layout_id, None)
            self._used_sizes.clear()
            if new is None:
                for is_deleting in (False, True):
                    self._totals.pop((old.layout_id, is_deleting), None)

    def _add_replica(self, replica: Replica, sign: int) -> None:
        is_deleting = replica.state is ReplicaState.DELETING
        self._totals[replica.layout_id, is_deleting].add_replica(replica, sign)
        self._used_sizes.pop((replica.site, is_deleting), None)
        if replica.is_durable and not is_deleting:
            self.output_sizes[replica.site] += sign * replica.size

    def sum_by_server(self, layout: Layout, cell_sizes: npt.ArrayLike) -> dict[str, int]:
        if layout.layout_id not in self._cell_servers:
            self._cell_servers[layout.layout_id] = np.searchsorted(layout.servers, layout.rows)
        cell_servers = self._cell_servers[layout.layout_id]
        sums = np.bincount(cell_servers.ravel(), np.broadcast_to(cell_sizes, cell_servers.shape).ravel())
        return dict(zip(layout.servers, sums.astype(np.int64).tolist(), strict=True))

    def _get_used_sizes(self, site: str, is_deleting: bool) -> Counter[str]:
        if (site, is_deleting) not in self._used_sizes:
            sizes = self._used_sizes[site, is_deleting] = Counter()
            for layout in self._state.layouts.values():
                if layout.site == site:
                    sizes.update(
                        self.sum_by_server(layout, self._totals[layout.layout_id, is_deleting].get_sizes(layout))
                    )
        return self._used_sizes[site, is_deleting]

    def count_replicas(self, layout_id: int) -> int:
        return self._totals[layout_id, False].replica_count + self._totals[layout_id, True].replica_count

    def get_capacity(self, site: str) -> int:
        """Return the disk space of the site's servers that are not lost."""
        return sum(
            server.capacity
            for server in self._state.servers.values()
            if server.site == site and server.state is not ServerState.LOST
        )

    def get_data_capacity(self, site: str, *, with_lost_servers: bool = False) -> int:
        """Return the site's disk space less that of parity, which takes half of it on two servers."""
        if (capacities := self._server_capacities.get((site, with_lost_servers))) is None:
            capacities = self._server_capacities[site, with_lost_servers] = [
                server.capacity
                for server in self._state.servers.values()
                if server.site == site and (with_lost_servers or server.state is not ServerState.LOST)
            ]
        if len(capacities) < 2:
            return sum(capacities)
        # A row names each server once, so the others must hold a block for each one of the largest.
        return sum(capacities) - max(*capacities, sum(capacities) // (MAX_DATA_COUNT + 1))

    def get_used_size(self, site: str) -> int:
        return self._get_used_sizes(site, False).total() + self._get_used_sizes(site, True).total()

    def compute_demand(self, layout: Layout, files: Iterable[Content]) -> dict[str, int]:
        """Return the exact disk space that `files` take on each server of `layout`."""
        return self.sum_by_server(layout, _sum_cells(layout, files))

    def get_free_sizes(
        self, layout: Layout, *, after_deletions: bool = False, for_output: bool = False
    ) -> dict[str, int]:
        """Return the free disk space on each server of `layout`. A server replacement can make it negative."""
        used, deleting = self._get_used_sizes(layout.site, False), self._get_used_sizes(layout.site, True)
        fraction = 1 if for_output else 1 - OUTPUT_RESERVE
        return {
            name: int(self._state.servers[name].capacity * fraction)
            - used[name]
            - (0 if after_deletions else deleting[name])
            for name in layout.servers
        }

    def has_space(
        self, layout: Layout, files: Iterable[Content], *, after_deletions: bool = False, for_output: bool = False
    ) -> bool:
        free_sizes = self.get_free_sizes(layout, after_deletions=after_deletions, for_output=for_output)
        return all(size <= free_sizes[name] for name, size in self.compute_demand(layout, files).items() if size)

    def estimate_free_size(self, layout: Layout, *, after_deletions: bool = False) -> int:
        """Return the file bytes that fit until the first server is full, if they spread evenly over the rows."""
        return self._convert_to_file_size(layout, self.get_free_sizes(layout, after_deletions=after_deletions))

    def estimate_capacity(self, layout: Layout) -> int:
        """Return `estimate_free_size` for empty servers."""
        if layout.layout_id not in self._capacities:
            sizes = {name: int(self._state.servers[name].capacity * (1 - OUTPUT_RESERVE)) for name in layout.servers}
            self._capacities[layout.layout_id] = self._convert_to_file_size(layout, sizes)
        return self._capacities[layout.layout_id]

    def _convert_to_file_size(self, layout: Layout, disk_sizes: dict[str, int]) -> int:
        if not (cycle_sizes := self._cycle_sizes.get(layout.layout_id)):
            cycle_sizes = self._cycle_sizes[layout.layout_id] = self.sum_by_server(layout, get_stored_size(BLOCK_SIZE))
        cycle_count = min(disk_sizes[name] / size for name, size in cycle_sizes.items())
        return int(cycle_count * len(layout.rows) * layout.data_count * BLOCK_SIZE)
