"""The steps of directed scenarios in an idle simulated cluster."""

from costage.model.identity import Identity
from costage.model.records import ReplicaState
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.block.frames import PieceKey
from tests.simulation.simulator.brokers import SERVICE
from tests.simulation.simulator.clients import Client
from tests.simulation.simulator.kernel import Task

LOST_TIMEOUT = 10.0
RECALL_WINDOW = 300.0
FILE_SIZE = 3 * BLOCK_SIZE
USER = Identity("ada")
PATH = "/outputs/ada/result"


def advance_until(cluster, predicate, timeout=6 * LOST_TIMEOUT, interval=0.25):
    deadline = cluster.kernel.now + timeout
    while not predicate():
        assert cluster.kernel.now < deadline, list(cluster.state.files.iterate_replicas())
        cluster.kernel.advance_time(interval)


def start_read(cluster, site, path):
    return Task(Client(cluster, "reader", site).start().read_file(USER, path))


def read_file(cluster, site, path):
    task = start_read(cluster, site, path)
    advance_until(cluster, lambda: task.is_done)


def save_output(cluster, size=FILE_SIZE, path=PATH):
    task = Task(Client(cluster, "writer", "east").start().save_output(USER, path, size))
    advance_until(cluster, lambda: task.is_done)
    cluster.kernel.advance_time(4.0)
    return cluster.state.outputs[path]


def call_broker(cluster, request):
    leader = cluster.find_leader()
    return leader.core.handle_request(leader.get_leader_time(), SERVICE, request)


def list_safe_sites(cluster, file):
    """Return the sites whose sealed replica is whole on working disks."""
    return [
        replica.site
        for replica in cluster.state.files.list_replicas(file.file_id)
        if replica.state is ReplicaState.SEALED
        and cluster.copies.is_stored(
            replica.site,
            PieceKey(replica.content_id, replica.generation),
            lambda server: server.is_running and not server.is_retired,
        )
    ]


def get_agent(cluster, site):
    return next(agent for agent in cluster.agents if agent.site == site)


def destroy_server(cluster, server):
    cluster.remove_process(server)
    server.replace_disk(server.create_disk())
