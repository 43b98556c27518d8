"""Sites of multi-disk hosts: reboots, maintenance, drains, and the loss of a host for good."""

import pytest

from costage.model.records import Replica, ServerState
from costage.model.striping.domains import assess_protection
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.admin_api import GetClusterStatus, SetDraining, SetMaintenance
from tests.simulation.scenarios import (
    LOST_TIMEOUT,
    PATH,
    advance_until,
    call_broker,
    destroy_server,
    get_agent,
    list_safe_sites,
    read_file,
    save_output,
    start_read,
)


def list_host(cluster, site, index):
    return [server for server in cluster.list_servers(site) if server.config.host == f"{site}-host-{index}"]


def cache_files(cluster, count):
    for file in cluster.files[:count]:
        read_file(cluster, "east", file.path)
    cluster.kernel.advance_time(4.0)
    return cluster.files[:count]


def get_protection(cluster, file):
    replica = cluster.state.files.get_replica(file.file_id, "east")
    hosts = {server.name: server.host for server in cluster.config.servers}
    removed_names = {name for name, server in cluster.servers.items() if server.is_removed}
    return assess_protection(cluster.state.layouts[replica.layout_id], hosts, removed_names)


def drain_host(cluster, index):
    servers = list_host(cluster, "east", index)
    request = SetDraining(tuple(server.name for server in servers), True)
    advance_until(cluster, lambda: not call_broker(cluster, request), 200.0, 1.0)
    for server in servers:
        destroy_server(cluster, server)


def test_reads_and_saves_continue_with_a_host_down_at_both_sites(create_cluster):
    cluster = create_cluster(disks_per_host=4, archive=12, east=12)
    files = [*cache_files(cluster, 4), save_output(cluster)]
    replicas, read_count = list(cluster.state.files.iterate_replicas("east"))[:4], cluster.event_counts["tape read"]
    servers = list_host(cluster, "east", 0) + list_host(cluster, "archive", 1)
    for server in servers:
        server.crash()
    cluster.kernel.advance_time(4.0)
    files.append(save_output(cluster, path=f"{PATH}2"))
    assert {cluster.state.servers[server.name].state for server in servers} == {ServerState.UNREACHABLE}
    for _ in range(2):
        for file in files:
            read_file(cluster, "east", file.path)
        cluster.kernel.advance_time(2 * LOST_TIMEOUT)
    for server in servers:
        cluster.start_process(server)
    cluster.wait_for_convergence()
    assert list(cluster.state.files.iterate_replicas("east"))[:4] == replicas
    assert cluster.event_counts["tape read"] == read_count


@pytest.mark.parametrize("is_whole_site", [False, True])
def test_maintenance_moves_nothing_until_it_ends(create_cluster, is_whole_site):
    cluster = create_cluster(disks_per_host=2, archive=2, east=12, west=2)
    cache_files(cluster, 2)
    save_output(cluster)
    servers = cluster.list_servers("east") if is_whole_site else list_host(cluster, "east", 0)
    warnings = call_broker(cluster, SetMaintenance(tuple(server.name for server in servers), 4 * LOST_TIMEOUT))
    assert bool(warnings) == is_whole_site
    cluster.kernel.advance_time(1.0)
    layouts, changes = dict(cluster.state.layouts), []
    cluster.state.observers.append(lambda old, new: isinstance(new, Replica) and changes.append(new))
    for process in [cluster.find_leader(), *servers, *[get_agent(cluster, "east")] * is_whole_site]:
        process.crash()
    start_read(cluster, "west", cluster.files[0].path)
    cluster.kernel.advance_time(4.5 * LOST_TIMEOUT)
    assert (changes, cluster.state.layouts) == ([], layouts)
    advance_until(cluster, lambda: cluster.state.servers[servers[0].name].state is ServerState.LOST)


def test_files_are_restriped_narrower_after_a_host_is_lost_for_good(create_cluster, monkeypatch):
    monkeypatch.setattr("costage.broker.storage.migration.PERMANENT_LOSS_FACTOR", 3)
    cluster = create_cluster(disks_per_host=4, archive=2, east=12)
    (file,), output = cache_files(cluster, 1), save_output(cluster)
    for server in list_host(cluster, "east", 0):
        destroy_server(cluster, server)
    advance_until(cluster, lambda: get_protection(cluster, output) == (2, True))
    assert get_protection(cluster, file) == (0, False)
    advance_until(cluster, lambda: get_protection(cluster, file) == (2, True))
    cluster.wait_for_convergence()


def test_files_gain_a_second_parity_block_when_their_site_grows(create_cluster):
    cluster = create_cluster(archive=2, east=9)
    files = [*cache_files(cluster, 3), save_output(cluster), save_output(cluster, 0, f"{PATH}2")]
    cluster.add_server("east")
    advance_until(
        cluster, lambda: any(site.underprotected_count for site in call_broker(cluster, GetClusterStatus()).sites)
    )
    advance_until(cluster, lambda: all(get_protection(cluster, file) == (2, True) for file in files))
    cluster.wait_for_convergence()


def test_outputs_stay_at_a_site_whose_hosts_drain_in_turn(create_cluster):
    cluster = create_cluster(disks_per_host=4, archive=2, east=12, west=2)
    outputs = [save_output(cluster, path=f"{PATH}{index}") for index in range(3)]
    sites = [list_safe_sites(cluster, output) for output in outputs]
    for index in range(2):
        drain_host(cluster, index)
    assert [list_safe_sites(cluster, output) for output in outputs] == sites


@pytest.mark.parametrize("disks_per_host", [2, 4], ids=["spare host", "no spare host"])
def test_drain_of_a_full_cache_evicts_only_what_no_longer_fits(create_cluster, disks_per_host):
    cluster = create_cluster(16 * BLOCK_SIZE, disks_per_host, recall_window=1.0, archive=4, east=12)
    outputs = [save_output(cluster, path=f"{PATH}{index}") for index in range(6)]
    cached_files = [file for file in cache_files(cluster, 50) if "east" in list_safe_sites(cluster, file)]
    assert len(cached_files) < 50
    drain_host(cluster, 0)
    assert all("east" in list_safe_sites(cluster, output) for output in outputs)
    assert sum("east" in list_safe_sites(cluster, file) for file in cached_files) >= 0.7 * len(cached_files)


@pytest.mark.parametrize("indexes", [(0, 1), (3, 8), (6, 11)])
def test_reads_and_saves_continue_after_any_two_disks_are_destroyed(create_cluster, indexes):
    cluster = create_cluster(disks_per_host=2, archive=2, east=12)
    files, read_count = cache_files(cluster, 4), cluster.event_counts["tape read"]
    for server in [cluster.list_servers("east")[index] for index in indexes]:
        destroy_server(cluster, server)
    files.append(save_output(cluster))
    for _ in range(2):
        for file in files:
            read_file(cluster, "east", file.path)
        cluster.kernel.advance_time(2 * LOST_TIMEOUT)
    assert cluster.event_counts["tape read"] == read_count
