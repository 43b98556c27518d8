"""The write-ahead log of small pieces: one sync of it replaces two for each piece's file.

The file is overwritten in place, so that a sync needs no commit of the file system's journal. A record starts on a page
boundary, so a torn write damages no earlier one. The valid records are those before the first that is corrupt or has
another epoch than the record at offset 0.
"""

import math
import os
import secrets
import struct
import time
from pathlib import Path

import msgspec
from xxhash import xxh3_64_intdigest

from costage.model.durable import sync_directory
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import count_pages
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import SmallPiece

MAX_LOG_SIZE = 32 << 20
MAX_CAPACITY_FRACTION = 0.01
CHECKPOINT_DELAY = 30.0
"""Until a piece's file is synced, which makes its copy in the log unnecessary."""
_HEADER = struct.Struct("<QQQ")
"""The epoch, and the length and hash of the msgpack list of `SmallPiece` that follows."""
_GROWTH_STEP_COUNT = 4


class PieceLog:
    """All methods block, and one thread uses it at a time."""

    def __init__(self, path: Path, capacity: int) -> None:
        self.unsynced_keys: set[PieceKey] = set()
        """Of the files that depend on this log."""
        self.needs_replay = True
        """Those files may be damaged: after a start, and after a failed sync."""
        self._path = path
        self._max_size = min(int(capacity * MAX_CAPACITY_FRACTION), MAX_LOG_SIZE)
        self._checkpoint_time = math.inf
        self._epoch = secrets.randbits(64)
        self._end_offset = 0
        self._is_name_durable = False

    @property
    def is_full(self) -> bool:
        return self._end_offset > self._max_size

    def needs_checkpoint(self) -> bool:
        return self.needs_replay or self._end_offset > self._max_size / 2 or time.monotonic() > self._checkpoint_time

    def read_pieces(self) -> list[SmallPiece]:
        pieces: list[SmallPiece] = []
        try:
            file = self._path.open("rb")
        except FileNotFoundError:
            return pieces
        with file:
            size, first_epoch = os.fstat(file.fileno()).st_size, None
            while len(header := file.read(_HEADER.size)) == _HEADER.size:
                epoch, length, expected_hash = _HEADER.unpack(header)
                body = file.read(min(length, size))
                if first_epoch not in (None, epoch) or xxh3_64_intdigest(body, epoch) != expected_hash:
                    break
                pieces += msgspec.msgpack.decode(body, type=list[SmallPiece])
                first_epoch = epoch
                file.seek(count_pages(file.tell()) * PAGE_SIZE)
        return pieces

    def append_pieces(self, pieces: list[SmallPiece]) -> None:
        """Return once `pieces` are durable. After an error, the next record overwrites this one."""
        body = msgspec.msgpack.encode(pieces)
        record = _HEADER.pack(self._epoch, len(body), xxh3_64_intdigest(body, self._epoch)) + body
        record_size = count_pages(len(record)) * PAGE_SIZE
        with open(os.open(self._path, os.O_WRONLY | (0 if self._end_offset else os.O_CREAT), 0o600), "wb") as file:
            is_growing = self._end_offset + record_size > (size := os.fstat(file.fileno()).st_size)
            self._is_name_durable &= size > 0
            file.seek(self._end_offset)
            file.write(record.ljust(record_size + is_growing * (self._max_size // _GROWTH_STEP_COUNT), b"\0"))
            file.flush()
            os.fdatasync(file.fileno())
        if not self._is_name_durable:
            sync_directory(self._path.parent)
        self._is_name_durable = True
        self._checkpoint_time = min(self._checkpoint_time, time.monotonic() + CHECKPOINT_DELAY)
        self._end_offset += record_size

    def clear_pieces(self) -> None:
        """Call this once the files of all pieces are durable. It needs no sync: their replay would change nothing."""
        self._epoch, self._end_offset = secrets.randbits(64), 0
        if self._path.exists():
            with self._path.open("r+b") as file:
                file.write(bytes(PAGE_SIZE))
        self.unsynced_keys.clear()
        self.needs_replay, self._checkpoint_time = False, math.inf
