"""Promise 1, integrity, and promise 5, availability."""

from dataclasses import dataclass

from costage.model.errors import (
    AuthenticationError,
    ConflictError,
    CostageTimeoutError,
    IntegrityError,
    PathNotFoundError,
    ReservationRevokedError,
)
from costage.model.records import Output, ReplicaState
from costage.protocol.block.frames import PieceKey
from tests.simulation.simulator.content import get_block_data
from tests.simulation.simulator.invariants import InvariantError

MAX_READ_DELAY = 15.0
"""How long a read may wait while a copy is reachable: two connection timeouts and a lookup."""


@dataclass(eq=False)
class ReadRecord:
    client: object
    path: str
    blocked_at: float
    """The latest time at which no copy was reachable."""
    has_stable_name: bool
    """The path has named one file throughout the read."""
    content_id: int | None = None


class ReadChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        self.files = {file.path: file for file in cluster.files}
        self._records = []
        cluster.state.observers.append(self._observe_change)
        cluster.controller.call_periodically(0.5, self._check_progress)

    def _find_file(self, path):
        return self.files.get(path) or self._cluster.state.outputs.get(path)

    def _observe_change(self, old, new):
        if isinstance(old, Output):
            for record in self._records:
                record.has_stable_name &= record.path != old.path

    def start_read(self, client, path):
        self._records.append(ReadRecord(client, path, self._cluster.kernel.now, bool(self._find_file(path))))
        return self._records[-1]

    def check_data(self, file, part):
        block = get_block_data(file.content_id, file.size, part.block_number)
        expected = b"".join(block[offset : offset + length] for offset, length in part.runs or [(0, len(block))])
        if bytes(part.data) != expected:
            raise InvariantError("wrong data", f"block {part.block_number} of content {file.content_id:016x}")

    def has_ended(self, client):
        """Return whether `client` is the workers of an attempt that the broker has ended."""
        if not (attempt := getattr(client, "attempt", None)):
            return False
        status = self._cluster.state.job_statuses[attempt.job_id]
        return status.attempt > attempt.attempt or status.state.is_final

    def finish_read(self, record, error):
        self._records.remove(record)
        self._cluster.event_counts["failed read" if error else "verified read"] += 1
        is_corrupt_on_tape = self._cluster.tape_error_counts.get(record.path, 0) > 1
        if not (
            error is None
            or isinstance(error, CostageTimeoutError)
            or (isinstance(error, IntegrityError) and is_corrupt_on_tape and record.path in str(error))
            or (isinstance(error, PathNotFoundError | ConflictError) and not record.has_stable_name)
            or (isinstance(error, AuthenticationError | ReservationRevokedError) and self.has_ended(record.client))
        ):
            raise InvariantError("failed read", f"{record.client.name} got {error!r} for {record.path}")

    def _has_route(self, client, server):
        can_call = self._cluster.network.can_call
        return can_call(client, server) or any(
            can_call(client, other) and can_call(other, server) for other in self._cluster.list_servers()
        )

    def _has_reachable_copy(self, record):
        cluster, client, file = self._cluster, record.client, self._find_file(record.path)
        [agent] = [agent for agent in cluster.agents if agent.site == client.site]
        # The client needs a current location too, since the copy may be newer than the read.
        if not (file and agent.is_responsive and cluster.etcd.is_available(agent)) or cluster.network.error_rate:
            return False
        return any(
            replica.state is ReplicaState.SEALED
            and cluster.copies.is_stored(
                replica.site,
                PieceKey(replica.content_id, replica.generation),
                lambda server: self._has_route(client, server),
            )
            for replica in cluster.state.files.list_replicas(file.file_id)
        )

    def _check_progress(self):
        now = self._cluster.kernel.now
        self._records = [record for record in self._records if record.client.is_running]
        for record in self._records:
            if not self._has_reachable_copy(record):
                record.blocked_at = now
            elif now - record.blocked_at > MAX_READ_DELAY:
                raise InvariantError("stalled read", f"{record.client.name} can reach a copy of {record.path}")
