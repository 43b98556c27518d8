"""The agent's durable job records."""

import contextlib
import logging
import sqlite3
from pathlib import Path

from costage.agent.compute.tracker import Attempt
from costage.store.codec import decode_value, encode_value
from costage.store.database import is_resource_error, open_database, remove_database

_SCHEMA = "PRAGMA synchronous=FULL; CREATE TABLE IF NOT EXISTS attempts (job_id INTEGER PRIMARY KEY, record BLOB);"
# Neither the database nor its log shrinks again, so the ends of jobs can be recorded after a job has filled the disk.
_RESERVE_SPACE_SCRIPT = f"""
PRAGMA wal_autocheckpoint=100;
REPLACE INTO attempts VALUES (0, zeroblob({4 << 20}));
DELETE FROM attempts WHERE job_id = 0;
"""

_logger = logging.getLogger(__name__)


class AttemptStore:
    """Use it from one thread at a time."""

    def __init__(self, path: Path) -> None:
        try:
            self._verify_database(path)
        except Exception as error:  # A damaged value can have any type, and so cause any error.
            if is_resource_error(error):
                raise
            _logger.error("%s is corrupt, and will be rebuilt from the job directories: %s", path, error)
            remove_database(path)
        self._connection = open_database(path, _SCHEMA)
        self.is_new: bool = self._connection.execute("PRAGMA user_version").fetchone()[0] == 0
        """Whether the agent may have launched jobs that this database does not know."""
        with contextlib.suppress(sqlite3.OperationalError):
            self._connection.executescript(_RESERVE_SPACE_SCRIPT)

    def _verify_database(self, path: Path) -> None:
        with contextlib.closing(open_database(path, _SCHEMA)) as self._connection:
            if (verdict := self._connection.execute("PRAGMA integrity_check").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(verdict)
            self.load_attempts()

    def load_attempts(self) -> list[Attempt]:
        rows = self._connection.execute("SELECT record FROM attempts WHERE job_id > 0 ORDER BY job_id")
        return [decode_value(record, Attempt) for (record,) in rows]

    def save_records(self, records: dict[int, Attempt | None]) -> None:
        """Apply `records` with one fsync; None removes a job's record."""
        with self._connection:
            for job_id, attempt in records.items():
                if attempt is None:
                    self._connection.execute("DELETE FROM attempts WHERE job_id = ?", (job_id,))
                else:
                    self._connection.execute("REPLACE INTO attempts VALUES (?, ?)", (job_id, encode_value(attempt)))

    def mark_initialized(self) -> None:
        self._connection.execute("PRAGMA user_version = 1")
