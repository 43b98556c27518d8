"""The agent's durable job records."""

from pathlib import Path

from costage.agent.compute.tracker import Attempt
from costage.store.catalog import open_database
from costage.store.codec import decode_value, encode_value

_SCHEMA = "PRAGMA synchronous=FULL; CREATE TABLE IF NOT EXISTS attempts (job_id INTEGER PRIMARY KEY, record BLOB);"


class AttemptStore:
    """Use it from one thread at a time."""

    def __init__(self, path: Path) -> None:
        self._connection = open_database(path, _SCHEMA)
        self.is_new: bool = self._connection.execute("PRAGMA user_version").fetchone()[0] == 0
        """Whether the agent may have launched jobs that this database does not know."""

    def load_attempts(self) -> list[Attempt]:
        rows = self._connection.execute("SELECT record FROM attempts ORDER BY job_id")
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
