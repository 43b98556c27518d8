"""Small pieces are durable after one sync of the log, whatever becomes of their unsynced files."""

import asyncio
import contextlib
import errno
import os
import random
import shutil
from pathlib import Path

import pytest

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.group_commit import GroupCommitter
from costage.blockserver.disk.operations import DiskAccount
from costage.blockserver.disk.runs import RunTable
from costage.blockserver.disk.scheduler import DiskScheduler
from costage.blockserver.disk.store import PendingWrite, PieceStore
from costage.blockserver.disk.writeback import Writeback
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.frames import DiskError, PieceKey
from costage.protocol.block.management import SmallPiece
from tests.block_servers import create_block
from tests.unit.test_piece_store import check_accounting, fail_calls, intercept_calls, write_blocks

CAPACITY = 8 * BLOCK_SIZE
"""The log then holds about five pieces."""


def create_piece(index):
    key = PieceKey(index + 1, 1)
    blocks = [create_block(key, number, 9000) for number in range(index % 3)]
    return SmallPiece(key, b"record %d" % index, [(number, bytes(data), tags) for number, data, tags in blocks])


def read_piece(store, key):
    info = store.describe_piece(key)
    blocks = [store.open_piece(key).read_block(number) for number in info.block_numbers] if info else []
    return info and SmallPiece(key, info.record, [(number, bytes(data), tags) for number, data, tags in blocks])


@pytest.fixture
def store(tmp_path):
    return PieceStore(tmp_path / "disk", CAPACITY)


class PowerFailureModel:
    """Remembers what each sync has made durable. A failure keeps any mix of that and of the later pages and names."""

    def __init__(self, directory):
        self._directory = directory
        self._contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
        self._names = set(self._contents)

    def record_sync(self, descriptor):
        path = Path(os.readlink(f"/proc/self/fd/{descriptor}"))
        if path.is_dir():
            self._names |= set(path.iterdir())
        elif path.exists():
            self._contents[path] = path.read_bytes()

    def copy_after_failure(self, target, generator, survival_probability):
        shutil.copytree(self._directory, target)
        for path in filter(Path.is_file, self._directory.rglob("*")):
            copy = target / path.relative_to(self._directory)
            old, new = self._contents.get(path, b""), path.read_bytes()
            size = len(new) if generator.random() < survival_probability else len(old)
            pages = (
                (new if generator.random() < survival_probability else old.ljust(size, b"\0"))[start:][:PAGE_SIZE]
                for start in range(0, size, PAGE_SIZE)
            )
            copy.write_bytes(b"".join(pages)[:size])
            if path not in self._names and generator.random() >= survival_probability:
                copy.unlink()
        return target


@pytest.mark.parametrize("survival_probability", [0, 0.6, 1])
def test_power_failure_at_any_system_call_keeps_the_acknowledged_pieces(store, tmp_path, survival_probability):
    model, generator, acknowledged, failures = PowerFailureModel(store.directory), random.Random(1), [], []

    def fail_power(name=None, descriptor=None, *_):
        directory = model.copy_after_failure(tmp_path / str(len(failures)), generator, survival_probability)
        failures.append((directory, list(acknowledged)))
        if name in ("fsync", "fdatasync"):
            model.record_sync(descriptor)

    pieces = list(map(create_piece, range(16)))
    with intercept_calls(fail_power):
        for start in range(0, len(pieces), 2):
            assert len(store.write_small_pieces(pieces[start : start + 2])) == 2
            acknowledged += pieces[start : start + 2]
            fail_power()
    assert sum(len(log.read_pieces()) for log in store._logs) < len(pieces), "no checkpoint has run"
    for directory, expected_pieces in failures:
        restarted = PieceStore(directory, CAPACITY)
        assert [read_piece(restarted, piece.key) for piece in expected_pieces] == expected_pieces
        assert all(read_piece(restarted, piece.key) in (None, piece) for piece in pieces)
        check_accounting(restarted)


