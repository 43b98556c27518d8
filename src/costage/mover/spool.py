"""The mover's local copies of recalled files. Methods block, and different files may be used concurrently.

A block's tags are written after its data, so the size of the tags file, or else the length record of `SpoolWriter`,
gives the offset at which an interrupted read resumes. Nothing here is trusted after a restart: each block must match
its tags, and the file the archive checksum.
"""

import asyncio
import contextlib
import errno
import itertools
import os
import shutil
import sys
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from costage.model.config import MoverConfig
from costage.model.durable import sync_directory
from costage.model.errors import IntegrityError
from costage.model.linux import populate_page_cache
from costage.model.records import FileInfo
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks, get_block_extent, get_block_size
from costage.model.striping.tags import TAGS_SIZE, TaggedBlock, verify_block
from costage.model.units import format_size
from costage.mover.spool_writer import SpoolPaths, SpoolWriter
from costage.tape.drive import DriveFailedError, FileUnavailableError, TapeDrive, TapeFile
from costage.transfer.buffers import allocate_bytes

MAX_DISK_FRACTION = 0.9
SPARE_FRACTION = 0.05
"""With the spare files, the spool may exceed its capacity by this part."""
SPARE_LIFETIME = 300.0
"""It outlasts a mount, and a wait for cache space."""
MAX_SPARE_COUNT = 256
"""Delivered data files are kept to be overwritten, which allocates no page cache (journal/staging-rate.md)."""
MAX_TRUNCATION_SIZE = 256 * BLOCK_SIZE
"""Freeing page cache takes about 0.2 s/GB, during which the drive's buffer fills."""
_ALLOCATION_SIZE, _ALLOCATION_DISTANCE = 8 * BLOCK_SIZE, 256 * BLOCK_SIZE
"""Threads allocate new page cache ahead of the drive, because that takes up to 4 s/GB in a virtual machine."""
_READ_BLOCK_COUNT = 8
SHORTAGE_TIMEOUT = 60.0
"""After a file did not fit on the disk, the spool is out of service until it would fit, but at most this long."""

BlockSource = Callable[[FileInfo, int], Iterable[bytes]]
"""Yields consecutive blocks of a file from a block number, as far as it has them."""


def convert_to_tape_file(file: FileInfo) -> TapeFile:
    return TapeFile(file.path, file.size, file.checksum, file.cartridge or "", file.position)


def get_spool_directory(mover: MoverConfig) -> Path:
    return Path(mover.data_directory, "spool")


def get_spool_paths(directory: Path, content_id: int) -> SpoolPaths:
    return SpoolPaths._make(directory / f"{content_id:016x}.{suffix}" for suffix in SpoolPaths._fields)


class SpoolDamagedError(IntegrityError):
    """A verified spool file is missing, unreadable, or no longer matches its tags."""


