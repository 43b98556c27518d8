"""The log archive under random and directed faults."""

import pytest
from msgspec.structs import replace

from costage.protocol.block.log_archive import ArchiveListing
from costage.store.log_archive import planner
from costage.store.log_archive.selection import ChainSelector
from tests.simulation.simulator.invariants import InvariantError
from tests.simulation.simulator.log_archive import DELTA_SIZE, IMAGE_SIZE, ROUND_TRIP, SEEK_TIME, ArchiveCluster

SITES = "east", "west", "north", "south", "archive"


def start_cluster(site_count=3, server_count=4):
    cluster = ArchiveCluster(1, dict.fromkeys(SITES[:site_count], server_count))
    cluster.run_load(5)
    cluster.delays.clear()
    return cluster


def inject_fault(cluster):
    generator, controller = cluster.kernel.random, cluster.controller
    server, duration = generator.choice(list(cluster.servers.values())), generator.uniform(0, 8)
    site_servers = [each for each in cluster.servers.values() if each.site == server.site]
    match generator.choice(["crash", "site", "pause", "slow", "drain", "failover", "messages"]):
        case "crash" | "site" as name:
            for each in site_servers if name == "site" else [server]:
                each.crash()
                controller.call_later(duration, each.start)
        case "pause":
            server.is_paused = server.is_running
            controller.call_later(duration, server.resume)
        case "slow":
            server.sync_time = generator.uniform(0.1, 3)
            controller.call_later(duration, setattr, server, "sync_time", SEEK_TIME)
        case "drain":
            cluster.records[server.name] = replace(cluster.records[server.name], is_draining=generator.random() < 0.5)
        case "failover":
            cluster.leader.crash()
            cluster.leader.site = server.site
            cluster.leader.start()
        case "messages":
            cluster.network.error_rate = 0.1
            controller.call_later(duration, setattr, cluster.network, "error_rate", 0.0)


