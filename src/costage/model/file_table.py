"""Per-file control state in NumPy columns, allocated and checkpointed in pages of consecutive file ids."""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt

from costage.model.records import RecallCompletion, Replica, ReplicaRemoval, ReplicaState

FILES_PER_PAGE = 1024

# The fields follow `Replica`'s order; state 0 marks an empty row.
_REPLICA_ROW = np.dtype(
    [
        ("state", "u1"),
        ("generation", "<u8"),
        ("layout_id", "<u4"),
        ("size", "<u8"),
        ("content_id", "<u8"),
        ("is_durable", "?"),
    ]
)
_STATES = {state.value: state for state in ReplicaState}

# NumPy copies opaque rows many times faster than rows with fields.
_OPAQUE_ROW = np.dtype(f"V{_REPLICA_ROW.itemsize}")
_EMPTY_PAGE = np.zeros(FILES_PER_PAGE, _REPLICA_ROW)


class FilePage(msgspec.Struct, frozen=True):
    """The stored form of a page."""

    sites: list[str]
    columns: dict[str, bytes]
    """Each field's values, site after site, so that the sizes and content ids that sites share compress away."""
    recall_times: bytes


def _get_writable(pages: dict[Any, npt.NDArray[Any]], key: int | str, row_type: npt.DTypeLike) -> npt.NDArray[Any]:
    """Return `pages[key]`, first allocated if it is missing, or copied if a snapshot shares it."""
    page = pages.get(key)
    if page is None or not page.flags.writeable:
        page = pages[key] = np.zeros(FILES_PER_PAGE, row_type) if page is None else page.copy()
    return page


