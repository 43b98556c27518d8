"""A copy of the checkpoint and the delta log on the local disk."""

import asyncio
import contextlib
import logging
import sqlite3
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from xxhash import xxh3_64_intdigest

from costage.model.errors import CostageError, IntegrityError, NewerStateError
from costage.protocol.api.store_api import Position
from costage.store.codec import decode_value, encode_value
from costage.store.database import erase_deleted_rows, open_database, remove_database
from costage.store.disk_marker import read_marker, remove_marker, write_marker
from costage.store.log.deltas import Checkpoint, Image, LoggedState, load_image
from costage.store.log.pages import PageSnapshot

_SCHEMA = """
CREATE TABLE IF NOT EXISTS pages (name TEXT PRIMARY KEY, data BLOB);
CREATE TABLE IF NOT EXISTS entries (sequence INTEGER PRIMARY KEY, data BLOB);
"""
_CHECKPOINT_NAME = "checkpoint"
_RETRY_INTERVAL = 10.0

_logger = logging.getLogger(__name__)


def _hash_pages(pages: Iterable[tuple[str, bytes]]) -> dict[str, int]:
    return {name: xxh3_64_intdigest(data, xxh3_64_intdigest(name.encode())) for name, data in pages}


def _compute_digest(page_hashes: dict[str, int]) -> int:
    """Return the database's `user_version`. Each page has a checksum, but only this shows a hidden or misnamed one.

    It is never 0, the value of a database without a checkpoint and of one from an earlier release.
    """
    return sum(page_hashes.values()) % (2**31 - 1) + 1


class DiskLog:
    """Writes in order in its own thread. A full or failed disk leaves an older copy, and does not stop the caller."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, "disk-log")
        self._connection: sqlite3.Connection | None = None
        self._failed_at: float | None = None
        self._is_confirmed = False
        self._page_hashes: dict[str, int] = {}

    def _open_database(self) -> sqlite3.Connection:
        self._connection = self._connection or open_database(self._path, _SCHEMA)
        return self._connection

    def close(self) -> None:
        self._executor.shutdown()
        if self._connection:
            self._connection.close()

    async def load(self) -> LoggedState:
        return await asyncio.wrap_future(self._executor.submit(self._load_state))

    def _load_state(self) -> LoggedState:
        try:
            with contextlib.closing(open_database(self._path, _SCHEMA)) as connection:
                pages = dict(connection.execute("SELECT * FROM pages"))
                entries = [data for (data,) in connection.execute("SELECT data FROM entries ORDER BY sequence")]
                (digest,) = connection.execute("PRAGMA user_version").fetchone()
            self._page_hashes = _hash_pages(pages.items())
            if digest and digest != _compute_digest(self._page_hashes):
                raise IntegrityError("its pages differ from those of its latest checkpoint")
            checkpoint = decode_value(pages.pop(_CHECKPOINT_NAME, b""), Checkpoint) if pages else Checkpoint()
            return load_image(Image(checkpoint, pages, entries))
        except NewerStateError:
            raise
        # A damaged row can have values of any type, and SQLite's message can quote bytes that are not UTF-8.
        except (sqlite3.Error, CostageError, TypeError, AttributeError, UnicodeDecodeError) as error:
            _logger.error("discarding the control state in %s: %s", self._path, error)
            self._page_hashes = {}
            remove_database(self._path)
            return LoggedState()

    def append_entry(self, logged: LoggedState, data: bytes) -> None:
        """Save the entry that was just applied to `logged`."""
        if self._failed_at is not None and time.monotonic() - self._failed_at > _RETRY_INTERVAL:
            self._failed_at = time.monotonic()
            self.save_checkpoint(logged, is_full=True)
        elif logged.is_checkpoint_due():
            self.save_checkpoint(logged, is_full=False)
        else:
            row = (logged.position.sequence, data)
            self._executor.submit(
                self._run_transaction, lambda: self._open_database().execute("INSERT INTO entries VALUES (?,?)", row)
            )
            self._executor.submit(self._mark_position, logged.position)

    def save_checkpoint(self, logged: LoggedState, *, is_full: bool) -> None:
        checkpoint, snapshot = logged.take_snapshot(is_full=is_full)
        logged.finish_checkpoint(checkpoint)
        self._executor.submit(self._run_transaction, lambda: self._write_pages(checkpoint, snapshot, is_full), is_full)
        self._executor.submit(self._mark_position, logged.position)

    def run_after_writes(self, action: Callable[[], None]) -> None:
        """Run `action` once the pending writes have succeeded."""
        self._executor.submit(lambda: action() if self._failed_at is None else None)

    def may_be_old(self, position: Position) -> bool:
        """Return whether the previous process may have had a later state than the loaded one at `position`."""
        marker = read_marker(self._path.parent)
        return not marker or position.precedes(decode_value(bytes.fromhex(marker), Position))

    def confirm_position(self, position: Position) -> None:
        """Record that the process has caught up at `position`. The marker then follows each write."""
        self._executor.submit(self._mark_position, position, is_confirmed=True)

    def _mark_position(self, position: Position, *, is_confirmed: bool = False) -> None:
        self._is_confirmed |= is_confirmed
        if self._is_confirmed:
            try:
                write_marker(self._path.parent, encode_value(position).hex())
            except OSError as error:
                _logger.warning("after a restart, %s will count as old: %s", self._path, error)
                remove_marker(self._path.parent)
                self._is_confirmed = False
        else:  # The disk would overtake an earlier process's marker, and then pass for current.
            remove_marker(self._path.parent)

    def _write_pages(self, checkpoint: Checkpoint, snapshot: PageSnapshot, is_full: bool) -> None:
        connection = self._open_database()
        connection.execute("DELETE FROM entries")
        if is_full:
            connection.execute("DELETE FROM pages")
            self._page_hashes = {}
        connection.execute("REPLACE INTO pages VALUES (?,?)", row := (_CHECKPOINT_NAME, encode_value(checkpoint)))
        self._page_hashes |= _hash_pages([row])
        index: int | None = 0
        while index is not None:
            pages, index = snapshot.encode_pages(index, max_count=1024, max_size=2**24)
            connection.executemany("DELETE FROM pages WHERE name = ?", ((name,) for name in pages))
            for name in pages:
                self._page_hashes.pop(name, None)
            rows = [(name, data) for name, data in pages.items() if data]
            connection.executemany("INSERT INTO pages VALUES (?,?)", rows)
            self._page_hashes |= _hash_pages(rows)
        connection.execute(f"PRAGMA user_version = {_compute_digest(self._page_hashes)}")
        connection.commit()
        erase_deleted_rows(connection)

    def _run_transaction(self, write: Callable[[], object], is_full: bool = False) -> None:
        # After a failure the copy lacks an entry, so only a full checkpoint may follow.
        if self._failed_at is None or is_full:
            try:
                with self._open_database():
                    write()
                self._failed_at = None
            except sqlite3.Error as error:
                _logger.error("cannot save the control state in %s: %s", self._path, error)
                self._failed_at = time.monotonic()
