"""What earlier releases stored opens whole, and their processes are refused."""

import asyncio
import json
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import costage
from costage.client.session import Session
from costage.protocol.api.user_api import LocateFiles
from costage.store.codec import encode_value
from costage.store.etcd.client import build_delete, build_put, connect_etcd, get_prefix_end
from costage.store.log import deltas as log
from costage.testbed import wait_until
from costage.testbed.tape_content import generate_content
from tests.cluster import run_rolling_upgrade, write_release_data, write_release_jobs
from tests.cluster.conftest import run_testbed
from tests.control_loss import recover_from_archive, restore_without_archive, run_admin_command
from tests.output_load import get_log_status

RELEASE_COMMIT = "8d81a88"
FILES = write_release_data.INPUTS | write_release_data.OUTPUTS


@pytest.fixture
def release_commit():
    return RELEASE_COMMIT


@pytest.fixture
def release_environment(release_commit, tmp_path, pytestconfig):
    archive = subprocess.run(
        f"git archive {release_commit} src", shell=True, cwd=pytestconfig.rootpath, capture_output=True
    )
    if archive.returncode:
        pytest.skip(f"this checkout lacks the commit {release_commit}")
    subprocess.run(["tar", "-x", "-C", tmp_path], input=archive.stdout, check=True)
    return {"PYTHONPATH": str(tmp_path / "src")}


@pytest.fixture
def upgraded_testbed(tmp_path, release_environment):
    command = [sys.executable, write_release_data.__file__, tmp_path / "testbed"]
    package_path = subprocess.check_output(command, env=os.environ | release_environment, text=True)
    assert package_path.startswith(str(tmp_path))
    with run_testbed(tmp_path / "testbed", write_release_data.build_topology(disks_per_host=4)) as testbed:
        yield testbed


def write_release_state(config, status):
    """Leave in etcd only what a broker of the release could have stored: its leader's record, and no other."""

    async def write_state():
        operations = [
            *(build_delete(prefix, get_prefix_end(prefix)) for prefix in (log.DELTA_PREFIX, log.PAGE_PREFIX)),
            build_put(log.CHECKPOINT_KEY, encode_value(replace(status.checkpoint, position=status.head))),
            build_put(log.LEADER_KEY, encode_value(status.leader)),
        ]
        async with connect_etcd(config, "east") as etcd:
            await etcd.transact([], operations)

    asyncio.run(write_state())


def check_files(sizes):
    for path, size in sizes.items():
        with costage.open(path, timeout=20) as file:
            assert file.read() == generate_content(path, 0, size)


def save_output(path, size):
    with costage.open(path, "wb", timeout=20) as file:
        file.write(generate_content(path, 0, size))


def list_shapes():
    layouts = Session().call(LocateFiles(list(FILES), site="east", should_stage=False)).cluster_map.layouts.values()
    return {(layout.data_count, layout.parity_count) for layout in layouts if layout.site == "east"}


def test_data_of_the_first_release_moves_to_layouts_that_survive_a_host(upgraded_testbed):
    testbed, tape_log = upgraded_testbed, upgraded_testbed.read_tape_log()

    def run_admin(*arguments):
        return testbed.run_command("east", ["costage", "admin", *arguments]).stdout

    testbed.run_function("east", check_files, FILES)
    testbed.run_function("east", wait_until, lambda: list_shapes() == {(4, 2)}, interval=0.5)
    assert "east survives any 2 disks or any 1 host" in run_admin("check")

    host = testbed.list_hosts("east")[0]
    assert "lasts" in run_admin("maintenance", host, "--for", "1h")
    testbed.faults.kill_process(host)
    testbed.run_function("east", save_output, "/outputs/demo/new", 20 * 2**20)
    for process in testbed.list_processes("blockserver", "archive"):
        testbed.faults.kill_process(process.name)
    testbed.run_function("east", check_files, FILES | {"/outputs/demo/new": 20 * 2**20})

    def list_lost_sites():
        return {
            each["site"] for each in json.loads(run_admin("status", "--json"))["servers"] if each.get("state") == "lost"
        }

    wait_until(list_lost_sites, interval=1.0)
    assert list_lost_sites() == {"archive"}
    assert testbed.read_tape_log() == tape_log


@pytest.mark.parametrize("release_commit", [RELEASE_COMMIT, "ed2c651", "0f0e256"])
def test_data_and_backup_of_a_release_open_and_restore_whole(upgraded_testbed, tmp_path):
    testbed, tape_log = upgraded_testbed, upgraded_testbed.read_tape_log()
    ((later_path, later_size),) = write_release_data.LATER_OUTPUTS.items()
    testbed.run_function("east", check_files, FILES)
    # The first acknowledgement after the upgrade covers everything that the release has stored.
    run_admin_command(testbed, "ban", "ada")
    recover_from_archive(testbed)
    testbed.run_function("east", check_files, FILES | {later_path: later_size})
    assert "nothing to restore" in run_admin_command(testbed, "restore", tmp_path / "testbed.zip")
    assert testbed.read_tape_log() == tape_log
    restore_without_archive(testbed, tmp_path / "testbed.zip")
    paths = [line for line in run_admin_command(testbed, "salvage").splitlines() if "/recovered/" in line]
    contents = testbed.run_function(
        "east", lambda: [costage.open(path, allow_incomplete=True).read() for path in paths]
    )
    assert contents == [generate_content(later_path, 0, later_size)]
    testbed.run_function("east", check_files, FILES)


