"""The catalog's index of old output names: compressed pages of neighbouring paths, which share most of their bytes.

A row for each output took five times the space; see journal/year-of-outputs.md.
"""

import bisect
import functools
import itertools
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NamedTuple

from costage.model.records import Output
from costage.store.codec import decode_value, encode_value
from costage.store.database import IN_LIST, encode_list

MAX_PAGE_LENGTH = 128
_CACHED_PAGE_COUNT = 256

OUTPUT_SCHEMA = """
CREATE TABLE IF NOT EXISTS output_segments (segment_id TEXT PRIMARY KEY, record BLOB);
CREATE TABLE IF NOT EXISTS output_pages (page_id INTEGER PRIMARY KEY, first_path TEXT UNIQUE, data BLOB);
CREATE TABLE IF NOT EXISTS output_pages_by_file (key INT, page_id INT, PRIMARY KEY (key, page_id)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS output_pages_by_segment (key INT, page_id INT, PRIMARY KEY (key, page_id)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS output_totals (owner TEXT PRIMARY KEY, size INT, row_count INT);
"""
_PAGE_OF_PATH = "(SELECT {} FROM output_pages WHERE first_path <= {} ORDER BY first_path DESC LIMIT 1)"


class _Row(NamedTuple):
    segment_index: int
    output: Output


_KEY_GETTERS: dict[str, Callable[[_Row], int]] = {
    "output_pages_by_file": lambda row: row.output.file_id,
    "output_pages_by_segment": lambda row: row.segment_index,
}


def _get_path(row: _Row) -> str:
    return row.output.path


@functools.lru_cache(_CACHED_PAGE_COUNT)
def _decode_page(data: bytes) -> Sequence[_Row]:
    rows: list[_Row] = decode_value(data, list[_Row])
    return rows


def _read_page(connection: sqlite3.Connection, page_id: int | None) -> Sequence[_Row]:
    found = connection.execute("SELECT data FROM output_pages WHERE page_id = ?", (page_id,)).fetchone()
    return _decode_page(found[0]) if found else ()


def _update_keys(connection: sqlite3.Connection, page_id: int | None, old: Sequence[_Row], new: Sequence[_Row]) -> None:
    for table, get_key in _KEY_GETTERS.items():
        old_keys, new_keys = ({(get_key(row), page_id) for row in rows} for rows in (old, new))
        connection.executemany(f"DELETE FROM {table} WHERE key = ? AND page_id = ?", sorted(old_keys - new_keys))
        connection.executemany(f"INSERT INTO {table} VALUES (?,?)", sorted(new_keys - old_keys))