def run_random_faults(seed):
    sites = SITES[: 2 + seed % 4]
    cluster = ArchiveCluster(seed, {site: 1 + (seed + index * seed // 4) % 5 for index, site in enumerate(sites)})
    for step in range(300):
        cluster.run_load(0.1)
        cluster.check_recoveries(sites)
        if step % 8 == 7:
            inject_fault(cluster)
    cluster.run_load(35, awaited_fraction=0.1)
    cluster.leader.commit_change(True)
    cluster.kernel.advance_time(5)
    assert cluster.acknowledged_sequence == len(cluster.deltas)
    for site in sites:
        names = [name for name, server in cluster.servers.items() if server.site == site]
        assert len(cluster.list_holders(site)) == min(2, len(names))
        assert cluster.recover_sequence(silent_names=names) == len(cluster.deltas)


@pytest.mark.parametrize("seed", range(40))
def test_no_acknowledged_delta_is_lost_and_the_copies_converge(seed):
    run_random_faults(seed)


@pytest.mark.parametrize(
    ("owner", "name", "value"),
    [(planner, "OUTPUT_SITE_COUNT", 1), (ChainSelector, "list_awaited_servers", lambda selector: [])],
    ids=["one site", "no wait"],
)
def test_mutation_loses_an_acknowledged_delta(monkeypatch, owner, name, value):
    monkeypatch.setattr(owner, name, value)
    with pytest.raises(InvariantError, match="unarchived change"):
        for seed in range(10):
            run_random_faults(seed)


def test_awaited_delta_takes_one_round_trip_and_two_syncs():
    cluster = start_cluster(site_count=5)
    sync_count = sum(server.sync_count for server in cluster.servers.values())
    cluster.run_load(20, rate=5, awaited_fraction=1)
    assert max(cluster.delays) < ROUND_TRIP + SEEK_TIME
    background_count = 10 * 20 / planner.SYNC_INTERVAL
    assert sum(server.sync_count for server in cluster.servers.values()) - sync_count <= 2 * 100 + background_count


def test_deltas_that_nobody_awaits_share_a_sync():
    cluster = start_cluster()
    counts = {server: server.sync_count for server in cluster.servers.values()}
    cluster.run_load(20, rate=50, awaited_fraction=0)
    assert max(server.sync_count - count for server, count in counts.items()) <= 20 / planner.SYNC_INTERVAL + 5


@pytest.mark.parametrize("fault", ["crash", "pause", "slow"])
@pytest.mark.parametrize(("failed_count", "max_delay"), [(1, 0.4), (2, planner.OVERDUE_TIMEOUT + 0.6)])
def test_failed_holders_are_left_for_other_servers(fault, failed_count, max_delay):
    cluster = start_cluster(site_count=2)
    failed_names = cluster.list_holders("west")[:failed_count]
    for server in map(cluster.servers.get, failed_names):
        server.crash() if fault == "crash" else setattr(
            server, *{"pause": ("is_paused", 1), "slow": ("sync_time", 2)}[fault]
        )
    cluster.run_load(15)
    assert max(cluster.delays) < max_delay and len(cluster.delays) > 100
    assert len(set(cluster.list_holders("west")).difference(failed_names)) == 2


def test_new_leader_continues_the_copies_wherever_they_are():
    cluster = start_cluster()
    for name in ("east-0", "east-1"):
        cluster.records[name] = replace(cluster.records[name], is_draining=True)
    cluster.run_load(2)
    assert cluster.list_holders("east") == ["east-2", "east-3"]
    cluster.records.update({name: replace(record, is_draining=False) for name, record in cluster.records.items()})
    rewrite_count = cluster.rewrite_count
    cluster.leader.crash()
    cluster.leader.start()
    cluster.run_load(2)
    assert cluster.rewrite_count == rewrite_count and cluster.list_holders("east") == ["east-2", "east-3"]


def test_logs_are_bounded_and_their_rewrites_delay_no_reply():
    cluster = start_cluster()
    for _ in range(60):
        cluster.run_load(1)
        sizes = [sum(log.size for log in server.logs.values()) for server in cluster.servers.values()]
        assert max(sizes) < IMAGE_SIZE + planner.MIN_REWRITE_SIZE + 100 * DELTA_SIZE
    assert max(cluster.delays) < 0.4


@pytest.mark.parametrize("keeps_old_copy", [False, True])
def test_erased_or_old_disk_gets_a_whole_copy_again(keeps_old_copy):
    cluster = start_cluster(site_count=2, server_count=1)
    old_logs = (server := cluster.servers["west-0"]).logs
    cluster.run_load(2)
    server.logs = old_logs if keeps_old_copy else {}
    cluster.run_load(2)
    assert cluster.recover_sequence(silent_names=["east-0"]) >= cluster.acknowledged_sequence > len(cluster.deltas) - 20


@pytest.mark.parametrize("failed_sites", [["west"], ["east", "west"]])
def test_only_jobs_and_settings_are_acknowledged_without_a_second_site(failed_sites):
    cluster = start_cluster(site_count=2)
    cluster.kernel.advance_time(1)
    sequence = cluster.leader.planner.archived_sequence
    for server in cluster.servers.values():
        server.is_paused = server.site in failed_sites
    cluster.run_load(8)
    cluster.leader.commit_change(True)
    cluster.kernel.advance_time(1)
    assert cluster.leader.planner.stored_sequence == len(cluster.deltas)
    assert cluster.leader.planner.archived_sequence <= sequence + 10 and not cluster.delays[2:]


@pytest.mark.parametrize(
    ("silent_names", "erased_names", "is_waiting"),
    [
        (["east-0", "east-1"], [], False),
        (["east-0", "west-1"], [], True),
        (["east-0"], ["west-0", "west-1"], True),
        ([], ["east-0", "east-1", "west-0", "west-1"], False),
    ],
)
def test_recovery_needs_all_sites_but_one(silent_names, erased_names, is_waiting):
    assert (start_cluster(server_count=2).recover_sequence(silent_names, erased_names) is None) == is_waiting


def set_running(cluster, names, is_running):
    for server in map(cluster.servers.get, names):
        server.start() if is_running else server.crash()
    cluster.run_load(8)


@pytest.mark.parametrize("site_count", [1, 2, 3])
def test_recovery_does_not_await_a_dead_server_at_each_site_until_it_has_returned(site_count):
    cluster = start_cluster(site_count)
    dead_names = [f"{site}-0" for site in SITES[:site_count]]
    set_running(cluster, dead_names, False)
    assert cluster.recover_sequence(dead_names) >= cluster.acknowledged_sequence
    set_running(cluster, dead_names, True)
    assert cluster.recover_sequence(dead_names) is None and not cluster.statuses[-1].returning_names


def test_copy_from_before_the_return_of_excluded_servers_does_not_excuse_them():
    cluster = start_cluster(site_count=2, server_count=5)
    returning_names, old_holders, later_holders = (
        [f"{site}-{index}" for site in SITES[:2] for index in indexes] for indexes in ((3, 4), (0, 1), (2,))
    )
    set_running(cluster, returning_names, False)
    set_running(cluster, old_holders, False)
    set_running(cluster, returning_names, True)
    cluster.records.update({name: replace(cluster.records[name], is_draining=True) for name in later_holders})
    cluster.run_load(8)
    assert cluster.list_holders("east") == ["east-0", "east-1", "east-3", "east-4"]
    assert cluster.recover_sequence(returning_names) is None


def test_excluded_servers_acknowledge_nothing_until_another_has_stored_their_return():
    cluster = start_cluster(site_count=2, server_count=2)
    first_names, second_names = ["east-0", "west-0"], ["east-1", "west-1"]
    set_running(cluster, first_names, False)
    set_running(cluster, second_names, False)
    set_running(cluster, first_names, True)
    assert cluster.recover_sequence(first_names) >= cluster.acknowledged_sequence
    set_running(cluster, ["east-1"], True)
    assert cluster.acknowledged_sequence > len(cluster.deltas) - 20


def test_old_copy_counts_only_if_every_server_answers():
    cluster, west_names = start_cluster(site_count=2, server_count=2), ["west-0", "west-1"]
    assert cluster.recover_sequence(["east-0", "east-1"], old_names=west_names) is None
    assert cluster.recover_sequence(old_names=west_names) >= cluster.acknowledged_sequence


@pytest.mark.parametrize(
    ("silent_names", "piece_count", "is_waiting"),
    [("a", 0, False), ("ab", 0, False), ("ac", 0, True), ("a", 1, True), ("", 1, False), ("abcdef", 0, True)],
)
def test_empty_archive_counts_without_every_server_only_in_a_new_cluster(silent_names, piece_count, is_waiting):
    selector = ChainSelector(dict(zip("abcdef", "xxyyzz", strict=True)))
    for name in set("abcdef").difference(silent_names):
        selector.handle_listing(name, ArchiveListing([], False, piece_count, 0), [])
    assert selector.list_awaited_servers() == sorted(silent_names) * is_waiting
