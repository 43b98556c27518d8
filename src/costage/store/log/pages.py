"""Divides the control state into the pages of a checkpoint. A page's key is `TABLE/INDEX`."""

import functools
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

from costage.model.file_table import FILES_PER_PAGE, FilePage, FileTable
from costage.model.jobs import TaskCompletion
from costage.model.records import RecallCompletion, Removal, Replica, ReplicaRemoval
from costage.model.segments import Archival
from costage.model.state import Change, ClusterState, get_record_key
from costage.store.codec import decode_value, encode_state

_FILE_TABLE = "File"
FILE_PAGE_PREFIX = f"{_FILE_TABLE}/"
PAGES_PER_GROUP = 256
"""The file pages of one group leave etcd together, in one segment."""
MAX_ETCD_FILE_PAGE_COUNT = 4096
"""About 60 MB."""
# Consecutive ids change together, so they share a page. The keys of all other tables are hashed.
_IDS_PER_PAGE = {"Layout": 1, "Job": 8, "JobPlan": 8, "JobStatus": 256, "Recall": 4096}
_HASHED_PAGE_COUNT = 256

PageKey = tuple[str, int]


def _get_page_key(table: str, key: int | str) -> PageKey:
    if table in _IDS_PER_PAGE:
        return table, int(key) // _IDS_PER_PAGE[table]
    return table, zlib.crc32(str(key).encode()) % _HASHED_PAGE_COUNT


def _format_page_name(table: str, index: int) -> str:
    return f"{table}/{index:012}"


def _get_group_indexes(group: int) -> range:
    return range(group * PAGES_PER_GROUP, (group + 1) * PAGES_PER_GROUP)


def get_group_range(group: int) -> tuple[str, str]:
    """Return the half-open range of the names of the group's pages."""
    indexes = _get_group_indexes(group)
    return _format_page_name(_FILE_TABLE, indexes.start), _format_page_name(_FILE_TABLE, indexes.stop)


def select_excess_groups(file_page_indexes: set[int]) -> list[int]:
    """Return the fewest groups without which at most `MAX_ETCD_FILE_PAGE_COUNT` of the pages remain."""
    groups, page_count = [], len(file_page_indexes)
    for group, count in Counter(index // PAGES_PER_GROUP for index in file_page_indexes).most_common():
        if page_count > MAX_ETCD_FILE_PAGE_COUNT:
            groups.append(group)
            page_count -= count
    return groups


def find_changed_pages(changes: Iterable[Change]) -> set[PageKey]:
    page_keys: set[PageKey] = set()
    for change in changes:
        match change:
            case Replica() | ReplicaRemoval() | RecallCompletion():
                page_keys.add((_FILE_TABLE, change.file_id // FILES_PER_PAGE))
            case TaskCompletion():
                page_keys.add(_get_page_key("JobStatus", change.job_id))
            case Removal() | Archival():
                page_keys.add(_get_page_key(change.record_type, change.key))
                if change.record_type == "Output":
                    page_keys.add(_get_page_key("OutputTombstone", change.key))
            case _:
                page_keys.add(_get_page_key(type(change).__name__, get_record_key(change)))
    return page_keys


def load_page(state: ClusterState, name: str, data: bytes, previous_files: FileTable | None) -> None:
    table, _, index = name.partition("/")
    if table == _FILE_TABLE:
        state.files.load_page(int(index), decode_value(data, FilePage), previous_files)
    else:
        state.tables[table].update((get_record_key(record), record) for record in decode_value(data, list[Change]))


class PageSnapshot:
    """An immutable copy of some pages, or of all. It is cheap to take, and another thread may encode it."""

    def __init__(self, state: ClusterState, page_keys: Collection[PageKey] | None) -> None:
        self._record_page_keys = None if page_keys is None else [key for key in page_keys if key[0] != _FILE_TABLE]
        if page_keys is None:
            self.file_page_indexes = set(state.files.list_page_indexes())
        else:
            self.file_page_indexes = {index for table, index in page_keys if table == _FILE_TABLE}
        self._files = state.files.take_snapshot(self.file_page_indexes)
        self._encode_page = functools.partial(encode_state, cluster_version=state.cluster_version)
        self._tables = {name: table.copy() for name, table in state.tables.items()}

    @functools.cached_property
    def _records(self) -> dict[PageKey, list[Change]]:
        records = defaultdict(list)
        for name, table in self._tables.items():
            for key, record in table.items():
                records[_get_page_key(name, key)].append(record)
        return records

    @functools.cached_property
    def _page_keys(self) -> list[PageKey]:
        record_keys = self._records if self._record_page_keys is None else self._record_page_keys
        return [*sorted(record_keys), *((_FILE_TABLE, index) for index in sorted(self.file_page_indexes))]

    def encode_group(self, group: int) -> dict[str, bytes]:
        indexes = self.file_page_indexes.intersection(_get_group_indexes(group))
        return {
            _format_page_name(_FILE_TABLE, index): self._encode_page(self._files.dump_page(index)) for index in indexes
        }

    def discard_group(self, group: int) -> None:
        """Leave the group out of `encode_pages`, which must not have been called yet."""
        self.file_page_indexes.difference_update(_get_group_indexes(group))

    def encode_pages(self, start_index: int, max_count: int, max_size: int) -> tuple[dict[str, bytes], int | None]:
        """Return the next pages, and the index to continue from.

        A page without records is b"". An empty file page is not, because it must hide the page in its group's segment.
        """
        pages: dict[str, bytes] = {}
        size = 0
        for table, index in self._page_keys[start_index : start_index + max_count]:
            page = self._files.dump_page(index) if table == _FILE_TABLE else self._records.get((table, index))
            data = pages[_format_page_name(table, index)] = b"" if page is None else self._encode_page(page)
            if (size := size + len(data)) >= max_size:
                break
        next_index = start_index + len(pages)
        return pages, next_index if next_index < len(self._page_keys) else None
