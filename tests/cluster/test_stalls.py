"""The cluster works beside slow disks and links and a wrong clock, and `admin status` names them meanwhile."""

import pytest

import costage
from benchmarks.stalls import probes
from benchmarks.stalls.faults import DAY, find_active_site
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from tests.cluster.test_health import wait_for_warnings
from tests.cluster.test_testbed_hosts import requires_hard_disks

pytestmark = requires_hard_disks
SIZE = 5 * 10**6


@pytest.fixture(scope="module")
def topology():
    return Topology(
        sites=(
            Site("archive", 0, (Server(1),)),
            Site("east", 2, (Server(1, hard_disk=True),)),
            Site("west", 2, (Server(1),)),
        ),
        tape=Tape(mount_time=0, seek_time=0, spool_capacity=10**9),
        default_link=LinkConditions(round_trip=0.004),
        server_lost_timeout=600,
        hard_disk_roles=("etcd", "agent", "mover"),
    )


def run_job(directory):
    options = {"site": "any", "workers": 1, "directory": directory}
    status = costage.Client().submit("/data/file", ["true"], **options).wait(60)
    return status.state, status.site


def test_saves_recalls_and_jobs_leave_stalled_disks(testbed, tmp_path):
    testbed.archive_files([ArchiveFile("/data/file", SIZE)])
    names, path = ["server-east-0", "agent-east", "mover-0"], "/outputs/demo/result"
    try:
        testbed.faults.slow_disk(names[0], 0)
        # The save starts before the stall is known.
        testbed.start_function("east", probes.save_output, path, SIZE).wait_for_result(60)
        assert set(testbed.run_function("west", lambda: costage.Client().stat(path).sites)) == {"archive", "west"}
        for name in names[1:]:
            testbed.faults.slow_disk(name, 0)
        wait_for_warnings(testbed, *(f"the disk of {name} is slow or stalled" for name in names))
        testbed.start_function("east", probes.verify_file, "/data/file", SIZE).wait_for_result(60)
        assert testbed.run_function("east", run_job, tmp_path) == ("completed", "west")
    finally:
        for name in names:
            testbed.faults.restore_disk_speed(name)
    testbed.run_function("east", probes.verify_file, path, SIZE)


def test_save_leaves_a_slow_link(testbed):
    """East's disk may still count as slow from the previous test. The replica must then move once it recovers."""
    path = "/outputs/demo/distant"
    # Otherwise the save may also leave the link by a connection that east forwards, and keep its replica at archive.
    testbed.faults.partition_network("server-east-0", "server-archive-0")
    testbed.faults.degrade_link("west", "archive", rate=5e4)
    try:
        testbed.start_function("west", probes.save_output, path, 4 * SIZE).wait_for_result(90)
        wait_for_warnings(testbed, "the path from west to the servers of archive is slow")
    finally:
        testbed.faults.restore_link("west", "archive")
        testbed.faults.heal_network()
    assert set(testbed.run_function("west", lambda: costage.Client().stat(path).sites)) == {"east", "west"}


def test_broker_leaves_a_slow_etcd_member_and_a_wrong_clock(testbed):
    slow_site = find_active_site(testbed)
    testbed.faults.slow_disk(f"etcd-{slow_site}", 0.05)
    wait_until(lambda: find_active_site(testbed) != slow_site, 60)
    wait_for_warnings(testbed, f"the disk of etcd-{slow_site} is slow or stalled")
    testbed.faults.restore_disk_speed(f"etcd-{slow_site}")
    skewed_site = find_active_site(testbed)
    testbed.faults.skew_clock(f"broker-{skewed_site}", 2 * DAY)
    wait_until(lambda: find_active_site(testbed) != skewed_site, 60)
    wait_for_warnings(testbed, f"the clock .*of broker-{skewed_site}")
    testbed.archive_files([ArchiveFile("/data/later", SIZE)])
    testbed.start_function("east", probes.verify_file, "/data/later", SIZE).wait_for_result(60)
    testbed.faults.restore_clock(f"broker-{skewed_site}")
    wait_for_warnings(testbed)
