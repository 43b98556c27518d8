import asyncio
import contextlib
import errno
import itertools
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.inventory import MAX_DAMAGE_COUNT, Inventory
from costage.blockserver.disk.piece import RUN_SPAN
from costage.blockserver.disk.scrubber import scrub_pieces
from costage.blockserver.disk.store import PendingWrite, PieceStore
from costage.model.errors import UsageError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import TAGS_SIZE
from costage.protocol.block.frames import DiskError, DiskFullError, PieceDeletedError, PieceKey
from tests.block_servers import create_block, flip_byte

KEY = PieceKey(11, 1)
BLOCKS = [create_block(KEY, number, 9000) for number in range(4)]
MUTATING_CALLS = ("pwrite", "ftruncate", "fsync", "fdatasync", "rename")


@pytest.fixture
def store(tmp_path):
    return PieceStore(tmp_path / "disk", 64 * BLOCK_SIZE)


def write_blocks(store, blocks, key=KEY, record=b"record"):
    write = PendingWrite(key)
    for block in blocks:
        store.write_block(write, block)
    store.commit_write(write, len(blocks), record)


def get_path(store, key=KEY):
    return store.directory / "pieces" / str(key)


def read_listed_blocks(store):
    info = store.describe_piece(KEY)
    return [store.open_piece(KEY).read_block(number) for number in info.block_numbers] if info else []


def test_merged_run_is_listed_and_its_commit_still_fails_after_a_deletion(store):
    write_blocks(store, BLOCKS[:1])
    write = PendingWrite(KEY)
    for block in BLOCKS[1:]:
        store.write_block(write, block)
    store.merge_run(write, 3, [1])
    assert store.describe_piece(KEY).block_numbers == [0, 1]
    store.delete_pieces([KEY])
    with pytest.raises(PieceDeletedError):
        store.merge_run(write, 3, [2])
    check_accounting(store)


def test_commit_adds_a_merged_block_again_that_the_piece_has_lost_since(store):
    write_blocks(store, BLOCKS[:1])
    write = PendingWrite(KEY)
    for block in BLOCKS[1:]:
        store.write_block(write, block)
    store.merge_run(write, 3, [1, 2])
    store.delete_blocks(KEY, [1])
    store.commit_write(write, 3, b"")
    assert read_listed_blocks(store) == BLOCKS
    check_accounting(store)


def check_accounting(store):
    sizes = [path.stat().st_size for path in (store.directory / "pieces").iterdir()]
    assert (len(store.inventory), store.inventory.used_bytes) == (len(sizes), sum(sizes))
    assert os.listdir(store.directory / "incoming") == []


@contextlib.contextmanager
def intercept_calls(before_call, names=MUTATING_CALLS):
    def wrap_function(name, function):
        def call(*arguments):
            before_call(name, *arguments)
            return function(*arguments)

        return call

    with pytest.MonkeyPatch.context() as patch:
        for name in names:
            patch.setattr(os, name, wrap_function(name, getattr(os, name)))
        yield


def fail_calls(error_number, first_index=0, names=MUTATING_CALLS):
    indexes = itertools.count()

    def raise_error(*_):
        if next(indexes) >= first_index:
            raise OSError(error_number, os.strerror(error_number))

    return intercept_calls(raise_error, names)


def test_commit_syncs_the_data_before_the_name_and_the_name_before_returning(store):
    calls = []

    def record_call(name, target, *_):
        is_directory = isinstance(target, int) and os.readlink(f"/proc/self/fd/{target}").endswith("/pieces")
        calls.append(name + " directory" * is_directory)

    with intercept_calls(record_call):
        write_blocks(store, BLOCKS[:2])
        assert calls[-3:] == ["fsync", "rename", "fsync directory"]
        write_blocks(store, BLOCKS[2:])
        assert calls[-5:] == ["fdatasync", "pwrite", "ftruncate", "fsync", "fsync directory"]


