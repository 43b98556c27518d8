"""Disk space accounting for each block server."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Protocol

import numpy as np
import numpy.typing as npt

from costage.model.file_table import ReplicaColumns, group_by_value
from costage.model.records import Replica, ReplicaState, Restripe, Server, ServerState
from costage.model.state import Change, ClusterState
from costage.model.striping.bulk import compute_cell_sizes, compute_parity_sizes
from costage.model.striping.domains import choose_shape, divide_servers
from costage.model.striping.geometry import (
    BLOCK_OVERHEAD,
    BLOCK_SIZE,
    Layout,
    count_blocks,
    get_block_size,
    get_stored_size,
)

OUTPUT_RESERVE = 0.02
"""The fraction of each server that the cache leaves free, so that small outputs never wait for an eviction."""

Integers = npt.NDArray[np.int64]


class Content(Protocol):
    """A `FileInfo`, `Replica`, `Upload` or `Output`."""

    @property
    def content_id(self) -> int: ...
    @property
    def size(self) -> int: ...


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


def _sum_by_server(layout: Layout, cell_servers: Integers, cell_sizes: npt.ArrayLike) -> dict[str, int]:
    sums = np.bincount(cell_servers.ravel(), np.broadcast_to(cell_sizes, cell_servers.shape).ravel())
    return dict(zip(layout.servers, sums.astype(np.int64).tolist(), strict=True))


def compute_footprints(layout: Layout, sizes: Integers) -> Integers:
    """Return each file's disk space, scaled so that a file of whole stripes counts as its size."""
    data_count, parity_count = layout.data_count, layout.parity_count
    parity_sizes = compute_parity_sizes(sizes, data_count, parity_count) + parity_count * BLOCK_OVERHEAD
    footprints: Integers = (sizes + BLOCK_OVERHEAD + parity_sizes) * data_count // (data_count + parity_count)
    return footprints


def _sum_output_footprints(layout: Layout, sizes: Integers) -> int:
    """An excess within `OUTPUT_RESERVE` is ignored, so that large outputs can use exactly the stated limits."""
    footprints = compute_footprints(layout, sizes)
    return int(np.where(footprints > (1 + OUTPUT_RESERVE) * sizes, footprints, sizes).sum())


def _compute_output_footprint(layout: Layout, size: int) -> int:
    """`_sum_output_footprints` for one file, in a tenth of the time."""
    data_count, parity_count, block_size = layout.data_count, layout.parity_count, get_block_size(size)
    stripe_count, remainder = divmod(size, data_count * block_size)
    parity_size = parity_count * (stripe_count * block_size + min(remainder, block_size) + BLOCK_OVERHEAD)
    footprint = (size + BLOCK_OVERHEAD + parity_size) * data_count // (data_count + parity_count)
    return footprint if footprint > (1 + OUTPUT_RESERVE) * size else size


def _compute_max_piece_size(size: int) -> int:
    return size + count_blocks(size) * get_stored_size(1)


def compute_data_capacity(servers: list[Server]) -> int:
    hosts = {server.name: server.failure_domain for server in servers}
    groups = divide_servers({server.name: server.capacity for server in servers}, hosts)
    return round(sum(choose_shape(group, hosts).data_capacity for group in groups))


def _get_hardware(server: Change | None) -> tuple[int, str, bool, bool] | None:
    return (
        (server.capacity, server.failure_domain, server.state is ServerState.LOST, server.is_draining)
        if isinstance(server, Server)
        else None
    )


