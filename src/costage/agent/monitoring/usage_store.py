"""An agent's accounting database. Methods block, and are never called concurrently."""

import contextlib
import logging
import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from costage.model.errors import UnavailableError
from costage.protocol.api.usage_api import FileUsage, FileUsagePage, UserUsage
from costage.store.database import is_resource_error, open_database, remove_database

DAY = 86400
RETAINED_DAY_COUNT = 31
"""Of the records of files. The users' daily totals stay."""
_PAGE_LENGTH = 10_000
_SCHEMA = """
CREATE TABLE IF NOT EXISTS files (
    day INT, time REAL, action TEXT, user TEXT, job_id INT, path TEXT, content_id INT, size INT,
    UNIQUE (day, content_id, action, user, job_id)
);
CREATE TABLE IF NOT EXISTS totals (
    day INT, user TEXT, action TEXT, file_count INT, size INT, PRIMARY KEY (day, user, action)
);
CREATE TABLE IF NOT EXISTS batches (server TEXT PRIMARY KEY, batch_id INT);
CREATE TRIGGER IF NOT EXISTS add_file AFTER INSERT ON files BEGIN
    INSERT INTO totals VALUES (new.day, new.user, new.action, 1, new.size)
        ON CONFLICT (day, user, action) DO UPDATE SET file_count = file_count + 1, size = size + new.size;
END;
CREATE TRIGGER IF NOT EXISTS add_size AFTER UPDATE ON files BEGIN
    UPDATE totals SET size = size + new.size - old.size WHERE (day, user, action) = (new.day, new.user, new.action);
END;
"""

_logger = logging.getLogger(__name__)


class UsageStore:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None

    @contextlib.contextmanager
    def _run_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            self._connection = self._connection or open_database(self._path, _SCHEMA)
            with self._connection as connection:
                yield connection
        except sqlite3.Error as error:
            if not is_resource_error(error):
                _logger.error("starting a new %s, and keeping the damaged one as .corrupt: %s", self._path, error)
                if self._connection:
                    self._connection.close()
                self._connection = None
                with contextlib.suppress(OSError):
                    self._path.replace(f"{self._path}.corrupt")
                    remove_database(self._path)
            raise UnavailableError(f"cannot use {self._path}: {error}") from None

    def load_batch_ids(self) -> dict[str, int]:
        with self._run_transaction() as connection:
            return dict(connection.execute("SELECT * FROM batches"))

    def add_records(self, now: float, records: Iterable[FileUsage], batch_ids: Mapping[str, int]) -> None:
        """A save may be added twice. The batch of each server that the reads are from is recorded with them."""
        rows = (
            (
                int(each.time // DAY),
                each.time,
                each.action,
                each.user,
                each.job_id or 0,
                each.path,
                each.content_id,
                each.size,
            )
            for each in records
        )
        with self._run_transaction() as connection:
            connection.executemany(
                "INSERT INTO files VALUES (?,?,?,?,?,?,?,?) ON CONFLICT (day, content_id, action, user, job_id)"
                " DO UPDATE SET size = size + excluded.size WHERE action = 'read'",
                rows,
            )
            connection.executemany("REPLACE INTO batches VALUES (?,?)", batch_ids.items())
            connection.execute("DELETE FROM files WHERE day < ?", (now // DAY - RETAINED_DAY_COUNT,))

    def sum_usage(self, user: str | None, first_day: float) -> list[UserUsage]:
        names = ((action, name) for action in ("read", "save") for name in ("file_count", "size"))
        columns = ", ".join(f"sum({name} * (action = '{action}'))" for action, name in names)
        query = f"SELECT user, {columns} FROM totals WHERE day >= ? AND user = coalesce(?, user) GROUP BY user"
        with self._run_transaction() as connection:
            return [UserUsage(*row) for row in connection.execute(query, (first_day, user))]

    def list_records(self, user: str | None, first_day: float, cursor: float) -> FileUsagePage:
        """A page is a range of rows, whatever its filters leave, which bounds its time."""
        query = "SELECT rowid, * FROM files WHERE rowid > ? ORDER BY rowid LIMIT ?"
        with self._run_transaction() as connection:
            rows = connection.execute(query, (cursor, _PAGE_LENGTH)).fetchall()
        records = [
            FileUsage(time, action, name, job_id or None, *fields)
            for _, day, time, action, name, job_id, *fields in rows
            if day >= first_day and user in (None, name)
        ]
        return FileUsagePage(records, rows[-1][0] if len(rows) == _PAGE_LENGTH else None)
