"""The stages of a read: what the drive has delivered is never read again, although its tags follow later."""

import errno
import itertools
import shutil
import threading

import pytest

from costage.model.records import FileInfo
from costage.model.striping.geometry import count_blocks, get_block_size
from costage.mover import spool_writer
from costage.mover.spool import RecallSpool
from costage.tape.drive import DriveFailedError, TapeReadError
from costage.testbed import wait_until
from costage.testbed.tape import ArchiveFile, TapeLibrary
from costage.testbed.tape_content import generate_content

CAPACITY = 10**9
SIZE = spool_writer.MIN_PIPELINED_SIZE + 5
BLOCK_SIZE = get_block_size(SIZE)
PATH = "/data/a"
CONTENT = generate_content(PATH, 0, SIZE)


class Drive:
    """Calls `handle_offset` after each delivered chunk."""

    def __init__(self, handle_offset=lambda offset: None, chunk_size=BLOCK_SIZE):
        self._handle_offset, self._chunk_size = handle_offset, chunk_size
        self.read_size = 0

    def read_file(self, file, offset, write):
        for start in range(offset, SIZE, self._chunk_size):
            write(chunk := CONTENT[start : start + self._chunk_size])
            self.read_size += len(chunk)
            self._handle_offset(start + len(chunk))


@pytest.fixture
def file(tmp_path):
    (entry,) = TapeLibrary(tmp_path / "tape").add_files([ArchiveFile(PATH, SIZE, "A")])
    return FileInfo(0, PATH, SIZE, 7, entry.checksum)


@pytest.fixture
def spool(tmp_path):
    return RecallSpool(tmp_path / "spool", CAPACITY)


@pytest.fixture
def idle_hasher(monkeypatch):
    monkeypatch.setattr(spool_writer, "HASH_INTERVAL", 3600)
    monkeypatch.setattr(spool_writer, "HASH_BATCH_SIZE", 2 * SIZE)


def recall_file(spool, file, drive=None, handle_block=lambda block: None):
    """Return the size of the tape read."""
    spool.recall_file(file, drive := drive or Drive(), lambda: None, None, handle_block)
    assert b"".join(block.data for block in spool.open_file(file).load_blocks(0, count_blocks(SIZE))) == CONTENT
    return drive.read_size


def create_crash_image(tmp_path, spool, file, crash_offset):
    """Return the directory that a crash would leave, with no tag written."""

    def copy_spool(offset):
        if offset == crash_offset:
            shutil.copytree(tmp_path / "spool", tmp_path / "image")

    recall_file(spool, file, Drive(copy_spool))
    assert [path.stat().st_size for path in tmp_path.glob("image/*.tags")] == [0]
    return tmp_path / "image"


@pytest.mark.parametrize("chunk_size", [BLOCK_SIZE, 300_001, 3 * BLOCK_SIZE + 1])
def test_another_thread_hashes_while_the_drive_reads(spool, file, chunk_size):
    numbers, threads = [], set()

    def handle_block(block):
        numbers.append(block.number)
        threads.add(threading.current_thread())

    def wait_for_blocks(offset):
        wait_until(
            lambda: len(numbers) >= (count_blocks(SIZE) if offset == SIZE else offset // BLOCK_SIZE), interval=0.01
        )

    recall_file(spool, file, Drive(wait_for_blocks, chunk_size), handle_block)
    assert numbers == list(range(count_blocks(SIZE))) and threading.current_thread() not in threads


@pytest.mark.usefixtures("idle_hasher")
def test_unhashed_chunks_are_bounded(spool, file, monkeypatch):
    monkeypatch.setattr(spool_writer, "MAX_UNHASHED_SIZE", 3 * BLOCK_SIZE)
    blocks, backlogs = [], []
    recall_file(spool, file, Drive(lambda offset: backlogs.append(offset - len(blocks) * BLOCK_SIZE)), blocks.append)
    assert max(backlogs) == 3 * BLOCK_SIZE


@pytest.mark.usefixtures("idle_hasher")
@pytest.mark.parametrize("crash_offset", [BLOCK_SIZE, 6 * BLOCK_SIZE, SIZE])
def test_crash_repeats_no_chunk_that_lacks_its_tags(tmp_path, spool, file, crash_offset):
    spool = RecallSpool(directory := create_crash_image(tmp_path, spool, file, crash_offset), CAPACITY)
    assert spool.list_sizes() == {file.content_id: crash_offset}
    assert recall_file(spool, file) == SIZE - crash_offset
    assert sorted(path.suffix for path in directory.iterdir()) == [".data", ".tags"]


@pytest.mark.usefixtures("idle_hasher")
def test_interrupted_resumption_keeps_the_chunks_that_lack_their_tags(tmp_path, spool, file):
    spool, call_counts = (
        RecallSpool(create_crash_image(tmp_path, spool, file, 6 * BLOCK_SIZE), CAPACITY),
        itertools.count(),
    )

    def fail_at_second_block():
        if next(call_counts):
            raise DriveFailedError("stalled")

    with pytest.raises(DriveFailedError):
        spool.recall_file(file, Drive(), fail_at_second_block)
    assert recall_file(spool, file) == SIZE - 6 * BLOCK_SIZE


@pytest.mark.usefixtures("idle_hasher")
@pytest.mark.parametrize("has_rebooted", [True, False])
def test_damaged_chunk_without_tags_is_never_accepted(tmp_path, spool, file, monkeypatch, has_rebooted):
    directory = create_crash_image(tmp_path, spool, file, 6 * BLOCK_SIZE)
    next(directory.glob("*.data")).write_bytes(bytes(SIZE))
    if has_rebooted:
        monkeypatch.setattr(spool_writer, "_BOOT_ID", b"another boot")
        assert recall_file(RecallSpool(directory, CAPACITY), file) == SIZE
    else:
        with pytest.raises(TapeReadError, match="expected checksum"):
            recall_file(RecallSpool(directory, CAPACITY), file)


@pytest.mark.usefixtures("idle_hasher")
def test_another_mover_gets_the_chunks_whose_tags_did_not_fit_on_the_disk(spool, file, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    def fill_disk(offset):
        if offset == 3 * BLOCK_SIZE:
            monkeypatch.setattr(spool_writer, "_write_at", fail_write)

    with pytest.raises(OSError, match="No space"):
        recall_file(spool, file, Drive(fill_disk))
    assert b"".join(spool.read_stored_block(file, number) for number in range(5)) == CONTENT[: 3 * BLOCK_SIZE]