@pytest.mark.parametrize("stored_count", [0, 2])
@pytest.mark.parametrize("record", [b"short", b"long" * 1000], ids=["short", "long"])
def test_crash_at_any_system_call_keeps_the_committed_blocks(store, tmp_path, stored_count, record):
    if stored_count:
        write_blocks(store, BLOCKS[:stored_count], record=record)
    snapshots = []
    with intercept_calls(lambda *_: snapshots.append(shutil.copytree(store.directory, tmp_path / str(len(snapshots))))):
        write_blocks(store, BLOCKS, record=record)
    assert len(snapshots) > 10
    for snapshot in snapshots:
        restarted = PieceStore(snapshot, store.capacity)
        blocks = read_listed_blocks(restarted)
        assert blocks == BLOCKS[: len(blocks)]
        assert len(blocks) >= stored_count if stored_count else len(blocks) in (0, len(BLOCKS))
        write_blocks(restarted, BLOCKS, record=record)
        assert read_listed_blocks(restarted) == BLOCKS
        assert restarted.describe_piece(KEY).record == record
        check_accounting(restarted)


@pytest.mark.parametrize("stored_count", [0, 2])
@pytest.mark.parametrize("error_name", ["ENOSPC", "EFBIG", "EIO"])
def test_disk_error_at_any_system_call_is_reported_and_recoverable(tmp_path, stored_count, error_name):
    for call_index in range(12):
        store = PieceStore(tmp_path / str(call_index), BLOCK_SIZE)
        if stored_count:
            write_blocks(store, BLOCKS[:stored_count])
        with fail_calls(getattr(errno, error_name), call_index):
            with pytest.raises(DiskError, match=error_name) as error:
                write_blocks(store, BLOCKS[stored_count:])
            assert isinstance(error.value, DiskFullError) == (error_name != "EIO")
            blocks = read_listed_blocks(store)
            assert blocks == BLOCKS[: max(stored_count, len(blocks))]
            store.check_disk()
            assert error_name in store.write_error
        check_accounting(store)
        store.check_disk()
        assert store.write_error is None
        write_blocks(store, BLOCKS)
        assert read_listed_blocks(store) == BLOCKS
        check_accounting(store)


def test_capacity_is_enforced_and_released(tmp_path):
    store = PieceStore(tmp_path, 2 * BLOCK_SIZE)
    blocks = [create_block(KEY, number) for number in range(3)]
    with pytest.raises(DiskFullError, match=f"capacity {2 * BLOCK_SIZE}"):
        write_blocks(store, blocks)
    write_blocks(store, blocks[:2])
    write_blocks(store, blocks[:2])  # A repeated write needs no further capacity.
    check_accounting(store)


def test_repeated_write_keeps_intact_blocks_and_replaces_corrupt_ones(store):
    write_blocks(store, BLOCKS)
    content = get_path(store).read_bytes()
    write_blocks(store, BLOCKS)
    assert get_path(store).read_bytes() == content
    flip_byte(get_path(store), KEY, 1)
    write_blocks(store, BLOCKS)
    assert read_listed_blocks(store) == BLOCKS


def test_deleting_blocks_frees_their_space_and_keeps_the_others_through_a_crash(store, tmp_path):
    write_blocks(store, BLOCKS)
    used_bytes, snapshots = store.inventory.used_bytes, []
    with intercept_calls(lambda *_: snapshots.append(shutil.copytree(store.directory, tmp_path / str(len(snapshots))))):
        store.delete_blocks(KEY, [0, 2])
    assert read_listed_blocks(store) == BLOCKS[1::2]
    assert store.describe_piece(KEY).record == b"record"
    assert store.inventory.used_bytes <= used_bytes - 2 * len(BLOCKS[0].data)
    check_accounting(store)
    assert len(snapshots) > 5
    for snapshot in snapshots:
        assert read_listed_blocks(PieceStore(snapshot, store.capacity)) in (BLOCKS, BLOCKS[1::2])

    for _ in range(2):
        store.delete_blocks(KEY, [1, 3])
        assert store.describe_piece(KEY) is None
    write_blocks(store, BLOCKS)
    assert read_listed_blocks(store) == BLOCKS
    check_accounting(store)


def test_deletion_racing_commits_leaves_only_the_new_generation(store):
    def write_unless_deleted(key):
        with contextlib.suppress(PieceDeletedError):
            write_blocks(store, BLOCKS, key)

    with ThreadPoolExecutor(4) as executor:
        for old_key, new_key in itertools.pairwise(KEY._replace(generation=number) for number in range(30)):
            futures = [executor.submit(write_unless_deleted, key) for key in (old_key, new_key, new_key)]
            store.delete_pieces([old_key])
            for future in futures:
                future.result()
            assert store.inventory.list_keys(None, 10) == [new_key]
            assert store.verify_piece(new_key) == [0, 1, 2, 3]
            check_accounting(store)


