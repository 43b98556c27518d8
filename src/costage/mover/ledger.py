"""The durable record of a mover's tape reads and of the highest broker epoch."""

import logging
import os
import sqlite3
import threading
import zlib
from collections.abc import Collection
from pathlib import Path

import msgspec

from costage.model.errors import UsageError
from costage.mover.messages import LedgerEntry
from costage.store.disk_marker import read_marker, remove_marker, write_marker

FORMAT_VERSION = 1
"""Covers the spool's files too. It is stored twice, so that a damaged header does not pass for another format."""
_NO_READ_MARKER = "none"

_SCHEMA = f"""
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS reads (content_id INTEGER PRIMARY KEY, read_at REAL, entry BLOB);
CREATE INDEX IF NOT EXISTS reads_by_time ON reads (read_at);
CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value INTEGER);
INSERT OR IGNORE INTO settings VALUES ('format_version', {FORMAT_VERSION});
PRAGMA user_version = {FORMAT_VERSION};
"""
_ACCESS_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_NOMEM,
)
"""These say nothing about the ledger's content."""

_logger = logging.getLogger(__name__)


def _encode_entry(entry: LedgerEntry) -> bytes:
    fields = msgspec.to_builtins(entry)
    return msgspec.msgpack.encode(fields | {"crc32": zlib.crc32(msgspec.msgpack.encode(fields))})


def _decode_entry(data: bytes) -> LedgerEntry:
    """An entry from an earlier release has no checksum."""
    fields = msgspec.msgpack.decode(data, type=dict[str, object])
    if (checksum := fields.pop("crc32", None)) not in (None, zlib.crc32(msgspec.msgpack.encode(fields))):
        raise ValueError(f"an entry does not match its checksum {checksum}")
    return msgspec.convert(fields, LedgerEntry)


class Ledger:
    """Thread-safe. A write survives a crash of the process at once, and a power loss after `flush`.

    A corrupt ledger is replaced by an empty one. The broker treats every restart as a possible loss of the disk.
    """

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._path, self._log_path = path, f"{path}-wal"
        self._has_marker = bool(read_marker(path.parent))
        self.is_dirty = True  # A killed predecessor may have left unsynced entries.
        try:
            self._open_database()
        except sqlite3.OperationalError as error:
            raise UsageError(f"cannot open the ledger {path}: {error}") from None

    def _connect(self) -> None:
        self._database = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
        (version,) = self._database.execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            if (version,) not in self._database.execute("SELECT value FROM settings WHERE name = 'format_version'"):
                raise ValueError(f"its settings contradict the format version {version} of its header")
            raise UsageError(f"{self._path} has format version {version}: expected {FORMAT_VERSION}")
        self._database.executescript(_SCHEMA)

    def _open_database(self) -> None:
        try:
            self._connect()
            if (result := self._database.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
                raise ValueError(result)
            self.list_entries()
            self.get_epoch()
        except (sqlite3.DatabaseError, msgspec.DecodeError, ValueError, TypeError) as error:
            if isinstance(error, UsageError) or getattr(error, "sqlite_errorcode", 0) & 0xFF in _ACCESS_ERROR_CODES:
                raise
            self._replace_database(error)

    def _replace_database(self, error: Exception) -> None:
        _logger.error("%s is corrupt, and is replaced by an empty ledger: %s", self._path, error)
        self._remove_marker()
        self._database.close()
        Path(self._log_path).unlink(missing_ok=True)
        self._path.replace(f"{self._path}.corrupt")
        self._connect()

    def list_entries(self) -> list[LedgerEntry]:
        with self._lock:
            rows = self._database.execute("SELECT entry FROM reads")
            return [_decode_entry(entry) for (entry,) in rows]

    def get_epoch(self) -> int:
        with self._lock:
            settings = dict(self._database.execute("SELECT name, value FROM settings"))
        # With too high an epoch, the mover would ignore every broker.
        epoch = int(settings.get("epoch", 0))
        if settings.get("epoch_complement", ~epoch) != ~epoch:
            raise ValueError(f"the epoch {epoch} does not match its complement")
        return epoch

    def save_epoch(self, epoch: int) -> None:
        self._execute_statement("REPLACE INTO settings VALUES ('epoch', ?), ('epoch_complement', ?)", epoch, ~epoch)
        self._sync_log()

    def save_entry(self, entry: LedgerEntry) -> None:
        encoded_entry = _encode_entry(entry)
        self._execute_statement(
            "REPLACE INTO reads VALUES (?, ?, ?)", entry.file.content_id, entry.read_at, encoded_entry
        )

    def has_latest_read(self, entries: Collection[LedgerEntry]) -> bool:
        """Return whether the marker shows that the disk of `entries` is neither empty nor old."""
        content_id, _, read_at = (read_marker(self._path.parent) or "").partition(" ")
        return content_id == _NO_READ_MARKER or any(
            str(entry.file.content_id) == content_id and entry.read_at >= float(read_at) for entry in entries
        )

    def start_marker(self) -> None:
        """Call this once the broker has accounted for the reads that this ledger may lack."""
        self._write_marker(_NO_READ_MARKER)

    def save_read(self, entry: LedgerEntry) -> None:
        """Save the entry of a read that is about to start."""
        if self._has_marker:
            self._write_marker(f"{entry.file.content_id} {entry.read_at!r}")
        self.save_entry(entry)

    def _write_marker(self, value: str) -> None:
        try:
            write_marker(self._path.parent, value)
            self._has_marker = True
        except OSError:
            self._remove_marker()

    def _remove_marker(self) -> None:
        self._has_marker = False
        remove_marker(self._path.parent)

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
                try:
                    self._database.execute(statement, parameters)
                except sqlite3.DatabaseError as error:
                    if getattr(error, "sqlite_errorcode", 0) & 0xFF not in (
                        sqlite3.SQLITE_CORRUPT,
                        sqlite3.SQLITE_NOTADB,
                    ):
                        raise
                    self._replace_database(error)
                    self._database.execute(statement, parameters)
                self.is_dirty = True
        except sqlite3.OperationalError as error:
            raise OSError(f"cannot write the ledger: {error}") from None
