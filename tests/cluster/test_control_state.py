"""Fencing, the return of etcd members and agents with old or empty disks, and backups."""

import stat

import pytest

import costage
from costage.model.errors import NotLeaderError
from costage.protocol.api.job_api import ListJobs
from costage.protocol.api.user_api import RemoveOutput
from costage.protocol.auth.token_discovery import discover_token
from costage.protocol.rpc.sync_client import RpcClient
from costage.store.etcd.voting import read_disk_position
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.output_load import (
    check_outputs,
    find_leader_site,
    get_log_status,
    load_state,
    save_outputs,
    start_writers,
    wait_for_etcd_member,
    wait_for_two_replicas,
)

SITES = ("archive", "east", "west")


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, servers=(Server(count=2),)) for name in SITES)
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1), upload_timeout=10.0)


def stop_and_check_writers(testbed, writers):
    testbed.run_function("west", check_outputs, [path for writer in writers.values() for path in writer.stop()])


def call_broker(config, name, request, marker_path):
    address = next(broker.address for broker in config.brokers if broker.name == name)
    marker_path.touch()
    return RpcClient(config.security_directory).call(address, request, token=discover_token(), timeout=60)


def test_paused_leader_is_fenced(testbed, tmp_path):
    writers = start_writers(testbed, ["east"], "paused")
    old_leader = get_log_status(testbed, "east").leader
    testbed.faults.pause_process(old_leader.broker)
    try:
        writers["east"].wait_for_saves(3)
        requests = {"read": ListJobs(), "write": RemoveOutput(writers["east"].list_paths()[0])}
        calls = [
            testbed.start_function("east", call_broker, testbed.config, old_leader.broker, request, tmp_path / name)
            for name, request in requests.items()
        ]
        wait_until(lambda: all((tmp_path / name).exists() for name in requests))
    finally:
        testbed.faults.resume_process(old_leader.broker)
    for call in calls:
        with pytest.raises(NotLeaderError):
            call.wait_for_result(60)
    new_leader = get_log_status(testbed, "east").leader
    assert new_leader.epoch > old_leader.epoch and new_leader.broker != old_leader.broker
    stop_and_check_writers(testbed, writers)


def test_leader_that_reaches_only_one_etcd_member_is_replaced(testbed):
    """Its heartbeats would commit through that member, although no second one can confirm them."""
    old_site = find_leader_site(testbed)
    cut_site, third_site = (site for site in SITES if site != old_site)
    testbed.faults.kill_process(f"etcd-{old_site}")
    testbed.faults.partition_network(old_site, cut_site)
    try:
        wait_until(lambda: find_leader_site(testbed, third_site) != old_site, timeout=60)
        # Without a request in flight, that end of the term would never come.
        assert "before its requests expired" not in (testbed.directory / f"logs/broker-{old_site}.log").read_text()
        testbed.run_function(third_site, save_outputs, ["/outputs/demo/witness/1"], 60)
    finally:
        testbed.faults.heal_network()
        testbed.faults.restart_process(f"etcd-{old_site}")
    wait_for_etcd_member(testbed, old_site)


def test_etcd_members_and_agents_return_with_an_old_or_empty_disk(testbed):
    faults = testbed.faults
    for role in ("etcd", "agent"):
        faults.snapshot_disk(f"{role}-west")
    writers = start_writers(testbed, ["archive"], "disks")
    for site, damage_disk in (("west", faults.roll_back_disk), ("east", faults.erase_disk)):
        for role in ("etcd", "agent"):
            damage_disk(f"{role}-{site}")
            faults.restart_process(f"{role}-{site}")
        wait_for_etcd_member(testbed, site)
        writers["archive"].wait_for_saves(2)
    # From here on, every commit and every read needs both of the members that returned.
    faults.kill_process("etcd-archive")
    writers["archive"].wait_for_saves(3)
    stop_and_check_writers(testbed, writers)
    faults.restart_process("etcd-archive")
    wait_for_etcd_member(testbed, "archive")


@pytest.mark.parametrize("subdirectory", ["member/wal", "member/snap"])
def test_etcd_log_and_backend_each_give_the_disk_position(testbed, tmp_path, subdirectory):
    head = get_log_status(testbed, "east").head
    (tmp_path / "member").mkdir()
    (tmp_path / subdirectory).symlink_to(f"{testbed.get_process('etcd-east').data_directory}/{subdirectory}")
    wait_until(lambda: not read_disk_position(tmp_path).precedes(head), timeout=60)


