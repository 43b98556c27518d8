"""Exact replay, and the fault combinations that found bugs. Their seeds change with each change of a core."""

import os
import subprocess
import sys

import pytest

from costage.agent.storage.restripes import Restriper
from costage.agent.storage.surplus import MAX_STATE_AGE
from costage.model.identity import Identity
from costage.model.records import ReplicaState
from costage.mover.messages import SendSucceeded
from costage.protocol.api.admin_api import SetDraining
from costage.protocol.block.frames import PieceKey
from costage.store.log.writer import LEASE_DURATION
from tests.simulation.simulator.brokers import SERVICE, BrokerClient
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.cluster import Cluster
from tests.simulation.simulator.kernel import Task
from tests.simulation.simulator.movers import Mover
from tests.simulation.simulator.servers import BlockServer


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
    [
        "drain server_join",
        "drain server_join empty_disk",
        "drain corruption",
        "drain server_loss",
        "server_loss server_join",
        "power_loss drive_failure",
    ],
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
    Task(BrokerClient(cluster.find_leader()).call(SERVICE, SetDraining((data_server.name,), True)))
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


@pytest.mark.parametrize("event", ["restart", "lease end", "broker crash"])
def test_agent_deletes_surplus_blocks_only_while_its_state_is_current(event):
    cluster = Cluster(0, fault_names=["slow_server"])
    cluster.run()
    replica = next(item for item in cluster.state.files.iterate_replicas() if item.size)
    key = PieceKey(replica.content_id, replica.generation)
    agent = next(agent for agent in cluster.agents if agent.site == replica.site)
    cluster.add_server(replica.site)
    cluster.wait_for_convergence()
    server = next(server for server in cluster.list_servers(replica.site) if key not in server.disk.pieces)

    cluster.etcd.outage_count += 1
    if event == "restart":
        agent.crash()
    elif event == "broker crash":
        (leader := cluster.find_leader()).crash()
        cluster.start_process(leader)
        cluster.kernel.advance_time(MAX_STATE_AGE)
    else:
        # Until its lease ends, the broker confirms that the agent's state is current.
        cluster.kernel.advance_time(LEASE_DURATION + MAX_STATE_AGE)
    server.disk.pieces[key] = cluster.copies.list_pieces(replica.site, key)[0]
    server.crash()  # Its restart causes an audit at once.
    cluster.start_process(server)
    cluster.start_process(agent)
    cluster.kernel.advance_time(2 * cluster.config.upload_timeout)
    assert key in server.disk.pieces

    cluster.etcd.outage_count -= 1
    advance_until(
        cluster, lambda: (leader := cluster.find_leader()) and agent.site in leader.core.context.agent_reports
    )
    cluster.kernel.advance_time(2.0)
    assert key not in server.disk.pieces


def advance_until(cluster, predicate, interval=0.01):
    deadline = cluster.kernel.now + 60
    while not predicate():
        assert cluster.kernel.now < deadline
        cluster.kernel.advance_time(interval)


def create_cluster_with_output():
    """Return an idle cluster, and an output's replica at a site whose stripes span all of its 3 or more servers."""
    cluster = Cluster(0, is_idle=True)
    cluster.add_server("archive")
    cluster.wait_for_convergence()
    client = Client(cluster, "writer", "archive").start()
    task = Task(client.save_output(Identity("ada"), "/outputs/ada/scenario", 1))
    advance_until(cluster, lambda: task.is_done)
    cluster.wait_for_convergence()
    return cluster, cluster.state.files.get_replica(cluster.state.outputs["/outputs/ada/scenario"].file_id, "archive")


def get_server(cluster, replica, block_number):
    return cluster.servers[cluster.state.layouts[replica.layout_id].get_server(replica.content_id, block_number)]


def set_draining(cluster, server, is_draining=True):
    """Return the hazards of stopping `server`."""
    replies = []
    Task(BrokerClient(cluster.find_leader()).call(SERVICE, SetDraining((server.name,), is_draining)), replies.append)
    advance_until(cluster, lambda: replies)
    return replies[0]


def test_output_keeps_its_parity_after_a_drain_without_a_spare_server():
    cluster, replica = create_cluster_with_output()
    parity_server = get_server(cluster, replica, -1)
    advance_until(cluster, lambda: not set_draining(cluster, parity_server), 1.0)
    cluster.remove_process(parity_server)

    replica = cluster.state.files.get_replica(replica.file_id, replica.site)
    key = PieceKey(replica.content_id, replica.generation)
    del get_server(cluster, replica, 0).disk.pieces[key]
    assert cluster.copies.is_stored(replica.site, key)


