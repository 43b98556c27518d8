"""The piece file: a header, the blocks, and an index of the blocks at the end.

The index is only a cache. Each block carries its number and tags, so `scan_blocks` rebuilds the index after a crash
in an append, a truncation or corruption. Stored blocks never move.
"""

import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import struct
from collections.abc import Sequence
from pathlib import Path

from xxhash import xxh3_64_intdigest

from costage.blockserver.disk.meter import RUN_BLOCK_COUNT, Segment
from costage.model.linux import PageCacheProbe, allocate_range
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import TAGS_SIZE, Buffer, TaggedBlock, count_pages, verify_block
from costage.protocol.block.frames import MAX_RECORD_SIZE, PieceKey

FORMAT_VERSION = 1

PIECE_HEADER = struct.Struct("<4sH2xQQIQ")
"""Magic, version, content id, generation, record length, record hash. The record follows."""
BLOCK_HEADER = struct.Struct("<4sIq")
"""Magic, data length, block number. The tags follow, then the data, which starts on a page boundary."""
INDEX_ENTRY = struct.Struct("<qQI")
"""Block number, data offset, data length."""
INDEX_FOOTER = struct.Struct("<QQ")
"""The index's offset, and the hash of its entries."""

_PIECE_MAGIC = b"CSTP"
_BLOCK_MAGIC = b"CSTB"
_BLOCK_PREFIX_SIZE = BLOCK_HEADER.size + TAGS_SIZE
MAX_BLOCK_COUNT = 1 << 20
SLOT_SIZE = PAGE_SIZE + BLOCK_SIZE
"""A buffer for a block as it is stored: the page that ends with its tags, and its data."""
RUN_SPAN = RUN_BLOCK_COUNT * SLOT_SIZE
_serial_numbers = itertools.count()


def _get_data_offset(previous_end: int) -> int:
    return count_pages(previous_end + _BLOCK_PREFIX_SIZE) * PAGE_SIZE


def divide_slots(memory: mmap.mmap) -> list[memoryview]:
    with contextlib.suppress(OSError):  # The kernel may lack huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return [memoryview(memory)[start : start + SLOT_SIZE] for start in range(0, len(memory), SLOT_SIZE)]


def _encode_prefix(block: TaggedBlock) -> bytes:
    return BLOCK_HEADER.pack(_BLOCK_MAGIC, len(block.data), block.number) + block.tags


