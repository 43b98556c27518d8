import json
import os
import subprocess
import sys

import psutil
import pytest

import costage
from costage.model.errors import CostageError, PathNotFoundError
from costage.store.disk_marker import read_marker
from costage.testbed import Testbed, wait_until
from costage.testbed.cleanup import is_alive

TOPOLOGY = """
sites = [{ name = "a", servers = [{}] }, { name = "b", slots = 2, servers = [{}] }]
default_link = { round_trip = "2ms" }
tape = { drives = 1, mount_time = "0s" }
"""


def run_costage(directory, *arguments, **options):
    command = [sys.executable, "-m", "costage", "testbed", "--directory", directory, *arguments]
    return subprocess.run(command, capture_output=True, text=True, **options)


def list_process_tree(testbed):
    supervisor = psutil.Process(testbed.get_status().supervisor_pid)
    return [supervisor, *supervisor.children(recursive=True)]


@pytest.fixture
def topology_path(tmp_path):
    path = tmp_path / "topology.toml"
    path.write_text(TOPOLOGY)
    return path


@pytest.fixture
def directory(tmp_path):
    with Testbed(tmp_path / ("a long name " * 10).strip()) as testbed:
        yield testbed.directory


def test_down_ends_every_process_and_up_keeps_the_data(directory, topology_path, tmp_path):
    def run_checked(*arguments, **options):
        result = run_costage(directory, *arguments, **options)
        assert result.returncode == 0, result.stderr
        return result

    (tmp_path / "input" / "nested").mkdir(parents=True)
    (tmp_path / "input" / "nested" / "a.txt").write_text("archived")
    run_checked("up", topology_path)
    assert "already running" in run_costage(directory, "up").stderr
    run_checked("archive", tmp_path / "input", "/data/run1")
    cat_arguments = "exec", "--site", "b", "--", "costage", "cat", "/data/run1/nested/a.txt"
    assert run_checked(*cat_arguments).stdout == "archived"
    script = 'echo "$PWD $MARKER $COSTAGE_SITE"; exit 7'
    result = run_costage(directory, "exec", "sh", "-c", script, cwd=tmp_path, env=os.environ | {"MARKER": "kept"})
    assert (result.returncode, result.stdout) == (7, f"{tmp_path} kept b\n")

    testbed = Testbed(directory)
    testbed.run_command(
        "b", ["costage", "submit", "/data/run1", "--", "sh", "-c", "setsid sleep 600 & wait"], check=True
    )
    client = testbed.start_command("a", ["sleep", "600"])
    wait_until(
        lambda: any(
            process.info["name"] == "sleep" and process in list_process_tree(testbed)
            for process in psutil.process_iter(["name"])
        )
    )
    processes = list_process_tree(testbed)
    run_checked("down")
    assert client.poll() is not None
    assert not any(map(is_alive, processes))
    assert "no testbed is running" in run_costage(directory, "status").stderr
    assert [path for path in directory.glob("data/**/") if read_marker(path)] == []

    assert "unshaped" in run_checked("up", "--unshaped").stderr
    assert run_checked(*cat_arguments).stdout == "archived"
    status = json.loads(run_checked("status", "--json").stdout)
    assert {process["role"] for process in status["processes"]} == {"etcd", "broker", "agent", "blockserver", "mover"}
    with open(status["tape_log"]) as log:
        assert [event["length"] for event in map(json.loads, log) if event["event"] == "read"] == [len("archived")]
    assert "needs a shaped testbed" in run_costage(directory, "fault", "partition", "a").stderr

    processes = list_process_tree(testbed)
    client = testbed.start_command("a", ["sleep", "600"])
    processes[0].kill()
    run_checked("down")
    assert client.poll() is not None
    assert not any(map(is_alive, processes))


def test_testbed_stops_when_its_owner_is_killed(directory, topology_path):
    script = (
        "import pathlib, sys; from costage.testbed import *;"
        "Testbed.start(sys.argv[1], load_topology(pathlib.Path(sys.argv[2]))); print('ready', flush=True); input()"
    )
    command = [sys.executable, "-c", script, directory, topology_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        assert owner.stdout.readline() == b"ready\n"
        testbed = Testbed(directory)
        assert testbed.run_function("a", lambda suffix: os.environ["COSTAGE_SITE"] + suffix, suffix="!") == "a!"
        with pytest.raises(PathNotFoundError, match="/missing"):
            testbed.run_function("a", costage.open, "/missing")
        call = testbed.start_function("b", wait_until, lambda: False, 600)
        processes = list_process_tree(testbed)
        owner.kill()
    with pytest.raises(CostageError, match="returned nothing"):
        call.wait_for_result(timeout=30)
    wait_until(lambda: not any(map(is_alive, processes)))


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('sites = [{ name = "a", servers = [{}] }]', "block servers at 2 sites"),
        ("default_link = { rate = 100 }", "expected a number and a unit"),
        ('links = [{ sites = ["east", "north"] }]', "unknown site 'north'"),
        ('links = [{ sites = ["east", "west"], loss = 2 }]', "loss"),
        ("drives = 2", "unknown field `drives`"),
        ("config_overrides = { headroom = 3 }", "headroom"),
        ('users = [{ name = "admin" }]', "'admin' is reserved"),
    ],
)
def test_invalid_topology_gets_one_line_and_creates_nothing(directory, topology_path, text, expected_message):
    topology_path.write_text(text)
    result = run_costage(directory, "up", topology_path)
    assert result.returncode == 2
    assert expected_message in result.stderr and result.stderr.count("\n") == 1
    assert not directory.exists()
