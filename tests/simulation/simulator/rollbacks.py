"""The rollback of a whole site. The real `explain_unsafe_vote` decides when its etcd member votes again."""

from msgspec.structs import replace

from costage.store.etcd import voting
from tests.simulation.simulator.invariants import InvariantError


def attempt_vote(cluster):
    """Do what the launcher of the rolled-back member does."""
    etcd, site = cluster.etcd, cluster.etcd.non_voting_site
    other_sites = [
        other
        for other in cluster.broker_sites
        if other not in (site, cluster.destroyed_site) and cluster.network.are_connected(site, other)
    ]
    if not other_sites:
        return
    own = voting.MemberStatus(site, etcd.member_positions[site])
    others = [voting.MemberStatus(each, etcd.member_positions[each], True, is_confirmed=True) for each in other_sites]
    agents = [agent for agent in cluster.config.agents if agent.site in (site, *other_sites)]
    follower_positions = {agent: etcd.member_positions[agent.site] for agent in agents}
    if voting.explain_unsafe_vote(
        replace(cluster.config, etcd=cluster.config.brokers), own, others, follower_positions
    ):
        return
    if (sequence := max(member.position.sequence for member in [own, *others])) < len(etcd.deltas):
        raise InvariantError("lost commit", f"{site} and {other_sites} elect a leader that ends at delta {sequence}")
    etcd.non_voting_site = None
