"""The crash-safe store of one disk's pieces. `docs/formats.md` describes its directory."""

import contextlib
import errno
import itertools
import logging
import math
import os
import re
import secrets
import shutil
import tempfile
import threading
import time
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from costage.blockserver.disk.inventory import Inventory
from costage.blockserver.disk.piece import FORMAT_VERSION, MAX_BLOCK_COUNT, RUN_SPAN, PieceFile
from costage.blockserver.disk.piece_log import PieceLog
from costage.model.durable import create_directory, sync_directory, write_file
from costage.model.errors import AccessDeniedError, CostageError, IntegrityError, ProtocolError, UsageError
from costage.model.linux import start_writeback
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE, get_stored_size
from costage.model.striping.tags import TaggedBlock, count_pages, verify_block
from costage.protocol.block.frames import BlockMissingError, DiskError, DiskFullError, PieceDeletedError, PieceKey
from costage.protocol.block.management import PieceInfo, SmallPiece

logger = logging.getLogger(__name__)

MAX_OPEN_PIECES = 1024
# The broker allocates the capacity. The server's own limit leaves room for retried writes and pending deletions.
_CAPACITY_SLACK = 1.1
_MAX_QUARANTINED_FRACTION = 0.05
"""Of a repaired piece's blocks. It is within `_CAPACITY_SLACK`, and spares a large piece a rewrite for one block."""
_FULL_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_MEDIUM_ERRNOS = (errno.EIO, errno.EUCLEAN, errno.EBADMSG)
DELETION_MEMORY = 10.0
"""For this long a deleted piece refuses new writes. The agent's next audit deletes a later one.

It must end, because a recovered state may have the replica again, and then fills it.
"""
PROBE_INTERVAL = 10.0
"""The page cache can hide a failed disk. A probe takes about five seeks, which is 0.6% of a hard disk's time."""

_Result = TypeVar("_Result")


class _DiskLabel(msgspec.Struct, frozen=True):
    version: int
    disk_id: str


class PendingWrite:
    """The uncommitted blocks of one write. One thread uses it at a time."""

    def __init__(self, key: PieceKey) -> None:
        self.key = key
        self.path = ""
        """The file under `incoming/`, while it exists."""
        self.file: PieceFile | None = None
        self.block_count = 0
        self.max_page_count: float = math.inf
        """What the writer's grant permits the whole piece to have."""
        self.reserved_bytes = 0
        self.error: CostageError | None = None
        self.run_error: Exception | None = None
        """Why slots from `defer_block` were not written. The next call fails the write."""
        self.merged_numbers: set[int] = set()
        """The blocks that `merge_run` has made durable in the existing piece."""
        self.is_deleted = False
        """Whether its piece has been deleted, so that its owner should discard it."""


def parse_piece_name(name: str) -> PieceKey | None:
    match = re.fullmatch(r"([0-9a-f]{16})-(0|[1-9][0-9]{0,19})", name)
    return PieceKey(int(match[1], 16), int(match[2])) if match else None


def _check_page_count(write: PendingWrite, blocks: dict[int, tuple[int, int]]) -> None:
    if sum(count_pages(length) for _, length in blocks.values()) > write.max_page_count:
        raise AccessDeniedError(f"piece {write.key} would exceed the granted {write.max_page_count} pages")


def _convert_error(error: OSError, action: str) -> DiskError:
    error_type = DiskFullError if error.errno in _FULL_ERRNOS else DiskError
    return error_type(f"cannot {action}: {errno.errorcode.get(error.errno or 0)} ({error.strerror})")


