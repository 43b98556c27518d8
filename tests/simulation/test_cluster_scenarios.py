"""Exact replay, and the fault combinations that found bugs. Their seeds change with each change of a core."""

import os
import subprocess
import sys

import pytest

from costage.model.records import ReplicaState
from costage.protocol.admin_api import SetDraining
from costage.protocol.block import PieceKey
from tests.simulation.simulator.brokers import SERVICE
from tests.simulation.simulator.cluster import Cluster
from tests.simulation.simulator.kernel import Task


@pytest.mark.parametrize("seed", [1, 2])
def test_seed_replays_exactly_under_any_hash_seed(seed, pytestconfig):
    command = [sys.executable, "-m", "tests.simulation.simulator", str(seed)]
    first, second = (
        subprocess.check_output(command, cwd=pytestconfig.rootpath, env=os.environ | {"PYTHONHASHSEED": hash_seed})
        for hash_seed in ("1", "2")
    )
    assert first.splitlines() == second.splitlines()
    assert first.decode().endswith(f"digest {Cluster(seed).run()}\n")


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(
    "fault_names",
    ["drain server_join", "drain server_join empty_disk", "server_loss server_join", "power_loss drive_failure"],
)
def test_fault_combination(fault_names, seed):
    Cluster(seed, fault_names=fault_names.split()).run()


def test_rebuild_reads_from_the_draining_server_when_parity_fails():
    cluster = Cluster(0, fault_names=["slow_server"])
    cluster.run()
    state = cluster.state
    replica = next(
        item for item in state.files.iterate_replicas() if item.size and state.layouts[item.layout_id].parity_count
    )
    key, layout = PieceKey(replica.content_id, replica.generation), state.layouts[replica.layout_id]
    data_server, parity_server = (cluster.servers[layout.get_server(key.content_id, number)] for number in (0, -1))
    cluster.add_server(replica.site)
    cluster.wait_for_convergence()
    transitions = []
    state.observers.append(lambda old, new: old == replica and transitions.append(new.state))

    del parity_server.disk.pieces[key]
    Task(cluster.find_leader().handle_request(SERVICE, SetDraining((data_server.name,), True)))
    cluster.wait_for_convergence()

    assert state.layouts[replica.layout_id].get_server(key.content_id, 0) != data_server.name
    assert key not in data_server.disk.pieces
    assert ReplicaState.DAMAGED not in transitions


@pytest.mark.parametrize("outage_factor", [0.0, 3.0], ids=["restarted", "lost"])
def test_empty_output_is_rebuilt_at_a_site_that_returns_with_empty_disks(outage_factor):
    cluster = Cluster(0, fault_names=["slow_server"])
    cluster.run()
    owner = next(iter(cluster.state.outputs.values())).owner
    path = f"/outputs/{owner}/empty"
    cluster.workload.start_action(lambda client, identity: client.save_output(identity, path, 0), owner)
    cluster.wait_for_convergence()
    file_id = cluster.state.outputs[path].file_id
    servers = cluster.list_servers(cluster.state.files.list_replicas(file_id)[0].site)

    for server in servers:
        server.crash()
        server.replace_disk(server.create_disk())
    cluster.kernel.advance_time(outage_factor * cluster.config.server_lost_timeout)
    for server in servers:
        cluster.start_process(server)
    cluster.wait_for_convergence()

    sealed = [replica for replica in cluster.state.files.list_replicas(file_id) if replica.state is ReplicaState.SEALED]
    assert len(sealed) >= 2
    for replica in sealed:
        assert cluster.copies.list_pieces(replica.site, PieceKey(replica.content_id, replica.generation))


def test_restarted_agent_deletes_surplus_pieces_only_after_it_has_caught_up():
    cluster = Cluster(0, fault_names=["slow_server"])
    cluster.run()
    replica = next(item for item in cluster.state.files.iterate_replicas() if item.size)
    key = PieceKey(replica.content_id, replica.generation)
    agent = next(agent for agent in cluster.agents if agent.site == replica.site)
    cluster.add_server(replica.site)
    cluster.wait_for_convergence()
    server = next(server for server in cluster.list_servers(replica.site) if key not in server.disk.pieces)

    agent.crash()
    server.disk.pieces[key] = cluster.copies.list_pieces(replica.site, key)[0]
    cluster.etcd.outage_count += 1
    cluster.start_process(agent)
    cluster.kernel.advance_time(10.0)
    assert key in server.disk.pieces

    cluster.etcd.outage_count -= 1
    cluster.kernel.advance_time(2.0)
    assert key not in server.disk.pieces
