import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from costage.model.errors import ConflictError
from costage.model.state import ClusterState
from costage.store import backup
from costage.store.etcd.client import CompactedError
from costage.store.log import deltas as log


@pytest.fixture(autouse=True)
def compact_during_first_read(monkeypatch):
    logged = log.LoggedState()
    logged.state.sequence = 7
    for name in ("connect_etcd", "connect_peers"):
        monkeypatch.setattr(backup, name, lambda *arguments: contextlib.nullcontext())
    monkeypatch.setattr(backup, "scan_environments", AsyncMock(return_value={}))
    monkeypatch.setattr(backup, "_wait_for_archive", AsyncMock())
    monkeypatch.setattr(log, "read_log_status", AsyncMock())
    monkeypatch.setattr(log, "read_image", AsyncMock(side_effect=[CompactedError("compacted"), b"image"]))
    monkeypatch.setattr(log, "load_image", lambda image: logged)


async def test_backup_outlasts_a_checkpoint(tmp_path):
    await backup.create_backup(None, tmp_path / "backup.zip", print)
    assert (tmp_path / "backup.zip").exists()
    assert log.read_log_status.await_count == 2


async def test_restore_reads_the_state_again_after_a_checkpoint():
    assert (await backup._read_state(None)).sequence == 7


@pytest.mark.parametrize(
    ("emptied_at", "file_count", "recovered_at", "expected_message"),
    [(20, 0, 30, None), (20, 1, 30, "later state"), (20, 0, 15, "later state"), (5, 0, 30, "restore it")],
    ids=["emptied state", "imported catalog", "no restore", "before the loss"],
)
async def test_backup_after_a_restore_replaces_only_a_backup_of_the_emptied_state(
    tmp_path, monkeypatch, emptied_at, file_count, recovered_at, expected_message
):
    await backup.create_backup(None, path := tmp_path / "backup.zip", print)
    previous, state = log.load_image(b"image").state, ClusterState()
    previous.time = previous.emptied_at = emptied_at
    previous.segments["id"] = Mock(file_count=file_count)
    state.emptied_at, state.recovered_at = 10, recovered_at
    monkeypatch.setattr(backup, "decode_value", Mock())
    with pytest.raises(ConflictError, match=expected_message) if expected_message else contextlib.nullcontext():
        backup._require_same_history(path, state)
