"""Per-file control state in NumPy columns, allocated and checkpointed in pages of consecutive file ids."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import numpy.typing as npt

from costage.model.records import Replica, ReplicaState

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


def _build_replica(file_id: int, site: str, row: tuple[Any, ...]) -> Replica:
    return Replica(file_id, site, _STATES[row[0]], *row[1:])


class FileTable:
    def __init__(self) -> None:
        self._replica_pages: dict[int, dict[str, npt.NDArray[np.void]]] = {}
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
                if site in (None, page_site):
                    page = pages[page_site]
                    for row_index in np.flatnonzero(page["state"]).tolist():
                        if (row := page.item(row_index))[0]:
                            yield _build_replica(page_index * FILES_PER_PAGE + row_index, page_site, row)

    def put_replica(self, replica: Replica) -> None:
        page_index, row_index = divmod(replica.file_id, FILES_PER_PAGE)
        pages = self._replica_pages.setdefault(page_index, {})
        if replica.site not in pages:
            pages[replica.site] = np.zeros(FILES_PER_PAGE, _REPLICA_ROW)
        pages[replica.site][row_index] = (
            replica.state,
            replica.generation,
            replica.layout_id,
            replica.size,
            replica.content_id,
            replica.is_durable,
        )

    def remove_replica(self, file_id: int, site: str) -> None:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        self._replica_pages[page_index][site]["state"][row_index] = 0

    def get_recall_time(self, file_id: int) -> float | None:
        """Return when the file's latest recall completed."""
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        page = self._recall_time_pages.get(page_index)
        return None if page is None else page.item(row_index) or None

    def set_recall_time(self, file_id: int, completed_at: float) -> None:
        page_index, row_index = divmod(file_id, FILES_PER_PAGE)
        if page_index not in self._recall_time_pages:
            self._recall_time_pages[page_index] = np.zeros(FILES_PER_PAGE)
        self._recall_time_pages[page_index][row_index] = completed_at
