"""The mover's local copies of recalled files. Methods block, and different files may be used concurrently.

A block's tags are written after its data, so the size of the tags file gives the offset at which an interrupted read
resumes. Nothing here is trusted after a restart: each block must match its tags, and the file the archive checksum.
"""

import asyncio
import contextlib
import errno
import functools
import itertools
import os
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO, NamedTuple

from costage.model.checksums import Hasher, get_algorithm
from costage.model.durable import sync_directory
from costage.model.errors import IntegrityError
from costage.model.linux import populate_page_cache, read_without_waiting
from costage.model.records import FileInfo
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks, get_block_extent, get_block_size
from costage.model.striping.tags import TAGS_SIZE, TaggedBlock, tag_block, verify_block
from costage.model.units import format_size
from costage.tape.drive import DriveFailedError, FileUnavailableError, TapeDrive, TapeFile, TapeReadError
from costage.transfer.buffers import allocate_bytes

MAX_DISK_FRACTION = 0.9
SPARE_FRACTION = 0.05
SPARE_LIFETIME = 10.0
MAX_SPARE_COUNT = 256
"""Delivered data files are kept to be overwritten, which allocates no page cache (journal/staging-rate.md)."""
MAX_TRUNCATION_SIZE = 256 * BLOCK_SIZE
"""Freeing page cache takes about 0.2 s/GB, during which the drive's buffer fills."""
_ALLOCATION_SIZE, _ALLOCATION_DISTANCE = 8 * BLOCK_SIZE, 256 * BLOCK_SIZE
"""Threads allocate new page cache ahead of the drive, because that takes up to 4 s/GB in a virtual machine."""
SHORTAGE_TIMEOUT = 60.0
"""After a file did not fit on the disk, the spool is out of service until it would fit, but at most this long."""

BlockSource = Callable[[FileInfo, int], Iterable[bytes]]
"""Yields consecutive blocks of a file from a block number, as far as it has them."""


def convert_to_tape_file(file: FileInfo) -> TapeFile:
    return TapeFile(file.path, file.size, file.checksum, file.cartridge or "", file.position)


class SpoolDamagedError(IntegrityError):
    """A verified spool file is missing, unreadable, or no longer matches its tags."""


class _Digester:
    """Computes the archive checksum and the tags in one pass over chunks of any size."""

    def __init__(self, file: FileInfo, tags_file: BinaryIO, handle_block: Callable[[TaggedBlock], None]) -> None:
        self.size = 0
        self._handle_block = handle_block
        self._file = file
        self._tags_file = tags_file
        self._hasher = Hasher(get_algorithm(file.checksum))
        self._block_size = get_block_size(file.size)
        self._block_number = 0
        self._partial_block = bytearray()

    def update(self, chunk: bytes) -> None:
        self.size += len(chunk)
        if self.size > self._file.size:
            raise TapeReadError(f"the file is longer than the expected {self._file.size} bytes")
        self._hasher.update(chunk)
        remainder = memoryview(chunk)
        while remainder:
            length = self._block_size - len(self._partial_block)
            part, remainder = remainder[:length], remainder[length:]
            if len(part) == self._block_size:
                self._write_tags(part)
            else:
                self._partial_block += part
                if len(self._partial_block) == self._block_size:
                    self._write_tags(self._partial_block)

    def _write_tags(self, data: bytearray | memoryview) -> None:
        block = tag_block(self._file.content_id, self._block_number, data)
        self._tags_file.write(block.tags)
        self._tags_file.flush()
        self._handle_block(block)
        self._block_number += 1
        self._partial_block = bytearray()

    def finish_and_verify(self) -> None:
        if self.size != self._file.size:
            raise TapeReadError(f"expected {self._file.size} bytes, read {self.size}")
        if self._partial_block:
            self._write_tags(self._partial_block)
        if (checksum := self._hasher.get_checksum()) != self._file.checksum:
            raise TapeReadError(f"expected checksum {self._file.checksum}, computed {checksum}")


