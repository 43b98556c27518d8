"""The simulated tape library: files, faults and the log. Its state is one directory, shared by all drives."""

import functools
import json
import pkgutil
import shutil
import sqlite3
import time
import uuid
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, Literal
from urllib.parse import quote

import msgspec

from costage.model.checksums import Hasher
from costage.model.config import TapeConfig
from costage.model.errors import UsageError
from costage.tape.drive import CHUNK_SIZE, FileUnavailableError, TapeFile, TapeReadError
from costage.testbed.tape_content import CONTENT_FUNCTION

DriveFault = Literal["failed", "stalled"]

_SCHEMA = """
CREATE TABLE IF NOT EXISTS files (
    path TEXT PRIMARY KEY, size INTEGER, checksum TEXT, cartridge TEXT, position INTEGER,
    function TEXT, stored_name TEXT, corrupt_read_count REAL DEFAULT 0, UNIQUE (cartridge, position));
CREATE TABLE IF NOT EXISTS write_faults (path TEXT PRIMARY KEY, corrupt_count REAL);
"""


class ArchiveFile(msgspec.Struct, frozen=True):
    """A file to write to tape."""

    path: str
    size: int = 0
    """Ignored if `content` is a local file."""
    cartridge: str = "T00000"
    position: int | None = None
    """The sequence number on the cartridge; by default the next one."""
    content: str | Path = CONTENT_FUNCTION
    """A local file to copy (a `Path`), or the `module:function` of (path, offset, length) that returns the bytes."""
    checksum: str | None = None
    """By default the adler32 of the content, which takes one pass over it."""


def build_tape_config(directory: Path, drive_rate: float, mount_time: float, seek_time: float) -> TapeConfig:
    options = {"directory": str(directory)}
    return TapeConfig("costage.testbed.tape_drive:SimulatedDrive", options, drive_rate, mount_time, seek_time)