def run_queued_job(old_status):
    """Return the job's outputs in the order of its workers or tasks."""
    client = costage.Client()
    status = msgspec.to_builtins(client.get_job(old_status["name"]).wait(120))
    assert status["state"] == "completed", status
    for name in ("id", "user", "command", "worker_count", "rate", "time_limit", "submitted_at", "dataset"):
        assert json.dumps(status[name]) == json.dumps(old_status[name]), name
    if status["name"] == "local":
        return []
    entries = client.list_directory(f"/outputs/demo/{status['id']}", recursive=True)
    return [client.open(entry.path).read() for entry in entries if entry.path.endswith("/result")]


@pytest.mark.parametrize(("release_commit", "job_count"), [(RELEASE_COMMIT, 2), ("ed2c651", 4), ("0f0e256", 4)])
def test_queued_jobs_of_a_release_open_whole_and_run(tmp_path, release_environment, job_count):
    (directory := tmp_path / "analysis").mkdir()
    (directory / "cuts.txt").write_text("cuts\n")
    command = [sys.executable, write_release_jobs.__file__, tmp_path / "testbed", directory]
    statuses = json.loads(subprocess.check_output(command, env=os.environ | release_environment))
    assert len(statuses) == job_count and {each["state"] for each in statuses.values()} <= {"queued", "admitted"}
    with run_testbed(tmp_path / "testbed", write_release_jobs.build_topology()) as testbed:
        results = {name: testbed.run_function("east", run_queued_job, status) for name, status in statuses.items()}
    results["local"] = [(directory / "result").read_bytes()]
    header = f"{write_release_jobs.CUT}\ncuts\n".encode()
    contents = [generate_content(path, 0, size := write_release_jobs.FILE_SIZE) for path in write_release_jobs.PATHS]
    for name, outputs in results.items():
        assert len(outputs) == {"shares": 2, "tasks": 4}.get(name, 1) and all(
            each.startswith(header) for each in outputs
        )
        data = b"".join(each.removeprefix(header) for each in outputs)
        assert sorted(data[offset : offset + size] for offset in range(0, len(data), size)) == sorted(contents)


@pytest.mark.parametrize("release_commit", ["ed2c651"])
def test_broker_does_not_lead_agents_of_another_release(start_testbed, release_environment):
    testbed = start_testbed(write_release_data.build_topology(disks_per_host=4))
    agents, brokers = ([each.name for each in testbed.list_processes(role)] for role in ("agent", "broker"))
    command = [sys.executable, "-m", "costage"]
    assert "speaks version v3" in testbed.run_command("east", [*command, "queue"], env=release_environment).stderr
    for name in (*brokers, *agents):
        testbed.faults.kill_process(name)
    for name in agents:
        testbed.faults.erase_disk(name)
    testbed.run_function("east", write_release_state, testbed.config, get_log_status(testbed, "east"))
    old_agents = [
        testbed.start_command(name, [*command, "serve", "agent", "--name", name], env=release_environment)
        for name in agents
    ]
    for agent in testbed.config.agents:
        wait_until(lambda site=agent.site: "version v1" in testbed.run_command(site, [*command, "whoami"]).stderr, 120)
    epoch = get_log_status(testbed, "east").leader.epoch
    testbed.faults.restart_process(brokers[0])
    wait_until(lambda: "not leading" in (testbed.directory / f"logs/{brokers[0]}.log").read_text(), 60)
    assert get_log_status(testbed, "east").leader.epoch == epoch
    for name, process in zip(agents, old_agents, strict=True):
        assert process.poll() is None
        process.terminate()
        process.wait()
        testbed.faults.restart_process(name)
    wait_until(lambda: get_log_status(testbed, "east").leader.epoch > epoch, 60)
    for role, name in (("agent", agents[-1]), ("broker", brokers[-1])):
        testbed.faults.kill_process(name)
        testbed.faults.erase_disk(name)
        result = testbed.run_command(
            name, [*command, "serve", role, "--name", name], env=release_environment, timeout=60
        )
        assert result.returncode and "unsupported control state version" in result.stderr


def test_rolling_upgrade_after_a_job_of_the_first_release_crashes_no_process(tmp_path, release_environment):
    command = [sys.executable, run_rolling_upgrade.__file__, tmp_path / "testbed", Path(costage.__file__).parents[1]]
    subprocess.run(command, env=os.environ | release_environment, check=True)