class SpoolReader:
    """Reads a spool file, also after its deletion. Garbage collection closes it, after the last read."""

    def __init__(self, file: FileInfo, data_path: Path, tags_path: Path) -> None:
        self._file = file
        self._descriptors: list[int] = []
        try:
            for path in (data_path, tags_path):
                self._descriptors.append(os.open(path, os.O_RDONLY))
                weakref.finalize(self, os.close, self._descriptors[-1])
        except FileNotFoundError as error:
            raise SpoolDamagedError(f"the spool file of {file.path} is missing: {error}") from None

    async def read_block(self, number: int) -> TaggedBlock:
        # The block is nearly always in the page cache, and a thread would cost more than the copy.
        with contextlib.suppress(SpoolDamagedError):
            return self._load_block(number, read_without_waiting)
        return await asyncio.to_thread(self._load_block, number, _read_into)

    def _load_block(self, number: int, read_into: Callable[[int, memoryview, int], int]) -> TaggedBlock:
        data_descriptor, tags_descriptor = self._descriptors
        offset, length = get_block_extent(self._file.size, number)
        (data, view), tags = allocate_bytes(length), bytearray(TAGS_SIZE)
        try:
            read_size = read_into(data_descriptor, view, offset)
            read_into(tags_descriptor, memoryview(tags), number * TAGS_SIZE)
        except OSError as error:
            raise SpoolDamagedError(f"cannot read the spool file of {self._file.path}: {error}") from None
        block = TaggedBlock(number, data, bytes(tags))
        if read_size < length or not verify_block(self._file.content_id, block):
            raise SpoolDamagedError(f"block {number} of the spool file of {self._file.path} does not match its tag")
        return block


def _read_into(descriptor: int, buffer: memoryview, offset: int) -> int:
    return os.preadv(descriptor, [buffer], offset)


def _allocate_pages(path: Path, offset: int) -> None:
    # It is only a hint, and the last range extends past the end of the file.
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
        populate_page_cache(file.fileno(), offset, _ALLOCATION_SIZE)


class _Spare(NamedTuple):
    path: Path
    size: int
    content_id: int
    expiry_time: float


