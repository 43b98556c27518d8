"""Directed restores in the simulated cluster."""

import pytest
from msgspec.structs import replace

from costage.protocol.admin_api import SetDraining
from costage.protocol.user_api import RemoveOutput
from tests.simulation.scenarios import PATH, USER, advance_until, call_broker, list_safe_sites, save_output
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


def test_removed_output_stays_removed_although_one_site_has_lost_its_tombstones(create_cluster):
    cluster = create_cluster(archive=3, east=3, west=3)
    save_output(cluster)
    sequence = len(cluster.etcd.deltas)
    cluster.workload.start_action(lambda client, _: cluster.workload.remove_output(client, USER, PATH))
    cluster.wait_for_convergence()
    for server in cluster.list_servers("east"):
        server.replace_disk(server.create_disk())
    assert not check_restore(cluster, sequence, cluster.servers.keys() - {"east-0"})


def test_output_that_moved_to_late_servers_survives_the_tombstones_of_its_former_replicas(create_cluster):
    cluster = create_cluster(archive=4, east=4)
    former_generations = {each.generation for each in cluster.state.files.list_replicas(save_output(cluster).file_id)}
    sequence, names = len(cluster.etcd.deltas), ("archive-0", "archive-1", "east-0", "east-1")
    advance_until(cluster, lambda: not call_broker(cluster, SetDraining(names, True)))
    cluster.wait_for_convergence()
    assert former_generations.isdisjoint(each.generation for each in cluster.state.files.iterate_replicas())
    check_restore(cluster, sequence, names)


def test_output_that_is_restriped_and_removed_during_the_search_stays_removed(create_cluster):
    def restripe_and_remove(core, now):
        state = core.context.state
        for replica in state.files.list_replicas(state.outputs[PATH].file_id):
            core.context.apply(replace(replica, generation=state.next_generation))
        core.handle_request(now, USER, RemoveOutput(PATH))
        assert not state.outputs

    cluster = create_cluster(archive=3, east=3)
    sequence = len(cluster.etcd.deltas)
    save_output(cluster)
    early_names = [server.name for server in cluster.list_servers("east")]
    assert not check_restore(cluster, sequence, early_names, restripe_and_remove, {PATH})


def remove_output(cluster, path):
    cluster.workload.start_action(lambda client, _: cluster.workload.remove_output(client, USER, path))
    cluster.wait_for_convergence()


@pytest.mark.parametrize(("old_path", "new_path"), [(PATH, PATH), (PATH, f"{PATH}/a"), (f"{PATH}/a", PATH)])
def test_output_gets_its_name_although_no_tombstone_of_its_predecessor_remains(create_cluster, old_path, new_path):
    cluster = create_cluster(archive=3, east=3)
    save_output(cluster, path=old_path)
    sequence = len(cluster.etcd.deltas)
    remove_output(cluster, old_path)
    save_output(cluster, 5000, new_path)
    for server in cluster.list_servers():
        server.disk.tombstones = frozenset()
    assert check_restore(cluster, sequence, cluster.servers.keys()) == {new_path}


def test_replacement_gets_its_name_although_no_server_has_deleted_the_previous_version(create_cluster):
    cluster = create_cluster(archive=3, east=3)
    save_output(cluster)
    sequence, disks = len(cluster.etcd.deltas), {server: server.copy_disk() for server in cluster.list_servers()}
    save_output(cluster, 5000)
    cluster.wait_for_convergence()
    for server, disk in disks.items():
        server.disk.pieces.update(disk.pieces)
        server.disk.tombstones = frozenset()
    check_restore(cluster, sequence, cluster.servers.keys())