class TapeLibrary:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.log_path = directory / "tape.jsonl"
        for name in ("files", "cartridges", "drives", "faults"):
            (directory / name).mkdir(parents=True, exist_ok=True)
        self.log_path.touch()
        with self._open_database() as database:
            database.executescript(_SCHEMA)

    @contextmanager
    def _open_database(self) -> Iterator[sqlite3.Connection]:
        with closing(sqlite3.connect(self.directory / "library.sqlite", timeout=60)) as database, database:
            yield database

    @functools.cached_property
    def _drive_database(self) -> sqlite3.Connection:
        """Stays open, because opening it for each file would take a tenth of a fast mover's time."""
        return sqlite3.connect(self.directory / "library.sqlite", timeout=60, check_same_thread=False)

    def get_state_path(self, kind: str, name: str) -> Path:
        return self.directory / kind / f"{quote(name, safe='')}.state"

    def add_files(self, files: Iterable[ArchiveFile]) -> list[TapeFile]:
        """Write all of `files` or none, and return their catalog entries."""
        stored_files = [self._store_content(file) for file in files]
        entries = []
        with self._open_database() as database:
            database.execute("BEGIN IMMEDIATE")
            for file, size, checksum, function, stored_name in stored_files:
                position = file.position
                if position is None:
                    query = "SELECT coalesce(max(position) + 1, 0) FROM files WHERE cartridge = ?"
                    position = int(database.execute(query, (file.cartridge,)).fetchone()[0])
                entries.append(TapeFile(file.path, size, checksum, file.cartridge, position))
                row = (*msgspec.structs.astuple(entries[-1]), function, stored_name)
                try:
                    database.execute("INSERT INTO files VALUES (?, ?, ?, ?, ?, ?, ?, 0)", row)
                except sqlite3.IntegrityError:
                    raise UsageError(
                        f"{file.path} is already on tape, or position {position} of {file.cartridge} is in use"
                    ) from None
        return entries

    def _store_content(self, file: ArchiveFile) -> tuple[ArchiveFile, int, str, str, str]:
        if isinstance(file.content, Path):
            function, stored_name = "", uuid.uuid4().hex
            size = shutil.copyfile(file.content, self.directory / "files" / stored_name).stat().st_size
        else:
            function, stored_name, size = file.content, "", file.size
        checksum = file.checksum
        if checksum is None:
            hasher = Hasher()
            for chunk in self._iterate_content(file.path, size, function, stored_name, 0):
                hasher.update(chunk)
            checksum = hasher.get_checksum()
        return file, size, checksum, function, stored_name

    def _iterate_content(self, path: str, size: int, function: str, stored_name: str, offset: int) -> Iterator[bytes]:
        if function:
            generate = pkgutil.resolve_name(function)
            for start in range(offset, size, CHUNK_SIZE):
                yield generate(path, start, min(CHUNK_SIZE, size - start))
        else:
            with (self.directory / "files" / stored_name).open("rb") as source:
                source.seek(offset)
                yield from iter(lambda: source.read(CHUNK_SIZE), b"")

    def list_files(self) -> list[TapeFile]:
        with self._open_database() as database:
            query = "SELECT path, size, checksum, cartridge, position FROM files ORDER BY rowid"
            return [TapeFile(*row) for row in database.execute(query)]

    def sum_sizes(self, cartridge: str, positions: range) -> int | None:
        """Return None if a position has no file: the amount of foreign data there is unknown."""
        query = "SELECT count(*), sum(size) FROM files WHERE cartridge = ? AND position >= ? AND position < ?"
        [(count, size)] = self._drive_database.execute(query, (cartridge, positions.start, positions.stop)).fetchall()
        return size if count == len(positions) else None

    def iterate_chunks(self, cartridge: str, path: str, offset: int) -> Iterator[bytes]:
        """Yield what a drive reads from `offset` to the end of the file, injected corruption included."""
        query = "SELECT cartridge, size, function, stored_name, corrupt_read_count FROM files WHERE path = ?"
        if not (rows := self._drive_database.execute(query, (path,)).fetchall()):
            raise TapeReadError(f"{path} is not on tape")
        actual_cartridge, size, function, stored_name, corrupt_read_count = rows[0]
        if actual_cartridge != cartridge:
            raise FileUnavailableError(f"{path} is not on cartridge {cartridge}: import its new position")
        for chunk in self._iterate_content(path, size, function, stored_name, offset):
            index = size // 2 - offset
            if corrupt_read_count > 0 and 0 <= index < len(chunk):
                chunk = b"%b%c%b" % (chunk[:index], chunk[index] ^ 1, chunk[index + 1 :])
                with self._open_database() as database:
                    query = "UPDATE files SET corrupt_read_count = corrupt_read_count - 1 WHERE path = ?"
                    database.execute(query, (path,))
            offset += len(chunk)
            yield chunk

    def corrupt_file(self, path: str, read_count: float = float("inf")) -> None:
        """Flip one bit in each of the next `read_count` reads of `path`: by default permanently; 0 undoes it."""
        with self._open_database() as database:
            query = "UPDATE files SET corrupt_read_count = ? WHERE path = ?"
            if not database.execute(query, (read_count, path)).rowcount:
                raise UsageError(f"{path} is not on tape")

    def corrupt_writes(self, path: str, write_count: float = float("inf")) -> None:
        """Flip one bit in each of the next `write_count` writes of `path`: by default in all; 0 undoes it."""
        with self._open_database() as database:
            database.execute("REPLACE INTO write_faults VALUES (?, ?)", (path, write_count))

    def write_file(self, path: str, temporary_path: str, cartridge: str, chunks: Iterable[bytes]) -> None:
        """Append a file to `cartridge`. Like a real system, keep what an interrupted write has stored."""
        hasher, stored_name, size = Hasher(), uuid.uuid4().hex, 0
        with self._open_database() as database:
            query = "UPDATE write_faults SET corrupt_count = corrupt_count - 1 WHERE path = ? AND corrupt_count > 0"
            is_corrupt = database.execute(query, (path,)).rowcount
            query = "INSERT INTO files SELECT ?, 0, ?, ?3, coalesce(max(position) + 1, 0), '', ?, 0 FROM files"
            database.execute(
                f"{query} WHERE cartridge = ?3", (temporary_path, hasher.get_checksum(), cartridge, stored_name)
            )
        with (self.directory / "files" / stored_name).open("wb") as target:
            for chunk in chunks:
                if is_corrupt and chunk and not size:
                    chunk = b"%c%b" % (chunk[0] ^ 1, chunk[1:])
                hasher.update(chunk)
                size += target.write(chunk)
        with self._open_database() as database:
            query = "UPDATE files SET size = ?, checksum = ? WHERE stored_name = ? AND path = ?"
            database.execute(query, (size, hasher.get_checksum(), stored_name, temporary_path))

    def find_file(self, path: str) -> TapeFile | None:
        query = "SELECT path, size, checksum, cartridge, position FROM files WHERE path = ?"
        return next((TapeFile(*row) for row in self._drive_database.execute(query, (path,)).fetchall()), None)

    def rename_file(self, path: str, new_path: str) -> None:
        with self._open_database() as database:
            if not database.execute("UPDATE OR IGNORE files SET path = ? WHERE path = ?", (new_path, path)).rowcount:
                raise FileUnavailableError(f"cannot rename {path}: it is missing, or {new_path} exists")

    def remove_file(self, path: str) -> None:
        with self._open_database() as database:
            rows = database.execute("DELETE FROM files WHERE path = ? RETURNING stored_name", (path,)).fetchall()
        for (stored_name,) in rows:
            (self.directory / "files" / stored_name).unlink(missing_ok=True)

    def set_drive_fault(self, drive: str, fault: DriveFault, active: bool = True) -> None:
        """A failed drive fails every operation and releases its cartridge; a stalled drive blocks."""
        path = self.get_state_path("faults", f"{drive}.{fault}")
        if active:
            path.touch()
        else:
            path.unlink(missing_ok=True)

    def append_event(self, event: str, **fields: Any) -> None:
        with self.log_path.open("ab", buffering=0) as log:
            log.write(msgspec.json.encode({"event": event, "time": time.time(), **fields}) + b"\n")

    def read_log(self) -> list[dict[str, Any]]:
        """Return the events. An event's `time` is the Unix time at which the operation of `duration` completed."""
        return [json.loads(line) for line in self.log_path.read_text().split("\n")[:-1]]
