"""An etcd member with a damaged record is replaced, and none of its answers is believed."""

import asyncio
import os
import re
from pathlib import Path

import psutil
import pytest

from costage.store.codec import LEADER_FORMAT_VERSION, encode_value
from costage.store.etcd.client import connect_etcd
from costage.testbed import Server, Site, Tape, Topology, wait_until
from tests.output_load import check_outputs, find_leader_site, get_log_status, save_outputs, wait_for_etcd_member
from tests.programs import pause_processes

SITES = ("archive", "east", "west")


@pytest.fixture(scope="module")
def topology():
    return Topology(sites=tuple(Site(name, servers=(Server(count=1),)) for name in SITES), tape=Tape(drives=1))


def find_monitor(etcd_pid):
    children = psutil.Process(etcd_pid).children(recursive=True)
    return next((child for child in children if child.cmdline()[3:4] == ["costage.store.etcd.member_check"]), None)


@pytest.mark.parametrize("is_running", [False, True])
def test_member_with_a_flipped_bit_is_replaced(testbed, is_running):
    process, key = testbed.get_process("etcd-west"), b"/costage/log/leader"
    directory = Path(process.data_directory)
    backend_path, replacement_count = directory / "member/snap/db", len(list(directory.glob("replaced-*")))
    pattern = re.compile(re.escape(key) + rb".{6,12}?\x2a." + bytes([LEADER_FORMAT_VERSION]), re.DOTALL)
    wait_until(lambda: pattern.search(backend_path.read_bytes()))
    if is_running:
        monitor = wait_until(lambda: find_monitor(process.pid))
        monitor.kill()
    else:
        testbed.faults.kill_process("etcd-west")
    # A commit between the read and the write would move the record to another page.
    with pause_processes(testbed, [process] * is_running), backend_path.open("r+b") as file:
        # A running member has the keys in memory, so the bit is in the value there.
        for match in pattern.finditer(file.read()):
            offset = match.end() + 5 if is_running else match.start() + 1
            os.pwrite(file.fileno(), bytes([match.string[offset] ^ 1]), offset)
    paths = [f"/outputs/demo/{is_running}/{index}" for index in range(2)]
    if is_running:
        testbed.run_function("east", save_outputs, paths[:1])
        testbed.run_function("west", check_outputs, paths[:1])
        wait_until(lambda: not psutil.pid_exists(process.pid), timeout=150)
    testbed.faults.restart_process("etcd-west")
    wait_for_etcd_member(testbed, "west")
    assert len(list(directory.glob("replaced-*"))) > replacement_count
    testbed.run_function("east", save_outputs, paths[1:])
    testbed.run_function("west", check_outputs, paths[1:])
    assert not [site for site in SITES[:2] if any(directory.with_name(f"etcd-{site}").glob("replaced-*"))]


def test_member_with_a_damaged_revision_is_not_believed_without_its_monitor(testbed):
    """As in an external cluster. The member refuses the next leader's claim, and then all of its deltas."""
    leader_site = find_leader_site(testbed)
    healthy_site, damaged_site = (site for site in SITES if site != leader_site)
    process, paths = testbed.get_process(f"etcd-{damaged_site}"), ["/outputs/demo/revision/1"]
    leader = encode_value(get_log_status(testbed, healthy_site).leader, LEADER_FORMAT_VERSION)
    pattern = re.compile(rb"\x18(.).?\x20.\x2a." + re.escape(leader), re.DOTALL)
    backend_path = Path(process.data_directory, "member/snap/db")
    wait_until(lambda: pattern.search(backend_path.read_bytes()))
    (monitor := wait_until(lambda: find_monitor(process.pid))).suspend()
    try:
        with pause_processes(testbed, [process]), backend_path.open("r+b") as file:
            for match in pattern.finditer(file.read()):
                os.pwrite(file.fileno(), bytes([match[1][0] ^ 1]), match.start(1))
        testbed.faults.kill_process(f"broker-{leader_site}")
        testbed.run_function(healthy_site, save_outputs, paths)
        testbed.run_function(damaged_site, check_outputs, paths)
        statuses = [get_log_status(testbed, site) for site in (healthy_site, damaged_site)]
        assert not statuses[1].head.precedes(statuses[0].head)
        assert statuses[0].leader == statuses[1].leader or statuses[0].leader.epoch < statuses[1].leader.epoch
    finally:
        monitor.resume()
    wait_until(lambda: not psutil.pid_exists(process.pid), timeout=150)
    for name in (process.name, f"broker-{leader_site}"):
        testbed.faults.restart_process(name)
    wait_for_etcd_member(testbed, damaged_site)


def test_member_that_restarts_under_a_quota_alarm_serves(testbed):
    config = testbed.config

    async def change_alarm(action):
        async with connect_etcd(config, "east") as etcd:
            await etcd.call("maintenance/alarm", {"action": action, "memberID": "1", "alarm": "NOSPACE"}, dict, 30)

    testbed.run_function("east", lambda: asyncio.run(change_alarm("ACTIVATE")))
    testbed.faults.kill_process("etcd-west")
    testbed.faults.restart_process("etcd-west")
    wait_for_etcd_member(testbed, "west")
    testbed.run_function("east", lambda: asyncio.run(change_alarm("DEACTIVATE")))
    testbed.run_function("west", save_outputs, ["/outputs/demo/alarm/0"])
