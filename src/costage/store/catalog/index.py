"""The SQLite index of the catalog segments: archive files, old output names and finished jobs."""

import itertools
import re
import sqlite3
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from costage.model.errors import UnavailableError
from costage.model.file_table import FILES_PER_PAGE
from costage.model.jobs import Job, JobState, JobStatus
from costage.model.records import FileInfo
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.store.catalog.file_columns import FileColumns, encode_column_page, read_columns
from costage.store.catalog.output_index import OUTPUT_SCHEMA, OutputIndex, delete_segment_outputs, write_outputs
from costage.store.codec import decode_value, encode_value
from costage.store.database import IN_LIST, MirroredDatabase, encode_list, erase_deleted_rows
from costage.store.database import open_database as open_database

SCHEMA_VERSION = 1
_SCHEMA = """
CREATE TABLE IF NOT EXISTS segments (segment_id TEXT PRIMARY KEY, record BLOB);
CREATE TABLE IF NOT EXISTS files (
    file_id INTEGER PRIMARY KEY, path TEXT UNIQUE, size INT, content_id INT, checksum TEXT, cartridge TEXT, position INT
);
CREATE TABLE IF NOT EXISTS removed_files (file_id INT UNIQUE, path TEXT);
CREATE TABLE IF NOT EXISTS column_pages (page_index INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE IF NOT EXISTS jobs (
    job_id INTEGER PRIMARY KEY, user TEXT, name TEXT, label TEXT, state TEXT, segment_index INT, record BLOB
);
CREATE INDEX IF NOT EXISTS jobs_by_user ON jobs (user);
CREATE INDEX IF NOT EXISTS jobs_by_name ON jobs (user, name) WHERE name IS NOT NULL;
CREATE INDEX IF NOT EXISTS jobs_by_name_alone ON jobs (name) WHERE name IS NOT NULL;
CREATE INDEX IF NOT EXISTS jobs_by_state ON jobs (state);
CREATE INDEX IF NOT EXISTS jobs_by_user_and_state ON jobs (user, state);
CREATE INDEX IF NOT EXISTS jobs_by_label ON jobs (label) WHERE label IS NOT NULL;
CREATE INDEX IF NOT EXISTS jobs_by_segment ON jobs (segment_index);
"""

FinishedJob = tuple[Job, JobStatus]


def _get_segment_table(record: CatalogSegment) -> str:
    """Release 0.3 has another index of outputs, so after a downgrade it must not find their segments loaded."""
    return "output_segments" if record.kind is SegmentKind.OUTPUTS else "segments"


def _drop_output_rows(connection: sqlite3.Connection) -> None:
    """Remove that index. Its segments are then loaded again."""
    records = [decode_value(data, CatalogSegment) for (data,) in connection.execute("SELECT record FROM segments")]
    segment_ids = encode_list(record.segment_id for record in records if record.kind is SegmentKind.OUTPUTS)
    connection.execute(f"DELETE FROM segments WHERE segment_id {IN_LIST}", (segment_ids,))
    for table in ("outputs", "output_sizes"):
        connection.execute(f"DROP TABLE IF EXISTS {table}")


