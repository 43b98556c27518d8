"""The agent's handling of what jobs leave in their directories."""

import asyncio
import os
import subprocess
import sys
from unittest.mock import Mock

import psutil
import pytest

from costage.agent.compute import directories, journal
from costage.agent.compute.backends import local
from costage.agent.compute.backends.base import Allocation, PilotGroup, PilotRequest
from costage.agent.compute.records import PilotJoined
from costage.model.errors import IntegrityError


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "job/run").mkdir(parents=True)
    yield directories.AttemptDirectory(tmp_path / "job")
    subprocess.run(["rm", "-rf", tmp_path / "job"], check=True)


def test_deep_tree_is_measured_and_removed(directory, monkeypatch):
    program = "import os\nfor _ in range(3000): os.mkdir('d'); os.chdir('d')\nopen('a', 'wb').write(os.urandom(9999))"
    subprocess.run([sys.executable, "-c", program], cwd=directory.scratch_path, check=True)
    monkeypatch.setattr(directories, "RETENTION_SIZE", 9000)
    directories.remove_expired_directories([directory.path])
    assert not directory.path.exists()


def test_journal_tells_an_interrupted_append_from_damage(directory):
    def read_records():
        return [record for record, _ in journal.iterate_records(path)]

    records, path = [PilotJoined(rank, "instance") for rank in range(3)], directory.journal_path
    data, size = journal.encode_records(records), len(journal.encode_records(records[:2]))
    for length in range(size, len(data)):
        path.write_bytes(data[:length])
        assert read_records() == records[:2]
    journal.JournalWriter(path, size).append_data(journal.encode_records(records[:1]))
    assert read_records() == records[:2] + records[:1]
    for offset in range(len(data)):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 0x40]) + data[offset + 1 :])
        with pytest.raises(IntegrityError):
            read_records()


async def watch_group(backend, directory, group):
    await backend.watch_pilots(directory.path, group, [0], handle_status := Mock())
    return handle_status.call_args.args[1]


@pytest.mark.parametrize(("script", "expected"), [("exit 0", (False, "")), ("echo cause; exit 1", (True, "cause"))])
def test_only_a_failed_pilot_causes_a_search_of_all_processes(directory, tmp_path, monkeypatch, script, expected):
    async def run_pilot():
        account = Mock(user_id=os.getuid(), get_spawn_options=dict)
        submission = await backend.start_pilots(
            PilotRequest(directory.path, account, Allocation(1, None), "", 0, 1, False)
        )
        return await watch_group(backend, directory, PilotGroup(submission.handle, 0, 1, False))

    monkeypatch.setattr(local, "build_pilot_command", lambda _: ["sh", "-c", script])
    monkeypatch.setattr(local, "_iterate_orphans", search := Mock(wraps=local._iterate_orphans))
    backend = local.LocalBackend(local.LocalOptions())
    status = asyncio.run(run_pilot())
    assert (search.called, status.error) == expected


def test_session_that_reuses_the_id_of_an_ended_supervisor_is_not_killed(directory):
    command = ["sh", "-c", "sleep 100 > /dev/null & echo $!"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as leader:
        daemon = psutil.Process(int(leader.stdout.read()))
    backend, group = (
        local.LocalBackend(local.LocalOptions()),
        PilotGroup(f"{leader.pid} 1 {local._read_boot_id()}", 0, 1, False),
    )
    backend.cancel_pilots(group, [0])
    asyncio.run(watch_group(backend, directory, group))
    assert daemon.status() != psutil.STATUS_ZOMBIE
    daemon.kill()
