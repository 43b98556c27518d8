"""Repairs the tombstoned replicas that readers have open, which the reconciler ignores."""

from costage.agent.storage.replica_index import get_piece_key
from costage.model.placement import accepts_replicas
from costage.model.records import Replica, ServerState
from costage.model.state import ClusterState
from costage.model.striping.geometry import Layout
from costage.model.striping.health import Holding, is_recoverable, map_expected_blocks
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.management import CopyFile, CopyReplica, CopyServer
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool


async def _find_missing_blocks(
    state: ClusterState, pool: ConnectionPool, replica: Replica, layout: Layout
) -> dict[str, set[int]]:
    """Return the block numbers by server. An unreachable server lacks all of its blocks."""
    missing_blocks = {}
    for name, numbers in map_expected_blocks(layout, replica.content_id, replica.size).items():
        server = state.servers[name]
        pieces = (
            await ServerAdmin(pool, server).describe_pieces([get_piece_key(replica)]) if server.is_reachable else []
        )
        missing_blocks[name] = set(numbers).difference(
            *(each.block_numbers if replica.size else numbers for each in pieces)
        )
    return missing_blocks


async def repair_replica(state: ClusterState, pool: ConnectionPool, replica: Replica) -> bool:
    """Rebuild the blocks that reachable servers lack. Return False if `replica` has no block, and can get none."""
    layouts = {each: state.layouts[each.layout_id] for each in state.files.list_replicas(replica.file_id)}
    if (layout := layouts.get(replica)) is None:
        return False
    missing_blocks = await _find_missing_blocks(state, pool, replica, layout)
    servers = [state.servers[name] for name, numbers in missing_blocks.items() if numbers]
    targets = [server for server in servers if server.is_reachable and accepts_replicas(server)]
    if not (targets and replica.size):
        return True
    holdings = []
    for source, source_layout in layouts.items():
        missing = (
            missing_blocks if source == replica else await _find_missing_blocks(state, pool, source, source_layout)
        )
        holdings.append(Holding(source_layout, set().union(*missing.values())))
    servers = [state.servers[name] for each in layouts.values() for name in each.servers]
    if not is_recoverable(replica.size, holdings):
        expected_blocks = map_expected_blocks(layout, replica.content_id, replica.size)
        has_block = any(missing_blocks[name] != set(numbers) for name, numbers in expected_blocks.items())
        return has_block or any(server.state is ServerState.UNREACHABLE for server in servers)
    request = CopyFile(
        replica.content_id,
        replica.size,
        [CopyReplica(each.generation, layouts[each]) for each in sorted(layouts, key=replica.__ne__)],
        CopyReplica(replica.generation, layout),
        [CopyServer(server.name, server.site, server.address) for server in servers if server.is_reachable],
        RequestClass.REPAIR,
        combines_sources=not any(is_recoverable(replica.size, [holding]) for holding in holdings),
    )
    await ServerAdmin(pool, targets[0]).copy_file(request)
    return True
