import contextlib
from unittest.mock import AsyncMock

import pytest

from costage.store import backup, log
from costage.store.etcd import CompactedError


@pytest.fixture(autouse=True)
def compact_during_first_read(monkeypatch):
    logged = log.LoggedState()
    logged.state.sequence = 7
    for name in ("connect_etcd", "connect_peers"):
        monkeypatch.setattr(backup, name, lambda *arguments: contextlib.nullcontext())
    monkeypatch.setattr(backup, "scan_environments", AsyncMock(return_value={}))
    monkeypatch.setattr(log, "read_log_status", AsyncMock())
    monkeypatch.setattr(log, "read_image", AsyncMock(side_effect=[CompactedError("compacted"), b"image"]))
    monkeypatch.setattr(log, "load_image", lambda image: logged)


async def test_backup_outlasts_a_checkpoint(tmp_path):
    await backup.create_backup(None, tmp_path / "backup.zip", print)
    assert (tmp_path / "backup.zip").exists()
    assert log.read_log_status.await_count == 2


async def test_restore_reads_the_state_again_after_a_checkpoint():
    assert (await backup._read_state(None)).sequence == 7
