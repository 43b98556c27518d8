"""When the launcher lets a member vote, and what it does with the member's data when etcd exits during its start."""

import asyncio
import contextlib
import errno
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from costage.model.config import ProcessConfig
from costage.model.errors import UnavailableError
from costage.protocol.api.store_api import Position
from costage.store import disk_marker
from costage.store.codec import encode_value
from costage.store.etcd import service, voting
from costage.store.etcd.disk_guard import ROLLBACK_FLAG
from costage.store.etcd.voting import MemberStatus, explain_unsafe_vote, read_disk_position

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
    launcher._restore_quorum, launcher._catch_up = AsyncMock(return_value=False), AsyncMock(side_effect=[False, True])
    launcher._serve_document = lambda *arguments: contextlib.nullcontext()
    return launcher


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT, errno.EROFS])
async def test_unwritable_disk_keeps_the_data_and_the_membership(launcher, others, tmp_path, monkeypatch, error_number):
    monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=OSError(error_number, os.strerror(error_number))))
    with pytest.raises(UnavailableError, match=os.strerror(error_number)):
        await launcher.prepare_disk()
    assert (tmp_path / WAL_PATH).read_bytes() == b"entries"
    others.call.assert_not_called()


async def test_damaged_data_on_a_writable_disk_is_moved_aside(launcher, others, tmp_path):
    await launcher.prepare_disk()
    (directory,) = tmp_path.iterdir()
    assert directory.name.startswith("replaced-") and (directory / "wal/0.wal").read_bytes() == b"entries"
    assert [call.args[0].rpartition("/")[2] for call in others.call.call_args_list] == ["list", "remove", "add"]


async def test_interrupted_learner_does_not_announce_a_vote(launcher, tmp_path):
    launcher._catch_up = AsyncMock(side_effect=[False, InterruptedError, True])
    with pytest.raises(InterruptedError):
        await launcher.prepare_disk()
    (tmp_path / WAL_PATH).parent.mkdir(parents=True)
    (tmp_path / WAL_PATH).write_bytes(b"first entries")
    await launcher.prepare_disk()
    launcher._restore_quorum.assert_awaited_once()


def build_status(name, sequence, **flags):
    return MemberStatus(name, sequence and Position(1, sequence), **{"is_confirmed": True} | flags)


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
        (3, 9, [build_status("a", 9, is_confirmed=False)], [9, 9], ""),
        (3, 9, [build_status("a", 9, is_confirmed=False, is_voting=True)], [9, 9], "a has rebooted or was restored"),
    ],
)
def test_vote_without_a_quorum(member_count, own_sequence, others, agent_sequences, expected_reason):
    agents = [ProcessConfig(f"agent{index}", f"site{index}", "", "") for index in range(3)]
    config = SimpleNamespace(etcd=range(member_count), agents=agents, brokers=[])
    positions = {agent: Position(1, sequence) for agent, sequence in zip(agents, agent_sequences, strict=False)}
    reason = explain_unsafe_vote(config, build_status("m", own_sequence), others, positions)
    assert expected_reason in reason and bool(reason) == bool(expected_reason)


@pytest.mark.parametrize(("member_count", "other_count"), [(3, 1), (3, 2), (5, 2), (5, 3), (5, 4)])
def test_unconfirmed_disk_votes_only_if_every_member_answers(member_count, other_count):
    agents = [ProcessConfig(f"agent{index}", f"site{index}", "", "") for index in range(3)]
    config = SimpleNamespace(etcd=range(member_count), agents=agents, brokers=[])
    own, others = build_status("m", 9, is_confirmed=False), [build_status(name, 9) for name in "abcd"[:other_count]]
    reason = explain_unsafe_vote(config, own, others, dict.fromkeys(agents, Position(1, 9)))
    assert bool(reason) == (other_count < member_count - 1)


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_confirmed_member_joins_an_etcd_that_has_had_no_quorum_since_its_start(launcher, is_confirmed):
    async def fetch_document(url, *arguments):
        return [service._Member("1", client_urls=("https://west:2379",))] if url.endswith("/members") else None

    launcher._fetch_document = fetch_document
    other = await launcher._fetch_status(SimpleNamespace(name="a", address="west:2379", peer_address="west:2380"))
    agents = [ProcessConfig(f"agent{index}", f"site{index}", "", "") for index in range(3)]
    config, own = (
        SimpleNamespace(etcd=range(3), agents=agents, brokers=[]),
        build_status("m", 5, is_confirmed=is_confirmed),
    )
    reason = explain_unsafe_vote(config, own, list(filter(None, [other])), dict.fromkeys(agents, Position(1, 9)))
    assert bool(reason) != is_confirmed


MEMBER_PROGRAM = """
import pathlib, sys
from costage.store.etcd.disk_guard import DiskGuard
guard = DiskGuard(pathlib.Path(sys.argv[1]))
guard.wait_for_predecessor()
is_confirmed = guard.confirm_disk()
guard.start()
print(is_confirmed, flush=True)
sys.stdin.read()
"""


@pytest.fixture
def data_directory(tmp_path):
    directory = tmp_path / "data"
    (directory / WAL_PATH).parent.mkdir(parents=True)
    (directory / WAL_PATH).write_text("old")
    yield directory
    disk_marker.remove_marker(directory)


