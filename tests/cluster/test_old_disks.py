"""No agent answers, and no etcd member votes, from a disk that may be old."""

import os
import subprocess
import time
from pathlib import Path

import psutil
import pytest

import costage
from costage.model.errors import UnavailableError
from costage.protocol.api.user_api import ListDirectory, StatPath
from costage.protocol.auth.token_discovery import discover_token
from costage.protocol.rpc.sync_client import RpcClient
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.control_loss import apply_faults
from tests.output_load import check_outputs, get_content, get_log_status, save_outputs, wait_for_etcd_member

SITES = ("archive", "east", "west")
FILE_SIZE = 1000


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, servers=(Server(count=1),)) for name in SITES)
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1, seek_time=0.01))


@pytest.fixture(autouse=True)
def undo_faults(testbed):
    yield
    testbed.faults.heal_network()
    for site in SITES:
        testbed.faults.restore_site(site)
    for site in SITES:
        wait_for_etcd_member(testbed, site)
    testbed.wait_until_ready()


def call_east_agent(config, request):
    """Return the reply, or None if the agent refuses to answer. Waits until the agent listens."""
    address = next(agent.address for agent in config.agents if agent.site == "east")

    def send_request():
        try:
            return [RpcClient(config.security_directory).call(address, request, token=discover_token(), timeout=20)]
        except UnavailableError as error:
            return [None] if "cannot confirm" in str(error) else []

    return wait_until(send_request, timeout=60)[0]


def read_archive_file(path):
    with costage.open(path, timeout=60) as file:
        assert file.read() == generate_content(path, 0, FILE_SIZE)


def roll_back_in_place(testbed, name):
    """Like a file system's rollback, keep the inodes, and leave no trace in the files that have not changed."""
    directory, snapshot = Path(testbed.get_process(name).data_directory), testbed.directory / f"faults/{name}.snapshot"
    for path in [path for path in directory.rglob("*") if path.is_file()]:
        if not (source := snapshot / path.relative_to(directory)).exists():
            path.unlink()
        elif (source.stat().st_mtime_ns, source.read_bytes()) != (path.stat().st_mtime_ns, path.read_bytes()):
            with path.open("r+b") as file:
                file.truncate(file.write(source.read_bytes()))
            # No call can restore the status change time, so a backdated write would differ from a real rollback.
            if not source.stat().st_size:
                os.utime(path, ns=(0, source.stat().st_mtime_ns))


@pytest.fixture(params=["copy", "in place"])
def faults(request, testbed, monkeypatch):
    def kill_and_roll_back(name):
        faults.kill_process(name)
        # The guard of etcd holds this lock until it has written its marker.
        subprocess.run(["flock", testbed.get_process(name).data_directory, "true"], check=True, timeout=60)
        roll_back_in_place(testbed, name)

    faults = testbed.faults
    if request.param == "in place":
        monkeypatch.setattr(faults, "roll_back_disk", kill_and_roll_back)
    return faults


def test_agent_that_is_cut_off_lists_nothing_and_answers_nothing_from_a_restored_disk(testbed):
    faults, paths = testbed.faults, [f"/data/grown/{number}" for number in range(8)]
    testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths[:4])
    testbed.run_function("east", read_archive_file, paths[0])
    faults.snapshot_disk("agent-east")
    testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in paths[4:])
    faults.partition_network("east")

    faults.kill_process("agent-east")
    faults.restart_process("agent-east")
    testbed.run_function("east", read_archive_file, paths[0])
    listing_after_restart = testbed.run_function("east", call_east_agent, testbed.config, ListDirectory("/data/grown"))

    faults.roll_back_disk("agent-east")
    faults.restart_process("agent-east")
    for request in (ListDirectory("/data/grown"), StatPath(paths[0])):
        assert testbed.run_function("east", call_east_agent, testbed.config, request) is None
    assert listing_after_restart is None


@pytest.mark.parametrize("faults", ["in place"], indirect=True)
def test_agent_answers_nothing_from_a_disk_that_was_rolled_back_in_place(testbed, faults):
    paths = [f"/data/in-place/{number}" for number in range(2)]
    testbed.archive_files([ArchiveFile(paths[0], FILE_SIZE)])
    faults.snapshot_disk("agent-east")
    testbed.archive_files([ArchiveFile(paths[1], FILE_SIZE)])
    faults.partition_network("east")
    faults.roll_back_disk("agent-east")
    faults.restart_process("agent-east")
    assert testbed.run_function("east", call_east_agent, testbed.config, StatPath("/data/in-place")) is None


def test_agents_confirm_each_others_catalog_while_etcd_is_down(testbed):
    faults, path = testbed.faults, "/data/outage/a"
    testbed.archive_files([ArchiveFile(path, FILE_SIZE)])
    testbed.run_function("east", read_archive_file, path)
    for site in SITES:
        faults.kill_process(f"etcd-{site}")
    for action in (faults.snapshot_disk, faults.roll_back_disk, faults.restart_process):
        action("agent-east")
    listing = testbed.run_function("east", call_east_agent, testbed.config, ListDirectory("/data/outage"))
    assert [entry.path for entry in listing.entries] == [path]
    testbed.run_function("east", read_archive_file, path)


