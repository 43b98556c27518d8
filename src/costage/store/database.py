"""Local SQLite databases. SQLite has no checksums, so a damaged page can change or hide rows without an error."""

import contextlib
import logging
import sqlite3
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from costage.model.errors import UnavailableError

IN_LIST = "IN (SELECT value FROM json_each(?))"
"""Its parameter is the result of `encode_list`."""
_RESOURCE_ERROR_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_BUSY, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_IOERR)

_logger = logging.getLogger(__name__)


def encode_list(values: Iterable[int | str]) -> str:
    return msgspec.json.encode(list(values)).decode()


def open_database(path: Path | None, schema: str) -> sqlite3.Connection:
    """Open a database that survives a crash intact, but may lose its last transactions in a power failure."""
    connection = sqlite3.connect(path or ":memory:", timeout=60, check_same_thread=False)
    connection.executescript(
        "PRAGMA secure_delete=ON;"
        f"PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL; PRAGMA journal_size_limit={64 << 20}; {schema}"
    )
    return connection


def erase_deleted_rows(connection: sqlite3.Connection) -> None:
    """Empty the write-ahead log, which has earlier versions of pages."""
    connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def remove_database(path: Path) -> None:
    for suffix in ("-wal", "-shm", ""):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def is_resource_error(error: object) -> bool:
    """Return whether `error` comes from a condition such as a full disk, which leaves the stored data intact."""
    code = getattr(error, "sqlite_errorcode", 0)
    return code & 0xFF in _RESOURCE_ERROR_CODES and code not in (
        sqlite3.SQLITE_IOERR_READ,
        sqlite3.SQLITE_IOERR_CORRUPTFS,
    )


def get_mirror_path(path: Path) -> Path:
    return path.with_name(f"mirror-{path.name}")


class MirroredDatabase:
    """Runs every statement on two independent files, and returns only results on which they agree.

    Unlike a checksum in each row, that also verifies the absence of a row. Each thread gets its own connections, so a
    `path` of None (in memory, without a mirror) serves only one thread.
    """

    def __init__(self, path: Path | None, schema: str, handle_corruption: Callable[[], None]) -> None:
        self._paths = [path, get_mirror_path(path)] if path else [None]
        self._schema = schema
        self._handle_corruption = handle_corruption
        self._connections: dict[tuple[int, Path | None], sqlite3.Connection] = {}
        self._inodes: dict[Path, int] = {}
        """Of the files that the connections have open."""
        self._commit_lock = threading.Lock()
        self._has_partial_commit = False
        self._user_count = 0
        self._user_count_changed = threading.Condition()
        self.is_corrupt = False

    def run_query(self, statement: str, parameters: tuple[object, ...]) -> list[Any]:
        def fetch_rows(connection: sqlite3.Connection) -> list[Any]:
            return connection.execute(statement, parameters).fetchall()

        with self._use_connections():
            results = self._run_on_copies(fetch_rows)
            if results[0] != results[-1]:
                # Another thread may have been between its two commits.
                with self._commit_lock:
                    results = self._run_on_copies(fetch_rows)
                    if results[0] != results[-1]:
                        if self._has_partial_commit:
                            raise UnavailableError(f"the latest write to {self._paths[0]} is unfinished")
                        self._report_corruption("it differs from its mirror")
        rows: list[Any] = results[0]
        return rows

    def run_transaction(self, write: Callable[[sqlite3.Connection], None]) -> None:
        """`write` must be idempotent: after an error it may have committed in one file, and must be repeated."""
        with self._use_connections():
            try:
                self._run_on_copies(write)
                with self._commit_lock:
                    self._has_partial_commit = True
                    self._run_on_copies(sqlite3.Connection.commit)
                    self._has_partial_commit = False
            finally:
                for path in self._paths:
                    if connection := self._connections.get((threading.get_ident(), path)):
                        connection.rollback()

    def discard_files(self) -> None:
        """Replace a corrupt database by an empty one."""
        with self._user_count_changed:
            self._user_count_changed.wait_for(lambda: not self._user_count)
            while self._connections:
                self._connections.popitem()[1].close()
            for path in filter(None, self._paths):
                remove_database(path)
            self._inodes.clear()
            self.is_corrupt = self._has_partial_commit = False

    @contextlib.contextmanager
    def _use_connections(self) -> Iterator[None]:
        with self._user_count_changed:
            if self.is_corrupt:
                raise UnavailableError(f"{self._paths[0]} is corrupt")
            self._user_count += 1
        try:
            yield
        finally:
            with self._user_count_changed:
                self._user_count -= 1
                self._user_count_changed.notify_all()

    def _run_on_copies(self, operation: Callable[[sqlite3.Connection], Any]) -> list[Any]:
        results, errors = [], []
        for path in self._paths:
            # A new connection to a removed file would create another, which the open connections never see.
            if path and (threading.get_ident(), path) not in self._connections and self._is_replaced(path):
                self._report_corruption(f"{path.name} was removed or replaced while it was open")
            try:
                if (key := (threading.get_ident(), path)) not in self._connections:
                    self._connections[key] = open_database(path, self._schema)
                    if path:
                        self._inodes.setdefault(path, path.stat().st_ino)
                results.append(operation(self._connections[key]))
            except Exception as error:  # A damaged value can have any type, and so cause any error in `operation`.
                if is_resource_error(error):
                    raise UnavailableError(f"cannot use {path}: {error}") from None
                errors.append(error)
        if not errors:
            return results
        # An error in both files is the caller's, except for SQLITE_CORRUPT and SQLITE_NOTADB, which have this type.
        if results or any(type(error) is sqlite3.DatabaseError for error in errors):
            self._report_corruption(str(errors[0]))
        raise errors[0]

    def _is_replaced(self, path: Path) -> bool:
        try:
            return path in self._inodes and path.stat().st_ino != self._inodes[path]
        except FileNotFoundError:
            return True

    def _report_corruption(self, cause: str) -> NoReturn:
        _logger.error("%s", message := f"{self._paths[0]} is corrupt, and will be rebuilt: {cause}")
        self.is_corrupt = True
        self._handle_corruption()
        raise UnavailableError(message)
