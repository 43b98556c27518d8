"""The agent's handling of what jobs leave in their directories."""

import asyncio
import subprocess
import sys

import msgspec
import psutil
import pytest

from costage.agent.compute import directories, local
from costage.worker.job_directory import JobDirectory, ShareResult


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "job/run").mkdir(parents=True)
    yield JobDirectory(tmp_path / "job")
    subprocess.run(["rm", "-rf", tmp_path / "job"], check=True)


def test_deep_tree_is_measured_and_removed(directory, monkeypatch):
    program = "import os\nfor _ in range(3000): os.mkdir('d'); os.chdir('d')\nopen('a', 'wb').write(os.urandom(9999))"
    subprocess.run([sys.executable, "-c", program], cwd=directory.run_path, check=True)
    monkeypatch.setattr(directories, "RETENTION_SIZE", 9000)
    directories.remove_expired_directories([directory.path])
    assert not directory.path.exists()


def test_all_results_are_read_except_one_that_was_cut_short(directory, monkeypatch):
    monkeypatch.setattr(directories, "_RESULTS_SIZE_MAX", 1000)
    results = [ShareResult(index) for index in range(100)]
    directory.get_results_path(0).write_bytes(msgspec.json.Encoder().encode_lines(results)[:-5])
    assert directories.read_outcome(directory)[0] == results[:-1]


def test_session_that_reuses_the_id_of_an_ended_supervisor_is_not_killed(directory):
    command = ["sh", "-c", "sleep 100 > /dev/null & echo $!"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as leader:
        daemon = psutil.Process(int(leader.stdout.read()))
    directory.handle_path.write_text(f"{leader.pid} 1 {local._read_boot_id()}")
    backend = local.LocalBackend(local.LocalOptions())
    asyncio.run(backend.kill_job(directory))
    asyncio.run(backend.wait_for_exit(directory))
    assert daemon.status() != psutil.STATUS_ZOMBIE
    daemon.kill()
