"""Divides the control state into the pages of a checkpoint. A page's key is `TABLE/INDEX`."""

import functools
import zlib
from collections import defaultdict
from collections.abc import Iterable

from costage.model.file_table import FILES_PER_PAGE, FilePage
from costage.model.records import RecallCompletion, Removal, Replica, ReplicaRemoval
from costage.model.segments import Archival
from costage.model.state import Change, ClusterState, get_record_key
from costage.store.codec import decode_value, encode_value

_FILE_TABLE = "File"
# Consecutive ids change together, so they share a page. The keys of all other tables are hashed.
_IDS_PER_PAGE = {"Layout": 1, "Job": 8, "JobPlan": 8, "JobStatus": 256, "Recall": 4096}
_HASHED_PAGE_COUNT = 256

PageKey = tuple[str, int]


def _get_page_key(table: str, key: int | str) -> PageKey:
    if table in _IDS_PER_PAGE:
        return table, int(key) // _IDS_PER_PAGE[table]
    return table, zlib.crc32(str(key).encode()) % _HASHED_PAGE_COUNT


def find_changed_pages(changes: Iterable[Change]) -> set[PageKey]:
    page_keys: set[PageKey] = set()
    for change in changes:
        match change:
            case Replica() | ReplicaRemoval() | RecallCompletion():
                page_keys.add((_FILE_TABLE, change.file_id // FILES_PER_PAGE))
            case Removal() | Archival():
                page_keys.add(_get_page_key(change.record_type, change.key))
                if change.record_type == "Output":
                    page_keys.add(_get_page_key("OutputTombstone", change.key))
            case _:
                page_keys.add(_get_page_key(type(change).__name__, get_record_key(change)))
    return page_keys


def load_page(state: ClusterState, name: str, data: bytes) -> None:
    table, _, index = name.partition("/")
    if table == _FILE_TABLE:
        state.files.load_page(int(index), decode_value(data, FilePage))
    else:
        state.tables[table].update((get_record_key(record), record) for record in decode_value(data, list[Change]))


class Snapshot:
    """An immutable copy of some pages, or of all. It is cheap to take, and another thread may encode it."""

    def __init__(self, state: ClusterState, page_keys: Iterable[PageKey] | None) -> None:
        self._page_keys = None if page_keys is None else sorted(page_keys)
        if self._page_keys is None:
            file_page_indexes = state.files.list_page_indexes()
        else:
            file_page_indexes = [index for table, index in self._page_keys if table == _FILE_TABLE]
        self._files = state.files.take_snapshot(file_page_indexes)
        self._tables = {name: table.copy() for name, table in state.tables.items()}

    @functools.cached_property
    def _records(self) -> dict[PageKey, list[Change]]:
        records = defaultdict(list)
        for name, table in self._tables.items():
            for key, record in table.items():
                records[_get_page_key(name, key)].append(record)
        return records

    def encode_pages(self, start_index: int, max_count: int, max_size: int) -> tuple[dict[str, bytes], int | None]:
        """Return the next pages, with b"" for each empty one, and the index to continue from."""
        if self._page_keys is None:
            self._page_keys = [*sorted(self._records), *((_FILE_TABLE, i) for i in self._files.list_page_indexes())]
        pages: dict[str, bytes] = {}
        size = 0
        for table, index in self._page_keys[start_index : start_index + max_count]:
            page = self._files.dump_page(index) if table == _FILE_TABLE else self._records.get((table, index))
            data = pages[f"{table}/{index}"] = b"" if page is None else encode_value(page)
            if (size := size + len(data)) >= max_size:
                break
        next_index = start_index + len(pages)
        return pages, next_index if next_index < len(self._page_keys) else None
