"""Holds the deletion of the pieces of an output or a restripe until the log archive has the delta that permits it."""

from collections.abc import Callable

from costage.agent.storage.replica_index import SiteReplicaIndex
from costage.model.records import ReplicaState
from costage.protocol.block.frames import PieceKey


class ArchiveGate:
    """A recovery from the archive could otherwise bring back a name or a replica whose data is gone."""

    def __init__(self, index: SiteReplicaIndex) -> None:
        self._index = index
        self._archived_position = 0, 0
        self._deletions: dict[tuple[PieceKey, str], tuple[tuple[int, int], float, Callable[[], None]]] = {}
        """In the order of their positions."""

    def hold_deletion(self, key: PieceKey, server_name: str, delete: Callable[[], None]) -> None:
        """An empty `server_name` stands for the whole replica. A later call for the pair replaces this one."""
        state = self._index.state
        self.cancel_deletion(key, server_name)
        self._deletions[key, server_name] = (state.epoch, state.sequence), self._get_recovery_time(), delete
        self._release_deletions()

    def cancel_deletion(self, key: PieceKey, server_name: str) -> None:
        self._deletions.pop((key, server_name), None)

    def handle_archived_position(self, epoch: int, sequence: int) -> None:
        # Until the state has that epoch, it may belong to a history that a recovery has replaced.
        if sequence and epoch <= self._index.state.epoch:
            self._archived_position = max(self._archived_position, (epoch, sequence))
            self._release_deletions()

    def _get_recovery_time(self) -> float:
        return max(self._index.state.recovered_at, self._index.state.emptied_at)

    def _release_deletions(self) -> None:
        released = []
        for (key, server_name), (position, recovery_time, delete) in self._deletions.items():
            if position > self._archived_position:
                break
            released.append((key, server_name, recovery_time, delete))
        for key, server_name, recovery_time, delete in released:
            del self._deletions[key, server_name]
            if recovery_time == self._get_recovery_time() or self._is_deleted(key):
                delete()

    def _is_deleted(self, key: PieceKey) -> bool:
        restripe = self._index.state.restripes.get(key.generation)
        replica = self._index.find_replica(key) or (restripe and restripe.replica)
        return bool(replica and replica.state is ReplicaState.DELETING)
