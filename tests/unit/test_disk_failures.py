"""How a piece store notices that its disk fails."""

import contextlib
import errno
import itertools
import os
import resource
import signal

import pytest

from costage.blockserver.disk.store import PendingWrite, PieceStore
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.striping.tags import tag_block
from costage.protocol.block.frames import DiskError, PieceDeletedError, PieceKey

KEY = PieceKey(1, 1)


def write_piece(store, key, block_count=1):
    write = PendingWrite(key)
    for number in range(block_count):
        store.write_block(write, tag_block(key.content_id, number, bytes(BLOCK_SIZE)))
    store.commit_write(write, block_count, b"")


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr("costage.blockserver.disk.store.PROBE_INTERVAL", 0.0, raising=False)
    store = PieceStore(tmp_path, 10**9)
    write_piece(store, KEY)
    return store


def inject_error(monkeypatch, function_name, error_number, is_affected=lambda *arguments: True):
    original = getattr(os, function_name)

    def call_or_fail(*arguments, **options):
        if is_affected(*arguments):
            raise OSError(error_number, os.strerror(error_number))
        return original(*arguments, **options)

    monkeypatch.setattr(os, function_name, call_or_fail)


def test_idle_disk_that_cannot_write_is_noticed(store, monkeypatch):
    with monkeypatch.context() as patches:
        inject_error(patches, "fsync", errno.EIO)
        store.check_disk()
    assert "EIO" in store.write_error
    store.check_disk()
    assert store.write_error is None


def test_idle_disk_that_cannot_read_is_noticed(store, monkeypatch):
    with monkeypatch.context() as patches:
        inject_error(patches, "pread", errno.EIO)
        store.check_disk()
    assert "EIO" in store.read_error
    store.check_disk()
    assert store.read_error is None


def test_write_error_lasts_while_only_small_files_fit(store):
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4 * BLOCK_SIZE, limits[1]))
    try:
        with pytest.raises(DiskError):
            write_piece(store, PieceKey(2, 1), 6)
        store.check_disk()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)
    assert store.write_error
    store.check_disk()
    assert store.write_error is None


def test_read_only_file_system_still_serves_its_blocks(store, monkeypatch):
    inject_error(monkeypatch, "open", errno.EROFS, lambda path, flags, *_: flags & os.O_RDWR)
    assert store.load_piece(KEY).read_block(0)


def test_unreadable_inode_counts_as_a_lost_piece_and_is_replaced(store, monkeypatch):
    with monkeypatch.context() as patches:
        inject_error(patches, "open", errno.EIO, lambda path, *_: str(path).endswith(str(KEY)))
        assert store.describe_piece(KEY) is None
        write_piece(store, KEY)
    assert store.describe_piece(KEY).block_numbers == [0]


def test_failed_disk_is_noticed_by_its_first_read_without_a_scan_of_the_piece(store, monkeypatch):
    reads = []
    inject_error(monkeypatch, "pread", errno.EIO, lambda *arguments: not reads.append(arguments))
    with pytest.raises(DiskError, match="EIO"):
        store.verify_piece(KEY)
    assert "EIO" in store.read_error and len(reads) < 10


def test_rewrite_on_an_unreadable_disk_erases_no_block(store, monkeypatch):
    with monkeypatch.context() as patches, pytest.raises(DiskError):
        inject_error(patches, "pread", errno.EIO)
        store.delete_blocks(KEY, ())
    assert store.describe_piece(KEY).block_numbers == [0]


@pytest.mark.parametrize("method_name", ["verify_piece", "describe_piece"])
@pytest.mark.parametrize(
    ("function_name", "first_index", "error_count"),
    [("open", 0, 1), *itertools.product(["pread"], range(7), [1, 10**6])],
)
def test_transient_read_errors_lose_no_block(store, monkeypatch, method_name, function_name, first_index, error_count):
    call_indexes, failed_indexes = itertools.count(), range(first_index, first_index + error_count)
    expected = store.describe_piece(KEY)
    with monkeypatch.context() as patches, contextlib.suppress(DiskError):
        inject_error(patches, function_name, errno.EIO, lambda *_: next(call_indexes) in failed_indexes)
        assert getattr(store, method_name)(KEY) in (expected, expected.block_numbers)
    assert KEY in store.inventory and store.describe_piece(KEY) == expected


def test_deleted_piece_leaves_no_file_and_refuses_writes_only_for_a_while(store, monkeypatch):
    store.delete_pieces([KEY])
    with pytest.raises(PieceDeletedError):
        write_piece(store, KEY)
    assert not [path for path in store.directory.rglob("*") if str(KEY) in path.name]
    monkeypatch.setattr("costage.blockserver.disk.store.DELETION_MEMORY", 0)
    write_piece(store, KEY)


def test_labels_and_markers_of_earlier_releases_are_removed(store):
    expected = set(store.directory.rglob("*"))
    for name in (f"labels/{KEY}", f"deleted/{KEY}", "expired-markers"):
        (path := store.directory / name).parent.mkdir(exist_ok=True)
        path.touch()
    store.remove_obsolete_files()
    assert set(store.directory.rglob("*")) == expected
