"""A job's write-ahead log of the renames that it makes in its submit directory.

All supervisors of all attempts append to one file under `flock`. A transaction logs its moves, makes them, and logs its
commit. Whoever next takes the lock undoes the moves of a transaction without one. Paths are relative to the submit
directory, and are bytes because a name need not be UTF-8.
"""

import contextlib
import fcntl
import os
import struct
import threading
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

import msgspec

from costage.model.linux import call_libc
from costage.worker.directory.file_links import FileLinks

_HEADER = struct.Struct("<II")
"""The length and the CRC of the record that follows."""
_MAX_FSYNC_COUNT = 64
"""For more paths, one `syncfs` is faster."""


class Move(msgspec.Struct, frozen=True, array_like=True):
    name: bytes
    """The path under which the file was written."""
    task_index: int | None
    """Of its writer. None for a file that the job found in the submit directory."""
    source: bytes
    target: bytes
    inode: int
    is_withdrawal: bool = False
    """The file ceases to be the job's concern: it goes aside, or is an original that returns to its name."""
    modified_at: int = 0
    """In nanoseconds. With `inode`, which file systems reuse, it identifies the file."""


class Start(msgspec.Struct, frozen=True, tag=True):
    """Only the latest run of a task may return files."""

    task_index: int
    attempt: int
    run_id: str


class Intent(msgspec.Struct, frozen=True, tag=True):
    """A rollback undoes only the moves. The directories stay recorded, so that no later copy shows their changes."""

    result_directory: bytes
    moves: list[Move]
    created_directories: list[bytes] = []
    removed_directories: list[bytes] = []


class Commit(msgspec.Struct, frozen=True, tag=True):
    """Applies the intents since the previous commit or rollback."""

    task_index: int
    removed_names: list[bytes] = []
    """They replace those of the task's earlier run."""


class Rollback(msgspec.Struct, frozen=True, tag=True):
    pass


class End(msgspec.Struct, frozen=True, tag=True):
    """The task's latest run has succeeded, or has failed so that only a retry repeats it."""

    task_index: int
    has_succeeded: bool


_Record = Start | Intent | Commit | Rollback | End


class LedgerState:
    def __init__(self) -> None:
        self.starts: dict[int, Start] = {}
        self.ends: dict[int, End] = {}
        self.pending_moves: list[Move] = []
        self.result_directory = b""
        """Empty until the first intent."""
        self.versions: dict[bytes, dict[bytes, int]] = defaultdict(dict)
        """By name and by present path, the index of each returned file's task."""
        self.identities: dict[bytes, tuple[int, int]] = {}
        """By name, the `inode` and `modified_at` of the latest move of a task's file to that name."""
        self.task_names: dict[int, set[bytes]] = defaultdict(set)
        self.originals: dict[bytes, bytes] = {}
        """By name, the present path of each file that the job has replaced or removed."""
        self.removed_names: dict[int, set[bytes]] = {}
        self.contested_names: set[bytes] = set()
        """Those with a version under another path."""
        self.created_directories: set[bytes] = set()
        self.removed_directories: set[bytes] = set()

    def apply_record(self, record: _Record) -> None:
        match record:
            case Start():
                self.starts[record.task_index] = record
                self.ends.pop(record.task_index, None)
            case End():
                self.ends[record.task_index] = record
            case Intent():
                self.pending_moves += record.moves
                self.result_directory = record.result_directory
                self.created_directories.update(record.created_directories)
                self.removed_directories.update(set(record.removed_directories) - self.created_directories)
            case Rollback():
                self.pending_moves = []
            case Commit():
                for move in self.pending_moves:
                    self._apply_move(move)
                self.pending_moves = []
                self.removed_names[record.task_index] = set(record.removed_names)

    def _apply_move(self, move: Move) -> None:
        if move.task_index is None:
            if move.is_withdrawal:
                self.originals.pop(move.name, None)
            else:
                self.originals.setdefault(move.name, move.target)
            return
        versions = self.versions[move.name]
        versions.pop(move.source, None)
        if not move.is_withdrawal:
            versions[move.target] = move.task_index
            self.task_names[move.task_index].add(move.name)
            if move.target == move.name:
                self.identities[move.name] = move.inode, move.modified_at
        if versions.keys() - {move.name}:
            self.contested_names.add(move.name)
        else:
            self.contested_names.discard(move.name)


def sync_paths(paths: Collection[bytes]) -> None:
    """Make files and directories of one file system durable."""
    for path in paths:
        try:
            descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW)
        except OSError:
            continue  # A link is durable with its directory.
        try:
            if len(paths) > _MAX_FSYNC_COUNT:
                call_libc("syncfs", descriptor)
                return
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


