"""Read leases under random and directed faults."""

import math

import pytest

from costage.protocol.api.read_lease_api import READ_LEASE_DURATION
from costage.protocol.api.store_api import Position
from costage.store.read_leases import holder, table
from costage.store.read_leases.holder import ReadLeaseHolder
from costage.store.read_leases.table import ReadLeaseTable
from tests.simulation.simulator.invariants import InvariantError
from tests.simulation.simulator.read_leases import ONE_WAY_TIME, SITES, LeaseCluster

PATHS = WATCHED_PATH, SIBLING_PATH, OTHER_PATH = "/outputs/ada/1/a", "/outputs/ada/2/a", "/outputs/bob/1/a"


def cut_links(cluster, links, duration):
    cluster.network.blocked_links.update(links)
    cluster.controller.call_later(duration, cluster.network.blocked_links.subtract, links)


def isolate_site(cluster, site, duration):
    others = [other for other in SITES if other != site]
    cut_links(cluster, [link for other in others for link in ((site, other), (other, site))], duration)


def inject_fault(cluster):
    generator, controller, leader = cluster.kernel.random, cluster.controller, cluster.leader
    process, duration = generator.choice([*cluster.agents, *cluster.brokers]), generator.uniform(0, 5)
    match generator.choice(["crash", "pause", "isolate", "link", "lag", "messages", "resign", "loss"]):
        case "crash":
            process.crash()
            controller.call_later(generator.choice([0, duration]), process.start)
        case "pause":
            process.is_paused = process.is_running
            controller.call_later(duration, process.resume)
        case "isolate":
            isolate_site(cluster, process.site, duration)
        case "link":
            cut_links(cluster, [tuple(generator.sample(SITES, 2))], duration)
        case "lag":
            process.watch_lag = generator.choice([0.1, 0.2, 0.5, 3])
            controller.call_later(duration, setattr, process, "watch_lag", 0.0)
        case "messages":
            cluster.network.error_rate = 0.2
            controller.call_later(duration, setattr, cluster.network, "error_rate", 0.0)
        case "resign" if leader and leader.is_responsive and leader.epoch and leader.reaches_etcd:
            isolate_site(cluster, generator.choice([site for site in SITES if site != leader.site]), duration)
            leader.end_term()
            cluster.leader, cluster.heartbeat_count = None, cluster.heartbeat_count + 1
        case "loss" if leader:
            isolate_site(cluster, leader.site, duration)
            cluster.lose_control_state()


def run_random_faults(seed):
    cluster = LeaseCluster(seed)
    for _ in range(10):
        cluster.run_load(cluster.kernel.random.uniform(1, 7), PATHS, PATHS)
        inject_fault(cluster)
    return cluster


@pytest.mark.parametrize("seed", range(12))
def test_no_lookup_is_older_than_an_acknowledgement_or_than_an_earlier_lookup(seed):
    cluster = run_random_faults(seed)
    assert sum(cluster.lookup_counts[site, True] for site in SITES) > 200
    assert sum(map(len, cluster.save_delays.values())) > 50


def patch_arguments(owner, name, change_arguments):
    method = getattr(owner, name)
    return owner, name, lambda self, *arguments: method(self, *change_arguments(*arguments))


MUTATIONS = {
    "reply does not wait": (ReadLeaseTable, "get_visible_time", lambda *_: -math.inf),
    "lookup does not wait": (ReadLeaseHolder, "find_invisible_changes", lambda *_: None),
    "new leader does not wait": patch_arguments(ReadLeaseTable, "__init__", lambda head, time: (head, -math.inf)),
    "lease outlasts heartbeat": patch_arguments(
        ReadLeaseTable, "renew_lease", lambda now, _, request: (now, now, request)
    ),
    "lease starts at its receipt": patch_arguments(
        ReadLeaseHolder, "handle_reply", lambda now, _, *rest: (now, now, *rest)
    ),
    "lease requires no delta": (
        table,
        "ReadLease",
        lambda duration, required, visible, build=table.ReadLease: build(duration, Position(required.epoch), visible),
    ),
    "change is visible too early": (holder, "CLOCK_RATE_MARGIN", 0.3),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_gives_a_stale_lookup(monkeypatch, name):
    monkeypatch.setattr(*MUTATIONS[name])
    with pytest.raises(InvariantError, match="stale lookup"):
        for seed in range(40):
            run_random_faults(seed)


def start_cluster():
    """Return the cluster, and an agent at another site than the leader's."""
    cluster = LeaseCluster(1)
    cluster.run_load(3, [], [WATCHED_PATH])
    cluster.lookup_counts.clear()
    return cluster, next(agent for agent in cluster.agents if agent.site != cluster.leader.site)


def list_delays(cluster, path, min_delay=0.0):
    return [(started_at, delay) for started_at, delay in cluster.save_delays[path] if delay > min_delay]


def test_saves_of_other_names_keep_every_lookup_inside_its_site_and_take_no_further_round_trip():
    cluster, _ = start_cluster()
    cluster.run_load(10, [SIBLING_PATH, OTHER_PATH], [WATCHED_PATH])
    assert set(cluster.lookup_counts) == {(site, True) for site in SITES}
    assert cluster.save_delays[OTHER_PATH] and not list_delays(cluster, OTHER_PATH)
    assert cluster.save_delays[SIBLING_PATH] and not list_delays(cluster, SIBLING_PATH, ONE_WAY_TIME)


@pytest.mark.parametrize("watch_lag", [0.3, 0.6, 3, None], ids=lambda lag: f"lag {lag}" if lag else "cut off")
def test_failed_site_delays_watched_saves_by_one_lease_once_and_gets_a_lease_after_its_recovery(watch_lag):
    cluster, agent = start_cluster()
    if watch_lag:
        agent.watch_lag = watch_lag
    else:
        isolate_site(cluster, agent.site, 20)
    cluster.run_load(20, PATHS, [WATCHED_PATH])
    delays = list_delays(cluster, WATCHED_PATH, ONE_WAY_TIME) + list_delays(cluster, SIBLING_PATH, ONE_WAY_TIME)
    assert max(started_at + delay for started_at, delay in delays) - min(delays)[0] < READ_LEASE_DURATION + 0.25
    assert max(delay for _, delay in delays) <= READ_LEASE_DURATION
    assert not list_delays(cluster, OTHER_PATH)
    agent.watch_lag = 0.0
    cluster.run_load(table.MIN_SUSPENSION_TIME + 1, [OTHER_PATH], [WATCHED_PATH])
    cluster.lookup_counts.clear()
    cluster.run_load(1, [OTHER_PATH], [WATCHED_PATH])
    assert cluster.lookup_counts[agent.site, True] and not cluster.lookup_counts[agent.site, False]


def test_agent_without_lookups_sends_no_requests():
    cluster, agent = start_cluster()
    cluster.kernel.advance_time(holder.WATCH_TIME + 3 * READ_LEASE_DURATION)
    cluster.save_output(WATCHED_PATH)
    cluster.kernel.advance_time(1)
    assert agent.versions[WATCHED_PATH] and agent.holder.get_renewal_time(agent.get_time()) == math.inf