class RecallSpool:
    def __init__(self, directory: Path, max_size: int) -> None:
        self._directory = directory
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.capacity = min(max_size, int(shutil.disk_usage(directory).total * MAX_DISK_FRACTION))
        for path in directory.glob("*.spare"):
            path.unlink()
        self._spare_lock = threading.Lock()
        self._trim_lock = threading.Lock()
        self._allocator = ThreadPoolExecutor(3, "spool-allocator")
        self._spares: list[_Spare] = []
        """The oldest first."""
        self._spare_numbers = itertools.count()
        self._readers: weakref.WeakKeyDictionary[SpoolReader, int] = weakref.WeakKeyDictionary()
        """With the content id of each."""
        self._shortage_size, self._shortage_end = 0, 0.0
        self._unsynced_ids = set(self.list_sizes())  # A killed predecessor may not have synced them.
        self._is_directory_synced = False

    def _get_paths(self, content_id: int) -> tuple[Path, Path]:
        return self._directory / f"{content_id:016x}.data", self._directory / f"{content_id:016x}.tags"

    def get_size(self, content_id: int) -> int:
        """Return how many bytes of the file the spool has."""
        try:
            size, tags_size = (path.stat().st_size for path in self._get_paths(content_id))
        except FileNotFoundError:
            return 0
        return min(tags_size // TAGS_SIZE * get_block_size(size), size)

    def list_sizes(self) -> dict[int, int]:
        """Return the byte count of each spool file, by content id."""
        content_ids = (int(path.stem, 16) for path in self._directory.glob("*.data"))
        return {content_id: self.get_size(content_id) for content_id in content_ids}

    def sync_changed_files(self) -> None:
        """Fsync the files that were written since the previous call."""
        content_ids = [self._unsynced_ids.pop() for _ in range(len(self._unsynced_ids))]
        for path in itertools.chain.from_iterable(map(self._get_paths, content_ids)):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.fsync(file.fileno())
        if not self._is_directory_synced:
            self._is_directory_synced = True
            sync_directory(self._directory)

    def has_changed_files(self) -> bool:
        return bool(self._unsynced_ids)

    def _check_free_space(self, size: int) -> None:
        if size > shutil.disk_usage(self._directory).free:
            self.trim_spares(0)
        if size > (free_size := shutil.disk_usage(self._directory).free):
            if time.monotonic() >= self._shortage_end:
                self._shortage_size, self._shortage_end = size, time.monotonic() + SHORTAGE_TIMEOUT
            text = f"a file needs {format_size(size)}, but {self._directory} has {format_size(free_size)} free"
            raise OSError(errno.ENOSPC, text)

    def check_writable(self) -> None:
        if time.monotonic() < self._shortage_end:
            self._check_free_space(self._shortage_size)
        with tempfile.TemporaryFile(dir=self._directory) as probe:
            probe.write(bytes(2 * BLOCK_SIZE))

    def recall_file(
        self,
        file: FileInfo,
        drive: TapeDrive,
        report_progress: Callable[[], None],
        fetch_blocks: BlockSource | None = None,
        handle_block: Callable[[TaggedBlock], None] = lambda _: None,
    ) -> None:
        """Complete the spool file, and raise `TapeReadError` unless it matches the archive's checksum.

        `drive` reads only what neither this spool nor `fetch_blocks` has. `handle_block` receives every block in
        order, once the spool has it, and before the checksum is known.
        """
        data_path, tags_path = self._get_paths(file.content_id)
        is_resumed = data_path.exists() and tags_path.exists()
        offset, allocated_size, block_size = 0, file.size, get_block_size(file.size)

        # A new file is created at its first chunk, while the drive streams.
        @functools.cache
        def open_files() -> tuple[BinaryIO, _Digester]:
            nonlocal allocated_size
            tags_file = stack.enter_context(tags_path.open("r+b" if is_resumed else "wb"))
            if not is_resumed:
                self._create_data_file(data_path, file.size)
                allocated_size = (data_path.stat().st_size // _ALLOCATION_SIZE + 1) * _ALLOCATION_SIZE
            data_file = stack.enter_context(data_path.open("r+b"))
            data_file.truncate(file.size)
            self._is_directory_synced = False
            return data_file, _Digester(file, tags_file, handle_block)

        def write_chunk(chunk: bytes) -> None:
            nonlocal offset, allocated_size
            report_progress()
            data_file, digester = open_files()
            while allocated_size < min(offset + _ALLOCATION_DISTANCE, file.size):
                self._allocator.submit(_allocate_pages, data_path, allocated_size)
                allocated_size += _ALLOCATION_SIZE
            data_file.write(chunk)
            data_file.flush()
            digester.update(chunk)
            offset = digester.size
            self._unsynced_ids.add(file.content_id)

        with contextlib.ExitStack() as stack:
            all_tags = tags_path.read_bytes() if is_resumed else b""
            for number in range(len(all_tags) // TAGS_SIZE):
                data_file, digester = open_files()
                data, tags = data_file.read(block_size), all_tags[number * TAGS_SIZE : (number + 1) * TAGS_SIZE]
                if not verify_block(file.content_id, TaggedBlock(number, data, tags)):
                    data_file.seek(offset)
                    os.truncate(tags_path, number * TAGS_SIZE)
                    if len(all_tags) // TAGS_SIZE >= count_blocks(file.size):
                        # No cartridge was mounted for a file that looked complete.
                        raise FileUnavailableError(f"block {number} of the spool file does not match its tag")
                    break
                digester.update(data)
                offset = digester.size
                report_progress()
            if offset < file.size:
                self._check_free_space(file.size - offset)
                for data in fetch_blocks(file, offset // block_size) if fetch_blocks else ():
                    write_chunk(data)
            if offset < file.size:
                try:
                    drive.read_file(convert_to_tape_file(file), offset, write_chunk)
                except (DriveFailedError, FileUnavailableError):
                    # A drive that fails after the last byte must not cause a second read.
                    if offset < file.size:
                        raise
            open_files()[1].finish_and_verify()

    def _create_data_file(self, path: Path, size: int) -> None:
        with self._spare_lock:
            spares = [spare for spare in self._list_unused_spares() if spare.size <= size + MAX_TRUNCATION_SIZE]
            if spare := min(spares, key=lambda each: abs(each.size - size), default=None):
                self._spares.remove(spare)
                spare.path.rename(path)
            else:
                path.touch()

    def open_file(self, file: FileInfo) -> SpoolReader:
        with self._spare_lock:
            reader = SpoolReader(file, *self._get_paths(file.content_id))
            self._readers[reader] = file.content_id
        return reader

    def delete_file(self, content_id: int) -> None:
        """Make the data file a spare, which takes no time. `trim_spares` frees the space."""
        data_path, tags_path = self._get_paths(content_id)
        with self._spare_lock, contextlib.suppress(OSError):
            size, spare_path = data_path.stat().st_size, self._directory / f"{next(self._spare_numbers)}.spare"
            self._spares.append(
                _Spare(data_path.rename(spare_path), size, content_id, time.monotonic() + SPARE_LIFETIME)
            )
        data_path.unlink(missing_ok=True)
        tags_path.unlink(missing_ok=True)

    def trim_spares(self, max_count: int = MAX_SPARE_COUNT) -> None:
        with self._trim_lock:
            while spare := self._take_excess_spare(max_count):
                spare.path.unlink(missing_ok=True)

    def _take_excess_spare(self, max_count: int) -> _Spare | None:
        with self._spare_lock:
            spares = self._list_unused_spares()
            has_room = sum(spare.size for spare in spares) <= SPARE_FRACTION * self.capacity
            if not spares or (has_room and len(spares) <= max_count and time.monotonic() < spares[0].expiry_time):
                return None
            self._spares.remove(spares[0])
            return spares[0]

    def _list_unused_spares(self) -> list[_Spare]:
        open_ids = set(self._readers.values())
        return [spare for spare in self._spares if spare.content_id not in open_ids]
