"""What must become true once the faults have stopped."""

from collections import Counter

from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import ReplicaState, ServerState, UploadState
from costage.model.striping.geometry import get_stored_size
from costage.protocol.api.admin_api import GetClusterStatus
from costage.protocol.block.frames import PieceKey
from tests.simulation.simulator.brokers import SERVICE
from tests.simulation.simulator.invariants import InvariantError

_STATES_BY_DISK_FAILURE = {None: ServerState.UP, "ENOSPC": ServerState.FAILED, "EIO": ServerState.LOST}


def find_divergence(cluster):
    """Return the error for the first condition that does not hold yet, or None."""
    for iterate_problems in (_iterate_unfinished_work, _iterate_replica_problems, _iterate_leaks):
        for invariant, subject in iterate_problems(cluster):
            return InvariantError(invariant, str(subject))
    return None


def _iterate_unfinished_work(cluster):
    state = cluster.state
    if not cluster.find_leader():
        yield "no leader", cluster.etcd.epoch
    for name, server in cluster.servers.items():
        record = state.servers.get(name)
        expected_state = ServerState.LOST if server.is_removed else _STATES_BY_DISK_FAILURE[server.disk_failure]
        if (record.state if record else ServerState.LOST) is not expected_state:
            yield "wrong server state", record or name
    yield from (("unfinished recall", recall) for recall in state.recalls.values())
    yield from (
        ("unfinished restripe", restripe)
        for restripe in state.restripes.values()
        if restripe.replica.site != cluster.destroyed_site
    )
    yield from (("unfinished job", status) for status in state.job_statuses.values() if not status.state.is_final)
    yield from (("unfinished archiving", each) for each in state.tape_requests.values() if not each.state.is_final)
    yield from (("leaked booking", plan) for plan in state.job_plans.values())
    for client in [*cluster.workload.clients, *cluster.reservations.worker_groups.values()]:
        if client.is_running:
            yield "blocked client", client.name
    yield from (("open upload", upload) for upload in state.uploads.values() if upload.state is UploadState.OPEN)


def _iterate_replica_problems(cluster):
    state = cluster.state
    for output in state.outputs.values():
        if len(cluster.durability.list_sealed_sites(output, lambda server: not server.is_retired)) != OUTPUT_SITE_COUNT:
            yield "unrepaired output", (output.path, state.files.list_replicas(output.file_id))
    output_ids = {output.file_id for output in state.outputs.values()}
    for replica in state.files.iterate_replicas():
        if replica.site == cluster.destroyed_site:
            continue
        is_named = replica.file_id in output_ids or cluster.catalog.get_files([replica.file_id])
        if replica.state is ReplicaState.DELETING or not is_named:
            yield "leaked replica", replica
        elif replica.state is ReplicaState.SEALED:
            yield from _iterate_missing_blocks(cluster, replica)
        elif all(other.state is not ReplicaState.SEALED for other in state.files.list_replicas(replica.file_id)):
            # If blocks are lost, it stays until a reader needs the file or an eviction needs the space.
            if cluster.copies.is_scattered(replica.file_id):
                yield "uncombined blocks", state.files.list_replicas(replica.file_id)
        elif not (replica.is_damaged and _is_stranded(cluster, replica)):
            yield "unfinished fill", replica


def _is_stranded(cluster, replica):
    """Return whether too many of the replica's servers are gone for a repair in place."""
    layout = cluster.state.layouts[replica.layout_id]
    names = {name for name in layout.servers if cluster.servers[name].is_retired}
    if not replica.size:
        return names.issuperset(layout.get_row(replica.content_id, 0))
    return not layout.is_readable(replica.content_id, replica.size, names)


def _iterate_missing_blocks(cluster, replica):
    key, layout = PieceKey(replica.content_id, replica.generation), cluster.state.layouts[replica.layout_id]
    if not cluster.copies.is_stored(replica.site, key):
        yield "undetected loss", replica
    for name, numbers in layout.map_pieces(replica.content_id, replica.size).items():
        server = cluster.servers[name]
        piece = server.disk.pieces.get(key)
        is_incomplete = piece is None or any(number not in piece or piece[number].corruption for number in numbers)
        if is_incomplete and not server.is_retired:
            yield "unrepaired piece", (name, key, replica)


def _iterate_leaks(cluster):
    state, used_sizes, assigned_pieces = cluster.state, Counter(), set()
    for replica in [*state.files.iterate_replicas(), *(restripe.replica for restripe in state.restripes.values())]:
        key, layout = PieceKey(replica.content_id, replica.generation), state.layouts[replica.layout_id]
        pieces = layout.map_blocks(replica.content_id, replica.size)
        for name, numbers in pieces.items():
            assigned_pieces.add((name, key))
            used_sizes[replica.site] += sum(get_stored_size(layout.get_block_length(replica.size, n)) for n in numbers)
        # The pieces on a replica's former servers stay until it is whole.
        is_whole = replica.state is ReplicaState.SEALED and not any(cluster.servers[name].is_retired for name in pieces)
        if not (is_whole and replica.size):
            assigned_pieces.update((server.name, key) for server in cluster.list_servers(replica.site))
        for name, numbers in pieces.items() if is_whole else ():
            if surplus_numbers := cluster.servers[name].disk.pieces[key].keys() - numbers:
                yield "leaked block", (name, str(key), surplus_numbers)
    for server in cluster.list_servers():
        for key in server.disk.pieces:
            if (server.name, key) not in assigned_pieces:
                yield "leaked piece", (server.name, str(key))
    for agent in cluster.agents:
        yield from (("leaked attempt", attempt) for attempt in agent.disk.attempts.values())
    for mover in cluster.movers:
        for entry in map(mover.disk.ledger.get, mover.disk.spool_sizes):
            if mover.get_time() > entry.read_at + cluster.config.recall_window:
                yield "leaked spool file", entry
    leader = cluster.find_leader()
    yield from (("leaked spool copy", item) for item in leader.core.scheduler.index.spool_movers.items())
    status = leader.core.handle_request(leader.get_leader_time(), SERVICE, GetClusterStatus())
    for site in status.sites:
        if site.used_size != used_sizes[site.name]:
            yield "wrong space accounting", (site, used_sizes[site.name])
        if site.name != cluster.destroyed_site and (site.pending_repair_count or status.under_replicated_output_count):
            yield "wrong repair count", (site, status.under_replicated_output_count)