class PieceFile:
    """An open piece file. All methods block. Reads may run concurrently with one writer."""

    def __init__(self, path: Path | str, key: PieceKey, *, create: bool = False) -> None:
        self.descriptor = -1
        try:
            self.descriptor = os.open(path, os.O_RDWR | (os.O_CREAT | os.O_EXCL if create else 0), 0o600)
        except OSError as error:
            # The kernel remounts a file system read-only after an error. Its blocks are still needed.
            if create or error.errno != errno.EROFS:
                raise
            self.descriptor = os.open(path, os.O_RDONLY)
        self.key = key
        self.blocks: dict[int, tuple[int, int]] = {}
        """The data offset and length of each block, by number."""
        self.end_offset = PIECE_HEADER.size
        """The end of the last block, where the index starts."""
        self.serial_number = next(_serial_numbers)
        """Identifies the positions of its blocks. A reopened piece keeps it only if a commit has just added blocks."""
        self.has_read_error = False
        """Whether the disk has refused a read of a block, which may therefore still be intact."""
        self._advice = os.POSIX_FADV_NORMAL
        self._probe: PageCacheProbe | None = None

    def __del__(self) -> None:
        # Replies in progress keep the file open through their references, also after its deletion.
        if self.descriptor >= 0:
            os.close(self.descriptor)

    def is_cached(self, offset: int, length: int) -> bool:
        """Return whether a range of a committed piece is in the page cache. This does not block."""
        if self._probe is None:
            try:
                self._probe = PageCacheProbe(self.descriptor, self.end_offset)
            except OSError:
                return False  # The read that follows reports a failed disk.
        return self._probe.is_cached(offset, length)

    def cache_segments(self, segments: Sequence[Segment], *, reads_ahead: bool) -> bool:
        """Read `segments` into the page cache, and return whether all were read."""
        try:
            if (advice := os.POSIX_FADV_SEQUENTIAL if reads_ahead else os.POSIX_FADV_RANDOM) != self._advice:
                self._advice = advice
                os.posix_fadvise(self.descriptor, 0, 0, advice)
            for offset, length in () if reads_ahead else sorted(segments):
                os.posix_fadvise(self.descriptor, offset, length, os.POSIX_FADV_WILLNEED)
            with open(os.devnull, "wb", buffering=0) as sink:
                return all(os.sendfile(sink.fileno(), self.descriptor, *each) == each[1] for each in segments)
        except OSError:
            return False

    def read_run(self, blocks: Sequence[Segment], slots: Sequence[memoryview]) -> bool:
        """Read each of `blocks` into its page-aligned slot, past the page cache, and return whether all were read."""
        ranges: list[tuple[int, int, list[memoryview]]] = []
        for (offset, length), slot in sorted(zip(blocks, slots, strict=True), key=lambda pair: pair[0]):
            is_adjacent = bool(ranges) and ranges[-1][1] == offset - PAGE_SIZE
            start, _, buffers = ranges.pop() if is_adjacent else (offset - PAGE_SIZE, 0, [])
            ranges.append((start, offset + length, [*buffers, slot[: (1 + count_pages(length)) * PAGE_SIZE]]))
        try:
            with open(f"/proc/self/fd/{self.descriptor}", "rb", buffering=0) as file:
                with contextlib.suppress(OSError):  # Some file systems have only buffered reads.
                    fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
                return all(os.preadv(file.fileno(), buffers, start) >= end - start for start, end, buffers in ranges)
        except OSError:
            return False

    def get_slot_offset(self, number: int, file_offset: int) -> int:
        return file_offset - self.blocks[number][0] + PAGE_SIZE

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def has_quarantined_space(self) -> bool:
        """Return whether there is room for a block before or after those that the index lists."""
        end_offset = PIECE_HEADER.size + len(self.read_record())
        for offset, length in sorted(self.blocks.values()):
            if offset != _get_data_offset(end_offset):
                return True
            end_offset = offset + length
        return end_offset != self.end_offset

    def write_header(self, record: bytes) -> None:
        header = PIECE_HEADER.pack(_PIECE_MAGIC, FORMAT_VERSION, *self.key, len(record), self._compute_hash(record))
        self._write_content(header + record, 0)
        self.end_offset = max(self.end_offset, len(header) + len(record))

    def has_space_for(self, record: bytes) -> bool:
        """Return whether `record` fits in the padding before a first block that was appended without a header."""
        return _get_data_offset(PIECE_HEADER.size + len(record)) == PAGE_SIZE

    def read_record(self) -> bytes:
        """Return the record, or no bytes if it is corrupt."""
        header = os.pread(self.descriptor, PIECE_HEADER.size, 0).ljust(PIECE_HEADER.size, b"\0")
        *_, length, expected_hash = PIECE_HEADER.unpack(header)
        record = os.pread(self.descriptor, min(length, MAX_RECORD_SIZE), PIECE_HEADER.size)
        return record if self._compute_hash(record) == expected_hash else b""

    def append_block(self, block: TaggedBlock) -> None:
        """Write `block` over the index. The file needs `write_index` afterwards."""
        offset = _get_data_offset(self.end_offset)
        self._write_content(_encode_prefix(block), offset - _BLOCK_PREFIX_SIZE)
        self._write_content(block.data, offset)
        self.blocks[block.number] = offset, len(block.data)
        self.end_offset = offset + len(block.data)

    def allocate_run(self) -> None:
        """Allocate the run of the next block. ext4 would allocate cached blocks apart from those written directly."""
        with contextlib.suppress(OSError):  # The write of the block reports a full or failed disk.
            allocate_range(self.descriptor, self.end_offset - self.end_offset % RUN_SPAN, RUN_SPAN)

    def append_slot(self, block: TaggedBlock, slot: memoryview) -> int:
        """Append a full block after a full one, without I/O or a copy of its data. Return the offset for `slot`."""
        slot[PAGE_SIZE - _BLOCK_PREFIX_SIZE : PAGE_SIZE] = _encode_prefix(block)
        self.blocks[block.number] = self.end_offset + PAGE_SIZE, BLOCK_SIZE
        self.end_offset += SLOT_SIZE
        return self.end_offset - SLOT_SIZE

    def read_block(self, number: int) -> TaggedBlock | None:
        """Return a verified block, or None if it is absent, unreadable or corrupt."""
        return self._read_block(number, *self.blocks[number]) if number in self.blocks else None

    def write_index(self, *, should_sync: bool = True) -> None:
        """Write the index, and with `should_sync` make the whole file durable."""
        entries = b"".join(INDEX_ENTRY.pack(number, *position) for number, position in self.blocks.items())
        index = entries + INDEX_FOOTER.pack(self.end_offset, self._compute_hash(entries))
        self._write_content(index, self.end_offset)
        os.ftruncate(self.descriptor, self.end_offset + len(index))
        if should_sync:
            os.fsync(self.descriptor)

    def load_index(self) -> bool:
        """Set `blocks` from the index, and return whether it is intact."""
        footer_offset = self.get_size() - INDEX_FOOTER.size
        try:
            offset, expected_hash = INDEX_FOOTER.unpack(os.pread(self.descriptor, INDEX_FOOTER.size, footer_offset))
            if not 0 <= footer_offset - offset <= MAX_BLOCK_COUNT * INDEX_ENTRY.size:
                return False
            entries = os.pread(self.descriptor, footer_offset - offset, offset)
        except (OSError, struct.error):
            return False
        if self._compute_hash(entries) != expected_hash:
            return False
        self.blocks = {number: (start, length) for number, start, length in INDEX_ENTRY.iter_unpack(entries)}
        self.end_offset = offset
        return True

    def scan_blocks(self) -> None:
        """Set `blocks` to the intact blocks, including those that the index omits after a transient read error."""
        if not self.load_index():
            self.end_offset = max(self.end_offset, self.get_size())
        indexed = {offset: (number, length) for number, (offset, length) in self.blocks.items()}
        self.blocks = {}
        offset = PAGE_SIZE
        while offset < self.end_offset:
            number, length = indexed.get(offset) or self._read_block_header(offset)
            if length and self._read_block(number, offset, length):
                self.blocks[number] = offset, length
                offset = _get_data_offset(offset + length)
            else:
                offset += PAGE_SIZE

    def _read_block_header(self, data_offset: int) -> tuple[int, int]:
        """Return the number and length of the block at `data_offset`; the length is 0 if there is none."""
        header = self._read_content(BLOCK_HEADER.size, data_offset - _BLOCK_PREFIX_SIZE)
        magic, length, number = BLOCK_HEADER.unpack(header.ljust(BLOCK_HEADER.size, b"\0"))
        return number, length if magic == _BLOCK_MAGIC and length <= BLOCK_SIZE else 0

    def _read_block(self, number: int, offset: int, length: int) -> TaggedBlock | None:
        content = self._read_content(TAGS_SIZE + length, offset - TAGS_SIZE)
        block = TaggedBlock(number, memoryview(content)[TAGS_SIZE:], content[:TAGS_SIZE])
        return block if content and verify_block(self.key.content_id, block) else None

    def _read_content(self, length: int, offset: int) -> bytes:
        try:
            return os.pread(self.descriptor, length, offset)
        except OSError:
            self.has_read_error = True
            return b""

    def _compute_hash(self, content: bytes) -> int:
        return xxh3_64_intdigest(content, self.key.content_id)

    def _write_content(self, content: Buffer, offset: int) -> None:
        view = memoryview(content)
        while view:
            count = os.pwrite(self.descriptor, view, offset)
            view, offset = view[count:], offset + count
