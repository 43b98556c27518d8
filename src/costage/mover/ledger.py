"""The durable record of a mover's tape reads and of the highest broker epoch."""

import os
import sqlite3
import threading
from collections.abc import Collection
from pathlib import Path

import msgspec

from costage.model.errors import UsageError
from costage.mover.messages import LedgerEntry

FORMAT_VERSION = 1
"""Covers the spool's files too."""

_SCHEMA = f"""
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS reads (content_id INTEGER PRIMARY KEY, read_at REAL, entry BLOB);
CREATE INDEX IF NOT EXISTS reads_by_time ON reads (read_at);
CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value INTEGER);
PRAGMA user_version = {FORMAT_VERSION};
"""


class Ledger:
    """Thread-safe. A write survives a crash of the process at once, and a power loss after `flush`."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._log_path = f"{path}-wal"
        self.is_dirty = True  # A killed predecessor may have left unsynced entries.
        try:
            self._database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            (version,) = self._database.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                raise UsageError(f"{path} has format version {version}: expected {FORMAT_VERSION}")
            self._database.executescript(_SCHEMA)
        except sqlite3.Error as error:
            raise UsageError(f"cannot open the ledger {path}: {error}") from None

    def list_entries(self) -> list[LedgerEntry]:
        with self._lock:
            rows = self._database.execute("SELECT entry FROM reads")
            return [msgspec.msgpack.decode(entry, type=LedgerEntry) for (entry,) in rows]

    def get_epoch(self) -> int:
        with self._lock:
            row = self._database.execute("SELECT value FROM settings WHERE name = 'epoch'").fetchone()
        return int(row[0]) if row else 0

    def save_epoch(self, epoch: int) -> None:
        self._execute_statement("REPLACE INTO settings VALUES ('epoch', ?)", epoch)
        self._sync_log()

    def save_entry(self, entry: LedgerEntry) -> None:
        encoded_entry = msgspec.msgpack.encode(entry)
        self._execute_statement(
            "REPLACE INTO reads VALUES (?, ?, ?)", entry.file.content_id, entry.read_at, encoded_entry
        )

    def delete_entries(self, read_before: float, retained_ids: Collection[int]) -> None:
        statement = "DELETE FROM reads WHERE read_at < ? AND content_id NOT IN (SELECT value FROM json_each(?))"
        self._execute_statement(statement, read_before, str(list(retained_ids)))

    def flush(self) -> None:
        self.is_dirty = False
        self._sync_log()

    def _sync_log(self) -> None:
        # Syncing SQLite's log from outside takes no lock, so the drive never waits for an fsync.
        with open(self._log_path, "rb") as log:
            os.fdatasync(log.fileno())

    def close(self) -> None:
        with self._lock:
            self._database.close()

    def _execute_statement(self, statement: str, *parameters: object) -> None:
        try:
            with self._lock:
                self._database.execute(statement, parameters)
                self.is_dirty = True
        except sqlite3.OperationalError as error:
            raise OSError(f"cannot write the ledger: {error}") from None
