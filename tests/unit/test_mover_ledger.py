"""A corrupt ledger is never believed, and never keeps a mover from starting."""

import contextlib
import sqlite3

import msgspec
import pytest

from costage.model.errors import UsageError
from costage.model.records import FileInfo
from costage.mover.ledger import Ledger
from costage.mover.messages import LedgerEntry
from costage.store.disk_marker import remove_marker

ENTRY = LedgerEntry(FileInfo(1, "/data/a", 10, 7, "adler32:00000001", "A", 3), 1.5, 2.5)
EPOCH = 0x0123456789


@pytest.fixture
def path(tmp_path):
    with contextlib.closing(Ledger(tmp_path / "ledger.sqlite")) as ledger:
        ledger.save_entry(ENTRY)
        ledger.save_epoch(EPOCH)
    return tmp_path / "ledger.sqlite"


def test_zeroed_page_or_flipped_bit_gives_the_saved_state_or_none(path):
    data = path.read_bytes()
    variants = [data[:start] + bytes(4096) + data[start + 4096 :] for start in range(0, len(data), 4096)]
    for offset in (60, data.index(b"/data/a") + 1, data.index(b"is_delivered") + 12, data.index(EPOCH.to_bytes(6))):
        variants.append(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
    for variant in variants:
        path.write_bytes(variant)
        with contextlib.closing(Ledger(path)) as ledger:
            assert (ledger.list_entries(), ledger.get_epoch()) in (([], 0), ([ENTRY], EPOCH))
            ledger.save_entry(ENTRY)
            ledger.flush()


def test_ledger_of_an_earlier_release_is_kept(path):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("UPDATE reads SET entry = ?", (msgspec.msgpack.encode(ENTRY),))
        database.execute("DELETE FROM settings WHERE name != 'epoch'")
    with contextlib.closing(Ledger(path)) as ledger:
        assert (ledger.list_entries(), ledger.get_epoch()) == ([ENTRY], EPOCH)


def test_ledger_of_another_format_is_refused(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("PRAGMA user_version = 2; UPDATE settings SET value = 2 WHERE name = 'format_version'")
    with pytest.raises(UsageError, match="format version 2"):
        Ledger(path)


def test_marker_tells_a_restart_from_an_old_empty_or_corrupt_disk(path, request):
    def has_latest_read(data):
        path.write_bytes(data)
        with contextlib.closing(Ledger(path)) as ledger:
            return ledger.has_latest_read(ledger.list_entries())

    request.addfinalizer(lambda: remove_marker(path.parent))
    old_data = path.read_bytes()
    assert not has_latest_read(old_data)
    with contextlib.closing(Ledger(path)) as ledger:
        ledger.start_marker()
        ledger.save_read(msgspec.structs.replace(ENTRY, read_at=3.5))
    data = path.read_bytes()
    assert list(map(has_latest_read, (data, old_data, b"", bytes(4096)))) == [True, False, False, False]