def _group_by_page(file_ids: npt.NDArray[np.int64]) -> Iterator[tuple[int, npt.NDArray[np.intp]]]:
    """Yield each page index with the positions in `file_ids` of its files."""
    order = np.argsort(file_ids, kind="stable")
    page_indexes, starts = np.unique(file_ids[order] // FILES_PER_PAGE, return_index=True)
    return zip(page_indexes.tolist(), np.split(order, starts)[1:], strict=True)


def _build_replica(file_id: int, site: str, row: tuple[Any, ...]) -> Replica:
    return Replica(file_id, site, _STATES[row[0]], *row[1:])


class FileTable:
    def __init__(self) -> None:
        self._replica_pages: dict[int, dict[str, npt.NDArray[Any]]] = {}
        self._recall_time_pages: dict[int, npt.NDArray[np.float64]] = {}

    def get_replica(self, file_id: int, site: str) -> Replica | None:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        page = self._replica_pages.get(page_index, {}).get(site)
        if page is None or not (row := page.item(row_index))[0]:
            return None
        return _build_replica(file_id, site, row)

    def list_replicas(self, file_id: int) -> list[Replica]:
        """Return the file's replicas in site order."""
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        pages = self._replica_pages.get(page_index, {})
        return [_build_replica(file_id, site, row) for site in sorted(pages) if (row := pages[site].item(row_index))[0]]

    def iterate_replicas(self, site: str | None = None) -> Iterator[Replica]:
        """Scan the whole table. The table may be changed between two steps."""
        for page_index, pages in sorted(self._replica_pages.items()):
            for page_site in sorted(pages):
                if site in (None, page_site) and page_site in pages:
                    for row_index in np.flatnonzero(pages[page_site]["state"]).tolist():
                        # A write after a snapshot replaces the page, so each step looks it up again.
                        if (page := pages.get(page_site)) is not None and (row := page.item(row_index))[0]:
                            yield _build_replica(page_index * FILES_PER_PAGE + row_index, page_site, row)

    def get_rows(self, file_ids: npt.NDArray[np.int64], site: str) -> npt.NDArray[Any]:
        """Return a structured array with the row of each of `file_ids` at `site`; `state` is 0 without a replica."""
        rows = np.zeros(len(file_ids), _REPLICA_ROW)
        for page_index, selection in _group_by_page(file_ids):
            if (page := self._replica_pages.get(page_index, {}).get(site)) is not None:
                rows[selection] = page[file_ids[selection] % FILES_PER_PAGE]
        return rows

    def get_recall_times(self, file_ids: npt.NDArray[np.int64]) -> npt.NDArray[np.float64]:
        """Return when each file's latest recall completed, or 0."""
        recall_times = np.zeros(len(file_ids))
        for page_index, selection in _group_by_page(file_ids):
            if (page := self._recall_time_pages.get(page_index)) is not None:
                recall_times[selection] = page[file_ids[selection] % FILES_PER_PAGE]
        return recall_times

    def scan_rows(self, site: str) -> tuple[npt.NDArray[np.int64], npt.NDArray[Any]]:
        """Return the ascending file ids of all replicas at `site`, and their rows."""
        file_ids, rows = [np.zeros(0, np.int64)], [np.zeros(0, _OPAQUE_ROW)]
        for page_index in sorted(self._replica_pages):
            if (page := self._replica_pages[page_index].get(site)) is not None:
                (row_indexes,) = page["state"].nonzero()
                file_ids.append(row_indexes + page_index * FILES_PER_PAGE)
                rows.append(np.frombuffer(page, _OPAQUE_ROW).take(row_indexes))
        return np.concatenate(file_ids), np.concatenate(rows).view(_REPLICA_ROW)

    def put_replica(self, replica: Replica) -> None:
        page_index, row_index = divmod(replica.file_id, FILES_PER_PAGE)
        pages = self._replica_pages.setdefault(page_index, {})
        _get_writable(pages, replica.site, _REPLICA_ROW)[row_index] = (
            replica.state,
            replica.generation,
            replica.layout_id,
            replica.size,
            replica.content_id,
            replica.is_durable,
        )

    def remove_replica(self, file_id: int, site: str) -> None:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        pages = self._replica_pages.get(page_index, {})
        page = _get_writable(pages, site, _REPLICA_ROW)
        page[row_index] = _EMPTY_PAGE[0]
        if not np.count_nonzero(page["state"]):
            del pages[site]
        if not pages:
            self._replica_pages.pop(page_index, None)

    def get_recall_time(self, file_id: int) -> float | None:
        """Return when the file's latest recall completed."""
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        page = self._recall_time_pages.get(page_index)
        return None if page is None else page.item(row_index) or None

    def set_recall_time(self, file_id: int, completed_at: float) -> None:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        _get_writable(self._recall_time_pages, page_index, "<f8")[row_index] = completed_at

    def list_page_indexes(self) -> list[int]:
        return sorted(self._replica_pages.keys() | self._recall_time_pages.keys())

    def take_snapshot(self, page_indexes: list[int]) -> "FileTable":
        """Return a copy-on-write copy of some pages, which another thread may read."""
        snapshot = FileTable()
        for page_index in page_indexes:
            pages = snapshot._replica_pages[page_index] = dict(self._replica_pages.get(page_index, {}))
            for page in pages.values():
                page.setflags(write=False)
            if (recall_times := self._recall_time_pages.get(page_index)) is not None:
                recall_times.setflags(write=False)
                snapshot._recall_time_pages[page_index] = recall_times
        return snapshot

    def dump_page(self, page_index: int) -> FilePage | None:
        """Return None for an empty page."""
        pages = self._replica_pages.get(page_index, {})
        recall_times = self._recall_time_pages.get(page_index)
        if not pages and recall_times is None:
            return None
        sites = sorted(pages)
        columns = {name: b"".join(pages[site][name].tobytes() for site in sites) for name in _REPLICA_ROW.names or ()}
        return FilePage(sites, columns, b"" if recall_times is None else recall_times.tobytes())

    def load_page(self, page_index: int, page: FilePage) -> None:
        pages = self._replica_pages[page_index] = {site: np.zeros(FILES_PER_PAGE, _REPLICA_ROW) for site in page.sites}
        for name, data in page.columns.items():
            columns = np.frombuffer(data, _REPLICA_ROW[name]).reshape(len(pages), FILES_PER_PAGE)
            for rows, column in zip(pages.values(), columns, strict=True):
                rows[name] = column
        if page.recall_times:
            self._recall_time_pages[page_index] = np.frombuffer(page.recall_times, "<f8")

    def iterate_changes_to(self, target: "FileTable") -> Iterator[Replica | ReplicaRemoval | RecallCompletion]:
        """Yield the changes that give this table the content of `target`. They may be applied between two steps."""
        for page_index in sorted({*self.list_page_indexes(), *target.list_page_indexes()}):
            first_id = page_index * FILES_PER_PAGE
            old_pages, new_pages = (table._replica_pages.get(page_index, {}) for table in (self, target))
            for site in sorted(old_pages.keys() | new_pages.keys()):
                for index in np.flatnonzero(old_pages.get(site, _EMPTY_PAGE) != new_pages.get(site, _EMPTY_PAGE)):
                    file_id = first_id + int(index)
                    yield target.get_replica(file_id, site) or ReplicaRemoval(file_id, site)
            if (recall_times := target._recall_time_pages.get(page_index)) is not None:
                for index in np.flatnonzero(recall_times != self._recall_time_pages.get(page_index, 0.0)):
                    yield RecallCompletion(first_id + int(index), recall_times.item(index))
