"""When the launcher lets a member vote, and what it does with the member's data when etcd exits during its start."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from costage.model.config import ProcessConfig
from costage.model.errors import UnavailableError
from costage.protocol.store_api import Position
from costage.store import service
from costage.store.codec import encode_value
from costage.store.voting import MemberStatus, explain_unsafe_vote, read_disk_position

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
    monkeypatch.setattr(service, "_bind_address", Mock())
    monkeypatch.setattr(launcher, "_restore_quorum", AsyncMock(return_value=False))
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


def build_status(name, sequence, **flags):
    return MemberStatus(name, sequence and Position(1, sequence), **flags)


SERVING = {"is_voting": True, "is_serving": True}


@pytest.mark.parametrize(
    ("member_count", "own_sequence", "others", "agent_sequences", "expected_reason"),
    [
        (3, 9, [build_status("a", 9), build_status("z", 9)], [], ""),
        (3, 9, [build_status("a", None), build_status("z", 5)], [12], ""),
        (3, 9, [build_status("a", 9)], [9, 7], ""),
        (3, 9, [build_status("a", 9)], [9], "only 1 of 3 sites"),
        (3, 5, [build_status("a", 9, **SERVING)], [9, 10], ""),
        (3, 5, [build_status("a", 9)], [9, 10], "agent1 has 10"),
        (3, 5, [build_status("a", 7, **SERVING)], [9, 7], "agent0 has 9"),
        (3, 5, [build_status("a", 9), build_status("z", 7)], [], ""),
        (3, 5, [build_status("a", 7), build_status("z", 9)], [], "2 members that lack delta 9"),
        (3, 5, [build_status("a", 9), build_status("z", 7, is_voting=True)], [], "2 members that lack delta 9"),
        (5, 5, [build_status("a", 9), build_status("b", 7)], [9, 9], ""),
        (5, 5, [build_status("a", 9), build_status("b", 7), build_status("c", 7)], [9, 9], "3 members that lack"),
    ],
)
def test_vote_without_a_quorum(member_count, own_sequence, others, agent_sequences, expected_reason):
    agents = [ProcessConfig(f"agent{index}", f"site{index}", "", "") for index in range(3)]
    config = SimpleNamespace(etcd=range(member_count), agents=agents, brokers=[])
    positions = {agent: Position(1, sequence) for agent, sequence in zip(agents, agent_sequences, strict=False)}
    reason = explain_unsafe_vote(config, build_status("m", own_sequence), others, positions)
    assert expected_reason in reason and bool(reason) == bool(expected_reason)


@pytest.mark.parametrize("sequences", [(7, 8, 9), (8, 7, 9)])
def test_disk_position_ignores_a_torn_record_and_a_stale_transaction(tmp_path, sequences):
    values = [encode_value(Position(1, sequence)) for sequence in sequences]
    records = [b"\x0a\x11/costage/log/head\x12%c%b" % (len(value), value) for value in values]
    (tmp_path / WAL_PATH).parent.mkdir(parents=True)
    (tmp_path / WAL_PATH).write_bytes(records[0] + records[1])
    (tmp_path / WAL_PATH).with_stem("1").write_bytes(records[2][:-3] + bytes(100))
    assert read_disk_position(tmp_path) == Position(1, 8)
