"""Redundancy returns on real block servers: after failed disks, from scattered blocks, and without an agent."""

import itertools
import json
from pathlib import Path

import pytest

import costage
from costage.client.session import Session
from costage.model.striping.health import build_holding, is_recoverable
from costage.protocol.api.user_api import LocateFiles
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content

SITES = ("archive", "east", "west")
SIZE = 6 * 2**20


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, servers=(Server(count=count),)) for name, count in zip(SITES, (4, 5, 4), strict=True))
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1), server_lost_timeout=3.0)


def save_output(path):
    with costage.open(path, "wb") as file:
        file.write(generate_content(path, 0, SIZE))


def check_content(path):
    with costage.open(path, timeout=30) as file:
        assert file.read() == generate_content(path, 0, SIZE)


def locate_file(path):
    """Return the content id and the layouts of the readable replicas."""
    reply = Session().call(LocateFiles([path], site="east", should_stage=False))
    location = reply.files[0].location
    return location.content_id, [reply.cluster_map.layouts[replica.layout_id] for replica in location.replicas]


def wait_for_replicas_without(path, server_names):
    def count_replicas():
        return sum(set(server_names).isdisjoint(layout.servers) for layout in locate_file(path)[1])

    wait_until(lambda: count_replicas() >= 2, interval=0.3)


def count_pieces(testbed, site, content_id):
    directories = [each.data_directory for each in testbed.list_processes(role="blockserver", site=site)]
    return sum(any(Path(directory, "pieces").glob(f"{content_id:016x}-*")) for directory in directories)


def list_warnings(testbed):
    return json.loads(testbed.run_command("west", ["costage", "admin", "status", "--json"], check=False).stdout)[
        "warnings"
    ]


def test_outputs_and_recalls_leave_disks_that_fail_under_live_servers(testbed):
    path = "/outputs/demo/failed-disks"
    testbed.archive_files([ArchiveFile("/data/cold", SIZE)])
    testbed.run_function("east", save_output, path)
    assert testbed.run_function("east", lambda: costage.Client().stat(path)).failure_margin == 3
    names = [each.name for each in testbed.list_processes(role="blockserver", site="east")][:2]
    for name in names:
        testbed.faults.fill_disk(name)
        testbed.faults.corrupt_disk(name)
    testbed.run_function("east", check_content, "/data/cold")
    testbed.run_function("east", wait_for_replicas_without, path, names)
    warnings = list_warnings(testbed)
    assert all(any(f"the disk of {name}" in warning for warning in warnings) for name in names)
    for name in names:
        testbed.faults.free_disk(name)
    wait_until(lambda: not list_warnings(testbed), interval=0.5)


def test_output_is_rebuilt_from_two_damaged_replicas_of_different_widths(testbed):
    path = "/outputs/demo/scattered"
    testbed.run_function("east", save_output, path)
    content_id, layouts = testbed.run_function("east", locate_file, path)
    wait_until(lambda: all(count_pieces(testbed, each.site, content_id) == len(each.servers) for each in layouts))

    def list_holdings(names):
        return [build_holding(layout, content_id, SIZE, names) for layout in layouts]

    pairs = itertools.product(*(itertools.combinations(layout.servers, 2) for layout in layouts))
    candidates = [
        names
        for names in (first + second for first, second in pairs)
        if is_recoverable(SIZE, list_holdings(names))
        and not any(layout.is_readable(content_id, SIZE, set(names)) for layout in layouts)
    ]
    # The more data blocks both sites lack, the longer the chains of reconstructions.
    names = max(
        candidates,
        key=lambda names: sum(number >= 0 for number in set.intersection(*(each[1] for each in list_holdings(names)))),
    )
    for name in names:
        testbed.faults.kill_process(name)
    testbed.run_function("east", wait_for_replicas_without, path, names)
    testbed.run_function("west", check_content, path)
    for name in names:
        testbed.faults.restart_process(name)
    testbed.wait_until_ready()


def test_site_that_returns_with_empty_disks_and_no_agent_is_repaired(testbed):
    path = "/outputs/demo/no-agent"
    testbed.run_function("east", save_output, path)
    content_id, layouts = testbed.run_function("east", locate_file, path)
    testbed.faults.destroy_site("east")
    for process in testbed.list_processes(role="blockserver", site="east"):
        testbed.faults.restart_process(process.name)
    wait_until(lambda: sum(count_pieces(testbed, site, content_id) >= 4 for site in SITES) >= 2, interval=0.3)
    (other_site,) = {layout.site for layout in layouts} - {"east"}
    for process in testbed.list_processes(role="blockserver", site=other_site):
        testbed.faults.kill_process(process.name)
    testbed.run_function("west", check_content, path)
