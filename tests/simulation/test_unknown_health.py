"""What no agent has examined does not count as healthy."""

import pytest

from tests.simulation.scenarios import advance_until, get_agent, list_safe_sites, save_output
from tests.simulation.test_redundancy import erase_server


def cut_agent_off(cluster, site, servers):
    agent = get_agent(cluster, site)
    cluster.network.interceptors.append(lambda source, destination, *_: source is agent and destination in servers)


@pytest.mark.parametrize("cut_count", [2, 3])
def test_servers_that_their_own_agent_cannot_reach_are_repaired(create_cluster, cut_count):
    cluster = create_cluster(archive=3, east=3)
    output, servers = save_output(cluster), cluster.list_servers("east")
    cut_agent_off(cluster, "east", servers[:cut_count])
    for server in servers[:2]:
        erase_server(cluster, server)
    assert list_safe_sites(cluster, output) == ["archive"]
    advance_until(cluster, lambda: list_safe_sites(cluster, output) == ["archive", "east"])
    cluster.network.interceptors.clear()
    cluster.wait_for_convergence()


def test_restarted_agent_reports_pending_repairs_until_it_has_reached_its_servers(create_cluster):
    cluster = create_cluster(archive=3, east=3)
    save_output(cluster)
    agent, servers = get_agent(cluster, "east"), cluster.list_servers("east")
    for process in (agent, *servers):
        process.crash()
    cluster.start_process(agent)
    cluster.kernel.advance_time(4.0)
    context = cluster.find_leader().core.context
    assert context.agent_reports["east"].pending_repair_count
    for server in servers:
        cluster.start_process(server)
    advance_until(cluster, lambda: not context.agent_reports["east"].pending_repair_count)
