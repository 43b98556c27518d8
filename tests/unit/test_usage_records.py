"""A server's read counts, and an agent's accounting database."""

import pytest
from msgspec.structs import replace

from costage.agent.monitoring import usage_store
from costage.agent.monitoring.usage_store import DAY, RETAINED_DAY_COUNT, UsageStore
from costage.blockserver.network import read_counts
from costage.model.errors import UnavailableError
from costage.protocol.api.usage_api import FileUsage, UserUsage
from costage.protocol.auth.capabilities import Claims

READ = FileUsage(DAY + 1.0, "read", "ada", None, "/data/a", 7, 100)
SAVE = replace(READ, action="save", job_id=3)


def test_server_repeats_a_batch_until_it_is_recorded_and_bounds_its_memory(monkeypatch):
    monkeypatch.setattr(read_counts, "MAX_FILE_COUNT", 2)
    counts, claims = read_counts.ReadCounts(), Claims("ada", 0.0)
    for content_id in (1, 2, 3, 4, 1):
        for each in (claims, replace(claims, is_service=True), replace(claims, is_delegated=True)):
            counts.add_read(each, content_id, 10)
    batch = counts.take_batch(5)
    assert batch.counts == [("ada", None, 1, 20), ("ada", None, 2, 10), ("ada", None, 0, 20)]
    counts.add_read(claims, 5, 10)
    assert counts.take_batch(5) == batch
    assert counts.take_batch(batch.batch_id).counts == [("ada", None, 5, 10)]


def test_reads_add_up_saves_count_once_and_totals_outlast_the_records(tmp_path, monkeypatch):
    monkeypatch.setattr(usage_store, "_PAGE_LENGTH", 2)
    store, later = UsageStore(tmp_path / "usage.sqlite"), replace(READ, time=(RETAINED_DAY_COUNT + 2.0) * DAY)
    store.add_records(READ.time, [READ, SAVE, READ, SAVE, replace(READ, user="bob")], {"east-0": 9})
    assert store.load_batch_ids() == {"east-0": 9}
    page = store.list_records("ada", 1, 0)
    assert page.records == [replace(READ, size=200), SAVE]
    assert [record.user for record in store.list_records(None, 0, page.cursor).records] == ["bob"]
    store.add_records(later.time, [later], {})
    assert store.list_records(None, 0, 0).records == [later]
    assert store.sum_usage("ada", 1) == [UserUsage("ada", 2, 300, 1, 100)]
    assert store.sum_usage(None, 2) == [UserUsage("ada", 1, 100, 0, 0)]


def test_damaged_database_is_kept_and_replaced(tmp_path):
    (tmp_path / "usage.sqlite").write_bytes(b"damaged" * 1000)
    store = UsageStore(tmp_path / "usage.sqlite")
    with pytest.raises(UnavailableError):
        store.load_batch_ids()
    assert store.sum_usage(None, 0) == [] and (tmp_path / "usage.sqlite.corrupt").exists()