class SpoolReader:
    """Reads a spool file, also after its deletion. Garbage collection closes it, after the last read."""

    def __init__(self, file: FileInfo, paths: SpoolPaths) -> None:
        self._file = file
        self._descriptors: list[int] = []
        self._loaded_blocks: dict[int, TaggedBlock] = {}
        self._next_number = 0
        try:
            for path in (paths.data, paths.tags):
                self._descriptors.append(os.open(path, os.O_RDONLY))
                weakref.finalize(self, os.close, self._descriptors[-1]).atexit = False
        except FileNotFoundError as error:
            raise SpoolDamagedError(f"the spool file of {file.path} is missing: {error}") from None

    async def read_block(self, number: int, end_number: int = sys.maxsize) -> TaggedBlock:
        """Consecutive blocks before `end_number` are loaded together. A straggler's earlier block is loaded alone."""
        if block := self._loaded_blocks.pop(number, None):
            return block
        count = min(_READ_BLOCK_COUNT, end_number - number) if number >= self._next_number else 1
        block, *later_blocks = await asyncio.to_thread(self.load_blocks, number, count)
        if later_blocks:
            self._loaded_blocks = {each.number: each for each in later_blocks}
            self._next_number = later_blocks[-1].number + 1
        return block

    def load_blocks(self, first_number: int, max_count: int) -> list[TaggedBlock]:
        """Return consecutive blocks that match their tags, or raise `SpoolDamagedError` if the first does not."""
        (data_descriptor, tags_descriptor), file = self._descriptors, self._file
        numbers = range(first_number, min(first_number + max_count, count_blocks(file.size)))
        buffers = [allocate_bytes(get_block_extent(file.size, number)[1]) for number in numbers]
        try:
            offset = first_number * get_block_size(file.size)
            remaining_size = os.preadv(data_descriptor, [view for _, view in buffers], offset)
            tags = os.pread(tags_descriptor, len(numbers) * TAGS_SIZE, first_number * TAGS_SIZE)
        except OSError as error:
            raise SpoolDamagedError(f"cannot read the spool file of {file.path}: {error}") from None
        blocks = []
        for index, (data, _) in enumerate(buffers):
            block = TaggedBlock(numbers[index], data, tags[index * TAGS_SIZE : (index + 1) * TAGS_SIZE])
            if (remaining_size := remaining_size - len(data)) < 0 or not verify_block(file.content_id, block):
                break
            blocks.append(block)
        if not blocks:
            raise SpoolDamagedError(f"block {first_number} of the spool file of {file.path} does not match its tag")
        return blocks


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
        self._file_sizes = {int(path.stem, 16): path.stat().st_size for path in directory.glob("*.data")}
        for path in [*directory.glob("*.tags"), *directory.glob("*.length")]:
            if int(path.stem, 16) not in self._file_sizes:
                path.unlink()  # A crash has interrupted the file's deletion.
        self._spares: list[_Spare] = []
        """The oldest first."""
        self._spare_numbers = itertools.count()
        self._readers: weakref.WeakKeyDictionary[SpoolReader, int] = weakref.WeakKeyDictionary()
        """With the content id of each."""
        self._shortage_size, self._shortage_end = 0, 0.0
        self._unsynced_ids = set(self.list_sizes())  # A killed predecessor may not have synced them.
        self._is_directory_synced = False

    def _get_paths(self, content_id: int) -> SpoolPaths:
        return get_spool_paths(self._directory, content_id)

    def get_size(self, content_id: int) -> int:
        """Return how many bytes of the file the spool has."""
        paths = self._get_paths(content_id)
        try:
            length, size, tags_size = paths.read_length(), paths.data.stat().st_size, paths.tags.stat().st_size
        except FileNotFoundError:
            return 0
        block_size = get_block_size(size)
        return size if length >= size else min(max(tags_size // TAGS_SIZE, length // block_size) * block_size, size)

    def list_sizes(self) -> dict[int, int]:
        """Return the byte count of each spool file, by content id."""
        content_ids = (int(path.stem, 16) for path in self._directory.glob("*.data"))
        return {content_id: self.get_size(content_id) for content_id in content_ids}

    def sync_changed_files(self) -> None:
        """Fsync the files that were written since the previous call."""
        content_ids = [self._unsynced_ids.pop() for _ in range(len(self._unsynced_ids))]
        for path in (path for paths in map(self._get_paths, content_ids) for path in (paths.data, paths.tags)):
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
        paths, writer, allocated_size = self._get_paths(file.content_id), None, file.size
        is_resumed = file.content_id in self._file_sizes and paths.data.exists() and paths.tags.exists()
        if file.content_id in self._file_sizes and not is_resumed:
            self.delete_file(file.content_id)

        def handle_blocks(blocks: list[TaggedBlock]) -> None:
            self._unsynced_ids.add(file.content_id)
            for block in blocks:
                handle_block(block)

        # A new file is created at its first chunk, while the drive streams.
        def get_writer() -> SpoolWriter:
            nonlocal writer, allocated_size
            if writer is None:
                if not is_resumed:
                    self._create_data_file(file)
                    allocated_size = (paths.data.stat().st_size // _ALLOCATION_SIZE + 1) * _ALLOCATION_SIZE
                writer = stack.enter_context(contextlib.closing(SpoolWriter(file, paths, handle_blocks)))
                self._is_directory_synced = False
            return writer

        def get_offset() -> int:
            return writer.size if writer else 0

        def write_chunk(chunk: bytes) -> None:
            nonlocal allocated_size
            report_progress()
            get_writer().write_chunk(chunk)
            self._unsynced_ids.add(file.content_id)
            while allocated_size < min(get_offset() + _ALLOCATION_DISTANCE, file.size):
                self._allocator.submit(_allocate_pages, paths.data, allocated_size)
                allocated_size += _ALLOCATION_SIZE

        with contextlib.ExitStack() as stack:
            for data in self._iterate_stored_blocks(file) if is_resumed else ():
                get_writer().add_stored_chunk(data)
                report_progress()
            if get_offset() < file.size:
                self._check_free_space(file.size - get_offset())
                for data in fetch_blocks(file, get_offset() // get_block_size(file.size)) if fetch_blocks else ():
                    write_chunk(data)
            if get_offset() < file.size:
                try:
                    drive.read_file(convert_to_tape_file(file), get_offset(), write_chunk)
                except (DriveFailedError, FileUnavailableError):
                    # A drive that fails after the last byte must not cause a second read.
                    if get_offset() < file.size:
                        raise
            get_writer()
        get_writer().verify_checksum()

    def _iterate_stored_blocks(self, file: FileInfo) -> Iterator[bytes]:
        """Yield the blocks that an earlier attempt has stored, up to the first damaged one, and discard the others."""
        paths, block_size = self._get_paths(file.content_id), get_block_size(file.size)
        all_tags = paths.tags.read_bytes()
        stored_size = min(max(self.get_size(file.content_id), len(all_tags) // TAGS_SIZE * block_size), file.size)
        with paths.data.open("rb") as data_file:
            for number in range(-(-stored_size // block_size)):
                data, tags = data_file.read(block_size), all_tags[number * TAGS_SIZE : (number + 1) * TAGS_SIZE]
                is_whole = len(data) == get_block_extent(file.size, number)[1]
                if not is_whole or (
                    len(tags) == TAGS_SIZE and not verify_block(file.content_id, TaggedBlock(number, data, tags))
                ):
                    paths.length.unlink(missing_ok=True)
                    os.truncate(paths.tags, min(number * TAGS_SIZE, len(all_tags)))
                    if stored_size >= file.size:
                        # No cartridge was mounted for a file that looked complete.
                        raise FileUnavailableError(f"block {number} of the spool file does not match its tag")
                    return
                yield data

    def read_stored_block(self, file: FileInfo, number: int) -> bytes:
        """Return a block of a file that may be incomplete and unverified; nothing if it is missing or damaged."""
        paths, (offset, length) = self._get_paths(file.content_id), get_block_extent(file.size, number)
        with contextlib.suppress(SpoolDamagedError, OSError):
            # In this order, since the tags replace the length record.
            if paths.read_length() < offset + length or paths.tags.stat().st_size >= (number + 1) * TAGS_SIZE:
                return bytes(self.open_file(file).load_blocks(number, 1)[0].data)
            with paths.data.open("rb") as data_file:
                return os.pread(data_file.fileno(), length, offset)
        return b""

    def _create_data_file(self, file: FileInfo) -> None:
        path, size = self._get_paths(file.content_id).data, file.size
        with self._spare_lock:
            self._file_sizes[file.content_id] = size
            spares = [spare for spare in self._list_unused_spares() if spare.size <= size + MAX_TRUNCATION_SIZE]
            if spare := min(spares, key=lambda each: abs(each.size - size), default=None):
                self._spares.remove(spare)
                spare.path.rename(path)
            else:
                path.touch()

    def open_file(self, file: FileInfo) -> SpoolReader:
        with self._spare_lock:
            reader = SpoolReader(file, self._get_paths(file.content_id))
            self._readers[reader] = file.content_id
        return reader

    def delete_file(self, content_id: int) -> None:
        """Make the data file a spare, which takes no time. `trim_spares` frees the space."""
        data_path = (paths := self._get_paths(content_id)).data
        with self._spare_lock, contextlib.suppress(OSError):
            self._file_sizes.pop(content_id, None)
            size, spare_path = data_path.stat().st_size, self._directory / f"{next(self._spare_numbers)}.spare"
            self._spares.append(
                _Spare(data_path.rename(spare_path), size, content_id, time.monotonic() + SPARE_LIFETIME)
            )
        for path in paths:
            path.unlink(missing_ok=True)

    def trim_spares(self, max_count: int = MAX_SPARE_COUNT) -> None:
        with self._trim_lock:
            while spare := self._take_excess_spare(max_count):
                spare.path.unlink(missing_ok=True)

    def _take_excess_spare(self, max_count: int) -> _Spare | None:
        with self._spare_lock:
            spares = self._list_unused_spares()
            size = sum(spare.size for spare in spares) + sum(self._file_sizes.values())
            has_room = size <= (1 + SPARE_FRACTION) * self.capacity
            if not spares or (has_room and len(spares) <= max_count and time.monotonic() < spares[0].expiry_time):
                return None
            self._spares.remove(spares[0])
            return spares[0]

    def _list_unused_spares(self) -> list[_Spare]:
        open_ids = set(self._readers.values())
        return [spare for spare in self._spares if spare.content_id not in open_ids]
