"""Directed restores in the simulated cluster."""

from tests.simulation.scenarios import PATH, USER, advance_until, list_safe_sites, save_output
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.kernel import Task
from tests.simulation.simulator.restores import check_restore


def test_output_gets_its_name_when_a_late_server_shows_that_the_previous_version_was_replaced(create_cluster):
    cluster = create_cluster(archive=3, east=3, west=3)
    (site,) = set(cluster.broker_sites) - set(list_safe_sites(cluster, save_output(cluster)))
    sequence = len(cluster.etcd.deltas)
    task = Task(Client(cluster, "writer", site).start().save_output(USER, PATH, 5000))
    advance_until(cluster, lambda: task.is_done)
    cluster.wait_for_convergence()
    check_restore(cluster, sequence, [server.name for server in cluster.list_servers(site)])