def test_old_etcd_disk_forms_no_quorum_with_a_member_that_is_behind(testbed):
    faults, paths = testbed.faults, [f"/outputs/demo/quorum/{number}" for number in range(4)]
    faults.snapshot_disk("etcd-east")
    faults.kill_process("etcd-west")
    testbed.run_function("east", save_outputs, paths[:3])
    generation = get_log_status(testbed, "east").checkpoint.page_generation
    faults.kill_process("etcd-archive")
    faults.roll_back_disk("etcd-east")
    log_paths = [testbed.directory / f"logs/etcd-{site}.log" for site in ("east", "west")]
    for site in ("east", "west"):
        faults.restart_process(f"etcd-{site}")
    wait_until(lambda: all("the rest end at delta" in path.read_text() for path in log_paths), timeout=60)
    faults.restart_process("etcd-archive")
    for site in SITES:
        wait_for_etcd_member(testbed, site)

    # After a power loss of all sites, two of them suffice.
    names = [f"{role}-{site}" for site in SITES for role in ("etcd", "agent", "broker")]
    for name in names:
        faults.kill_process(name)
    for name in names[3:]:
        faults.restart_process(name)
    testbed.run_function("east", save_outputs, paths[3:], timeout=90)
    for name in names[:3]:
        faults.restart_process(name)
    testbed.run_function("west", check_outputs, paths)
    assert get_log_status(testbed, "east").checkpoint.page_generation == generation, "a broker had to rewrite etcd"
    wait_for_etcd_member(testbed, "archive")
    testbed.wait_until_ready()


def replace_disks(testbed, roles, damage_disk):
    names = [f"{role}-{site}" for role in roles for site in SITES]
    for action in (testbed.faults.kill_process, damage_disk, testbed.faults.restart_process):
        for name in names:
            action(name)


def wait_for_recovery(testbed):
    testbed.wait_until_ready()
    config = testbed.config
    testbed.run_function("east", wait_until, lambda: not load_state(config).recoveries, timeout=60, interval=0.3)


def test_agents_restore_what_every_etcd_member_and_broker_lost(testbed):
    testbed.archive_files([ArchiveFile("/data/run1/a", 100_000)])
    writers = start_writers(testbed, ["east"], "etcd")
    replace_disks(testbed, ["etcd", "broker"], testbed.faults.erase_disk)
    writers["east"].wait_for_saves(3)
    wait_for_recovery(testbed)
    stop_and_check_writers(testbed, writers)
    assert testbed.run_command("west", ["costage", "stat", "/data/run1/a"]).returncode == 0


def run_admin_command(testbed, *arguments):
    return testbed.run_command("east", ["costage", "admin", *arguments], user="admin", timeout=90)


def prepare_backup(paths):
    save_outputs(paths)
    with costage.open("/outputs/demo/overwritten", "wb") as file:
        file.write(b"before")
    costage.Client().rename_output(paths[0], paths[0].replace("before", "renamed"))
    assert costage.Client().stage("/data/run2/a", site="east", name="staged").wait().state == "completed"


def change_after_backup(paths):
    with costage.open("/outputs/demo/overwritten", "wb") as file:
        file.write(b"after")
    save_outputs(paths)


def check_restored_cluster(paths):
    client = costage.Client()
    check_outputs(paths)
    assert client.stat("/outputs/demo/renamed/0").size == 0
    assert client.open("/outputs/demo/overwritten", timeout=30).read() == b"after"
    assert client.open("/data/run2/a", timeout=30).read() == generate_content("/data/run2/a", 0, 100_000)
    assert client.get_job("staged").last_status.state == "completed"
    unfinished = client.get_job("unfinished").last_status
    assert (unfinished.state, unfinished.reason_code) == ("failed", "restored")
    assert client.stage("/data/run2/a", site="east").id > unfinished.id + 1
    wait_for_two_replicas(SITES)


def test_restore_after_the_loss_of_all_control_state_keeps_later_outputs(testbed, tmp_path):
    backup = tmp_path / "backup"
    before, after = ([f"/outputs/demo/{name}/{number}" for number in range(5)] for name in ("before", "after"))
    testbed.archive_files([ArchiveFile("/data/run2/a", 100_000), ArchiveFile("/data/run2/b", 10)])
    testbed.run_function("east", prepare_backup, before)
    testbed.faults.fail_drive("drive-0", stalled=True)
    testbed.run_function("east", lambda: costage.Client().stage("/data/run2/b", site="east", name="unfinished").id)
    result = run_admin_command(testbed, "backup", backup)
    assert result.returncode == 0, result.stderr
    assert stat.S_IMODE(backup.stat().st_mode) == 0o600

    assert "nothing to restore" in run_admin_command(testbed, "restore", backup).stdout
    (tmp_path / "truncated").write_bytes(backup.read_bytes()[:-30])
    refusal = run_admin_command(testbed, "restore", "--force", tmp_path / "truncated")
    assert refusal.returncode == 2 and "not a valid backup" in refusal.stderr

    # The later outputs use a layout that the backup does not have.
    name, config = testbed.faults.add_server("east"), testbed.config
    testbed.run_function(
        "east", wait_until, lambda: any(name in each.servers for each in load_state(config).layouts.values())
    )
    testbed.run_function("east", change_after_backup, after)
    replace_disks(testbed, ["etcd", "broker", "agent"], testbed.faults.erase_disk)
    wait_for_recovery(testbed)
    testbed.run_function("west", check_outputs, before[1:] + after)

    result = run_admin_command(testbed, "restore", backup)
    assert result.returncode == 0 and "nothing to restore" in result.stdout, result.stderr
    testbed.run_function("west", check_restored_cluster, before[1:] + after)
    assert sum(event.get("length", 0) for event in testbed.read_tape_log()) == 100_000