@contextlib.contextmanager
def run_member(directory):
    """Yield a stand-in for etcd, and whether its disk was confirmed. Then kill it, and wait for its guard."""
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", MEMBER_PROGRAM, directory], **pipes) as process:
        yield process, {b"True\n": True, b"False\n": False}[process.stdout.readline()]
        process.kill()
        process.stderr.read()


@pytest.mark.parametrize(
    "event", ["restart", "reboot", "killed guard", "copy", "copy in place", "copy of changed files"]
)
def test_disk_is_confirmed_only_after_a_restart(data_directory, tmp_path, event):
    with run_member(data_directory):
        pass
    with run_member(data_directory) as (process, _):
        snapshot = shutil.copytree(data_directory, tmp_path / "snapshot")
        (data_directory / WAL_PATH).write_text("new")
        if event == "killed guard":
            psutil.Process(process.pid).children()[0].kill()
    if event == "reboot":
        disk_marker.remove_marker(data_directory)
    elif event == "copy":
        shutil.rmtree(data_directory)
        snapshot.rename(data_directory)
    elif event == "copy in place":
        shutil.copytree(snapshot, data_directory, dirs_exist_ok=True)
    elif event == "copy of changed files":
        shutil.copy2(snapshot / WAL_PATH, data_directory / WAL_PATH)
    with run_member(data_directory) as (_, is_confirmed):
        assert is_confirmed == (event == "restart")


@pytest.mark.parametrize("is_in_place", [False, True])
def test_rollback_kills_a_running_member(data_directory, tmp_path, is_in_place):
    with run_member(data_directory):
        snapshot = shutil.copytree(data_directory, tmp_path / "snapshot")
    with run_member(data_directory) as (process, _):
        if not is_in_place:
            shutil.rmtree(data_directory)
        shutil.copytree(snapshot, data_directory, dirs_exist_ok=True)
        assert process.wait(30) == -signal.SIGKILL
    assert (data_directory / ROLLBACK_FLAG).exists() == is_in_place
    assert disk_marker.read_marker(data_directory) is None


@pytest.mark.parametrize(("version", "prefix"), [((3, 5, 30), "experimental-"), ((3, 6, 0), ""), ((3, 7, 5), "")])
def test_command_has_the_option_names_of_the_version(launcher, monkeypatch, version, prefix):
    monkeypatch.setattr(service, "read_version", Mock(return_value=version))
    launcher._config.security_directory = "/security"
    assert f"--{prefix}peer-skip-client-san-verification=true" in launcher.build_command("127.0.0.1:2379")


def encode_head_put(epoch, sequence):
    value = encode_value(Position(epoch, sequence))
    return b"\x0a\x11/costage/log/head\x12%c%b" % (len(value), value)


@pytest.mark.parametrize("refused_position", [(2, 7), (1, 8), (1, 9)])
def test_disk_position_ignores_a_torn_record_and_a_refused_transaction(tmp_path, refused_position):
    (tmp_path / WAL_PATH).parent.mkdir(parents=True)
    padding = bytes(voting._CHUNK_SIZE - 25)
    (tmp_path / WAL_PATH).write_bytes(padding + encode_head_put(2, 8) + encode_head_put(*refused_position))
    (tmp_path / WAL_PATH).with_stem("1").write_bytes(encode_head_put(2, 9)[:-3] + bytes(100))
    assert read_disk_position(tmp_path) == Position(2, 8)


@pytest.fixture
def published_statuses(launcher, monkeypatch):
    """Remove the others' quorum, let the member vote, and record its status whenever the launcher sleeps."""
    statuses, getters, sleep = [], [], asyncio.sleep

    async def record_status(delay):
        statuses.extend(get_status() for get_status in getters)
        await sleep(0.001)

    del launcher._restore_quorum
    launcher._serve_document = lambda address, path, get_status: contextlib.nullcontext(getters.append(get_status))
    launcher._commit_barrier, launcher._fetch_follower_positions = AsyncMock(return_value=False), AsyncMock()
    monkeypatch.setattr(asyncio, "sleep", record_status)
    return statuses


async def test_member_whose_etcd_exits_appears_absent(launcher, published_statuses):
    await launcher.prepare_disk()
    assert None in published_statuses and published_statuses[-1].is_voting


async def test_status_follows_the_entries_that_etcd_receives_before_it_serves(launcher, published_statuses, tmp_path):
    async def receive_entry():
        (tmp_path / WAL_PATH).write_bytes(encode_head_put(1, 5))
        while published_statuses[-1].position != Position(1, 5):
            await asyncio.sleep(0)
        return True

    launcher._catch_up = receive_entry
    await asyncio.wait_for(launcher.prepare_disk(), 60)


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_only_a_disk_that_may_be_old_waits_for_an_election_of_the_others(launcher, others, is_confirmed):
    launcher.guard.confirm_disk = lambda: is_confirmed
    launcher._fetch_member_lists = AsyncMock(return_value=[[service._Member()]] * 2)
    others.transact = AsyncMock(side_effect=[UnavailableError("no leader"), None])
    assert await launcher._commit_barrier() is not is_confirmed
