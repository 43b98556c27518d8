"""Per-file control state in NumPy columns, allocated and checkpointed in pages of consecutive file ids.

A page has as many layers as its most replicated file has replicas, and each row names its site. Neighbouring outputs
come from all sites, so a layer for each site would be mostly empty.

Only recently written pages are arrays. The others are packed into byte planes, each with one byte of every row of a
layer. Most planes are constant or equal in all layers, and are shared, which saves two thirds of the memory.
"""

import itertools
import struct
from collections import deque
from collections.abc import Collection, Iterator
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt

from costage.model.records import RecallCompletion, Replica, ReplicaRemoval, ReplicaState

FILES_PER_PAGE = 1024
MAX_UNPACKED_PAGE_COUNT = 1024
SCAN_PAGE_COUNT = 256
"""The step of a scan, which keeps its temporary arrays near the processor's caches."""

# The fields before `site_number` follow `Replica`'s order. An empty row is all zeros.
_REPLICA_ROW = np.dtype(
    [
        ("state", "u1"),
        ("generation", "<u8"),
        ("layout_id", "<u4"),
        ("size", "<u8"),
        ("content_id", "<u8"),
        ("is_durable", "?"),
        ("site_number", "u1"),
    ]
)
_ROW_STRUCT = struct.Struct("<BQIQQ?B")
_STATES = {state.value: state for state in ReplicaState}

# NumPy copies opaque rows many times faster than rows with fields.
_OPAQUE_ROW = np.dtype(f"V{_REPLICA_ROW.itemsize}")
_EMPTY_ROW = np.zeros((), _REPLICA_ROW)
_EMPTY_PAGE = np.zeros((0, FILES_PER_PAGE), _REPLICA_ROW)
_CONSTANT_PLANES = {plane: plane for plane in (bytes([value]) * FILES_PER_PAGE for value in range(256))}

_PackedPage = tuple[bytes, ...]
"""By byte offset in the row, then by layer."""


class FilePage(msgspec.Struct, frozen=True):
    """The stored form of a page. Equal bytes of all values are adjacent, so that the constant ones compress away."""

    sites: list[str]
    """By site number."""
    rows: bytes
    recall_times: bytes


def _shuffle_bytes(values: npt.NDArray[Any]) -> bytes:
    return np.frombuffer(values, np.uint8).reshape(-1, values.itemsize).T.tobytes()


def _unshuffle_bytes(data: bytes, value_type: np.dtype[Any]) -> npt.NDArray[Any]:
    return np.frombuffer(data, np.uint8).reshape(value_type.itemsize, -1).T.flatten().view(value_type)


def _pack_page(shuffled_rows: bytes) -> _PackedPage:
    distinct: dict[bytes, bytes] = {}
    planes = (shuffled_rows[start : start + FILES_PER_PAGE] for start in range(0, len(shuffled_rows), FILES_PER_PAGE))
    return tuple(_CONSTANT_PLANES.get(plane) or distinct.setdefault(plane, plane) for plane in planes)


def _view_bytes(page: npt.NDArray[Any] | _PackedPage) -> npt.NDArray[np.uint8]:
    """Return the page's bytes by layer, row and offset."""
    if isinstance(page, tuple):
        planes = np.frombuffer(b"".join(page), np.uint8).reshape(_REPLICA_ROW.itemsize, -1, FILES_PER_PAGE)
        return planes.transpose(1, 2, 0)
    return np.frombuffer(page, np.uint8).reshape(-1, FILES_PER_PAGE, _REPLICA_ROW.itemsize)


def _resize_page(page: npt.NDArray[Any], layer_count: int) -> npt.NDArray[Any]:
    """Return a writable copy of the first `layer_count` layers."""
    rows = np.zeros((layer_count, FILES_PER_PAGE), _OPAQUE_ROW)
    rows[: len(page)] = page[:layer_count].view(_OPAQUE_ROW)
    return rows.view(_REPLICA_ROW)