def lose_two_servers_during_a_drain():
    """Return the cluster, a replica whose only remaining block is on the draining server, and that server."""
    cluster, replica = create_cluster_with_output()
    data_server, parity_server = (get_server(cluster, replica, number) for number in (0, -1))
    cluster.add_server(replica.site)
    cluster.wait_for_convergence()
    cluster.kernel.advance_time(5.0)
    spare_server = cluster.list_servers(replica.site)[-1]
    set_draining(cluster, parity_server)
    for server in (data_server, spare_server):
        cluster.remove_process(server)
        server.replace_disk(server.create_disk())
    advance_until(cluster, lambda: get_server(cluster, replica, -1) is spare_server)
    return cluster, replica, parity_server


@pytest.mark.parametrize("is_resumed", [False, True])
def test_block_on_a_former_server_saves_a_stripe_that_has_two_lost_servers(is_resumed):
    (cluster, replica, former_server), states = lose_two_servers_during_a_drain(), set()
    cluster.state.observers.append(lambda old, new: old == replica and states.add(new.state))
    set_draining(cluster, former_server, not is_resumed)
    cluster.wait_for_convergence()

    assert states == {ReplicaState.SEALED}
    assert not get_server(cluster, cluster.state.files.get_replica(replica.file_id, replica.site), 0).is_removed


def test_output_is_rebuilt_from_another_site_when_its_restripe_cannot_finish(monkeypatch):
    cluster, replica, _ = lose_two_servers_during_a_drain()
    monkeypatch.setattr(Restriper, "start_calls", lambda *arguments: None)
    cluster.wait_for_convergence()
    assert replica not in cluster.state.files.list_replicas(replica.file_id)


def test_surplus_block_is_deleted_from_a_piece_that_has_assigned_blocks():
    cluster, replica = create_cluster_with_output()
    key = PieceKey(replica.content_id, replica.generation)
    data_pieces, parity_pieces = (get_server(cluster, replica, number).disk.pieces for number in (0, -1))
    data_pieces[key] = data_pieces[key] | parity_pieces[key]
    cluster.wait_for_convergence()
    assert (list(data_pieces[key]), list(parity_pieces[key])) == ([0], [-1])


def test_repair_that_waits_for_a_crashed_server_is_repeated_from_another_site(monkeypatch):
    cluster, replica = create_cluster_with_output()
    key, copy_file, coordinators = PieceKey(replica.content_id, replica.generation), BlockServer._copy_file, []

    async def block_local_repair(server, request):
        if request.sources == [request.destination]:
            coordinators.append(server)
            await server.sleep(1000)
        return await copy_file(server, request)

    monkeypatch.setattr(BlockServer, "_copy_file", block_local_repair)
    data_server, parity_server = (get_server(cluster, replica, number) for number in (0, -1))
    del data_server.disk.pieces[key]
    data_server.crash()
    cluster.start_process(data_server)
    advance_until(cluster, lambda: coordinators)
    parity_server.crash()
    cluster.kernel.advance_time(4.0)
    assert key in data_server.disk.pieces


@pytest.mark.parametrize(
    ("outage_factor", "is_agent_down"), [(0.0, False), (3.0, False), (0.0, True)], ids=["restarted", "lost", "no agent"]
)
def test_mover_that_loses_its_disk_before_it_reports_a_sent_file_causes_no_second_read(
    monkeypatch, outage_factor, is_agent_down
):
    cluster, senders, read_paths = Cluster(0, is_idle=True), [], []
    cluster.wait_for_convergence()
    handle_event, read_file = Mover._handle_event, Mover._read_file

    def drop_first_success(mover, event):
        if isinstance(event, SendSucceeded) and not senders:
            senders.append(mover)
        else:
            handle_event(mover, event)

    def record_read(mover, entry, cause):
        read_paths.append(entry.file.path)
        return read_file(mover, entry, cause)

    monkeypatch.setattr(Mover, "_handle_event", drop_first_success)
    monkeypatch.setattr(Mover, "_read_file", record_read)
    cluster.tape_error_counts.clear()
    path = max(cluster.files, key=lambda file: file.size).path
    cluster.workload.start_action(lambda client, identity: client.read_file(identity, path))
    advance_until(cluster, lambda: senders)

    senders[0].crash()
    senders[0].replace_disk(senders[0].create_disk())
    cluster.kernel.advance_time(outage_factor * cluster.config.server_lost_timeout)
    cluster.start_process(senders[0])
    if is_agent_down:
        (site,) = {recall.site for recall in cluster.state.recalls.values()}
        (agent := next(each for each in cluster.agents if each.site == site)).crash()
        cluster.kernel.advance_time(0.6 * cluster.config.server_lost_timeout)
        cluster.start_process(agent)
    cluster.wait_for_convergence()
    assert read_paths == [path]


@pytest.mark.parametrize("seed", [3052, 3115])
def test_job_that_never_fits_ends_although_drained_servers_are_lost(seed):
    Cluster(seed).run()
