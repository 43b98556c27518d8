"""The connections for outputs, by session. Use them only on the I/O loop."""

import os
from collections import OrderedDict
from collections.abc import Hashable

from costage.client.session import Session
from costage.model.records import Capability
from costage.transfer.pool import ConnectionPool
from costage.transfer.write.writer import ReplicaWriter, StragglerSet

MAX_IDLE_POOL_COUNT = 8
"""A gateway has a session for each token that it has seen."""


class WritePool(ConnectionPool):
    def __init__(self, session: Session, capability: Capability) -> None:
        super().__init__(
            session.site or "",
            capability,
            session.get_ssl_context(),
            session.config.servers,
            session.list_relay_gateways(),
        )
        self.writers: set[ReplicaWriter] = set()
        self._stragglers = StragglerSet()

    async def seal_replica(self, writer: ReplicaWriter) -> None:
        self.writers.add(writer)
        await writer.seal(self._stragglers, lambda: self.writers.remove(writer))


# By process id: a forked child must neither use nor close its parent's connections.
_pools: dict[int, OrderedDict[Hashable, WritePool]] = {}


def get_pool(session: Session, capability: Capability) -> WritePool:
    """Return the session's pool, renewed with `capability`, and close the least recently used idle ones."""
    pools = _pools.setdefault(os.getpid(), OrderedDict())
    if session.key not in pools:
        pools[session.key] = WritePool(session, capability)
    pools.move_to_end(session.key)
    for key in [key for key, pool in pools.items() if not pool.writers][:-MAX_IDLE_POOL_COUNT]:
        pools.pop(key).close()
    pools[session.key].set_capability(capability)
    return pools[session.key]