class PieceStore:
    """Thread-safe. Every method except `get_open_piece` and `defer_block` may wait for the disk."""

    def __init__(self, directory: Path, capacity: int) -> None:
        self.directory = directory
        self.capacity = capacity
        self.write_error: str | None = None
        self.read_error: str | None = None
        self._refused_size = 0
        """The largest piece that the disk has refused since its latest successful probe."""
        self._next_probe_time = 0.0
        self.received_bytes = 0
        self._label_path = directory / "disk.json"
        self._pieces_directory = directory / "pieces"
        self._incoming_directory = directory / "incoming"
        self._deletion_times: OrderedDict[PieceKey, float] = OrderedDict()
        self._condition = threading.Condition()
        self._locked_keys: set[PieceKey] = set()
        self._open_pieces: dict[PieceKey, PieceFile] = {}
        # The offsets of quarantined blocks that an index still lists, because the disk refused to write it.
        self._unsaved_quarantine: dict[PieceKey, set[int]] = {}
        self._reserved_bytes = 0
        self._open_writes = weakref.WeakSet[PendingWrite]()
        self._logs = [PieceLog(directory / f"piece-log-{index}", capacity) for index in range(2)]
        """The first takes new pieces."""
        self._append_lock, self._checkpoint_lock = threading.Lock(), threading.Lock()
        self._write_numbers = itertools.count(secrets.randbits(63))
        # Version 0.1 kept temporary copies of other servers' blocks under `substitutes/`.
        for temporary_directory in (self._incoming_directory, directory / "substitutes"):
            shutil.rmtree(temporary_directory, ignore_errors=True)
        self._load_directory()
        self.check_disk()

    @property
    def free_bytes(self) -> int:
        return max(0, min(self.capacity - self.inventory.used_bytes, self._file_system_free_bytes))

    def get_open_piece(self, key: PieceKey) -> PieceFile | None:
        return self._open_pieces.get(key)

    def open_piece(self, key: PieceKey) -> PieceFile:
        """Open a piece for serving, and keep it open for later requests."""
        with self._lock_piece(key):
            piece = self._open_pieces.get(key) or self._load_piece(key)
            self._keep_open(piece)
            return piece

    def load_piece(self, key: PieceKey) -> PieceFile:
        """Open a piece as it is on the disk now."""
        with self._lock_piece(key):
            return self._load_piece(key)

    def describe_piece(self, key: PieceKey) -> PieceInfo | None:
        try:
            piece = self.load_piece(key)
            return PieceInfo(key, sorted(piece.blocks), piece.get_size(), self._retry_read(piece.read_record))
        except BlockMissingError:
            return None
        except OSError as error:
            if error.errno in _MEDIUM_ERRNOS and self._probe_reads():
                return PieceInfo(key, sorted(piece.blocks), 0, b"")
            raise _convert_error(error, f"read piece {key}") from error

    def write_block(self, write: PendingWrite, block: TaggedBlock) -> None:
        """Verify `block` and add it to `write`. A failure discards the write, and fails its later calls too."""
        with self._guard_write(write):
            if not verify_block(write.key.content_id, block):
                raise IntegrityError(f"received block {block.number} of piece {write.key} does not match its tag")
            if write.block_count >= MAX_BLOCK_COUNT:
                raise ProtocolError(f"piece {write.key} exceeds the limit of {MAX_BLOCK_COUNT} blocks")
            self._reserve_space(write, get_stored_size(len(block.data)))
            file = self._open_incoming(write)
            # Short pieces keep the rest of their run until the commit, which must not fill the disk.
            if len(block.data) == BLOCK_SIZE and self._file_system_free_bytes > 2 * RUN_SPAN * len(self._open_writes):
                file.allocate_run()
            if not write.block_count:
                file.write_header(b"")  # It reaches the disk with the first run, which saves the commit a seek.
            file.append_block(block)
            write.block_count += 1

    def defer_block(self, write: PendingWrite, block: TaggedBlock, slot: memoryview) -> int | None:
        """Like `write_block`, but without I/O: the caller writes `slot` at the returned offset before the commit.

        Return None for a block that needs `write_block`, also to raise its error.
        """
        file, is_valid = write.file, not write.run_error and write.block_count < MAX_BLOCK_COUNT
        is_aligned = file is not None and not file.end_offset % PAGE_SIZE and len(block.data) == BLOCK_SIZE
        if file and is_valid and is_aligned and verify_block(write.key.content_id, block):
            with contextlib.suppress(DiskFullError):
                self._reserve_space(write, get_stored_size(BLOCK_SIZE))
                write.block_count += 1
                return file.append_slot(block, slot)
        return None

    def commit_write(self, write: PendingWrite, block_count: int, record: bytes) -> None:
        """Return once the blocks of `write` and the piece's directory entry are durable."""
        with self._guard_write(write), self._lock_piece(write.key):
            incoming, piece = self._check_commit(write, block_count)
            if piece is None:
                piece = self._publish_piece(write, incoming, record)
            else:
                if needs_record := bool(record) and not piece.read_record() and piece.has_space_for(record):
                    piece.write_header(record)
                merged_numbers = write.merged_numbers & piece.blocks.keys()
                numbers = [number for number in incoming.blocks if number not in merged_numbers]
                if numbers or needs_record or not merged_numbers:
                    self._merge_blocks(incoming, piece, numbers)
                self._keep_serial_number(piece)
            self._update_piece(write.key, piece.get_size())
            sync_directory(self._pieces_directory)
            self._keep_open(piece)
        self.discard_write(write)
        if piece is not incoming:
            self._reclaim_quarantined_space(piece)

    def merge_run(self, write: PendingWrite, block_count: int, numbers: list[int]) -> None:
        """Do the part of `commit_write` that adds the blocks `numbers` to an existing piece."""
        with self._guard_write(write), self._lock_piece(write.key):
            incoming, piece = self._check_commit(write, block_count)
            if piece is not None:
                self._merge_blocks(incoming, piece, numbers)
                write.merged_numbers.update(numbers)
                self._keep_serial_number(piece)
                self._update_piece(write.key, piece.get_size())
                self._keep_open(piece)

    def _check_commit(self, write: PendingWrite, block_count: int) -> tuple[PieceFile, PieceFile | None]:
        """Return the file of `write`, and the piece if it exists."""
        if block_count != write.block_count:
            raise ProtocolError(f"commit of {block_count} blocks to {write.key}, but {write.block_count} arrived")
        self._check_deletion(write)
        incoming, piece = self._open_incoming(write), None
        with contextlib.suppress(BlockMissingError):
            piece = self._load_piece(write.key)
        _check_page_count(write, incoming.blocks | (piece.blocks if piece else {}))
        return incoming, piece

    def load_small_piece(self, write: PendingWrite, block_count: int, record: bytes) -> SmallPiece | None:
        """Return what `commit_write` would store as a new piece. None leaves the write, and any error, to it."""
        with self._guard_write(write):
            if not write.file or block_count != write.block_count or write.key in self.inventory:
                return None
            _check_page_count(write, write.file.blocks)
            blocks = list(filter(None, map(write.file.read_block, write.file.blocks)))
            piece = SmallPiece(write.key, record, [(number, bytes(data), tags) for number, data, tags in blocks])
            return piece if len(blocks) == block_count else None

    def _reclaim_quarantined_space(self, piece: PieceFile) -> None:
        """A repair appends its blocks, and the broker's ledger does not count those that they replace."""
        block_size = sum(get_stored_size(length) for _, length in piece.blocks.values())
        # The commit has succeeded, whatever happens to the rewrite.
        with contextlib.suppress(OSError, CostageError):
            if (
                piece.end_offset > (1 + _MAX_QUARANTINED_FRACTION) * block_size
                and piece.has_quarantined_space()
                and shutil.disk_usage(self.directory).free > piece.end_offset
            ):
                self.delete_blocks(piece.key, ())

    def write_piece(self, write: PendingWrite, block: TaggedBlock) -> None:
        self.write_block(write, block)
        self.commit_write(write, 1, b"")

    def write_small_pieces(self, pieces: list[SmallPiece]) -> set[PieceKey]:
        """Return the keys of the pieces that are now durable. A corrupt, deleted or existing piece is skipped.

        Only the log is synced. It precedes the files, so its replay finds each one that a power failure has damaged.
        """
        pieces = [
            piece
            for piece in pieces
            if all(verify_block(piece.key.content_id, TaggedBlock(*block)) for block in piece.blocks)
        ]
        if not pieces:
            return set()
        write = PendingWrite(pieces[0].key)
        with self._guard_write(write):
            self._reserve_space(write, sum(get_stored_size(len(data)) for each in pieces for _, data, _ in each.blocks))
            if self._logs[0].is_full or self._logs[0].needs_replay:
                self._run_checkpoint()
            with self._append_lock:
                (log := self._logs[0]).append_pieces(pieces)
                keys = {piece.key for piece in pieces if self._create_logged_piece(log, piece)}
        self.discard_write(write)
        return keys

    def _create_logged_piece(self, log: PieceLog, piece: SmallPiece) -> bool:
        with self._lock_piece(key := piece.key):
            if key in self.inventory or self._was_deleted(key):
                return False
            file = PieceFile(self._get_piece_path(key), key, create=True)
            try:
                file.write_header(piece.record)
                for block in piece.blocks:
                    file.append_block(TaggedBlock(*block))
                file.write_index(should_sync=False)
            except OSError:
                os.unlink(self._get_piece_path(key))
                raise
            log.unsynced_keys.add(key)
            self._update_piece(key, file.get_size())
            return True

    def _replay_piece(self, log: PieceLog, piece: SmallPiece) -> None:
        """Write the file again unless it is intact. One that has further blocks was synced with them.

        A deleted piece may return. The audit that follows each start deletes it again.
        """
        with self._lock_piece(key := piece.key), contextlib.suppress(FileNotFoundError):
            file = PieceFile(self._get_piece_path(key), key)
            # After a failed fsync, the page cache holds what the disk lacks.
            os.posix_fadvise(file.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            is_intact = file.load_index() and file.read_record() == piece.record
            if file.blocks.keys() - {number for number, _, _ in piece.blocks} or (
                is_intact and all(map(file.read_block, file.blocks))
            ):
                log.unsynced_keys.add(key)
                return
            os.unlink(self._get_piece_path(key))
        self._update_piece(key, None)
        self._create_logged_piece(log, piece)

    def _run_checkpoint(self) -> None:
        """Clear both logs. Writes continue in one while the files of the other are synced."""
        with self._checkpoint_lock:
            self._clear_log(self._logs[1])
            with self._append_lock:
                self._logs.reverse()
            self._clear_log(self._logs[1])

    def _clear_log(self, log: PieceLog) -> None:
        for piece in log.read_pieces() if log.needs_replay else ():
            self._replay_piece(log, piece)
        log.needs_replay = True
        # With all writes queued, the disk merges them, and the first fsync commits the metadata of all.
        for operation in (start_writeback, os.fsync):
            for key in log.unsynced_keys:
                with contextlib.suppress(FileNotFoundError), open(self._get_piece_path(key), "rb", buffering=0) as file:
                    operation(file.fileno())
        if log.unsynced_keys:
            sync_directory(self._pieces_directory)
        log.clear_pieces()

    def discard_write(self, write: PendingWrite) -> None:
        with self._condition:
            self._reserved_bytes -= write.reserved_bytes
            self._open_writes.discard(write)
        write.reserved_bytes, write.file = 0, None
        if write.path:
            with contextlib.suppress(OSError):  # The next start removes what a failing disk keeps.
                os.unlink(write.path)

    def delete_pieces(self, keys: Sequence[PieceKey]) -> None:
        try:
            for key in keys:
                with self._lock_piece(key):
                    (self._pieces_directory / str(key)).unlink(missing_ok=True)
                    self._update_piece(key, None)
                    self._record_deletion(key)
            sync_directory(self._pieces_directory)
        except OSError as error:
            raise _convert_error(error, "delete pieces") from error

    def _record_deletion(self, key: PieceKey) -> None:
        with self._condition:
            now, times = time.monotonic(), self._deletion_times
            while times and next(iter(times.values())) < now - DELETION_MEMORY:
                times.popitem(last=False)
            times[key] = now
            times.move_to_end(key)
            for write in self._open_writes:
                write.is_deleted |= write.key == key

    def delete_blocks(self, key: PieceKey, block_numbers: Sequence[int]) -> None:
        """Atomically replace a piece with a copy that lacks `block_numbers`, or unlink it if no block remains.

        A read error may be transient, so quarantined blocks are kept unless they are read and found corrupt. If a kept
        block is unreadable, the piece is verified instead.
        """
        write, is_readable = PendingWrite(key), True
        with contextlib.suppress(BlockMissingError), self._guard_write(write), self._lock_piece(key):
            piece = self._load_piece(key)
            if piece.has_quarantined_space():
                self._scan_piece(piece)
                if piece.has_read_error:
                    return
            if kept_numbers := sorted(piece.blocks.keys() - block_numbers, key=piece.blocks.__getitem__):
                incoming = self._open_incoming(write)
                for block in filter(None, map(piece.read_block, kept_numbers)):
                    incoming.append_block(block)
                if not (is_readable := len(incoming.blocks) == len(kept_numbers)):
                    raise BlockMissingError(f"a kept block of piece {key} is unreadable")
                self._update_piece(key, self._publish_piece(write, incoming, piece.read_record()).get_size())
                self._unsaved_quarantine.pop(key, None)  # Its offsets refer to the replaced file.
            else:
                (self._pieces_directory / str(key)).unlink()
                self._update_piece(key, None)
        if not is_readable:
            self.verify_piece(key)

    def check_block(self, piece: PieceFile, number: int) -> bool:
        """Return whether a block is intact. If it is not, quarantine all corrupt blocks of its piece."""
        if piece.read_block(number) is not None:
            return True
        # Many readers report the same block; only the first causes a scan.
        if number in self.open_piece(piece.key).blocks:
            self.verify_piece(piece.key)
        return False

    def verify_piece(self, key: PieceKey) -> list[int]:
        """Remove the corrupt blocks from a piece's index, and return the intact ones. No data is erased."""
        with self._lock_piece(key), contextlib.suppress(BlockMissingError):
            piece = self._load_piece(key)
            indexed_blocks = piece.blocks
            self._scan_piece(piece)
            if piece.blocks != indexed_blocks:
                numbers = sorted(indexed_blocks.keys() - piece.blocks.keys())
                logger.warning("piece %s: quarantined %d blocks, starting with %s", key, len(numbers), numbers[:10])
                if not self._save_scanned_index(piece):
                    self._unsaved_quarantine.setdefault(key, set()).update(indexed_blocks[each][0] for each in numbers)
            self._update_piece(key, piece.get_size())
            return sorted(piece.blocks)
        return []

    def check_disk(self) -> None:
        """Notice a directory that was emptied or replaced, and the start and the end of read and write errors."""
        is_probe_due = self.write_error or self.read_error or time.monotonic() >= self._next_probe_time
        try:
            if self._read_identity() != self._identity:
                logger.warning("%s was emptied or replaced; listing it again", self.directory)
                self._load_directory()
            self._file_system_free_bytes = shutil.disk_usage(self.directory).free
            if any(log.needs_checkpoint() for log in self._logs):
                self._run_checkpoint()
            if is_probe_due:
                self._probe_writes()
        except OSError as error:
            self.write_error = str(_convert_error(error, f"write to {self.directory}"))
        if is_probe_due or self.write_error:
            self._next_probe_time = time.monotonic() + PROBE_INTERVAL
            self._probe_reads()

    def _probe_writes(self) -> None:
        """A nearly full disk accepts a small file, so the probe is as large as the piece that was refused."""
        with tempfile.TemporaryFile(buffering=0, dir=self._incoming_directory) as file:
            os.posix_fallocate(file.fileno(), 0, self._refused_size or PAGE_SIZE)
            os.pwrite(file.fileno(), bytes(PAGE_SIZE), 0)
            os.fsync(file.fileno())
        self.write_error, self._refused_size = None, 0

    def _probe_reads(self) -> bool:
        """Read the label past the page cache, and return whether that succeeded."""
        try:
            with self._label_path.open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                os.pread(file.fileno(), PAGE_SIZE, 0)
            self.read_error = None
        except OSError as error:
            self.read_error = str(_convert_error(error, f"read {self._label_path}"))
        return self.read_error is None

    def require_readable_disk(self) -> None:
        """A disk that cannot read may recover, so its errors are no evidence about one piece."""
        if not self._probe_reads():
            raise DiskError(self.read_error or f"cannot read {self._label_path}")

    def _retry_read(self, read: Callable[[], _Result]) -> _Result:
        """Repeat `read` once after a medium error, which a reset of the disk may have caused."""
        try:
            return read()
        except OSError as error:
            if error.errno not in _MEDIUM_ERRNOS:
                raise
        self.require_readable_disk()
        return read()

    def _scan_piece(self, piece: PieceFile) -> None:
        """Omit an unreadable block only if it fails again on a readable disk."""
        # On a failed disk, the scan and the piece's readers would wait for the error of every page.
        self.require_readable_disk()
        for _ in range(2):
            piece.has_read_error = False
            piece.scan_blocks()
            if not piece.has_read_error:
                return
            self.require_readable_disk()

    def remove_obsolete_files(self) -> None:
        """Up to version 0.3, a recovery of the control state read labels, tombstones and markers."""
        for name in ("labels", "deleted"):
            shutil.rmtree(self.directory / name, ignore_errors=True)
        (self.directory / "expired-markers").unlink(missing_ok=True)

    def _load_directory(self) -> None:
        if not (self._label_path.exists() and self._pieces_directory.exists()):
            create_directory(self.directory)
            write_file(self._label_path, msgspec.json.encode(_DiskLabel(FORMAT_VERSION, secrets.token_hex(8))))
        for directory in (self._pieces_directory, self._incoming_directory):
            create_directory(directory)
        try:
            label = msgspec.json.decode(self._label_path.read_bytes(), type=_DiskLabel)
        except msgspec.DecodeError as error:
            raise UsageError(f"{self._label_path} is corrupt ({error}): remove it to get a new disk id") from None
        if label.version != FORMAT_VERSION:
            raise UsageError(f"{self.directory} has format version {label.version}: expected {FORMAT_VERSION}")
        # A killed predecessor may have renamed a piece without syncing the directory.
        sync_directory(self._pieces_directory)
        with self._condition, os.scandir(self._pieces_directory) as entries:
            self._condition.wait_for(lambda: not self._locked_keys)
            self._open_pieces.clear()
            self._unsaved_quarantine.clear()
            self.inventory = Inventory(
                (key, entry.stat().st_size) for entry in entries if (key := parse_piece_name(entry.name))
            )
        self.disk_id = label.disk_id
        self._identity = self._read_identity()
        with self._checkpoint_lock:
            for log in self._logs:
                log.needs_replay = True

    def _read_identity(self) -> tuple[int, int] | None:
        try:
            return self._label_path.stat().st_ctime_ns, self._pieces_directory.stat().st_ino
        except FileNotFoundError:
            return None

    @contextlib.contextmanager
    def _lock_piece(self, key: PieceKey) -> Iterator[None]:
        with self._condition:
            self._condition.wait_for(lambda: key not in self._locked_keys)
            self._locked_keys.add(key)
        try:
            yield
        finally:
            with self._condition:
                self._locked_keys.remove(key)
                self._condition.notify_all()

    @contextlib.contextmanager
    def _guard_write(self, write: PendingWrite) -> Iterator[None]:
        if write.error is not None:
            raise write.error.with_traceback(None)
        try:
            if write.run_error is not None:
                raise write.run_error
            yield
            return
        except OSError as error:
            write.error = _convert_error(error, f"write piece {write.key}")
            self.write_error = str(write.error)
            piece_size = self.inventory.get_size(write.key) + write.reserved_bytes
            self._refused_size = max(self._refused_size, piece_size + 2 * BLOCK_SIZE)
        except CostageError as error:
            write.error = error
        self.discard_write(write)
        raise write.error

    def _reserve_space(self, write: PendingWrite, size: int) -> None:
        with self._condition:
            used_bytes = self.inventory.used_bytes + self._reserved_bytes
            # A repeated write adds no block that the piece already holds.
            if used_bytes + size - self.inventory.get_size(write.key) > self.capacity * _CAPACITY_SLACK:
                raise DiskFullError(
                    f"cannot write piece {write.key}: ENOSPC ({used_bytes} bytes used, capacity {self.capacity})"
                )
            self._reserved_bytes += size
            self.received_bytes += size
            write.reserved_bytes += size

    def _get_piece_path(self, key: PieceKey) -> str:
        return f"{self._pieces_directory}/{key}"  # `pathlib` would take as long as the system calls.

    def _check_deletion(self, write: PendingWrite) -> None:
        if write.is_deleted or self._was_deleted(write.key):
            raise PieceDeletedError(f"piece {write.key} was deleted")

    def _was_deleted(self, key: PieceKey) -> bool:
        return time.monotonic() < self._deletion_times.get(key, -math.inf) + DELETION_MEMORY

    def _open_incoming(self, write: PendingWrite) -> PieceFile:
        if write.file is None:
            with self._condition:
                self._open_writes.add(write)
            self._check_deletion(write)
            write.path = f"{self._incoming_directory}/{next(self._write_numbers)}"
            write.file = PieceFile(write.path, write.key, create=True)
        return write.file

    def _publish_piece(self, write: PendingWrite, incoming: PieceFile, record: bytes) -> PieceFile:
        if incoming.has_space_for(record):
            piece = incoming
            if record or not write.block_count:
                piece.write_header(record)
            piece.write_index()
        else:
            os.unlink(write.path)
            piece = PieceFile(write.path, write.key, create=True)
            piece.write_header(record)
            self._merge_blocks(incoming, piece, incoming.blocks)
        os.rename(write.path, self._get_piece_path(write.key))
        write.path = ""
        return piece

    def _merge_blocks(self, source: PieceFile, piece: PieceFile, numbers: Iterable[int]) -> None:
        """Append those blocks `numbers` of `source` that `piece` does not hold intact."""
        previous_state = dict(piece.blocks), piece.end_offset
        try:
            for number in numbers:
                if piece.read_block(number) is None:
                    block = source.read_block(number)
                    if block is None:
                        raise OSError(errno.EIO, f"block {number} changed on the disk")
                    piece.append_block(block)
            # The index must not reach the disk before the blocks that it lists.
            os.fdatasync(piece.descriptor)
            piece.write_index()
        except OSError:
            piece.blocks, piece.end_offset = previous_state
            with contextlib.suppress(OSError):  # Without an index, the next load scans the piece.
                # After a failed fsync, the page cache holds blocks that the disk lacks. A scan must not find them.
                os.ftruncate(piece.descriptor, piece.end_offset)
                piece.write_index()
            self._update_piece(piece.key, piece.get_size())
            raise

    def _keep_serial_number(self, piece: PieceFile) -> None:
        """The runs that scans have loaded stay valid when a piece gains blocks."""
        if (opened := self.get_open_piece(piece.key)) and opened.blocks.items() <= piece.blocks.items():
            piece.serial_number = opened.serial_number

    def _load_piece(self, key: PieceKey) -> PieceFile:
        try:
            piece = self._retry_read(lambda: PieceFile(self._get_piece_path(key), key))
            if not piece.load_index():
                self._scan_piece(piece)
                logger.warning("piece %s: rebuilt a corrupt index, with %d intact blocks", key, len(piece.blocks))
                self._save_scanned_index(piece)
                self._update_piece(key, piece.get_size())
        except FileNotFoundError:
            if key in self.inventory:
                logger.warning("piece %s has disappeared", key)
                self._update_piece(key, None)
                self.inventory.report_damage(key)
            raise BlockMissingError(f"piece {key} is not stored") from None
        except OSError as error:
            if error.errno in _MEDIUM_ERRNOS and self._probe_reads():
                # One unreadable inode must fail neither the inventory nor the repair that replaces the piece.
                if key in self.inventory:
                    self._update_piece(key, None)
                    self.inventory.report_damage(key)
                raise BlockMissingError(str(_convert_error(error, f"open piece {key}"))) from error
            raise _convert_error(error, f"open piece {key}") from error
        if offsets := self._unsaved_quarantine.get(key):
            piece.blocks = {number: position for number, position in piece.blocks.items() if position[0] not in offsets}
        # Reads must find the blocks that the agent is told about, also after the disk has changed by itself.
        if self._open_pieces.get(key, piece).blocks != piece.blocks:
            self._update_piece(key, piece.get_size())
        return piece

    def _save_scanned_index(self, piece: PieceFile) -> bool:
        self.inventory.report_damage(piece.key)
        try:
            piece.write_index()
        except OSError as error:
            self.write_error = str(_convert_error(error, f"write the index of piece {piece.key}"))
            return False
        self._unsaved_quarantine.pop(piece.key, None)
        return True

    def _keep_open(self, piece: PieceFile) -> None:
        with self._condition:
            self._open_pieces[piece.key] = piece
            if len(self._open_pieces) > MAX_OPEN_PIECES:
                del self._open_pieces[next(iter(self._open_pieces))]

    def _update_piece(self, key: PieceKey, size: int | None) -> None:
        """Record a change of the piece's file, which the next read opens again."""
        with self._condition:
            self._open_pieces.pop(key, None)
        if size is None:
            self._unsaved_quarantine.pop(key, None)
        self.inventory.set_size(key, size)
