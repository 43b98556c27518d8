"""Places small outputs before the broker hears of them, and finds those that no commit has adopted. Sans-I/O.

Their generation states the deadline of their commit. After it, audits delete them too, as after an agent's crash.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection
from typing import NamedTuple

from costage.model.config import ClusterConfig
from costage.model.placement import MAX_CONTENT_ID_OFFSET, OUTPUT_SITE_COUNT, ServerIndex
from costage.model.records import PROVISIONAL_GENERATION_BASE, Replica, compute_provisional_generation
from costage.model.state import Change, ClusterState
from costage.model.striping.geometry import Layout, get_stored_size
from costage.protocol.auth.write_receipts import WriteReceipt, sign_receipt
from costage.protocol.block.frames import PieceKey

WRITE_TIMEOUT = 3.0
"""It also bounds the age of the first site's replies when the commit is forwarded."""
MAX_CAPACITY_FRACTION = 0.05
"""The part of a server that all agents together may fill without the broker. A server accepts twice that excess."""
MAX_SERVER_SIZE = 32 << 20
"""For each agent. It also bounds the memory that a mute server holds."""
MAX_GROUP_SIZE = 4 << 20
"""Outputs move on to other rows after this many bytes, and after each second."""


class ProvisionalReplica(NamedTuple):
    key: PieceKey
    size: int
    layout: Layout
    pieces: dict[str, list[int]]
    """The block numbers, by server."""
    synced_servers: set[str]

    def is_sealed(self) -> bool:
        return self.layout.is_readable(self.key.content_id, self.size, self.pieces.keys() - self.synced_servers)


def issue_receipt(content_key: bytes, user: str, replicas: list[ProvisionalReplica]) -> WriteReceipt | None:
    if not (replicas and all(replica.is_sealed() for replica in replicas)):
        return None
    pieces = {
        each.layout.layout_id: {name: each.pieces[name] for name in sorted(each.synced_servers)} for each in replicas
    }
    return sign_receipt(content_key, user, replicas[0].size, WriteReceipt(*replicas[0].key, pieces))


class ProvisionalReplicas:
    def __init__(self, config: ClusterConfig, state: ClusterState, servers: ServerIndex) -> None:
        self._config = config
        self._state = state
        self._servers = servers
        self._pending: dict[tuple[PieceKey, str], dict[str, int]] = {}
        """By key and site, the disk space on each server."""
        self._pending_sizes: Counter[str] = Counter()
        self._group_id = self._group_second = self._group_size = 0
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if self._pending and isinstance(new, Replica):
            self._pending_sizes.subtract(self._pending.pop((PieceKey(new.content_id, new.generation), new.site), ()))

    def place_output(
        self, broker_time: float, writer_site: str | None, new_id: int, size: int, skipped_sites: Collection[str]
    ) -> list[ProvisionalReplica]:
        """Return replicas at two sites, or none if the output needs a reservation. `new_id` must be random.

        Consecutive outputs get content ids that start on the same rows, so that few disks sync once for all of them.
        """
        if int(broker_time) != self._group_second or self._group_size > MAX_GROUP_SIZE:
            self._group_id, self._group_second, self._group_size = new_id, int(broker_time), 0
        self._group_size += get_stored_size(size)
        layouts = self._servers.list_output_layouts(self._config, writer_site, self._group_id)
        layouts = [layout for layout in layouts if layout.site not in skipped_sites][:OUTPUT_SITE_COUNT]
        offset = (new_id - self._group_id) % math.lcm(*(len(layout.rows) for layout in layouts))
        content_id = new_id - offset if offset < min(new_id, MAX_CONTENT_ID_OFFSET) else new_id
        key = PieceKey(content_id, compute_provisional_generation(broker_time))
        replicas = [ProvisionalReplica(key, size, each, each.map_pieces(content_id, size), set()) for each in layouts]
        demands = {
            (key, each.layout.site): each.layout.compute_stored_bytes(content_id, size)
            or dict.fromkeys(each.pieces, get_stored_size(0))
            for each in replicas
        }
        sizes = {name: each for demand in demands.values() for name, each in demand.items()}
        if len(replicas) < OUTPUT_SITE_COUNT or any(
            self._pending_sizes[name] + each > self._get_limit(name) for name, each in sizes.items()
        ):
            return []
        self._pending |= demands
        self._pending_sizes.update(sizes)
        return replicas

    def _get_limit(self, server_name: str) -> float:
        capacity = self._state.servers[server_name].capacity
        return min(MAX_CAPACITY_FRACTION * capacity / (len(self._config.agents) or 1), MAX_SERVER_SIZE)

    def take_orphans(self) -> dict[str, list[PieceKey]]:
        """Return by server the pieces to delete. After a loss of deltas, they are left to the audits."""
        state, orphans = self._state, defaultdict(list)
        for key, site in list(self._pending):
            if state.time >= key.generation - PROVISIONAL_GENERATION_BASE:
                self._pending_sizes.subtract(demand := self._pending.pop((key, site)))
                for name in demand if state.is_generation_settled(key.generation) else ():
                    orphans[name].append(key)
        return orphans
