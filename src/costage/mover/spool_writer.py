"""Writes one spool file in two stages: the drive's thread stores each chunk, and another thread hashes it.

A chunk that the drive has delivered must survive a crash of the process, so it reaches the page cache before the
drive continues. Until its tags follow, the file's length record vouches for it. A power loss can drop the data and
keep the record, so the record is valid only until the next boot.
"""

import contextlib
import os
import struct
import threading
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from costage.model.checksums import Hasher, get_algorithm
from costage.model.records import FileInfo
from costage.model.striping.geometry import BLOCK_SIZE, get_block_size
from costage.model.striping.tags import TAGS_SIZE, TaggedBlock, tag_block
from costage.tape.drive import TapeReadError

HASH_BATCH_SIZE = 4 * BLOCK_SIZE
"""Batches save a thread switch for each chunk. Larger ones leave the processor's cache, and delay the file's end."""
HASH_INTERVAL = 0.05
"""The longest time for which a smaller batch waits."""
MAX_UNHASHED_SIZE = 32 * BLOCK_SIZE
"""Beyond it the drive's thread hashes too, which bounds the memory, and what a power loss drops."""

MIN_PIPELINED_SIZE = 8 * BLOCK_SIZE
"""The drive's thread hashes a smaller file itself, which takes less time than a thread and a length record."""

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id").read_bytes()
_pack_length = struct.Struct("<Q").pack


class SpoolPaths(NamedTuple):
    data: Path
    tags: Path
    length: Path

    def read_length(self) -> int:
        """Return how many bytes were stored since this boot, if some of them may lack their tags; otherwise 0."""
        with contextlib.suppress(FileNotFoundError):
            if (record := self.length.read_bytes()).startswith(_BOOT_ID):
                return int.from_bytes(record.removeprefix(_BOOT_ID), "little")
        return 0


def _write_at(descriptor: int, data: bytes, offset: int) -> None:
    remainder = memoryview(data)
    while remainder:
        size = os.pwrite(descriptor, remainder, offset)
        remainder, offset = remainder[size:], offset + size


class SpoolWriter:
    """Call its methods on the drive's thread."""

    def __init__(self, file: FileInfo, paths: SpoolPaths, handle_blocks: Callable[[list[TaggedBlock]], None]) -> None:
        """`handle_blocks` receives all blocks in order, once their tags are written."""
        self.size = 0
        self._file, self._paths, self._handle_blocks = file, paths, handle_blocks
        with contextlib.ExitStack() as stack:
            self._data, self._tags = (self._open_file(stack, path) for path in (paths.data, paths.tags))
            self._length = self._open_file(stack, paths.length) if file.size >= MIN_PIPELINED_SIZE else None
            os.ftruncate(self._data, file.size)
            self._close_files = stack.pop_all().close
        self._unhashed_chunks: deque[bytes] = deque()
        self._has_batch = threading.Event()
        self._is_closed = False
        self._lock = threading.Lock()
        """Guards the following attributes."""
        self._hasher = Hasher(get_algorithm(file.checksum))
        self._hashed_size = self._block_count = 0
        self._partial_block = bytearray()
        self._error: Exception | None = None
        if self._length is not None:
            threading.Thread(target=self._hash_periodically, name="spool-hasher", daemon=True).start()

    @staticmethod
    def _open_file(stack: contextlib.ExitStack, path: Path) -> int:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
        stack.callback(os.close, descriptor)
        return descriptor

    def write_chunk(self, chunk: bytes) -> None:
        if (size := self.size + len(chunk)) > self._file.size:
            raise TapeReadError(f"the file is longer than the expected {self._file.size} bytes")
        _write_at(self._data, chunk, self.size)
        if self._length is not None:
            _write_at(self._length, _BOOT_ID + _pack_length(size), 0)
        self.add_stored_chunk(chunk)

    def add_stored_chunk(self, chunk: bytes) -> None:
        """Pass on a chunk that the data file has."""
        self._unhashed_chunks.append(bytes(chunk))
        self.size += len(chunk)
        if self._length is None or self._error:
            self._hash_batch()
        while self.size - self._hashed_size > MAX_UNHASHED_SIZE:
            self._hash_batch(MAX_UNHASHED_SIZE)
        if self.size - self._hashed_size >= HASH_BATCH_SIZE:
            self._has_batch.set()

    def _hash_periodically(self) -> None:
        with contextlib.suppress(Exception):  # The drive's thread raises it from `_error`.
            while not self._is_closed:
                self._has_batch.wait(HASH_INTERVAL)
                self._has_batch.clear()
                self._hash_batch()
                while self.size - self._hashed_size >= HASH_BATCH_SIZE:
                    self._hash_batch()

    def _hash_batch(self, tolerated_size: int = 0) -> None:
        """Hash the next chunks, unless at most `tolerated_size` bytes are left once the lock is free."""
        with self._lock:
            if self._error:
                raise self._error
            try:
                blocks: list[TaggedBlock] = []
                end = min(self._hashed_size + HASH_BATCH_SIZE, self.size - tolerated_size)
                while self._hashed_size < end:
                    blocks += self._hash_chunk(self._unhashed_chunks.popleft())
                if blocks:
                    _write_at(self._tags, b"".join(block.tags for block in blocks), blocks[0].number * TAGS_SIZE)
                    self._handle_blocks(blocks)
            except Exception as error:
                self._error = error
                raise

    def _hash_chunk(self, chunk: bytes) -> list[TaggedBlock]:
        """Return the blocks that `chunk` completes."""
        self._hasher.update(chunk)
        blocks, remainder, block_size = [], memoryview(chunk), get_block_size(self._file.size)
        while remainder:
            length = min(block_size - len(self._partial_block), self._file.size - self._hashed_size)
            part, remainder = remainder[:length], remainder[length:]
            self._hashed_size += len(part)
            if len(part) < length:
                self._partial_block += part
                break
            data = self._partial_block + part if self._partial_block else part
            blocks.append(tag_block(self._file.content_id, self._block_count, data))
            self._block_count, self._partial_block = self._block_count + 1, bytearray()
        return blocks

    def close(self) -> None:
        """Hash the remaining chunks. If their tags cannot be written, the length record stays."""
        self._is_closed = True
        self._has_batch.set()
        try:
            while self._hashed_size < self.size:
                self._hash_batch()
            self._hash_batch()  # This waits for the tags of the other thread's last batch, and raises its error.
            if self._length is not None and (self.size == self._file.size or self._paths.read_length() <= self.size):
                self._paths.length.unlink(missing_ok=True)
        finally:
            self._close_files()

    def verify_checksum(self) -> None:
        """Call this after `close`."""
        if self.size != self._file.size:
            raise TapeReadError(f"expected {self._file.size} bytes, read {self.size}")
        if (checksum := self._hasher.get_checksum()) != self._file.checksum:
            raise TapeReadError(f"expected checksum {self._file.checksum}, computed {checksum}")
