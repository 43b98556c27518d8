"""Hosts with several disks, and modelled hard disks."""

import errno
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

import costage
from costage.model.errors import UsageError
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Testbed, Topology, wait_until
from costage.testbed.hard_disk import find_hard_disk_obstacle
from costage.testbed.memory_limit import MemoryLimit
from costage.testbed.tape_content import matches_content

requires_hard_disks = pytest.mark.skipif(bool(find_hard_disk_obstacle()), reason=str(find_hard_disk_obstacle()))
MEMORY_SIZE = 80 * 10**6


def build_topology(east_servers):
    return Topology(
        sites=(Site("archive", servers=(Server(count=2),)), Site("east", slots=1, servers=(east_servers,))),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        default_link=LinkConditions(round_trip=0.002),
    )


HARD_DISK_TOPOLOGY = build_topology(Server(count=2, disks_per_host=2, hard_disk=True, memory=MEMORY_SIZE))


@pytest.fixture(scope="module")
def topology():
    return build_topology(Server(count=5, disks_per_host=2, host_rate=40e6))


def run_testbed_command(testbed, *arguments):
    command = [sys.executable, "-m", "costage", "testbed", "--directory", testbed.directory, *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def list_server_states(testbed):
    return [server.state for server in testbed.list_processes("blockserver", "east")]


def test_status_and_configuration_name_the_same_hosts(testbed):
    processes = json.loads(run_testbed_command(testbed, "status", "--json"))["processes"]
    hosts = {process["name"]: process["host"] for process in processes}
    first, second, third = testbed.list_hosts("east")
    assert [hosts[f"server-east-{index}"] for index in range(5)] == [first, first, second, second, third]
    assert all(server.host == hosts[server.name] for server in testbed.config.servers)


def test_faults_take_a_host(testbed):
    host = testbed.list_hosts("east")[1]
    markers = [Path(server.data_directory, "marker") for server in testbed.list_processes("blockserver", "east")]
    run_testbed_command(testbed, "fault", "snapshot", host)
    for marker in markers:
        marker.touch()
    for kind, state in (("pause", "paused"), ("kill", "killed"), ("rollback", "killed")):
        run_testbed_command(testbed, "fault", kind, host)
        assert list_server_states(testbed) == ["running", "running", state, state, "running"]
        run_testbed_command(testbed, "fault", kind, host, "--undo")
        assert list_server_states(testbed) == ["running"] * 5
    assert [marker.exists() for marker in markers] == [True, True, False, False, True]
    with pytest.raises(UsageError, match="hard_disk = true"):
        testbed.faults.slow_disk(host)
    testbed.wait_until_ready()


def test_partition_and_rate_cap_apply_to_the_whole_host(testbed):
    if not testbed.get_status().shaped:
        pytest.skip("the testbed is unshaped")
    host = testbed.list_hosts("east")[0]
    addresses = [server.address.split(":") for server in testbed.list_processes("blockserver", "east")]

    def list_reachability():
        socket.setdefaulttimeout(0.5)
        return [socket.socket().connect_ex((address, int(port))) == 0 for address, port in addresses]

    testbed.faults.partition_network(host)
    assert testbed.run_function("east", list_reachability) == [False, False, True, True, True]
    testbed.faults.heal_network(host)
    assert testbed.run_function("east", list_reachability) == [True] * 5

    def send_data():
        socket.create_server((host, 9000)).accept()[0].sendall(bytes(4 * 10**6))

    def measure_transfer_time():
        connection = wait_until(lambda: (attempt := socket.socket()).connect_ex((host, 9000)) == 0 and attempt)
        start_time = time.monotonic()
        assert len(connection.makefile("rb").read()) == 4 * 10**6
        return time.monotonic() - start_time

    testbed.faults.slow_server(host, 0.1)
    sender = testbed.start_function(host, send_data)
    assert testbed.run_function("east", measure_transfer_time) > 0.7
    sender.wait_for_result()
    testbed.faults.restore_server(host)


@requires_hard_disks
def test_hard_disks_bound_the_page_cache_and_can_be_slowed_and_failed(start_testbed):
    testbed = start_testbed(HARD_DISK_TOPOLOGY)
    (host,), disk = testbed.list_hosts("east"), testbed.get_hard_disks()["server-east-0"]
    device = disk.mount_directory.stat().st_dev
    assert Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/queue/rotational").read_text() == "1\n"

    large_path, size = disk.mount_directory / "large", 3 * MEMORY_SIZE
    script = f"head -c {size} /dev/zero > {large_path} && sync {large_path} && cat {large_path} > /dev/null"
    initial_counters = disk.get_counters()
    testbed.run_command(host, ["sh", "-c", script], check=True)
    counters = disk.get_counters() - initial_counters
    assert counters.written_byte_count >= size
    assert counters.read_byte_count >= size - 2 * MEMORY_SIZE
    assert counters.busy_time >= (counters.written_byte_count + counters.read_byte_count) / 200e6

    path, content = disk.mount_directory / "small", os.urandom(4 * 10**6)
    path.write_bytes(content)
    disk.drop_page_cache()
    run_testbed_command(testbed, "fault", "slow-disk", host, "--fraction", "0.04")
    start_time = time.monotonic()
    assert path.read_bytes() == content
    assert time.monotonic() - start_time > len(content) / (0.04 * 200e6)
    run_testbed_command(testbed, "fault", "slow-disk", host, "--undo")

    run_testbed_command(testbed, "fault", "fail-disk", "server-east-0")
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        path.read_bytes()
    with pytest.raises(OSError), large_path.open("ab", buffering=0) as file:
        file.write(b"x")
        os.fsync(file.fileno())
    run_testbed_command(testbed, "fault", "fail-disk", "server-east-0", "--undo")
    assert path.read_bytes() == content

    testbed.wait_until_ready()
    testbed.archive_files([ArchiveFile("/data/a", size=5 * 10**6, cartridge="T1")])
    assert testbed.run_function("east", lambda: matches_content("/data/a", 0, costage.open("/data/a").read()))
    testbed.faults.erase_disk(host)
    assert disk.mount_directory.is_mount() and not any(disk.mount_directory.iterdir())


def list_leftovers(testbed, supervisor_pid, device_directories):
    mounts = [mount.mountpoint for mount in psutil.disk_partitions(all=True)]
    commands = [" ".join(process.info["cmdline"] or ()) for process in psutil.process_iter(["cmdline"])]
    cgroups = MemoryLimit("").directory.parent.glob(f"costage-{supervisor_pid}-*")
    # The sequence number changes when a loop device is detached.
    devices = [path for path, number in device_directories.items() if (path / "diskseq").read_text() == number]
    return [*(text for text in mounts + commands if f"{testbed.directory}/data/server-" in text), *cgroups, *devices]


@requires_hard_disks
def test_down_and_a_crash_release_the_hard_disks_and_keep_their_data(start_testbed):
    testbed = start_testbed(HARD_DISK_TOPOLOGY)
    path = testbed.get_hard_disks()["server-east-1"].mount_directory / "marker"
    path.write_text("kept")
    for is_crash in (True, False):
        assert path.read_text() == "kept"
        pid, device = testbed.get_status().supervisor_pid, path.stat().st_dev
        device_directory = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
        arguments = testbed, pid, {device_directory: (device_directory / "diskseq").read_text()}
        # A mount and two helpers for each disk, the cgroup and the loop device.
        assert len(list_leftovers(*arguments)) == 8
        if is_crash:
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda arguments=arguments: not list_leftovers(*arguments))
            testbed.stop()
            Testbed.start(testbed.directory)
        else:
            testbed.stop()
            assert list_leftovers(*arguments) == []
