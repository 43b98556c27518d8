"""An agent with a read lease answers inside its site, and never from a state that lacks an acknowledged change."""

import contextlib
import time

import pytest

import costage
from costage.model.errors import PathNotFoundError, UnavailableError
from costage.protocol.api.user_api import StatPath
from costage.testbed import LinkConditions, Server, Site, Topology, wait_until
from tests.output_load import find_leader_site

ROUND_TRIP = 0.05
SITES = "archive", "east", "west"


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, servers=(Server(count=2),)) for name in SITES)
    return Topology(sites, default_link=LinkConditions(round_trip=ROUND_TRIP))


def save_output(path):
    with costage.open(path, "wb") as file:
        file.write(b"result")


def is_lookup_local(path):
    client, started_at = costage.Client(), time.monotonic()
    assert client.stat(path).size == len(b"result")
    return time.monotonic() - started_at < ROUND_TRIP


def list_times_of_existence(path, ready_path):
    """Return the start of each lookup at this site that found `path`, until one does not."""
    session, start_times = costage.Client().session, []
    wait_until(lambda: is_lookup_local(path), 60)
    ready_path.touch()
    with contextlib.suppress(PathNotFoundError):
        while True:
            with contextlib.suppress(UnavailableError):
                started_at = time.monotonic()
                session.call(StatPath(path), site=session.site, timeout=1)
                start_times.append(started_at)
    return start_times


def remove_output(path, start_path):
    (client := costage.Client()).stat(path)
    start_path.with_suffix(".ready").touch()
    wait_until(start_path.exists, 60)
    client.remove_output(path)
    return time.monotonic()


def test_agent_that_loses_etcd_and_the_brokers_finds_no_output_after_its_acknowledged_removal(testbed, tmp_path):
    path, leader_site = "/outputs/demo/removed", find_leader_site(testbed)
    reader_site = next(site for site in SITES if site != leader_site)
    testbed.run_function(leader_site, save_output, path)
    removal = testbed.start_function(leader_site, remove_output, path, tmp_path / "removal")
    lookups = testbed.start_function(reader_site, list_times_of_existence, path, tmp_path / "lookups.ready")
    wait_until(lambda: len(list(tmp_path.glob("*.ready"))) == 2, 60)
    names = [process.name for role in ("etcd", "broker") for process in testbed.list_processes(role)]
    testbed.faults.partition_network([f"agent-{reader_site}"], names)
    (tmp_path / "removal").touch()
    acknowledged_at = removal.wait_for_result(60)
    testbed.faults.heal_network()
    assert max(lookups.wait_for_result(60)) < acknowledged_at