class ReplicaColumns:
    """The replicas of some pages, by page, layer and file id. Each read of a column unpacks only its byte planes."""

    def __init__(self, pages: dict[int, _PackedPage], sites: list[str], site_number: int | None) -> None:
        self.sites = sites
        """By the values of the column `site_number`."""
        self._pages = [(page, len(page) // _REPLICA_ROW.itemsize) for page in pages.values()]
        self._first_ids = (
            np.repeat(np.array(list(pages), np.int64), [count for _, count in self._pages]) * FILES_PER_PAGE
        )
        site_numbers = self._read_plane(_REPLICA_ROW.itemsize - 1)
        self._positions = np.flatnonzero(site_numbers > 0 if site_number is None else site_numbers == site_number)

    def _read_plane(self, offset: int) -> npt.NDArray[np.uint8]:
        planes = [plane for page, count in self._pages for plane in page[offset * count : (offset + 1) * count]]
        return np.frombuffer(b"".join(planes), np.uint8)

    def __getitem__(self, name: str) -> npt.NDArray[Any]:
        if name == "file_id":
            file_ids: npt.NDArray[np.int64] = self._first_ids[self._positions // FILES_PER_PAGE]
            return file_ids + (self._positions & FILES_PER_PAGE - 1)
        assert _REPLICA_ROW.fields
        value_type, offset = _REPLICA_ROW.fields[name][:2]
        values = np.zeros((len(self._positions), value_type.itemsize), np.uint8)
        for index in range(value_type.itemsize):
            if np.count_nonzero(plane := self._read_plane(offset + index)):
                values[:, index] = plane if len(plane) == len(values) else plane.take(self._positions)
        return values.view(value_type).ravel()


def group_by_value(values: npt.NDArray[Any]) -> Iterator[tuple[int, npt.NDArray[np.intp]]]:
    """Yield each distinct one of the non-negative `values` with its ascending positions."""
    if not len(values):
        return iter(())
    # NumPy has a radix sort for integers of up to 16 bits.
    order = values.astype(np.min_scalar_type(values.max())).argsort(kind="stable")
    values = values[order]
    bounds = [0, *(np.flatnonzero(values[1:] != values[:-1]) + 1).tolist(), len(values)]
    return ((values.item(start), order[start:end]) for start, end in itertools.pairwise(bounds))


class FileTable:
    def __init__(self) -> None:
        self._replica_pages: dict[int, npt.NDArray[Any] | _PackedPage] = {}
        self._unpacked_indexes: deque[int] = deque()
        self._recall_time_pages: dict[int, npt.NDArray[np.float64]] = {}
        self._sites = [""]

    def _get_site_number(self, site: str) -> int:
        if site not in self._sites:
            self._sites.append(site)
        return self._sites.index(site)

    def _read_page(self, page_index: int) -> npt.NDArray[Any]:
        page = self._replica_pages.get(page_index, _EMPTY_PAGE)
        if isinstance(page, tuple):
            return _unshuffle_bytes(b"".join(page), _REPLICA_ROW).reshape(-1, FILES_PER_PAGE)
        return page

    def _list_rows(self, file_id: int) -> list[tuple[Any, ...]]:
        page, row_index = self._replica_pages.get(file_id // FILES_PER_PAGE, _EMPTY_PAGE), file_id % FILES_PER_PAGE
        if isinstance(page, tuple):
            values, layer_count = bytes([plane[row_index] for plane in page]), len(page) // _REPLICA_ROW.itemsize
            return [_ROW_STRUCT.unpack(values[layer::layer_count]) for layer in range(layer_count)]
        rows: list[tuple[Any, ...]] = page[:, row_index].tolist()
        return rows

    def _build_replica(self, file_id: int, row: tuple[Any, ...]) -> Replica:
        return Replica(file_id, self._sites[row[-1]], _STATES[row[0]], *row[1:-1])

    def get_replica(self, file_id: int, site: str) -> Replica | None:
        for row in self._list_rows(file_id):
            if row[0] and self._sites[row[-1]] == site:
                return self._build_replica(file_id, row)
        return None

    def list_replicas(self, file_id: int) -> list[Replica]:
        """Return the file's replicas in site order."""
        replicas = [self._build_replica(file_id, row) for row in self._list_rows(file_id) if row[0]]
        return replicas if len(replicas) < 2 else sorted(replicas, key=lambda replica: replica.site)

    def iterate_replicas(self, site: str | None = None) -> Iterator[Replica]:
        """Scan the whole table. The table may be changed between two steps."""
        for page_index in sorted(self._replica_pages):
            site_numbers = self._read_page(page_index)["site_number"]
            is_selected = site_numbers if site is None else site_numbers == self._get_site_number(site)
            for file_id in (np.flatnonzero(np.any(is_selected, axis=0)) + page_index * FILES_PER_PAGE).tolist():
                if site is None:
                    yield from self.list_replicas(file_id)
                elif replica := self.get_replica(file_id, site):
                    yield replica

    def iterate_irregular_outputs(self, replica_count: int) -> Iterator[list[int]]:
        """Yield, for each page, the outputs that have other than `replica_count` durable replicas, all sealed."""
        for page_index in sorted(self._replica_pages):
            values = _view_bytes(self._replica_pages.get(page_index, _EMPTY_PAGE))
            states, is_durable = values[:, :, 0], values[:, :, -2] > 0
            counts = is_durable.sum(axis=0)
            is_unsealed = np.any(is_durable & (states != ReplicaState.SEALED.value), axis=0)
            is_irregular = is_unsealed | ((counts > 0) & (counts != replica_count))
            yield (np.flatnonzero(is_irregular) + page_index * FILES_PER_PAGE).tolist()

    def get_rows(self, file_ids: npt.NDArray[np.int64], site: str) -> npt.NDArray[Any]:
        """Return the row of each of `file_ids`, which must have a replica at `site`."""
        rows, site_number = np.zeros(len(file_ids), _OPAQUE_ROW), self._get_site_number(site)
        for page_index, selection in group_by_value(file_ids // FILES_PER_PAGE):
            page, row_indexes = self._read_page(page_index), file_ids[selection] % FILES_PER_PAGE
            layers = np.argmax(page["site_number"][:, row_indexes] == site_number, axis=0)
            rows[selection] = page.view(_OPAQUE_ROW)[layers, row_indexes]
        return rows.view(_REPLICA_ROW)

    def get_recall_times(self, file_ids: npt.NDArray[np.int64]) -> npt.NDArray[np.float64]:
        """Return when each file's latest recall completed, or 0."""
        recall_times = np.zeros(len(file_ids))
        for page_index, selection in group_by_value(file_ids // FILES_PER_PAGE):
            if (page := self._recall_time_pages.get(page_index)) is not None:
                recall_times[selection] = page[file_ids[selection] % FILES_PER_PAGE]
        return recall_times

    def iterate_recall_times(self) -> Iterator[tuple[int, npt.NDArray[np.float64]]]:
        """Yield the first file id and the recall times of each page that has any."""
        return ((index * FILES_PER_PAGE, page) for index, page in self._recall_time_pages.items())

    def iterate_columns(self, site: str | None = None, page_count: int = SCAN_PAGE_COUNT) -> Iterator[ReplicaColumns]:
        """Yield the replicas at `site`, or at all sites. The table may be changed between two steps."""
        page_indexes, site_number = sorted(self._replica_pages), None if site is None else self._get_site_number(site)
        for start in range(0, len(page_indexes), page_count):
            pages = {index: self._get_packed_page(index) for index in page_indexes[start : start + page_count]}
            yield ReplicaColumns(pages, self._sites, site_number)

    def _get_packed_page(self, page_index: int) -> _PackedPage:
        page = self._replica_pages.get(page_index, ())
        return page if isinstance(page, tuple) else _pack_page(_shuffle_bytes(page))

    def _pack_oldest_page(self) -> None:
        if len(self._unpacked_indexes) >= MAX_UNPACKED_PAGE_COUNT:
            page_index = self._unpacked_indexes.popleft()
            if page_index in self._replica_pages:
                self._replica_pages[page_index] = self._get_packed_page(page_index)

    def _write_row(self, file_id: int, layer: int, row: object) -> npt.NDArray[Any]:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        page = self._replica_pages.get(page_index, ())
        if isinstance(page, tuple):
            self._pack_oldest_page()
            self._unpacked_indexes.append(page_index)
        if isinstance(page, tuple) or layer >= len(page) or not page.flags.writeable:
            page = self._read_page(page_index)
            page = self._replica_pages[page_index] = _resize_page(page, max(len(page), layer + 1))
        page[layer, row_index] = row
        return page

    def put_replica(self, replica: Replica) -> None:
        site_number = self._get_site_number(replica.site)
        site_numbers = [*(row[-1] for row in self._list_rows(replica.file_id)), 0]
        layer = site_numbers.index(site_number if site_number in site_numbers else 0)
        self._write_row(replica.file_id, layer, (*msgspec.structs.astuple(replica)[2:], site_number))

    def remove_replica(self, file_id: int, site: str) -> None:
        for layer, row in enumerate(self._list_rows(file_id)):
            if self._sites[row[-1]] == site:
                page = self._write_row(file_id, layer, _EMPTY_ROW)
                while len(page) and not np.count_nonzero(page[-1]["state"]):
                    page = self._replica_pages[file_id // FILES_PER_PAGE] = _resize_page(page, len(page) - 1)
                if not len(page):
                    del self._replica_pages[file_id // FILES_PER_PAGE]

    def get_recall_time(self, file_id: int) -> float | None:
        """Return when the file's latest recall completed."""
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        page = self._recall_time_pages.get(page_index)
        return None if page is None else page.item(row_index) or None

    def set_recall_time(self, file_id: int, completed_at: float) -> None:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        page = self._recall_time_pages.get(page_index)
        if page is None or not page.flags.writeable:
            page = self._recall_time_pages[page_index] = np.zeros(FILES_PER_PAGE) if page is None else page.copy()
        page[row_index] = completed_at

    def list_page_indexes(self) -> list[int]:
        return sorted(self._replica_pages.keys() | self._recall_time_pages.keys())

    def take_snapshot(self, page_indexes: Collection[int]) -> "FileTable":
        """Return a copy-on-write copy of some pages, which another thread may read."""
        snapshot = FileTable()
        snapshot._sites = list(self._sites)
        for page_index in self._replica_pages.keys() & page_indexes:
            snapshot._replica_pages[page_index] = self._replica_pages[page_index]
        for page_index in self._recall_time_pages.keys() & page_indexes:
            snapshot._recall_time_pages[page_index] = self._recall_time_pages[page_index]
        for page in (*snapshot._replica_pages.values(), *snapshot._recall_time_pages.values()):
            if not isinstance(page, tuple):
                page.setflags(write=False)
        return snapshot

    def dump_page(self, page_index: int) -> FilePage:
        page = self._replica_pages.get(page_index, ())
        rows = b"".join(page) if isinstance(page, tuple) else _shuffle_bytes(page)
        recall_times = _shuffle_bytes(self._recall_time_pages.get(page_index, np.zeros(0)))
        return FilePage(self._sites, rows, recall_times)

    def load_page(self, page_index: int, page: FilePage, previous: "FileTable | None" = None) -> None:
        """If the page equals that of `previous`, both share its memory."""
        if previous and self._sites == [""]:
            self._sites = list(previous._sites)
        if page.rows:
            # The site numbers are the last planes.
            start = len(page.rows) - len(page.rows) // _REPLICA_ROW.itemsize
            site_numbers = bytes(map(self._get_site_number, page.sites)).ljust(256, b"\0")
            rows = page.rows[:start] + page.rows[start:].translate(site_numbers)
            old_page = previous._get_packed_page(page_index) if previous else ()
            self._replica_pages[page_index] = old_page if b"".join(old_page) == rows else _pack_page(rows)
        if page.recall_times:
            self._recall_time_pages[page_index] = _unshuffle_bytes(page.recall_times, np.dtype("<f8"))

    def iterate_changes_to(self, target: "FileTable") -> Iterator[Replica | ReplicaRemoval | RecallCompletion]:
        """Yield the changes that give this table the content of `target`. They may be applied between two steps."""
        site_numbers = list(map(self._get_site_number, target._sites))
        has_same_numbers = site_numbers == list(range(len(site_numbers)))
        for page_index in sorted({*self.list_page_indexes(), *target.list_page_indexes()}):
            first_id = page_index * FILES_PER_PAGE
            if not has_same_numbers or self._get_packed_page(page_index) != target._get_packed_page(page_index):
                pages = [table._read_page(page_index) for table in (self, target)]
                old_page, new_page = (_resize_page(page, max(map(len, pages))) for page in pages)
                new_page["site_number"] = np.take(site_numbers, new_page["site_number"])
                for row_index in np.flatnonzero((old_page != new_page).any(axis=0)).tolist():
                    yield from _list_changes(*(table.list_replicas(first_id + row_index) for table in (self, target)))
            old_times, new_times = (table._recall_time_pages.get(page_index, 0.0) for table in (self, target))
            for row_index in np.flatnonzero(old_times != new_times).tolist():
                yield RecallCompletion(first_id + row_index, target.get_recall_time(first_id + row_index) or 0.0)


def _list_changes(old: list[Replica], new: list[Replica]) -> list[Replica | ReplicaRemoval]:
    sites = {replica.site for replica in new}
    removals = [ReplicaRemoval(replica.file_id, replica.site) for replica in old if replica.site not in sites]
    return [*removals, *(replica for replica in new if replica not in old)]
