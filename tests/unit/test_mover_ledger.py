"""A corrupt ledger is never believed, and never keeps a mover from starting."""

import contextlib
import sqlite3

import msgspec
import pytest

from costage.model.records import FileInfo
from costage.mover.ledger import Ledger
from costage.mover.messages import LedgerEntry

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
    for offset in (data.index(b"/data/a") + 1, data.index(b"is_delivered") + 12, data.index(EPOCH.to_bytes(6))):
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
