import contextlib
import os
import shutil

import pytest

from costage.model.records import FileInfo
from costage.model.striping.geometry import BLOCK_SIZE, count_blocks, get_block_extent
from costage.model.striping.tags import TAGS_SIZE
from costage.mover.spool import RecallSpool, SpoolDamagedError
from costage.tape.drive import CHUNK_SIZE, DriveFailedError, FileUnavailableError, open_drive
from costage.testbed.tape import ArchiveFile, TapeLibrary, build_tape_config
from costage.testbed.tape_content import generate_content
from costage.testbed.tape_log import summarize_tape_log

CAPACITY = 10**9
SIZES = (4 * BLOCK_SIZE, 3 * BLOCK_SIZE + 5)


@pytest.fixture
def library(tmp_path):
    return TapeLibrary(tmp_path / "tape")


@pytest.fixture
def files(library):
    entries = library.add_files(ArchiveFile(f"/data/{size}", size, "A") for size in SIZES)
    return [FileInfo(index, file.path, file.size, index, file.checksum) for index, file in enumerate(entries)]


@pytest.fixture
def drive(library):
    drive = open_drive(build_tape_config(library.directory, 1e12, 0.0, 0.0), "drive-0")
    drive.mount_cartridge("A")
    return drive


async def check_content(reader, file):
    blocks = [await reader.read_block(number) for number in range(count_blocks(file.size))]
    assert b"".join(block.data for block in blocks) == generate_content(file.path, 0, file.size)


async def test_interrupted_read_into_a_reused_file_resumes_after_its_own_bytes(tmp_path, library, files, drive):
    spool = RecallSpool(tmp_path / "spool", CAPACITY)
    spool.recall_file(files[0], drive, lambda: None)
    spool.delete_file(0)
    assert len(list(tmp_path.glob("spool/*.spare"))) == 1

    def fail_after_two_blocks():
        if spool.list_sizes() == {1: 2 * BLOCK_SIZE}:
            raise DriveFailedError("failed")

    with pytest.raises(DriveFailedError):
        spool.recall_file(files[1], drive, fail_after_two_blocks)
    spool = RecallSpool(tmp_path / "spool", CAPACITY)
    spool.recall_file(files[1], drive, lambda: None)
    assert spool.list_sizes() == {1: files[1].size}
    assert summarize_tape_log(library.read_log()).read_size == sum(SIZES)
    await check_content(spool.open_file(files[1]), files[1])


async def test_drive_failure_after_the_last_byte_keeps_the_file(tmp_path, library, files, drive):
    spool = RecallSpool(tmp_path / "spool", CAPACITY)

    def fail_drive_during_last_chunk():
        if spool.list_sizes() == {1: 3 * BLOCK_SIZE}:
            library.set_drive_fault(drive.name, "failed")

    spool.recall_file(files[1], drive, fail_drive_during_last_chunk)
    await check_content(spool.open_file(files[1]), files[1])
    with pytest.raises(DriveFailedError):
        drive.check_health()


@pytest.mark.parametrize("tag_count", [6, 8], ids=["interrupted", "complete"])
async def test_read_resumes_at_the_first_block_that_a_power_loss_dropped(tmp_path, library, files, drive, tag_count):
    spool, file = RecallSpool(tmp_path / "spool", CAPACITY), files[0]
    spool.recall_file(file, drive, lambda: None)
    for size in (2 * BLOCK_SIZE, file.size):
        os.truncate(next(tmp_path.glob("spool/*.data")), size)
    os.truncate(next(tmp_path.glob("spool/*.tags")), tag_count * TAGS_SIZE)
    # No cartridge is mounted for a file that looked complete, so its read is deferred.
    with contextlib.suppress(FileUnavailableError):
        spool.recall_file(file, drive, lambda: None)
    spool.recall_file(file, drive, lambda: None)
    await check_content(spool.open_file(file), file)
    assert summarize_tape_log(library.read_log()).read_size == 6 * BLOCK_SIZE


def test_growing_file_is_fsynced(tmp_path, files, drive, monkeypatch):
    spool, synced_paths = RecallSpool(tmp_path / "spool", CAPACITY), []
    monkeypatch.setattr(os, "fsync", lambda number: synced_paths.append(os.readlink(f"/proc/self/fd/{number}")))
    spool.recall_file(files[0], drive, spool.sync_changed_files)
    assert sum(path.endswith(".data") for path in synced_paths) == files[0].size // CHUNK_SIZE - 1
    assert str(tmp_path / "spool") in synced_paths


def test_restarted_mover_fsyncs_what_its_predecessor_wrote(tmp_path, files, drive, monkeypatch):
    RecallSpool(tmp_path / "spool", CAPACITY).recall_file(files[0], drive, lambda: None)
    spool, synced_paths = RecallSpool(tmp_path / "spool", CAPACITY), []
    monkeypatch.setattr(os, "fsync", lambda number: synced_paths.append(os.readlink(f"/proc/self/fd/{number}")))
    assert spool.has_changed_files()
    spool.sync_changed_files()
    assert sorted(synced_paths) == sorted(map(str, [tmp_path / "spool", *tmp_path.glob("spool/*")]))


async def test_file_with_a_reader_is_not_reused_and_damage_is_detected(tmp_path, files, drive):
    spool = RecallSpool(tmp_path / "spool", CAPACITY)
    spool.recall_file(files[0], drive, lambda: None)
    reader = spool.open_file(files[0])
    spool.delete_file(0)
    spool.recall_file(files[1], drive, lambda: None)
    await check_content(reader, files[0])
    next(tmp_path.glob("spool/*.data")).write_bytes(b"")
    with pytest.raises(SpoolDamagedError):
        await spool.open_file(files[1]).read_block(0)


def test_file_that_does_not_fit_on_the_disk_is_not_read(tmp_path, library, files, drive, monkeypatch):
    spool, usage = RecallSpool(tmp_path / "spool", CAPACITY), shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=3 * BLOCK_SIZE))
    for operation in (lambda: spool.recall_file(files[0], drive, lambda: None), spool.check_writable):
        with pytest.raises(OSError, match=r"a file needs 4\.19 MB"):
            operation()
    monkeypatch.undo()
    spool.check_writable()
    assert summarize_tape_log(library.read_log()).read_size == 0


def test_spare_files_are_bounded_and_yield_to_a_file_that_needs_their_space(tmp_path, files, drive, monkeypatch):
    spool, usage = RecallSpool(tmp_path / "spool", max(SIZES)), shutil.disk_usage(tmp_path)
    for file in files:
        spool.recall_file(file, drive, lambda: None)
    for file in files:
        spool.delete_file(file.content_id)
    spool.trim_spares()
    (spare_path,) = tmp_path.glob("spool/*")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=0) if spare_path.exists() else usage)
    spool.recall_file(files[0], drive, lambda: None)
    assert spool.list_sizes() == {0: files[0].size}


async def test_damaged_block_within_a_batch_fails_only_its_own_read(tmp_path, files, drive):
    spool, file = RecallSpool(tmp_path / "spool", CAPACITY), files[0]
    spool.recall_file(file, drive, lambda: None)
    with next(tmp_path.glob("spool/*.data")).open("r+b") as data_file:
        data_file.seek(get_block_extent(file.size, 2)[0])
        data_file.write(bytes(100))
    reader = spool.open_file(file)
    for number in (0, 1, 3, 0):
        assert (await reader.read_block(number)).data == generate_content(
            file.path, *get_block_extent(file.size, number)
        )
    with pytest.raises(SpoolDamagedError, match="block 2 "):
        await reader.read_block(2)