@settings(deadline=None, max_examples=150)
@given(st.data())
def test_any_damage_loses_only_the_blocks_that_it_touches(tmp_path_factory, data):
    store = PieceStore(tmp_path_factory.mktemp("disk"), BLOCK_SIZE)
    write_blocks(store, BLOCKS)
    positions, original = store.load_piece(KEY).blocks, get_path(store).read_bytes()
    offsets = st.integers(0, len(original)) | st.integers(len(original) - 100, len(original))
    content = bytearray(original)
    for offset, replacement in data.draw(st.lists(st.tuples(offsets, st.binary(min_size=1)), max_size=3)):
        content[offset : offset + len(replacement)] = replacement
    content = content[: data.draw(st.none() | offsets)]
    get_path(store).write_bytes(content)

    def list_unchanged_blocks(prefix_length):
        ranges = {number: slice(start - prefix_length, start + length) for number, (start, length) in positions.items()}
        return {number for number, selection in ranges.items() if content[selection] == original[selection]}

    intact_numbers = store.verify_piece(KEY)
    assert list_unchanged_blocks(TAGS_SIZE + 16) <= set(intact_numbers) <= list_unchanged_blocks(TAGS_SIZE)
    assert read_listed_blocks(store) == [BLOCKS[number] for number in intact_numbers]
    write_blocks(store, [block for block in BLOCKS if block.number not in intact_numbers])
    assert read_listed_blocks(store) == BLOCKS
    assert store.describe_piece(KEY).record == b"record"
    check_accounting(store)


async def test_blocks_quarantined_by_a_transient_read_error_are_recovered(store):
    write_blocks(store, BLOCKS)

    def fail_piece_reads(name, descriptor, length, offset):
        if os.path.samefile(f"/proc/self/fd/{descriptor}", get_path(store)):
            raise OSError(errno.EIO, f"cannot read offset {offset}")

    with intercept_calls(fail_piece_reads, ["pread"]):
        assert store.verify_piece(KEY) == []
    with contextlib.closing(Disk(store)) as disk:
        await scrub_pieces(disk, rate=1e9)
    assert read_listed_blocks(store) == BLOCKS


def test_quarantine_holds_on_a_read_only_disk(store):
    write_blocks(store, BLOCKS)
    flip_byte(get_path(store), KEY, 1)
    with fail_calls(errno.EROFS):
        assert store.verify_piece(KEY) == store.describe_piece(KEY).block_numbers == [0, 2, 3]
    write_blocks(store, BLOCKS[1:2])
    assert read_listed_blocks(store) == BLOCKS


def test_deleting_blocks_drops_the_unsaved_quarantine_of_the_replaced_file(store):
    write_blocks(store, BLOCKS)
    flip_byte(get_path(store), KEY, 1)
    with fail_calls(errno.EROFS):
        store.verify_piece(KEY)
    store.delete_blocks(KEY, [0])
    assert read_listed_blocks(store) == BLOCKS[2:]


def test_deleting_blocks_erases_no_kept_block_after_a_transient_read_error(store):
    write_blocks(store, BLOCKS)
    failing_offsets = [store.open_piece(KEY).blocks[2][0]]

    def fail_first_read(name, descriptor, length, offset):
        if failing_offsets and offset <= failing_offsets[0] < offset + length:
            raise OSError(errno.EIO, f"cannot read offset {failing_offsets.pop()}")

    with intercept_calls(fail_first_read, ["pread"]):
        store.delete_blocks(KEY, [0])
    assert not failing_offsets
    store.delete_blocks(KEY, [0])
    assert read_listed_blocks(store) == BLOCKS[1:]
    flip_byte(get_path(store), KEY, 2)
    store.delete_blocks(KEY, [1])
    assert store.inventory.list_damage(0)[0] == [KEY]
    check_accounting(store)


