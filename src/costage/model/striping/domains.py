"""Builds layouts that survive the loss of any one host, and of any two disks where a site has ten or more.

`hosts` maps a server to its failure domain. A server that it lacks is a host of its own.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Mapping, Set
from types import MappingProxyType
from typing import NamedTuple

import msgspec

from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, MAX_PARITY_COUNT, MAX_RUN_LENGTH, Layout

MAX_SERVER_COUNT = 40
_MIN_RUNS_PER_DISK = 32
"""The fewer runs a disk holds, the less evenly the disks fill."""
_MIN_HOST_PROTECTED_FRACTION = 0.25
"""Hosts so unequal that their protection leaves less than this fraction of the space are not protected."""
# The mean number of cells that name one server. It resolves a server's weight to about 1%.
_CELLS_PER_SERVER = 96
_NO_HOSTS: Mapping[str, str] = MappingProxyType({})


class Shape(NamedTuple):
    data_count: int
    parity_count: int
    host_limit: int
    """The most blocks of a stripe on one host."""
    data_capacity: float
    """The file bytes that the servers hold in this shape."""


class Protection(NamedTuple):
    """What every file of a layout survives: `disk_count` more disks, or else one host."""

    disk_count: int
    survives_host: bool

    def exceeds(self, other: "Protection") -> bool:
        return self != other and self.disk_count >= other.disk_count and self.survives_host >= other.survives_host


def _compute_weights(
    capacities: Mapping[str, int], hosts: Mapping[str, str], width: int, host_limit: int
) -> dict[str, float]:
    """Return the usable capacity of each server, given that a row names it once and its host `host_limit` times."""
    groups = defaultdict(list)
    for server in sorted(capacities):
        groups[hosts.get(server, server)].append(server)
    if sum(min(len(servers), host_limit) for servers in groups.values()) < width:
        return {}

    def clip_capacities(column_size: float) -> dict[str, float]:
        weights: dict[str, float] = {}
        for servers in groups.values():
            sizes = [min(capacities[server], column_size) for server in servers]
            scale = min(1, host_limit * column_size / sum(sizes))
            weights.update(zip(servers, (size * scale for size in sizes), strict=True))
        return weights

    # Bisect for the largest column size at which the servers can fill all `width` columns.
    low, high = 0.0, sum(capacities.values()) / width
    middle = high
    while high - low > 1e-4 * high:
        if sum(clip_capacities(middle).values()) >= width * middle * (1 - 1e-9):
            low = middle
        else:
            high = middle
        middle = (low + high) / 2
    return clip_capacities(low)


def choose_shape(capacities: Mapping[str, int], hosts: Mapping[str, str], data_count: int | None = None) -> Shape:
    """Return the safest and widest shape that leaves within 1% of the most space for data.

    With `data_count`, return the shape that is nearest to it. 1 stores two copies.
    """
    if len(capacities) == 1:
        return Shape(1, 0, 1, sum(capacities.values()))
    is_large = len(capacities) >= MAX_DATA_COUNT + MAX_PARITY_COUNT
    parity_counts = [1] if data_count == 1 else [2] if is_large else [1, 2]

    def find_best_shape(*, protects_hosts: bool) -> Shape | None:
        shapes = []
        for parity_count in parity_counts:
            for count in range(1, (data_count or MAX_DATA_COUNT) + 1):
                width = count + parity_count
                host_limit = parity_count if protects_hosts else width
                if weights := _compute_weights(capacities, hosts, width, host_limit):
                    shapes.append(Shape(count, parity_count, host_limit, sum(weights.values()) * count / width))
        if data_count:
            shapes = [shape for shape in shapes if shape.data_count == max(shapes).data_count]
        min_capacity = 0.99 * max((shape.data_capacity for shape in shapes), default=0)
        shapes = [shape for shape in shapes if shape.data_capacity >= min_capacity]
        return max(shapes, key=lambda shape: (shape.parity_count, shape.data_count), default=None)

    protected, unprotected = find_best_shape(protects_hosts=True), find_best_shape(protects_hosts=False)
    assert unprotected
    if protected and protected.data_capacity >= _MIN_HOST_PROTECTED_FRACTION * unprotected.data_capacity:
        return protected
    return unprotected


def choose_stripes_per_row(capacities: Mapping[str, int]) -> int:
    """Return one run, which balances readers best (journal/failure-domains.md), or less for very small disks."""
    block_count = sum(capacities.values()) // len(capacities) // BLOCK_SIZE
    count = min(max(block_count // _MIN_RUNS_PER_DISK, 1), MAX_RUN_LENGTH)
    return 1 << count.bit_length() - 1


def divide_servers(capacities: Mapping[str, int], hosts: Mapping[str, str]) -> list[dict[str, int]]:
    """Return the capacities of each layout of these servers. Every host's disks are spread over all layouts."""
    names = sorted(capacities, key=lambda name: (hosts.get(name, name), name))
    group_count = -(-len(names) // MAX_SERVER_COUNT)
    return [{name: capacities[name] for name in names[index::group_count]} for index in range(group_count)]


def build_layout(
    layout_id: int,
    site: str,
    capacities: Mapping[str, int],
    *,
    hosts: Mapping[str, str] = _NO_HOSTS,
    data_count: int | None = None,
) -> Layout:
    """Build a layout that fills the servers in proportion to `capacities`. The result depends only on the arguments."""
    if not 1 <= len(capacities) <= MAX_SERVER_COUNT or min(capacities.values()) <= 0:
        raise ValueError(f"a layout needs 1 to {MAX_SERVER_COUNT} servers with positive capacities, got {capacities}")
    data_count, parity_count, host_limit, _ = choose_shape(capacities, hosts, data_count)
    width = data_count + parity_count
    weights = dict(sorted(_compute_weights(capacities, hosts, width, host_limit).items()))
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
        members: list[str] = []
        host_counts: Counter[str] = Counter()
        for server in sorted(deficits, key=deficits.__getitem__, reverse=True):
            if len(members) < width and host_counts[host := hosts.get(server, server)] < host_limit:
                host_counts[host] += 1
                members.insert(0, server)
        cell_counts.update(members)
        rows.append(_assign_columns(members, column_counts))
    stripes_per_row = choose_stripes_per_row(capacities)
    return Layout(layout_id, site, data_count, parity_count, tuple(rows), stripes_per_row)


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


def replace_server(
    layout: Layout, lost_server: str, capacities: Mapping[str, int], hosts: Mapping[str, str] = _NO_HOSTS
) -> Layout:
    """Give each cell of `lost_server` to the server of `capacities` outside its row that is least used for its size.

    No row loses its protection against a host. A row without a candidate keeps `lost_server`, and so stays degraded.
    """
    cell_counts = Counter(server for row in layout.rows for server in row)
    rows = list(layout.rows)
    for index, row in enumerate(rows):
        if lost_server not in row:
            continue
        host_counts = Counter(hosts.get(server, server) for server in row)
        host_limit = layout.parity_count if max(host_counts.values()) <= layout.parity_count else len(row)
        host_counts[hosts.get(lost_server, lost_server)] -= 1
        candidates = [
            name for name in sorted(capacities.keys() - row) if host_counts[hosts.get(name, name)] < host_limit
        ]
        if candidates:
            replacement = min(candidates, key=lambda server: (cell_counts[server] + 1) / capacities[server])
            cell_counts[replacement] += 1
            rows[index] = tuple(replacement if server == lost_server else server for server in row)
    return msgspec.structs.replace(layout, rows=tuple(rows))


def assess_protection(layout: Layout, hosts: Mapping[str, str], missing_servers: Set[str] = frozenset()) -> Protection:
    """Return what `layout` survives in addition to the loss of `missing_servers`."""

    def survives_host(row: tuple[str, ...]) -> bool:
        host_counts = Counter(hosts.get(server, server) for server in row if server not in missing_servers)
        return host_counts.total() - max(host_counts.values(), default=0) >= layout.data_count

    disk_count = layout.parity_count - layout.count_worst_loss(missing_servers)
    return Protection(disk_count, all(map(survives_host, layout.rows)))