def test_replay_keeps_later_repairs(store):
    store.write_small_pieces([repaired := create_piece(1)])
    write_blocks(store, [create_block(repaired.key, 7, 9000)], repaired.key)
    restarted = PieceStore(store.directory, CAPACITY)
    assert restarted.describe_piece(repaired.key).block_numbers == [0, 7]


def test_corrupt_deleted_and_existing_pieces_are_not_acknowledged(store):
    intact, corrupt, deleted, existing = map(create_piece, (1, 4, 7, 10))
    corrupt.blocks[0] = (0, bytes(9000), corrupt.blocks[0][2])
    store.delete_pieces([deleted.key])
    write_blocks(store, [create_block(existing.key, 7, 9000)], existing.key)
    assert store.write_small_pieces([corrupt, deleted, existing, intact]) == {intact.key}
    assert len(store.inventory) == 2


@pytest.mark.parametrize("call_index", range(14))
def test_disk_error_at_any_system_call_is_reported_and_loses_no_earlier_piece(store, call_index):
    store.write_small_pieces(earlier_pieces := list(map(create_piece, range(9))))
    with fail_calls(errno.EIO, call_index), pytest.raises(DiskError):
        store.write_small_pieces([create_piece(11)])
    check_accounting(store)
    store.check_disk()
    assert store.write_error is None
    assert store.write_small_pieces([later_piece := create_piece(14)])
    for each in (store, PieceStore(store.directory, CAPACITY)):
        assert all(read_piece(each, piece.key) == piece for piece in [*earlier_pieces, later_piece])


async def test_concurrent_requests_share_one_sync(tmp_path):
    store, syncs = PieceStore(tmp_path, 1000 * BLOCK_SIZE), []
    with contextlib.closing(Disk(store, BLOCK_SIZE)) as disk:
        committer = GroupCommitter(disk)
        await committer.write_pieces([create_piece(100)])
        with intercept_calls(lambda name, *_: syncs.append(name), ("fsync", "fdatasync")):
            results = await asyncio.gather(*(committer.write_pieces([create_piece(index)]) for index in range(50)))
    assert (results, syncs) == ([[True]] * 50, ["fdatasync"])


async def test_backlog_of_a_slow_disk_is_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr("costage.blockserver.disk.group_commit.MAX_GROUP_SIZE", 30_000)
    with contextlib.closing(Disk(PieceStore(tmp_path, CAPACITY), BLOCK_SIZE)) as disk:
        committer, pieces = GroupCommitter(disk), [create_piece(1 + 3 * index) for index in range(5)]
        results = await asyncio.gather(*(committer.write_pieces([piece]) for piece in pieces))
        assert results == [[True]] * 3 + [[False]] * 2
        assert await committer.write_pieces(pieces[3:]) == [True, True]


@pytest.mark.parametrize("is_output", [False, True])
async def test_last_run_of_an_output_precedes_the_other_writes(tmp_path, is_output):
    store, operations, writes = PieceStore(tmp_path, 100 * BLOCK_SIZE), [], []
    writeback = Writeback(store, RunTable(1, None), [], operations.append)
    for turn in (1, 2):
        writes.append(write := PendingWrite(PieceKey(turn, 1)))
        for number in range(3):
            store.write_block(write, create_block(write.key, number, BLOCK_SIZE))
            await writeback.record_block(write, DiskAccount(RequestClass.RESERVED_WRITE, last_turn=turn))
    finishes = asyncio.gather(writeback.finish_write(writes[0]), writeback.finish_write(writes[1], is_output=is_output))
    await asyncio.sleep(0)
    scheduler = DiskScheduler(RunTable(1, None))
    for operation in operations:
        scheduler.add_operation(0.0, operation)
        operation.callbacks[0](None)
    await finishes
    assert scheduler.start_operation(0.0) is operations[is_output]