@pytest.mark.parametrize("deleted_numbers", [[], [0]])
@pytest.mark.parametrize("is_error_persistent", [False, True])
def test_deleting_blocks_erases_no_intact_quarantined_block(store, deleted_numbers, is_error_persistent):
    write_blocks(store, BLOCKS)
    data_offsets = [offset for offset, _ in store.open_piece(KEY).blocks.values()]

    def fail_data_reads(name, descriptor, length, offset):
        if any(offset <= data_offset < offset + length for data_offset in data_offsets):
            raise OSError(errno.EIO, f"cannot read offset {offset}")

    with intercept_calls(fail_data_reads, ["pread"]):
        assert store.verify_piece(KEY) == []
        if is_error_persistent:
            store.delete_blocks(KEY, deleted_numbers)
    store.delete_blocks(KEY, deleted_numbers)
    assert read_listed_blocks(store) == BLOCKS[len(deleted_numbers) :]
    check_accounting(store)


async def test_scrubber_finds_flipped_replaced_and_removed_pieces_at_its_rate(store):
    keys = [PieceKey(content_id, 1) for content_id in range(4)]
    for key in keys:
        write_blocks(store, [create_block(key, number) for number in range(4)], key)
    flip_byte(get_path(store, keys[1]), keys[1], 0)
    shutil.copy(get_path(store, keys[0]), get_path(store, keys[2]))
    get_path(store, keys[3]).unlink()
    start_time = time.monotonic()
    with contextlib.closing(Disk(store)) as disk:
        await scrub_pieces(disk, rate=4 * BLOCK_SIZE)
    assert time.monotonic() - start_time >= 1
    assert store.inventory.list_damage(0)[0] == keys[1:]
    assert [store.describe_piece(key).block_numbers for key in keys[:3]] == [[0, 1, 2, 3], [1, 2, 3], []]
    check_accounting(store)


async def test_hung_disk_is_reported(store, monkeypatch):
    monkeypatch.setattr("costage.blockserver.disk.driver.HUNG_DISK_TIMEOUT", 0)
    with contextlib.closing(Disk(store)) as disk:
        operation = disk.run(time.sleep, 0.01)
        assert "has not returned" in disk.get_read_error()
        await asyncio.wait([operation])
        assert disk.get_read_error() is None


def test_overflow_of_unreported_damage_invalidates_the_inventory():
    inventory = Inventory([])
    inventory_id = inventory.inventory_id
    for generation in range(2):
        inventory.list_damage(inventory.list_damage(0)[1])
        for content_id in range(MAX_DAMAGE_COUNT):
            inventory.report_damage(PieceKey(content_id, generation))
    assert inventory.inventory_id == inventory_id
    inventory.report_damage(PieceKey(0, 2))
    assert inventory.inventory_id != inventory_id


def test_other_format_version_is_refused(store):
    (store.directory / "disk.json").write_text('{"version": 2, "disk_id": "a"}')
    with pytest.raises(UsageError, match="format version 2"):
        PieceStore(store.directory, store.capacity)


def test_repair_reclaims_the_space_of_the_corrupt_blocks(store):
    write_blocks(store, BLOCKS)
    intact_size = store.inventory.used_bytes
    for number in (0, 2):
        flip_byte(get_path(store), KEY, number)
    assert store.verify_piece(KEY) == [1, 3]
    write_blocks(store, BLOCKS[::2])
    assert store.inventory.used_bytes == intact_size
    assert read_listed_blocks(store) == BLOCKS and store.describe_piece(KEY).record == b"record"
    check_accounting(store)


@pytest.mark.parametrize(("free_size", "min_size"), [(10**9, RUN_SPAN), (RUN_SPAN, BLOCK_SIZE)])
def test_first_block_allocates_its_run_if_the_disk_has_room_and_the_commit_frees_the_rest(store, free_size, min_size):
    store._file_system_free_bytes = free_size
    store.write_block(write := PendingWrite(KEY), block := create_block(KEY, 0, BLOCK_SIZE))
    assert min_size <= os.stat(write.path).st_blocks * 512 < min_size + BLOCK_SIZE
    store.commit_write(write, 1, b"")
    assert get_path(store).stat().st_blocks * 512 < 2 * BLOCK_SIZE
    assert get_path(store).read_bytes().startswith(b"CSTP") and read_listed_blocks(store) == [block]