class SpaceLedger:
    """Derived from the replica table. A replica counts from its creation until its deletion is confirmed."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._totals: defaultdict[tuple[int, bool], _CellTotals] = defaultdict(_CellTotals)
        """By layout id, and by whether the replicas are being deleted."""
        self._cell_servers: dict[int, Integers] = {}
        self._used_sizes: dict[tuple[str, bool], Counter[str]] = {}
        self._data_capacities: dict[tuple[str, bool], int] = {}
        self._capacities: dict[int, int] = {}
        self._cycle_sizes: dict[int, dict[str, int]] = {}
        """By layout id, each server's disk space for one stripe on every row."""
        self._leased_replicas: dict[str, tuple[list[Replica], Counter[str]]] = {}
        """By site, the tombstoned replicas that readers keep open, and their disk space by server."""
        self._added_sizes: Counter[str] = Counter()
        """By site, a total that grows by at least as much as any server's used size."""
        self._added_size_limits: dict[int, int] = {}
        """By layout id, a value of `_added_sizes` up to which no server is full. It spares each save the exact sums."""
        self.output_sizes: Counter[str] = Counter()
        """The file bytes of each site's durable replicas."""
        self.output_footprints: Counter[str] = Counter()
        """Their footprints. A file of one block has parity blocks of its own size."""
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
                self.output_footprints[layout.site] += _sum_output_footprints(layout, sizes[is_durable[members]])

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        for record, sign in ((old, -1), (new, 1)):
            if isinstance(record, Replica):
                self._add_replica(record, sign)
            elif isinstance(record, Restripe):
                self._add_replica(record.replica, sign)
        if isinstance(old or new, Layout | Server):
            self._capacities.clear()
            self._added_size_limits.clear()
        if isinstance(new, Server) and _get_hardware(new) != _get_hardware(old):
            self._data_capacities = {key: size for key, size in self._data_capacities.items() if key[0] != new.site}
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
        if sign > 0:
            self._added_sizes[replica.site] += _compute_max_piece_size(replica.size)
        if replica.is_durable and not is_deleting:
            self.output_sizes[replica.site] += sign * replica.size
            footprint = _compute_output_footprint(self._state.layouts[replica.layout_id], replica.size)
            self.output_footprints[replica.site] += sign * footprint

    def sum_by_server(self, layout: Layout, cell_sizes: npt.ArrayLike) -> dict[str, int]:
        if layout.layout_id not in self._cell_servers:
            self._cell_servers[layout.layout_id] = np.searchsorted(layout.servers, layout.rows)
        return _sum_by_server(layout, self._cell_servers[layout.layout_id], cell_sizes)

    def _get_used_sizes(self, site: str, is_deleting: bool) -> Counter[str]:
        if (site, is_deleting) not in self._used_sizes:
            sizes = self._used_sizes[site, is_deleting] = Counter()
            for layout in self._state.layouts.values():
                if layout.site == site:
                    sizes.update(
                        self.sum_by_server(layout, self._totals[layout.layout_id, is_deleting].get_sizes(layout))
                    )
        return self._used_sizes[site, is_deleting]

    def set_leased_replicas(self, site: str, replicas: list[Replica]) -> None:
        """Stop expecting the space of these tombstoned replicas, so that evictions make up for it."""
        if site not in self._leased_replicas or replicas != self._leased_replicas[site][0]:
            sizes: Counter[str] = Counter()
            for layout_id in {replica.layout_id for replica in replicas}:
                members = [replica for replica in replicas if replica.layout_id == layout_id]
                sizes.update(self.compute_demand(self._state.layouts[layout_id], members))
            self._leased_replicas[site] = replicas, sizes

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
        if (key := (site, with_lost_servers)) not in self._data_capacities:
            servers = [
                server
                for server in self._state.servers.values()
                if server.site == site
                and server.capacity
                and ((with_lost_servers and not server.is_draining) or server.state is not ServerState.LOST)
            ]
            self._data_capacities[key] = compute_data_capacity(servers)
        return self._data_capacities[key]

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
        if after_deletions:
            deleting = self._leased_replicas.get(layout.site, ([], Counter()))[1] & deleting
        fraction = 1 if for_output else 1 - OUTPUT_RESERVE
        return {
            name: int(self._state.servers[name].capacity * fraction) - used.get(name, 0) - deleting.get(name, 0)
            for name in layout.servers
        }

    def compute_occupancy_after_move(self, layout: Layout, moved: Layout) -> float:
        """Return the used fraction of the fullest server that gets more of `layout`'s blocks in `moved`."""
        cell_sizes = self._totals[layout.layout_id, False].get_sizes(layout)
        old_sizes, used_sizes = self.sum_by_server(layout, cell_sizes), self._get_used_sizes(layout.site, False)
        new_sizes = _sum_by_server(moved, np.searchsorted(moved.servers, moved.rows), cell_sizes)
        fractions = (
            (used_sizes[name] + added_size) / self._state.servers[name].capacity
            for name, size in new_sizes.items()
            if (added_size := size - old_sizes.get(name, 0)) > 0
        )
        return max(fractions, default=0.0)

    def has_space(
        self, layout: Layout, files: Iterable[Content], *, after_deletions: bool = False, for_output: bool = False
    ) -> bool:
        if is_save := for_output and not after_deletions:
            added_size, files = self._added_sizes[layout.site], list(files)
            max_size = sum(_compute_max_piece_size(file.size) for file in files)
            if added_size + max_size <= self._added_size_limits.get(layout.layout_id, -1):
                return True
        free_sizes = self.get_free_sizes(layout, after_deletions=after_deletions, for_output=for_output)
        if is_save:
            self._added_size_limits[layout.layout_id] = added_size + min(free_sizes.values())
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