def _replace_page(connection: sqlite3.Connection, page_id: int | None, old: Sequence[_Row], new: list[_Row]) -> None:
    """Store the sorted rows `new` in pages of equal length, of which the first keeps `page_id`."""
    connection.execute("DELETE FROM output_pages WHERE page_id = ?", (page_id,))
    sizes, counts = Counter[str](), Counter[str]()
    for sign, rows in ((-1, old), (1, new)):
        for _, output in rows:
            sizes[output.owner] += sign * output.size
            counts[output.owner] += sign
    connection.executemany(
        "INSERT INTO output_totals VALUES (?1,?2,?3)"
        " ON CONFLICT (owner) DO UPDATE SET size = size + ?2, row_count = row_count + ?3",
        [(owner, size, counts[owner]) for owner, size in sizes.items()],
    )
    if not new:
        _update_keys(connection, page_id, old, ())
    page_count = -(-len(new) // MAX_PAGE_LENGTH)
    for index in range(page_count):
        rows = new[index * len(new) // page_count : (index + 1) * len(new) // page_count]
        values = page_id, _get_path(rows[0]), encode_value(rows)
        cursor = connection.execute("INSERT INTO output_pages VALUES (?,?,?)", values)
        _update_keys(connection, cursor.lastrowid, old, rows)
        page_id, old = None, ()


def write_outputs(
    connection: sqlite3.Connection, segment_index: int, outputs: Collection[Output], removed_paths: Iterable[str]
) -> None:
    changes: dict[str, _Row | None] = dict.fromkeys(removed_paths)
    changes |= {output.path: _Row(segment_index, output) for output in outputs}
    query = f"SELECT value, {_PAGE_OF_PATH.format('page_id', 'value')} FROM json_each(?)"
    paths_by_page: defaultdict[int | None, list[str]] = defaultdict(list)
    for path, page_id in connection.execute(query, (encode_list(sorted(changes)),)).fetchall():
        paths_by_page[page_id].append(path)
    for page_id, paths in paths_by_page.items():
        old = _read_page(connection, page_id)
        new = [row for row in old if _get_path(row) not in changes] + [row for path in paths if (row := changes[path])]
        _replace_page(connection, page_id, old, sorted(new, key=_get_path))


def delete_segment_outputs(connection: sqlite3.Connection, segment_indexes: Collection[int]) -> None:
    query = f"SELECT DISTINCT page_id FROM output_pages_by_segment WHERE key {IN_LIST} ORDER BY page_id"
    for (page_id,) in connection.execute(query, (encode_list(segment_indexes),)).fetchall():
        old = _read_page(connection, page_id)
        _replace_page(connection, page_id, old, [row for row in old if row.segment_index not in segment_indexes])


class OutputIndex:
    def __init__(self, run_query: Callable[..., list[Any]]) -> None:
        self._run_query = run_query

    def _select_pages(self, id_query: str, values: Iterable[int | str]) -> Iterable[Sequence[_Row]]:
        rows = self._run_query(f"SELECT data FROM output_pages WHERE page_id IN ({id_query})", encode_list(values))
        return (_decode_page(data) for (data,) in rows)

    def _select_by_key(self, table: str, keys: Collection[int]) -> list[Output]:
        pages, get_key = (
            self._select_pages(f"SELECT page_id FROM {table} WHERE key {IN_LIST}", keys),
            _KEY_GETTERS[table],
        )
        return [row.output for page in pages for row in page if get_key(row) in keys]

    def get_outputs(self, file_ids: Iterable[int]) -> list[Output]:
        return self._select_by_key("output_pages_by_file", set(file_ids))

    def list_segment_outputs(self, segment_index: int) -> list[Output]:
        """Return the segment's outputs that no later segment replaces or removes."""
        return self._select_by_key("output_pages_by_segment", {segment_index})

    def find_outputs(self, paths: Iterable[str]) -> list[Output]:
        path_set = set(paths)
        pages = self._select_pages(f"SELECT {_PAGE_OF_PATH.format('page_id', 'value')} FROM json_each(?)", path_set)
        return [output for page in pages for _, output in page if output.path in path_set]

    def scan_outputs(self, start: str, end: str, limit: int) -> list[Output]:
        outputs: list[Output] = []
        query = (
            "SELECT data FROM output_pages"
            f" WHERE first_path >= coalesce({_PAGE_OF_PATH.format('first_path', '?1')}, '')"
            " AND first_path < ?2 ORDER BY first_path LIMIT ?3"
        )
        while len(outputs) < limit:
            page_count = 2 + (limit - len(outputs)) // MAX_PAGE_LENGTH
            pages = [_decode_page(data) for (data,) in self._run_query(query, start, end, page_count)]
            for page in pages:
                first, last = (bisect.bisect_left(page, path, key=_get_path) for path in (start, end))
                outputs += (row.output for row in itertools.islice(page, first, min(last, first + limit)))
            if len(pages) < page_count:
                break
            start = _get_path(pages[-1][-1]) + "\x01"
        return outputs[:limit]

    def get_sizes(self) -> dict[str, int]:
        return dict(self._run_query("SELECT owner, size FROM output_totals"))

    def get_counts(self) -> dict[str, int]:
        return dict(self._run_query("SELECT owner, row_count FROM output_totals"))

    def count_outputs(self) -> int:
        return int(self._run_query("SELECT total(row_count) FROM output_totals")[0][0])