def test_site_that_is_rolled_back_as_a_whole_does_not_vote(testbed, faults, tmp_path):
    paths = [f"/outputs/demo/{tmp_path.name}/{number}" for number in range(3)]
    names = [f"{role}-east" for role in ("etcd", "agent", "broker")]
    for name in names:
        faults.snapshot_disk(name)
    faults.partition_network("west")
    testbed.run_function("east", save_outputs, paths, timeout=90)
    for role in ("etcd", "agent", "broker"):
        faults.kill_process(f"{role}-archive")
    for action in (faults.roll_back_disk, faults.restart_process):
        for name in names:
            action(name)
    faults.heal_network()

    testbed.run_function("east", call_east_agent, testbed.config, StatPath("/outputs"))
    time.sleep(8)
    assert psutil.Process(testbed.get_process("etcd-east").pid).name() != "etcd"
    assert testbed.run_function("east", call_east_agent, testbed.config, StatPath(paths[0])) is None
    faults.restore_site("archive")
    wait_for_etcd_member(testbed, "east")
    testbed.run_function("west", check_outputs, paths)


def test_member_stops_when_its_disk_is_rolled_back_while_it_runs(testbed):
    faults, paths = testbed.faults, [f"/outputs/demo/running/{number}" for number in range(3)]
    faults.snapshot_disk("etcd-east")
    testbed.run_function("east", save_outputs, paths, timeout=90)
    directory = Path(testbed.get_process("etcd-east").data_directory)
    replaced_count = len(list(directory.glob("replaced-*")))
    roll_back_in_place(testbed, "etcd-east")
    wait_until(lambda: testbed.get_process("etcd-east").state == "exited")
    faults.restart_process("etcd-east")
    wait_for_etcd_member(testbed, "east")
    assert len(list(directory.glob("replaced-*"))) > replaced_count
    testbed.run_function("east", check_outputs, paths)


def test_member_that_is_reverted_with_its_memory_hides_and_loses_no_output(testbed):
    """Such a member runs no launcher. It forms a quorum with a member that is behind."""
    faults, paths = testbed.faults, [f"/outputs/demo/reverted/{number}" for number in range(3)]
    command = psutil.Process(testbed.get_process("etcd-west").pid).cmdline()
    faults.snapshot_disk("etcd-west")
    faults.partition_network("east")
    testbed.run_function("west", save_outputs, paths, timeout=90)
    for name in ("etcd-archive", "agent-archive", *(f"broker-{site}" for site in SITES)):
        faults.kill_process(name)
    faults.roll_back_disk("etcd-west")
    member = testbed.start_command("etcd-west", command)
    try:
        faults.heal_network()
        get_log_status(testbed, "east")
        # The agent may have received the deltas after the heal. A stale answer raises PathNotFoundError.
        entry = testbed.run_function("east", call_east_agent, testbed.config, StatPath(paths[-1]))
        assert entry is None or entry.size == len(get_content(paths[-1]))
        faults.restart_process("broker-east")
        faults.restart_process("agent-archive")
        testbed.run_function("east", check_outputs, paths)
        faults.restart_process("etcd-archive")
        wait_for_etcd_member(testbed, "archive")
    finally:
        member.kill()
        member.wait()


def test_operator_confirms_a_disk_when_a_member_never_returns(testbed):
    faults = testbed.faults
    for name in ("etcd-archive", "etcd-east"):
        faults.kill_process(name)
    for action in (faults.snapshot_disk, faults.roll_back_disk, faults.restart_process):
        action("etcd-east")
    result = testbed.run_command("east", ["costage", "admin", "confirm-disk", "etcd-east"])
    assert result.returncode == 0, result.stderr
    wait_for_etcd_member(testbed, "east")


@pytest.mark.parametrize("leader_site", ["archive", "east"])
def test_output_survives_the_loss_of_one_site_and_the_reversion_of_another(start_testbed, leader_site):
    """The reverted member again names the broker of `leader_site`, which at `east` is cut off and still runs."""
    sites = tuple(Site(name, servers=(Server(),)) for name in ("archive", "east", "west"))
    testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1)))
    faults, roles, path = testbed.faults, ("etcd", "agent", "broker"), "/outputs/demo/result"
    command = psutil.Process(testbed.get_process("etcd-west").pid).cmdline()
    standbys = [broker for broker in testbed.config.brokers if broker.site != leader_site]
    apply_faults(standbys, faults.kill_process)
    testbed.run_command("west", ["costage", "put", "-", f"{path}.old"], input="0", check=True, timeout=90)
    apply_faults(standbys, faults.restart_process)
    for role in roles:
        faults.snapshot_disk(f"{role}-west")
    faults.partition_network("east")
    testbed.run_command("west", ["costage", "put", "-", path], input="1", check=True, timeout=90)
    for role in roles:
        faults.kill_process(f"{role}-archive")
        faults.roll_back_disk(f"{role}-west")
    # A member that is reverted with its memory runs no launcher.
    with testbed.start_command("etcd-west", command) as member:
        try:
            faults.restart_process("agent-west")
            faults.heal_network()
            assert testbed.run_command("east", ["costage", "cat", path], timeout=90, check=True).stdout == "1"
            testbed.run_command("east", ["costage", "put", "-", f"{path}.new"], input="2", check=True, timeout=90)
        finally:
            member.kill()
