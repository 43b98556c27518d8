"""Promise 4: each block is read from tape once in a recall window, unless a read failed or the copies were lost."""

import math
from collections import defaultdict

from costage.model.records import FileFailure, Recall, ReplicaState
from tests.simulation.simulator.invariants import InvariantError

MAX_FAILED_READ_COUNT = 4


class RecallChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        # The window is measured on the brokers' clocks, which differ by up to twice the skew.
        self._window = cluster.config.recall_window - 2 * cluster.max_clock_skew
        self._read_times = {}
        """The tape log: by content id and offset, the time of the latest read."""
        self._permit_times = {}
        self._abandoned_orders = set()
        """The names of lost movers, each with a file id that it may still be reading into its unreachable spool."""
        self._failure_times = defaultdict(list)
        cluster.state.observers.append(self._observe_change)

    def permit_repeat(self, content_id):
        self._permit_times[content_id] = self._cluster.kernel.now

    def record_ledger_loss(self, content_id):
        self._failure_times[content_id].clear()

    def record_failed_read(self, file):
        self.permit_repeat(file.content_id)
        now, times = self._cluster.kernel.now, self._failure_times[file.content_id]
        times.append(now)
        if sum(now - time < self._window for time in times) > MAX_FAILED_READ_COUNT:
            raise InvariantError("unbounded retries", f"{file.path} failed more than {MAX_FAILED_READ_COUNT} reads")

    def check_spool_copy(self, file):
        """Only a fault may take a file from the spool on which the broker relies instead of a replica."""
        cluster, recall = self._cluster, self._cluster.state.recalls.get(file.file_id)
        if recall and recall.is_spooled:
            disk = next(mover.disk for mover in cluster.movers if mover.name == recall.mover)
            read_time = self._read_times.get((file.content_id, 0), -math.inf)
            has_fault = self._permit_times.get(file.content_id, -math.inf) >= read_time
            if disk.spool_sizes.get(file.content_id, 0) < file.size and not has_fault:
                raise InvariantError("dropped spool file", f"{recall.mover} lacks the evicted {file.path}")

    def _observe_change(self, old, new):
        cluster = self._cluster
        if isinstance(old, FileFailure) and new is None:
            self._failure_times[cluster.get_file(old.file_id).content_id].clear()
        elif isinstance(new, Recall) and old is None:
            if new.is_spooled:
                cluster.event_counts["eviction to a spool"] += 1
                self.check_spool_copy(cluster.get_file(new.file_id))
            if any(replica.state is ReplicaState.SEALED for replica in cluster.state.files.list_replicas(new.file_id)):
                raise InvariantError("needless recall", f"file {new.file_id} has a sealed replica")
            if cluster.copies.is_scattered(new.file_id, lambda server: server.name not in cluster.copies.once_lost):
                raise InvariantError("needless recall", f"the damaged replicas of file {new.file_id} have every block")
        elif isinstance(new, Recall) and old.mover not in (None, new.mover) and cluster.copies.may_be_lost(old.mover):
            self.permit_repeat(cluster.get_file(new.file_id).content_id)
            self._failure_times[cluster.get_file(new.file_id).content_id].clear()
            self._abandoned_orders.add((old.mover, new.file_id))
        elif isinstance(new, Recall):
            self._abandoned_orders.discard((new.mover, new.file_id))

    def check_tape_read(self, mover, file, offset, cause):
        cluster, now = self._cluster, self._cluster.kernel.now
        cluster.kernel.trace(mover.name, "reads from tape", file.path, offset, cause)
        cluster.event_counts["tape read"] += 1
        previous_time = self._read_times.get((file.content_id, offset), -math.inf)
        self._read_times[file.content_id, offset] = now
        if (mover.name, file.file_id) in self._abandoned_orders:
            return self.permit_repeat(file.content_id)
        if now - previous_time >= self._window:
            return
        description = f"{mover.name} read {file.path} at offset {offset} again after {now - previous_time:.1f} s"
        if self._permit_times.get(file.content_id, -math.inf) < previous_time:
            raise InvariantError("repeated recall", f"{description}, with cause {cause}")
        if cause is None:
            raise InvariantError("missing cause", description)
        cluster.event_counts["justified repeat"] += 1