def _update_column_pages(connection: sqlite3.Connection, file_ids: Iterable[int]) -> None:
    query = "SELECT * FROM files WHERE file_id >= ? AND file_id < ? ORDER BY file_id"
    for index in {file_id // FILES_PER_PAGE for file_id in file_ids}:
        rows = connection.execute(query, (index * FILES_PER_PAGE, (index + 1) * FILES_PER_PAGE))
        data = encode_column_page(itertools.starmap(FileInfo, rows))
        connection.execute("REPLACE INTO column_pages VALUES (?,?)", (index, data))


class Catalog:
    """With a `path` of None it is in memory, and serves only one thread."""

    def __init__(self, path: Path | None = None) -> None:
        self._database = MirroredDatabase(path, _SCHEMA + OUTPUT_SCHEMA, self._handle_corruption)
        self.outputs = OutputIndex(self._run_query)
        self.segments: dict[str, CatalogSegment] = {}
        """The loaded segments. Each change replaces the dictionary, so its identity versions the catalog."""
        self.corruption_listeners: list[Callable[[], object]] = []
        """Called by the thread that detects a corruption."""
        self.is_rebuilding = False
        """Set from a corruption until all segments are loaded again. Every query raises `UnavailableError` meanwhile,
        because its caller may have checked `segments` earlier."""
        try:
            if self._run_query("SELECT 1 FROM sqlite_master WHERE name = 'outputs'"):
                self._database.run_transaction(_drop_output_rows)
            rows = self._run_query("SELECT * FROM segments UNION ALL SELECT * FROM output_segments")
            self.segments = {segment_id: decode_value(record, CatalogSegment) for segment_id, record in rows}
        except UnavailableError:
            if not self.is_rebuilding:
                raise
            self.discard_if_corrupt()
            self.is_rebuilding = False  # No caller has seen the former segments.

    def _handle_corruption(self) -> None:
        self.is_rebuilding, self.segments = True, {}
        for listener in self.corruption_listeners:
            listener()

    def discard_if_corrupt(self) -> None:
        if self._database.is_corrupt:
            self._database.discard_files()
            self.segments = {}

    def finish_rebuild(self) -> None:
        """Call this when all segments have been loaded since `discard_if_corrupt`."""
        self.is_rebuilding = False
        # In this order, because another thread may detect a corruption at any time.
        if self._database.is_corrupt:
            self.is_rebuilding = True

    def _run_query(self, statement: str, *parameters: object) -> list[Any]:
        if self.is_rebuilding:
            raise UnavailableError("the catalog is loading: its index was corrupt")
        return self._database.run_query(statement, parameters)

    def add_files(self, files: Iterable[FileInfo]) -> None:
        """Add files that belong to no segment, as a simulation does."""
        rows = list(map(msgspec.structs.astuple, files))

        def insert_rows(connection: sqlite3.Connection) -> None:
            connection.executemany("INSERT INTO files VALUES (?,?,?,?,?,?,?)", rows)
            _update_column_pages(connection, (row[0] for row in rows))

        self._database.run_transaction(insert_rows)
        self.segments = dict(self.segments)

    def load_segment(self, record: CatalogSegment, segment: Segment) -> None:
        new_ids = segment.file_ids or range(record.first_file_id, record.first_file_id + len(segment.files))

        def insert_rows(connection: sqlite3.Connection) -> None:
            table = _get_segment_table(record)
            if connection.execute(f"SELECT 1 FROM {table} WHERE segment_id = ?", (record.segment_id,)).fetchall():
                return
            connection.execute(f"INSERT INTO {table} VALUES (?,?)", (record.segment_id, encode_value(record)))
            removed_rows, removed_ids = f"FROM files WHERE file_id {IN_LIST}", encode_list(segment.removed_file_ids)
            connection.execute(f"INSERT INTO removed_files SELECT file_id, path {removed_rows}", (removed_ids,))
            connection.execute(f"DELETE {removed_rows}", (removed_ids,))
            connection.executemany(
                "INSERT INTO files VALUES (?,?,?,?,?,?,?)",
                (
                    (file_id, file.path, file.size, content_id, file.checksum, file.cartridge, file.position)
                    for file_id, file, content_id in zip(new_ids, segment.files, segment.content_ids, strict=True)
                ),
            )
            connection.executemany(
                "UPDATE files SET checksum = ?, cartridge = ?, position = ? WHERE path = ?",
                ((file.checksum, file.cartridge, file.position, file.path) for file in segment.updated_files),
            )
            updated_paths = encode_list(file.path for file in segment.updated_files)
            updated_rows = connection.execute(f"SELECT file_id FROM files WHERE path {IN_LIST}", (updated_paths,))
            updated_ids = [file_id for (file_id,) in updated_rows]
            _update_column_pages(connection, [*new_ids, *updated_ids, *segment.removed_file_ids])
            write_outputs(connection, record.index, segment.outputs, segment.removed_output_paths)
            for job, status in segment.jobs:
                columns = (job.job_id, job.user, job.spec.name, job.spec.label, status.state.value, record.index)
                connection.execute("REPLACE INTO jobs VALUES (?,?,?,?,?,?,?)", (*columns, encode_value((job, status))))

        self._database.run_transaction(insert_rows)
        self.segments = self.segments | {record.segment_id: record}

    def unload_segments(self, records: Sequence[CatalogSegment]) -> None:
        """Remove the result of `find_obsolete_segments`."""
        segment_ids = {record.segment_id for record in records}

        def delete_rows(connection: sqlite3.Connection) -> None:
            for record in records:
                connection.execute(
                    f"DELETE FROM {_get_segment_table(record)} WHERE segment_id = ?", (record.segment_id,)
                )
            delete_segment_outputs(connection, {each.index for each in records if each.kind is SegmentKind.OUTPUTS})
            job_indexes = encode_list(record.index for record in records if record.kind is SegmentKind.JOBS)
            connection.execute(f"DELETE FROM jobs WHERE segment_index {IN_LIST}", (job_indexes,))
            if any(record.kind is SegmentKind.FILES for record in records):
                for table in ("files", "removed_files", "column_pages"):
                    connection.execute(f"DELETE FROM {table}")

        previous_segments = self.segments
        # Readers must see the catalog as stale before any row disappears.
        self.segments = {key: record for key, record in self.segments.items() if key not in segment_ids}
        try:
            self._database.run_transaction(delete_rows)
        except UnavailableError:
            if not self._database.is_corrupt:
                self.segments = previous_segments
            raise
        self._database.run_transaction(erase_deleted_rows)

    def _select_files(self, condition: str, *parameters: object) -> list[FileInfo]:
        return list(itertools.starmap(FileInfo, self._run_query(f"SELECT * FROM files WHERE {condition}", *parameters)))

    def get_file(self, path: str) -> FileInfo | None:
        return next(iter(self._select_files("path = ?", path)), None)

    def get_files(self, file_ids: Iterable[int]) -> list[FileInfo]:
        return self._select_files(f"file_id {IN_LIST}", encode_list(file_ids))

    def find_files(self, paths: Iterable[str]) -> list[FileInfo]:
        return self._select_files(f"path {IN_LIST}", encode_list(paths))

    def scan_files(self, start: str, end: str, limit: int) -> list[FileInfo]:
        return self._select_files("path >= ? AND path < ? ORDER BY path LIMIT ?", start, end, limit)

    def search_files(self, name_offset: int, pattern: str, start: str, end: str, limit: int) -> list[FileInfo]:
        """Like `scan_files`, but skip most files whose name starts at `name_offset` and does not match `pattern`."""
        # SQLite's character classes differ from those of a shell.
        pattern = re.sub(r"\[.*\]", "*", pattern).replace("[", "?")
        condition = "(substr(path, ?1) GLOB ?2 OR instr(substr(path, ?1), '/')) AND path >= ?3 AND path < ?4"
        return self._select_files(f"{condition} ORDER BY path LIMIT ?5", name_offset + 1, pattern, start, end, limit)

    def find_path(self, start: str, end: str, index: int) -> str | None:
        """Return the path with `index` among those from `start` up to `end`."""
        query = "SELECT path FROM files WHERE path >= ? AND path < ? ORDER BY path LIMIT 1 OFFSET ?"
        return next((path for (path,) in self._run_query(query, start, end, index)), None)

    def list_removed_ids(self, start_index: int, limit: int) -> list[int]:
        """Return a part of the removed files' ids, which are in the order of their removal."""
        query = "SELECT file_id FROM removed_files WHERE rowid > ? ORDER BY rowid LIMIT ?"
        return [file_id for (file_id,) in self._run_query(query, start_index, limit)]

    def find_removed_paths(self, file_ids: Iterable[int]) -> dict[int, str]:
        query = f"SELECT file_id, path FROM removed_files WHERE file_id {IN_LIST}"
        return dict(self._run_query(query, encode_list(file_ids)))

    def find_replacement_ids(self, file_ids: Iterable[int]) -> dict[int, int]:
        """Return, for those of `file_ids` that were removed, the id of the file that now has the same path."""
        tables = "removed_files AS old JOIN files AS new USING (path)"
        query = f"SELECT old.file_id, new.file_id FROM {tables} WHERE old.file_id {IN_LIST}"
        return dict(self._run_query(query, encode_list(file_ids)))

    def _select_file_ids(self, condition: str, *parameters: object) -> list[int]:
        # One result row, from the index alone: SQLite gives up the GIL for each row, and may wait 5 ms to regain it.
        query = f"SELECT json_group_array(file_id) FROM (SELECT file_id FROM files WHERE {condition})"
        return msgspec.json.decode(self._run_query(query, *parameters)[0][0], type=list[int])

    def find_file_ids(self, paths: Iterable[str]) -> list[int]:
        """Return the ids of those of `paths` that are archive files, in path order."""
        return self._select_file_ids(f"path {IN_LIST} ORDER BY path LIMIT -1", encode_list(paths))

    def scan_file_ids(self, start: str, end: str, limit: int) -> list[int]:
        return self._select_file_ids("path >= ? AND path < ? ORDER BY path LIMIT ?", start, end, limit)

    def find_columns(self, file_ids: Sequence[int]) -> FileColumns | None:
        def read_page(index: int) -> bytes | None:
            rows = self._run_query("SELECT data FROM column_pages WHERE page_index = ?", index)
            return rows[0][0] if rows else None

        return read_columns(np.array(file_ids, np.int64), read_page)

    def find_directories(self, paths: Iterable[str]) -> set[str]:
        """Return those of `paths` that have archive files below them."""
        rows = self._run_query(
            "SELECT value FROM json_each(?) WHERE EXISTS"
            " (SELECT 1 FROM files WHERE files.path > value || '/' AND files.path < value || '0')",
            encode_list(paths),
        )
        return {path for (path,) in rows}

    def _select_jobs(self, condition: str, *parameters: object) -> list[FinishedJob]:
        rows = self._run_query(f"SELECT record FROM jobs WHERE {condition}", *parameters)
        return [decode_value(record, FinishedJob) for (record,) in rows]

    def list_segment_jobs(self, record: CatalogSegment) -> list[FinishedJob]:
        """Return the segment's jobs that no later segment replaces."""
        return self._select_jobs("segment_index = ?", record.index)

    def get_job(self, job_id: int) -> FinishedJob | None:
        # As text, because a user's number may exceed SQLite's 64 bits.
        return next(iter(self._select_jobs("job_id = ?", str(job_id))), None)

    def find_job(self, user: str, name: str) -> FinishedJob | None:
        return next(iter(self._select_jobs("user = ? AND name = ? ORDER BY job_id DESC LIMIT 1", user, name)), None)

    def list_job_ids(self, user: str, states: Sequence[JobState]) -> list[int]:
        rows = self._run_query(f"SELECT job_id FROM jobs WHERE user = ? AND state {IN_LIST}", user, encode_list(states))
        return [job_id for (job_id,) in rows]

    def list_jobs(
        self, user: str | None, label: str | None, states: Sequence[JobState], limit: int, search: str = ""
    ) -> list[FinishedJob]:
        """Return the newest jobs that match every filter that is given."""
        filters = {"user = ?": user, "label = ?": label, f"state {IN_LIST}": encode_list(states) if states else None}
        given = {condition: value for condition, value in filters.items() if value is not None}
        condition = " AND ".join(given) or "TRUE"
        if search:
            condition += " AND (job_id = ? OR name = ? OR label = ? OR user = ?)"
        values = *given.values(), *[search] * (4 if search else 0)
        return self._select_jobs(f"{condition} ORDER BY job_id DESC LIMIT ?", *values, max(limit, 0))


def find_obsolete_segments(
    loaded: Iterable[CatalogSegment], committed: Iterable[CatalogSegment]
) -> list[CatalogSegment]:
    """Return the segments to unload, so that loading the missing ones in order gives the committed catalog."""
    obsolete = []
    loaded, committed = (sorted(records, key=lambda record: record.index) for records in (loaded, committed))
    for kind in SegmentKind:
        old, new = ([record for record in records if record.kind is kind] for records in (loaded, committed))
        # The oldest segments of outputs and jobs expire. Any other difference comes from a restored backup.
        start = old.index(new[0]) if new and new[0] in old and kind is not SegmentKind.FILES else 0
        obsolete += old[:start] if old[start:] == new[: len(old) - start] else old
    return obsolete


def open_catalog(directory: Path) -> Catalog:
    """Open the catalog in `directory`. A corrupt one is discarded, to be rebuilt from the segments."""
    return Catalog(directory / f"catalog-v{SCHEMA_VERSION}.sqlite")
