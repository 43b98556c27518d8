"""What the launcher does with a member's data when etcd exits during its start."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from costage.model.errors import UnavailableError
from costage.store import service

WAL_PATH = "member/wal/0.wal"


@pytest.fixture
def others():
    member = service._Member("1", "etcd-east", ("https://127.0.0.1:2380",))
    return SimpleNamespace(call=AsyncMock(return_value=service._MemberList((member,))))


@pytest.fixture
def launcher(tmp_path, others, monkeypatch):
    """The other members have a quorum, and the first run of etcd exits."""
    (tmp_path / WAL_PATH).parent.mkdir(parents=True)
    (tmp_path / WAL_PATH).write_bytes(b"entries")
    member = SimpleNamespace(
        name="etcd-east", address="127.0.0.1:2379", peer_address="127.0.0.1:2380", data_directory=tmp_path
    )
    launcher = service.MemberLauncher(SimpleNamespace(etcd=[member]), member, others, Path("etcd"))
    monkeypatch.setattr(service, "_require_free_address", Mock())
    monkeypatch.setattr(launcher, "_commit_barrier", AsyncMock(return_value=True))
    monkeypatch.setattr(launcher, "_catch_up", AsyncMock(side_effect=[False, True]))
    return launcher


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT, errno.EROFS])
async def test_unwritable_disk_keeps_the_data_and_the_membership(launcher, others, tmp_path, monkeypatch, error_number):
    monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=OSError(error_number, os.strerror(error_number))))
    with pytest.raises(UnavailableError, match=os.strerror(error_number)):
        await launcher.prepare_disk()
    assert (tmp_path / WAL_PATH).read_bytes() == b"entries"
    others.call.assert_not_called()


async def test_damaged_data_on_a_writable_disk_is_replaced(launcher, others, tmp_path):
    await launcher.prepare_disk()
    assert list(tmp_path.iterdir()) == []
    assert [call.args[0].rpartition("/")[2] for call in others.call.call_args_list] == ["list", "remove", "add"]