class Ledger:
    """Thread-safe. Use `state` and the other methods only inside `lock_state`."""

    def __init__(self, path: Path, submit_directory: str) -> None:
        self.state = LedgerState()
        self.file_links = FileLinks(path.with_name("links"))
        self._path = path
        self._root = os.fsencode(submit_directory)
        self._descriptor = -1
        self._offset = 0
        self._lock = threading.Lock()

    def get_path(self, name: bytes) -> bytes:
        return os.path.join(self._root, name)

    @contextlib.contextmanager
    def lock_state(self) -> Iterator[LedgerState]:
        """Moves that the block does not commit are undone."""
        with self._lock:
            self._lock_file()
            try:
                self._read_records()
                self._undo_moves()
                try:
                    yield self.state
                finally:
                    self._undo_moves()
            finally:
                fcntl.flock(self._descriptor, fcntl.LOCK_UN)

    @contextlib.contextmanager
    def lock_names(self) -> Iterator[None]:
        """Exclude the moves of the user's other jobs in the submit directory. It is not reentrant."""
        path = self._path.parents[1] / "lock"
        while True:
            with open(path, "ab") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                try:
                    if not os.path.samestat(os.fstat(file.fileno()), path.stat()):
                        continue
                except FileNotFoundError:
                    continue  # The previous holder has removed it.
                try:
                    yield
                    return
                finally:
                    path.unlink()

    def _lock_file(self) -> None:
        """The last supervisor of a job without changes removes the file and its directories."""
        while True:
            with contextlib.suppress(FileNotFoundError):
                if self._descriptor < 0:
                    for directory in reversed(self._path.parents[:2]):
                        directory.mkdir(mode=0o700, exist_ok=True)
                    self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
                    self.state, self._offset = LedgerState(), 0
                fcntl.flock(self._descriptor, fcntl.LOCK_EX)
                if os.path.samestat(os.fstat(self._descriptor), self._path.stat()):
                    return
            self.close()
            os.stat(self._root)

    def _read_records(self) -> None:
        with open(self._descriptor, "rb", closefd=False) as file:
            file.seek(self._offset)
            while len(header := file.read(_HEADER.size)) == _HEADER.size:
                length, checksum = _HEADER.unpack(header)
                body = file.read(min(length, os.fstat(self._descriptor).st_size))
                if not body or zlib.crc32(body) != checksum:
                    break
                self.state.apply_record(msgspec.msgpack.decode(body, type=_Record))
                self._offset += _HEADER.size + length
        if os.fstat(self._descriptor).st_size > self._offset:
            os.ftruncate(self._descriptor, self._offset)  # A crash has torn the last record.

    def append_record(self, record: _Record) -> None:
        body = msgspec.msgpack.encode(record)
        with open(self._descriptor, "r+b", closefd=False) as file:
            file.seek(self._offset)
            file.write(_HEADER.pack(len(body), zlib.crc32(body)) + body)
        self._offset += _HEADER.size + len(body)
        self.state.apply_record(record)
        if not isinstance(record, Start | End):
            os.fsync(self._descriptor)

    def move_files(self, intent: Intent) -> None:
        if not (intent.moves or intent.created_directories or intent.removed_directories):
            return
        if not self.state.result_directory:
            sync_paths([bytes(directory) for directory in self._path.parents[:3]])
        self.append_record(intent)
        self._rename_files(move for move in intent.moves if move.inode)

    def _undo_moves(self) -> None:
        if not self.state.pending_moves:
            return
        # The inode tells whether a move was made, even if its source directory has since been removed.
        pending_moves = reversed(self.state.pending_moves)
        moves = [msgspec.structs.replace(move, source=move.target, target=move.source) for move in pending_moves]
        with self.lock_names():
            self._rename_files(
                move
                for move in moves
                if move.inode and self.find_inode(move.source) == move.inode and not self.find_inode(move.target)
            )
            # An earlier rollback may have been killed between a rename and its redirection.
            for move in (move for move in moves if move.inode and self.find_inode(move.target) == move.inode):
                self._redirect_link(move)
        self.append_record(Rollback())

    def _redirect_link(self, move: Move) -> bool:
        paths = self.get_path(move.source), self.get_path(move.target)
        return move.task_index is None and self.file_links.redirect_link(move.name, *paths)

    def _rename_files(self, moves: Iterable[Move]) -> None:
        directories: set[bytes] = set()
        for move in moves:
            source, target = move.source, move.target
            try:
                os.rename(self.get_path(source), self.get_path(target))
            except FileNotFoundError:
                os.makedirs(os.path.dirname(self.get_path(target)), exist_ok=True)
                os.rename(self.get_path(source), self.get_path(target))
            if self._redirect_link(move):
                directories.add(bytes(self.file_links.path))
            directories.add(os.path.dirname(source))
            while target and (target := os.path.dirname(target)) not in directories:
                directories.add(target)
        sync_paths([self.get_path(directory) for directory in directories])

    def find_inode(self, name: bytes) -> int:
        """Return 0 if `name` does not exist."""
        return self.find_identity(name)[0]

    def find_identity(self, name: bytes) -> tuple[int, int]:
        """Return the inode and the modification time, or zeros if `name` does not exist."""
        try:
            status = os.lstat(self.get_path(name))
        except (FileNotFoundError, NotADirectoryError):
            return 0, 0
        return status.st_ino, status.st_mtime_ns

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
